//! Finds the subscriptions whose patterns match a batch, without trying any pattern.
//!
//! A pattern's **shape** is its token count and the indexes of its wildcards. Its key is a hash of
//! the shape and the literal tokens, so a subject takes one lookup per shape. A collision of keys
//! only wakes a subscription, which applies its own filter.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use rivenhall_protocol::SubjectPattern;

/// Eight for each call of a client. This bounds the work per batch.
const MAX_CLIENT_PATTERNS: usize = 65_536;

/// In a client's distinct shapes, such as 64 of four tokens. This bounds the work per message.
const MAX_CLIENT_SHAPE_TOKENS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Shape {
    token_count: usize,
    /// One bit per token, of which a pattern of 255 bytes has at most 128.
    literal_mask: u128,
    is_prefix: bool,
}

impl Shape {
    fn new(pattern: &SubjectPattern) -> Self {
        let tokens = pattern.as_str().split('.');
        let literals = tokens.clone().enumerate().filter(|(_, token)| !matches!(*token, "*" | ">"));
        Self {
            literal_mask: literals.map(|(index, _)| 1 << index).sum(),
            token_count: tokens.count(),
            is_prefix: pattern.as_str().ends_with('>'),
        }
    }

    fn accepts_length(&self, token_count: usize) -> bool {
        token_count == self.token_count || (self.is_prefix && token_count > self.token_count)
    }
}

/// The number of patterns of each shape.
#[derive(Default)]
pub(super) struct ShapeCounts(BTreeMap<Shape, usize>);

impl ShapeCounts {
    pub(super) fn insert_patterns(&mut self, patterns: &[SubjectPattern]) {
        patterns.iter().for_each(|pattern| *self.0.entry(Shape::new(pattern)).or_default() += 1);
    }

    pub(super) fn remove_patterns(&mut self, patterns: &[SubjectPattern]) {
        for pattern in patterns {
            let entry = self.0.entry(Shape::new(pattern)).and_modify(|count| *count -= 1);
            if let Entry::Occupied(entry) = entry
                && *entry.get() == 0
            {
                entry.remove();
            }
        }
    }

    /// Whether one client may have these patterns in the indexes that all clients share.
    pub(super) fn is_within_client_limits(&self) -> bool {
        self.0.values().sum::<usize>() <= MAX_CLIENT_PATTERNS
            && self.0.keys().map(|it| it.token_count).sum::<usize>() <= MAX_CLIENT_SHAPE_TOKENS
    }
}

#[derive(Default)]
pub(super) struct PatternIndex {
    /// Each pattern's key, with the ID of its subscription.
    entries: BTreeSet<(u64, u64)>,
    shapes: ShapeCounts,
    hasher: RandomState,
}

impl PatternIndex {
    pub(super) fn insert_patterns(&mut self, id: u64, patterns: &[SubjectPattern]) {
        self.shapes.insert_patterns(patterns);
        for pattern in patterns {
            self.entries.insert((self.compute_pattern_key(pattern), id));
        }
    }

    pub(super) fn remove_patterns(&mut self, id: u64, patterns: &[SubjectPattern]) {
        self.shapes.remove_patterns(patterns);
        for pattern in patterns {
            self.entries.remove(&(self.compute_pattern_key(pattern), id));
        }
    }

    /// For each ID with a match, the range from the first to the last index of a matching subject.
    pub(super) fn find_matches<'a>(
        &self,
        subjects: impl Iterator<Item = &'a str>,
    ) -> BTreeMap<u64, Range<usize>> {
        let (mut ranges_by_key, mut token_hashes) = (BTreeMap::new(), Vec::new());
        for (index, subject) in subjects.enumerate() {
            token_hashes.clear();
            token_hashes.extend(self.hash_tokens(subject));
            for shape in self.shapes.0.keys().filter(|it| it.accepts_length(token_hashes.len())) {
                let key = self.compute_key(shape, &token_hashes);
                if self.list_ids(key).next().is_some() {
                    extend_range(&mut ranges_by_key, key, index..index + 1);
                }
            }
        }
        let mut ranges_by_id = BTreeMap::new();
        for (key, range) in ranges_by_key {
            self.list_ids(key).for_each(|id| extend_range(&mut ranges_by_id, id, range.clone()));
        }
        ranges_by_id
    }

    fn list_ids(&self, key: u64) -> impl Iterator<Item = u64> {
        self.entries.range((key, 0)..=(key, u64::MAX)).map(|&(_, id)| id)
    }

    fn hash_tokens(&self, text: &str) -> impl Iterator<Item = u64> {
        text.split('.').enumerate().map(|token| self.hasher.hash_one(token))
    }

    fn compute_pattern_key(&self, pattern: &SubjectPattern) -> u64 {
        self.compute_key(&Shape::new(pattern), &Vec::from_iter(self.hash_tokens(pattern.as_str())))
    }

    fn compute_key(&self, shape: &Shape, token_hashes: &[u64]) -> u64 {
        let indexes = (0..shape.token_count).filter(|index| shape.literal_mask >> index & 1 == 1);
        indexes
            .map(|index| token_hashes[index])
            .fold(self.hasher.hash_one(shape), u64::wrapping_add)
    }
}

fn extend_range(ranges: &mut BTreeMap<u64, Range<usize>>, key: u64, added: Range<usize>) {
    let range = ranges.entry(key).or_insert(added.clone());
    *range = range.start.min(added.start)..range.end.max(added.end);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn index_agrees_with_trying_every_pattern_until_all_are_removed() {
        let mut texts = Vec::from(["a", "b", "*", ">"].map(String::from));
        for index in 0..4 + 16 {
            texts.extend(["a", "b", "*", ">"].map(|token| format!("{}.{token}", texts[index])));
        }
        texts.extend(["a", "*"].map(|token| "a.".repeat(127) + token));
        let patterns = Vec::from_iter(texts.iter().flat_map(|text| text.parse::<SubjectPattern>()));
        let mut filters = Vec::from_iter((0..).zip(patterns.chunks(1).chain(patterns.chunks(5))));
        let subjects = Vec::from_iter(texts.iter().filter(|text| !text.contains(['*', '>'])));
        let mut index = PatternIndex::default();
        filters.iter().for_each(|&(id, filter)| index.insert_patterns(id, filter));
        while !filters.is_empty() {
            for batch in subjects.chunks(1).chain([&subjects[..]]) {
                let expected = filters.iter().filter_map(|&(id, filter)| {
                    let is_match = |subject: &&String| filter.iter().any(|it| it.matches(subject));
                    Some((
                        id,
                        batch.iter().position(is_match)?..batch.iter().rposition(is_match)? + 1,
                    ))
                });
                let matches = index.find_matches(batch.iter().map(|subject| subject.as_str()));
                assert_eq!(matches, expected.collect(), "{batch:?}");
            }
            let (id, filter) = filters.remove(filters.len() / 2);
            index.remove_patterns(id, filter);
        }
        assert!(index.entries.is_empty() && index.shapes.0.is_empty());
    }

    #[test]
    fn subject_takes_one_lookup_among_2000_patterns() {
        for template in ["orders.N", "orders.N.>", "*.N", "N.orders", "orders.*.N"] {
            let mut index = PatternIndex::default();
            for id in 0..2000 {
                index.insert_patterns(
                    id,
                    &[template.replace('N', &id.to_string()).parse().unwrap()],
                );
            }
            let subject = template.replace(['N', '*', '>'], "7");
            assert_eq!(index.shapes.0.len(), 1, "{template}");
            assert_eq!(index.find_matches([&*subject].into_iter()), [(7, 0..1)].into());
        }
    }

    #[test]
    fn client_limits_count_patterns_and_the_tokens_of_distinct_shapes() {
        let is_within_limits = |token_counts: &[usize]| {
            let texts = token_counts.iter().map(|&count| vec!["*"; count].join("."));
            let mut shapes = ShapeCounts::default();
            shapes.insert_patterns(&Vec::from_iter(texts.map(|text| text.parse().unwrap())));
            shapes.is_within_client_limits()
        };
        assert!(is_within_limits(&[128, 128, 127, 1]) && !is_within_limits(&[128, 127, 2]));
        assert!(is_within_limits(&vec![1; 65_536]) && !is_within_limits(&vec![1; 65_537]));
    }
}
