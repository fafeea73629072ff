//! S1: damaged batches and proofs are found, fetched again from peers and patched.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rivenhall_protocol::{DamageStatus, MaintenanceRequest, MessageId, Output, Record};
use rivenhall_storage::{FileSystem, Maintainer, MemoryArchive, StorageError, StoreOptions};

use crate::cluster::Cluster;
use crate::fixture::{
    FIRST_SEGMENT, NODE, SEGMENT_HEADER_BYTES, SMALL_OPTIONS, audit_messages, get_record_bytes,
    list_files, read_file,
};

/// The offset of the metadata length in a record's header.
const LENGTH_OFFSET: u64 = 16;

impl Cluster {
    pub(crate) fn get_damage_status(&self) -> DamageStatus {
        self.nodes[0].replica.status_view().get_status().retention.damage
    }

    fn take_maintenance_request(&mut self) -> Box<MaintenanceRequest> {
        self.now += Duration::from_secs(2);
        let node = &mut self.nodes[0];
        node.replica.advance(self.now);
        let request = std::iter::from_fn(|| node.replica.poll_output()).find_map(|output| {
            if let Output::Maintain(request) = output { Some(request) } else { None }
        });
        request.unwrap()
    }

    /// Nothing but the scrub reads the log meanwhile. Returns the number of repaired batches.
    fn run_until_scrubbed(&mut self) -> u64 {
        self.run_until(|cluster| {
            let status = cluster.get_damage_status();
            status.scrub_pass_count > 0 && status.damaged_count == 0
        });
        assert!(!self.nodes[0].replica.durable_state().is_recovering());
        self.get_damage_status().repaired_count
    }
}

/// Returns a cluster whose checkpoints cover the first segment, and the messages of node 0.
fn create_cluster() -> (Cluster, Vec<MessageId>) {
    let mut cluster = Cluster::with_traffic(SMALL_OPTIONS, 3);
    assert_eq!(cluster.run_until_scrubbed(), 0);
    // B12: otherwise the start appends a record.
    cluster.nodes[0].replica.start_drain();
    cluster.run_step();
    cluster.reopen_node(NODE, None);
    let node = &cluster.nodes[0];
    let state = node.replica.durable_state();
    Maintainer::new(&node.reader)
        .unwrap()
        .write_checkpoint(state.last_index(), &state.encode())
        .unwrap();
    let ids = audit_messages(&node.reader).unwrap();
    (cluster, ids)
}

#[test]
fn scrub_repairs_a_bit_flip_in_the_length_or_content_of_any_old_record() {
    let records = Cluster::with_traffic(SMALL_OPTIONS, 3).nodes.swap_remove(0).groups.concat();
    let segment_bytes =
        read_file(&create_cluster().0.nodes[0].file_system, FIRST_SEGMENT).len() as u64;
    let (mut start, mut repaired_ack_count) = (SEGMENT_HEADER_BYTES, 0);
    for (_, record) in records {
        let end = start + get_record_bytes(&record);
        for offset in [start + LENGTH_OFFSET, end - 1].into_iter().filter(|&it| it < segment_bytes)
        {
            let (mut cluster, expected) = create_cluster();
            cluster.nodes[0].file_system.flip_bit(FIRST_SEGMENT, 8 * offset).unwrap();
            cluster.reopen_node(NODE, None);
            let repaired_count = cluster.run_until_scrubbed();
            match record {
                Record::Batch(_) | Record::Quorum(_) => assert!(repaired_count > 0),
                Record::Ack(_) | Record::PeerAck(_) => repaired_ack_count += repaired_count,
                _ => assert_eq!(repaired_count, 0),
            }
            cluster.nodes[0].file_system.lose_power(|_| false);
            assert_eq!(audit_messages(&cluster.reopen_reader(NODE)).unwrap(), expected);
        }
        start = end;
    }
    assert!(repaired_ack_count > 0);
}

#[test]
fn reader_of_a_missing_segment_fails_until_peers_are_reachable() {
    let (mut cluster, expected) = create_cluster();
    cluster.nodes[0].file_system.remove_file(FIRST_SEGMENT).unwrap();
    cluster.reopen_node(NODE, None);
    cluster.isolate_node(NODE);
    cluster.run_until(|cluster| cluster.get_damage_status().scrub_pass_count > 1);
    assert!(audit_messages(&cluster.nodes[0].reader).unwrap_err().is_damage());
    let damaged_count = cluster.get_damage_status().damaged_count;

    cluster.reconnect_node();
    assert_eq!(cluster.run_until_scrubbed(), damaged_count);
    assert_eq!(audit_messages(&cluster.nodes[0].reader).unwrap(), expected);
}

#[test]
fn damaged_patch_is_fetched_again_and_patches_are_deleted_with_their_segment() {
    let (mut cluster, expected) = create_cluster();
    let file_system = cluster.nodes[0].file_system.clone();
    file_system.remove_file(FIRST_SEGMENT).unwrap();
    cluster.reopen_node(NODE, None);
    cluster.run_until_scrubbed();
    file_system.flip_bit(&list_files(&file_system, ".patch")[0], 800).unwrap();
    cluster.reopen_node(NODE, None);
    assert_eq!(cluster.run_until_scrubbed(), 1);
    assert_eq!(audit_messages(&cluster.nodes[0].reader).unwrap(), expected);

    cluster.nodes[0].options = StoreOptions { replay_retention: Duration::ZERO, ..SMALL_OPTIONS };
    cluster.reopen_node(NODE, None);
    // The batches of an open range outlive their segment.
    cluster.publish_rounds(16);
    cluster.run_until(|_| list_files(&file_system, ".patch").is_empty());
}

#[test]
fn damaged_own_batch_that_no_peer_has_stops_the_node_and_a_restart_recovers() {
    let mut cluster =
        Cluster::new(StoreOptions { batch_cache_bytes: 0, ..StoreOptions::default() });
    cluster.run_until_ready();
    cluster.publish(NODE, "payments", 1..=1, |_| b"unsent".to_vec());
    cluster.nodes[0].replica.advance(cluster.now);
    cluster.isolate_node(NODE);
    cluster.run_idle_steps();
    let node = &mut cluster.nodes[0];
    node.write_checkpoint();
    let content = read_file(&node.file_system, FIRST_SEGMENT);
    let offset = content.windows(6).position(|window| window == b"unsent").unwrap();
    node.file_system.flip_bit(FIRST_SEGMENT, 8 * offset as u64).unwrap();

    let request = cluster.take_maintenance_request();
    let result = Maintainer::new(&cluster.nodes[0].reader).unwrap().run_step(&request, 1);
    assert!(result.unwrap_err().is_damage());

    cluster.published = Default::default();
    cluster.reconnect_node();
    cluster.reopen_node(NODE, None);
    cluster.publish_rounds(1);
}

/// An archive that waits for this batch would otherwise keep the disk full.
#[test]
fn patch_is_read_from_memory_until_the_disk_has_capacity_for_it() {
    let (mut cluster, expected) = create_cluster();
    let file_system = cluster.nodes[0].file_system.clone();
    let content = read_file(&file_system, FIRST_SEGMENT);
    let offset = content.windows(11).position(|window| window == b"instruction").unwrap();
    file_system.flip_bit(FIRST_SEGMENT, 8 * offset as u64).unwrap();
    // An archive that fails keeps the node from deleting.
    let archive = MemoryArchive::default();
    archive.fail_after_requests(0);
    cluster.reopen_node(NODE, Some(&archive));
    // This is less than the reserve of maintenance.
    file_system.set_capacity_bytes(file_system.get_used_bytes() + 8000);
    assert!(audit_messages(&cluster.nodes[0].reader).unwrap_err().is_damage());
    cluster.run_until(|it| audit_messages(&it.nodes[0].reader).is_ok_and(|ids| ids == expected));
    assert_eq!(list_files(&file_system, ".patch"), [""; 0]);
    cluster.run_idle_steps();
    assert_eq!(cluster.get_damage_status().damaged_count, 1);

    file_system.set_capacity_bytes(u64::MAX);
    assert_eq!(cluster.run_until_scrubbed(), 1);
    assert_eq!(list_files(&file_system, ".patch").len(), 1);
}

#[test]
fn scrub_of_a_slow_disk_reads_one_delivery_per_step_and_completes_its_pass() {
    let mut cluster = Cluster::with_traffic(StoreOptions::default(), 10);
    cluster.run_idle_steps();
    let (mut request, node) = (cluster.take_maintenance_request(), &cluster.nodes[0]);
    let call_count = AtomicU64::new(0);
    let clock = move || Duration::from_secs(call_count.fetch_add(1, Ordering::Relaxed));
    let mut maintainer = Maintainer::new(&node.reader).unwrap().with_clock(clock);
    let step_count = (1..1000).find(|_| {
        request.now += Duration::from_secs(1);
        maintainer.run_step(&request, 1).unwrap().damage.scrub_pass_count > 0
    });
    let deliveries = node.groups.iter().flatten().filter(|it| matches!(it.1, Record::Delivery(_)));
    assert_eq!(step_count, Some(deliveries.count()));
}

#[test]
fn cancelled_reads_neither_reach_the_disk_nor_count_as_damage() {
    let options = StoreOptions { batch_cache_bytes: 0, ..StoreOptions::default() };
    let mut cluster = Cluster::with_traffic(options, 3);
    cluster.run_idle_steps();
    let (request, node) = (cluster.take_maintenance_request(), &cluster.nodes[0]);
    let mut maintainer = Maintainer::new(&node.reader).unwrap();
    node.reader.cancel_reads();
    let read_bytes = node.file_system.get_read_bytes();
    assert!(matches!(audit_messages(&node.reader), Err(StorageError::Cancelled)));
    assert_eq!(node.file_system.get_read_bytes(), read_bytes);
    assert_eq!(maintainer.run_step(&request, 1).unwrap().damage.damaged_count, 0);
}
