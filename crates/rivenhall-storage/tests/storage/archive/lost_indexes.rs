//! A lost index is rebuilt or reported, and causes no wrong answer.

use rivenhall_protocol::Cursor;
use rivenhall_storage::{ArchiveBackend, MemoryArchive, MemoryFileSystem, StorageError};

use super::faults::{
    create_retry, list_retries, read_objects, remove_objects, start_faulty_archive,
};
use super::{OPTIONS, create_cluster, create_cluster_with_retaining_peer, list_keys};
use crate::cluster::{ArchiveSettings, Cluster, create_payload};
use crate::fixture::{NODE, SMALL_OPTIONS, audit_messages, create_id, read_visible_ids};

#[test]
fn retry_needs_no_index_of_a_replaced_generation() {
    let (mut cluster, archive) = create_cluster_with_lost_indexes();
    (0..3).for_each(|_| cluster.run_idle_steps());
    let number = cluster.published.get(NODE).0 + 1;
    cluster.publish(NODE, "producer-0", number..=number + 1, create_payload);
    (0..3).for_each(|_| cluster.run_idle_steps());
    let last_number = cluster.get_archive_status(0).chunk_count;
    // Its numbers are in the last chunk, so no filter skips that one, and no match ends the search.
    let mut conflict = list_retries(&cluster).pop().unwrap();
    conflict.fingerprints.reverse();
    let settings = || ArchiveSettings { url: "copy", ..ArchiveSettings::new(archive.clone()) };
    cluster.nodes[0].options = OPTIONS;
    cluster.restart_with_archive(settings());
    cluster.archive_rounds(1);
    remove_objects(&archive, &format!("/chunks/000/000/{last_number:03}."));
    cluster.restart_with_archive(settings());
    assert!(cluster.reader().resolve_comparison(&conflict).unwrap().1.is_some());
}

#[test]
fn g3_lost_indexes_of_a_replaced_generation_cause_no_error() {
    let (mut cluster, archive) = create_cluster_with_lost_indexes();
    cluster.run_idle_steps();
    let mut unknown = create_retry(&cluster);
    unknown.producer = "unknown".parse().unwrap();
    cluster.nodes[0].options = OPTIONS;
    cluster.restart_with_archive(ArchiveSettings { url: "copy", ..ArchiveSettings::new(archive) });
    cluster.archive_rounds(1);
    for _ in 0..20 {
        cluster.run_idle_steps();
        assert_eq!(cluster.get_archive_status(0).error, None);
    }
    assert!(cluster.reader().resolve_comparison(&unknown).unwrap().1.is_some());
    cluster.assert_history_is_complete();
}

#[test]
fn g3_last_index_of_a_replaced_generation_is_rebuilt_for_the_next_disk() {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), MemoryArchive::default());
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until_ready();
    cluster.publish_rounds(3);
    cluster.run_until_archived();
    let last_number = cluster.get_archive_status(0).chunk_count;
    let replace_disk = |cluster: &mut Cluster| {
        cluster.nodes[0].file_system = MemoryFileSystem::new();
        cluster.reopen_node(NODE, Some(&archive));
        cluster.run_until_ready();
        cluster.publish_rounds(1);
        cluster.run_idle_steps();
        assert_eq!(cluster.get_archive_status(0).error, None);
        cluster.run_until_archived();
    };
    replace_disk(&mut cluster);
    remove_objects(&archive, &format!("/chunks/000/000/{last_number:03}."));
    cluster.reopen_node(NODE, Some(&archive));
    (0..20).for_each(|_| cluster.run_idle_steps());
    replace_disk(&mut cluster);
    cluster.assert_history_is_complete();
}

#[test]
fn retry_is_found_whichever_adjacent_indexes_were_rebuilt() {
    for first_number in 1..8 {
        let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 40);
        let retries = list_retries(&cluster);
        for number in [first_number, first_number + 1] {
            remove_objects(&archive.objects, &format!("/{number:03}."));
        }
        cluster.reopen_node(NODE, Some(&archive.objects));
        cluster.run_until(|it| audit_messages(it.reader()).is_ok());
        for retry in retries {
            let (_, refusal) = cluster.reader().resolve_comparison(&retry).unwrap();
            assert_eq!(refusal, None, "index {first_number}, number {}", retry.first_number);
        }
    }
}

#[test]
fn adoption_leaves_a_gap_for_a_lost_index_until_the_next_one_finds_it() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(20);
    let objects = remove_objects(&archive, "/chunks/000/000/003.");
    let settings =
        || ArchiveSettings { is_adopting: true, ..ArchiveSettings::new(archive.clone()) };
    cluster.restart_with_archive(settings());
    cluster.archive_rounds(1);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.archive_rounds(1);
    let mut cursor = cluster.reader().get_earliest_cursor();
    assert!(cursor < cluster.reader().get_floor_cursor());
    let mut subscription = cluster.reader().subscribe(cursor.clone()).unwrap().unwrap();
    cursor.extend(read_visible_ids(&mut subscription).unwrap());
    assert_eq!(cursor, cluster.published);
    let mut subscription = cluster.reader().subscribe(Cursor::default()).unwrap().unwrap();
    assert!(!subscription.read_next(usize::MAX).unwrap().is_empty());
    assert!(matches!(subscription.read_next(usize::MAX), Err(StorageError::Deleted)));

    archive.put_objects(&objects).unwrap();
    cluster.restart_with_archive(settings());
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

/// The archive lacks more adjacent indexes than a rebuild covers, and the log has deleted nothing.
fn create_cluster_with_lost_indexes() -> (Cluster, MemoryArchive) {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), MemoryArchive::default());
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until_ready();
    while cluster.get_archive_status(0).chunk_count < 25 {
        cluster.publish_rounds(1);
        cluster.run_until_archived();
    }
    for number in 1..=20 {
        remove_objects(&archive, &format!("/chunks/000/000/{number:03}."));
    }
    (cluster, archive)
}

#[test]
fn many_lost_indexes_are_reported_and_an_adoption_uploads_them_from_the_log() {
    let (mut cluster, archive) = create_cluster_with_lost_indexes();
    cluster.run_until(|it| it.get_archive_status(0).error.is_some_and(|it| it.contains("is lost")));

    cluster.nodes[0].options = OPTIONS;
    cluster.restart_with_archive(ArchiveSettings {
        is_adopting: true,
        ..ArchiveSettings::new(archive)
    });
    cluster.archive_rounds(1);
    cluster.run_until_archived();
    cluster.assert_history_is_complete();
}

#[test]
fn lost_index_is_reported_while_no_peer_supplies_its_batches() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(18);
    cluster.delete_history();
    let objects = remove_objects(&archive, "/chunks/000/000/002.");
    cluster.run_until(|it| {
        it.get_archive_status(0).error.is_some_and(|it| it.contains("002.index is lost"))
    });
    cluster.archive_rounds(1);
    archive.put_objects(&objects).unwrap();
    cluster.run_until(|it| it.get_archive_status(0).error.is_none());
    cluster.assert_history_is_complete();
}

#[test]
fn newest_indexes_that_are_lost_at_a_start_are_rebuilt() {
    let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 6);
    cluster.run_until_archived();
    for key in list_keys(&archive.objects, "/chunks/").iter().rev().take(2 * 4) {
        archive.objects.remove_object(key);
    }
    cluster.reopen_node(NODE, Some(&archive.objects));
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

#[test]
fn newest_indexes_that_no_peer_can_replace_are_an_error_until_they_return() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(36);
    cluster.run_until_archived();
    let objects = remove_objects(&archive, "/chunks/");
    archive.put_objects(&objects[..4]).unwrap();
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(2);
    cluster.run_idle_steps();
    assert!(audit_messages(cluster.reader()).unwrap_err().is_damage());
    assert!(cluster.get_archive_status(0).error.is_some());
    archive.put_objects(&objects).unwrap();
    cluster.archive_rounds(0);
    cluster.assert_history_is_complete();
}

#[test]
fn indexes_that_return_during_a_rebuild_are_not_replaced() {
    for step_count in 1..12 {
        let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 6);
        let expected = audit_messages(cluster.reader()).unwrap();
        let indexes = ["/001.", "/002."].map(|it| remove_objects(&archive.objects, it)).concat();
        cluster.reopen_node(NODE, Some(&archive.objects));
        assert!(audit_messages(cluster.reader()).unwrap_err().is_damage());
        (0..step_count).for_each(|_| cluster.run_step());
        archive.objects.put_objects(&indexes).unwrap();
        cluster.run_idle_steps();
        cluster.run_until(|it| it.get_damage_status().damaged_count == 0);
        assert!(
            read_objects(&archive.objects, "/chunks/").starts_with(&indexes),
            "an index has changed"
        );
        assert_eq!(audit_messages(cluster.reader()).unwrap(), expected);
    }
}

#[test]
fn indexes_with_two_damaged_copies_are_rebuilt_beside_them() {
    let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 6);
    list_keys(&archive.objects, "/002.").iter().for_each(|key| archive.objects.flip_bit(key, 999));
    let damaged = read_objects(&archive.objects, "/002.");
    cluster.reopen_node(NODE, Some(&archive.objects));
    cluster.run_until(|it| audit_messages(it.reader()).is_ok());
    cluster.assert_history_is_complete();
    assert!(read_objects(&archive.objects, "/002.").starts_with(&damaged), "an index has changed");
}

#[test]
fn mix_of_rebuilt_and_restored_indexes_is_complete_or_an_error() {
    for restored_index in 0..2 {
        let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 20);
        let retry = create_retry(&cluster);
        let indexes = ["/001.", "/002."].map(|it| remove_objects(&archive.objects, it));
        cluster.reopen_node(NODE, Some(&archive.objects));
        cluster.run_until(|it| audit_messages(it.reader()).is_ok());
        archive.objects.put_objects(&indexes[restored_index]).unwrap();
        cluster.reopen_node(NODE, Some(&archive.objects));
        if restored_index == 0 {
            cluster.assert_history_is_complete();
        } else {
            // The rebuilt first chunk is empty.
            let subscription = cluster.reader().subscribe(Cursor::default());
            assert!(subscription.and_then(|it| it.unwrap().read_next(1)).unwrap_err().is_damage());
            assert!(cluster.reader().resolve_comparison(&retry).unwrap_err().is_damage());
        }
    }
}

#[test]
fn retry_is_unavailable_while_its_index_is_missing_and_succeeds_afterwards() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(2);
    let retry = create_retry(&cluster);
    // Every later filter derives from those of the missing chunks.
    for _ in 0..12 {
        let objects = remove_objects(&archive, "/chunks/");
        archive.put_objects(&objects[objects.len() - 2..]).unwrap();
        cluster.reopen_node(NODE, Some(&archive));
        let result = cluster.reader().resolve_comparison(&retry);
        assert!(!matches!(result, Ok((_, Some(_)))), "{result:?}");
        cluster.publish_rounds(1);
        archive.put_objects(&objects).unwrap();
    }
    cluster.reopen_node(NODE, Some(&archive));
    let (receipts, refusal) = cluster.reader().resolve_comparison(&retry).unwrap();
    assert_eq!((receipts.last().map(|it| it.id), refusal), (Some(create_id(0, 3)), None));
}

#[test]
fn history_before_a_gap_is_served_up_to_the_gap() {
    let (mut cluster, archive) = create_cluster();
    cluster.publish_rounds(3);
    cluster.run_until_archived();
    let (expected, end) = (audit_messages(cluster.reader()).unwrap(), cluster.published.clone());
    cluster.reopen_node(NODE, None);
    cluster.archive_rounds(3);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.archive_rounds(3);

    let read_range = |cursor, until| {
        read_visible_ids(&mut cluster.reader().subscribe_until(cursor, until)?.unwrap())
    };
    assert_eq!(read_range(Cursor::default(), Some(&end)).unwrap(), expected);
    assert!(matches!(read_range(Cursor::default(), None), Err(StorageError::Deleted)));
    assert!(matches!(read_range(end.clone(), None), Err(StorageError::Deleted)));
}

#[test]
fn retry_gets_a_final_answer_once_the_loss_of_its_index_is_adopted() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(18);
    cluster.delete_history();
    let retry = create_retry(&cluster);
    remove_objects(&archive, "/chunks/000/000/00");
    for is_adopting in [true, false] {
        let settings = ArchiveSettings { is_adopting, ..ArchiveSettings::new(archive.clone()) };
        cluster.restart_with_archive(settings);
        cluster.run_step();
        assert!(cluster.reader().resolve_comparison(&retry).unwrap().1.is_some());
    }
}
