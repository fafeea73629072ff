//! What a replica reports about itself. These queries read across its components, and change none.

use super::Replica;
use super::diagnosis::{MemberDiagnosis, ProducerProgress, diagnose_members};
use super::freshness::Freshness;
use crate::types::counters::Counters;
use crate::types::ids::NodeId;
use crate::types::maintenance::Holder;
use crate::types::names::ProducerName;
use crate::types::output::{DisseminationStatus, MemberStatus, Phase, RefusalReason, Status};
use crate::types::warning::Warning;

/// D4: the use of a limit from which `status` warns.
const WARNING_PERCENT: u64 = 25;

/// How full the buffers are that a member can fill (R4).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BufferUsage {
    /// The member's stored, undelivered batches.
    pub pending_count: usize,
    pub pending_bytes: usize,
    /// The member's batches that wait for their parents.
    pub reordered_count: usize,
    pub ack_count: usize,
}

impl Replica {
    pub fn has_quorum(&self) -> bool {
        self.peers.count_reachable() >= self.state.committee().quorum()
    }

    /// Why the node refuses every new message now, if it does.
    pub fn find_outage(&self) -> Option<RefusalReason> {
        if !self.has_quorum() {
            let quorum = self.state.committee().quorum();
            Some(RefusalReason::NoQuorum { reachable_count: self.peers.count_reachable(), quorum })
        } else if self.phase() != Phase::Active {
            Some(RefusalReason::Recovering(self.phase()))
        } else if self.state.own_chain().evidence.is_some() {
            Some(RefusalReason::Equivocated)
        } else if self.is_disk_full() {
            Some(RefusalReason::DiskFull { holders: self.list_holders() })
        } else if self.retention.shares.is_own_firm_refused(&self.peers, &self.state) {
            Some(RefusalReason::ShareExceeded { holders: self.list_holders() })
        } else {
            self.retention.find_digest_limit(&self.state).map(RefusalReason::LimitReached)
        }
    }

    pub fn phase(&self) -> Phase {
        self.recovery.get_phase(&self.state)
    }

    pub fn get_status(&self) -> Status {
        let get_member_status = |node| {
            let (peer, chain) = (&self.peers[node], self.state.get_chain(node));
            MemberStatus {
                node,
                is_connected: peer.is_connected || node == self.state.node(),
                round_trip: peer.round_trip,
                incarnation: self.state.get_incarnation(node),
                stored_height: chain.stored_height(),
                acked_height: chain.acked_tip().height,
                delivered_height: chain.delivered_height(),
                delivered_sequence: chain.delivered_sequence(),
                has_equivocated: chain.evidence.is_some(),
                fault_count: peer.fault_counts.values().sum(),
                conflict_count: chain.conflict_count,
            }
        };
        Status {
            node: self.state.node(),
            phase: self.phase(),
            reachable_count: self.peers.count_reachable(),
            has_quorum: self.has_quorum(),
            is_disk_full: self.is_disk_full(),
            retention: self.retention.get_status(self.list_holders(), &self.state),
            queued_bytes: self.batcher.queued_bytes(),
            warnings: self.list_warnings(),
            members: self.state.committee().node_ids().map(get_member_status).collect(),
        }
    }

    /// C1, as of the last call of [`Self::advance`].
    pub fn get_freshness(&self) -> Freshness {
        self.freshness.get_freshness(self.state.committee().quorum())
    }

    pub fn get_dissemination_status(&self) -> DisseminationStatus {
        DisseminationStatus {
            is_following: self.fetcher.is_following(),
            overload_level: self.peers[self.state.node()].overload_level,
            counters: self.outbox.counters.clone(),
        }
    }

    pub fn counters(&self) -> &Counters {
        &self.outbox.counters
    }

    /// Indexed by node. It takes time quadratic in the committee's size.
    pub fn diagnose_members(&self) -> Vec<MemberDiagnosis> {
        diagnose_members(&self.peers, &self.tally, &self.state)
    }

    /// `node` is any node of the producer's firm.
    pub fn get_producer_progress(&self, node: NodeId, producer: &ProducerName) -> ProducerProgress {
        ProducerProgress::new(node, producer, &self.state)
    }

    pub fn get_buffer_usage(&self, member: NodeId) -> BufferUsage {
        let chain = self.state.get_chain(member);
        BufferUsage {
            pending_count: chain.pending_count(),
            pending_bytes: chain.pending_bytes(),
            reordered_count: self.intake.count_buffered(member),
            ack_count: self.tally.count_acks(member),
        }
    }

    fn is_disk_full(&self) -> bool {
        self.retention.is_disk_full(&self.outbox.space, &self.state)
    }

    fn list_holders(&self) -> Vec<Holder> {
        self.retention.list_holders(&self.recovery, &self.tally, &self.state)
    }

    fn list_warnings(&self) -> Vec<Warning> {
        let chains = self.state.committee().node_ids();
        let limits = chains.flat_map(|chain| self.state.list_limit_usage(chain, WARNING_PERCENT));
        let rejoin = self.snapshots.is_rejoin_needed().then_some(Warning::RejoinNeeded);
        let floor = self.retention.report.snapshot_floor.as_deref().unwrap_or_default();
        let holders = self.state.list_digest_holders(floor).into_iter().map(Warning::DigestsHeld);
        let shards = self.retention.report.is_missing_shards.then_some(Warning::MissingShards);
        (rejoin.into_iter().chain(shards).chain(holders))
            .chain(self.state.unreported_chains().iter().copied().map(Warning::UnreportedChain))
            .chain(limits.map(Warning::Limit))
            .chain(self.retention.shares.usage.list_exceeding_firms().map(Warning::ShareExceeded))
            .chain(self.pacer.throttle.get_cause().map(Warning::Throttled))
            .collect()
    }
}
