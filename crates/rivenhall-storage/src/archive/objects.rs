//! The names of a node's objects, and verified reads and writes of them.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use rivenhall_protocol::{BatchId, Committee, NodeId};

use super::ArchiveBackend;
use crate::envelope::Envelope;
use crate::error::{Result, StorageError};

const MAGIC: &[u8; 8] = b"RVNHARCV";

/// A chunk's number is split into this many path segments, so that no listing is long.
const NUMBER_LEVELS: u32 = 3;
/// One page of a listing.
const NAMES_PER_LEVEL: u64 = 1000;

pub(super) struct Objects {
    backend: Arc<dyn ArchiveBackend>,
    committee_directory: String,
    node_directory: String,
}

impl Objects {
    pub(super) fn new(
        backend: Arc<dyn ArchiveBackend>,
        committee: &Committee,
        node: NodeId,
    ) -> Self {
        let committee_directory = committee.digest().to_string();
        let node_directory = format!("{committee_directory}/node-{node}");
        Self { backend, committee_directory, node_directory }
    }

    /// The key of an object that the nodes of one archive share.
    pub(super) fn get_shared_key(&self, name: &str) -> String {
        format!("{}/{name}", self.committee_directory)
    }

    /// The keys of a chunk's index and of its copy.
    pub(super) fn get_index_keys(&self, number: u64) -> [String; 2] {
        let (upper, low) = (number / NAMES_PER_LEVEL, number % NAMES_PER_LEVEL);
        let (high, middle) = (upper / NAMES_PER_LEVEL, upper % NAMES_PER_LEVEL);
        let directory = &self.node_directory;
        ["index", "copy"]
            .map(|suffix| format!("{directory}/chunks/{high:03}/{middle:03}/{low:03}.{suffix}"))
    }

    /// A part is named after its content, so a delayed write can never replace it with other data.
    pub(super) fn get_part_key(&self, number: u64, hash: &[u8; 32]) -> String {
        format!(
            "{}/parts/{}/{}",
            self.node_directory,
            number / NAMES_PER_LEVEL,
            blake3::Hash::from(*hash)
        )
    }

    pub(super) fn get_patch_key(&self, id: BatchId) -> String {
        format!("{}/patches/{}-{}", self.node_directory, id.chain, id.height)
    }

    /// The highest number of a chunk that has an index object, or 0.
    pub(super) fn find_last_number(&self) -> Result<u64> {
        let directory = format!("{}/chunks", self.node_directory);
        Ok(self.find_last_in(&directory, NUMBER_LEVELS)?.unwrap_or(0))
    }

    /// On a file system, a failed write may leave empty directories.
    fn find_last_in(&self, directory: &str, level_count: u32) -> Result<Option<u64>> {
        let Some(lower_count) = level_count.checked_sub(1) else { return Ok(Some(0)) };
        let names = add_context("list", directory, self.backend.list_directory(directory))?;
        let mut digits: Vec<u64> =
            names.iter().filter_map(|name| name.split('.').next()?.parse().ok()).collect();
        digits.sort_unstable();
        for digit in digits.into_iter().rev() {
            if let Some(lower) =
                self.find_last_in(&format!("{directory}/{digit:03}"), lower_count)?
            {
                return Ok(Some(digit * NAMES_PER_LEVEL.pow(lower_count) + lower));
            }
        }
        Ok(None)
    }

    pub(super) fn read_object(&self, key: &str) -> Result<Option<Bytes>> {
        Ok(add_context("read", key, self.backend.get_objects(&[key]))?.pop().flatten())
    }

    /// The body of an object from [`seal_body`], or `None` if it is missing or damaged.
    pub(super) fn read_body(&self, key: &str) -> Result<Option<Bytes>> {
        let Some(content) = self.read_object(key)? else { return Ok(None) };
        get_envelope(key).decode_body(key.as_ref(), &content)
    }

    /// Succeeds only once every object has been read back unchanged.
    pub(super) fn write_objects(&self, objects: &[(String, Bytes)]) -> Result<()> {
        let keys: Vec<_> = objects.iter().map(|(key, _)| key.as_str()).collect();
        let Some(first_key) = keys.first() else { return Ok(()) };
        add_context("write", first_key, self.backend.put_objects(objects))?;
        let stored = add_context("read", first_key, self.backend.get_objects(&keys))?;
        (objects.iter().zip(stored))
            .try_for_each(|((key, content), stored)| verify_content(key, content, stored))
    }

    /// Writes only the objects that the archive lacks or holds with other content. A committed
    /// chunk may refer to an equal one, which a corrupted upload would destroy.
    pub(super) fn write_missing_objects(&self, objects: Vec<(String, Bytes)>) -> Result<()> {
        let keys: Vec<_> = objects.iter().map(|(key, _)| key.as_str()).collect();
        let Some(first_key) = keys.first() else { return Ok(()) };
        let stored = add_context("read", first_key, self.backend.get_objects(&keys))?;
        let missing = (objects.into_iter().zip(stored))
            .filter_map(|(object, stored)| (stored.as_ref() != Some(&object.1)).then_some(object));
        self.write_objects(&Vec::from_iter(missing))
    }

    /// Returns what the object holds afterwards, which differs if it already existed.
    pub(super) fn create_object(&self, key: &str, content: Bytes) -> Result<Option<Bytes>> {
        add_context("create", key, self.backend.create_object(key, content))?;
        self.read_object(key)
    }
}

/// Returns an object that is valid only under `key`.
pub(super) fn seal_body(key: String, body: &[u8]) -> (String, Bytes) {
    let content = [&get_envelope(&key).encode_prefix(body), body].concat();
    (key, content.into())
}

pub(super) fn verify_content(key: &str, expected: &Bytes, stored: Option<Bytes>) -> Result<()> {
    if stored.as_ref() == Some(expected) {
        return Ok(());
    }
    add_context("verify", key, Err(io::Error::other("it differs from what was written")))
}

fn get_envelope(key: &str) -> Envelope<'_> {
    Envelope { magic: MAGIC, salt: key.as_bytes() }
}

fn add_context<T>(operation: &'static str, key: &str, result: io::Result<T>) -> Result<T> {
    result.map_err(|error| StorageError::Archive { operation, key: key.to_owned(), error })
}
