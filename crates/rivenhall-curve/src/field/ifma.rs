//! Eight elements, with the 52-bit multiplications of AVX-512 IFMA.

use std::arch::x86_64::*;

use bytemuck::must_cast;

use super::serial::{LIMB_BITS, LIMB_COUNT, LIMB_MASK, TWICE_P};
use super::{Element, Words};

const LANE_COUNT: usize = 8;

#[derive(Clone, Copy)]
pub(crate) struct Token(());

pub(crate) fn detect_support() -> Option<Token> {
    (is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq"))
        .then_some(Token(()))
}

/// Radix 2^51. Invariant: every limb is below `2^51 + 2^18`, so it fits the 52 bits that IFMA reads.
#[derive(Clone, Copy)]
pub(crate) struct Vector(pub(super) [__m512i; LIMB_COUNT]);

// A safe trait method cannot have the `target_feature` attribute itself.
// SAFETY: each method receives a token or a vector, so the CPU has the module's features.
#[expect(unsafe_code, reason = "instructions that are selected at run time")]
impl super::FieldVector<LANE_COUNT> for Vector {
    type Token = Token;

    #[inline(always)]
    fn load(_: Token, lanes: [&Words; LANE_COUNT]) -> Self {
        unsafe { load(lanes) }
    }

    #[inline(always)]
    fn to_elements(&self) -> [Element; LANE_COUNT] {
        unsafe { to_elements(self) }
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        unsafe { add(self, other) }
    }

    #[inline(always)]
    fn subtract(&self, other: &Self) -> Self {
        unsafe { subtract(self, other) }
    }

    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        unsafe { multiply(self, other) }
    }

    #[inline(always)]
    fn swap_lanes(&mut self, other: &mut Self, mask: u8) {
        unsafe { swap_lanes(self, other, mask) }
    }

    #[inline(always)]
    fn deinterleave_lanes(&mut self, other: &mut Self) {
        unsafe { deinterleave_lanes(self, other) }
    }
}

#[inline(always)]
fn splat(value: u64) -> __m512i {
    must_cast([value; LANE_COUNT])
}

/// Three rounds of deinterleaving would transpose 8 by 8 words. Two transpose 8 by 4.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn load(lanes: [&Words; LANE_COUNT]) -> Vector {
    let mut words = [splat(0); 4];
    for (index, register) in words.iter_mut().enumerate() {
        let low_half = _mm512_castsi256_si512(must_cast(*lanes[2 * index]));
        *register = _mm512_inserti64x4::<1>(low_half, must_cast(*lanes[2 * index + 1]));
    }
    for _ in 0..2 {
        let (first, second) = (split_lanes(words[0], words[1]), split_lanes(words[2], words[3]));
        words = [first.0, second.0, first.1, second.1];
    }
    let join_bits = |low, high| _mm512_and_si512(_mm512_or_si512(low, high), splat(LIMB_MASK));
    Vector([
        join_bits(words[0], splat(0)),
        join_bits(_mm512_srli_epi64::<51>(words[0]), _mm512_slli_epi64::<13>(words[1])),
        join_bits(_mm512_srli_epi64::<38>(words[1]), _mm512_slli_epi64::<26>(words[2])),
        join_bits(_mm512_srli_epi64::<25>(words[2]), _mm512_slli_epi64::<39>(words[3])),
        join_bits(_mm512_srli_epi64::<12>(words[3]), splat(0)),
    ])
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn to_elements(vector: &Vector) -> [Element; LANE_COUNT] {
    let limbs: [[u64; LANE_COUNT]; LIMB_COUNT] = must_cast(vector.0);
    std::array::from_fn(|lane| Element(std::array::from_fn(|index| limbs[index][lane])))
}

/// Each carry is below 2^13. The highest one wraps around, because `2^255 = 19`.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn carry_limbs(input: Vector) -> Vector {
    let mut output = input;
    for (index, limb) in output.0.iter_mut().enumerate() {
        let low_bits = _mm512_and_si512(*limb, splat(LIMB_MASK));
        let carry = _mm512_srli_epi64::<LIMB_BITS>(input.0[(index + LIMB_COUNT - 1) % LIMB_COUNT]);
        *limb = match index {
            0 => _mm512_madd52lo_epu64(low_bits, carry, splat(19)),
            _ => _mm512_add_epi64(low_bits, carry),
        };
    }
    output
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn add(&(mut left): &Vector, right: &Vector) -> Vector {
    for (index, limb) in left.0.iter_mut().enumerate() {
        *limb = _mm512_add_epi64(*limb, right.0[index]);
    }
    carry_limbs(left)
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn subtract(&(mut left): &Vector, right: &Vector) -> Vector {
    for (index, limb) in left.0.iter_mut().enumerate() {
        *limb = _mm512_sub_epi64(_mm512_add_epi64(*limb, splat(TWICE_P[index])), right.0[index]);
    }
    carry_limbs(left)
}

/// IFMA splits a product at bit 52, so its high half counts twice in the next column. A column is
/// below `15 * 2^52`, and a limb below 2^61 before the carry.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn multiply(left: &Vector, right: &Vector) -> Vector {
    let [mut low, mut high] = [[splat(0); 2 * LIMB_COUNT]; 2];
    for (left_index, &left) in left.0.iter().enumerate() {
        for (right_index, &right) in right.0.iter().enumerate() {
            let index = left_index + right_index;
            low[index] = _mm512_madd52lo_epu64(low[index], left, right);
            high[index + 1] = _mm512_madd52hi_epu64(high[index + 1], left, right);
        }
    }
    let sum_column = |it: usize| _mm512_add_epi64(low[it], _mm512_slli_epi64::<1>(high[it]));
    let mut product = *left;
    for (index, limb) in product.0.iter_mut().enumerate() {
        let wrapped = _mm512_mullo_epi64(sum_column(index + LIMB_COUNT), splat(19));
        *limb = _mm512_add_epi64(sum_column(index), wrapped);
    }
    carry_limbs(product)
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn swap_lanes(left: &mut Vector, right: &mut Vector, mask: u8) {
    let blend_lanes = |kept, replacement| _mm512_mask_blend_epi64(mask, kept, replacement);
    for (left, right) in left.0.iter_mut().zip(&mut right.0) {
        (*left, *right) = (blend_lanes(*left, *right), blend_lanes(*right, *left));
    }
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn deinterleave_lanes(left: &mut Vector, right: &mut Vector) {
    for (left, right) in left.0.iter_mut().zip(&mut right.0) {
        (*left, *right) = split_lanes(*left, *right);
    }
}

/// The even lanes of both registers, and their odd lanes.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn split_lanes(first: __m512i, second: __m512i) -> (__m512i, __m512i) {
    (
        _mm512_permutex2var_epi64(first, _mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14), second),
        _mm512_permutex2var_epi64(first, _mm512_setr_epi64(1, 3, 5, 7, 9, 11, 13, 15), second),
    )
}
