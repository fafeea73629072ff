//! One round of compaction: reads ranges from the log and computes this node's shards of them.

use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::{Delivery, RangeId, RangeProof};

use super::Step;
use super::pace::Pace;
use crate::envelope::count_body_bytes;
use crate::error::StorageError;
use crate::shards::EncodedShard;

/// A thread encodes about this much in a round, so that other maintenance is not delayed.
const MAX_THREAD_BYTES: usize = 16 << 20;

pub(super) struct EncodingRound<'a> {
    /// The last delivery of each range that is not started yet.
    pub(super) remaining: &'a [Arc<Delivery>],
    pub(super) shards: Vec<EncodedShard>,
    pub(super) failure: Option<(RangeId, StorageError)>,
    pace: &'a mut Pace,
    /// The round ends when either reaches zero.
    input_allowance_bytes: usize,
    output_allowance_bytes: u64,
}

impl<'a> EncodingRound<'a> {
    /// The calling thread is one of `thread_count`.
    pub(super) fn run(
        range_ends: &'a [Arc<Delivery>],
        step: &Step,
        pace: &'a mut Pace,
        output_allowance_bytes: u64,
        thread_count: usize,
    ) -> Self {
        let round = Mutex::new(Self {
            remaining: range_ends,
            shards: Vec::new(),
            failure: None,
            pace,
            input_allowance_bytes: thread_count * MAX_THREAD_BYTES,
            output_allowance_bytes,
        });
        std::thread::scope(|scope| {
            for _ in 1..thread_count.min(range_ends.len()) {
                let builder = std::thread::Builder::new().name("compaction".into());
                // If a thread cannot start, the others take its ranges.
                let _ = builder.spawn_scoped(scope, || Self::encode_ranges(&round, step));
            }
            Self::encode_ranges(&round, step);
        });
        round.into_inner()
    }

    fn encode_ranges(round: &Mutex<Self>, step: &Step) {
        let (store, reader) = (&step.reader.store, step.reader.keep_segments_open());
        for last in std::iter::from_fn(|| round.lock().take_range_end()) {
            match reader.load_range(last) {
                Ok(Some((batches, certificate))) => {
                    let proof = RangeProof::new(&batches, certificate);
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
            && self.input_allowance_bytes > 0
            && self.output_allowance_bytes > 0
            && self.pace.request_range();
        if may_continue { self.remaining.split_off_first() } else { None }
    }

    fn add_shard(&mut self, shard: EncodedShard, range_bytes: usize) {
        self.pace.count_range(range_bytes);
        self.input_allowance_bytes = self.input_allowance_bytes.saturating_sub(range_bytes);
        self.output_allowance_bytes =
            self.output_allowance_bytes.saturating_sub(shard.content.len() as u64);
        self.shards.push(shard);
    }
}
