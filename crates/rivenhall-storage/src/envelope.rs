//! The envelope that every file starts with: magic, format version, checksum, length and body.
//!
//! Integers are little-endian, checksums are CRC-32C, and bodies are encoded with postcard.
//!
//! | Bytes | Field |
//! |---|---|
//! | 8 | Magic, such as `RVNHSGMT` |
//! | 4 | Format version: 3; versions 1 and 2 are read too |
//! | 4 | Checksum of the version and the body; for indexes and checkpoints, after the salt |
//! | 8 | Body length |

use std::path::Path;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::CrcAlgorithm;
use serde::Serialize;

use crate::directory::NamedFile;
use crate::error::{Result, StorageError, ignore_lost};

/// Version 2 adds kinds of files and records. Every file of version 1 is valid in it.
pub(crate) const FORMAT_VERSION: u32 = 3;
pub(crate) const PREFIX_BYTES: u64 = 24;

/// The envelope of one kind of file. Its layout is the same in every format version, so that a
/// newer file can be distinguished from a damaged one.
#[derive(Clone, Copy)]
pub(crate) struct Envelope<'a> {
    pub(crate) magic: &'static [u8; 8],
    /// Checksummed but not stored: a file copied from another store fails verification.
    pub(crate) salt: &'a [u8],
}

impl Envelope<'_> {
    /// Returns the bytes that precede `body` in the file.
    pub(crate) fn encode_prefix(self, body: &[u8]) -> Vec<u8> {
        let mut prefix = self.magic.to_vec();
        prefix.put_u32_le(FORMAT_VERSION);
        prefix.put_u32_le(self.compute_checksum(FORMAT_VERSION, body));
        prefix.put_u64_le(body.len() as u64);
        prefix
    }

    /// Returns the whole envelope, without a second copy of a large body.
    pub(crate) fn encode_value(self, value: &impl Serialize) -> Vec<u8> {
        let mut content = postcard::to_extend(value, vec![0; PREFIX_BYTES as usize])
            .expect("postcard encodes every collection of known length");
        let (prefix, body) = content.split_at_mut(PREFIX_BYTES as usize);
        prefix.copy_from_slice(&self.encode_prefix(body));
        content
    }

    /// Returns the body of the envelope at `offset`, or `None` if it is invalid or unreadable.
    pub(crate) fn read_body(self, file: &NamedFile, offset: u64) -> Result<Option<Bytes>> {
        Ok(ignore_lost(self.try_read_body(file, offset))?.flatten())
    }

    /// Like [`Self::read_body`], but returns the error of an unreadable sector.
    pub(crate) fn try_read_body(self, file: &NamedFile, offset: u64) -> Result<Option<Bytes>> {
        let read = |offset, size_bytes| file.read_at(offset, size_bytes);
        self.read_from(&file.path, file.get_size_bytes()?, offset, read)
    }

    /// Like [`Self::read_body`], for an object in memory.
    pub(crate) fn decode_body(self, path: &Path, content: &Bytes) -> Result<Option<Bytes>> {
        let read =
            |offset, size_bytes| Ok(content.slice(offset as usize..(offset + size_bytes) as usize));
        self.read_from(path, content.len() as u64, 0, read)
    }

    fn read_from(
        self,
        path: &Path,
        size_bytes: u64,
        offset: u64,
        read: impl Fn(u64, u64) -> Result<Bytes>,
    ) -> Result<Option<Bytes>> {
        let Some(available_bytes) = size_bytes.checked_sub(offset + PREFIX_BYTES) else {
            return Ok(None);
        };
        let mut prefix = read(offset, PREFIX_BYTES)?;
        let magic = prefix.split_to(self.magic.len());
        let (version, checksum, body_bytes) =
            (prefix.get_u32_le(), prefix.get_u32_le(), prefix.get_u64_le());
        if magic != self.magic[..] || body_bytes > available_bytes {
            return Ok(None);
        }
        let body = read(offset + PREFIX_BYTES, body_bytes)?;
        if checksum != self.compute_checksum(version, &body) {
            return Ok(None);
        }
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(StorageError::UnsupportedVersion { path: path.to_owned(), version });
        }
        Ok(Some(body))
    }

    fn compute_checksum(self, version: u32, body: &[u8]) -> u32 {
        let mut digest = crc_fast::Digest::new(CrcAlgorithm::Crc32Iscsi);
        digest.update(self.salt);
        digest.update(&version.to_le_bytes());
        digest.update(body);
        digest.finalize() as u32
    }
}

/// The offset after the envelope at `offset`, which is not verified.
pub(crate) fn skip_envelope(file: &NamedFile, offset: u64) -> Option<u64> {
    let body_bytes = file.read_at(offset, PREFIX_BYTES).ok()?.slice(16..).get_u64_le();
    (offset + PREFIX_BYTES).checked_add(body_bytes).filter(|&end| end <= i64::MAX as u64 / 2)
}

pub(crate) fn encode_body(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("postcard encodes every collection of known length")
}

/// Like [`encode_body`], in a buffer that never grows. That is faster for long byte strings.
pub(crate) fn encode_exactly(value: &impl Serialize) -> Vec<u8> {
    postcard::to_io(value, Vec::with_capacity(count_body_bytes(value)))
        .expect("postcard encodes every collection of known length")
}

pub(crate) fn count_body_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("postcard encodes every collection of known length")
}

/// Gives the envelopes at the start of `content` valid checksums, so that a fuzzer reaches the
/// decoders. A body that is longer than `content` is shortened.
#[cfg(feature = "simulation")]
pub fn update_checksums(mut content: &mut [u8], salt: &[u8]) {
    while let Some((prefix, remainder)) = content.split_at_mut_checked(PREFIX_BYTES as usize)
        && prefix.starts_with(b"RVNH")
    {
        let body_bytes = (&prefix[16..]).get_u64_le().min(remainder.len() as u64);
        let body;
        (body, content) = remainder.split_at_mut(body_bytes as usize);
        prefix[8..].copy_from_slice(&Envelope { magic: &[0; 8], salt }.encode_prefix(body)[8..]);
    }
}
