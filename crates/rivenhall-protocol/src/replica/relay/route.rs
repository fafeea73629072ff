//! Where one feed comes from: its source, and the peers that send a second copy during a lease.
//!
//! A message that comes from another peer first, fetched or pushed, is a sample. If the source does
//! not follow in time, that peer gets a lease or keeps it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Position;
use crate::replica::view::View;
use crate::types::ids::NodeId;

/// Spans many samples, so that a pause in the feed does not end a useful lease.
pub(super) const LEASE_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
struct Sample {
    peer: NodeId,
    position: Position,
    received_at: Duration,
}

#[derive(Clone, Debug)]
pub(super) struct Route {
    pub(super) source: NodeId,
    /// When the source has had time to start sending, and to find a source of its own.
    established_at: Duration,
    /// Of the source's first message. It does not owe earlier ones.
    first_position: Option<Position>,
    lease_ends: BTreeMap<NodeId, Duration>,
    /// One at a time, so of several leases only the fastest is renewed.
    sample: Option<Sample>,
    /// The peer of the last lease, until the source sends again. Its copy is the only one, so its
    /// lease outlasts congestion and pauses in the feed.
    substitute: Option<NodeId>,
}

impl Route {
    pub(super) fn new(source: NodeId) -> Self {
        Self {
            source,
            established_at: Duration::ZERO,
            first_position: None,
            lease_ends: BTreeMap::new(),
            sample: None,
            substitute: None,
        }
    }

    pub(super) fn list_peers(&self) -> impl Iterator<Item = NodeId> {
        self.lease_ends.keys().copied().chain([self.source])
    }

    /// If `is_cumulative`, the message makes up for earlier ones that the source has omitted.
    pub(super) fn handle_source_message(&mut self, position: Position, is_cumulative: bool) {
        self.substitute = None;
        let is_first = self.first_position.is_none();
        self.first_position.get_or_insert(position);
        self.sample.take_if(|sample| {
            sample.position == position
                || (sample.position < position && (is_cumulative || is_first))
        });
    }

    pub(super) fn record_sample(&mut self, now: Duration, peer: NodeId, position: Position) {
        if self.first_position < Some(position) {
            self.sample.get_or_insert(Sample { peer, position, received_at: now });
        }
    }

    pub(super) fn discard_sample(&mut self) {
        self.sample = None;
    }

    /// The old source keeps sending until the new one can be judged.
    pub(super) fn replace_source(&mut self, source: NodeId, signer: NodeId, view: View) {
        let start_delay = view.peers.get_bounded_round_trip(signer);
        self.established_at = view.now + start_delay + view.peers.stall_timeout();
        self.probe_peer(self.source, start_delay, view);
        (self.source, self.first_position, self.sample) = (source, None, None);
        self.lease_ends.remove(&source);
    }

    /// Gives `peer` a lease that is just long enough to compare it with the source, of which one
    /// needs `start_delay` to start sending.
    pub(super) fn probe_peer(&mut self, peer: NodeId, start_delay: Duration, view: View) {
        let duration = start_delay + view.peers.stall_timeout() + view.peers.get_failure_timeout();
        self.extend_lease(peer, view.now + duration);
    }

    /// Returns whether the lease is new.
    pub(super) fn extend_lease(&mut self, peer: NodeId, ends_at: Duration) -> bool {
        let lease_end = self.lease_ends.entry(peer).or_default();
        std::mem::replace(lease_end, ends_at.max(*lease_end)).is_zero()
    }

    /// Starts or renews the lease of a peer that is ahead of the source. Returns whether it is new.
    pub(super) fn renew_lease(&mut self, view: View) -> Option<bool> {
        let sample = self.sample.take_if(|it| {
            view.now >= it.received_at.max(self.established_at) + view.peers.get_lateness_timeout()
        })?;
        let was_substitute = self.substitute.replace(sample.peer) == Some(sample.peer);
        let is_new = !self.lease_ends.contains_key(&sample.peer);
        if is_new || was_substitute {
            self.probe_peer(sample.peer, Duration::ZERO, view);
        } else {
            self.extend_lease(sample.peer, view.now + LEASE_DURATION);
        }
        Some(is_new)
    }

    /// Removes the leases that end by `deadline`, and returns whether there was one.
    pub(super) fn expire_leases(&mut self, deadline: Duration) -> bool {
        let is_expired = |&peer: &_, end: &mut _| *end <= deadline && self.substitute != Some(peer);
        self.lease_ends.extract_if(.., is_expired).count() > 0
    }
}
