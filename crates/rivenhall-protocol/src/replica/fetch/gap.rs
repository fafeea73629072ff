//! When a gap between peers' claims and this node's data is due for repair.
//!
//! Claims are normally a little ahead of what has arrived, so a gap is repaired only once it
//! stops closing or grows old.

use std::time::Duration;

use super::{Offer, View};
use crate::types::ids::{Height, NodeId};
use crate::wire::FetchKind;

/// An urgent gap is repaired once it has not shrunk for this long, plus a few ack intervals.
/// That is above the jitter of a WAN path and of a sync.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_millis(40);
const STALL_TIMEOUT_INTERVALS: u32 = 3;
/// Any gap is repaired once it is this much older still: three of the longest round trips.
const AGE_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for batches that may be queued for this node. It exceeds the time to drain the queues
/// at a quarter of 100 MB/s, and bounds the delay from liars that fake congestion.
const CONGESTED_AGE_TIMEOUT: Duration = Duration::from_secs(3);

/// Only whole batches count as progress, so a gap in large batches gets the time to transfer one at
/// this rate. A saturated node would otherwise fetch what is already queued for it.
const MIN_BYTES_PER_SECOND: u32 = 12 << 20;

pub(crate) fn get_stall_timeout(view: View) -> Duration {
    STALL_TIMEOUT + view.ack_interval * STALL_TIMEOUT_INTERVALS
}

/// Follows one kind of data of one chain.
#[derive(Clone, Debug, Default)]
pub(super) struct GapDetector {
    /// The height up to which this node has the data.
    pub(super) height: Height,
    /// When `height` last rose, a gap opened or a request was sent.
    pub(super) progressed_at: Duration,
    gap: Option<Gap>,
}

#[derive(Clone, Debug)]
struct Gap {
    target: Height,
    opened_at: Duration,
    is_due: bool,
}

impl GapDetector {
    pub(super) fn update_height(&mut self, height: Height, now: Duration) {
        if height > self.height {
            self.progressed_at = now;
        }
        self.height = height;
    }

    /// Returns when the gap opened, if it is due for repair.
    pub(super) fn update_gap(
        &mut self,
        chain: NodeId,
        kind: FetchKind,
        offers: &[Offer],
        is_pulling: bool,
        view: View,
    ) -> Option<Duration> {
        self.gap.take_if(|gap| offers.is_empty() || gap.target <= self.height);
        if offers.is_empty() {
            return None;
        }
        // R3: only a height that f + 1 peers claim sets a target, because one of them is honest.
        let mut heights: Vec<_> = offers.iter().map(|offer| offer.fetch.last).collect();
        heights.sort_unstable();
        let max_faulty = view.state.committee().max_faulty();
        let proven_height = heights.into_iter().nth_back(max_faulty).unwrap_or_default();
        let gap = self.gap.get_or_insert_with(|| {
            self.progressed_at = view.now;
            Gap {
                target: proven_height.max(self.height.next()),
                opened_at: view.now,
                is_due: false,
            }
        });

        // A stripe that is lost in its sender's region has few claims, but later batches wait for
        // it. What a peer has delivered, its next batch depends on.
        let delivered = &view.tally.get_claims(chain).delivered;
        let is_urgent = proven_height > self.height
            || view.find_last_missing(chain, kind).is_some()
            || offers.iter().any(|offer| delivered[offer.peer.index()] > self.height);
        let header =
            view.state.get_chain(chain).stored_header().filter(|_| kind == FetchKind::Batches);
        let body_bytes = header.map_or(0, |header| header.body_bytes);
        let transfer_time = Duration::from_secs(body_bytes.into()) / MIN_BYTES_PER_SECOND;
        let may_be_queued = view.is_congested && !is_pulling;
        let (can_wait, age_timeout) = match kind {
            FetchKind::Batches if may_be_queued => (true, CONGESTED_AGE_TIMEOUT),
            FetchKind::Batches => (false, AGE_TIMEOUT),
            FetchKind::Certificate => {
                (may_be_queued || lacks_only_batches(chain, view), AGE_TIMEOUT)
            }
        };
        let is_stalled = view.now >= self.progressed_at + get_stall_timeout(view) + transfer_time;
        // Congestion also interrupts the repair of a long gap.
        gap.is_due = !can_wait && (gap.is_due || (is_urgent && (is_stalled || is_pulling)));
        let is_old = view.now >= gap.opened_at + get_stall_timeout(view) + age_timeout;
        (gap.is_due || is_old).then_some(gap.opened_at)
    }
}

/// Whether the next batch of `chain` is missing, and this node has its certificate or the acks for
/// one. Another certificate would cost q signature verifications and deliver nothing.
fn lacks_only_batches(chain: NodeId, view: View) -> bool {
    let (stored, claims) = (view.state.get_chain(chain), view.tally.get_claims(chain));
    let (stored_height, certified_height) = (stored.stored_height(), stored.certified_height());
    let acker_count = claims.acked.iter().filter(|&&height| height > stored_height).count();
    certified_height > stored_height
        || (certified_height == stored_height && acker_count >= view.state.committee().quorum())
}
