//! S1, S2: what a directory that may lack signed statements goes through.
//!
//! The loss is first recorded in a marker file, before anything is formatted or truncated, and the
//! marker is removed only once [`Record::DiskLoss`] is durable. So no crash can hide a loss.

use std::sync::Arc;

use rivenhall_protocol::{Committee, DurableState, LogIndex, NodeId, Record};

use crate::directory::{Directory, FileName};
use crate::error::{Result, StorageError, ignore_disk_full};
use crate::file_system::FileSystem;
use crate::identity::{Identity, Salt};
use crate::reader::StoreReader;
use crate::segment::{Position, Segment};
use crate::writer::StoreWriter;

/// Precedes [`open_store`](crate::open_store) when a node starts. If the directory holds no store,
/// creates one with `salt`, which must be random. In that case, or if `is_restored`, `open_store`
/// will append [`Record::DiskLoss`].
pub fn prepare_store(
    file_system: Arc<dyn FileSystem>,
    committee: &Committee,
    node: NodeId,
    salt: Salt,
    is_restored: bool,
) -> Result<()> {
    let directory = Directory::new(file_system);
    if Identity::find(&directory, committee, node)?.is_none() {
        mark_loss(&directory, "the data directory holds no store")?;
        remove_files(&directory, |name| name != FileName::DiskLoss)?;
        Identity::new(committee, node, salt).format_directory(&directory)?;
    } else if is_restored {
        write_loss_mark(&directory, "the data directory was restored from a backup")?;
    }
    Ok(())
}

/// Precedes the removal of what a start has found unreadable. After a failed read, the data may be
/// intact, also on other nodes that share the device. So only a start that has the loss marked
/// already, as with `--restored`, continues.
fn check_read_failures(directory: &Directory) -> Result<()> {
    match directory.get_read_failure() {
        Some(cause) if directory.open_file(FileName::DiskLoss)?.is_none() => {
            Err(StorageError::ReadFailedAtStart { cause })
        }
        _ => Ok(()),
    }
}

/// Runs `read`, for which `None` means invalid content that a start may discard. Fails instead if
/// the device has failed a read meanwhile.
pub(crate) fn read_discardable<T>(
    directory: &Directory,
    read: impl FnOnce() -> Result<Option<T>>,
) -> Result<Option<T>> {
    match directory.detect_read_failure(read)? {
        (None, true) => check_read_failures(directory).map(|()| None),
        (value, _) => Ok(value),
    }
}

/// Marks a loss that a start has found.
pub(crate) fn mark_loss(directory: &Directory, cause: &str) -> Result<()> {
    check_read_failures(directory)?;
    write_loss_mark(directory, cause)
}

fn write_loss_mark(directory: &Directory, cause: &str) -> Result<()> {
    tracing::warn!(path = ?directory.get_path(), cause, "signing state is lost; recovering it from peers");
    directory.replace_file(FileName::DiskLoss, &[]).map(drop)
}

/// Moves the mark, if there is one, from its file to the log.
pub(crate) fn commit_loss(
    directory: &Directory,
    state: &mut DurableState,
    writer: &mut StoreWriter,
) -> Result<()> {
    if directory.open_file(FileName::DiskLoss)?.is_none() {
        return Ok(());
    }
    state.apply(&Record::DiskLoss);
    writer.commit(vec![(state.last_index(), Record::DiskLoss)])?;
    remove_files(directory, |name| name == FileName::DiskLoss)
}

/// Discards the records from `end` on, which is in the segment that starts at `first_index`. The
/// loss must be marked.
pub(crate) fn truncate_log(
    directory: &Directory,
    identity: &Identity,
    first_index: LogIndex,
    end: Position,
) -> Result<()> {
    // The later files are first, so that a restart after a crash finds the same damage.
    remove_files(directory, |name| match name {
        FileName::Segment(other) => other > first_index,
        FileName::Index(other) | FileName::IndexCopy(other) => other >= first_index,
        _ => matches!(name, FileName::StableAges | FileName::SyncMark | FileName::Tail(_)),
    })?;
    if end.index == first_index {
        remove_files(directory, |name| name == FileName::Segment(first_index))?;
        return identity.create_file(directory, FileName::Segment(first_index));
    }
    let file = Segment::open(directory, first_index, identity.salt)?.file;
    let size_bytes = file.get_size_bytes()?;
    if size_bytes > end.offset {
        let name = FileName::Discarded(get_next_discarded_number(directory)?);
        if ignore_disk_full(directory.replace_file(name, &[&file.read_lossy(0, size_bytes)?]))?
            .is_some()
        {
            tracing::warn!(path = ?file.path, %name, "keeping a copy of a damaged segment");
        }
    }
    // No sync: this is now the active segment, which recovery syncs before the first commit. A
    // power loss until then restores the same damage, with the loss still marked.
    file.truncate(end.offset)
}

/// Makes the next attempt replay the whole log, or empty it if its start is deleted. The loss must
/// be marked.
pub(crate) fn discard_checkpoint(directory: &Directory) -> Result<()> {
    use FileName::{DiskLoss, Identity, Index, IndexCopy, Patch, Segment, Shards};
    remove_files(directory, |name| {
        !matches!(
            name,
            DiskLoss | Identity | Index(_) | IndexCopy(_) | Patch(_) | Segment(_) | Shards(_)
        )
    })
}

/// B1: possibly no peer has an uncertified batch of this node, which would then block its chain
/// forever. Returns false, with the loss marked, if one is damaged.
pub(crate) fn verify_own_batches(state: &DurableState, reader: &StoreReader) -> Result<bool> {
    match state
        .list_uncertified_own_indexes()
        .try_for_each(|index| reader.load_batch(index).map(drop))
    {
        Err(error) if error.is_damage() => {
            mark_loss(&reader.store.directory, &error.to_string())?;
            discard_checkpoint(&reader.store.directory).map(|()| false)
        }
        result => result.map(|()| true),
    }
}

/// In ascending order, which is that of their age.
pub(crate) fn list_discarded_numbers(directory: &Directory) -> Result<Vec<u64>> {
    let get_number =
        |name| if let FileName::Discarded(number) = name { Some(number) } else { None };
    Ok(directory.list_files()?.into_iter().filter_map(get_number).collect())
}

fn get_next_discarded_number(directory: &Directory) -> Result<u64> {
    Ok(list_discarded_numbers(directory)?.last().map_or(1, |number| number + 1))
}

/// A file with payloads may hold the last copy of a message, so it is only renamed. Maintenance
/// deletes it later.
pub(crate) fn remove_files(
    directory: &Directory,
    is_obsolete: impl Fn(FileName) -> bool,
) -> Result<()> {
    use FileName::{Carry, Discarded, Patch, Segment, Shards};
    let mut number = get_next_discarded_number(directory)?;
    for name in directory.list_files()?.into_iter().filter(|&name| is_obsolete(name)) {
        match name {
            Discarded(_) => {}
            Carry(_) | Patch(_) | Segment(_) | Shards(_) => {
                tracing::warn!(%name, new_name = %Discarded(number), "discarding a file");
                directory.rename_file(name, Discarded(number))?;
                number += 1;
            }
            _ => directory.remove_file(name)?,
        }
    }
    directory.sync_entries()
}
