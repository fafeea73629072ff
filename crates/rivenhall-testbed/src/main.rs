//! The `rivenhall-testbed` command line.

use std::{
    fs::File,
    io::{self, Write},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Parser};
use rivenhall_simulation::{SimulateArguments, run_simulate};
use rivenhall_testbed::{CompareCommand, LiarCommand, RunOptions, Scenario, run_scenario};
use tokio::signal::unix::{SignalKind, signal};

#[derive(Parser)]
#[command(version, about)]
enum Command {
    /// Run a scenario with real node processes on this machine, and check every promise
    Run(RunArguments),
    Compare(CompareCommand),
    #[command(subcommand)]
    Node(LiarCommand),
    Simulate(SimulateArguments),
}

#[derive(Args)]
struct RunArguments {
    /// The scenario file, such as scenarios/smoke.toml
    scenario: PathBuf,
    /// Write the result to this file as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// The node binary [default: `rivenhall` in the directory of this binary]
    #[arg(long, value_name = "FILE")]
    node_binary: Option<PathBuf>,
    /// Keep the nodes' configuration, logs and data in this new or empty directory
    #[arg(long, value_name = "DIR")]
    work_directory: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Run(arguments) => run_command(arguments).await,
        Command::Compare(command) => command.run(),
        Command::Node(command) => command.run().await,
        Command::Simulate(arguments) => run_simulate(&arguments).map_err(Into::into),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

async fn run_command(arguments: RunArguments) -> Result<()> {
    let scenario = Scenario::load(&arguments.scenario)?;
    let options = RunOptions {
        node_binary: find_node_binary(arguments.node_binary)?,
        work_directory: arguments.work_directory,
    };
    // Created first, so that a bad path costs no run and an earlier report cannot pass for this one.
    let create_report_file = |path: PathBuf| {
        File::create(&path).with_context(|| format!("cannot create --report {}", path.display()))
    };
    let report_file = arguments.report.map(create_report_file).transpose()?;

    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    eprintln!("running {}", arguments.scenario.display());
    // Cancelling the run kills the nodes and removes the temporary directory.
    let report = tokio::select! {
        result = run_scenario(scenario, &options) => result?,
        _ = interrupt.recv() => bail!("stopped by SIGINT"),
        _ = terminate.recv() => bail!("stopped by SIGTERM"),
    };

    if let Some(mut file) = report_file {
        writeln!(file, "{}", serde_json::to_string_pretty(&report)?)
            .context("cannot write the --report file")?;
    }
    writeln!(io::stdout(), "{report}")?;
    ensure!(report.has_passed(), "scenario {} failed", arguments.scenario.display());
    Ok(())
}

fn find_node_binary(argument: Option<PathBuf>) -> Result<PathBuf> {
    if let Some(path) = argument {
        return path.canonicalize().with_context(|| {
            format!("--node-binary is {}; give the path of a `rivenhall` binary", path.display())
        });
    }
    let path = std::env::current_exe()?.with_file_name("rivenhall");
    let profile_flag = if cfg!(debug_assertions) { "" } else { " --release" };
    ensure!(
        path.is_file(),
        "the node binary {} does not exist; build it with `cargo build{profile_flag} -p rivenhall`, \
         or pass --node-binary",
        path.display()
    );
    Ok(path)
}
