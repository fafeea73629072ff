//! Stands in for `rivenhall node run --config FILE` of a release that supports one more protocol version.

use std::path::PathBuf;

use anyhow::{Context, Result};
use rivenhall_node::{Node, NodeConfig, run_until_stopped};

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let config_path = PathBuf::from(std::env::args_os().last().context("expected FILE")?);
    let mut config = NodeConfig::load(&config_path)?;
    config.protocol.max_protocol_version += 1;
    Ok(run_until_stopped(Node::start(config), &config_path, false).await?)
}
