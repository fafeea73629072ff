//! BLAKE3 of many inputs at once.
//!
//! `blake3::hash` gives each 1 KiB chunk of one input a SIMD lane, so a 2 KB message uses 2 of 16
//! lanes. This module fills the library's lanes with chunks of different inputs. The results are
//! standard BLAKE3: no format depends on this module, and a loop over `blake3::hash` can replace it.
//!
//! `blake3::platform` is exempt from semantic versioning, so the workspace pins the crate.

use std::ops::Range;

use blake3::hazmat::{ChainingValue, HasherExt};
use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter};

use crate::crypto::{Digest, Domain};

// Tables 1 and 3 of the BLAKE3 specification.
const IV: [u32; 8] = [
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// Of AVX-512. The library splits a group for narrower registers.
const MAX_LANE_COUNT: usize = 16;

/// The parameters that all lanes of one call share.
#[derive(Clone, Copy)]
struct Lanes {
    key: [u32; 8],
    chunk_index: u64,
    flags: u8,
    last_block_flags: u8,
}

impl Lanes {
    /// For `blake3::keyed_hash` of inputs of whole blocks within one chunk.
    fn from_key(key: &[u8; 32]) -> Self {
        let key = words_from_le_bytes_32(key);
        Self { key, chunk_index: 0, flags: KEYED_HASH, last_block_flags: CHUNK_END | ROOT }
    }

    /// The chaining value after the first `SIZE_BYTES` of each input.
    fn compress<'a, const SIZE_BYTES: usize>(
        self,
        inputs: impl Iterator<Item = &'a [u8; SIZE_BYTES]>,
    ) -> Vec<ChainingValue> {
        let (platform, mut inputs) = (Platform::detect(), Vec::from_iter(inputs));
        // The library would process 7 remaining inputs in three passes, of 4, 2 and 1 lanes.
        let input_count = inputs.len();
        let remainder = input_count % platform.simd_degree();
        if remainder > 0 {
            inputs.resize(input_count - remainder + remainder.next_power_of_two(), inputs[0]);
        }
        let mut outputs = vec![ChainingValue::default(); inputs.len()];
        self.compress_into(&inputs, &mut outputs);
        outputs.truncate(input_count);
        outputs
    }

    fn compress_into<const SIZE_BYTES: usize>(
        self,
        inputs: &[&[u8; SIZE_BYTES]],
        outputs: &mut [ChainingValue],
    ) {
        Platform::detect().hash_many(
            inputs,
            &self.key,
            self.chunk_index,
            IncrementCounter::No,
            self.flags,
            if self.flags & PARENT == 0 { CHUNK_START } else { 0 },
            self.last_block_flags,
            outputs.as_flattened_mut(),
        );
    }
}

/// Replaces adjacent digests by their `blake3::keyed_hash`. An unpaired last one stays.
pub(crate) fn merge_pairs(key: &[u8; 32], digests: &mut Vec<[u8; 32]>) {
    let (lanes, pair_count) = (Lanes::from_key(key), digests.len() / 2);
    let mut outputs = [ChainingValue::default(); MAX_LANE_COUNT];
    for offset in (0..pair_count).step_by(MAX_LANE_COUNT) {
        let blocks = &digests.as_flattened().as_chunks::<BLOCK_LEN>().0[offset..];
        let count = blocks.len().min(MAX_LANE_COUNT);
        let group: [_; MAX_LANE_COUNT] = std::array::from_fn(|lane| &blocks[lane.min(count - 1)]);
        lanes.compress_into(&group[..count.next_power_of_two()], &mut outputs);
        digests[offset..][..count].copy_from_slice(&outputs[..count]);
    }
    digests.drain(pair_count..2 * pair_count);
}

/// `blake3::keyed_hash` of each input's blocks, at most one chunk. They start as zeros, and are reused.
pub(crate) fn hash_blocks<T, const SIZE_BYTES: usize>(
    key: &[u8; 32],
    mut inputs: impl Iterator<Item = T>,
    encode_input: impl Fn(T, &mut [u8; SIZE_BYTES]),
) -> Vec<Digest> {
    const { assert!(SIZE_BYTES.is_multiple_of(BLOCK_LEN) && SIZE_BYTES <= CHUNK_LEN) };
    let lanes = Lanes::from_key(key);
    let mut digests = Vec::with_capacity(inputs.size_hint().0);
    let mut group = [[0; SIZE_BYTES]; MAX_LANE_COUNT];
    let mut outputs = [ChainingValue::default(); MAX_LANE_COUNT];
    loop {
        let mut count: usize = 0;
        for input in inputs.by_ref().take(MAX_LANE_COUNT) {
            encode_input(input, &mut group[count]);
            count += 1;
        }
        if count > 0 {
            lanes.compress_into(&group.each_ref()[..count.next_power_of_two()], &mut outputs);
            digests.extend(outputs[..count].iter().copied().map(Digest));
        }
        if count < MAX_LANE_COUNT {
            return digests;
        }
    }
}

/// [`Domain::hash`] of inputs of one size that arrive in parts, with one input in each lane.
pub(crate) struct ParallelHasher {
    domain: Domain,
    remaining_bytes: usize,
    chunk_count: u64,
    /// For each complete subtree, largest first, the chaining value of every input.
    subtrees: Vec<Vec<ChainingValue>>,
}

impl ParallelHasher {
    pub(crate) fn new(domain: Domain, input_bytes: usize) -> Self {
        Self { domain, remaining_bytes: input_bytes, chunk_count: 0, subtrees: Vec::new() }
    }

    /// Takes equally long parts, one per input, and returns the digests after the last ones. Earlier
    /// parts must be whole chunks.
    pub(crate) fn add_parts(&mut self, parts: &[&[u8]]) -> Option<Vec<Digest>> {
        for offset in (0..parts[0].len()).step_by(CHUNK_LEN) {
            let suffixes = parts.iter().map(|part| &part[offset..]);
            if self.remaining_bytes <= CHUNK_LEN {
                return Some(self.finish_inputs(suffixes));
            }
            let chunks = suffixes.map(|suffix| &suffix.as_chunks::<CHUNK_LEN>().0[0]);
            let mut values = self.create_lanes(self.chunk_count, 0, CHUNK_END).compress(chunks);
            self.remaining_bytes -= CHUNK_LEN;
            self.chunk_count += 1;
            for _ in 0..self.chunk_count.trailing_zeros() {
                values = self.merge_subtree(&values, 0);
            }
            self.subtrees.push(values);
        }
        None
    }

    fn finish_inputs<'a>(&mut self, last_chunks: impl Iterator<Item = &'a [u8]>) -> Vec<Digest> {
        if self.chunk_count == 0 {
            return last_chunks.map(|chunk| self.domain.hash(chunk)).collect();
        }
        let offset = self.chunk_count * CHUNK_LEN as u64;
        let mut values = Vec::from_iter(last_chunks.map(|chunk| {
            self.domain.create_hasher().set_input_offset(offset).update(chunk).finalize_non_root()
        }));
        while self.subtrees.len() > 1 {
            values = self.merge_subtree(&values, 0);
        }
        self.merge_subtree(&values, ROOT).into_iter().map(Digest).collect()
    }

    /// Removes the last subtree, and returns its parent with `right`.
    fn merge_subtree(&mut self, right: &[ChainingValue], flags: u8) -> Vec<ChainingValue> {
        let left = self.subtrees.pop().expect("each set bit of chunk_count has a subtree");
        let pairs = Vec::from_iter(left.into_iter().zip(right).map(|(left, &right)| [left, right]));
        let blocks = pairs.as_flattened().as_flattened().as_chunks::<BLOCK_LEN>().0;
        self.create_lanes(0, PARENT | flags, 0).compress(blocks.iter())
    }

    fn create_lanes(&self, chunk_index: u64, flags: u8, last_block_flags: u8) -> Lanes {
        let key = words_from_le_bytes_32(&self.domain.0);
        Lanes { key, chunk_index, flags: KEYED_HASH | flags, last_block_flags }
    }
}

/// Chunks with equal shapes can share a call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    chunk_index: u8,
    full_block_count: u8,
    has_partial_block: bool,
    is_root: bool,
}

struct Chunk<'a> {
    shape: Shape,
    bytes: &'a [u8],
    /// Among the chunks of all inputs.
    output_index: usize,
}

/// `blake3::hash` of each input, or [`Domain::hash`] if there is a `domain`.
pub(crate) fn hash_inputs(domain: Option<Domain>, inputs: &[&[u8]]) -> Vec<Digest> {
    let unkeyed = Lanes { key: IV, chunk_index: 0, flags: 0, last_block_flags: 0 };
    let lanes = domain.map_or(unkeyed, |domain| Lanes::from_key(&domain.0));
    // A larger input fills more lanes by itself.
    let max_bytes =
        inputs.len().min(Platform::detect().simd_degree()).saturating_sub(1) * CHUNK_LEN;
    let shares_lanes = |input: &[u8]| (BLOCK_LEN..=max_bytes).contains(&input.len());
    let (mut chunks, mut later_chunks) =
        (Vec::with_capacity(2 * inputs.len()), Vec::with_capacity(inputs.len()));
    for input in inputs.iter().filter(|input| shares_lanes(input)) {
        for (bytes, chunk_index) in input.chunks(CHUNK_LEN).zip(0..) {
            let shape = Shape {
                chunk_index,
                full_block_count: (bytes.len() / BLOCK_LEN) as u8,
                has_partial_block: !bytes.len().is_multiple_of(BLOCK_LEN),
                is_root: bytes.len() == input.len(),
            };
            let chunk = Chunk { shape, bytes, output_index: chunks.len() + later_chunks.len() };
            if chunk_index == 0 { &mut chunks } else { &mut later_chunks }.push(chunk);
        }
    }
    // The chunks of equal inputs of up to 2 KiB are then sorted already.
    chunks.append(&mut later_chunks);
    chunks.sort_by_key(|chunk| chunk.shape);
    let mut values = vec![ChainingValue::default(); chunks.len()];
    for group in chunks.chunk_by(|first, second| first.shape == second.shape) {
        for (chunk, value) in group.iter().zip(hash_chunks(lanes, group)) {
            values[chunk.output_index] = value;
        }
    }
    let chunk_counts =
        inputs.iter().filter(|input| shares_lanes(input)).map(|it| it.len().div_ceil(CHUNK_LEN));
    let mut roots = merge_chunks(lanes, values, chunk_counts);
    let finish_input = |&input: &&[u8]| match domain {
        _ if shares_lanes(input) => Digest(roots.next().expect("each such input has a root")),
        Some(domain) => domain.hash(input),
        None => Digest(blake3::hash(input).into()),
    };
    inputs.iter().map(finish_input).collect()
}

/// `chunks` have one shape.
fn hash_chunks(lanes: Lanes, chunks: &[Chunk]) -> Vec<ChainingValue> {
    let Shape { chunk_index, full_block_count, has_partial_block, is_root } = chunks[0].shape;
    let end_flags = if is_root { CHUNK_END | ROOT } else { CHUNK_END };
    let last_block_flags = if has_partial_block { 0 } else { end_flags };
    let lanes = Lanes { chunk_index: chunk_index.into(), last_block_flags, ..lanes };
    // The library takes the length as a constant.
    macro_rules! compress_full_blocks {
        ($($count:literal)*) => {
            match full_block_count {
                $($count => lanes.compress::<{ $count * BLOCK_LEN }>(
                    chunks.iter().map(|chunk| &chunk.bytes.as_chunks().0[0]),
                ),)*
                _ => vec![le_bytes_from_words_32(&lanes.key); chunks.len()],
            }
        };
    }
    let mut values = compress_full_blocks!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
    if has_partial_block {
        let platform = Platform::detect();
        let flags = lanes.flags | end_flags | if full_block_count == 0 { CHUNK_START } else { 0 };
        for (chunk, value) in chunks.iter().zip(&mut values) {
            let bytes = chunk.bytes.as_chunks::<BLOCK_LEN>().1;
            let (mut words, mut block) = (words_from_le_bytes_32(value), [0; BLOCK_LEN]);
            block[..bytes.len()].copy_from_slice(bytes);
            let size_bytes = bytes.len() as u8;
            platform.compress_in_place(&mut words, &block, size_bytes, lanes.chunk_index, flags);
            *value = le_bytes_from_words_32(&words);
        }
    }
    values
}

/// The root of each input's tree. `values` has the chunks of all inputs in order.
fn merge_chunks(
    lanes: Lanes,
    mut values: Vec<ChainingValue>,
    chunk_counts: impl Iterator<Item = usize>,
) -> impl Iterator<Item = ChainingValue> {
    // The part of `values` that holds each tree's current level.
    let mut levels = Vec::with_capacity(values.len());
    levels.extend(chunk_counts.scan(0, |end, count| {
        *end += count;
        Some(*end - count..*end)
    }));
    while levels.iter().any(|level| level.len() > 1) {
        // A root has a flag of its own, so all trees compute it together, in the last round.
        let is_root = levels.iter().all(|level| level.len() <= 2);
        let is_merged = |level: &Range<usize>| level.len() > 2 || is_root && level.len() == 2;
        let flags = lanes.flags | if is_root { PARENT | ROOT } else { PARENT };
        let mut blocks = Vec::with_capacity(values.len() / 2 + MAX_LANE_COUNT);
        for level in levels.iter().filter(|level| is_merged(level)) {
            blocks.extend(values[level.clone()].as_flattened().as_chunks::<BLOCK_LEN>().0);
        }
        let parents = Lanes { flags, last_block_flags: 0, ..lanes }.compress(blocks.into_iter());
        let mut parents = parents.into_iter();
        for level in levels.iter_mut().filter(|level| is_merged(level)) {
            let unpaired = (level.len() % 2 == 1).then_some(values[level.end - 1]);
            let next_level = parents.by_ref().take(level.len() / 2).chain(unpaired);
            next_level.zip(&mut values[level.clone()]).for_each(|(value, slot)| *slot = value);
            level.end -= level.len() / 2;
        }
    }
    levels.into_iter().map(move |level| values[level.start])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_bytes() -> Vec<u8> {
        let mut bytes = vec![0; 20 * CHUNK_LEN];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes
    }

    fn assert_standard_digests(bytes: &[u8], sizes: impl Iterator<Item = usize>) {
        let inputs = Vec::from_iter(sizes.enumerate().map(|(index, size)| &bytes[index..][..size]));
        let expected = Vec::from_iter(inputs.iter().map(|it| Digest(blake3::hash(it).into())));
        assert_eq!(hash_inputs(None, &inputs), expected);
        let expected = Vec::from_iter(inputs.iter().map(|it| Domain::FINGERPRINT.hash(it)));
        assert_eq!(hash_inputs(Some(Domain::FINGERPRINT), &inputs), expected);
    }

    #[test]
    fn inputs_of_every_size_have_standard_digests() {
        let bytes = create_bytes();
        for first_size in 0..37 {
            assert_standard_digests(&bytes, (first_size..17 * CHUNK_LEN).step_by(37));
        }
    }

    #[test]
    fn every_lane_count_gives_standard_digests() {
        let (bytes, key) = (create_bytes(), [9; 32]);
        for count in 0..=33 {
            for size_bytes in (1..=48).flat_map(|blocks| [0, 1].map(|it| blocks * BLOCK_LEN + it)) {
                assert_standard_digests(&bytes, std::iter::repeat_n(size_bytes, count));
            }
            let blocks = &bytes.as_chunks().0[..count];
            let hash_block =
                |block: &[u8; BLOCK_LEN]| Digest(blake3::keyed_hash(&key, block).into());
            assert_eq!(
                hash_blocks(&key, blocks.iter(), |input, block| *block = *input),
                Vec::from_iter(blocks.iter().map(hash_block))
            );
            for unpaired in [None, Some([7; 32])] {
                let mut digests = blocks.as_flattened().as_chunks().0.to_vec();
                digests.extend(unpaired);
                merge_pairs(&key, &mut digests);
                let expected = blocks.iter().map(|block| hash_block(block).0).chain(unpaired);
                assert_eq!(digests, Vec::from_iter(expected));
            }
        }
    }
}
