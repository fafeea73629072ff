//! B11, S8: a node shows X from memory and crashes, and may later publish again.
//!
//! Nothing else that the node has not synced has left it, so its other steps are those of its disk.

use crate::config::{Config, Mutation};
use crate::node::{Node, Phase};
use crate::{Event, State};

impl Config {
    /// Showing, crashing and replying as early as possible is the worst case for every property.
    pub(crate) fn advance_stalled_node(&self, state: &mut State) {
        let Some(index) = self.stalled_node else { return };
        if !state.has_crashed
            && !state.nodes[index].is_holder
            && self.has_peer_reports(state, index)
        {
            (state.has_crashed, state.is_shown) = (true, true);
            (state.nodes[index].has_shown, state.nodes[index].is_starting) = (true, true);
            state.events |= u8::from(self.tracks_events) << Event::ShownFromMemory as u8;
        }
        let has_request = state.nodes[index].is_starting
            || (!state.has_crashed && self.has_mutation(Mutation::ReplyBeforeStart));
        for (peer, node) in state.nodes.iter_mut().enumerate() {
            let may_reply =
                node.phase != Phase::Recovering || self.has_mutation(Mutation::ReplyDuringRecovery);
            node.has_replied_without_x = has_request
                && (node.has_replied_without_x || (peer != index && may_reply && !node.is_holder));
        }
        let reply_count = state.nodes.iter().filter(|it| it.has_replied_without_x).count();
        let min_count =
            self.get_quorum() - 1 - usize::from(self.has_mutation(Mutation::FewerReplies));
        let node = &mut state.nodes[index];
        node.is_starting &= !node.is_holder
            && reply_count + self.liar_count < min_count
            && !self.has_mutation(Mutation::NoStartBarrier);
    }

    /// The node at `index` may have forgotten every incarnation.
    fn has_peer_reports(&self, state: &State, index: usize) -> bool {
        let own_count = usize::from(self.has_mutation(Mutation::UnsyncedOwnReport));
        let has_quorum = |incarnation_view| {
            let has_report = |&(peer, node): &(usize, &Node)| {
                let is_counted = match self.has_mutation(Mutation::SupersededPeerReport) {
                    true => !node.reports.is_empty(),
                    false => node.reports.contains(incarnation_view),
                };
                peer != index && is_counted
            };
            let peer_count = state.nodes.iter().enumerate().filter(has_report).count();
            peer_count + self.liar_count + own_count >= self.get_quorum()
        };
        self.list_incarnation_view(state, 0).any(has_quorum)
    }
}
