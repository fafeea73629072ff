//! R6: what liars cost honest senders, in simulated time.

use std::time::Duration;

use rivenhall_protocol::NodeId;
use rivenhall_simulation::liar::Behavior::{self, *};
use rivenhall_simulation::liar::Coalition;
use rivenhall_simulation::{LatencyRun, compute_p99};

const NEAR_ROUND_TRIP: Duration = Duration::from_millis(20);
const FAR_ROUND_TRIP: Duration = Duration::from_millis(200);
const PERIOD: Duration = Duration::from_millis(1500);

/// The p99 of three consecutive periods. The victims are far from every node and the others are
/// near each other, so that the liars' quorum runs ahead of the victims.
fn measure_periods(node_count: u16, behaviors: &[Behavior]) -> [Duration; 3] {
    let liar_count = (node_count - 1) / 3;
    let coalition = Coalition {
        members: (0..liar_count).map(NodeId).collect(),
        behaviors: behaviors.iter().map(|&behavior| (behavior, Duration::ZERO)).collect(),
        seed: 1,
    };
    let nodes = (0..node_count).map(NodeId);
    let victims = coalition.select_victims(nodes.clone(), liar_count.into());
    let list_round_trips = |source| {
        let is_far = |target| victims.contains(&source) || victims.contains(&target);
        nodes.clone().map(|it| if is_far(it) { FAR_ROUND_TRIP } else { NEAR_ROUND_TRIP }).collect()
    };
    let run = LatencyRun {
        round_trips: nodes.clone().map(list_round_trips).collect(),
        coalition,
        message_interval: Duration::from_millis(50),
        duration: 3 * PERIOD,
        ..LatencyRun::default()
    };
    let completions = run.measure_load().completions;
    [0, 1, 2].map(|index| {
        let period = index * PERIOD..(index + 1) * PERIOD;
        compute_p99(completions.iter().filter(|it| period.contains(&it.published_at)))
    })
}

/// The first period includes the search for relays.
fn assert_less_than_one_hop_added(node_count: u16, behaviors: &[Behavior]) {
    let [baselines, periods] = [&[Silent], behaviors].map(|it| measure_periods(node_count, it));
    println!("{behaviors:?}: p99 {periods:?}, with silent nodes {baselines:?}");
    assert!((1..3).all(|index| periods[index] < baselines[index] + FAR_ROUND_TRIP / 2));
}

#[test]
fn withheld_batches_add_less_than_one_hop() {
    assert_less_than_one_hop_added(4, &[WithholdAcks, SelectiveBatches, IgnoreFetches]);
}

#[test]
fn delayed_frames_add_less_than_one_hop() {
    assert_less_than_one_hop_added(4, &[WithholdAcks, DelayFrames]);
}

/// Without a relay, each causal step at one victim waits for the other victim's ack.
#[test]
fn selective_acks_add_less_than_one_hop() {
    assert_less_than_one_hop_added(7, &[SelectiveAcks]);
}
