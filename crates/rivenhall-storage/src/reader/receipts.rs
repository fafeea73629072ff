//! D1: the receipts of messages that a producer publishes again.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rivenhall_protocol::{
    Comparison, Cursor, Delivery, MessageId, ProducerName, ProducerRun, Receipt, Refusal,
    RefusalReason, Sequence, VerifiedBatch,
};

use super::StoreReader;
use crate::archive::Chunk;
use crate::error::{Result, ignore_deleted};
use crate::summary::ProducerHash;

impl StoreReader {
    /// A used number gets its original receipt only if the content is equal. The session ends with
    /// the refusal, or resumes if there is none.
    pub fn resolve_comparison(
        &self,
        comparison: &Comparison,
    ) -> Result<(Vec<Receipt>, Option<Refusal>)> {
        let receipts = self.find_receipts(comparison)?;
        if receipts.len() == comparison.fingerprints.len() {
            return Ok((receipts, None));
        }
        let (producer, number) =
            (comparison.producer.clone(), comparison.first_number + receipts.len() as u64);
        let reason = if self.retains_every_use(&producer, number)? {
            RefusalReason::SequenceConflict { producer, number }
        } else {
            RefusalReason::TooOldToCompare { producer, number }
        };
        let refusal = comparison.to_refusal(number, reason);
        Ok((receipts, Some(refusal)))
    }

    /// Returns receipts for the longest prefix of `comparison.fingerprints` in which each equals
    /// the fingerprint of a retained message with that number.
    pub fn find_receipts(&self, comparison: &Comparison) -> Result<Vec<Receipt>> {
        let Some(last_offset) = (comparison.fingerprints.len() as u64).checked_sub(1) else {
            return Ok(Vec::new());
        };
        let numbers = comparison.first_number..=comparison.first_number.saturating_add(last_offset);
        let mut receipts = vec![None; comparison.fingerprints.len()];
        self.search_runs(&comparison.producer, numbers, |batch, run| {
            compare_run(comparison, batch, run, &mut receipts);
            receipts.iter().all(Option::is_some)
        })?;
        Ok(receipts.into_iter().map_while(|receipt| receipt).collect())
    }

    /// Whether every delivered message with `number` is retained. Two contents can share a number
    /// only if neither is in the other's causal past (D2), so it is enough to find one, and to
    /// retain whatever the firm has sent concurrently with it.
    fn retains_every_use(&self, producer: &ProducerName, number: u64) -> Result<bool> {
        let mut header = None;
        self.search_runs(producer, number..=number, |batch, _| {
            header = Some(batch.header().clone());
            true
        })?;
        let Some(header) = header else { return Ok(false) };
        let (committee, earliest) = (&self.store.committee, self.get_earliest_cursor());
        for &chain in committee.get_firm_nodes(committee.firm_name(header.sender)) {
            if chain == header.sender || earliest.get(chain) == Sequence(0) {
                continue;
            }
            let dependency = header.dependencies[chain.index()];
            let first_concurrent = self.find_delivery(chain, |it| it.height > dependency);
            let Some(first_concurrent) = ignore_deleted(first_concurrent)? else {
                return Ok(false);
            };
            if first_concurrent
                .is_some_and(|it| it.is_skip() || it.first_sequence <= earliest.get(chain))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Visits the retained runs that overlap `numbers` until `visit` returns true, and returns
    /// whether it did.
    fn search_runs(
        &self,
        producer: &ProducerName,
        numbers: RangeInclusive<u64>,
        mut visit: impl FnMut(&VerifiedBatch, &ProducerRun) -> bool,
    ) -> Result<bool> {
        let key = producer.to_key();
        let mut visit_runs =
            |chunk: Option<Arc<Chunk>>, runs: Vec<(Arc<Delivery>, ProducerRun)>| {
                let runs = runs.into_iter().filter(|(_, run)| run.producer == key);
                for (delivery, run) in runs.filter(|(delivery, _)| self.is_confirmed(delivery)) {
                    let batch = self.open_delivery_in(chunk.clone(), delivery).load_batch();
                    if ignore_deleted(batch)?.is_some_and(|batch| visit(&batch, &run)) {
                        return Ok(true);
                    }
                }
                Ok(false)
            };
        let hash = ProducerHash::new(&self.store.identity.salt, key);
        let segments = self.list_segments(|summary| summary.producers.may_contain(hash, &numbers));
        // Newest first, because most retries repeat a recent publish.
        for first_index in segments.into_iter().rev() {
            let runs =
                self.query_index_at(first_index, |segment| segment.find_runs(hash, &numbers));
            if visit_runs(None, ignore_deleted(runs)?.unwrap_or_default())? {
                return Ok(true);
            }
        }
        if self.store.archive.get().is_none() || self.get_floor_cursor() == Cursor::default() {
            return Ok(false);
        }
        self.get_archive()?.search_runs(key, &numbers, |chunk, runs| visit_runs(Some(chunk), runs))
    }
}

/// Fills the missing `receipts` for which `run` has an equal fingerprint.
fn compare_run(
    comparison: &Comparison,
    batch: &VerifiedBatch,
    run: &ProducerRun,
    receipts: &mut [Option<Receipt>],
) {
    let header = batch.header();
    let first_number = run.first_number.max(comparison.first_number);
    let skipped_count = (first_number - comparison.first_number) as usize;
    let slots = receipts.iter_mut().zip(&comparison.fingerprints).skip(skipped_count);
    for (number, (receipt, &fingerprint)) in (first_number..=run.last_number()).zip(slots) {
        let sequence = run.get_sequence(number);
        let stored = header.find_message_index(sequence).map(|index| batch.fingerprints()[index]);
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
}
