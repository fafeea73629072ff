//! A pending batch against the other chains of its firm: reused numbers (D2), copies (D3), and the
//! limits on what those chains keep alive (D4).

use std::collections::BTreeSet;
use std::sync::Arc;

use super::DurableState;
use crate::state::chain::PendingBatch;
use crate::state::copies::{Copies, CopySearch, Overlap, find_overlaps};
use crate::state::producers::Horizon;
use crate::types::chain_vector::Position;
use crate::types::header::get_producer_expiry;
use crate::types::ids::{Height, NodeId, Sequence};
use crate::types::names::{ProducerKey, ProducerName};
use crate::types::outline::Outline;
use crate::types::summary::ProducerRun;
use crate::types::warning::{LimitKind, LimitUsage};

/// The results of the checks on a pending batch. Without them, a sender could make every step of
/// this node cost a batch's worth of look-ups.
#[derive(Clone, Debug, Default)]
pub(super) struct Findings {
    pub(super) copies: Copies,
    /// `copies` is complete for as long as the overlaps remain these.
    overlaps: Vec<Overlap>,
    /// Where the last search ended.
    searched: Option<Position>,
    is_searching: bool,
    is_reuse_found: bool,
    /// The expiry time of the firm at which the batch last exceeded `max_producers`.
    rejected_expiry_unix_ms: Option<u64>,
}

fn create_outline(batch: &PendingBatch) -> Outline {
    Outline {
        chain: batch.header.sender,
        height: batch.header.height,
        runs: batch.summary.runs.clone(),
        fingerprints: Arc::clone(&batch.fingerprints),
        body_bytes: batch.header.body_bytes,
    }
}

impl DurableState {
    /// D2: whether every message's number is known to be above its producer's highest in its
    /// causal past. The batch is the child of the acked tip, and its dependencies are delivered.
    pub(super) fn check_producer_numbers(&mut self, sender: NodeId, height: Height) -> bool {
        if self.get_pending(sender, height).findings.is_reuse_found
            || !self.check_copies(sender, height)
        {
            return false;
        }
        let (chain, batch) = (self.get_chain(sender), self.get_pending(sender, height));
        let is_reuse_found = (batch.summary.runs.iter())
            .any(|run| run.first_number <= chain.get_acked_number(run.producer));
        self.get_pending_mut(sender, height).findings.is_reuse_found = is_reuse_found;
        !is_reuse_found
    }

    /// D6: the producer's highest number that this node has acked on the chain of `sender`. A forked
    /// batch counts only once delivered, which it may never be. A superseded one counts until an
    /// opening certifies or drops it (S5, O5).
    pub(crate) fn get_used_number(&self, sender: NodeId, producer: ProducerKey) -> u64 {
        let chain = self.get_chain(sender);
        if chain.evidence.is_some() {
            chain.get_delivered_number(producer)
        } else {
            chain.get_acked_number(producer)
        }
    }

    fn list_overlaps(&self, sender: NodeId, runs: &[ProducerRun]) -> Vec<Overlap> {
        (self.committee.list_siblings(sender))
            .flat_map(|sibling| find_overlaps(runs, sibling, &self.get_chain(sibling).producers))
            .collect()
    }

    /// D3: whether all delivered copies of the batch's messages are known. Otherwise a search is
    /// outstanding afterwards. The batch's dependencies are delivered.
    pub(super) fn check_copies(&mut self, sender: NodeId, height: Height) -> bool {
        let batch = self.get_pending(sender, height);
        if batch.findings.is_searching {
            return false;
        }
        let overlaps = self.list_overlaps(sender, &batch.summary.runs);
        if overlaps == batch.findings.overlaps {
            return true;
        }
        let after = batch.findings.searched.as_ref().unwrap_or(&batch.header.dependencies).clone();
        let mut until = after.clone();
        for Overlap { sibling, .. } in &overlaps {
            until[*sibling] = self.get_chain(*sibling).delivered_height();
        }
        let outline = create_outline(batch);
        let search = CopySearch { batch: batch.index, outline, overlaps, after, until };
        self.new_searches.push(search);
        self.get_pending_mut(sender, height).findings.is_searching = true;
        false
    }

    pub(crate) fn take_searches(&mut self) -> impl Iterator<Item = CopySearch> {
        self.new_searches.drain(..)
    }

    /// Whether the batch of `search` is still stored and undelivered.
    pub(crate) fn is_awaiting(&self, search: &CopySearch) -> bool {
        let batch = self.get_chain(search.outline.chain).get_pending(search.outline.height);
        batch.is_some_and(|batch| batch.index == search.batch)
    }

    pub(crate) fn insert_copies(&mut self, search: CopySearch, copies: Copies) {
        if !self.is_awaiting(&search) {
            return;
        }
        let findings =
            &mut self.get_pending_mut(search.outline.chain, search.outline.height).findings;
        // The first search starts at the dependencies, so any other overlap is in the causal past.
        findings.is_reuse_found |=
            findings.searched.is_none() && copies.concurrent_overlap_count < search.overlaps.len();
        findings.copies.duplicates.extend(copies.duplicates);
        findings.copies.conflict_count += copies.conflict_count;
        (findings.overlaps, findings.searched) = (search.overlaps, Some(search.until));
        findings.is_searching = false;
    }

    /// D4: whether the chain is below its limits before the batch, the child of its acked tip.
    /// Deliveries only lower the counts, so what passes at one node passes at all in the end.
    pub(super) fn check_limits(&mut self, sender: NodeId, height: Height) -> bool {
        let (chain, batch) = (self.get_chain(sender), self.get_pending(sender, height));
        if batch.header.message_count == 0 {
            return true;
        }
        if self.count_digests(sender, Sequence(batch.header.first_sequence.0 - 1))
            >= self.committee.limits().max_needed_digests
        {
            return false;
        }
        let max_count = self.committee.max_chain_producers();
        if chain.estimate_producer_count() < max_count {
            return true;
        }
        let expiry_unix_ms = Some(self.get_horizon(sender).expiry_unix_ms);
        let is_within_limit = batch.findings.rejected_expiry_unix_ms != expiry_unix_ms
            && (!self.has_new_producer(sender, &batch.summary.runs)
                || chain.count_producers() < max_count);
        if !is_within_limit {
            self.get_pending_mut(sender, height).findings.rejected_expiry_unix_ms = expiry_unix_ms;
        }
        is_within_limit
    }

    /// D4: the limit that keeps the next message of `producer` out of this node's chain.
    pub(crate) fn find_reached_limit(&self, producer: &ProducerName) -> Option<LimitUsage> {
        let (chain, key) = (self.node, producer.to_key());
        let is_new = || {
            self.own_chain().get_acked_number(key) == 0
                && !(key.is_named() && self.get_delivered_number(chain, key) > 0)
        };
        let (count, limit) = (
            self.own_chain().estimate_producer_count() as u64,
            self.own_chain().max_stored_producers.unwrap_or(u64::MAX),
        );
        let stored =
            LimitUsage { chain, kind: LimitKind::StoredProducers, count, limit, holder: None };
        (self.list_limit_usage(chain, 100).chain((count >= limit).then_some(stored)))
            .find(|usage| usage.kind == LimitKind::NeededDigests || is_new())
    }

    /// D4. A named producer that continues from a sibling is not new: its predecessor must exist (D5).
    pub(crate) fn has_new_producer(&self, sender: NodeId, runs: &[ProducerRun]) -> bool {
        runs.iter().any(|run| {
            !(run.producer.is_named() && run.first_number > 1)
                && self.get_chain(sender).get_acked_number(run.producer) == 0
        })
    }

    pub(crate) fn set_max_stored_producers(&mut self, max_count: Option<u64>) {
        self.chains[self.node.index()].max_stored_producers = max_count;
    }

    /// By chain, the delivered producers.
    pub(crate) fn list_producer_counts(&self) -> Vec<u64> {
        self.chains.iter().map(|chain| chain.producers.producer_count() as u64).collect()
    }

    /// The limits of which `sender` uses at least `min_percent`.
    pub(crate) fn list_limit_usage(
        &self,
        sender: NodeId,
        min_percent: u64,
    ) -> impl Iterator<Item = LimitUsage> {
        let chain = self.get_chain(sender);
        let sequence = chain.stored_header().map_or(Sequence(0), |header| header.last_sequence());
        let max_digests = self.committee.limits().max_needed_digests;
        let max_producers = self.committee.max_chain_producers() as u64;
        [
            (LimitKind::NeededDigests, self.count_digests(sender, sequence), max_digests),
            (LimitKind::Producers, chain.estimate_producer_count() as u64, max_producers),
        ]
        .into_iter()
        .filter(move |(_, count, limit)| count * 100 >= limit * min_percent)
        .map(move |(kind, count, limit)| LimitUsage {
            chain: sender,
            kind,
            count,
            limit,
            holder: self.find_holder(sender, kind),
        })
    }

    /// D4: the nodes that keep digests needed although their batches are within `position`.
    pub(crate) fn list_digest_holders(&self, position: &Position) -> BTreeSet<NodeId> {
        let is_held = |&(chain, height): &(NodeId, Height)| {
            let last_height = self.get_chain(chain).last_message_height;
            // G5: a skip has only assumed a message there.
            let is_assumed = (self.get_chain(chain).delivered_header())
                .is_some_and(|it| it.height == last_height && it.message_count == 0);
            !is_assumed && self.get_horizon(chain).height < height.min(last_height)
        };
        let chains = position.entries().filter(is_held);
        chains.filter_map(|(chain, _)| self.find_holder(chain, LimitKind::NeededDigests)).collect()
    }

    /// D4: whether the firm's digests or expired producers stay until this node sends a batch.
    pub(crate) fn is_holding_firm_state(&self) -> bool {
        let own_header = self.own_chain().stored_header();
        let is_concurrent = |sibling: NodeId| {
            self.get_chain(sibling).last_message_height
                > own_header.map_or(Height(0), |header| header.dependencies[sibling])
        };
        get_producer_expiry(own_header) < self.producer_expiry_unix_ms
            || self.committee.list_siblings(self.node).any(is_concurrent)
    }

    /// D1: the lowest expiry time that covers the firm's producers created before `unix_ms`. A
    /// clock that is far ahead thus costs the existing producers, and no future one.
    pub(crate) fn find_useful_expiry(&self, unix_ms: u64) -> Option<u64> {
        let chains = self.committee.get_firm_of(self.node).iter().map(|&node| self.get_chain(node));
        Some(chains.filter_map(|chain| chain.producers.find_creation_before(unix_ms)).max()? + 1)
    }

    /// Drops what the new delivered header of `sender` has made unnecessary.
    pub(super) fn apply_horizons(&mut self, sender: NodeId) {
        for &node in self.committee.get_firm_of(sender) {
            let horizon = self.get_horizon(node);
            self.chains[node.index()].producers.apply_horizon(horizon);
        }
    }

    /// D4: by chain, the height above which digests are needed.
    pub(crate) fn list_horizon_heights(&self) -> Position {
        self.committee.node_ids().map(|chain| self.get_horizon(chain).height).collect()
    }

    pub(super) fn get_horizon(&self, chain: NodeId) -> Horizon {
        Horizon::new(&self.committee, chain, |node| self.get_chain(node).delivered_header())
    }

    /// A firm with one node needs no digest.
    fn count_digests(&self, sender: NodeId, sequence: Sequence) -> u64 {
        let has_siblings = self.committee.get_firm_of(sender).len() > 1;
        if has_siblings {
            self.get_chain(sender).producers.count_needed_digests(sequence)
        } else {
            0
        }
    }

    /// The sibling whose delivered header is furthest behind that of `sender`.
    pub(crate) fn find_holder(&self, sender: NodeId, kind: LimitKind) -> Option<NodeId> {
        let get_progress = |&node: &NodeId| {
            let header = self.get_chain(node).delivered_header()?;
            Some(match kind {
                _ if header.is_closing() && node != sender => u64::MAX,
                LimitKind::Producers => header.producer_expiry_unix_ms,
                _ if node == sender => header.height.0,
                _ => header.dependencies[sender].0,
            })
        };
        let slowest = self.committee.list_siblings(sender).min_by_key(get_progress);
        slowest.filter(|sibling| get_progress(sibling) < get_progress(&sender))
    }
}
