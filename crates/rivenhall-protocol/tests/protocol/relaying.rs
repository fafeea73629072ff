//! R6: relays for what a faulty node sends late or to only some peers.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::harness::*;

const DELAY: Duration = Duration::from_millis(10);

/// What node 0 saw of chain 3 during [`run_load`].
#[derive(Debug, Default)]
struct Observations {
    /// The most messages that node 1 had delivered and node 0 had not.
    max_lag: u64,
    fetch_count: usize,
    relayed_batch_count: usize,
    subscription_count: usize,
}

/// Node 3 publishes every 20 ms. `get_delay` replaces the delay of the frames for node 0, given
/// their source.
fn run_load(
    cluster: &mut Cluster,
    numbers: RangeInclusive<u64>,
    payload: &str,
    get_delay: impl Fn(usize, &PeerMessage) -> Option<Duration>,
) -> Observations {
    let mut observations = Observations::default();
    for number in numbers {
        let message = create_message("p", number, payload);
        cluster.nodes[3].queue_messages(1, &[message], Cursor::default());
        cluster.nodes[3].advance_replica();
        cluster.run_with_network(2 * DELAY, |source, destination, message| {
            match (source, message) {
                (0, PeerMessage::Fetch(_)) => observations.fetch_count += 1,
                (0, PeerMessage::Link(update)) => {
                    observations.subscription_count +=
                        update.subscriptions.iter().filter(|it| it.1).count();
                }
                (1 | 2, PeerMessage::Batch(_)) => observations.relayed_batch_count += 1,
                _ => {}
            }
            if destination == 0 { get_delay(source, message) } else { Some(DELAY) }
        });
        let sequences = cluster.list_sequences(3);
        observations.max_lag = observations.max_lag.max(sequences[1].saturating_sub(sequences[0]));
    }
    observations
}

/// Node 3's frames have `sender_delay`, or are dropped.
fn delay_sender(
    sender_delay: Option<Duration>,
) -> impl Fn(usize, &PeerMessage) -> Option<Duration> {
    move |source, _| if source == 3 { sender_delay } else { Some(DELAY) }
}

#[test]
fn r6_late_or_withheld_chain_arrives_through_a_relay_until_its_sender_is_timely() {
    for sender_delay in [None, Some(80 * DELAY)] {
        let cluster = &mut Cluster::new(&Fixture::new());
        run_load(cluster, 1..=50, "a", delay_sender(sender_delay));
        let relayed = run_load(cluster, 51..=200, "a", delay_sender(sender_delay));
        assert!(relayed.max_lag <= 1 && relayed.fetch_count == 0, "{relayed:?}");

        run_load(cluster, 201..=320, "a", delay_sender(Some(DELAY)));
        let direct = run_load(cluster, 321..=400, "a", delay_sender(Some(DELAY)));
        assert_eq!((direct.fetch_count, direct.relayed_batch_count), (0, 0));
    }
}

/// Node 0 needs the acks of nodes 2 or 3, and gets neither directly.
#[test]
fn r6_missing_acks_are_relayed_without_any_batch() {
    let cluster = &mut Cluster::new(&Fixture::new());
    let drop_acks = |source, message: &PeerMessage| {
        (source == 1 || !matches!(message, PeerMessage::Ack(_))).then_some(DELAY)
    };
    run_load(cluster, 1..=50, "a", drop_acks);
    let relayed = run_load(cluster, 51..=200, "a", drop_acks);
    assert!(relayed.max_lag <= 1 && relayed.fetch_count == 0, "{relayed:?}");
    assert_eq!(relayed.relayed_batch_count, 0);
}

#[test]
fn r6_relay_that_forwards_late_is_replaced() {
    for slow_relay in [1, 2] {
        let cluster = &mut Cluster::new(&Fixture::new());
        let delay_batches = |source, message: &PeerMessage| match message {
            _ if source == 3 => None,
            PeerMessage::Batch(_) if source == slow_relay => Some(50 * DELAY),
            _ => Some(DELAY),
        };
        run_load(cluster, 1..=75, "a", delay_batches);
        let relayed = run_load(cluster, 76..=200, "a", delay_batches);
        assert!(relayed.max_lag <= 1 && relayed.fetch_count == 0, "{relayed:?}");
    }
}

#[test]
fn r6_peer_that_answers_fetches_and_ignores_its_subscription_is_replaced() {
    for liar in [1, 2] {
        let cluster = &mut Cluster::new(&Fixture::new());
        let mut last_fetch_number = 0;
        for number in 1..=200 {
            cluster.nodes[3].submit_numbers(1, number..=number, "a");
            cluster.run_with_network(2 * DELAY, |source, destination, message| {
                match (source, destination, message) {
                    (3, 0, _) => return None,
                    (0, _, PeerMessage::Link(it))
                        if destination == liar && !it.subscriptions.is_empty() =>
                    {
                        return None;
                    }
                    (0, _, PeerMessage::Fetch(_)) => last_fetch_number = number,
                    _ => {}
                }
                Some(DELAY)
            });
        }
        assert!((1..50).contains(&last_fetch_number), "a fetch for message {last_fetch_number}");
    }
}

/// A relay would add 25 MB/s to a link that is late because it is full.
#[test]
fn r6_chain_that_is_queued_for_this_node_is_not_requested_again() {
    let (cluster, payload) = (&mut Cluster::new(&Fixture::new()), "x".repeat(500_000));
    for number in 1..=60 {
        let queue_delay = 2 * number.min(10) as u32 * DELAY;
        cluster.nodes[0].replica.handle_queue_delay(NodeId(3), queue_delay);
        let late = run_load(cluster, number..=number, &payload, delay_sender(Some(queue_delay)));
        assert_eq!((late.fetch_count, late.relayed_batch_count), (0, 0), "{late:?}");
    }
}

#[test]
fn r6_subscription_ends_when_this_node_is_congested() {
    let (cluster, payload) = (&mut Cluster::new(&Fixture::new()), "x".repeat(500_000));
    run_load(cluster, 1..=50, &payload, delay_sender(Some(20 * DELAY)));
    let first = run_load(cluster, 51..=70, &payload, delay_sender(Some(20 * DELAY)));
    assert_eq!(first.relayed_batch_count, 20);
    (1..4).for_each(|peer| cluster.nodes[0].replica.handle_queue_delay(NodeId(peer), 5 * DELAY));
    run_load(cluster, 71..=110, &payload, delay_sender(Some(20 * DELAY)));
    let later = run_load(cluster, 111..=150, &payload, delay_sender(Some(20 * DELAY)));
    assert!(later.relayed_batch_count == 0 && later.subscription_count == 0, "{later:?}");
}

#[test]
fn r6_subscription_for_the_only_copy_outlasts_a_pause_in_the_feed() {
    let cluster = &mut Cluster::new(&Fixture::new());
    run_load(cluster, 1..=50, "a", delay_sender(None));
    cluster.run_with_links(10 * SECOND, |source, destination| (source, destination) != (3, 0));
    let resumed = run_load(cluster, 51..=100, "a", delay_sender(None));
    assert!(resumed.max_lag <= 1 && resumed.fetch_count == 0, "{resumed:?}");
}

fn create_subscription(feeds: &[Feed], is_subscribed: bool) -> PeerMessage {
    let subscriptions = feeds.iter().map(|&feed| (feed, is_subscribed)).collect();
    PeerMessage::Link(Box::new(LinkUpdate { subscriptions, ..LinkUpdate::default() }))
}

#[test]
fn r6_relay_forwards_one_new_ack_per_tick_until_the_subscription_ends() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    let list_forwarded = |node: &mut Node, counters: RangeInclusive<u64>| {
        node.run_for(400 * MILLISECOND);
        node.sent.clear();
        counters.for_each(|counter| node.handle_frame(1, &fixture.sign_ack(1, counter, &[], &[])));
        node.run_for(MILLISECOND);
        node.filter_sent(|peer, message| match message {
            PeerMessage::Ack(ack) if peer == Some(2) => Some(ack.statement.counter),
            _ => None,
        })
    };
    let feed = Feed { signer: NodeId(1), lane: Lane::Acks };
    node.handle_frame(2, &create_subscription(&[feed], true));
    let counters = [1..=3, 1..=3, 4..=200].map(|it| list_forwarded(&mut node, it));
    assert_eq!(counters, [vec![1, 3], vec![], vec![4, 200]]);
    node.handle_frame(2, &create_subscription(&[feed], false));
    assert!(list_forwarded(&mut node, 201..=203).is_empty());
}

#[test]
fn r6_link_update_with_an_unknown_or_repeated_entry_is_rejected() {
    let (fixture, feed) = (Fixture::new(), Feed { signer: NodeId(1), lane: Lane::Acks });
    let find_fault = |feeds: &[Feed]| create_subscription(feeds, true).decode_frame(&fixture).err();
    let unknown = Feed { signer: NodeId(4), ..feed };
    assert_eq!(find_fault(&[unknown]), Some(PeerFault::UnknownNode(NodeId(4))));
    assert_eq!(find_fault(&[feed; 2]), Some(PeerFault::LinkUpdate));
    assert_eq!(find_fault(&[Feed { lane: Lane::Stripe(8), ..feed }]), Some(PeerFault::LinkUpdate));
}

#[test]
fn r6_unanswered_fetch_is_sent_to_another_peer_before_it_times_out() {
    let fixture = Fixture::new();
    let mut node = Node::new(&fixture, 0);
    node.receive_acks([1, 2], &fixture.draft_first(3).sign());
    node.run_for(200 * MILLISECOND);
    let peers = node.list_requests(FetchKind::Batches).into_iter().map(|(peer, _)| peer);
    assert_eq!(Vec::from_iter(peers), [1, 2]);
}
