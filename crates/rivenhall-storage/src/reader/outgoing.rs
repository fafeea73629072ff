//! Resolution of a replica's references to the log into frames for a peer (R1, R2, R4).

use rivenhall_protocol::{
    Batch, Encoded, FetchKind, FetchResponse, Height, LogIndex, Outgoing, PeerMessage,
    encode_batch, encode_certificate,
};

use super::{Extent, StoreReader, StoredDelivery};
use crate::error::{Result, StorageError, ignore_deleted};

impl StoreReader {
    /// Returns the frames to send, in order. The records that `outgoing` names must be committed.
    /// Only their checksums are verified, since the peer verifies digests and signatures.
    pub fn load_outgoing(&self, outgoing: Outgoing) -> Result<Vec<Encoded>> {
        match outgoing {
            Outgoing::Message(message) => Ok(vec![message.encode()]),
            Outgoing::Range(request) => Ok(vec![self.load_range_response(request)?]),
            Outgoing::Batch(index) => {
                Ok(Vec::from_iter(ignore_deleted(self.load_batch_frame(index))?))
            }
            Outgoing::Response(response) => {
                let reader = self.keep_segments_open();
                let result = match response.request.kind {
                    FetchKind::Batches => reader.load_batch_range(&response),
                    FetchKind::Certificate => {
                        reader.load_range_certificate(&response).map(Vec::from_iter)
                    }
                };
                let mut frames = ignore_deleted(result)?.unwrap_or_default();
                frames.push(PeerMessage::FetchDone(response.request).encode());
                Ok(frames)
            }
        }
    }

    fn load_batch_frame(&self, index: LogIndex) -> Result<Encoded> {
        self.load_raw_batch(index, Extent::Whole).map(encode_frame)
    }

    fn load_batch_range(&self, response: &FetchResponse) -> Result<Vec<Encoded>> {
        let delivered = self
            .list_delivered_range(response)
            .map(|delivery| delivery?.load_raw_batch().map(encode_frame));
        let undelivered = response.undelivered.iter().map(|&index| self.load_batch_frame(index));
        let mut frames = Vec::new();
        let mut body_bytes = 0;
        for frame in delivered.chain(undelivered) {
            let frame = match frame {
                Ok(frame) => frame,
                Err(error) if frames.is_empty() => return Err(error),
                // The peer's next request starts at the batch that failed, and gets the error.
                Err(_) => break,
            };
            body_bytes += frame.payload.len();
            frames.push(frame);
            if body_bytes >= FetchResponse::MAX_BYTES {
                break;
            }
        }
        Ok(frames)
    }

    fn load_range_certificate(&self, response: &FetchResponse) -> Result<Option<Encoded>> {
        let mut deliveries: Vec<_> = (self.list_delivered_range(response))
            .map_while(|delivery| ignore_deleted(delivery).transpose())
            .collect::<Result<_>>()?;
        let Some(last) = deliveries.last() else { return Ok(None) };
        let mut certificate = match last.load_proof() {
            // Below the retention floor, only the end of a range is sure to have its proof.
            Err(StorageError::Deleted) => {
                let Some(end) = deliveries.iter().position(|it| it.range.is_last) else {
                    return Ok(None);
                };
                deliveries.truncate(end + 1);
                deliveries[end].load_proof()?
            }
            result => result?,
        };
        let earlier = &deliveries[..deliveries.len() - 1];
        let headers = earlier.iter().map(|delivery| Ok(delivery.load_signed_header()?.content));
        certificate.headers.splice(..0, headers.collect::<Result<Vec<_>>>()?);
        if !certificate.is_within_limit(&self.store.committee) {
            // A proof from a peer may already have the maximum number of headers. The proof of the
            // first delivery always fits, and a response may cover any prefix of the range.
            certificate = deliveries[0].load_proof()?;
        }
        Ok(Some(encode_certificate(&certificate)))
    }

    fn list_delivered_range(
        &self,
        response: &FetchResponse,
    ) -> impl Iterator<Item = Result<StoredDelivery<'_>>> {
        let request = response.request;
        let heights = (request.first.0..=response.last_delivered.0).map(Height);
        heights.map_while(move |height| {
            self.locate_delivery(request.chain, |chain| chain.height >= height).transpose()
        })
    }
}

fn encode_frame(batch: Batch) -> Encoded {
    encode_batch(&batch.header, &batch.body)
}
