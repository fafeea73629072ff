//! Assembly of certificates, on request, from the records that a delivery refers to.

use rivenhall_protocol::{Certificate, Delivery, MessageCertificate, MessageId, Quorum, Record};

use super::StoreReader;
use crate::error::{Result, StorageError};

impl StoreReader {
    /// Returns `None` unless the message is delivered.
    pub fn get_certificate(&self, id: MessageId) -> Result<Option<MessageCertificate>> {
        let delivery = self.find_delivery(id.sender, |chain| chain.sequence >= id.sequence)?;
        let Some(delivery) = delivery.filter(|delivery| delivery.first_sequence <= id.sequence)
        else {
            return Ok(None);
        };
        let batch = self.load_batch(delivery.batch)?;
        let certificate = self.load_proof(&delivery)?;
        Ok(Some(MessageCertificate::new(&self.store.committee, &batch, id.sequence, certificate)))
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
