//! R5, R6: a node that is short of CPU, or was away, in simulated time.

use std::time::Duration;

use rivenhall_protocol::{Counter, NodeId};
use rivenhall_simulation::{CpuLimit, LatencyRun, Measurement, Outage, compute_p99};

const REGIONS: [usize; 10] = [0, 1, 0, 1, 0, 1, 0, 1, 0, 1];
const SLOW_NODE: NodeId = NodeId(9);
/// What receiving the load takes by the simulator's costs. Relaying takes as much again.
const RECEIVING_CORES: f64 = 0.085;
/// B9: what the reports add to the p99.
const CONFIRMATION_MS: u128 = 66;

/// `capacities` has the seconds from which the slow node has a multiple of `RECEIVING_CORES`.
fn create_run(duration_seconds: u64, capacities: &[(u64, f64)]) -> LatencyRun {
    let create_limit = |&(second, factor)| CpuLimit {
        node: SLOW_NODE,
        starts_at: Duration::from_secs(second),
        core_count: RECEIVING_CORES * factor,
    };
    let get_round_trip_ms = |source, destination| if source == destination { 2 } else { 80 };
    LatencyRun {
        payload_sizes: (1..=REGIONS.len()).map(|rank| 40_000 / rank).collect(),
        cpu_limits: capacities.iter().map(create_limit).collect(),
        duration: Duration::from_secs(duration_seconds),
        awaits_confirmation: true,
        ..LatencyRun::with_regions(&REGIONS, get_round_trip_ms, Duration::from_millis(20))
    }
}

/// Each second's p99 in milliseconds, and how often the average node received the average byte.
fn measure_seconds(run: &LatencyRun) -> (Vec<u128>, f64) {
    summarize_seconds(run, run.measure_load())
}

fn summarize_seconds(run: &LatencyRun, measurement: Measurement) -> (Vec<u128>, f64) {
    let Measurement { completions, traffic, .. } = measurement;
    let latencies_ms = Vec::from_iter((0..run.duration.as_secs()).map(|second| {
        compute_p99(completions.iter().filter(|it| it.published_at.as_secs() == second)).as_millis()
    }));
    let sent_bytes: usize = traffic.iter().map(|it| it.sent_body_bytes).sum();
    let signed_bytes: usize = traffic.iter().map(|it| it.signed_batch_bytes).sum();
    let copy_count = sent_bytes as f64 / (signed_bytes * (REGIONS.len() - 1)) as f64;
    println!("p99 {latencies_ms:?} ms, copies {copy_count:.2}");
    (latencies_ms, copy_count)
}

#[test]
fn starved_node_gives_up_relaying_before_it_falls_behind() {
    let (latencies_ms, _) = measure_seconds(&create_run(6, &[(1, 1.15)]));
    assert!(latencies_ms[1] > latencies_ms[0] * 5 / 4, "the CPU limit caused no queue");
    assert!(latencies_ms.iter().all(|&latency_ms| latency_ms < 600 + CONFIRMATION_MS));
    // Later messages of the first second are in flight when the limit starts.
    let baseline_run =
        LatencyRun { duration: Duration::from_secs(1), ..create_run(6, &[(1, 1.15)]) };
    let completions = baseline_run.measure_load().completions;
    let baseline = compute_p99(completions.iter().filter(|it| it.published_at.as_millis() < 700));
    assert!(latencies_ms[5] - CONFIRMATION_MS < (baseline.as_millis() - CONFIRMATION_MS) * 5 / 4);
}

/// The peak and the length of the queue depend on the seed. With these, it is highest or longest.
#[test]
fn starved_node_stays_current_once_its_queue_has_drained() {
    for seed in [2, 4, 5] {
        let mut run = create_run(20, &[(1, 1.15)]);
        run.coalition.seed = seed;
        let (latencies_ms, copy_count) = measure_seconds(&run);
        let is_settled = latencies_ms[10..].iter().all(|&it| it < 200 + CONFIRMATION_MS);
        assert!(is_settled && copy_count < 1.05, "seed {seed}");
    }
}

/// Three seconds at half of the needed CPU leave a backlog that takes 1.5 s at twice as much.
#[test]
fn node_that_fell_behind_gains_at_the_rate_of_its_spare_cpu() {
    let (latencies_ms, copy_count) = measure_seconds(&create_run(9, &[(1, 0.5), (4, 2.0)]));
    assert!(latencies_ms[2] > 1500, "the CPU limit caused no lag");
    assert!(latencies_ms[8] < 300 && copy_count < 1.05);
}

/// With three times the needed CPU, a backlog of 4 s takes 2 s.
#[test]
fn returning_node_is_current_sooner_than_it_was_away() {
    let mut run = create_run(9, &[(0, 3.0)]);
    run.outage = Outage {
        links: (0..SLOW_NODE.0).map(|peer| (SLOW_NODE, NodeId(peer))).collect(),
        period: Duration::from_secs(1)..Duration::from_secs(5),
    };
    let (latencies_ms, copy_count) = measure_seconds(&run);
    assert!(latencies_ms[8] < 300 && copy_count < 1.05);
}

/// C2: the flood doubles the load for 7 s. Only one node, which no quorum needs, cannot carry that.
fn create_flood_run() -> LatencyRun {
    let mut run = LatencyRun {
        flooding_node: Some(NodeId(8)),
        unmeasured_nodes: vec![NodeId(8)],
        burst_period: Duration::from_secs(2)..Duration::from_secs(9),
        burst_factor: 27,
        ..create_run(12, &[(0, 1.6)])
    };
    run.settings.guaranteed_bytes_per_second = 7_800_000;
    run
}

/// The liar sends a whole window at once, which is scaled like the load.
#[test]
fn flood_of_a_liar_is_slowed_by_its_peers_acks() {
    let mut run = LatencyRun { byte_scale: Some(16), ..create_flood_run() };
    run.cpu_limits[0].core_count = 1.5;
    run.coalition.members.extend(run.flooding_node);
    let (latencies_ms, _) = measure_seconds(&run);
    assert!(latencies_ms[2] > latencies_ms[1], "the flood caused no queue");
    assert!(latencies_ms.iter().all(|&latency_ms| latency_ms < 700 + CONFIRMATION_MS));
    assert!(latencies_ms[11] < 200 + CONFIRMATION_MS);
}

#[test]
fn flood_of_one_firm_is_slowed_to_what_the_slowest_node_carries() {
    let mut run = create_flood_run();
    run.cpu_limits[0].core_count = 1.3 * RECEIVING_CORES;
    let measurement = run.measure_load();
    assert!(measurement.count_events(Counter::ChainThrottled, 4) > 0, "the flood was not slowed");
    let (latencies_ms, _) = summarize_seconds(&run, measurement);
    assert!(latencies_ms.iter().all(|&latency_ms| latency_ms < 700 + CONFIRMATION_MS));
    assert!(latencies_ms[11] < 200 + CONFIRMATION_MS);
}
