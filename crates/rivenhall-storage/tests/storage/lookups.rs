//! Certificates, responses to peers, and receipts for repeated publishes.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rivenhall_protocol::{
    Comparison, Cursor, Delivery, Digest, Fetch, FetchKind, FetchResponse, Height, LogIndex,
    Message, NodeId, Outgoing, PeerMessage, Record, VerifiedCertificate,
};
use rivenhall_storage::{StoreOptions, StoreReader};

use crate::cluster::{COMMITTEE, Cluster, SUBJECT, create_payload};
use crate::fixture::{NODE, SMALL_OPTIONS, create_id, format_node, open_node, read_from_cursor};
use crate::legacy::LegacyBatch;

const PRODUCER: &str = "producer-0";

fn assert_certificates(reader: &StoreReader, message_count: usize) {
    let ids = read_from_cursor(reader, Cursor::default());
    assert_eq!(ids.len(), message_count);
    for id in ids {
        let certificate = reader.get_certificate(id).unwrap().unwrap();
        certificate.verify(&COMMITTEE).unwrap();
        certificate.verify_payload(&create_payload(id.sequence.0)).unwrap();
    }
}

#[test]
fn delivered_messages_and_no_others_have_certificates() {
    let reader = Cluster::with_traffic(SMALL_OPTIONS, 3).reopen_reader(NODE);
    assert_certificates(&reader, 36);
    for id in [create_id(1, 0), create_id(1, 10), create_id(1, u64::MAX), create_id(4, 1)] {
        assert!(reader.get_certificate(id).unwrap().is_none(), "{id}");
    }
}

#[test]
fn node_catches_up_from_its_peers_stores_and_serves_their_certificates() {
    let mut cluster = Cluster::new(SMALL_OPTIONS);
    cluster.isolate_node(NodeId(3));
    // A replica holds two windows of undelivered batches, so the newest acks do not suffice.
    let batch_count = 5 * COMMITTEE.limits().window_batches;
    for number in 1..=batch_count as u64 {
        cluster.publish(NODE, PRODUCER, number..=number, create_payload);
        cluster.run_until_delivered();
    }
    cluster.reconnect_node();
    cluster.run_until_delivered();
    let mut records = cluster.nodes[3].groups.iter().flatten();
    assert!(records.any(|(_, record)| matches!(record, Record::Certificate(_))));
    assert_certificates(&cluster.reopen_reader(NodeId(3)), batch_count);
}

fn create_response(kind: FetchKind, first: u64, last_delivered: u64) -> FetchResponse {
    let request = Fetch::new(kind, NODE, Height(first), Height(u64::MAX));
    FetchResponse { request, last_delivered: Height(last_delivered), undelivered: Vec::new() }
}

/// Returns the messages before the final `FetchDone`.
fn load_response(reader: &StoreReader, response: FetchResponse) -> Vec<PeerMessage> {
    let request = response.request;
    let frames = reader.load_outgoing(Outgoing::Response(response)).unwrap().into_iter();
    let mut messages: Vec<_> =
        frames.map(|frame| PeerMessage::decode(frame.to_frame(), &COMMITTEE).unwrap()).collect();
    assert!(matches!(messages.pop(), Some(PeerMessage::FetchDone(done)) if done == request));
    messages
}

fn load_batch_heights(reader: &StoreReader, response: FetchResponse) -> Vec<u64> {
    let get_height = |message| match message {
        PeerMessage::Batch(batch) => batch.header().height.0,
        other => panic!("expected a batch, got {other:?}"),
    };
    load_response(reader, response).into_iter().map(get_height).collect()
}

#[test]
fn batch_response_has_delivered_then_undelivered_batches_up_to_the_limit() {
    let mut cluster = Cluster::new(SMALL_OPTIONS);
    for number in 1..=6 {
        cluster.publish(NODE, PRODUCER, number..=number, |_| vec![0; FetchResponse::MAX_BYTES / 4]);
        cluster.run_until_delivered();
    }
    let reader = cluster.reopen_reader(NodeId(1));
    let mut records = cluster.nodes[1].groups.iter().flatten();
    let last_batch = records.rfind(|(_, record)| !record.encode().payload.is_empty()).unwrap().0;
    for (first, expected) in [(1, &[1, 2, 3, 4][..]), (4, &[4, 5, 6]), (6, &[6])] {
        let response = FetchResponse {
            undelivered: vec![last_batch],
            ..create_response(FetchKind::Batches, first, 5)
        };
        assert_eq!(load_batch_heights(&reader, response), expected);
    }
}

fn load_certificate(reader: &StoreReader, first: u64, last: u64) -> Arc<VerifiedCertificate> {
    let messages = load_response(reader, create_response(FetchKind::Certificate, first, last));
    let [PeerMessage::Certificate(certificate)] = &messages[..] else { panic!("{messages:?}") };
    certificate.clone()
}

#[test]
fn certificate_response_covers_exactly_any_delivered_range() {
    let reader = Cluster::with_traffic(SMALL_OPTIONS, 4).reopen_reader(NodeId(2));
    for last in 1..=4 {
        for first in 1..=last {
            let certificate = load_certificate(&reader, first, last);
            assert_eq!(certificate.headers[0].height, Height(first));
            assert_eq!(certificate.certified_height(), Height(last));
        }
    }
    for kind in [FetchKind::Batches, FetchKind::Certificate] {
        assert!(load_response(&reader, create_response(kind, u64::MAX, 4)).is_empty());
    }
}

#[test]
fn certificate_response_is_shortened_to_the_header_limit() {
    // A range has one window of batches. The limit is four windows from the end of a range.
    let window = COMMITTEE.limits().window_batches as u64;
    let (first_height, last_height) = (window + 1, 6 * window - 1);
    let cluster = Cluster::with_traffic(StoreOptions::default(), last_height);
    let source = &cluster.nodes[0];
    // The same log, except that a certificate of the maximum size starts the second range.
    let mut records = source.groups.concat();
    let (index, delivery) = (records.iter())
        .find_map(|(index, record)| match record {
            Record::Delivery(delivery @ Delivery { chain: NODE, height, .. })
                if height.0 == first_height =>
            {
                Some((*index, delivery.clone()))
            }
            _ => None,
        })
        .unwrap();
    records.retain(|(other, _)| *other < index);
    records.push((
        index,
        Record::Certificate(load_certificate(&source.reader, first_height, last_height)),
    ));
    records.push((LogIndex(index.0 + 1), Record::Delivery(Delivery { proof: index, ..delivery })));
    let (_, mut writer, reader) = open_node(&format_node(NODE), NODE, SMALL_OPTIONS).unwrap();
    writer.commit(records).unwrap();
    assert_eq!(load_certificate(&reader, window, first_height).certified_height(), Height(window));
}

fn compute_fingerprint(producer_sequence: u64, payload: &[u8]) -> Digest {
    Message {
        producer: PRODUCER,
        producer_sequence,
        subject: SUBJECT,
        requires: Vec::new().into(),
        payload,
        headers: Default::default(),
    }
    .compute_fingerprint(COMMITTEE.firm_name(NODE))
}

fn create_comparison(numbers: RangeInclusive<u64>) -> Comparison {
    Comparison {
        producer: PRODUCER.parse().unwrap(),
        first_number: *numbers.start(),
        next_number: numbers.end() + 1,
        fingerprints: numbers
            .map(|number| compute_fingerprint(number, &create_payload(number)))
            .collect(),
    }
}

#[test]
fn receipts_end_at_the_first_different_or_undelivered_message() {
    // Node 1 answers for a producer that published through node 0.
    let reader = Cluster::with_traffic(SMALL_OPTIONS, 5).reopen_reader(NodeId(1));
    let mut comparison = create_comparison(2..=20);
    let receipts = reader.find_receipts(&comparison).unwrap();
    assert_eq!(receipts.len(), 14);
    for ((receipt, &fingerprint), number) in receipts.iter().zip(&comparison.fingerprints).zip(2..)
    {
        assert_eq!((receipt.id, receipt.producer_sequence), (create_id(0, number), number));
        assert_eq!((receipt.fingerprint, receipt.duplicate), (fingerprint, true));
    }
    comparison.fingerprints[6] = compute_fingerprint(8, b"other content");
    assert_eq!(reader.find_receipts(&comparison).unwrap(), receipts[..6]);
}

#[test]
fn any_delivered_copy_with_an_equal_fingerprint_gives_a_receipt() {
    let other = LegacyBatch { create_payload: |_| create_payload(0), ..LegacyBatch::new(0, 1..=1) };
    let batches =
        [other, LegacyBatch::new(1, 1..=1)].map(|it| LegacyBatch { producer: PRODUCER, ..it });
    let mut cluster = Cluster::with_legacy_batches(|_| SMALL_OPTIONS, &batches);
    cluster.run_until_delivered();
    for sender in 0..2 {
        let fingerprints = vec![compute_fingerprint(1, &create_payload(sender.into()))];
        let comparison = Comparison { fingerprints, ..create_comparison(1..=1) };
        assert_eq!(
            cluster.nodes[2].reader.find_receipts(&comparison).unwrap()[0].id,
            create_id(sender, 1)
        );
    }
}

#[test]
fn repeated_publish_in_ascending_chunks_reads_the_log_at_most_once() {
    // The caches hold a few batches and indexes, far less than the log.
    let options =
        StoreOptions { batch_cache_bytes: 4 << 20, index_cache_bytes: 4 << 10, ..SMALL_OPTIONS };
    let mut cluster = Cluster::new(options);
    for first_number in (1..20_000).step_by(1000) {
        cluster.publish(NODE, PRODUCER, first_number..=first_number + 999, create_payload);
        cluster.run_until_delivered();
    }
    let file_system = &cluster.nodes[0].file_system;
    let (_, _, reader) = open_node(file_system, NODE, options).unwrap();
    let initial_bytes = file_system.get_read_bytes();
    for first_number in (1..19_800).step_by(300) {
        let comparison = create_comparison(first_number..=first_number + 299);
        assert_eq!(reader.find_receipts(&comparison).unwrap().len(), 300);
    }
    assert!(file_system.get_read_bytes() - initial_bytes <= reader.get_size_bytes());
}
