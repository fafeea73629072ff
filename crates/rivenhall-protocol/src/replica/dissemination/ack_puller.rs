//! R6, B9: pulls the acks that peers announce and nobody has pushed.
//!
//! Neighbors announce every ack, which spreads it through a large region. Partners and a rotating
//! link announce all that they have once per round, which repairs a failed path.

use std::collections::BTreeMap;
use std::time::Duration;

use super::backoff::MAX_BACKOFF;
use super::links::Links;
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::types::counters::Counter;
use crate::types::ids::NodeId;
use crate::wire::link::AckVersion;

/// A request holds back only those to peers of its own class or a later one. Otherwise distant liars
/// could take turns in delaying every ack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum PeerClass {
    Neighbor,
    Link,
    Other,
}

#[derive(Clone, Copy, Debug)]
struct Offer {
    peer: NodeId,
    class: PeerClass,
    version: AckVersion,
    announced_at: Duration,
}

#[derive(Clone, Debug, Default)]
struct SignerState {
    /// Of each peer, the oldest and the newest that this node lacks.
    offers: Vec<Offer>,
    /// Each with its deadline.
    requests: Vec<(Offer, Duration)>,
}

#[derive(Clone, Debug)]
pub(super) struct AckPuller {
    signers: BTreeMap<NodeId, SignerState>,
    /// Indexed by signer: when its last new ack arrived.
    received_at: Vec<Duration>,
    /// Indexed by peer. R3: one that has left a request unanswered is not asked until then.
    retry_at: Vec<Duration>,
    timeout: Option<Duration>,
}

fn is_missing(signer: NodeId, version: AckVersion, view: View) -> bool {
    view.vote_tracker.get_newest_version(signer) < Some(version)
}

impl AckPuller {
    pub(super) fn new(node_count: usize) -> Self {
        let times = vec![Duration::ZERO; node_count];
        Self {
            signers: BTreeMap::new(),
            received_at: times.clone(),
            retry_at: times,
            timeout: None,
        }
    }

    pub(super) fn handle_announcements(
        &mut self,
        peer: NodeId,
        acks: &[(NodeId, AckVersion)],
        view: View,
    ) {
        let class = match view.peers.topology.is_link(peer) {
            true if view.peers.topology.is_announcing(peer) => PeerClass::Neighbor,
            true => PeerClass::Link,
            false => PeerClass::Other,
        };
        for &(signer, version) in acks {
            if signer != view.state.node() && is_missing(signer, version, view) {
                let offers = &mut self.signers.entry(signer).or_default().offers;
                let mut peer_count = 0;
                offers.retain(|offer| {
                    peer_count += usize::from(offer.peer == peer);
                    offer.peer != peer || peer_count == 1
                });
                offers.push(Offer { peer, class, version, announced_at: view.now });
                self.timeout = Some(view.now);
            }
        }
    }

    /// Takes an ack that `view` has seen. Returns whether this node has requested it from `peer`.
    pub(super) fn handle_ack(
        &mut self,
        peer: NodeId,
        signer: NodeId,
        is_new: bool,
        view: View,
    ) -> bool {
        if is_new {
            self.received_at[signer.index()] = view.now;
        }
        let Some(state) = self.signers.get_mut(&signer) else { return false };
        state.offers.retain(|offer| is_missing(signer, offer.version, view));
        let is_answered = |(it, _): &mut (Offer, Duration)| {
            it.peer == peer && !is_missing(signer, it.version, view)
        };
        if state.requests.extract_if(.., is_answered).count() == 0 {
            return false;
        }
        self.retry_at[peer.index()] = Duration::ZERO;
        self.timeout = Some(view.now);
        true
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        self.timeout
    }

    pub(super) fn advance(
        &mut self,
        is_behind: bool,
        links: &mut Links,
        view: View,
        outbox: &mut Outbox,
    ) {
        let View { now, peers, timing, .. } = view;
        if self.timeout.take_if(|time| *time <= now).is_none() {
            return;
        }
        let mut timeout = Duration::MAX;
        self.signers.retain(|&signer, SignerState { offers, requests }| {
            for (offer, _) in requests.extract_if(.., |it| now >= it.1 + peers.input_delay()) {
                if is_missing(signer, offer.version, view) {
                    self.retry_at[offer.peer.index()] = now + MAX_BACKOFF;
                }
            }
            let min_time = self.received_at[signer.index()]
                + 2 * timing.lagging_ack_interval * is_behind.into();
            let get_due_time = |offer: &Offer| {
                let delay = match offer.class {
                    PeerClass::Neighbor => Duration::ZERO,
                    PeerClass::Link => timing.repair_delay + peers.input_delay(),
                    PeerClass::Other => {
                        timing.repair_delay + timing.stall_timeout + peers.input_delay()
                    }
                };
                (offer.announced_at + delay).max(min_time).max(self.retry_at[offer.peer.index()])
            };
            offers.retain(|offer| peers[offer.peer].is_connected);
            let is_blocked = |offer: &Offer, requests: &[(Offer, Duration)]| {
                requests.iter().any(|it| it.0.class <= offer.class)
            };
            let due =
                offers.iter().filter(|it| now >= get_due_time(it) && !is_blocked(it, requests));
            if let Some(&offer) = due.min_by_key(|it| (it.class, it.announced_at)) {
                outbox.counters.increment(Counter::AckPulled);
                links.schedule_write(offer.peer, now).ack_requests.insert(signer);
                offers.retain(|it| it.peer != offer.peer);
                let round_trip = peers.get_bounded_round_trip(offer.peer);
                requests.push((offer, now + round_trip + timing.response_timeout));
            }
            let unblocked = offers.iter().filter(|offer| !is_blocked(offer, requests));
            let deadlines = requests.iter().map(|it| it.1 + peers.input_delay());
            timeout = unblocked.map(get_due_time).chain(deadlines).fold(timeout, Duration::min);
            !(offers.is_empty() && requests.is_empty())
        });
        self.timeout = (timeout < Duration::MAX).then_some(timeout);
    }
}
