//! R6: nodes that receive too slowly for a while must recover, in simulated time.

use std::time::Duration;

use rivenhall_protocol::{Counter, NodeId};
use rivenhall_simulation::liar::Behavior;
use rivenhall_simulation::{IngressLimit, LatencyRun, Measurement, Outage, TcpModel, compute_p99};

const NODE_COUNT: u16 = 9;
const REGION_SIZE: u16 = 3;
const INTERVAL: Duration = Duration::from_millis(10);
const LOAD_BYTES_PER_SECOND: u32 = 30_000_000;
const DURATION_SECONDS: u64 = 7;
/// From each of these seconds on, a slow node can receive this percentage of the load.
const CAPACITY_PERCENTAGES: [(u64, u32); 2] = [(1, 40), (2, 130)];
/// The p99 without a queue, until every node has delivered but not yet confirmed a message.
const DELIVERY_LATENCY: Duration = Duration::from_millis(107);
/// B9: one network delay.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(40);

fn create_run(slow_nodes: &[u16]) -> LatencyRun {
    let regions = Vec::from_iter((0..NODE_COUNT).map(|node| usize::from(node / REGION_SIZE)));
    let list_limits = |&node| {
        CAPACITY_PERCENTAGES.map(|(second, percentage)| IngressLimit {
            node: NodeId(node),
            starts_at: Duration::from_secs(second),
            bytes_per_second: LOAD_BYTES_PER_SECOND / 100 * percentage,
        })
    };
    LatencyRun {
        payload_sizes: vec![(INTERVAL * LOAD_BYTES_PER_SECOND).as_secs() as usize],
        ingress_limits: slow_nodes.iter().flat_map(list_limits).collect(),
        duration: Duration::from_secs(DURATION_SECONDS),
        ..LatencyRun::with_regions(
            &regions,
            |source, it| if it == source { 2 } else { 80 },
            INTERVAL,
        )
    }
}

fn assert_recovery(slow_nodes: &[u16]) {
    let Measurement { completions, traffic, .. } = create_run(slow_nodes).measure_load();
    let latencies = Vec::from_iter((0..DURATION_SECONDS).map(|second| {
        compute_p99(completions.iter().filter(|it| it.published_at.as_secs() == second))
    }));
    let copy_counts = Vec::from_iter(
        traffic.iter().map(|it| it.sent_body_bytes as f64 / it.signed_batch_bytes as f64),
    );
    println!("slow nodes {slow_nodes:?}: p99 {latencies:?}, copies {copy_counts:.1?}");
    let last_index = DURATION_SECONDS as usize - 1;
    // Later messages of the first second are in flight when the fault starts.
    let baseline = compute_p99(completions.iter().filter(|it| it.published_at.as_millis() < 700));
    println!("baseline {baseline:?}");
    assert!(latencies[1] > 3 * baseline, "the ingress limit caused no queue");
    assert!(latencies[last_index] < 2 * DELIVERY_LATENCY + CONFIRMATION_DELAY);
    assert!(copy_counts[last_index] < f64::from(NODE_COUNT));
}

#[test]
fn slow_node_recovers_with_little_spare_capacity() {
    assert_recovery(&[4]);
}

#[test]
fn slow_region_recovers_with_little_spare_capacity() {
    assert_recovery(&[3, 4, 5]);
}

/// The backlog is 1.5 s of the load, so it drains in 3 s at best.
#[test]
fn burst_above_the_capacity_of_all_nodes_drains_with_few_duplicates() {
    let payload_sizes = Vec::from_iter((1..=NODE_COUNT).map(|rank| 40_000 / usize::from(rank)));
    let bytes_per_second = 150 * payload_sizes.iter().sum::<usize>() as u32;
    let create_limit =
        |node| IngressLimit { node: NodeId(node), starts_at: Duration::ZERO, bytes_per_second };
    let run = LatencyRun {
        payload_sizes,
        burst_period: Duration::from_secs(1)..Duration::from_secs(4),
        burst_factor: 2,
        ingress_limits: (0..NODE_COUNT).map(create_limit).collect(),
        duration: Duration::from_secs(9),
        ..create_run(&[])
    };
    let Measurement { completions, traffic, .. } = run.measure_load();
    let last_p99 = compute_p99(completions.iter().filter(|it| it.published_at.as_secs() == 8));
    let sent_bytes: usize = traffic.iter().map(|it| it.sent_body_bytes).sum();
    let signed_bytes: usize = traffic.iter().map(|it| it.signed_batch_bytes).sum();
    let copies_per_node = sent_bytes as f64 / signed_bytes as f64 / f64::from(NODE_COUNT - 1);
    println!(
        "p99 {:?}, at last {last_p99:?}, copies {copies_per_node:.2}",
        compute_p99(&completions)
    );
    assert!(compute_p99(&completions) > Duration::from_secs(1), "the burst caused no queue");
    assert!(last_p99 < Duration::from_millis(300) && copies_per_node < 1.15);
}

/// R5: a fetch gets 4 MiB per round trip, which is 12.7 MB/s here. The only busy sender has 16 MB/s.
#[test]
fn distant_followers_catch_up_with_a_sender_that_is_faster_than_one_fetch() {
    assert_distant_followers_catch_up(0);
}

/// One connection carries no more than one fetch does, so the ranges must come from several peers.
#[test]
fn distant_followers_catch_up_with_other_seeds() {
    std::thread::scope(|scope| {
        for seed in 1..=12 {
            scope.spawn(move || assert_distant_followers_catch_up(seed));
        }
    });
}

fn assert_distant_followers_catch_up(seed: u64) {
    let (regions, interval) = ([0, 0, 0, 0, 0, 1, 1], Duration::from_millis(20));
    let links =
        [5, 6].into_iter().flat_map(|it| (0..5).map(move |peer| (NodeId(it), NodeId(peer))));
    let mut run = LatencyRun {
        payload_sizes: vec![320_000],
        outage: Outage { links: links.collect(), period: Duration::ZERO..Duration::from_secs(4) },
        tcp_model: Some(TcpModel {
            packet_bytes: 60_000,
            loss_probability: 0.0,
            uses_parity: true,
        }),
        duration: Duration::from_secs(28),
        ..LatencyRun::with_regions(
            &regions,
            |source, it| if it == source { 2 } else { 330 },
            interval,
        )
    };
    run.coalition.seed = seed;
    let Measurement { max_backlogs, .. } = run.measure_load();
    println!("seed {seed}: backlogs {max_backlogs:?}");
    assert!(max_backlogs[3] > 150, "the outage caused no backlog");
    assert!(max_backlogs[27] < 50, "the backlog exceeds one second of the load");
}

/// The silent node is the partner of node 0.
#[test]
fn feeds_stop_changing_beside_a_silent_node() {
    let (regions, interval) = ([0, 1, 2, 0, 1, 2, 0], Duration::from_millis(40));
    let mut run = LatencyRun {
        duration: Duration::from_secs(6),
        ..LatencyRun::with_regions(
            &regions,
            |source, it| if it == source { 2 } else { 80 },
            interval,
        )
    };
    run.coalition.members.insert(NodeId(1));
    run.coalition.behaviors.insert(Behavior::Silent, Duration::from_secs(1));
    let count = run.measure_load().count_events(Counter::FeedSubscribed, 5);
    assert!(count == 0, "feeds are still subscribed, {count} times a second");
}
