//! S2: a node whose log lacks only the first announcement of a recovery, as after a start on an
//! unmounted volume, has forgotten no vote. It keeps acking, and opens that incarnation itself.
//!
//! A recovery signs no ack or batch before q peers have recorded its second round, which S2 reveals.

use super::adoption::sign_opening;
use super::coverage::find_covered_quorum;
use crate::crypto::SigningKey;
use crate::replica::broadcast::tally::Tally;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::state::record::Record;
use crate::types::ids::Incarnation;
use crate::types::output::{Outgoing, Output};

/// Whether this node may continue with its log in the announced `incarnation`. A final one can be
/// one round above the tip too, once this node has opened that recovery's first round.
///
/// A start among other empty nodes announces round 1 again, although an earlier one has been opened.
pub(super) fn can_resume(incarnation: Incarnation, state: &DurableState) -> bool {
    let chain = state.own_chain();
    !state.is_recovering()
        && chain.evidence.is_none()
        && !incarnation.is_final()
        && (incarnation.round() == chain.acked_tip().incarnation.round() + 1
            || (incarnation.round() == 1 && incarnation > chain.acked_tip().incarnation))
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
    if let Some((announcement, acks)) = find_covered_quorum(tally, state) {
        let batch = sign_opening(announcement, &acks, key, state);
        let index = outbox.append_record(state, Record::Batch(batch));
        outbox.push_output(Output::Broadcast(Outgoing::Batch(index)));
    }
}
