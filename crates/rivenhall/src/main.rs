//! The `rivenhall` binary: argument parsing, the runtime, logging and the exit status.

mod allocator;
mod arguments;
mod blocking_stream;
mod closed_streams;
mod commands;
mod exit_status;
mod input;
mod local_cluster;
mod output;
mod output_file;
mod output_pipe;
mod output_sync;
mod standard_error;

use std::io::{self, IsTerminal};
use std::num::NonZeroU8;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use rivenhall_node::process::WORKER_THREADS_VARIABLE;
use tracing_subscriber::filter::{EnvFilter, LevelFilter};

use crate::allocator::CachingAllocator;
use crate::commands::Command;
use crate::standard_error::StandardError;

/// glibc returns large buffers to the kernel, which zeroes them again
/// (`journal/decisions/allocator.md`).
#[global_allocator]
static ALLOCATOR: CachingAllocator = CachingAllocator;

/// Workers get half of the cores, because the kernel's network and disk paths take as much CPU time
/// as they do. More than this would only add wake-ups.
const MAX_WORKER_THREADS: usize = 4;

/// Byzantine reliable causal broadcast between the firms of a consortium
#[derive(Parser)]
#[command(version, after_help = exit_status::HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// The format of the log lines on standard error
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

fn main() -> ExitCode {
    let Cli { command, log_format } = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if error.use_stderr() || io::stdout().is_terminal() => error.exit(),
        // Clap ignores a failure to write the help or the version.
        Err(text) => {
            return output::print_line(text.to_string().trim_end())
                .map_or_else(|error| exit_status::report_error(&error), |()| ExitCode::SUCCESS);
        }
    };
    init_logging(command.get_default_log_level(), log_format);
    let exit_code = match run_command(command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit_status::report_error(&error),
    };
    standard_error::flush_queue();
    exit_code
}

fn count_worker_threads() -> Result<usize> {
    let Some(value) = std::env::var_os(WORKER_THREADS_VARIABLE) else {
        let core_count = rivenhall_node::count_usable_cores();
        return Ok((core_count / 2).clamp(2, MAX_WORKER_THREADS).min(core_count));
    };
    let count: NonZeroU8 = value.to_string_lossy().trim().parse().with_context(|| {
        format!("{WORKER_THREADS_VARIABLE} is {value:?}; unset it, or use a number from 1 to 255")
    })?;
    Ok(count.get().into())
}

fn run_command(command: Command) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(count_worker_threads()?)
        .on_thread_park(rivenhall_node::moderate_wake_ups)
        .enable_all()
        .build()
        .context("cannot start the Tokio runtime")?;
    let result = runtime.block_on(command.run());
    // Dropping the runtime would wait for a thread that is blocked on standard input.
    runtime.shutdown_background();
    result
}

fn init_logging(default_level: LevelFilter, format: LogFormat) {
    let filter = EnvFilter::builder().with_default_directive(default_level.into()).from_env_lossy();
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| StandardError)
        .with_ansi(io::stderr().is_terminal())
        // Reporting a failed write would panic once standard error is closed.
        .log_internal_errors(false);
    match format {
        LogFormat::Text => subscriber.init(),
        LogFormat::Json => subscriber.json().flatten_event(true).init(),
    }
}
