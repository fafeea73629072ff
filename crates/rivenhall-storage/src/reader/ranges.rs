//! Reads closed ranges from the log, and answers peers' requests for them (G2, R5).

use std::sync::Arc;

use rivenhall_protocol::{
    Delivery, Encoded, EndorsementRequest, Height, NodeId, PeerMessage, Range, RangeId,
    RangeRequest, RangeResponse, encode_range, encode_shard,
};

use super::{StoreReader, StoredDelivery};
use crate::error::{Result, StorageError, ignore_deleted};

impl StoreReader {
    pub(super) fn load_range_response(&self, request: RangeRequest) -> Result<Encoded> {
        // In this order, a range that is compacted meanwhile is found as a shard.
        if !request.is_shard_only {
            match self.keep_segments_open().locate_range(request.id) {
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

    /// M8: whether the requested header ends a range with a shard, or is that of a delivery in the log or
    /// the archive. A peer chooses it, so a failure is not worth a log line.
    pub(super) fn has_header(&self, request: EndorsementRequest) -> bool {
        let EndorsementRequest { range, height, header_digest } = request;
        let delivery = self.locate_delivery(range.chain, |chain| chain.height >= height);
        let header = delivery.ok().flatten().and_then(|it| it.load_signed_header().ok());
        let header = header.map(|it| it.content).or_else(|| {
            let (_, proof) = self.store.shards.read_shard(&self.store.directory, range).ok()??;
            proof.certificate.headers.into_iter().next()
        });
        header.is_some_and(|header| header.digest() == header_digest)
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

    /// The range if it is closed and whole. May wait for the archive.
    fn locate_range(&self, id: RangeId) -> Result<Option<Range>> {
        let last = self.locate_delivery(id.chain, |chain| chain.closed_range_count > id.number);
        let Some(last) = ignore_deleted(last)?.flatten() else { return Ok(None) };
        assemble_range(&last, |height| {
            self.locate_delivery(id.chain, |chain| chain.height >= height)
        })
    }
}

fn assemble_range<'a>(
    last: &Delivery,
    find_height: impl Fn(Height) -> Result<Option<StoredDelivery<'a>>>,
) -> Result<Option<Range>> {
    let open_height = |height| find_height(Height(height))?.ok_or(StorageError::Deleted);
    let heights = last.range.get_first_height(last.height).0..=last.height.0;
    let batches =
        heights.map(|height| open_height(height)?.load_raw_batch()).collect::<Result<Vec<_>>>();
    ignore_deleted(
        batches.and_then(|it| Ok(Range::assemble(&it, open_height(last.height.0)?.load_proof()?))),
    )
}
