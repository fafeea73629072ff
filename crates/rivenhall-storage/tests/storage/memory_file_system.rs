//! The fault model that the other tests rely on really discards unsynced changes.

use std::io::IoSlice;

use rivenhall_storage::{FileSystem, MemoryFileSystem, UnsyncedChange};

use crate::fixture::{read_file, write_file};

#[test]
fn power_loss_keeps_exactly_the_chosen_blocks() {
    let file_system = MemoryFileSystem::new();
    write_file(&file_system, "file", &[1; 512]);
    let file = file_system.open_file("file").unwrap();
    file.write_all_at(&mut [IoSlice::new(&[2; 1536])], 0).unwrap();
    file_system
        .lose_power(|change| !matches!(change, UnsyncedChange::Block { offset: 0 | 512, .. }));
    assert_eq!(read_file(&file_system, "file"), [[1; 512], [0; 512], [2; 512]].concat());
    assert!(file.sync_data().is_err());
}

#[test]
fn power_loss_keeps_exactly_the_chosen_directory_operations() {
    let file_system = MemoryFileSystem::new();
    write_file(&file_system, "removed", b"1");
    write_file(&file_system, "source", b"2");
    file_system.create_file("created").unwrap().sync_data().unwrap();
    file_system.remove_file("removed").unwrap();
    file_system.rename_file("source", "target").unwrap();
    file_system.lose_power(|change| change == UnsyncedChange::DirectoryEntry { name: "target" });
    assert_eq!(file_system.list_files().unwrap(), ["removed", "target"]);
}

#[test]
fn repeated_sync_does_not_persist_the_blocks_of_a_failed_sync() {
    let file_system = MemoryFileSystem::new();
    write_file(&file_system, "file", b"old");
    let file = file_system.open_file("file").unwrap();
    file_system.fail_after_operations(1);
    file.write_all_at(&mut [IoSlice::new(b"new")], 0).unwrap();
    file.sync_data().unwrap_err();
    file_system.clear_faults();
    file.sync_data().unwrap();
    assert_eq!(read_file(&file_system, "file"), b"new");
    file_system.lose_power(|_| false);
    assert_eq!(read_file(&file_system, "file"), b"old");
}
