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
use rivenhall_testbed::{
    CompareCommand, Deployment, HostOptions, LiarCommand, MergeOptions, NullBroadcastOptions,
    PrepareOptions, Report, RunOptions, merge_records, run_host, run_null_broadcast, run_scenario,
};
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
enum Command {
    /// Run a scenario with real node processes on this machine, and check every promise
    Run {
        #[command(flatten)]
        options: RunOptions,
        #[command(flatten)]
        output: ReportOutput,
    },
    /// Write the keys and configuration for running a scenario on many machines
    Prepare(PrepareOptions),
    /// Run this machine's share of a prepared scenario; repeat the command after a power loss
    ///
    /// Allow 1,000 nodes a minute to connect; `start_seconds` reports what they took. With
    /// --time-limit, a run that does not drain still ends at a known time, with its records.
    ///
    /// After a power loss, a machine's last second of receipts is not on record, unless the clients
    /// run on a --client-host. The machines adopt the clock of host 0, and report the remaining
    /// difference as `clock_error_ms`. It adds to the latency, but no check depends on a clock.
    Host(HostOptions),
    /// Measure the lag that this machine adds to a broadcast without any protocol
    NullBroadcast(NullBroadcastOptions),
    /// Merge the records of all machines, and check every promise
    Merge {
        #[command(flatten)]
        options: MergeOptions,
        #[command(flatten)]
        output: ReportOutput,
    },
    Compare(CompareCommand),
    #[command(subcommand)]
    Node(LiarCommand),
    Simulate(SimulateArguments),
}

#[derive(Args)]
struct ReportOutput {
    /// Write the result to this file as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> ExitCode {
    match run_command(Command::parse()).await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Run { options, output } => {
            output.write_report(run_until_signal(run_scenario(&options))).await
        }
        Command::Prepare(options) => {
            Ok(writeln!(io::stdout(), "{}", Deployment::prepare(&options)?)?)
        }
        Command::Host(options) => run_until_signal(run_host(&options)).await,
        Command::NullBroadcast(options) => run_null_broadcast(&options),
        Command::Merge { options, output } => {
            output.write_report(async { merge_records(&options) }).await
        }
        Command::Compare(command) => command.run(),
        Command::Node(command) => command.run().await,
        Command::Simulate(arguments) => Ok(run_simulate(&arguments)?),
    }
}

/// Cancelling a run kills its nodes and removes its temporary directory.
async fn run_until_signal<T>(run: impl Future<Output = Result<T>>) -> Result<T> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = run => result,
        _ = interrupt.recv() => bail!("stopped by SIGINT"),
        _ = terminate.recv() => bail!("stopped by SIGTERM"),
    }
}

impl ReportOutput {
    async fn write_report(self, run: impl Future<Output = Result<Report>>) -> Result<()> {
        // Created first, so that a bad path costs no run and an old report cannot pass for this one.
        let create_file = |path: PathBuf| {
            File::create(&path)
                .with_context(|| format!("cannot create --report {}", path.display()))
        };
        let file = self.report.map(create_file).transpose()?;
        let report = run.await?;
        if let Some(mut file) = file {
            writeln!(file, "{}", serde_json::to_string_pretty(&report)?)
                .context("cannot write the --report file")?;
        }
        writeln!(io::stdout(), "{report}")?;
        ensure!(report.has_passed(), "the scenario failed");
        Ok(())
    }
}
