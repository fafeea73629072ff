//! R5: a node that returns among scripted peers, in simulated time.

use std::time::Duration;

use rivenhall_protocol::NodeId;
use rivenhall_simulation::{CatchUpRun, CatchUpSample};

/// What receiving the load takes a live node by the simulator's costs.
const LIVE_CORES: f64 = 0.1;
const STOP_SECOND: u64 = 2;
const MAX_LIVE_LAG: Duration = Duration::from_millis(100);

/// Nodes 4, 8 and 12 are in the node's region. The slowest chain closes a range every 7 s.
fn create_run(absence_seconds: u64, catch_up_seconds: u64, cpu_factor: f64) -> CatchUpRun {
    let list_round_trips = |source| (0..4).map(|it| if it == source { 2 } else { 200 }).collect();
    let returns_at = Duration::from_secs(STOP_SECOND + absence_seconds);
    CatchUpRun {
        node_count: 16,
        round_trip_ms: (0..4).map(list_round_trips).collect(),
        max_payload_bytes: 66_000,
        range_bytes: 1 << 20,
        service_time: Duration::from_millis(10),
        core_count: LIVE_CORES * cpu_factor,
        link_bytes_per_second: None,
        fault_period: Duration::from_secs(STOP_SECOND)..returns_at,
        is_restarted: true,
        is_region_down: false,
        overloaded_peers: Vec::new(),
        compaction_age: None,
        duration: returns_at + Duration::from_secs(catch_up_seconds),
    }
}

/// Returns the seconds after the return. Panics unless the node followed once, and ends live.
fn measure_catch_up(run: &CatchUpRun) -> Vec<CatchUpSample> {
    let samples = run.measure_seconds().split_off(run.fault_period.end.as_secs() as usize);
    println!("lags {:?}", Vec::from_iter(samples.iter().map(|sample| sample.lag)));
    let last_sample = &samples[samples.len() - 1];
    assert!(last_sample.lag < MAX_LIVE_LAG);
    assert_eq!(last_sample.following_count, 1);
    samples
}

/// The CPU needs about 20 s. A range of a slow chain spans more time than a step.
#[test]
fn r5_lag_keeps_falling_while_peers_compact_what_was_published_after_the_return() {
    measure_catch_up(&CatchUpRun {
        max_payload_bytes: 20_000,
        range_bytes: 512 << 10,
        compaction_age: Some(Duration::from_secs(8)),
        ..create_run(30, 24, 0.8)
    });
}

#[test]
fn r5_node_without_a_peer_in_its_region_becomes_live() {
    measure_catch_up(&CatchUpRun { is_region_down: true, ..create_run(4, 8, 3.0) });
}

/// The node has 5% of its CPU to spare. At a live node's cost, the backlog would take 60 s.
#[test]
fn r5_following_takes_less_cpu_than_being_live() {
    measure_catch_up(&create_run(3, 30, 1.05));
}

#[test]
fn r5_backlog_is_spread_over_the_near_peers_that_are_not_overloaded() {
    let run = CatchUpRun { overloaded_peers: vec![NodeId(4)], ..create_run(7, 4, 4.0) };
    let samples = measure_catch_up(&run);
    let counts = [4, 8, 12].map(|peer| -> usize {
        samples.iter().filter_map(|sample| sample.request_counts.get(&NodeId(peer))).sum()
    });
    assert!(10 * counts[0] < counts[1].min(counts[2]), "{counts:?}");
}

/// One range of each chain is 2 s of the load.
#[test]
fn r5_batches_of_a_range_are_stored_shortly_before_their_delivery() {
    let run = create_run(16, 12, 2.5);
    let sizes =
        Vec::from_iter(measure_catch_up(&run)[3..7].iter().map(|it| it.pending_bytes as f64));
    assert!(sizes.iter().all(|&size_bytes| size_bytes < run.get_load_bytes()), "{sizes:?}");
}

#[test]
fn r5_slow_peers_do_not_reduce_a_follower_to_one_request_at_a_time() {
    let service_time = Duration::from_millis(350);
    let samples = CatchUpRun { service_time, ..create_run(16, 14, 3.0) }.measure_seconds();
    let lag = samples[samples.len() - 1].lag;
    assert!(lag < Duration::from_secs(4), "{lag:?}");
}

/// The load takes a third of the link, so the backlog needs 30 s at best.
#[test]
fn r5_node_behind_a_slow_link_catches_up_with_few_duplicates() {
    for (node_count, max_payload_bytes) in [(4, 4000), (13, 8000)] {
        let mut run = CatchUpRun {
            node_count,
            max_payload_bytes,
            range_bytes: 2 << 20,
            round_trip_ms: vec![vec![2]],
            ..create_run(60, 60, 10.0)
        };
        run.link_bytes_per_second = Some(3 * run.get_load_bytes() as usize);
        let samples = run.measure_seconds();
        let received_bytes: usize = samples.iter().map(|it| it.received_body_bytes).sum();
        let copy_count = received_bytes as f64 / run.get_load_bytes() / run.duration.as_secs_f64();
        let lags = Vec::from_iter(samples.iter().step_by(10).map(|sample| sample.lag));
        println!("{node_count} nodes: {copy_count:.2} copies, lags {lags:?}");
        assert!(lags[lags.len() - 1] < Duration::from_secs(1) && copy_count < 1.2);
    }
}
