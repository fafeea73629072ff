//! Damage and limits in one place hide nothing that is intact in another.

use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{
    Answer, ChunkId, CommitId, Comparison, Cursor, Holder, MaintenanceReport, MessageId, NodeId,
    Query, SnapshotPart,
};
use rivenhall_storage::{ArchiveBackend, ArchiveOptions, Archiver, FileSystem, MemoryArchive};

use super::faults::{Fault, create_retry, remove_objects, start_faulty_archive};
use super::{OPTIONS, create_cluster, list_keys};
use crate::cluster::{Cluster, create_archive_context};
use crate::fixture::{
    FIRST_SEGMENT, NODE, SMALL_OPTIONS, audit_messages, format_node, open_node, read_file,
    read_from_cursor,
};
use crate::snapshots::run_for;

/// Only node 0 retains its history. Also returns its messages.
fn create_last_holder(archive: Option<&MemoryArchive>) -> (Cluster, Vec<MessageId>) {
    let mut cluster =
        Cluster::with_options(|node| if node == NODE { SMALL_OPTIONS } else { OPTIONS });
    cluster.reopen_node(NODE, archive);
    // Peers keep an open range, which has up to 16 batches.
    cluster.publish_rounds(20);
    run_for(&mut cluster, 4);
    let ids = audit_messages(cluster.reader()).unwrap();
    (cluster, ids)
}

fn damage_first_batch(cluster: &mut Cluster) {
    let node = &mut cluster.nodes[0];
    node.write_checkpoint();
    let content = read_file(&node.file_system, FIRST_SEGMENT);
    let offset = content.windows(11).position(|window| window == b"instruction").unwrap();
    node.file_system.flip_bit(FIRST_SEGMENT, 8 * offset as u64).unwrap();
}

#[test]
fn damaged_log_batch_that_no_peer_has_is_patched_from_the_archive() {
    let archive = MemoryArchive::default();
    let (mut cluster, expected) = create_last_holder(Some(&archive));
    damage_first_batch(&mut cluster);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until(|it| it.get_damage_status().repaired_count > 0);
    archive.fail_after_requests(0);
    assert_eq!(audit_messages(cluster.reader()).unwrap(), expected);
}

#[test]
fn new_archive_passes_a_damaged_batch_that_no_peer_has() {
    let ((mut cluster, ids), archive) = (create_last_holder(None), MemoryArchive::default());
    damage_first_batch(&mut cluster);
    cluster.nodes[0].options = OPTIONS;
    cluster.reopen_node(NODE, Some(&archive));
    cluster.delete_history();

    let reader = cluster.reader();
    let is_damaged = |&id: &_| reader.get_certificate(id).is_err_and(|error| error.is_damage());
    let damaged = Cursor::from_iter(ids.iter().copied().filter(is_damaged));
    let intact = Vec::from_iter(ids.iter().copied().filter(|&id| !damaged.covers(id)));
    assert_eq!(ids.len() - intact.len(), 3);
    assert!(read_from_cursor(reader, damaged).starts_with(&intact));
}

#[test]
fn new_archive_is_the_holder_of_what_was_released_before_it() {
    let mut cluster = Cluster::with_traffic(SMALL_OPTIONS, 2);
    cluster.reopen_node(NODE, Some(&MemoryArchive::default()));
    let replica = &mut cluster.nodes[0].replica;
    let awaited = Some(replica.durable_state().released_heights().clone());
    let report =
        MaintenanceReport { awaited, archive: Some(Default::default()), ..Default::default() };
    replica.handle_maintenance(cluster.now, report);
    // The peers are holders too, because none has acked since the restart.
    let holders = replica.status_view().get_status().retention.holders;
    let peers = [1, 2, 3].map(NodeId).map(Holder::Node);
    assert_eq!(holders, [&[Holder::Archive], &peers[..]].concat());
}

#[test]
fn scrub_reads_a_new_chunk_in_the_next_interval_and_a_small_archive_in_a_few() {
    let (cluster, archive) = (Cluster::with_traffic(SMALL_OPTIONS, 50), MemoryArchive::default());
    let (_, mut writer, reader) = open_node(&format_node(NODE), NODE, SMALL_OPTIONS).unwrap();
    let options = ArchiveOptions { flush_interval: Duration::ZERO, ..ArchiveOptions::default() };
    let context = create_archive_context(NODE);
    let mut archiver = Archiver::new(&reader, Arc::new(archive.clone()), context, options).unwrap();
    let mut groups = cluster.nodes[0].groups.iter();
    let mut upload_chunk = |archiver: &mut Archiver, now| {
        let old_keys = list_keys(&archive, "/parts/");
        while !archiver.run_step(now).unwrap() {
            writer.commit(groups.next().unwrap().clone()).unwrap();
        }
        list_keys(&archive, "/parts/").into_iter().find(|key| !old_keys.contains(key)).unwrap()
    };
    let count_patches_after = |archiver: &mut Archiver, interval_index| {
        let now = options.scrub_interval * interval_index;
        (0..100).for_each(|_| assert!(!archiver.run_step(now).unwrap()));
        list_keys(&archive, "/patches/").len()
    };
    let keys = Vec::from_iter((0..48).map(|_| upload_chunk(&mut archiver, Duration::ZERO)));
    assert_eq!(count_patches_after(&mut archiver, 1), 0);
    archive.remove_object(&upload_chunk(&mut archiver, options.scrub_interval));
    archive.remove_object(&keys[1]);
    let patch_count = count_patches_after(&mut archiver, 2);
    assert!(0 < patch_count && patch_count < count_patches_after(&mut archiver, 3));
}

#[test]
fn retry_is_found_behind_more_than_512_filters_that_match() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(1);
    let retry = create_retry(&cluster);
    // Numbers 1 to 3 are in the first chunk, and each later one has a later number of the retry.
    let mut retry = Comparison { next_number: 1000, ..retry };
    retry.fingerprints.resize(999, Default::default());
    while cluster.get_archive_status(0).chunk_count < 530 {
        let number = cluster.published.get(NODE).0 + 1;
        cluster.publish(NODE, "producer-0", number..=number, |_| vec![0; 9 << 10]);
        cluster.run_until_delivered();
    }
    cluster.reopen_node(NODE, Some(&archive));
    assert_eq!(cluster.reader().find_receipts(&retry).unwrap().len(), 3);
}

#[test]
fn base_does_not_pass_a_consumers_backlog_while_its_chunks_are_missing() {
    for is_whole_archive in [true, false] {
        let (mut cluster, archive) = start_faulty_archive(Cluster::new(OPTIONS), 2);
        cluster.nodes[1].replica.declare_consumers(["ledger".parse().unwrap()].into());
        cluster.archive_rounds(18);
        let (cursor, position) =
            (cluster.published.clone(), cluster.nodes[0].replica.durable_state().get_position());
        cluster.archive_rounds(18);

        let mut indexes = Vec::new();
        if is_whole_archive {
            archive.start_fault(Fault::NotFound);
        } else {
            indexes = remove_objects(&archive.objects, "/chunks/000/000/01");
        }
        cluster.nodes[1]
            .replica
            .commit_cursor(CommitId(0), "ledger".parse().unwrap(), cursor)
            .unwrap();
        run_for(&mut cluster, if is_whole_archive { 10 } else { 2 });
        archive.clear_fault();
        archive.objects.put_objects(&indexes).unwrap();
        cluster.archive_rounds(2);

        let query = Query::Attest(ChunkId { position, part: SnapshotPart::Headers });
        assert!(matches!(cluster.reader().answer_query(query), Answer::Attest(Some(_))));
    }
}

#[test]
fn reader_of_damaged_batches_waits_only_for_an_archive_that_has_supplied_a_patch() {
    let archive = MemoryArchive::default();
    let (mut cluster, expected) = create_last_holder(Some(&archive));
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_step();
    cluster.nodes[0].file_system.remove_file(FIRST_SEGMENT).unwrap();
    assert!(audit_messages(&cluster.reader().to_local()).unwrap_err().is_damage());
    cluster.run_step();
    assert_eq!(audit_messages(cluster.reader()).unwrap(), expected);
}
