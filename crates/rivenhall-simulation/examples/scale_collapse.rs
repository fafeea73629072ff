//! Prints the latency, CPU time and traffic of a large committee for each simulated second, in the
//! regions of `data/regions.toml`. `journal/decisions/scale-collapse.md` has commands and results.

use std::path::PathBuf;

use clap::Parser;
use rivenhall_simulation::ScaleRun;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// In place of `data/regions.toml`. 250 nodes in two regions have the hops of 1,000 in eight
    #[arg(long)]
    regions_file: Option<PathBuf>,
    #[command(flatten)]
    run: ScaleRun,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let Arguments { regions_file, run } = Arguments::parse();
    let text = regions_file.map(std::fs::read_to_string).transpose()?;
    let regions =
        toml::from_str(text.as_deref().unwrap_or(include_str!("../../../data/regions.toml")))?;
    print!("{}", run.simulate(&regions));
    Ok(())
}
