//! R6: liars on the paths of pushes cost a bounded time, in simulated time.

use std::time::Duration;

use rivenhall_protocol::NodeId;
use rivenhall_simulation::liar::Behavior::{self, *};
use rivenhall_simulation::{LatencyRun, compute_p99};

/// Node 12 is in the smallest region. Its links are node 11, and its partners 1 and 6.
const REGIONS: [usize; 13] = [0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 1, 2, 2];
const ECLIPSING_LIARS: [u16; 4] = [1, 6, 8, 11];
const SCATTERED_LIARS: [u16; 4] = [0, 3, 7, 11];
const ROUND_TRIP_MS: u64 = 160;
const DURATION_SECONDS: u64 = 6;

/// The p99 of each second in milliseconds. The lies start after the first.
fn measure_seconds(liars: [u16; 4], behaviors: &[Behavior]) -> Vec<u64> {
    let get_round_trip_ms = |source, it| if it == source { 2 } else { ROUND_TRIP_MS };
    let mut run = LatencyRun {
        // The batches of the first two are striped.
        payload_sizes: (1..=REGIONS.len()).map(|rank| 40_000 / rank).collect(),
        duration: Duration::from_secs(DURATION_SECONDS),
        ..LatencyRun::with_regions(&REGIONS, get_round_trip_ms, Duration::from_millis(30))
    };
    run.coalition.members = liars.map(NodeId).into();
    run.coalition.behaviors = behaviors.iter().map(|&it| (it, Duration::from_secs(1))).collect();
    let completions = run.measure_load().completions;
    let list_completions =
        |second| completions.iter().filter(move |it| it.published_at.as_secs() == second);
    (0..DURATION_SECONDS).map(|it| compute_p99(list_completions(it)).as_millis() as u64).collect()
}

/// A path that fails costs one repair, which takes less than a second. Returns what the lies add in
/// the last second, beyond what the same nodes cost when they are silent.
fn assert_bounded_cost(liars: [u16; 4], behaviors: &[Behavior]) -> u64 {
    let [silent_ms, lying_ms] = [&[Silent], behaviors].map(|it| measure_seconds(liars, it));
    println!("{behaviors:?}: p99 {lying_ms:?} ms, with silent nodes {silent_ms:?}");
    let steady_ms = silent_ms[silent_ms.len() - 1];
    assert!(lying_ms.iter().all(|&latency_ms| latency_ms < steady_ms + 1000));
    lying_ms[lying_ms.len() - 1].saturating_sub(steady_ms)
}

#[test]
fn r6_liars_that_take_credit_and_drop_pushes_are_bypassed() {
    assert!(assert_bounded_cost(SCATTERED_LIARS, &[DropPushes]) < ROUND_TRIP_MS / 2);
}

#[test]
fn r6_liars_that_announce_and_never_serve_are_bypassed() {
    assert!(
        assert_bounded_cost(SCATTERED_LIARS, &[DropPushes, FalseAnnouncements]) < ROUND_TRIP_MS / 2
    );
}

#[test]
fn r6_liars_that_repeat_batches_delay_no_repair() {
    assert!(assert_bounded_cost(SCATTERED_LIARS, &[DropPushes, RepeatBatches]) < ROUND_TRIP_MS / 2);
}

#[test]
fn r6_liars_that_keep_changing_their_credit_cost_a_bounded_time() {
    assert_bounded_cost(SCATTERED_LIARS, &[DropPushes, FalseCredit]);
}

#[test]
fn r6_liars_on_all_links_of_a_node_cost_a_bounded_time() {
    assert_bounded_cost(ECLIPSING_LIARS, &[DropPushes, FalseAnnouncements]);
}
