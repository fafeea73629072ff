//! The multiples of a point, and their selection by the digits of a scalar.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};

use crate::field::{Element, FieldVector};
use crate::point::{AffinePoint, Term};

/// `1 / i`, where `(i, 0)` is `EIGHT_TORSION[2]`.
const INVERSE_OF_I: Element = Element::from_words(&[
    0xc4ee1b274a0ea0b0,
    0x2f431806ad2fe478,
    0x2b4d00993dfbd7a7,
    0x2b8324804fc1df0b,
]);

/// A table has one row for each digit of a scalar.
#[derive(Clone, Copy, Debug)]
pub enum DigitBits {
    /// A table of 54 KiB
    Four = 4,
    /// A table of 387 KiB
    Eight = 8,
}

impl DigitBits {
    /// For tables that are read in turn. Without SIMD, halving the additions is worth up to 97 MiB.
    pub fn from_table_count(table_count: usize) -> Self {
        #[cfg(target_arch = "x86_64")]
        if crate::field::ifma::detect_support().is_some() {
            return Self::Four;
        }
        if table_count <= 256 { Self::Eight } else { Self::Four }
    }
}

pub struct PointTable {
    digit_bits: usize,
    /// Row `i` holds `m * 2^(i * digit_bits)` times the point, for `m` in `0..=2^(digit_bits - 1)`.
    multiples: Vec<AffinePoint>,
}

impl PointTable {
    pub fn new(mut point: EdwardsPoint, digit_bits: DigitBits) -> Self {
        let (digit_bits, mut multiples) = (digit_bits as usize, Vec::new());
        for _ in 0..256 / digit_bits {
            let mut multiple = EdwardsPoint::identity();
            multiples.push(multiple);
            for _ in 0..1 << (digit_bits - 1) {
                multiple += point;
                multiples.push(multiple);
            }
            point = multiple + multiple;
        }
        Self { digit_bits, multiples: convert_points(&multiples) }
    }

    /// Appends one term per row. They add up to `scalar` times the point. A scalar is below 2^253, so
    /// the last digit leaves no carry.
    pub(crate) fn select_terms<'a>(&'a self, scalar: &Scalar, terms: &mut Vec<Term<'a>>) {
        let (radix, mut is_negative) = (1 << self.digit_bits, false);
        for (row_index, row) in self.multiples.chunks_exact(radix / 2 + 1).enumerate() {
            let bit_offset = row_index * self.digit_bits;
            let bits = usize::from(scalar.as_bytes()[bit_offset / 8] >> (bit_offset % 8));
            // A digit above `radix / 2` is replaced by `digit - radix`, and a carry.
            let digit = (bits & (radix - 1)) + usize::from(is_negative);
            is_negative = digit > radix / 2;
            terms.push((&row[digit.min(radix - digit)], is_negative));
        }
    }
}

/// The library reveals only a point's `y`. But `(x, y) + (i, 0) = (iy, ix)`, which gives `x` without
/// a square root.
fn convert_points(points: &[EdwardsPoint]) -> Vec<AffinePoint> {
    let rotated = Vec::from_iter(points.iter().map(|point| point + EIGHT_TORSION[2]));
    let [y_values, i_x_values] = [points, &rotated].map(|points| {
        EdwardsPoint::compress_batch_alloc(points).into_iter().map(|it| Element::from_bytes(&it.0))
    });
    let x_values = i_x_values.map(|i_x| i_x.multiply(&INVERSE_OF_I));
    x_values.zip(y_values).map(|(x, y)| AffinePoint::new(x, y)).collect()
}
