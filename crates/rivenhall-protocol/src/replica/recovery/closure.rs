//! S6: a node whose chain is forked signs a closing batch, so that the chain no longer keeps its
//! siblings' fingerprints and producers (D4).
//!
//! That batch is an opening, so it extends whatever can be certified on any branch. This node's own
//! report may omit a vote, but the node is one of the `f` faults already.

use std::time::Duration;

use super::QUERY_INTERVAL;
use super::adoption::sign_opening;
use super::coverage::{find_covered_quorum, list_replies};
use crate::crypto::SigningKey;
use crate::replica::broadcast::tally::Tally;
use crate::replica::outbox::Outbox;
use crate::state::record::Record;
use crate::state::{DurableState, RecoveryRecord};
use crate::types::header::Tip;
use crate::types::ids::Height;
use crate::types::output::{Outgoing, Output};
use crate::wire::{Fetch, FetchKind, HeightMask, PeerMessage};

/// Each change of the branch may write a window of batches to the log.
const MAX_BACKOFF_EXPONENT: usize = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct Closure {
    /// `None` unless a closing batch is due.
    retry_at: Option<Duration>,
    /// The stored height at the last retry. A branch that still grows is kept.
    stored_height: Height,
    retry_count: usize,
}

impl Closure {
    pub(super) fn timeout(&self) -> Option<Duration> {
        self.retry_at
    }

    pub(super) fn advance(
        &mut self,
        now: Duration,
        key: &SigningKey,
        tally: &Tally,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        if !is_closing_due(state) || close_chain(key, tally, state, outbox) {
            self.retry_at = None;
        } else if now >= *self.retry_at.get_or_insert(now + QUERY_INTERVAL) {
            let stored_height = state.own_chain().stored_height();
            if std::mem::replace(&mut self.stored_height, stored_height) == stored_height {
                self.fetch_other_branch(tally, state, outbox);
            }
            let backoff = QUERY_INTERVAL * (1 << self.retry_count.min(MAX_BACKOFF_EXPONENT));
            self.retry_at = Some(now + backoff);
        }
    }

    /// Replaces the uncertified batches with those of the next peer whose report they do not cover.
    fn fetch_other_branch(&mut self, tally: &Tally, state: &mut DurableState, outbox: &mut Outbox) {
        let chain = state.node();
        let reports = list_replies(tally, state).map(|ack| (ack.signer(), ack.get_tip(chain)));
        let uncovered = Vec::from_iter(
            reports.filter(|&(peer, tip)| peer != chain && !state.own_chain().covers(tip)),
        );
        let Some(index) = self.retry_count.checked_rem(uncovered.len()) else { return };
        let ((peer, tip), height) = (uncovered[index], state.own_chain().certified_height());
        if tip.height <= height {
            return;
        }
        self.retry_count += 1;
        outbox.append_record(state, Record::Recovery(RecoveryRecord::Truncation { chain, height }));
        let (first, last, excluded) = (height.next(), tip.height, HeightMask::default());
        let request = Fetch { kind: FetchKind::Batches, chain, first, last, excluded };
        outbox.push_output(Output::Send(peer, Outgoing::Message(PeerMessage::Fetch(request))));
    }
}

/// Whether this node has recovered with a forked chain, and has not opened that incarnation.
fn is_closing_due(state: &DurableState) -> bool {
    let (node, chain) = (state.node(), state.own_chain());
    state.is_own_chain_closed()
        && state.needs_closing(node)
        && Tip::from_header(chain.stored_header()).incarnation < state.get_incarnation(node)
}

/// Returns whether the acked tip covers `q` reports, and so has got its closing batch.
fn close_chain(
    key: &SigningKey,
    tally: &Tally,
    state: &mut DurableState,
    outbox: &mut Outbox,
) -> bool {
    let (chain, height) = (state.node(), state.own_chain().acked_tip().height);
    let Some((announcement, acks)) = find_covered_quorum(tally, state) else {
        return false;
    };
    if height < state.own_chain().certified_height() {
        return false;
    }
    outbox.append_record(state, Record::Recovery(RecoveryRecord::Truncation { chain, height }));
    let batch = sign_opening(announcement, &acks, key, state);
    outbox.append_record(state, Record::Batch(batch));
    for batch in state.own_chain().uncertified_batches() {
        outbox.push_output(Output::Broadcast(Outgoing::Batch(batch.index)));
    }
    true
}
