//! S4: which acks a recovering node has caught up with, and which chains it may report afterwards.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::replica::broadcast::lineage::Lineage;
use crate::replica::broadcast::tally::Tally;
use crate::replica::outbox::Outbox;
use crate::replica::retention::space::DiskSpace;
use crate::state::record::Record;
use crate::state::{DurableState, RecoveryRecord};
use crate::types::ack::VerifiedAck;
use crate::types::header::Tip;
use crate::types::ids::NodeId;

#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    pub(super) tally: &'a Tally,
    /// Indexed by chain.
    pub(super) lineages: &'a [Lineage],
    pub(super) space: &'a DiskSpace,
    pub(super) state: &'a DurableState,
}

/// S3: whether the signer had recorded this node's incarnation.
pub(super) fn is_reply(ack: &VerifiedAck, state: &DurableState) -> bool {
    ack.statement.knowledge.get_incarnation(state.node()) == state.get_incarnation(state.node())
}

/// B8: whether, in addition, the signer is not superseded and this node knows every incarnation
/// that it does.
pub(super) fn is_current_reply(ack: &VerifiedAck, state: &DurableState) -> bool {
    is_reply(ack, state) && state.is_current(&ack.statement)
}

/// S4: whether `ack` counts towards the end of the recovery.
pub(super) fn is_covered(ack: &VerifiedAck, view: View) -> bool {
    let state = view.state;
    is_current_reply(ack, state)
        && (ack.statement.knowledge.is_reported(state.node())
            || state.own_chain().evidence.is_some())
        && (state.committee().node_ids())
            .all(|chain| is_tip_covered(ack, chain, state) || is_deferrable(ack, chain, view))
}

/// S4: whether this node's tip of `sender` covers the ack's, or the chain is forked.
fn is_tip_covered(ack: &VerifiedAck, sender: NodeId, state: &DurableState) -> bool {
    let chain = state.get_chain(sender);
    let tip = ack.tips[sender.index()];
    chain.evidence.is_some() || (chain.covers(tip) && !ack.statement.knowledge.is_forked(sender))
}

/// S4: whether the ack's tip of `sender` is superseded, so that this node cannot vote against it,
/// and may never be covered. What is delivered below it always can be.
fn is_deferrable(ack: &VerifiedAck, sender: NodeId, view: View) -> bool {
    let (tip, state) = (ack.tips[sender.index()], view.state);
    sender != state.node()
        && tip.incarnation < state.get_incarnation(sender)
        && ack.progress.delivered[sender.index()] <= state.get_chain(sender).delivered_height()
        && !ack.statement.knowledge.is_forked(sender)
        && is_obstructed(tip, sender, view)
}

/// Whether a higher opening or the disk budget can keep `tip` out of the log. Without either, the
/// node fetches it like any other, and the sender may be waiting for that report.
fn is_obstructed(tip: Tip, sender: NodeId, View { lineages, space, state, .. }: View) -> bool {
    let stored = Tip::from_header(state.get_chain(sender).stored_header());
    tip.incarnation < stored.incarnation.max(lineages[sender.index()].get_highest_incarnation())
        || !space.can_fetch_batches(sender, state)
}

/// S4: the chains that this node cannot report with the current replies `acks`.
pub(super) fn list_unreported_chains(
    acks: &[Arc<VerifiedAck>],
    state: &DurableState,
) -> BTreeSet<NodeId> {
    state.committee().node_ids().filter(|&it| !is_reportable(it, acks.iter(), state)).collect()
}

/// S4: whether this node's acks need not list `sender` as unreported. The opening of a current
/// incarnation has covered all lower ones.
fn is_reportable<'a>(
    sender: NodeId,
    acks: impl Iterator<Item = &'a Arc<VerifiedAck>>,
    state: &DurableState,
) -> bool {
    let chain = state.get_chain(sender);
    let covered_acks = acks.filter(|ack| {
        ack.statement.knowledge.is_reported(sender)
            && is_tip_covered(ack, sender, state)
            && is_current_reply(ack, state)
    });
    chain.evidence.is_some()
        || chain.acked_tip().incarnation >= state.get_incarnation(sender)
        || covered_acks.count() >= state.committee().quorum()
}

/// S4: finishes what a recovery has deferred.
pub(super) fn cover_unreported_chains(
    tally: &Tally,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    let mut chains = state.unreported_chains().clone();
    let acks = state.committee().node_ids().filter_map(|peer| tally.get_newest_ack(peer));
    chains.retain(|&chain| !is_reportable(chain, acks.clone(), state));
    store_unreported_chains(chains, state, outbox);
}

pub(super) fn store_unreported_chains(
    chains: BTreeSet<NodeId>,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    if chains != *state.unreported_chains() {
        outbox.append_record(state, Record::Recovery(RecoveryRecord::Unreported(chains)));
    }
}
