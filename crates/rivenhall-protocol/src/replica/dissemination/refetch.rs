//! S1: fetches delivered batches again, with their certificates, when storage cannot read them.
//!
//! The certificate proves the batch, so nothing depends on the damaged records or on the peer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::scheduler::{MAX_TIMEOUT_EXTENSION, REQUEST_TIMEOUT, Scheduler};
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::types::batch::VerifiedBatch;
use crate::types::certificate::VerifiedCertificate;
use crate::types::damage::{BatchId, Patch, Refetched};
use crate::types::header::Header;
use crate::types::ids::NodeId;
use crate::wire::{Fetch, FetchKind, PeerMessage};

/// How long one peer has to answer, beyond its round trip. A later answer is still accepted.
const PEER_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(crate) struct Refetcher {
    attempts: BTreeMap<BatchId, Attempt>,
    results: Vec<Refetched>,
}

/// Asks each connected peer once, nearest first.
#[derive(Clone, Debug, Default)]
struct Attempt {
    asked_peers: Vec<NodeId>,
    /// The asked peers whose responses have not ended, with the time of each request.
    unanswered: BTreeMap<NodeId, Duration>,
    timeout: Duration,
    batch: Option<Arc<VerifiedBatch>>,
    certificate: Option<Arc<VerifiedCertificate>>,
}

impl Refetcher {
    /// Starts on as many of `damaged` as it has capacity for. Storage reports the others again.
    pub(crate) fn handle_damage(&mut self, damaged: &[BatchId]) {
        for &id in damaged {
            if self.attempts.len() + self.results.len() < Refetched::MAX_COUNT
                && self.results.iter().all(|result| result.id != id)
            {
                self.attempts.entry(id).or_default();
            }
        }
    }

    pub(crate) fn handle_message(&mut self, message: &PeerMessage) {
        let header: &Header = match message {
            PeerMessage::Batch(batch) => batch.header(),
            PeerMessage::Certificate(certificate) => &certificate.headers[0],
            _ => return,
        };
        let id = BatchId::from(header);
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        match message {
            PeerMessage::Batch(batch) => attempt.batch = Some(batch.clone()),
            PeerMessage::Certificate(certificate) => {
                attempt.certificate = Some(certificate.clone())
            }
            _ => {}
        }
        let parts = attempt.batch.clone().zip(attempt.certificate.clone());
        if let Some(patch) = parts.and_then(|(batch, certificate)| Patch::new(batch, certificate)) {
            self.attempts.remove(&id);
            self.results.push(Refetched { id, patch: Some(patch) });
        }
    }

    pub(super) fn handle_done(&mut self, peer: NodeId, fetch: Fetch) {
        let id = BatchId { chain: fetch.chain, height: fetch.first };
        if let Some(attempt) =
            self.attempts.get_mut(&id).filter(|_| fetch.kind == FetchKind::Batches)
        {
            attempt.unanswered.remove(&peer);
        }
    }

    pub(super) fn advance(&mut self, scheduler: &Scheduler, view: View, outbox: &mut Outbox) {
        self.attempts.retain(|&id, attempt| {
            let is_open = view.now < attempt.timeout
                || attempt.ask_next_peer(id, scheduler, view, outbox)
                || attempt.extend_timeout(view);
            if !is_open {
                self.results.push(Refetched { id, patch: None });
            }
            is_open
        });
    }

    pub(crate) fn get_timeout(&self) -> Option<Duration> {
        self.attempts.values().map(|attempt| attempt.timeout).min()
    }

    pub(crate) fn has_patch(&self) -> bool {
        self.results.iter().any(|result| result.patch.is_some())
    }

    pub(crate) fn take_results(&mut self) -> Vec<Refetched> {
        std::mem::take(&mut self.results)
    }
}

impl Attempt {
    /// Waits while the responses of more peers than can lie are in transit, and returns whether so.
    fn extend_timeout(&mut self, View { now, peers, state, .. }: View) -> bool {
        let in_transit = self.unanswered.iter().filter(|&(&peer, &sent_at)| {
            peers[peer].is_connected
                && peers.get_transit_time(peer, sent_at, now)
                    >= PEER_TIMEOUT.max((now - sent_at) / 2)
                && now < sent_at + MAX_TIMEOUT_EXTENSION
        });
        self.timeout = now + PEER_TIMEOUT;
        in_transit.count() > state.committee().max_faulty()
    }

    /// Returns false if no peer is left.
    fn ask_next_peer(
        &mut self,
        id: BatchId,
        scheduler: &Scheduler,
        view: View,
        outbox: &mut Outbox,
    ) -> bool {
        let candidates = view.peers.connected_ids().filter(|peer| !self.asked_peers.contains(peer));
        let Some(peer) = scheduler.choose_peer(candidates, 0, view) else { return false };
        self.asked_peers.push(peer);
        self.unanswered.insert(peer, view.now);
        // A peer can inflate its round trip without limit.
        let round_trip = view.peers[peer].round_trip.unwrap_or_default().min(REQUEST_TIMEOUT);
        self.timeout = view.now + PEER_TIMEOUT + round_trip;
        let limits = view.state.committee().max_limits();
        // Below its retention floor, a peer may have a proof only for the end of a range (G2).
        let extra_count = if self.asked_peers.len() == 1 { 0 } else { limits.window_batches - 1 };
        // The certificate is first, so that an equivocating sender cannot displace the right batch.
        for (kind, last) in
            [(FetchKind::Certificate, id.height + extra_count), (FetchKind::Batches, id.height)]
        {
            let fetch = Fetch::new(kind, id.chain, id.height, last);
            outbox.send_immediately(peer, PeerMessage::Fetch(fetch));
        }
        true
    }
}
