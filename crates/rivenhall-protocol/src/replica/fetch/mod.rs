//! Fetches the batches (R1) and certificates (R2) that peers claim and this node lacks, and
//! answers their requests.

mod bulk;
mod fetcher;
mod gap;
mod lateness;
pub(super) mod ranges;
pub(super) mod refetch;
mod response;
mod source;

use std::collections::BTreeMap;
use std::time::Duration;

use self::bulk::Bulk;
use self::fetcher::Fetcher;
pub(super) use self::gap::{STALL_TIMEOUT, get_stall_timeout};
use self::lateness::LatenessDetector;
pub(super) use self::response::build_response;
use self::source::Sources;
use super::broadcast::intake::Intake;
use super::broadcast::tally::Tally;
use super::outbox::Outbox;
use super::peers::Peers;
use super::relay::{Router, Topology};
use crate::state::DurableState;
use crate::types::ids::{Height, NodeId};
use crate::types::output::{Outgoing, Output};
use crate::wire::feed::{Lane, LaneSet};
use crate::wire::{Fetch, FetchKind, HeightMask, PeerMessage};

/// A node that is behind has an offer for every claim, and its scans must not keep it behind. This
/// gives 130 ms at 256 nodes and 2 s at 1,000.
const SCAN_INTERVAL_PER_CLAIM: Duration = Duration::from_micros(2);

/// What repair reads of the rest of the replica.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub(super) now: Duration,
    pub(super) ack_interval: Duration,
    /// Whether most pushed batches wait in a queue before they reach this node.
    pub(super) is_congested: bool,
    /// Whether connections from other regions keep stalling for retransmissions.
    pub(super) is_lossy: bool,
    pub(super) state: &'a DurableState,
    pub(super) intake: &'a Intake,
    pub(super) tally: &'a Tally,
    pub(super) peers: &'a Peers,
}

impl View<'_> {
    /// The lane of a missing batch, if it is as large as the last stored one.
    fn guess_lane(&self, chain: NodeId, height: Height) -> Lane {
        let header = self.state.get_chain(chain).stored_header();
        Lane::from_batch(height, header.map_or(0, |header| header.body_bytes))
    }

    /// Narrows `fetch` to what this node lacks of `lanes`, and has room for.
    fn narrow_fetch(&self, mut fetch: Fetch, lanes: LaneSet) -> Fetch {
        let Fetch { kind, chain, first, .. } = fetch;
        fetch.last = fetch.last.min(self.state.get_max_pending_height(chain));
        if kind == FetchKind::Certificate {
            return fetch;
        }
        fetch.last =
            self.find_last_missing(chain, kind).map_or(fetch.last, |it| it.min(fetch.last));
        let last_masked = fetch.last.min(first + (HeightMask::LENGTH - 1));
        fetch.excluded = self.intake.build_mask(chain, first);
        for (offset, height) in (first.0..=last_masked.0).map(Height).enumerate() {
            if !lanes.contains(self.guess_lane(chain, height)) {
                fetch.excluded.insert(offset);
            }
        }
        if fetch.excluded == HeightMask::default() {
            fetch
        } else {
            Fetch { last: last_masked, ..fetch }
        }
    }

    /// The highest batch that is missing below one that has arrived.
    fn find_last_missing(&self, chain: NodeId, kind: FetchKind) -> Option<Height> {
        (kind == FetchKind::Batches).then(|| self.intake.find_last_missing(chain, self.state))?
    }

    /// The height up to which this node has that `kind` of data.
    fn get_height(&self, chain: NodeId, kind: FetchKind) -> Height {
        let chain = self.state.get_chain(chain);
        match kind {
            FetchKind::Batches => chain.stored_height(),
            FetchKind::Certificate => chain.certified_height(),
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Repair {
    fetchers: BTreeMap<(NodeId, FetchKind), Fetcher>,
    sources: Sources,
    pub(super) bulk: Bulk,
    lateness: LatenessDetector,
    scanned_at: Duration,
    /// Whether the next scan could find anything. An idle node does not scan.
    is_active: bool,
}

/// What one peer claims to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Offer {
    peer: NodeId,
    fetch: Fetch,
}

fn send_fetch(peer: NodeId, fetch: Fetch, outbox: &mut Outbox) {
    outbox.push_output(Output::Send(peer, Outgoing::Message(PeerMessage::Fetch(fetch))));
}

/// R6: the offers of silent peers remain only if there is no other.
fn drop_silent_offers(offers: &mut Vec<Offer>, router: &Router) {
    if offers.iter().any(|offer| !router.is_silent(offer.peer)) {
        offers.retain(|offer| !router.is_silent(offer.peer));
    }
}

impl Repair {
    pub(super) fn new(chains: impl Iterator<Item = NodeId> + Clone, topology: &Topology) -> Self {
        let keys = (chains.clone())
            .flat_map(|chain| [(chain, FetchKind::Batches), (chain, FetchKind::Certificate)]);
        Self {
            fetchers: keys.map(|key| (key, Fetcher::new(key.0, key.1))).collect(),
            bulk: Bulk::new(topology),
            lateness: LatenessDetector::default(),
            sources: Sources::new(chains.count()),
            scanned_at: Duration::ZERO,
            is_active: false,
        }
    }

    /// Notes that claims or connections have changed.
    pub(super) fn activate(&mut self) {
        self.is_active = true;
    }

    /// A scan reads every claim, so scans are no more frequent than rounds of acks.
    pub(super) fn get_timeout(&self, ack_interval: Duration) -> Option<Duration> {
        let node_count = self.fetchers.len() as u32 / 2;
        let min_interval = (STALL_TIMEOUT / 4).max(SCAN_INTERVAL_PER_CLAIM * node_count.pow(2));
        self.is_active.then(|| self.scanned_at + ack_interval.max(min_interval))
    }

    pub(super) fn advance(&mut self, view: View, router: &mut Router, outbox: &mut Outbox) {
        if self.bulk.has_input {
            self.is_active = true;
            self.bulk.advance(view, router, outbox);
        }
        if self.get_timeout(view.ack_interval).is_none_or(|timeout| view.now < timeout) {
            return;
        }
        self.scanned_at = view.now;
        // A backlogged node reads nothing from its peers, so its gaps mean nothing.
        if !outbox.is_backlogged() {
            self.bulk.advance(view, router, outbox);
            self.is_active = self.bulk.is_active();
            self.lateness.advance(view, &self.sources, router, outbox);
            for fetcher in self.fetchers.values_mut() {
                self.is_active |=
                    fetcher.advance(view, &self.bulk, router, &mut self.sources, outbox);
            }
        }
    }

    pub(super) fn handle_done(
        &mut self,
        peer: NodeId,
        fetch: Fetch,
        view: View,
        router: &mut Router,
        outbox: &mut Outbox,
    ) {
        if let Some(fetcher) = self.fetchers.get_mut(&(fetch.chain, fetch.kind))
            && fetcher.has_requested(peer, fetch)
        {
            let has_progressed = fetcher.finish_request(view, &mut self.sources);
            // G2: an honest peer sends nothing of what it has delivered if it holds only a shard.
            let claim = view.tally.get_claims(fetch.chain).delivered[peer.index()];
            self.bulk.start_stream(fetch.chain, !has_progressed && claim >= fetch.first, view);
            fetcher.advance(view, &self.bulk, router, &mut self.sources, outbox);
        }
    }
}
