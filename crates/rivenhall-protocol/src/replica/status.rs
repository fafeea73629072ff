//! What a replica reports about itself. These queries read across its components, and change none.

use super::Replica;
use super::diagnosis::{MemberDiagnosis, ProducerProgress, diagnose_members};
use super::freshness::Freshness;
use crate::membership::report::GovernanceReport;
use crate::types::counters::Counters;
use crate::types::ids::NodeId;
use crate::types::maintenance::Holder;
use crate::types::names::ProducerName;
use crate::types::output::{DisseminationStatus, MemberStatus, Phase, RefusalReason, Status};
use crate::types::warning::{LimitUsage, Warning};

/// How full the buffers are that a member can fill (R4).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BufferUsage {
    /// The member's stored, undelivered batches.
    pub pending_count: usize,
    pub pending_bytes: usize,
    /// B2: the part of `pending_bytes` that stays in memory.
    pub resident_bytes: usize,
    /// The member's batches that wait for their parents.
    pub reordered_count: usize,
    pub ack_count: usize,
}

/// The result of [`Replica::status_view`].
#[derive(Clone, Copy)]
pub struct StatusView<'a>(pub(super) &'a Replica);

impl<'a> StatusView<'a> {
    fn has_quorum(self) -> bool {
        let Replica { peers, state, .. } = self.0;
        peers.count_reachable() >= state.committee().quorum()
    }

    /// Why the node refuses every new message now, if it does.
    pub fn find_outage(self) -> Option<RefusalReason> {
        let Replica { state, peers, retention, .. } = self.0;
        if !self.has_quorum() {
            let quorum = state.committee().quorum();
            Some(RefusalReason::NoQuorum { reachable_count: peers.count_reachable(), quorum })
        } else if self.0.phase() != Phase::Active {
            Some(RefusalReason::Recovering(self.0.phase()))
        } else if state.is_chain_ended(state.node()) {
            Some(RefusalReason::Equivocated)
        } else if self.is_disk_full() {
            Some(RefusalReason::DiskFull { holders: self.list_holders() })
        } else if retention.shares.is_own_firm_refused(peers, state) {
            let objecting_peers = retention.shares.list_objecting_peers(peers).collect();
            Some(RefusalReason::ShareExceeded { holders: self.list_holders(), objecting_peers })
        } else {
            state.find_missing_cut(state.node()).map(RefusalReason::CutMissing)
        }
    }

    pub fn get_governance_report(self) -> GovernanceReport {
        super::epochs::create_report(
            self.0.retention.list_shard_awaiting_nodes(&self.0.state),
            (&self.0.vote_tracker, &self.0.peers, &self.0.state),
        )
    }

    pub fn get_status(self) -> Status {
        let Replica { peers, state, retention, batcher, .. } = self.0;
        let get_member_status = |node| {
            let (peer, chain) = (&peers[node], state.get_chain(node));
            MemberStatus {
                node,
                is_connected: peer.is_connected || node == state.node(),
                round_trip: peer.round_trip,
                incarnation: state.get_incarnation(node),
                stored_height: chain.stored_height(),
                acked_height: chain.acked_tip().height,
                delivered_height: chain.delivered_height(),
                delivered_sequence: chain.delivered_sequence(),
                has_equivocated: state.get_evidence(node).is_some(),
                fault_count: peer.fault_counts.values().sum(),
                conflict_count: chain.conflict_count,
            }
        };
        Status {
            node: state.node(),
            phase: self.0.phase(),
            epoch: state.entered_committee().epoch(),
            reachable_count: peers.count_reachable(),
            has_quorum: self.has_quorum(),
            is_disk_full: self.is_disk_full(),
            retention: retention.get_status(self.list_holders(), state),
            queued_bytes: batcher.queued_bytes(),
            warnings: self.list_warnings(),
            members: state.committee().node_ids().map(get_member_status).collect(),
        }
    }

    /// C1, as of the last call of [`Self::advance`].
    pub fn get_freshness(self) -> Freshness {
        let Replica { freshness, state, .. } = self.0;
        freshness.get_freshness(state)
    }

    pub fn get_dissemination_status(self) -> DisseminationStatus {
        let Replica { disseminator, outbox, .. } = self.0;
        DisseminationStatus {
            load: disseminator.get_load(),
            counters: outbox.counters.clone(),
            traffic: self.0.traffic.clone(),
        }
    }

    pub fn counters(self) -> &'a Counters {
        &self.0.outbox.counters
    }

    /// Indexed by node. It takes time quadratic in the committee's size.
    pub fn diagnose_members(self) -> Vec<MemberDiagnosis> {
        let Replica { peers, vote_tracker, state, .. } = self.0;
        diagnose_members(peers, vote_tracker, state)
    }

    /// `node` is any node of the producer's firm.
    pub fn get_producer_progress(self, node: NodeId, producer: &ProducerName) -> ProducerProgress {
        ProducerProgress::new(node, producer, &self.0.state)
    }

    /// G4: whether this node has deleted batches that `peer` is not known to have released.
    pub fn has_deleted_unreleased(self, peer: NodeId) -> bool {
        self.0.retention.has_deleted_unreleased(peer)
    }

    pub fn get_buffer_usage(self, member: NodeId) -> BufferUsage {
        let Replica { state, intake, vote_tracker, .. } = self.0;
        let chain = state.get_chain(member);
        BufferUsage {
            pending_count: chain.pending_count(),
            pending_bytes: chain.pending_bytes(),
            resident_bytes: chain.pending_batches().map(|batch| batch.resident_bytes()).sum(),
            reordered_count: intake.count_buffered(member),
            ack_count: vote_tracker.count_acks(member),
        }
    }

    fn is_disk_full(self) -> bool {
        let Replica { retention, outbox, state, .. } = self.0;
        // The last holder has caught up since the report, so the next step frees space.
        let is_draining = || retention.has_awaited_holder() && self.list_holders().is_empty();
        retention.is_disk_full(&outbox.space, state)
            && (outbox.space.is_write_blocked || !is_draining())
    }

    fn list_holders(self) -> Vec<Holder> {
        let Replica { retention, recovery, vote_tracker, state, .. } = self.0;
        retention.list_holders(recovery, vote_tracker, state)
    }

    fn list_warnings(self) -> Vec<Warning> {
        let Replica { state, snapshots, retention, pacer, recovery, .. } = self.0;
        let chains = state.committee().node_ids();
        let quota = state.find_quota_usage(state.node(), LimitUsage::QUOTA_WARNING_PERCENT);
        let limits = chains
            .filter_map(|chain| state.find_limit_usage(chain, LimitUsage::WARNING_PERCENT))
            .chain(quota);
        let shards = retention.report.is_missing_shards.then_some(Warning::MissingShards);
        let outlines = retention.report.is_missing_outlines.then_some(Warning::MissingOutlines);
        // M8: an entry or a recovery in progress clears them.
        let unreported_chains = state.unreported_chains().iter().filter(|_| !state.is_covering());
        (snapshots.list_warnings(state).chain(shards).chain(outlines))
            .chain(unreported_chains.copied().map(Warning::UnreportedChain))
            .chain(recovery.list_warnings())
            .chain(limits.map(Warning::Limit))
            .chain(retention.shares.usage.list_exceeding_firms().map(Warning::ShareExceeded))
            .chain(pacer.throttle.get_cause().map(Warning::Throttled))
            .collect()
    }
}
