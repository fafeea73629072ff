//! Multiplication of a fixed curve point by a public scalar, with additions only.
//!
//! curve25519-dalek's tables either run in constant time, and read every entry, or still double 256
//! times. The time of this one depends on the scalar, so it must never be used for signing.

use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};

/// A reduced scalar has 253 bits, and signed digits need one more for the last carry.
const SCALAR_BITS: usize = 254;
/// A digit is read from four bytes, at any bit offset in the first.
const MAX_DIGIT_BITS: usize = 25;

pub(crate) struct PointTable {
    digit_bits: usize,
    /// Row `i` holds `d * 2^(i * digit_bits)` times the point, for `d` in `1..=2^(digit_bits - 1)`.
    multiples: Vec<EdwardsPoint>,
}

impl PointTable {
    pub(crate) fn new(mut point: EdwardsPoint, digit_bits: usize) -> Self {
        assert!((2..=MAX_DIGIT_BITS).contains(&digit_bits), "digit_bits is {digit_bits}");
        let mut multiples = Vec::with_capacity(count_multiples(digit_bits));
        for _ in 0..SCALAR_BITS.div_ceil(digit_bits) {
            let mut multiple = EdwardsPoint::identity();
            for _ in 0..get_max_digit(digit_bits) {
                multiple += point;
                multiples.push(multiple);
            }
            point = multiple + multiple;
        }
        Self { digit_bits, multiples }
    }

    pub(crate) fn compute_size_bytes(digit_bits: usize) -> usize {
        count_multiples(digit_bits) * size_of::<EdwardsPoint>()
    }

    /// Appends points whose sum is `scalar` times this table's. Copying them before any addition
    /// lets their cache misses overlap.
    pub(crate) fn collect_terms(&self, scalar: &Scalar, terms: &mut Terms) {
        let max_digit = get_max_digit(self.digit_bits);
        let (radix, mut bytes, mut is_negative) = (2 * max_digit, [0; 36], false);
        bytes[..32].copy_from_slice(scalar.as_bytes());
        for (row_index, row) in self.multiples.chunks_exact(max_digit).enumerate() {
            let bit_offset = row_index * self.digit_bits;
            let word = u32::from_le_bytes(bytes[bit_offset / 8..].as_chunks().0[0]) as usize;
            // A digit above `max_digit` is replaced by `digit - radix`, and a carry.
            let digit = ((word >> (bit_offset % 8)) & (radix - 1)) + usize::from(is_negative);
            is_negative = digit > max_digit;
            let magnitude = if is_negative { radix - digit } else { digit };
            if magnitude > 0 {
                terms.0[usize::from(is_negative)].push(row[magnitude - 1]);
            }
        }
    }
}

/// The points to add, and the points to subtract.
pub(crate) struct Terms([Vec<EdwardsPoint>; 2]);

impl Terms {
    pub(crate) fn new() -> Self {
        Self([(); 2].map(|()| Vec::with_capacity(64)))
    }

    /// Removes all terms.
    pub(crate) fn take_sum(&mut self) -> EdwardsPoint {
        let sum: EdwardsPoint = self.0[0].iter().sum();
        let sum = self.0[1].iter().fold(sum, |sum, term| sum - term);
        self.0.iter_mut().for_each(Vec::clear);
        sum
    }
}

fn get_max_digit(digit_bits: usize) -> usize {
    1 << (digit_bits - 1)
}

fn count_multiples(digit_bits: usize) -> usize {
    SCALAR_BITS.div_ceil(digit_bits) * get_max_digit(digit_bits)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    #[test]
    fn every_digit_size_gives_the_product_of_the_library() {
        let point = EdwardsPoint::mul_base(&Scalar::from(7_u8)) + EIGHT_TORSION[1];
        let powers = std::iter::successors(Some(Scalar::ONE), |power| Some(power + power));
        let boundaries = powers.take(254).flat_map(|power| [power, power - Scalar::ONE, -power]);
        let random =
            (0..=u8::MAX).map(|seed| Scalar::from_bytes_mod_order(blake3::hash(&[seed]).into()));
        let tables = Vec::from_iter((2..=11).map(|digit_bits| PointTable::new(point, digit_bits)));
        let mut terms = Terms::new();
        for scalar in boundaries.chain(random) {
            let expected = point * scalar;
            for table in &tables {
                table.collect_terms(&scalar, &mut terms);
                assert_eq!(terms.take_sum(), expected, "{scalar:?}, {} bits", table.digit_bits);
            }
        }
    }
}
