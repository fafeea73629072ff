//! Arithmetic modulo `p = 2^255 - 19`, in SIMD lanes or one element at a time.

#[cfg(target_arch = "x86_64")]
pub(crate) mod ifma;
mod serial;
#[cfg(test)]
mod tests;

pub(crate) use self::serial::Element;

/// An integer below 2^255, lowest word first.
pub(crate) type Words = [u64; 4];

/// One independent element in each of `LANE_COUNT` lanes.
///
/// Every operation ends with a carry, so any result is a valid operand of any other.
pub(crate) trait FieldVector<const LANE_COUNT: usize>: Copy {
    /// Proves that the CPU has the instructions. So does a vector, since [`Self::load`] needs one.
    type Token: Copy;

    fn load(token: Self::Token, lanes: [&Words; LANE_COUNT]) -> Self;
    fn to_elements(&self) -> [Element; LANE_COUNT];
    fn add(&self, other: &Self) -> Self;
    fn subtract(&self, other: &Self) -> Self;
    fn multiply(&self, other: &Self) -> Self;
    /// Exchanges the lanes whose bit is set in `mask`.
    fn swap_lanes(&mut self, other: &mut Self, mask: u8);
    /// Moves the even lanes of both vectors to `self`, and the odd ones to `other`.
    fn deinterleave_lanes(&mut self, other: &mut Self);
}
