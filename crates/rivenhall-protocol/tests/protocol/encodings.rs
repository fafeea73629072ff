//! Pinned encodings. Other releases, old logs and issued certificates depend on these bytes, so a
//! change to one needs a new format version.

use std::fmt::Write;
use std::sync::Arc;

use crate::certificates::create_message_certificates;
use crate::harness::*;

/// One message of each signed kind.
pub(crate) fn create_signed_messages(fixture: &Fixture) -> [(&'static str, PeerMessage); 4] {
    let message = Message {
        requires: vec!["firm-2/q/7".parse().unwrap()].into(),
        ..create_message("p", 1, "payload")
    };
    let chain = [fixture.draft_first(1).set_dependency(2, 300).add_message(message).sign()];
    let mut node = Node::new(fixture, 0);
    node.receive_batches([&chain[0], &fixture.draft_first(1).sign()]);
    let evidence = node
        .sent
        .into_iter()
        .map(|(_, message)| message)
        .find(|message| matches!(message, PeerMessage::Evidence(_)));
    [
        ("batch", chain[0].decode_frame(fixture).unwrap()),
        ("ack", fixture.sign_ack(2, 5, &[&chain[0]], &[&chain[0]]).decode_frame(fixture).unwrap()),
        ("certificate", fixture.sign_certificate(&chain, 0..3).decode_frame(fixture).unwrap()),
        ("evidence", evidence.unwrap()),
    ]
}

/// One record of each kind.
pub(crate) fn create_records(fixture: &Fixture) -> Vec<(&'static str, Record)> {
    let convert_message = |(name, message)| match message {
        PeerMessage::Batch(batch) => (name, Record::Batch(batch)),
        PeerMessage::Ack(ack) => (name, Record::Ack(ack)),
        PeerMessage::Certificate(certificate) => (name, Record::Certificate(certificate)),
        PeerMessage::Evidence(evidence) => (name, Record::Evidence(evidence)),
        unsigned => panic!("{unsigned:?} has no record"),
    };
    let (chain, height, first_sequence) = (NodeId(1), Height(1), Sequence(1));
    let quorum = Quorum {
        chain,
        height,
        batches: vec![LogIndex(1)],
        acks: vec![LogIndex(2), LogIndex(300)],
    };
    let delivery = Delivery {
        chain,
        height,
        first_sequence,
        message_count: 2,
        range: RangePosition { number: 9, batch_index: 10, offset_bytes: 11, is_last: true },
        batch: LogIndex(3),
        proof: LogIndex(4),
        duplicates: vec![DuplicateRun {
            first_sequence,
            original: "0:5".parse().unwrap(),
            count: 6,
        }],
        conflict_count: 12,
        is_own_firm: true,
        snapshot_cursor: None,
        producers: vec![ProducerRun {
            producer: "p".parse::<ProducerName>().unwrap().to_key(),
            previous_number: 5,
            first_number: 7,
            first_sequence,
            count: 8,
        }],
        delivered_unix_ms: 0,
    };
    let Ok(PeerMessage::Ack(ack)) = fixture.sign_ack(3, 6, &[], &[]).decode_frame(fixture) else {
        panic!("invalid ack")
    };
    let peer_ack = AckStream::default().compress_ack(LogIndex(2), &ack, &fixture.committee);
    let unsigned = [
        ("peer ack", Record::PeerAck(peer_ack)),
        ("quorum", Record::Quorum(quorum)),
        ("delivery", Record::Delivery(delivery)),
        ("expiry", Record::ProducerExpiry(1 << 40)),
    ];
    create_signed_messages(fixture).into_iter().map(convert_message).chain(unsigned).collect()
}

#[test]
fn encodings_are_pinned() {
    let fixture = Fixture::new();
    let mut actual = String::new();
    let mut add_line = |kind: &str, name: &str, bytes: &[u8]| {
        writeln!(
            actual,
            "{kind} {name}: {} bytes, BLAKE3 {:.32}",
            bytes.len(),
            blake3::hash(bytes).to_hex().as_str()
        )
        .unwrap();
    };
    let chunk =
        ChunkId { position: [Height(3); 4].into(), part: SnapshotPart::Producers { offset: 5 } };
    let attestation = Attestation::new(chunk, "body".into(), Vec::new());
    let fetch = Fetch::new(FetchKind::Certificate, NodeId(2), Height(3), Height(300));
    let unsigned = [
        ("fetch", PeerMessage::Fetch(fetch)),
        ("fetch_done", PeerMessage::FetchDone(fetch)),
        ("attestation", PeerMessage::Snapshot(Arc::new(SnapshotMessage::Attestation(attestation)))),
        (
            "link_update",
            PeerMessage::Link(Box::new(LinkUpdate {
                write_interval_ms: 20,
                sequence: Some(7),
                echo: Some(5),
                load: NodeLoad::Congested,
                quorum_round_trip_ms: Some(180),
                batches: vec![(NodeId(1), Height(2))],
                acks: vec![(NodeId(2), (Incarnation(0), 9))],
                ack_requests: vec![NodeId(3)],
                subscriptions: vec![(Feed { signer: NodeId(1), lane: Lane::Stripe(3) }, true)],
            })),
        ),
    ];
    for (name, message) in create_signed_messages(&fixture).into_iter().chain(unsigned) {
        add_line("frame", name, &message.to_frame());
    }
    // Nodes with different releases must compute equal shards.
    let large = Fixture::with_firms(16, 1);
    let chain = large.create_chain(1, 3, "payload");
    let range = Range::assemble(&chain, large.sign_certificate(&chain[2..], 0..11));
    let shard = range.compute_shard(NodeId(9), ShardVerificationMode::MerklePath, &large.committee);
    add_line("frame", "range", &encode_range(&range).to_frame());
    add_line("frame", "shard", &encode_shard(&shard, None).to_frame());
    let governed = create_governed_fixture(4, 1);
    let ballot =
        GovernanceMessage::Ballot(approve_by_firms(&propose_window(&governed, 0, 64), &[0, 1]));
    add_line("frame", "ballot", &PeerMessage::Governance(ballot.into()).to_frame());
    let (succession, next) = governed.decide_change(change_window(64));
    add_line("frame", "succession", &succession.to_frame());
    add_line("frame", "final ack", &next.make_final(next.sign_ack(1, 1, &[], &[])).to_frame());
    add_line("client", "history", &serde_json::to_vec(&HistoryFile::new(&next.committee)).unwrap());
    let mut state = DurableState::new(Arc::clone(&fixture.committee), NodeId(0));
    for (name, record) in create_records(&fixture) {
        add_line("record", name, &record.encode().to_frame());
        state.apply(&record);
        add_line("checkpoint after", name, &state.encode());
    }
    let cursor = Cursor::from_iter(["0:17", "2:300"].map(|id| id.parse::<MessageId>().unwrap()));
    add_line("client", "cursor", cursor.to_token(&fixture.committee).as_bytes());
    let certificate = create_message_certificates(&fixture).remove(2);
    add_line("client", "certificate", &certificate.encode());
    add_line("client", "certificate as JSON", &serde_json::to_vec(&certificate).unwrap());

    assert!(
        actual.lines().eq(include_str!("encodings.txt").lines()),
        "encodings.txt differs from:\n{actual}"
    );
}
