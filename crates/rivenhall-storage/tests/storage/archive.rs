//! G3: readers and peers use the archive for what the log has deleted, whatever the archive suffers.

mod copies;
mod epochs;
mod faults;
mod lost_indexes;
mod outages;
mod repairs;
mod tampering;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{
    ArchiveStatus, Comparison, Cursor, Height, MaintenanceRequest, NodeId, Position, Record,
    RefusalReason,
};
use rivenhall_storage::{
    ArchiveBackend, ArchiveOptions, Archiver, FileSystem, Maintainer, MemoryArchive,
    MemoryFileSystem, StorageError, StoreOptions, StoreReader, Subscription, update_checksums,
};

use crate::cluster::{
    COMMITTEE, Cluster, create_archive_context, create_committee_context, create_payload,
};
use crate::fixture::{
    FIRST_SEGMENT, HISTORY, HistoryStore, NODE, SEGMENT_HEADER_BYTES, SMALL_OPTIONS,
    audit_messages, create_id, format_node, get_record_bytes, list_files, read_file,
    read_from_cursor, read_visible_ids,
};
use crate::legacy::LegacyBatch;

pub(crate) const OPTIONS: StoreOptions =
    StoreOptions { replay_retention: Duration::ZERO, ..SMALL_OPTIONS };

/// Every node deletes what is stable at once, and node 0 has an archive.
pub(crate) fn create_cluster() -> (Cluster, MemoryArchive) {
    let (mut cluster, archive) = (Cluster::new(OPTIONS), MemoryArchive::default());
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until_ready();
    (cluster, archive)
}

/// Like [`create_cluster`], once it has delivered `batches`.
fn create_legacy_cluster(
    get_options: fn(NodeId) -> StoreOptions,
    batches: &[LegacyBatch],
) -> (Cluster, MemoryArchive) {
    let (mut cluster, archive) =
        (Cluster::with_legacy_batches(get_options, batches), MemoryArchive::default());
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until_delivered();
    cluster.run_until_ready();
    (cluster, archive)
}

/// Node 3 deletes nothing.
fn get_retaining_options(node: NodeId) -> StoreOptions {
    if node.0 == 3 { SMALL_OPTIONS } else { OPTIONS }
}

pub(crate) fn create_cluster_with_retaining_peer() -> Cluster {
    Cluster::with_options(get_retaining_options)
}

impl Cluster {
    pub(crate) fn reader(&self) -> &StoreReader {
        &self.nodes[0].reader
    }

    pub(crate) fn get_archive_status(&self, node_index: usize) -> ArchiveStatus {
        self.nodes[node_index]
            .replica
            .status_view()
            .get_status()
            .retention
            .archive
            .unwrap_or_default()
    }

    /// Adds traffic until no node's log has any of the messages so far.
    pub(crate) fn delete_history(&mut self) {
        let published = self.published.clone();
        self.publish_rounds(2);
        self.run_until(|it| {
            it.nodes.iter().all(|node| node.reader.get_floor_cursor().includes(&published))
        });
    }

    /// Leaves the archive and the disk as a release without MACs would. Node 0 must restart next.
    pub(crate) fn convert_to_legacy(&self, archive: &MemoryArchive) {
        archive.remove_authentication();
        for name in ["archive-layout", "archive-layout.copy"] {
            self.nodes[0].file_system.remove_file(name).unwrap();
        }
    }

    #[track_caller]
    pub(crate) fn assert_history_is_complete(&self) {
        let mut cursor = Cursor::default();
        for id in audit_messages(self.reader()).unwrap() {
            assert_eq!(id.sequence.0, cursor.get(id.sender).0 + 1);
            cursor.advance(id);
        }
        assert_eq!(cursor, self.published);
    }
}

pub(crate) fn list_keys(archive: &MemoryArchive, pattern: &str) -> Vec<String> {
    archive.list_keys().into_iter().filter(|key| key.contains(pattern)).collect()
}

#[test]
fn subscription_from_any_cursor_is_unchanged_by_deletion() {
    let (mut cluster, archive) = create_cluster();
    cluster.publish_rounds(3);
    let mut overtaken = cluster.reader().subscribe(Cursor::default()).unwrap().unwrap();
    let prefix = read_from_cursor(cluster.reader(), Cursor::default());
    cluster.delete_history();
    let ids = read_visible_ids(&mut overtaken).unwrap();
    assert!(ids.starts_with(&prefix));

    cluster.reopen_node(NODE, Some(&archive));
    cluster.assert_history_is_complete();
    assert_eq!(cluster.reader().get_earliest_cursor(), Cursor::default());
    for count in 0..ids.len() {
        assert_eq!(
            read_from_cursor(cluster.reader(), ids[..count].iter().copied().collect()),
            ids[count..]
        );
    }
}

#[test]
fn range_between_two_cursors_has_the_same_instructions_whichever_copy_came_first() {
    let batches = LegacyBatch::list_copies([1..=2, 3..=3]);
    let (mut cluster, _) = create_legacy_cluster(|_| OPTIONS, &batches);
    let positions = Vec::from_iter((0..64).map(|index| [index % 4, index / 4 % 4, index / 16]));
    let create_cursor = |position: [u64; 3]| {
        Cursor::from_iter((0..).zip(position).map(|(sender, sequence)| create_id(sender, sequence)))
    };
    let assert_ranges = |reader: &StoreReader| {
        for &start in &positions {
            for &end in &positions {
                let subscription =
                    reader.subscribe_until(create_cursor(start), Some(&create_cursor(end)));
                let ids = read_visible_ids(&mut subscription.unwrap().unwrap()).unwrap();
                let [shown, last] = [start, end].map(|it| it.into_iter().max().unwrap());
                let numbers = Vec::from_iter(ids.iter().map(|id| id.sequence.0));
                assert_eq!(numbers, Vec::from_iter(shown + 1..=last), "{start:?} to {end:?}");
            }
        }
    };
    assert_ranges(cluster.reader());
    let copies = cluster.published.clone();
    for number in 1..=8 {
        cluster.publish(NodeId(3), "padding", number..=number, |_| vec![0; 4 << 10]);
        cluster.run_until_delivered();
    }
    cluster.run_until(|it| it.reader().get_floor_cursor().includes(&copies));
    assert_ranges(cluster.reader());
}

/// Between two steps of maintenance, a delivery may be in the log although its batch is deleted.
#[test]
fn every_message_is_readable_at_each_step_of_a_deletion() {
    let (mut cluster, _) = create_cluster();
    for number in 1..=24 {
        cluster.publish(NODE, "orders", number..=number, |_| vec![0; 4 << 10]);
        for _ in 0..8 {
            cluster.run_step();
            audit_messages(cluster.reader()).unwrap();
        }
    }
    assert!(cluster.reader().get_floor_cursor().covers(create_id(0, 16)));
}

#[test]
fn old_retry_and_certificate_read_few_objects_of_a_long_archive() {
    let (mut cluster, archive) = create_cluster();
    cluster.publish(NODE, "producer-0", 1..=3, create_payload);
    cluster.run_until_delivered();
    let batches = cluster.reader().subscribe(Cursor::default()).unwrap().unwrap().read_next(1);
    let firm = cluster.committee.firm_name(NODE);
    let batch = &batches.unwrap()[0].batch;
    let fingerprints = batch.messages().map(|it| it.compute_fingerprint(firm)).collect();
    cluster.publish_rounds(150);
    cluster.delete_history();
    assert!(cluster.get_archive_status(0).chunk_count > 128);
    cluster.reopen_node(NODE, Some(&archive));

    let initial_count = archive.get_read_count();
    let producer = "producer-0".parse().unwrap();
    let mut comparison = Comparison { producer, first_number: 1, fingerprints, next_number: 4 };
    let (receipts, refusal) = cluster.reader().resolve_comparison(&comparison).unwrap();
    assert_eq!((receipts[2].id, refusal), (create_id(0, 3), None));
    assert!(cluster.reader().get_certificate(create_id(3, 200)).unwrap().is_some());
    let read_count = archive.get_read_count() - initial_count;
    assert!(read_count < 64, "{read_count} objects were read");

    comparison.fingerprints.reverse();
    let refusal = cluster.reader().resolve_comparison(&comparison).unwrap().1.unwrap();
    assert!(matches!(refusal.reason, RefusalReason::SequenceConflict { .. }));
}

#[test]
fn history_outlives_the_disk() {
    let (mut cluster, archive) = create_cluster();
    for _ in 0..3 {
        // Peers keep an open range, which has up to 16 batches.
        cluster.publish_rounds(16);
        cluster.delete_history();
        cluster.nodes[0].file_system = MemoryFileSystem::new();
        cluster.reopen_node(NODE, Some(&archive));
        cluster.publish_rounds(1);
        assert_ne!(cluster.reader().get_floor_cursor(), Cursor::default());
        cluster.assert_history_is_complete();
    }
}

#[test]
fn each_archived_instruction_is_shown_once_whichever_copies_the_cursor_covers() {
    let batches = LegacyBatch::list_copies((1..=4).map(|it| it..=it));
    let (mut cluster, _) = create_legacy_cluster(|_| OPTIONS, &batches);
    let copies = cluster.published.clone();
    for number in 1..=10 {
        cluster.publish(NodeId(3), "filler", number..=number, create_payload);
        cluster.run_until_delivered();
    }
    cluster.run_until(|it| it.reader().get_floor_cursor().includes(&copies));
    for combination in 0..5 * 5 * 5 {
        let covered = [combination % 5, combination / 5 % 5, combination / 25];
        let cursor = (0..).zip(covered).map(|(sender, number)| create_id(sender, number)).collect();
        let ids = read_from_cursor(cluster.reader(), cursor);
        let numbers = ids.iter().filter(|&&id| copies.covers(id)).map(|id| id.sequence.0);
        assert!(numbers.eq(covered.into_iter().max().unwrap() + 1..=4), "{covered:?}: {ids:?}");
    }
}

/// After a disk loss, the floor may cover an archived duplicate without its original.
#[test]
fn instruction_is_shown_once_if_the_archive_and_the_log_order_its_copies_differently() {
    let (mut cluster, archive) =
        create_legacy_cluster(|_| OPTIONS, &LegacyBatch::list_copies([1..=1]));
    cluster.run_idle_steps();
    let (mut records, first_id) = (cluster.nodes[1].groups.concat(), create_id(1, 1));

    // The new log has the peer's order, and its first segment ends with the first delivery.
    let position = records.iter().position(|(_, record)| matches!(record, Record::Delivery(_)));
    let later_records = records.split_off(position.unwrap() + 1);
    let segment_bytes =
        SEGMENT_HEADER_BYTES + records.iter().map(|(_, it)| get_record_bytes(it)).sum::<u64>();
    let options = StoreOptions { segment_bytes, ..OPTIONS };
    let (mut writer, reader) = cluster.create_store(NODE, options);
    let mut heights = Position::zeroed(4);
    heights[first_id.sender] = Height(1);
    let request = MaintenanceRequest {
        last_index: later_records[0].0,
        released: heights.clone(),
        stable: heights,
        ..MaintenanceRequest::default()
    };
    writer.commit(records).and_then(|()| writer.commit(later_records)).unwrap();
    Maintainer::new(&reader).unwrap().run_step(&request, 1).unwrap();
    assert_eq!(reader.get_floor_cursor(), Cursor::from_iter([first_id]));

    let context = create_committee_context(&cluster.committee, NODE);
    let _archiver = Archiver::new(&reader, Arc::new(archive), context, Default::default()).unwrap();
    assert_eq!(read_from_cursor(&reader, Cursor::default()), [create_id(0, 1)]);
}

#[test]
fn unreachable_archive_stops_only_deletion_and_reads_of_deleted_data() {
    let (mut cluster, archive) = create_cluster();
    cluster.publish_rounds(2);
    cluster.delete_history();
    let before_outage = cluster.published.clone();
    archive.fail_after_requests(0);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(5);
    cluster.run_until(|it| it.get_damage_status().scrub_pass_count > 1);
    assert!(cluster.get_archive_status(0).error.is_some());
    for node in &cluster.nodes {
        assert_eq!(read_from_cursor(&node.reader, before_outage.clone()).len(), 60);
    }
    assert!(matches!(audit_messages(cluster.reader()), Err(StorageError::Archive { .. })));

    archive.clear_faults();
    cluster.delete_history();
    cluster.assert_history_is_complete();
}

#[test]
fn failed_delayed_or_corrupted_write_at_any_request_loses_nothing() {
    let (mut cluster, archive) = create_cluster();
    for request_count in 0..16 {
        archive.fail_after_requests(request_count);
        cluster.publish_rounds(1);
        archive.clear_faults();
        // The delayed writes arrive before the next attempt, or after it.
        cluster.publish_rounds(request_count % 2);
        archive.apply_late_writes();
        archive.corrupt_after_writes(request_count);
        cluster.publish_rounds(2);
    }
    archive.clear_faults();
    cluster.delete_history();
    cluster.reopen_node(NODE, Some(&archive));
    cluster.assert_history_is_complete();
    assert!(list_keys(&archive, "/patches/").is_empty());
}

/// An old backup starts a new generation, whose parts can equal those of committed chunks.
#[test]
fn corrupted_upload_never_replaces_a_part_of_a_committed_chunk() {
    let archive = MemoryArchive::default();
    let upload_groups = |group_count| {
        let mut store = HistoryStore::open(format_node(NODE), SMALL_OPTIONS).unwrap();
        store.commit_groups(group_count).unwrap();
        let options = ArchiveOptions { part_bytes: 1, ..ArchiveOptions::default() };
        Archiver::new(
            &store.reader,
            Arc::new(archive.clone()),
            create_archive_context(NODE),
            options,
        )
        .unwrap()
        .run_step(Duration::ZERO)
    };
    upload_groups(HISTORY.len()).unwrap();
    let keys = list_keys(&archive, "/parts/");
    let keys = Vec::from_iter(keys.iter().map(String::as_str));
    let expected = archive.get_objects(&keys).unwrap();

    // The first two writes are the committee and the owner.
    archive.corrupt_after_writes(2);
    upload_groups(HISTORY.len() / 2).unwrap_err();
    assert!(archive.get_objects(&keys).unwrap() == expected, "a committed part has changed");
}

#[test]
fn scrub_restores_damaged_and_missing_objects_from_a_peer() {
    let (mut cluster, archive) = (create_cluster_with_retaining_peer(), MemoryArchive::default());
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(2);
    let (keys, published) = (list_keys(&archive, "/node-0/"), cluster.published.clone());
    cluster.publish_rounds(4);
    cluster.run_until(|it| it.reader().get_floor_cursor().includes(&published));
    for (key, index) in keys.iter().filter(|key| !key.ends_with(".copy")).zip(0..) {
        if index % 2 == 0 {
            archive.flip_bit(key, 1000 * index)
        } else {
            archive.remove_object(key)
        }
    }
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until(|it| {
        let status = it.get_damage_status();
        status.scrub_pass_count > 1 && status.damaged_count == 0
    });
    assert!(cluster.get_damage_status().repaired_count > 0);
    list_keys(&archive, ".copy").iter().for_each(|key| archive.remove_object(key));
    cluster.reopen_node(NODE, Some(&archive));
    cluster.assert_history_is_complete();
}

#[test]
fn batch_of_which_a_chunk_holds_only_the_header_is_read_from_its_patch_or_fetched_again() {
    let (mut cluster, archive) = (create_cluster_with_retaining_peer(), MemoryArchive::default());
    cluster.nodes[0].options = SMALL_OPTIONS;
    cluster.reopen_node(NODE, None);
    cluster.run_until_ready();
    // One quorum certifies batches 2 and 3, so the certificate of 2 has the header of 3.
    for (number, payload) in [(1, "acked at once"), (2, "intact"), (3, "damaged")] {
        cluster.publish(NODE, "producer-0", number..=number, |_| payload.into());
        cluster.now += Duration::from_millis(20);
        cluster.nodes[0].replica.advance(cluster.now);
    }
    cluster.run_until_delivered();
    cluster.publish_rounds(2);
    let node = &mut cluster.nodes[0];
    let mut records = node.groups.iter().flatten();
    assert!(records.any(|it| matches!(&it.1, Record::Quorum(quorum) if quorum.batches.len() > 1)));
    node.write_checkpoint();
    let content = read_file(&node.file_system, FIRST_SEGMENT);
    let offset = content.windows(7).position(|window| window == b"damaged").unwrap();
    node.file_system.flip_bit(FIRST_SEGMENT, 8 * offset as u64).unwrap();
    cluster.run_until(|it| it.get_damage_status().repaired_count > 0);
    cluster.nodes[0].options = OPTIONS;
    cluster.reopen_node(NODE, Some(&archive));
    // The batches of an open range outlive their segment.
    cluster.publish_rounds(20);
    cluster.run_until(|it| list_files(&it.nodes[0].file_system, ".patch").is_empty());
    cluster.assert_history_is_complete();

    let key = &list_keys(&archive, "/patches/0-3")[0];
    archive.remove_object(key);
    assert!(cluster.reader().get_certificate(create_id(0, 3)).unwrap_err().is_damage());
    assert!(audit_messages(cluster.reader()).unwrap_err().is_damage());
    cluster.run_until(|_| archive.list_keys().contains(key));
    cluster.assert_history_is_complete();
}

#[test]
fn part_with_a_damaged_size_prefix_is_reported_as_damage() {
    let (mut cluster, archive) = create_cluster();
    cluster.publish_rounds(2);
    cluster.delete_history();
    list_keys(&archive, "/parts/").iter().for_each(|key| archive.flip_bit(key, 31));
    cluster.reopen_node(NODE, Some(&archive));
    assert!(audit_messages(cluster.reader()).unwrap_err().is_damage());
}

/// Makes `text` invalid UTF-8 in every part, and keeps all hashes and checksums valid.
pub(crate) fn corrupt_text(archive: &MemoryArchive, text: &[u8]) {
    /// Adding it to a record leaves the record's checksum unchanged.
    const CRC32C_POLYNOMIAL: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];
    let read_object = |key: &str| archive.get_objects(&[key]).unwrap().remove(0).unwrap().to_vec();
    for key in list_keys(archive, "/parts/") {
        let mut part = lz4_flex::block::decompress_size_prepended(&read_object(&key)).unwrap();
        let Some(offset) = part.windows(text.len()).rposition(|it| it == text) else { continue };
        part[offset..].iter_mut().zip(CRC32C_POLYNOMIAL).for_each(|(byte, mask)| *byte ^= mask);
        let part = lz4_flex::block::compress_prepend_size(&part);
        let (old_hash, new_hash) = (blake3::hash(&read_object(&key)), blake3::hash(&part));
        let new_key = key.replace(&*old_hash.to_hex(), &new_hash.to_hex());
        archive.put_objects(&[(new_key, part.into())]).unwrap();
        for key in list_keys(archive, "/chunks/") {
            let mut index = read_object(&key);
            if let Some(offset) = index.windows(32).position(|it| it == old_hash.as_bytes()) {
                index[offset..][..32].copy_from_slice(new_hash.as_bytes());
                update_checksums(&mut index, key.as_bytes());
                archive.put_objects(&[(key, index.into())]).unwrap();
            }
        }
    }
}

#[test]
fn archived_batch_with_invalid_utf8_and_valid_checksums_is_an_error() {
    let (mut cluster, archive) = create_cluster();
    cluster.publish_rounds(2);
    cluster.delete_history();
    cluster.convert_to_legacy(&archive);
    corrupt_text(&archive, b"producer-0");
    cluster.reopen_node(NODE, Some(&archive));
    let mut subscription = cluster.reader().subscribe(Cursor::default()).unwrap().unwrap();
    let error = loop {
        let delivered = match subscription.read_next(1) {
            Ok(mut batches) => batches.pop().expect("the subscription ended without an error"),
            Err(error) => break error,
        };
        // A response with fingerprints makes this call, which requires a message that decodes.
        for (index, message) in delivered.visible_messages() {
            delivered.batch.get_fingerprint(index, &message, &COMMITTEE);
        }
    };
    assert!(error.to_string().contains("a message does not decode"), "{error}");
}

#[test]
fn chunk_that_cannot_be_rebuilt_is_an_error_only_for_its_own_messages() {
    let (mut cluster, archive) = create_cluster();
    cluster.publish_rounds(10);
    cluster.delete_history();
    let ids = audit_messages(cluster.reader()).unwrap();
    list_keys(&archive, "/000/000/005.").iter().for_each(|key| archive.remove_object(key));
    cluster.reopen_node(NODE, Some(&archive));
    assert!(audit_messages(cluster.reader()).unwrap_err().is_damage());
    let errors =
        Vec::from_iter(ids.iter().filter_map(|&id| cluster.reader().get_certificate(id).err()));
    assert!(errors.iter().all(StorageError::is_damage) && (1..=24).contains(&errors.len()));
}

#[test]
fn lost_indexes_are_rebuilt_from_a_peer_with_each_instruction_once() {
    const INSTRUCTION_COUNT: u64 = 12;
    for lost_numbers in [&[1][..], &[3], &[2, 3, 5]] {
        let mut batches = LegacyBatch::list_copies((1..=INSTRUCTION_COUNT).map(|it| it..=it));
        batches.iter_mut().for_each(|batch| batch.create_payload = |_| vec![7; 3000]);
        let (mut cluster, archive) = create_legacy_cluster(get_retaining_options, &batches);
        let copies = cluster.published.clone();
        for number in 1..=10 {
            cluster.publish(NodeId(3), "filler", number..=number, create_payload);
            cluster.run_until_delivered();
        }
        cluster.run_until(|it| it.reader().get_floor_cursor().includes(&copies));
        let expected_count = audit_messages(cluster.reader()).unwrap().len();
        // Each stops after another number of batches, in the order that is about to be lost.
        let subscriptions = Vec::from_iter((0..12).map(|batch_count| {
            let mut subscription = cluster.reader().subscribe(Cursor::default()).unwrap().unwrap();
            (0..batch_count).for_each(|_| drop(subscription.read_next(1).unwrap()));
            subscription
        }));
        let list_lost_keys = |number| list_keys(&archive, &format!("/000/000/{number:03}."));
        let keys = Vec::from_iter(lost_numbers.iter().flat_map(list_lost_keys));
        keys.iter().for_each(|key| archive.remove_object(key));
        cluster.run_until(|_| keys.iter().all(|key| archive.list_keys().contains(key)));

        let assert_each_once = |mut subscription: Subscription| {
            let covered = (0..3).map(|node| subscription.cursor().get(NodeId(node)).0).max();
            let ids = read_visible_ids(&mut subscription).unwrap();
            let numbers = ids.iter().filter(|&&id| copies.covers(id)).map(|id| id.sequence.0);
            assert!(numbers.eq(covered.unwrap() + 1..=INSTRUCTION_COUNT), "{covered:?}: {ids:?}");
        };
        subscriptions.into_iter().for_each(assert_each_once);
        cluster.reopen_node(NODE, Some(&archive));
        assert_eq!(audit_messages(cluster.reader()).unwrap().len(), expected_count);
        for sequence in 1..=INSTRUCTION_COUNT {
            let cursor = Cursor::from_iter([create_id(2, sequence)]);
            assert_each_once(cluster.reader().subscribe(cursor).unwrap().unwrap());
        }
    }
}

#[test]
fn archive_added_later_takes_everything_that_the_log_retains() {
    let (mut cluster, archive) =
        (Cluster::with_traffic(SMALL_OPTIONS, 4), MemoryArchive::default());
    archive.fail_after_requests(0);
    cluster.nodes.iter_mut().for_each(|node| node.options = OPTIONS);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(2);
    cluster.run_until(|it| it.get_damage_status().scrub_pass_count > 1);
    assert_eq!(cluster.reader().get_floor_cursor(), Cursor::default());
    archive.clear_faults();
    cluster.run_until(|it| it.reader().get_floor_cursor().covers(create_id(0, 12)));
    cluster.assert_history_is_complete();
}

#[test]
fn only_the_first_node_of_an_archive_owns_it() {
    let (mut cluster, archive) = create_cluster();
    cluster.reopen_node(NodeId(1), Some(&archive));
    cluster.reopen_node(NodeId(2), Some(&MemoryArchive::default()));
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(1);
    cluster.run_until(|it| (0..3).all(|node| it.get_archive_status(node).chunk_count > 0));
    assert_eq!(
        [0, 1, 2].map(|node| cluster.get_archive_status(node).is_owner),
        [true, false, true].map(Some)
    );
    let directories = BTreeSet::from_iter(
        archive.list_keys().iter().map(|key| key.split('/').nth(1).unwrap().to_owned()),
    );
    assert!(directories.iter().eq(["committee.toml", "node-0", "node-1", "owner"]));
}
