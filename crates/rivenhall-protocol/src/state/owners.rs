//! O9: the owners of all firms' tokens at one position. A firm with one node needs none.
//!
//! Concurrent batches commute, so the owners are a function of the position, which nodes attest (G5).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::owner_table::OwnerTable;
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
    /// By the first node of each firm with siblings.
    tables: BTreeMap<NodeId, OwnerTable>,
}

impl Owners {
    /// The owners before the first batch. Legacy batches (U1) do not change them.
    pub fn new(committee: &Committee) -> Self {
        let firms = list_firms_with_siblings(committee);
        Self { tables: firms.map(|firm| (firm[0], OwnerTable::new(firm))).collect() }
    }

    pub(crate) fn is_well_formed(&self, committee: &Committee) -> bool {
        list_firms_with_siblings(committee)
            .all(|firm| self.get_table(firm).is_some_and(|table| table.is_well_formed(firm)))
    }

    pub(crate) fn get_table(&self, firm: &[NodeId]) -> Option<&OwnerTable> {
        self.tables.get(&firm[0])
    }

    pub(crate) fn get_table_mut(&mut self, firm: &[NodeId]) -> Option<&mut OwnerTable> {
        self.tables.get_mut(&firm[0])
    }

    /// O1: applies a batch of `chain` with messages.
    pub(crate) fn create_producers(
        &mut self,
        firm: &[NodeId],
        chain: NodeId,
        producers: impl IntoIterator<Item = ProducerKey>,
    ) {
        if let Some(table) = self.get_table_mut(firm) {
            producers.into_iter().for_each(|producer| table.create_producer(producer, chain));
        }
    }

    /// O3, O5: applies a batch without messages, after its dependencies within `firm`.
    pub(crate) fn move_tokens(
        &mut self,
        firm: &[NodeId],
        header: &Header,
        transfers: &TokenTransfers,
    ) {
        let source = (header.sender, header.height);
        if let Some(table) = self.get_table_mut(firm) {
            for (&token, &recipient) in transfers {
                match token {
                    Token::All => table.hand_over(source, &header.dependencies, recipient, firm),
                    _ => table.transfer_token(token, source, recipient),
                }
            }
            if header.is_handover() {
                table.hand_over(source, &header.dependencies, header.signer(), firm);
            }
        }
    }

    /// Adds the effects of the batches that `other` reflects. These owners reflect `position`.
    pub(crate) fn merge(&mut self, position: &Position, other: &Self) {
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
                if committee.has_legacy_history() {
                    reached[chain] = skip_legacy_batches(chain, start[chain], end[chain], history)?;
                }
            }
            let mut has_moved = true;
            while std::mem::take(&mut has_moved) {
                for &chain in firm {
                    while reached[chain] < end[chain]
                        && self.replay_next(firm, chain, &reached, creations, history)?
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
        firm: &[NodeId],
        chain: NodeId,
        reached: &Position,
        creations: &Creations,
        history: &H,
    ) -> Result<bool, H::Error> {
        let height = reached[chain].next();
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
        self.move_tokens(firm, &header, &transfers.transpose()?.unwrap_or_default());
        Ok(true)
    }
}

/// U1: the last legacy batch of `chain` above `start` and up to `end`, or else `start`.
fn skip_legacy_batches<H: History>(
    chain: NodeId,
    mut start: Height,
    mut end: Height,
    history: &H,
) -> Result<Height, H::Error> {
    // The first read decides for a chain that is past its cut. The others bisect.
    let mut height = start.next();
    while start < end {
        if history.load_signed_header(chain, height)?.is_legacy() {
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
