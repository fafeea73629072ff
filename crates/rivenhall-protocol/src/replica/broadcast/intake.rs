//! Takes batches, certificates, announcements and evidence from peers into the log.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::incarnation_history::IncarnationHistory;
use crate::membership::committee::Committee;
use crate::replica::memory_scale::{MemoryScale, REORDER_BUDGET_BYTES, REORDER_RESERVE_BYTES};
use crate::replica::outbox::Outbox;
use crate::replica::peers::Peers;
use crate::state::record::Record;
use crate::state::{Chain, DurableState, RecoveryRecord};
use crate::types::batch::VerifiedBatch;
use crate::types::certificate::VerifiedCertificate;
use crate::types::counters::Counter;
use crate::types::header::{Evidence, Header, Tip};
use crate::types::ids::{Height, NodeId};
use crate::types::incarnation::SignedAnnouncement;
use crate::types::opening::Opening;
use crate::types::output::{Outgoing, Output};
use crate::wire::PeerMessage;

/// Limits a share and the reserve in a small committee, where a node that lags under overload fills them completely.
const MAX_REORDER_BYTES_PER_NODE: usize = 8 << 20;

/// One sender's batches that wait for their parents, or for space in the chain.
#[derive(Clone, Debug, Default)]
struct ReorderBuffer {
    batches: BTreeMap<Height, Arc<VerifiedBatch>>,
    size_bytes: usize,
}

impl ReorderBuffer {
    /// R4: drops the highest heights on overflow, so that the lowest always make progress.
    fn insert(&mut self, batch: Arc<VerifiedBatch>, max_bytes: usize) {
        self.size_bytes += batch.weight_bytes();
        if let Some(replaced) = self.batches.insert(batch.header().height, batch) {
            self.size_bytes -= replaced.weight_bytes();
        }
        while self.size_bytes > max_bytes
            && self.batches.len() > 1
            && let Some((_, dropped)) = self.batches.pop_last()
        {
            self.size_bytes -= dropped.weight_bytes();
        }
    }

    fn remove(&mut self, height: Height) -> Option<Arc<VerifiedBatch>> {
        self.batches.remove(&height).inspect(|batch| self.size_bytes -= batch.weight_bytes())
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Intake {
    buffers: Vec<ReorderBuffer>,
    max_buffer_bytes: usize,
    memory_scale: MemoryScale,
    incarnation_histories: Vec<IncarnationHistory>,
}

impl Intake {
    pub(crate) fn new(committee: &Committee, memory_scale: MemoryScale) -> Self {
        let share_bytes = (memory_scale.apply(REORDER_BUDGET_BYTES) / committee.size())
            .min(MAX_REORDER_BYTES_PER_NODE);
        Self {
            buffers: vec![ReorderBuffer::default(); committee.size()],
            incarnation_histories: vec![IncarnationHistory::default(); committee.size()],
            max_buffer_bytes: share_bytes.max(committee.limits().max_batch_bytes),
            memory_scale,
        }
    }

    pub(crate) fn handle_committee(&mut self, committee: &Committee) {
        self.buffers.resize_with(committee.size(), ReorderBuffer::default);
        self.incarnation_histories.resize_with(committee.size(), IncarnationHistory::default);
        self.max_buffer_bytes = Self::new(committee, self.memory_scale).max_buffer_bytes;
    }

    pub(crate) fn incarnation_histories(&self) -> &[IncarnationHistory] {
        &self.incarnation_histories
    }

    /// Forgets the buffered batches and the openings of `chain`, which can be fetched again.
    pub(crate) fn reset_chain(&mut self, chain: NodeId) {
        self.buffers[chain.index()] = ReorderBuffer::default();
        self.incarnation_histories[chain.index()] = IncarnationHistory::default();
    }

    pub(crate) fn count_buffered(&self, sender: NodeId) -> usize {
        self.buffers[sender.index()].batches.len()
    }

    pub(crate) fn list_buffered(
        &self,
        sender: NodeId,
    ) -> impl Iterator<Item = &Arc<VerifiedBatch>> {
        self.buffers[sender.index()].batches.values()
    }

    /// Whether a batch of `sender` at `height` is stored or buffered.
    pub(crate) fn holds_height(
        &self,
        sender: NodeId,
        height: Height,
        state: &DurableState,
    ) -> bool {
        height <= state.get_chain(sender).stored_height()
            || self.buffers[sender.index()].batches.contains_key(&height)
    }

    fn count_excess_bytes(&self, buffer: &ReorderBuffer) -> usize {
        buffer.size_bytes.saturating_sub(self.max_buffer_bytes)
    }

    fn count_reserved_bytes(&self) -> usize {
        self.buffers.iter().map(|buffer| self.count_excess_bytes(buffer)).sum()
    }

    /// The share of `sender`, and if `added_bytes` exceed it, what the others leave of the reserve.
    fn get_buffer_limit(&self, sender: NodeId, added_bytes: usize) -> usize {
        let own_buffer = &self.buffers[sender.index()];
        if own_buffer.size_bytes + added_bytes <= self.max_buffer_bytes {
            return self.max_buffer_bytes;
        }
        let used_bytes = self.count_reserved_bytes() - self.count_excess_bytes(own_buffer);
        self.max_buffer_bytes.max(self.get_reserve_bytes().saturating_sub(used_bytes))
    }

    fn get_reserve_bytes(&self) -> usize {
        self.memory_scale
            .apply(REORDER_RESERVE_BYTES)
            .min(self.buffers.len() * MAX_REORDER_BYTES_PER_NODE)
    }

    /// Buffers a batch from a peer, unless it is old, abandoned or far ahead.
    pub(crate) fn buffer_batch(
        &mut self,
        batch: Arc<VerifiedBatch>,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let header = batch.signed_header().clone();
        let chain = state.get_chain(header.sender);
        let max_bytes = self.get_buffer_limit(header.sender, batch.weight_bytes());
        let buffer = &mut self.buffers[header.sender.index()];
        let incarnation_history = &mut self.incarnation_histories[header.sender.index()];
        let evidence = (chain.find_equivocation(&header))
            .or_else(|| incarnation_history.find_equivocation(&header))
            .or_else(|| {
                Evidence::new(buffer.batches.get(&header.height)?.signed_header(), &header)
            });
        let is_abandoned = incarnation_history.is_abandoned(&header, chain);
        if let Some(opening) = batch.opening.as_ref().filter(|_| !is_abandoned) {
            let max_count = state.committee().max_pending_batches() + Committee::MAX_OPENING_COUNT;
            incarnation_history.insert_opening(&header, opening, max_count);
            drop_superseded_batches(opening, &header, state, outbox);
        }
        let distance = header.height.count_above(state.get_chain(header.sender).stored_height());
        if !is_abandoned && (1..=state.committee().max_pending_batches()).contains(&distance) {
            buffer.insert(batch, max_bytes);
            outbox.work_list.insert(header.sender);
        } else if distance > 0 {
            outbox.counters.increment(Counter::BatchDropped);
        }
        if let Some(evidence) = evidence {
            store_evidence(evidence, state, outbox);
        }
    }

    /// Appends the buffered batches that continue the stored branch of `sender`. A wrong link is the
    /// signer's fault, whoever relayed the batch.
    pub(in crate::replica) fn store_batches(
        &mut self,
        sender: NodeId,
        peers: &mut Peers,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let buffer = &mut self.buffers[sender.index()];
        while !buffer.batches.is_empty()
            && let (chain, committee) = (state.get_chain(sender), state.committee())
            && chain.stored_height() < state.get_max_pending_height(sender)
            && let height = chain.stored_height().next()
            && let Some(next) = buffer.batches.get(&height)
            && (chain.is_within_windows(2, committee)
                || (next.header().is_opening() && state.is_opening_next(sender)))
            && outbox.space.can_store_batch(next, state)
            && let Some(batch) = buffer.remove(height)
            && chain.is_extended_by(batch.header())
            && !misstates_parent(&batch, chain)
            // M8: it may have been buffered before the approval.
            && !state.is_opening_revoked(batch.header())
            && !self.incarnation_histories[sender.index()].is_abandoned(batch.header(), chain)
        {
            if batch.header().validate_link(chain.stored_header()).is_err() {
                outbox.counters.increment(Counter::LinkRejected);
                return peers.count_fault(batch.header().signer(), "parent");
            }
            outbox.append_record(state, Record::Batch(batch));
        }
    }
}

/// S5: such an opening is never acked, and would keep out batches that it does not supersede.
fn misstates_parent(batch: &VerifiedBatch, chain: &Chain) -> bool {
    let get_parent = || Tip::from_header(chain.stored_header());
    batch.opening.as_ref().is_some_and(|it| it.parent_incarnation != get_parent().incarnation)
}

/// B4: the acks in an opening prove that no earlier incarnation can certify a batch above its
/// parent. The announcement is first, so that this node never votes for a replacement.
fn drop_superseded_batches(
    opening: &Opening,
    header: &Header,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    store_announcement(&opening.announcement, state, outbox);
    let (chain, parent_slot) = (header.sender, opening.get_parent_slot(header));
    if let Some(height) = state.get_chain(chain).find_truncation(header.incarnation, parent_slot) {
        outbox.append_record(state, Record::Recovery(RecoveryRecord::Truncation { chain, height }));
    }
}

/// S3: stores an announcement that exceeds the recorded one. Every later ack names it.
pub(crate) fn store_announcement(
    announcement: &SignedAnnouncement,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    if announcement.incarnation > state.get_recorded_incarnation(announcement)
        && !state.is_announcement_revoked(announcement)
    {
        let record = RecoveryRecord::Announcement(announcement.clone());
        outbox.append_record(state, Record::Recovery(record));
    }
}

/// B5: accepts a certificate from anyone, if it continues what is certified here.
pub(crate) fn store_certificate(
    certificate: Arc<VerifiedCertificate>,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    let usable_heights =
        certificate.headers[0].height..=state.get_last_certifiable_height(&certificate);
    if usable_heights.contains(&state.get_chain(certificate.chain()).certified_height().next())
        && outbox.space.can_store_proof(certificate.chain(), state)
    {
        outbox.append_record(state, Record::Certificate(certificate));
    }
}

/// B7: stores and forwards the first proof of a fork of a chain.
pub(crate) fn store_evidence(evidence: Evidence, state: &mut DurableState, outbox: &mut Outbox) {
    if state.get_chain(evidence.sender()).evidence.is_none()
        && !state.is_evidence_revoked(&evidence)
    {
        outbox.append_record(state, Record::Evidence(evidence.clone()));
        outbox.push_output(Output::Broadcast(Outgoing::Message(PeerMessage::Evidence(evidence))));
    }
}
