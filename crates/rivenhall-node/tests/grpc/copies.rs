//! D3 for the copies that a release without tokens has left in two nodes' logs.

use std::sync::Arc;

use rivenhall_api::proto::{PublishRequest, SubscribeRequest};
use rivenhall_node::load_signing_key;
use rivenhall_node::testing::{Cluster, NODE_COUNT, run_with_timeout};
use rivenhall_protocol::{
    BatchBuilder, BatchKind, Committee, HeaderFields, LogIndex, Message, NodeId, PeerMessage,
    Position, Record, RecoveryMessage, SigningKey,
};
use rivenhall_storage::{OsFileSystem, StoreOptions, format_store, open_store};

use crate::interceptor::MessageFilter;
use crate::streams::{SubscribeCall, create_id, create_request, list_numbers, publish_all};

/// Numbers 1 to 3 of the producer `orders`.
fn create_legacy_record(sender: NodeId, committee: &Committee, key: &SigningKey) -> Record {
    let mut builder = BatchBuilder::default();
    for number in 1..=3 {
        let message = Message {
            producer: "orders",
            producer_sequence: number,
            subject: "settlement.order",
            requires: Vec::new().into(),
            payload: &number.to_string().into_bytes(),
            headers: Default::default(),
        };
        builder.push(committee.firm_name(sender), &message);
    }
    let fields =
        HeaderFields::new_child(committee, sender, None, Position::zeroed(committee.size()));
    let batch = builder.sign(HeaderFields { kind: BatchKind::Legacy, ..fields }, committee, key);
    Record::Batch(batch.verify(committee).unwrap().into())
}

/// All `senders` have the same unsent messages.
fn generate_legacy_cluster(senders: &[u16]) -> Cluster {
    let mut cluster = Cluster::generate();
    cluster.committee_file.format = None;
    cluster.committee_file.save(cluster.layout.committee_path()).unwrap();
    cluster.committee = cluster.committee_file.committee().unwrap();
    let committee = Arc::new(cluster.committee.clone());
    for node in committee.node_ids() {
        let config = cluster.load_config(node.0);
        std::fs::remove_dir_all(&config.storage.data_directory).unwrap();
        let directory = Arc::new(OsFileSystem::create(&config.storage.data_directory).unwrap());
        format_store(directory.clone(), &committee, node, [1; 32]).unwrap();
        if senders.contains(&node.0) {
            let key = load_signing_key(&config.signing_key).unwrap();
            let (_, mut writer, _) =
                open_store(directory, committee.clone(), node, StoreOptions::default()).unwrap();
            writer
                .commit(vec![(LogIndex(1), create_legacy_record(node, &committee, &key))])
                .unwrap();
        }
    }
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn d3_two_copies_of_a_named_producer_are_shown_once_whichever_the_cursor_covers() {
    let mut cluster = generate_legacy_cluster(&[0, 1]);
    cluster.start_nodes(0..NODE_COUNT).await;
    let last_ids = [create_id(0, 3), create_id(1, 3)];
    for node in 0..NODE_COUNT {
        let client = cluster.connect_client(node).await;
        for (cursor, expected_numbers) in [
            (&[][..], &[1, 2, 3][..]),
            (&[create_id(0, 1)], &[2, 3]),
            (&[create_id(1, 1)], &[2, 3]),
            (&[create_id(0, 1), create_id(1, 2)], &[3]),
            (&last_ids[..1], &[]),
            (&last_ids[1..], &[]),
        ] {
            for stored_encoding in [false, true] {
                let request = SubscribeRequest {
                    cursor: cursor.into(),
                    stored_encoding,
                    ..Default::default()
                };
                let mut call = SubscribeCall::open_request(&client, request.clone()).await.unwrap();
                let numbers = list_numbers(&call.read_until(&last_ids).await);
                assert_eq!(numbers, expected_numbers, "node {node}, {request:?}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn d3_read_whose_end_may_cover_an_undelivered_copy_waits_and_says_so() {
    // No takeover gives the stopped node 3 a cut, so it may have a copy of its sibling's messages.
    let is_announcement =
        |it: &_| matches!(it, PeerMessage::Recovery(RecoveryMessage::Announcement(_)));
    let (mut cluster, mut peers) = (generate_legacy_cluster(&[2]), Vec::new());
    for node in 0..3 {
        peers.push(MessageFilter::start_node(&cluster, node, is_announcement).await);
    }
    run_with_timeout(peers[1].0.wait_until_ready()).await;
    let client = cluster.connect_client(1).await;
    let request =
        PublishRequest { after: vec![create_id(2, 3)], ..create_request("limits", 1..=1) };
    publish_all(&client, [request]).await.assert_certified(1..=1);
    let end = [create_id(3, 2), create_id(1, 1)];
    let mut subscription = SubscribeCall::open_until(&client, &end, "settlement.*").await;
    while subscription.read_response().await.unwrap().waiting_for != Some(end[0]) {}

    // The read continues at the cut, although node 3 is still stopped.
    peers.iter().for_each(|(_, filter)| filter.stop_dropping());
    assert_eq!(list_numbers(&subscription.read_until(&end[1..]).await), [1]);
    cluster.start_nodes(3..4).await;
    let client = cluster.connect_client(3).await;
    publish_all(&client, [create_request("orders", 4..=6)]).await.assert_certified(4..=6);
    assert_eq!(list_numbers(&subscription.read_until(&end[..1]).await), [4, 5]);
    for (node, _) in peers {
        node.shutdown().await.unwrap();
    }
}
