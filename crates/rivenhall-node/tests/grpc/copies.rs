//! D3 for the copies that a release without tokens has left in two nodes' logs.

use std::sync::Arc;

use rivenhall_api::proto::SubscribeRequest;
use rivenhall_node::load_signing_key;
use rivenhall_node::testing::{Cluster, NODE_COUNT};
use rivenhall_protocol::{
    BatchBuilder, BatchKind, Committee, HeaderFields, LogIndex, Message, NodeId, Position, Record,
    SigningKey,
};
use rivenhall_storage::{OsFileSystem, StoreOptions, format_store, open_store};

use crate::streams::{SubscribeCall, create_id, list_numbers};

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
        };
        builder.push(committee.firm_name(sender), &message);
    }
    let fields =
        HeaderFields::new_child(committee, sender, None, Position::zeroed(committee.size()));
    let batch = builder.sign(HeaderFields { kind: BatchKind::Legacy, ..fields }, committee, key);
    Record::Batch(batch.verify(committee).unwrap().into())
}

/// Nodes 0 and 1 have the same unsent messages.
fn generate_legacy_cluster() -> Cluster {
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
        if node.0 < 2 {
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
    let mut cluster = generate_legacy_cluster();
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
