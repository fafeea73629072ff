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
fn measure_seconds(liars: [u16; 4], payload_sizes: &[usize], behaviors: &[Behavior]) -> Vec<u64> {
    let get_round_trip_ms = |source, it| if it == source { 2 } else { ROUND_TRIP_MS };
    let mut run = LatencyRun {
        payload_sizes: payload_sizes.into(),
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

/// Beyond what the same nodes cost when they are silent, a path that fails costs one repair, which takes
/// less than a second. Returns what each strategy adds in the last second.
fn assert_bounded_cost(
    liars: [u16; 4],
    payload_sizes: &[usize],
    strategies: &[&[Behavior]],
) -> Vec<u64> {
    let last_index = DURATION_SECONDS as usize - 1;
    let silent_ms = measure_seconds(liars, payload_sizes, &[Silent])[last_index];
    let measure_cost = |behaviors: &&[Behavior]| {
        let lying_ms = measure_seconds(liars, payload_sizes, behaviors);
        println!("{behaviors:?}: p99 {lying_ms:?} ms, with silent nodes {silent_ms}");
        assert!(lying_ms.iter().all(|&latency_ms| latency_ms < silent_ms + 1000));
        lying_ms[last_index].saturating_sub(silent_ms)
    };
    strategies.iter().map(measure_cost).collect()
}

/// A batch is striped or not by its number of messages, so some paths are first used long after the onset.
fn list_mixed_sizes() -> Vec<usize> {
    (1..=REGIONS.len()).map(|rank| 40_000 / rank).collect()
}

/// The first two chains are always striped and the others never, so every path fails at the onset.
#[test]
fn r6_liars_that_drop_pushes_announce_falsely_or_repeat_batches_are_bypassed() {
    let sizes = [[70_000; 2].as_slice(), &[2000; REGIONS.len() - 2]].concat();
    let strategies =
        [&[DropPushes][..], &[DropPushes, FalseAnnouncements], &[DropPushes, RepeatBatches]];
    let costs_ms = assert_bounded_cost(SCATTERED_LIARS, &sizes, &strategies);
    assert!(costs_ms.iter().all(|&cost_ms| cost_ms < ROUND_TRIP_MS / 2), "{costs_ms:?}");
}

#[test]
fn r6_liars_on_rarely_used_paths_or_with_changing_credit_cost_a_bounded_time() {
    let strategies = [&[DropPushes][..], &[DropPushes, FalseCredit], &[DropPushes, RepeatBatches]];
    assert_bounded_cost(SCATTERED_LIARS, &list_mixed_sizes(), &strategies);
}

#[test]
fn r6_liars_on_all_links_of_a_node_cost_a_bounded_time() {
    assert_bounded_cost(ECLIPSING_LIARS, &list_mixed_sizes(), &[&[DropPushes, FalseAnnouncements]]);
}

/// Any one second may contain the first use of a path.
#[test]
fn r6_liars_that_drop_pushes_of_mixed_sizes_are_bypassed() {
    let measure_best_second = |behavior| {
        let latencies_ms = measure_seconds(SCATTERED_LIARS, &list_mixed_sizes(), &[behavior]);
        latencies_ms[3..].iter().copied().min().unwrap()
    };
    let [silent_ms, lying_ms] = [Silent, DropPushes].map(measure_best_second);
    assert!(lying_ms < silent_ms + ROUND_TRIP_MS / 2, "{lying_ms} ms against {silent_ms}");
}
