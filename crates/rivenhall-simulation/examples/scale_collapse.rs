//! Prints the latency, CPU time and traffic of a large committee for each simulated second, in the
//! regions of `data/regions.toml`. `journal/scale-collapse.md` has commands and results.

use clap::Parser;
use rivenhall_simulation::ScaleRun;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let regions = toml::from_str(include_str!("../../../data/regions.toml")).expect("valid TOML");
    print!("{}", ScaleRun::parse().simulate(&regions));
}
