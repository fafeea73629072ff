//! O9: which chain of one firm owns each token, and which batch has assigned it.
//!
//! A handover moves all tokens of a chain, and a liar can sign two a second. So tokens with one owner
//! and one source form a group, and a handover reassigns a group. Merging moves the smaller one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::types::chain_vector::Position;
use crate::types::ids::{Height, NodeId};
use crate::types::names::ProducerKey;
use crate::types::token::Token;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub(crate) owner: NodeId,
    /// The transfer or handover, until a delivered batch of `owner` depends on it.
    source: Option<(NodeId, Height)>,
}

impl Assignment {
    /// O2: whether `chain` is the owner in the causal past of a batch with `dependencies`.
    pub(crate) fn permits(self, chain: NodeId, dependencies: &Position) -> bool {
        self.owner == chain && self.source.is_none_or(|(it, height)| height <= dependencies[it])
    }
}

type GroupId = u64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OwnerTable {
    group_ids: BTreeMap<Token, GroupId>,
    groups: BTreeMap<GroupId, (Assignment, BTreeSet<Token>)>,
    by_assignment: BTreeMap<Assignment, GroupId>,
    next_group_id: GroupId,
}

impl OwnerTable {
    pub(crate) fn new(first_chain: NodeId) -> Self {
        let mut table = Self::default();
        table.assign_token(Token::Namespace, Assignment { owner: first_chain, source: None });
        table
    }

    pub(crate) fn get_assignment(&self, token: Token) -> Option<Assignment> {
        Some(self.groups[self.group_ids.get(&token)?].0)
    }

    /// `chain` has delivered a batch with `dependencies`. This precedes that batch's other effects.
    pub(crate) fn settle_sources(
        &mut self,
        chain: NodeId,
        dependencies: &Position,
        firm: &[NodeId],
    ) {
        for &sibling in firm {
            let create_key = |height| Assignment { owner: chain, source: Some((sibling, height)) };
            let range = create_key(Height(0))..=create_key(dependencies[sibling]);
            while let Some((&assignment, _)) = self.by_assignment.range(range.clone()).next() {
                self.reassign_group(assignment, Assignment { owner: chain, source: None });
            }
        }
    }

    /// O1
    pub(crate) fn create_producer(&mut self, producer: ProducerKey, chain: NodeId) {
        self.assign_token(Token::Producer(producer), Assignment { owner: chain, source: None });
    }

    /// O3
    pub(crate) fn transfer_token(
        &mut self,
        token: Token,
        source: (NodeId, Height),
        recipient: NodeId,
    ) {
        self.assign_token(token, Assignment { owner: recipient, source: Some(source) });
    }

    /// O5: a token whose source is concurrent with the handover stays with its chain.
    pub(crate) fn hand_over(&mut self, source: (NodeId, Height), signer: NodeId) {
        let settled = Assignment { owner: source.0, source: None };
        self.reassign_group(settled, Assignment { owner: signer, source: Some(source) });
    }

    pub(crate) fn remove_expired(&mut self, expiry_unix_ms: u64) {
        let create_key = |unix_ms| Token::Producer(ProducerKey::new_lowest(unix_ms));
        while let Some((&token, _)) =
            self.group_ids.range(create_key(0)..create_key(expiry_unix_ms)).next()
        {
            self.remove_token(token);
        }
    }

    fn assign_token(&mut self, token: Token, assignment: Assignment) {
        self.remove_token(token);
        let id = *self.by_assignment.entry(assignment).or_insert_with(|| {
            self.next_group_id += 1;
            self.next_group_id
        });
        self.groups.entry(id).or_insert((assignment, BTreeSet::new())).1.insert(token);
        self.group_ids.insert(token, id);
    }

    fn remove_token(&mut self, token: Token) {
        let Some(id) = self.group_ids.remove(&token) else { return };
        let (assignment, tokens) = self.groups.get_mut(&id).expect("a token's group exists");
        tokens.remove(&token);
        if tokens.is_empty() {
            self.by_assignment.remove(assignment);
            self.groups.remove(&id);
        }
    }

    fn reassign_group(&mut self, old: Assignment, new: Assignment) {
        let Some(mut kept_id) = self.by_assignment.remove(&old) else { return };
        let mut moved = BTreeSet::new();
        if let Some(mut moved_id) = self.by_assignment.get(&new).copied() {
            if self.groups[&kept_id].1.len() < self.groups[&moved_id].1.len() {
                std::mem::swap(&mut kept_id, &mut moved_id);
            }
            (_, moved) = self.groups.remove(&moved_id).expect("an indexed group exists");
        }
        self.by_assignment.insert(new, kept_id);
        self.group_ids.extend(moved.iter().map(|&token| (token, kept_id)));
        let (assignment, tokens) = self.groups.get_mut(&kept_id).expect("an indexed group exists");
        *assignment = new;
        tokens.extend(moved);
    }
}
