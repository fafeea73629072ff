//! Forward error correction for datagrams. A block of bytes becomes data and parity fragments, and
//! any `data_count` of those restore it.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::types::error::{PeerFault, ensure};

/// A packet counts as this many bytes when fragments are sized. Smaller fragments need fewer
/// parity bytes, and more packets.
const PACKET_COST_BYTES: usize = 8 << 10;
/// 64 nodes send 36,000 blocks a second, and the fetch of a lost one delays a region for about
/// 400 ms. This keeps that below 0.5% of the time.
const MAX_BLOCK_LOSS_PROBABILITY: f64 = 3e-7;
/// Parity fragments beyond one for every four data fragments. It bounds what false loss costs.
const MAX_EXTRA_PARITY_COUNT: u16 = 3;
/// Blocks are sent one after another, so only reordering leaves several incomplete.
const MAX_OPEN_BLOCK_COUNT: usize = 4;
/// A decoding from parity takes 0.45 ms however small the block is, so a sender gets one for this
/// many bytes. Its datagrams then cost about as much CPU time per byte as its signatures do.
const BYTES_PER_DECODING: usize = 4 << 10;
/// How many decodings a sender gets in advance.
const MAX_DECODING_BURST: usize = 32;

/// How one block is divided. All of its fragments have the same size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockLayout {
    pub size_bytes: u32,
    pub data_count: u16,
    pub parity_count: u16,
}

impl BlockLayout {
    pub const MAX_BYTES: usize = 1 << 20;
    pub const MIN_FRAGMENT_LIMIT_BYTES: usize = 256;

    /// Panics unless `size_bytes` is from 1 to [`Self::MAX_BYTES`].
    pub fn new(size_bytes: usize, max_fragment_bytes: usize, loss_probability: f64) -> Self {
        assert!((1..=Self::MAX_BYTES).contains(&size_bytes), "invalid size_bytes {size_bytes}");
        let max_fragment_bytes = max_fragment_bytes.max(Self::MIN_FRAGMENT_LIMIT_BYTES) & !1;
        let cheapest_count = (size_bytes / PACKET_COST_BYTES).isqrt() + 1;
        let data_count = size_bytes.div_ceil(max_fragment_bytes).max(cheapest_count) as u16;
        let mut layout = Self { size_bytes: size_bytes as u32, data_count, parity_count: 1 };
        while layout.parity_count < layout.max_parity_count()
            && layout.compute_loss_probability(loss_probability) > MAX_BLOCK_LOSS_PROBABILITY
        {
            layout.parity_count += 1;
        }
        layout
    }

    pub fn fragment_count(self) -> u16 {
        self.data_count + self.parity_count
    }

    /// Reed-Solomon symbols have two bytes.
    pub fn fragment_bytes(self) -> usize {
        (self.size_bytes as usize).div_ceil(self.data_count.into()).next_multiple_of(2)
    }

    /// Extends `block`, which has `size_bytes`, to the concatenation of all fragments.
    pub fn append_parity(self, block: &mut Vec<u8>) {
        let (data_count, parity_count) = (self.data_count.into(), self.parity_count.into());
        block.resize(data_count * self.fragment_bytes(), 0);
        let fragments = block.chunks(self.fragment_bytes());
        let parity = reed_solomon_simd::encode(data_count, parity_count, fragments);
        parity.expect("the layout is valid").iter().for_each(|it| block.extend_from_slice(it));
    }

    fn max_parity_count(self) -> u16 {
        self.data_count / 4 + MAX_EXTRA_PARITY_COUNT
    }

    /// The binomial probability that more than `parity_count` fragments are lost.
    fn compute_loss_probability(self, loss_probability: f64) -> f64 {
        let count = self.fragment_count();
        let odds = loss_probability / (1.0 - loss_probability);
        let mut term = (1.0 - loss_probability).powi(count.into());
        let mut remainder = 1.0;
        for lost_count in 0..=self.parity_count {
            remainder -= term;
            term *= odds * f64::from(count - lost_count) / f64::from(lost_count + 1);
        }
        remainder
    }

    fn is_valid(self) -> bool {
        let size_bytes = self.size_bytes as usize;
        let max_data_count = size_bytes.div_ceil(Self::MIN_FRAGMENT_LIMIT_BYTES);
        size_bytes <= Self::MAX_BYTES
            && (1..=max_data_count).contains(&self.data_count.into())
            && (1..=self.max_parity_count()).contains(&self.parity_count)
    }

    /// `fragments` has at least `data_count` entries.
    fn restore_block(self, mut fragments: Fragments) -> Vec<u8> {
        let (data_count, parity_count) = (self.data_count.into(), self.parity_count.into());
        let parity = fragments.split_off(&data_count);
        let parity = parity.iter().map(|(index, it)| (index - data_count, it));
        let data = fragments.iter().map(|(&index, it)| (index, it));
        let restored = reed_solomon_simd::decode(data_count, parity_count, data, parity)
            .expect("the fragments match a valid layout");
        let get_fragment =
            |index| fragments.get(&index).map_or_else(|| &restored[&index][..], AsRef::as_ref);
        let mut block = Vec::from_iter((0..data_count).map(get_fragment)).concat();
        block.truncate(self.size_bytes as usize);
        block
    }
}

/// Restores the blocks of one sender, each at most once.
#[derive(Default)]
pub struct BlockDecoder {
    /// The newest blocks, by number. A restored one has no fragments.
    blocks: BTreeMap<u64, (BlockLayout, Option<Fragments>)>,
    /// [`BYTES_PER_DECODING`] for each decoding, less the bytes that have arrived since.
    debt_bytes: usize,
}

/// By index.
type Fragments = BTreeMap<usize, Bytes>;

impl BlockDecoder {
    /// Returns the block if this fragment completes it.
    pub fn insert_fragment(
        &mut self,
        block_number: u64,
        layout: BlockLayout,
        index: u16,
        fragment: Bytes,
    ) -> Result<Option<Vec<u8>>, PeerFault> {
        let (first_layout, _) =
            *self.blocks.entry(block_number).or_insert((layout, Some(Fragments::new())));
        if self.blocks.len() > MAX_OPEN_BLOCK_COUNT {
            self.blocks.pop_first();
        }
        let is_valid = layout.is_valid()
            && layout == first_layout
            && index < layout.fragment_count()
            && fragment.len() == layout.fragment_bytes();
        ensure(is_valid, PeerFault::Datagram)?;
        let Some((_, fragments)) = self.blocks.get_mut(&block_number) else { return Ok(None) };
        self.debt_bytes = self.debt_bytes.saturating_sub(fragment.len());
        let may_decode = self.debt_bytes <= (MAX_DECODING_BURST - 1) * BYTES_PER_DECODING;
        let data_count = usize::from(layout.data_count);
        let lacks_data = |fragments: &Fragments| fragments.range(..data_count).count() < data_count;
        let complete = fragments.take_if(|fragments| {
            fragments.insert(index.into(), fragment);
            fragments.len() >= data_count && (may_decode || !lacks_data(fragments))
        });
        if complete.as_ref().is_some_and(lacks_data) {
            self.debt_bytes += BYTES_PER_DECODING;
        }
        Ok(complete.map(|fragments| layout.restore_block(fragments)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_block(size_bytes: usize, layout: BlockLayout) -> (Vec<u8>, Vec<Bytes>) {
        let block = Vec::from_iter((0..size_bytes).map(|index| (index % 251) as u8));
        let mut encoded = block.clone();
        layout.append_parity(&mut encoded);
        (block, encoded.chunks(layout.fragment_bytes()).map(Bytes::copy_from_slice).collect())
    }

    #[test]
    fn block_is_restored_once_despite_any_run_of_losses_up_to_the_parity_count() {
        for (size_bytes, max_bytes) in [(1, 1401), (1402, 1401), (30_001, 1401), (99_999, 60_000)] {
            let layout = BlockLayout::new(size_bytes, max_bytes, 0.01);
            let (block, fragments) = encode_block(size_bytes, layout);
            assert!(layout.fragment_bytes() <= max_bytes);
            let mut decoder = BlockDecoder::default();
            for first_lost in 0..=layout.data_count {
                let indexes = (0..layout.fragment_count())
                    .filter(|it| !(first_lost..first_lost + layout.parity_count).contains(it));
                let insert_fragment = |index: u16| {
                    let fragment = fragments[usize::from(index)].clone();
                    decoder.insert_fragment(first_lost.into(), layout, index, fragment).unwrap()
                };
                let blocks = indexes.clone().rev().chain(indexes).filter_map(insert_fragment);
                assert!(blocks.eq([block.clone()]), "{layout:?}, first_lost {first_lost}");
            }
            assert!(decoder.blocks.len() <= MAX_OPEN_BLOCK_COUNT);
        }
    }

    #[test]
    fn decodings_are_limited_by_the_received_bytes() {
        let (mut decoder, mut numbers) = (BlockDecoder::default(), 0..);
        let mut count_restored = |size_bytes, indexes: &[u16]| {
            let layout = BlockLayout::new(size_bytes, BYTES_PER_DECODING, 0.0);
            let (expected, fragments) = encode_block(size_bytes, layout);
            let mut blocks = Vec::new();
            for number in numbers.by_ref().take(50) {
                for &index in indexes {
                    let fragment = fragments[usize::from(index)].clone();
                    blocks
                        .extend(decoder.insert_fragment(number, layout, index, fragment).unwrap());
                }
            }
            assert!(blocks.iter().all(|block| *block == expected));
            blocks.len()
        };
        // Index 0 is the data, and index 1 the parity.
        assert_eq!(count_restored(4, &[1]), MAX_DECODING_BURST);
        assert_eq!(count_restored(4, &[1, 0]), 50);
        assert_eq!(count_restored(BYTES_PER_DECODING, &[1]), 50);
    }

    #[test]
    fn parity_grows_with_the_loss_up_to_a_limit() {
        let count_parity = |loss| BlockLayout::new(140_000, 1400, loss).parity_count;
        assert_eq!([0.0, 0.001, 0.01, 0.5].map(count_parity), [1, 4, 9, 28]);
    }

    #[test]
    fn fragment_that_contradicts_its_layout_or_the_limits_is_a_fault() {
        let valid = BlockLayout { size_bytes: 1000, data_count: 2, parity_count: 1 };
        let mut decoder = BlockDecoder::default();
        assert_eq!(decoder.insert_fragment(9, valid, 0, vec![0; 500].into()), Ok(None));
        for (block_number, layout, index, size_bytes) in [
            (9, valid, 3, 500),
            (9, valid, 1, 498),
            (9, BlockLayout { parity_count: 2, ..valid }, 1, 500),
            (10, BlockLayout { data_count: 0, ..valid }, 0, 500),
            (11, BlockLayout { parity_count: u16::MAX, ..valid }, 0, 500),
            (12, BlockLayout { size_bytes: 0, ..valid }, 0, 0),
            (13, BlockLayout { size_bytes: 5_000_000, data_count: 10_000, ..valid }, 0, 500),
        ] {
            let fragment = vec![0; size_bytes].into();
            let result = decoder.insert_fragment(block_number, layout, index, fragment);
            assert_eq!(result, Err(PeerFault::Datagram), "{layout:?}");
        }
    }
}
