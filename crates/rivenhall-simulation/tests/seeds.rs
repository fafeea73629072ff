//! The few seeds that an unoptimized build has time for. `scripts/test` runs the full range.

use clap::Parser;
use rivenhall_simulation::{SeedOptions, SimulateArguments, SimulateError, run_seed, run_simulate};

fn parse_arguments(line: &str) -> Result<SimulateArguments, clap::Error> {
    SimulateArguments::try_parse_from(["simulate"].into_iter().chain(line.split(' ')))
}

#[test]
fn promises_hold_under_random_faults() {
    assert_eq!(run_simulate(&parse_arguments("--seeds 0..12").unwrap()), Ok(()));
}

#[test]
fn seed_reproduces_its_run() {
    let options = SeedOptions { node_count: Some(4), ..SeedOptions::default() };
    let run_range = || Vec::from_iter((0..4).map(|seed| run_seed(seed, options)));
    let reports = run_range();
    assert_eq!(reports, run_range());
    assert!(reports.windows(2).all(|pair| pair[0].hash != pair[1].hash));
}

#[test]
fn unreached_counter_fails_the_coverage_check() {
    let result = run_simulate(&parse_arguments("--seeds 0 --nodes 4 --check-coverage").unwrap());
    assert!(matches!(result, Err(SimulateError::UnreachedCounters(_))), "{result:?}");
}

#[test]
fn empty_or_malformed_seed_range_is_rejected() {
    for seeds in ["5..5", "9..3", "..4", "a..b", "1..=3", "18446744073709551615"] {
        assert!(parse_arguments(&format!("--seeds {seeds}")).is_err(), "--seeds {seeds}");
    }
}
