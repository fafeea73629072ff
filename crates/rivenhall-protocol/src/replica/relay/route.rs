//! Where one feed comes from: its source, and the peers that send a second copy during a lease.
//!
//! A message that comes from elsewhere first is a sample. How long the source takes to follow
//! decides whether the other peer's lease is renewed, and whether the source has failed.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Position;
use super::budget::WasteBudget;
use crate::feed::{Lane, STRIPE_COUNT};
use crate::ids::NodeId;
use crate::replica::repair::{View, get_stall_timeout};

/// Spans many samples, so that a pause in the feed does not end a useful lease.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(2);

/// A relay that is this late is replaced. Repair starts earlier, because a fetch costs less.
pub(super) fn get_failure_timeout(view: View) -> Duration {
    2 * get_stall_timeout(view)
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    peer: NodeId,
    position: Position,
    received_at: Duration,
}

/// Why a source has not followed a sample in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    /// It is still sending earlier messages, as an honest source behind a queue does.
    Slow,
    /// It has stopped, or has skipped the sample.
    Omission,
}

#[derive(Clone, Debug)]
pub(super) struct Route {
    pub(super) source: NodeId,
    /// When the source has had time to start sending, and to find a source of its own.
    pub(super) established_at: Duration,
    /// The highest position that the source has sent, and when it arrived.
    progress: Option<(Position, Duration)>,
    lease_ends: BTreeMap<NodeId, Duration>,
    /// One at a time, so of several leases only the fastest is renewed.
    sample: Option<Sample>,
}

impl Route {
    pub(super) fn new(source: NodeId) -> Self {
        Self {
            source,
            established_at: Duration::ZERO,
            progress: None,
            lease_ends: BTreeMap::new(),
            sample: None,
        }
    }

    pub(super) fn list_peers(&self) -> impl Iterator<Item = NodeId> {
        self.lease_ends.keys().copied().chain([self.source])
    }

    pub(super) fn has_lease(&self, peer: NodeId) -> bool {
        self.lease_ends.contains_key(&peer)
    }

    /// If `is_cumulative`, the message makes up for earlier ones that the source has omitted.
    /// Returns whether `position` is the source's highest so far.
    pub(super) fn handle_source_message(
        &mut self,
        now: Duration,
        position: Position,
        is_cumulative: bool,
    ) -> bool {
        // A source does not owe what precedes the subscription.
        let is_first = self.progress.is_none();
        self.sample.take_if(|sample| {
            sample.position == position
                || (sample.position < position && (is_cumulative || is_first))
        });
        let has_progressed = self.progress.is_none_or(|(highest, _)| highest < position);
        if has_progressed {
            self.progress = Some((position, now));
        }
        has_progressed
    }

    pub(super) fn record_sample(&mut self, now: Duration, peer: NodeId, position: Position) {
        self.sample.get_or_insert(Sample { peer, position, received_at: now });
    }

    pub(super) fn discard_sample(&mut self) {
        self.sample = None;
    }

    pub(super) fn restart_source(&mut self, signer: NodeId, view: View) {
        self.established_at =
            view.now + view.peers.get_bounded_round_trip(signer) + get_stall_timeout(view);
        (self.progress, self.sample) = (None, None);
    }

    pub(super) fn replace_source(&mut self, source: NodeId, signer: NodeId, view: View) {
        self.source = source;
        self.restart_source(signer, view);
        self.lease_ends.remove(&source);
    }

    /// Keeps the source sending until its successor can be judged, if `budget` has room for that.
    pub(super) fn reserve_overlap(
        &mut self,
        signer: NodeId,
        lane: Lane,
        budget: &mut WasteBudget,
        view: View,
    ) -> bool {
        let duration = view.peers.get_bounded_round_trip(signer)
            + get_stall_timeout(view)
            + get_failure_timeout(view);
        let chain_bytes = view.estimate_chain_bytes(signer, duration);
        let last_lane = view.state.get_chain(signer).stored_header().map(Lane::from_header);
        let size_bytes = match (lane, last_lane) {
            (Lane::Stripe(_), Some(Lane::Stripe(_))) => chain_bytes / u64::from(STRIPE_COUNT),
            _ if last_lane == Some(lane) => chain_bytes,
            _ => 0,
        };
        let has_room = budget.reserve_bytes(view.now, size_bytes);
        if has_room {
            self.extend_lease(self.source, view.now + duration);
        }
        has_room
    }

    pub(super) fn extend_lease(&mut self, peer: NodeId, ends_at: Duration) {
        let lease_end = self.lease_ends.entry(peer).or_default();
        *lease_end = ends_at.max(*lease_end);
    }

    /// Renews the lease of a peer that is well ahead of the source, and returns whether one is.
    pub(super) fn renew_lease(&mut self, view: View) -> bool {
        let peer = self.find_leading_peer(get_stall_timeout(view), view);
        let peer = peer.filter(|peer| self.lease_ends.contains_key(peer));
        peer.inspect(|&peer| self.extend_lease(peer, view.now + LEASE_DURATION)).is_some()
    }

    /// Removes the leases that end by `deadline`, and returns whether there was one.
    pub(super) fn expire_leases(&mut self, deadline: Duration) -> bool {
        self.lease_ends.extract_if(.., |_, lease_end| *lease_end <= deadline).count() > 0
    }

    /// Ends the sample if the source has failed to follow it.
    pub(super) fn expire_sample(&mut self, view: View) -> Option<Failure> {
        let timeout = get_failure_timeout(view);
        self.find_leading_peer(timeout, view)?;
        let sample = self.sample.take()?;
        let is_slow = (self.progress)
            .is_some_and(|(highest, time)| highest < sample.position && view.now < time + timeout);
        Some(if is_slow { Failure::Slow } else { Failure::Omission })
    }

    fn find_leading_peer(&self, min_lead: Duration, view: View) -> Option<NodeId> {
        let Sample { peer, received_at, .. } = self.sample?;
        (view.now >= received_at.max(self.established_at) + min_lead).then_some(peer)
    }
}
