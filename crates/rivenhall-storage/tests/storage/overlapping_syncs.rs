//! S1 with commits that overlap, and whose syncs end in any order.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rivenhall_protocol::{LogIndex, Record};
use rivenhall_storage::{
    FileSystem, MemoryFileSystem, PendingSync, StorageError, StoreOptions, StoreWriter,
    UnsyncedChange,
};

use crate::disk_loss::{assert_loss_after, start_store, store_own_batch};
use crate::fixture::{
    FIRST_SEGMENT, Group, HISTORY, HistoryStore, NODE, SMALL_OPTIONS, count_commit_syncs,
    find_first_batch, format_node, is_own_batch, list_files, open_node,
};

fn list_syncs(writer: &mut StoreWriter) -> Vec<PendingSync> {
    std::iter::from_fn(|| writer.poll_sync()).collect()
}

/// Runs `HISTORY` in a random order of writes, effects of syncs and their ends. After each of
/// those, it calls `check` with the disk after a power loss, and with the durable index.
fn run_with_power_losses(seed: u64, check: fn(&MemoryFileSystem, LogIndex, &mut StdRng)) {
    let (file_system, mut random) = (format_node(NODE), StdRng::seed_from_u64(seed));
    let options = StoreOptions {
        segment_bytes: [4 << 10, 1 << 20][seed as usize % 2],
        // The first has no space for a copy, and the second for a few.
        disk_budget_bytes: [128 << 10, 1 << 20, 1 << 30][seed as usize % 3],
        ..SMALL_OPTIONS
    };
    let (_, mut writer, _) = open_node(&file_system, NODE, options).unwrap();
    let (mut groups, mut pending, mut finished) = (HISTORY.iter(), Vec::new(), Vec::new());
    while groups.len() + pending.len() + finished.len() > 0 {
        // In some runs, most syncs last for several commits.
        match random.random_range(0..[5, 8][seed as usize / 6 % 2]) {
            4.. if let Some(group) = groups.next() => {
                writer.allow_copies(seed % 5 < 3 || random.random());
                writer.start_commit(group.clone()).unwrap();
            }
            0 | 1 if !pending.is_empty() => {
                let sync: PendingSync = pending.swap_remove(random.random_range(..pending.len()));
                finished.push(sync.run());
            }
            2 | 3 if !finished.is_empty() => {
                let sync = finished.swap_remove(random.random_range(..finished.len()));
                writer.finish_sync(sync).unwrap();
            }
            _ => continue,
        }
        pending.extend(list_syncs(&mut writer));
        for keep_probability in [0.0, 0.3, 0.6] {
            let disk = file_system.copy_disk();
            disk.lose_power(|_| random.random_bool(keep_probability));
            check(&disk, writer.get_durable_index(), &mut random);
        }
    }
    assert_eq!(writer.get_durable_index(), HISTORY.iter().flatten().last().unwrap().0);
}

/// Flips a bit or truncates the file, mostly near its end.
fn damage_file(disk: &MemoryFileSystem, name: &str, random: &mut StdRng) {
    let file = disk.open_file(name).unwrap();
    let size_bytes = file.get_size_bytes().unwrap();
    let max_distance_bytes = 1 << random.random_range(9..15);
    let offset = size_bytes.saturating_sub(random.random_range(1..max_distance_bytes));
    match random.random_range(0..3) {
        0 if size_bytes > 0 => disk.flip_bit(name, 8 * offset).unwrap(),
        _ => file.truncate(offset).unwrap(),
    }
}

/// Returns whether the node recovers.
fn assert_own_batches_or_recovery(
    disk: &MemoryFileSystem,
    durable_index: LogIndex,
    name: &str,
) -> bool {
    let state = start_store(disk, false).unwrap().state;
    let sent = HISTORY.iter().flatten().take(durable_index.0 as usize);
    let sent_index = sent.filter(|(_, it)| is_own_batch(it)).map(|(index, _)| *index).max();
    assert!(state.is_recovering() || Some(state.last_index()) >= sent_index, "{name}");
    state.is_recovering()
}

#[test]
fn s1_power_loss_keeps_every_ended_commit_and_causes_no_recovery() {
    for seed in 0..12 {
        run_with_power_losses(seed, |disk, durable_index, _| {
            let store = start_store(disk, false).unwrap();
            assert!(store.state.last_index() >= durable_index);
            store.assert_prefix();
        });
    }
}

#[test]
fn s1_power_loss_and_damage_to_one_file_remove_no_own_batch_unnoticed() {
    for seed in 0..12 {
        run_with_power_losses(seed, |disk, durable_index, random| {
            let segment = list_files(disk, ".log").pop().unwrap();
            let other = list_files(disk, "").choose(random).unwrap().clone();
            let name = if random.random_bool(0.6) { segment } else { other };
            damage_file(disk, &name, random);
            assert_own_batches_or_recovery(disk, durable_index, &name);
        });
    }
}

#[test]
fn own_batch_waits_for_no_second_sync_in_series() {
    let (_, mut writer, _) = open_node(&format_node(NODE), NODE, StoreOptions::default()).unwrap();
    for group in HISTORY.iter() {
        writer.start_commit(group.clone()).unwrap();
        for sync in list_syncs(&mut writer) {
            writer.finish_sync(sync.run()).unwrap();
        }
        assert_eq!(writer.get_durable_index(), group.last().unwrap().0);
    }
}

#[test]
fn copy_restores_an_own_batch_and_does_not_outlive_the_start() {
    let (file_system, index, start) = store_own_batch(SMALL_OPTIONS);
    file_system.lose_power(|_| false);
    file_system.open_file(FIRST_SEGMENT).unwrap().truncate(start).unwrap();
    for _ in 0..2 {
        let store = HistoryStore::open(file_system.clone(), SMALL_OPTIONS).unwrap();
        assert!(store.state.last_index() >= index);
        store.assert_prefix();
        file_system.lose_power(|_| false);
        assert!(list_files(&file_system, ".tail").is_empty());
    }
    file_system.open_file(FIRST_SEGMENT).unwrap().truncate(start).unwrap();
    assert_loss_after(&file_system, index.0 - 1);
}

#[test]
fn s1_copy_stays_while_the_next_one_is_written() {
    let (file_system, (index, start, _)) = (format_node(NODE), find_first_batch());
    let mut store = HistoryStore::open(file_system.clone(), StoreOptions::default()).unwrap();
    let has_own_batch = |group: &Group| group.iter().any(|(_, record)| is_own_batch(record));
    let second = (0..HISTORY.len()).filter(|&it| has_own_batch(&HISTORY[it])).nth(1).unwrap();
    store.commit_groups(second).unwrap();
    store.writer.start_commit(HISTORY[second].clone()).unwrap();
    // Only the first sector of the second copy reaches the disk.
    file_system.lose_power(
        |it| matches!(it, UnsyncedChange::Block { name, offset: 0 } if name.ends_with(".tail")),
    );
    file_system.open_file(FIRST_SEGMENT).unwrap().truncate(start).unwrap();
    assert!(start_store(&file_system, false).unwrap().state.last_index() > index);
}

#[test]
fn commit_ends_while_the_segment_is_syncing() {
    let (_, mut writer, _) = open_node(&format_node(NODE), NODE, StoreOptions::default()).unwrap();
    let stalled = HISTORY.iter().position(|group| count_commit_syncs(group) == 1).unwrap();
    HISTORY[..stalled].iter().for_each(|group| writer.commit(group.clone()).unwrap());
    writer.start_commit(HISTORY[stalled].clone()).unwrap();
    let _segment_sync = writer.poll_sync();
    for group in &HISTORY[stalled + 1..] {
        writer.commit(group.clone()).unwrap();
        assert_eq!(writer.get_durable_index(), group.last().unwrap().0);
    }
    assert!(writer.get_synced_index() < HISTORY[stalled][0].0);
}

fn create_small_commit(index: u64) -> Group {
    vec![(LogIndex(index), Record::ProducerExpiry(index))]
}

/// Without a batch of its own, nothing else makes the node sync a proof.
#[test]
fn copies_resume_after_all_files_were_in_use() {
    let file_system = format_node(NODE);
    let (_, mut writer, _) = open_node(&file_system, NODE, StoreOptions::default()).unwrap();
    for first_index in [1, 1001] {
        writer.start_commit(create_small_commit(first_index)).unwrap();
        let segment_sync = writer.poll_sync().unwrap();
        (1..1000).for_each(|it| writer.commit(create_small_commit(first_index + it)).unwrap());
        assert!((200..300).contains(&(writer.get_durable_index().0 - first_index)));
        writer.finish_sync(segment_sync.run()).unwrap();
        writer.commit(Vec::new()).unwrap();
        assert_eq!(writer.get_durable_index().0, first_index + 999);
    }
}

/// The failed sync leaves its pages readable but clean.
#[test]
fn s1_commit_that_has_ended_survives_a_failed_sync_of_the_segment() {
    for has_power_loss in [false, true] {
        let file_system = format_node(NODE);
        let (_, mut writer, _) = open_node(&file_system, NODE, SMALL_OPTIONS).unwrap();
        writer.start_commit(create_small_commit(1)).unwrap();
        let segment_sync = writer.poll_sync().unwrap();
        (2..=30).for_each(|index| writer.commit(create_small_commit(index)).unwrap());
        assert_eq!(writer.get_durable_index(), LogIndex(30));
        file_system.fail_after_operations(0);
        assert!(matches!(writer.finish_sync(segment_sync.run()), Err(StorageError::Io { .. })));
        file_system.clear_faults();
        assert!(matches!(writer.commit(Vec::new()), Err(StorageError::WriterFailed)));
        if !has_power_loss {
            start_store(&file_system, false).unwrap();
        }
        file_system.lose_power(|_| false);
        assert_eq!(start_store(&file_system, false).unwrap().state.last_index(), LogIndex(30));
    }
}

#[test]
fn s1_power_loss_and_a_missing_newest_segment_remove_no_own_batch_unnoticed() {
    for seed in 0..12 {
        run_with_power_losses(seed, |disk, durable_index, _| {
            let name = list_files(disk, ".log").pop().unwrap();
            disk.remove_file(&name).unwrap();
            assert_own_batches_or_recovery(disk, durable_index, &name);
        });
    }
}

#[test]
fn s1_power_loss_and_a_missing_copy_or_mark_remove_no_own_batch() {
    for seed in 0..12 {
        run_with_power_losses(seed, |disk, durable_index, random| {
            let names = [list_files(disk, ".tail"), list_files(disk, "sync-mark")].concat();
            let name = names.choose(random).unwrap();
            disk.remove_file(name).unwrap();
            assert!(!assert_own_batches_or_recovery(disk, durable_index, name));
        });
    }
}

#[test]
fn s1_start_that_is_interrupted_keeps_every_ended_commit_and_its_proof() {
    for seed in 0..12 {
        run_with_power_losses(seed, |disk, durable_index, random| {
            disk.fail_after_operations(random.random_range(0..20));
            let _ = start_store(disk, false);
            disk.clear_faults();
            if random.random() {
                disk.lose_power(|_| random.random());
            }
            let store = start_store(&disk.copy_disk(), false).unwrap();
            assert!(store.state.last_index() >= durable_index);
            store.assert_prefix();
            let name = list_files(disk, ".log").pop().unwrap();
            damage_file(disk, &name, random);
            assert_own_batches_or_recovery(disk, durable_index, &name);
        });
    }
}

#[test]
fn s1_copy_that_cannot_be_read_fails_the_start_and_loses_no_commit() {
    for seed in 0..12 {
        run_with_power_losses(seed, |disk, durable_index, _| {
            let names = list_files(disk, ".tail");
            names.iter().for_each(|name| disk.fail_reads_at(name, 0).unwrap());
            let result = start_store(disk, false).map(drop);
            assert!(matches!(result, Ok(()) | Err(StorageError::ReadFailedAtStart { .. })));
            list_files(disk, ".tail").iter().for_each(|name| disk.clear_read_faults(name).unwrap());
            let store = start_store(disk, false).unwrap();
            assert!(store.state.last_index() >= durable_index);
            store.assert_prefix();
        });
    }
}
