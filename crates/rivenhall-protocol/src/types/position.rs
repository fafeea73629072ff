//! Positions: one height per chain.

use crate::types::ids::Height;

/// Whether `position` is at most `bound` on every chain.
pub fn is_within(position: &[Height], bound: &[Height]) -> bool {
    position.iter().zip(bound).all(|(height, bound)| height <= bound)
}

pub fn compute_union(first: &[Height], second: &[Height]) -> Vec<Height> {
    first.iter().zip(second).map(|(first, second)| *first.max(second)).collect()
}

pub fn compute_intersection(first: &[Height], second: &[Height]) -> Vec<Height> {
    first.iter().zip(second).map(|(first, second)| *first.min(second)).collect()
}

/// Raises `position` to at least `other`, which may have fewer entries.
pub fn raise_heights(position: &mut [Height], other: &[Height]) {
    position.iter_mut().zip(other).for_each(|(height, other)| *height = *other.max(height));
}
