//! What each sync is for. `tests/mutations` checks that removing any sync fails one of these tests.

use std::time::Duration;

use rivenhall_protocol::{HoldChange, LogIndex, MaintenanceRequest, Record};
use rivenhall_storage::{FileSystem, MemoryFileSystem, OsFileSystem, StoreOptions, UnsyncedChange};

use crate::cluster::Cluster;
use crate::disk_loss::{assert_loss_after, start_store, store_own_batch};
use crate::fixture::{
    FIRST_SEGMENT, HISTORY, HistoryStore, NODE, SEGMENT_HEADER_BYTES, SMALL_OPTIONS, format_node,
    list_files, read_file, remove_saved_releases, store_history,
};
use crate::sync_failure::run_with_failing_syncs;

fn create_store(options: StoreOptions) -> (MemoryFileSystem, HistoryStore) {
    let file_system = format_node(NODE);
    let store = HistoryStore::open(file_system.clone(), options).unwrap();
    (file_system, HistoryStore { unix_ms: 1, ..store })
}

#[track_caller]
fn assert_synced(file_system: &MemoryFileSystem) {
    let mut changes = Vec::new();
    file_system.copy_disk().lose_power(|change| {
        changes.push(format!("{change:?}"));
        false
    });
    // An outline file is removed without a sync, once a durable file supersedes it.
    changes
        .retain(|change| !(change.starts_with("DirectoryEntry") && change.contains(".outlines")));
    // An outdated sync mark proves less, and takes the same space.
    changes.retain(|change| !(change.starts_with("Block") && change.contains("sync-mark")));
    assert!(changes.is_empty(), "a power loss would revert {changes:?}");
}

/// Runs maintenance until it is idle. The log may use the space that a step reports as free, so a
/// power loss that reverted the step would exceed the budget (P7).
#[track_caller]
fn run_synced_steps(
    file_system: &MemoryFileSystem,
    store: &mut HistoryStore,
    mut request: MaintenanceRequest,
) {
    let mut is_idle = false;
    while !is_idle {
        let report = store.maintainer.run_step(&request, 1).unwrap();
        assert_synced(file_system);
        request.checkpoint = report.is_checkpoint_due.then(|| store.state.clone());
        is_idle = !report.has_more_work && !report.is_checkpoint_due;
    }
}

/// A store whose writer has renamed one of two spares, and has written nothing to it.
fn interrupt_segment_switch() -> (MemoryFileSystem, HistoryStore) {
    let mut attempts = (HISTORY.len() / 4..HISTORY.len()).map(|group_count| {
        let (file_system, mut store) = create_store(SMALL_OPTIONS);
        store.commit_groups(group_count).unwrap();
        assert_eq!(list_files(&file_system, ".spare").len(), 2);
        file_system.fail_after_operations(1);
        store.commit_groups(1).unwrap_err();
        file_system.clear_faults();
        (file_system, store)
    });
    attempts.find(|(file_system, _)| list_files(file_system, ".spare").len() == 1).unwrap()
}

#[test]
fn commits_spares_and_deletions_are_durable_when_reported() {
    let (file_system, mut store) =
        create_store(StoreOptions { replay_retention: Duration::ZERO, ..SMALL_OPTIONS });
    let mut has_carried = false;
    while let Some(group) = store.get_next_group() {
        group.iter().for_each(|(_, record)| store.state.apply(record));
        store.writer.commit(group).unwrap();
        let request = store.create_stable_request();
        run_synced_steps(&file_system, &mut store, request);
        has_carried |= !list_files(&file_system, ".carry").is_empty();
    }
    assert!(has_carried);
}

#[test]
fn start_after_a_power_loss_needs_no_unreadable_spare() {
    let (file_system, mut store) = create_store(SMALL_OPTIONS);
    let mut spare_count = 0;
    while let Some(group) = store.get_next_group() {
        group.iter().for_each(|(_, record)| store.state.apply(record));
        store.writer.commit(group).unwrap();
        let disk = file_system.copy_disk();
        disk.lose_power(|_| false);
        for name in list_files(&disk, ".spare") {
            disk.fail_reads_at(&name, SEGMENT_HEADER_BYTES).unwrap();
            spare_count += 1;
        }
        let state = start_store(&disk, false).unwrap().state;
        assert_eq!((state.last_index(), state.is_recovering()), (store.state.last_index(), false));
        store.run_maintenance().unwrap();
    }
    assert!(spare_count > 0);
}

#[test]
fn removal_of_a_spare_is_durable_when_reported() {
    let (file_system, mut store) = create_store(SMALL_OPTIONS);
    store.commit_groups(HISTORY.len() / 4).unwrap();
    let spare_count = list_files(&file_system, ".spare").len();
    file_system.set_capacity_bytes(file_system.get_used_bytes());
    store.maintainer.free_space(&MaintenanceRequest::default()).unwrap();
    assert_eq!(list_files(&file_system, ".spare").len(), spare_count - 1);
    assert_synced(&file_system);
}

#[test]
fn late_request_on_a_full_file_system_keeps_the_last_spare() {
    let (file_system, mut store) = create_store(SMALL_OPTIONS);
    store.commit_groups(HISTORY.len() / 4).unwrap();
    // Another program takes whatever the node frees.
    for _ in 0..=list_files(&file_system, ".spare").len() {
        file_system.set_capacity_bytes(file_system.get_used_bytes());
        store.maintainer.free_space(&MaintenanceRequest::default()).unwrap();
    }
    assert_eq!(list_files(&file_system, ".spare").len(), 1);
}

#[test]
fn shards_and_their_deletion_are_durable_when_reported() {
    // Four ranges, in segments of mostly control records.
    let mut cluster = Cluster::new(SMALL_OPTIONS);
    cluster.run_until_ready();
    for number in 1..=64 {
        cluster.publish(NODE, "p", number..=number, |_| vec![1]);
        cluster.run_until_delivered();
    }
    let file_system = cluster.nodes.swap_remove(NODE.index()).file_system;
    remove_saved_releases(&file_system);
    let mut options =
        StoreOptions { disk_budget_bytes: 2 * file_system.get_used_bytes(), ..SMALL_OPTIONS };
    while list_files(&file_system, ".shards").is_empty() {
        options.disk_budget_bytes -= options.disk_budget_bytes / 16;
        assert!(options.disk_budget_bytes > file_system.get_used_bytes(), "nothing is compacted");
        let mut store = HistoryStore::open(file_system.clone(), options).unwrap();
        let mut request = store.create_stable_request();
        request.quorum_delivered = std::mem::take(&mut request.stable);
        run_synced_steps(&file_system, &mut store, request);
    }

    let mut store = HistoryStore::open(file_system.clone(), SMALL_OPTIONS).unwrap();
    // This creates the spares, whose syncs would otherwise cover the deletion.
    let request =
        MaintenanceRequest { stable: Default::default(), ..store.create_stable_request() };
    run_synced_steps(&file_system, &mut store, request);
    let request = store.create_stable_request();
    run_synced_steps(&file_system, &mut store, request);
    assert!(list_files(&file_system, ".shards").is_empty());
}

/// Recovery would report the missing segment as a disk loss.
#[test]
fn index_file_is_never_durable_before_the_next_segment() {
    for operation_count in 0.. {
        let (file_system, mut store) = interrupt_segment_switch();
        file_system.fail_after_operations(operation_count);
        let is_finished = store.run_maintenance().is_ok();
        file_system.clear_faults();
        file_system.lose_power(|change| {
            !matches!(change, UnsyncedChange::DirectoryEntry { name } if name.ends_with(".log"))
        });
        let recovered = start_store(&file_system, false).unwrap();
        assert_eq!(recovered.state.last_index(), store.state.last_index());
        if is_finished {
            return;
        }
    }
}

/// A start decides from the directory's entries which files to remove, so a power loss must not
/// revert an entry and keep a removal.
#[test]
fn start_syncs_the_entries_of_a_killed_process_before_it_changes_any() {
    let (file_system, _) = interrupt_segment_switch();
    file_system.fail_after_operations(1);
    assert!(start_store(&file_system, false).is_err());
    assert_synced(&file_system);
}

#[test]
fn start_durably_removes_spares_and_truncates_an_unfinished_segment() {
    let (file_system, _) = interrupt_segment_switch();
    // The second start rebuilds no index and removes no copy, whose syncs would cover the removals.
    for _ in 0..2 {
        list_files(&file_system, ".tail")
            .iter()
            .for_each(|it| file_system.remove_file(it).unwrap());
        assert!(!list_files(&file_system, ".spare").is_empty());
        let mut store = start_store(&file_system, false).unwrap();
        assert!(list_files(&file_system, ".spare").is_empty());
        assert_synced(&file_system);
        store.commit_groups(1).unwrap();
    }
}

#[test]
fn start_makes_an_unsynced_commit_durable() {
    let (file_system, mut store) = create_store(SMALL_OPTIONS);
    file_system.fail_after_operations(1);
    store.commit_groups(1).unwrap_err();
    file_system.clear_faults();
    start_store(&file_system, false).unwrap();
    file_system.lose_power(|_| false);
    let recovered = start_store(&file_system, false).unwrap();
    assert_eq!(recovered.state.last_index(), LogIndex(HISTORY[0].len() as u64));
}

#[test]
fn repaired_header_of_a_sealed_segment_survives_a_power_loss() {
    let file_system = store_history(SMALL_OPTIONS, None);
    let expected = read_file(&file_system, FIRST_SEGMENT);
    file_system.flip_bit(FIRST_SEGMENT, 0).unwrap();
    start_store(&file_system, false).unwrap();
    file_system.lose_power(|_| false);
    assert!(read_file(&file_system, FIRST_SEGMENT) == expected);
}

/// A marker file that reappeared would make the node count as one of the f a second time.
#[test]
fn power_loss_does_not_repeat_a_disk_loss() {
    let file_system = MemoryFileSystem::new();
    for _ in 0..2 {
        assert_eq!(start_store(&file_system, false).unwrap().state.last_index(), LogIndex(1));
        file_system.lose_power(|_| false);
    }
}

/// Damage to the primary would otherwise select a checkpoint whose later records may be deleted.
#[test]
fn outdated_copy_that_a_full_file_system_removed_does_not_reappear() {
    let (file_system, mut store) = create_store(StoreOptions::default());
    store.write_checkpoint().unwrap();
    let old_body_bytes = store.state.encode().len();
    store.commit_groups(usize::MAX).unwrap();
    let file_bytes =
        read_file(&file_system, "checkpoint").len() - old_body_bytes + store.state.encode().len();
    file_system.set_capacity_bytes(file_system.get_used_bytes() + file_bytes as u64);
    store.write_checkpoint().unwrap();
    file_system.lose_power(|_| false);
    assert!(list_files(&file_system, "checkpoint.copy").is_empty());
}

#[test]
fn each_sync_of_a_real_directory_reaches_the_kernel_and_returns_its_error() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let file_system = OsFileSystem::open(directory.path()).unwrap();
    let file = file_system.create_file("file").unwrap();
    let direct_file = file_system.open_direct_file("file").unwrap();
    run_with_failing_syncs(|| {
        for result in [file.sync_data(), direct_file.sync_data(), file_system.sync_directory()] {
            assert_eq!(result.unwrap_err().raw_os_error(), Some(libc::EIO));
        }
        let child = directory.path().join("child");
        assert!(OsFileSystem::create(&child).is_err() && child.is_dir());
    });
}

/// One sync of a whole large file would delay the log's syncs.
#[test]
fn large_file_is_synced_once_per_mebibyte() {
    let (file_system, mut store) = create_store(StoreOptions::default());
    let names = (0..40_000).map(|index| format!("{index:0250}").parse().unwrap());
    store.commit_groups(1).unwrap();
    let record = Record::Hold(HoldChange::Consumers(names.collect()));
    store.state.apply(&record);
    store.writer.commit(vec![(store.state.last_index(), record)]).unwrap();
    let initial_sync_count = file_system.get_sync_count();
    store.write_checkpoint().unwrap();
    let sizes = ["checkpoint", "checkpoint.copy"].map(|name| read_file(&file_system, name).len());
    let mebibyte_count = (sizes.iter().sum::<usize>() >> 20) as u64;
    assert!(mebibyte_count >= 18, "the checkpoints have {sizes:?} bytes");
    assert!(file_system.get_sync_count() - initial_sync_count >= mebibyte_count);
}

#[test]
fn own_batch_without_a_copy_is_proven_synced_after_a_power_loss() {
    let options = StoreOptions { disk_budget_bytes: 128 << 10, ..SMALL_OPTIONS };
    let (file_system, index, start) = store_own_batch(options);
    file_system.lose_power(|_| false);
    file_system.flip_bit(FIRST_SEGMENT, 8 * start).unwrap();
    assert_loss_after(&file_system, index.0 - 1);
}
