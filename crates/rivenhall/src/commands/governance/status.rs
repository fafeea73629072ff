//! `rivenhall committee status`: the epoch, and how far each proposal has come.

use std::collections::BTreeSet;

use anyhow::Result;
use rivenhall_api::StatusReport;
use rivenhall_client::Client;
use rivenhall_protocol::{Ballot, Committee, Digest, Limits, NodeId};
use serde::Serialize;

use super::describe::list_differences;
use crate::output::{format_epoch, format_list, format_table, print_line};

#[derive(Serialize)]
struct Status<'a> {
    epoch: u64,
    /// Above `epoch` from the decision until the node has entered it.
    decided_epoch: u64,
    attempt: u32,
    genesis_digest: Digest,
    committee_digest: Digest,
    protocol_version: u32,
    first_unretired_epoch: u64,
    limits: &'a Limits,
    firms_without_governance_key: Vec<&'a str>,
    proposals: Vec<ProposalStatus<'a>>,
    acceptors: &'a [NodeId],
    awaited_nodes: &'a BTreeSet<NodeId>,
    /// The chains that keep the answering node from being ready for a retirement.
    awaited_chains: &'a [NodeId],
    /// Indexed by node.
    roles: Vec<&'static str>,
}

#[derive(Serialize)]
struct ProposalStatus<'a> {
    digest: Digest,
    attempt: u32,
    changes: Vec<String>,
    approved: bool,
    approving_voter_count: usize,
    needed_voter_count: usize,
    /// The firms with a voter for which no approval counts.
    missing_firms: BTreeSet<&'a str>,
    /// Those among them that no other firm can replace.
    required_firms: BTreeSet<&'a str>,
}

impl<'a> ProposalStatus<'a> {
    fn new(ballot: &'a Ballot, committee: &'a Committee) -> Self {
        let voters = ballot.list_approving_voters(committee);
        Self {
            digest: ballot.proposal.compute_digest(),
            attempt: ballot.proposal.attempt,
            changes: list_differences(&ballot.proposal, committee),
            approved: ballot.is_complete(committee),
            approving_voter_count: voters.len(),
            needed_voter_count: ballot.get_threshold(committee),
            missing_firms: ballot.list_missing_firms(committee),
            required_firms: ballot.list_missing_required_firms(committee),
        }
    }

    fn format_rows(&self) -> String {
        let Self { digest, attempt, approving_voter_count, needed_voter_count, .. } = self;
        let verdict = if self.approved { "approved" } else { "lacks approvals" };
        format_table([
            format!("Proposal:\t{digest}, attempt {attempt}"),
            format!("Changes:\t{}", self.changes.join("\n\t")),
            format!(
                "State:\t{verdict}, with {approving_voter_count} of {needed_voter_count} needed voters"
            ),
            format!("Not approved by:\t{}", format_list(self.missing_firms.iter())),
            format!("Needed in any case:\t{}", format_list(self.required_firms.iter())),
        ])
    }
}

pub(super) async fn print_status(client: &Client, is_json: bool) -> Result<()> {
    let (mut report, committee) = client.get_governance().await?;
    // M15: only the transport knows which nodes cannot accept a version.
    let approved = report.ballots.iter().find(|ballot| ballot.is_complete(&committee));
    if let Some(version) = approved.and_then(|it| it.proposal.change.as_ref()?.protocol_version) {
        let status = StatusReport::new(client.get_status().await?, &committee)?;
        report.awaited_nodes.extend(status.list_members_without_version(version).map(|it| it.node));
    }
    let committee = &*committee;
    let has_no_key = |firm: &&str| !committee.governance_keys().contains_key(*firm);
    let status = Status {
        epoch: report.epoch,
        decided_epoch: committee.epoch(),
        attempt: report.attempt,
        genesis_digest: committee.genesis_digest(),
        committee_digest: committee.digest(),
        protocol_version: committee.protocol_version(),
        first_unretired_epoch: committee.first_unretired_epoch(),
        limits: committee.limits(),
        firms_without_governance_key: committee.firm_names().filter(has_no_key).collect(),
        proposals: report.ballots.iter().map(|it| ProposalStatus::new(it, committee)).collect(),
        acceptors: &report.acceptors,
        awaited_nodes: &report.awaited_nodes,
        awaited_chains: &report.retirement_blockers,
        roles: committee.node_ids().map(|node| committee.describe_role(node)).collect(),
    };
    if is_json {
        return print_line(serde_json::to_string(&status)?);
    }
    let format_role =
        |role| format_list(committee.node_ids().filter(|&it| committee.describe_role(it) == role));
    let retiring =
        committee.get_committee(status.first_unretired_epoch).expect("it is an earlier epoch");
    let is_unretired = |&node: &NodeId| committee.is_removed(node) && !retiring.is_removed(node);
    let summary = format_table([
        format!("Epoch:\t{}", format_epoch(status.epoch, status.decided_epoch)),
        format!("Attempt:\t{}", status.attempt),
        format!("Digest:\t{}", status.committee_digest),
        format!("Protocol version:\t{}", status.protocol_version),
        format!(
            "Voters:\t{}, of which {} form a quorum",
            committee.voter_count(),
            committee.quorum()
        ),
        format!("Learners:\t{}", format_role("learner")),
        format!("Observers:\t{}", format_role("observer")),
        format!("Removed, not sealed:\t{}", format_role("removed")),
        format!(
            "Removed, not retired:\t{}",
            format_list(committee.node_ids().filter(is_unretired))
        ),
        format!("Next node ID:\t{}", committee.size()),
        format!("No governance key:\t{}", format_list(status.firms_without_governance_key.iter())),
        format!("Accepted by nodes:\t{}", format_list(status.acceptors.iter())),
        format!("Waiting for nodes:\t{}", format_list(status.awaited_nodes.iter())),
        format!("Waiting for chains:\t{}", format_list(status.awaited_chains.iter())),
    ]);
    let sections =
        std::iter::once(summary).chain(status.proposals.iter().map(ProposalStatus::format_rows));
    print_line(Vec::from_iter(sections).join("\n\n"))
}
