//! Prints latency and traffic for each simulated second of a cluster in the regions of
//! `data/regions.toml`. `docs/design/dissemination.md` has the commands.

use std::time::Duration;

use clap::Parser;
use rivenhall_protocol::{Counter, NodeId, Settings};
use rivenhall_simulation::liar::{Behavior, Coalition};
use rivenhall_simulation::{
    CpuLimit, IngressLimit, LatencyRun, Measurement, Outage, TcpModel, Traffic, compute_p99,
};
use serde::Deserialize;

/// Between a node's messages, and by default between its batches and its acks.
const INTERVAL: Duration = Duration::from_millis(20);
const FAULT_START: Duration = Duration::from_millis(1500);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(4..=256))]
    nodes: u16,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The names of the regions to use [default: all]
    #[arg(long, value_delimiter = ',')]
    regions: Vec<String>,
    /// What node 0 publishes per interval
    #[arg(long, default_value_t = 20_000)]
    hot_payload_bytes: usize,
    /// Node k publishes 1/(k+1) of what node 0 does, instead of one byte
    #[arg(long)]
    zipf: bool,
    /// Between regions
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=200))]
    loss_per_mille: u16,
    #[arg(long, default_value_t = 60_000, value_parser = clap::value_parser!(u16).range(576..))]
    packet_bytes: u16,
    #[arg(long, default_value_t = 2)]
    burst_factor: usize,
    /// Multiply the payloads by `--burst-factor` after 1.5 s, for this long
    #[arg(long, default_value_t = 0)]
    burst_seconds: u64,
    /// The nodes whose ingress is `--slow-percent` of the load after 1.5 s
    #[arg(long, value_delimiter = ',')]
    slow_nodes: Vec<u16>,
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..=1000))]
    slow_percent: u32,
    /// How long they are slow. Without this they stay slow, and are not measured
    #[arg(long, requires = "capacity_percent")]
    slow_seconds: Option<u64>,
    /// The ingress of a node that is not slow, in percent of the load
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1000))]
    capacity_percent: Option<u32>,
    /// Limit CPU instead of bandwidth: 100 percent are this many cores
    #[arg(long)]
    cores: Option<f64>,
    /// One byte counts as this many for the CPU and the limits, which saves memory
    #[arg(long, requires = "cores", value_parser = clap::value_parser!(u32).range(1..=100))]
    byte_scale: Option<u32>,
    /// Limit the disk instead of bandwidth
    #[arg(long, conflicts_with = "cores")]
    disk: bool,
    /// Cut these two regions off from each other after 1.5 s
    #[arg(long, num_args = 2, conflicts_with = "outage_seconds")]
    cut_regions: Vec<String>,
    /// Let the nodes choose their intervals, as in production. They adapt to the regions after 5 s
    #[arg(long)]
    adaptive_intervals: bool,
    /// Send no datagrams with parity under packet loss
    #[arg(long)]
    no_parity: bool,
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
    let measurement = run.measure_load();
    let Measurement { completions, traffic, max_backlogs, .. } = &measurement;
    let node_count = run.round_trips.len();
    println!(
        "second  p99 ms  max ms  backlog  writes/node  fetches  certificates  copies/node  \
         batch copies  ack copies     announced pulls   feeds     behind  congested"
    );
    for ((second, traffic), max_backlog) in (0..).zip(traffic).zip(max_backlogs) {
        let completions = completions.iter().filter(|it| it.published_at.as_secs() == second);
        let count_events = |counter| measurement.count_events(counter, second as usize);
        println!(
            "{second:>6} {:>7} {:>7} {max_backlog:>8} {:>12} {:>8} {:>13} {:>12.2} {:>13.1} {:>11.1} \
             {:>17} {:>7} {:>10} {:>10}",
            compute_p99(completions.clone()).as_millis(),
            completions.map(|it| it.latency).max().unwrap_or_default().as_millis(),
            traffic.write_count / node_count,
            traffic.fetch_count,
            traffic.certificate_count,
            traffic.sent_body_bytes as f64 / (traffic.signed_batch_bytes * (node_count - 1)) as f64,
            traffic.cross_region_batch_bytes as f64 / traffic.signed_batch_bytes as f64,
            traffic.cross_region_ack_count as f64 / traffic.signed_ack_count as f64,
            count_events(Counter::BatchesPulled),
            count_events(Counter::FeedSubscribed),
            count_events(Counter::FellBehind),
            count_events(Counter::Congested),
        );
    }
    let second_half = completions.iter().filter(|it| it.published_at >= run.duration / 2);
    let traffic = &traffic[traffic.len() / 2..];
    let compute_rate = |get_count: fn(&Traffic) -> usize| {
        traffic.iter().map(get_count).sum::<usize>() / (traffic.len() * node_count)
    };
    println!(
        "second half: p99 {} ms; {} kB and {} packets across regions per node and second",
        compute_p99(second_half).as_millis(),
        compute_rate(|it| it.cross_region_bytes) / 1000,
        compute_rate(|it| it.cross_region_packet_count),
    );
}

fn create_run(arguments: &Arguments, Regions { regions, round_trip_ms }: &Regions) -> LatencyRun {
    let nodes = (0..arguments.nodes).map(NodeId);
    let names = if arguments.regions.is_empty() { regions } else { &arguments.regions };
    let indexes = Vec::from_iter(names.iter().map(|name| {
        let index = regions.iter().position(|it| it == name);
        index.unwrap_or_else(|| panic!("unknown region {name}; expected one of {regions:?}"))
    }));
    // The hot sender is in the last region, which is the most remote.
    let get_region = |node: NodeId| indexes[(node.index() + indexes.len() - 1) % indexes.len()];
    let list_round_trips = |source| {
        let row = &round_trip_ms[get_region(source)];
        nodes.clone().map(|target| Duration::from_millis(row[get_region(target)])).collect()
    };
    let sender_count = if arguments.zipf { arguments.nodes.into() } else { 1 };
    let interval = (!arguments.adaptive_intervals).then_some(INTERVAL);
    let mut run = LatencyRun {
        settings: Settings {
            batch_interval: interval,
            ack_interval: interval,
            ..Settings::default()
        },
        round_trips: nodes.clone().map(list_round_trips).collect(),
        coalition: Coalition { seed: arguments.seed, ..Coalition::default() },
        message_interval: INTERVAL,
        payload_sizes: (1..=sender_count).map(|rank| arguments.hot_payload_bytes / rank).collect(),
        burst_period: FAULT_START..FAULT_START + Duration::from_secs(arguments.burst_seconds),
        burst_factor: arguments.burst_factor,
        byte_scale: arguments.byte_scale,
        tcp_model: Some(TcpModel {
            packet_bytes: arguments.packet_bytes.into(),
            loss_probability: f64::from(arguments.loss_per_mille) / 1000.0,
            uses_parity: !arguments.no_parity,
        }),
        duration: Duration::from_secs(arguments.seconds),
        ..LatencyRun::default()
    };
    limit_ingresses(&mut run, arguments);
    if !arguments.direct {
        run.settings.regions = nodes.clone().map(|it| regions[get_region(it)].clone()).collect();
    }
    let every_third = nodes.clone().step_by(3).skip(1);
    let links = nodes.clone().flat_map(|source| nodes.clone().map(move |it| (source, it)));
    if let Some(seconds) = arguments.outage_seconds {
        let others = every_third.clone().filter(|&node| get_region(node) != 0);
        let silent = nodes.clone().filter(|&node| get_region(node) == 0).chain(others);
        let silent = Vec::from_iter(silent.take(every_third.count()));
        run.outage = Outage {
            links: links.clone().filter(|link| silent.contains(&link.0)).collect(),
            period: FAULT_START..FAULT_START + Duration::from_secs(seconds),
        };
        run.unmeasured_nodes.extend(silent);
    } else if !arguments.liars.is_empty() {
        run.coalition.members = every_third.collect();
        run.coalition.behaviors = arguments.liars.iter().map(|&it| (it, FAULT_START)).collect();
    }
    let is_cut = |&(source, destination): &(NodeId, NodeId)| {
        arguments.cut_regions == [source, destination].map(|it| regions[get_region(it)].as_str())
    };
    if !arguments.cut_regions.is_empty() {
        run.outage =
            Outage { links: links.filter(is_cut).collect(), period: FAULT_START..run.duration };
        assert!(!run.outage.links.is_empty(), "--cut-regions expects two of {regions:?}");
    }
    run
}

fn limit_ingresses(run: &mut LatencyRun, arguments: &Arguments) {
    let load_bytes_per_second =
        run.payload_sizes.iter().sum::<usize>() as f64 / INTERVAL.as_secs_f64();
    let mut add_limit = |node, starts_at, percent| {
        if let Some(core_count) = arguments.cores.map(|it| it * f64::from(percent) / 100.0) {
            return run.cpu_limits.push(CpuLimit { node: NodeId(node), starts_at, core_count });
        }
        let bytes_per_second = (load_bytes_per_second * f64::from(percent) / 100.0).ceil() as u32;
        let limits = if arguments.disk { &mut run.disk_limits } else { &mut run.ingress_limits };
        limits.push(IngressLimit { node: NodeId(node), starts_at, bytes_per_second });
    };
    if let Some(percent) = arguments.capacity_percent {
        (0..arguments.nodes).for_each(|node| add_limit(node, Duration::ZERO, percent));
    }
    for &node in &arguments.slow_nodes {
        add_limit(node, FAULT_START, arguments.slow_percent);
        match arguments.slow_seconds.zip(arguments.capacity_percent) {
            Some((seconds, percent)) => {
                add_limit(node, FAULT_START + Duration::from_secs(seconds), percent)
            }
            None => run.unmeasured_nodes.push(NodeId(node)),
        }
    }
}
