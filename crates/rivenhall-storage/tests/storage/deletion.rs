//! Deletion and recycling in one store whose history is all stable, through crashes and damage.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rivenhall_protocol::{
    Ack, Cursor, IncarnationView, LogIndex, MaintenanceRequest, Progress, Query, ReleaseProof, Tip,
};
use rivenhall_storage::{FileSystem, MemoryFileSystem, StorageError, StoreOptions};

use crate::cluster::{COMMITTEE, create_key};
use crate::disk_loss::assert_loss_after;
use crate::fixture::{
    HISTORY, HistoryStore, NODE, SMALL_OPTIONS, count_commit_syncs, count_steady_syncs, create_id,
    format_node, list_delivered_ids, list_files, list_shown_ids, read_file, read_from_cursor,
    read_visible_ids, write_file,
};

const OPTIONS: StoreOptions =
    StoreOptions { replay_retention: Duration::ZERO, segment_bytes: 2 << 10, ..SMALL_OPTIONS };

fn open_store(
    file_system: MemoryFileSystem,
    options: StoreOptions,
) -> Result<HistoryStore, StorageError> {
    Ok(HistoryStore { unix_ms: 1, ..HistoryStore::open(file_system, options)? })
}

impl HistoryStore {
    /// A request in which everything that is delivered is stable.
    pub(crate) fn create_stable_request(&self) -> MaintenanceRequest {
        let (last_index, heights) = (self.state.last_index(), self.state.released_heights());
        let later_records = HISTORY.iter().flatten().skip(last_index.0 as usize);
        let progress = Progress::new(heights.clone(), heights.clone());
        let (tips, key) = (vec![Tip::default(); heights.chain_count()], create_key(NODE));
        let ack = Ack::sign(NODE, 1, IncarnationView::default(), tips, progress, &COMMITTEE, &key);
        MaintenanceRequest {
            last_index,
            released: heights.clone(),
            stable: heights.clone(),
            peer_releases: vec![
                Some(ReleaseProof {
                    statement: ack.statement,
                    progress: ack.progress
                });
                heights.chain_count()
            ],
            pinned: later_records.flat_map(|(_, record)| record.list_references()).collect(),
            ..Default::default()
        }
    }

    fn delete_stable(&mut self) -> Result<(), StorageError> {
        self.delete_stable_at(Duration::ZERO, 1)
    }

    /// Runs maintenance until it is idle.
    pub(crate) fn delete_stable_at(
        &mut self,
        now: Duration,
        unix_ms: u64,
    ) -> Result<(), StorageError> {
        let mut request = MaintenanceRequest { now, ..self.create_stable_request() };
        loop {
            let report = self.maintainer.run_step(&request, unix_ms)?;
            request.checkpoint = report.is_checkpoint_due.then(|| self.state.clone());
            if !report.has_more_work && !report.is_checkpoint_due {
                return Ok(());
            }
        }
    }

    /// Asserts that every delivered message after the earliest cursor has its batch and its proof.
    fn assert_retained(&self) {
        let earliest = self.reader.get_earliest_cursor();
        let mut expected = list_shown_ids(self.list_records());
        expected.retain(|&id| !earliest.covers(id));
        assert_eq!(read_from_cursor(&self.reader, earliest), expected);
        for id in expected.into_iter().step_by(3) {
            assert_eq!(
                self.reader.get_certificate(id).unwrap().unwrap().verify(&COMMITTEE),
                Ok(())
            );
        }
    }
}

/// Opens the store and continues `HISTORY`. `durable_index` follows what the store has confirmed.
fn run_store(
    file_system: &MemoryFileSystem,
    durable_index: &mut LogIndex,
) -> Result<HistoryStore, StorageError> {
    let mut store = open_store(file_system.clone(), OPTIONS)?;
    assert!(store.state.last_index() >= *durable_index, "record {durable_index} is lost");
    store.assert_retained();
    loop {
        *durable_index = store.state.last_index();
        store.delete_stable()?;
        if store.get_next_group().is_none() {
            store.assert_state();
            return Ok(store);
        }
        store.commit_groups(1)?;
    }
}

fn store_pruned_history() -> (MemoryFileSystem, HistoryStore) {
    let file_system = format_node(NODE);
    let mut store = open_store(file_system.clone(), OPTIONS).unwrap();
    store.commit_groups(HISTORY.len() / 2).unwrap();
    store.delete_stable().unwrap();
    store.commit_groups(usize::MAX).unwrap();
    (file_system, store)
}

#[test]
fn deleted_message_is_an_error_and_every_later_one_is_readable() {
    let (_, store) = store_pruned_history();
    store.assert_retained();
    assert!(matches!(store.reader.subscribe(Cursor::default()), Err(StorageError::Deleted)));
    assert!(matches!(store.reader.get_certificate(create_id(0, 1)), Err(StorageError::Deleted)));
}

#[test]
fn subscription_fails_if_deletion_overtakes_it_and_only_then() {
    let mut store = open_store(format_node(NODE), OPTIONS).unwrap();
    let [mut stalled, mut current] =
        [(); 2].map(|()| store.reader.subscribe(Cursor::default()).unwrap().unwrap());
    let mut ids = Vec::new();
    while store.get_next_group().is_some() {
        store.commit_groups(1).unwrap();
        ids.extend(read_visible_ids(&mut current).unwrap());
        store.delete_stable().unwrap();
    }
    assert_eq!(ids, list_delivered_ids(HISTORY.iter().flatten()));
    assert!(matches!(read_visible_ids(&mut stalled), Err(StorageError::Deleted)));
}

#[test]
fn commit_that_switches_to_a_spare_adds_one_sync_and_grows_no_file() {
    let file_system = format_node(NODE);
    let options = StoreOptions { segment_bytes: 4 << 10, ..OPTIONS };
    let mut store = open_store(file_system.clone(), options).unwrap();
    store.commit_groups(1).unwrap();
    let measure = || {
        let tails = list_files(&file_system, ".tail");
        let tail_bytes: usize = tails.iter().map(|name| read_file(&file_system, name).len()).sum();
        (count_steady_syncs(&file_system), file_system.get_used_bytes() - tail_bytes as u64)
    };
    while let Some(group) = store.get_next_group() {
        store.delete_stable().unwrap();
        group.iter().for_each(|(_, record)| store.state.apply(record));
        let (sync_count, used_bytes) = measure();
        let expected_count = sync_count + count_commit_syncs(&group);
        let segment_count = list_files(&file_system, ".log").len();
        store.writer.commit(group).unwrap();
        let switch_count = (list_files(&file_system, ".log").len() - segment_count) as u64;
        assert_eq!(measure(), (expected_count + switch_count, used_bytes));
    }
    assert_ne!(store.reader.get_earliest_cursor(), Cursor::default());
}

#[test]
fn kill_or_power_loss_at_each_file_operation_loses_nothing_that_is_retained() {
    for operation_count in 0.. {
        let mut random = StdRng::seed_from_u64(operation_count);
        for keep_probability in [None, Some(0.0), Some(0.5)] {
            let (file_system, mut durable_index) = (format_node(NODE), LogIndex(0));
            let mut run_until_failure = |operation_count| {
                file_system.fail_after_operations(operation_count);
                let error = run_store(&file_system, &mut durable_index).err();
                assert!(matches!(error, None | Some(StorageError::Io { .. })), "{error:?}");
                file_system.clear_faults();
                error.is_none()
            };
            if run_until_failure(operation_count) {
                return;
            }
            if keep_probability.is_none() {
                // A kill, and then a power loss during or soon after the restart.
                run_until_failure(random.random_range(0..24));
            }
            file_system.lose_power(|_| random.random_bool(keep_probability.unwrap_or(0.5)));
            assert!(run_until_failure(u64::MAX));
        }
    }
}

#[test]
fn each_damaged_or_missing_metadata_file_is_restored_after_deletions() {
    for name in ["identity", "checkpoint", "checkpoint.copy", "manifest", "manifest.copy", ".index"]
    {
        for is_removed in [false, true] {
            let (file_system, _) = store_pruned_history();
            let earliest =
                open_store(file_system.clone(), OPTIONS).unwrap().reader.get_earliest_cursor();
            let name = &list_files(&file_system, name)[0];
            let files = file_system.list_files().unwrap();
            file_system.flip_bit(name, 8 * 30).unwrap();
            let damaged_content = read_file(&file_system, name);
            if is_removed {
                file_system.remove_file(name).unwrap();
            }
            let store = open_store(file_system.clone(), OPTIONS).unwrap();
            assert!(store.get_next_group().is_none(), "{name}");
            store.assert_state();
            store.assert_retained();
            assert_eq!(store.reader.get_earliest_cursor(), earliest, "{name}");
            assert_eq!(file_system.list_files().unwrap(), files, "{name}");
            assert_ne!(read_file(&file_system, name), damaged_content, "{name}");
        }
    }
}

#[test]
fn missing_checkpoints_after_deletions_are_a_disk_loss() {
    let (file_system, _) = store_pruned_history();
    for name in ["checkpoint", "checkpoint.copy"] {
        file_system.remove_file(name).unwrap();
    }
    assert_loss_after(&file_system, 0);
}

#[test]
fn read_that_races_with_recycling_never_reports_damage() {
    for _ in 0..20 {
        let mut store = open_store(format_node(NODE), OPTIONS).unwrap();
        let (reader, is_done) = (store.reader.clone(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    let subscription = reader.subscribe(reader.get_earliest_cursor());
                    let result = subscription.and_then(|it| read_visible_ids(&mut it.unwrap()));
                    assert!(matches!(result, Ok(_) | Err(StorageError::Deleted)), "{result:?}");
                }
            });
            let result = HISTORY.iter().try_for_each(|_| {
                store.commit_groups(1)?;
                store.delete_stable()
            });
            is_done.store(true, Ordering::Relaxed);
            result.unwrap();
        });
    }
}

#[test]
fn store_with_unfinished_segments_opens_on_a_full_file_system() {
    let file_system = format_node(NODE);
    open_store(file_system.clone(), SMALL_OPTIONS).unwrap().commit_groups(usize::MAX).unwrap();
    for name in [list_files(&file_system, ".index"), list_files(&file_system, ".spare")].concat() {
        file_system.remove_file(&name).unwrap();
    }
    file_system.set_capacity_bytes(file_system.get_used_bytes());
    open_store(file_system, SMALL_OPTIONS).unwrap().assert_complete();
}

#[test]
fn step_under_pressure_deletes_several_segments() {
    let file_system = format_node(NODE);
    open_store(file_system.clone(), OPTIONS).unwrap().commit_groups(usize::MAX).unwrap();
    let options = StoreOptions { disk_budget_bytes: file_system.get_used_bytes() / 2, ..OPTIONS };
    let mut store = open_store(file_system.clone(), options).unwrap();
    store.maintainer.write_checkpoint(store.state.last_index(), &store.state.encode()).unwrap();
    let initial_count = list_files(&file_system, ".log").len();
    store.maintainer.run_step(&store.create_stable_request(), 1).unwrap();
    assert!(list_files(&file_system, ".log").len() + 3 <= initial_count);
    store.assert_retained();
}

/// A peer with an empty disk does not skip to a floor above its release.
#[test]
fn peer_releases_cover_the_snapshot_floor_after_a_kill_at_any_file_operation() {
    for operation_count in 0.. {
        let file_system = format_node(NODE);
        let mut store = open_store(file_system.clone(), OPTIONS).unwrap();
        // The first segment moves no base, and its deletion saves the releases.
        store.commit_groups(HISTORY.len() / 4).unwrap();
        store.delete_stable().unwrap();
        store.commit_groups(HISTORY.len() / 4).unwrap();
        file_system.fail_after_operations(operation_count);
        if store.delete_stable().is_ok() {
            return;
        }
        drop(store);
        file_system.clear_faults();
        let mut store = open_store(file_system, OPTIONS).unwrap();
        let report = store.maintainer.run_step(&MaintenanceRequest::default(), 1).unwrap();
        let (floor, released) = (report.snapshot_floor.unwrap(), &report.peer_releases[1].heights);
        assert!(floor.is_within(released), "floor {floor:?} is above {released:?}");
    }
}

#[test]
fn segment_that_cannot_be_renamed_to_a_spare_is_removed() {
    let (file_system, mut store) = store_pruned_history();
    let name = list_files(&file_system, ".log").swap_remove(0);
    file_system.fail_renames_from(".log");
    store.delete_stable().unwrap();
    assert_eq!(list_files(&file_system, &name), [""; 0]);
}

/// No replica fetches the damaged batches, so no fetch ever fails.
#[test]
fn lost_segment_does_not_block_deletion_for_good() {
    let (file_system, mut store) = store_pruned_history();
    let names = list_files(&file_system, ".log");
    file_system.remove_file(&names[1]).unwrap();
    for second in [20, 60, 100, 140] {
        store.delete_stable_at(Duration::from_secs(second), 1).unwrap();
    }
    assert_eq!(list_files(&file_system, &names[names.len() - 3]), [""; 0]);
}

#[test]
fn failed_sync_of_a_query_fails_the_next_step_of_maintenance() {
    let (file_system, mut store) = store_pruned_history();
    // The creation and the write succeed.
    file_system.fail_after_operations(2);
    store.reader.answer_query(Query::InstallSnapshot(store.state.to_snapshot()));
    file_system.clear_faults();
    assert!(matches!(store.run_maintenance(), Err(StorageError::Io { operation: "sync", .. })));
}

/// With `direct_io`, a write beyond the end of such a file would stop the node.
#[test]
fn truncated_file_becomes_neither_a_spare_nor_a_segment() {
    const MARKER: &[u8] = b"end of a truncated file";
    for suffix in [".spare", ".log"] {
        let file_system = format_node(NODE);
        let mut store = open_store(file_system.clone(), OPTIONS).unwrap();
        store.commit_groups(HISTORY.len() / 2).unwrap();
        let names = list_files(&file_system, suffix);
        for name in if suffix == ".log" { &names[..1] } else { &names[..] } {
            let content = read_file(&file_system, name);
            let content = [&content[..content.len() - 2 * MARKER.len()], MARKER].concat();
            write_file(&file_system, name, &content);
        }
        let contains_marker = |name: &String| {
            read_file(&file_system, name).windows(MARKER.len()).any(|window| window == MARKER)
        };
        assert!(names.iter().any(contains_marker));
        if suffix == ".log" {
            for second in [0, 60, 120] {
                store.delete_stable_at(Duration::from_secs(second), 1).unwrap();
            }
            assert!(!list_files(&file_system, "").iter().any(contains_marker), "it is a spare");
            continue;
        }
        while store.get_next_group().is_some() {
            store.commit_groups(1).unwrap();
            assert!(
                !list_files(&file_system, ".log").iter().any(contains_marker),
                "it is a segment"
            );
        }
    }
}
