//! The names of a node's objects, and verified reads and writes of them.
//!
//! An archive's keys start with the committee digest. A *chunk* is up to 32 MiB of consecutive
//! deliveries. Its parts are written first, and a create-only write of its index commits it.
//!
//! | Key | Content |
//! |---|---|
//! | `committee.toml`, `owner` | The committee file; the owner's node ID |
//! | `node-N/id` | The ID of this node's archive, which each index repeats |
//! | `node-N/chunks/000/000/001.index`, `.copy` | A keyed BLAKE3 MAC, a chunk's deliveries, and each record's location and checksum |
//! | `node-N/chunks/000/000/001.rebuilt` | A rebuilt index, if damaged objects occupy both other keys |
//! | `node-N/parts/0/HASH` | Up to 2 MiB of records as a size-prefixed LZ4 block, named by its BLAKE3 hash |
//! | `node-N/patches/CHAIN-HEIGHT` | A repaired batch and its certificate |
//!
//! Indexes, patches, `id` and `owner` have the envelope `RVNHARCV`, whose checksum covers the key.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rivenhall_protocol::{BatchId, Committee, Digest, NodeId};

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
    /// What the ID object must hold for a write to count.
    expected_id: Mutex<Digest>,
}

impl Objects {
    pub(super) fn new(
        backend: Arc<dyn ArchiveBackend>,
        committee: &Committee,
        node: NodeId,
    ) -> Self {
        let committee_directory = committee.genesis_digest().to_string();
        let node_directory = format!("{committee_directory}/node-{node}");
        Self { backend, committee_directory, node_directory, expected_id: Mutex::default() }
    }

    /// The key of an object that the nodes of one archive share.
    pub(super) fn get_shared_key(&self, name: &str) -> String {
        format!("{}/{name}", self.committee_directory)
    }

    fn get_id_key(&self) -> String {
        format!("{}/id", self.node_directory)
    }

    /// The keys of a chunk's index and of its copy.
    pub(super) fn get_index_keys(&self, number: u64) -> [String; 2] {
        ["index", "copy"].map(|suffix| self.get_chunk_key(number, suffix))
    }

    /// The key of a rebuilt index, if unreadable objects occupy both other keys.
    pub(super) fn get_rebuilt_key(&self, number: u64) -> String {
        self.get_chunk_key(number, "rebuilt")
    }

    fn get_chunk_key(&self, number: u64, suffix: &str) -> String {
        let (upper, low) = (number / NAMES_PER_LEVEL, number % NAMES_PER_LEVEL);
        let (high, middle) = (upper / NAMES_PER_LEVEL, upper % NAMES_PER_LEVEL);
        format!("{}/chunks/{high:03}/{middle:03}/{low:03}.{suffix}", self.node_directory)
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

    /// The highest number of a chunk that has an index object, and at least `known_number`.
    pub(super) fn find_last_number(&self, known_number: u64) -> Result<u64> {
        let directory = format!("{}/chunks", self.node_directory);
        let number = self.find_last_in(&directory, NUMBER_LEVELS)?.unwrap_or(0).max(known_number);
        for key in self.get_index_keys(number + 1) {
            if self.read_object(&key)?.is_some() {
                return add_context("list", &key, Err(io::Error::other("the listing omits it")));
            }
        }
        Ok(number)
    }

    /// The numbers up to `last_number` that no index object has.
    pub(super) fn list_missing_numbers(&self, last_number: u64) -> Result<BTreeSet<u64>> {
        let mut missing = BTreeSet::new();
        for first_number in (0..=last_number).step_by(NAMES_PER_LEVEL as usize) {
            let key = self.get_rebuilt_key(first_number);
            let (directory, _) = key.rsplit_once('/').expect("every key is in a directory");
            let digits = self.list_digits(directory)?;
            let numbers = first_number.max(1)..=last_number.min(first_number + NAMES_PER_LEVEL - 1);
            missing.extend(numbers.filter(|number| !digits.contains(&(number - first_number))));
        }
        Ok(missing)
    }

    /// Whether each of these parts of chunk `number` exists and matches its hash.
    pub(super) fn has_parts(&self, number: u64, hashes: &[[u8; 32]]) -> Result<bool> {
        let keys = Vec::from_iter(hashes.iter().map(|hash| self.get_part_key(number, hash)));
        let parts = self.read_objects(&Vec::from_iter(keys.iter().map(String::as_str)))?;
        Ok((parts.into_iter().zip(hashes))
            .all(|(part, hash)| part.is_some_and(|it| blake3::hash(&it) == *hash)))
    }

    fn list_digits(&self, directory: &str) -> Result<BTreeSet<u64>> {
        let names = add_context("list", directory, self.backend.list_directory(directory))?;
        // A copy may include staging files, such as `005.index#1`.
        let digits = names.iter().filter_map(|name| match name.split_once('.') {
            Some((digit, "index" | "copy" | "rebuilt")) => digit.parse().ok(),
            _ => name.parse().ok(),
        });
        Ok(digits.filter(|&digit| digit < NAMES_PER_LEVEL).collect())
    }

    /// Whether one of the objects exists that precede the first chunk.
    pub(super) fn is_initialized(&self) -> Result<bool> {
        Ok(self.read_object(&self.get_id_key())?.is_some()
            || self.read_object(&self.get_shared_key("committee.toml"))?.is_some())
    }

    /// Whether the object exists. Fails if a read and a listing disagree.
    pub(super) fn check_existence(&self, key: &str) -> Result<bool> {
        let (directory, name) = key.rsplit_once('/').expect("every key is in a directory");
        let exists = self.read_object(key)?.is_some();
        let names = add_context("list", directory, self.backend.list_directory(directory))?;
        if exists != names.iter().any(|listed| listed == name) {
            let error = io::Error::other("a read and a listing disagree on whether it exists");
            return add_context("find", key, Err(error));
        }
        Ok(exists)
    }

    /// On a file system, a failed write may leave empty directories.
    fn find_last_in(&self, directory: &str, level_count: u32) -> Result<Option<u64>> {
        let Some(lower_count) = level_count.checked_sub(1) else { return Ok(Some(0)) };
        for digit in self.list_digits(directory)?.into_iter().rev() {
            if let Some(lower) =
                self.find_last_in(&format!("{directory}/{digit:03}"), lower_count)?
            {
                return Ok(Some(digit * NAMES_PER_LEVEL.pow(lower_count) + lower));
            }
        }
        Ok(None)
    }

    pub(super) fn has_object(&self, key: &str) -> Result<bool> {
        add_context("find", key, self.backend.has_object(key))
    }

    pub(super) fn read_object(&self, key: &str) -> Result<Option<Bytes>> {
        Ok(self.read_objects(&[key])?.pop().flatten())
    }

    fn read_objects(&self, keys: &[&str]) -> Result<Vec<Option<Bytes>>> {
        let Some(first_key) = keys.first() else { return Ok(Vec::new()) };
        add_context("read", first_key, self.backend.get_objects(keys))
    }

    /// The body of an object from [`seal_body`], or `None` if it is missing or damaged.
    pub(super) fn read_body(&self, key: &str) -> Result<Option<Bytes>> {
        let Some(content) = self.read_object(key)? else { return Ok(None) };
        decode_body(key, &content)
    }

    /// Returns `None` if the ID object is missing or damaged.
    pub(super) fn read_id(&self) -> Result<Option<Digest>> {
        Ok(self
            .read_body(&self.get_id_key())?
            .and_then(|body| body[..].try_into().ok().map(Digest)))
    }

    /// Later writes count only in the archive with `id`. `stored_id` is from [`Self::read_id`].
    pub(super) fn set_id(&self, id: Digest, stored_id: Option<Digest>) -> Result<()> {
        *self.expected_id.lock() = id;
        if stored_id == Some(id) {
            return Ok(());
        }
        self.write_objects(&[seal_body(self.get_id_key(), &id.0)])
    }

    /// Between a write and its read-back, this shows that the write did not go to a bare mount point.
    pub(super) fn verify_id(&self) -> Result<()> {
        let stored_id = self.read_id()?;
        if stored_id == Some(*self.expected_id.lock()) {
            return Ok(());
        }
        let error = io::Error::other("it is missing or has other content");
        add_context("verify", &self.get_id_key(), Err(error))
    }

    /// Succeeds only once every object has been read back unchanged.
    pub(super) fn write_objects(&self, objects: &[(String, Bytes)]) -> Result<()> {
        let keys: Vec<_> = objects.iter().map(|(key, _)| key.as_str()).collect();
        let Some(first_key) = keys.first() else { return Ok(()) };
        add_context("write", first_key, self.backend.put_objects(objects))?;
        self.verify_id()?;
        let stored = self.read_objects(&keys)?;
        (objects.iter().zip(stored))
            .try_for_each(|((key, content), stored)| verify_content(key, content, stored))
    }

    /// Writes only the objects that the archive lacks or holds with other content. A committed
    /// chunk may refer to an equal one, which a corrupted upload would destroy.
    pub(super) fn write_missing_objects(&self, objects: Vec<(String, Bytes)>) -> Result<()> {
        let keys: Vec<_> = objects.iter().map(|(key, _)| key.as_str()).collect();
        let stored = self.read_objects(&keys)?;
        let missing = (objects.into_iter().zip(stored))
            .filter_map(|(object, stored)| (stored.as_ref() != Some(&object.1)).then_some(object));
        self.write_objects(&Vec::from_iter(missing))
    }

    /// Returns what the object holds afterwards, which differs if it already existed.
    pub(super) fn create_object(&self, key: &str, content: Bytes) -> Result<Bytes> {
        add_context("create", key, self.backend.create_object(key, content))?;
        self.verify_id()?;
        add_context("read", key, self.read_object(key)?.ok_or(io::ErrorKind::NotFound.into()))
    }
}

/// The body of an object from [`seal_body`], or `None` if `content` is damaged.
pub(super) fn decode_body(key: &str, content: &Bytes) -> Result<Option<Bytes>> {
    get_envelope(key).decode_body(key.as_ref(), content)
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
