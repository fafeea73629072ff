//! Snapshots: what a node needs of the history up to a position to continue from there (G5).
//!
//! Each chain's part depends on its firm's heights alone, so the higher parts of two snapshots form
//! a snapshot again. A position need not be causally closed, other than for its transfers (O9).

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};

use crate::membership::committee::Committee;
use crate::state::legacy::copies::{CopySearch, Overlap};
use crate::state::legacy::{compute_copy_horizon, precedes_cut};
use crate::state::owners::{Creations, Owners, list_created_producers};
use crate::state::producers::Producers;
use crate::state::record::{Delivery, DuplicateRun, Record};
use crate::types::chain_vector::Position;
use crate::types::header::{Header, SignedHeader};
use crate::types::ids::{Height, LogIndex, MessageId, NodeId, Sequence};
use crate::types::outline::History;

/// The outlines above its horizon belong to a snapshot, but are stored apart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub headers: SnapshotHeaders,
    /// Indexed by chain.
    pub(crate) producers: Vec<Producers>,
    /// They are encoded apart, after what an earlier release has stored.
    #[serde(skip)]
    pub owners: Owners,
}

/// The last header of each chain that has one, indexed by chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotHeaders(pub(crate) Vec<Option<SignedHeader>>);

/// One chain moves to its part of a snapshot, without the batches in between.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Skip {
    /// Stands for the skipped batches in the log's index. It refers to no record.
    pub delivery: Delivery,
    pub(crate) header: SignedHeader,
    pub(crate) producers: Producers,
    /// O9: those of the snapshot, in its first skip.
    #[serde(skip)]
    pub(crate) owners: Option<Owners>,
}

impl Snapshot {
    /// The snapshot before the first batch.
    pub fn new(committee: &Committee) -> Self {
        let size = committee.size();
        Self {
            headers: SnapshotHeaders(vec![None; size]),
            producers: vec![Producers::default(); size],
            owners: Owners::new(committee),
        }
    }

    /// Moves each chain that is below `position` up to it, but not past a transfer or handover that
    /// depends on a batch beyond it. Only a liar's release gives such a position.
    pub fn advance_to<H: History>(
        &self,
        position: &Position,
        committee: &Committee,
        history: &H,
    ) -> Result<Self, H::Error> {
        let (start, headers) =
            (self.headers.get_position(), self.headers.advance_to(position, history)?);
        let (mut producers, mut owners) = (self.producers.clone(), self.owners.clone());
        producers.resize_with(committee.size(), Producers::default);
        let mut creations = Creations::new();
        history.visit_runs(&start, position, |chain, height, runs| {
            producers[chain.index()].insert_batch(runs);
            if !runs.is_empty() && committee.get_firm_of(chain).len() > 1 {
                creations.insert((chain, height), list_created_producers(runs).collect());
            }
            Ok(ControlFlow::Continue(()))
        })?;
        let reached = owners.replay_batches((&start, position), &creations, committee, history)?;
        if !position.is_within(&reached) {
            return self.advance_to(&reached, committee, history);
        }
        for end in headers.iter() {
            let start = self.headers.get_header(end.sender);
            let load_header = |height| history.load_signed_header(end.sender, height);
            owners.past_expiries.apply_range(start, end, committee, load_header)?;
        }
        Ok(Self { headers, producers, owners }.remove_expired(committee))
    }

    /// Takes each chain's part from the snapshot in which it is higher.
    pub fn merge(mut self, other: &Self, committee: &Committee) -> Self {
        let heights = self.headers.get_position();
        self.add_chains(committee);
        for (chain, _) in other.headers.get_position().entries().filter(|it| heights[it.0] < it.1) {
            let index = chain.index();
            self.headers.0[index].clone_from(&other.headers.0[index]);
            self.producers[index].clone_from(&other.producers[index]);
        }
        self.owners.merge(&heights, &other.owners);
        self.remove_expired(committee)
    }

    /// The deliveries that move a node from `delivered` to this snapshot. Its `history` has the
    /// outlines above `horizon`, and those of this snapshot.
    pub fn plan_skips<H: History>(
        &self,
        horizon: &Position,
        delivered: &Position,
        committee: &Committee,
        history: &H,
    ) -> Result<Vec<Delivery>, H::Error> {
        let headers = self.headers.iter();
        let get_last_id = |header: &SignedHeader| MessageId {
            sender: header.sender,
            sequence: header.last_sequence(),
        };
        let cursor: Vec<_> = headers.clone().map(get_last_id).collect();
        let plan_skip = |header: &SignedHeader| {
            Ok(Delivery {
                first_sequence: Sequence(header.last_sequence().0 + 1),
                message_count: 0,
                duplicates: self.find_skipped_copies(
                    header.sender,
                    horizon,
                    delivered,
                    committee,
                    history,
                )?,
                snapshot_cursor: Some(cursor.clone()),
                ..Delivery::new(header, LogIndex(0), LogIndex(0))
            })
        };
        headers.filter(|it| it.height > delivered[it.sender]).map(plan_skip).collect()
    }

    /// The records that move a node from `delivered` to this snapshot, if `skips` plans all of them.
    pub fn create_skip_records(
        &self,
        skips: &[Delivery],
        delivered: &Position,
    ) -> Option<Vec<Record>> {
        let mut owners = Some(&self.owners);
        let create_record = |header: &SignedHeader| {
            let delivery =
                skips.iter().find(|it| (it.chain, it.height) == (header.sender, header.height))?;
            let producers = self.producers[header.sender.index()].clone();
            Some(Record::Skip(Box::new(Skip {
                delivery: delivery.clone(),
                header: header.clone(),
                producers,
                owners: owners.take().cloned(),
            })))
        };
        let headers = self.headers.iter();
        headers.filter(|it| it.height > delivered[it.sender]).map(create_record).collect()
    }

    /// D3: links the skipped messages of `chain` to their copies that the node has already
    /// delivered beyond this snapshot. Every cursor that it serves will cover the skipped ones.
    fn find_skipped_copies<H: History>(
        &self,
        chain: NodeId,
        horizon: &Position,
        delivered: &Position,
        committee: &Committee,
        history: &H,
    ) -> Result<Vec<DuplicateRun>, H::Error> {
        let position = self.headers.get_position();
        let first_skipped = delivered.union(&self.headers.get_horizon(committee));
        let first_kept = position.union(horizon);
        let mut duplicates = Vec::new();
        let may_have_copies = first_skipped[chain] < position[chain];
        for sender in committee.list_siblings(chain).filter(|_| may_have_copies) {
            history.visit_chain(sender, &first_kept, delivered, |height, runs| {
                let get_number = |it| self.producers[chain.index()].get_highest_number(it);
                let overlaps = Vec::from_iter(Overlap::find_all(runs, chain, get_number));
                if !overlaps.is_empty() {
                    let search = CopySearch {
                        batch: LogIndex(0),
                        outline: history.load_outline(sender, height)?,
                        overlaps,
                        after: first_skipped.clone(),
                        until: position.clone(),
                    };
                    let reverse_link = |run: DuplicateRun| DuplicateRun {
                        first_sequence: run.original.sequence,
                        original: MessageId { sender, sequence: run.first_sequence },
                        count: run.count,
                    };
                    duplicates.extend(
                        search.find_copies(history)?.duplicates.into_iter().map(reverse_link),
                    );
                }
                Ok(ControlFlow::Continue(()))
            })?;
        }
        Ok(duplicates)
    }

    /// M1: the chains that later epochs have added are empty.
    pub(crate) fn add_chains(&mut self, committee: &Committee) {
        self.headers.0.resize(committee.size(), None);
        self.producers.resize_with(committee.size(), Producers::default);
    }

    /// The same for every node, whatever epochs it knows.
    pub(crate) fn encode_producers(mut self, committee: &Committee) -> Vec<u8> {
        let used_count = self.headers.iter().last().map_or(0, |header| header.sender.index() + 1);
        self.producers.truncate(used_count.max(committee.genesis().size()));
        crate::wire::codec::encode(&(self.producers, self.owners))
    }

    fn remove_expired(mut self, committee: &Committee) -> Self {
        self.add_chains(committee);
        for chain in committee.node_ids() {
            let firm = committee.get_firm_of(chain);
            let get_header = |it| self.headers.get_header(it);
            let expiry_unix_ms =
                self.owners.past_expiries.compute_firm_expiry((chain, committee), get_header);
            self.producers[chain.index()].remove_expired(expiry_unix_ms);
            self.owners
                .get_table_mut(firm)
                .into_iter()
                .for_each(|it| it.remove_expired(expiry_unix_ms));
        }
        self
    }
}

impl SnapshotHeaders {
    pub fn get_height(&self, chain: NodeId) -> Height {
        self.get_header(chain).map_or(Height(0), |header| header.height)
    }

    fn get_header(&self, chain: NodeId) -> Option<&Header> {
        self.0.get(chain.index())?.as_deref()
    }

    pub fn get_position(&self) -> Position {
        (0..self.0.len() as u16).map(|chain| self.get_height(NodeId(chain))).collect()
    }

    /// The heights above which outlines are needed.
    pub fn get_horizon(&self, committee: &Committee) -> Position {
        let get_header = |node| self.get_header(node);
        committee.node_ids().map(|it| compute_copy_horizon(committee, it, get_header)).collect()
    }

    /// U2: whether the firm of `node` has siblings, and a legacy message can follow one of its headers.
    pub fn is_cut_missing_in_firm(&self, node: NodeId, committee: &Committee) -> bool {
        let chains = committee.get_firm_of(node);
        chains.len() > 1
            && chains.iter().any(|&it| precedes_cut(it, self.get_header(it), committee))
    }

    /// Moves each chain that is below `position` up to it.
    pub fn advance_to<H: History>(
        &self,
        position: &Position,
        history: &H,
    ) -> Result<Self, H::Error> {
        let mut headers = self.clone();
        headers.0.resize(self.0.len().max(position.chain_count()), None);
        for (chain, height) in position.entries() {
            if height > self.get_height(chain) {
                headers.0[chain.index()] = Some(history.load_signed_header(chain, height)?);
            }
        }
        Ok(headers)
    }

    pub fn iter(&self) -> impl Iterator<Item = &SignedHeader> + Clone {
        self.0.iter().flatten()
    }
}
