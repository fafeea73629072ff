//! Group commit, write failures and checkpoints.

use rivenhall_protocol::{LogIndex, Record};
use rivenhall_storage::{StorageError, StoreOptions};

use crate::fixture::{
    HISTORY, HistoryStore, NODE, SEGMENT_HEADER_BYTES, SMALL_OPTIONS, count_commit_syncs,
    count_steady_syncs, format_node, list_files, read_file, store_history, write_file,
};

#[test]
fn each_commit_syncs_once_and_once_more_for_an_own_batch() {
    let file_system = format_node(NODE);
    let mut store = HistoryStore::open(file_system.clone(), StoreOptions::default()).unwrap();
    let initial_count = file_system.get_sync_count();
    store.commit_groups(usize::MAX).unwrap();
    store.writer.commit(Vec::new()).unwrap();
    let expected_count: u64 = HISTORY.iter().map(count_commit_syncs).sum();
    assert_eq!(count_steady_syncs(&file_system) - initial_count, expected_count);
}

#[test]
fn b11_unsynced_batches_evict_committed_ones_from_the_cache() {
    let options = StoreOptions { batch_cache_bytes: 1 << 20, ..StoreOptions::default() };
    let mut store = HistoryStore::open(format_node(NODE), options).unwrap();
    store.commit_groups(usize::MAX).unwrap();
    let mut records = HISTORY.iter().flatten();
    let (index, batch) = records.rfind(|it| matches!(it.1, Record::Batch(_))).unwrap();
    let list_unsynced = |numbers: std::ops::Range<u64>| {
        Vec::from_iter(numbers.map(|it| (LogIndex(u64::from(u32::MAX) + it), batch.clone())))
    };
    store.reader.show_unsynced(list_unsynced(0..1));
    assert!(store.reader.get_cached_batch(*index).is_some());
    store.reader.show_unsynced(list_unsynced(1..10_000));
    assert!(store.reader.get_cached_batch(*index).is_none());
}

#[test]
fn failed_write_or_sync_is_invisible_and_disables_the_writer() {
    let has_delivery =
        |group: &Vec<_>| group.iter().any(|(_, record)| matches!(record, Record::Delivery(_)));
    for (operation_count, expected) in [(0, "write"), (1, "sync")] {
        let file_system = format_node(NODE);
        let mut store = HistoryStore::open(file_system.clone(), StoreOptions::default()).unwrap();
        store.commit_groups(HISTORY.iter().position(has_delivery).unwrap()).unwrap();
        file_system.fail_after_operations(operation_count);
        assert!(
            matches!(store.commit_groups(1), Err(StorageError::Io { operation, .. }) if operation == expected)
        );
        file_system.clear_faults();
        assert!(matches!(store.commit_groups(1), Err(StorageError::WriterFailed)));
        store.assert_prefix();
    }
}

#[test]
fn commit_that_found_the_disk_full_completes_once_there_is_space() {
    for capacity_bytes in (200..20_000).step_by(331) {
        let file_system = format_node(NODE);
        let mut store = HistoryStore::open(file_system.clone(), SMALL_OPTIONS).unwrap();
        file_system.set_capacity_bytes(capacity_bytes);
        let mut groups = HISTORY.iter().cloned();
        let error = groups.find_map(|group| store.writer.commit(group).err()).unwrap();
        assert!(error.is_disk_full(), "{error}");
        assert!(store.writer.commit(Vec::new()).unwrap_err().is_disk_full());

        file_system.clear_faults();
        store.writer.commit(Vec::new()).unwrap();
        groups.for_each(|group| store.writer.commit(group).unwrap());
        file_system.lose_power(|_| false);
        HistoryStore::open(file_system, SMALL_OPTIONS).unwrap().assert_complete();
    }
}

#[test]
fn writer_refuses_a_gap_and_a_checkpoint_ahead_of_the_log() {
    let create_store = || HistoryStore::open(format_node(NODE), SMALL_OPTIONS).unwrap();
    let result = create_store().writer.commit(vec![(LogIndex(2), Record::ProducerExpiry(1))]);
    assert!(matches!(result, Err(StorageError::InvalidRecord { index: LogIndex(2), .. })));
    let result = create_store().maintainer.write_checkpoint(LogIndex(1), &[]);
    assert!(matches!(result, Err(StorageError::InvalidRecord { index: LogIndex(1), .. })));
}

#[test]
fn checkpoints_are_due_by_log_bytes_and_less_often_when_large() {
    for (state_bytes, expected_bytes) in
        [(10, SMALL_OPTIONS.checkpoint_interval_bytes), (1976, 16_000)]
    {
        let mut store = HistoryStore::open(
            format_node(NODE),
            StoreOptions { segment_bytes: u64::MAX, ..SMALL_OPTIONS },
        )
        .unwrap();
        store.maintainer.write_checkpoint(LogIndex(0), &vec![0; state_bytes]).unwrap();
        let initial_bytes = store.reader.get_size_bytes();
        for index in 1..500 {
            store.writer.commit(vec![(LogIndex(index), Record::ProducerExpiry(1))]).unwrap();
            let log_bytes = store.reader.get_size_bytes() - initial_bytes;
            assert_eq!(
                store.run_maintenance().unwrap().is_checkpoint_due,
                log_bytes >= expected_bytes
            );
        }
        assert!(store.run_maintenance().unwrap().is_checkpoint_due);
    }
}

#[test]
fn replayed_records_count_toward_the_next_checkpoint() {
    for (checkpoint_after, expected) in [(None, true), (Some(usize::MAX), false)] {
        let mut store =
            HistoryStore::open(store_history(SMALL_OPTIONS, checkpoint_after), SMALL_OPTIONS)
                .unwrap();
        assert_eq!(store.run_maintenance().unwrap().is_checkpoint_due, expected);
    }
}

#[test]
fn restart_reads_no_record_of_a_checkpointed_sealed_segment() {
    let file_system = store_history(SMALL_OPTIONS, Some(usize::MAX));
    for name in list_files(&file_system, ".log").split_last().unwrap().1 {
        let mut content = read_file(&file_system, name);
        content[SEGMENT_HEADER_BYTES as usize..].fill(0);
        write_file(&file_system, name, &content);
    }
    assert!(HistoryStore::open(file_system, SMALL_OPTIONS).unwrap().get_next_group().is_none());
}

#[test]
fn size_counts_every_file() {
    let file_system = format_node(NODE);
    for group_count in [HISTORY.len() / 2, usize::MAX] {
        let mut store = HistoryStore::open(file_system.clone(), SMALL_OPTIONS).unwrap();
        assert_eq!(store.reader.get_size_bytes(), file_system.get_used_bytes());
        store.commit_groups(group_count).unwrap();
        store.write_checkpoint().unwrap();
        assert_eq!(store.reader.get_size_bytes(), file_system.get_used_bytes());
    }
}
