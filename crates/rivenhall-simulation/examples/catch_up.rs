//! Prints, for each simulated second, the lag and the work of one node that was paused or
//! stopped under the reference load. `docs/design/dissemination.md` has the command.

use std::time::Duration;

use clap::Parser;
use rivenhall_protocol::Limits;
use rivenhall_simulation::CatchUpRun;
use serde::Deserialize;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FAULT_START: Duration = Duration::from_secs(4);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(5..))]
    seconds: u64,
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(16..=1024))]
    nodes: u16,
    /// How long a peer takes to answer a request
    #[arg(long, default_value_t = 10)]
    service_ms: u64,
    /// How long the node does nothing, after 4 s
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u64).range(1..))]
    fault_ms: u64,
    /// The index of the node's region in data/regions.toml
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u8).range(..8))]
    region: u8,
    /// Stop the node instead of pausing it
    #[arg(long)]
    restart: bool,
    /// After the restart, the node has no peer in its region
    #[arg(long, requires = "restart")]
    region_down: bool,
    /// Peers hold only shards of ranges that are older than this
    #[arg(long)]
    compaction_seconds: Option<u64>,
    /// The CPU of the node's machine. A live node needs about 100
    #[arg(long, default_value_t = 250, value_parser = clap::value_parser!(u32).range(1..))]
    cpu_percent: u32,
}

#[derive(Deserialize)]
struct Regions {
    round_trip_ms: Vec<Vec<u64>>,
}

fn main() {
    let arguments = Arguments::parse();
    let Regions { mut round_trip_ms } =
        toml::from_str(include_str!("../../../data/regions.toml")).expect("valid TOML");
    round_trip_ms.rotate_left(arguments.region.into());
    round_trip_ms.iter_mut().for_each(|row| row.rotate_left(arguments.region.into()));
    let run = CatchUpRun {
        link_bytes_per_second: None,
        node_count: arguments.nodes,
        service_time: Duration::from_millis(arguments.service_ms),
        round_trip_ms,
        max_payload_bytes: 650_000,
        range_bytes: Limits::default().range_bytes,
        core_count: f64::from(arguments.cpu_percent) / 100.0,
        fault_period: FAULT_START..FAULT_START + Duration::from_millis(arguments.fault_ms),
        is_restarted: arguments.restart,
        is_region_down: arguments.region_down,
        overloaded_peers: Vec::new(),
        compaction_age: arguments.compaction_seconds.map(Duration::from_secs),
        duration: Duration::from_secs(arguments.seconds),
    };
    let (samples, mut signature_count) = (run.measure_seconds(), 0);
    println!("second  lag ms  received MB  pending MB  requests  signatures  replica cores");
    for (second, sample) in (1..).zip(&samples) {
        println!(
            "{second:>6} {:>7} {:>12} {:>11} {:>9} {:>11} {:>14.3}",
            sample.lag.as_millis(),
            sample.received_body_bytes / 1_000_000,
            sample.pending_bytes / 1_000_000,
            sample.request_counts.values().sum::<usize>(),
            sample.signature_count
                - std::mem::replace(&mut signature_count, sample.signature_count),
            sample.replica_time.as_secs_f64(),
        );
    }
    let samples = samples.get(FAULT_START.as_secs() as usize..).unwrap_or_default();
    let received_bytes: usize = samples.iter().map(|sample| sample.received_body_bytes).sum();
    let copy_count = received_bytes as f64 / run.get_load_bytes() / samples.len() as f64;
    let following_count = samples.last().map_or(0, |sample| sample.following_count);
    println!("copies {copy_count:.3}, started to follow {following_count} times");
}
