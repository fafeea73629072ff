//! A single element. It serves CPUs without a SIMD implementation, and all work outside the sums.

use super::{FieldVector, Words};

pub(super) const LIMB_COUNT: usize = 5;
pub(super) const LIMB_BITS: u32 = 51;
pub(super) const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
/// A subtraction adds this first, so that no limb becomes negative.
pub(super) const TWICE_P: [u64; LIMB_COUNT] =
    [2 * (LIMB_MASK - 18), 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK];

/// Radix 2^51, lowest limb first. Invariant: every limb is below `2^51 + 2^46`.
#[derive(Clone, Copy)]
pub(crate) struct Element(pub(super) [u64; LIMB_COUNT]);

impl Element {
    pub(crate) const ONE: Self = Self([1, 0, 0, 0, 0]);

    #[inline]
    pub(crate) const fn from_words(words: &Words) -> Self {
        Self([
            words[0] & LIMB_MASK,
            (words[0] >> 51 | words[1] << 13) & LIMB_MASK,
            (words[1] >> 38 | words[2] << 26) & LIMB_MASK,
            (words[2] >> 25 | words[3] << 39) & LIMB_MASK,
            (words[3] >> 12) & LIMB_MASK,
        ])
    }

    /// Reads a little-endian integer, and ignores its bit 255.
    pub(crate) fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self::from_words(&std::array::from_fn(|it| u64::from_le_bytes(bytes.as_chunks().0[it])))
    }

    /// The representative below `p`.
    pub(crate) fn to_words(self) -> Words {
        // The value is below 2p, so `(value + 19) >> 255` is its quotient by p.
        let quotient = self.0.iter().fold(19, |carry, limb| (limb + carry) >> LIMB_BITS);
        // Subtracting p adds 19 and drops the last carry.
        let mut carry = 19 * quotient;
        let limbs = self.0.map(|limb| {
            let sum = limb + carry;
            carry = sum >> LIMB_BITS;
            sum & LIMB_MASK
        });
        std::array::from_fn(|index| {
            let shift = (u64::BITS - LIMB_BITS) * index as u32;
            limbs[index] >> shift | limbs[index + 1] << (LIMB_BITS - shift)
        })
    }

    /// Each carry is below 2^13. The highest one wraps around, because `2^255 = 19`.
    #[inline(always)]
    fn carry_limbs(self) -> Self {
        Self(std::array::from_fn(|index| {
            let carry = self.0[(index + LIMB_COUNT - 1) % LIMB_COUNT] >> LIMB_BITS;
            (self.0[index] & LIMB_MASK) + if index == 0 { 19 * carry } else { carry }
        }))
    }

    fn square_repeatedly(self, count: usize) -> Self {
        (0..count).fold(self, |power, _| power.multiply(&power))
    }

    /// Raises to the power `p - 2 = (2^250 - 1) * 2^5 + 11`. `ones_N` has the exponent `2^N - 1`.
    pub(crate) fn invert(self) -> Self {
        let power_2 = self.square_repeatedly(1);
        let power_9 = power_2.square_repeatedly(2).multiply(&self);
        let power_11 = power_9.multiply(&power_2);
        let ones_5 = power_11.square_repeatedly(1).multiply(&power_9);
        let ones_10 = ones_5.square_repeatedly(5).multiply(&ones_5);
        let ones_20 = ones_10.square_repeatedly(10).multiply(&ones_10);
        let ones_40 = ones_20.square_repeatedly(20).multiply(&ones_20);
        let ones_50 = ones_40.square_repeatedly(10).multiply(&ones_10);
        let ones_100 = ones_50.square_repeatedly(50).multiply(&ones_50);
        let ones_200 = ones_100.square_repeatedly(100).multiply(&ones_100);
        let ones_250 = ones_200.square_repeatedly(50).multiply(&ones_50);
        ones_250.square_repeatedly(5).multiply(&power_11)
    }
}

impl FieldVector<1> for Element {
    type Token = ();

    #[inline]
    fn load((): (), [words]: [&Words; 1]) -> Self {
        Self::from_words(words)
    }

    fn to_elements(&self) -> [Element; 1] {
        [*self]
    }

    #[inline]
    fn add(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] + other.0[index])).carry_limbs()
    }

    #[inline]
    fn subtract(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|it| self.0[it] + TWICE_P[it] - other.0[it])).carry_limbs()
    }

    /// A column is below 2^109, and the last one below 2^105, so each carry is below 2^59.
    #[inline(always)]
    fn multiply(&self, other: &Self) -> Self {
        let mut limbs = [0; LIMB_COUNT];
        for index in 0..LIMB_COUNT {
            let mut column = 0;
            for (left_index, &left) in self.0.iter().enumerate() {
                let right = other.0[(index + LIMB_COUNT - left_index) % LIMB_COUNT];
                let right = if left_index > index { 19 * right } else { right };
                column += u128::from(left) * u128::from(right);
            }
            let (carry, next_index) = ((column >> LIMB_BITS) as u64, (index + 1) % LIMB_COUNT);
            limbs[index] += column as u64 & LIMB_MASK;
            limbs[next_index] += if next_index == 0 { 19 * carry } else { carry };
        }
        Self(limbs).carry_limbs()
    }

    #[inline]
    fn swap_lanes(&mut self, other: &mut Self, mask: u8) {
        for (left, right) in self.0.iter_mut().zip(&mut other.0) {
            (*left, *right) =
                std::hint::select_unpredictable(mask == 1, (*right, *left), (*left, *right));
        }
    }

    fn deinterleave_lanes(&mut self, _: &mut Self) {}
}
