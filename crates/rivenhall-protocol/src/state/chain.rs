//! One sender's chain above its delivered tip: what is stored, acked and certified.
//!
//! A node stores one branch per chain, the first that it sees. Only a certificate or an opening
//! batch replaces it (B4).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::legacy::CopyValidationCache;
use crate::crypto::Digest;
use crate::membership::committee::Committee;
use crate::state::producers::Producers;
use crate::types::batch::VerifiedBatch;
use crate::types::header::{Evidence, Header, SignedHeader, Slot, Tip};
use crate::types::ids::{Height, Incarnation, LogIndex, Sequence};
use crate::types::names::ProducerKey;
use crate::types::snapshot::Skip;
use crate::types::summary::Summary;

/// C2: the work that messages cause a node, in bytes. Small ones cost more than their size.
pub(crate) fn compute_cost(weight_bytes: u64, message_count: u64) -> u64 {
    const MESSAGE_COST_BYTES: u64 = 256;
    weight_bytes + message_count * MESSAGE_COST_BYTES
}

/// A batch that is in the log and not yet delivered. Its body is not in memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PendingBatch {
    pub(crate) header: SignedHeader,
    pub(crate) index: LogIndex,
    pub(crate) summary: Arc<Summary>,
    /// Empty unless the batch is from an earlier release.
    pub(super) fingerprints: Arc<[Digest]>,
    /// S5: the tips that an opening batch must cover.
    pub(super) reported_tips: BTreeSet<Tip>,
    /// The weight of the whole chain without and with this batch.
    weight_offsets: Range<u64>,
    /// Saves repeating checks while the batch waits. A sender could
    /// otherwise make every step of this node cost a batch's worth of look-ups.
    #[serde(skip)]
    pub(super) met_dependency_count: usize,
    #[serde(skip)]
    pub(crate) met_requirement_count: usize,
    #[serde(skip)]
    pub(super) validation_cache: ValidationCache,
    #[serde(skip)]
    pub(super) copy_validation_cache: CopyValidationCache,
}

/// The results of the checks on a pending batch.
#[derive(Clone, Debug, Default)]
pub(super) struct ValidationCache {
    /// O2
    pub(super) has_tokens: Option<bool>,
    /// The expiry time of the firm at which the batch last exceeded `max_producers`.
    pub(super) rejected_expiry_unix_ms: Option<u64>,
}

impl PendingBatch {
    pub(crate) fn weight_bytes(&self) -> u64 {
        self.weight_offsets.end - self.weight_offsets.start
    }

    /// The part of the weight that stands for memory. Transfers and fingerprints are in no summary.
    pub(crate) fn resident_bytes(&self) -> usize {
        if self.header.is_control() || self.header.is_legacy() {
            return self.weight_bytes() as usize;
        }
        self.summary.weight_bytes()
    }

    /// The cost of the whole chain before this batch.
    pub(super) fn preceding_cost(&self) -> u64 {
        compute_cost(self.weight_offsets.start, self.header.first_sequence.0 - 1)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct CertifiedBatch {
    digest: Digest,
    proof: LogIndex,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Chain {
    pub(super) delivered: Option<SignedHeader>,
    delivered_bytes: u64,
    /// Both queues start one height above `delivered`, and agree where they overlap.
    pending: VecDeque<PendingBatch>,
    certified: VecDeque<CertifiedBatch>,
    acked: Tip,
    /// B4: the lowest acked header that a certificate contradicts, until that height is delivered.
    contradicted: Option<SignedHeader>,
    /// Each producer's highest number among the acked batches in `pending`.
    acked_numbers: BTreeMap<ProducerKey, u64>,
    pub(super) producers: Producers,
    /// No delivered batch above this height has a message, unless it is skipped.
    pub(super) last_message_height: Height,
    pub(crate) evidence: Option<Evidence>,
    pub(crate) conflict_count: u64,
    /// G4
    pub(super) is_sender_abandoned: bool,
    /// D4: how many producers the disk budget has space for. Set only on this node's own chain.
    #[serde(skip)]
    pub(super) max_stored_producers: Option<u64>,
}

impl Chain {
    #[inline]
    pub(crate) fn delivered_header(&self) -> Option<&Header> {
        self.delivered.as_deref()
    }

    #[inline]
    pub(crate) fn delivered_height(&self) -> Height {
        self.delivered_header().map_or(Height(0), |header| header.height)
    }

    pub(crate) fn delivered_tip(&self) -> Tip {
        Tip::from_header(self.delivered_header())
    }

    /// O5: whether the last delivered batch is a handover.
    pub(crate) fn is_handed_over(&self) -> bool {
        self.delivered_header().is_some_and(|header| header.is_handover())
    }

    /// O7: whether a closing batch is delivered.
    pub(crate) fn is_closed(&self) -> bool {
        self.delivered_header().is_some_and(|header| header.is_closing())
    }

    pub(crate) fn delivered_sequence(&self) -> Sequence {
        self.delivered_header().map_or(Sequence(0), |header| header.last_sequence())
    }

    /// The highest stored header, delivered or not.
    pub(crate) fn stored_header(&self) -> Option<&Header> {
        self.stored_signed_header().map(|header| &**header)
    }

    pub(crate) fn stored_signed_header(&self) -> Option<&SignedHeader> {
        self.pending.back().map(|batch| &batch.header).or(self.delivered.as_ref())
    }

    #[inline]
    pub(crate) fn stored_height(&self) -> Height {
        self.delivered_height() + self.pending.len()
    }

    #[inline]
    pub(crate) fn certified_height(&self) -> Height {
        self.delivered_height() + self.certified.len()
    }

    /// The height up to which every batch is both stored and certified.
    pub(crate) fn complete_height(&self) -> Height {
        self.stored_height().min(self.certified_height())
    }

    pub(crate) fn complete_header(&self) -> Option<&Header> {
        let batch = self.get_pending(self.complete_height());
        batch.map(|batch| &*batch.header).or(self.delivered_header())
    }

    pub(crate) fn acked_tip(&self) -> Tip {
        self.acked
    }

    pub(crate) fn pending_count(&self) -> usize {
        self.pending.len()
    }

    /// The weight of the undelivered batches.
    pub(crate) fn pending_bytes(&self) -> usize {
        (self.stored_bytes() - self.delivered_bytes) as usize
    }

    /// B2: whether the undelivered batches below `height` keep at most `max_bytes` of weight in memory.
    pub(crate) fn is_resident_within(&self, height: Height, max_bytes: usize) -> bool {
        let batches = self.pending.iter().take_while(|batch| batch.header.height < height);
        self.pending_bytes() <= max_bytes
            || batches.map(PendingBatch::resident_bytes).sum::<usize>() <= max_bytes
    }

    /// Whether the undelivered batches fit in `count` of the largest windows so far, on disk and in memory.
    pub(crate) fn is_within_windows(&self, count: usize, committee: &Committee) -> bool {
        let min_bytes = count * committee.max_limits().window_bytes;
        self.pending_bytes() <= min_bytes
            || (self.pending_bytes() <= count * committee.get_max_window_bytes()
                && self.is_resident_within(self.stored_height().next(), min_bytes))
    }

    /// The weight of the undelivered batches that follow record `index` in the log.
    pub(crate) fn count_pending_bytes_after(&self, index: LogIndex) -> usize {
        let first = self.pending.get(self.pending.partition_point(|batch| batch.index <= index));
        first.map_or(0, |batch| (self.stored_bytes() - batch.weight_offsets.start) as usize)
    }

    /// The weight of the whole stored chain, delivered or not.
    pub(crate) fn stored_bytes(&self) -> u64 {
        self.pending.back().map_or(self.delivered_bytes, |batch| batch.weight_offsets.end)
    }

    pub(crate) fn stored_cost(&self) -> u64 {
        compute_cost(self.stored_bytes(), self.stored_header().map_or(0, |it| it.last_sequence().0))
    }

    /// The cost of the whole chain up to the acked tip.
    pub(crate) fn acked_cost(&self) -> u64 {
        let next = self.get_pending(self.acked.height.next());
        next.map_or_else(|| self.stored_cost(), PendingBatch::preceding_cost)
    }

    pub(super) fn count_pending_bytes_before(&self, batch: &PendingBatch) -> usize {
        (batch.weight_offsets.start - self.delivered_bytes) as usize
    }

    #[inline]
    pub(crate) fn get_pending(&self, height: Height) -> Option<&PendingBatch> {
        self.pending.get(self.get_queue_index(height)?)
    }

    /// Whether `tip` is a stored, undelivered batch.
    pub(crate) fn is_pending(&self, tip: Tip) -> bool {
        self.get_pending(tip.height).is_some_and(|batch| batch.header.tip() == tip)
    }

    pub(super) fn get_pending_mut(&mut self, height: Height) -> Option<&mut PendingBatch> {
        self.pending.get_mut(self.get_queue_index(height)?)
    }

    #[inline]
    fn get_queue_index(&self, height: Height) -> Option<usize> {
        height.count_above(self.delivered_height()).checked_sub(1)
    }

    pub(crate) fn pending_batches(&self) -> impl Iterator<Item = &PendingBatch> {
        self.pending.iter()
    }

    pub(crate) fn pending_openings(&self) -> impl Iterator<Item = &PendingBatch> {
        let delivered = self.delivered_tip().incarnation;
        let newer =
            self.pending.iter().rev().take_while(move |it| it.header.incarnation > delivered);
        newer.filter(|batch| batch.header.is_opening())
    }

    /// S4, S5: whether the acked branch holds every batch up to `tip` that is or can be certified.
    /// The opening of a higher incarnation has passed this test for all that came before it.
    pub(crate) fn covers(&self, tip: Tip) -> bool {
        let is_on_branch = tip.height <= self.delivered_height() || self.is_pending(tip);
        self.contradicted.is_none()
            && tip.slot() <= self.acked.slot()
            && (tip.incarnation < self.acked.incarnation || is_on_branch)
    }

    /// S4: the highest acked tip up to `max_slot`, or the delivered one if that is higher. `None`
    /// while the acked branch is not stored.
    pub(crate) fn find_acked_ancestor(&self, max_slot: Slot) -> Option<Tip> {
        let mut tips = self.pending.iter().map(|batch| batch.header.tip());
        let ancestor = tips.rfind(|tip| tip.slot() <= max_slot.min(self.acked.slot()));
        self.contradicted.is_none().then(|| ancestor.unwrap_or(self.delivered_tip()))
    }

    /// The slot of the parent of a stored batch.
    pub(crate) fn get_parent_slot(&self, batch: &PendingBatch) -> Slot {
        let parent = self.get_pending(Height(batch.header.height.0 - 1));
        Tip::from_header(parent.map(|it| &*it.header).or(self.delivered_header())).slot()
    }

    /// B4: the height to which an opening of `incarnation` with `parent_slot` truncates the stored
    /// branch, if it supersedes any of it.
    pub(crate) fn find_truncation(
        &self,
        incarnation: Incarnation,
        parent_slot: Slot,
    ) -> Option<Height> {
        self.stored_header().filter(|header| header.incarnation < incarnation)?;
        let kept_count =
            self.uncertified_batches().position(|batch| batch.header.tip().slot() > parent_slot)?;
        Some(self.certified_height() + kept_count)
    }

    pub(super) fn list_pinned_indexes(&self) -> impl Iterator<Item = LogIndex> {
        let proofs = self.certified.iter().map(|batch| batch.proof);
        self.pending.iter().map(|batch| batch.index).chain(proofs)
    }

    pub(crate) fn uncertified_batches(&self) -> impl ExactSizeIterator<Item = &PendingBatch> {
        self.pending.iter().skip(self.certified.len())
    }

    /// The producer's highest number in this chain's delivered batches.
    pub(crate) fn get_delivered_number(&self, producer: ProducerKey) -> u64 {
        self.producers.get_highest_number(producer)
    }

    /// The producer's highest number in this chain up to the acked tip.
    pub(super) fn get_acked_number(&self, producer: ProducerKey) -> u64 {
        let pending_number = self.acked_numbers.get(&producer).copied();
        pending_number.unwrap_or_else(|| self.producers.get_highest_number(producer))
    }

    /// D4: the unexpired producers of this chain up to the acked tip.
    pub(super) fn count_producers(&self) -> usize {
        let is_new = |&&producer: &&ProducerKey| self.producers.get_highest_number(producer) == 0;
        self.producers.producer_count() + self.acked_numbers.keys().filter(is_new).count()
    }

    /// At least [`Self::count_producers`], in constant time.
    pub(super) fn estimate_producer_count(&self) -> usize {
        self.producers.producer_count() + self.acked_numbers.len()
    }

    /// The producers of the acked, undelivered batches.
    pub(super) fn iter_acked_producers(&self) -> impl ExactSizeIterator<Item = ProducerKey> {
        self.acked_numbers.keys().copied()
    }

    /// The stored child of the acked tip, unless B4 has stopped acks on this chain.
    pub(super) fn get_next_unacked(&self) -> Option<&PendingBatch> {
        let batch = self.get_pending(self.acked.height.next())?;
        (batch.header.parent == self.acked.digest).then_some(batch)
    }

    /// The child of the delivered tip and its proof, if it is both stored and certified.
    pub(super) fn get_next_certified(&self) -> Option<(&PendingBatch, LogIndex)> {
        Some((self.pending.front()?, self.certified.front()?.proof))
    }

    /// Whether `header` names the stored tip as its parent, and no certificate contradicts it.
    pub(crate) fn is_extended_by(&self, header: &Header) -> bool {
        let certified = self.certified.get(self.pending.len());
        header.parent == Tip::from_header(self.stored_header()).digest
            && certified.is_none_or(|certified| certified.digest == header.digest())
    }

    /// Whether `header` is certified and not yet delivered.
    pub(super) fn is_certified(&self, header: &Header) -> bool {
        let certified = self.get_queue_index(header.height).and_then(|it| self.certified.get(it));
        certified.is_some_and(|it| it.digest == header.digest())
    }

    /// B7: compares `header` with the signed headers that this chain still has in memory.
    pub(crate) fn find_equivocation(&self, header: &SignedHeader) -> Option<Evidence> {
        let pending = self.get_pending(header.height).into_iter().chain(self.pending_openings());
        let mut known =
            pending.map(|batch| &batch.header).chain(&self.delivered).chain(&self.contradicted);
        known.find_map(|known| Evidence::new(known, header))
    }

    pub(super) fn append(&mut self, batch: &VerifiedBatch, index: LogIndex) {
        let reported_tips =
            batch.opening.iter().flat_map(|it| it.list_tips(batch.header())).collect();
        self.pending.push_back(PendingBatch {
            reported_tips,
            header: batch.signed_header().clone(),
            index,
            summary: Arc::clone(&batch.summary),
            fingerprints: if batch.header().is_legacy() {
                Arc::clone(&batch.fingerprints)
            } else {
                Arc::default()
            },
            weight_offsets: self.stored_bytes()..self.stored_bytes() + batch.weight_bytes() as u64,
            met_dependency_count: 0,
            met_requirement_count: 0,
            validation_cache: ValidationCache::default(),
            copy_validation_cache: CopyValidationCache::default(),
        });
    }

    /// Moves the acked tip to its stored child.
    pub(super) fn ack_next(&mut self) {
        let index = self.acked.height.count_above(self.delivered_height());
        let batch = &self.pending[index];
        assert_eq!(batch.header.parent, self.acked.digest, "an ack extends the acked tip");
        self.acked = batch.header.tip();
        let runs = batch.summary.runs.iter();
        self.acked_numbers.extend(runs.map(|run| (run.producer, run.last_number())));
    }

    /// Drops the stored batches above `height`, and with them the acked tip.
    pub(super) fn truncate(&mut self, height: Height) {
        self.pending.truncate(height.count_above(self.delivered_height()));
        if self.contradicted.is_none() && self.acked.height > height {
            self.acked = self.delivered_tip();
            self.acked_numbers.clear();
            (0..self.pending.len()).for_each(|_| self.ack_next());
        }
    }

    /// M9: drops the batches and the certificates above `height`, unless this node has delivered more.
    pub(super) fn drop_above(&mut self, height: Height) {
        self.certified.truncate(height.count_above(self.delivered_height()));
        self.truncate(height);
    }

    /// Certifies the stored batches up to `height`.
    pub(super) fn certify_stored(&mut self, height: Height, proof: LogIndex) {
        while self.certified_height() < height {
            self.certify_next(self.pending[self.certified.len()].header.digest(), proof);
        }
    }

    /// Certifies `digest` at the next height. A stored branch that differs can never be
    /// certified, so it is dropped.
    pub(super) fn certify_next(&mut self, digest: Digest, proof: LogIndex) {
        let index = self.certified.len();
        if let Some(batch) = self.pending.get(index).filter(|batch| batch.header.digest() != digest)
        {
            if batch.header.height <= self.acked.height {
                self.contradicted.get_or_insert_with(|| batch.header.clone());
            }
            self.pending.truncate(index);
        }
        self.certified.push_back(CertifiedBatch { digest, proof });
    }

    pub(super) fn deliver_next(&mut self) -> PendingBatch {
        let batch = self.pending.pop_front().expect("a delivered batch is stored");
        let certified = self.certified.pop_front().expect("a delivered batch is certified");
        assert_eq!(
            batch.header.digest(),
            certified.digest,
            "the stored batch is the certified one"
        );
        self.delivered = Some(batch.header.clone());
        self.delivered_bytes = batch.weight_offsets.end;
        for run in &batch.summary.runs {
            if self.get_acked_number(run.producer) <= run.last_number() {
                self.acked_numbers.remove(&run.producer);
            }
        }
        self.follow_delivered_tip(batch.header.tip());
        batch
    }

    /// G5: has the effect of delivering every batch up to the header of `skip`.
    pub(super) fn apply_skip(&mut self, skip: &Skip) {
        let tip = skip.header.tip();
        let skipped_count = tip.height.count_above(self.delivered_height());
        if let Some(batch) = self.get_pending(tip.height).filter(|it| it.header.tip() == tip) {
            self.delivered_bytes = batch.weight_offsets.end;
            self.pending.drain(..skipped_count);
            self.acked_numbers.retain(|&producer, number| {
                producer.created_unix_ms() >= skip.header.producer_expiry_unix_ms
                    && *number > skip.producers.get_highest_number(producer)
            });
            self.follow_delivered_tip(tip);
        } else {
            // B4: the stored branch is shorter, or has differed at a height that is now delivered.
            self.delivered_bytes = self.stored_bytes();
            self.pending.clear();
            self.acked_numbers.clear();
            (self.acked, self.contradicted) = (tip, None);
        }
        self.certified.drain(..skipped_count.min(self.certified.len()));
        self.delivered = Some(skip.header.clone());
        self.producers.clone_from(&skip.producers);
        if skip.header.message_count > 0 {
            self.last_message_height = tip.height;
        }
    }

    /// B4: the acked tip leaves its branch only once the first batch that differs is delivered.
    fn follow_delivered_tip(&mut self, delivered: Tip) {
        let contradicted = self.contradicted.take_if(|header| header.height <= delivered.height);
        if contradicted.is_some() || self.acked.height < delivered.height {
            self.acked = delivered;
            self.acked_numbers.clear();
        }
    }
}
