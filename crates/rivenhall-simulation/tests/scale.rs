//! Committees in the eight regions whose machines are unequal. The backlog must always drain.

use clap::Parser;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rivenhall_protocol::TrafficKind;
use rivenhall_simulation::{ScaleReport, ScaleRun};

/// By seed. The first has no relays, and the last has regions that are no full mesh.
const NODE_COUNTS: [u16; 6] = [7, 16, 24, 40, 64, 96];
/// The two largest sizes take minutes. `DRAIN_SEEDS=4..60` selects other seeds.
const DEFAULT_SEEDS: &str = "0..4";
const FAULT_SECONDS: u64 = 3;

fn simulate(arguments: &str) -> ScaleReport {
    let regions = toml::from_str(include_str!("../../../data/regions.toml")).unwrap();
    let arguments = ["scale_collapse", "--threads", "1"].into_iter().chain(arguments.split(' '));
    ScaleRun::parse_from(arguments).simulate(&regions)
}

#[test]
fn each_batch_crosses_to_each_other_region_once_without_faults() {
    let report = simulate("--nodes 16 --rate 2000 --seconds 3");
    let sample = &report.samples[2];
    let [batch_index, duplicate_index] =
        [TrafficKind::Batch, TrafficKind::DuplicateBatch].map(|kind| kind as usize);
    // Each node lacks its own batches, and headers add to the payload.
    assert!((0.9..1.1).contains(&sample.received_ratios[batch_index]), "{report}");
    assert!((6.5..8.0).contains(&sample.remote_ratios[batch_index]), "{report}");
    assert!(sample.received_ratios[duplicate_index] < 0.01, "{report}");
    assert_eq!(report.incomplete_count, 0, "{report}");
}

#[test]
fn backlog_drains_after_nodes_are_starved_paused_or_overloaded() {
    for arguments in [
        "--nodes 16 --slow-count 3 --slow-cores 0.02",
        "--nodes 24 --slow-count 2 --slow-cores 0 --seed 2",
        "--nodes 16 --burst-factor 10 --cores 0.35 --spread 0.3 --seed 3",
    ] {
        let timing = "--rate 2000 --fault-start 1 --fault-seconds 2 --seconds 4 --drain-seconds 4";
        let report = simulate(&format!("{arguments} {timing}"));
        assert!(report.samples.iter().any(|it| it.lag_ms[1] > 800), "{arguments}\n{report}");
        assert_eq!(report.incomplete_count, 0, "{arguments}\n{report}");
    }
}

/// Every quorum needs the starved region. Without subscriptions, its repairs kept the p99 at 1.5 s.
#[test]
fn region_of_congested_nodes_bypasses_liars() {
    let report = simulate(
        "--nodes 16 --rate 10000 --seconds 6 --abstaining-count 5 --slow-region 2 --slow-cores 0.27 \
         --fault-start 0 --fault-seconds 9",
    );
    assert!(report.samples[3..6].iter().all(|it| it.p99_ms[3] < 1100), "{report}");
}

/// That node falls behind, and only subscriptions carry its chain. Without them, the p99 was 2.2 s.
#[test]
fn node_with_liars_on_all_links_does_not_delay_its_messages_at_other_nodes() {
    let report = simulate(
        "--nodes 32 --rate 10000 --seconds 4 --dropping-count 10 --eclipsed-node 20 --fault-start 0",
    );
    assert!(report.samples[2..4].iter().all(|it| it.p99_ms[3] < 750), "{report}");
}

#[derive(Clone, Copy)]
enum Fault {
    Starvation,
    Pause,
    Overload,
}

/// The load continues after the fault. The slowest machine has at least 1.5 times the CPU that the
/// busiest needs for it, and a fault leaves a backlog of about [`FAULT_SECONDS`]. So that
/// needs twice as long to drain at best, and may take four times as long.
fn assert_backlog_drains(fault: Fault, seed: u64) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let node_count = NODE_COUNTS[seed as usize % NODE_COUNTS.len()];
    // A large committee has long intervals, which keeps the test short.
    let interval_ms = 30.max(3 * node_count);
    let (rate, skew) = (random.random_range(4000..=12_000), random.random_range(0.5..1.0));
    let load = format!(
        "--nodes {node_count} --interval-ms {interval_ms} --rate {rate} --skew {skew:.2} --seed {seed}"
    );
    let baseline = simulate(&format!("{load} --seconds 3 --drain-seconds 2")).samples.remove(2);
    let min_cores = baseline.core_counts[1] * random.random_range(1.5..2.0);
    let spread = random.random_range(0.0..0.33);
    let slow_nodes = match random.random_bool(0.25) {
        true => format!("--slow-region {}", random.random_range(0..7)),
        false => format!("--slow-count {}", random.random_range(1..=(node_count - 1) / 3)),
    };
    let fault = match fault {
        Fault::Starvation => {
            format!("{slow_nodes} --slow-cores {:.3}", baseline.core_counts[0] / 4.0)
        }
        Fault::Pause => format!("{slow_nodes} --slow-cores 0"),
        // Receiving and storing a payload alone takes 12 µs.
        Fault::Overload => {
            let capacity = min_cores / (1.0 - spread) / (12e-6 * f64::from(rate));
            format!("--burst-factor {:.1}", capacity * random.random_range(1.0..1.3))
        }
    };
    let load_seconds = 1 + 5 * FAULT_SECONDS;
    let arguments = format!(
        "{load} --cores {:.3} --spread {spread:.2} {fault} --fault-start 1 --fault-seconds \
         {FAULT_SECONDS} --seconds {load_seconds} --drain-seconds 3",
        min_cores / (1.0 - spread)
    );
    let report = simulate(&arguments);
    let context = format!("scale_collapse {arguments}\n{report}");
    let max_lag_ms = baseline.lag_ms[1] * 3 / 2;
    assert!(report.samples.iter().any(|it| it.lag_ms[1] > max_lag_ms), "no backlog: {context}");
    let last_sample = &report.samples[load_seconds as usize - 1];
    assert!(last_sample.lag_ms[1] <= max_lag_ms, "the lag exceeds {max_lag_ms} ms: {context}");
    assert_eq!(report.incomplete_count, 0, "{context}");
}

fn run_seeds(fault: Fault) {
    let seeds = std::env::var("DRAIN_SEEDS").unwrap_or(DEFAULT_SEEDS.into());
    let (start, end) = seeds.split_once("..").expect("DRAIN_SEEDS is a range");
    (start.parse().unwrap()..end.parse().unwrap())
        .for_each(|seed| assert_backlog_drains(fault, seed));
}

#[test]
fn backlog_of_starved_nodes_drains_under_load_at_every_size() {
    run_seeds(Fault::Starvation);
}

#[test]
fn backlog_of_paused_nodes_drains_under_load_at_every_size() {
    run_seeds(Fault::Pause);
}

#[test]
fn backlog_of_a_common_overload_drains_under_load_at_every_size() {
    run_seeds(Fault::Overload);
}
