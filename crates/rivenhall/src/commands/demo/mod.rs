//! `rivenhall demo`: settlement traffic through a node crash, followed by an audit and a private trade.
//!
//! This module owns the cluster and the fault schedule. `workload` generates instructions, `firm`
//! publishes them, each `member` applies them to its `ledger`, and `audit` compares the results.

mod audit;
mod firm;
mod instruction;
mod ledger;
mod member;
mod private_trade;
mod progress;
#[cfg(test)]
mod tests;
mod workload;

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::future::try_join_all;
use rivenhall_api::CommitteeFile;
use rivenhall_node::provision::{ClusterPlan, PORTS_PER_NODE, generate_cluster, reserve_ports};
use rivenhall_node::register_stop_signals;
use rivenhall_protocol::NodeId;
use tokio::time::sleep;

use self::member::Member;
use self::progress::Progress;
use self::workload::Workload;
use crate::local_cluster::LocalCluster;
use crate::output::print_line;

/// The smallest committee in which a firm with two nodes does not exceed f.
const NODE_COUNT: usize = 7;
const NODES_PER_FIRM: usize = 2;

/// The node that the busiest firm publishes through.
const CRASHING_NODE: NodeId = NodeId(0);

/// The schedule is in certified instructions rather than in time, so that on any machine the crash
/// happens under load and the other nodes make progress without the crashed one.
const CRASH_AT_PERCENT: u64 = 25;
const RESTART_AT_PERCENT: u64 = 60;

/// More than ten times a normal run.
const DEMO_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) async fn run() -> Result<()> {
    let stop_signal = register_stop_signals()?;
    let directory = tempfile::TempDir::with_prefix("rivenhall-demo-")
        .context("cannot create a temporary directory; set TMPDIR to a writable one")?;
    let ports = reserve_ports(NODE_COUNT * PORTS_PER_NODE)?;
    let mut plan = ClusterPlan::new_local(NODE_COUNT, NODES_PER_FIRM, ports.first_port())?;
    plan.has_encryption_keys = true;
    let mut cluster = LocalCluster::new(generate_cluster(&plan, directory.path())?);
    let result = tokio::select! {
        result = run_scenario(&mut cluster) => result,
        () = stop_signal => Err(anyhow!("the demo was interrupted")),
        () = sleep(DEMO_TIMEOUT) => Err(anyhow!("the demo timed out after {DEMO_TIMEOUT:?}")),
    };
    result.and(cluster.stop_nodes().await)?;
    directory.close().context("cannot remove the temporary directory")?;
    print_line("\nDemo passed. Start a cluster of your own with: rivenhall dev --nodes 4 --dir DIR")
}

async fn run_scenario(cluster: &mut LocalCluster) -> Result<()> {
    let layout = cluster.layout().clone();
    let (committee_file, committee) = CommitteeFile::load_with_committee(layout.committee_path())?;
    let firms: Vec<_> = committee_file.firms.into_iter().map(|firm| firm.name).collect();
    let workload = Workload::generate(&firms);
    let progress = Progress::new(&committee, workload.count_instructions());

    progress.print_event(format_args!(
        "Starting {NODE_COUNT} node processes of {} firms with mutual TLS and fsync (quorum: {})",
        firms.len(),
        committee.quorum(),
    ))?;
    cluster.start_nodes(committee.node_ids()).await?;
    let connections = committee.node_ids().map(|node| Member::connect(&layout, node));
    let mut members = try_join_all(connections).await?;

    progress.print_event("Publishing orders, limit changes and cancellations")?;
    let (reports, ..) = tokio::try_join!(
        try_join_all(firms.iter().map(|name| firm::run_firm(&layout, name, &workload, &progress))),
        try_join_all(members.iter_mut().map(|member| member.apply_workload(&progress))),
        progress.print_plain_lines(),
        crash_and_restart_node(cluster, &progress),
    )?;
    try_join_all(members.iter_mut().map(Member::drain_subscription)).await?;
    let reports: Vec<_> = reports.into_iter().flatten().collect();
    progress.print_event(format_args!(
        "Every node has caught up (producer failovers: {}, instructions sent again: {})",
        reports.iter().map(|report| report.counters.failover_count).sum::<u64>(),
        reports.iter().map(|report| report.counters.retry_count).sum::<u64>(),
    ))?;
    drop(progress);

    let receipts = reports.into_iter().flat_map(|report| report.receipts).collect();
    audit::run_audit(&committee, &members, &receipts).await?;
    private_trade::settle_trade(&committee, &mut members).await
}

async fn crash_and_restart_node(cluster: &mut LocalCluster, progress: &Progress) -> Result<()> {
    progress.wait_until_certified(CRASH_AT_PERCENT).await;
    cluster.kill_node(CRASHING_NODE).await?;
    progress.print_event(format_args!(
        "Killed node {CRASHING_NODE} with SIGKILL; the busiest firm was publishing through it"
    ))?;

    progress.wait_until_certified(RESTART_AT_PERCENT).await;
    progress.print_event(format_args!(
        "Restarting node {CRASHING_NODE} from its disk, {} instructions behind",
        progress.get_lag(CRASHING_NODE),
    ))?;
    cluster.start_nodes([CRASHING_NODE]).await?;
    progress.print_event(format_args!("Node {CRASHING_NODE} accepts publishes again"))
}
