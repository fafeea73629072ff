//! D4: the limits on the producers that a chain creates, and the expiry of unnamed ones (O9).

use super::DurableState;
use super::owners::list_created_producers;
use crate::membership::committee::Committee;
use crate::types::header::get_producer_expiry;
use crate::types::ids::{Height, NodeId};
use crate::types::names::{ProducerKey, ProducerName};
use crate::types::warning::{LimitKind, LimitUsage};

impl DurableState {
    /// D4: whether the chain is below its limits before the batch, the child of its acked tip, which
    /// has its tokens. Deliveries raise no count, so what passes at one node passes at all in the end.
    pub(super) fn check_limits(&mut self, sender: NodeId, height: Height) -> bool {
        let (chain, batch) = (self.get_chain(sender), self.get_pending(sender, height));
        let committee = self.get_committee(batch.header.epoch);
        let quota = committee.get_name_quota(sender);
        let max_count =
            committee.max_chain_producers() + self.count_exempt_names(sender, committee);
        if chain.estimate_producer_count() < max_count
            && quota.is_none_or(|quota| self.estimate_name_count(sender) < quota)
        {
            return true;
        }
        let creates = |has_quota: bool| {
            let mut producers = list_created_producers(&batch.summary.runs);
            producers.any(|it| has_quota == (it.is_named() && quota.is_some()))
        };
        let expiry_unix_ms = Some(self.get_firm_expiry(sender));
        let is_within_limit = batch.validation_cache.rejected_expiry_unix_ms != expiry_unix_ms
            && (!creates(true) || Some(self.count_names(sender)) < quota)
            && (!creates(false) || chain.count_producers() < max_count);
        if !is_within_limit {
            self.get_pending_mut(sender, height).validation_cache.rejected_expiry_unix_ms =
                expiry_unix_ms;
        }
        is_within_limit
    }

    /// D4: the limit that keeps message `number` of `producer` out of this node's chain.
    pub(crate) fn find_reached_limit(
        &self,
        producer: &ProducerName,
        number: u64,
    ) -> Option<LimitUsage> {
        if number > 1 {
            return None;
        }
        if producer.is_named() && self.committee.get_name_quota(self.node).is_some() {
            return self.find_quota_usage(self.node, 100);
        }
        let max_stored = self.own_chain().max_stored_producers;
        let stored = || self.create_usage(self.node, LimitKind::StoredProducers, max_stored?, 100);
        self.find_limit_usage(self.node, 100).or_else(stored)
    }

    pub(crate) fn set_max_stored_producers(&mut self, max_count: Option<u64>) {
        self.chains[self.node.index()].max_stored_producers = max_count;
    }

    /// By chain, the delivered producers that no quota covers.
    pub(crate) fn list_producer_counts(&self) -> Vec<u64> {
        let count_producers = |chain| {
            self.get_chain(chain).producers.producer_count()
                - self.count_exempt_names(chain, &self.committee)
        };
        self.committee.node_ids().map(|chain| count_producers(chain) as u64).collect()
    }

    /// The use of `max_producers` by `sender`, if that is at least `min_percent`.
    pub(crate) fn find_limit_usage(&self, sender: NodeId, min_percent: u64) -> Option<LimitUsage> {
        let limit = self.committee.max_chain_producers() as u64;
        let usage = self.create_usage(sender, LimitKind::Producers, limit, min_percent)?;
        Some(LimitUsage { holder: self.find_holder(sender), ..usage })
    }

    /// The use of `name_quotas` by the firm of `chain`, if that is at least `min_percent`.
    pub(crate) fn find_quota_usage(&self, chain: NodeId, min_percent: u64) -> Option<LimitUsage> {
        let limit = self.committee.get_name_quota(chain)?;
        let is_reached = |count: &u64| count * 100 >= limit * min_percent;
        Some(self.estimate_name_count(chain)).filter(is_reached)?;
        let count = Some(self.count_names(chain)).filter(is_reached)?;
        let (kind, is_permanent) = (LimitKind::Names, true);
        Some(LimitUsage { chain, kind, count, limit, holder: None, is_permanent })
    }

    fn create_usage(
        &self,
        chain: NodeId,
        kind: LimitKind,
        limit: u64,
        min_percent: u64,
    ) -> Option<LimitUsage> {
        let exempt_count = self.count_exempt_names(chain, &self.committee);
        let count = (self.get_chain(chain).estimate_producer_count() - exempt_count) as u64;
        let name_count = self.get_chain(chain).producers.name_count() - exempt_count;
        let is_permanent = name_count as u64 >= limit;
        (count * 100 >= limit * min_percent).then_some(LimitUsage {
            chain,
            kind,
            count,
            limit,
            holder: None,
            is_permanent,
        })
    }

    /// The delivered producers of `chain` that count against a quota instead of its share.
    fn count_exempt_names(&self, chain: NodeId, committee: &Committee) -> usize {
        committee.get_name_quota(chain).map_or(0, |_| self.get_chain(chain).producers.name_count())
    }

    /// The names that the firm has created in delivered batches, or in the acked ones of `chain`.
    fn count_names(&self, chain: NodeId) -> u64 {
        let is_new =
            |key: &ProducerKey| key.is_named() && self.get_delivered_number(chain, *key) == 0;
        let acked_count = self.get_chain(chain).iter_acked_producers().filter(is_new).count();
        self.count_delivered_names(chain) + acked_count as u64
    }

    /// At least [`Self::count_names`], in constant time.
    fn estimate_name_count(&self, chain: NodeId) -> u64 {
        self.count_delivered_names(chain)
            + self.get_chain(chain).iter_acked_producers().len() as u64
    }

    fn count_delivered_names(&self, chain: NodeId) -> u64 {
        match self.owners.get_table(self.committee.get_firm_of(chain)) {
            Some(table) => table.name_count(),
            None => self.get_chain(chain).producers.name_count() as u64,
        }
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
        if firm.contains(&self.node) && !self.committee.genesis().contains(self.node) {
            self.producer_expiry_unix_ms = expiry_unix_ms.max(self.producer_expiry_unix_ms);
        }
        if let Some(table) = self.owners.get_table_mut(firm) {
            table.remove_expired(expiry_unix_ms);
        }
    }

    pub(super) fn get_firm_expiry(&self, chain: NodeId) -> u64 {
        let get_header = |node| self.get_chain(node).delivered_header();
        self.owners.past_expiries.compute_firm_expiry((chain, &self.committee), get_header)
    }

    /// The sibling whose delivered expiry time is furthest behind that of `sender`.
    fn find_holder(&self, sender: NodeId) -> Option<NodeId> {
        let get_expiry =
            |&node: &NodeId| get_producer_expiry(self.get_chain(node).delivered_header());
        let slowest = self
            .committee
            .list_siblings(sender)
            .filter(|&it| {
                self.get_chain(it).delivered_header().is_some()
                    || self.committee.genesis().contains(it)
            })
            .filter(|&it| !self.has_reached_seal(it))
            .min_by_key(get_expiry);
        slowest.filter(|sibling| get_expiry(sibling) < get_expiry(&sender))
    }
}
