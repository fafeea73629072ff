//! C2. Nodes 0 and 1 form the flooding firm, node 2 publishes lightly, and node 6 lags.

use std::time::Duration;

use crate::harness::*;

/// Messages per second.
const GUARANTEED_RATE: u64 = 400;
const LIGHT_RATE: u64 = 50;
/// With its metadata and the fixed cost, a message counts as about 2,500 bytes.
const PAYLOAD_BYTES: usize = 2220;
const STEP: Duration = Duration::from_millis(20);
/// At one node, it stays below the target for the mean lag.
const SMALL_LAG: Duration = Duration::from_millis(700);

struct Load {
    cluster: Cluster,
    /// Indexed by node.
    submitted_counts: [u64; 3],
    /// It receives no batches.
    starved_node: Option<usize>,
}

impl Load {
    /// The first `liar_count` nodes ignore every limit.
    fn new(liar_count: u16) -> Self {
        Self::with_regions(liar_count, Vec::new())
    }

    fn with_regions(liar_count: u16, regions: Vec<String>) -> Self {
        let fixture =
            Fixture::with_limits(7, 2, Limits { max_batch_messages: 10, ..Limits::default() });
        let settings = Settings {
            guaranteed_bytes_per_second: GUARANTEED_RATE * 2500,
            ack_interval: Some(STEP),
            regions,
            ..Settings::default()
        };
        let mut cluster = Cluster::with_settings(&fixture, &settings);
        for id in 0..liar_count {
            let settings = Settings { guaranteed_bytes_per_second: u64::MAX, ..settings.clone() };
            cluster.nodes[usize::from(id)] = Node::with_settings(&fixture, id, settings);
        }
        Self { cluster, submitted_counts: [0; 3], starved_node: None }
    }

    /// After 8 s at `rates`, which become the usual shares.
    fn with_history(liar_count: u16, rates: [u64; 3]) -> Self {
        let mut load = Self::new(liar_count);
        for _ in 0..8 {
            load.run_second(rates, Duration::ZERO);
        }
        load
    }

    /// Offers `rates` for one second, and returns how many messages of each node are delivered in it.
    fn run_second(&mut self, rates: [u64; 3], subscriber_lag: Duration) -> [u64; 3] {
        let get_counts =
            |cluster: &Cluster| [0, 1, 2].map(|chain| cluster.list_sequences(chain)[3]);
        let (old_counts, payload) = (get_counts(&self.cluster), "x".repeat(PAYLOAD_BYTES));
        for _ in 0..50 {
            for index in (0..3).filter(|&index| rates[index] > 0) {
                let first_number = self.submitted_counts[index] + 1;
                self.submitted_counts[index] += rates[index] / 50;
                let producer = format!("p{index}");
                let numbers = first_number..=self.submitted_counts[index];
                let messages =
                    Vec::from_iter(numbers.map(|it| create_message(&producer, it, &payload)));
                self.cluster.nodes[index].queue_messages(1, &messages, Cursor::default());
                self.cluster.nodes[index].advance_replica();
            }
            self.cluster.nodes[6].replica.handle_subscriber_lag(subscriber_lag);
            self.cluster.run_with_network(STEP, |_, destination, message| {
                let is_batch =
                    matches!(message, PeerMessage::Batch(_) | PeerMessage::RangeResponse(_));
                (!is_batch || self.starved_node != Some(destination)).then_some(Duration::ZERO)
            });
        }
        let new_counts = get_counts(&self.cluster);
        [0, 1, 2].map(|index| new_counts[index] - old_counts[index])
    }

    fn is_refused(&mut self, index: usize) -> bool {
        self.cluster.nodes[index].take_events(1).iter().any(|event| {
            matches!(
                event,
                SessionEvent::Refused(Refusal { reason: RefusalReason::Overloaded, .. })
            )
        })
    }
}

#[track_caller]
fn assert_rates(actual: [u64; 3], expected: [u64; 3]) {
    let is_close = |(actual, expected): (&u64, u64)| actual.abs_diff(expected) <= expected / 10;
    assert!(actual.iter().zip(expected).all(is_close), "{actual:?}, expected {expected:?}");
}

#[test]
fn c2_acks_hold_a_lying_firm_to_what_the_others_leave_until_the_lag_ends() {
    let (mut load, rates) = (Load::new(2), [500, 500, LIGHT_RATE]);
    assert_rates(load.run_second(rates, Duration::ZERO), rates);
    load.run_second(rates, 60 * SECOND);
    let share = (GUARANTEED_RATE - LIGHT_RATE) / 2;
    assert_rates(load.run_second(rates, 60 * SECOND), [share, share, LIGHT_RATE]);
    assert_eq!(
        load.cluster.nodes[3].replica.status_view().get_status().warnings,
        [Warning::Throttled(NodeId(6))]
    );

    load.cluster.run_for(3 * SECOND);
    assert_eq!(load.cluster.list_sequences(0), [load.submitted_counts[0]; 7]);
    load.cluster.run_for(2 * SECOND);
    assert_eq!(load.cluster.nodes[3].replica.status_view().get_status().warnings, []);
}

#[test]
fn c2_honest_node_sends_only_its_share_and_refuses_the_backlog() {
    let mut load = Load::new(0);
    for _ in 0..4 {
        load.run_second([1500, 0, LIGHT_RATE], 60 * SECOND);
        let chain = load.cluster.nodes[0].get_member(0);
        assert!(chain.stored_height.0 <= chain.delivered_height.0 + 8, "{chain:?}");
    }
    assert_eq!([0, 2].map(|index| load.is_refused(index)), [true, false]);
}

#[test]
fn c2_false_report_slows_nobody_below_the_guaranteed_rate() {
    let (mut load, rates) = (Load::new(0), [300, 0, LIGHT_RATE]);
    for _ in 0..3 {
        assert_rates(load.run_second(rates, 100 * SECOND), rates);
    }
    assert_eq!(
        load.cluster.nodes[0].replica.status_view().counters().get(Counter::ChainThrottled),
        0
    );
}

/// The guaranteed rate would leave the flood 150 messages/s.
#[test]
fn c2_small_lag_of_one_node_holds_a_flood_near_its_usual_share() {
    for liar_count in [0, 2] {
        let mut load = Load::with_history(liar_count, [50, 0, 250]);
        let rates = [1500, 0, 250];
        load.run_second(rates, SMALL_LAG);
        for _ in 0..2 {
            let [flood_rate, _, other_rate] = load.run_second(rates, SMALL_LAG);
            assert!((50..=130).contains(&flood_rate), "{flood_rate} with {liar_count} liars");
            assert_eq!(other_rate, 250);
        }
        load.run_second(rates, SMALL_LAG);
        assert_eq!([0, 2].map(|index| load.is_refused(index)), [liar_count == 0, false]);
    }
}

#[test]
fn c2_small_lag_of_one_node_does_not_slow_growth_of_all_firms() {
    let (mut load, rates) = (Load::with_history(0, [250, 0, 50]), [750, 0, 150]);
    for _ in 0..3 {
        assert_rates(load.run_second(rates, SMALL_LAG), rates);
    }
    assert_eq!(
        load.cluster.nodes[0].replica.status_view().counters().get(Counter::ChainThrottled),
        0
    );
}

/// Node 0 has a third of the usual load, and sends too little while node 2 triples its rate.
#[test]
fn c2_firm_may_drain_what_an_overload_has_held_back_and_no_more() {
    let mut load = Load::with_history(2, [100, 0, 200]);
    for _ in 0..3 {
        load.run_second([150, 0, 600], Duration::ZERO);
    }
    let rates = [400, 0, 200];
    let drain_rates = [(); 4].map(|()| load.run_second(rates, SMALL_LAG)[0]);
    assert!(drain_rates[0] >= 380 && drain_rates[3] < 200, "{drain_rates:?}");
}

#[test]
fn c2_firm_that_pauses_under_a_normal_load_saves_nothing_up() {
    let mut load = Load::with_history(2, [100, 0, 200]);
    for _ in 0..6 {
        load.run_second([0, 0, 200], Duration::ZERO);
    }
    let [rate, ..] = load.run_second([400, 0, 200], SMALL_LAG);
    assert!(rate < 300, "{rate}");
}

#[test]
fn c2_flood_reaches_its_full_rate_while_no_node_lags() {
    let (mut load, rates) = (Load::with_history(2, [50, 0, 250]), [300, 0, 250]);
    let flood_rates = [(); 7].map(|()| load.run_second(rates, Duration::ZERO)[0]);
    assert!(flood_rates[1] < 200 && flood_rates[6] >= 300, "{flood_rates:?}");
}

#[test]
fn c2_firm_in_an_idle_committee_does_not_flood() {
    let (mut load, rates) = (Load::with_history(0, [0; 3]), [1500, 0, 0]);
    for _ in 0..2 {
        assert_rates(load.run_second(rates, SMALL_LAG), rates);
    }
}

/// Its usual share would allow it about 100 messages/s.
#[test]
fn c2_flood_keeps_most_of_the_unused_guaranteed_rate() {
    let (mut load, rates) = (Load::with_history(2, [0, 0, 100]), [1500, 0, 100]);
    load.run_second(rates, SMALL_LAG);
    assert_rates(load.run_second(rates, SMALL_LAG), [GUARANTEED_RATE * 4 / 5 - 100, 0, 100]);
}

#[test]
fn c2_follower_leaves_the_limit_of_its_chain_to_its_peers() {
    let mut load = Load { starved_node: Some(0), ..Load::new(0) };
    for _ in 0..2 {
        load.run_second([250, 0, LIGHT_RATE], Duration::ZERO);
    }
    let rates = [750, 0, LIGHT_RATE];
    load.run_second(rates, 60 * SECOND);
    assert_rates(
        load.run_second(rates, 60 * SECOND),
        [GUARANTEED_RATE - LIGHT_RATE, 0, LIGHT_RATE],
    );
    assert_eq!(
        load.cluster.nodes[0].replica.status_view().counters().get(Counter::ChainThrottled),
        0
    );
}

#[test]
fn c2_committee_in_several_regions_is_slowed_from_a_higher_mean_lag() {
    let regions = (0..7).map(|index| format!("region-{}", index % 2)).collect();
    let (mut load, rates) = (Load::with_regions(0, regions), [750, 0, LIGHT_RATE]);
    load.run_second(rates, Duration::ZERO);
    assert_rates(load.run_second(rates, 3 * SECOND), rates);
    load.run_second(rates, 10 * SECOND);
    assert_rates(
        load.run_second(rates, 10 * SECOND),
        [GUARANTEED_RATE - LIGHT_RATE, 0, LIGHT_RATE],
    );
}
