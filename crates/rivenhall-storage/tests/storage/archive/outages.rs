//! An archive that is absent or fails causes errors, but no loss and no wrong answer.

use bytes::Bytes;
use rivenhall_protocol::{CommitId, Cursor, Holder, NodeId, Settings};
use rivenhall_storage::{ArchiveBackend, MemoryArchive, MemoryFileSystem};

use super::faults::{
    Fault, FaultyArchive, check_answers, create_retry, list_retries, read_objects, remove_objects,
    start_faulty_archive,
};
use super::{OPTIONS, create_cluster, create_cluster_with_retaining_peer, list_keys};
use crate::cluster::{ArchiveSettings, Cluster, Node, create_payload};
use crate::fixture::{NODE, SMALL_OPTIONS, audit_messages, read_visible_ids};

/// Starts `fault` at each request of a restart, reads, uploads and a deletion in turn.
fn inject_at_each_request(fault: Fault) {
    const SEED: [u8; 32] = [7; 32];
    for first_request in 0_u64.. {
        let draw =
            blake3::keyed_hash(&SEED, &first_request.to_le_bytes()).as_bytes()[fault as usize];
        let requests = first_request..first_request + (1 << (draw % 8));
        println!("{fault:?} at requests {requests:?}");
        let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 1);
        let (prefix, retry) = (audit_messages(cluster.reader()).unwrap(), create_retry(&cluster));
        let indexes = read_objects(&archive.objects, "/chunks/");

        archive.schedule_fault(fault, requests);
        cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
        for _ in 0..2 {
            check_answers(cluster.reader(), &prefix, &retry);
            cluster.publish_rounds(1);
        }
        check_answers(cluster.reader(), &prefix, &retry);
        if archive.clear_fault() <= first_request {
            return assert!(first_request > 50, "the run has only {first_request} requests");
        }

        assert_eq!(check_answers(cluster.reader(), &prefix, &retry), 0);
        cluster.archive_rounds(0);
        assert_eq!(check_answers(cluster.reader(), &prefix, &retry), 0);
        cluster.assert_history_is_complete();
        for retry in list_retries(&cluster) {
            let (receipts, refusal) = cluster.reader().resolve_comparison(&retry).unwrap();
            assert_eq!((receipts.len(), refusal), (retry.fingerprints.len(), None));
        }
        assert!(
            read_objects(&archive.objects, "/chunks/").starts_with(&indexes),
            "an index has changed"
        );
    }
}

#[test]
fn not_found_at_any_request_changes_no_answer() {
    inject_at_each_request(Fault::NotFound);
}

#[test]
fn unmount_at_any_request_changes_no_answer() {
    inject_at_each_request(Fault::Unmounted);
}

#[test]
fn empty_listing_at_any_request_changes_no_answer() {
    inject_at_each_request(Fault::EmptyListing);
}

#[test]
fn timeout_at_any_request_changes_no_answer() {
    inject_at_each_request(Fault::Timeout);
}

#[test]
fn corrupted_body_at_any_request_changes_no_answer() {
    inject_at_each_request(Fault::CorruptedBody);
}

#[test]
fn fault_while_a_new_disk_opens_the_archive_hides_no_history() {
    for fault in [Fault::NotFound, Fault::EmptyListing, Fault::Timeout, Fault::CorruptedBody] {
        for first_request in 0..12 {
            println!("{fault:?} from request {first_request}");
            let (mut cluster, archive) = start_faulty_archive(Cluster::new(OPTIONS), 18);
            cluster.delete_history();
            let retry = create_retry(&cluster);
            cluster.nodes[0].file_system = MemoryFileSystem::new();
            archive.schedule_fault(fault, first_request..first_request + 3 + first_request % 3 * 4);
            cluster.restart_with_archive(ArchiveSettings::new(archive));
            cluster.archive_rounds(1);
            assert_eq!(check_answers(cluster.reader(), &[], &retry), 0);
            cluster.assert_history_is_complete();
        }
    }
}

#[test]
fn indexes_that_are_unreadable_at_a_start_do_not_count_as_deleted() {
    for is_disk_lost in [false, true] {
        let (mut cluster, archive) = start_faulty_archive(Cluster::new(OPTIONS), 18);
        cluster.delete_history();
        let retry = create_retry(&cluster);
        if is_disk_lost {
            cluster.nodes[0].file_system = MemoryFileSystem::new();
        }
        archive.start_fault(Fault::MissingIndexes);
        cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
        cluster.publish_rounds(1);
        assert_eq!(check_answers(cluster.reader(), &[], &retry), 3);
        archive.clear_fault();
        assert_eq!(check_answers(cluster.reader(), &[], &retry), 0);
        cluster.archive_rounds(1);
        cluster.assert_history_is_complete();
    }
}

#[test]
fn bare_mount_point_gets_no_object_and_the_log_is_kept() {
    for (is_restarted, is_legacy) in [(false, false), (true, false), (true, true)] {
        let (mut cluster, archive) = start_faulty_archive(Cluster::new(OPTIONS), 2);
        let (prefix, retry) = (audit_messages(cluster.reader()).unwrap(), create_retry(&cluster));
        let before_outage = cluster.published.clone();
        archive.start_fault(Fault::Unmounted);
        if is_legacy {
            cluster.convert_to_legacy(&archive.objects);
        }
        if is_restarted {
            cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
        }
        cluster.publish_rounds(5);
        cluster.run_idle_steps();
        assert!(before_outage.includes(&cluster.reader().get_floor_cursor()));
        assert!(cluster.get_archive_status(0).error.unwrap().contains("--adopt-archive"));
        assert_eq!(archive.mount_point.list_keys(), [""; 0]);
        check_answers(cluster.reader(), &prefix, &retry);

        archive.clear_fault();
        cluster.delete_history();
        assert_eq!(check_answers(cluster.reader(), &prefix, &retry), 0);
        cluster.assert_history_is_complete();
    }
}

#[test]
fn new_disk_does_not_take_a_bare_mount_point_for_its_archive() {
    let (mut cluster, archive) = start_faulty_archive(Cluster::new(OPTIONS), 18);
    cluster.delete_history();
    let retry = create_retry(&cluster);
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    archive.start_fault(Fault::Unmounted);
    for _ in 0..2 {
        cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
        cluster.publish_rounds(4);
        cluster.run_idle_steps();
        assert!(cluster.get_archive_status(0).error.unwrap().contains("--adopt-archive"));
        assert_eq!(check_answers(cluster.reader(), &[], &retry), 3);
    }
    archive.clear_fault();
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

#[test]
fn recovery_during_an_outage_does_not_make_a_bare_mount_point_the_archive() {
    let (mut cluster, _archive) = start_faulty_archive(Cluster::new(OPTIONS), 18);
    cluster.delete_history();
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    let (failing, mount_point) = (MemoryArchive::default(), MemoryArchive::default());
    failing.fail_after_requests(0);
    for archive in [failing, mount_point] {
        cluster.restart_with_archive(ArchiveSettings::new(archive));
        cluster.publish_rounds(4);
        cluster.run_idle_steps();
    }
    assert!(cluster.get_archive_status(0).error.unwrap().contains("--adopt-archive"));
}

#[test]
fn backup_with_deletions_does_not_take_a_bare_mount_point_for_its_archive() {
    for has_old_archive in [false, true] {
        let mut cluster = Cluster::new(OPTIONS);
        cluster.reopen_node(NODE, has_old_archive.then(MemoryArchive::default).as_ref());
        cluster.archive_rounds(4);
        let floor = cluster.reader().get_floor_cursor();
        let backup = cluster.nodes[0].file_system.copy_disk();
        cluster.restore_backup(backup);
        let mount_point = ArchiveSettings::new(MemoryArchive::default());
        cluster.restart_with_archive(ArchiveSettings { url: "new", ..mount_point });
        cluster.publish_rounds(4);
        cluster.run_idle_steps();
        assert!(cluster.get_archive_status(0).error.unwrap().contains("--adopt-archive"));
        assert_eq!(cluster.reader().get_floor_cursor(), floor);
    }
}

#[test]
fn g3_adoption_applies_if_the_peers_reveal_an_old_disk() {
    let (mut cluster, _) = create_cluster();
    cluster.archive_rounds(2);
    let backup = cluster.nodes[0].file_system.copy_disk();
    cluster.archive_rounds(18);
    cluster.delete_history();
    cluster.nodes[0].file_system = backup;
    let empty = MemoryArchive::default();
    for is_adopting in [true, false] {
        cluster.restart_with_archive(ArchiveSettings {
            is_adopting,
            ..ArchiveSettings::new(empty.clone())
        });
        cluster.run_until_ready();
        cluster.publish_rounds(4);
        cluster.run_idle_steps();
        assert_eq!(cluster.get_archive_status(0).error, None);
        cluster.run_until_archived();
    }
}

#[test]
fn g3_archive_that_is_mounted_after_deletions_must_reach_the_log() {
    let mut cluster =
        Cluster::with_options(|node| if node == NODE { OPTIONS } else { SMALL_OPTIONS });
    let archive = FaultyArchive::default();
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.archive_rounds(2);
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    archive.start_fault(Fault::Unmounted);
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.archive_rounds(4);
    archive.clear_fault();
    cluster.publish_rounds(1);
    cluster.run_idle_steps();
    assert!(cluster.get_archive_status(0).error.unwrap().contains("--adopt-archive"));
    assert_eq!(cluster.reader().get_earliest_cursor(), Cursor::default());
}

#[test]
fn g3_archive_that_is_added_after_a_snapshot_may_fail_at_its_first_start() {
    let (mut cluster, archive) = (Cluster::with_traffic(OPTIONS, 20), MemoryArchive::default());
    cluster.delete_history();
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    cluster.reopen_node(NODE, None);
    cluster.publish_rounds(1);
    archive.fail_after_requests(0);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(1);
    archive.clear_faults();
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until_archived();
}

#[test]
fn g3_rejoin_after_a_recovery_continues_the_archive() {
    let (mut cluster, archive) = (Cluster::new(OPTIONS), FaultyArchive::default());
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.archive_rounds(4);
    let (expected, end) = (audit_messages(cluster.reader()).unwrap(), cluster.published.clone());
    cluster.run_until_archived();

    cluster.isolate_node(NODE);
    let set_abandoned = |cluster: &mut Cluster, is_abandoned| {
        for peer in &mut cluster.nodes[1..] {
            peer.replica.set_abandoned(CommitId(0), &Holder::Node(NODE), is_abandoned).unwrap();
        }
    };
    set_abandoned(&mut cluster, true);
    for number in (end.get(NodeId(3)).0 + 1..).take(80) {
        cluster.publish(NodeId(3), "producer-3", number..=number, create_payload);
        cluster.run_until_delivered();
    }
    cluster.run_idle_steps();
    archive.start_fault(Fault::Unmounted);
    cluster.nodes[0] = Node::start_with_archive(
        cluster.nodes[0].file_system.clone(),
        &cluster.committee,
        NODE,
        OPTIONS,
        Settings { is_rejoining: true, ..Settings::default() },
        Some(ArchiveSettings::new(archive.clone())),
    );
    cluster.reconnect_node();
    set_abandoned(&mut cluster, false);
    cluster.publish_rounds(1);
    archive.clear_fault();
    cluster.run_until_archived();

    assert_ne!(cluster.reader().get_earliest_cursor(), Cursor::default());
    let subscription = cluster.reader().subscribe_until(Cursor::default(), Some(&end));
    assert_eq!(read_visible_ids(&mut subscription.unwrap().unwrap()).unwrap(), expected);
}

#[test]
fn unreadable_part_stops_no_upload_after_an_outage() {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), FaultyArchive::default());
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.publish_rounds(4);
    cluster.run_until_archived();
    archive.start_fault(Fault::Unmounted);
    cluster.run_until(|it| it.get_archive_status(0).heights.chain_count() == 0);
    let key = list_keys(&archive.objects, "/parts/").remove(0);
    archive.objects.put_objects(&[(key, Bytes::new())]).unwrap();
    archive.start_fault(Fault::UnreadableObject);
    cluster.publish_rounds(2);
    cluster.run_until(|it| {
        it.get_archive_status(0).heights == it.nodes[0].replica.durable_state().get_position()
    });
}

#[test]
fn filter_that_is_written_during_an_outage_hides_no_producer() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(18);
    cluster.delete_history();
    cluster.run_until_archived();
    let (retry, chunk_count) = (create_retry(&cluster), cluster.get_archive_status(0).chunk_count);
    let objects = remove_objects(&archive, "/chunks/");
    archive.put_objects(&objects[objects.len() - 2..]).unwrap();
    cluster.reopen_node(NODE, Some(&archive));
    // The filter of a power of two covers all chunks.
    while cluster.get_archive_status(0).chunk_count <= chunk_count.next_power_of_two() {
        cluster.publish_rounds(1);
    }
    archive.put_objects(&objects).unwrap();
    cluster.reopen_node(NODE, Some(&archive));
    assert_eq!(cluster.reader().find_receipts(&retry).unwrap().len(), 3);
}

#[test]
fn parts_that_return_are_readable_at_once_and_no_longer_count_as_damaged() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(20);
    let parts = remove_objects(&archive, "/parts/");
    cluster.reopen_node(NODE, Some(&archive));
    assert!(audit_messages(cluster.reader()).unwrap_err().is_damage());
    archive.put_objects(&parts).unwrap();
    cluster.assert_history_is_complete();
    cluster.run_idle_steps();
    cluster.run_until(|it| it.get_damage_status().damaged_count == 0);
}

#[test]
fn g3_older_generation_repairs_a_newer_one() {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), MemoryArchive::default());
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(3);
    cluster.run_until_archived();
    let (older_parts, end) = (read_objects(&archive, "/parts/"), cluster.published.clone());
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    for node in cluster.committee.node_ids() {
        cluster.nodes[node.index()].options = OPTIONS;
        cluster.reopen_node(node, (node == NODE).then_some(&archive));
        cluster.run_until_ready();
        cluster.run_idle_steps();
    }
    cluster.archive_rounds(18);
    cluster.delete_history();

    remove_objects(&archive, "/parts/");
    archive.put_objects(&older_parts).unwrap();
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until(|it| {
        let subscription = it.reader().subscribe_until(Cursor::default(), Some(&end));
        (subscription.and_then(|it| read_visible_ids(&mut it.unwrap())))
            .is_ok_and(|ids| ids.len() == 3 * 4 * 3)
    });
}

#[test]
fn restart_deletes_nothing_after_the_archive_was_found_missing() {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), FaultyArchive::default());
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.publish_rounds(4);
    cluster.run_until_archived();
    archive.start_fault(Fault::Unmounted);
    cluster.run_idle_steps();
    archive.start_fault(Fault::Timeout);
    cluster.nodes[0].options = OPTIONS;
    cluster.restart_with_archive(ArchiveSettings::new(archive));
    (0..3).for_each(|_| cluster.run_idle_steps());
    assert_eq!(cluster.reader().get_floor_cursor(), Cursor::default());
}

#[test]
fn unmount_before_the_first_chunk_starts_no_second_archive() {
    let (mut cluster, archive) = (Cluster::new(OPTIONS), FaultyArchive::default());
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.run_step();
    archive.start_fault(Fault::Unmounted);
    cluster.publish_rounds(4);
    assert_eq!(archive.mount_point.list_keys(), [""; 0]);
    archive.clear_fault();
    cluster.archive_rounds(0);
    cluster.assert_history_is_complete();
}
