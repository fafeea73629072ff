//! S1, S2: a log that may lack signed statements ends in `Record::DiskLoss`, whatever crashes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rivenhall_protocol::{Cursor, DurableState, LogIndex, MaintenanceRequest, NodeId, Record};
use rivenhall_storage::{
    FileSystem, MemoryFileSystem, StorageError, StoreOptions, format_store, prepare_store,
};

use crate::cluster::COMMITTEE;
use crate::fixture::{
    FIRST_SEGMENT, HISTORY, HistoryStore, NODE, SEGMENT_HEADER_BYTES, SMALL_OPTIONS,
    find_first_batch, format_node, get_record_bytes, list_files, list_shown_ids, read_file,
    read_from_cursor, store_history, write_file,
};

pub(crate) fn start_store(
    file_system: &MemoryFileSystem,
    is_restored: bool,
) -> Result<HistoryStore, StorageError> {
    prepare_store(Arc::new(file_system.clone()), &COMMITTEE, NODE, [5; 32], is_restored)?;
    HistoryStore::open(file_system.clone(), SMALL_OPTIONS)
}

/// Asserts that the log holds `record_count` records of `HISTORY`, then marks. Returns their number.
#[track_caller]
fn count_marks_after(store: &HistoryStore, record_count: u64) -> u64 {
    let records = || HISTORY.iter().flatten().take(record_count as usize);
    let mut expected = DurableState::new(COMMITTEE.clone(), NODE);
    records().for_each(|(_, record)| expected.apply(record));
    let mark_count = store.state.last_index().0 - record_count;
    (0..mark_count).for_each(|_| expected.apply(&Record::DiskLoss));
    assert_eq!(store.state.encode(), expected.encode());
    assert_eq!(read_from_cursor(&store.reader, Cursor::default()), list_shown_ids(records()));
    mark_count
}

/// The second start must not add a mark.
#[track_caller]
pub(crate) fn assert_loss_after(file_system: &MemoryFileSystem, record_count: u64) {
    for _ in 0..2 {
        assert_eq!(count_marks_after(&start_store(file_system, false).unwrap(), record_count), 1);
    }
}

fn count_history_records() -> u64 {
    HISTORY.iter().flatten().count() as u64
}

/// Returns a store without its segment at `position`, and the number of records before that one.
fn remove_segment(position: usize) -> (MemoryFileSystem, u64) {
    let file_system = store_history(SMALL_OPTIONS, None);
    let name = &list_files(&file_system, ".log")[position];
    file_system.remove_file(name).unwrap();
    file_system.sync_directory().unwrap();
    (file_system, name.strip_suffix(".log").unwrap().parse::<u64>().unwrap() - 1)
}

#[test]
fn empty_directory_is_a_loss_and_a_formatted_one_is_not() {
    assert_loss_after(&MemoryFileSystem::new(), 0);
    let file_system = MemoryFileSystem::new();
    format_store(Arc::new(file_system.clone()), &COMMITTEE, NODE, [1; 32]).unwrap();
    assert_eq!(count_marks_after(&start_store(&file_system, false).unwrap(), 0), 0);
}

#[test]
fn restored_directory_keeps_its_records() {
    let file_system = store_history(SMALL_OPTIONS, Some(HISTORY.len() / 2));
    start_store(&file_system, true).unwrap();
    assert_loss_after(&file_system, count_history_records());
}

#[test]
fn backup_of_another_node_is_refused_and_not_marked() {
    let file_system = store_history(SMALL_OPTIONS, None);
    let result = prepare_store(Arc::new(file_system.clone()), &COMMITTEE, NodeId(1), [5; 32], true);
    assert!(matches!(result, Err(StorageError::WrongNode { .. })));
    start_store(&file_system, false).unwrap().assert_complete();
}

#[test]
fn bit_flip_in_any_byte_of_a_replayed_record_is_not_a_torn_tail() {
    let (index, start, record) = find_first_batch();
    // The record is in the active segment, then in a sealed one.
    for options in [StoreOptions::default(), SMALL_OPTIONS] {
        for offset in start..start + get_record_bytes(record) {
            let file_system = store_history(options, None);
            file_system.flip_bit(FIRST_SEGMENT, 8 * offset + offset % 8).unwrap();
            assert_loss_after(&file_system, index.0 - 1);
        }
    }
}

#[test]
fn damaged_own_batch_without_a_certificate_is_a_loss_even_before_the_checkpoint() {
    let (file_system, (index, start, _)) = (format_node(NODE), find_first_batch());
    let options = StoreOptions { segment_bytes: 1, ..SMALL_OPTIONS };
    let mut store = HistoryStore::open(file_system.clone(), SMALL_OPTIONS).unwrap();
    while store.state.list_uncertified_own_indexes().all(|other| other != index) {
        store.commit_groups(1).unwrap();
    }
    store.write_checkpoint().unwrap();
    // This commit seals the batch's segment, so that replay does not read it.
    let mut store = HistoryStore::open(file_system.clone(), options).unwrap();
    let next_index = LogIndex(store.state.last_index().0 + 1);
    store.writer.commit(vec![(next_index, Record::ProducerExpiry(1))]).unwrap();
    start_store(&file_system, false).unwrap();
    assert!(list_files(&file_system, ".index").contains(&FIRST_SEGMENT.replace("log", "index")));
    file_system.flip_bit(FIRST_SEGMENT, 8 * start).unwrap();
    assert_loss_after(&file_system, index.0 - 1);
}

#[test]
fn bit_flip_in_a_segment_header_is_repaired() {
    let file_system = store_history(SMALL_OPTIONS, None);
    let content = read_file(&file_system, FIRST_SEGMENT);
    for offset in 0..SEGMENT_HEADER_BYTES {
        file_system.flip_bit(FIRST_SEGMENT, 8 * offset + offset % 8).unwrap();
        start_store(&file_system, false).unwrap().assert_complete();
        assert_eq!(read_file(&file_system, FIRST_SEGMENT), content);
    }
}

#[test]
fn zeroed_active_segment_is_not_a_torn_tail() {
    let file_system = store_history(StoreOptions::default(), None);
    write_file(&file_system, FIRST_SEGMENT, &[0; 4096]);
    assert_loss_after(&file_system, 0);
}

#[test]
fn log_ends_before_any_missing_segment_that_replay_needs() {
    for position in 0..list_files(&store_history(SMALL_OPTIONS, None), ".log").len() {
        let (file_system, record_count) = remove_segment(position);
        assert_loss_after(&file_system, record_count);
    }
}

#[test]
fn checkpoint_without_its_log_is_discarded() {
    let file_system = store_history(SMALL_OPTIONS, Some(usize::MAX));
    for name in [".log", ".index"].iter().flat_map(|suffix| list_files(&file_system, suffix)) {
        file_system.remove_file(&name).unwrap();
    }
    assert_loss_after(&file_system, 0);
}

#[test]
fn power_loss_at_each_file_operation_never_hides_a_loss() {
    let scenarios: [fn() -> (MemoryFileSystem, u64); 3] = [
        || (MemoryFileSystem::new(), 0),
        || remove_segment(1),
        || {
            let (file_system, (index, start, _)) =
                (store_history(SMALL_OPTIONS, None), find_first_batch());
            file_system.flip_bit(FIRST_SEGMENT, 8 * start).unwrap();
            (file_system, index.0 - 1)
        },
    ];
    for (create_disk, seed) in scenarios.iter().cycle().zip(0..12) {
        let mut random = StdRng::seed_from_u64(seed);
        for operation_count in 0.. {
            let (file_system, record_count) = create_disk();
            file_system.fail_after_operations(operation_count);
            let is_finished = start_store(&file_system, false).is_ok();
            file_system.clear_faults();
            file_system.lose_power(|_| random.random());
            let store = start_store(&file_system, false).unwrap();
            assert!(count_marks_after(&store, record_count) > 0, "seed {seed}, {operation_count}");
            if is_finished {
                break;
            }
        }
    }
}

/// A store whose last commit has a batch of `NODE`, with that record's index and offset.
pub(crate) fn store_own_batch(options: StoreOptions) -> (MemoryFileSystem, LogIndex, u64) {
    let (file_system, (index, start, _)) = (format_node(NODE), find_first_batch());
    let mut store = HistoryStore::open(file_system.clone(), options).unwrap();
    while store.state.list_uncertified_own_indexes().all(|other| other != index) {
        store.commit_groups(1).unwrap();
    }
    (file_system, index, start)
}

#[test]
fn s1_damage_to_the_last_commit_is_not_a_torn_tail() {
    let (intact, index, start) = store_own_batch(SMALL_OPTIONS);
    for offset in start..start + get_record_bytes(find_first_batch().2) {
        let (flipped, truncated) = (intact.copy_disk(), intact.copy_disk());
        flipped.flip_bit(FIRST_SEGMENT, 8 * offset).unwrap();
        truncated.open_file(FIRST_SEGMENT).unwrap().truncate(offset).unwrap();
        [flipped, truncated].iter().for_each(|it| assert_loss_after(it, index.0 - 1));
    }
}

#[test]
fn records_after_damage_are_kept_until_the_recovery_has_ended() {
    let file_system = store_history(SMALL_OPTIONS, None);
    file_system.flip_bit(FIRST_SEGMENT, 8 * find_first_batch().1).unwrap();
    let read_files = |suffix| -> BTreeSet<_> {
        list_files(&file_system, suffix).iter().map(|name| read_file(&file_system, name)).collect()
    };
    let segments = read_files(".log");
    let options = StoreOptions { replay_retention: Duration::ZERO, ..SMALL_OPTIONS };
    let mut store = HistoryStore::open(file_system.clone(), options).unwrap();
    for (is_recovering, expected) in [(true, segments), (false, BTreeSet::new())] {
        let request = MaintenanceRequest { is_recovering, ..Default::default() };
        while store.maintainer.run_step(&request, 1).unwrap().has_more_work {}
        assert!(read_files(".discarded") == expected, "is_recovering is {is_recovering}");
    }
}

#[test]
fn s1_start_discards_nothing_after_a_failed_read_unless_it_is_told_to() {
    let (index, start, _) = find_first_batch();
    // The record is in the active segment, then in a sealed one.
    for options in [StoreOptions::default(), SMALL_OPTIONS] {
        let file_system = store_history(options, None);
        file_system.fail_reads_at(FIRST_SEGMENT, start).unwrap();
        let error = start_store(&file_system, false).err().expect("the log is discarded");
        assert!(matches!(error, StorageError::ReadFailedAtStart { .. }), "{error}");

        let restored = start_store(&file_system.copy_disk(), true).unwrap();
        assert!(restored.state.is_recovering() && restored.state.last_index() <= index);
        file_system.clear_read_faults(FIRST_SEGMENT).unwrap();
        start_store(&file_system, false).unwrap().assert_complete();
    }
}

#[test]
fn directory_is_not_formatted_while_its_only_identity_is_unreadable() {
    let file_system = store_history(StoreOptions::default(), None);
    file_system.remove_file("identity").unwrap();
    file_system.fail_reads_at(FIRST_SEGMENT, 0).unwrap();
    assert!(matches!(start_store(&file_system, true), Err(StorageError::Unreadable { .. })));
    file_system.clear_read_faults(FIRST_SEGMENT).unwrap();
    start_store(&file_system, false).unwrap().assert_complete();
}

#[test]
fn unreadable_segment_with_the_name_of_a_spare_is_not_removed() {
    let file_system = store_history(SMALL_OPTIONS, None);
    let (names, spare) = (list_files(&file_system, ".log"), format!("{:020}.spare", 999));
    // A power loss has reverted the writer's rename.
    file_system.remove_file(&names[names.len() - 2].replace("log", "index")).unwrap();
    file_system.rename_file(&names[names.len() - 1], &spare).unwrap();
    file_system.fail_reads_at(&spare, SEGMENT_HEADER_BYTES).unwrap();
    assert!(start_store(&file_system, false).is_err());
    file_system.clear_read_faults(&spare).expect("the file is removed");
    start_store(&file_system, false).unwrap().assert_complete();
}

#[test]
fn s3_restored_backup_drops_a_commit_that_was_not_synced() {
    let file_system = format_node(NODE);
    let mut store = HistoryStore::open(file_system.clone(), StoreOptions::default()).unwrap();
    store.commit_groups(HISTORY.len() / 2).unwrap();
    let synced_index = store.state.last_index();
    // The write succeeds, and the backup is taken before the sync.
    file_system.fail_after_operations(1);
    store.commit_groups(1).unwrap_err();
    let [backup, original] = [(); 2].map(|()| file_system.copy_disk());
    assert!(start_store(&original, false).unwrap().state.last_index() > synced_index);
    start_store(&backup, true).unwrap();
    assert_loss_after(&backup, synced_index.0);
}
