//! Reads closed ranges from the log, and answers peers' requests for them (G2, R5).

use std::sync::Arc;

use rivenhall_protocol::{
    Delivery, Encoded, Height, NodeId, PeerMessage, Range, RangeId, RangeRequest, RangeResponse,
    encode_range, encode_shard,
};

use super::StoreReader;
use crate::error::{Result, StorageError, ignore_deleted};

impl StoreReader {
    pub(super) fn load_range_response(&self, request: RangeRequest) -> Result<Encoded> {
        // In this order, a range that is compacted meanwhile is found as a shard.
        if !request.is_shard_only
            && let Some(last) = self.find_range_end(request.id)?
        {
            match self.load_range(&last) {
                Ok(Some(range)) => return Ok(encode_range(&range)),
                Err(error) if self.store.shards.get_entry(request.id).is_none() => {
                    return Err(error);
                }
                _ => {}
            }
        }
        Ok(match self.store.shards.read_shard(&self.store.directory, request.id)? {
            Some((shard, proof)) => {
                encode_shard(&shard, (!request.is_shard_only).then_some(&proof))
            }
            None => PeerMessage::RangeResponse(RangeResponse::Absent(request.id)).encode(),
        })
    }

    /// The delivery that closed the range, if the log has it.
    pub(crate) fn find_range_end(&self, id: RangeId) -> Result<Option<Arc<Delivery>>> {
        let delivery = self.find_delivery(id.chain, |chain| chain.closed_range_count > id.number);
        Ok(ignore_deleted(delivery)?.flatten().filter(|delivery| !delivery.is_skip()))
    }

    /// The delivery of one batch, if the log has it.
    pub(crate) fn find_height(
        &self,
        chain: NodeId,
        height: Height,
    ) -> Result<Option<Arc<Delivery>>> {
        let delivery = self.find_delivery(chain, |chain| chain.height >= height);
        Ok(ignore_deleted(delivery)?.flatten().filter(|delivery| !delivery.is_skip()))
    }

    /// The range that `last` closed, unless a part of it is deleted.
    pub(crate) fn load_range(&self, last: &Delivery) -> Result<Option<Range>> {
        let load_batch = |height| {
            let delivery = self.find_height(last.chain, Height(height))?;
            self.load_raw_batch(delivery.ok_or(StorageError::Deleted)?.batch)
        };
        let heights = last.range.get_first_height(last.height).0..=last.height.0;
        let batches = heights.map(load_batch).collect::<Result<Vec<_>>>();
        ignore_deleted(batches.and_then(|it| Ok(Range::assemble(&it, self.load_proof(last)?))))
    }
}
