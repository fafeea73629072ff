//! R6: postpones the delivery of a batch whose sender and quorum do not ack other batches.
//!
//! Such liars can certify their own batches before the other honest nodes have them. Every honest
//! batch needs those nodes' acks, and would wait for their fetches if it depended on such a batch.
//! `journal/decisions/late-chains.md` has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use super::claims::Claims;
use crate::replica::peers::Peers;
use crate::state::DurableState;
use crate::types::ids::{Height, NodeId};

/// A batch that is certified just after a timer has started waits for two of these, which covers
/// a fetch from the most distant region and the ack that follows.
const TIMEOUT: Duration = Duration::from_millis(750);

#[derive(Clone, Copy, Debug)]
struct Timer {
    /// The chain's certified height when the timer started.
    height: Height,
    expires_at: Duration,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Postponement {
    timers: BTreeMap<NodeId, Timer>,
}

impl Postponement {
    /// Whether the next batch of `sender` is to wait, even if B5 allows its delivery.
    pub(in crate::replica) fn postpone_delivery(
        &mut self,
        now: Duration,
        sender: NodeId,
        claims: Claims,
        peers: &Peers,
        state: &DurableState,
    ) -> bool {
        // To a congested node, honest peers also seem to lag.
        let is_suspect = peers[sender].is_lagging && !peers.is_congested();
        let chain = state.get_chain(sender);
        let (next_height, height) = (chain.delivered_height().next(), chain.complete_height());
        if next_height > height || !is_suspect || !is_premature(next_height, claims, peers, state) {
            return false;
        }
        let new_timer = Timer { height, expires_at: now + TIMEOUT };
        let timer = self.timers.entry(sender).or_insert(new_timer);
        if timer.height < next_height {
            *timer = new_timer;
        }
        now < timer.expires_at
    }

    pub(crate) fn get_timeout(&self, now: Duration) -> Option<Duration> {
        self.timers.values().map(|timer| timer.expires_at).filter(|&time| time > now).min()
    }
}

/// Whether `height` has a quorum only with lagging peers, while a timely one has not acked it. Once
/// a timely peer has delivered it, that peer's batches depend on it anyway.
fn is_premature(height: Height, claims: Claims, peers: &Peers, state: &DurableState) -> bool {
    let committee = state.committee();
    let list_timely = || committee.voter_ids().filter(|&node| !peers[node].is_lagging);
    let has_acked = |node: &NodeId| claims.acked[node.index()] >= height;
    // A few lagging peers are most likely honest and slow, and postponement would slow them further.
    committee.voter_count() - list_timely().count() > committee.max_faulty() / 2
        && list_timely().filter(has_acked).count() < committee.quorum()
        && committee.voter_ids().filter(has_acked).count() >= committee.quorum()
        && list_timely().any(|node| !has_acked(&node))
        && list_timely().all(|node| claims.delivered[node.index()] < height)
}
