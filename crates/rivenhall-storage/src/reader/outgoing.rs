//! Resolution of a replica's references to the log into messages for a peer (R1, R2, R4).

use std::sync::Arc;

use rivenhall_protocol::{Delivery, FetchKind, FetchResponse, Height, Outgoing, PeerMessage};

use super::StoreReader;
use crate::error::{Result, StorageError};

impl StoreReader {
    /// Returns the messages to send, in order. The records that `outgoing` names must be committed.
    pub fn load_outgoing(&self, outgoing: Outgoing) -> Result<Vec<PeerMessage>> {
        match outgoing {
            Outgoing::Message(message) => Ok(vec![message]),
            Outgoing::Batch(index) => Ok(vec![PeerMessage::Batch(self.load_batch(index)?)]),
            Outgoing::Response(response) => {
                let mut messages = match response.request.kind {
                    FetchKind::Batches => self.load_batch_range(&response)?,
                    FetchKind::Certificate => {
                        Vec::from_iter(self.load_range_certificate(&response)?)
                    }
                };
                messages.push(PeerMessage::FetchDone(response.request));
                Ok(messages)
            }
        }
    }

    fn load_batch_range(&self, response: &FetchResponse) -> Result<Vec<PeerMessage>> {
        let delivered = self.list_delivered_range(response).map(|delivery| Ok(delivery?.batch));
        let mut messages = Vec::new();
        let mut body_bytes = 0;
        for index in delivered.chain(response.undelivered.iter().copied().map(Result::Ok)) {
            let batch = match index.and_then(|index| self.load_batch(index)) {
                Ok(batch) => batch,
                Err(error) if messages.is_empty() => return Err(error),
                // The peer's next request starts at the batch that failed, and gets the error.
                Err(_) => break,
            };
            body_bytes += batch.body().len();
            messages.push(PeerMessage::Batch(batch));
            if body_bytes >= FetchResponse::MAX_BYTES {
                break;
            }
        }
        Ok(messages)
    }

    fn load_range_certificate(&self, response: &FetchResponse) -> Result<Option<PeerMessage>> {
        let deliveries = self.list_delivered_range(response).collect::<Result<Vec<_>>>()?;
        let Some((last, earlier)) = deliveries.split_last() else { return Ok(None) };
        let committee = &self.store.committee;
        let mut certificate = self.load_proof(last)?;
        if earlier.len() + certificate.headers.len() <= committee.max_certificate_headers() {
            let headers = earlier.iter().map(|delivery| self.load_header(delivery.batch));
            certificate.headers.splice(..0, headers.collect::<Result<Vec<_>>>()?);
        } else {
            // A proof from a peer may already have the maximum number of headers. The proof of the
            // first delivery always fits, and a response may cover any prefix of the range.
            certificate = self.load_proof(&deliveries[0])?;
        }
        let certificate = (certificate.verify(committee))
            .map_err(|fault| StorageError::from_record(last.proof, fault))?;
        Ok(Some(PeerMessage::Certificate(Arc::new(certificate))))
    }

    fn list_delivered_range(
        &self,
        response: &FetchResponse,
    ) -> impl Iterator<Item = Result<Arc<Delivery>>> {
        let request = response.request;
        (request.first.0..=response.last_delivered.0).map_while(move |height| {
            self.find_delivery(request.chain, |chain| chain.height >= Height(height)).transpose()
        })
    }
}
