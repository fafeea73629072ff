//! Finds the subscriptions whose patterns match a subject, without trying every pattern.
//!
//! A pattern is listed under one of its literal tokens: the one with the shortest list. That takes
//! one entry per pattern, where a trie takes up to 128 nodes.

use std::collections::HashMap;
use std::hash::BuildHasher;

use rivenhall_protocol::SubjectPattern;

/// The key of the patterns that have no literal token.
const WILDCARD_KEY: u64 = 0;

#[derive(Default)]
pub(super) struct PatternIndex {
    /// By the hash of a token and its index. Each list is in the order of the IDs.
    lists: HashMap<u64, Vec<(u64, SubjectPattern)>>,
}

impl PatternIndex {
    pub(super) fn insert_pattern(&mut self, id: u64, pattern: &SubjectPattern) {
        let text = pattern.to_string();
        let key = self.list_keys(&text).min_by_key(|key| self.lists.get(key).map_or(0, Vec::len));
        let list = self.lists.entry(key.unwrap_or(WILDCARD_KEY)).or_default();
        list.insert(list.partition_point(|it| it.0 <= id), (id, pattern.clone()));
    }

    /// May also remove other patterns of `id`.
    pub(super) fn remove_pattern(&mut self, id: u64, pattern: &SubjectPattern) {
        for key in Vec::from_iter(self.list_keys(&pattern.to_string()).chain([WILDCARD_KEY])) {
            let Some(list) = self.lists.get_mut(&key) else { continue };
            list.drain(list.partition_point(|it| it.0 < id)..list.partition_point(|it| it.0 <= id));
            if list.is_empty() {
                self.lists.remove(&key);
            }
        }
    }

    /// Yields an ID once for each of its patterns that matches.
    pub(super) fn find_matches(&self, subject: &str) -> impl Iterator<Item = u64> {
        self.list_candidates(subject).filter(|it| it.1.matches(subject)).map(|it| it.0)
    }

    fn list_candidates(&self, subject: &str) -> impl Iterator<Item = &(u64, SubjectPattern)> {
        let keys = self.list_keys(subject).chain([WILDCARD_KEY]);
        keys.filter_map(|key| self.lists.get(&key)).flatten()
    }

    fn list_keys(&self, text: &str) -> impl Iterator<Item = u64> {
        let literals =
            text.split('.').enumerate().filter(|(_, token)| !matches!(*token, "*" | ">"));
        literals.map(|literal| self.lists.hasher().hash_one(literal))
    }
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
        let patterns = texts.iter().flat_map(|text| text.parse::<SubjectPattern>());
        let (mut patterns, mut index) =
            (Vec::from_iter((0..).zip(patterns)), PatternIndex::default());
        patterns.iter().for_each(|(id, pattern)| index.insert_pattern(*id, pattern));
        while !patterns.is_empty() {
            for subject in texts.iter().filter(|text| !text.contains(['*', '>'])) {
                let mut ids = Vec::from_iter(index.find_matches(subject));
                ids.sort_unstable();
                let expected = patterns.iter().filter(|it| it.1.matches(subject)).map(|it| it.0);
                assert_eq!(ids, Vec::from_iter(expected), "{subject}");
            }
            let (id, pattern) = patterns.remove(patterns.len() / 2);
            index.remove_pattern(id, &pattern);
        }
        assert!(index.lists.is_empty());
    }

    #[test]
    fn subject_is_tried_against_few_of_2000_patterns() {
        for template in ["orders.N", "orders.N.>", "*.N", "N.orders", "orders.*.N"] {
            let mut index = PatternIndex::default();
            for id in 0..2000 {
                index.insert_pattern(id, &template.replace('N', &id.to_string()).parse().unwrap());
            }
            let subject = template.replace(['N', '*', '>'], "7");
            assert!(index.list_candidates(&subject).count() <= 2, "{template}");
            assert!(index.find_matches(&subject).eq([7]), "{template}");
        }
    }
}
