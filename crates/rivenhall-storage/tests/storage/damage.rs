//! S1: damage that costs no signing state. Derived files are rebuilt.

use std::sync::Arc;

use rivenhall_protocol::{
    BatchBuilder, Cursor, HeaderFields, LogIndex, Message, NodeId, Position, Record,
};
use rivenhall_storage::{Damage, FileSystem, MemoryFileSystem, StorageError, StoreOptions};

use crate::cluster::{COMMITTEE, Cluster, SUBJECT, create_key};
use crate::fixture::{
    FIRST_SEGMENT, HISTORY, HistoryStore, NODE, SEGMENT_HEADER_BYTES, SMALL_OPTIONS,
    find_first_batch, format_node, get_record_bytes, list_files, open_node, read_file,
    read_visible_ids, store_history, write_file,
};

fn assert_damage(error: StorageError, expected: Damage) {
    assert!(
        matches!(error, StorageError::Damaged { damage, .. } if damage == expected),
        "expected {expected:?}: {error}"
    );
}

fn assert_history_is_complete(file_system: &MemoryFileSystem) {
    HistoryStore::open(file_system.clone(), SMALL_OPTIONS).unwrap().assert_complete();
}

#[test]
fn damaged_payload_before_the_checkpoint_is_neither_served_nor_skipped() {
    let file_system = store_history(SMALL_OPTIONS, Some(usize::MAX));
    let (index, start, record) = find_first_batch();
    file_system.flip_bit(FIRST_SEGMENT, 8 * (start + get_record_bytes(record)) - 1).unwrap();
    let store = HistoryStore::open(file_system, SMALL_OPTIONS).unwrap();
    let mut subscription = store.reader.subscribe(Cursor::default()).unwrap().unwrap();
    for _ in 0..2 {
        assert_damage(read_visible_ids(&mut subscription).unwrap_err(), Damage::Payload(index));
        assert_eq!(subscription.cursor().get(NODE).0, 0);
    }
}

#[test]
fn each_metadata_file_can_be_damaged_removed_or_foreign() {
    let file_system = store_history(SMALL_OPTIONS, Some(HISTORY.len() / 2));
    let mut cluster = Cluster::with_traffic(SMALL_OPTIONS, 3);
    cluster.nodes[1].write_checkpoint();
    cluster.run_idle_steps();
    let foreign = cluster.nodes.swap_remove(1).file_system;
    let is_metadata =
        |name: &&String| ![".log", ".spare", ".tail"].iter().any(|it| name.ends_with(it));
    for name in list_files(&file_system, "").iter().filter(is_metadata) {
        let content = read_file(&file_system, name);
        let check_repair = || {
            assert_history_is_complete(&file_system);
            if name == "checkpoint" {
                write_file(&file_system, name, &content);
            }
            assert_eq!(read_file(&file_system, name), content, "{name} is not rebuilt");
        };
        // The magic, the version, the checksum, the length, and both ends of the body.
        for offset in [0, 8, 12, 16, 23, 24, content.len() as u64 - 1] {
            file_system.flip_bit(name, 8 * offset + 1).unwrap();
            check_repair();
        }
        write_file(&file_system, name, &content[..content.len() / 2]);
        check_repair();
        file_system.remove_file(name).unwrap();
        check_repair();
        if name == "checkpoint" || *name == FIRST_SEGMENT.replace("log", "index") {
            write_file(&file_system, name, &read_file(&foreign, name));
            check_repair();
        }
    }
}

#[test]
fn segments_alone_are_enough() {
    let file_system = store_history(SMALL_OPTIONS, Some(usize::MAX));
    for name in list_files(&file_system, "").iter().filter(|name| !name.ends_with(".log")) {
        file_system.remove_file(name).unwrap();
    }
    assert_history_is_complete(&file_system);
}

/// Stores records of equal size, each of which proves that its predecessor is synced.
fn store_small_records(node: NodeId, options: StoreOptions, record_count: u64) -> MemoryFileSystem {
    let file_system = format_node(node);
    let (_, mut writer, _) = open_node(&file_system, node, options).unwrap();
    for index in 1..=record_count {
        writer.commit(vec![(LogIndex(index), Record::ProducerExpiry(1))]).unwrap();
    }
    file_system
}

fn create_batch_record(payload: &[u8]) -> Record {
    let message = Message {
        producer: "backup",
        producer_sequence: 1,
        subject: SUBJECT,
        requires: Vec::new().into(),
        payload,
        headers: Default::default(),
    };
    let mut builder = BatchBuilder::default();
    builder.push(COMMITTEE.firm_name(NODE), &message);
    let fields =
        HeaderFields::new_child(&COMMITTEE, NODE, None, Position::zeroed(COMMITTEE.size()));
    Record::Batch(Arc::new(
        builder.sign(fields, &COMMITTEE, &create_key(NODE)).verify(&COMMITTEE).unwrap(),
    ))
}

#[test]
fn records_inside_a_torn_payload_prove_nothing() {
    // The payload is another store's log at the same offsets, so only the salt differs.
    const PAYLOAD_BYTES: usize = 1000;
    let imitation =
        read_file(&store_small_records(NodeId(1), StoreOptions::default(), 100), FIRST_SEGMENT);
    let end = (SEGMENT_HEADER_BYTES + get_record_bytes(&create_batch_record(&[0; PAYLOAD_BYTES])))
        as usize;
    let payload = &imitation[end - PAYLOAD_BYTES..end];

    let file_system = format_node(NODE);
    let (_, mut writer, _) = open_node(&file_system, NODE, SMALL_OPTIONS).unwrap();
    let initial_mark = read_file(&file_system, "sync-mark");
    writer.commit(vec![(LogIndex(1), create_batch_record(payload))]).unwrap();
    assert!(read_file(&file_system, FIRST_SEGMENT).ends_with(payload));
    // An interrupted commit has not moved the sync mark, and its copy is lost.
    file_system.remove_file("000.tail").unwrap();
    write_file(&file_system, "sync-mark", &initial_mark);
    file_system.flip_bit(FIRST_SEGMENT, 8 * SEGMENT_HEADER_BYTES).unwrap();
    let (state, ..) = open_node(&file_system, NODE, SMALL_OPTIONS).unwrap();
    assert_eq!(state.last_index(), LogIndex(0));
}

#[test]
fn stale_records_of_a_reused_file_are_not_read() {
    let file_system = store_small_records(NODE, SMALL_OPTIONS, 110);
    let last_segment = list_files(&file_system, ".log").pop().unwrap();
    let (stale, current) =
        (read_file(&file_system, FIRST_SEGMENT), read_file(&file_system, &last_segment));
    assert!(stale.len() > current.len());
    write_file(&file_system, &last_segment, &[&current[..], &stale[current.len()..]].concat());
    let (state, ..) = open_node(&file_system, NODE, SMALL_OPTIONS).unwrap();
    assert_eq!(state.last_index(), LogIndex(110));
    assert_eq!(read_file(&file_system, &last_segment), current);
}
