//! Formatting, ownership and locking of a data directory.

use std::sync::Arc;

use rivenhall_protocol::{Committee, Limits, LogIndex, Member, NodeId, Record};
use rivenhall_storage::{MemoryFileSystem, OsFileSystem, StorageError, format_store, open_store};

use crate::cluster::COMMITTEE;
use crate::fixture::{
    FIRST_SEGMENT, HistoryStore, NODE, SMALL_OPTIONS, format_node, open_node, read_file,
    store_history, write_file,
};

const SALT: [u8; 32] = [9; 32];

#[test]
fn format_refuses_an_existing_store() {
    let file_system = store_history(SMALL_OPTIONS, None);
    let result = format_store(Arc::new(file_system.clone()), &COMMITTEE, NODE, SALT);
    assert!(matches!(result, Err(StorageError::AlreadyFormatted { .. })));
    HistoryStore::open(file_system, SMALL_OPTIONS).unwrap().assert_complete();
}

#[test]
fn open_refuses_a_directory_that_format_did_not_create() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("lost+found")).unwrap();
    let result = HistoryStore::open(OsFileSystem::open(&directory).unwrap(), SMALL_OPTIONS);
    assert!(matches!(result, Err(StorageError::NotFormatted { .. })));
    let result = OsFileSystem::open(directory.path().join("missing"));
    assert!(matches!(result, Err(StorageError::NotFormatted { .. })));
}

#[test]
fn interrupted_format_can_be_repeated_or_opened() {
    for operation_count in 0..10 {
        for keeps_changes in [false, true] {
            let file_system = MemoryFileSystem::new();
            let run_format = || format_store(Arc::new(file_system.clone()), &COMMITTEE, NODE, SALT);
            file_system.fail_after_operations(operation_count);
            run_format().unwrap_err();
            file_system.clear_faults();
            file_system.lose_power(|_| keeps_changes);
            assert!(matches!(run_format(), Ok(()) | Err(StorageError::AlreadyFormatted { .. })));
            HistoryStore::open(file_system, SMALL_OPTIONS).unwrap().assert_prefix();
        }
    }
}

#[test]
fn open_refuses_another_node_or_committee() {
    let file_system = format_node(NODE);
    let result = open_node(&file_system, NodeId(1), SMALL_OPTIONS);
    assert!(matches!(
        result,
        Err(StorageError::WrongNode { stored: NODE, expected: NodeId(1), .. })
    ));

    let members = COMMITTEE.node_ids().map(|node| Member {
        firm: format!("firm-{node}"),
        public_key: COMMITTEE.public_key(node),
    });
    let committee = Committee::new(members.collect(), Limits::default()).unwrap();
    let result = open_store(Arc::new(file_system), Arc::new(committee), NODE, SMALL_OPTIONS);
    assert!(
        matches!(result, Err(StorageError::WrongCommittee { stored, .. }) if stored == COMMITTEE.digest())
    );
}

/// The file must consist of one unsalted envelope. Returns its new content.
fn set_format_version(file_system: &MemoryFileSystem, name: &str, version: u8) -> Vec<u8> {
    let mut content = read_file(file_system, name);
    content[8] = version;
    let checksum = crc_fast::crc32_iscsi(&[&content[8..12], &content[24..]].concat());
    content[12..16].copy_from_slice(&checksum.to_le_bytes());
    write_file(file_system, name, &content);
    content
}

/// The releases that read only version 1 then refuse the directory.
#[test]
fn directory_of_version_1_opens_and_gets_version_3() {
    let file_system = format_node(NODE);
    for name in ["identity", FIRST_SEGMENT] {
        set_format_version(&file_system, name, 1);
    }
    HistoryStore::open(file_system.clone(), SMALL_OPTIONS)
        .unwrap()
        .commit_groups(usize::MAX)
        .unwrap();
    file_system.lose_power(|_| false);
    assert_eq!(read_file(&file_system, "identity")[8], 3);
    HistoryStore::open(file_system, SMALL_OPTIONS).unwrap().assert_complete();
}

#[test]
fn newer_format_version_is_refused_and_not_overwritten() {
    let file_system = format_node(NODE);
    let content = set_format_version(&file_system, "identity", 4);
    let result = open_node(&file_system, NODE, SMALL_OPTIONS);
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { version: 4, .. })));
    assert_eq!(read_file(&file_system, "identity"), content);
}

#[test]
fn real_directory_is_locked_while_open_and_keeps_its_history() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node-0/data");
    format_store(Arc::new(OsFileSystem::create(&path).unwrap()), &COMMITTEE, NODE, SALT).unwrap();
    let mut store = HistoryStore::open(OsFileSystem::open(&path).unwrap(), SMALL_OPTIONS).unwrap();
    store.commit_groups(5).unwrap();
    store.write_checkpoint().unwrap();
    store.commit_groups(usize::MAX).unwrap();

    let message = OsFileSystem::open(&path).unwrap_err().to_string();
    assert!(message.contains("node-0/data is locked by another process"), "{message}");
    drop(store);
    HistoryStore::open(OsFileSystem::open(&path).unwrap(), SMALL_OPTIONS)
        .unwrap()
        .assert_complete();
}

#[test]
fn real_commit_may_exceed_the_slice_limit_of_one_system_call() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(OsFileSystem::open(&directory).unwrap());
    format_store(file_system.clone(), &COMMITTEE, NODE, SALT).unwrap();
    let reopen_store =
        || open_store(file_system.clone(), COMMITTEE.clone(), NODE, SMALL_OPTIONS).unwrap();
    let records = (1..=3000).map(|index| (LogIndex(index), Record::ProducerExpiry(index)));
    reopen_store().1.commit(records.collect()).unwrap();
    assert_eq!(reopen_store().0.last_index(), LogIndex(3000));
}
