//! D3 after disk losses: the generations of an archive and the log order concurrent copies
//! differently, so their links point in different directions.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rivenhall_protocol::{Cursor, NodeId};
use rivenhall_storage::{
    ArchiveBackend, ArchiveOptions, Archiver, MemoryArchive, StorageError, StoreReader,
};

use super::{
    CheckedRead, check_histories, check_seeds, choose_arbitrary_cursor, choose_subscriber_cursor,
    create_store, delete_log_prefix, list_seeds,
};
use crate::archive::{OPTIONS, list_keys};
use crate::fixture::{Group, NODE};
use crate::random_history::{RandomHistory, compute_position};

/// Commits `log` on a new disk and uploads it to `archive`.
fn archive_log(archive: &MemoryArchive, log: &[Group]) -> StoreReader {
    let (mut writer, reader) = create_store(NODE, OPTIONS);
    log.iter().for_each(|group| writer.commit(group.clone()).unwrap());
    let options = ArchiveOptions {
        chunk_bytes: 4 << 10,
        flush_interval: Duration::ZERO,
        ..ArchiveOptions::default()
    };
    let mut archiver =
        Archiver::new(&reader, Arc::new(archive.clone()), Default::default(), options).unwrap();
    while archiver.run_step(Duration::ZERO).unwrap() {}
    reader
}

/// Selects how often a disk has deliveries before its skip, and whether the last one deletes some.
#[derive(Clone, Copy)]
struct DiskPlan {
    prefix_limit: usize,
    is_deleting: bool,
}

const SKIPPING: DiskPlan = DiskPlan { prefix_limit: 1, is_deleting: false };
const DELIVERING: DiskPlan = DiskPlan { prefix_limit: 8, is_deleting: false };
const DELETING: DiskPlan = DiskPlan { prefix_limit: 8, is_deleting: true };

/// The last of several disks, each with the order of a random node. A log skips to a position that the
/// earlier disks have archived, after fewer than `prefix_limit` deliveries.
fn store_generations(
    history: &RandomHistory,
    archive: &MemoryArchive,
    DiskPlan { prefix_limit, is_deleting }: DiskPlan,
    random: &mut StdRng,
) -> StoreReader {
    let (mut snapshot, mut lost_disk_count) = (compute_position(&[]), random.random_range(1..=3));
    let mut released = snapshot.clone();
    loop {
        let node = NodeId(random.random_range(0..5));
        let mut log = history.create_groups(node);
        log.truncate(random.random_range(0..prefix_limit));
        log.extend(Some(history.create_skip_group(&log, &snapshot)).filter(|it| !it.is_empty()));
        let min_count = log.len().max(1);
        log.extend(history.create_later_groups(node, &log));
        if lost_disk_count == 0 {
            let reader = archive_log(archive, &log);
            if is_deleting {
                delete_log_prefix(&reader, &log, random.random_range(0..=log.len()));
            }
            return reader;
        }
        lost_disk_count -= 1;
        log.truncate(random.random_range(min_count..=log.len()));
        archive_log(archive, &log);
        let prefix = &log[..random.random_range(0..=log.len())];
        released = released.union(&compute_position(prefix));
        // Otherwise the peers still retain the released batches.
        if random.random_bool(0.6) {
            snapshot.clone_from(&released);
        }
    }
}

fn check_bounded_reads(plan: DiskPlan, seeds: impl Iterator<Item = u64>) {
    check_seeds(seeds, |history, random| {
        let readers = [store_generations(history, &MemoryArchive::default(), plan, random)];
        for index in 0..40 {
            let choose_cursor = [choose_subscriber_cursor, choose_arbitrary_cursor][index % 2];
            let [start, end] = [(); 2].map(|()| choose_cursor(history, random));
            let start = if index % 4 < 2 { Cursor::default() } else { start };
            let subscription = readers[0].subscribe_until(start.clone(), Some(&end));
            let mut read = CheckedRead::new(history, start, end);
            let result = if index < 30 {
                read.read_available(&mut subscription.unwrap().unwrap(), &readers[0], random)
            } else {
                read.read_to_end(&readers, random)
            };
            if matches!(result, Err(StorageError::CyclicEnd)) {
                assert!(!read.has_order());
            } else {
                result.unwrap();
                assert!(read.unshown.is_empty(), "{:?} are not shown", read.unshown);
            }
        }
    });
}

/// Reads from `start` without an end.
fn check_unbounded_read(
    history: &RandomHistory,
    reader: &StoreReader,
    start: Cursor,
    random: &mut StdRng,
) -> Result<(), StorageError> {
    let mut subscription = reader.subscribe(start.clone())?.unwrap();
    let mut read = CheckedRead::new(history, start, reader.get_delivered_cursor());
    read.read_available(&mut subscription, reader, random)?;
    assert!(read.unshown.is_empty(), "{:?} are not shown", read.unshown);
    Ok(())
}

#[test]
fn d3_bounded_read_is_correct_if_generations_order_copies_differently() {
    // Without the links of all sources, each of the further seeds shows a message twice.
    check_bounded_reads(SKIPPING, list_seeds().chain([1009, 1482, 2073, 2257]));
}

#[test]
fn d3_bounded_read_is_correct_if_only_a_skip_links_two_copies() {
    check_bounded_reads(DELIVERING, list_seeds().chain([279, 430, 437]));
}

#[test]
fn d3_bounded_read_is_correct_if_the_last_disk_has_deleted_a_prefix() {
    check_bounded_reads(DELETING, list_seeds());
}

#[test]
fn d3_unbounded_read_shows_each_instruction_once_across_generations() {
    // With seed 667, the only link is in a later chunk of a newer generation.
    check_unbounded_reads(list_seeds().chain([667]), false);
}

/// With seed 73, only a comparison of archived batches links two copies.
#[test]
fn d3_unreadable_part_is_an_error_and_never_a_repeat() {
    check_unbounded_reads([73].into_iter(), true);
}

/// The snapshot covers the liar's message and only the later copy of the message that it requires.
#[test]
fn d5_replay_shows_a_required_copy_before_a_liars_message() {
    check_seeds([5628].into_iter(), |history, _| assert_eq!(history.liar, Some(NodeId(1))));
    check_unbounded_reads([5628].into_iter(), false);
}

/// With `removes_parts`, each read is repeated without each part of the archive.
fn check_unbounded_reads(seeds: impl Iterator<Item = u64>, removes_parts: bool) {
    check_seeds(seeds, |history, random| {
        for plan in [SKIPPING, DELIVERING, DELETING] {
            let archive = MemoryArchive::default();
            let reader = store_generations(history, &archive, plan, random);
            for choose_cursor in [choose_subscriber_cursor, choose_arbitrary_cursor].repeat(5) {
                let start = choose_cursor(history, random);
                check_unbounded_read(history, &reader, start.clone(), random).unwrap();
                for key in list_keys(&archive, "/parts/").into_iter().filter(|_| removes_parts) {
                    let part = archive.get_objects(&[&key]).unwrap().remove(0).unwrap();
                    archive.remove_object(&key);
                    let random = &mut StdRng::seed_from_u64(0);
                    if let Err(error) =
                        check_unbounded_read(history, &reader, start.clone(), random)
                    {
                        assert!(error.is_damage(), "{error}");
                    }
                    archive.put_objects(&[(key, part)]).unwrap();
                }
            }
        }
    });
}

#[test]
fn g3_replay_uses_an_older_generation_instead_of_lost_indexes() {
    check_histories(|history, random| {
        let archive = MemoryArchive::default();
        let [older_log, newer_log] = [1, 2].map(|node| history.create_groups(NodeId(node)));
        let end = compute_position(&older_log);
        archive_log(&archive, &older_log);
        let older_keys = archive.list_keys();
        archive_log(&archive, &newer_log[..random.random_range(1..15)]);
        let mut lost_keys = list_keys(&archive, ".index");
        lost_keys.retain(|key| !older_keys.contains(key) && random.random_bool(0.5));
        archive_log(&archive, &newer_log);
        let reader = archive_log(&archive, &[history.create_skip_group(&[], &end)]);
        for key in lost_keys {
            archive.remove_object(&key);
            archive.remove_object(&key.replace(".index", ".copy"));
        }
        check_unbounded_read(history, &reader, Cursor::default(), random).unwrap();
        for choose_cursor in [choose_subscriber_cursor, choose_arbitrary_cursor].repeat(5) {
            check_unbounded_read(history, &reader, choose_cursor(history, random), random).unwrap();
        }
    });
}

/// Batch 2 of node 3 is shown ahead of the local order, and ends with a copy beyond the end.
#[test]
fn d3_bounded_read_keeps_the_links_of_a_batch_that_it_has_shown_ahead() {
    check_bounded_reads(DELIVERING, [7768].into_iter());
}

/// The liar is of another firm than the node, and the floor omits the first copy of its previous number.
#[test]
fn d5_replay_shows_a_previous_number_of_another_firm_before_a_liars_message() {
    check_unbounded_reads([9030].into_iter(), false);
}
