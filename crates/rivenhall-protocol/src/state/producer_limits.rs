//! D4: the limits on the producers that a chain creates, and the expiry of unnamed ones (O9).

use super::DurableState;
use super::owners::list_created_producers;
use super::producers::get_firm_expiry;
use crate::types::header::get_producer_expiry;
use crate::types::ids::{Height, NodeId};
use crate::types::names::ProducerName;
use crate::types::warning::{LimitKind, LimitUsage};

impl DurableState {
    /// D4: whether the chain is below its limit before the batch, the child of its acked tip.
    /// Deliveries only lower the count, so what passes at one node passes at all in the end.
    pub(super) fn check_limits(&mut self, sender: NodeId, height: Height) -> bool {
        let (chain, batch) = (self.get_chain(sender), self.get_pending(sender, height));
        let max_count = self.get_committee(batch.header.epoch).max_chain_producers();
        if chain.estimate_producer_count() < max_count {
            return true;
        }
        let expiry_unix_ms = Some(self.get_firm_expiry(sender));
        let is_within_limit = batch.findings.rejected_expiry_unix_ms != expiry_unix_ms
            && (list_created_producers(&batch.summary.runs).next().is_none()
                || chain.count_producers() < max_count);
        if !is_within_limit {
            self.get_pending_mut(sender, height).findings.rejected_expiry_unix_ms = expiry_unix_ms;
        }
        is_within_limit
    }

    /// D4: the limit that keeps the next message of `producer` out of this node's chain.
    pub(crate) fn find_reached_limit(&self, producer: &ProducerName) -> Option<LimitUsage> {
        let (chain, count) = (self.node, self.own_chain().estimate_producer_count() as u64);
        let limit = self.own_chain().max_stored_producers.unwrap_or(u64::MAX);
        let stored =
            LimitUsage { chain, kind: LimitKind::StoredProducers, count, limit, holder: None };
        (self.find_limit_usage(chain, 100).or((count >= limit).then_some(stored)))
            .filter(|_| self.get_reached_number(chain, chain, producer.to_key()) == 0)
    }

    pub(crate) fn set_max_stored_producers(&mut self, max_count: Option<u64>) {
        self.chains[self.node.index()].max_stored_producers = max_count;
    }

    /// By chain, the delivered producers.
    pub(crate) fn list_producer_counts(&self) -> Vec<u64> {
        self.chains.iter().map(|chain| chain.producers.producer_count() as u64).collect()
    }

    /// The use of `max_producers` by `sender`, if that is at least `min_percent`.
    pub(crate) fn find_limit_usage(&self, sender: NodeId, min_percent: u64) -> Option<LimitUsage> {
        let count = self.get_chain(sender).estimate_producer_count() as u64;
        let limit = self.committee.max_chain_producers() as u64;
        (count * 100 >= limit * min_percent).then(|| LimitUsage {
            chain: sender,
            kind: LimitKind::Producers,
            count,
            limit,
            holder: self.find_holder(sender),
        })
    }

    /// O9: whether the firm's expired producers stay until this node sends a batch.
    pub(crate) fn is_expiry_unsent(&self) -> bool {
        get_producer_expiry(self.own_chain().stored_header()) < self.producer_expiry_unix_ms
    }

    /// D1: the lowest expiry time that covers the firm's producers created before `unix_ms`. A
    /// clock that is far ahead thus costs the existing producers, and no future one.
    pub(crate) fn find_useful_expiry(&self, unix_ms: u64) -> Option<u64> {
        let chains = self.committee.get_firm_of(self.node).iter().map(|&node| self.get_chain(node));
        Some(chains.filter_map(|chain| chain.producers.find_creation_before(unix_ms)).max()? + 1)
    }

    /// O9: forgets the producers that no chain can use after the new delivered header of `sender`.
    pub(super) fn remove_expired_producers(&mut self, sender: NodeId) {
        let (firm, expiry_unix_ms) =
            (self.committee.get_firm_of(sender), self.get_firm_expiry(sender));
        for node in firm {
            self.chains[node.index()].producers.remove_expired(expiry_unix_ms);
        }
        if let Some(table) = self.owners.get_table_mut(firm) {
            table.remove_expired(expiry_unix_ms);
        }
    }

    fn get_firm_expiry(&self, chain: NodeId) -> u64 {
        let firm = self.committee.get_firm_of(chain);
        get_firm_expiry(firm, |node| self.get_chain(node).delivered_header())
    }

    /// The sibling whose delivered expiry time is furthest behind that of `sender`.
    fn find_holder(&self, sender: NodeId) -> Option<NodeId> {
        let get_expiry =
            |&node: &NodeId| get_producer_expiry(self.get_chain(node).delivered_header());
        let slowest = self.committee.list_siblings(sender).min_by_key(get_expiry);
        slowest.filter(|sibling| get_expiry(sibling) < get_expiry(&sender))
    }
}
