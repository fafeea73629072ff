//! `rivenhall-membership-model [FILTER]` runs the checks whose names contain FILTER.

use std::process::ExitCode;
use std::time::Instant;

use rivenhall_membership_model::{Outcome, list_checks};

fn main() -> ExitCode {
    let filter = std::env::args().nth(1).unwrap_or_default();
    let checks = Vec::from_iter(list_checks().filter(|check| check.name.contains(&filter)));
    if checks.is_empty() {
        eprintln!("no check's name contains FILTER {filter:?}; try seals/ or mutation/");
        return ExitCode::FAILURE;
    }
    let mut exit_code = ExitCode::SUCCESS;
    for check in checks {
        let start = Instant::now();
        let Outcome { state_count, violation } = (check.run)();
        let mut verdict = "ok";
        if violation.is_some() != check.is_violation_expected {
            (verdict, exit_code) = ("FAILED", ExitCode::FAILURE);
        }
        println!("{verdict} {}: {state_count} states, {} s", check.name, start.elapsed().as_secs());
        if let Some((property, trace)) = violation {
            println!("    {property}: {}", trace.join(", "));
        }
    }
    exit_code
}
