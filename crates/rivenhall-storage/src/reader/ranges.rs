//! Reads closed ranges from the log, and answers peers' requests for them (G2, R5).

use std::sync::Arc;

use rivenhall_protocol::{
    Delivery, Encoded, Height, PeerMessage, Range, RangeId, RangeRequest, RangeResponse,
    encode_range,
};

use super::StoreReader;
use crate::error::Result;

impl StoreReader {
    pub(super) fn load_range_response(&self, request: RangeRequest) -> Result<Encoded> {
        if !request.is_shard_only
            && let Some(last) = self.find_range_end(request.id)?
            && let Some(range) = self.load_range(&last)?
        {
            return Ok(encode_range(&range));
        }
        Ok(PeerMessage::RangeResponse(RangeResponse::Absent(request.id)).encode())
    }

    /// The delivery that closed the range, if the log has it.
    pub(crate) fn find_range_end(&self, id: RangeId) -> Result<Option<Arc<Delivery>>> {
        let delivery =
            self.find_delivery(id.chain, |chain| chain.closed_range_count > id.number)?;
        Ok(delivery.filter(|delivery| delivery.range.number == id.number && !delivery.is_skip()))
    }

    /// The range that `last` closed, unless the log starts after its first batch.
    pub(crate) fn load_range(&self, last: &Delivery) -> Result<Option<Range>> {
        let mut batches = Vec::new();
        for height in (last.range.get_first_height(last.height).0..=last.height.0).map(Height) {
            let delivery = self.find_delivery(last.chain, |chain| chain.height >= height)?;
            let Some(delivery) = delivery.filter(|it| it.height == height && !it.is_skip()) else {
                return Ok(None);
            };
            batches.push(self.load_raw_batch(delivery.batch)?);
        }
        Ok(Some(Range::assemble(&batches, self.load_proof(last)?)))
    }
}
