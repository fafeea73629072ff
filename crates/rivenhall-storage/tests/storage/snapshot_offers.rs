//! G5: false and unstable floors, and the position of the snapshot that a node takes despite them.

use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{
    CommitId, Committee, Cursor, Height, Holder, Member, NodeId, Position, Progress, Settings,
    SnapshotOffer, Warning,
};
use rivenhall_storage::{FileSystem, MemoryArchive, MemoryFileSystem, StorageError, StoreOptions};

use crate::cluster::{COMMITTEE, Cluster, Node, create_key, create_payload};
use crate::fixture::{SMALL_OPTIONS, create_id, list_delivered_ids, list_files, read_visible_ids};
use crate::shards::attest_producers_at;
use crate::snapshots::{OPTIONS, publish_batches, read_retained, run_for};

const RECOVERING: NodeId = NodeId(1);
pub(crate) const ABSENT: NodeId = NodeId(2);
const LIAR: NodeId = NodeId(3);
pub(crate) const REPLAY_OPTIONS: StoreOptions =
    StoreOptions { replay_retention: Duration::from_secs(30), ..OPTIONS };

fn create_seven_nodes(options: StoreOptions) -> Cluster {
    let create_member = |node| Member {
        firm: format!("firm-{node}"),
        public_key: create_key(NodeId(node)).public_key(),
    };
    let committee =
        Committee::new((0..7).map(create_member).collect(), COMMITTEE.limits().to_owned());
    Cluster::with_committee(Arc::new(committee.unwrap()), |_| options)
}

fn raise_liar_floor(sender: NodeId, offer: &mut SnapshotOffer) {
    if sender == LIAR {
        (offer.floor, offer.stable) = (offer.released.clone(), offer.released.clone());
    }
}

fn is_missing_shards(cluster: &Cluster, node: NodeId) -> bool {
    cluster.nodes[node.index()]
        .replica
        .status_view()
        .get_status()
        .warnings
        .contains(&Warning::MissingShards)
}

pub(crate) fn abandon_absent_node(cluster: &mut Cluster) {
    for node in cluster.committee.node_ids().filter(|&node| node != ABSENT) {
        let replica = &mut cluster.nodes[node.index()].replica;
        replica.set_abandoned(CommitId(0), &Holder::Node(ABSENT), true).unwrap();
    }
}

fn replace_disk(cluster: &mut Cluster, node: NodeId) {
    cluster.nodes[node.index()].file_system = MemoryFileSystem::new();
    cluster.reopen_node(node, None);
    run_for(cluster, 15);
}

/// Messages 1 to 30 of node 0 become stable, and `ABSENT` misses 31 to 35.
fn publish_across_departure(cluster: &mut Cluster) {
    publish_batches(cluster, 1..=30);
    cluster.isolate_node(ABSENT);
    publish_batches(cluster, 31..=35);
}

/// Of each node's 90 messages, at most the first 60 are past the retention of `REPLAY_OPTIONS`.
fn publish_across_expiry(cluster: &mut Cluster) {
    cluster.publish_rounds(20);
    run_for(cluster, 35);
    cluster.publish_rounds(10);
    run_for(cluster, 2);
}

/// `LIAR` sends `ABSENT` nothing. It still acks for the others, whose recoveries need a quorum.
fn assert_absent_node_catches_up_without_liar(cluster: &mut Cluster) {
    cluster.reconnect_node();
    cluster.blocked_link = Some((LIAR, ABSENT));
    cluster.run_until_delivered();
}

#[test]
fn g5_every_message_outlives_a_false_floor_and_both_honest_holders_disks() {
    let mut cluster = Cluster::new(SMALL_OPTIONS);
    cluster.falsify_offer = raise_liar_floor;
    publish_across_departure(&mut cluster);
    let expected = Vec::from_iter((1..=35).map(|sequence| create_id(0, sequence)));
    for node in [0, 1].map(NodeId) {
        replace_disk(&mut cluster, node);
        let Node { reader, groups, .. } = &cluster.nodes[node.index()];
        assert_eq!(list_delivered_ids(groups.iter().flatten()), expected, "node {node}");
        assert_eq!(reader.get_earliest_cursor().entries().count(), 0, "node {node}");
    }
    // B9: node 0 is recovering and signs no ack, so only one peer has replied to node 1.
    assert_eq!(read_retained(&cluster, NodeId(0)), expected);
    assert_eq!(read_retained(&cluster, NodeId(1)), []);
    // The second report comes from `ABSENT`, which gets the messages only from the new disks.
    cluster.reconnect_node();
    cluster.blocked_link = Some((LIAR, ABSENT));
    run_for(&mut cluster, 15);
    for node in [0, 1].map(NodeId) {
        assert_eq!(read_retained(&cluster, node), expected, "node {node}");
    }
}

#[test]
fn g5_successive_snapshots_of_all_honest_holders_skip_only_stable_batches() {
    let mut cluster = create_seven_nodes(OPTIONS);
    cluster.falsify_offer = raise_liar_floor;
    publish_across_departure(&mut cluster);
    for node in [0, 1, 4, 5, 6].map(NodeId) {
        replace_disk(&mut cluster, node);
        let earliest = cluster.nodes[node.index()].reader.get_earliest_cursor();
        assert!(earliest.covers(create_id(0, 20)), "node {node} has taken no snapshot");
        cluster.reopen_node(node, None);
        run_for(&mut cluster, 2);
        assert!(!is_missing_shards(&cluster, node), "node {node}");
    }
    assert_absent_node_catches_up_without_liar(&mut cluster);
}

#[test]
fn g5_stable_snapshot_misses_no_shard_before_a_consumer_commits_or_after_a_restart() {
    let mut cluster = create_seven_nodes(OPTIONS);
    publish_across_departure(&mut cluster);
    let file_system = MemoryFileSystem::new();
    cluster.nodes[RECOVERING.index()].file_system = file_system.clone();
    cluster.reopen_node(RECOVERING, None);
    let settings =
        Settings { consumers: ["ledger".parse().unwrap()].into(), ..Settings::default() };
    for start_count in 1..=2 {
        cluster.restart_node(RECOVERING, file_system.clone(), settings.clone());
        run_for(&mut cluster, 15);
        let earliest = cluster.nodes[RECOVERING.index()].reader.get_earliest_cursor();
        assert!(earliest.covers(create_id(0, 20)), "the node has taken no snapshot");
        assert!(!is_missing_shards(&cluster, RECOVERING), "start {start_count}");
    }
}

#[test]
fn g5_node_that_skips_what_an_abandoned_member_lacks_counts_as_a_lost_disk() {
    let mut cluster = create_seven_nodes(OPTIONS);
    cluster.falsify_offer = |sender, offer| {
        if sender == LIAR {
            offer.released_by_all.clone_from(&offer.stable);
        }
    };
    cluster.isolate_node(ABSENT);
    abandon_absent_node(&mut cluster);
    publish_batches(&mut cluster, 1..=30);
    replace_disk(&mut cluster, RECOVERING);
    assert!(is_missing_shards(&cluster, RECOVERING));
}

#[test]
fn g5_node_waits_for_the_absent_node_if_only_an_unstable_position_can_be_attested() {
    let mut cluster = Cluster::new(OPTIONS);
    cluster.falsify_offer = raise_liar_floor;
    publish_across_departure(&mut cluster);
    replace_disk(&mut cluster, RECOVERING);
    let earliest = cluster.nodes[RECOVERING.index()].reader.get_earliest_cursor();
    assert!(!earliest.covers(create_id(0, 31)));
    assert_absent_node_catches_up_without_liar(&mut cluster);
}

#[test]
fn g5_honest_floor_after_a_lost_base_does_not_move_the_snapshot() {
    let mut cluster = create_seven_nodes(REPLAY_OPTIONS);
    publish_batches(&mut cluster, 1..=20);
    run_for(&mut cluster, 35);
    publish_batches(&mut cluster, 21..=30);
    cluster.isolate_node(ABSENT);
    publish_batches(&mut cluster, 31..=45);
    // At its next deletion, node 4 replaces the base with its checkpoint.
    cluster.nodes[4].write_checkpoint();
    cluster.nodes[4].file_system.remove_file("base").unwrap();
    run_for(&mut cluster, 35);
    replace_disk(&mut cluster, RECOVERING);
    assert!(read_retained(&cluster, RECOVERING).contains(&create_id(0, 31)));
}

#[test]
fn g5_floor_that_is_false_on_one_chain_does_not_shorten_the_replay_history() {
    let mut cluster = create_seven_nodes(REPLAY_OPTIONS);
    cluster.falsify_offer = |sender, offer| {
        if sender == LIAR {
            offer.floor.fill(Height(0));
            offer.floor[NodeId(0)] = offer.released[NodeId(0)];
        }
    };
    publish_across_expiry(&mut cluster);
    replace_disk(&mut cluster, RECOVERING);
    let earliest = cluster.nodes[RECOVERING.index()].reader.get_earliest_cursor();
    assert!(
        earliest.covers(create_id(0, 30)) && !earliest.covers(create_id(0, 80)),
        "{earliest:?}"
    );
}

#[test]
fn g5_node_recovers_although_no_two_peers_agree_on_what_is_stable() {
    let mut cluster = Cluster::new(REPLAY_OPTIONS);
    publish_across_expiry(&mut cluster);
    cluster.falsify_offer = |sender, offer| {
        offer.floor[sender] = offer.released[sender];
        offer.stable.clone_from(&offer.floor);
    };
    replace_disk(&mut cluster, RECOVERING);
    assert_eq!(cluster.nodes[RECOVERING.index()].reader.get_delivered_cursor(), cluster.published);
}

/// Only node 0 offers a floor above the start. The others have lost their shards instead.
#[test]
fn g5_node_takes_a_snapshot_once_lost_shards_have_stalled_its_catch_up() {
    let mut cluster = Cluster::new(OPTIONS);
    publish_batches(&mut cluster, 1..=30);
    cluster.falsify_offer = |sender, offer| {
        offer.is_missing_shards = sender != NodeId(0);
        offer.floor.clone_from(&offer.released);
        if offer.is_missing_shards {
            offer.floor.fill(Height(0));
        }
    };
    replace_disk(&mut cluster, RECOVERING);
    assert_ne!(cluster.nodes[RECOVERING.index()].reader.get_delivered_cursor(), cluster.published);
    cluster.run_until_delivered();
}

fn list_warnings(cluster: &Cluster, node: NodeId) -> Vec<Warning> {
    cluster.nodes[node.index()].replica.status_view().get_status().warnings
}

fn restart_with_rejoin(cluster: &mut Cluster, node: NodeId) {
    let settings = Settings { is_rejoining: true, ..Settings::default() };
    cluster.restart_node(node, cluster.nodes[node.index()].file_system.clone(), settings);
}

/// `LIAR` sends `node` nothing. Of the two other peers, only node 0 calls its floor stable.
fn leave_two_offers(cluster: &mut Cluster, node: NodeId) {
    cluster.blocked_link = Some((LIAR, node));
    cluster.falsify_offer = |sender, offer| {
        offer.floor[NodeId(0)] = Height(if sender == NodeId(0) { 30 } else { 29 });
        offer.stable.clone_from(&offer.floor);
    };
}

#[test]
fn g5_abandoned_node_rejoins_although_f_peers_are_silent() {
    let mut cluster = Cluster::new(OPTIONS);
    cluster.isolate_node(ABSENT);
    abandon_absent_node(&mut cluster);
    publish_batches(&mut cluster, 1..=30);
    cluster.reconnect_node();
    leave_two_offers(&mut cluster, ABSENT);
    cluster.run_until(|it| list_warnings(it, ABSENT).contains(&Warning::RejoinNeeded));
    restart_with_rejoin(&mut cluster, ABSENT);
    cluster.run_until_delivered();
    assert!(!list_warnings(&cluster, ABSENT).contains(&Warning::RejoinNeeded));
}

/// Publishes 10 batches a second until `condition` holds, and returns how long that took.
fn publish_until(cluster: &mut Cluster, condition: impl Fn(&Cluster) -> bool) -> Duration {
    let started_at = cluster.now;
    while !condition(cluster) {
        assert!(cluster.now < started_at + Duration::from_secs(120), "the condition stays false");
        let number = cluster.published.get(NodeId(0)).0 + 1;
        cluster.publish(NodeId(0), "payments", number..=number, create_payload);
        (0..5).for_each(|_| cluster.run_step());
    }
    cluster.now - started_at
}

#[test]
fn g5_node_whose_transfers_are_overtaken_asks_for_its_reinstatement_and_then_rejoins() {
    let mut cluster = Cluster::new(OPTIONS);
    cluster.isolate_node(ABSENT);
    abandon_absent_node(&mut cluster);
    publish_batches(&mut cluster, 1..=30);
    restart_with_rejoin(&mut cluster, ABSENT);
    cluster.reconnect_node();
    // A base follows its floor within a second, which a real transfer can exceed.
    cluster.may_attest =
        |node, position| position[NodeId(0)].0 >= node.reader.get_floor_cursor().get(NodeId(0)).0;
    let expected = [Warning::ReinstatementNeeded(ABSENT)];
    let duration = publish_until(&mut cluster, |it| list_warnings(it, ABSENT) == expected);
    assert!(duration >= Duration::from_secs(30), "{duration:?}");
    // The next transfer starts meanwhile, and would have a timeout of 64 s without a limit.
    let reinstate_at = cluster.now + Duration::from_secs(35);
    publish_until(&mut cluster, |it| it.now >= reinstate_at);
    assert_eq!(list_warnings(&cluster, ABSENT), expected);
    for index in [0, 1, 3] {
        set_abandoned(&mut cluster, index, ABSENT, false);
    }
    let published = cluster.published.clone();
    let duration = publish_until(&mut cluster, |it| {
        it.nodes[ABSENT.index()].reader.get_delivered_cursor().includes(&published)
    });
    assert!(duration < Duration::from_secs(35), "{duration:?}");
    assert!(!list_warnings(&cluster, ABSENT).contains(&expected[0]));
}

#[test]
fn g5_forwarded_release_of_a_silent_member_proves_a_floor_stable() {
    let mut cluster = Cluster::new(OPTIONS);
    publish_batches(&mut cluster, 1..=30);
    leave_two_offers(&mut cluster, RECOVERING);
    replace_disk(&mut cluster, RECOVERING);
    assert_eq!(cluster.nodes[RECOVERING.index()].reader.get_delivered_cursor(), cluster.published);
    assert!(!list_warnings(&cluster, RECOVERING).contains(&Warning::RejoinNeeded));
}

/// Three of five floors are beyond what `ABSENT` has, and `RECOVERING` must skip none of the rest.
fn recover_beside_unstable_floors(may_attest: fn(&Node, &Position) -> bool) -> Cluster {
    let mut cluster = create_seven_nodes(OPTIONS);
    publish_across_departure(&mut cluster);
    cluster.falsify_offer = |sender, offer| {
        if sender > LIAR {
            offer.floor.clone_from(&offer.released);
        }
    };
    cluster.may_attest = may_attest;
    replace_disk(&mut cluster, RECOVERING);
    restart_with_rejoin(&mut cluster, RECOVERING);
    run_for(&mut cluster, 65);
    assert!(
        !cluster.nodes[RECOVERING.index()].reader.get_earliest_cursor().covers(create_id(0, 31))
    );
    cluster
}

#[test]
fn g5_peers_with_unstable_floors_attest_a_stable_snapshot() {
    let cluster = recover_beside_unstable_floors(|_, _| true);
    assert_eq!(cluster.nodes[RECOVERING.index()].reader.get_delivered_cursor(), cluster.published);
}

/// Those three peers attest nothing below their floors, as if they had lost their base.
#[test]
fn g5_unstable_floors_permit_no_skip_until_the_absent_node_is_abandoned() {
    let mut cluster = recover_beside_unstable_floors(|node, position| {
        node.replica.durable_state().node() <= LIAR || position[NodeId(0)] >= Height(35)
    });
    assert_eq!(list_warnings(&cluster, RECOVERING), [Warning::SnapshotHeld(ABSENT)]);
    let replica = &mut cluster.nodes[RECOVERING.index()].replica;
    replica.set_abandoned(CommitId(0), &Holder::Node(ABSENT), true).unwrap();
    cluster.run_until_delivered();
}

#[test]
fn g5_rejoin_ends_once_the_node_is_current_even_if_a_peer_is_down() {
    let mut cluster = Cluster::new(OPTIONS);
    cluster.blocked_link = Some((LIAR, ABSENT));
    restart_with_rejoin(&mut cluster, ABSENT);
    publish_batches(&mut cluster, 1..=5);
    cluster.isolate_node(ABSENT);
    abandon_absent_node(&mut cluster);
    publish_batches(&mut cluster, 6..=40);
    cluster.reconnect_node();
    run_for(&mut cluster, 15);
    assert_eq!(list_warnings(&cluster, ABSENT), [Warning::RejoinNeeded]);
}

/// Every peer offers a floor beyond `ABSENT` and still has all batches, as with an archive.
#[test]
fn g5_rejoin_is_neither_requested_nor_applied_while_catch_up_progresses() {
    for is_rejoining in [false, true] {
        let mut cluster = Cluster::new(SMALL_OPTIONS);
        cluster.isolate_node(ABSENT);
        abandon_absent_node(&mut cluster);
        publish_batches(&mut cluster, 1..=30);
        cluster.falsify_offer = |_, offer| offer.floor.clone_from(&offer.stable);
        if is_rejoining {
            restart_with_rejoin(&mut cluster, ABSENT);
        }
        // The first batch takes 10 s to arrive.
        cluster.nodes[ABSENT.index()].replica.handle_disk_full(true);
        cluster.reconnect_node();
        run_for(&mut cluster, 10);
        assert!(
            !cluster.nodes[ABSENT.index()].reader.get_delivered_cursor().covers(create_id(0, 30))
        );
        assert_eq!(list_warnings(&cluster, ABSENT), []);
        cluster.nodes[ABSENT.index()].replica.handle_disk_full(false);
        cluster.run_until_delivered();
        assert_eq!(read_retained(&cluster, ABSENT).len(), 30);
    }
}

#[test]
fn g1_empty_disk_learns_without_a_snapshot_what_an_absent_node_has_released() {
    let mut cluster = create_seven_nodes(SMALL_OPTIONS);
    publish_batches(&mut cluster, 1..=30);
    cluster.isolate_node(ABSENT);
    replace_disk(&mut cluster, RECOVERING);
    let status = cluster.nodes[RECOVERING.index()].replica.status_view().get_status();
    assert_eq!(status.retention.shares.held_bytes.get("firm-0").copied().unwrap_or(0), 0);
}

#[test]
fn g1_lagging_node_learns_what_an_absent_node_has_released() {
    let mut cluster = create_seven_nodes(SMALL_OPTIONS);
    cluster.blocked_link = Some((ABSENT, RECOVERING));
    // Only the peers' offers can then name that release.
    cluster.is_dropping_forwarded_releases = true;
    publish_batches(&mut cluster, 1..=30);
    run_for(&mut cluster, 3);
    cluster.isolate_node(ABSENT);
    let get_held_bytes = |cluster: &Cluster| {
        let status = cluster.nodes[RECOVERING.index()].replica.status_view().get_status();
        status.retention.shares.held_bytes.get("firm-0").copied().unwrap_or(0)
    };
    assert_ne!(get_held_bytes(&cluster), 0);
    cluster.nodes[RECOVERING.index()].replica.handle_disk_full(true);
    cluster.publish(NodeId(0), "backlog", 1..=1, create_payload);
    run_for(&mut cluster, 10);
    assert_eq!(get_held_bytes(&cluster), 0);
}

#[test]
fn g5_log_before_a_snapshot_is_served_up_to_the_gap() {
    let mut cluster =
        Cluster::with_options(|node| if node == ABSENT { SMALL_OPTIONS } else { OPTIONS });
    publish_batches(&mut cluster, 1..=10);
    cluster.isolate_node(ABSENT);
    abandon_absent_node(&mut cluster);
    publish_batches(&mut cluster, 11..=40);
    restart_with_rejoin(&mut cluster, ABSENT);
    cluster.reconnect_node();
    cluster.run_until_delivered();
    let reader = &cluster.nodes[ABSENT.index()].reader;
    let create_cursor = |sequence| [create_id(0, sequence)].into_iter().collect();
    let bounded = reader.subscribe_until(create_cursor(2), Some(&create_cursor(10)));
    let expected = Vec::from_iter((3..=10).map(|sequence| create_id(0, sequence)));
    assert_eq!(read_visible_ids(&mut bounded.unwrap().unwrap()).unwrap(), expected);

    let mut unbounded = reader.subscribe(create_cursor(2)).unwrap().unwrap();
    assert_eq!(unbounded.read_next(usize::MAX).unwrap().len(), 8);
    assert!(matches!(unbounded.read_next(usize::MAX), Err(StorageError::Deleted)));
    for sequence in [10, 11] {
        assert!(matches!(reader.subscribe(create_cursor(sequence)), Err(StorageError::Deleted)));
    }
}

#[test]
fn g5_bounded_read_before_a_gap_passes_a_siblings_message_beyond_its_end() {
    let mut cluster =
        Cluster::with_options(|node| if node == ABSENT { SMALL_OPTIONS } else { OPTIONS });
    publish_batches(&mut cluster, 1..=2);
    cluster.publish(NodeId(1), "sibling", 1..=1, create_payload);
    cluster.run_until_delivered();
    publish_batches(&mut cluster, 3..=10);
    cluster.isolate_node(ABSENT);
    abandon_absent_node(&mut cluster);
    publish_batches(&mut cluster, 11..=40);
    restart_with_rejoin(&mut cluster, ABSENT);
    cluster.reconnect_node();
    cluster.run_until_delivered();
    let (reader, end) =
        (&cluster.nodes[ABSENT.index()].reader, [create_id(0, 5)].into_iter().collect());
    let mut bounded = reader.subscribe_until(Cursor::default(), Some(&end)).unwrap().unwrap();
    let expected = Vec::from_iter((1..=5).map(|sequence| create_id(0, sequence)));
    assert_eq!(read_visible_ids(&mut bounded).unwrap(), expected);
}

#[test]
fn d4_snapshot_of_an_idle_firm_blames_none_of_its_nodes() {
    let mut cluster = Cluster::new(OPTIONS);
    publish_batches(&mut cluster, 1..=30);
    cluster.falsify_offer = |_, offer| offer.floor.clone_from(&offer.released);
    for node in [3, 1].map(NodeId) {
        replace_disk(&mut cluster, node);
        assert_eq!(list_warnings(&cluster, node), [], "node {node}");
    }
}

/// Node 2 has once sent a message. Its chain ends in an empty batch, which node 0 need not answer.
#[test]
fn d4_snapshot_blames_no_sibling_in_a_firm_of_three() {
    let mut cluster = Cluster::new(OPTIONS);
    cluster.publish(NodeId(2), "other", 1..=1, create_payload);
    cluster.run_until_delivered();
    publish_batches(&mut cluster, 1..=30);
    cluster.falsify_offer = |_, offer| offer.floor.clone_from(&offer.released);
    replace_disk(&mut cluster, RECOVERING);
    assert_eq!(list_warnings(&cluster, RECOVERING), []);
}

/// Node 1 has once sent a message, and its chain ends in an empty batch.
#[test]
fn d4_rejoin_blames_no_sibling_in_a_firm_of_three() {
    let mut cluster = Cluster::new(OPTIONS);
    cluster.isolate_node(ABSENT);
    abandon_absent_node(&mut cluster);
    cluster.publish(NodeId(1), "other", 1..=1, create_payload);
    cluster.run_until_delivered();
    publish_batches(&mut cluster, 1..=30);
    cluster.falsify_offer = |_, offer| offer.floor.clone_from(&offer.stable);
    cluster.reconnect_node();
    restart_with_rejoin(&mut cluster, ABSENT);
    cluster.run_until_delivered();
    run_for(&mut cluster, 10);
    assert_eq!(list_warnings(&cluster, ABSENT), []);
}

/// Returns whether `RECOVERING` catches up after a disk loss during which every peer restarts.
fn recover_from_restarted_peers(falsify_offer: fn(NodeId, &mut SnapshotOffer)) -> bool {
    let mut cluster = Cluster::new(OPTIONS);
    cluster.falsify_offer = falsify_offer;
    publish_batches(&mut cluster, 1..=30);
    [0, 2, 3].into_iter().for_each(|node| cluster.reopen_node(NodeId(node), None));
    replace_disk(&mut cluster, RECOVERING);
    cluster.nodes[RECOVERING.index()].reader.get_delivered_cursor() == cluster.published
}

#[test]
fn g5_one_restarted_peer_proves_what_the_node_has_released() {
    assert!(recover_from_restarted_peers(|sender, offer| {
        if sender != NodeId(0) {
            offer.released.fill(Height(0));
            offer.release_proof = None;
        }
    }));
}

#[test]
fn g5_release_proof_with_altered_heights_allows_no_skip() {
    assert!(!recover_from_restarted_peers(|_, offer| {
        offer.released.fill(Height(0));
        let heights = offer.released.values().map(|_| Height(1000)).collect::<Position>();
        let progress = Progress::new(heights.clone(), heights);
        offer.release_proof.as_mut().unwrap().progress = progress.into();
    }));
}

fn set_abandoned(cluster: &mut Cluster, index: usize, node: NodeId, is_abandoned: bool) {
    let replica = &mut cluster.nodes[index].replica;
    replica.set_abandoned(CommitId(0), &Holder::Node(node), is_abandoned).unwrap();
}

fn count_outline_files(cluster: &Cluster) -> usize {
    list_files(&cluster.nodes[0].file_system, ".outlines").len()
}

/// `LIAR` is silent from message 31 on. Only node 0 has abandoned it, and has deleted most of 31 to 60.
fn abandon_liar_on_one_node(archive: Option<&MemoryArchive>) -> Cluster {
    let mut cluster = Cluster::new(OPTIONS);
    cluster.reopen_node(NodeId(0), archive);
    cluster.run_until_ready();
    publish_batches(&mut cluster, 1..=30);
    cluster.isolate_node(LIAR);
    set_abandoned(&mut cluster, 0, LIAR, true);
    publish_batches(&mut cluster, 31..=60);
    assert!(cluster.nodes[0].reader.get_floor_cursor().covers(create_id(0, 40)));
    cluster
}

/// `node` has taken a snapshot that skips nothing that `LIAR` may need.
fn assert_caught_up_from_stable_snapshot(cluster: &Cluster, node: NodeId) {
    let reader = &cluster.nodes[node.index()].reader;
    assert_eq!(reader.get_delivered_cursor(), cluster.published, "a liar blocks the snapshot");
    let delivered = list_delivered_ids(cluster.nodes[node.index()].groups.iter().flatten());
    assert!(!delivered.contains(&create_id(0, 11)) && delivered.contains(&create_id(0, 31)));
    assert!(!list_warnings(cluster, node).contains(&Warning::SnapshotHeld(LIAR)));
}

/// `liar_holds_snapshot`
#[test]
fn g5_empty_disk_takes_a_snapshot_although_only_one_peer_has_abandoned_a_silent_liar() {
    for is_reinstated in [false, true] {
        let mut cluster = abandon_liar_on_one_node(None);
        set_abandoned(&mut cluster, 0, LIAR, !is_reinstated);
        run_for(&mut cluster, 5);
        replace_disk(&mut cluster, RECOVERING);
        assert_caught_up_from_stable_snapshot(&cluster, RECOVERING);
    }
}

#[test]
fn g5_node_with_an_archive_attests_what_a_member_that_it_alone_has_abandoned_has_released() {
    let cluster = abandon_liar_on_one_node(Some(&MemoryArchive::default()));
    let position = cluster.nodes[LIAR.index()].replica.durable_state().released_heights();
    let [actual, expected] =
        [0, 1].map(|index| attest_producers_at(&cluster.nodes[index], position.clone()));
    assert_eq!(actual, Some(expected.unwrap()));
}

#[test]
fn g5_intact_disk_rejoins_although_only_one_peer_has_abandoned_a_silent_liar() {
    let mut cluster = Cluster::new(OPTIONS);
    cluster.isolate_node(ABSENT);
    abandon_absent_node(&mut cluster);
    publish_batches(&mut cluster, 1..=30);
    // `LIAR` keeps voting, and its consumer releases nothing more.
    let settings =
        Settings { consumers: ["ledger".parse().unwrap()].into(), ..Settings::default() };
    cluster.restart_node(LIAR, cluster.nodes[LIAR.index()].file_system.clone(), settings);
    set_abandoned(&mut cluster, 0, LIAR, true);
    publish_batches(&mut cluster, 31..=60);
    cluster.reconnect_node();
    cluster.isolate_node(LIAR);
    restart_with_rejoin(&mut cluster, ABSENT);
    run_for(&mut cluster, 15);
    assert_caught_up_from_stable_snapshot(&cluster, ABSENT);
}

#[test]
fn g5_outlines_of_deleted_batches_stay_until_a_quorum_has_abandoned_the_member() {
    let mut cluster = abandon_liar_on_one_node(None);
    set_abandoned(&mut cluster, 1, LIAR, true);
    run_for(&mut cluster, 10);
    assert_ne!(count_outline_files(&cluster), 0);
    set_abandoned(&mut cluster, 2, LIAR, true);
    cluster.run_until(|it| count_outline_files(it) == 0);
}

#[test]
fn g4_outlines_for_an_abandoned_member_never_fill_a_disk() {
    let small_options = StoreOptions { disk_budget_bytes: 128 << 10, ..OPTIONS };
    let mut cluster = Cluster::with_options(|it| if it.0 == 0 { small_options } else { OPTIONS });
    cluster.isolate_node(LIAR);
    set_abandoned(&mut cluster, 0, LIAR, true);
    publish_batches(&mut cluster, 1..=600);
}

#[test]
fn g5_lost_base_that_no_peer_attests_is_replaced_by_the_checkpoint() {
    let mut cluster = Cluster::new(OPTIONS);
    publish_batches(&mut cluster, 1..=30);
    cluster.may_attest = |_, _| false;
    let file_system = cluster.nodes[0].file_system.clone();
    for name in file_system.list_files().unwrap().iter().filter(|it| it.starts_with("base")) {
        file_system.remove_file(name).unwrap();
    }
    publish_batches(&mut cluster, 31..=60);
    assert_eq!(list_warnings(&cluster, NodeId(0)), [Warning::MissingOutlines]);
    run_for(&mut cluster, 30);
    publish_batches(&mut cluster, 61..=70);
    assert_eq!((list_warnings(&cluster, NodeId(0)), count_outline_files(&cluster)), (vec![], 0));
}
