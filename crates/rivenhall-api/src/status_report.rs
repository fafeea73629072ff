//! A node's status as `rivenhall status --json`, the metrics and the dashboard present it.
//! A field without a comment is described in `service.proto` or `retention.proto`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytesize::ByteSize;
use rivenhall_protocol::{Committee, Digest, InvalidInput, NodeId, ShareUsage};
use serde::Serialize;

use crate::proto::GetStatusResponse;
use crate::{decode_cursor, decode_digest};

#[derive(Serialize)]
pub struct StatusReport {
    pub node: u32,
    pub firm: String,
    pub version: String,
    pub ready: bool,
    pub not_ready_reason: Option<String>,
    pub current: bool,
    pub lag_ms: Option<u64>,
    pub disk_stalled: bool,
    pub warnings: Vec<String>,
    pub committee_digest: Digest,
    pub epoch: u64,
    /// Above `epoch` from a decision until the node has entered that epoch.
    pub decided_epoch: u64,
    pub protocol_version: u32,
    pub committee_size: u32,
    pub quorum: u32,
    pub has_quorum: bool,
    pub quorum_slack: i32,
    pub tls_expiry_unix_s: u64,
    pub connected_peer_count: usize,
    /// Delivered messages, counting both copies of a raced retry.
    pub delivered_count: u64,
    /// Covers everything delivered. Pass it to `subscribe` for new messages only.
    pub cursor: String,
    pub queued_bytes: u64,
    pub verified_signature_count: u64,
    pub store_size_bytes: u64,
    pub disk_budget_bytes: u64,
    pub disk_free_bytes: u64,
    pub earliest_cursor: String,
    pub retention_holders: Vec<String>,
    pub holder_firms: BTreeMap<String, String>,
    pub unconnected_consumers: Vec<String>,
    pub publishing_stops_in_s: Option<u64>,
    pub held_bytes: u64,
    pub held_bytes_by_firm: BTreeMap<String, u64>,
    pub share_bytes: u64,
    pub firms_over_share: Vec<String>,
    pub abandoned_nodes: Vec<u32>,
    pub missing_shards: bool,
    pub damaged_batch_count: u64,
    pub repaired_batch_count: u64,
    pub scrub_pass_count: u64,
    pub archive: Option<ArchiveReport>,
    pub members: Vec<MemberReport>,
}

#[derive(Serialize)]
pub struct ArchiveReport {
    pub chunk_count: u64,
    /// Delivered batches that wait for their upload.
    pub pending_batch_count: u64,
    pub owner: bool,
    pub error: Option<String>,
}

#[derive(Serialize)]
pub struct MemberReport {
    pub node: NodeId,
    pub firm: String,
    pub region: String,
    /// `voter`, `learner`, `observer`, `removed` or `sealed`.
    pub role: String,
    pub version: Option<String>,
    pub wire_version: Option<u32>,
    pub max_protocol_version: Option<u32>,
    /// `self`, `connected` or `disconnected`.
    pub connection: &'static str,
    pub round_trip_us: Option<u64>,
    pub delivered_count: u64,
    pub stored_height: u64,
    pub acked_height: u64,
    pub delivered_height: u64,
    pub fault_count: u64,
    pub conflict_count: u64,
    pub recovery_count: u64,
    pub equivocating: bool,
    pub known_height: u64,
    #[serde(skip)]
    pub possible_sources: Vec<NodeId>,
    pub received_bytes: u64,
    pub lag_batch_count: u64,
    pub lag_s: u64,
    pub lagging: bool,
    pub available: bool,
    pub blocker: Option<BlockerReport>,
    pub fault_counts: BTreeMap<String, u64>,
    pub producer_count: u64,
    pub producer_limit: u64,
}

#[derive(Serialize)]
pub struct BlockerReport {
    pub height: u64,
    pub duration_s: u64,
    pub waiting_for: String,
}

impl StatusReport {
    pub fn new(status: GetStatusResponse, committee: &Committee) -> Result<Self, InvalidInput> {
        let delivered = decode_cursor(&status.delivered)?;
        let retention = status.retention.clone().unwrap_or_default();
        let batch_count: u64 = status.members.iter().map(|member| member.delivered_height).sum();
        let members =
            committee.node_ids().zip(&status.members).map(|(node, member)| MemberReport {
                node,
                firm: committee.firm_name(node).to_owned(),
                region: member.region.clone(),
                role: member.role.clone(),
                version: Some(member.version.clone()).filter(|it| !it.is_empty()),
                wire_version: Some(member.wire_version).filter(|&it| it > 0),
                max_protocol_version: Some(member.max_protocol_version).filter(|&it| it > 0),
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
                known_height: member.known_height,
                possible_sources: (committee.node_ids())
                    .filter(|it| member.possible_sources.contains(&it.0.into()))
                    .collect(),
                received_bytes: member.received_bytes,
                lag_batch_count: member.lag_batch_count,
                lag_s: member.lag_s,
                lagging: member.lagging,
                available: member.available,
                blocker: member.blocker.clone().map(|blocker| BlockerReport {
                    height: blocker.height,
                    duration_s: blocker.duration_s,
                    waiting_for: blocker.waiting_for,
                }),
                fault_counts: member.fault_counts.clone().into_iter().collect(),
                producer_count: member.producers.unwrap_or_default().count,
                producer_limit: member.producers.unwrap_or_default().limit,
            });
        let held_bytes = retention.held_bytes_by_firm.into_iter().collect();
        let shares = ShareUsage { held_bytes, share_bytes: retention.share_bytes };
        Ok(Self {
            members: members.collect(),
            node: status.node,
            firm: status.firm,
            version: status.version,
            ready: status.ready,
            not_ready_reason: (!status.ready).then_some(status.not_ready_reason),
            current: status.current,
            lag_ms: status.lag_ms,
            disk_stalled: status.disk_stalled,
            warnings: status.warnings,
            committee_digest: decode_digest(&status.committee_digest)?,
            epoch: status.epoch,
            decided_epoch: status.decided_epoch.max(status.epoch),
            protocol_version: status.protocol_version,
            committee_size: status.committee_size,
            quorum: status.quorum,
            has_quorum: status.has_quorum,
            quorum_slack: status.quorum_slack,
            tls_expiry_unix_s: status.tls_expiry_unix_s,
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
            holder_firms: retention.holder_firms.into_iter().collect(),
            unconnected_consumers: retention.unconnected_consumers,
            publishing_stops_in_s: retention.publishing_stops_in_s,
            held_bytes: retention.held_bytes,
            firms_over_share: shares.list_exceeding_firms().collect(),
            held_bytes_by_firm: shares.held_bytes,
            share_bytes: shares.share_bytes,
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

    /// The members that had not stated support for the protocol `version` at their last handshake.
    pub fn list_members_without_version(
        &self,
        version: u32,
    ) -> impl Iterator<Item = &MemberReport> {
        self.members
            .iter()
            .filter(move |it| it.is_member() && it.max_protocol_version < Some(version))
    }

    /// Such as "node 3 of firm-1".
    pub fn describe_holders(&self) -> impl Iterator<Item = String> {
        self.holder_firms.iter().map(|(holder, firm)| format!("{holder} of {firm}"))
    }

    /// Such as "1.5 GiB; publishing stops in about 13 min".
    pub fn describe_held_data(&self) -> String {
        let forecast = match self.publishing_stops_in_s {
            None => return ByteSize(self.held_bytes).to_string(),
            Some(0) => "has stopped".to_owned(),
            Some(seconds @ ..120) => format!("stops in about {seconds} s"),
            Some(seconds @ ..7200) => format!("stops in about {} min", seconds / 60),
            Some(seconds @ ..172_800) => format!("stops in about {} h", seconds / 3600),
            Some(seconds) => format!("stops in about {} days", seconds / 86_400),
        };
        format!("{}; publishing {forecast}", ByteSize(self.held_bytes))
    }

    /// One sentence per blocked chain, the longest blocked first.
    pub fn list_blockers(&self) -> impl Iterator<Item = String> {
        let blockers = self.members.iter().filter_map(|it| Some((it.node, it.blocker.as_ref()?)));
        let mut blockers = Vec::from_iter(blockers);
        blockers.sort_by_key(|(_, blocker)| Reverse(blocker.duration_s));
        blockers.into_iter().map(|(node, BlockerReport { height, duration_s, waiting_for })| {
            format!("batch {height} of node {node} has waited {duration_s} s for {waiting_for}")
        })
    }
}

impl MemberReport {
    pub fn is_voter(&self) -> bool {
        self.role == "voter"
    }

    /// Whether the node should be running.
    pub fn is_member(&self) -> bool {
        matches!(&*self.role, "voter" | "learner" | "observer")
    }

    /// True for the answering node too.
    pub fn is_connected(&self) -> bool {
        self.connection != "disconnected"
    }

    pub fn count_pending_batches(&self) -> u64 {
        self.stored_height.saturating_sub(self.delivered_height)
    }
}

fn describe_connection(status: &GetStatusResponse, node: u32) -> &'static str {
    if node == status.node {
        "self"
    } else if status.connected_peers.contains(&node) {
        "connected"
    } else {
        "disconnected"
    }
}
