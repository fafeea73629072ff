//! An outdated or incomplete copy of an archive or a disk is completed or refused.

use bytes::Bytes;
use rivenhall_protocol::{Cursor, Holder};
use rivenhall_storage::{ArchiveBackend, MemoryArchive, MemoryFileSystem, StorageError};

use super::faults::{Fault, FaultyArchive, copy_archive, read_objects, remove_objects};
use super::{OPTIONS, create_cluster, list_keys};
use crate::cluster::{ArchiveSettings, Cluster};
use crate::fixture::{NODE, SMALL_OPTIONS, audit_messages, create_id, read_from_cursor};

#[derive(Clone, Copy, Debug)]
enum Disk {
    Empty,
    Restored,
    /// A backup without `--restored`, which the peers reveal after the start.
    Undeclared,
}

/// Moves the archive, and later starts on `disk` with the former URL. With `is_failing`, that
/// answers only after the recovery and a restart.
fn check_outdated_copy(disk: Disk, is_failing: bool) {
    println!("{disk:?}, is_failing: {is_failing}");
    let (mut cluster, outdated) = create_cluster();
    cluster.archive_rounds(2);
    let (backup, moved) = (cluster.nodes[0].file_system.copy_disk(), copy_archive(&outdated));
    let settings = || ArchiveSettings { url: "moved", ..ArchiveSettings::new(moved.clone()) };
    cluster.restart_with_archive(settings());
    cluster.archive_rounds(18);
    cluster.delete_history();

    match disk {
        Disk::Empty => cluster.nodes[0].file_system = MemoryFileSystem::new(),
        Disk::Restored => cluster.restore_backup(backup),
        Disk::Undeclared => cluster.nodes[0].file_system = backup,
    }
    if is_failing {
        outdated.fail_after_requests(0);
        cluster.reopen_node(NODE, Some(&outdated));
        cluster.publish_rounds(1);
        outdated.clear_faults();
    }
    for _ in 0..2 {
        cluster.reopen_node(NODE, Some(&outdated));
        cluster.run_until(|it| {
            assert_eq!(it.reader().get_earliest_cursor(), Cursor::default());
            it.nodes[0].replica.status_view().find_outage().is_none()
        });
        cluster.publish_rounds(4);
        cluster.run_idle_steps();
        assert!(matches!(audit_messages(cluster.reader()), Err(StorageError::WrongArchive { .. })));
        assert_eq!(cluster.reader().get_earliest_cursor(), Cursor::default());
        assert!(cluster.get_archive_status(0).error.unwrap().contains("--adopt-archive"));
    }
    cluster.restart_with_archive(settings());
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

#[test]
fn g3_recovery_refuses_an_outdated_copy_of_the_archive() {
    for disk in [Disk::Empty, Disk::Restored, Disk::Undeclared] {
        check_outdated_copy(disk, false);
    }
}

#[test]
fn g3_outdated_copy_is_refused_if_it_answers_only_after_the_recovery() {
    for disk in [Disk::Empty, Disk::Restored, Disk::Undeclared] {
        check_outdated_copy(disk, true);
    }
}

#[test]
fn copy_without_parts_is_completed_before_the_log_is_deleted() {
    for has_deletions in [false, true] {
        let (mut cluster, archive) = create_cluster();
        if has_deletions {
            cluster.archive_rounds(4);
        }
        cluster.nodes[0].options = SMALL_OPTIONS;
        cluster.reopen_node(NODE, Some(&archive));
        cluster.publish_rounds(20);
        cluster.run_until_archived();
        let floor = cluster.reader().get_floor_cursor();
        let copy = copy_archive(&archive);
        remove_objects(&copy, "/parts/");

        cluster.nodes[0].options = OPTIONS;
        let settings = || ArchiveSettings { url: "copy", ..ArchiveSettings::new(copy.clone()) };
        if has_deletions {
            cluster.restart_with_archive(settings());
            cluster.run_idle_steps();
            assert!(cluster.get_archive_status(0).error.unwrap().contains("lacks parts"));
            assert_eq!(cluster.reader().get_floor_cursor(), floor);
        }
        cluster.restart_with_archive(ArchiveSettings { is_adopting: has_deletions, ..settings() });
        cluster.archive_rounds(1);
        let mut cursor = floor.clone();
        read_from_cursor(cluster.reader(), floor).into_iter().for_each(|id| cursor.advance(id));
        assert_eq!(cursor, cluster.published);
    }
}

/// Moves to a copy that `damage` has changed, with a restart after `request_count` requests, while
/// no peer can supply a batch.
fn check_incomplete_copy(damage: fn(&MemoryArchive), request_count: u64) {
    let (mut cluster, archive) = create_cluster();
    cluster.nodes[0].options = SMALL_OPTIONS;
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(24);
    cluster.run_until_archived();
    let copy = copy_archive(&archive);
    damage(&copy);
    let settings = || ArchiveSettings { url: "copy", ..ArchiveSettings::new(copy.clone()) };
    copy.fail_after_requests(request_count);
    cluster.restart_with_archive(settings());
    cluster.run_idle_steps();

    copy.clear_faults();
    cluster.nodes[0].options = OPTIONS;
    cluster.restart_with_archive(settings());
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

#[test]
fn copy_without_older_indexes_is_completed_before_the_log_is_deleted() {
    check_incomplete_copy(|copy| drop(remove_objects(copy, "/chunks/000/000/00")), 0);
}

#[test]
fn g3_copy_with_truncated_parts_is_completed_before_the_log_is_deleted() {
    let truncate_parts = |copy: &MemoryArchive| {
        let mut parts = read_objects(copy, "/parts/");
        parts.iter_mut().for_each(|(_, part)| part.truncate(part.len() / 2));
        copy.put_objects(&parts).unwrap();
    };
    check_incomplete_copy(truncate_parts, 0);
}

/// How a copy replaces the archive behind an unchanged URL.
#[derive(Clone, Copy, Debug)]
enum Remount {
    AfterError,
    BetweenRequests,
    WhileStopped,
}

fn check_remounted_copy(remount: Remount) {
    for has_deletions in [false, true] {
        let (mut cluster, archive) = (Cluster::new(OPTIONS), FaultyArchive::default());
        if has_deletions {
            cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
            cluster.archive_rounds(4);
        }
        cluster.nodes[0].options = SMALL_OPTIONS;
        cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
        cluster.publish_rounds(60);
        let older_keys = list_keys(&archive.objects, "/parts/");
        cluster.publish_rounds(4);
        cluster.run_until_archived();
        let floor = cluster.reader().get_floor_cursor();

        if let Remount::AfterError = remount {
            archive.start_fault(Fault::Unmounted);
            cluster.run_until(|it| it.get_archive_status(0).heights.chain_count() == 0);
            older_keys.iter().for_each(|key| archive.objects.remove_object(key));
            archive.clear_fault();
        } else {
            remove_objects(&archive.objects, "/parts/");
        }
        match remount {
            Remount::AfterError => cluster.run_until_archived(),
            Remount::BetweenRequests => cluster.publish_rounds(2),
            Remount::WhileStopped => {}
        }
        cluster.nodes[0].options = OPTIONS;
        cluster.restart_with_archive(ArchiveSettings::new(archive));
        cluster.archive_rounds(1);
        let mut cursor = floor.clone();
        cursor.extend(read_from_cursor(cluster.reader(), floor));
        assert_eq!(cursor, cluster.published);
    }
}

#[test]
fn g3_parts_are_verified_once_a_missing_archive_returns() {
    check_remounted_copy(Remount::AfterError);
}

#[test]
fn g3_copy_without_parts_is_detected_before_an_upload() {
    check_remounted_copy(Remount::BetweenRequests);
}

#[test]
fn g3_copy_without_parts_is_detected_at_a_start_with_an_unchanged_url() {
    check_remounted_copy(Remount::WhileStopped);
}

#[test]
fn staging_file_in_a_copied_archive_is_not_an_index() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(2);
    cluster.run_until_archived();
    let next_number = cluster.get_archive_status(0).chunk_count + 1;
    let key = list_keys(&archive, "/001.index")[0]
        .replace("/001.index", &format!("/{next_number:03}.index#1"));
    archive.put_objects(&[(key, Bytes::from_static(b"partial"))]).unwrap();
    cluster.restart_with_archive(ArchiveSettings { url: "copy", ..ArchiveSettings::new(archive) });
    cluster.run_idle_steps();
    assert_eq!(cluster.get_archive_status(0).error, None);
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

#[test]
fn restart_before_the_first_upload_checks_the_copy_again() {
    (0..40).step_by(2).for_each(|request_count| {
        check_incomplete_copy(|copy| drop(remove_objects(copy, "/parts/")), request_count)
    });
}

#[test]
fn earliest_cursor_includes_what_a_restored_backup_has_archived() {
    let mut cluster =
        Cluster::with_options(|node| if node == NODE { SMALL_OPTIONS } else { OPTIONS });
    cluster.publish_rounds(10);
    let backup = cluster.nodes[0].file_system.copy_disk();
    cluster.nodes[0].options = OPTIONS;
    cluster.reopen_node(NODE, None);
    cluster.publish_rounds(1);
    cluster.run_until(|it| it.reader().get_floor_cursor().covers(create_id(1, 10)));
    let archive = MemoryArchive::default();
    cluster.reopen_node(NODE, Some(&archive));
    cluster.archive_rounds(20);
    assert_ne!(cluster.reader().get_earliest_cursor(), Cursor::default());

    cluster.restore_backup(backup);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.archive_rounds(2);
    cluster.assert_history_is_complete();
    assert_eq!(cluster.reader().get_earliest_cursor(), Cursor::default());
}

#[test]
fn backup_from_before_the_first_deletion_accepts_its_complete_archive() {
    let (mut cluster, archive) = (Cluster::new(OPTIONS), MemoryArchive::default());
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    cluster.nodes[0].options = SMALL_OPTIONS;
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until_ready();
    cluster.publish_rounds(1);
    cluster.run_until_archived();
    let backup = cluster.nodes[0].file_system.copy_disk();
    cluster.publish_rounds(20);
    cluster.run_until_archived();
    cluster.run_idle_steps();

    cluster.restore_backup(backup);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(2);
    cluster.run_until_archived();
    assert_ne!(cluster.reader().get_floor_cursor(), Cursor::default());
    cluster.assert_history_is_complete();
}

#[test]
fn new_url_gets_everything_that_the_log_retains_before_a_deletion() {
    let mut cluster = Cluster::new(SMALL_OPTIONS);
    cluster.reopen_node(NODE, Some(&MemoryArchive::default()));
    cluster.publish_rounds(4);
    cluster.run_until_archived();
    cluster.run_idle_steps();

    let archive = MemoryArchive::default();
    archive.fail_after_requests(0);
    cluster.nodes[0].options = OPTIONS;
    cluster.restart_with_archive(ArchiveSettings {
        url: "new",
        ..ArchiveSettings::new(archive.clone())
    });
    cluster.publish_rounds(2);
    cluster.run_idle_steps();
    assert_eq!(cluster.reader().get_floor_cursor(), Cursor::default());
    archive.clear_faults();
    cluster.archive_rounds(0);
    cluster.assert_history_is_complete();
}

#[test]
fn copied_archive_needs_no_adoption_but_an_empty_one_does() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(2);
    let (copy, empty) = (MemoryArchive::default(), MemoryArchive::default());
    copy.put_objects(&read_objects(&archive, "")).unwrap();
    cluster.restart_with_archive(ArchiveSettings { url: "copy", ..ArchiveSettings::new(copy) });
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();

    let create_settings = |is_adopting| ArchiveSettings {
        url: "empty",
        is_adopting,
        ..ArchiveSettings::new(empty.clone())
    };
    cluster.restart_with_archive(create_settings(false));
    let floor = cluster.reader().get_floor_cursor();
    cluster.publish_rounds(3);
    cluster.run_until(|it| {
        it.nodes[0].replica.status_view().get_status().retention.holders == [Holder::Archive]
    });
    assert!(matches!(audit_messages(cluster.reader()), Err(StorageError::WrongArchive { .. })));
    assert_eq!(empty.list_keys(), [""; 0]);

    for is_adopting in [true, false] {
        cluster.restart_with_archive(create_settings(is_adopting));
        cluster.archive_rounds(1);
        assert_eq!(cluster.reader().get_earliest_cursor(), floor);
    }
}

#[test]
fn old_copy_of_the_archive_is_completed_from_the_log() {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), MemoryArchive::default());
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(36);
    archive.put_objects(&remove_objects(&archive, "/chunks/")[..4]).unwrap();
    cluster.nodes[0].options = OPTIONS;
    cluster.reopen_node(NODE, Some(&archive));
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}
