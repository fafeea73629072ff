//! O1, O2: a batch against the owners of its tokens. A firm with one node needs none.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::DurableState;
use super::chain::PendingBatch;
use super::owner_table::OwnerTable;
use crate::membership::committee::Committee;
use crate::types::batch::VerifiedBatch;
use crate::types::chain_vector::Position;
use crate::types::ids::{Height, NodeId};
use crate::types::token::{Token, TokenChanges};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Ownership {
    /// By the first node of each firm with siblings.
    tables: BTreeMap<NodeId, OwnerTable>,
    /// The stored, undelivered control batches. An entry above a chain's stored height is stale.
    pending_changes: BTreeMap<(NodeId, Height), Arc<TokenChanges>>,
}

impl Ownership {
    pub(super) fn new(committee: &Committee) -> Self {
        let is_first =
            |&node: &NodeId| matches!(committee.get_firm_of(node), [it, _, ..] if *it == node);
        let tables = committee.node_ids().filter(is_first).map(|it| (it, OwnerTable::new(it)));
        Self { tables: tables.collect(), pending_changes: BTreeMap::new() }
    }

    pub(super) fn store_batch(&mut self, batch: &VerifiedBatch) {
        let key = (batch.header().sender, batch.header().height);
        match &batch.token_changes {
            Some(changes) => self.pending_changes.insert(key, Arc::clone(changes)),
            None => self.pending_changes.remove(&key),
        };
    }
}

impl DurableState {
    fn get_owner_table(&self, chain: NodeId) -> Option<&OwnerTable> {
        self.ownership.tables.get(&self.committee.get_firm_of(chain)[0])
    }

    /// The chain of this node's firm that owns `token` at the delivered position.
    pub(crate) fn find_owner(&self, token: Token) -> Option<NodeId> {
        Some(self.get_owner_table(self.node)?.get_assignment(token)?.owner)
    }

    /// O2: whether a child of the acked tip of `chain` with `dependencies` may use `token`. They must be
    /// delivered. A token leaves a chain only within it, so no concurrent delivery changes the result.
    pub(crate) fn owns_token(&self, chain: NodeId, token: Token, dependencies: &Position) -> bool {
        let Some(table) = self.get_owner_table(chain) else { return true };
        let ancestors = (chain, Height(0))..=(chain, self.get_chain(chain).acked_tip().height);
        let mut changes = self.ownership.pending_changes.range(ancestors);
        !changes.any(|(_, it)| it.transfers.contains_key(&token))
            && match (table.get_assignment(token), token) {
                (Some(assignment), _) => assignment.permits(chain, dependencies),
                (None, Token::Producer(key)) => self.get_chain(chain).get_acked_number(key) > 0,
                (None, Token::Namespace) => false,
            }
    }

    /// O2: whether the chain owns every token of the batch, which is the child of its acked tip.
    pub(super) fn check_tokens(&self, sender: NodeId, height: Height) -> bool {
        let Some(table) = self.get_owner_table(sender) else { return true };
        let batch = self.get_pending(sender, height);
        let is_owned = |token| self.owns_token(sender, token, &batch.header.dependencies);
        let mut first_runs = batch.summary.runs.iter().filter(|run| run.previous_number == 0);
        let changes = self.ownership.pending_changes.get(&(sender, height));
        first_runs.all(|run| {
            is_owned(Token::from_message(run.producer, run.first_number))
                && (run.first_number > 1
                    || table.get_assignment(Token::Producer(run.producer)).is_none())
        }) && changes.is_none_or(|it| it.transfers.keys().copied().all(is_owned))
    }

    /// O9: `batch` has just been delivered.
    pub(super) fn apply_ownership(&mut self, batch: &PendingBatch) {
        let (header, chain) = (&batch.header, batch.header.sender);
        let (firm, expiry_unix_ms) =
            (self.committee.get_firm_of(chain), self.get_horizon(chain).expiry_unix_ms);
        let changes = self.ownership.pending_changes.remove(&(chain, header.height));
        let Some(table) = self.ownership.tables.get_mut(&firm[0]) else { return };
        table.settle_sources(chain, &header.dependencies, firm);
        for run in batch.summary.runs.iter().filter(|run| run.first_number == 1) {
            table.create_producer(run.producer, chain);
        }
        for (&token, &recipient) in changes.iter().flat_map(|it| &it.transfers) {
            table.transfer_token(token, (chain, header.height), recipient);
        }
        if header.is_handover() {
            table.hand_over((chain, header.height), header.signer());
        }
        table.remove_expired(expiry_unix_ms);
    }
}
