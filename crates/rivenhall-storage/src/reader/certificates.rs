//! Assembly of certificates, on request, from the records that a delivery refers to.

use rivenhall_protocol::{Certificate, Delivery, MessageCertificate, MessageId, Quorum, Record};

use super::StoreReader;
use crate::error::{Result, StorageError};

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
        let delivery = self.find_delivery(sender, |chain| chain.sequence >= sequence)?;
        let Some(delivery) = delivery.filter(|delivery| delivery.first_sequence <= sequence) else {
            return Ok(Vec::new());
        };
        let (batch, proof) = (self.load_batch(delivery.batch)?, self.load_proof(&delivery)?);
        let committee = &self.store.committee;
        Ok(MessageCertificate::prove_messages(committee, &batch, sequence, proof)
            .take(max_count)
            .collect())
    }

    /// The certificate whose first header is that of `delivery`.
    pub(super) fn load_proof(&self, delivery: &Delivery) -> Result<Certificate> {
        let certificate = match self.load_record(delivery.proof)? {
            Record::Quorum(quorum) => self.assemble_certificate(&quorum)?,
            Record::Certificate(certificate) => Certificate::clone(&certificate),
            _ => {
                return Err(StorageError::from_record(
                    delivery.proof,
                    "expected a quorum or a certificate",
                ));
            }
        };
        Ok(certificate.start_at(delivery.height))
    }

    fn assemble_certificate(&self, quorum: &Quorum) -> Result<Certificate> {
        let headers = quorum.batches.iter().map(|&index| self.load_header(index));
        let acks = quorum.acks.iter().map(|&index| match self.load_record(index)? {
            Record::Ack(ack) => Ok(ack),
            _ => Err(StorageError::from_record(index, "expected an ack")),
        });
        Ok(Certificate::assemble(
            headers.collect::<Result<_>>()?,
            acks.collect::<Result<Vec<_>>>()?,
        ))
    }
}
