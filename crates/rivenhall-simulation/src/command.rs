//! The `simulate` command: its arguments, progress and summary.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use crate::config::MAX_DRAWN_NODE_COUNT;
use crate::coverage::Coverage;
use crate::runner::run_seeds;
use crate::world::{SeedOptions, has_member_changes, run_seed};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// In wall-clock time. The cost of a run is quadratic in the size of a larger committee.
const SEED_TIMEOUT: Duration = Duration::from_mins(5);
const FAILED_SEEDS: &str = include_str!("../failed-seeds.txt");

/// Run the protocol and storage code against simulated faults, and check every promise
#[derive(clap::Parser)]
pub struct SimulateArguments {
    /// One seed, a range A..B without B, or A.. together with --duration
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// The committee size [default: each seed draws one from 4 to 13]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(4..=256))]
    nodes: Option<u16>,
    /// How many seeds run at once [default: the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Start no seed after this time, such as 90s or 8h
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// Fail a seed that runs for longer than this [default: 5min, and more above 13 nodes]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    seed_timeout: Option<Duration>,
    /// Start no seed after this many have failed
    #[arg(long, value_name = "N", default_value = "100")]
    max_failures: NonZeroUsize,
    /// Also run every seed that has ever failed
    #[arg(long)]
    regressions: bool,
    /// Skip the seeds in which no node joins or leaves
    #[arg(long)]
    member_changes: bool,
    /// Fail if a coverage counter stays at zero
    #[arg(long)]
    check_coverage: bool,
    /// Print the hash of each run
    #[arg(long)]
    hashes: bool,
    /// Print every event, on one thread
    #[arg(long, conflicts_with = "threads")]
    trace: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SimulateError {
    #[error("the seeds {0:?} failed; repeat one with the same --nodes, --seeds SEED and --trace")]
    FailedSeeds(Vec<u64>),
    #[error("no seed reached the counters {0:?}")]
    UnreachedCounters(Vec<String>),
}

pub fn run_simulate(arguments: &SimulateArguments) -> Result<(), SimulateError> {
    let options =
        SeedOptions { node_count: arguments.nodes.map(usize::from), is_tracing: arguments.trace };
    let thread_count = (arguments.threads.or(thread::available_parallelism().ok()))
        .filter(|_| !arguments.trace)
        .map_or(1, NonZeroUsize::get);
    let started_at = Instant::now();
    let failures = RefCell::new(BTreeMap::new());
    let seeds = list_failed_seeds()
        .filter(|seed| arguments.regressions && !arguments.seeds.contains(seed))
        .chain(arguments.seeds.clone())
        .filter(|&seed| !arguments.member_changes || has_member_changes(seed))
        .take_while(|_| failures.borrow().len() < arguments.max_failures.get())
        .take_while(|_| arguments.duration.is_none_or(|limit| started_at.elapsed() < limit));

    let describe_progress = |passed_count: u64| {
        let (failed_count, elapsed_s) =
            (failures.borrow().len(), started_at.elapsed().as_secs_f64());
        let rate = passed_count as f64 / elapsed_s;
        format!(
            "{passed_count} seeds passed, {failed_count} failed in {elapsed_s:.0} s ({rate:.1}/s)"
        )
    };
    let (mut coverage, mut passed_count, mut reported_at) = (Coverage::default(), 0, started_at);
    let size_ratio = options.node_count.map_or(1, |it| it.div_ceil(MAX_DRAWN_NODE_COUNT)) as u32;
    let seed_timeout = arguments.seed_timeout.unwrap_or(SEED_TIMEOUT * size_ratio.pow(2));
    let run_seed = move |seed| run_seed(seed, options);
    for (seed, result) in run_seeds(seeds, thread_count, seed_timeout, run_seed) {
        match result {
            Ok(report) => {
                passed_count += 1;
                coverage.merge(&report.coverage);
                if arguments.hashes {
                    println!("seed {seed}: {}", report.hash);
                }
            }
            Err(message) => drop(failures.borrow_mut().insert(seed, message)),
        }
        if reported_at.elapsed() >= PROGRESS_INTERVAL {
            reported_at = Instant::now();
            eprintln!("{}, at seed {seed}", describe_progress(passed_count));
        }
    }

    println!("{coverage}\n{}", describe_progress(passed_count));
    let failures = failures.into_inner();
    failures.iter().for_each(|(seed, message)| println!("seed {seed} {message}"));
    if !failures.is_empty() {
        return Err(SimulateError::FailedSeeds(failures.into_keys().collect()));
    }
    let unreached = coverage.list_unreached();
    if arguments.check_coverage && !unreached.is_empty() {
        return Err(SimulateError::UnreachedCounters(unreached));
    }
    Ok(())
}

fn list_failed_seeds() -> impl Iterator<Item = u64> {
    let lines = FAILED_SEEDS.lines().filter(|line| !line.starts_with('#'));
    let parse_seed = |word: &str| word.parse().expect("failed-seeds.txt lists integers");
    lines.flat_map(str::split_whitespace).map(parse_seed)
}

fn parse_seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let parse_range = || match text.split_once("..") {
        None => text.parse().ok().and_then(|seed: u64| Some(seed..seed.checked_add(1)?)),
        Some((start, "")) => Some(start.parse().ok()?..u64::MAX),
        Some((start, end)) => Some(start.parse().ok()?..end.parse().ok()?),
    };
    let range = parse_range().filter(|range| !range.is_empty());
    range.ok_or("expected a seed such as 17, or a range such as 0..1000 with A below B")
}
