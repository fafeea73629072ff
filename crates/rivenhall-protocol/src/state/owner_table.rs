//! O9: which chain of one firm owns each token, and which batch has assigned it.
//!
//! A handover moves all tokens of a chain, and a liar can sign two a second. So the tokens with one
//! assignment form a set of a union-find structure, and a handover changes only roots.

use std::collections::BTreeMap;

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::paged_map::PagedMap;
use crate::types::chain_vector::Position;
use crate::types::ids::{Height, NodeId};
use crate::types::names::ProducerKey;
use crate::types::token::Token;

/// The table is rebuilt once it has this many more sets than twice its tokens.
const MAX_SPARE_SET_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub(crate) owner: NodeId,
    /// The chain and height of the transfer or handover. `None` for a token's first owner.
    source: Option<(NodeId, Height)>,
}

impl Assignment {
    pub(super) fn new_initial(owner: NodeId) -> Self {
        Self { owner, source: None }
    }

    /// Whether `position` includes the batch that has made this assignment.
    pub(crate) fn is_within(self, position: &Position) -> bool {
        self.source.is_none_or(|(chain, height)| height <= position[chain])
    }
}

type SetId = u32;

#[derive(Clone, Copy, Debug)]
enum Link {
    Root { assignment: Assignment, rank: u8 },
    Parent(SetId),
}

/// Its encoding and its equality depend only on each token's assignment, and on `name_count`.
#[derive(Clone, Debug, Default)]
pub(crate) struct OwnerTable {
    set_ids: PagedMap<Token, SetId>,
    /// Indexed by set.
    links: Vec<Link>,
    roots: BTreeMap<Assignment, SetId>,
    /// D4: the named producers that the firm has created since its cuts (U2).
    name_count: u64,
}

impl OwnerTable {
    /// O1: each node of `firm` owns its own namespace, and the first one everything else.
    pub(crate) fn new(firm: &[NodeId]) -> Self {
        let shared = [Token::LegacyProducers, Token::FirmNamespace].map(|it| (it, firm[0]));
        let namespaces = firm.iter().map(|&node| (Token::NodeNamespace(node), node));
        namespaces.chain(shared).map(|(it, owner)| (it, Assignment::new_initial(owner))).collect()
    }

    pub(crate) fn get_assignment(&self, token: Token) -> Option<Assignment> {
        Some(self.resolve_set(self.set_ids.get(token)?))
    }

    fn iter(&self) -> impl Iterator<Item = (Token, Assignment)> {
        self.set_ids.iter().map(|&(token, id)| (token, self.resolve_set(id)))
    }

    pub(crate) fn is_well_formed(&self, firm: &[NodeId]) -> bool {
        self.roots.keys().all(|assignment| firm.contains(&assignment.owner))
    }

    pub(crate) fn name_count(&self) -> u64 {
        self.name_count
    }

    /// O1
    pub(crate) fn create_producer(&mut self, producer: ProducerKey, owner: NodeId) {
        self.name_count += u64::from(producer.is_named());
        self.assign_token(Token::Producer(producer), Assignment::new_initial(owner));
    }

    pub(super) fn assign_token(&mut self, token: Token, assignment: Assignment) {
        let id = *self.roots.entry(assignment).or_insert_with(|| {
            self.links.push(Link::Root { assignment, rank: 0 });
            self.links.len() as SetId - 1
        });
        *self.set_ids.get_or_insert_default(token) = id;
        self.drop_unused_sets();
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

    /// O3, O5: gives `recipient` the tokens that are assigned to `owner` within `dependencies`. A token
    /// whose transfer is concurrent with the handover stays with that chain.
    pub(crate) fn hand_over(
        &mut self,
        owner: NodeId,
        source: (NodeId, Height),
        dependencies: &Position,
        recipient: NodeId,
        firm: &[NodeId],
    ) {
        let create_key = |source_batch| Assignment { owner, source: source_batch };
        let ranges = firm.iter().map(|&chain| {
            create_key(Some((chain, Height(0))))..=create_key(Some((chain, dependencies[chain])))
        });
        let assignment = Assignment { owner: recipient, source: Some(source) };
        // O10: one handover can take the tokens of several owners.
        let mut root = self.roots.get(&assignment).copied();
        for range in ranges.chain([create_key(None)..=create_key(None)]) {
            for (_, id) in Vec::from_iter(self.roots.extract_if(range, |_, _| true)) {
                root = Some(self.unite_sets(root.unwrap_or(id), id, assignment));
            }
        }
        self.roots.extend(root.map(|id| (assignment, id)));
    }

    /// Adds the effects of the batches that `other` reflects. This table reflects `position`.
    ///
    /// A token's assignments are causally ordered, so one that `position` lacks is the later one.
    /// So are the creations of names, which all need the firm's namespace.
    pub(crate) fn merge(&mut self, position: &Position, other: &Self) {
        self.name_count = self.name_count.max(other.name_count);
        for (token, assignment) in other.iter() {
            if !assignment.is_within(position) || self.set_ids.get(token).is_none() {
                self.assign_token(token, assignment);
            }
        }
    }

    pub(crate) fn remove_expired(&mut self, expiry_unix_ms: u64) {
        self.set_ids.remove_keys_before(Token::Producer(ProducerKey::new_lowest(expiry_unix_ms)));
        self.drop_unused_sets();
    }

    fn resolve_set(&self, mut id: SetId) -> Assignment {
        loop {
            match self.links[id as usize] {
                Link::Root { assignment, .. } => return assignment,
                Link::Parent(parent) => id = parent,
            }
        }
    }

    /// Both sets are roots, and may be the same. Returns the root of their union.
    fn unite_sets(&mut self, first: SetId, second: SetId, assignment: Assignment) -> SetId {
        let mut sets = [first, second].map(|id| match self.links[id as usize] {
            Link::Root { rank, .. } => (rank, id),
            Link::Parent(_) => unreachable!("set {id} is a root"),
        });
        sets.sort_unstable();
        let [(child_rank, child), (rank, root)] = sets;
        self.links[child as usize] = Link::Parent(root);
        let rank = rank + u8::from(child != root && child_rank == rank);
        self.links[root as usize] = Link::Root { assignment, rank };
        root
    }

    fn drop_unused_sets(&mut self) {
        if self.links.len() > 2 * self.set_ids.len() + MAX_SPARE_SET_COUNT {
            *self = Self { name_count: self.name_count, ..self.iter().collect() };
        }
    }
}

impl FromIterator<(Token, Assignment)> for OwnerTable {
    fn from_iter<I: IntoIterator<Item = (Token, Assignment)>>(entries: I) -> Self {
        let mut table = Self::default();
        entries.into_iter().for_each(|(token, assignment)| table.assign_token(token, assignment));
        table
    }
}

impl PartialEq for OwnerTable {
    fn eq(&self, other: &Self) -> bool {
        self.name_count == other.name_count && self.iter().eq(other.iter())
    }
}

impl Eq for OwnerTable {}

/// Encodes the assignments of a table without collecting them.
struct Entries<'a>(&'a OwnerTable);

impl Serialize for Entries<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut entries = serializer.serialize_seq(Some(self.0.set_ids.len()))?;
        self.0.iter().try_for_each(|entry| entries.serialize_element(&entry))?;
        entries.end()
    }
}

impl Serialize for OwnerTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (Entries(self), self.name_count).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OwnerTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (entries, name_count) = <(Vec<(Token, Assignment)>, u64)>::deserialize(deserializer)?;
        Ok(Self { name_count, ..entries.into_iter().collect() })
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::wire::codec;

    #[test]
    fn o9_table_matches_a_map_that_a_handover_scans() {
        let (mut random, firm) = (StdRng::seed_from_u64(1), [0, 1, 2].map(NodeId));
        let mut table = OwnerTable::new(&firm);
        let mut expected = BTreeMap::from_iter(table.iter());
        for step in 1..3000 {
            let [chain, recipient] = firm.sample_array(&mut random).unwrap();
            let assignment = Assignment { owner: recipient, source: Some((chain, Height(step))) };
            if random.random_bool(0.2) {
                let dependencies: Position =
                    firm.iter().map(|_| Height(random.random_range(step / 2..step))).collect();
                table.hand_over(chain, (chain, Height(step)), &dependencies, recipient, &firm);
                let owned = expected.values_mut().filter(|it| it.owner == chain);
                owned.filter(|it| it.is_within(&dependencies)).for_each(|it| *it = assignment);
            } else {
                let token = Token::Producer(ProducerKey::new_lowest(random.random_range(0..50)));
                table.assign_token(token, assignment);
                expected.insert(token, assignment);
            }
            assert_eq!(BTreeMap::from_iter(table.iter()), expected);
            assert!(table.links.len() <= 2 * expected.len() + MAX_SPARE_SET_COUNT);
        }
        assert_eq!(codec::decode::<OwnerTable>(&codec::encode(&table)).unwrap(), table);
    }
}
