//! `rivenhall node`: initializes and runs one node.

use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::Result;
use clap::Subcommand;
use rivenhall_node::{Node, NodeConfig, init_node};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::output::print_line;
use crate::signals::register_stop_signals;

/// Initialize or run one node
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Format a new data directory; an existing one is refused
    Init {
        /// The node's private settings, such as DIR/node-0/node.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run a node until SIGINT or SIGTERM
    ///
    /// The node opens its data directory and catches up with its peers. If the directory is
    /// missing, empty or damaged, it first recovers from them. It logs to standard error; RUST_LOG
    /// sets the level.
    Run {
        /// The node's private settings, such as DIR/node-0/node.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The data directory is a backup or snapshot: recover from peers before signing anything
        #[arg(long)]
        restored: bool,
        /// Also stop at the end of standard input, so that a pipe ties the node to its parent
        #[arg(long)]
        stop_on_stdin_close: bool,
    },
}

pub(super) async fn run(command: Command) -> Result<()> {
    match command {
        Command::Init { config } => init_data_directory(&config),
        Command::Run { config, restored, stop_on_stdin_close } => {
            run_node(&config, restored, stop_on_stdin_close).await
        }
    }
}

fn init_data_directory(config_path: &Path) -> Result<()> {
    let config = NodeConfig::load(config_path)?;
    init_node(&config)?;
    let directory = config.storage.data_directory.display();
    print_line(format_args!("initialized {directory} for node {}", config.node_id))
}

async fn run_node(config_path: &Path, is_restored: bool, stop_on_stdin_close: bool) -> Result<()> {
    let mut config = NodeConfig::load(config_path)?;
    config.storage.is_restored = is_restored;
    raise_open_file_limit();
    let stop_signal = register_stop_signals()?;
    let mut stop_request = pin!(async {
        tokio::select! {
            () = stop_signal => "received SIGINT or SIGTERM",
            () = wait_for_stdin_close(), if stop_on_stdin_close => "standard input is closed",
        }
    });
    let node = tokio::select! {
        node = Node::start(config) => node?,
        // Recovery tolerates a crash at any point, so it can be abandoned.
        _ = &mut stop_request => return Ok(()),
    };
    tokio::select! {
        () = node.wait() => {}
        reason = stop_request => tracing::info!(reason, "stopping"),
    }
    Ok(node.shutdown().await?)
}

/// Under the usual soft limit of 1,024, client connections would leave no descriptor for the log.
fn raise_open_file_limit() {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, current, "cannot raise the open-file limit; set it with ulimit -n");
    }
}

async fn wait_for_stdin_close() {
    // A read error also means that the parent is gone.
    let _ = tokio::task::spawn_blocking(|| io::copy(&mut io::stdin(), &mut io::sink())).await;
}
