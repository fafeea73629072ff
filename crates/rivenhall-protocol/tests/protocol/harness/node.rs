//! One replica with its clock, its log and everything that it has output.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{Position, Probe};

use super::log::Log;
use super::*;

/// How a node rebuilds its state after a power loss.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Restart {
    /// From the whole log.
    Replay,
    /// From the state at the last `write_checkpoint`, and the later records.
    Checkpoint,
}

impl Restart {
    pub(crate) const ALL: [Self; 2] = [Self::Replay, Self::Checkpoint];
}

#[derive(Clone)]
pub(crate) struct Node {
    pub(crate) id: NodeId,
    pub(crate) replica: Replica,
    pub(crate) log: Log,
    /// Each message with its recipient, or `None` for a broadcast.
    pub(crate) sent: Vec<(Option<NodeId>, PeerMessage)>,
    /// Those that the harness has echoed, with their recipients.
    pub(crate) link_updates: Vec<(u16, LinkUpdate)>,
    /// While this is set, no record becomes durable.
    pub(crate) is_disk_stalled: bool,
    pub(crate) now: Duration,
    pub(crate) commits: Vec<CommitId>,
    pub(crate) nonce: u128,
    /// A lying twin ignores the statements of its other copy, which would halt it (S2).
    pub(crate) is_twin: bool,
    /// Whether the harness answers probes (C1) and link updates (R6), as peers that have acked nothing.
    pub(crate) has_scripted_checks: bool,
    events: Vec<(SessionId, SessionEvent)>,
    checkpoint: Vec<u8>,
    pub(crate) maintenance_request: Option<MaintenanceRequest>,
    pub(crate) settings: Settings,
    fixture: Fixture,
}

impl Node {
    /// How long `submit_messages` lets a message wait for a dependency.
    pub(crate) const DEPENDENCY_TIMEOUT: Duration = Duration::from_secs(10);
    /// O8: a scripted probe is answered within this time.
    pub(crate) const PROBE_DURATION: Duration = Duration::from_millis(800);
    /// Longer than the batch and ack intervals, and shorter than every repair timeout.
    const REACTION_TIME: Duration = Duration::from_millis(5);

    /// A node with an empty log that is connected to every peer.
    pub(crate) fn new(fixture: &Fixture, id: u16) -> Self {
        Self::with_settings(fixture, id, Settings::default())
    }

    pub(crate) fn with_settings(fixture: &Fixture, id: u16, settings: Settings) -> Self {
        let state = DurableState::new(Arc::clone(&fixture.committee), NodeId(id));
        let mut node = Self {
            id: NodeId(id),
            checkpoint: state.encode(),
            replica: Replica::new(state, create_key(id), settings.clone(), 0),
            nonce: 0,
            is_twin: false,
            has_scripted_checks: true,
            log: Log::default(),
            sent: Vec::new(),
            link_updates: Vec::new(),
            is_disk_stalled: false,
            now: Duration::ZERO,
            commits: Vec::new(),
            events: Vec::new(),
            maintenance_request: None,
            settings,
            fixture: fixture.clone(),
        };
        node.connect_peers();
        node.pass_disk_check();
        node
    }

    /// The latest committee that the node knows.
    pub(crate) fn committee(&self) -> &Arc<Committee> {
        self.replica.durable_state().committee()
    }

    fn connect_peers(&mut self) {
        for peer in self.fixture.committee.node_ids().filter(|&peer| peer != self.id) {
            self.replica.handle_connected(peer);
        }
        self.advance_replica();
    }

    /// S2: every peer responds that it holds nothing from this node.
    pub(crate) fn pass_disk_check(&mut self) {
        let response = RecoveryMessage::Response { nonce: self.nonce, statements: Arc::default() };
        let id = self.id;
        for peer in self.fixture.committee.node_ids().filter(|&peer| peer != id) {
            self.handle_frame(peer.0, &response);
        }
    }

    /// Advances the replica, syncs its records unless the disk is stalled, and takes its outputs.
    pub(crate) fn advance_replica(&mut self) {
        self.replica.advance(self.now);
        while !self.is_disk_stalled
            && let Some((index, record)) = self.replica.poll_record()
        {
            self.log.records.push(Record::decode(record.encode(), self.committee()).unwrap());
            assert_eq!(index.0, self.log.records.len() as u64);
            self.replica.handle_durable(index);
        }
        while let Some(output) = self.replica.poll_output() {
            let (recipient, outgoing) = match output {
                Output::Send(
                    peer,
                    Outgoing::Message(PeerMessage::Probe(
                        Probe::Request(round) | Probe::DeferredRequest(round),
                    )),
                ) if self.has_scripted_checks => {
                    let delivered = Position::zeroed(self.fixture.committee.size());
                    let response = Probe::Response {
                        round,
                        hold_time: Duration::ZERO,
                        delivered,
                        unix_ms: None,
                    };
                    self.replica.handle_message(self.now, peer, PeerMessage::Probe(response));
                    continue;
                }
                Output::Send(peer, Outgoing::Message(PeerMessage::Link(update)))
                    if self.has_scripted_checks =>
                {
                    if update.sequence.is_some() {
                        let echo = LinkUpdate { echo: update.sequence, ..LinkUpdate::default() };
                        self.replica.handle_message(
                            self.now,
                            peer,
                            PeerMessage::Link(Box::new(echo)),
                        );
                    }
                    self.link_updates.push((peer.0, *update));
                    continue;
                }
                Output::Send(peer, outgoing) => (Some(peer), outgoing),
                Output::Broadcast(outgoing) => (None, outgoing),
                Output::Committed(id) => {
                    self.commits.push(id);
                    continue;
                }
                Output::Query(query) => {
                    let answer = self.log.answer_query(query, &self.committee().clone());
                    self.replica.handle_answer(self.now, answer);
                    return self.advance_replica();
                }
                Output::Maintain(request) => {
                    self.maintenance_request = Some(*request);
                    continue;
                }
                Output::Session(session, event) => {
                    self.events.push((session, event));
                    continue;
                }
            };
            let messages = self.log.load_outgoing(outgoing, self.committee());
            self.sent.extend(messages.into_iter().map(|message| (recipient, message)));
        }
    }

    /// Advances the replica only at the times that it asks for, so a missing timeout stalls it.
    pub(crate) fn run_until(&mut self, deadline: Duration) {
        while self.replica.poll_timeout() <= deadline {
            self.now = self.now.max(self.replica.poll_timeout());
            self.advance_replica();
            assert!(self.replica.poll_timeout() > self.now, "the driver would spin");
        }
        self.now = self.now.max(deadline);
    }

    /// Processes the inputs so far, and then lets `duration` pass.
    pub(crate) fn run_for(&mut self, duration: Duration) {
        self.advance_replica();
        self.run_until(self.now + duration);
    }

    pub(crate) fn resume_disk(&mut self) {
        self.is_disk_stalled = false;
        self.run_for(Self::REACTION_TIME);
    }

    /// Does nothing while the state is ahead of the log.
    pub(crate) fn write_checkpoint(&mut self) {
        let state = self.replica.durable_state();
        if state.last_index().0 == self.log.records.len() as u64 {
            self.checkpoint = state.encode();
        }
    }

    pub(crate) fn rebuild_state(&self, restart: Restart) -> DurableState {
        let committee = Arc::clone(&self.fixture.committee);
        let mut state = match restart {
            Restart::Replay => DurableState::new(committee, self.id),
            Restart::Checkpoint => DurableState::decode(&self.checkpoint, committee).unwrap(),
        };
        for record in &self.log.records[state.last_index().0 as usize..] {
            state.apply(record);
        }
        state
    }

    /// Cuts the power: unsynced records and all volatile state are lost.
    pub(crate) fn restart_replica(&mut self, restart: Restart) {
        self.start_replica(restart);
        self.pass_disk_check();
        // S8: no peer has delivered anything.
        let (round, id) = (CheckRound { nonce: self.nonce, index: 0 }, self.id);
        let delivered = Position::zeroed(self.fixture.committee.size());
        let response = PeerMessage::Probe(Probe::Response {
            round,
            delivered,
            unix_ms: None,
            hold_time: Default::default(),
        });
        for peer in self.fixture.committee.node_ids().filter(|&peer| peer != id) {
            self.handle_frame(peer.0, &response);
        }
    }

    /// Restarts from the first `record_count` records. The real peers answer the check.
    pub(crate) fn restore_disk(&mut self, record_count: usize, is_loss_known: bool) {
        self.log.records.truncate(record_count);
        self.log.records.extend(is_loss_known.then_some(Record::DiskLoss));
        self.sent.clear();
        self.start_replica(Restart::Replay);
    }

    fn start_replica(&mut self, restart: Restart) {
        let state = self.rebuild_state(restart);
        self.nonce += 1;
        self.replica =
            Replica::new(state, create_key(self.id.0), self.settings.clone(), self.nonce);
        self.is_disk_stalled = false;
        self.connect_peers();
    }

    /// This node as it is, and as it would be after each kind of restart.
    pub(crate) fn list_restart_variants(self) -> [Self; 3] {
        self.list_variants_after(|_| {})
    }

    /// B12: like [`Self::list_restart_variants`], after a planned stop. The node need not reopen its chain.
    pub(crate) fn list_drained_variants(self) -> [Self; 3] {
        self.list_variants_after(|node| {
            node.replica.start_drain();
            node.advance_replica();
        })
    }

    fn list_variants_after(self, prepare: fn(&mut Self)) -> [Self; 3] {
        let [replayed, restored] = Restart::ALL.map(|restart| {
            let mut node = self.clone();
            prepare(&mut node);
            node.write_checkpoint();
            node.restart_replica(restart);
            node
        });
        [self, replayed, restored]
    }

    /// Passes a frame to the replica, without letting time pass.
    pub(crate) fn handle_frame(&mut self, peer: u16, frame: &impl ToFrame) {
        let bundle = [UnverifiedMessage::Frame(frame.to_frame())];
        let message = PeerMessage::decode_bundle(bundle, self.committee()).unwrap().remove(0);
        let is_own = match &message {
            PeerMessage::Batch(batch) => batch.header().sender == self.id,
            PeerMessage::Certificate(certificate) => certificate.chain() == self.id,
            PeerMessage::Recovery(_) => self.replica.phase() == Phase::Active,
            _ => false,
        };
        if !(self.is_twin && is_own) {
            self.replica.handle_message(self.now, NodeId(peer), message);
        }
        self.advance_replica();
    }

    pub(crate) fn receive_frame(&mut self, peer: u16, frame: &impl ToFrame) {
        self.handle_frame(peer, frame);
        self.run_for(Self::REACTION_TIME);
    }

    /// Receives `batches` from their senders, all at the same time.
    pub(crate) fn receive_batches<'a>(&mut self, batches: impl IntoIterator<Item = &'a Batch>) {
        for batch in batches {
            self.handle_frame(batch.header.sender.0, batch);
        }
        self.run_for(Self::REACTION_TIME);
    }

    /// Receives an ack of `batch` from each of `signers`. Its counter is the batch's height.
    pub(crate) fn receive_acks(&mut self, signers: impl IntoIterator<Item = u16>, batch: &Batch) {
        for signer in signers {
            self.handle_frame(
                signer,
                &self.fixture.sign_ack(signer, batch.header.height.0, &[batch], &[]),
            );
        }
        self.run_for(Self::REACTION_TIME);
    }

    /// Like `receive_acks`, and the acks report `batch` and all of this node's deliveries (B9).
    pub(crate) fn receive_reports(
        &mut self,
        signers: impl IntoIterator<Item = u16>,
        batch: &Batch,
    ) {
        let header = &batch.header;
        let mut delivered = self.replica.durable_state().get_position();
        delivered[header.sender] = header.height;
        let progress = Progress::new(delivered, Position::zeroed(self.fixture.committee.size()));
        for signer in signers {
            let (counter, incarnations) = (header.height.0, IncarnationView::default());
            let tips = self.fixture.sign_ack(signer, counter, &[batch], &[]).tips;
            let (committee, key) = (&self.fixture.committee, create_key(signer));
            let ack = Ack::sign(
                NodeId(signer),
                counter,
                incarnations,
                tips.iter(),
                progress.clone(),
                committee,
                &key,
            );
            self.handle_frame(signer, &ack);
        }
        self.run_for(Self::REACTION_TIME);
    }

    /// Receives a certificate for `batches` that a quorum of peers has signed.
    pub(crate) fn receive_certificate(&mut self, batches: &[Batch]) {
        let peers = (0..).filter(|&peer| peer != self.id.0).take(self.fixture.committee.quorum());
        let certificate = self.fixture.sign_certificate(batches, peers);
        self.receive_frame(certificate.acks[0].statement.signer.0, &certificate);
    }

    pub(crate) fn receive_certified_batches(&mut self, batches: &[Batch]) {
        self.receive_certificate(batches);
        self.receive_batches(batches);
    }

    /// Submits consecutive messages of one producer, without letting time pass.
    pub(crate) fn queue_messages(&mut self, session: u64, messages: &[Message], after: Cursor) {
        let (producer, first_number) =
            (messages[0].producer.parse().unwrap(), messages[0].producer_sequence);
        let (committee, timeout) = (&self.fixture.committee, Self::DEPENDENCY_TIMEOUT);
        let mut builder =
            SubmissionBuilder::new(committee, self.id, producer, first_number, after, timeout)
                .unwrap();
        for message in messages {
            builder.push(message.subject, message.requires.to_vec(), message.payload).unwrap();
        }
        self.replica.handle_submission(SessionId(session), builder.finish().unwrap());
    }

    pub(crate) fn submit_messages(&mut self, session: u64, messages: &[Message], after: Cursor) {
        self.queue_messages(session, messages, after);
        self.run_for(Self::REACTION_TIME);
    }

    /// Submits `numbers` of the producer `p`.
    pub(crate) fn submit_numbers(
        &mut self,
        session: u64,
        numbers: RangeInclusive<u64>,
        payload: &str,
    ) {
        let messages: Vec<_> = numbers.map(|number| create_message("p", number, payload)).collect();
        self.submit_messages(session, &messages, Cursor::default());
    }

    pub(crate) fn take_events(&mut self, session: u64) -> Vec<SessionEvent> {
        self.events.extract_if(.., |(id, _)| id.0 == session).map(|(_, event)| event).collect()
    }

    pub(crate) fn get_member(&self, chain: usize) -> MemberStatus {
        self.replica.status_view().get_status().members.swap_remove(chain)
    }

    /// The chain and height of each durable delivery, in order.
    pub(crate) fn list_delivered(&self) -> Vec<(u16, u64)> {
        self.log.list_deliveries().map(|delivery| (delivery.chain.0, delivery.height.0)).collect()
    }

    pub(crate) fn list_sent_acks(&self) -> Vec<&Ack> {
        self.filter_sent(|_, message| match message {
            PeerMessage::Ack(ack) => Some(&***ack),
            _ => None,
        })
    }

    /// The tip of `chain` in the last ack that has left the node.
    pub(crate) fn get_acked_tip(&self, chain: usize) -> Tip {
        self.list_sent_acks().last().map_or(Tip::default(), |ack| ack.get_tip(NodeId(chain as u16)))
    }

    /// The batches sent to `recipient` alone, or with `None` the broadcast ones.
    pub(crate) fn list_sent_batches(&self, recipient: Option<u16>) -> Vec<Batch> {
        self.filter_sent(|peer, message| match message {
            PeerMessage::Batch(batch) if peer == recipient => {
                Some(Batch { header: batch.signed_header().clone(), body: batch.body().clone() })
            }
            _ => None,
        })
    }

    /// The peer and the heights of each request of `kind`.
    pub(crate) fn list_requests(&self, kind: FetchKind) -> Vec<(u16, RangeInclusive<u64>)> {
        self.filter_sent(|peer, message| match message {
            PeerMessage::Fetch(fetch) if fetch.kind == kind => {
                Some((peer?, fetch.first.0..=fetch.last.0))
            }
            _ => None,
        })
    }

    pub(crate) fn filter_sent<'a, T>(
        &'a self,
        select: impl Fn(Option<u16>, &'a PeerMessage) -> Option<T>,
    ) -> Vec<T> {
        self.sent
            .iter()
            .filter_map(|(peer, message)| select(peer.map(|peer| peer.0), message))
            .collect()
    }
}
