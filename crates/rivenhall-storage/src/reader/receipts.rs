//! D1: the receipts of messages that a producer publishes again.

use std::ops::RangeInclusive;
use std::sync::Arc;

use rivenhall_protocol::{
    Comparison, Cursor, Delivery, MessageId, ProducerName, ProducerRun, Receipt, Refusal,
    RefusalReason, Sequence, VerifiedBatch,
};

use super::StoreReader;
use super::subscription::get_last_id;
use crate::archive::Chunk;
use crate::error::{Result, StorageError, ignore_deleted};
use crate::summary::ProducerHash;

impl StoreReader {
    /// A used number gets its original receipt only if the content is equal. The session ends with
    /// the refusal, or resumes if there is none.
    ///
    /// B9: a message with neither depends on an unconfirmed delivery. The caller repeats the
    /// comparison from that message on, once [`Self::get_confirmed_cursor`] has changed.
    pub fn resolve_comparison(
        &self,
        comparison: &Comparison,
    ) -> Result<(Vec<Receipt>, Option<Refusal>)> {
        let (producer, first_number) = (comparison.producer.clone(), comparison.first_number);
        // This precedes the search, which therefore finds every delivery that is not listed.
        let Some(unconfirmed) = self.list_unconfirmed_runs(&producer, |it| it.is_own_firm)? else {
            return Ok((self.find_receipts(comparison)?, None));
        };
        let find_unconfirmed = |numbers| find_lowest_number(&unconfirmed, numbers);
        if let Some(number) = find_unconfirmed(get_numbers(comparison)) {
            let confirmed_count = (number - first_number) as usize;
            return Ok((self.find_confirmed_prefix(comparison, confirmed_count)?, None));
        }
        let receipts = self.find_receipts(comparison)?;
        // A refusal names `next_number`, and so reveals its predecessor.
        let highest_number = comparison.next_number.saturating_sub(1);
        if receipts.len() == comparison.fingerprints.len()
            || find_unconfirmed(highest_number..=highest_number).is_some()
        {
            return Ok((receipts, None));
        }
        let number = first_number + receipts.len() as u64;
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
        let mut receipts = vec![None; comparison.fingerprints.len()];
        if !receipts.is_empty() {
            let visit = create_run_visitor(comparison, &mut receipts);
            self.search_runs(&comparison.producer, get_numbers(comparison), visit)?;
        }
        Ok(receipts.into_iter().map_while(|receipt| receipt).collect())
    }

    /// Like [`Self::find_receipts`], but searches the archive only for the first `confirmed_count`
    /// messages. A later one can have a confirmed copy (D3), which is then recent.
    fn find_confirmed_prefix(
        &self,
        comparison: &Comparison,
        confirmed_count: usize,
    ) -> Result<Vec<Receipt>> {
        let mut receipts = vec![None; comparison.fingerprints.len()];
        let visit = create_run_visitor(comparison, &mut receipts);
        match self.to_local().search_runs(&comparison.producer, get_numbers(comparison), visit) {
            Err(StorageError::NotLocal) if receipts[..confirmed_count].contains(&None) => {
                let fingerprints = comparison.fingerprints[..confirmed_count].to_vec();
                self.find_receipts(&Comparison { fingerprints, ..comparison.clone() })
            }
            Ok(_) | Err(StorageError::NotLocal) => {
                Ok(receipts.into_iter().map_while(|receipt| receipt).collect())
            }
            Err(error) => Err(error),
        }
    }

    /// B9: whether clients may learn that `number` of `producer` is delivered. `last_ids` are the last
    /// delivered messages of the chains that can have it.
    pub fn is_number_confirmed(
        &self,
        producer: &ProducerName,
        number: u64,
        last_ids: &[MessageId],
    ) -> Result<bool> {
        let logged = self.get_logged_cursor();
        let is_listed = |delivery: &Delivery| last_ids.iter().any(|id| id.sender == delivery.chain);
        let unconfirmed = self.list_unconfirmed_runs(producer, is_listed)?;
        Ok(last_ids.iter().all(|&id| logged.covers(id))
            && unconfirmed.is_some_and(|runs| find_lowest_number(&runs, number..=number).is_none()))
    }

    /// B9: the runs of `producer` in the unconfirmed deliveries of the chains that pass `is_in_firm`.
    /// `None` if the log has deleted an unconfirmed delivery.
    fn list_unconfirmed_runs(
        &self,
        producer: &ProducerName,
        is_in_firm: impl Fn(&Delivery) -> bool,
    ) -> Result<Option<Vec<ProducerRun>>> {
        let (key, mut runs) = (producer.to_key(), Vec::new());
        let confirmed = self.get_confirmed_cursor();
        let mut visited = confirmed.clone();
        for last_id in self.get_logged_cursor().entries() {
            while !visited.covers(last_id) {
                let sequence = visited.get(last_id.sender);
                let delivery = self.find_delivery(last_id.sender, |it| it.sequence > sequence);
                let Some(delivery) =
                    ignore_deleted(delivery)?.flatten().filter(|it| is_in_firm(it))
                else {
                    break;
                };
                runs.extend(delivery.producers.iter().filter(|run| run.producer == key));
                visited.advance(get_last_id(&delivery));
            }
        }
        Ok(confirmed.includes(&self.get_floor_cursor()).then_some(runs))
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
            let dependency = header.dependencies[chain];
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

fn get_numbers(comparison: &Comparison) -> RangeInclusive<u64> {
    let end_number = comparison.first_number.saturating_add(comparison.fingerprints.len() as u64);
    comparison.first_number..=end_number.saturating_sub(1)
}

/// The lowest of `numbers` that is in one of `runs`.
fn find_lowest_number(runs: &[ProducerRun], numbers: RangeInclusive<u64>) -> Option<u64> {
    let find_in_run = |run: &ProducerRun| {
        let number = run.first_number.max(*numbers.start());
        (number <= run.last_number().min(*numbers.end())).then_some(number)
    };
    runs.iter().filter_map(find_in_run).min()
}

/// For [`StoreReader::search_runs`]. The search ends once `receipts` is complete.
fn create_run_visitor(
    comparison: &Comparison,
    receipts: &mut [Option<Receipt>],
) -> impl FnMut(&VerifiedBatch, &ProducerRun) -> bool {
    move |batch, run| {
        compare_run(comparison, batch, run, receipts);
        receipts.iter().all(Option::is_some)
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
