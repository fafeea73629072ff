//! Outlines: what D2, D3 and G5 need of a delivered batch, and what outlives its payload.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::state::record::Delivery;
use crate::types::batch::VerifiedBatch;
use crate::types::chain_vector::Position;
use crate::types::header::SignedHeader;
use crate::types::ids::{Height, NodeId, Sequence};
use crate::types::summary::ProducerRun;
use crate::types::token::TokenTransfers;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    pub chain: NodeId,
    pub height: Height,
    pub runs: Vec<ProducerRun>,
    pub(crate) fingerprints: Arc<[Digest]>,
    /// What a node that has the batch in its log must read to build this outline.
    pub(crate) body_bytes: u32,
}

impl Outline {
    /// An outline without fingerprints, which a firm with one node does not need.
    pub fn new(delivery: &Delivery) -> Self {
        let (chain, height, runs) = (delivery.chain, delivery.height, delivery.producers.clone());
        Self { chain, height, runs, fingerprints: Arc::default(), body_bytes: 0 }
    }

    /// Its runs name their predecessors only within `batch`.
    pub fn from_batch(batch: &VerifiedBatch) -> Self {
        let (header, runs) = (batch.header(), batch.summary.runs.clone());
        let (fingerprints, body_bytes) = (Arc::clone(&batch.fingerprints), header.body_bytes);
        Self { chain: header.sender, height: header.height, runs, fingerprints, body_bytes }
    }

    pub fn with_fingerprints(self, header: &SignedHeader, fingerprints: Arc<[Digest]>) -> Self {
        Self { fingerprints, body_bytes: header.body_bytes, ..self }
    }

    /// Bounds its size, both encoded and in memory.
    pub fn estimate_size_bytes(&self) -> usize {
        Self::get_max_bytes(self.runs.len().max(self.fingerprints.len()))
    }

    pub(crate) fn get_fingerprint(&self, sequence: Sequence) -> Option<&Digest> {
        self.fingerprints.get((sequence.0 - self.runs[0].first_sequence.0) as usize)
    }

    /// Bounds the encoding of an outline in which every message is a run of its own.
    pub(crate) fn get_max_bytes(message_count: usize) -> usize {
        128 * (1 + message_count)
    }
}

/// Ranges of heights, by chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeightRanges(Vec<(NodeId, RangeInclusive<Height>)>);

impl HeightRanges {
    /// Joins `heights` to the range that ends just below them, if there is one.
    pub fn insert(&mut self, chain: NodeId, heights: RangeInclusive<Height>) {
        match self.0.iter_mut().find(|it| it.0 == chain && it.1.end().next() == *heights.start()) {
            Some((_, range)) => *range = *range.start()..=*heights.end(),
            None => self.0.push((chain, heights)),
        }
    }

    /// The last height of a range that holds `height`.
    pub fn find_end(&self, chain: NodeId, height: Height) -> Option<Height> {
        self.iter().find(|it| it.0 == chain && it.1.contains(&height)).map(|it| *it.1.end())
    }

    /// Whether no range exceeds its chain's entry in `position`.
    pub fn is_within(&self, position: &Position) -> bool {
        self.iter().all(|(chain, range)| *range.end() <= position[chain])
    }

    /// The lowest position that includes `position` and every range.
    pub fn extend_position(&self, position: &Position) -> Position {
        let mut position = position.clone();
        for (chain, range) in self.iter() {
            position[chain] = position[chain].max(*range.end());
        }
        position
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, RangeInclusive<Height>)> {
        self.0.iter().cloned()
    }
}

/// The outlines of all batches in `ranges` that have messages, each chain's in height order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OutlineSet {
    pub ranges: HeightRanges,
    pub outlines: Vec<Outline>,
}

/// A node's delivered batches, as far as storage keeps them. Anything else is an error.
pub trait History {
    type Error;

    /// Shows `visit` the runs of the batches above `after` and up to `until`, each chain's in
    /// height order, until it breaks. It may leave out empty batches.
    fn visit_runs(
        &self,
        after: &Position,
        until: &Position,
        visit: impl FnMut(NodeId, Height, &[ProducerRun]) -> Result<ControlFlow<()>, Self::Error>,
    ) -> Result<(), Self::Error>;

    /// The batch has messages.
    fn load_outline(&self, chain: NodeId, height: Height) -> Result<Outline, Self::Error>;

    fn load_signed_header(
        &self,
        chain: NodeId,
        height: Height,
    ) -> Result<SignedHeader, Self::Error>;

    /// The batch is a control batch (O3).
    fn load_transfers(&self, chain: NodeId, height: Height) -> Result<TokenTransfers, Self::Error>;

    /// Like [`Self::visit_runs`], for `chain` alone.
    fn visit_chain(
        &self,
        chain: NodeId,
        after: &Position,
        until: &Position,
        mut visit: impl FnMut(Height, &[ProducerRun]) -> Result<ControlFlow<()>, Self::Error>,
    ) -> Result<(), Self::Error> {
        let mut end = after.clone();
        end[chain] = until[chain];
        self.visit_runs(after, &end, |_, height, runs| visit(height, runs))
    }
}
