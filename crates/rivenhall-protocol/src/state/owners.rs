//! O9: the owners of all firms' tokens at one position. A firm with one node needs none.
//!
//! Concurrent batches commute, so the owners are a function of the position, which nodes attest (G5).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::firm_expiry::PastExpiries;
use super::owner_table::{Assignment, OwnerTable};
use crate::membership::committee::Committee;
use crate::types::chain_vector::Position;
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId};
use crate::types::names::ProducerKey;
use crate::types::outline::History;
use crate::types::summary::ProducerRun;
use crate::types::token::{Token, TokenTransfers};

/// By chain and height, the producers that each batch with messages creates.
pub(crate) type Creations = BTreeMap<(NodeId, Height), Vec<ProducerKey>>;

/// O1: the producers whose number 1 is in `runs`.
pub(crate) fn list_created_producers(runs: &[ProducerRun]) -> impl Iterator<Item = ProducerKey> {
    runs.iter().filter(|run| run.first_number == 1).map(|run| run.producer)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owners {
    /// By the first node of each firm with siblings. What a later epoch adds gets its entry when a batch
    /// first changes it, so that no node's latest epoch affects the encoding.
    tables: BTreeMap<NodeId, OwnerTable>,
    /// O10: decides which entries of `tables` have expired.
    pub(crate) past_expiries: PastExpiries,
}

impl Owners {
    /// The owners before the first batch. Legacy batches (U1) do not change them.
    pub fn new(committee: &Committee) -> Self {
        let firms = list_firms_with_siblings(committee.genesis());
        let tables = firms.map(|firm| (firm[0], OwnerTable::new(firm))).collect();
        Self { tables, past_expiries: PastExpiries::default() }
    }

    pub(crate) fn is_well_formed(&self, committee: &Committee) -> bool {
        list_firms_with_siblings(committee.genesis()).all(|firm| self.get_table(firm).is_some())
            && self.tables.iter().all(|(&node, table)| {
                committee.contains(node) && table.is_well_formed(committee.get_firm_of(node))
            })
    }

    /// `firm` has siblings.
    pub(crate) fn get_assignment(&self, firm: &[NodeId], token: Token) -> Option<Assignment> {
        let initial_owner = match token {
            Token::Producer(_) | Token::All => None,
            Token::NodeNamespace(node) => firm.contains(&node).then_some(node),
            Token::FirmNamespace | Token::LegacyProducers => Some(firm[0]),
        };
        let assignment = self.get_table(firm).and_then(|table| table.get_assignment(token));
        assignment.or(initial_owner.map(Assignment::new_initial))
    }

    fn open_table(&mut self, firm: &[NodeId]) -> &mut OwnerTable {
        self.tables.entry(firm[0]).or_insert_with(|| OwnerTable::new(&firm[..1]))
    }

    pub(crate) fn get_table(&self, firm: &[NodeId]) -> Option<&OwnerTable> {
        self.tables.get(&firm[0])
    }

    pub(crate) fn get_table_mut(&mut self, firm: &[NodeId]) -> Option<&mut OwnerTable> {
        self.tables.get_mut(&firm[0])
    }

    /// O1: applies a batch of `chain` with messages, for which [`has_tokens`] holds.
    pub(crate) fn create_producers(
        &mut self,
        firm: &[NodeId],
        chain: NodeId,
        producers: impl IntoIterator<Item = ProducerKey>,
    ) {
        for producer in producers {
            self.open_table(firm).create_producer(producer, chain);
        }
    }

    /// O3, O5: applies a batch without messages, after its dependencies within its firm. `committee` is that
    /// of its epoch.
    pub(crate) fn move_tokens(
        &mut self,
        committee: &Committee,
        header: &Header,
        transfers: &TokenTransfers,
    ) {
        let (firm, source) = (committee.get_firm_of(header.sender), (header.sender, header.height));
        let handover = header.is_handover().then(|| (Token::All, header.signer()));
        for (token, recipient) in transfers.iter().map(|(&token, &to)| (token, to)).chain(handover)
        {
            let table = self.open_table(firm);
            if token != Token::All {
                table.transfer_token(token, source, recipient);
                continue;
            }
            let is_owned = |&chain: &NodeId| {
                find_heir(chain, &header.dependencies, committee) == header.sender
            };
            for owner in firm.iter().copied().filter(is_owned) {
                let namespace = Token::NodeNamespace(owner);
                if table.get_assignment(namespace).is_none() {
                    table.assign_token(namespace, Assignment::new_initial(owner));
                }
                table.hand_over(owner, source, &header.dependencies, recipient, firm);
            }
        }
    }

    /// Adds the effects of the batches that `other` reflects. These owners reflect `position`.
    pub(crate) fn merge(&mut self, position: &Position, other: &Self) {
        self.past_expiries.merge(&other.past_expiries);
        for (&first_node, table) in &other.tables {
            self.tables.entry(first_node).or_default().merge(position, table);
        }
    }

    /// Applies the batches above `start` and up to `end`, in causal order. Returns the position
    /// that it has reached, which is lower if a transfer or handover depends on a batch beyond `end`.
    pub(crate) fn replay_batches<H: History>(
        &mut self,
        (start, end): (&Position, &Position),
        creations: &Creations,
        committee: &Committee,
        history: &H,
    ) -> Result<Position, H::Error> {
        let mut reached = start.union(end);
        for firm in list_firms_with_siblings(committee) {
            for &chain in firm {
                reached[chain] = start[chain];
                if committee.has_legacy_history() || !committee.genesis().contains(firm[1]) {
                    reached[chain] = skip_tokenless_batches(
                        chain,
                        start[chain],
                        end[chain],
                        committee,
                        history,
                    )?;
                }
            }
            let mut has_moved = true;
            while std::mem::take(&mut has_moved) {
                for &chain in firm {
                    while reached[chain] < end[chain]
                        && self.replay_next(committee, chain, &reached, creations, history)?
                    {
                        (reached[chain], has_moved) = (reached[chain].next(), true);
                    }
                }
            }
        }
        Ok(reached)
    }

    /// Applies the batch of `chain` that follows `reached`, unless it must wait for a sibling's.
    fn replay_next<H: History>(
        &mut self,
        committee: &Committee,
        chain: NodeId,
        reached: &Position,
        creations: &Creations,
        history: &H,
    ) -> Result<bool, H::Error> {
        let (firm, height) = (committee.get_firm_of(chain), reached[chain].next());
        if let Some(producers) = creations.get(&(chain, height)) {
            self.create_producers(firm, chain, producers.iter().copied());
            return Ok(true);
        }
        let header = history.load_signed_header(chain, height)?;
        if !header.is_control() && !header.is_handover() {
            return Ok(true);
        }
        if firm.iter().any(|&sibling| header.dependencies[sibling] > reached[sibling]) {
            return Ok(false);
        }
        let transfers = header.is_control().then(|| history.load_transfers(chain, height));
        self.move_tokens(
            committee.get_committee(header.epoch).unwrap_or(committee),
            &header,
            &transfers.transpose()?.unwrap_or_default(),
        );
        Ok(true)
    }
}

/// U1, M11: whether the batch of `header` changes owners. The producers of the batches before have no
/// entry, and belong to [`Token::LegacyProducers`].
pub(crate) fn has_tokens(header: &Header, committee: &Committee) -> bool {
    let committee = committee.get_committee(header.epoch).unwrap_or(committee);
    !header.is_legacy() && committee.get_firm_of(header.sender).len() > 1
}

/// O10: the chain that owns the tokens of `owner` for a batch with `dependencies` in the epoch of `committee`.
pub(crate) fn find_heir(
    mut owner: NodeId,
    dependencies: &Position,
    committee: &Committee,
) -> NodeId {
    while let Some(seal) =
        committee.get_seal(owner).filter(|seal| dependencies[owner] >= seal.end.height)
        && let Some(heir) = seal.heir
    {
        owner = heir;
    }
    owner
}

/// The last batch of `chain` without [`has_tokens`] above `start` and up to `end`, or else `start`.
fn skip_tokenless_batches<H: History>(
    chain: NodeId,
    mut start: Height,
    mut end: Height,
    committee: &Committee,
    history: &H,
) -> Result<Height, H::Error> {
    // The first read decides for a chain that is past its cut. The others bisect.
    let mut height = start.next();
    while start < end {
        if !has_tokens(&*history.load_signed_header(chain, height)?, committee) {
            start = height;
        } else {
            end = Height(height.0 - 1);
        }
        height = Height(start.0.midpoint(end.0 + 1));
    }
    Ok(start)
}

fn list_firms_with_siblings(committee: &Committee) -> impl Iterator<Item = &[NodeId]> {
    let firms = committee.node_ids().map(|node| (node, committee.get_firm_of(node)));
    firms.filter(|(node, firm)| firm.len() > 1 && firm[0] == *node).map(|(_, firm)| firm)
}
