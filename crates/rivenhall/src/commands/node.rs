//! `rivenhall node`: initializes, checks and runs one node.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Subcommand;
use rivenhall_node::{Node, NodeConfig, check_node, init_node, run_until_stopped};

use crate::output::print_line;
use crate::standard_error::start_queue;

/// Initialize, check or run one node
#[derive(Subcommand)]
pub(crate) enum Command {
    /// Format a new data directory; an existing one is refused
    Init {
        /// The node's private settings, such as DIR/node-0/node.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Validate a node's configuration, committee, clients and keys, without changing anything
    Check {
        /// The node's private settings, such as DIR/node-0/node.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run a node until SIGINT or SIGTERM
    ///
    /// The node opens its data directory and catches up with its peers. If the directory is
    /// missing, empty or damaged, it first recovers from them. It logs to standard error; RUST_LOG
    /// sets the level. It reloads changed certificates and client lists by itself, and node.toml at SIGHUP.
    Run {
        /// The node's private settings, such as DIR/node-0/node.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Initialize an empty data directory if those of all other nodes are empty too, as in a new
        /// committee; otherwise recover it. Replaces `node init`, and is meant for every start
        #[arg(long)]
        bootstrap: bool,
        /// The data directory is a backup or snapshot: recover from peers before signing anything
        #[arg(long)]
        restored: bool,
        /// The peers have abandoned this node: skip the messages that they no longer hold
        #[arg(long)]
        rejoin: bool,
        /// The archive is new or has lost objects: continue without the history that it lacks
        #[arg(long)]
        adopt_archive: bool,
        /// Also stop at the end of standard input, so that a pipe ties the node to its parent
        #[arg(long)]
        stop_on_stdin_close: bool,
    },
}

pub(super) async fn run(command: Command) -> Result<()> {
    match command {
        Command::Init { config } => init_data_directory(&config),
        Command::Check { config } => check_files(&config),
        Command::Run {
            config: config_path,
            bootstrap,
            restored,
            rejoin,
            adopt_archive,
            stop_on_stdin_close,
        } => {
            start_queue().context("cannot start the thread that writes to standard error")?;
            let mut config = NodeConfig::load(&config_path)?;
            config.storage.allows_bootstrap = bootstrap;
            config.storage.is_restored = restored;
            config.storage.is_adopting_archive = adopt_archive;
            config.protocol.is_rejoining = rejoin;
            Ok(run_until_stopped(Node::start(config), &config_path, stop_on_stdin_close).await?)
        }
    }
}

fn check_files(config_path: &Path) -> Result<()> {
    let config = NodeConfig::load(config_path)?;
    let expires_at = humantime::format_rfc3339_seconds(check_node(&config)?);
    let node = config.node_id;
    print_line(format_args!(
        "the files of node {node} are valid; its TLS certificate expires at {expires_at}"
    ))
}

fn init_data_directory(config_path: &Path) -> Result<()> {
    let config = NodeConfig::load(config_path)?;
    init_node(&config)?;
    let directory = config.storage.data_directory.display();
    print_line(format_args!("initialized {directory} for node {}", config.node_id))
}
