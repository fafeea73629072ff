//! A sorted map whose clones share their unchanged pages.
//!
//! Checkpoints and snapshots clone the state of up to millions of producers. A `BTreeMap` would be
//! copied whole, and leaves its nodes half empty when keys arrive in ascending order.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

use serde::de::{Error, MapAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// 10 KiB of producers: an insertion moves at most that, and a million take 4,000 pointers.
const MAX_PAGE_ENTRIES: usize = 256;
/// A page grows by this many entries at a time, which bounds its unused capacity.
const GROWTH_ENTRIES: usize = 16;

#[derive(Clone, Debug)]
pub(crate) struct PagedMap<K, V> {
    /// Sorted by key. No page is empty.
    pages: Vec<Arc<Vec<(K, V)>>>,
    entry_count: usize,
}

impl<K, V> PagedMap<K, V> {
    pub(crate) fn len(&self) -> usize {
        self.entry_count
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.pages.iter().flat_map(|page| page.iter())
    }
}

impl<K: Copy + Ord, V: Copy + Default> PagedMap<K, V> {
    pub(crate) fn get(&self, key: K) -> Option<V> {
        let page = self.pages.get(self.find_page(key))?;
        Some(page[search_page(page, key).ok()?].1)
    }

    /// The highest key that is lower than `key`.
    pub(crate) fn find_key_before(&self, key: K) -> Option<K> {
        let page = self.pages[..self.pages.partition_point(|page| page[0].0 < key)].last()?;
        Some(page[page.partition_point(|entry| entry.0 < key) - 1].0)
    }

    pub(crate) fn get_or_insert_default(&mut self, key: K) -> &mut V {
        let mut page_index = self.find_page(key);
        match self.pages.get(page_index) {
            None => self.pages.push(Arc::default()),
            Some(page) if page.len() == MAX_PAGE_ENTRIES => {
                let (lower, upper) = page.split_at(MAX_PAGE_ENTRIES / 2);
                let halves = [lower, upper].map(|half| Arc::new(half.to_vec()));
                self.pages.splice(page_index..=page_index, halves);
                page_index = self.find_page(key);
            }
            Some(_) => {}
        }
        let page = Arc::make_mut(&mut self.pages[page_index]);
        let index = search_page(page, key).unwrap_or_else(|index| {
            if page.len() == page.capacity() {
                page.reserve_exact(GROWTH_ENTRIES);
            }
            page.insert(index, (key, V::default()));
            self.entry_count += 1;
            index
        });
        &mut page[index].1
    }

    pub(crate) fn remove_keys_before(&mut self, key: K) {
        if self.pages.first().is_none_or(|page| page[0].0 >= key) {
            return;
        }
        let page_count = self.pages.partition_point(|page| page[page.len() - 1].0 < key);
        self.entry_count -= self.pages.drain(..page_count).map(|page| page.len()).sum::<usize>();
        if let Some(page) = self.pages.first_mut() {
            let removed_count = page.partition_point(|entry| entry.0 < key);
            *page = Arc::new(page[removed_count..].to_vec());
            self.entry_count -= removed_count;
        }
    }

    /// The index of the page that holds `key`, or would hold it.
    fn find_page(&self, key: K) -> usize {
        self.pages.partition_point(|page| page[0].0 <= key).saturating_sub(1)
    }
}

fn search_page<K: Ord, V>(page: &[(K, V)], key: K) -> Result<usize, usize> {
    page.binary_search_by(|entry| entry.0.cmp(&key))
}

impl<K, V> Default for PagedMap<K, V> {
    fn default() -> Self {
        Self { pages: Vec::new(), entry_count: 0 }
    }
}

/// Like the encoding, this ignores the page boundaries, which depend on the order of insertions.
impl<K: PartialEq, V: PartialEq> PartialEq for PagedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<K: Eq, V: Eq> Eq for PagedMap<K, V> {}

impl<K: Serialize, V: Serialize> Serialize for PagedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.entry_count))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

impl<'de, K: Clone + Ord + Deserialize<'de>, V: Clone + Deserialize<'de>> Deserialize<'de>
    for PagedMap<K, V>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(PageVisitor(PhantomData))
    }
}

struct PageVisitor<K, V>(PhantomData<(K, V)>);

impl<'de, K: Clone + Ord + Deserialize<'de>, V: Clone + Deserialize<'de>> Visitor<'de>
    for PageVisitor<K, V>
{
    type Value = PagedMap<K, V>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a map with ascending keys")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut map = PagedMap::<K, V>::default();
        while let Some((key, value)) = entries.next_entry()? {
            match map.pages.last_mut() {
                Some(page) if page[page.len() - 1].0 >= key => {
                    return Err(A::Error::custom("the keys of a map are not ascending"));
                }
                Some(page) if page.len() < MAX_PAGE_ENTRIES => {
                    Arc::make_mut(page).push((key, value));
                }
                _ => map.pages.push(Arc::new(vec![(key, value)])),
            }
            map.entry_count += 1;
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;
    use crate::wire::codec;

    #[test]
    fn map_and_its_earlier_clones_match_a_btree_map() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut map, mut expected) = (PagedMap::<u64, u64>::default(), BTreeMap::new());
        let mut clones = Vec::new();
        for step in 0..20_000 {
            let key = step + random.random_range(0..3000);
            assert_eq!(map.get(key), expected.get(&key).copied());
            assert_eq!(map.find_key_before(key), expected.range(..key).next_back().map(|it| *it.0));
            *map.get_or_insert_default(key) += step;
            *expected.entry(key).or_default() += step;
            if step % 700 == 0 {
                clones.push((map.clone(), expected.clone()));
                let lowest_key = (step + random.random_range(0..9000)).saturating_sub(5000);
                map.remove_keys_before(lowest_key);
                expected = expected.split_off(&lowest_key);
            }
            assert_eq!(map.len(), expected.len());
        }
        for (map, expected) in clones {
            let encoding = codec::encode(&expected);
            assert_eq!(codec::encode(&map), encoding);
            assert_eq!(codec::decode::<PagedMap<_, _>>(&encoding).unwrap(), map);
        }
    }

    #[test]
    fn ascending_keys_fill_their_pages_and_a_change_copies_one_page() {
        let mut map = PagedMap::<u64, u64>::default();
        (0..10_000).for_each(|key| *map.get_or_insert_default(key) = 1);
        let capacity: usize = map.pages.iter().map(|page| page.capacity()).sum();
        assert!(capacity <= map.len() + GROWTH_ENTRIES);
        let clone = map.clone();
        *map.get_or_insert_default(5000) = 2;
        assert_eq!(clone.pages.iter().filter(|page| Arc::strong_count(page) == 1).count(), 1);
    }

    #[test]
    fn encoding_with_unsorted_or_repeated_keys_is_rejected() {
        for entries in [vec![(2_u64, 0_u64), (1, 0)], vec![(1, 0), (1, 0)]] {
            assert!(codec::decode::<PagedMap<u64, u64>>(&codec::encode(&entries)).is_err());
        }
    }
}
