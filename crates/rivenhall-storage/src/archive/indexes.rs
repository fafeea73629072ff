//! Authenticated reads and writes of index objects.
//!
//! An index has a MAC under a secret of the node, and lists the hashes of its parts. So the MAC
//! covers a chunk's contents, their order and the links between copies. A *legacy* index is from a
//! release without MACs or from a predecessor, and gets one in the background.
//!
//! That runs newest first, and pauses at an unreadable index. For a legacy chunk, a subscription
//! also verifies each certificate, the order against the dependencies, and that linked copies are
//! equal. Other changes from before the MAC, such as a removed link, are not detected. So an
//! archive whose newest index has no MAC needs the data directory that wrote it, or an adoption.

use std::sync::Arc;

use bytes::Bytes;
use rivenhall_protocol::{Committee, Digest};
use serde::{Deserialize, Serialize};

use super::Archive;
use super::chunk::ChunkHeader;
use super::objects::seal_body;
use crate::envelope::encode_body;
use crate::error::{Result, StorageError};

/// A legacy index starts with a chunk number, which is positive.
const AUTHENTICATED_TAG: u8 = 0;

/// Decides which indexes belong to an archive. Each index repeats it, so it outlives the disk.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct ArchiveIdentity {
    /// Differs between two archives of one node.
    pub(super) id: Digest,
    /// The chunks up to this number had legacy indexes.
    pub(super) legacy_count: u64,
    /// The indexes up to this number may still lack a MAC.
    pub(super) unauthenticated_count: u64,
}

pub(super) struct StoredIndex {
    /// `None` without a MAC.
    pub(super) identity: Option<ArchiveIdentity>,
    pub(super) header: ChunkHeader,
    /// The encoded [`Chunk`](super::Chunk).
    pub(super) content: Bytes,
}

/// Returns the MAC, the identity and the encoded chunk, or `None` for a legacy index.
pub(super) fn split_body(body: &[u8]) -> Option<(Digest, ArchiveIdentity, &[u8])> {
    let ((mac, identity), content) =
        postcard::take_from_bytes(body.strip_prefix(&[AUTHENTICATED_TAG])?).ok()?;
    Some((mac, identity, content))
}

impl StoredIndex {
    fn has_id(&self, id: Digest) -> bool {
        self.identity.is_some_and(|identity| identity.id == id)
    }
}

impl Archive {
    /// Returns `None` if no copy is readable, or belongs to the archive with `identity`.
    pub(super) fn read_index(
        &self,
        number: u64,
        identity: Option<&ArchiveIdentity>,
    ) -> Result<Option<StoredIndex>> {
        let keys = self.objects.get_index_keys(number).into_iter();
        (keys.chain([self.objects.get_rebuilt_key(number)]))
            .find_map(|key| self.read_index_at(&key, number, identity).transpose())
            .transpose()
    }

    fn read_index_at(
        &self,
        key: &str,
        number: u64,
        expected: Option<&ArchiveIdentity>,
    ) -> Result<Option<StoredIndex>> {
        let Some(body) = self.objects.read_body(key)? else { return Ok(None) };
        Ok(self.decode_index(key, &body, number)?.filter(|index| {
            expected.is_none_or(|it| number <= it.unauthenticated_count || index.has_id(it.id))
        }))
    }

    fn decode_index(&self, key: &str, body: &Bytes, number: u64) -> Result<Option<StoredIndex>> {
        let (identity, content) = match split_body(body) {
            // The comparison of a `blake3::Hash` takes constant time.
            Some((mac, identity, content)) if self.compute_mac(&identity, content) == mac.0 => {
                (Some(identity), content)
            }
            Some((_, _, content)) if self.predecessor.is_some() => (None, content),
            Some(_) => return Ok(None),
            None => (None, &body[..]),
        };
        // Both checks must use the same epoch.
        let committee: &Committee = &self.committee;
        match ChunkHeader::decode_prefix(content, number, committee) {
            Some((header, _)) => {
                Ok(Some(StoredIndex { identity, header, content: body.slice_ref(content) }))
            }
            // M1: the MAC proves that this node knew the chain before it lost its disk. If the index
            // counted as lost, an adoption would drop its chunk, and a repair would replace it.
            None if (identity.is_some() || self.predecessor.is_some())
                && ChunkHeader::has_unknown_chain(content, committee) =>
            {
                let (key, epoch) = (key.to_owned(), committee.epoch());
                Err(StorageError::ArchiveOfLaterEpoch { key, epoch })
            }
            None => Ok(None),
        }
    }

    /// The body of the index of the encoded chunk `content`.
    pub(super) fn encode_index(&self, content: &[u8]) -> Result<Vec<u8>> {
        let identity = self.get_layout()?.identity;
        let mac = Digest(self.compute_mac(&identity, content).into());
        Ok([&encode_body(&(AUTHENTICATED_TAG, mac, identity)), content].concat())
    }

    fn compute_mac(&self, identity: &ArchiveIdentity, content: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.secret.0);
        hasher.update(&encode_body(identity)).update(content).finalize()
    }

    /// Restores the chunk's index from its copy, or the reverse, and adds a missing MAC to each.
    /// Returns false if both are unreadable.
    pub(super) fn mirror_index(&self, number: u64) -> Result<bool> {
        let identity = self.get_layout()?.identity;
        let mut copies = Vec::new();
        for key in self.objects.get_index_keys(number) {
            copies.push((self.read_index_at(&key, number, Some(&identity))?, key));
        }
        // One write at a time, and an unreadable copy first, so that a corrupted upload loses nothing.
        copies.sort_by_key(|(index, _)| index.is_some());
        let Some(readable) = &copies[1].0 else { return Ok(false) };
        for (index, key) in &copies {
            if !index.as_ref().is_some_and(|index| index.has_id(identity.id)) {
                let body = self.encode_index(&index.as_ref().unwrap_or(readable).content)?;
                self.objects.write_objects(&[seal_body(key.clone(), &body)])?;
            }
        }
        Ok(true)
    }

    /// Adds a MAC to the newest index that may lack one. Returns whether there was a readable one.
    pub(super) fn authenticate_next_index(&self) -> Result<bool> {
        let mut layout = self.get_layout()?;
        let number = layout.identity.unauthenticated_count;
        let Some(unauthenticated_count) = number.checked_sub(1) else { return Ok(false) };
        let identity = ArchiveIdentity { unauthenticated_count, ..layout.identity };
        if layout.find_generation(number).is_some()
            && !self.mirror_index(number)?
            && self.read_index(number, Some(&identity))?.is_none()
        {
            self.report_lost_index(number);
            return Ok(false);
        }
        Arc::make_mut(&mut layout).identity = identity;
        self.set_layout(layout);
        Ok(true)
    }
}
