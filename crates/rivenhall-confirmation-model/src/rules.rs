//! When a node settles a chain (S5, S7), and when it shows or confirms X (B9, B10).

use crate::config::{Config, Mutation, Showing};
use crate::node::{ANNOUNCEMENT, EarlierTakeover, LOSS_BITS, Node, Phase};
use crate::{Adoption, Event, State};

impl Config {
    /// S5 and S7. Settling as early as possible is the worst case for every property.
    pub(crate) fn settle_nodes(&self, state: &mut State) {
        for index in 0..state.nodes.len() {
            let node = state.nodes[index];
            let Phase::Unsettled(adoption) = node.phase else { continue };
            let is_delivered = node.is_holder || adoption == Adoption::Empty;
            let uses_old_rule =
                |mutation| self.showing != Showing::Early || self.has_mutation(mutation);
            let is_settled_by_old_rule = (node.has_evidence
                && uses_old_rule(Mutation::SettlingAtEvidence))
                || (node.incarnation_view & ANNOUNCEMENT != 0
                    && adoption != Adoption::Evidence
                    && adoption != Adoption::Opening
                    && uses_old_rule(Mutation::SettlingAtAnnouncement));
            let is_above_recovery =
                |mutation| node.has_recovered_before_takeover || self.has_mutation(mutation);
            let has_later_opening = node.earlier_takeover == EarlierTakeover::Delivered
                && is_above_recovery(Mutation::SettlingAtAnyHandover);
            let has_superseding_ack = node.has_old_superseded_ack
                && is_above_recovery(Mutation::OwnAckOfOpenedIncarnation);
            let event = if is_delivered || is_settled_by_old_rule {
                Event::SettledByDelivery
            } else if self.has_all_denials(state, index) {
                Event::SettledByAllPeers
            } else if node.has_old_bound || has_superseding_ack {
                Event::SettledByOwnAck
            } else if has_later_opening {
                Event::SettledByEarlierTakeover
            } else {
                Event::UnsettledAfterRecovery
            };
            state.events |= u8::from(self.tracks_events) << event as u8;
            if event != Event::UnsettledAfterRecovery {
                state.nodes[index].phase = Phase::Settled;
                state.nodes[index].has_old_bound =
                    node.has_old_bound && self.has_mutation(Mutation::OwnAckOfAnyIncarnation);
                state.nodes[index].has_old_superseded_ack = false;
                state.nodes[index].has_recovered_before_takeover = false;
                self.sign_ack(state, index);
            }
        }
    }

    /// S7: whether every peer has an ack without X, and all those acks name the same incarnations.
    pub(crate) fn has_all_denials(&self, state: &State, index: usize) -> bool {
        let loss = self.get_last_loss(state, index);
        let peer_count = state.nodes.len() - 1;
        let has_exemption = self.has_mutation(Mutation::OneMissingPeer)
            || (self.has_mutation(Mutation::ExemptingChainNode) && state.nodes[index].has_evidence);
        let min_count = peer_count - usize::from(has_exemption);
        self.list_incarnation_view(state, state.nodes[index].incarnation_view).any(
            |incarnation_view| {
                let has_denial = |it: &&Node| match self.has_mutation(Mutation::UnequalIncarnations)
                {
                    true => it.denials[loss].contains(incarnation_view),
                    false => it.denials[loss].contains(incarnation_view & LOSS_BITS),
                };
                state.nodes.iter().filter(has_denial).count() >= min_count
            },
        )
    }

    /// B9 and B10. Showing as early as possible is the worst case for every property.
    pub(crate) fn confirm_deliveries(&self, state: &mut State) {
        for index in 0..state.nodes.len() {
            let node = state.nodes[index];
            let loses_disk = self.loss_nodes[state.loss_count..].contains(&index);
            if !node.is_holder || (state.has_receipt && (node.has_shown || !loses_disk)) {
                continue;
            }
            let needs_replies = node.phase == Phase::Recovering
                && !self.has_mutation(Mutation::OldReportDuringRecovery);
            let loss = needs_replies.then(|| self.get_last_loss(state, index));
            let get_reports =
                |it: &Node| loss.map_or(it.reports, |loss| it.reporting_replies[loss]);
            let is_confirmed = self.count_acks(state, Some(index), get_reports)
                >= self.get_quorum()
                || (needs_replies
                    && self.count_acks(state, None, |it| it.reports) >= self.get_quorum());
            let is_early = match self.showing {
                Showing::AtDelivery => true,
                Showing::AtQuorum => false,
                Showing::AtFastQuorum(fast_quorum) => {
                    self.count_acks(state, None, |it| it.x_votes) >= fast_quorum
                }
                Showing::Early => {
                    (self.is_eligible(&node) || self.has_mutation(Mutation::IneligibleOwnReport))
                        && (node.phase != Phase::Recovering
                            || self.has_mutation(Mutation::ShowingDuringRecovery))
                        && self.count_acks(state, Some(index), |it| it.eligible_reports)
                            >= self.get_early_threshold()
                }
            };
            let has_early_receipt =
                self.showing == Showing::AtDelivery || self.has_mutation(Mutation::EarlyReceipt);
            state.has_receipt |= is_confirmed || (is_early && has_early_receipt);
            if loses_disk && (is_confirmed || is_early) {
                state.events |=
                    u8::from(self.tracks_events && !is_confirmed) << Event::ShownEarly as u8;
                (state.is_shown, state.nodes[index].has_shown) = (true, true);
            }
        }
    }
}
