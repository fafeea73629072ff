//! Replicas with in-memory stores, connected by a network without delay.

use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rivenhall_protocol::{
    Approver, Ballot, Change, CommitId, Committee, Cursor, Limits, Member, MessageId, NodeId,
    Output, PeerMessage, Position, Proposal, Replica, Sequence, SessionId, Settings, SigningKey,
    SnapshotMessage, SnapshotOffer, SubmissionBuilder, UnverifiedMessage,
};
use rivenhall_storage::{
    ArchiveBackend, ArchiveContext, ArchiveOptions, Archiver, Maintainer, MemoryArchive,
    MemoryFileSystem, StoreOptions, StoreReader, StoreWriter, format_store, open_store,
    prepare_store,
};

use crate::fixture::{Group, SMALL_OPTIONS};

pub(crate) const SUBJECT: &str = "settlement.order";

/// Nodes 0 to 2 belong to one firm, so that a message can have three copies.
pub(crate) static COMMITTEE: LazyLock<Arc<Committee>> = LazyLock::new(|| {
    let members = (["bank", "bank", "bank", "broker"].into_iter().zip(0..)).map(|(firm, node)| {
        Member { firm: firm.into(), public_key: create_key(NodeId(node)).public_key() }
    });
    let limits = Limits { window_batches: 16, ..Limits::default() };
    Arc::new(Committee::new(members.collect(), limits).unwrap())
});

pub(crate) const ARCHIVE_OPTIONS: ArchiveOptions = ArchiveOptions {
    chunk_bytes: 8 << 10,
    part_bytes: 2 << 10,
    flush_interval: Duration::from_secs(1),
    scrub_interval: Duration::from_millis(200),
};

pub(crate) fn create_key(node: NodeId) -> SigningKey {
    SigningKey::from_seed([node.0 as u8 + 1; 32])
}

/// One node per firm, with limits that suit a budget of 2 MiB.
pub(crate) fn create_committee(node_count: u16, range_bytes: usize) -> Arc<Committee> {
    let create_member = |node| Member {
        firm: format!("firm-{node}"),
        public_key: create_key(NodeId(node)).public_key(),
    };
    let limits = Limits {
        max_payload_bytes: 32 << 10,
        max_batch_bytes: 96 << 10,
        window_batches: 8,
        range_bytes,
        ..Limits::default()
    };
    let committee = Committee::new((0..node_count).map(create_member).collect(), limits).unwrap();
    let get_entry =
        |node| (committee.firm_name(node).into(), create_governance_key(node).public_key());
    let keys = committee.node_ids().map(get_entry).collect();
    Arc::new(committee.with_governance_keys(keys).unwrap())
}

fn create_governance_key(node: NodeId) -> SigningKey {
    create_key(NodeId(node.0 + 128))
}

pub(crate) fn format_file_system(committee: &Committee, node: NodeId) -> MemoryFileSystem {
    let file_system = MemoryFileSystem::new();
    format_store(Arc::new(file_system.clone()), committee, node, [node.0 as u8; 32]).unwrap();
    file_system
}

pub(crate) fn create_payload(number: u64) -> Vec<u8> {
    format!("instruction {number:0100}").into_bytes()
}

/// The context of a store that has not archived anything.
pub(crate) fn create_archive_context(node: NodeId) -> ArchiveContext {
    create_committee_context(&COMMITTEE, node)
}

pub(crate) fn create_committee_context(committee: &Committee, node: NodeId) -> ArchiveContext {
    let secret = create_key(node).derive_archive_secret(committee.digest());
    ArchiveContext { committee_file: "committee".into(), secret, ..ArchiveContext::default() }
}

pub(crate) struct ArchiveSettings {
    pub(crate) backend: Arc<dyn ArchiveBackend>,
    pub(crate) url: &'static str,
    pub(crate) is_adopting: bool,
}

impl ArchiveSettings {
    pub(crate) fn new(backend: impl ArchiveBackend + 'static) -> Self {
        Self { backend: Arc::new(backend), url: "", is_adopting: false }
    }
}

pub(crate) struct Node {
    pub(crate) replica: Replica,
    writer: StoreWriter,
    maintainer: Maintainer,
    archiver: Option<Archiver>,
    pub(crate) options: StoreOptions,
    pub(crate) reader: StoreReader,
    pub(crate) file_system: MemoryFileSystem,
    pub(crate) groups: Vec<Group>,
    pub(crate) last_commit: Option<CommitId>,
}

pub(crate) struct Cluster {
    pub(crate) nodes: Vec<Node>,
    /// Covers every published message.
    pub(crate) published: Cursor,
    pub(crate) committee: Arc<Committee>,
    isolated: Option<NodeId>,
    /// A sender and a receiver between which every frame is dropped.
    pub(crate) blocked_link: Option<(NodeId, NodeId)>,
    /// Changes each snapshot offer in transit, given its sender.
    pub(crate) falsify_offer: fn(NodeId, &mut SnapshotOffer),
    /// The attestations of a node at other positions are dropped.
    pub(crate) may_attest: fn(&Node, &Position) -> bool,
    /// G1: every release that a node forwards for another member is dropped, also in that member's ack.
    pub(crate) is_dropping_forwarded_releases: bool,
    /// C1: no node becomes current, so none takes over a chain (O5).
    pub(crate) is_dropping_probes: bool,
    /// G6: this node ignores notices, as a liar would.
    pub(crate) flooding_node: Option<NodeId>,
    /// G6: without this, held data belongs to no firm, as acks do, so that it can fill a disk (G4).
    pub(crate) is_charging_firms: bool,
    pub(crate) now: Duration,
    session_count: u64,
}

impl Cluster {
    pub(crate) fn new(options: StoreOptions) -> Self {
        Self::with_options(|_| options)
    }

    pub(crate) fn with_options(get_options: impl Fn(NodeId) -> StoreOptions) -> Self {
        Self::with_committee(COMMITTEE.clone(), get_options)
    }

    pub(crate) fn with_committee(
        committee: Arc<Committee>,
        get_options: impl Fn(NodeId) -> StoreOptions,
    ) -> Self {
        let file_systems = committee.node_ids().map(|id| format_file_system(&committee, id));
        let mut cluster = Self::start(committee.clone(), file_systems.collect(), get_options);
        // The requests and the responses of S2.
        (0..2).for_each(|_| cluster.run_step());
        cluster
    }

    pub(crate) fn start(
        committee: Arc<Committee>,
        file_systems: Vec<MemoryFileSystem>,
        get_options: impl Fn(NodeId) -> StoreOptions,
    ) -> Self {
        let nodes = committee.node_ids().zip(file_systems).map(|(id, file_system)| {
            Node::start(file_system, &committee, id, get_options(id), Settings::default(), None)
        });
        Self {
            nodes: nodes.collect(),
            committee,
            published: Cursor::default(),
            isolated: None,
            blocked_link: None,
            falsify_offer: |_, _| {},
            may_attest: |_, _| true,
            is_dropping_forwarded_releases: false,
            is_dropping_probes: false,
            flooding_node: None,
            is_charging_firms: true,
            now: Duration::ZERO,
            session_count: 0,
        }
    }

    /// A cluster in which each node has published `round_count` batches of three messages.
    pub(crate) fn with_traffic(options: StoreOptions, round_count: u64) -> Self {
        let mut cluster = Self::new(options);
        cluster.publish_rounds(round_count);
        cluster
    }

    pub(crate) fn run_until_ready(&mut self) {
        self.run_until(|it| {
            it.nodes.iter().all(|node| node.replica.status_view().find_outage().is_none())
        });
    }

    pub(crate) fn publish_rounds(&mut self, round_count: u64) {
        self.run_until_ready();
        for _ in 0..round_count {
            for node in self.committee.node_ids() {
                let last = self.published.get(node).0;
                // O1: no node waits for a namespace, so all publish in the same step.
                let producer = match self.committee.get_firm_of(node)[0] {
                    first if first == node => format!("producer-{node}"),
                    _ => format!("~{node}:1-producer"),
                };
                self.publish(node, &producer, last + 1..=last + 3, create_payload);
            }
            self.run_until_delivered();
        }
    }

    pub(crate) fn publish(
        &mut self,
        node: NodeId,
        producer: &str,
        numbers: RangeInclusive<u64>,
        create_payload: impl Fn(u64) -> Vec<u8>,
    ) {
        let (producer, timeout) = (producer.parse().unwrap(), Duration::from_secs(60));
        let mut builder = SubmissionBuilder::new(
            &self.committee,
            node,
            producer,
            *numbers.start(),
            Cursor::default(),
            timeout,
        )
        .unwrap();
        for number in numbers {
            builder.push(SUBJECT, Vec::new(), &create_payload(number)).unwrap();
            let sequence = Sequence(self.published.get(node).0 + 1);
            self.published.advance(MessageId { sender: node, sequence });
        }
        self.session_count += 1;
        let replica = &mut self.nodes[node.index()].replica;
        replica.handle_submission(SessionId(self.session_count), builder.finish().unwrap());
    }

    /// Every voter's firm approves `change`. Returns once every voter that is not isolated has entered its epoch.
    pub(crate) fn apply_change(&mut self, change: Change) {
        let committee = self.nodes[0].replica.durable_state().committee().clone();
        let proposal = Proposal::new(&committee, 0, Some(change));
        let approve = |node| {
            proposal.approve(
                Approver::Firm(committee.firm_name(node).into()),
                &create_governance_key(node),
            )
        };
        let mut approvals = Vec::from_iter(committee.voter_ids().map(approve));
        approvals.sort_by(|first, second| first.approver.cmp(&second.approver));
        let ballot = Ballot { proposal, approvals }.verify(&committee).unwrap();
        self.nodes[0].replica.submit_ballots(CommitId(0), &[ballot], false).unwrap();
        self.run_until(|cluster| {
            cluster.list_running_voters().all(|it| {
                it.replica.durable_state().entered_committee().epoch() > committee.epoch()
            })
        });
    }

    fn list_running_voters(&self) -> impl Iterator<Item = &Node> {
        let voters = self.nodes[0].replica.durable_state().committee().voter_ids();
        voters.filter(|&id| Some(id) != self.isolated).map(|id| &self.nodes[id.index()])
    }

    pub(crate) fn restart_node(
        &mut self,
        id: NodeId,
        file_system: MemoryFileSystem,
        settings: Settings,
    ) {
        let node = &mut self.nodes[id.index()];
        *node = Node::start(file_system, &self.committee, id, node.options, settings, None);
        self.notify_links(id, Replica::handle_connected);
    }

    /// Restarts `node` on its disk, with empty caches.
    pub(crate) fn reopen_node(&mut self, id: NodeId, archive: Option<&MemoryArchive>) {
        let node = &mut self.nodes[id.index()];
        prepare_store(Arc::new(node.file_system.clone()), &self.committee, id, [9; 32], false)
            .unwrap();
        *node = Node::start(
            node.file_system.clone(),
            &self.committee,
            id,
            node.options,
            Settings::default(),
            archive,
        );
        self.notify_links(id, Replica::handle_connected);
    }

    #[track_caller]
    pub(crate) fn run_until(&mut self, mut condition: impl FnMut(&Self) -> bool) {
        let deadline = self.now + Duration::from_secs(120);
        while !condition(self) {
            assert!(self.now < deadline, "the condition is false after 120 simulated seconds");
            self.run_step();
        }
    }

    pub(crate) fn isolate_node(&mut self, node: NodeId) {
        self.isolated = Some(node);
        self.notify_links(node, Replica::handle_disconnected);
    }

    pub(crate) fn reconnect_node(&mut self) {
        let node = self.isolated.take().unwrap();
        self.notify_links(node, Replica::handle_connected);
    }

    pub(crate) fn notify_links(&mut self, node: NodeId, notify: fn(&mut Replica, NodeId)) {
        for peer in list_peers(&self.committee, node) {
            notify(&mut self.nodes[node.index()].replica, peer);
            notify(&mut self.nodes[peer.index()].replica, node);
        }
    }

    /// Opens a node's store again, with empty caches. The cluster must not run afterwards.
    pub(crate) fn reopen_reader(&self, node: NodeId) -> StoreReader {
        let file_system = Arc::new(self.nodes[node.index()].file_system.clone());
        open_store(file_system, self.committee.clone(), node, SMALL_OPTIONS).unwrap().2
    }

    /// An empty store for `node`, beside the one that it runs on.
    pub(crate) fn create_store(
        &self,
        node: NodeId,
        options: StoreOptions,
    ) -> (StoreWriter, StoreReader) {
        let file_system = Arc::new(format_file_system(&self.committee, node));
        let (_, writer, reader) =
            open_store(file_system, self.committee.clone(), node, options).unwrap();
        (writer, reader)
    }

    pub(crate) fn run_until_delivered(&mut self) {
        let deadline = self.now + Duration::from_secs(60);
        while self
            .list_running_voters()
            .any(|it| it.reader.get_delivered_cursor() != self.published)
        {
            assert!(
                self.now < deadline,
                "{:?} is not delivered after 60 simulated seconds",
                self.published
            );
            self.run_step();
        }
    }

    /// Runs for longer than the interval of maintenance.
    pub(crate) fn run_idle_steps(&mut self) {
        (0..60).for_each(|_| self.run_step());
    }

    pub(crate) fn run_step(&mut self) {
        self.now += Duration::from_millis(20);
        let mut frames = Vec::new();
        for (sender, node) in self.committee.node_ids().zip(&mut self.nodes) {
            node.replica.advance(self.now);
            node.commit_records();
            // An error is in the status.
            let _ = node.archiver.as_mut().map(|archiver| archiver.run_step(self.now));
            while let Some(output) = node.replica.poll_output() {
                let (receivers, outgoing) = match output {
                    Output::Send(peer, outgoing) => (vec![peer], outgoing),
                    Output::Broadcast(outgoing) => {
                        (list_peers(&self.committee, sender).collect(), outgoing)
                    }
                    Output::Query(query) => {
                        node.replica.handle_answer(self.now, node.reader.answer_query(query));
                        continue;
                    }
                    Output::Session(..) => continue,
                    Output::Committed(id) => {
                        node.last_commit = Some(id);
                        continue;
                    }
                    Output::Maintain(request) => {
                        let unix_ms = self.now.as_millis() as u64;
                        let mut report = node.maintainer.run_step(&request, unix_ms).unwrap();
                        if !self.is_charging_firms {
                            report.held.chain_bytes.clear();
                        }
                        node.replica.handle_maintenance(self.now, report);
                        node.replica.advance(self.now);
                        continue;
                    }
                };
                let result = node.reader.load_outgoing(outgoing);
                if result.as_ref().is_err_and(|error| error.is_damage()) {
                    continue;
                }
                for encoded in result.unwrap() {
                    let frame = encoded.to_frame();
                    frames.extend(
                        receivers.iter().map(|&receiver| (sender, receiver, frame.clone())),
                    );
                }
            }
        }
        frames.retain(|&(sender, receiver, _)| self.blocked_link != Some((sender, receiver)));
        // Each receiver hears its peers in another order, so the nodes' delivery orders differ.
        frames.sort_by_key(|(sender, receiver, _)| sender.0 ^ receiver.0);
        for (sender, receiver, frame) in frames {
            if self.isolated.is_none_or(|node| node != sender && node != receiver) {
                let (bundle, committee) = (
                    [UnverifiedMessage::Frame(frame)],
                    self.nodes[receiver.index()].reader.committee(),
                );
                let mut message = PeerMessage::decode_bundle(bundle, committee).unwrap().remove(0);
                if let PeerMessage::Snapshot(message) = &mut message
                    && let SnapshotMessage::Offer(offer) = Arc::make_mut(message)
                {
                    (self.falsify_offer)(sender, offer);
                }
                if let PeerMessage::Snapshot(message) = &message
                    && let SnapshotMessage::Attestation(attestation) = &**message
                    && !(self.may_attest)(&self.nodes[sender.index()], &attestation.chunk.position)
                {
                    continue;
                }
                let is_forwarded_release = match &message {
                    PeerMessage::Snapshot(it) => matches!(**it, SnapshotMessage::Release(_)),
                    PeerMessage::Ack(ack) => Some(ack.signer()) == self.isolated,
                    _ => false,
                };
                if self.is_dropping_forwarded_releases && is_forwarded_release {
                    continue;
                }
                if self.is_dropping_probes && matches!(message, PeerMessage::Probe(_)) {
                    continue;
                }
                // A relay would bypass the blocked link.
                if let PeerMessage::Ack(ack) = &message
                    && self.blocked_link == Some((ack.signer(), receiver))
                {
                    continue;
                }
                if self.flooding_node == Some(receiver)
                    && matches!(message, PeerMessage::ShareExceeded(_))
                {
                    continue;
                }
                let replica = &mut self.nodes[receiver.index()].replica;
                replica.handle_message(self.now, sender, message);
                replica.advance(self.now);
            }
        }
    }
}

impl Node {
    /// Opens the store, and connects the replica to every peer.
    pub(crate) fn start(
        file_system: MemoryFileSystem,
        committee: &Arc<Committee>,
        id: NodeId,
        options: StoreOptions,
        settings: Settings,
        archive: Option<&MemoryArchive>,
    ) -> Self {
        let archive = archive.map(|it| ArchiveSettings::new(it.clone()));
        Self::start_with_archive(file_system, committee, id, options, settings, archive)
    }

    pub(crate) fn start_with_archive(
        file_system: MemoryFileSystem,
        committee: &Arc<Committee>,
        id: NodeId,
        options: StoreOptions,
        settings: Settings,
        archive: Option<ArchiveSettings>,
    ) -> Self {
        let (state, writer, reader) =
            open_store(Arc::new(file_system.clone()), committee.clone(), id, options).unwrap();
        let settings = Settings { has_archive: archive.is_some(), ..settings };
        let context = ArchiveContext::new(&state, &create_key(id), "committee".into());
        let mut replica = Replica::new(state, create_key(id), settings, 0);
        list_peers(committee, id).for_each(|peer| replica.handle_connected(peer));
        let maintainer = Maintainer::new(&reader).unwrap();
        let archiver = archive.map(|ArchiveSettings { backend, url, is_adopting }| {
            let context = ArchiveContext { url: url.into(), is_adopting, ..context };
            Archiver::new(&reader, backend, context, ARCHIVE_OPTIONS).unwrap()
        });
        Self {
            replica,
            writer,
            maintainer,
            archiver,
            options,
            reader,
            file_system,
            groups: Vec::new(),
            last_commit: None,
        }
    }

    pub(crate) fn write_checkpoint(&mut self) {
        self.commit_records();
        let state = self.replica.durable_state();
        self.maintainer.write_checkpoint(state.last_index(), &state.encode()).unwrap();
    }

    fn commit_records(&mut self) {
        let group: Group = std::iter::from_fn(|| self.replica.poll_record()).collect();
        let Some(&(last_index, _)) = group.last() else { return };
        self.writer.commit(group.clone()).unwrap();
        self.groups.push(group);
        self.replica.handle_durable(last_index);
    }
}

fn list_peers(committee: &Committee, node: NodeId) -> impl Iterator<Item = NodeId> + use<> {
    committee.node_ids().filter(move |&peer| peer != node)
}
