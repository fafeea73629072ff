//! `rivenhall status`: one node's view of the committee, as a table or as JSON.

use std::iter::once;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use rivenhall_api::{decode_cursor, decode_digest};
use rivenhall_client::NodeStatus;
use rivenhall_protocol::{Committee, Digest, NodeId};
use serde::Serialize;

use crate::arguments::ProfileArgument;
use crate::output::{format_table, print_line};

/// Show a node's readiness, its peers and what it has delivered
///
/// The first node of the profile that responds is shown.
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArgument,
    /// Print one JSON object instead of a table
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct StatusReport {
    node: u32,
    firm: String,
    version: String,
    ready: bool,
    not_ready_reason: Option<String>,
    warnings: Vec<String>,
    committee_digest: Digest,
    committee_size: u32,
    quorum: u32,
    has_quorum: bool,
    connected_peer_count: usize,
    delivered_count: u64,
    cursor: String,
    queued_bytes: u64,
    verified_signature_count: u64,
    store_size_bytes: u64,
    disk_budget_bytes: u64,
    disk_free_bytes: u64,
    earliest_cursor: String,
    retention_holders: Vec<String>,
    abandoned_nodes: Vec<u32>,
    missing_shards: bool,
    damaged_batch_count: u64,
    repaired_batch_count: u64,
    scrub_pass_count: u64,
    archive: Option<ArchiveReport>,
    members: Vec<MemberReport>,
}

#[derive(Serialize)]
struct ArchiveReport {
    chunk_count: u64,
    pending_batch_count: u64,
    owner: bool,
    error: Option<String>,
}

#[derive(Serialize)]
struct MemberReport {
    node: NodeId,
    firm: String,
    connection: &'static str,
    round_trip_us: Option<u64>,
    delivered_count: u64,
    stored_height: u64,
    acked_height: u64,
    delivered_height: u64,
    fault_count: u64,
    conflict_count: u64,
    recovery_count: u64,
    equivocating: bool,
}

pub(super) async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.profile.connect_client().await?;
    let report = StatusReport::new(client.get_status().await?, client.committee())?;
    if arguments.json {
        return print_line(serde_json::to_string(&report)?);
    }
    print_line(format_args!("{}\n\n{}", report.format_summary(), report.format_members()))
}

impl StatusReport {
    fn new(status: NodeStatus, committee: &Committee) -> Result<Self> {
        let delivered = decode_cursor(&status.delivered)?;
        let retention = status.retention.clone().unwrap_or_default();
        let batch_count: u64 = status.members.iter().map(|member| member.delivered_height).sum();
        let members =
            committee.node_ids().zip(&status.members).map(|(node, member)| MemberReport {
                node,
                firm: committee.firm_name(node).to_owned(),
                connection: describe_connection(&status, member.node),
                round_trip_us: member.round_trip_us,
                delivered_count: delivered.get(node).0,
                stored_height: member.stored_height,
                acked_height: member.acked_height,
                delivered_height: member.delivered_height,
                fault_count: member.fault_count,
                conflict_count: member.conflict_count,
                recovery_count: member.recovery_count,
                equivocating: status.equivocating_nodes.contains(&member.node),
            });
        Ok(Self {
            members: members.collect(),
            node: status.node,
            firm: status.firm,
            version: status.version,
            ready: status.ready,
            not_ready_reason: (!status.ready).then_some(status.not_ready_reason),
            warnings: status.warnings,
            committee_digest: decode_digest(&status.committee_digest)?,
            committee_size: status.committee_size,
            quorum: status.quorum,
            has_quorum: status.has_quorum,
            connected_peer_count: status.connected_peers.len(),
            delivered_count: delivered
                .entries()
                .map(|id| id.sequence.0)
                .fold(0, u64::saturating_add),
            cursor: delivered.to_token(committee),
            queued_bytes: status.queued_bytes,
            verified_signature_count: status.verified_signature_count,
            store_size_bytes: status.store_size_bytes,
            disk_budget_bytes: retention.budget_bytes,
            disk_free_bytes: retention.free_bytes,
            earliest_cursor: decode_cursor(&retention.earliest)?.to_token(committee),
            retention_holders: retention.holders,
            abandoned_nodes: retention.abandoned_nodes,
            missing_shards: retention.missing_shards,
            damaged_batch_count: retention.damaged_batch_count,
            repaired_batch_count: retention.repaired_batch_count,
            scrub_pass_count: retention.scrub_pass_count,
            archive: retention.archive.map(|archive| ArchiveReport {
                chunk_count: archive.chunk_count,
                pending_batch_count: batch_count.saturating_sub(archive.batch_count),
                owner: archive.owner,
                error: archive.error,
            }),
        })
    }

    fn format_summary(&self) -> String {
        let Self { node, firm, version, committee_size, quorum, .. } = self;
        let reachable_count = self.connected_peer_count + 1;
        let [used, budget, free] =
            [self.store_size_bytes, self.disk_budget_bytes, self.disk_free_bytes].map(ByteSize);
        let abandoned = self.abandoned_nodes.iter().map(|node| format!("node {node}"));
        format_table([
            format!("Node:\t{node} of {firm}, version {version}"),
            match &self.not_ready_reason {
                None => "State:\tready".to_owned(),
                Some(reason) => format!("State:\tnot ready: {reason}"),
            },
            match &self.warnings[..] {
                [] => "Warnings:\tnone".to_owned(),
                warnings => format!("Warnings:\t{}", warnings.join("\n\t")),
            },
            format!("Reachable:\t{reachable_count} of {committee_size} nodes (quorum: {quorum})"),
            format!("Committee:\t{}", self.committee_digest),
            format!("Delivered:\t{}", self.delivered_count),
            format!("Cursor:\t{}", self.cursor),
            format!("Queued:\t{}", ByteSize(self.queued_bytes)),
            format!("On disk:\t{used} of {budget}, with room for {free}"),
            format!("Earliest:\t{}", self.earliest_cursor),
            format!("Held by:\t{}", format_list(self.retention_holders.iter().cloned())),
            format!("Abandoned:\t{}", format_list(abandoned)),
            format!(
                "Damage:\t{} batches, {} repaired",
                self.damaged_batch_count, self.repaired_batch_count
            ),
            format!(
                "Archive:\t{}",
                format_list(self.archive.iter().flat_map(ArchiveReport::list_facts))
            ),
        ])
    }

    fn format_members(&self) -> String {
        let header =
            "NODE\tFIRM\tCONNECTION\tROUND TRIP\tDELIVERED\tPENDING BATCHES\tCONFLICTS\tFAULTS";
        let rows = self.members.iter().map(MemberReport::format_row);
        format_table(once(header.to_owned()).chain(rows))
    }
}

impl ArchiveReport {
    fn list_facts(&self) -> impl Iterator<Item = String> {
        let Self { chunk_count, pending_batch_count, error, .. } = self;
        once(format!("{chunk_count} chunks, {pending_batch_count} batches pending"))
            .chain(error.clone())
    }
}

impl MemberReport {
    fn format_row(&self) -> String {
        let format_round_trip = |micros| format!("{:.1} ms", micros as f64 / 1000.0);
        let equivocation = if self.equivocating { " (equivocated)" } else { "" };
        [
            self.node.to_string(),
            self.firm.clone(),
            self.connection.to_owned(),
            self.round_trip_us.map_or("-".to_owned(), format_round_trip),
            self.delivered_count.to_string(),
            self.stored_height.saturating_sub(self.delivered_height).to_string(),
            self.conflict_count.to_string(),
            format!("{}{equivocation}", self.fault_count),
        ]
        .join("\t")
    }
}

fn format_list(items: impl Iterator<Item = String>) -> String {
    items.reduce(|list, item| format!("{list}, {item}")).unwrap_or("-".to_owned())
}

fn describe_connection(status: &NodeStatus, node: u32) -> &'static str {
    if node == status.node {
        "self"
    } else if status.connected_peers.contains(&node) {
        "connected"
    } else {
        "disconnected"
    }
}
