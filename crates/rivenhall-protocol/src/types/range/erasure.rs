//! The Reed-Solomon code of ranges, computed in stripes that stay in the CPU's cache.
//!
//! The codeword is that of `reed_solomon_simd`. The first k shards are the parts of the zero-padded
//! encoding. Each 16-bit symbol of a shard is the value of a polynomial at that shard's point.

use reed_solomon_simd::ReedSolomonEncoder;
use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, GfElement, tables, utils};

use super::Shard;
use crate::crypto::simd_hash::ParallelHasher;
use crate::crypto::{Digest, Domain};
use crate::types::committee::Committee;
use crate::types::ids::NodeId;

/// Of each shard. 64 stripes fit in the L2 cache. The hasher needs whole KiB, and an odd number
/// spreads the stripes over the cache's sets.
const STRIPE_BYTES: usize = 5 << 10;

/// The low bytes of 32 symbols, and then their high bytes.
type Block = [u8; BLOCK_BYTES];
const BLOCK_BYTES: usize = 64;

pub(super) fn get_shard_bytes(encoding_bytes: usize, committee: &Committee) -> usize {
    encoding_bytes.div_ceil(committee.shard_threshold()).next_multiple_of(size_of::<GfElement>())
}

/// Returns the shard of `holder`, and only the digests of all n shards.
pub(super) fn encode_shard(
    encoding: &[u8],
    holder: NodeId,
    committee: &Committee,
) -> Result<(Vec<u8>, Vec<Digest>), reed_solomon_simd::Error> {
    let threshold = committee.shard_threshold();
    let shard_bytes = get_shard_bytes(encoding.len(), committee);
    let unpadded = encoding.chunks_exact(shard_bytes);
    let mut padded = unpadded.remainder().to_vec();
    padded.resize((threshold - unpadded.len()) * shard_bytes, 0);
    let originals: Vec<_> = unpadded.chain(padded.chunks(shard_bytes)).collect();

    let recovery_count = committee.size() - threshold;
    let mut encoder =
        ReedSolomonEncoder::new(threshold, recovery_count, STRIPE_BYTES.min(shard_bytes))?;
    let mut hasher = ParallelHasher::new(Domain::SHARD_LEAF, shard_bytes);
    let mut data = Vec::with_capacity(shard_bytes);
    loop {
        let span = data.len()..shard_bytes.min(data.len() + STRIPE_BYTES);
        let original_stripes = originals.iter().map(|original| &original[span.clone()]);
        encoder.reset(threshold, recovery_count, span.len())?;
        original_stripes.clone().try_for_each(|stripe| encoder.add_original_shard(stripe))?;
        let encoded = encoder.encode()?;
        let stripes: Vec<_> = original_stripes.chain(encoded.recovery_iter()).collect();
        data.extend_from_slice(stripes[holder.index()]);
        if let Some(digests) = hasher.add_parts(&stripes) {
            return Ok((data, digests));
        }
    }
}

/// The padded encoding, from exactly k shards of distinct holders. `None` if their sizes are invalid.
///
/// This interpolates only the missing parts. The library's decoder transforms all n shards twice.
pub(super) fn decode_shards(shards: &[&Shard]) -> Option<Vec<u8>> {
    let (threshold, shard_bytes) = (shards.len(), shards[0].data.len());
    if shard_bytes == 0
        || !shard_bytes.is_multiple_of(size_of::<GfElement>())
        || shards.iter().any(|shard| shard.data.len() != shard_bytes)
    {
        return None;
    }
    let interpolation = Interpolation::new(shards);
    let (mut encoding, mut missing) = (vec![0; threshold * shard_bytes], Vec::new());
    for (index, part) in encoding.chunks_mut(shard_bytes).enumerate() {
        match shards.iter().find(|shard| shard.holder.index() == index) {
            Some(shard) => part.copy_from_slice(&shard.data),
            None => missing.push((part, interpolation.compute_log_coefficients(index))),
        }
    }
    let (engine, mut term) = (DefaultEngine::new(), Vec::new());
    for start in (0..shard_bytes).step_by(STRIPE_BYTES) {
        let span = start..shard_bytes.min(start + STRIPE_BYTES);
        let stripes: Vec<_> = shards.iter().map(|it| pack_blocks(&it.data[span.clone()])).collect();
        for (part, log_coefficients) in &mut missing {
            let mut sum = vec![[0; BLOCK_BYTES]; stripes[0].len()];
            for (stripe, &log_coefficient) in stripes.iter().zip(&*log_coefficients) {
                term.clone_from(stripe);
                engine.mul(&mut term, log_coefficient);
                utils::xor(&mut sum, &term);
            }
            unpack_blocks(sum, &mut part[span.clone()]);
        }
    }
    Some(encoding)
}

/// A shard's last block may be short. Each of its halves is padded.
fn pack_blocks(bytes: &[u8]) -> Vec<Block> {
    let (blocks, tail) = bytes.as_chunks();
    let mut blocks = blocks.to_vec();
    if !tail.is_empty() {
        let (mut block, (low, high)) = ([0; BLOCK_BYTES], tail.split_at(tail.len() / 2));
        block[..low.len()].copy_from_slice(low);
        block[BLOCK_BYTES / 2..][..high.len()].copy_from_slice(high);
        blocks.push(block);
    }
    blocks
}

fn unpack_blocks(mut blocks: Vec<Block>, output: &mut [u8]) {
    if let Some(block) = blocks.get_mut(output.len() / BLOCK_BYTES) {
        let symbol_count = output.len() % BLOCK_BYTES / 2;
        block.copy_within(BLOCK_BYTES / 2..BLOCK_BYTES / 2 + symbol_count, symbol_count);
    }
    output.copy_from_slice(&blocks.as_flattened()[..output.len()]);
}

/// Lagrange interpolation in GF(2^16), where subtraction is XOR.
struct Interpolation {
    /// Those of the shards, and then those at which the library pads k to a power of two with zeros.
    points: Vec<usize>,
    /// By shard.
    log_denominators: Vec<i64>,
}

impl Interpolation {
    fn new(shards: &[&Shard]) -> Self {
        let padding = shards.len()..shards.len().next_power_of_two();
        let get_point = |index| if index < padding.start { index } else { index + padding.len() };
        let shard_points = shards.iter().map(|shard| get_point(shard.holder.index()));
        let points: Vec<_> = shard_points.clone().chain(padding.clone()).collect();
        let log_denominators = shard_points.map(|it| sum_log_differences(it, &points)).collect();
        Self { points, log_denominators }
    }

    /// By shard, the logarithm of its factor in the value at `target`, which is no shard's point.
    fn compute_log_coefficients(&self, target: usize) -> Vec<GfElement> {
        let log_product = sum_log_differences(target, &self.points);
        let compute_log = |(&point, log_denominator)| {
            let log: i64 = log_product - sum_log_differences(target, &[point]) - log_denominator;
            log.rem_euclid(GF_MODULUS.into()) as GfElement
        };
        self.points.iter().zip(&self.log_denominators).map(compute_log).collect()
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

                let Shard { holder, data, .. } = shards.iter().choose(&mut random).unwrap();
                let encoded = encode_shard(&padded[..size_bytes], *holder, &committee);
                assert!(encoded == Ok((data.to_vec(), digests)), "{threshold} x {shard_bytes}");
                let decoded = decode_shards(&shards.iter().sample(&mut random, threshold));
                assert!(decoded == Some(padded), "{threshold} x {shard_bytes}");
            }
        }
    }

    #[test]
    fn g2_shards_of_empty_odd_or_unequal_sizes_do_not_decode() {
        let mut shards = encode_with_library(&[1; 4], &create_committee(7));
        for sizes in [[0, 0], [3, 3], [2, 4]] {
            [shards[2].data, shards[3].data] = sizes.map(|size| vec![1; size].into());
            assert_eq!(decode_shards(&[&shards[2], &shards[3]]), None);
        }
    }
}
