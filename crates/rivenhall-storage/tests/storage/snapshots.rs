//! D3 and G5 after deletion: legacy fingerprints outlive payloads, and a node continues from a snapshot.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{
    Answer, ChunkId, CommitId, Cursor, Height, Holder, MessageId, NodeId, Position, Query, Record,
    Settings, SnapshotPart, Warning,
};
use rivenhall_storage::{
    Archiver, FileSystem, MemoryArchive, MemoryFileSystem, StorageError, StoreOptions,
    prepare_store,
};

use crate::cluster::{Cluster, Node, create_committee_context, create_payload, format_file_system};
use crate::fixture::*;
use crate::legacy::LegacyBatch;

const SENDER: NodeId = NodeId(0);
const SIBLING: NodeId = NodeId(2);
const BROKER: NodeId = NodeId(3);

/// Stable segments are deleted at once.
pub(crate) const OPTIONS: StoreOptions =
    StoreOptions { replay_retention: Duration::ZERO, ..SMALL_OPTIONS };

pub(crate) fn run_for(cluster: &mut Cluster, seconds: usize) {
    (0..50 * seconds).for_each(|_| cluster.run_step());
}

/// Publishes each number in a batch of its own, and lets maintenance catch up.
pub(crate) fn publish_batches(cluster: &mut Cluster, numbers: RangeInclusive<u64>) {
    for number in numbers {
        cluster.publish(SENDER, "payments", number..=number, create_payload);
        cluster.run_until_delivered();
    }
    run_for(cluster, 4);
}

pub(crate) fn read_retained(cluster: &Cluster, node: NodeId) -> Vec<MessageId> {
    let reader = &cluster.nodes[node.index()].reader;
    read_from_cursor(reader, reader.get_earliest_cursor())
}

/// The first original and the length of each link that `node` has recorded since its start (D3).
fn list_originals(cluster: &Cluster, node: NodeId) -> Vec<(MessageId, u32)> {
    let records = cluster.nodes[node.index()].groups.iter().flatten();
    let runs = records.flat_map(|(_, record)| match record {
        Record::Delivery(delivery) => &delivery.duplicates[..],
        _ => &[],
    });
    runs.map(|run| (run.original, run.count)).collect()
}

/// `SIBLING` is cut off, with an unsent copy of numbers 1 and 2. Its peers have delivered the numbers
/// of `SENDER` up to `last_number`. No peer takes over its chain, which would drop that.
fn start_with_late_copy(get_options: fn(NodeId) -> StoreOptions, last_number: u64) -> Cluster {
    let copy = LegacyBatch { deliverers: Vec::new(), ..LegacyBatch::new(SIBLING.0, 1..=2) };
    let originals = (1..=last_number).map(|number| LegacyBatch {
        deliverers: vec![0, 1, 3],
        ..LegacyBatch::new(SENDER.0, number..=number)
    });
    let batches = Vec::from_iter(originals.chain([copy]));
    let mut cluster = Cluster::with_legacy_batches(get_options, &batches);
    cluster.isolate_node(SIBLING);
    cluster.is_dropping_probes = true;
    cluster
}

/// The others have abandoned `SIBLING` and deleted the originals. It deletes nothing itself.
fn create_cluster_with_late_copy() -> Cluster {
    let mut cluster =
        start_with_late_copy(|node| if node == SIBLING { SMALL_OPTIONS } else { OPTIONS }, 30);
    for index in [0, 1, 3] {
        cluster.nodes[index]
            .replica
            .set_abandoned(CommitId(0), &Holder::Node(SIBLING), true)
            .unwrap();
    }
    run_for(&mut cluster, 10);
    for index in [0, 1, 3] {
        let earliest = cluster.nodes[index].reader.get_earliest_cursor();
        assert!(earliest.covers(create_id(0, 20)), "node {index} starts at {earliest:?}");
    }
    cluster
}

fn assert_late_copy_is_linked(cluster: &mut Cluster) {
    cluster.reconnect_node();
    run_for(cluster, 10);
    for node in [0, 1, 3].map(NodeId) {
        assert_eq!(list_originals(cluster, node), [(create_id(0, 1), 2)], "node {node}");
    }
    cluster.is_dropping_probes = false;
    // S8: a restarted node publishes only after a probe.
    cluster.run_until(|it| it.nodes[SENDER.index()].replica.status_view().find_outage().is_none());
}

#[test]
fn g5_empty_disk_continues_its_producers_from_a_snapshot() {
    let mut cluster = Cluster::new(OPTIONS);
    publish_batches(&mut cluster, 1..=30);
    cluster.restart_node(SENDER, format_node(SENDER), Settings::default());
    run_for(&mut cluster, 10);
    let node = &cluster.nodes[SENDER.index()];
    assert_eq!(node.replica.status_view().find_outage(), None);
    assert!(matches!(node.reader.subscribe(Cursor::default()), Err(StorageError::Deleted)));

    publish_batches(&mut cluster, 31..=60);
    let [recovered, intact] =
        [0, 1].map(|index| cluster.nodes[index].replica.durable_state().to_snapshot());
    assert_eq!(recovered, intact);
}

#[test]
fn g5_snapshot_is_at_the_earliest_position_that_peers_hold() {
    let mut cluster =
        Cluster::new(StoreOptions { replay_retention: Duration::from_secs(60), ..OPTIONS });
    publish_batches(&mut cluster, 1..=30);
    run_for(&mut cluster, 60);
    publish_batches(&mut cluster, 31..=60);
    cluster.restart_node(BROKER, format_node(BROKER), Settings::default());
    cluster.run_until_delivered();
    let retained = read_retained(&cluster, BROKER);
    assert!(retained.ends_with(&Vec::from_iter((31..=60).map(|sequence| create_id(0, sequence)))));
    assert!(retained.len() < 40);
}

#[test]
fn g5_crash_during_the_installation_leaves_every_chain_skipped() {
    let mut cluster =
        Cluster::with_options(|node| if node == BROKER { SMALL_OPTIONS } else { OPTIONS });
    cluster.publish_rounds(20);
    publish_batches(&mut cluster, 1..=40);
    cluster.restart_node(BROKER, format_node(BROKER), Settings::default());
    cluster.run_until_delivered();
    let node = &cluster.nodes[BROKER.index()];
    let records: Group = node.groups.iter().flatten().cloned().collect();
    let is_skip = |(_, record): &(_, Record)| matches!(record, Record::Skip(_));
    let counts =
        records.iter().position(is_skip).unwrap()..=records.iter().rposition(is_skip).unwrap() + 1;
    let states = Vec::from_iter(counts.map(|count| {
        let file_system = format_node(BROKER);
        open_node(&file_system, BROKER, OPTIONS)
            .unwrap()
            .1
            .commit(records[..count].to_vec())
            .unwrap();
        write_file(&file_system, "base", &read_file(&node.file_system, "base"));
        open_node(&file_system, BROKER, OPTIONS).unwrap().0.encode()
    }));
    assert!(states.len() >= 4, "{} skips", states.len() - 1);
    assert!(states.iter().all(|state| *state == states[0]));
}

#[test]
fn g5_snapshot_carries_the_needed_digests() {
    let mut cluster = create_cluster_with_late_copy();
    let file_system = format_file_system(&cluster.committee, BROKER);
    cluster.restart_node(BROKER, file_system, Settings::default());
    run_for(&mut cluster, 10);
    assert_late_copy_is_linked(&mut cluster);
}

#[test]
fn g5_abandoned_node_skips_only_on_command_and_hides_its_copy_of_a_skipped_message() {
    let mut cluster = create_cluster_with_late_copy();
    // The peers' floors stay below the copy from now on.
    for index in [0, 1, 3] {
        let settings =
            Settings { consumers: ["ledger".parse().unwrap()].into(), ..Settings::default() };
        cluster.restart_node(
            NodeId(index),
            cluster.nodes[usize::from(index)].file_system.clone(),
            settings,
        );
    }
    assert_late_copy_is_linked(&mut cluster);
    let node = &cluster.nodes[SIBLING.index()];
    assert_eq!(node.replica.status_view().get_status().warnings, [Warning::RejoinNeeded]);
    let mut subscription = node.reader.subscribe(Cursor::default()).unwrap().unwrap();
    assert_eq!(read_visible_ids(&mut subscription).unwrap(), [create_id(2, 1), create_id(2, 2)]);

    let settings = Settings { is_rejoining: true, ..Settings::default() };
    cluster.restart_node(SIBLING, node.file_system.clone(), settings);
    publish_batches(&mut cluster, 31..=31);
    let (node, retained) = (&cluster.nodes[SIBLING.index()], read_retained(&cluster, SIBLING));
    assert!(!node.reader.get_earliest_cursor().covers(create_id(2, 1)));
    assert!(retained.iter().all(|id| id.sender == SENDER), "{retained:?}");
    assert_eq!(retained.last(), Some(&create_id(0, 31)));
    assert_eq!(node.replica.status_view().get_status().warnings, []);
}

/// Returns whether `SIBLING` skips to floors that cover its own delivered copy. The peers confirm
/// its release of every chain but that one.
fn skip_past_unconfirmed_release(settings: Settings) -> bool {
    let mut cluster = create_cluster_with_late_copy();
    cluster.restart_node(
        SIBLING,
        cluster.nodes[SIBLING.index()].file_system.clone(),
        settings.clone(),
    );
    assert_late_copy_is_linked(&mut cluster);
    cluster.isolate_node(SIBLING);
    publish_batches(&mut cluster, 31..=60);
    // A restored node signs no ack until it has caught up.
    let file_system = cluster.nodes[SIBLING.index()].file_system.clone();
    prepare_store(Arc::new(file_system.clone()), &cluster.committee, SIBLING, [9; 32], true)
        .unwrap();
    cluster.restart_node(SIBLING, file_system, settings);
    // After a restart, no peer can return an ack of `SIBLING`.
    for node in [0, 1, 3].map(NodeId) {
        assert!(cluster.nodes[node.index()].reader.get_earliest_cursor().covers(create_id(2, 2)));
        cluster.reopen_node(node, None);
    }
    cluster.falsify_offer = |_, offer| {
        offer.released.clone_from(&offer.floor);
        offer.released[SIBLING] = Height(0);
        offer.release_proof = None;
    };
    cluster.reconnect_node();
    run_for(&mut cluster, 15);
    let node = &cluster.nodes[SIBLING.index()];
    let has_skipped = node.reader.get_earliest_cursor().covers(create_id(0, 30));
    assert_eq!(
        node.replica.status_view().get_status().warnings.contains(&Warning::RejoinNeeded),
        !has_skipped
    );
    has_skipped
}

#[test]
fn g5_local_release_that_no_peer_knows_permits_a_skip() {
    assert!(skip_past_unconfirmed_release(Settings::default()));
}

#[test]
fn g5_delivery_that_a_consumer_has_not_committed_permits_no_skip() {
    let consumers = ["ledger".parse().unwrap()].into();
    assert!(!skip_past_unconfirmed_release(Settings { consumers, ..Settings::default() }));
}

#[test]
fn g5_snapshot_is_causally_closed_even_if_a_floor_is_not() {
    let mut cluster =
        Cluster::new(StoreOptions { replay_retention: Duration::from_secs(60), ..OPTIONS });
    cluster.publish_rounds(20);
    run_for(&mut cluster, 64);
    cluster.publish_rounds(10);
    run_for(&mut cluster, 4);
    cluster.falsify_offer = |sender, offer| {
        if sender == SIBLING {
            offer.floor[NodeId(0)] = Height(26);
        }
    };
    cluster.restart_node(BROKER, format_node(BROKER), Settings::default());
    cluster.run_until_delivered();
    let records = cluster.nodes[BROKER.index()].groups.iter().flatten();
    let skipped_heights = Position::from_iter(records.filter_map(|(_, record)| match record {
        Record::Skip(skip) => Some(skip.delivery.height),
        _ => None,
    }));
    assert_eq!((skipped_heights.chain_count(), skipped_heights[NodeId(0)]), (4, Height(26)));
    for (_, record) in cluster.nodes[0].groups.iter().flatten() {
        if let Record::Batch(batch) = record
            && batch.header().height <= skipped_heights[batch.header().sender]
        {
            let dependencies = &batch.header().dependencies;
            let is_closed = dependencies.is_within(&skipped_heights);
            assert!(is_closed, "{skipped_heights:?} does not include {dependencies:?}");
        }
    }
}

/// The lost disk archived the originals, and the next one only their copies before its snapshot.
#[test]
fn g3_concurrent_generations_serve_each_instruction_once() {
    let (mut cluster, archive) = (create_cluster_with_late_copy(), MemoryArchive::default());
    let (mut writer, reader) = cluster.create_store(SIBLING, SMALL_OPTIONS);
    for group in &cluster.nodes[1].groups {
        writer.commit(group.clone()).unwrap();
    }
    let mut archiver = Archiver::new(
        &reader,
        Arc::new(archive.clone()),
        create_committee_context(&cluster.committee, SIBLING),
        Default::default(),
    )
    .unwrap();
    while archiver.run_step(cluster.now).unwrap() {}

    // The peers' floors stay below the copy until the snapshot is installed.
    for index in [0, 1, 3] {
        cluster.nodes[index].replica.declare_consumers(["ledger".parse().unwrap()].into());
    }
    assert_late_copy_is_linked(&mut cluster);
    let settings = Settings { is_rejoining: true, ..Settings::default() };
    let file_system = cluster.nodes[SIBLING.index()].file_system.clone();
    cluster.isolate_node(SIBLING);
    cluster.nodes[SIBLING.index()] =
        Node::start(file_system, &cluster.committee, SIBLING, OPTIONS, settings, Some(&archive));
    cluster.reconnect_node();
    publish_batches(&mut cluster, 31..=31);
    cluster.nodes.iter_mut().for_each(|node| node.replica.declare_consumers([].into()));
    publish_batches(&mut cluster, 32..=70);

    let reader = &cluster.nodes[SIBLING.index()].reader;
    assert!(reader.get_floor_cursor().covers(create_id(0, 50)));
    // The newer generation is read first.
    let copies = (1..=2).map(|sequence| create_id(SIBLING.0, sequence));
    let expected = Vec::from_iter(copies.chain((3..=70).map(|sequence| create_id(0, sequence))));
    assert_eq!(read_from_cursor(reader, Cursor::default()), expected);
}

#[test]
fn d3_lost_outlines_are_fetched_from_peers() {
    let mut cluster = create_cluster_with_late_copy();
    let file_system = cluster.nodes[BROKER.index()].file_system.clone();
    let names = list_files(&file_system, ".outlines");
    write_file(&file_system, &names[0], &read_file(&file_system, &names[0])[..60]);
    cluster.restart_node(BROKER, file_system, Settings::default());
    assert_late_copy_is_linked(&mut cluster);
}

#[test]
fn d3_outline_files_are_deleted_after_the_cut() {
    let mut cluster = create_cluster_with_late_copy();
    let measure_outline_bytes = |cluster: &Cluster, index: usize| -> usize {
        let file_system = &cluster.nodes[index].file_system;
        list_files(file_system, ".outlines")
            .iter()
            .map(|name| read_file(file_system, name).len())
            .sum()
    };
    assert!(measure_outline_bytes(&cluster, 0) > 30 * 32);
    cluster.reconnect_node();
    cluster.is_dropping_probes = false;
    let settings = Settings { is_rejoining: true, ..Settings::default() };
    cluster.restart_node(SIBLING, cluster.nodes[SIBLING.index()].file_system.clone(), settings);
    // A lost base must not keep them either.
    let file_system = cluster.nodes[BROKER.index()].file_system.clone();
    cluster.run_until(|_| file_system.remove_file("base").is_ok());
    file_system.remove_file("base.copy").unwrap();
    run_for(&mut cluster, 10);
    for number in 1..=20 {
        cluster.publish(BROKER, "quotes", number..=number, create_payload);
        cluster.run_until_delivered();
    }
    run_for(&mut cluster, 4);
    for index in [0, 1, 3] {
        // The ranges of the siblings' last empty batches may remain.
        let size_bytes = measure_outline_bytes(&cluster, index);
        assert!(size_bytes < 100, "node {index} has {size_bytes} bytes of outlines");
    }
}

#[test]
fn d3_unreadable_outline_files_are_deleted_after_the_cut() {
    let mut cluster = create_cluster_with_late_copy();
    let file_system = cluster.nodes[0].file_system.clone();
    let names = list_files(&file_system, ".outlines");
    assert!(!names.is_empty());
    names.iter().for_each(|name| fail_all_reads(&file_system, name));
    let count_remaining = || names.iter().filter(|it| file_system.open_file(it).is_ok()).count();
    cluster.restart_node(NodeId(0), file_system.clone(), Settings::default());
    run_for(&mut cluster, 4);
    assert_eq!(count_remaining(), names.len());

    cluster.reconnect_node();
    cluster.is_dropping_probes = false;
    let settings = Settings { is_rejoining: true, ..Settings::default() };
    cluster.restart_node(SIBLING, cluster.nodes[SIBLING.index()].file_system.clone(), settings);
    run_for(&mut cluster, 10);
    for number in 1..=20 {
        cluster.publish(BROKER, "quotes", number..=number, create_payload);
        cluster.run_until_delivered();
    }
    run_for(&mut cluster, 4);
    assert_eq!(count_remaining(), 0);
}

#[test]
fn d3_archive_replaces_the_outline_files() {
    let mut cluster = start_with_late_copy(|_| OPTIONS, 60);
    let archives = [0, 1, 3].map(|node| (NodeId(node), MemoryArchive::default()));
    archives.iter().for_each(|(node, archive)| cluster.reopen_node(*node, Some(archive)));
    run_for(&mut cluster, 10);
    assert!(cluster.nodes[0].reader.get_floor_cursor().covers(create_id(0, 40)));
    assert_eq!(list_files(&cluster.nodes[0].file_system, ".outlines"), [""; 0]);
    assert_late_copy_is_linked(&mut cluster);
    publish_batches(&mut cluster, 61..=62);
    for number in 1..=20 {
        cluster.publish(BROKER, "quotes", number..=number, create_payload);
        cluster.run_until_delivered();
    }
    run_for(&mut cluster, 4);

    // The base has moved through the archive, so deriving the producers no longer needs that.
    cluster.restart_node(SENDER, cluster.nodes[0].file_system.clone(), Settings::default());
    let position = cluster.nodes[0].replica.durable_state().get_position();
    let chunk = ChunkId { position, part: SnapshotPart::Producers { offset: 0 } };
    let [derived, expected] = [SENDER, SIBLING].map(|node| {
        match cluster.nodes[node.index()].reader.answer_query(Query::Attest(chunk.clone())) {
            Answer::Attest(Some(attestation)) => attestation.digest,
            answer => panic!("node {node} answers {answer:?}"),
        }
    });
    assert_eq!(derived, expected);
}

#[test]
fn g5_disk_is_lost_while_every_peer_restarts() {
    let get_options = |node: NodeId| StoreOptions { segment_bytes: 4096 << node.0, ..OPTIONS };
    let mut cluster = Cluster::with_options(get_options);
    publish_batches(&mut cluster, 1..=30);
    cluster.restart_node(BROKER, format_node(BROKER), Settings::default());
    for node in [0, 1].map(NodeId) {
        cluster.restart_node(
            node,
            cluster.nodes[node.index()].file_system.clone(),
            Settings::default(),
        );
    }
    cluster.isolate_node(SIBLING);
    cluster.run_until_delivered();
}

#[test]
fn g5_outlines_beyond_the_disk_budget_are_not_stored() {
    let cluster = create_cluster_with_late_copy();
    let position = cluster.nodes[0].replica.durable_state().get_position();
    let mut after = position.clone();
    after[NodeId(0)] = Height(0);
    let query = Query::Attest(ChunkId { position, part: SnapshotPart::Outlines { after } });
    let Answer::Attest(Some(attestation)) = cluster.nodes[0].reader.answer_query(query) else {
        panic!("node 0 lacks needed outlines");
    };
    let query = Query::StoreOutlines(postcard::from_bytes(&attestation.body.unwrap()).unwrap());
    for (disk_budget_bytes, expected) in [(3 << 10, false), (64 << 10, true)] {
        let options = StoreOptions { disk_budget_bytes, ..OPTIONS };
        let answer = cluster.create_store(BROKER, options).1.answer_query(query.clone());
        assert!(matches!(answer, Answer::StoreOutlines { is_stored } if is_stored == expected));
    }
}

#[test]
fn g5_snapshot_releases_no_later_message_that_a_consumer_has_not_committed() {
    let mut cluster = create_cluster_with_late_copy();
    let settings =
        Settings { consumers: ["ledger".parse().unwrap()].into(), ..Settings::default() };
    let restart_node = |cluster: &mut Cluster, node: NodeId, is_rejoining| {
        let file_system = cluster.nodes[node.index()].file_system.clone();
        cluster.restart_node(node, file_system, Settings { is_rejoining, ..settings.clone() });
    };
    (0..4).for_each(|node| restart_node(&mut cluster, NodeId(node), false));
    assert_late_copy_is_linked(&mut cluster);
    restart_node(&mut cluster, SIBLING, true);
    publish_batches(&mut cluster, 31..=31);
    let node = &cluster.nodes[SIBLING.index()];
    let earliest = node.reader.get_earliest_cursor();
    assert!(earliest.covers(create_id(0, 20)) && !earliest.covers(create_id(2, 1)));
    assert_eq!(node.replica.durable_state().released_heights()[SIBLING], Height(0));
}

#[test]
fn g5_snapshot_that_a_consumer_has_already_passed_is_released_in_an_idle_cluster() {
    let mut cluster = Cluster::new(OPTIONS);
    publish_batches(&mut cluster, 1..=30);
    let position = cluster.nodes[0].replica.durable_state().get_position();
    // No delivery follows the snapshot, and without a quorum of replies no opening does.
    cluster.falsify_offer = |_, offer| offer.floor.clone_from(&offer.released);
    cluster.blocked_link = Some((SENDER, BROKER));
    cluster.nodes[BROKER.index()].file_system = MemoryFileSystem::new();
    cluster.reopen_node(BROKER, None);
    let replica = &mut cluster.nodes[BROKER.index()].replica;
    replica.declare_consumers(["ledger".parse().unwrap()].into());
    replica
        .commit_cursor(CommitId(0), "ledger".parse().unwrap(), cluster.published.clone())
        .unwrap();
    run_for(&mut cluster, 15);
    assert_eq!(cluster.nodes[BROKER.index()].replica.durable_state().released_heights(), &position);
}

#[test]
fn d3_fingerprints_of_a_damaged_batch_that_every_peer_has_deleted_are_fetched_as_outlines() {
    let mut cluster =
        start_with_late_copy(|node| if node < SIBLING { OPTIONS } else { SMALL_OPTIONS }, 60);
    for node in &mut cluster.nodes[..2] {
        node.replica.set_abandoned(CommitId(0), &Holder::Node(SIBLING), true).unwrap();
    }
    run_for(&mut cluster, 10);
    cluster.nodes[BROKER.index()].write_checkpoint();
    cluster.nodes[BROKER.index()].file_system.remove_file(FIRST_SEGMENT).unwrap();
    cluster.reopen_node(BROKER, None);
    assert_late_copy_is_linked(&mut cluster);
    let node = &cluster.nodes[BROKER.index()];
    assert!(node.reader.get_certificate(create_id(0, 1)).unwrap_err().is_damage());
}
