//! The sums of table entries, in eight lanes if the CPU has AVX-512 IFMA, and otherwise in one.
//!
//! The lanes take the rows of a table in turn, so a single sum fills all of them. Consecutive sums
//! then share the additions across lanes, and all share one field inversion.

use curve25519_dalek::Scalar;
use curve25519_dalek::edwards::CompressedEdwardsY;

#[cfg(target_arch = "x86_64")]
use crate::field::ifma;
use crate::field::{Element, FieldVector};
use crate::point::{PointVector, compress_points};
use crate::table::PointTable;

/// A table's entries are rarely in the cache. They are requested this many additions ahead, so that
/// the misses overlap with the arithmetic.
const PREFETCH_DISTANCE: usize = 3;

/// The expression `aP + bQ`.
pub type Sum<'a> = [(Scalar, &'a PointTable); 2];

/// The canonical encoding of each sum.
pub fn compute_sums(sums: &[Sum]) -> Vec<CompressedEdwardsY> {
    if sums.is_empty() {
        return Vec::new();
    }
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code, reason = "instructions that are selected at run time")]
    // SAFETY: the token proves that the CPU has the features of that function.
    if let Some(token) = ifma::detect_support() {
        return unsafe { compute_with_ifma(token, sums) };
    }
    compute_in_lanes::<Element, 1>((), sums)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn compute_with_ifma(token: ifma::Token, sums: &[Sum]) -> Vec<CompressedEdwardsY> {
    compute_in_lanes::<ifma::Vector, 8>(token, sums)
}

/// `LANE_COUNT` divides the row count of every table.
#[inline(always)]
fn compute_in_lanes<V: FieldVector<LANE_COUNT>, const LANE_COUNT: usize>(
    token: V::Token,
    sums: &[Sum],
) -> Vec<CompressedEdwardsY> {
    let identity = PointVector::<V, LANE_COUNT>::create_identity(token);
    let group_length = sums.len().min(LANE_COUNT);
    let mut terms = Vec::with_capacity(96 * group_length);
    let (mut term_counts, mut vectors) =
        (Vec::with_capacity(group_length), Vec::with_capacity(group_length));
    let mut points = Vec::with_capacity(sums.len());
    for group in sums.chunks(LANE_COUNT) {
        terms.clear();
        term_counts.clear();
        for sum in group {
            let start = terms.len();
            sum.iter().for_each(|(scalar, table)| table.select_terms(scalar, &mut terms));
            term_counts.push(terms.len() - start);
        }
        let mut unrequested = terms.iter();
        let mut prefetch_terms =
            |count| unrequested.by_ref().take(count).for_each(|term| term.0.prefetch_lines());
        prefetch_terms(PREFETCH_DISTANCE * LANE_COUNT);
        let mut steps = terms.as_chunks().0.iter();
        vectors.clear();
        for term_count in &term_counts {
            let mut vector = identity;
            for lanes in steps.by_ref().take(term_count / LANE_COUNT) {
                prefetch_terms(LANE_COUNT);
                vector.add_terms(token, lanes);
            }
            vectors.push(vector);
        }
        // Each round halves the lanes per sum.
        for _ in 0..LANE_COUNT.ilog2() {
            let pair_count = vectors.len().div_ceil(2);
            for index in 0..pair_count {
                let second = *vectors.get(2 * index + 1).unwrap_or(&identity);
                vectors[index] = vectors[2 * index].add_adjacent_lanes(token, second);
            }
            vectors.truncate(pair_count);
        }
        points.extend(&vectors[0].to_coordinates()[..group.len()]);
    }
    compress_points(&points)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::EdwardsPoint;
    use curve25519_dalek::constants::EIGHT_TORSION;
    use rand::prelude::*;

    use super::*;
    use crate::DigitBits;

    fn generate_scalars(generator: &mut StdRng) -> Vec<Scalar> {
        let powers = std::iter::successors(Some(Scalar::ONE), |power| Some(power + power));
        let boundaries = powers.take(254).flat_map(|power| [power, power - Scalar::ONE, -power]);
        let repeated_digits = (0..=u8::MAX)
            .map(|byte| std::array::from_fn(|index| if index < 31 { byte } else { byte & 0x0f }));
        let encodings = repeated_digits.chain((0..100).map(|_| generator.random()));
        let mut scalars =
            Vec::from_iter(boundaries.chain(encodings.map(Scalar::from_bytes_mod_order)));
        scalars.shuffle(generator);
        scalars
    }

    #[test]
    #[should_panic(expected = "z = 0")]
    fn zero_denominator_gives_no_encoding() {
        compress_points(&[[Element::ONE; 3], [Element::from_words(&[0; 4]); 3]]);
    }

    #[test]
    fn sums_match_the_library_for_every_group_size_and_torsion_component() {
        let mut generator = StdRng::seed_from_u64(0);
        for torsion in EIGHT_TORSION {
            let scalars = generate_scalars(&mut generator);
            let [first, other] = [(); 2].map(|()| {
                EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(generator.random()))
            });
            let first_table = PointTable::new(first, DigitBits::Eight);
            let cases = [torsion + first, torsion - first, torsion + other, torsion]
                .map(|point| (point, DigitBits::Four));
            for (second, digit_bits) in
                cases.into_iter().chain([(torsion + other, DigitBits::Eight)])
            {
                let second_table = PointTable::new(second, digit_bits);
                // Equal scalars make opposite points cancel.
                let pairs =
                    scalars.as_chunks().0[..200].iter().flat_map(|&[a, b]| [(a, a), (a, b)]);
                let sums =
                    Vec::from_iter(pairs.map(|(a, b)| [(a, &first_table), (b, &second_table)]));
                let mut remaining = &sums[..];
                while let Some(group) = remaining.split_off(..generator.random_range(0..=17)) {
                    let expected = group.iter().map(|[(a, _), (b, _)]| a * first + b * second);
                    let expected = Vec::from_iter(expected.map(|point| point.compress()));
                    assert_eq!(compute_sums(group), expected);
                    assert_eq!(compute_in_lanes::<Element, 1>((), group), expected);
                }
            }
        }
    }
}
