//! What a liar costs honest senders, in simulated time.

use std::time::Duration;

use rivenhall_protocol::NodeId;
use rivenhall_simulation::liar::Behavior::{self, *};
use rivenhall_simulation::liar::Coalition;
use rivenhall_simulation::{LatencyRun, compute_p99};

const ROUND_TRIP: Duration = Duration::from_millis(200);
const PERIOD: Duration = Duration::from_millis(1500);

/// The p99 of three consecutive periods, on four nodes with equal distances.
fn measure_periods(behaviors: &[Behavior]) -> [Duration; 3] {
    let behaviors = behaviors.iter().chain(&[WithholdAcks]).map(|&it| (it, Duration::ZERO));
    let run = LatencyRun {
        round_trips: vec![vec![ROUND_TRIP; 4]; 4],
        coalition: Coalition {
            members: [NodeId(3)].into(),
            behaviors: behaviors.collect(),
            seed: 1,
        },
        message_interval: Duration::from_millis(50),
        duration: 3 * PERIOD,
    };
    let completions = run.measure_completions();
    [0, 1, 2].map(|index| {
        let period = index * PERIOD..(index + 1) * PERIOD;
        compute_p99(completions.iter().filter(|it| period.contains(&it.published_at)))
    })
}

/// R6. The first period includes the search for a relay.
#[test]
fn liar_adds_less_than_one_hop_once_its_victim_has_a_relay() {
    let [_, baselines @ ..] = measure_periods(&[Silent]);
    for strategy in [&[SelectiveBatches, SelectiveAcks][..], &[DelayFrames, IgnoreFetches]] {
        let [_, periods @ ..] = measure_periods(strategy);
        for (p99, baseline) in periods.into_iter().zip(baselines) {
            assert!(p99 < baseline + ROUND_TRIP / 2, "{strategy:?}: {p99:?} against {baseline:?}");
        }
    }
}
