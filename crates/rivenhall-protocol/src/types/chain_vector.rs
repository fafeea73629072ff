//! Vectors with one value per chain.

use std::ops::{Index, IndexMut};
use std::{fmt, iter};

use serde::{Deserialize, Serialize};

use crate::types::ids::{Height, NodeId};

/// One height per chain.
pub type Position = ChainVector<Height>;

/// A value of a [`ChainVector`]. `ZERO` is the least one.
pub trait ChainValue: Copy + Ord + 'static {
    const ZERO: &'static Self;
}

impl ChainValue for Height {
    const ZERO: &'static Self = &Height(0);
}

/// M1: a value for every chain. A missing entry is zero, so a vector from before a chain was added
/// stays valid. It is encoded as its stored entries, trailing zeros included.
///
/// It does not dereference to a slice, because `zip` would drop the chains that one side lacks.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ChainVector<T>(Vec<T>);

impl<T: ChainValue> ChainVector<T> {
    /// Zero on every chain, without stored entries.
    pub const ZERO: &'static Self = &Self(Vec::new());

    /// Stores a zero for each of `chain_count` chains.
    pub fn zeroed(chain_count: usize) -> Self {
        Self(vec![*T::ZERO; chain_count])
    }

    /// The number of stored entries.
    #[inline]
    pub fn chain_count(&self) -> usize {
        self.0.len()
    }

    /// The stored entries.
    #[inline]
    pub fn as_slice(&self) -> &[T] {
        &self.0
    }

    /// The stored entries with their chains.
    #[inline]
    pub fn entries(&self) -> impl ExactSizeIterator<Item = (NodeId, T)> + Clone + '_ {
        self.values().enumerate().map(|(index, value)| (NodeId(index as u16), value))
    }

    /// The stored entries.
    #[inline]
    pub fn values(&self) -> impl ExactSizeIterator<Item = T> + Clone + '_ {
        self.0.iter().copied()
    }

    /// The value of every chain without end, to `zip` with a collection that has all chains.
    #[inline]
    pub fn padded_values(&self) -> impl Iterator<Item = T> + Clone + '_ {
        self.values().chain(iter::repeat(*T::ZERO))
    }

    pub fn is_zero(&self) -> bool {
        is_all_zero(&self.0)
    }

    /// Whether `self` is at most `bound` on every chain.
    #[inline]
    pub fn is_within(&self, bound: &Self) -> bool {
        let (shared, rest) = self.split_at_end_of(bound);
        shared.iter().zip(&bound.0).all(|(value, bound)| value <= bound) && is_all_zero(rest)
    }

    /// How many stored entries precede the first one above `bound`. The first `known_count` are
    /// not compared again.
    #[inline]
    pub(crate) fn count_leading_within(&self, bound: &Self, known_count: usize) -> usize {
        let is_above = |&index: &usize| self.0[index] > bound[NodeId(index as u16)];
        (known_count..self.0.len()).find(is_above).unwrap_or(self.0.len())
    }

    /// The higher value of each chain.
    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        self.combine(other, T::max)
    }

    /// The lower value of each chain.
    #[must_use]
    pub fn intersection(&self, other: &Self) -> Self {
        self.combine(other, T::min)
    }

    /// Raises each chain to at least its value in `other`.
    #[inline]
    pub fn raise_to(&mut self, other: &Self) {
        self.merge(other, T::max);
    }

    /// Lowers each chain to at most its value in `other`.
    #[inline]
    pub fn lower_to(&mut self, other: &Self) {
        self.merge(other, T::min);
    }

    /// Raises `chain` to at least `value`.
    #[inline]
    pub fn raise_entry(&mut self, chain: NodeId, value: T) {
        if value > self[chain] {
            self[chain] = value;
        }
    }

    /// Overwrites the stored entries.
    pub fn fill(&mut self, value: T) {
        self.0.fill(value);
    }

    /// Sets every chain to zero, and stores no entry.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    fn combine(&self, other: &Self, select: impl Fn(T, T) -> T) -> Self {
        let mut result = self.clone();
        result.merge(other, select);
        result
    }

    #[inline]
    fn merge(&mut self, other: &Self, select: impl Fn(T, T) -> T) {
        self.grow(other.0.len());
        let (shared, rest) = self.0.split_at_mut(other.0.len());
        shared.iter_mut().zip(&other.0).for_each(|(value, &other)| *value = select(*value, other));
        rest.iter_mut().for_each(|value| *value = select(*value, *T::ZERO));
    }

    #[inline]
    fn grow(&mut self, chain_count: usize) {
        if self.0.len() < chain_count {
            self.0.resize(chain_count, *T::ZERO);
        }
    }

    #[inline]
    fn split_at_end_of(&self, other: &Self) -> (&[T], &[T]) {
        self.0.split_at(self.0.len().min(other.0.len()))
    }
}

#[inline]
fn is_all_zero<T: ChainValue>(values: &[T]) -> bool {
    values.iter().all(|value| value == T::ZERO)
}

impl<T: ChainValue> Index<NodeId> for ChainVector<T> {
    type Output = T;

    #[inline]
    fn index(&self, chain: NodeId) -> &T {
        self.0.get(chain.index()).unwrap_or(T::ZERO)
    }
}

/// Stores the entry of `chain` if it is missing.
impl<T: ChainValue> IndexMut<NodeId> for ChainVector<T> {
    #[inline]
    fn index_mut(&mut self, chain: NodeId) -> &mut T {
        self.grow(chain.index() + 1);
        &mut self.0[chain.index()]
    }
}

impl<T: ChainValue> PartialEq for ChainVector<T> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        let (shared, rest) = self.split_at_end_of(other);
        let (other_shared, other_rest) = other.split_at_end_of(self);
        shared == other_shared && is_all_zero(rest) && is_all_zero(other_rest)
    }
}

impl<T: ChainValue> Eq for ChainVector<T> {}

/// The derived `clone_from` would allocate.
impl<T: Clone> Clone for ChainVector<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }

    fn clone_from(&mut self, source: &Self) {
        self.0.clone_from(&source.0);
    }
}

impl<T: fmt::Debug> fmt::Debug for ChainVector<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl<T> From<Vec<T>> for ChainVector<T> {
    fn from(values: Vec<T>) -> Self {
        Self(values)
    }
}

impl<T, const N: usize> From<[T; N]> for ChainVector<T> {
    fn from(values: [T; N]) -> Self {
        Self(values.into())
    }
}

/// Takes the values of chains 0, 1, and so on.
impl<T> FromIterator<T> for ChainVector<T> {
    #[inline]
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        Self(values.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::codec;

    const CHAIN_COUNT: u16 = 3;

    /// Every position of up to three chains with heights up to 2.
    fn list_positions() -> Vec<Position> {
        let list_of_length = |length: u32| {
            let get_digit = |number: u64, index| Height(number / 3u64.pow(index) % 3);
            (0..3u64.pow(length))
                .map(move |number| (0..length).map(|index| get_digit(number, index)).collect())
        };
        (0..=CHAIN_COUNT.into()).flat_map(list_of_length).collect()
    }

    fn list_all_heights(position: &Position) -> Vec<Height> {
        (0..CHAIN_COUNT).map(|chain| position[NodeId(chain)]).collect()
    }

    #[test]
    fn m1_missing_entries_count_as_zero_in_every_operation() {
        let positions = list_positions();
        for first in &positions {
            for second in &positions {
                let pairs = iter::zip(list_all_heights(first), list_all_heights(second));
                let highest = Vec::from_iter(pairs.clone().map(|(a, b)| a.max(b)));
                let lowest = Vec::from_iter(pairs.clone().map(|(a, b)| a.min(b)));
                let context = format!("{first:?} and {second:?}");
                assert_eq!(first == second, highest == lowest, "{context}");
                assert_eq!(
                    first.is_within(second),
                    pairs.clone().all(|(a, b)| a <= b),
                    "{context}"
                );
                assert_eq!(list_all_heights(&first.union(second)), highest, "{context}");
                assert_eq!(list_all_heights(&first.intersection(second)), lowest, "{context}");
                let leading_count = pairs.take_while(|(a, b)| a <= b).count();
                let expected_count = leading_count.min(first.chain_count());
                assert_eq!(first.count_leading_within(second, 0), expected_count, "{context}");
            }
        }
    }

    #[test]
    fn m1_assignment_adds_a_chain() {
        let mut position = Position::from([Height(1)]);
        position[NodeId(2)] = Height(5);
        position.raise_entry(NodeId(2), Height(4));
        position.raise_entry(NodeId(3), Height(6));
        assert_eq!(position.as_slice(), [1, 0, 5, 6].map(Height));
    }

    #[test]
    fn encoding_keeps_trailing_zeros() {
        let heights = vec![Height(300), Height(0)];
        assert_eq!(codec::encode(&Position::from(heights.clone())), codec::encode(&heights));
    }
}
