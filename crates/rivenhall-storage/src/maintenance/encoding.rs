//! One round of compaction: reads ranges from the log and computes this node's shards of them.

use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::{Batch, Delivery, Height, RangeId, RangeProof};

use super::Step;
use super::certificates::CertificateCache;
use super::token_bucket::TokenBucket;
use crate::envelope::count_body_bytes;
use crate::error::{Result, StorageError, ignore_deleted};
use crate::reader::StoreReader;
use crate::shards::EncodedShard;

/// A thread encodes about this much in a round, so that other maintenance is not delayed.
const MAX_THREAD_BYTES: usize = 16 << 20;

pub(super) struct EncodingRound<'a> {
    /// The last delivery of each range that is not started yet.
    pub(super) remaining: &'a [Arc<Delivery>],
    pub(super) shards: Vec<EncodedShard>,
    pub(super) failure: Option<(RangeId, StorageError)>,
    /// M13: a range is coded for other voters, of which too few hold it.
    pub(super) has_foreign_range: bool,
    token_bucket: &'a mut TokenBucket,
    /// The round ends when either reaches zero.
    input_allowance_bytes: usize,
    output_allowance_bytes: u64,
}

impl<'a> EncodingRound<'a> {
    /// The calling thread is one of `thread_count`.
    pub(super) fn run(
        range_ends: &'a [Arc<Delivery>],
        step: &Step,
        certificates: &CertificateCache,
        token_bucket: &'a mut TokenBucket,
        output_allowance_bytes: u64,
        thread_count: usize,
    ) -> Self {
        let round = Mutex::new(Self {
            remaining: range_ends,
            shards: Vec::new(),
            failure: None,
            has_foreign_range: false,
            token_bucket,
            input_allowance_bytes: thread_count * MAX_THREAD_BYTES,
            output_allowance_bytes,
        });
        std::thread::scope(|scope| {
            for _ in 1..thread_count.min(range_ends.len()) {
                let builder = std::thread::Builder::new().name("compaction".into());
                // If a thread cannot start, the others take its ranges.
                let _ =
                    builder.spawn_scoped(scope, || Self::encode_ranges(&round, step, certificates));
            }
            Self::encode_ranges(&round, step, certificates);
        });
        round.into_inner()
    }

    fn encode_ranges(round: &Mutex<Self>, step: &Step, certificates: &CertificateCache) {
        let (store, reader) = (&step.reader.store, step.reader.keep_segments_open());
        for last in std::iter::from_fn(|| round.lock().take_range_end()) {
            match ignore_deleted(load_range(last, certificates, &reader)) {
                Ok(Some((_, proof))) if lacks_holders(&proof, step) => {
                    round.lock().has_foreign_range = true;
                }
                Ok(Some((batches, proof))) => {
                    let shard =
                        EncodedShard::new(&batches, &proof, &step.request.correctable, store);
                    let encoding_bytes = batches
                        .iter()
                        .map(|it| count_body_bytes(&it.header.content) + it.body.len());
                    round.lock().add_shard(shard, encoding_bytes.sum());
                }
                // The log starts within the range, which is reported as missing.
                Ok(None) => {}
                Err(error) => {
                    let id = RangeId { chain: last.chain, number: last.range.number };
                    round.lock().failure.get_or_insert((id, error));
                }
            }
        }
    }

    fn take_range_end(&mut self) -> Option<&'a Arc<Delivery>> {
        let may_continue = !self.remaining.is_empty()
            && self.failure.is_none()
            && !self.has_foreign_range
            && self.input_allowance_bytes > 0
            && self.output_allowance_bytes > 0
            && self.token_bucket.request_range();
        if may_continue { self.remaining.split_off_first() } else { None }
    }

    fn add_shard(&mut self, shard: EncodedShard, range_bytes: usize) {
        self.token_bucket.count_range(range_bytes);
        self.input_allowance_bytes = self.input_allowance_bytes.saturating_sub(range_bytes);
        self.output_allowance_bytes =
            self.output_allowance_bytes.saturating_sub(shard.content.len() as u64);
        self.shards.push(shard);
    }
}

/// M13: `quorum_delivered` proves nothing for a range of an epoch with other voters.
fn lacks_holders(proof: &RangeProof, step: &Step) -> bool {
    let (store, last) = (&step.reader.store, &proof.certificate.headers[0]);
    let committee = store.committee.get_coding_committee(last);
    !committee.has_same_voters(&store.committee)
        && !step.request.has_shard_holders(last, store.identity.node(), committee)
}

/// The range that `last` closes. Fails with [`StorageError::Deleted`] if the log lacks a part of it.
fn load_range(
    last: &Arc<Delivery>,
    certificates: &CertificateCache,
    reader: &StoreReader,
) -> Result<(Vec<Batch>, RangeProof)> {
    let load_batch = |height| {
        let delivery = reader.find_height(last.chain, Height(height))?;
        reader.open_delivery(delivery.ok_or(StorageError::Deleted)?).load_raw_batch()
    };
    let heights = last.range.get_first_height(last.height).0..=last.height.0;
    let batches = heights.map(load_batch).collect::<Result<Vec<_>>>()?;
    let proof = RangeProof::new(&batches, certificates.take_certificate(last, reader)?);
    Ok((batches, proof))
}
