//! Decoders on damaged and arbitrary bytes: an error, and never a panic or a large allocation.

use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::certificates::create_message_certificates;
use crate::encodings::{create_records, create_signed_messages};
use crate::harness::*;

/// As a length, this varint (2^56 - 1) aborts a decoder that allocates before it checks.
const HUGE_VARINT: [u8; 8] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f];

/// For each offset: a truncation, two flipped bits, and a huge length. Also one appended byte.
fn list_mutations(original: &[u8]) -> impl Iterator<Item = Bytes> {
    let mutate_at = |offset: usize| {
        let replace_byte =
            |bytes: &[u8]| [&original[..offset], bytes, &original[offset + 1..]].concat();
        let byte = original[offset];
        [
            original[..offset].to_vec(),
            replace_byte(&[byte ^ 1]),
            replace_byte(&[byte ^ 0x80]),
            replace_byte(&HUGE_VARINT),
        ]
    };
    (0..original.len()).flat_map(mutate_at).chain([[original, &[0]].concat()]).map(Bytes::from)
}

#[test]
fn every_mutation_of_a_signed_frame_is_rejected() {
    let fixture = Fixture::new();
    for (name, message) in create_signed_messages(&fixture) {
        for frame in list_mutations(&message.to_frame()) {
            assert!(
                PeerMessage::decode(frame.clone(), &fixture.committee).is_err(),
                "{name}: {frame:x}"
            );
        }
    }
}

#[test]
fn batch_that_is_hashed_before_its_bundle_is_accepted_only_unchanged() {
    let fixture = Fixture::new();
    let (committee, batch) = (&fixture.committee, &fixture.create_chain(1, 1, "order")[0]);
    let original = encode_batch(&batch.header, &batch.body).to_frame();
    let hash_frame = |frame| UnverifiedMessage::hash_frame(frame, committee);
    assert!(matches!(hash_frame(original.clone()), UnverifiedMessage::Batch(_)));
    let is_accepted = |frame| {
        let messages = PeerMessage::decode_bundle([hash_frame(frame)], committee);
        matches!(messages.as_deref(), Ok([PeerMessage::Batch(_)]))
    };
    assert!(is_accepted(original.clone()));
    assert_eq!(list_mutations(&original).find(|frame| is_accepted(frame.clone())), None);
}

#[test]
fn every_mutation_of_a_message_certificate_is_rejected() {
    let fixture = Fixture::new();
    for bytes in list_mutations(&create_message_certificates(&fixture)[4].encode()) {
        let result = MessageCertificate::decode(&bytes)
            .and_then(|certificate| certificate.verify(&fixture.committee));
        assert!(result.is_err(), "{bytes:x}");
    }
}

#[test]
fn every_mutation_of_a_cursor_token_is_rejected() {
    let committee = Fixture::new().committee;
    let cursor = Cursor::from_iter(["3:18446744073709551615".parse::<MessageId>().unwrap()]);
    let token = cursor.to_token(&committee);
    assert_eq!(Cursor::from_token(&format!("{token}\r\n"), &committee), Ok(cursor));
    assert!(Cursor::from_token(&token, &Fixture::with_window(7).committee).is_err());
    for bytes in list_mutations(token.as_bytes()) {
        assert!(
            Cursor::from_token(&String::from_utf8_lossy(&bytes), &committee).is_err(),
            "{bytes:?}"
        );
    }
}

/// Storage checksums records and checkpoints, so a mutation may decode; a truncation may not.
#[test]
fn mutated_records_and_checkpoints_cause_no_panic() {
    let fixture = Fixture::new();
    let committee = &fixture.committee;
    let mut state = DurableState::new(Arc::clone(committee), NodeId(0));
    for (name, record) in create_records(&fixture) {
        let encoded = record.encode();
        assert_eq!(Record::decode(encoded.clone(), committee).unwrap().encode(), encoded);
        for metadata in list_mutations(&encoded.metadata) {
            let is_truncated = metadata.len() < encoded.metadata.len();
            let result =
                Record::decode(Encoded { metadata, payload: encoded.payload.clone() }, committee);
            assert!(!is_truncated || result.is_err(), "{name}");
        }
        state.apply(&record);
    }
    let checkpoint = state.encode();
    for bytes in list_mutations(&checkpoint) {
        let result = DurableState::decode(&bytes, Arc::clone(committee));
        assert!(bytes.len() >= checkpoint.len() || result.is_err());
    }
}

#[test]
fn arbitrary_frames_are_rejected_or_harmless() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    let chain = fixture.create_chain(1, 4, "a");
    node.receive_batches(&chain);
    node.receive_certificate(&chain[..2]);
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut accepted_count = 0;
    for _ in 0..50_000 {
        // Short frames of small values are the ones that get past the tag and the first lengths.
        let (max_length, max_value) = if random.random() { (6, 5) } else { (300, u8::MAX) };
        let length = random.random_range(0..=max_length);
        let frame: Bytes = (0..length).map(|_| random.random_range(0..=max_value)).collect();
        assert!(MessageCertificate::decode(&frame).is_err());
        if let Ok(message) = PeerMessage::decode(frame, &fixture.committee) {
            assert!(matches!(
                message,
                PeerMessage::Fetch(_)
                    | PeerMessage::FetchDone(_)
                    | PeerMessage::Snapshot(_)
                    | PeerMessage::ShareExceeded(_)
                    | PeerMessage::DiskCapacity(_)
                    | PeerMessage::RangeRequest(_)
                    | PeerMessage::RangeResponse(RangeResponse::Absent(_))
            ));
            node.handle_frame(2, &message);
            accepted_count += 1;
        }
    }
    assert!(accepted_count > 0);
    assert_eq!(node.list_delivered(), [(1, 1), (1, 2)]);
}

#[test]
fn signed_ack_needs_one_entry_per_node() {
    for node_count in [4, 63, 64, 65] {
        let fixture = Fixture::with_firms(node_count, 1);
        let size = usize::from(node_count);
        for [tip_count, delivered_count, released_count] in
            [[size - 1, size, size], [size, size + 1, size], [size, size, 0]]
        {
            let progress =
                Progress::new(Position::zeroed(delivered_count), Position::zeroed(released_count));
            let ack = Ack::sign(
                NodeId(1),
                1,
                IncarnationView::default(),
                vec![Tip::default(); tip_count],
                progress,
                &fixture.committee,
                &create_key(1),
            );
            assert_eq!(
                ack.decode_frame(&fixture).unwrap_err(),
                PeerFault::Ack("expected one entry per node")
            );
        }
    }
}

#[test]
fn request_needs_a_member_and_a_range_of_heights() {
    let fixture = Fixture::new();
    for (chain, first, last, expected) in [
        (4, 1, 1, PeerFault::UnknownNode(NodeId(4))),
        (1, 0, 1, PeerFault::Fetch),
        (1, 2, 1, PeerFault::Fetch),
    ] {
        let request = Fetch::new(FetchKind::Batches, NodeId(chain), Height(first), Height(last));
        assert_eq!(PeerMessage::Fetch(request).decode_frame(&fixture).unwrap_err(), expected);
    }
}
