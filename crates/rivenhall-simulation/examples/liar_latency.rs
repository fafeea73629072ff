//! Prints what f liars add to honest senders' p99, compared with the same nodes silent, over random
//! placements in the regions of `data/regions.toml`. `journal/decisions/late-chains.md` has the
//! command.

use std::time::Duration;

use clap::Parser;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rivenhall_protocol::NodeId;
use rivenhall_simulation::liar::{Behavior, Coalition};
use rivenhall_simulation::{LatencyRun, compute_p99};
use serde::Deserialize;

type Strategy = Vec<Behavior>;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(4..=256))]
    nodes: u16,
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    placements: u64,
    /// The simulated duration of each run
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// Each a comma-separated list of behaviors, such as withhold_acks,delay_frames
    #[arg(required = true, value_parser = parse_strategy)]
    strategies: Vec<Strategy>,
}

#[derive(Deserialize)]
struct Regions {
    round_trip_ms: Vec<Vec<u64>>,
}

fn main() {
    let arguments = Arguments::parse();
    let regions = toml::from_str(include_str!("../../../data/regions.toml")).expect("valid TOML");
    let mut runs: Vec<_> =
        (0..arguments.placements).map(|seed| create_run(&arguments, &regions, seed)).collect();
    let baselines_ms: Vec<_> =
        runs.iter_mut().map(|run| measure_p99_ms(run, &[Behavior::Silent])).collect();
    println!("median increase   largest increase   placements above the largest round trip");
    for strategy in &arguments.strategies {
        let (mut increases_ms, mut miss_count) = (Vec::new(), 0);
        for (run, baseline_ms) in runs.iter_mut().zip(&baselines_ms) {
            let increase_ms = measure_p99_ms(run, strategy) - baseline_ms;
            let mut round_trips = run.round_trips.iter().flatten();
            miss_count += usize::from(round_trips.all(|it| increase_ms > it.as_millis() as i64));
            increases_ms.push(increase_ms);
        }
        increases_ms.sort_unstable();
        let (median_ms, max_ms) = (increases_ms[runs.len() / 2], increases_ms[runs.len() - 1]);
        println!("{median_ms:>12} ms {max_ms:>15} ms {miss_count:>5}   {strategy:?}");
    }
}

fn parse_strategy(names: &str) -> Result<Strategy, serde::de::value::Error> {
    names.split(',').map(str::parse).collect()
}

fn create_run(arguments: &Arguments, Regions { round_trip_ms }: &Regions, seed: u64) -> LatencyRun {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let regions: Vec<_> =
        (0..arguments.nodes).map(|_| random.random_range(..round_trip_ms.len())).collect();
    let list_round_trips = |&source: &usize| {
        regions.iter().map(|&target| Duration::from_millis(round_trip_ms[source][target])).collect()
    };
    let members = (0..arguments.nodes).map(NodeId).sample(&mut random, (regions.len() - 1) / 3);
    LatencyRun {
        round_trips: regions.iter().map(list_round_trips).collect(),
        coalition: Coalition { members: members.into_iter().collect(), seed, ..Default::default() },
        message_interval: Duration::from_millis(20),
        duration: Duration::from_secs(arguments.seconds),
        ..LatencyRun::default()
    }
}

fn measure_p99_ms(run: &mut LatencyRun, strategy: &[Behavior]) -> i64 {
    run.coalition.behaviors = strategy.iter().map(|&behavior| (behavior, Duration::ZERO)).collect();
    compute_p99(&run.measure_load().completions).as_millis() as i64
}
