//! S7: the chains on which this node may have shown or reported a batch early (B10) that it has
//! lost with its disk, and what it must deliver to exclude that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::DurableState;
use crate::types::ack::Ack;
use crate::types::header::Slot;
use crate::types::ids::{Height, Incarnation, NodeId};
use crate::types::progress::SignerStatus;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnsettledChain {
    /// No batch that was certified before the disk loss is above this slot.
    max_slot: Slot,
    /// If an earlier ack of this node proves it: no forgotten eligible report is above this height.
    max_reported_height: Option<Height>,
    /// Whether an operator has let the node publish nevertheless.
    is_overridden: bool,
}

pub(super) type UnsettledChains = BTreeMap<NodeId, UnsettledChain>;

impl DurableState {
    /// The chains that a recovery leaves unsettled if it ends now. `earlier_ack` is an ack of the last
    /// incarnation in which this node has signed any.
    pub(crate) fn plan_settlement(&self, earlier_ack: Option<&Ack>) -> UnsettledChains {
        let plan_chain = |node| {
            let chain = self.get_chain(node);
            let max_slot = match chain.evidence.as_ref() {
                // S4 has covered every tip that was certified.
                None => chain.acked_tip().slot(),
                // O6: the voters of a writer's batch had delivered its opening, so S4 has too.
                Some(_) => (
                    chain.delivered_tip().incarnation.max(Incarnation::MAX_VOTER),
                    Height(u64::MAX),
                ),
            };
            let ends_eligibility = |ack: &&Ack| {
                let entry = ack.get_entry(node);
                !ack.progress.status.unsettled_chains.contains(&node)
                    && (entry.status.is_forked || entry.writer_incarnation() > max_slot.0)
            };
            let max_reported_height =
                earlier_ack.filter(ends_eligibility).map(|ack| ack.progress.delivered[node]);
            (node, UnsettledChain { max_slot, max_reported_height, is_overridden: false })
        };
        // M11: a learner shows only what is confirmed.
        let may_have_shown = self.committee.has_had_early_showing() && self.is_voter();
        let chains = self.committee.node_ids().filter(|_| may_have_shown);
        chains.map(plan_chain).filter(|(node, it)| !self.is_settled(*node, it)).collect()
    }

    fn is_settled(&self, node: NodeId, unsettled: &UnsettledChain) -> bool {
        let (chain, tip) = (self.get_chain(node), self.get_chain(node).delivered_tip());
        tip.slot() >= unsettled.max_slot
            || chain.is_closed()
            || self.has_reached_seal(node)
            || unsettled.max_reported_height.is_some_and(|height| tip.height >= height)
    }

    /// Follows each change of the delivered tip of `chain`.
    pub(super) fn update_settlement(&mut self, chain: NodeId) {
        if self.unsettled.get(&chain).is_some_and(|it| self.is_settled(chain, it)) {
            self.unsettled.remove(&chain);
        }
    }

    pub(super) fn apply_settlement_override(&mut self) {
        self.unsettled.values_mut().for_each(|chain| chain.is_overridden = true);
    }

    /// Includes the chains that an operator has overridden.
    pub fn list_unsettled_chains(&self) -> impl Iterator<Item = NodeId> {
        self.unsettled.keys().copied()
    }

    /// Whether `chain` keeps this node from publishing.
    pub(crate) fn is_settlement_awaited(&self, chain: NodeId) -> bool {
        self.unsettled.get(&chain).is_some_and(|it| !it.is_overridden)
    }

    pub(crate) fn get_signer_status(&self) -> SignerStatus {
        let mut vote = self.governance.get_vote();
        // M8
        if self.is_retirement_approved() && self.list_retirement_blockers().next().is_none() {
            vote.sealing_attempt = self.governance.get_approved_attempt();
        }
        SignerStatus { unsettled_chains: self.list_unsettled_chains().collect(), lag_ms: 0, vote }
    }
}
