//! Runs of a cluster, whose frames, records and files are the seeds.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use rivenhall_protocol::*;
use rivenhall_storage::{
    ArchiveBackend, FileSystem, MemoryArchive, MemoryFileSystem, StoreReader, format_store,
};

use crate::node::{COMMITTEE, Node, SALT, SentFrame, get_key};

/// The node under test.
pub(crate) const RECEIVER: NodeId = NodeId(0);
/// The one node whose key the `replica` target has.
pub(crate) const LIAR: NodeId = NodeId(1);
/// The node that has an archive in [`RetentionSample`].
pub(crate) const ARCHIVING_NODE: NodeId = NodeId(2);

pub(crate) static SAMPLE: LazyLock<Sample> = LazyLock::new(record_sample);

pub(crate) struct Sample {
    /// The disk of [`RECEIVER`] in the middle of the run.
    pub(crate) disk: MemoryFileSystem,
    /// What the nodes sent after that.
    pub(crate) frames: Vec<SentFrame>,
    /// Of [`RECEIVER`] and [`LIAR`].
    pub(crate) records: Vec<Record>,
    pub(crate) checkpoints: Vec<Vec<u8>>,
    pub(crate) evidence: Evidence,
    /// The store of [`RECEIVER`] at the end of the run.
    pub(crate) reader: StoreReader,
}

/// What remains of a run in which [`LIAR`] stops and the other nodes delete.
pub(crate) struct RetentionSample {
    /// That of [`RECEIVER`], with shard and outline files.
    pub(crate) disk: MemoryFileSystem,
    pub(crate) archiving_disk: MemoryFileSystem,
    /// Each with its key.
    pub(crate) objects: Vec<(String, Bytes)>,
}

#[derive(Default)]
struct Cluster {
    nodes: Vec<Node>,
    frames: Vec<SentFrame>,
    checkpoints: Vec<Vec<u8>>,
    isolated_node: Option<NodeId>,
}

pub(crate) fn record_retention() -> RetentionSample {
    let archive = MemoryArchive::default();
    let mut cluster = Cluster::start(|id, disk| match id {
        RECEIVER => Node::start_deleting(id, disk, None).unwrap(),
        ARCHIVING_NODE => Node::start_deleting(id, disk, Some(archive.clone())).unwrap(),
        _ => Node::start(id, disk).unwrap(),
    });
    for number in 1..=36 {
        cluster.isolated_node = (number > 4).then_some(LIAR);
        cluster.publish_message(&[RECEIVER, ARCHIVING_NODE, NodeId(3)], number);
    }
    // A rebuilt index has patches.
    for key in archive.list_keys().iter().filter(|key| key.contains("/000/000/002.")) {
        archive.remove_object(key);
    }
    let Node { reader, disk, .. } = &cluster.nodes[ARCHIVING_NODE.index()];
    let archiving_disk = disk.clone();
    let _ = reader.subscribe(Cursor::default()).map(|it| it.unwrap().read_next(usize::MAX));
    cluster.run_steps(40);
    assert!(archive.list_keys().iter().any(|key| key.contains("/patches/")));
    // A MAC would keep every changed index from its decoder.
    archive.remove_authentication();
    for name in ["archive-layout", "archive-layout.copy"] {
        archiving_disk.remove_file(name).unwrap();
    }
    let keys = archive.list_keys();
    let objects = archive.get_objects(&Vec::from_iter(keys.iter().map(String::as_str))).unwrap();
    let objects = keys.into_iter().zip(objects.into_iter().flatten()).collect();
    RetentionSample { disk: cluster.nodes[RECEIVER.index()].disk.clone(), archiving_disk, objects }
}

fn record_sample() -> Sample {
    let mut cluster = Cluster::start(|id, disk| Node::start(id, disk).unwrap());
    for number in 1..=4 {
        cluster.publish_message(&[RECEIVER, LIAR, NodeId(2)], number);
    }
    let disk = cluster.nodes[RECEIVER.index()].disk.copy_disk();
    cluster.frames.clear();

    cluster.publish_message(&[LIAR], 5);
    cluster.nodes[LIAR.index()] = Node::start(LIAR, MemoryFileSystem::new()).unwrap();
    cluster.run_steps(60);
    assert_eq!(cluster.nodes[LIAR.index()].replica.phase(), Phase::Active);
    cluster.publish_message(&[LIAR], 6);
    list_requests().for_each(|request| cluster.send_from_liar(request.encode()));
    cluster.run_steps(10);

    let range = cluster.find_range();
    let Range { proof, .. } = range.to_range();
    let shard = range.to_range().compute_shard(LIAR, ShardVerificationMode::MerklePath, &COMMITTEE);
    cluster.send_from_liar(encode_shard(&shard, Some(&proof)));
    cluster.send_from_liar(encode_shard(&shard, None));
    let evidence = create_evidence(range.batches()[0].signed_header());
    cluster.send_from_liar(PeerMessage::Evidence(evidence.clone()).encode());
    cluster.send_from_liar(PeerMessage::Recovery(RecoveryMessage::Request { nonce: 0 }).encode());
    cluster.run_steps(2);

    let Cluster { nodes, frames, checkpoints, .. } = cluster;
    let records = [RECEIVER, LIAR].map(|id| nodes[id.index()].records.clone()).concat();
    let reader = nodes[RECEIVER.index()].reader.clone();
    Sample { disk, frames, records, checkpoints, evidence, reader }
}

/// The requests that so short a run does not cause.
fn list_requests() -> impl Iterator<Item = PeerMessage> {
    let request_chunk = |part| {
        let position = [1, 2, 1, 0, 0, 0, 0].map(Height).into();
        let chunk = ChunkId { position, part };
        PeerMessage::Snapshot(Arc::new(SnapshotMessage::Request { chunk, is_body_needed: true }))
    };
    let fetch = Fetch::new(FetchKind::Batches, LIAR, Height(5), Height(8));
    let id = RangeId { chain: LIAR, number: 0 };
    let proposal = Proposal::new(&COMMITTEE, 1, None);
    let approvals = vec![proposal.approve(Approver::Node(LIAR), get_key(LIAR))];
    [
        PeerMessage::Fetch(fetch),
        PeerMessage::Fetch(Fetch { kind: FetchKind::Certificate, ..fetch }),
        PeerMessage::ShareExceeded(true),
        PeerMessage::RangeRequest(RangeRequest { id, is_shard_only: false }),
        PeerMessage::RangeRequest(RangeRequest { id, is_shard_only: true }),
        PeerMessage::Link(Box::new(LinkUpdate {
            sequence: Some(7),
            echo: Some(5),
            load: NodeLoad::Congested,
            write_interval_ms: 20,
            quorum_round_trip_ms: Some(180),
            batches: vec![(NodeId(1), Height(2))],
            acks: vec![(NodeId(2), (Incarnation(0), 9))],
            ack_requests: vec![NodeId(3)],
            subscriptions: vec![(Feed { signer: NodeId(1), lane: Lane::Stripe(3) }, true)],
        })),
        PeerMessage::DiskCapacity(1 << 30),
        PeerMessage::Governance(GovernanceMessage::Ballot(Ballot { proposal, approvals }).into()),
        PeerMessage::Snapshot(Arc::new(SnapshotMessage::Poll)),
        request_chunk(SnapshotPart::Headers),
        request_chunk(SnapshotPart::Producers { offset: 0 }),
        request_chunk(SnapshotPart::Outlines { after: Position::zeroed(COMMITTEE.size()) }),
    ]
    .into_iter()
}

fn create_evidence(header: &SignedHeader) -> Evidence {
    let fields = HeaderFields { body_digest: Digest::default(), ..HeaderFields::clone(header) };
    Evidence::new(header, &SignedHeader::new(fields, &COMMITTEE, get_key(header.sender))).unwrap()
}

impl Cluster {
    fn start(start_node: impl Fn(NodeId, MemoryFileSystem) -> Node) -> Self {
        let mut cluster = Self::default();
        for id in COMMITTEE.node_ids() {
            let disk = MemoryFileSystem::new();
            format_store(Arc::new(disk.clone()), &COMMITTEE, id, SALT).unwrap();
            cluster.nodes.push(start_node(id, disk));
        }
        cluster.run_steps(3);
        cluster
    }

    fn publish_message(&mut self, senders: &[NodeId], number: u64) {
        for &sender in senders {
            // O3: the siblings' first messages cause a request and a transfer of the namespace.
            let producer = if sender == LIAR { "payments" } else { "orders" };
            self.submit_message(sender, SessionId(number), producer.parse().unwrap(), number);
        }
        self.run_steps(if number == 1 { 12 } else { 4 });
    }

    fn submit_message(
        &mut self,
        sender: NodeId,
        session: SessionId,
        producer: ProducerName,
        number: u64,
    ) {
        let (after, timeout) = (Cursor::default(), Duration::from_secs(60));
        let mut builder =
            SubmissionBuilder::new(&COMMITTEE, sender, producer, number, after, timeout).unwrap();
        let requirement = (number > 1).then(|| "firm-1/orders/1".parse().unwrap());
        builder.push("settlement.order", Vec::from_iter(requirement), b"payload").unwrap();
        let replica = &mut self.nodes[sender.index()].replica;
        replica.handle_submission(session, builder.finish().unwrap());
    }

    fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            let run_step = |node: &mut Node| node.run_step(Duration::from_millis(100)).unwrap();
            let frames: Vec<_> = self.nodes.iter_mut().flat_map(run_step).collect();
            frames.into_iter().for_each(|sent| self.send_frame(sent));
            self.checkpoints.push(self.nodes[LIAR.index()].replica.durable_state().encode());
        }
    }

    fn send_from_liar(&mut self, encoded: Encoded) {
        let frame = encoded.to_frame();
        self.send_frame(SentFrame { sender: LIAR, receiver: Some(RECEIVER), frame });
        self.run_steps(2);
    }

    fn send_frame(&mut self, sent: SentFrame) {
        for id in
            COMMITTEE.node_ids().filter(|&id| sent.is_sent_to(id) && Some(id) != self.isolated_node)
        {
            assert!(self.nodes[id.index()].receive_frame(sent.sender, sent.frame.clone()));
        }
        self.frames.push(sent);
    }

    fn find_range(&self) -> Arc<VerifiedRange> {
        let decode_range =
            |sent: &SentFrame| match PeerMessage::decode(sent.frame.clone(), &COMMITTEE) {
                Ok(PeerMessage::RangeResponse(RangeResponse::Whole(range))) => Some(range),
                _ => None,
            };
        self.frames.iter().rev().find_map(decode_range).expect("a closed range was requested")
    }
}
