//! Subscriptions: order, cursors, duplicates (D3) and concurrency with the writer.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::thread;

use rivenhall_protocol::{Cursor, NodeId, Settings};
use rivenhall_storage::{DeliveredBatch, StoreOptions};

use crate::cluster::{COMMITTEE, Cluster, create_payload};
use crate::fixture::{
    HISTORY, HistoryStore, NODE, SMALL_OPTIONS, create_id, format_node, list_delivered_ids,
    read_from_cursor, read_visible_ids,
};
use crate::legacy::LegacyBatch;

#[test]
fn cursor_after_any_message_resumes_on_any_node_in_local_order() {
    let cluster = Cluster::with_traffic(SMALL_OPTIONS, 4);
    let source_order = read_from_cursor(&cluster.nodes[0].reader, Cursor::default());
    assert_eq!(source_order.len(), 48);
    for node in COMMITTEE.node_ids() {
        let reader = cluster.reopen_reader(node);
        let mut expected = list_delivered_ids(cluster.nodes[node.index()].groups.iter().flatten());
        let mut cursor = Cursor::default();
        for &id in &source_order {
            cursor.advance(id);
            expected.retain(|&other| other != id);
            assert_eq!(read_from_cursor(&reader, cursor.clone()), expected);
        }
    }
}

#[test]
fn cursor_ahead_of_the_node_is_served_once_delivered() {
    let mut cluster = Cluster::new(SMALL_OPTIONS);
    cluster.publish(NODE, "orders", 1..=2, create_payload);
    let (reader, cursor) = (cluster.nodes[3].reader.clone(), Cursor::from_iter([create_id(0, 1)]));
    assert!(reader.subscribe(cursor.clone()).unwrap().is_none());
    cluster.run_until_delivered();
    assert_eq!(read_from_cursor(&reader, cursor), [create_id(0, 2)]);
    assert!(reader.subscribe(Cursor::from_iter([create_id(9, 1)])).unwrap().is_none());
}

#[test]
fn each_instruction_is_shown_once_whichever_copies_the_cursor_covers() {
    let batches = LegacyBatch::list_copies([1..=3, 4..=5]);
    let mut cluster = Cluster::with_legacy_batches(|_| SMALL_OPTIONS, &batches);
    cluster.run_until_delivered();
    for reader in [cluster.nodes[1].reader.clone(), cluster.reopen_reader(NodeId(3))] {
        for combination in 0..6 * 6 * 6 {
            let covered = [combination % 6, combination / 6 % 6, combination / 36];
            let cursor =
                (0..).zip(covered).map(|(sender, sequence)| create_id(sender, sequence)).collect();
            let mut subscription = reader.subscribe(cursor).unwrap().unwrap();
            let ids = read_visible_ids(&mut subscription).unwrap();
            let expected = Vec::from_iter(covered.into_iter().max().unwrap() + 1..=5);
            assert_eq!(
                Vec::from_iter(ids.iter().map(|id| id.sequence.0)),
                expected,
                "covered {covered:?}"
            );
            assert_eq!(*subscription.cursor(), cluster.published);
        }
    }
}

#[test]
fn different_contents_under_one_number_are_both_shown() {
    let other =
        LegacyBatch { create_payload: |it| create_payload(it | 1), ..LegacyBatch::new(1, 1..=3) };
    let batches = [LegacyBatch::new(0, 1..=3), other];
    let mut cluster = Cluster::with_legacy_batches(|_| SMALL_OPTIONS, &batches);
    cluster.run_until_delivered();
    let ids = BTreeSet::from_iter(read_from_cursor(&cluster.nodes[3].reader, Cursor::default()));
    assert_eq!(ids.len(), 4);
    assert!(ids.contains(&create_id(0, 2)) && ids.contains(&create_id(1, 2)));
}

#[test]
fn recent_batches_are_served_without_disk_reads_up_to_the_byte_limit() {
    // The steps make every timeout late. With stretched intervals, the run would last until a scrub.
    let interval = Some(std::time::Duration::from_millis(1));
    let mut cluster = Cluster::new(StoreOptions::default());
    for id in cluster.committee.node_ids() {
        let settings =
            Settings { batch_interval: interval, ack_interval: interval, ..Default::default() };
        cluster.restart_node(id, cluster.nodes[id.index()].file_system.clone(), settings);
    }
    let opened_bytes = cluster.nodes[2].file_system.get_read_bytes();
    cluster.publish_rounds(70);
    let node = &cluster.nodes[2];
    let read_bytes = node.file_system.get_read_bytes();
    assert_eq!(read_bytes, opened_bytes, "serving peers has read from the disk");
    let mut subscription = node.reader.subscribe(Cursor::default()).unwrap().unwrap();
    let first = subscription.read_next(0).unwrap();
    assert_eq!(first.len(), 1);
    assert_eq!(subscription.read_next(first[0].batch.body().len() * 3 / 2).unwrap().len(), 2);
    assert_eq!(subscription.read_next(usize::MAX).unwrap().len(), 4 * 70 - 3);
    assert_eq!(node.file_system.get_read_bytes(), read_bytes);
}

#[test]
fn cached_visits_never_read_the_disk_and_leave_the_rest_to_blocking_ones() {
    let expected = list_delivered_ids(HISTORY.iter().flatten());
    for batch_cache_bytes in [0, 1 << 20] {
        let (file_system, options) =
            (format_node(NODE), StoreOptions { batch_cache_bytes, ..SMALL_OPTIONS });
        let mut store = HistoryStore::open(file_system.clone(), options).unwrap();
        let mut subscription = store.reader.subscribe(Cursor::default()).unwrap().unwrap();
        let (mut ids, mut blocking_count) = (Vec::new(), 0);
        while store.get_next_group().is_some() {
            store.commit_groups(1).unwrap();
            let read_bytes = file_system.get_read_bytes();
            // Takes one message, so that the next read starts inside its batch.
            subscription.visit_cached_batches(&mut |delivered: DeliveredBatch| {
                let header = delivered.batch.header();
                let sequence = header.first_sequence.0 + delivered.visible[0].start as u64;
                let id = create_id(header.sender.0, sequence);
                ids.push(id);
                ControlFlow::Break(id.sequence)
            });
            assert_eq!(file_system.get_read_bytes(), read_bytes);
            let remaining_ids = read_visible_ids(&mut subscription).unwrap();
            blocking_count += remaining_ids.len();
            ids.extend(remaining_ids);
        }
        assert_eq!(ids, expected);
        assert!(batch_cache_bytes == 0 || blocking_count < expected.len());
    }
}

#[test]
fn concurrent_subscription_misses_nothing_while_segments_are_sealed() {
    let expected = list_delivered_ids(HISTORY.iter().flatten());
    for _ in 0..20 {
        let mut store = HistoryStore::open(format_node(NODE), SMALL_OPTIONS).unwrap();
        let mut subscription = store.reader.subscribe(Cursor::default()).unwrap().unwrap();
        let writer = thread::spawn(move || store.commit_groups(usize::MAX).unwrap());
        let mut ids = Vec::new();
        while !writer.is_finished() {
            ids.extend(read_visible_ids(&mut subscription).unwrap());
            thread::yield_now();
        }
        writer.join().unwrap();
        ids.extend(read_visible_ids(&mut subscription).unwrap());
        assert_eq!(ids, expected);
    }
}
