//! The Reed-Solomon code of ranges, computed in stripes that stay in the CPU's cache.
//!
//! The codeword is that of `reed_solomon_simd`. The first k shards are the parts of the zero-padded
//! encoding. Each 16-bit symbol of a shard is the value of a polynomial at that shard's point.

use std::ops::Range;

use reed_solomon_simd::ReedSolomonEncoder;
use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, GfElement, tables};

use super::Shard;
use super::list_decoding::{Point, divide};
use crate::crypto::simd_hash::ParallelHasher;
use crate::crypto::{Digest, Domain};
use crate::membership::committee::Committee;
use crate::types::ids::NodeId;

/// Of each shard. 64 stripes fit in the L2 cache. The hasher needs whole KiB, and an odd number
/// spreads the stripes over the cache's sets.
const STRIPE_BYTES: usize = 5 << 10;

/// The low bytes of 32 symbols, and then their high bytes. A shard's last block may be shorter.
const BLOCK_BYTES: usize = 64;

pub(super) fn get_shard_bytes(encoding_bytes: usize, committee: &Committee) -> usize {
    encoding_bytes.div_ceil(committee.shard_threshold()).next_multiple_of(size_of::<GfElement>())
}

/// The shard of `holder` alone, in one pass over `slices`, whose concatenation is the encoding.
pub(super) fn encode_shard(slices: &[&[u8]], holder: NodeId, committee: &Committee) -> Vec<u8> {
    let threshold = committee.shard_threshold();
    let mut data = vec![0; get_shard_bytes(slices.iter().map(|it| it.len()).sum(), committee)];
    if holder.index() < threshold {
        let (mut skipped_bytes, mut output) = (holder.index() * data.len(), &mut data[..]);
        for slice in slices {
            let (skipped, input) = slice.split_at(skipped_bytes.min(slice.len()));
            skipped_bytes -= skipped.len();
            let copied;
            (copied, output) = output.split_at_mut(input.len().min(output.len()));
            copied.copy_from_slice(&input[..copied.len()]);
        }
    } else {
        let interpolation = Interpolation::new(0..threshold);
        let log_factors = interpolation.compute_log_factors(holder.index());
        interpolation.combine_shards(slices.iter().copied(), &log_factors, &mut data);
    }
    data
}

/// The digests of all n shards.
pub(super) fn hash_codeword(
    encoding: &[u8],
    committee: &Committee,
) -> Result<Vec<Digest>, reed_solomon_simd::Error> {
    let threshold = committee.shard_threshold();
    let shard_bytes = get_shard_bytes(encoding.len(), committee);
    let unpadded = encoding.chunks_exact(shard_bytes);
    let mut padded = unpadded.remainder().to_vec();
    padded.resize((threshold - unpadded.len()) * shard_bytes, 0);
    let originals: Vec<_> = unpadded.chain(padded.chunks(shard_bytes)).collect();

    let recovery_count = committee.size() - threshold;
    let mut encoder =
        ReedSolomonEncoder::new(threshold, recovery_count, STRIPE_BYTES.min(shard_bytes))?;
    let (mut hasher, mut span) = (ParallelHasher::new(Domain::SHARD_LEAF, shard_bytes), 0..0);
    loop {
        span = span.end..shard_bytes.min(span.end + STRIPE_BYTES);
        let original_stripes = originals.iter().map(|original| &original[span.clone()]);
        encoder.reset(threshold, recovery_count, span.len())?;
        original_stripes.clone().try_for_each(|stripe| encoder.add_original_shard(stripe))?;
        let encoded = encoder.encode()?;
        let stripes: Vec<_> = original_stripes.chain(encoded.recovery_iter()).collect();
        if let Some(digests) = hasher.add_parts(&stripes) {
            return Ok(digests);
        }
    }
}

/// The padded encoding, from exactly k shards of distinct holders and of one valid size.
///
/// This interpolates only the missing parts. The library's decoder transforms all n shards twice.
pub(super) fn decode_shards(shards: &[&Shard]) -> Vec<u8> {
    let shard_bytes = shards[0].data.len();
    let interpolation = Interpolation::new(shards.iter().map(|shard| shard.holder.index()));
    let (mut encoding, mut missing) = (vec![0; shards.len() * shard_bytes], Vec::new());
    for (index, part) in encoding.chunks_mut(shard_bytes).enumerate() {
        match shards.iter().find(|shard| shard.holder.index() == index) {
            Some(shard) => part.copy_from_slice(&shard.data),
            None => missing.push((part, interpolation.compute_log_factors(index))),
        }
    }
    for start in (0..shard_bytes).step_by(STRIPE_BYTES) {
        let span = start..shard_bytes.min(start + STRIPE_BYTES);
        for (part, log_factors) in &mut missing {
            let stripes = shards.iter().map(|shard| &shard.data[span.clone()]);
            interpolation.combine_shards(stripes, log_factors, &mut part[span.clone()]);
        }
    }
    encoding
}

/// One symbol of each shard, at an offset where those belong to no one codeword. `None` if there is
/// no such offset. `shards` are at least k, of distinct holders and of one valid size.
pub(super) fn find_inconsistent_column(shards: &[&Shard], threshold: usize) -> Option<Vec<Point>> {
    let (sources, others) = shards.split_at(threshold);
    let interpolation = Interpolation::new(sources.iter().map(|shard| shard.holder.index()));
    let offset = others.iter().find_map(|shard| {
        let log_factors = interpolation.compute_log_factors(shard.holder.index());
        let (inputs, mut expected) =
            (sources.iter().map(|source| &source.data[..]), vec![0; shard.data.len()]);
        interpolation.combine_shards(inputs, &log_factors, &mut expected);
        expected.iter().zip(&shard.data).position(|(expected, actual)| expected != actual)
    })?;
    let read_point = |shard: &&Shard| {
        let block = shard.data.chunks(BLOCK_BYTES).nth(offset / BLOCK_BYTES);
        let block = block.expect("the shards have one size");
        let (low, high) = block.split_at(block.len() / 2);
        let index = offset % BLOCK_BYTES % low.len();
        let symbol = GfElement::from_le_bytes([low[index], high[index]]);
        // Without the factors for the padding's zeros, the polynomial has k coefficients.
        let x = get_point(shard.holder.index(), threshold);
        let y = get_padding(threshold).fold(symbol, |y, zero| divide(y, (x ^ zero) as GfElement));
        Point { x: x as GfElement, y }
    };
    Some(shards.iter().map(read_point).collect())
}

/// The points at which the library pads k to a power of two with zeros.
fn get_padding(threshold: usize) -> Range<usize> {
    threshold..threshold.next_power_of_two()
}

fn get_point(shard_index: usize, threshold: usize) -> usize {
    if shard_index < threshold { shard_index } else { shard_index + get_padding(threshold).len() }
}

/// Lagrange interpolation from k source shards in GF(2^16), where subtraction is XOR.
struct Interpolation {
    /// Those of the sources, and then those of the padding.
    points: Vec<usize>,
    /// By source.
    log_denominators: Vec<i64>,
    engine: DefaultEngine,
}

impl Interpolation {
    fn new(source_indexes: impl ExactSizeIterator<Item = usize>) -> Self {
        let threshold = source_indexes.len();
        let source_points = source_indexes.map(|index| get_point(index, threshold));
        let points: Vec<_> = source_points.chain(get_padding(threshold)).collect();
        let log_denominators =
            points[..threshold].iter().map(|&it| sum_log_differences(it, &points)).collect();
        Self { points, log_denominators, engine: DefaultEngine::new() }
    }

    /// By source, the logarithm of its coefficient in the shard at `target_index`, divided by the
    /// next source's coefficient. The target must not be a source.
    fn compute_log_factors(&self, target_index: usize) -> Vec<GfElement> {
        let target = get_point(target_index, self.log_denominators.len());
        let log_product = sum_log_differences(target, &self.points);
        let compute_log = |(&point, log_denominator)| {
            log_product - sum_log_differences(target, &[point]) - log_denominator
        };
        let logs: Vec<i64> =
            self.points.iter().zip(&self.log_denominators).map(compute_log).chain([0]).collect();
        logs.windows(2).map(|it| (it[0] - it[1]).rem_euclid(GF_MODULUS.into()) as _).collect()
    }

    /// Computes a target in `output`, which starts as zeros. The concatenation of `slices`, padded
    /// with zeros, is that of the sources.
    ///
    /// Horner's rule multiplies only the sum, so the sources need no copy and no alignment.
    fn combine_shards<'a>(
        &self,
        mut slices: impl Iterator<Item = &'a [u8]>,
        log_factors: &[GfElement],
        output: &mut [u8],
    ) {
        let mut slice = slices.next();
        for &log_factor in log_factors {
            let mut offset = 0;
            while offset < output.len()
                && let Some(input) = slice
            {
                let (added, remaining) = input.split_at(input.len().min(output.len() - offset));
                output[offset..].iter_mut().zip(added).for_each(|(sum, byte)| *sum ^= byte);
                offset += added.len();
                slice = if remaining.is_empty() { slices.next() } else { Some(remaining) };
            }
            self.multiply_symbols(output, log_factor);
        }
    }

    fn multiply_symbols(&self, bytes: &mut [u8], log_factor: GfElement) {
        let (blocks, tail) = bytes.as_chunks_mut();
        self.engine.mul(blocks, log_factor);
        if !tail.is_empty() {
            let (mut halves, symbol_count) = ([[0; BLOCK_BYTES / 2]; 2], tail.len() / 2);
            for (padded, half) in halves.iter_mut().zip(tail.chunks(symbol_count)) {
                padded[..symbol_count].copy_from_slice(half);
            }
            self.engine.mul(halves.as_flattened_mut().as_chunks_mut().0, log_factor);
            for (padded, half) in halves.iter().zip(tail.chunks_mut(symbol_count)) {
                half.copy_from_slice(&padded[..symbol_count]);
            }
        }
    }
}

/// The logarithm of the product of the nonzero differences between `target` and `points`.
fn sum_log_differences(target: usize, points: &[usize]) -> i64 {
    let logs = &tables::get_exp_log().log;
    points.iter().filter(|&&it| it != target).map(|point| i64::from(logs[point ^ target])).sum()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IteratorRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{Limits, Member, RangeId, SigningKey};

    fn create_committee(node_count: u8) -> Committee {
        let create_member = |seed| Member {
            firm: format!("firm-{seed}"),
            public_key: SigningKey::from_seed([seed; 32]).public_key(),
        };
        Committee::new((0..node_count).map(create_member).collect(), Limits::default()).unwrap()
    }

    /// The definition of the shards in format version 1.
    fn encode_with_library(padded: &[u8], committee: &Committee) -> Vec<Shard> {
        let threshold = committee.shard_threshold();
        let originals = padded.chunks(padded.len() / threshold);
        let recovery =
            reed_solomon_simd::encode(threshold, committee.size() - threshold, originals.clone());
        let id = RangeId { chain: NodeId(0), number: 0 };
        (originals.map(<[u8]>::to_vec).chain(recovery.unwrap()).zip(committee.node_ids()))
            .map(|(data, holder)| Shard { id, holder, path: Vec::new(), data: data.into() })
            .collect()
    }

    #[test]
    fn g2_stripes_encode_and_decode_the_codeword_of_the_library() {
        let mut random = StdRng::seed_from_u64(0);
        for committee in [4, 7, 10, 16, 19, 40, 64, 100].map(create_committee) {
            let threshold = committee.shard_threshold();
            for shard_bytes in [2, 62, 64, 1024, 1026, 4096, STRIPE_BYTES, STRIPE_BYTES + 2, 15_000]
            {
                let mut padded = vec![0; threshold * shard_bytes];
                let size_bytes = padded.len() - random.random_range(..2 * threshold);
                random.fill(&mut padded[..size_bytes]);
                let shards = encode_with_library(&padded, &committee);
                let digests = shards.iter().map(|it| Domain::SHARD_LEAF.hash(&it.data)).collect();
                let mut encoding = &padded[..size_bytes];
                assert_eq!(hash_codeword(encoding, &committee), Ok(digests));

                let mut slices = vec![&[][..]];
                while !encoding.is_empty() {
                    let slice_bytes = random.random_range(..3 * shard_bytes).min(encoding.len());
                    slices.extend(encoding.split_off(..slice_bytes));
                }
                for Shard { holder, data, .. } in shards.iter().sample(&mut random, 8) {
                    let actual = encode_shard(&slices, *holder, &committee);
                    assert!(actual == *data, "{threshold} x {shard_bytes}, node {holder}");
                }
                let decoded = decode_shards(&shards.iter().sample(&mut random, threshold));
                assert!(decoded == padded, "{threshold} x {shard_bytes}");
            }
        }
    }
}
