//! A deterministic in-memory object store with outages, late writes and corruption.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::ArchiveBackend;
use super::indexes::split_body;
use super::objects::{decode_body, seal_body};

/// A test may leave the store failing for long.
const MAX_LATE_WRITES: usize = 16;

/// Clones share one store.
#[derive(Clone, Default)]
pub struct MemoryArchive(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    objects: BTreeMap<String, Bytes>,
    requests_until_failure: Option<u64>,
    writes_until_corruption: Option<u64>,
    late_writes: Vec<Write>,
    read_count: u64,
}

struct Write {
    key: String,
    content: Bytes,
    may_replace: bool,
}

impl MemoryArchive {
    /// Lets `request_count` more requests succeed, and fails all later ones.
    pub fn fail_after_requests(&self, request_count: u64) {
        self.0.lock().requests_until_failure = Some(request_count);
    }

    /// After `write_count` more writes, one stores other bytes and reports success.
    pub fn corrupt_after_writes(&self, write_count: u64) {
        self.0.lock().writes_until_corruption = Some(write_count);
    }

    pub fn clear_faults(&self) {
        let mut state = self.0.lock();
        (state.requests_until_failure, state.writes_until_corruption) = (None, None);
    }

    /// The writes that reported an error take effect, like requests that had only timed out.
    pub fn apply_late_writes(&self) {
        let mut state = self.0.lock();
        std::mem::take(&mut state.late_writes).into_iter().for_each(|write| state.apply(write));
    }

    pub fn list_keys(&self) -> Vec<String> {
        self.0.lock().objects.keys().cloned().collect()
    }

    /// Whether the object exists and matches its checksum. Parts have none.
    pub fn is_intact(&self, key: &str) -> bool {
        (self.0.lock().objects.get(key))
            .is_some_and(|it| matches!(decode_body(key, it), Ok(Some(_))))
    }

    /// `bit_offset` wraps at the end of the object.
    pub fn flip_bit(&self, key: &str, bit_offset: u64) {
        if let Some(content) = self.0.lock().objects.get_mut(key) {
            flip_bit(content, bit_offset);
        }
    }

    pub fn remove_object(&self, key: &str) {
        self.0.lock().objects.remove(key);
    }

    /// Converts the objects to those of a release without MACs.
    pub fn remove_authentication(&self) {
        let objects = &mut self.0.lock().objects;
        objects.retain(|key, _| !key.ends_with("/id"));
        for (key, object) in objects.iter_mut().filter(|(key, _)| key.contains("/chunks/")) {
            if let Ok(Some(body)) = decode_body(key, object)
                && let Some((_, _, content)) = split_body(&body)
            {
                *object = seal_body(key.clone(), content).1;
            }
        }
    }

    /// The number of objects read so far.
    pub fn get_read_count(&self) -> u64 {
        self.0.lock().read_count
    }
}

impl State {
    fn begin_request(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.requests_until_failure {
            *count = count.checked_sub(1).ok_or(io::ErrorKind::TimedOut)?;
        }
        Ok(())
    }

    fn submit(&mut self, mut write: Write) -> io::Result<()> {
        if let Err(error) = self.begin_request() {
            self.late_writes.push(write);
            self.late_writes.truncate(MAX_LATE_WRITES);
            return Err(error);
        }
        if self.writes_until_corruption == Some(0) {
            flip_bit(&mut write.content, u64::MAX);
        }
        self.writes_until_corruption =
            self.writes_until_corruption.and_then(|it| it.checked_sub(1));
        self.apply(write);
        Ok(())
    }

    fn apply(&mut self, Write { key, content, may_replace }: Write) {
        if may_replace || !self.objects.contains_key(&key) {
            self.objects.insert(key, content);
        }
    }
}

fn flip_bit(content: &mut Bytes, bit_offset: u64) {
    let mut bytes = content.to_vec();
    bytes[(bit_offset / 8) as usize % content.len()] ^= 1 << (bit_offset % 8);
    *content = bytes.into();
}

impl ArchiveBackend for MemoryArchive {
    fn get_objects(&self, keys: &[&str]) -> io::Result<Vec<Option<Bytes>>> {
        let mut state = self.0.lock();
        state.begin_request()?;
        state.read_count += keys.len() as u64;
        Ok(keys.iter().map(|&key| state.objects.get(key).cloned()).collect())
    }

    fn put_objects(&self, objects: &[(String, Bytes)]) -> io::Result<()> {
        let mut state = self.0.lock();
        (objects.iter().cloned())
            .try_for_each(|(key, content)| state.submit(Write { key, content, may_replace: true }))
    }

    fn create_object(&self, key: &str, content: Bytes) -> io::Result<()> {
        self.0.lock().submit(Write { key: key.to_owned(), content, may_replace: false })
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        let mut state = self.0.lock();
        state.begin_request()?;
        let prefix = format!("{directory}/");
        let names: BTreeSet<_> = (state.objects.range(prefix.clone()..))
            .map_while(|(key, _)| key.strip_prefix(&prefix)?.split('/').next())
            .collect();
        Ok(names.into_iter().map(str::to_owned).collect())
    }
}
