//! O1, O2: a batch against the owners of its tokens and the numbers of its producers.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::DurableState;
use super::chain::PendingBatch;
use super::owner_table::Assignment;
use super::owners::{Owners, find_heir, has_tokens, list_created_producers};
use crate::membership::committee::Committee;
use crate::types::batch::VerifiedBatch;
use crate::types::chain_vector::Position;
use crate::types::ids::{Height, NodeId};
use crate::types::names::ProducerKey;
use crate::types::snapshot::Skip;
use crate::types::summary::ProducerRun;
use crate::types::token::{Token, TokenTransfers};

/// The transfers of the stored, undelivered batches. One above its chain's stored height is stale.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PendingTransfers {
    by_batch: BTreeMap<(NodeId, Height), TokenTransfers>,
    by_token: BTreeSet<(NodeId, Token, Height)>,
}

impl PendingTransfers {
    pub(super) fn insert_batch(&mut self, batch: &VerifiedBatch) {
        let (chain, height) = (batch.header().sender, batch.header().height);
        self.remove_batch(chain, height);
        if let Some(transfers) = batch.token_transfers() {
            self.by_token.extend(transfers.keys().map(|&token| (chain, token, height)));
            self.by_batch.insert((chain, height), transfers.clone());
        }
    }

    fn remove_batch(&mut self, chain: NodeId, height: Height) -> TokenTransfers {
        let transfers = self.by_batch.remove(&(chain, height)).unwrap_or_default();
        transfers.keys().for_each(|&token| _ = self.by_token.remove(&(chain, token, height)));
        transfers
    }

    /// Whether a batch of `chain` up to `max_height` transfers `token`.
    fn contains(&self, chain: NodeId, token: Token, max_height: Height) -> bool {
        [token, Token::All].into_iter().any(|token| {
            let range = (chain, token, Height(0))..=(chain, token, max_height);
            self.by_token.range(range).next().is_some()
        })
    }
}

impl DurableState {
    pub fn owners(&self) -> &Owners {
        &self.owners
    }

    /// The delivered assignment of `token` in the firm of `node`, which has siblings.
    fn find_assignment(&self, node: NodeId, token: Token) -> Option<Assignment> {
        let firm = Some(self.committee.get_firm_of(node)).filter(|firm| firm.len() > 1)?;
        self.owners.get_assignment(firm, token).or_else(|| {
            let is_legacy =
                matches!(token, Token::Producer(key) if self.get_delivered_number(node, key) > 0);
            self.owners.get_assignment(firm, Token::LegacyProducers).filter(|_| is_legacy)
        })
    }

    /// The chain of this node's firm that owns `token` at the delivered position. `None` without
    /// siblings, or if the token does not exist there.
    pub fn find_owner(&self, token: Token) -> Option<NodeId> {
        Some(find_heir(
            self.find_assignment(self.node, token)?.owner,
            self.delivered_position(),
            &self.committee,
        ))
    }

    /// O2: whether a child of the acked tip of `chain` with `dependencies` may use `token`. They must be
    /// delivered. A token leaves a chain only within it, so no concurrent delivery changes the result.
    pub(crate) fn owns_token(&self, chain: NodeId, token: Token, dependencies: &Position) -> bool {
        self.owns_token_in(&self.committee, chain, token, dependencies)
    }

    /// `committee` is that of the batch, so a later one changes no result.
    fn owns_token_in(
        &self,
        committee: &Committee,
        chain: NodeId,
        token: Token,
        dependencies: &Position,
    ) -> bool {
        if committee.get_firm_of(chain).len() == 1 {
            // M11: a sibling may join with that ID.
            return !matches!(token, Token::NodeNamespace(node) if node != chain);
        }
        let acked_height = self.get_chain(chain).acked_tip().height;
        self.find_missing_cut(chain).is_none()
            && !self.pending_transfers.contains(chain, token, acked_height)
            && match (self.find_assignment(chain, token), token) {
                (Some(it), _) => {
                    find_heir(it.owner, dependencies, committee) == chain
                        && it.is_within(dependencies)
                }
                // An undelivered ancestor may have created the producer.
                (None, Token::Producer(key)) => self.get_chain(chain).get_acked_number(key) > 0,
                (None, _) => false,
            }
    }

    /// O8: the producer's highest number in the firm of `node` that this node has delivered or acked.
    /// A forked or removed chain's batch counts only once delivered, which it may never be.
    pub(crate) fn get_used_number(&self, node: NodeId, producer: ProducerKey) -> u64 {
        let get_number = |&sender: &NodeId| match self.get_chain(sender) {
            chain if self.needs_closing(sender) => chain.get_delivered_number(producer),
            chain => chain.get_acked_number(producer),
        };
        self.committee.get_firm_of(node).iter().map(get_number).fold(0, u64::max)
    }

    /// O2: whether the chain owns every token of the batch, and uses no number again. The batch is the
    /// child of the acked tip, and its dependencies are delivered, so the result is final.
    pub(super) fn check_ownership(&mut self, sender: NodeId, height: Height) -> bool {
        let batch = self.get_pending(sender, height);
        let committee = self.get_committee(batch.header.epoch);
        // A transfer of all tokens may move none, as when it follows another.
        let is_owned = |token| {
            token == Token::All
                || self.owns_token_in(committee, sender, token, &batch.header.dependencies)
        };
        // O10: only an added chain can have a header that allows a forgotten producer.
        let is_added = !self.committee.genesis().contains(sender);
        let expiry_unix_ms = if is_added { self.get_firm_expiry(sender) } else { 0 };
        let is_allowed = |run: &ProducerRun| {
            is_owned(Token::from_message(run.producer, run.first_number))
                && run.first_number > self.get_reached_number(sender, sender, run.producer)
                && run.producer.created_unix_ms() >= expiry_unix_ms
        };
        let result = batch.validation_cache.has_tokens.unwrap_or_else(|| {
            let transfers = self.pending_transfers.by_batch.get(&(sender, height));
            batch.summary.runs.iter().filter(|run| run.previous_number == 0).all(is_allowed)
                && transfers.is_none_or(|it| it.keys().copied().all(is_owned))
        });
        // U2: no token has an owner yet.
        let is_final = self.find_missing_cut(sender).is_none();
        self.get_pending_mut(sender, height).validation_cache.has_tokens =
            is_final.then_some(result);
        result
    }

    /// O9: `batch` has just been delivered.
    pub(super) fn apply_ownership(&mut self, batch: &PendingBatch) {
        let (chain, height) = (batch.header.sender, batch.header.height);
        let committee = self.committee.get_committee(batch.header.epoch).expect("it is verified");
        let firm = committee.get_firm_of(chain);
        if !has_tokens(&batch.header, committee) {
            self.pending_transfers.remove_batch(chain, height);
            return;
        }
        if batch.header.message_count > 0 {
            let producers = list_created_producers(&batch.summary.runs);
            self.owners.create_producers(firm, chain, producers);
        } else {
            let transfers = self.pending_transfers.remove_batch(chain, height);
            self.owners.move_tokens(committee, &batch.header, &transfers);
        }
    }

    /// G5, O9: `skip` is about to be applied.
    pub(super) fn merge_owners(&mut self, skip: &Skip) {
        if let Some(owners) = &skip.owners {
            self.owners.merge(self.release.delivered_heights(), owners);
        }
        let (chain, pending) = (skip.header.sender, &mut self.pending_transfers);
        let skipped = (chain, Height(0))..=(chain, skip.header.height);
        while let Some((&(_, height), _)) = pending.by_batch.range(skipped.clone()).next() {
            pending.remove_batch(chain, height);
        }
    }
}
