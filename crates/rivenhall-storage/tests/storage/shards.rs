//! G2: compaction while a member is absent, its return, and the loss of shards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{
    AddedNode, Answer, Change, ChunkId, CommitId, ConsumerName, Counter, Cursor, Digest, NodeId,
    Outgoing, PeerMessage, Position, Query, RangeId, RangeRequest, RangeResponse, Record, Shard,
    SnapshotPart, Warning,
};
use rivenhall_storage::{FileSystem, MemoryArchive, MemoryFileSystem, StoreOptions, prepare_store};

use crate::cluster::{Cluster, Node, create_committee, create_key};
use crate::fixture::{
    SMALL_OPTIONS, fail_all_reads, list_files, read_file, read_from_cursor, write_file,
};

const BUDGET_BYTES: u64 = 2 << 20;
const OPTIONS: StoreOptions = StoreOptions {
    disk_budget_bytes: BUDGET_BYTES,
    segment_bytes: u64::MAX,
    checkpoint_interval_bytes: BUDGET_BYTES,
    index_cache_bytes: 1 << 20,
    ..SMALL_OPTIONS
};
/// Small enough that the budget has space for the stable start of every range.
const RANGE_BYTES: usize = 16 << 10;
const HOLDER: NodeId = NodeId(5);
const ABSENT: NodeId = NodeId(9);

/// Ten nodes, so k is 3, after the budget has passed through while `ABSENT` was cut off. Chain 0
/// is busy, chain 1 closes one range and chain 2 none.
fn create_compacted_cluster(range_bytes: usize) -> Cluster {
    let cluster = run_without_member(range_bytes, &[]);
    assert!(list_shard_files(&cluster, HOLDER).len() > 2);
    cluster
}

fn run_without_member(range_bytes: usize, archives: &[(NodeId, MemoryArchive)]) -> Cluster {
    let mut cluster = Cluster::with_committee(create_committee(10, range_bytes), |_| OPTIONS);
    archives.iter().for_each(|(node, archive)| cluster.reopen_node(*node, Some(archive)));
    cluster.run_until_ready();
    // The first batch of these chains is stable, and the rest of its range is not.
    [1, 2].into_iter().for_each(|node| cluster.publish(NodeId(node), "p", 1..=1, |_| vec![1]));
    cluster.run_until_delivered();
    (0..5).for_each(|_| cluster.run_step());
    cluster.isolate_node(ABSENT);
    cluster.publish(NodeId(2), "p", 2..=2, |_| vec![2]);
    for number in 1..=64 {
        if number % 4 == 0 && number <= 28 {
            cluster.publish(NodeId(1), "p", number / 4 + 1..=number / 4 + 1, |_| vec![3]);
        }
        cluster.publish(NodeId(0), "p", number..=number, |it| vec![it as u8; 32 << 10]);
        cluster.run_until_delivered();
    }
    cluster
}

fn list_shard_files(cluster: &Cluster, node: NodeId) -> Vec<String> {
    let names = cluster.nodes[node.index()].file_system.list_files().unwrap();
    names.into_iter().filter(|name| name.ends_with(".shards")).collect()
}

/// The shards that `HOLDER` serves.
fn load_shards(cluster: &Cluster) -> Vec<Shard> {
    let load_shard = |id| {
        let request = Outgoing::Range(RangeRequest { id, is_shard_only: true });
        let frames = cluster.nodes[HOLDER.index()].reader.load_outgoing(request).unwrap();
        match PeerMessage::decode(frames[0].to_frame(), &cluster.committee).unwrap() {
            PeerMessage::RangeResponse(RangeResponse::Shard(shard, _)) => {
                Some(Shard::clone(&shard))
            }
            _ => None,
        }
    };
    let list_ids = |chain| (0..64).map(move |number| RangeId { chain: NodeId(chain), number });
    (0..3).flat_map(list_ids).filter_map(load_shard).collect()
}

/// The encoding of every batch that `node` has logged since its start, and whether it is an opening.
fn collect_batches(node: &Node) -> BTreeMap<Vec<u8>, bool> {
    let describe_batch = |(_, record): &(_, Record)| match record {
        Record::Batch(it) => Some((record.encode().to_frame().into(), it.header().is_opening())),
        _ => None,
    };
    node.groups.iter().flatten().filter_map(describe_batch).collect()
}

fn restart_node(cluster: &mut Cluster, node: NodeId, file_system: MemoryFileSystem) {
    file_system.lose_power(|_| false);
    prepare_store(Arc::new(file_system.clone()), &cluster.committee, node, [77; 32], false)
        .unwrap();
    cluster.nodes[node.index()] =
        Node::start(file_system, &cluster.committee, node, OPTIONS, Default::default(), None);
    cluster.nodes[node.index()].replica.handle_disconnected(ABSENT);
}

fn is_missing_shards(cluster: &Cluster) -> bool {
    cluster.nodes[HOLDER.index()].replica.status_view().get_status().retention.is_missing_shards
}

/// Waits until `HOLDER` has noticed its loss and made up for it.
fn assert_restored(cluster: &mut Cluster, expected: &[Shard]) {
    cluster.run_until(is_missing_shards);
    cluster.run_until(|cluster| !is_missing_shards(cluster));
    (0..150).for_each(|_| cluster.run_step());
    let actual = load_shards(cluster);
    assert!(expected.iter().all(|shard| actual.contains(shard)));
}

#[test]
fn absent_node_rebuilds_everything_after_a_power_loss_and_shards_are_then_deleted() {
    assert_absent_node_catches_up(create_compacted_cluster(RANGE_BYTES));
}

#[test]
fn absent_node_gets_the_rest_of_a_range_whose_stable_start_is_deleted() {
    assert_absent_node_catches_up(create_compacted_cluster(4 * RANGE_BYTES));
}

/// Chain 0 sends 16 batches of 32 KiB before the removal and 32 afterwards.
fn remove_nodes_without_member(removed_nodes: &[u16]) -> Cluster {
    let mut cluster = Cluster::with_committee(create_committee(10, RANGE_BYTES), |_| OPTIONS);
    cluster.run_until_ready();
    cluster.isolate_node(ABSENT);
    for number in 1..=48 {
        cluster.publish(NodeId(0), "p", number..=number, |it| vec![it as u8; 32 << 10]);
        (0..10).for_each(|_| cluster.run_step());
        if number == 16 {
            assert_eq!(list_shard_files(&cluster, HOLDER), [""; 0]);
            let removed_nodes = removed_nodes.iter().copied().map(NodeId).collect();
            cluster.apply_change(Change { removed_nodes, ..Change::default() });
        }
    }
    cluster
}

/// `k` falls from 3 to 2.
#[test]
fn m13_ranges_are_compacted_and_rebuilt_across_a_removal() {
    let mut cluster = remove_nodes_without_member(&[8]);
    cluster.run_until_delivered();
    let expected = collect_batches(&cluster.nodes[0]);
    cluster.reconnect_node();
    cluster.blocked_link = Some((NodeId(8), ABSENT));
    cluster.run_until_delivered();

    let returned = &cluster.nodes[ABSENT.index()];
    assert!(collect_batches(returned) == expected);
    assert!(returned.replica.status_view().counters().get(Counter::RangeRebuilt) > 16);
    cluster.run_until(|cluster| list_shard_files(cluster, HOLDER).is_empty());
}

/// The six other voters are a quorum of the next epoch, and not of the first.
#[test]
fn m13_range_stays_whole_once_too_few_of_its_voters_remain() {
    let cluster = remove_nodes_without_member(&[6, 7, 8]);
    let status = cluster.nodes[HOLDER.index()].replica.status_view().get_status();
    assert!(status.retention.disk.is_under_pressure());
    assert_eq!(list_shard_files(&cluster, HOLDER), [""; 0]);
}

/// The backlog arrives faster than it is compacted, and each shard exceeds the reserve of one segment.
#[test]
fn returning_node_compacts_its_backlog_while_another_member_is_absent() {
    let mut cluster = create_compacted_cluster(4 * RANGE_BYTES);
    let file_system = cluster.nodes[ABSENT.index()].file_system.clone();
    let options =
        StoreOptions { disk_budget_bytes: 3 * BUDGET_BYTES / 4, segment_bytes: 8 << 10, ..OPTIONS };
    cluster.nodes[ABSENT.index()] =
        Node::start(file_system, &cluster.committee, ABSENT, options, Default::default(), None);
    cluster.reconnect_node();
    // `ABSENT` never learns what this node has released.
    cluster.is_dropping_forwarded_releases = true;
    cluster.isolate_node(HOLDER);
    cluster.run_until_delivered();
    assert!(!list_shard_files(&cluster, ABSENT).is_empty());
}

fn assert_absent_node_catches_up(mut cluster: Cluster) {
    let expected = collect_batches(&cluster.nodes[0]);
    for node in (0..ABSENT.0).map(NodeId) {
        let file_system = cluster.nodes[node.index()].file_system.clone();
        restart_node(&mut cluster, node, file_system);
    }
    cluster.reconnect_node();
    cluster.run_until_delivered();

    let returned = &cluster.nodes[ABSENT.index()];
    // B12: an opening follows each power loss.
    let mut actual = collect_batches(returned);
    actual.retain(|frame, is_opening| !*is_opening || expected.contains_key(frame));
    assert!(actual == expected);
    assert!(returned.replica.status_view().counters().get(Counter::RangeRebuilt) > 10);
    cluster.run_until(|cluster| {
        cluster.committee.node_ids().all(|node| list_shard_files(cluster, node).is_empty())
    });
    assert!(cluster.nodes.iter().all(|it| it.file_system.get_peak_used_bytes() <= BUDGET_BYTES));
}

#[test]
fn damaged_truncated_or_removed_shard_file_is_found_and_rebuilt() {
    let mut cluster = create_compacted_cluster(RANGE_BYTES);
    let (expected, names) = (load_shards(&cluster), list_shard_files(&cluster, HOLDER));
    let file_system = cluster.nodes[HOLDER.index()].file_system.clone();
    // No peer reads the shard, so only the scrub can find this.
    file_system.flip_bit(&names[1], 8 * 5000).unwrap();
    assert_restored(&mut cluster, &expected);

    file_system.open_file(&names[2]).unwrap().truncate(10).unwrap();
    file_system.remove_file(&names[0]).unwrap();
    file_system.lose_power(|_| true);
    restart_node(&mut cluster, HOLDER, file_system);
    assert_restored(&mut cluster, &expected);
}

#[test]
fn damaged_table_of_a_shard_file_loses_no_shard() {
    let mut cluster = create_compacted_cluster(RANGE_BYTES);
    let expected = load_shards(&cluster);
    let file_system = cluster.nodes[HOLDER.index()].file_system.clone();
    for (name, byte_offset) in list_shard_files(&cluster, HOLDER).iter().zip((0..32).step_by(3)) {
        file_system.flip_bit(name, 8 * byte_offset).unwrap();
    }
    restart_node(&mut cluster, HOLDER, file_system);
    assert!(load_shards(&cluster) == expected);
}

#[test]
fn node_with_an_empty_disk_rebuilds_its_own_shards() {
    let mut cluster = create_compacted_cluster(RANGE_BYTES);
    let expected = load_shards(&cluster);
    restart_node(&mut cluster, HOLDER, MemoryFileSystem::new());
    cluster.run_until_delivered();
    // The newest of these ranges may now be whole in its log.
    cluster.run_until(|cluster| load_shards(cluster).starts_with(&expected[..10]));
}

#[test]
fn only_an_archives_owner_keeps_no_shard_and_it_repairs_objects_from_the_shards_of_others() {
    let (owner, archive) = (NodeId(4), MemoryArchive::default());
    let mut cluster =
        run_without_member(RANGE_BYTES, &[owner, HOLDER].map(|it| (it, archive.clone())));
    assert!(list_shard_files(&cluster, owner).is_empty());
    assert!(list_shard_files(&cluster, HOLDER).len() > 2);

    let read_messages = |it: &Cluster| read_from_cursor(&it.nodes[4].reader, Cursor::default());
    let expected = read_messages(&cluster);
    let parts = archive.list_keys().into_iter().filter(|key| key.contains("/parts/"));
    parts.for_each(|key| archive.remove_object(&key));
    cluster.run_until(|cluster| {
        let damage = cluster.nodes[4].replica.status_view().get_status().retention.damage;
        damage.scrub_pass_count > 2 && damage.damaged_count == 0
    });
    assert!(cluster.nodes[4].replica.status_view().counters().get(Counter::RangeRebuilt) > 0);
    assert_eq!(read_messages(&cluster), expected);
}

#[test]
fn absent_node_catches_up_from_archives_alone() {
    let archives = Vec::from_iter((0..9).map(|node| (NodeId(node), MemoryArchive::default())));
    let mut cluster = run_without_member(RANGE_BYTES, &archives);
    assert!(archives.iter().all(|(node, _)| list_shard_files(&cluster, *node).is_empty()));
    assert_ne!(cluster.nodes[0].reader.get_floor_cursor(), Cursor::default());
    cluster.reconnect_node();
    cluster.run_until_delivered();
    assert!(collect_batches(&cluster.nodes[ABSENT.index()]) == collect_batches(&cluster.nodes[0]));
}

#[test]
fn store_compacts_itself_into_a_lowered_budget() {
    // Its segments are far above the new size, and then it is far above the new budget.
    for (segment_bytes, batch_count) in [(BUDGET_BYTES / 2, 54), (BUDGET_BYTES / 32, 80)] {
        let large = StoreOptions { disk_budget_bytes: 1 << 30, segment_bytes, ..OPTIONS };
        let mut cluster = Cluster::with_committee(create_committee(10, RANGE_BYTES), |_| large);
        cluster.run_until_ready();
        cluster.isolate_node(ABSENT);
        for number in 1..=batch_count {
            cluster.publish(NodeId(0), "p", number..=number, |it| vec![it as u8; 28 << 10]);
            cluster.run_until_delivered();
        }
        let file_system = cluster.nodes[HOLDER.index()].file_system.clone();
        restart_node(&mut cluster, HOLDER, file_system.clone());
        cluster.run_until(|_| file_system.get_used_bytes() < BUDGET_BYTES * 7 / 8);
        cluster.publish(NodeId(1), "p", 1..=1, |_| vec![1]);
        cluster.run_until_delivered();
        cluster
            .run_until(|it| it.nodes[HOLDER.index()].replica.status_view().find_outage().is_none());
    }
}

#[test]
fn g1_shard_and_outline_files_outlast_a_start_that_cannot_read_them() {
    let mut cluster = create_compacted_cluster(RANGE_BYTES);
    let file_system = cluster.nodes[HOLDER.index()].file_system.clone();
    let names = [".shards", ".outlines"].map(|suffix| list_files(&file_system, suffix).remove(0));
    names.iter().for_each(|name| fail_all_reads(&file_system, name));
    restart_node(&mut cluster, HOLDER, file_system.clone());
    cluster.run_idle_steps();
    for name in &names {
        assert!(file_system.open_file(name).is_ok(), "{name} is removed");
    }
}

#[test]
fn g5_outline_files_of_an_earlier_epoch_are_read_after_a_node_is_added() {
    let mut cluster = create_compacted_cluster(RANGE_BYTES);
    let expected = attest_producers(&cluster.nodes[HOLDER.index()]).unwrap();
    let file_system = cluster.nodes[HOLDER.index()].file_system.clone();
    // The restart empties the cache of outline files.
    restart_node(&mut cluster, HOLDER, file_system.clone());
    let names = list_files(&file_system, ".outlines");
    assert!(!names.is_empty());

    let learner = AddedNode {
        id: NodeId(10),
        firm: "firm-0".into(),
        public_key: create_key(NodeId(10)).public_key(),
        region: String::new(),
        peer_address: String::new(),
    };
    let change = Change { learners: vec![learner], ..Change::default() };
    let holder = &cluster.nodes[HOLDER.index()];
    holder.reader.committee().advance_to(&Arc::new(cluster.committee.preview_change(&change)));
    assert_eq!(attest_producers(holder), Some(expected));
    assert_eq!(list_files(&file_system, ".outlines"), names);
}

#[test]
fn unreadable_shard_files_are_deleted_once_they_are_stable() {
    let mut cluster = create_compacted_cluster(RANGE_BYTES);
    let file_system = cluster.nodes[HOLDER.index()].file_system.clone();
    list_shard_files(&cluster, HOLDER).iter().for_each(|name| fail_all_reads(&file_system, name));
    restart_node(&mut cluster, HOLDER, file_system);
    cluster.run_idle_steps();
    cluster.reconnect_node();
    cluster.run_until_delivered();
    cluster.run_until(|cluster| list_shard_files(cluster, HOLDER).is_empty());
}

/// The digest of the producers at the delivered position of `node`, if it can attest them.
fn attest_producers(node: &Node) -> Option<Digest> {
    attest_producers_at(node, node.replica.durable_state().get_position())
}

pub(crate) fn attest_producers_at(node: &Node, position: Position) -> Option<Digest> {
    let chunk = ChunkId { position, part: SnapshotPart::Producers { offset: 0 } };
    match node.reader.answer_query(Query::Attest(chunk)) {
        Answer::Attest(attestation) => attestation.map(|it| it.digest),
        answer => panic!("expected an attestation, got {answer:?}"),
    }
}

fn is_missing_outlines(cluster: &Cluster) -> bool {
    let status = cluster.nodes[HOLDER.index()].replica.status_view().get_status();
    status.warnings.contains(&Warning::MissingOutlines)
}

fn flip_last_bit(file_system: &MemoryFileSystem, name: &str) {
    let mut content = read_file(file_system, name);
    *content.last_mut().unwrap() ^= 1;
    write_file(file_system, name, &content);
}

/// No reader needs the files, so only the scrub or a start can notice `inject_fault`.
fn assert_outline_files_are_restored(
    inject_fault: fn(&MemoryFileSystem, &str),
    is_restarted: bool,
) {
    let mut cluster = create_compacted_cluster(RANGE_BYTES);
    cluster.run_idle_steps();
    let file_system = cluster.nodes[HOLDER.index()].file_system.clone();
    let expected = attest_producers(&cluster.nodes[0]).unwrap();
    let shard_files = list_shard_files(&cluster, HOLDER);
    let names = list_files(&file_system, ".outlines");
    assert!(names.len() > 1);
    names.iter().for_each(|name| inject_fault(&file_system, name));
    if is_restarted {
        file_system.sync_directory().unwrap();
        restart_node(&mut cluster, HOLDER, file_system.clone());
    }
    cluster.run_until(is_missing_outlines);
    cluster.run_until(|cluster| !is_missing_outlines(cluster));
    // A start reuses the numbers of missing files.
    assert!(is_restarted || names.iter().all(|name| file_system.open_file(name).is_err()));
    cluster.run_idle_steps();
    assert_eq!(list_shard_files(&cluster, HOLDER), shard_files);
    // The restart empties the cache of outline files.
    restart_node(&mut cluster, HOLDER, file_system);
    assert_eq!(attest_producers(&cluster.nodes[HOLDER.index()]), Some(expected));
}

#[test]
fn s1_scrub_restores_damaged_outline_files() {
    assert_outline_files_are_restored(flip_last_bit, false);
}

#[test]
fn s1_scrub_restores_unreadable_outline_files() {
    assert_outline_files_are_restored(fail_all_reads, false);
}

#[test]
fn s1_start_restores_missing_outline_files() {
    assert_outline_files_are_restored(|it, name| it.remove_file(name).unwrap(), true);
}

#[test]
fn s1_outline_file_that_a_reader_deletes_is_restored() {
    let mut cluster = create_compacted_cluster(RANGE_BYTES);
    let file_system = cluster.nodes[HOLDER.index()].file_system.clone();
    restart_node(&mut cluster, HOLDER, file_system.clone());
    cluster.run_idle_steps();
    flip_last_bit(&file_system, &list_files(&file_system, ".outlines")[0]);
    assert_eq!(attest_producers(&cluster.nodes[HOLDER.index()]), None);
    cluster.run_until(is_missing_outlines);
    cluster.run_until(|cluster| !is_missing_outlines(cluster));
    let [expected, actual] = [0, HOLDER.index()].map(|it| attest_producers(&cluster.nodes[it]));
    assert_eq!(actual.unwrap(), expected.unwrap());
}

#[test]
fn s1_outline_file_stays_while_no_peer_can_replace_it() {
    let mut cluster = create_compacted_cluster(RANGE_BYTES);
    cluster.run_idle_steps();
    let file_system = cluster.nodes[HOLDER.index()].file_system.clone();
    let name = list_files(&file_system, ".outlines").remove(0);
    cluster.isolate_node(HOLDER);
    flip_last_bit(&file_system, &name);
    cluster.run_until(is_missing_outlines);
    cluster.run_idle_steps();
    // The fault was temporary.
    flip_last_bit(&file_system, &name);
    cluster.run_until(|cluster| !is_missing_outlines(cluster));
    assert!(attest_producers(&cluster.nodes[HOLDER.index()]).is_some());
}

#[test]
fn g5_node_without_its_archive_restores_outlines_with_its_shards() {
    let mut cluster = run_without_member(RANGE_BYTES, &[(HOLDER, MemoryArchive::default())]);
    let expected = attest_producers(&cluster.nodes[0]).unwrap();
    let file_system = cluster.nodes[HOLDER.index()].file_system.clone();
    restart_node(&mut cluster, HOLDER, file_system);
    assert_eq!(attest_producers(&cluster.nodes[HOLDER.index()]), None);
    cluster.run_until(is_missing_outlines);
    assert_restored(&mut cluster, &[]);
    assert!(!is_missing_outlines(&cluster));
    assert_eq!(attest_producers(&cluster.nodes[HOLDER.index()]), Some(expected));
}

/// `removed_archive_blocks_recovery`: the lagging member releases a part of what the node has no outlines of.
#[test]
fn g5_node_without_its_archive_downloads_a_base_at_the_stable_heights() {
    const LAGGING: NodeId = NodeId(3);
    let options = StoreOptions { replay_retention: Duration::ZERO, ..OPTIONS };
    let mut cluster = Cluster::with_committee(create_committee(10, RANGE_BYTES), |_| options);
    cluster.reopen_node(HOLDER, Some(&MemoryArchive::default()));
    let name: ConsumerName = "ledger".parse().unwrap();
    cluster.nodes[LAGGING.index()].replica.declare_consumers([name.clone()].into());
    cluster.run_until_ready();
    let mut cursors = Vec::new();
    for number in 1..=32 {
        cluster.publish(NodeId(0), "p", number..=number, |it| vec![it as u8; 32 << 10]);
        cluster.run_until_delivered();
        cursors.push(cluster.published.clone());
    }
    cluster.run_idle_steps();
    cluster.isolate_node(HOLDER);
    let replica = &mut cluster.nodes[LAGGING.index()].replica;
    replica.commit_cursor(CommitId(0), name, cursors[15].clone()).unwrap();
    (0..3).for_each(|_| cluster.run_idle_steps());
    cluster.reopen_node(HOLDER, None);
    cluster.reconnect_node();
    (0..10).for_each(|_| cluster.run_idle_steps());
    let position = cluster.nodes[LAGGING.index()].replica.durable_state().released_heights();
    assert_eq!(position[NodeId(0)].0, 16);
    let [expected, actual] =
        [0, HOLDER.index()].map(|it| attest_producers_at(&cluster.nodes[it], position.clone()));
    assert_eq!(actual, Some(expected.unwrap()));
    assert!(!is_missing_outlines(&cluster));
}
