//! The response to GetStatus: the engine's current state, with the lags and blockers of the latest
//! sample.

use std::time::{Duration, UNIX_EPOCH};

use bytesize::ByteSize;
use rivenhall_api::{encode_cursor, get_max_request_bytes, proto};
use rivenhall_protocol::{
    Blocker, Committee, Holder, LimitKind, MemberStatus, NodeId, RefusalReason, RetentionStatus,
    Staleness,
};
use tokio::time::timeout;

use super::expiry::list_expiry_warnings;
use super::history::MemberHealth;
use super::{Monitor, NodeContext};
use crate::engine::{EngineStopped, Readiness};
use crate::peer::SOFTWARE_VERSION;

/// A lag or a blocker is reported from the third sample after its first, which is ten times the
/// latency between the most distant regions.
const STALL_THRESHOLD: Duration = Duration::from_millis(2500);

/// The engine's queue may hold seconds of submissions, and a client leaves a node that is silent for
/// 500 ms. After this wait, the availability is the engine's last report, without a lag.
const FRESHNESS_TIMEOUT: Duration = Duration::from_millis(100);

/// A client that waits compares `lag_ms` with its own wait, so an older result is renewed.
const MAX_UNPROBED_LAG: Duration = Duration::from_millis(250);

impl Monitor {
    pub(crate) async fn get_status(&self) -> Result<proto::GetStatusResponse, EngineStopped> {
        let NodeContext { committee, node, engine, store, trust, versions, .. } = &self.context;
        let status = engine.get_status().await?;
        let freshness = timeout(FRESHNESS_TIMEOUT, engine.get_freshness()).await;
        let readiness = engine.watch_ready().borrow().clone();
        let (staleness, lag) = freshness.unwrap_or(Ok(match readiness {
            Readiness::Stale(staleness) => (Some(staleness), None),
            _ => ((!readiness.is_ready()).then_some(Staleness::Behind), None),
        }))?;
        let list_nodes = |is_listed: fn(&MemberStatus) -> bool| {
            let members = status.members.iter().filter(|member| is_listed(member));
            members.map(|member| member.node.0.into()).collect::<Vec<u32>>()
        };
        let mut connected_peers = list_nodes(|member| member.is_connected);
        connected_peers.retain(|&peer| peer != u32::from(node.0));
        let members = self.encode_members(&status.members, staleness, lag);
        let available_count =
            members.iter().filter(|it| it.available && it.role == "voter").count();
        let remaining_time = match readiness {
            Readiness::Refusing(
                RefusalReason::DiskFull { .. } | RefusalReason::ShareExceeded { .. },
            ) => Some(Duration::ZERO),
            // Zero means a refusal.
            _ => self
                .forecast
                .lock()
                .estimate_remaining_time()
                .map(|it| it.max(Duration::from_secs(1))),
        };
        let expires_at = trust.get_current().expires_at;
        let warnings = status
            .warnings
            .iter()
            .map(ToString::to_string)
            .chain(versions.describe_mismatches(committee))
            .chain(describe_small_budget(committee, status.retention.disk.budget_bytes))
            .chain(self.describe_pending_restart())
            .chain(self.describe_failed_reload());
        Ok(proto::GetStatusResponse {
            firm: committee.firm_name(*node).to_owned(),
            version: SOFTWARE_VERSION.to_owned(),
            committee_digest: committee.genesis_digest().0.to_vec().into(),
            committee_size: committee.voter_count() as u32,
            quorum: committee.quorum() as u32,
            quorum_slack: available_count as i32 - committee.quorum() as i32,
            warnings: warnings.chain(list_expiry_warnings(trust)).collect(),
            has_quorum: status.has_quorum,
            epoch: status.epoch,
            protocol_version: committee.protocol_version(),
            connected_peers,
            equivocating_nodes: list_nodes(|member| member.has_equivocated),
            store_size_bytes: store.get_size_bytes(),
            retention: Some(encode_retention(&self.context, &status.retention, remaining_time)),
            verified_signature_count: committee.count_verified_signatures(),
            queued_bytes: status.queued_bytes as u64,
            max_payload_bytes: committee.limits().max_payload_bytes as u64,
            max_request_bytes: get_max_request_bytes(committee) as u64,
            tls_expiry_unix_s: expires_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs(),
            members,
            ..self.encode_availability(&readiness, staleness, lag)
        })
    }

    fn describe_pending_restart(&self) -> Option<String> {
        let keys = Vec::from_iter(self.keys_awaiting_restart.lock().clone()).join(", ");
        (!keys.is_empty())
            .then(|| format!("a restart is pending, because a reload cannot apply {keys}"))
    }

    fn describe_failed_reload(&self) -> Option<String> {
        // A syntax error quotes its line, which the unauthenticated HTTP port must not show.
        let summary = self.reload_error.lock().as_ref()?.lines().next()?.to_owned();
        Some(format!(
            "the previous certificates and clients stay in use; correct the file: {summary}"
        ))
    }

    /// The response to `availability_only`, which every client of a slow node requests at once.
    pub(crate) async fn get_availability(&self) -> Result<proto::GetStatusResponse, EngineStopped> {
        let NodeContext { engine, store, .. } = &self.context;
        let (staleness, lag) = engine.get_freshness().await?;
        if lag > Some(MAX_UNPROBED_LAG) {
            engine.request_probe().await?;
        }
        let readiness = engine.watch_ready().borrow().clone();
        let earliest = encode_cursor(&store.get_earliest_cursor());
        Ok(proto::GetStatusResponse {
            retention: Some(proto::RetentionStatus { earliest, ..Default::default() }),
            ..self.encode_availability(&readiness, staleness, lag)
        })
    }

    fn encode_availability(
        &self,
        readiness: &Readiness,
        staleness: Option<Staleness>,
        lag: Option<Duration>,
    ) -> proto::GetStatusResponse {
        let NodeContext { committee, node, store, .. } = &self.context;
        proto::GetStatusResponse {
            decided_epoch: committee.epoch(),
            node: node.0.into(),
            ready: readiness.is_ready(),
            not_ready_reason: if readiness.is_ready() {
                String::new()
            } else {
                readiness.to_string()
            },
            current: staleness.is_none(),
            lag_ms: lag.map(|lag| lag.as_millis() as u64),
            disk_stalled: staleness == Some(Staleness::DiskStalled),
            // The store has only durable deliveries (B5), unlike the replica.
            delivered: encode_cursor(&store.to_live().get_delivered_cursor()),
            ..Default::default()
        }
    }

    fn encode_members(
        &self,
        members: &[MemberStatus],
        staleness: Option<Staleness>,
        lag: Option<Duration>,
    ) -> Vec<proto::MemberStatus> {
        let (healths, own_index) = (&self.history.lock().members, self.context.node.index());
        // The log and the transport learn of a new member after the replica.
        let known_count = self.context.trust.get_current().peer_tls.get_membership().0.size();
        let pairs = members.iter().zip(healths).take(known_count);
        let mut encoded =
            Vec::from_iter(pairs.map(|(member, health)| self.encode_member(member, health)));
        let own = &mut encoded[own_index];
        own.lagging = matches!(staleness, Some(Staleness::Behind | Staleness::DiskStalled));
        own.available = !own.lagging;
        own.lag_s = lag.filter(|_| own.lagging).map_or(own.lag_s, round_to_seconds);
        if staleness == Some(Staleness::DiskStalled) {
            // Peers cannot ack a batch that this node's disk holds back (B1).
            for blocker in encoded.iter_mut().filter_map(|member| member.blocker.as_mut()) {
                blocker.waiting_for = Blocker::Disk.to_string();
            }
            return encoded;
        }
        // Nobody lags while nothing is delivered. Another chain proves nothing, since its sender may
        // have withheld the batch.
        if let Some(Blocker::Acks { missing, .. }) =
            find_lasting_blocker(&members[own_index], &healths[own_index])
        {
            for member in encoded.iter_mut().filter(|it| missing.contains(&NodeId(it.node as u16)))
            {
                member.available = false;
            }
        }
        encoded
    }

    fn encode_member(&self, member: &MemberStatus, health: &MemberHealth) -> proto::MemberStatus {
        let NodeContext { committee, trust, engine, .. } = &self.context;
        let versions = self.context.versions.get_versions(member.node);
        let MemberHealth { diagnosis, blocked_duration, lag } = health;
        let encode_usage = |kind| {
            let usage = diagnosis.limits.iter().find(|usage| usage.kind == kind)?;
            Some(proto::LimitUsage { count: usage.count, limit: usage.limit })
        };
        let lagging =
            committee.is_member(member.node) && *lag >= STALL_THRESHOLD + committee.repair_delay();
        proto::MemberStatus {
            node: member.node.0.into(),
            firm: committee.firm_name(member.node).to_owned(),
            region: trust.get_current().peer_tls.get_entry(member.node).normalize_region(),
            role: committee.describe_role(member.node).to_owned(),
            version: versions.software,
            wire_version: versions.wire,
            max_protocol_version: versions.max_protocol,
            round_trip_us: member.round_trip.map(|duration| duration.as_micros() as u64),
            stored_height: member.stored_height.0,
            acked_height: member.acked_height.0,
            delivered_height: member.delivered_height.0,
            possible_sources: diagnosis.possible_sources.iter().map(|it| it.0.into()).collect(),
            known_height: diagnosis.known_height.max(member.delivered_height).0,
            fault_count: member.fault_count,
            fault_counts: (diagnosis.fault_counts.iter())
                .map(|(&reason, &count)| (reason.to_owned(), count))
                .collect(),
            conflict_count: member.conflict_count,
            recovery_count: member.incarnation.count(),
            received_bytes: engine.get_received_bytes(member.node),
            lag_batch_count: diagnosis.lag_batch_count,
            lag_s: round_to_seconds(*lag),
            lagging,
            available: member.is_connected && !lagging,
            blocker: find_lasting_blocker(member, health).map(|blocker| proto::Blocker {
                height: diagnosis.next_height.0,
                duration_s: round_to_seconds(*blocked_duration),
                waiting_for: blocker.to_string(),
            }),
            producers: encode_usage(LimitKind::Producers),
        }
    }
}

fn find_lasting_blocker<'a>(
    member: &MemberStatus,
    health: &'a MemberHealth,
) -> Option<&'a Blocker> {
    let is_lasting = health.blocked_duration >= STALL_THRESHOLD
        && health.diagnosis.next_height > member.delivered_height;
    health.diagnosis.blocker.as_ref().filter(|_| is_lasting)
}

/// A start checks the budget against the committee file, whose limits a later epoch may have raised.
fn describe_small_budget(committee: &Committee, budget_bytes: u64) -> Option<String> {
    let (epoch, min_bytes) = (committee.epoch(), committee.get_min_valid_budget_bytes());
    (epoch > 0 && budget_bytes < min_bytes).then(|| {
        format!(
            "the committee of epoch {epoch} needs a storage.disk_budget of at least {}",
            ByteSize(min_bytes)
        )
    })
}

fn round_to_seconds(duration: Duration) -> u64 {
    duration.as_secs_f64().round() as u64
}

fn encode_retention(
    NodeContext { committee, node: own_node, store, .. }: &NodeContext,
    status: &RetentionStatus,
    remaining_time: Option<Duration>,
) -> proto::RetentionStatus {
    let holder_firms = status.holders.iter().map(|holder| {
        let node = if let Holder::Node(node) = holder { node } else { own_node };
        (holder.to_string(), committee.firm_name(*node).to_owned())
    });
    proto::RetentionStatus {
        earliest: encode_cursor(&store.get_earliest_cursor()),
        budget_bytes: status.disk.budget_bytes,
        free_bytes: status.disk.free_bytes,
        damaged_batch_count: status.damage.damaged_count,
        repaired_batch_count: status.damage.repaired_count,
        scrub_pass_count: status.damage.scrub_pass_count,
        archive: status.archive.as_ref().map(|archive| proto::ArchiveStatus {
            batch_count: archive.heights.values().map(|height| height.0).sum(),
            chunk_count: archive.chunk_count,
            owner: archive.is_owner == Some(true),
            error: archive.error.clone(),
        }),
        missing_shards: status.is_missing_shards,
        holders: status.holders.iter().map(Holder::to_string).collect(),
        holder_firms: holder_firms.collect(),
        publishing_stops_in_s: remaining_time.map(|time| time.as_secs_f64().ceil() as u64),
        unconnected_consumers: status
            .unconnected_consumers
            .iter()
            .map(ToString::to_string)
            .collect(),
        held_bytes: status.held_bytes,
        held_bytes_by_firm: status.shares.held_bytes.clone().into_iter().collect(),
        share_bytes: status.shares.share_bytes,
        abandoned_nodes: status.abandoned_nodes.iter().map(|node| node.0.into()).collect(),
    }
}
