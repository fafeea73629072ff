//! Intervals by region, in simulated time.

use std::time::Duration;

use rivenhall_simulation::{LatencyRun, Measurement, compute_p99};

/// The round trips to a quorum are 300, 100, 100 and 50 ms.
const ROUND_TRIPS_MS: [[u64; 4]; 4] =
    [[2, 300, 300, 300], [300, 2, 100, 50], [300, 100, 2, 50], [300, 50, 50, 2]];

#[test]
fn exchanged_round_trips_lower_the_tail_without_more_acks() {
    let regions = Vec::from_iter((0..16).map(|node| node % 4));
    let get_round_trip_ms = |source: usize, target: usize| ROUND_TRIPS_MS[source][target];
    let mut run = LatencyRun::with_regions(&regions, get_round_trip_ms, Duration::from_millis(8));
    (run.settings.batch_interval, run.settings.ack_interval) = (None, None);
    run.duration = Duration::from_secs(6);
    let Measurement { completions, traffic, .. } = run.measure_load();
    // The first exchange takes 5 s.
    let [before, after] = [2, 5].map(|second| {
        let completions = completions.iter().filter(|it| it.published_at.as_secs() == second);
        (compute_p99(completions), traffic[second as usize].signed_ack_count)
    });
    println!("p99 and acks before: {before:?}, after: {after:?}");
    assert!(after.0 + Duration::from_millis(3) <= before.0 && after.1 * 50 <= before.1 * 51);
}
