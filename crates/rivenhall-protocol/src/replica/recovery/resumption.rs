//! S2: a node whose log lacks only the first announcement of a recovery, as after a start on an
//! unmounted volume, has forgotten no vote. It keeps acking, and opens that incarnation itself.
//!
//! A recovery signs no ack or batch before q peers have recorded its second round, which S2 reveals.

use std::sync::Arc;

use super::adoption::sign_opening;
use super::coverage::is_reply;
use crate::crypto::SigningKey;
use crate::replica::broadcast::tally::Tally;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::state::record::Record;
use crate::types::ack::VerifiedAck;
use crate::types::ids::Incarnation;
use crate::types::output::{Outgoing, Output};

/// Whether this node may continue with its log in the announced `incarnation`.
pub(super) fn can_resume(incarnation: Incarnation, state: &DurableState) -> bool {
    let chain = state.own_chain();
    !state.is_recovering()
        && chain.evidence.is_none()
        && incarnation.round() == chain.acked_tip().incarnation.round() + 1
}

/// Whether this node has taken over an announcement, and has not opened its incarnation yet.
pub(super) fn is_resuming(state: &DurableState) -> bool {
    can_resume(state.get_incarnation(state.node()), state)
}

/// S5: this node's own ack is a report too, since it is no lost disk.
pub(super) fn resume_chain(
    key: &SigningKey,
    tally: &Tally,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    let (node, committee) = (state.node(), state.committee());
    let is_report = |ack: &&Arc<VerifiedAck>| {
        is_reply(ack, state)
            && state.is_current(&ack.statement)
            && ack.statement.knowledge.is_reported(node)
            && state.own_chain().covers(ack.tips[node.index()])
    };
    let acks = committee.node_ids().filter_map(|signer| tally.get_newest_ack(signer));
    let acks = Vec::from_iter(acks.filter(is_report).cloned());
    let announcement = state.announcements().find(|it| it.node == node).cloned();
    if let Some((announcement, quorum)) = announcement.zip(acks.get(..committee.quorum())) {
        let batch = sign_opening(announcement, quorum, key, state);
        let index = outbox.append_record(state, Record::Batch(batch));
        outbox.push_output(Output::Broadcast(Outgoing::Batch(index)));
    }
}
