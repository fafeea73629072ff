//! R6: regional relays. Nodes 0 to 2 are in one region, and nodes 3 to 5 in another.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::harness::*;

const PUBLISH_INTERVAL: Duration = Duration::from_millis(50);
const STRIPED_BYTES: usize = 20_000;

/// A source and a destination.
type Link = (usize, usize);

#[derive(Debug, Default)]
struct Observations {
    /// One entry for each batch frame.
    batch_links: Vec<Link>,
    fetch_links: Vec<Link>,
}

impl Observations {
    fn list_cross_region_links(&self) -> BTreeSet<Link> {
        self.batch_links.iter().copied().filter(is_cross_region).collect()
    }
}

fn is_cross_region(&(source, destination): &Link) -> bool {
    source / 3 != destination / 3
}

fn create_settings() -> Settings {
    Settings { regions: (0..6).map(|node| (node / 3).to_string()).collect(), ..Settings::default() }
}

struct Load {
    cluster: Cluster,
    payload: String,
    message_count: u64,
}

impl Load {
    fn new(payload_bytes: usize) -> Self {
        let mut cluster = Cluster::with_settings(&Fixture::with_firms(6, 1), &create_settings());
        cluster.run_for(7 * SECOND);
        Self { cluster, payload: "x".repeat(payload_bytes), message_count: 0 }
    }

    fn with_region_sizes([first, second]: [u16; 2]) -> Self {
        let regions = (0..first + second).map(|node| (node < first).to_string()).collect();
        let settings = Settings { regions, ..Settings::default() };
        let mut cluster =
            Cluster::with_settings(&Fixture::with_firms(first + second, 1), &settings);
        cluster.run_for(7 * SECOND);
        Self { cluster, payload: "x".into(), message_count: 0 }
    }

    /// Node 0 sends `count` batches.
    fn publish_batches(
        &mut self,
        count: u64,
        is_dropped: impl Fn(Link, &PeerMessage) -> bool,
    ) -> Observations {
        let mut observations = Observations::default();
        for _ in 0..count {
            self.message_count += 1;
            let message = create_message("p", self.message_count, &self.payload);
            self.cluster.nodes[0].queue_messages(1, &[message], Cursor::default());
            self.cluster.nodes[0].advance_replica();
            self.cluster.run_with_network(PUBLISH_INTERVAL, |source, destination, message| {
                let link = (source, destination);
                match message {
                    _ if is_dropped(link, message) => return None,
                    PeerMessage::Batch(_) => observations.batch_links.push(link),
                    PeerMessage::Fetch(Fetch { kind: FetchKind::Batches, .. }) => {
                        observations.fetch_links.push(link)
                    }
                    _ => {}
                }
                Some(if is_cross_region(&link) { 10 * MILLISECOND } else { MILLISECOND })
            });
        }
        observations
    }

    fn assert_delivered_without_repair(&self, observations: &Observations, nodes: &[usize]) {
        let sequences = self.cluster.list_sequences(0);
        assert!(nodes.iter().all(|&node| sequences[node] == self.message_count), "{sequences:?}");
        assert!(!observations.fetch_links.iter().any(is_cross_region), "{observations:?}");
    }
}

#[test]
fn r6_small_batches_enter_a_region_once_at_the_rank_of_their_sender() {
    let mut load = Load::new(1);
    let observations = load.publish_batches(8, |_, _| false);
    load.assert_delivered_without_repair(&observations, &[0, 1, 2, 3, 4, 5]);
    assert_eq!((observations.batch_links.len(), &observations.fetch_links[..]), (8 * 5, &[][..]));
    assert_eq!(observations.list_cross_region_links(), [(0, 3)].into());
}

/// Node 0 sends a striped batch every 10 ms, in two regions of 6 nodes that are 100 ms apart. `get_delay`
/// applies within a region. Returns the neighbors that node 0 has sent each height to, and the number
/// of requests for batches across regions.
fn run_striped_load(
    prepare: impl FnOnce(&mut Cluster),
    get_delay: impl Fn(Link, &PeerMessage) -> Option<Duration>,
) -> (Vec<Vec<usize>>, usize) {
    let regions = (0..12).map(|node| (node / 6).to_string()).collect();
    let (batch_interval, ack_interval) = (Some(10 * MILLISECOND), Some(30 * MILLISECOND));
    let settings = Settings { regions, batch_interval, ack_interval, ..Settings::default() };
    let mut cluster = Cluster::with_settings(&Fixture::with_firms(12, 1), &settings);
    cluster.run_for(7 * SECOND);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        for peer in 0..12 {
            let round_trip_ms = if usize::from(peer / 6) == index / 6 { 2 } else { 200 };
            node.replica.handle_round_trip(NodeId(peer), round_trip_ms * MILLISECOND);
        }
    }
    prepare(&mut cluster);
    let payload = "x".repeat(STRIPED_BYTES);
    let (mut receivers, mut fetch_count) = (vec![Vec::new(); 101], 0);
    for number in 1..=100 {
        if number <= 40 {
            let message = create_message("p", number, &payload);
            cluster.nodes[0].queue_messages(1, &[message], Cursor::default());
            cluster.nodes[0].advance_replica();
        }
        cluster.run_with_network(10 * MILLISECOND, |source, destination, message| {
            let is_local = source / 6 == destination / 6;
            match message {
                PeerMessage::Batch(batch) if source == 0 && is_local => {
                    receivers[batch.header().height.0 as usize].push(destination);
                }
                PeerMessage::Fetch(Fetch { kind: FetchKind::Batches, .. }) if !is_local => {
                    fetch_count += 1;
                }
                _ => {}
            }
            if is_local { get_delay((source, destination), message) } else { Some(SECOND / 10) }
        });
    }
    assert_eq!(cluster.list_sequences(0)[6..], [40; 6]);
    (receivers, fetch_count)
}

#[test]
fn r6_batch_of_a_stalled_exit_is_pushed_to_the_next_before_another_region_requests_it() {
    let drop_input = |(_, destination), _: &PeerMessage| (destination != 2).then_some(MILLISECOND);
    let (receivers, fetch_count) = run_striped_load(|_| {}, drop_input);
    // Any further copy is a response to node 2.
    assert_eq!((&receivers[2][..2], receivers[10][0], fetch_count), (&[2, 3][..], 3, 0));
}

#[test]
fn r6_signer_whose_own_input_is_late_repeats_no_push() {
    let delay_input = |(_, destination), _: &PeerMessage| {
        Some(if destination == 0 { 100 * MILLISECOND } else { MILLISECOND })
    };
    let (receivers, _) = run_striped_load(|_| {}, delay_input);
    let is_own_exit = |height: usize| (height % 8).is_multiple_of(6);
    assert!((1..=40).all(|it| is_own_exit(it) || receivers[it].len() == 1), "{receivers:?}");
}

/// Node 3 would take the batches for the copies of its subscription, and not forward them.
#[test]
fn r6_subscriber_of_a_stripe_does_not_replace_its_exit() {
    let subscribe = |cluster: &mut Cluster| {
        let subscriptions = vec![(Feed { signer: NodeId(0), lane: Lane::Stripe(2) }, true)];
        let update = Box::new(LinkUpdate { subscriptions, ..LinkUpdate::default() });
        cluster.nodes[0].handle_frame(3, &PeerMessage::Link(update));
        cluster.nodes[0].replica.handle_disconnected(NodeId(2));
    };
    let (receivers, _) = run_striped_load(subscribe, |_, _| Some(MILLISECOND));
    assert_eq!(receivers[2][..2], [4, 3]);
}

#[test]
fn r6_large_batches_are_striped_over_all_ranks() {
    let mut load = Load::new(STRIPED_BYTES);
    let observations = load.publish_batches(8, |_, _| false);
    load.assert_delivered_without_repair(&observations, &[0, 1, 2, 3, 4, 5]);
    assert_eq!(observations.batch_links.len(), 8 * 5);
    // Only the sender's own region pulls, from the sender.
    assert!(observations.fetch_links.iter().all(|link| link.1 == 0), "{observations:?}");
    assert_eq!(observations.list_cross_region_links(), [(0, 3), (1, 4), (2, 5)].into());
}

#[test]
fn r6_silent_relay_is_skipped_until_it_has_caught_up() {
    for (silent_node, other_nodes) in [(1, [0, 2, 3, 4, 5]), (4, [0, 1, 2, 3, 5])] {
        let mut load = Load::new(STRIPED_BYTES);
        let is_dropped =
            |link: Link, _: &PeerMessage| link.0 == silent_node || link.1 == silent_node;
        // A path that fails again costs no more than the first time.
        for _ in 0..2 {
            // The subscriptions that have bridged the failure end only after 400 ms of duplicates.
            load.publish_batches(20, is_dropped);
            let during_repair = load.publish_batches(20, is_dropped);
            load.assert_delivered_without_repair(&during_repair, &other_nodes);
            let during_outage = load.publish_batches(8, is_dropped);
            load.assert_delivered_without_repair(&during_outage, &other_nodes);
            assert_eq!(during_outage.batch_links.len(), 8 * 4);

            load.publish_batches(100, |_, _| false);
            let after_outage = load.publish_batches(8, |_, _| false);
            assert_eq!(after_outage.list_cross_region_links(), [(0, 3), (1, 4), (2, 5)].into());
        }
    }
}

/// Node 3 acks only its own batch, which node 2 does not get. Node 0 needs the acks of node 2.
#[test]
fn r6_batch_that_a_lagging_peer_certifies_is_postponed_for_a_bounded_time() {
    let is_dropped = |(_, destination): Link, message: &PeerMessage| {
        matches!(message, PeerMessage::Batch(batch)
            if matches!((batch.header().sender.0, destination), (0, 3) | (3, 2)))
    };
    for is_repaired in [true, false] {
        let mut load = Load::with_region_sizes([2, 2]);
        load.publish_batches(16, is_dropped);
        load.cluster.nodes[3].submit_numbers(1, 1..=1, "a");
        load.publish_batches(4, is_dropped);
        assert_eq!(load.cluster.list_sequences(0), [20, 20, 20, 0]);
        assert_eq!(load.cluster.list_sequences(3), [0, 0, 0, 1]);

        let batch_count = if is_repaired { 8 } else { 12 };
        load.publish_batches(batch_count, |link, it| {
            is_dropped(link, it) && !(is_repaired && link.1 == 2)
        });
        assert_eq!(load.cluster.list_sequences(3)[..3], [1, 1, is_repaired.into()]);
    }
}

#[test]
fn r6_relay_that_omits_batches_delays_nothing_once_a_subscription_covers_it() {
    let mut load = Load::new(1);
    let is_dropped = |(source, _): Link, message: &PeerMessage| {
        source == 3 && matches!(message, PeerMessage::Batch(it) if it.header().height.0 % 2 == 0)
    };
    load.publish_batches(60, is_dropped);
    let mut is_still_source = false;
    for _ in 0..80 {
        let observations = load.publish_batches(1, is_dropped);
        load.assert_delivered_without_repair(&observations, &[4, 5]);
        is_still_source |= observations.batch_links.contains(&(3, 4));
    }
    assert!(is_still_source);
}

#[test]
fn r6_only_the_relay_fetches_a_gap_of_its_region_from_another_region() {
    let mut load = Load::new(1);
    load.publish_batches(1, |link, message| {
        link == (0, 3) && matches!(message, PeerMessage::Batch(_))
    });
    let observations = load.publish_batches(8, |_, _| false);
    let requesters =
        observations.fetch_links.iter().filter(|link| is_cross_region(link)).map(|link| link.0);
    assert_eq!(BTreeSet::from_iter(requesters), [3].into());
    assert_eq!(load.cluster.list_sequences(0), [9; 6]);
}

fn is_request(_: Link, message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Fetch(_) | PeerMessage::RangeRequest(_))
}

/// Node 3 misses `missed_count` batches, and cannot fetch them until `check_follower` has run.
fn assert_no_batches_while_behind(
    window_batches: usize,
    missed_count: u64,
    check_follower: impl Fn(&mut Load),
) {
    let fixture = Fixture::with_window(window_batches);
    let mut load = Load { cluster: Cluster::new(&fixture), payload: "a".into(), message_count: 0 };
    load.publish_batches(missed_count, |link, message| {
        is_request(link, message) || (link.1 == 3 && matches!(message, PeerMessage::Batch(_)))
    });
    assert_eq!(load.publish_batches(4, is_request).list_cross_region_links(), [].into());
    check_follower(&mut load);

    load.cluster.run_for(20 * SECOND);
    let observations = load.publish_batches(4, |_, _| false);
    load.assert_delivered_without_repair(&observations, &[3]);
}

#[test]
fn r6_node_requests_no_new_batches_while_it_is_far_behind_a_proven_height() {
    assert_no_batches_while_behind(2, 10, |_| ());
}

/// The reorder buffer has space for the 40 batches, so their 2 s of lag put node 3 behind.
#[test]
fn r6_node_that_is_behind_gets_acks_at_a_low_rate() {
    assert_no_batches_while_behind(32, 40, |load| {
        load.publish_batches(50, is_request);
        let ack_count = std::cell::Cell::new(0);
        load.publish_batches(20, |link, message| {
            ack_count.update(|it| {
                it + usize::from(
                    link.1 == 3
                        && matches!(message, PeerMessage::Ack(it) if it.signer() != NodeId(3)),
                )
            });
            is_request(link, message)
        });
        assert!((9..=13).contains(&ack_count.get()), "expected 3 to 4 acks per peer and second");
    });
}

#[test]
fn r6_congested_entry_is_skipped_unless_its_whole_region_is() {
    for (congested_peers, expected_entry) in [(3..3, 3), (3..4, 5), (3..6, 3)] {
        let node = &mut Node::with_settings(&Fixture::with_firms(6, 1), 0, create_settings());
        node.run_for(SECOND);
        node.queue_messages(1, &[create_message("p", 1, "a")], Cursor::default());
        for peer in congested_peers.map(NodeId) {
            let update = LinkUpdate { load: NodeLoad::Congested, ..LinkUpdate::default() };
            node.replica.handle_message(node.now, peer, PeerMessage::Link(Box::new(update)));
        }
        node.advance_replica();
        let peers =
            node.filter_sent(|peer, it| peer.filter(|_| matches!(it, PeerMessage::Batch(_))));
        assert_eq!(peers, [expected_entry, 1, 2]);
    }
}

fn take_sent_batches(node: &mut Node) -> Vec<(Height, u32)> {
    let describe_batch = |(_, message)| match message {
        PeerMessage::Batch(batch) => Some((batch.header().height, batch.header().message_count)),
        _ => None,
    };
    node.sent.drain(..).filter_map(describe_batch).collect()
}

/// Node 3 is the entry for node 0.
#[test]
fn r6_entry_pushes_each_batch_once_without_waiting_for_parent_or_disk() {
    let fixture = Fixture::with_firms(6, 1);
    let batches = fixture.create_chain(0, 5, "a");
    let node = &mut Node::with_settings(&fixture, 3, create_settings());
    node.is_disk_stalled = true;
    for index in [4, 4, 2, 2] {
        node.receive_frame(0, &batches[index]);
    }
    assert_eq!(take_sent_batches(node), [5, 5, 3, 3].map(|height| (Height(height), 1)));
}

/// Otherwise a liar could make every node of a region push its batches to all the others.
#[test]
fn r6_other_nodes_only_announce_a_batch_and_serve_it_once_from_memory() {
    let fixture = Fixture::with_firms(6, 1);
    let node = &mut Node::with_settings(&fixture, 4, create_settings());
    node.receive_frame(0, &fixture.create_chain(0, 2, "a")[1]);
    assert_eq!(take_sent_batches(node), []);
    let announced = node.link_updates.iter().filter(|it| it.1.batches == [(NodeId(0), Height(2))]);
    assert_eq!(BTreeSet::from_iter(announced.map(|it| it.0)), [3, 5].into());
    let request =
        PeerMessage::Fetch(Fetch::new(FetchKind::Batches, NodeId(0), Height(2), Height(2)));
    for expected in [&[(Height(2), 1)][..], &[]] {
        node.receive_frame(5, &request);
        assert_eq!(take_sent_batches(node), expected);
    }
}

#[test]
fn r6_neighbor_that_announces_and_never_serves_costs_one_timeout() {
    let fixture = Fixture::with_firms(6, 1);
    let node = &mut Node::with_settings(&fixture, 4, create_settings());
    [3, 5].into_iter().for_each(|peer| node.replica.handle_round_trip(NodeId(peer), MILLISECOND));
    for (height, batch) in (1..).zip(fixture.create_chain(0, 3, "a")) {
        let update =
            LinkUpdate { batches: vec![(NodeId(0), Height(height))], ..Default::default() };
        [3, 5].into_iter().for_each(|peer| {
            node.receive_frame(peer, &PeerMessage::Link(Box::new(update.clone())))
        });
        node.run_for(60 * MILLISECOND * u32::from(height == 1));
        node.handle_frame(5, &batch);
        let request = Fetch::new(FetchKind::Batches, NodeId(0), Height(height), Height(height));
        node.receive_frame(5, &PeerMessage::FetchDone(request));
    }
    let expected = [(3, 1..=1), (5, 1..=1), (5, 2..=2), (5, 3..=3)];
    assert_eq!(node.list_requests(FetchKind::Batches), expected);
}

/// Nodes 6 and 1 are the only neighbor and the partner of node 7.
#[test]
fn r6_node_whose_links_are_all_faulty_delivers_through_the_rotating_link() {
    let mut load = Load::with_region_sizes([6, 2]);
    let is_dropped = |link: Link, message: &PeerMessage| {
        matches!(link, (1 | 6, 7))
            && matches!(
                message,
                PeerMessage::Batch(_) | PeerMessage::Ack(_) | PeerMessage::FetchDone(_)
            )
    };
    for _ in 0..20 {
        load.publish_batches(4, is_dropped);
        assert!(load.cluster.list_sequences(0)[7] + 30 >= load.message_count);
    }
}

#[test]
fn r6_hot_sender_splits_its_messages_only_if_there_are_relays() {
    let payload = "x".repeat(2048);
    let messages = Vec::from_iter((1..=100).map(|number| create_message("p", number, &payload)));
    for (settings, expected_count) in [(create_settings(), 4), (Settings::default(), 1)] {
        let node = &mut Node::with_settings(&Fixture::with_firms(6, 1), 0, settings);
        node.run_for(SECOND);
        node.queue_messages(1, &messages, Cursor::default());
        node.advance_replica();
        assert_eq!(take_sent_batches(node).len(), expected_count);
    }
}
