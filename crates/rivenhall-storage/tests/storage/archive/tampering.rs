//! An object that was changed, with a valid checksum, is repaired or an error.

use bytes::Bytes;
use rivenhall_protocol::{Cursor, Delivery, DuplicateRun, LogIndex, NodeId, Record, Sequence};
use rivenhall_storage::{
    ArchiveBackend, MemoryArchive, MemoryFileSystem, StorageError, update_checksums,
};

use super::faults::{create_retry, read_objects, remove_objects, start_faulty_archive};
use super::{OPTIONS, create_cluster, create_cluster_with_retaining_peer};
use crate::cluster::{ArchiveSettings, Cluster, create_payload};
use crate::fixture::{NODE, SMALL_OPTIONS, audit_messages, create_id};

/// The size of an envelope's prefix.
const PREFIX_BYTES: usize = 24;

/// Replaces `old` in each object whose key contains `pattern`, and recomputes its checksum.
fn replace_bytes(archive: &MemoryArchive, pattern: &str, old: &[u8], new: &[u8]) {
    let objects =
        Vec::from_iter(read_objects(archive, pattern).into_iter().filter_map(|(key, content)| {
            let offset = content.windows(old.len()).position(|window| window == old)?;
            let mut content = [&content[..offset], new, &content[offset + old.len()..]].concat();
            let body_bytes = (content.len() - PREFIX_BYTES) as u64;
            content[16..PREFIX_BYTES].copy_from_slice(&body_bytes.to_le_bytes());
            update_checksums(&mut content, key.as_bytes());
            Some((key, Bytes::from(content)))
        }));
    assert!(!objects.is_empty(), "no object in {pattern} contains {old:?}");
    archive.put_objects(&objects).unwrap();
}

#[test]
fn index_with_an_altered_producer_is_an_error_for_a_retry() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(20);
    let retry = create_retry(&cluster);
    let hash = retry.producer.to_key().hash;
    replace_bytes(&archive, "/chunks/", &hash, &hash.map(|byte| !byte));
    cluster.reopen_node(NODE, Some(&archive));
    assert!(cluster.reader().resolve_comparison(&retry).unwrap_err().is_damage());
}

type Entries = Vec<(LogIndex, Delivery)>;

/// The first chunk holds an order, 1:1, and a later cancellation, 3:1. Returns their entries too.
fn archive_order_and_cancellation() -> (Cluster, MemoryArchive, Entries) {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), MemoryArchive::default());
    for (node, producer) in [(1, "~1:1-orders"), (3, "cancellations")] {
        cluster.publish(NodeId(node), producer, 1..=1, create_payload);
        cluster.run_until_delivered();
    }
    let entries =
        Vec::from_iter(cluster.nodes[0].groups.iter().flatten().filter_map(|it| match it {
            (index, Record::Delivery(delivery)) => Some((*index, delivery.clone())),
            _ => None,
        }));
    cluster.nodes[0].options = OPTIONS;
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until_ready();
    for number in 1..=8 {
        cluster.publish(NodeId(2), "padding", number..=number, |_| vec![0; 4 << 10]);
        cluster.run_until_delivered();
    }
    cluster.run_until(|it| it.reader().get_floor_cursor().covers(create_id(2, 4)));
    (cluster, archive, entries)
}

#[test]
fn altered_order_or_link_is_an_error_before_the_first_wrong_message() {
    let alterations: [fn(&mut Entries); 3] = [
        |entries| (entries[0].1, entries[1].1) = (entries[1].1.clone(), entries[0].1.clone()),
        |entries| {
            let run =
                DuplicateRun { first_sequence: Sequence(1), original: create_id(1, 1), count: 1 };
            entries[1].1.duplicates.push(run);
        },
        |entries| (entries[0].1.message_count, entries[0].1.producers) = (0, Vec::new()),
    ];
    for (alter, is_legacy) in alterations.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, archive, mut entries) = archive_order_and_cancellation();
        if is_legacy {
            cluster.convert_to_legacy(&archive);
        }
        let encode_entries = |it: &Entries| postcard::to_stdvec(&(&it[0], &it[1])).unwrap();
        let original = encode_entries(&entries);
        alter(&mut entries);
        replace_bytes(&archive, "/001.", &original, &encode_entries(&entries));
        cluster.reopen_node(NODE, Some(&archive));
        let result = cluster.reader().subscribe(Cursor::default()).and_then(|subscription| {
            let mut subscription = subscription.unwrap();
            assert_eq!(subscription.read_next(1)?[0].last_id(), create_id(1, 1));
            subscription.read_next(1)
        });
        assert!(result.unwrap_err().is_damage());
    }
}

#[test]
fn patch_with_an_invalid_signature_is_fetched_again() {
    let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 20);
    remove_objects(&archive.objects, "/parts/");
    cluster.reopen_node(NODE, Some(&archive.objects));
    cluster.run_until(|it| it.reader().get_certificate(create_id(1, 1)).is_ok());

    let certificate = cluster.reader().get_certificate(create_id(1, 1)).unwrap().unwrap();
    let signature = certificate.batch.acks[0].statement.signature.0;
    replace_bytes(&archive.objects, "/patches/1-", &signature, &[1; 64]);
    assert!(cluster.reader().get_certificate(create_id(1, 1)).unwrap_err().is_damage());
    cluster.run_until(|it| it.reader().get_certificate(create_id(1, 1)).is_ok());
}

#[test]
fn legacy_archive_gets_macs_and_then_accepts_no_index_without_one() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(20);
    cluster.convert_to_legacy(&archive);
    let legacy = read_objects(&archive, "/chunks/");
    cluster.reopen_node(NODE, Some(&archive));
    cluster.assert_history_is_complete();
    cluster.run_until(|_| read_objects(&archive, "/chunks/").iter().all(|it| !legacy.contains(it)));
    cluster.archive_rounds(1);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.assert_history_is_complete();

    archive.put_objects(&legacy[..2]).unwrap();
    for disk in [cluster.nodes[0].file_system.clone(), MemoryFileSystem::new()] {
        cluster.nodes[0].file_system = disk;
        cluster.reopen_node(NODE, Some(&archive));
        cluster.publish_rounds(1);
        assert!(audit_messages(cluster.reader()).unwrap_err().is_damage());
    }
}

#[test]
fn archive_without_macs_needs_the_word_of_the_disk_or_the_operator() {
    for (is_disk_lost, is_adopting) in [(true, false), (false, true), (true, true)] {
        let (mut cluster, archive) = create_cluster();
        cluster.archive_rounds(20);
        cluster.run_until_archived();
        archive.remove_authentication();
        let indexes = read_objects(&archive, "/chunks/");
        if is_disk_lost {
            cluster.nodes[0].file_system = MemoryFileSystem::new();
        }
        // A restart must not make the disk look like that of an earlier release.
        for _ in 0..2 {
            let settings = ArchiveSettings { is_adopting, ..ArchiveSettings::new(archive.clone()) };
            cluster.restart_with_archive(settings);
            cluster.publish_rounds(1);
            cluster.run_idle_steps();
            if is_disk_lost && is_adopting {
                cluster.assert_history_is_complete();
            } else {
                // An empty disk gets this short history from the peers' shards.
                match audit_messages(cluster.reader()) {
                    Ok(_) => assert_eq!(cluster.reader().get_floor_cursor(), Cursor::default()),
                    Err(error) => assert!(matches!(error, StorageError::WrongArchive { .. })),
                }
                assert!(cluster.get_archive_status(0).error.unwrap().contains("has no MAC"));
                assert_eq!(read_objects(&archive, "/chunks/"), indexes);
            }
        }
    }
}
