//! Answers requests. A neighbor gets each recent batch once from memory, with the live traffic. All
//! else is read from the log, which a driver does after the live traffic and for one request per
//! peer at a time. So no peer takes more than its share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::links::Links;
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::state::Chain;
use crate::types::batch::VerifiedBatch;
use crate::types::damage::BatchId;
use crate::types::ids::{LogIndex, NodeId};
use crate::types::output::{FetchResponse, Outgoing, Output};
use crate::wire::{Fetch, FetchKind, PeerMessage};

/// A third of a second at 100 MB/s. The store's cache holds the same batches.
const MAX_CACHE_BYTES: usize = 32 << 20;

#[derive(Clone, Debug)]
struct CachedBatch {
    batch: Arc<VerifiedBatch>,
    /// B1: the record that must be durable before an own batch leaves.
    min_durable_index: LogIndex,
    served_peers: Vec<NodeId>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Responder {
    batches: BTreeMap<BatchId, CachedBatch>,
    /// Oldest first, with their sizes.
    ids: VecDeque<(BatchId, usize)>,
    size_bytes: usize,
}

impl Responder {
    pub(super) fn cache_batch(&mut self, batch: &Arc<VerifiedBatch>, min_durable_index: LogIndex) {
        let header = batch.header();
        let size_bytes = batch.weight_bytes() + size_of_val(header.dependencies.as_slice());
        let (id, batch) = (BatchId::from(header), Arc::clone(batch));
        self.batches.insert(id, CachedBatch { batch, min_durable_index, served_peers: Vec::new() });
        self.ids.push_back((id, size_bytes));
        self.size_bytes += size_bytes;
        while self.size_bytes > MAX_CACHE_BYTES
            && let Some((id, size_bytes)) = self.ids.pop_front()
        {
            self.batches.remove(&id);
            self.size_bytes -= size_bytes;
        }
    }

    pub(super) fn answer_fetch(
        &mut self,
        peer: NodeId,
        request: Fetch,
        links: &mut Links,
        view: View,
        outbox: &mut Outbox,
    ) {
        let [first, last] =
            [request.first, request.last].map(|it| BatchId { chain: request.chain, height: it });
        let is_servable = |cached: &CachedBatch| {
            cached.min_durable_index <= outbox.durable_index()
                && !cached.served_peers.contains(&peer)
        };
        let count = self.batches.range(first..=last).take_while(|it| is_servable(it.1)).count();
        // Across regions, a batch may take a datagram and arrive after the end of its response.
        if request.kind == FetchKind::Batches
            && view.peers.topology.is_local(peer)
            && count > request.last.count_above(request.first)
        {
            let write = links.schedule_tick(peer, view);
            for (_, cached) in self.batches.range_mut(first..=last) {
                cached.served_peers.push(peer);
                write.push_batch(&cached.batch);
            }
            return;
        }
        let max_batch_count = view.state.committee().max_pending_batches();
        let response =
            build_response(request, view.state.get_chain(request.chain), max_batch_count);
        outbox.push_output(Output::Send(peer, Outgoing::Response(response)));
    }
}

pub(super) fn answer_ack_requests(
    peer: NodeId,
    signers: &[NodeId],
    links: &mut Links,
    view: View,
    outbox: &mut Outbox,
) {
    for ack in
        signers.iter().filter_map(|&signer| view.vote_tracker.get_newest_ack(signer)).cloned()
    {
        if ack.signer() == view.state.node() {
            outbox.push_output(Output::Send(peer, Outgoing::Message(PeerMessage::Ack(ack))));
        } else {
            links.schedule_tick(peer, view).acks.insert(ack.signer(), ack);
        }
    }
}

/// Answers with the part of the requested range that this node has stored.
fn build_response(request: Fetch, chain: &Chain, max_batch_count: usize) -> FetchResponse {
    let last = request.last.min(request.first + (max_batch_count - 1));
    let first = request.first.max(chain.delivered_height().next());
    let undelivered = match request.kind {
        FetchKind::Certificate => Vec::new(),
        FetchKind::Batches => (Fetch { first, last, ..request }.list_heights())
            .map_while(|height| Some(chain.get_pending(height)?.index))
            .collect(),
    };
    FetchResponse { request, last_delivered: last.min(chain.delivered_height()), undelivered }
}
