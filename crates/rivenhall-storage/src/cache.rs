//! A thread-safe least-recently-used cache with a limit in bytes.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::LogIndex;

pub(crate) struct Cache<V, K = LogIndex> {
    capacity_bytes: usize,
    estimate_bytes: fn(&V) -> usize,
    state: Mutex<State<V, K>>,
}

struct State<V, K> {
    entries: BTreeMap<K, Entry<V>>,
    keys_by_last_use: BTreeMap<u64, K>,
    use_count: u64,
    size_bytes: usize,
}

struct Entry<V> {
    value: Arc<V>,
    size_bytes: usize,
    last_use: u64,
}

impl<V, K: Copy + Ord> Cache<V, K> {
    pub(crate) fn new(capacity_bytes: usize, estimate_bytes: fn(&V) -> usize) -> Self {
        let state = State {
            entries: BTreeMap::new(),
            keys_by_last_use: BTreeMap::new(),
            use_count: 0,
            size_bytes: 0,
        };
        Self { capacity_bytes, estimate_bytes, state: Mutex::new(state) }
    }

    pub(crate) fn get(&self, key: K) -> Option<Arc<V>> {
        let mut state = self.state.lock();
        let Entry { value, size_bytes, .. } = state.remove(key)?;
        state.insert(key, value.clone(), size_bytes);
        Some(value)
    }

    pub(crate) fn remove(&self, key: K) {
        self.state.lock().remove(key);
    }

    /// The newest entry stays even if it alone exceeds the capacity, so that a reader does not
    /// load it again for every look-up.
    pub(crate) fn insert(&self, key: K, value: Arc<V>) {
        let size_bytes = (self.estimate_bytes)(&value);
        // Declared before the guard, so that values are deallocated after the lock is released.
        let mut evicted = Vec::new();
        let mut state = self.state.lock();
        evicted.extend(state.remove(key));
        while state.size_bytes + size_bytes > self.capacity_bytes
            && let Some((_, &oldest_key)) = state.keys_by_last_use.first_key_value()
        {
            evicted.extend(state.remove(oldest_key));
        }
        state.insert(key, value, size_bytes);
    }
}

impl<V, K: Copy + Ord> State<V, K> {
    fn insert(&mut self, key: K, value: Arc<V>, size_bytes: usize) {
        self.use_count += 1;
        self.size_bytes += size_bytes;
        self.keys_by_last_use.insert(self.use_count, key);
        self.entries.insert(key, Entry { value, size_bytes, last_use: self.use_count });
    }

    fn remove(&mut self, key: K) -> Option<Entry<V>> {
        let entry = self.entries.remove(&key)?;
        self.keys_by_last_use.remove(&entry.last_use);
        self.size_bytes -= entry.size_bytes;
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_keys(cache: &Cache<usize>) -> Vec<u64> {
        cache.state.lock().entries.keys().map(|key| key.0).collect()
    }

    #[test]
    fn evicts_least_recently_used_entries_to_stay_within_capacity() {
        let cache = Cache::new(30, |&size_bytes| size_bytes);
        for key in [1, 2, 3, 3] {
            cache.insert(LogIndex(key), Arc::new(10));
        }
        assert!(cache.get(LogIndex(1)).is_some());
        cache.insert(LogIndex(4), Arc::new(10));
        assert_eq!(list_keys(&cache), [1, 3, 4]);
        cache.insert(LogIndex(5), Arc::new(31));
        assert_eq!(list_keys(&cache), [5]);
    }
}
