//! R6: slow start, packet loss and bad links between four distant regions, in simulated time.

use std::time::Duration;

use rivenhall_protocol::NodeId;
use rivenhall_simulation::liar::Behavior::*;
use rivenhall_simulation::{
    DiskLimit, IngressLimit, LatencyRun, Measurement, Outage, TcpModel, compute_p99,
};

/// Sao Paulo, Oregon, Singapore and Sydney. Node i is in region i modulo 4.
const ROUND_TRIPS_MS: [[u64; 4]; 4] =
    [[3, 175, 328, 312], [175, 3, 161, 141], [328, 161, 4, 95], [312, 141, 95, 4]];
const NODE_COUNT: u16 = 12;
const INTERVAL: Duration = Duration::from_millis(10);
/// B9: what the reports add to the p99, which is about the longest one-way delay.
const CONFIRMATION_MS: u128 = 155;
/// The minimum is one for each other region.
const MAX_COPY_COUNT: f64 = 3.0 * 9.0 / 7.0;

fn create_run(duration_seconds: u64, loss_probability: f64) -> LatencyRun {
    let regions = Vec::from_iter((0..NODE_COUNT).map(|node| usize::from(node % 4)));
    LatencyRun {
        payload_sizes: vec![20_000],
        tcp_model: Some(TcpModel { packet_bytes: 60_000, loss_probability, uses_parity: true }),
        duration: Duration::from_secs(duration_seconds),
        ..LatencyRun::with_regions(&regions, |source, it| ROUND_TRIPS_MS[source][it], INTERVAL)
    }
}

/// The p99 in milliseconds, and the copies of a batch across regions, in the last two seconds.
fn measure_end(run: &LatencyRun) -> (u128, f64) {
    let Measurement { completions, traffic, .. } = run.measure_load();
    let start = run.duration - Duration::from_secs(2);
    let p99 = compute_p99(completions.iter().filter(|it| it.published_at >= start));
    let traffic = traffic.iter().rev().take(2);
    let sent_bytes: usize = traffic.clone().map(|it| it.cross_region_batch_bytes).sum();
    let signed_bytes: usize = traffic.map(|it| it.signed_batch_bytes).sum();
    let result = (p99.as_millis(), sent_bytes as f64 / signed_bytes as f64);
    println!("p99 and copies across regions: {result:?}");
    result
}

#[test]
fn tenfold_load_on_cold_connections_settles_without_a_cascade_of_sources() {
    let mut run = create_run(6, 0.0);
    (run.burst_period, run.burst_factor) = (Duration::from_secs(1)..run.duration, 10);
    let (p99_ms, copy_count) = measure_end(&run);
    assert!(p99_ms <= 350 + CONFIRMATION_MS && copy_count <= MAX_COPY_COUNT);
}

#[test]
fn parity_hides_packet_loss_with_large_and_small_packets() {
    let cases = [(60_000, true), (1500, true), (60_000, false)];
    let [large_ms, small_ms, without_parity_ms] = cases.map(|(packet_bytes, uses_parity)| {
        let tcp_model = Some(TcpModel { packet_bytes, loss_probability: 0.01, uses_parity });
        measure_end(&LatencyRun { tcp_model, ..create_run(7, 0.0) }).0
    });
    assert!(large_ms.max(small_ms) <= 350 + CONFIRMATION_MS && large_ms < without_parity_ms);
}

#[test]
fn packet_loss_adds_little_to_silent_nodes() {
    let (mut run, silent_nodes) = (create_run(5, 0.001), [1, 6, 11].map(NodeId));
    let list_links = |&node| (0..NODE_COUNT).map(move |it| (node, NodeId(it)));
    let period = Duration::from_secs(1)..2 * run.duration;
    run.outage = Outage { links: silent_nodes.iter().flat_map(list_links).collect(), period };
    run.unmeasured_nodes = silent_nodes.into();
    assert!(measure_end(&run).0 <= 550 + CONFIRMATION_MS);
}

fn create_run_with_cut(duration_seconds: u64) -> LatencyRun {
    let mut run = create_run(duration_seconds, 0.0);
    let list_nodes = |region| (region..NODE_COUNT).step_by(4).map(NodeId);
    run.outage = Outage {
        links: list_nodes(0).flat_map(|node| list_nodes(3).map(move |it| (node, it))).collect(),
        period: Duration::from_secs(1)..2 * run.duration,
    };
    run
}

#[test]
fn regions_that_are_cut_off_from_each_other_communicate_through_a_third() {
    assert!(measure_end(&create_run_with_cut(5)).0 <= 500 + CONFIRMATION_MS);
}

#[test]
fn detour_hides_a_cut_within_a_second() {
    assert!(measure_end(&create_run_with_cut(4)).0 <= 350 + CONFIRMATION_MS);
}

/// Batches have one message or two, so they change between the small and the striped feeds.
#[test]
fn selective_liars_cost_about_as_much_as_silent_nodes() {
    let lies = [SelectiveBatches, SelectiveAcks, SelectiveRelay, WithholdAcks];
    let [silent_ms, lying_ms] = [&[Silent][..], &lies].map(|behaviors| {
        let mut run = create_run(5, 0.0);
        run.payload_sizes = vec![10_000; NODE_COUNT.into()];
        run.coalition.members = [3, 6, 9].map(NodeId).into();
        run.coalition.behaviors =
            behaviors.iter().map(|&it| (it, Duration::from_secs(1))).collect();
        measure_end(&run).0
    });
    assert!(lying_ms <= silent_ms + 30);
}

#[test]
fn node_with_a_tenth_of_the_needed_bandwidth_delays_no_other() {
    let (mut run, node) = (create_run(5, 0.0), NodeId(5));
    let limit = IngressLimit { node, starts_at: Duration::from_secs(1), bytes_per_second: 200_000 };
    (run.ingress_limits, run.unmeasured_nodes) = (vec![limit], vec![node]);
    assert!(measure_end(&run).0 <= 500 + CONFIRMATION_MS);
}

#[test]
fn node_with_a_tenth_of_the_needed_disk_speed_delays_no_other() {
    // At 20 MB/s, its unsynced records reach their limit within 2 s.
    let (mut run, node) = (
        LatencyRun { payload_sizes: vec![17_000; NODE_COUNT.into()], ..create_run(7, 0.0) },
        NodeId(5),
    );
    let limit = DiskLimit { node, starts_at: Duration::ZERO, bytes_per_second: 2_000_000 };
    (run.disk_limits, run.unmeasured_nodes) = (vec![limit], vec![node]);
    assert!(measure_end(&run).0 <= 500 + CONFIRMATION_MS);
}

#[test]
fn distant_sender_of_20_mb_per_second_settles_beside_a_slow_disk() {
    let (mut run, node) =
        (LatencyRun { payload_sizes: vec![200_000], ..create_run(7, 0.0) }, NodeId(5));
    let limit = DiskLimit { node, starts_at: Duration::ZERO, bytes_per_second: 2_000_000 };
    (run.disk_limits, run.unmeasured_nodes) = (vec![limit], vec![node]);
    assert!(measure_end(&run).0 <= 500 + CONFIRMATION_MS, "the cold start has not settled");
}
