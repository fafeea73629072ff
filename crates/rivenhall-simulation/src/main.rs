//! `rivenhall-testbed simulate` without the node's dependencies, for a short edit-and-run cycle.

use std::process::ExitCode;

use clap::Parser;
use rivenhall_simulation::{SimulateArguments, run_simulate};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let Err(error) = run_simulate(&SimulateArguments::parse()) else { return ExitCode::SUCCESS };
    eprintln!("error: {error}");
    ExitCode::FAILURE
}
