//! The errors of the store.

use std::io;
use std::path::{Path, PathBuf};

use rivenhall_protocol::{Digest, LogIndex, MessageId, NodeId};

use crate::envelope::FORMAT_VERSION;

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {operation} {path}: {error}")]
    Io { operation: &'static str, path: PathBuf, error: io::Error },
    #[error(
        "data directory {path} is locked by another process; stop that process or use another directory"
    )]
    Locked { path: PathBuf },
    #[error("data directory {path} is not initialized")]
    NotFormatted { path: PathBuf },
    #[error(
        "data directory {path} is already initialized; start it with `rivenhall node run`, or use an empty directory"
    )]
    AlreadyFormatted { path: PathBuf },
    #[error(
        "data directory {path} belongs to committee {stored}, but the configured committee is {expected}; use the committee file that it was initialized with"
    )]
    WrongCommittee { path: PathBuf, stored: Digest, expected: Digest },
    #[error(
        "data directory {path} belongs to node {stored}, but the configured node is {expected}; use that node's own directory"
    )]
    WrongNode { path: PathBuf, stored: NodeId, expected: NodeId },
    #[error(
        "{path} has format version {version}, but this program reads versions up to {FORMAT_VERSION}; run the release that wrote it"
    )]
    UnsupportedVersion { path: PathBuf, version: u32 },
    /// S1: data that is proven synced is unreadable.
    #[error("{path} is damaged at offset {offset}: {damage}")]
    Damaged { path: PathBuf, offset: u64, damage: Damage },
    /// A bad sector, or a file that is shorter than what was written to it.
    #[error("cannot read {path} at offset {offset}: {error}")]
    Unreadable { path: PathBuf, offset: u64, error: io::Error },
    /// S1: a start found data unreadable, possibly only because the device failed a read.
    #[error(
        "{cause}; the log is kept, because the error may be temporary; fix the device and start again, or start with --restored to discard what is unreadable and recover from peers"
    )]
    ReadFailedAtStart { cause: String },
    #[error("log segment {path} is missing")]
    MissingSegment { path: PathBuf },
    #[error("archive object {key} is damaged or missing")]
    DamagedObject { key: String },
    #[error("cannot {operation} archive object {key}: {error}")]
    Archive { operation: &'static str, key: String, error: io::Error },
    /// G3: the node neither writes to such an archive nor deletes anything.
    #[error(
        "the archive is incomplete, or not the one that this node has written to: {reason}; mount or restore it, or restart with --adopt-archive to continue without what it lacks"
    )]
    WrongArchive { reason: String },
    /// M1: after a disk loss, the archive may be ahead of the log. The index is intact.
    #[error(
        "archive object {key} is from an epoch after {epoch}, the newest that this node knows; it is readable once the node has learned that epoch from its peers"
    )]
    ArchiveOfLaterEpoch { key: String, epoch: u64 },
    /// G1: the requested data is below the retention floor.
    #[error("the requested data is older than what the node retains")]
    Deleted,
    /// D3: no order of a subscription's messages respects both their chains and their dependencies.
    #[error(
        "the messages that `until` covers have no causal order, because it omits the first copy of a retried message; pass a cursor that a subscription or the status returned"
    )]
    CyclicEnd,
    /// B5, D5: the cause is a defect in the program.
    #[error(
        "the batch of message {id} would be shown ahead of message {unshown_id}, which precedes it"
    )]
    OutOfOrder { id: MessageId, unshown_id: MessageId },
    /// From a reader that must not wait for the archive.
    #[error("the requested data is in the archive, which is busy")]
    NotLocal,
    /// After [`StoreReader::cancel_reads`](crate::StoreReader::cancel_reads). It is not damage.
    #[error("the read is cancelled, because the node is stopping")]
    Cancelled,
    /// The checksums match, so the cause is a defect in the program and not in the disk.
    #[error("log record {index} is invalid: {reason}")]
    InvalidRecord { index: LogIndex, reason: String },
    #[error(
        "the store accepts no writes after a failed write or sync; fix the disk and restart the node"
    )]
    WriterFailed,
}

/// The part of a file that failed verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("the file and its copy are both missing or invalid")]
    BothCopies,
    #[error("invalid header of record {0}")]
    RecordHeader(LogIndex),
    #[error("checksum mismatch in the metadata of record {0}")]
    Metadata(LogIndex),
    #[error("checksum mismatch in the payload of record {0}")]
    Payload(LogIndex),
    #[error("the file ends before the end of record {0}")]
    UnexpectedEnd(LogIndex),
}

impl StorageError {
    /// Whether stored data is lost, as opposed to an operation having failed.
    pub fn is_damage(&self) -> bool {
        matches!(
            self,
            Self::Damaged { .. }
                | Self::Unreadable { .. }
                | Self::MissingSegment { .. }
                | Self::DamagedObject { .. }
        )
    }

    /// Whether the operation can be repeated once the file system has space. A failed sync cannot.
    pub fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { operation, error, .. }
            if *operation != "sync" && matches!(error.kind(), StorageFull | QuotaExceeded))
    }

    pub(crate) fn from_io(operation: &'static str, path: &Path, error: io::Error) -> Self {
        Self::Io { operation, path: path.to_owned(), error }
    }

    /// The only classification of read errors: those that concern the stored bytes are damage.
    pub(crate) fn from_read(path: &Path, offset: u64, error: io::Error) -> Self {
        use rustix::io::Errno;
        // A medium error is ENODATA with `O_DIRECT`, and a file system's checksum error is EBADMSG.
        let is_bad_sector = matches!(
            Errno::from_io_error(&error),
            Some(Errno::IO | Errno::NODATA | Errno::BADMSG | Errno::ILSEQ)
        );
        if is_bad_sector || error.kind() == io::ErrorKind::UnexpectedEof {
            return Self::Unreadable { path: path.to_owned(), offset, error };
        }
        Self::from_io("read", path, error)
    }

    pub(crate) fn from_record(index: LogIndex, reason: impl ToString) -> Self {
        Self::InvalidRecord { index, reason: reason.to_string() }
    }
}

/// Turns [`StorageError::Deleted`] into `None`.
pub(crate) fn ignore_deleted<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StorageError::Deleted) => Ok(None),
        result => result.map(Some),
    }
}

/// Turns the loss of data into `None`, for a caller that must not wait for a repair.
pub(crate) fn ignore_lost<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => Ok(None),
        result => ignore_deleted(result),
    }
}

/// Turns a full disk into `None`, for a write that can wait.
pub(crate) fn ignore_disk_full<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_disk_full() => Ok(None),
        result => result.map(Some),
    }
}
