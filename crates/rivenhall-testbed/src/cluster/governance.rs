//! Changes the committee under load, as the firms' operators would.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use anyhow::{Context, Result};
use rivenhall_client::Client;
use rivenhall_node::provision::{ClusterLayout, FirmDirectory};
use rivenhall_protocol::{Change, Limits, NodeId, Proposal, ProposalFile};

use crate::{
    clock::Clock,
    scenario::{Fault, FaultAction},
};

const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns only if a change fails. `layout` is `None` on a host without node 0.
pub(super) async fn run_changes(
    faults: &[Fault],
    layout: Option<&ClusterLayout>,
    clock: Clock,
) -> Result<Infallible> {
    for (fault, layout) in faults.iter().zip(std::iter::repeat(layout).map_while(|it| it)) {
        if let FaultAction::ChangeCommittee { window_batches, remove, seal } = &fault.action {
            clock.wait_until(fault.at).await;
            let change = tokio::time::timeout(
                CHANGE_TIMEOUT,
                change_committee(layout, *window_batches, [remove, seal]),
            );
            (change.await.map_err(Into::into).flatten())
                .with_context(|| format!("the committee change at {:?} failed", fault.at))?;
        }
    }
    std::future::pending().await
}

async fn change_committee(
    layout: &ClusterLayout,
    window_batches: Option<usize>,
    nodes: [&Vec<usize>; 2],
) -> Result<()> {
    let [removed_nodes, sealed_nodes] =
        nodes.map(|ids| BTreeSet::from_iter(ids.iter().map(|&id| NodeId(id as u16))));
    let client = Client::connect(layout.node_profile_path(NodeId(0))).await?;
    let (report, committee) = client.get_governance_for_seals(&sealed_nodes).await?;
    let limits = window_batches
        .map(|window_batches| Limits { window_batches, ..committee.limits().clone() });
    let mut change = Change { limits, removed_nodes, ..Change::default() };
    for chain in sealed_nodes {
        change.seals.push(report.create_seal(chain, &change, &committee)?);
    }
    let file =
        ProposalFile::new(Proposal::new(&committee, report.attempt, Some(change)), &report.proof);
    let paths = Vec::from_iter(committee.firm_names().map(|firm| layout.firm_directory(firm)));
    let approve = move |path: &std::path::Path| {
        Ok(FirmDirectory::open(path)?.approve_proposal(&file, &[])?.0)
    };
    let ballots = tokio::task::spawn_blocking(move || {
        paths.iter().map(|it| approve(it)).collect::<Result<Vec<_>>>()
    });
    client.submit_approvals(&ballots.await??, false).await?;
    while client.get_status().await?.epoch <= committee.epoch() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
