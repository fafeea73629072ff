//! G2: shard files, and the table that locates each range's shard in them.
//!
//! A file is immutable: its entries in an envelope, the shards with their proofs, the envelope
//! again, and the offset of that copy.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};
use crc_fast::crc32_iscsi;
use parking_lot::RwLock;
use rivenhall_protocol::{
    Batch, Committee, Height, NodeId, Position, RangeId, RangeProof, Shard, ShardVerificationMode,
};
use serde::{Deserialize, Serialize};

use crate::directory::{Directory, FileName, NamedFile};
use crate::envelope::{Envelope, PREFIX_BYTES, encode_body, encode_exactly};
use crate::error::Result;
use crate::identity::Salt;
use crate::store::Store;

const MAGIC: &[u8; 8] = b"RVNHSHRD";
const TRAILER_BYTES: u64 = size_of::<u64>() as u64;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ShardEntry {
    pub(crate) id: RangeId,
    pub(crate) first_height: Height,
    pub(crate) last_height: Height,
    size_bytes: u32,
    checksum: u32,
}

/// A shard and its proof, as a file holds them.
pub(crate) struct EncodedShard {
    pub(crate) entry: ShardEntry,
    pub(crate) content: Vec<u8>,
}

impl EncodedShard {
    /// `correctable` is that of a [`rivenhall_protocol::MaintenanceRequest`].
    pub(crate) fn new(
        batches: &[Batch],
        proof: &RangeProof,
        correctable: &Position,
        store: &Store,
    ) -> Self {
        let last = &proof.certificate.headers[0];
        // M13: `correctable` counts the latest voters.
        let is_correctable = correctable[last.sender] >= last.height
            && store.committee.get_coding_committee(last).has_same_voters(&store.committee);
        let verification_mode = if is_correctable {
            ShardVerificationMode::Correction
        } else {
            ShardVerificationMode::MerklePath
        };
        let shard = Shard::from_batches(
            batches,
            store.identity.node(),
            verification_mode,
            &store.committee,
        );
        let content = encode_exactly(&(shard, proof));
        let entry = ShardEntry {
            id: last.range_id(),
            first_height: last.range.get_first_height(last.height),
            last_height: last.height,
            size_bytes: content.len() as u32,
            checksum: crc32_iscsi(&content),
        };
        Self { entry, content }
    }
}

#[derive(Clone, Copy)]
struct Location {
    entry: ShardEntry,
    file_number: u64,
    offset: u64,
}

#[derive(Default)]
struct Table {
    locations: BTreeMap<RangeId, Location>,
    /// The ranges of each file, including those that are damaged or replaced there.
    files: BTreeMap<u64, Vec<RangeId>>,
    /// G6: by chain, the size of the shards in `locations`.
    chain_bytes: Vec<u64>,
    /// The files whose entries the start could not read. Their ranges are unknown.
    unread_files: BTreeSet<u64>,
    next_file_number: u64,
    /// Whether a shard has been found damaged since [`ShardFiles::take_damage_flag`].
    has_new_damage: bool,
    /// No file was stable at these heights, and the table has not changed since.
    searched_heights: Option<Position>,
}

impl Table {
    /// A later file replaces an earlier one's shard, which is how a damaged shard is repaired.
    fn insert_file(&mut self, file_number: u64, entries: &[ShardEntry], mut offset: u64) {
        for &entry in entries {
            self.remove_location(entry.id);
            self.chain_bytes.resize(self.chain_bytes.len().max(entry.id.chain.index() + 1), 0);
            self.chain_bytes[entry.id.chain.index()] += u64::from(entry.size_bytes);
            self.locations.insert(entry.id, Location { entry, file_number, offset });
            offset += u64::from(entry.size_bytes);
        }
        self.files.insert(file_number, entries.iter().map(|entry| entry.id).collect());
        self.next_file_number = file_number + 1;
        self.searched_heights = None;
    }

    fn remove_location(&mut self, id: RangeId) {
        if let Some(location) = self.locations.remove(&id) {
            self.chain_bytes[id.chain.index()] -= u64::from(location.entry.size_bytes);
            self.searched_heights = None;
        }
    }

    fn list_chain_entries(&self, chain: NodeId) -> impl DoubleEndedIterator<Item = ShardEntry> {
        let ids = RangeId { chain, number: 0 }..=RangeId { chain, number: u64::MAX };
        self.locations.range(ids).map(|(_, location)| location.entry)
    }

    fn list_entries(&self, file_number: u64) -> impl Iterator<Item = ShardEntry> {
        (self.files[&file_number].iter().filter_map(|id| self.locations.get(id)))
            .filter(move |location| location.file_number == file_number)
            .map(|location| location.entry)
    }
}

/// Any thread may read. Only maintenance adds and removes files.
pub(crate) struct ShardFiles {
    salt: Salt,
    /// Never held during I/O.
    table: RwLock<Table>,
}

impl ShardFiles {
    pub(crate) fn open(directory: &Directory, salt: Salt, committee: &Committee) -> Result<Self> {
        let files = Self { salt, table: RwLock::default() };
        for name in directory.list_files()? {
            if let FileName::Shards(number) = name
                && let Some(file) = directory.open_file(name)?
            {
                let (body, has_failed) =
                    directory.detect_read_failure(|| files.read_entries(&file))?;
                if body.is_none() && has_failed {
                    // The next start may be able to read it.
                    tracing::warn!(%name, "cannot read a shard file; keeping it until it is stable");
                    let mut table = files.table.write();
                    table.unread_files.insert(number);
                    table.next_file_number = number + 1;
                    continue;
                }
                let body = body.unwrap_or_default();
                let entries =
                    postcard::from_bytes::<Vec<ShardEntry>>(&body).ok().filter(|entries| {
                        entries.iter().all(|it| {
                            committee.contains(it.id.chain) && it.first_height > Height(0)
                        })
                    });
                let entries = entries.unwrap_or_else(|| {
                    tracing::warn!(%name, "a shard file is unreadable; rebuilding it from peers");
                    Vec::new()
                });
                files.table.write().insert_file(number, &entries, PREFIX_BYTES + body.len() as u64);
            }
        }
        Ok(files)
    }

    fn get_envelope(&self) -> Envelope<'_> {
        Envelope { magic: MAGIC, salt: &self.salt }
    }

    fn read_entries(&self, file: &NamedFile) -> Result<Option<Bytes>> {
        let body = self.get_envelope().read_body(file, 0)?;
        if body.is_none()
            && let Some(end) = file.get_size_bytes()?.checked_sub(TRAILER_BYTES)
        {
            let offset = file.read_lossy(end, TRAILER_BYTES)?.get_u64_le();
            return self.get_envelope().read_body(file, offset.min(end));
        }
        Ok(body)
    }

    /// Durably adds one file.
    pub(crate) fn write_file(&self, directory: &Directory, shards: &[EncodedShard]) -> Result<()> {
        let entries: Vec<_> = shards.iter().map(|shard| shard.entry).collect();
        let body = encode_body(&entries);
        let header = [self.get_envelope().encode_prefix(&body), body].concat();
        let mut parts = vec![&header[..]];
        parts.extend(shards.iter().map(|shard| &shard.content[..]));
        let trailer = parts.iter().map(|part| part.len() as u64).sum::<u64>().to_le_bytes();
        parts.extend([&header[..], &trailer]);
        let number = self.table.read().next_file_number;
        directory.replace_file(FileName::Shards(number), &parts)?;
        self.table.write().insert_file(number, &entries, header.len() as u64);
        Ok(())
    }

    pub(crate) fn get_entry(&self, id: RangeId) -> Option<ShardEntry> {
        self.table.read().locations.get(&id).map(|location| location.entry)
    }

    /// The first `max_count` ranges of `chain` that have a shard and satisfy `predicate`.
    pub(crate) fn filter_ranges(
        &self,
        chain: NodeId,
        max_count: usize,
        predicate: impl FnMut(&ShardEntry) -> bool,
    ) -> Vec<RangeId> {
        let table = self.table.read();
        table.list_chain_entries(chain).filter(predicate).take(max_count).map(|it| it.id).collect()
    }

    /// A damaged shard is dropped from the table, so that maintenance finds it missing.
    pub(crate) fn read_shard(
        &self,
        directory: &Directory,
        id: RangeId,
    ) -> Result<Option<(Shard, RangeProof)>> {
        let location = self.table.read().locations.get(&id).copied();
        let Some(Location { entry, file_number, offset }) = location else { return Ok(None) };
        let (name, size_bytes) = (FileName::Shards(file_number), u64::from(entry.size_bytes));
        // A read error is a bad sector.
        if let Some(file) = directory.open_file(name)?
            && file.get_size_bytes().is_ok_and(|file_bytes| offset + size_bytes <= file_bytes)
            && let Ok(content) = file.read_at(offset, size_bytes)
            && crc32_iscsi(&content) == entry.checksum
            && let Ok(shard) = postcard::from_bytes(&content)
        {
            return Ok(Some(shard));
        }
        let mut table = self.table.write();
        // Otherwise maintenance has removed the file meanwhile.
        if table.locations.get(&id).is_some_and(|location| location.file_number == file_number) {
            table.remove_location(id);
            table.has_new_damage = true;
            drop(table);
            tracing::warn!(%name, offset, "a shard is damaged; rebuilding it from peers");
        }
        Ok(None)
    }

    pub(crate) fn list_last_heights(&self, committee: &Committee) -> Position {
        let table = self.table.read();
        let find_height = |chain| {
            table.list_chain_entries(chain).next_back().map_or(Height(0), |it| it.last_height)
        };
        committee.node_ids().map(find_height).collect()
    }

    pub(crate) fn list_chain_bytes(&self) -> Vec<u64> {
        self.table.read().chain_bytes.clone()
    }

    pub(crate) fn take_damage_flag(&self) -> bool {
        std::mem::take(&mut self.table.write().has_new_damage)
    }

    /// Verifies the file after `previous_number`, or else the first. Returns its number and the
    /// number of bytes read.
    pub(crate) fn scrub_file(&self, store: &Store, previous_number: u64) -> Result<(u64, u64)> {
        let table = self.table.read();
        let next = table.files.range(previous_number + 1..).chain(&table.files).next();
        let Some((&number, _)) = next else { return Ok((previous_number, 0)) };
        let entries: Vec<_> = table.list_entries(number).collect();
        drop(table);
        for entry in &entries {
            store.check_cancellation()?;
            self.read_shard(&store.directory, entry.id)?;
        }
        Ok((number, entries.iter().map(|entry| u64::from(entry.size_bytes)).sum()))
    }

    /// The first `max_count` files without an intact shard of an unstable range.
    pub(crate) fn list_stable_files(&self, stable: &Position, max_count: usize) -> Vec<u64> {
        let mut table = self.table.write();
        if table.searched_heights.as_ref() == Some(stable) {
            return Vec::new();
        }
        let is_stable = |entry: ShardEntry| entry.last_height <= stable[entry.id.chain];
        let is_stable_file = |&number: &u64| table.list_entries(number).all(is_stable);
        let numbers =
            Vec::from_iter(table.files.keys().copied().filter(is_stable_file).take(max_count));
        if numbers.is_empty() {
            table.searched_heights = Some(stable.clone());
        }
        numbers
    }

    /// The first `max_count` files whose entries the start could not read.
    pub(crate) fn list_unread_files(&self, max_count: usize) -> Vec<u64> {
        self.table.read().unread_files.iter().copied().take(max_count).collect()
    }

    pub(crate) fn remove_file(&self, directory: &Directory, number: u64) -> Result<()> {
        let mut table = self.table.write();
        if !table.unread_files.remove(&number) {
            for entry in Vec::from_iter(table.list_entries(number)) {
                table.remove_location(entry.id);
            }
            table.files.remove(&number);
        }
        drop(table);
        directory.remove_file(FileName::Shards(number))
    }
}
