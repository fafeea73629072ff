//! The substitute for the nodes' stores: one copy of each batch, and each node's log indexes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, RwLock};

use rivenhall_protocol::unchecked::{create_certificate, create_range};
use rivenhall_protocol::*;

/// Far more than any node has undelivered.
const MAX_INDEX_COUNT: usize = 1 << 16;

type Batches = BTreeMap<Height, Arc<VerifiedBatch>>;

/// Indexed by chain.
pub(super) struct SharedChains(Vec<RwLock<Batches>>);

impl SharedChains {
    pub(super) fn new(node_count: usize) -> Self {
        Self((0..node_count).map(|_| RwLock::default()).collect())
    }

    fn read_chain<T>(&self, chain: NodeId, read: impl FnOnce(&Batches) -> T) -> T {
        read(&self.0[chain.index()].read().expect("no thread has panicked"))
    }

    fn write_chain(&self, chain: NodeId, write: impl FnOnce(&mut Batches)) {
        write(&mut self.0[chain.index()].write().expect("no thread has panicked"));
    }

    /// Frees the ranges of `chain` below that of `height`.
    pub(super) fn delete_ranges(&self, chain: NodeId, height: Height) {
        self.write_chain(chain, |batches| {
            let Some(batch) = batches.get(&height) else { return };
            let first_height = Height(height.0 - u64::from(batch.header().range.batch_index));
            *batches = batches.split_off(&first_height);
        });
    }
}

#[derive(Default)]
pub(super) struct Log {
    indexes: VecDeque<(LogIndex, BatchId)>,
    /// It stands for the proofs of every certificate.
    pub(super) own_ack: Option<Arc<VerifiedAck>>,
}

impl Log {
    pub(super) fn append_batch(
        &mut self,
        index: LogIndex,
        batch: Arc<VerifiedBatch>,
        is_own: bool,
        chains: &SharedChains,
    ) {
        let id = BatchId::from(batch.header());
        if self.indexes.len() == MAX_INDEX_COUNT {
            self.indexes.pop_front();
        }
        self.indexes.push_back((index, id));
        if is_own {
            chains.write_chain(id.chain, |batches| drop(batches.insert(id.height, batch)));
        }
    }

    pub(super) fn load_batch(
        &self,
        index: LogIndex,
        chains: &SharedChains,
    ) -> Option<Arc<VerifiedBatch>> {
        let (_, id) = self.indexes[self.indexes.binary_search_by_key(&index, |it| it.0).ok()?];
        chains.read_chain(id.chain, |batches| batches.get(&id.height).cloned())
    }

    pub(super) fn load_response(
        &self,
        FetchResponse { request, last_delivered, undelivered }: FetchResponse,
        chains: &SharedChains,
    ) -> Vec<PeerMessage> {
        let delivered = chains.read_chain(request.chain, |batches| {
            let batches = batches.range(request.first..).take_while(|it| *it.0 <= last_delivered);
            Vec::from_iter(batches.map(|it| it.1.clone()))
        });
        let mut messages = Vec::new();
        if request.kind == FetchKind::Batches {
            let undelivered = undelivered.iter().filter_map(|&it| self.load_batch(it, chains));
            let mut size_bytes = 0;
            for batch in delivered.into_iter().chain(undelivered) {
                if size_bytes < FetchResponse::MAX_BYTES {
                    size_bytes += batch.body().len();
                    messages.push(PeerMessage::Batch(batch));
                }
            }
        } else if let Some(ack) = self.own_ack.as_ref().filter(|_| !delivered.is_empty()) {
            messages.push(PeerMessage::Certificate(Arc::new(create_certificate(&delivered, ack))));
        }
        messages.push(PeerMessage::FetchDone(request));
        messages
    }

    pub(super) fn load_range(
        &self,
        RangeRequest { id, is_shard_only }: RangeRequest,
        delivered_height: Height,
        chains: &SharedChains,
    ) -> PeerMessage {
        let batches = chains.read_chain(id.chain, |batches| {
            let delivered = batches.range(..=delivered_height).map(|(_, batch)| batch);
            Vec::from_iter(delivered.filter(|it| it.header().range.number == id.number).cloned())
        });
        let is_closed = batches.last().is_some_and(|it| it.header().range.is_last);
        PeerMessage::RangeResponse(match &self.own_ack {
            Some(ack) if is_closed && !is_shard_only => {
                RangeResponse::Whole(Arc::new(create_range(batches, ack)))
            }
            _ => RangeResponse::Absent(id),
        })
    }
}
