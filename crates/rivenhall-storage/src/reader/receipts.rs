//! D1: the receipts of messages that a producer publishes again.

use rivenhall_protocol::{
    Comparison, LogIndex, MessageId, ProducerRun, Receipt, Refusal, RefusalReason,
};

use super::StoreReader;
use crate::error::Result;
use crate::summary::ProducerHash;

impl StoreReader {
    /// A used number gets its original receipt only if the content is equal. The session ends with
    /// the refusal, or resumes if there is none.
    pub fn resolve_comparison(
        &self,
        comparison: &Comparison,
    ) -> Result<(Vec<Receipt>, Option<Refusal>)> {
        let receipts = self.find_receipts(comparison)?;
        let number = comparison.first_number + receipts.len() as u64;
        let refusal = (receipts.len() < comparison.fingerprints.len()).then(|| Refusal {
            first_number: number,
            next_number: comparison.next_number,
            reason: RefusalReason::SequenceConflict {
                producer: comparison.producer.clone(),
                number,
            },
        });
        Ok((receipts, refusal))
    }

    /// Returns receipts for the longest prefix of `comparison.fingerprints` in which each equals
    /// the fingerprint of a delivered message with that number.
    pub fn find_receipts(&self, comparison: &Comparison) -> Result<Vec<Receipt>> {
        let Some(last_offset) = (comparison.fingerprints.len() as u64).checked_sub(1) else {
            return Ok(Vec::new());
        };
        let numbers = comparison.first_number..=comparison.first_number.saturating_add(last_offset);
        let producer = ProducerHash::new(&self.store.identity.salt, comparison.producer.to_key());
        let segments =
            self.list_segments(|summary| summary.producers.may_contain(producer, &numbers));
        let mut receipts = vec![None; comparison.fingerprints.len()];
        // Newest first, because most retries repeat a recent publish.
        for first_index in segments.into_iter().rev() {
            for (batch, run) in
                self.query_index_at(first_index, |segment| segment.find_runs(producer, &numbers))?
            {
                self.compare_run(comparison, batch, &run, &mut receipts)?;
            }
            if receipts.iter().all(Option::is_some) {
                break;
            }
        }
        Ok(receipts.into_iter().map_while(|receipt| receipt).collect())
    }

    /// Fills the missing `receipts` for which `run` has an equal fingerprint.
    fn compare_run(
        &self,
        comparison: &Comparison,
        batch: LogIndex,
        run: &ProducerRun,
        receipts: &mut [Option<Receipt>],
    ) -> Result<()> {
        let batch = self.load_batch(batch)?;
        let header = batch.header();
        let first_number = run.first_number.max(comparison.first_number);
        let skipped_count = (first_number - comparison.first_number) as usize;
        let slots = receipts.iter_mut().zip(&comparison.fingerprints).skip(skipped_count);
        for (number, (receipt, &fingerprint)) in (first_number..=run.last_number()).zip(slots) {
            let sequence = run.get_sequence(number);
            let stored =
                header.find_message_index(sequence).map(|index| batch.fingerprints()[index]);
            if stored == Some(fingerprint) {
                let id = MessageId { sender: header.sender, sequence };
                receipt.get_or_insert(Receipt {
                    id,
                    producer_sequence: number,
                    fingerprint,
                    duplicate: true,
                });
            }
        }
        Ok(())
    }
}
