//! S1: fetches delivered batches again, with their certificates, when storage cannot read them.
//!
//! The certificate proves the batch, so nothing depends on the damaged records or on the peer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::replica::outbox::Outbox;
use crate::replica::peers::Peers;
use crate::types::batch::VerifiedBatch;
use crate::types::certificate::VerifiedCertificate;
use crate::types::committee::Limits;
use crate::types::damage::{BatchId, Patch, Refetched};
use crate::types::header::Header;
use crate::types::ids::NodeId;
use crate::types::output::{Outgoing, Output};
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
    timeout: Duration,
    batch: Option<Arc<VerifiedBatch>>,
    certificate: Option<Arc<VerifiedCertificate>>,
}

impl Refetcher {
    /// Starts on as many of `damaged` as there is room for. Storage reports the others again.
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

    pub(crate) fn advance(
        &mut self,
        now: Duration,
        limits: &Limits,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        self.attempts.retain(|&id, attempt| {
            let is_open =
                now < attempt.timeout || attempt.ask_next_peer(id, now, limits, peers, outbox);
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
    /// Returns false if no peer is left.
    fn ask_next_peer(
        &mut self,
        id: BatchId,
        now: Duration,
        limits: &Limits,
        peers: &Peers,
        outbox: &mut Outbox,
    ) -> bool {
        let nearest = (peers.connected_ids().filter(|peer| !self.asked_peers.contains(peer)))
            .min_by_key(|&peer| peers[peer].round_trip.unwrap_or(Duration::MAX));
        let Some(peer) = nearest else { return false };
        self.asked_peers.push(peer);
        self.timeout = now + PEER_TIMEOUT + peers[peer].round_trip.unwrap_or_default();
        // Below its retention floor, a peer may have a proof only for the end of a range (G2).
        let extra_count = if self.asked_peers.len() == 1 { 0 } else { limits.window_batches - 1 };
        // The certificate is first, so that an equivocating sender cannot displace the right batch.
        for (kind, last) in
            [(FetchKind::Certificate, id.height + extra_count), (FetchKind::Batches, id.height)]
        {
            let fetch = Fetch::new(kind, id.chain, id.height, last);
            outbox.push_output(Output::Send(peer, Outgoing::Message(PeerMessage::Fetch(fetch))));
        }
        true
    }
}
