//! What the adversary can make a node do.

use crate::config::{Config, Mutation};
use crate::node::{
    ANNOUNCEMENT, EarlierTakeover, IncarnationView, IncarnationViewSet, LOSS_BITS, Node, Phase,
};
use crate::{Action, Adoption, State, Tip};

impl Config {
    /// Lists the enabled actions, except for `RollBackDisk`.
    pub fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let remaining_count = self.loss_nodes.len() - state.loss_count;
        let lacks_shown_batch = state.nodes.iter().any(|it| it.has_shown && !it.is_holder);
        if self.is_reduced && remaining_count == 0 && !lacks_shown_batch {
            return;
        }
        if remaining_count > usize::from(self.is_reduced && !state.is_shown) {
            actions.push(Action::LoseDisk);
        }
        for (index, node) in state.nodes.iter().enumerate() {
            let is_x_deliverable = state.is_x_certified
                || (state.is_opening_certified && self.opening_parent == Some(Tip::X));
            if is_x_deliverable && !node.is_holder {
                actions.push(Action::DeliverX(index));
            }
            let is_open = self.is_earlier_takeover_delivered(node);
            actions.extend((!is_open).then_some(Action::DeliverEarlierTakeover(index)));
            if node.phase == Phase::Recovering {
                self.list_completions(state, index, actions);
                continue;
            }
            let is_affected = !self.is_reduced || self.loss_nodes.contains(&index);
            let can_see_fork = self.has_equivocation && is_affected;
            let is_superseded = node.incarnation_view & ANNOUNCEMENT != 0;
            let can_ack = !node.has_evidence || (self.can_help_handover(node) && is_superseded);
            if !is_open
                && node.earlier_takeover == EarlierTakeover::Unknown
                && self.loss_nodes[state.loss_count..].contains(&index)
            {
                actions.push(Action::RecordEarlierAnnouncement(index));
            }
            let is_uncertified = matches!(node.tip, Tip::X | Tip::Y) && !node.is_holder;
            if self.is_handover
                && node.has_evidence
                && is_superseded
                && is_uncertified
                && !node.has_changed_branch
            {
                actions.push(Action::ChangeBranch(index));
            }
            if can_ack
                && node.tip == Tip::Empty
                && (is_open || self.has_mutation(Mutation::AckBeforeOpening))
            {
                actions.push(Action::AckBatch(index, Tip::X));
                actions.extend(can_see_fork.then_some(Action::AckBatch(index, Tip::Y)));
            }
            let is_extended = |parent| parent == Tip::Empty || parent == node.tip;
            if can_ack
                && is_superseded
                && state.is_opening_valid
                && node.tip != Tip::Opening
                && self.opening_parent.is_some_and(is_extended)
            {
                actions.push(Action::AckBatch(index, Tip::Opening));
            }
            if state.is_opening_certified
                && (node.tip != Tip::Opening || matches!(node.phase, Phase::Unsettled(_)))
            {
                actions.push(Action::DeliverOpening(index));
            }
            if can_see_fork && !node.has_evidence {
                actions.push(Action::StoreEvidence(index));
            }
            let can_see_announcement = is_affected || self.opening_parent.is_some();
            if self.has_announcement && can_see_announcement && !is_superseded {
                actions.push(Action::RecordAnnouncement(index));
            }
            let unknown =
                (0..state.loss_count).filter(|loss| node.incarnation_view >> loss & 1 == 0);
            actions.extend(unknown.map(|loss| Action::RecordRecovery(index, loss)));
        }
    }

    /// S4. The result depends only on which adoptions the honest replies permit.
    pub(crate) fn list_completions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let (node, loss) = (&state.nodes[index], self.get_last_loss(state, index));
        let is_possible = |&adoption: &Adoption| {
            self.is_adoption_usable(adoption, node.is_holder)
                && node.is_holder == (adoption == Adoption::Delivery)
                && (adoption != Adoption::Opening || state.is_opening_valid)
                // S4 moves a tip under B3 and O6.
                && (!matches!(adoption, Adoption::X | Adoption::Y)
                    || self.is_earlier_takeover_delivered(node)
                    || self.has_mutation(Mutation::AckBeforeOpening))
        };
        for adoption in Adoption::ALL.into_iter().filter(is_possible) {
            for incarnation_view in self.list_incarnation_view(state, node.incarnation_view) {
                let replies = state.nodes.iter().map(|it| it.replies[loss][adoption as usize]);
                let earlier_replies = state.nodes.iter().map(|it| it.replies_before_takeover[loss]);
                if self.has_quorum(replies, incarnation_view)
                    && (self.is_earlier_takeover_delivered(node)
                        || self.has_quorum(earlier_replies, incarnation_view))
                    && (adoption != Adoption::Opening || incarnation_view & ANNOUNCEMENT != 0)
                {
                    actions.push(Action::CompleteRecovery(index, adoption, incarnation_view));
                }
            }
        }
    }

    pub(crate) fn has_quorum(
        &self,
        acks: impl Iterator<Item = IncarnationViewSet>,
        incarnation_view: IncarnationView,
    ) -> bool {
        acks.filter(|it| it.contains(incarnation_view)).count() + self.liar_count
            >= self.get_quorum()
    }

    pub(crate) fn is_earlier_takeover_delivered(&self, node: &Node) -> bool {
        !self.has_earlier_takeover || node.earlier_takeover == EarlierTakeover::Delivered
    }

    /// Whether a recovering node can still end with `adoption`. `is_holder` describes that node.
    pub(crate) fn is_adoption_usable(&self, adoption: Adoption, is_holder: bool) -> bool {
        match adoption {
            Adoption::Delivery => true,
            _ if is_holder => false,
            Adoption::Y | Adoption::Evidence => self.has_equivocation,
            Adoption::Opening => self.opening_parent.is_some(),
            Adoption::Empty | Adoption::X => true,
        }
    }

    pub fn apply_action(&self, state: &State, action: Action) -> State {
        let mut next = state.clone();
        let index = match action {
            Action::LoseDisk => self.loss_nodes[state.loss_count],
            Action::AckBatch(index, _)
            | Action::DeliverX(index)
            | Action::DeliverOpening(index)
            | Action::StoreEvidence(index)
            | Action::ChangeBranch(index)
            | Action::RecordEarlierAnnouncement(index)
            | Action::DeliverEarlierTakeover(index)
            | Action::RecordAnnouncement(index)
            | Action::RecordRecovery(index, _)
            | Action::CompleteRecovery(index, ..)
            | Action::RollBackDisk(index) => index,
        };
        let node = &mut next.nodes[index];
        match action {
            Action::AckBatch(_, tip) => node.tip = tip,
            Action::DeliverX(_) => node.deliver_x(),
            Action::DeliverOpening(_) => {
                node.tip = Tip::Opening;
                node.incarnation_view |= ANNOUNCEMENT;
                node.is_holder |= self.opening_parent == Some(Tip::X);
                // S7: the opening supersedes every incarnation that S4 has delivered.
                if matches!(node.phase, Phase::Unsettled(_)) {
                    node.phase = Phase::Unsettled(Adoption::Empty);
                }
            }
            Action::StoreEvidence(_) => node.has_evidence = true,
            Action::ChangeBranch(_) => (node.tip, node.has_changed_branch) = (Tip::Empty, true),
            Action::RecordEarlierAnnouncement(_) => {
                node.earlier_takeover = EarlierTakeover::Announced;
            }
            Action::DeliverEarlierTakeover(_) => node.earlier_takeover = EarlierTakeover::Delivered,
            Action::RecordAnnouncement(_) => node.incarnation_view |= ANNOUNCEMENT,
            Action::RecordRecovery(_, loss) => {
                node.incarnation_view |= self.get_incarnation_bits(loss)
            }
            Action::LoseDisk => {
                let keeps_older_ack = node.phase == Phase::Recovering
                    || self.has_mutation(Mutation::OwnAckOfAnyIncarnation);
                let has_bound = node.has_bounding_ack || (keeps_older_ack && node.has_old_bound);
                let has_superseded_ack =
                    node.has_superseded_ack || (keeps_older_ack && node.has_old_superseded_ack);
                node.erase_disk();
                (node.phase, node.has_old_bound) = (Phase::Recovering, has_bound);
                node.has_old_superseded_ack = has_superseded_ack;
                node.incarnation_view = self.get_incarnation_bits(state.loss_count);
                next.loss_count += 1;
            }
            Action::CompleteRecovery(_, adoption, incarnation_view) => {
                let is_omitted = self.has_mutation(Mutation::RecoveryWithoutWriterIncarnation);
                node.adopt_replies(
                    adoption,
                    if is_omitted { incarnation_view & LOSS_BITS } else { incarnation_view },
                );
                node.has_recovered_before_takeover = !self.is_earlier_takeover_delivered(node);
            }
            Action::RollBackDisk(_) => {
                node.erase_disk();
                node.has_shown = false;
            }
        }
        node.has_changed_branch &= node.tip != Tip::Opening;
        if self.has_earlier_takeover
            && matches!(action, Action::DeliverX(_) | Action::DeliverOpening(_))
        {
            node.earlier_takeover = EarlierTakeover::Delivered;
        }
        self.sign_ack(&mut next, index);
        self.update_certificates(&mut next);
        self.settle_nodes(&mut next);
        self.confirm_deliveries(&mut next);
        self.advance_stalled_node(&mut next);
        self.update_loss_flags(&mut next);
        self.discard_unusable_acks(&mut next);
        next
    }
}
