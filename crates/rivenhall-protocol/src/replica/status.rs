//! What a replica reports about itself: whether it accepts messages, and each member's progress.

use super::Replica;
use crate::types::output::{MemberStatus, Phase, RefusalReason, Status};
use crate::types::warning::Warning;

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
            self.find_digest_limit().map(RefusalReason::LimitReached)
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
        let throttled = self.pacer.throttle.get_cause().map(Warning::Throttled);
        Status {
            node: self.state.node(),
            phase: self.phase(),
            reachable_count: self.peers.count_reachable(),
            has_quorum: self.has_quorum(),
            is_disk_full: self.is_disk_full(),
            retention: self.get_retention_status(),
            queued_bytes: self.batcher.queued_bytes(),
            warnings: self.list_warnings().into_iter().chain(throttled).collect(),
            members: self.state.committee().node_ids().map(get_member_status).collect(),
        }
    }
}
