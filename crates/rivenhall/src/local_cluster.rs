//! The node processes of a generated cluster, as `dev` and `demo` run them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, Stream, TryStreamExt};
use rivenhall_node::NodeConfig;
use rivenhall_node::process::{NodeProcess, ProcessError};
use rivenhall_node::provision::ClusterLayout;
use rivenhall_protocol::NodeId;

/// Allows for many nodes that recover large logs on few cores. A node that exits fails at once.
const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// A node is normally ready within a second. After this long, the user sees the end of its log.
const WARNING_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) struct LocalCluster {
    layout: ClusterLayout,
    processes: BTreeMap<NodeId, NodeProcess>,
}

impl LocalCluster {
    pub(crate) fn new(layout: ClusterLayout) -> Self {
        Self { layout, processes: BTreeMap::new() }
    }

    pub(crate) fn layout(&self) -> &ClusterLayout {
        &self.layout
    }

    pub(crate) fn get_pid(&self, node: NodeId) -> Option<u32> {
        self.processes.get(&node)?.pid()
    }

    /// Starts one process of this binary for each of `nodes`, and waits until they accept publishes.
    pub(crate) async fn start_nodes(
        &mut self,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> Result<()> {
        let binary_path = std::env::current_exe().context("cannot find the rivenhall binary")?;
        let nodes = Vec::from_iter(nodes);
        let node_count = self.processes.len() + nodes.len();
        for node in nodes {
            let config_path = self.layout.node_config_path(node);
            let http_address = NodeConfig::load(&config_path)?.listen.http;
            let log_path = get_log_path(&self.layout, node);
            let process = NodeProcess::spawn(
                &mut tokio::process::Command::new(&binary_path),
                &config_path,
                &log_path,
                http_address,
                node_count,
            )?;
            self.processes.insert(node, process);
        }
        // Concurrently, since a node that has exited may be the reason why another is not ready.
        let waits = self.processes.iter_mut().map(async |(node, process)| {
            let mut result = process.wait_until_ready(WARNING_TIMEOUT).await;
            if let Err(error @ ProcessError::NotReady { .. }) = &result {
                eprintln!("still waiting for node {node}: {error}");
                result = process.wait_until_ready(READY_TIMEOUT).await;
            }
            result.with_context(|| format!("cannot start node {node}"))
        });
        FuturesUnordered::from_iter(waits).try_collect().await
    }

    /// Sends SIGKILL to `node` and waits for it to exit.
    pub(crate) async fn kill_node(&mut self, node: NodeId) -> Result<()> {
        let process = self.processes.remove(&node);
        process.with_context(|| format!("node {node} is not running"))?.kill().await?;
        Ok(())
    }

    /// Yields each node as its process exits.
    pub(crate) fn watch_exits(&mut self) -> impl Stream<Item = Result<(NodeId, ExitStatus)>> {
        let exits = (self.processes.iter_mut())
            .map(async |(&node, process)| Ok((node, process.wait().await?)));
        FuturesUnordered::from_iter(exits)
    }

    /// Stops every node and waits for it to exit.
    pub(crate) async fn stop_nodes(mut self) -> Result<()> {
        for result in join_all(self.processes.values_mut().map(NodeProcess::stop)).await {
            result?;
        }
        Ok(())
    }
}

pub(crate) fn get_log_path(layout: &ClusterLayout, node: NodeId) -> PathBuf {
    layout.node_directory(node).join("node.log")
}
