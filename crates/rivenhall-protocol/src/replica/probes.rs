//! C1: asks the peers what they have delivered. An ack does not show how long it was in transit,
//! and silence does not show a partition, but a response is newer than its request.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::outbox::Outbox;
use crate::state::DurableState;
use crate::types::chain_vector::Position;
use crate::{CheckRound, Committee, LogIndex, NodeId, PeerMessage, Probe};

/// Up to 128 nodes. At 1,000 nodes it is 4 s, unless a client waits for a probe.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A confirmation of this age makes a node stale.
const STALE_AGE: Duration = Duration::from_secs(5);
/// One of at most this age ends that. The gap between the two prevents flapping.
const CURRENT_AGE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
struct PeerResponses {
    /// The oldest and the newest response that this node has not caught up with, each with the time
    /// of its request.
    pending: Vec<(Duration, Position)>,
    confirmed_at: Option<Duration>,
    unix_ms: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Prober {
    nonce: u128,
    peers: BTreeMap<NodeId, PeerResponses>,
    /// The peers that get a request at the next tick.
    due_peers: BTreeSet<NodeId>,
    /// S2: each peer's last request while this node may lack what it has delivered.
    unanswered: BTreeMap<NodeId, CheckRound>,
    probed_at: Option<Duration>,
    /// Whether a client waits for the next probe.
    pub(super) is_requested: bool,
    /// S2: otherwise this node may have lost deliveries, and needs `q` peers instead of `q-1`.
    pub(super) is_log_complete: bool,
    /// The delivered heights after a record, until that is durable.
    sample: Option<(LogIndex, Position)>,
    pub(super) unix_ms: Option<u64>,
    /// This node has durably delivered all that `q-1` peers had delivered at this time.
    pub(super) confirmed_at: Option<Duration>,
    /// Whether `confirmed_at` is recent.
    pub(super) is_confirmed: bool,
}

impl Prober {
    pub(super) fn new(nonce: u128) -> Self {
        Self { nonce, ..Self::default() }
    }

    pub(super) fn handle_connected(&mut self, peer: NodeId) {
        self.due_peers.insert(peer);
    }

    pub(super) fn handle_probe(&mut self, now: Duration, peer: NodeId, probe: Probe) {
        match probe {
            Probe::Request(round) => drop(self.unanswered.insert(peer, round)),
            Probe::Response { round, delivered, unix_ms } => {
                let requested_at = Duration::from_micros(round.index);
                if round.nonce == self.nonce && requested_at <= now {
                    let responses = self.peers.entry(peer).or_default();
                    responses.pending.truncate(1);
                    responses.pending.push((requested_at, delivered));
                    responses.unix_ms = unix_ms;
                }
            }
        }
    }

    pub(super) fn send_responses(&mut self, state: &DurableState, outbox: &mut Outbox) {
        for (peer, round) in std::mem::take(&mut self.unanswered) {
            let (delivered, unix_ms) = (state.get_position(), self.unix_ms);
            let response = Probe::Response { round, delivered, unix_ms };
            outbox.send_immediately(peer, PeerMessage::Probe(response));
        }
    }

    pub(super) fn handle_tick(
        &mut self,
        now: Duration,
        connected_peers: impl Iterator<Item = NodeId>,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let committee = state.committee();
        let factor = if self.is_requested { 1 } else { committee.period_factor().div_ceil(2) };
        if self.probed_at.is_none_or(|time| now >= time + PROBE_INTERVAL * factor) {
            (self.probed_at, self.is_requested) = (Some(now), false);
            self.due_peers.extend(connected_peers);
        }
        let round = CheckRound { nonce: self.nonce, index: now.as_micros() as u64 };
        for peer in std::mem::take(&mut self.due_peers) {
            outbox.send_immediately(peer, PeerMessage::Probe(Probe::Request(round)));
        }
        if let Some((_, position)) = self.sample.take_if(|it| outbox.is_readable(it.0)) {
            for PeerResponses { pending, confirmed_at, .. } in self.peers.values_mut() {
                let reached = pending.iter().filter(|it| it.1.is_within(&position));
                *confirmed_at = reached.map(|it| it.0).max().max(*confirmed_at);
                pending.retain(|it| Some(it.0) > *confirmed_at);
            }
            let mut times = Vec::from_iter(self.peers.values().filter_map(|it| it.confirmed_at));
            times.sort_unstable();
            times.extend(self.is_log_complete.then_some(now));
            self.confirmed_at = times.into_iter().nth_back(committee.quorum() - 1);
        }
        self.sample.get_or_insert_with(|| (state.last_index(), state.get_position()));
        self.is_confirmed = self.get_expiry(committee).is_some_and(|time| now <= time);
    }

    /// Until when `confirmed_at` is recent.
    pub(super) fn get_expiry(&self, committee: &Committee) -> Option<Duration> {
        let max_age =
            if self.is_confirmed { STALE_AGE + committee.repair_delay() } else { CURRENT_AGE };
        Some(self.confirmed_at? + max_age + committee.repair_delay())
    }

    /// D1: a time that `f+1` peers' clocks had not passed, so that liars alone cannot lower it.
    pub(super) fn compute_peer_unix_ms(&self, max_faulty: usize) -> Option<u64> {
        let mut times = Vec::from_iter(self.peers.values().filter_map(|it| it.unix_ms));
        times.sort_unstable();
        times.get(max_faulty).copied()
    }
}
