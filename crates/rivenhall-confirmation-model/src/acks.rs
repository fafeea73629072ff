//! The acks that the adversary has stored, and the quorums that they form (B8).

use crate::config::{Config, Mutation, Showing};
use crate::node::{
    self, ANNOUNCEMENT, EarlierTakeover, IncarnationView, IncarnationViewSet, LOSS_BITS, Node,
    Phase,
};
use crate::{Adoption, State, Tip};

impl Config {
    /// Adds the ack of the present state of node `index` to what the adversary has stored.
    pub(crate) fn sign_ack(&self, state: &mut State, index: usize) {
        let (loss_count, mut node) = (state.loss_count, state.nodes[index]);
        if node.phase == Phase::Recovering {
            return;
        }
        // Only a recovering node learns the sender's announcement from the acks that it uses.
        let reply_validity = self.compute_validity(index, node.incarnation_view);
        let valid = self.compute_validity(index, node.incarnation_view & LOSS_BITS);
        let is_superseded = node.incarnation_view & ANNOUNCEMENT != 0;
        let has_every_vote =
            !node.has_changed_branch || self.has_mutation(Mutation::ReportAfterBranchChange);
        let is_forked = node.has_evidence
            && !(self.can_help_handover(&node) && is_superseded && has_every_vote);
        let is_vote = !node.has_evidence && !is_superseded;
        node.x_votes.insert_if(is_vote && node.tip == Tip::X, valid);
        node.y_votes.insert_if(is_vote && node.tip == Tip::Y, valid);
        node.opening_votes.insert_if(!is_forked && node.tip == Tip::Opening, valid);
        let is_covered = self.opening_parent.is_some_and(|it| [Tip::Empty, it].contains(&node.tip));
        node.opening_reports.insert_if(is_superseded && !is_forked && is_covered, valid);
        node.reports.insert_if(node.is_holder, valid);
        let is_counted =
            self.is_eligible(&node) || self.has_mutation(Mutation::IneligiblePeerReport);
        let ignores_b8 = self.has_mutation(Mutation::SupersededReport);
        let early_validity = if ignores_b8 { IncarnationViewSet::ALL } else { valid };
        node.eligible_reports.insert_if(node.is_holder && is_counted, early_validity);
        let denial_validity = match self.has_mutation(Mutation::UnequalIncarnations) {
            true => valid,
            false => IncarnationViewSet::from_member(node.incarnation_view & LOSS_BITS),
        };
        for loss in (0..loss_count).filter(|&loss| node.incarnation_view >> loss & 1 == 1) {
            if self.loss_nodes[loss] != index {
                for adoption in Adoption::ALL {
                    let is_permitted = node.permits_adoption(adoption, is_forked);
                    node.replies[loss][adoption as usize].insert_if(is_permitted, reply_validity);
                }
                let is_before_takeover = !self.is_earlier_takeover_delivered(&node);
                node.replies_before_takeover[loss].insert_if(is_before_takeover, reply_validity);
                node.reporting_replies[loss].insert_if(node.is_holder, valid);
                node.denials[loss].insert_if(!node.is_holder, denial_validity);
            }
        }
        let is_settled =
            node.phase == Phase::Settled || self.has_mutation(Mutation::UnsettledOwnAck);
        let is_usable = is_settled && self.loss_nodes[loss_count..].contains(&index);
        node.has_bounding_ack |= is_usable && !is_vote && !node.is_holder;
        node.has_superseded_ack |= is_usable && node.earlier_takeover == EarlierTakeover::Announced;
        state.nodes[index] = node;
    }

    /// B10: whether the present ack of `node` is eligible for X.
    pub(crate) fn is_eligible(&self, node: &Node) -> bool {
        !node.has_evidence
            && (node.incarnation_view & ANNOUNCEMENT == 0
                || self.has_mutation(Mutation::VoterIncarnationInEligibility))
    }

    pub(crate) fn update_certificates(&self, state: &mut State) {
        let has_quorum = |get_acks: fn(&Node) -> IncarnationViewSet| {
            let signer_count = state.nodes.iter().filter(|it| !get_acks(it).is_empty()).count();
            signer_count + self.liar_count >= self.get_quorum()
                && self.count_acks(state, None, get_acks) >= self.get_quorum()
        };
        let (has_x, has_y) = (has_quorum(|it| it.x_votes), has_quorum(|it| it.y_votes));
        let has_reports = has_quorum(|it| it.opening_reports);
        let has_opening_votes = has_quorum(|it| it.opening_votes);
        state.is_x_certified |= has_x;
        state.is_y_certified |= has_y;
        state.is_opening_valid |= has_reports;
        state.is_opening_certified |= has_opening_votes;
    }

    /// Merges states that differ only in acks that no later step can use.
    pub(crate) fn discard_unusable_acks(&self, state: &mut State) {
        let future_losses = &self.loss_nodes[state.loss_count..];
        let can_show = future_losses.iter().any(|&index| !state.nodes[index].has_shown);
        let can_crash = self.stalled_node.is_some() && !state.has_crashed;
        let needs_early_reports = can_show || self.has_mutation(Mutation::EarlyReceipt);
        let needs_votes = matches!(self.showing, Showing::AtFastQuorum(_));
        let mut recoveries = [(Phase::Settled, false); node::MAX_LOSS_COUNT];
        for (loss, &index) in self.loss_nodes[..state.loss_count].iter().enumerate() {
            if self.get_last_loss(state, index) == loss {
                recoveries[loss] = (state.nodes[index].phase, state.nodes[index].is_holder);
            }
        }
        for node in &mut state.nodes {
            node.x_votes.clear_if(state.is_x_certified && !needs_votes);
            node.y_votes.clear_if(state.is_y_certified && !needs_votes);
            node.opening_reports.clear_if(state.is_opening_valid);
            node.opening_votes.clear_if(state.is_opening_certified);
            node.reports.clear_if(!can_show && !can_crash && state.has_receipt);
            node.eligible_reports.clear_if(!needs_early_reports);
            for (loss, &(phase, is_holder)) in recoveries.iter().enumerate() {
                let is_recovering = phase == Phase::Recovering;
                for (replies, adoption) in node.replies[loss].iter_mut().zip(Adoption::ALL) {
                    replies
                        .clear_if(!is_recovering || !self.is_adoption_usable(adoption, is_holder));
                }
                node.replies_before_takeover[loss].clear_if(!is_recovering);
                node.reporting_replies[loss].clear_if(!is_recovering);
                node.denials[loss].clear_if(phase == Phase::Settled || is_holder);
            }
        }
    }

    /// B8: the size of the largest compatible set of acks, including those of the liars. The node
    /// `counter` counts itself, and uses no ack of an incarnation that it knows to be superseded.
    pub(crate) fn count_acks(
        &self,
        state: &State,
        counter: Option<usize>,
        get_acks: impl Fn(&Node) -> IncarnationViewSet,
    ) -> usize {
        let min_incarnation_view = counter.map_or(0, |index| state.nodes[index].incarnation_view);
        let count_valid_acks = |incarnation_view| {
            let is_valid = |&(index, node): &(usize, &Node)| {
                Some(index) == counter || get_acks(node).contains(incarnation_view)
            };
            state.nodes.iter().enumerate().filter(is_valid).count()
        };
        let counts = self.list_incarnation_view(state, min_incarnation_view).map(count_valid_acks);
        counts.max().unwrap_or(0) + self.liar_count
    }

    /// Every set of existing announcements that includes `min_incarnation_view`.
    pub(crate) fn list_incarnation_view(
        &self,
        state: &State,
        min_incarnation_view: IncarnationView,
    ) -> impl Iterator<Item = IncarnationView> + use<> {
        let existing =
            ((1 << state.loss_count) - 1) | (ANNOUNCEMENT * u8::from(self.has_announcement));
        (min_incarnation_view..=existing).filter(move |it| {
            it & min_incarnation_view == min_incarnation_view && it & !existing == 0
        })
    }

    /// B8: the incarnation view under which an ack of node `index` that names `incarnation_view`
    /// counts.
    pub(crate) fn compute_validity(
        &self,
        index: usize,
        incarnation_view: IncarnationView,
    ) -> IncarnationViewSet {
        let later_losses = self.get_loss_bits(index) & !incarnation_view;
        IncarnationViewSet::from_predicate(|it| {
            it & incarnation_view == incarnation_view && it & later_losses == 0
        })
    }

    pub(crate) fn get_loss_bits(&self, index: usize) -> IncarnationView {
        let losses = self.loss_nodes.iter().enumerate().filter(|(_, it)| **it == index);
        losses.map(|(loss, _)| 1 << loss).sum()
    }

    /// An incarnation also supersedes the earlier ones of its node.
    pub(crate) fn get_incarnation_bits(&self, loss: usize) -> IncarnationView {
        self.get_loss_bits(self.loss_nodes[loss]) & ((2 << loss) - 1)
    }

    pub(crate) fn get_last_loss(&self, state: &State, index: usize) -> usize {
        let losses = &self.loss_nodes[..state.loss_count];
        losses.iter().rposition(|&it| it == index).expect("node `index` has lost a disk")
    }

    /// O7
    pub(crate) fn can_help_handover(&self, node: &Node) -> bool {
        self.is_handover
            && (!node.has_adopted_evidence
                || self.has_mutation(Mutation::ReportAfterAdoptedEvidence))
    }
}
