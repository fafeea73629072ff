//! File names, atomic replacement, and file operations whose errors name their path.
//!
//! | File | Content | If damaged or missing |
//! |---|---|---|
//! | `identity` | Committee digest, node ID, random salt | Rebuilt from a segment |
//! | `*.log` | A *segment* of the log | Repaired |
//! | `*.index` | A segment's summary, offsets and deliveries with their times. A large one ends with sorted tables for look-ups | Rebuilt from the segment, or restored from `*.index.copy`, which a damaged segment has |
//! | `checkpoint` | The protocol state after one record | Restored from `checkpoint.copy` |
//! | `manifest` | Where the log starts, and what each peer has released | Restored from `manifest.copy` |
//! | `archive-layout` | The ID, URL and extent of the archive | Restored from `archive-layout.copy`, or from the archive |
//! | `*.carry` | Deleted segments' records that are still needed | Repaired |
//! | `*.shards` | This node's shards | Rebuilt from peers |
//! | `*.patch` | A repaired batch and its certificate | Fetched again |
//! | `base` | The earliest snapshot that the node attests | Restored from `base.copy` |
//! | `*.outlines` | Deleted batches' headers, numbers and transfers | Derived from peers' batches |
//! | `*.spare` | A future segment | Removed at start-up |
//! | `sync-mark` | The index of the last synced record | Rewritten |
//! | `*.tail` | A copy of records that the segment had not synced | After a power loss, like damage to the last commits; otherwise nothing |
//! | `cursors` | Commits that a full node has not logged | Restored from `cursors.copy` |
//! | `stable-ages` | How long segments have been stable | The replay retention starts anew |
//! | `*.discarded` | Files that a start took out of a damaged log | |
//! | `disk-loss` | Marks a loss until the log does | |
//!
//! Outlines are restored only while their batches are not stable, and for a firm with siblings only
//! once its cuts (U1) are stable. Otherwise the node warns, and attests no snapshot before its
//! checkpoint.
//!
//! A node that loses both copies of `base` attests no snapshot before its checkpoint. One that
//! starts without either copy of `cursors` holds more data until its consumers commit again.

use std::fmt;
use std::io::{self, ErrorKind, IoSlice};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rivenhall_protocol::{BatchId, Height, LogIndex, NodeId};

use crate::error::{Result, StorageError, ignore_lost};
use crate::file_system::{File, FileSystem};

const TEMPORARY_SUFFIX: &str = ".tmp";
/// A commit's sync waits for what another file's sync has queued: 5 ms for this at 200 MB/s.
const MAX_SYNC_BYTES: usize = 1 << 20;

/// A segment and its index are named after the segment's first record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileName {
    Identity,
    DiskLoss,
    SyncMark,
    Tail(u64),
    StableAges,
    Cursors,
    CursorsCopy,
    Discarded(u64),
    Checkpoint,
    Base,
    BaseCopy,
    Outlines(u64),
    CheckpointCopy,
    Manifest,
    ManifestCopy,
    /// That of the archive.
    Layout,
    LayoutCopy,
    /// Named after the generation of the manifest that first lists it.
    Carry(u64),
    Spare(u64),
    Shards(u64),
    Segment(LogIndex),
    Index(LogIndex),
    /// Only a damaged segment has one.
    IndexCopy(LogIndex),
    Patch(BatchId),
}

impl FileName {
    fn parse(text: &str) -> Option<Self> {
        let name = match text.split_once('.') {
            None if text == "base" => Self::Base,
            Some(("base", "copy")) => Self::BaseCopy,
            None if text == "sync-mark" => Self::SyncMark,
            None if text == "stable-ages" => Self::StableAges,
            None if text == "cursors" => Self::Cursors,
            Some(("cursors", "copy")) => Self::CursorsCopy,
            Some((number, "discarded")) => Self::Discarded(number.parse().ok()?),
            Some((number, "tail")) => Self::Tail(number.parse().ok()?),
            Some((number, "outlines")) => Self::Outlines(number.parse().ok()?),
            Some((number, "log")) => Self::Segment(LogIndex(number.parse().ok()?)),
            Some((number, "index")) => Self::Index(LogIndex(number.parse().ok()?)),
            Some((number, "index.copy")) => Self::IndexCopy(LogIndex(number.parse().ok()?)),
            Some((id, "patch")) => {
                let (chain, height) = id.split_once('-')?;
                let (chain, height) = (NodeId(chain.parse().ok()?), Height(height.parse().ok()?));
                Self::Patch(BatchId { chain, height })
            }
            None if text == "disk-loss" => Self::DiskLoss,
            Some((number, "carry")) => Self::Carry(number.parse().ok()?),
            Some((number, "shards")) => Self::Shards(number.parse().ok()?),
            Some((number, "spare")) => Self::Spare(number.parse().ok()?),
            Some(("checkpoint", "copy")) => Self::CheckpointCopy,
            Some(("manifest", "copy")) => Self::ManifestCopy,
            Some(("archive-layout", "copy")) => Self::LayoutCopy,
            None if text == "archive-layout" => Self::Layout,
            None if text == "manifest" => Self::Manifest,
            None if text == "identity" => Self::Identity,
            None if text == "checkpoint" => Self::Checkpoint,
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Patch(BatchId { chain, height }) => write!(formatter, "{chain}-{height}.patch"),
            Self::DiskLoss => formatter.write_str("disk-loss"),
            Self::Base => formatter.write_str("base"),
            Self::BaseCopy => formatter.write_str("base.copy"),
            Self::SyncMark => formatter.write_str("sync-mark"),
            Self::Tail(number) => write!(formatter, "{number:03}.tail"),
            Self::StableAges => formatter.write_str("stable-ages"),
            Self::Cursors => formatter.write_str("cursors"),
            Self::CursorsCopy => formatter.write_str("cursors.copy"),
            Self::Discarded(number) => write!(formatter, "{number:020}.discarded"),
            Self::Outlines(number) => write!(formatter, "{number:020}.outlines"),
            Self::Identity => formatter.write_str("identity"),
            Self::Checkpoint => formatter.write_str("checkpoint"),
            Self::CheckpointCopy => formatter.write_str("checkpoint.copy"),
            Self::Manifest => formatter.write_str("manifest"),
            Self::ManifestCopy => formatter.write_str("manifest.copy"),
            Self::Layout => formatter.write_str("archive-layout"),
            Self::LayoutCopy => formatter.write_str("archive-layout.copy"),
            Self::Carry(number) => write!(formatter, "{number:020}.carry"),
            Self::Shards(number) => write!(formatter, "{number:020}.shards"),
            Self::Spare(number) => write!(formatter, "{number:020}.spare"),
            Self::Segment(first_index) => write!(formatter, "{:020}.log", first_index.0),
            Self::Index(first_index) => write!(formatter, "{:020}.index", first_index.0),
            Self::IndexCopy(first_index) => write!(formatter, "{:020}.index.copy", first_index.0),
        }
    }
}

/// The reads that a device has failed. Unlike other damage, that may be temporary.
#[derive(Default)]
struct ReadFailures {
    count: u64,
    last_message: Option<String>,
}

pub(crate) struct Directory(Arc<dyn FileSystem>, Arc<Mutex<ReadFailures>>);

impl Directory {
    pub(crate) fn new(file_system: Arc<dyn FileSystem>) -> Self {
        Self(file_system, Arc::default())
    }

    /// The error of the last read that the device has failed.
    pub(crate) fn get_read_failure(&self) -> Option<String> {
        self.1.lock().last_message.clone()
    }

    /// Also returns whether the device has failed a read meanwhile, in any thread.
    pub(crate) fn detect_read_failure<T>(
        &self,
        read: impl FnOnce() -> Result<T>,
    ) -> Result<(T, bool)> {
        let initial_count = self.1.lock().count;
        Ok((read()?, self.1.lock().count > initial_count))
    }

    pub(crate) fn get_path(&self) -> PathBuf {
        self.0.path().to_owned()
    }

    pub(crate) fn get_file_path(&self, name: impl ToString) -> PathBuf {
        self.0.path().join(name.to_string())
    }

    /// Lists the store's files, segments in ascending order. Other files are ignored.
    pub(crate) fn list_files(&self) -> Result<Vec<FileName>> {
        Ok(self.list_entries()?.iter().filter_map(|name| FileName::parse(name)).collect())
    }

    /// Returns `None` if the file does not exist.
    pub(crate) fn open_file(&self, name: FileName) -> Result<Option<NamedFile>> {
        self.open_file_with(name, IoMode::Buffered)
    }

    pub(crate) fn open_file_with(&self, name: FileName, mode: IoMode) -> Result<Option<NamedFile>> {
        let path = self.get_file_path(name);
        let result = match mode {
            IoMode::Buffered => self.0.open_file(&name.to_string()),
            IoMode::Direct => self.0.open_direct_file(&name.to_string()),
        };
        match result {
            Ok(file) => Ok(Some(NamedFile { path, file, read_failures: self.1.clone() })),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(StorageError::from_io("open", &path, error)),
        }
    }

    pub(crate) fn create_file(&self, name: impl ToString) -> Result<NamedFile> {
        let result = self.0.create_file(&name.to_string());
        let path = self.get_file_path(name);
        let file = result.map_err(|error| StorageError::from_io("create", &path, error))?;
        Ok(NamedFile { path, file, read_failures: self.1.clone() })
    }

    pub(crate) fn rename_file(&self, source: impl ToString, target: FileName) -> Result<()> {
        (self.0.rename_file(&source.to_string(), &target.to_string()))
            .map_err(|error| StorageError::from_io("rename", &self.get_file_path(source), error))
    }

    /// Succeeds if the file does not exist.
    pub(crate) fn remove_file(&self, name: impl ToString) -> Result<()> {
        match self.0.remove_file(&name.to_string()) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(StorageError::from_io("remove", &self.get_file_path(name), error))
            }
            _ => Ok(()),
        }
    }

    /// Afterwards the file's space may be used, since no power loss takes it back (P7).
    pub(crate) fn remove_durably(&self, name: FileName) -> Result<()> {
        self.remove_file(name)?;
        self.sync_entries()
    }

    pub(crate) fn get_available_bytes(&self) -> Result<u64> {
        (self.0.get_available_bytes())
            .map_err(|error| StorageError::from_io("read the free space of", self.0.path(), error))
    }

    /// Durably and atomically sets the file's content to `parts`, and returns its size in bytes.
    pub(crate) fn replace_file(&self, name: FileName, parts: &[&[u8]]) -> Result<u64> {
        let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
        let file = self.create_file(&temporary_name)?;
        if let Err(error) = file.write_gradually(parts) {
            if error.is_disk_full() {
                self.remove_file(&temporary_name)?;
            }
            return Err(error);
        }
        file.sync_data()?;
        self.rename_file(&temporary_name, name)?;
        self.sync_entries()?;
        Ok(parts.iter().map(|part| part.len() as u64).sum())
    }

    /// Removes what an interrupted `replace_file` left.
    pub(crate) fn remove_temporary_files(&self) -> Result<()> {
        for name in self.list_entries()? {
            if name.strip_suffix(TEMPORARY_SUFFIX).and_then(FileName::parse).is_some() {
                self.remove_file(name)?;
            }
        }
        Ok(())
    }

    pub(crate) fn sync_entries(&self) -> Result<()> {
        self.0.sync_directory().map_err(|error| StorageError::from_io("sync", self.0.path(), error))
    }

    fn list_entries(&self) -> Result<Vec<String>> {
        self.0.list_files().map_err(|error| StorageError::from_io("list", self.0.path(), error))
    }
}

#[derive(Clone, Copy)]
pub(crate) enum IoMode {
    Buffered,
    Direct,
}

pub(crate) struct NamedFile {
    pub(crate) path: PathBuf,
    file: Box<dyn File>,
    read_failures: Arc<Mutex<ReadFailures>>,
}

impl NamedFile {
    pub(crate) fn get_size_bytes(&self) -> Result<u64> {
        self.add_context("read the size of", self.file.get_size_bytes())
    }

    pub(crate) fn read_at(&self, offset: u64, size_bytes: u64) -> Result<Bytes> {
        self.file.read_to_vec(size_bytes as usize, offset).map(Bytes::from).map_err(|error| {
            let is_truncated = error.kind() == ErrorKind::UnexpectedEof;
            let error = StorageError::from_read(&self.path, offset, error);
            if !is_truncated {
                let mut failures = self.read_failures.lock();
                failures.count += 1;
                failures.last_message = Some(error.to_string());
            }
            error
        })
    }

    /// Like [`Self::read_at`], with zeros for each unreadable page.
    pub(crate) fn read_lossy(&self, offset: u64, size_bytes: u64) -> Result<Bytes> {
        const PAGE_BYTES: u64 = 4096;
        if let Some(content) = ignore_lost(self.read_at(offset, size_bytes))? {
            return Ok(content);
        }
        let (mut content, mut start) = (Vec::new(), offset);
        while start < offset + size_bytes {
            let end = (start + 1).next_multiple_of(PAGE_BYTES).min(offset + size_bytes);
            content.extend(ignore_lost(self.read_at(start, end - start))?.unwrap_or_default());
            content.resize((end - offset) as usize, 0);
            start = end;
        }
        Ok(content.into())
    }

    pub(crate) fn write_at<'a>(
        &self,
        parts: impl IntoIterator<Item = &'a [u8]>,
        offset: u64,
    ) -> Result<()> {
        let mut slices: Vec<_> =
            parts.into_iter().filter(|part| !part.is_empty()).map(IoSlice::new).collect();
        self.add_context("write", self.file.write_all_at(&mut slices, offset))
    }

    /// Writes `parts` from the start, and syncs before more than [`MAX_SYNC_BYTES`] are unsynced.
    fn write_gradually(&self, parts: &[&[u8]]) -> Result<()> {
        let (mut group, mut group_bytes, mut offset) = (Vec::new(), 0, 0);
        for chunk in parts.iter().flat_map(|part| part.chunks(MAX_SYNC_BYTES / 4)) {
            if group_bytes + chunk.len() > MAX_SYNC_BYTES {
                self.write_at(group.drain(..), offset)?;
                self.sync_data()?;
                offset += std::mem::take(&mut group_bytes) as u64;
            }
            group.push(chunk);
            group_bytes += chunk.len();
        }
        self.write_at(group, offset)
    }

    pub(crate) fn allocate(&self, offset: u64, size_bytes: u64) -> Result<()> {
        self.add_context("write", self.file.allocate(offset, size_bytes))
    }

    pub(crate) fn truncate(&self, size_bytes: u64) -> Result<()> {
        self.add_context("truncate", self.file.truncate(size_bytes))
    }

    pub(crate) fn sync_data(&self) -> Result<()> {
        self.add_context("sync", self.file.sync_data())
    }

    fn add_context<T>(&self, operation: &'static str, result: io::Result<T>) -> Result<T> {
        result.map_err(|error| StorageError::from_io(operation, &self.path, error))
    }
}
