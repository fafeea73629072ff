//! Assembly of certificates, on request, from the records that a delivery refers to.

use rivenhall_protocol::{MessageCertificate, MessageId};

use super::StoreReader;
use crate::error::Result;

impl StoreReader {
    /// Returns `None` unless the message is delivered.
    pub fn get_certificate(&self, id: MessageId) -> Result<Option<MessageCertificate>> {
        Ok(self.list_certificates(id, 1)?.pop())
    }

    /// The certificates of at most `max_count` messages from `first` to the end of its batch. Empty
    /// unless `first` is delivered.
    pub fn list_certificates(
        &self,
        first: MessageId,
        max_count: usize,
    ) -> Result<Vec<MessageCertificate>> {
        let MessageId { sender, sequence } = first;
        let delivery = self.locate_delivery(sender, |chain| chain.sequence >= sequence)?;
        let delivery = delivery.filter(|delivery| self.is_confirmed(delivery));
        let Some(delivery) = delivery.filter(|delivery| delivery.first_sequence <= sequence) else {
            return Ok(Vec::new());
        };
        let (batch, proof) = (delivery.load_batch()?, delivery.load_proof()?);
        let committee = &self.store.committee;
        Ok(MessageCertificate::prove_messages(committee, &batch, sequence, proof)
            .take(max_count)
            .collect())
    }
}
