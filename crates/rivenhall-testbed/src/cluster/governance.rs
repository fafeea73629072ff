//! Changes the committee under load, as the firms' operators would.

use std::{collections::BTreeSet, convert::Infallible, path::Path, time::Duration};

use anyhow::{Context, Result, anyhow};
use futures::{StreamExt, stream::FuturesUnordered};
use rivenhall_api::{CommitteeFile, save_toml};
use rivenhall_client::Client;
use rivenhall_node::{
    NodeConfig,
    process::NodeProcess,
    provision::{
        ClusterPlan, FirmDirectory, MemberFile, PORTS_PER_NODE, PortReservation, reserve_ports,
    },
};
use rivenhall_protocol::{Change, Committee, Limits, NodeId, Proposal, ProposalFile};
use tokio::{process::Command, sync::watch};

use super::launch::LOG_FILE_NAME;
use crate::{
    clock::Clock,
    deployment::apply_node_settings,
    host::HostSetup,
    scenario::{CommitteeChange, FaultAction, format_firm_name},
};

/// A promotion waits for its learner's recovery, and a seal for a closing batch.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A node outside the topology. It has no clients, and its peers reach it without a proxy.
struct AddedNode {
    node: NodeId,
    firm: String,
    config: NodeConfig,
    _ports: PortReservation,
}

/// Sets `is_finished` after the last change. Returns only if a change or an added node fails.
pub(super) async fn run_changes(
    setup: &HostSetup,
    is_finished: &watch::Sender<bool>,
    clock: Clock,
) -> Result<Infallible> {
    let (mut added_nodes, exits) = (Vec::new(), FuturesUnordered::new());
    for fault in setup.workload.scenario.faults.iter().filter(|_| setup.share.nodes.contains(&0)) {
        let FaultAction::ChangeCommittee(change) = &fault.action else { continue };
        clock.wait_until(fault.at).await;
        let result = tokio::time::timeout(CHANGE_TIMEOUT, change_committee(setup, change)).await;
        let (committee, nodes) = (result.map_err(Into::into).flatten())
            .with_context(|| format!("the committee change at {:?} failed", fault.at))?;
        for added in nodes {
            let (node, mut process) = (added.node, start_node(setup, &added, &committee)?);
            exits
                .push(async move { anyhow!("node {node} has exited: {:?}", process.wait().await) });
            added_nodes.push(added);
        }
    }
    is_finished.send_replace(true);
    Err(exits.chain(futures::stream::pending()).next().await.expect("the stream never ends"))
}

async fn change_committee(
    setup: &HostSetup,
    request: &CommitteeChange,
) -> Result<(Committee, Vec<AddedNode>)> {
    let layout = &setup.key_layout;
    let [promoted_nodes, removed_nodes, sealed_nodes] =
        [&request.promote, &request.remove, &request.seal]
            .map(|ids| BTreeSet::from_iter(ids.iter().map(|&id| NodeId(id as u16))));
    let client = Client::connect(layout.node_profile_path(NodeId(0))).await?;
    let (report, committee) = client.get_governance_for_seals(&sealed_nodes).await?;
    let limits = (request.window_batches)
        .map(|window_batches| Limits { window_batches, ..committee.limits().clone() });
    let retires_earlier_epochs = request.retire;
    let mut change = Change {
        limits,
        promoted_nodes,
        removed_nodes,
        retires_earlier_epochs,
        ..Change::default()
    };
    let mut added_nodes = Vec::new();
    for (&firm, index) in request.add_learners.iter().zip(committee.size()..) {
        added_nodes.push(generate_node(setup, firm, NodeId(index as u16))?);
    }
    let added_firms = BTreeSet::from_iter(added_nodes.iter().map(|it| it.firm.as_str()));
    for firm in &added_firms {
        let path = FirmDirectory::open(&layout.firm_directory(firm))?.member_path();
        MemberFile::add_learners(&path, &mut change, &committee)?;
    }
    for chain in sealed_nodes {
        change.seals.push(report.create_seal(chain, &change, &committee)?);
    }
    let file =
        ProposalFile::new(Proposal::new(&committee, report.attempt, Some(change)), &report.proof);
    let firms = BTreeSet::from_iter(committee.firm_names().chain(added_firms));
    let paths = Vec::from_iter(firms.into_iter().map(|firm| layout.firm_directory(firm)));
    let approve = move |path: &Path| Ok(FirmDirectory::open(path)?.approve_proposal(&file, &[])?.0);
    let ballots = tokio::task::spawn_blocking(move || {
        paths.iter().map(|it| approve(it)).collect::<Result<Vec<_>>>()
    });
    client.submit_approvals(&ballots.await??, false).await?;
    while client.get_status().await?.epoch <= committee.epoch() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let (_, committee) = client.get_governance().await?;
    Ok((Committee::clone(&committee), added_nodes))
}

/// Also creates the firm if it is new.
fn generate_node(setup: &HostSetup, firm: usize, node: NodeId) -> Result<AddedNode> {
    let (scenario, firm) = (&setup.workload.scenario, format_firm_name(firm));
    let path = setup.key_layout.firm_directory(&firm);
    if !path.exists() {
        FirmDirectory::create(&path, &firm, setup.key_layout.committee_path())?
            .generate_governance_key(false, None)?;
    }
    let _ports = reserve_ports(PORTS_PER_NODE)?;
    let mut plan = ClusterPlan::new_local(Committee::MIN_SIZE, 1, _ports.first_port())?;
    let node_plan = &mut plan.nodes[0];
    node_plan.firm.clone_from(&firm);
    node_plan.region = scenario.network.get_region_name(node.index()).to_owned();
    let config_path = FirmDirectory::open(&path)?.add_node(node, node_plan, plan.storage, None)?;
    let config = apply_node_settings(scenario, &NodeConfig::load(config_path)?)?;
    Ok(AddedNode { node, firm, config, _ports })
}

fn start_node(setup: &HostSetup, added: &AddedNode, committee: &Committee) -> Result<NodeProcess> {
    let [directory, log_directory] =
        [&setup.data_layout, &setup.output_layout].map(|layout| layout.node_directory(added.node));
    [&directory, &log_directory].into_iter().try_for_each(std::fs::create_dir_all)?;
    let mut config = NodeConfig {
        committee: directory.join("committee.toml"),
        discard_unread_messages: true,
        ..added.config.clone()
    };
    config.storage.data_directory = directory.join("data");
    let genesis_file = CommitteeFile::load(setup.key_layout.committee_path())?;
    genesis_file.with_history(committee).save(&config.committee)?;
    let config_path = setup.data_layout.node_config_path(added.node);
    save_toml(&config_path, &config)?;
    let (command, log_path) =
        (&mut Command::new(&setup.node_binary), log_directory.join(LOG_FILE_NAME));
    Ok(NodeProcess::spawn(command, &config_path, &log_path, config.listen.http, committee.size())?)
}
