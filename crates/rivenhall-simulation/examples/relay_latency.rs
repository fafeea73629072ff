//! Prints latency and traffic for each simulated second of a cluster in the regions of
//! `data/regions.toml`. `docs/relays.md` has the commands.

use std::time::Duration;

use clap::Parser;
use rivenhall_protocol::{NodeId, Settings};
use rivenhall_simulation::liar::{Behavior, Coalition};
use rivenhall_simulation::{LatencyRun, Measurement, Outage, compute_p99};
use serde::Deserialize;

/// What 64 nodes use.
const INTERVAL: Duration = Duration::from_millis(10);
const FAULT_START: Duration = Duration::from_millis(1500);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(4..=256))]
    nodes: u16,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// What node 0 publishes per interval
    #[arg(long, default_value_t = 20_000)]
    hot_payload_bytes: usize,
    /// Use no regional relays
    #[arg(long)]
    direct: bool,
    /// Cut off f nodes after 1.5 s, for this long; the first region is among them
    #[arg(long, conflicts_with = "liars")]
    outage_seconds: Option<u64>,
    /// The behaviors that f nodes start after 1.5 s, such as withhold_acks,selective_relay
    #[arg(long, value_delimiter = ',')]
    liars: Vec<Behavior>,
}

#[derive(Deserialize)]
struct Regions {
    regions: Vec<String>,
    round_trip_ms: Vec<Vec<u64>>,
}

fn main() {
    let regions = toml::from_str(include_str!("../../../data/regions.toml")).expect("valid TOML");
    let run = create_run(&Arguments::parse(), &regions);
    let Measurement { completions, traffic } = run.measure_load();
    println!(
        "second  p99 ms  max ms  writes/node  fetches  batch copies  ack copies across regions"
    );
    for (second, traffic) in (0..).zip(traffic) {
        let completions = completions.iter().filter(|it| it.published_at.as_secs() == second);
        println!(
            "{second:>6} {:>7} {:>7} {:>12} {:>8} {:>13.1} {:>11.1}",
            compute_p99(completions.clone()).as_millis(),
            completions.map(|it| it.latency).max().unwrap_or_default().as_millis(),
            traffic.write_count / run.round_trips.len(),
            traffic.fetch_count,
            traffic.cross_region_batch_bytes as f64 / traffic.signed_batch_bytes as f64,
            traffic.cross_region_ack_count as f64 / traffic.signed_ack_count as f64,
        );
    }
}

fn create_run(arguments: &Arguments, Regions { regions, round_trip_ms }: &Regions) -> LatencyRun {
    let nodes = (0..arguments.nodes).map(NodeId);
    // The hot sender is in the last region, which is the most remote.
    let get_region = |node: NodeId| (node.index() + regions.len() - 1) % regions.len();
    let list_round_trips = |source| {
        let row = &round_trip_ms[get_region(source)];
        nodes.clone().map(|target| Duration::from_millis(row[get_region(target)])).collect()
    };
    let mut run = LatencyRun {
        settings: Settings {
            batch_interval: Some(INTERVAL),
            ack_interval: Some(INTERVAL),
            ..Settings::default()
        },
        round_trips: nodes.clone().map(list_round_trips).collect(),
        coalition: Coalition { seed: arguments.seed, ..Coalition::default() },
        message_interval: INTERVAL,
        hot_payload_bytes: arguments.hot_payload_bytes,
        outage: Outage::default(),
        ingress_limits: Vec::new(),
        duration: Duration::from_secs(arguments.seconds),
    };
    if !arguments.direct {
        run.settings.regions = nodes.clone().map(|it| regions[get_region(it)].clone()).collect();
    }
    let every_third = nodes.clone().step_by(3).skip(1);
    if let Some(seconds) = arguments.outage_seconds {
        let others = every_third.clone().filter(|&node| get_region(node) != 0);
        let silent = nodes.filter(|&node| get_region(node) == 0).chain(others);
        run.outage.nodes = silent.take(every_third.count()).collect();
        run.outage.period = FAULT_START..FAULT_START + Duration::from_secs(seconds);
    } else if !arguments.liars.is_empty() {
        run.coalition.members = every_third.collect();
        run.coalition.behaviors = arguments.liars.iter().map(|&it| (it, FAULT_START)).collect();
    }
    run
}
