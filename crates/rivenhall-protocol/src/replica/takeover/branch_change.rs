//! O7: a node on the minority's branch of a forked chain changes to the branch of the handover.
//!
//! It cannot verify the handover before it has stored that branch, and it stores only one. So it
//! drops its own first, and lists the chain as forked until it has acked the handover.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::replica::broadcast::intake::Intake;
use crate::replica::broadcast::vote_tracker::VoteTracker;
use crate::replica::outbox::Outbox;
use crate::state::record::Record;
use crate::state::{Chain, DurableState, RecoveryRecord};
use crate::types::counters::Counter;
use crate::types::header::Tip;
use crate::types::ids::NodeId;
use crate::wire::{Fetch, FetchKind, PeerMessage};

/// Longer than a fetch takes.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Each expiry may write a window of batches to the log again.
const MAX_BACKOFF_EXPONENT: u32 = 8;

/// Expires, with backoff, while a chain's acked tip does not move.
#[derive(Clone, Debug)]
pub(super) struct StallTimer {
    check_at: Duration,
    acked_tip: Option<Tip>,
    expiry_count: u32,
}

impl StallTimer {
    pub(super) fn new(now: Duration) -> Self {
        Self { check_at: now, acked_tip: None, expiry_count: 0 }
    }

    pub(super) fn has_expired_before(&self) -> bool {
        self.expiry_count > 0
    }

    pub(super) fn poll_expiry(&mut self, now: Duration, chain: &Chain) -> bool {
        if now < self.check_at {
            return false;
        }
        let has_expired = self.acked_tip.replace(chain.acked_tip()) == self.acked_tip;
        self.expiry_count += u32::from(has_expired);
        self.check_at = now + STALL_TIMEOUT * (1 << self.expiry_count.min(MAX_BACKOFF_EXPONENT));
        has_expired
    }
}

/// By chain, while this node may be on the wrong branch.
#[derive(Clone, Debug, Default)]
pub(super) struct BranchChanges(BTreeMap<NodeId, StallTimer>);

impl BranchChanges {
    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.0.values().map(|timer| timer.check_at).min()
    }

    /// `is_opener` says whether this node has announced the highest incarnation of a chain.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        is_opener: impl Fn(NodeId) -> bool,
        vote_tracker: &VoteTracker,
        intake: &mut Intake,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let forked_chains = state.evidence().map(|evidence| evidence.sender());
        let chains = Vec::from_iter(forked_chains.filter(|&chain| {
            let incarnation = state.get_writer_incarnation(chain);
            let incarnation_history = &intake.incarnation_histories()[chain.index()];
            let mut openings = incarnation_history.list_openings(state.get_chain(chain));
            state.is_superseded(chain)
                && incarnation.get_writer().is_some_and(|writer| writer != chain)
                && (is_opener(chain) || openings.any(|(it, _)| it == incarnation))
        }));
        self.0.retain(|chain, _| chains.contains(chain));
        for chain in chains {
            let timer = self.0.entry(chain).or_insert_with(|| StallTimer::new(now));
            if !timer.poll_expiry(now, state.get_chain(chain)) {
                continue;
            }
            // The opener gives up its own report, so the others must suffice.
            let min_count = if is_opener(chain) { state.committee().quorum() - 1 } else { 1 };
            let uncovered = list_uncovered_tips(chain, vote_tracker, state);
            if uncovered.len() >= min_count {
                let source = uncovered[timer.expiry_count as usize % uncovered.len()];
                change_branch(chain, source, state, outbox);
            }
        }
    }
}

fn list_uncovered_tips(
    chain: NodeId,
    vote_tracker: &VoteTracker,
    state: &DurableState,
) -> Vec<(NodeId, Tip)> {
    let stored = state.get_chain(chain);
    let peers = state.committee().voter_ids().filter(|&peer| peer != state.node());
    (peers.filter_map(|peer| Some((peer, vote_tracker.get_newest_ack(peer)?.get_entry(chain)))))
        .filter(|(_, entry)| entry.is_reported() && entry.tip.height > stored.certified_height())
        .filter(|(_, entry)| !stored.covers(entry.tip))
        .map(|(peer, entry)| (peer, entry.tip))
        .collect()
}

/// Replaces the uncertified batches of `chain` with those that `peer` has acked up to `tip`.
fn change_branch(
    chain: NodeId,
    (peer, tip): (NodeId, Tip),
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    let first = state.get_chain(chain).certified_height().next();
    if state.get_chain(chain).stored_height() >= first {
        outbox.counters.increment(Counter::BranchChanged);
        outbox.append_record(state, Record::Recovery(RecoveryRecord::BranchChange { chain }));
    }
    let request = Fetch::new(FetchKind::Batches, chain, first, tip.height);
    outbox.send_immediately(peer, PeerMessage::Fetch(request));
}
