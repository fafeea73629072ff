//! C2: prints the latency of the reference load under a flood or a burst, while a few machines at a
//! time are short of CPU. `journal/decisions/overload.md` has the results.

use std::time::Duration;

use clap::Parser;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rivenhall_protocol::NodeId;
use rivenhall_simulation::{CpuLimit, LatencyRun, Measurement, compute_p99};

const INTERVAL: Duration = Duration::from_millis(30);
/// 50,000 messages of 2 KiB.
const REFERENCE_BYTES_PER_SECOND: f64 = 105e6;
const REGION_SIZE: usize = 8;
const BYTE_SCALE: u32 = 32;
/// How long one machine is slow.
const STEAL_SECONDS: u64 = 6;
const RECOVERY_DURATION: Duration = Duration::from_secs(7);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(4..=64))]
    nodes: u16,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The time at the reference load before the overload
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..))]
    warmup_seconds: u64,
    /// The duration of the overload
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// This node offers three times the reference load. Without it, all nodes double their load
    #[arg(long)]
    flooding_node: Option<u16>,
    /// The flooding node ignores its own limit
    #[arg(long, requires = "flooding_node")]
    liar: bool,
    /// The cores of a slow machine. The others have 4
    #[arg(long, default_value_t = 1.45)]
    slow_cores: f64,
}

fn main() {
    let run = create_run(&Arguments::parse());
    let Measurement { completions, traffic, .. } = run.measure_load();
    println!("second  p99 ms  sent MB/s");
    for (second, traffic) in (0..).zip(traffic) {
        let p99 = compute_p99(completions.iter().filter(|it| it.published_at.as_secs() == second));
        let sent_bytes = traffic.signed_batch_bytes * BYTE_SCALE as usize;
        println!("{second:>6} {:>7} {:>10}", p99.as_millis(), sent_bytes / 1_000_000);
    }
    let overloaded = completions.iter().filter(|it| run.burst_period.contains(&it.published_at));
    let max_latency = overloaded.clone().map(|it| it.latency).max().unwrap_or_default();
    let [p99_ms, max_ms] = [compute_p99(overloaded), max_latency].map(|it| it.as_millis());
    println!("during the overload: p99 {p99_ms} ms, at most {max_ms} ms");
}

fn create_run(arguments: &Arguments) -> LatencyRun {
    let node_count = usize::from(arguments.nodes);
    let regions =
        Vec::from_iter((0..node_count).map(|index| index % node_count.div_ceil(REGION_SIZE)));
    let weights = (1..=node_count).map(|rank| 1.0 / rank as f64);
    let hot_payload_bytes = REFERENCE_BYTES_PER_SECOND * INTERVAL.as_secs_f64()
        / (f64::from(BYTE_SCALE) * weights.clone().sum::<f64>());
    let start = Duration::from_secs(arguments.warmup_seconds);
    let end = start + Duration::from_secs(arguments.seconds);
    let mut run = LatencyRun {
        payload_sizes: weights.map(|weight| (hot_payload_bytes * weight) as usize).collect(),
        byte_scale: Some(BYTE_SCALE),
        burst_period: start..end,
        burst_factor: 2,
        duration: end + RECOVERY_DURATION,
        ..LatencyRun::with_regions(&regions, |from, to| if from == to { 2 } else { 220 }, INTERVAL)
    };
    run.coalition.seed = arguments.seed;
    // These few large messages lack the fixed costs that are a tenth of the reference load.
    let guaranteed_rate = &mut run.settings.guaranteed_bytes_per_second;
    *guaranteed_rate = *guaranteed_rate / u64::from(BYTE_SCALE) * 9 / 10;
    run.cpu_limits = draw_cpu_limits(arguments, run.duration);
    if let Some(node) = arguments.flooding_node.map(NodeId) {
        let size_bytes = run.payload_sizes.get(node.index());
        let size_bytes = size_bytes.expect("--flooding-node must be below --nodes");
        run.burst_factor = 1 + 3 * run.payload_sizes.iter().sum::<usize>() / size_bytes;
        (run.flooding_node, run.unmeasured_nodes) = (Some(node), vec![node]);
        run.coalition.members.extend(arguments.liar.then_some(node));
    }
    run
}

/// Two machines are slow at a time. The busiest are not, because they would lag without any overload.
fn draw_cpu_limits(arguments: &Arguments, duration: Duration) -> Vec<CpuLimit> {
    let create_limit = |node, second, core_count| CpuLimit {
        node: NodeId(node),
        starts_at: Duration::from_secs(second),
        core_count,
    };
    let mut random = StdRng::seed_from_u64(arguments.seed);
    let mut limits = Vec::from_iter((0..arguments.nodes).map(|node| create_limit(node, 0, 4.0)));
    for second in (1..duration.as_secs()).step_by(STEAL_SECONDS as usize / 2) {
        let node = random.random_range(arguments.nodes / 4..arguments.nodes);
        limits.push(create_limit(node, second, arguments.slow_cores));
        limits.push(create_limit(node, second + STEAL_SECONDS, 4.0));
    }
    limits
}
