//! The promises that every state must keep.

use crate::config::{Config, Showing};
use crate::node::{Node, Phase};
use crate::{State, Tip};

pub const P1: &str = "P1: an honest disk holds a shown batch";
pub const P2: &str = "P2: at most one branch has a certificate";
pub const P4: &str = "P4: a settled node holds what it has shown";
pub const P6: &str = "P6: every check of q nodes finds a batch with a receipt";

impl Config {
    /// Lists the names of the properties that `state` violates.
    pub fn list_violations(&self, state: &State) -> impl Iterator<Item = &'static str> + use<> {
        let results = [
            (P1, self.check_p1(state)),
            (P2, self.check_p2(state)),
            (P4, self.check_p4(state)),
            (P6, self.check_p6(state)),
        ];
        results.into_iter().filter(|(_, is_valid)| !is_valid).map(|(name, _)| name)
    }

    pub fn check_p1(&self, state: &State) -> bool {
        !state.was_lost || state.has_exceeded_limit
    }

    pub fn check_p2(&self, state: &State) -> bool {
        let opening_parent = self.opening_parent.filter(|_| state.is_opening_certified);
        let has_x = state.is_x_certified || opening_parent == Some(Tip::X);
        let has_y = state.is_y_certified || opening_parent == Some(Tip::Y);
        u8::from(has_x) + u8::from(has_y) + u8::from(opening_parent == Some(Tip::Empty)) <= 1
    }

    /// A settled node may publish, and its batch depends on what it holds (B1).
    pub fn check_p4(&self, state: &State) -> bool {
        let is_violation = |it: &Node| {
            it.has_shown && it.phase == Phase::Settled && !it.is_starting && !it.is_holder
        };
        !state.nodes.iter().any(is_violation) || (state.was_lost && state.has_exceeded_limit)
    }

    /// D6 counts no undelivered batch of a forked chain, so only holders are assumed to report X.
    pub fn check_p6(&self, state: &State) -> bool {
        let responders = state.nodes.iter().filter(|it| it.phase != Phase::Recovering);
        let non_holder_count = responders.filter(|it| !it.is_holder).count();
        !state.has_receipt || non_holder_count + self.liar_count < self.get_quorum()
    }

    pub(crate) fn update_loss_flags(&self, state: &mut State) {
        let unsettled_count = state.nodes.iter().filter(|it| it.phase != Phase::Settled).count();
        state.has_exceeded_limit |= self.liar_count + unsettled_count > self.get_max_faults() + 1;
        // The best case for a fast quorum: only a node that has voted for Y alone cannot vote for X.
        let can_vote = |it: &&Node| it.y_votes.is_empty() || !it.x_votes.is_empty();
        let can_repeat_votes = matches!(self.showing, Showing::AtFastQuorum(_))
            && state.nodes.iter().filter(can_vote).count() >= self.get_quorum();
        let has_holder = state.nodes.iter().any(|it| it.is_holder);
        state.was_lost |= state.is_shown && !has_holder && !can_repeat_votes;
    }
}
