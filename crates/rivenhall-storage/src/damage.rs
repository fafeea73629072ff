//! S1: the delivered batches that are known to be unreadable, and the encoding of their patches.
//!
//! Damaged records stay where they are. A peer has other acks than this node had, so it could not
//! supply the same bytes; a [`Patch`] replaces all records of one delivery instead.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use rivenhall_protocol::{
    BatchId, Committee, Delivery, Encoded, Patch, Position, RangeId, Record, Refetched,
};

use crate::directory::{Directory, FileName};
use crate::envelope::{Envelope, encode_body};
use crate::error::{Result, StorageError};
use crate::identity::Salt;
use crate::store::Store;

const PATCH_MAGIC: &[u8; 8] = b"RVNHPTCH";

/// Beyond this, the last entry is dropped; the next read or scrub finds it again.
const MAX_DAMAGED_BATCHES: usize = 1024;
/// Half of what the replica fetches at once, so that the log and the archive both progress.
const MAX_REPORTED_BATCHES: usize = Refetched::MAX_COUNT / 2;

/// The order in which batches are fetched again: the one that a reader needed last is first.
#[derive(Default)]
pub(crate) struct DamageQueue(Mutex<State>);

#[derive(Default)]
struct State {
    entries: VecDeque<Entry>,
    /// The last patches that have no file yet. G3: a full disk may get space for them only once the
    /// archive has read them.
    unwritten: VecDeque<Patch>,
    repaired_count: u64,
}

struct Entry {
    id: BatchId,
    range_number: u64,
    /// Whether every peer was asked for the batch without success.
    has_failed: bool,
}

impl DamageQueue {
    pub(crate) fn insert(&self, delivery: &Delivery, error: &StorageError) {
        let (id, mut state) = (BatchId::from(delivery), self.0.lock());
        let entry = state.remove(id).unwrap_or_else(|| {
            // A missing segment would otherwise log thousands of lines.
            if state.entries.len() < MAX_REPORTED_BATCHES {
                tracing::warn!(%error, ?id, "fetching a damaged batch again");
            }
            Entry { id, range_number: delivery.range.number, has_failed: false }
        });
        state.entries.push_front(entry);
        state.entries.truncate(MAX_DAMAGED_BATCHES);
    }

    /// Queues `id` behind all others if there is space, or corrects its `range_number`.
    pub(crate) fn insert_last(&self, id: BatchId, range_number: u64) {
        let entries = &mut self.0.lock().entries;
        match entries.iter_mut().find(|entry| entry.id == id) {
            Some(entry) => entry.range_number = range_number,
            None => entries.push_back(Entry { id, range_number, has_failed: false }),
        }
        entries.truncate(MAX_DAMAGED_BATCHES);
    }

    pub(crate) fn contains(&self, id: BatchId) -> bool {
        self.0.lock().entries.iter().any(|entry| entry.id == id)
    }

    /// Whether every peer was asked for the batch without success.
    pub(crate) fn has_failed(&self, id: BatchId) -> bool {
        self.0.lock().entries.iter().any(|entry| entry.id == id && entry.has_failed)
    }

    /// Whether [`Self::insert_unwritten`] would displace no patch.
    pub(crate) fn has_unwritten_capacity(&self) -> bool {
        self.0.lock().unwritten.len() < MAX_REPORTED_BATCHES
    }

    /// Whether a batch above `floor` and up to `heights` may still get its patch.
    pub(crate) fn is_fetching_between(&self, floor: &Position, heights: &Position) -> bool {
        self.0.lock().entries.iter().any(|Entry { id, has_failed, .. }| {
            !has_failed && id.height > floor[id.chain] && id.height <= heights[id.chain]
        })
    }

    /// Lets the other batches go first.
    pub(crate) fn postpone(&self, result: &Refetched) {
        let mut state = self.0.lock();
        if let Some(entry) = state.remove(result.id) {
            state.entries.push_back(Entry { has_failed: result.patch.is_none(), ..entry });
        }
    }

    /// Serves `patch` from memory if its batch is damaged. A displaced one is found damaged again.
    pub(crate) fn insert_unwritten(&self, patch: &Patch) {
        let mut state = self.0.lock();
        if state.remove(patch.id()).is_some() {
            state.unwritten.push_front(patch.clone());
            state.unwritten.truncate(MAX_REPORTED_BATCHES);
        }
    }

    pub(crate) fn list_unwritten(&self) -> Vec<Patch> {
        self.0.lock().unwritten.iter().cloned().collect()
    }

    pub(crate) fn mark_repaired(&self, id: BatchId) {
        let mut state = self.0.lock();
        let index = state.unwritten.iter().position(|patch| patch.id() == id);
        let patch = index.and_then(|index| state.unwritten.remove(index));
        state.repaired_count += u64::from(state.remove(id).is_some() || patch.is_some());
    }

    pub(crate) fn retain(&self, is_needed: impl Fn(&BatchId) -> bool) {
        let mut state = self.0.lock();
        state.entries.retain(|entry| is_needed(&entry.id));
        state.unwritten.retain(|patch| is_needed(&patch.id()));
    }

    pub(crate) fn list_first(&self) -> Vec<BatchId> {
        self.0.lock().entries.iter().map(|entry| entry.id).take(MAX_REPORTED_BATCHES).collect()
    }

    /// G2: the lowest ranges with a batch that no peer holds whole, but that shards may hold.
    pub(crate) fn list_sharded_ranges(
        &self,
        may_be_unstable: impl Fn(BatchId) -> bool,
    ) -> Vec<RangeId> {
        let ranges: BTreeSet<_> = (self.0.lock().entries.iter())
            .filter(|entry| entry.has_failed && may_be_unstable(entry.id))
            .map(|entry| RangeId { chain: entry.id.chain, number: entry.range_number })
            .collect();
        ranges.into_iter().take(MAX_REPORTED_BATCHES).collect()
    }

    pub(crate) fn count_damaged(&self) -> u64 {
        let state = self.0.lock();
        (state.entries.len() + state.unwritten.len()) as u64
    }

    pub(crate) fn count_repaired(&self) -> u64 {
        self.0.lock().repaired_count
    }
}

impl State {
    fn remove(&mut self, id: BatchId) -> Option<Entry> {
        self.entries.remove(self.entries.iter().position(|entry| entry.id == id)?)
    }
}

impl Store {
    /// Returns `None` if the patch file is missing or damaged.
    pub(crate) fn read_patch(&self, id: BatchId) -> Result<Option<Patch>> {
        if let Some(patch) = self.damage.list_unwritten().into_iter().find(|it| it.id() == id) {
            return Ok(Some(patch));
        }
        read_patch_file(&self.directory, &self.identity.salt, &self.committee, id)
    }

    /// `body` is from [`encode_patch`].
    pub(crate) fn write_patch(&self, id: BatchId, body: &[u8]) -> Result<()> {
        let prefix = Envelope { magic: PATCH_MAGIC, salt: &self.identity.salt }.encode_prefix(body);
        self.directory.replace_file(FileName::Patch(id), &[&prefix, body]).map(drop)
    }
}

/// Returns `None` if the file is missing or damaged.
pub(crate) fn read_patch_file(
    directory: &Directory,
    salt: &Salt,
    committee: &Committee,
    id: BatchId,
) -> Result<Option<Patch>> {
    let Some(file) = directory.open_file(FileName::Patch(id))? else { return Ok(None) };
    let body = Envelope { magic: PATCH_MAGIC, salt }.read_body(&file, 0)?;
    Ok(body.and_then(|body| decode_patch(id, &body, committee)))
}

pub(crate) fn encode_patch(patch: &Patch) -> Vec<u8> {
    let batch = Record::Batch(patch.batch().clone()).encode();
    let certificate = Record::Certificate(patch.certificate().clone()).encode();
    encode_body(&(batch.metadata, batch.payload, certificate.metadata))
}

pub(crate) fn decode_patch(id: BatchId, body: &[u8], committee: &Committee) -> Option<Patch> {
    let (header, payload, certificate) = postcard::from_bytes(body).ok()?;
    let decode = |metadata, payload| Record::decode(Encoded { metadata, payload }, committee).ok();
    match (decode(header, payload)?, decode(certificate, Bytes::new())?) {
        (Record::Batch(batch), Record::Certificate(certificate)) => {
            Patch::new(batch, certificate).filter(|patch| patch.id() == id)
        }
        _ => None,
    }
}
