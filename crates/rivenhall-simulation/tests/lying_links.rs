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
const DURATION_SECONDS: u64 = 12;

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

/// Beyond what the same nodes cost when they are silent, the onset may take a second, and the
/// steady state one repair across regions.
fn assert_bounded_cost(liars: [u16; 4], behaviors: &[Behavior]) {
    let [silent_ms, lying_ms] = [&[Silent], behaviors].map(|it| measure_seconds(liars, it));
    let context = format!("p99 {lying_ms:?} ms, with silent nodes {silent_ms:?}");
    println!("{behaviors:?}: {context}");
    let steady_ms = silent_ms[silent_ms.len() - 1];
    assert!(lying_ms.iter().all(|&it| it < steady_ms + 1000), "{context}");
    assert!(lying_ms[3..].iter().all(|&it| it < steady_ms + 2 * ROUND_TRIP_MS), "{context}");
}

#[test]
fn r6_liars_that_take_credit_and_drop_pushes_cost_a_bounded_time() {
    assert_bounded_cost(SCATTERED_LIARS, &[DropPushes]);
}

#[test]
fn r6_liars_that_announce_and_never_serve_cost_a_bounded_time() {
    assert_bounded_cost(SCATTERED_LIARS, &[DropPushes, FalseAnnouncements]);
}

#[test]
fn r6_liars_that_repeat_batches_delay_no_repair() {
    assert_bounded_cost(SCATTERED_LIARS, &[DropPushes, RepeatBatches]);
}

#[test]
fn r6_liars_that_keep_changing_their_credit_cost_a_bounded_time() {
    assert_bounded_cost(SCATTERED_LIARS, &[DropPushes, FalseCredit]);
}

#[test]
fn r6_liars_on_all_links_of_a_node_cost_a_bounded_time() {
    assert_bounded_cost(ECLIPSING_LIARS, &[DropPushes, FalseAnnouncements]);
}
