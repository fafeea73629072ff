//! Bounded digests of what an observer saw under each sequence number of one chain, and their comparison (P2).
//!
//! A subscriber is shown one of the two copies of a retried message, so correct subscribers can have different gaps in
//! a chain, and one digest per chain would raise false alarms. A chain is therefore split into aligned blocks, each
//! with a digest of its sequence numbers and one of their contents. Equal sequence numbers must have equal contents.
//!
//! With 4 nodes and 4 producers, a block is one message below 50,000 messages per chain. In a
//! larger block, observers with different gaps are not compared; `partially_compared_block_count`
//! counts those. The only fork that can go unnoticed there is a pure exchange of IDs.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::payload::hash_integers;

/// An order-independent digest of a multiset: the wrapping sum of its members' hashes.
///
/// 32 bits keep a million digests within the summary budget; two different multisets collide with probability 2^-32.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SetDigest(#[serde(with = "postcard::fixint::le")] u32);

impl SetDigest {
    pub(super) fn from_hash(hash: u64) -> Self {
        Self(hash as u32)
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Block {
    sequences: SetDigest,
    contents: SetDigest,
}

impl Block {
    fn merge(mut self, other: Self) -> Self {
        self.sequences.merge(other.sequences);
        self.contents.merge(other.contents);
        self
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ChainDigest {
    /// Each block spans `2^shift` sequence numbers. At most 64.
    shift: u32,
    blocks: Vec<Block>,
}

impl ChainDigest {
    /// Adds a message, doubling the span of the blocks until at most `block_limit` of them reach `sequence`.
    pub(super) fn insert(
        &mut self,
        sequence: u64,
        producer_sequence: u64,
        checksum: u64,
        block_limit: usize,
    ) {
        while sequence.unbounded_shr(self.shift) >= block_limit as u64 {
            self.double_span();
        }
        let block = Block {
            sequences: SetDigest::from_hash(hash_integers([sequence])),
            contents: SetDigest::from_hash(hash_integers([sequence, producer_sequence, checksum])),
        };
        self.merge_block(sequence.unbounded_shr(self.shift) as usize, block);
    }

    /// Adds all messages of `other`.
    pub(super) fn merge(&mut self, other: &Self) {
        while self.shift < other.shift {
            self.double_span();
        }
        for (index, &block) in other.blocks.iter().enumerate() {
            self.merge_block(index.unbounded_shr(self.shift - other.shift), block);
        }
    }

    fn merge_block(&mut self, index: usize, block: Block) {
        if index >= self.blocks.len() {
            self.blocks.resize(index + 1, Block::default());
        }
        self.blocks[index] = self.blocks[index].merge(block);
    }

    fn double_span(&mut self) {
        self.shift += 1;
        self.blocks = self
            .blocks
            .chunks(2)
            .filter_map(|pair| pair.iter().copied().reduce(Block::merge))
            .collect();
    }
}

/// Two observers saw the same sequence numbers in a block, with different contents.
pub(super) struct Fork<Observer> {
    pub observers: [Observer; 2],
    pub sequences: RangeInclusive<u64>,
}

pub(super) struct Comparison<Observer> {
    /// At most one per block.
    pub forks: Vec<Fork<Observer>>,
    /// Blocks of several sequence numbers in which only observers with equal gaps could be compared.
    pub partial_block_count: u64,
}

/// Compares all observers' digests of one chain, at the coarsest of their resolutions.
pub(super) fn compare_digests<Observer: Copy>(
    digests: &[(Observer, &ChainDigest)],
) -> Comparison<Observer> {
    let shift = digests.iter().map(|(_, digest)| digest.shift).max().unwrap_or(0);
    let align_blocks = |digest| {
        let mut aligned = ChainDigest { shift, blocks: Vec::new() };
        aligned.merge(digest);
        aligned.blocks
    };
    let aligned: Vec<_> =
        digests.iter().map(|&(observer, digest)| (observer, align_blocks(digest))).collect();
    let block_count = aligned.iter().map(|(_, blocks)| blocks.len()).max().unwrap_or(0);

    let mut comparison = Comparison { forks: Vec::new(), partial_block_count: 0 };
    for index in 0..block_count {
        let mut first_by_sequences = BTreeMap::new();
        let mut conflict = None;
        for (observer, blocks) in &aligned {
            let Some(block) = blocks.get(index).filter(|block| **block != Block::default()) else {
                continue;
            };
            let (first, contents) =
                *first_by_sequences.entry(block.sequences).or_insert((*observer, block.contents));
            if contents != block.contents {
                conflict.get_or_insert([first, *observer]);
            }
        }
        if let Some(observers) = conflict {
            let start = (index as u64).unbounded_shl(shift);
            comparison.forks.push(Fork {
                observers,
                sequences: start.max(1)..=start | !u64::MAX.unbounded_shl(shift),
            });
        }
        comparison.partial_block_count += u64::from(shift > 0 && first_by_sequences.len() > 1);
    }
    comparison
}
