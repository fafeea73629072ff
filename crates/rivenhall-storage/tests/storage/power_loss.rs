//! Power loss, kills and failed operations: no committed record is lost, and restart needs no operator.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rivenhall_protocol::LogIndex;
use rivenhall_storage::{MemoryFileSystem, StorageError, StoreOptions, UnsyncedChange};

use crate::fixture::{HISTORY, HistoryStore, NODE, SMALL_OPTIONS, format_node, get_record_bytes};

/// Opens the store and continues `HISTORY`. `durable_index` follows what the store has confirmed.
fn run_store(
    file_system: &MemoryFileSystem,
    durable_index: &mut LogIndex,
) -> Result<(), StorageError> {
    let mut store = HistoryStore::open(file_system.clone(), SMALL_OPTIONS)?;
    let recovered_index = store.state.last_index();
    assert!(
        recovered_index >= *durable_index,
        "recovered {recovered_index} of {durable_index} records"
    );
    store.assert_prefix();
    *durable_index = recovered_index;
    while store.get_next_group().is_some() {
        store.commit_groups(1)?;
        *durable_index = store.state.last_index();
        if durable_index.0.is_multiple_of(5) {
            store.write_checkpoint()?;
        }
    }
    Ok(())
}

/// Returns whether `HISTORY` was completed within `operation_count` file operations.
fn run_until_failure(
    file_system: &MemoryFileSystem,
    durable_index: &mut LogIndex,
    operation_count: u64,
) -> bool {
    file_system.fail_after_operations(operation_count);
    let result = run_store(file_system, durable_index);
    file_system.clear_faults();
    assert!(matches!(result, Ok(()) | Err(StorageError::Io { .. })), "{result:?}");
    result.is_ok()
}

#[test]
fn power_loss_at_each_file_operation_keeps_committed_records() {
    for operation_count in 0.. {
        let mut random = StdRng::seed_from_u64(operation_count);
        for keep_probability in [0.0, 0.5, 1.0] {
            let (file_system, mut durable_index) = (format_node(NODE), LogIndex(0));
            if run_until_failure(&file_system, &mut durable_index, operation_count) {
                assert!(
                    operation_count > 3 * HISTORY.len() as u64,
                    "no segment or checkpoint was created"
                );
                return;
            }
            file_system.lose_power(|_| random.random_bool(keep_probability));
            run_store(&file_system, &mut durable_index).unwrap();
        }
    }
}

#[test]
fn kill_at_each_file_operation_then_one_commit_then_power_loss_keeps_that_commit() {
    for operation_count in 0.. {
        let file_system = format_node(NODE);
        if run_until_failure(&file_system, &mut LogIndex(0), operation_count) {
            return;
        }
        // With these options the commit seals nothing, so only recovery syncs the directory.
        let options = StoreOptions { segment_bytes: 256 << 10, ..StoreOptions::default() };
        let mut store = HistoryStore::open(file_system.clone(), options).unwrap();
        store.commit_groups(1).unwrap();
        file_system.lose_power(|change| {
            assert!(
                matches!(change, UnsyncedChange::Block { .. }),
                "recovery left {change:?} unsynced"
            );
            false
        });
        run_store(&file_system, &mut store.state.last_index()).unwrap();
    }
}

/// Short runs make many failures hit the repair of the previous one.
#[test]
fn random_kills_and_power_losses_keep_committed_and_recovered_records() {
    for seed in 0..60 {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let (file_system, mut durable_index) = (format_node(NODE), LogIndex(0));
        while !run_until_failure(&file_system, &mut durable_index, random.random_range(0..20)) {
            if random.random_bool(0.5) {
                let keep_probability = random.random();
                file_system.lose_power(|_| random.random_bool(keep_probability));
            }
        }
        file_system.lose_power(|_| false);
        HistoryStore::open(file_system, SMALL_OPTIONS).unwrap().assert_complete();
    }
}

/// Returns a store whose next group has several records, and their sizes in bytes.
fn prepare_tail() -> (MemoryFileSystem, HistoryStore, Vec<u64>) {
    let file_system = format_node(NODE);
    let mut store = HistoryStore::open(file_system.clone(), StoreOptions::default()).unwrap();
    store.commit_groups(HISTORY.iter().position(|group| group.len() > 2).unwrap()).unwrap();
    let sizes = store
        .get_next_group()
        .unwrap()
        .iter()
        .map(|(_, record)| get_record_bytes(record))
        .collect();
    (file_system, store, sizes)
}

#[test]
fn tail_torn_at_any_byte_keeps_its_complete_records() {
    for written_bytes in 0..prepare_tail().2.iter().sum() {
        let (file_system, mut store, sizes) = prepare_tail();
        let capacity_bytes = file_system.get_used_bytes() + written_bytes;
        let mut expected = (store.state.last_index().0, file_system.get_used_bytes());
        for size_bytes in sizes {
            if expected.1 + size_bytes > capacity_bytes {
                break;
            }
            expected = (expected.0 + 1, expected.1 + size_bytes);
        }
        file_system.set_capacity_bytes(capacity_bytes);
        store.commit_groups(1).unwrap_err();
        file_system.lose_power(|_| true);

        // The disk is still full.
        let store = HistoryStore::open(file_system.clone(), StoreOptions::default()).unwrap();
        assert_eq!((store.state.last_index().0, file_system.get_used_bytes()), expected);
    }
}

#[test]
fn tail_with_any_subset_of_blocks_is_truncated() {
    let block_count = prepare_tail().2.iter().sum::<u64>() / 512 + 2;
    for subset in 0..1_u32 << block_count {
        let (file_system, mut store, _) = prepare_tail();
        file_system.fail_after_operations(1);
        store.commit_groups(1).unwrap_err();
        file_system.clear_faults();
        let mut block_index = 0;
        file_system.lose_power(|change| {
            let UnsyncedChange::Block { .. } = change else { return true };
            block_index += 1;
            subset >> (block_index - 1) & 1 == 1
        });
        assert!(block_index > 2, "the tail has only {block_index} unsynced blocks");
        run_store(&file_system, &mut store.state.last_index()).unwrap();
    }
}

#[test]
fn records_recovered_after_a_failed_sync_survive_power_loss() {
    let (file_system, mut store, sizes) = prepare_tail();
    let expected_index = LogIndex(store.state.last_index().0 + sizes.len() as u64);
    file_system.fail_after_operations(1);
    store.commit_groups(1).unwrap_err();
    file_system.clear_faults();
    for _ in 0..2 {
        let store = HistoryStore::open(file_system.clone(), StoreOptions::default()).unwrap();
        assert_eq!(store.state.last_index(), expected_index);
        file_system.lose_power(|_| false);
    }
}
