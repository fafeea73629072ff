//! The outstanding range requests, and the choice of the peer for the next one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::replica::fetch::View;
use crate::replica::outbox::Outbox;
use crate::replica::relay::Topology;
use crate::types::ids::NodeId;
use crate::types::output::{Outgoing, Output};
use crate::types::range::{RangeId, RangeRequest};
use crate::wire::PeerMessage;

/// A default range over a link of 10 Mbit/s. A later response is still used.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// TCP slow start needs this many round trips for a default range.
const TIMEOUT_ROUND_TRIPS: u32 = 8;
/// A peer that timed out is preferred again to one at 100 ms after 20 s.
const DELAY_HALF_LIFE: Duration = Duration::from_secs(4);
/// Keeps a proven liar the last choice for over a minute.
pub(super) const LIAR_DELAY: Duration = Duration::from_secs(1 << 20);
/// Loading a range, so that load is spread even where round trips are negligible.
const SERVICE_TIME: Duration = Duration::from_millis(5);

#[derive(Clone, Debug, Default)]
struct Source {
    /// When each outstanding request was sent.
    requests: BTreeMap<RangeId, Duration>,
    /// The longest recent response time or penalty, as of `delayed_at`.
    peak_delay: Duration,
    delayed_at: Duration,
    is_remote: bool,
}

impl Source {
    fn get_delay(&self, now: Duration) -> Duration {
        let halving_count = (now - self.delayed_at).as_secs() / DELAY_HALF_LIFE.as_secs();
        self.peak_delay / (1 << halving_count.min(31))
    }
}

/// Indexed by peer. Live repair has its own requests, so it never waits for one of these.
#[derive(Clone, Debug)]
pub(super) struct Sources(Vec<Source>);

impl Sources {
    pub(super) fn new(topology: &Topology) -> Self {
        let create_source =
            |peer| Source { is_remote: !topology.is_local(peer), ..Source::default() };
        Self((0..).map(NodeId).take(topology.node_count()).map(create_source).collect())
    }

    pub(super) fn has_requests(&self) -> bool {
        self.0.iter().any(|source| !source.requests.is_empty())
    }

    /// Sends `request` to the candidate that is expected to answer first, in this region if one
    /// there is responsive. If that one has no room, it sends nothing, because waiting is faster
    /// than asking a slow or silent peer.
    pub(super) fn send_request(
        &mut self,
        request: RangeRequest,
        candidates: impl Iterator<Item = NodeId>,
        view: View,
        outbox: &mut Outbox,
    ) -> Option<NodeId> {
        let peer = candidates.min_by_key(|&peer| {
            let source = &self.0[peer.index()];
            let round_trip = view.peers[peer].round_trip.unwrap_or(REQUEST_TIMEOUT);
            let delay = SERVICE_TIME + round_trip + source.get_delay(view.now);
            let is_preferred = !source.is_remote && delay < REQUEST_TIMEOUT / 2;
            (!is_preferred, delay * (source.requests.len() as u32 + 1))
        })?;
        let requests = &mut self.0[peer.index()].requests;
        if requests.len() == RangeRequest::MAX_PER_PEER || requests.contains_key(&request.id) {
            return None;
        }
        requests.insert(request.id, view.now);
        let message = PeerMessage::RangeRequest(request);
        outbox.push_output(Output::Send(peer, Outgoing::Message(message)));
        Some(peer)
    }

    pub(super) fn finish_request(&mut self, peer: NodeId, id: RangeId, now: Duration) {
        if let Some(sent_at) = self.0[peer.index()].requests.remove(&id) {
            self.record_delay(peer, now - sent_at, now);
        }
    }

    pub(super) fn record_delay(&mut self, peer: NodeId, delay: Duration, now: Duration) {
        let source = &mut self.0[peer.index()];
        if delay > source.get_delay(now) {
            (source.peak_delay, source.delayed_at) = (delay, now);
        }
    }

    /// Ends and returns the requests that have timed out or lost their connection.
    pub(super) fn expire_requests(&mut self, view: View) -> Vec<(NodeId, RangeId)> {
        let mut expired = Vec::new();
        for (peer, source) in (0..).map(NodeId).zip(&self.0) {
            let round_trip = view.peers[peer].round_trip.unwrap_or_default();
            // The peer controls its round trip, so that part is capped.
            let timeout = REQUEST_TIMEOUT + REQUEST_TIMEOUT.min(round_trip * TIMEOUT_ROUND_TRIPS);
            for (&id, &sent_at) in &source.requests {
                if view.now >= sent_at + timeout || !view.peers[peer].is_connected {
                    expired.push((peer, id));
                }
            }
        }
        expired.iter().for_each(|&(peer, id)| self.finish_request(peer, id, view.now));
        expired
    }
}
