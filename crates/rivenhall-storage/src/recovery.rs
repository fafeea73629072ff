//! Recovery of a data directory at start-up. Branches cite the cases of this table.
//!
//! | Case | Finding | Action |
//! |---|---|---|
//! | 1 | No store | `prepare_store` marks the loss and creates one |
//! | 2 | The identity file is missing, damaged or of an earlier version | Rewrite it |
//! | 3 | Another committee's or node's identity | `WrongCommittee`, `WrongNode` |
//! | 4 | A temporary file | Remove it |
//! | 5 | The checkpoint is missing or damaged | Use its copy, or replay the whole log; case 7 if part is deleted |
//! | 6 | A sealed segment's index is missing or damaged | Use its copy, or rebuild it from the segment |
//! | 7 | A segment that replay needs is missing | Mark the loss; end the log before it |
//! | 8 | A segment header is damaged | Rewrite it if a readable record follows; otherwise case 7 |
//! | 9 | Replay needs an unreadable record that is proven synced (S1) | Use its patch; otherwise mark the loss, and end the log there |
//! | 10 | Any other unreadable record: a torn tail, or the unused end of a spare | Truncate the segment there |
//! | 11 | Readable records that are not proven synced | Write them again and sync |
//! | 12 | A damaged uncertified batch of this node | `open_store` marks the loss; then case 5 |
//! | 13 | Case 7, 9, 12, 16 or an unreadable tail copy after the device has failed a read | `ReadFailedAtStart`, unless the loss is marked already |
//! | 14 | Case 11 in a restored backup with a sync mark | Truncate the segment before them |
//! | 15 | A tail copy of records that are not proven synced | First write it to its segment; then case 10 or 11 |
//! | 16 | The segment of such a copy is missing | Mark the loss |
//!
//! A record is *proven synced* if a later segment exists, the checkpoint covers it, or `sync-mark`,
//! a tail copy or a later record says so.
//!
//! A shard or outline file that a start cannot read stays for the next start, until nothing that
//! was delivered before is needed. If a segment's index is damaged too before the node has noticed
//! damage to the segment, that segment stays unreadable, or the next start recovers from the peers.
//!
//! On a file system with no free byte, a node starts only if it has no loss to mark, no snapshot to
//! complete and no tail copy that extends the segment. It deletes data only if it still has a spare
//! segment, which a restart removes.

use std::sync::Arc;

use rivenhall_protocol::{Committee, DurableState, LogIndex, NodeId};

use crate::catalog::Catalog;
use crate::checkpoint::read_checkpoint;
use crate::damage::read_patch_file;
use crate::directory::{Directory, FileName};
use crate::error::{Damage, Result, StorageError};
use crate::identity::{Identity, Salt};
use crate::index::{IndexEntry, SegmentIndex, read_summary};
use crate::loss::{discard_checkpoint, mark_loss, truncate_log};
use crate::maintenance::prepare_directory;
use crate::scan::Scanner;
use crate::segment::{Position, Segment, SegmentReader};
use crate::sync_mark::SyncMark;
use crate::tail_copies::TailCopies;

pub(crate) struct Recovery<'a> {
    directory: &'a Directory,
    pub(crate) identity: Identity,
    pub(crate) state: DurableState,
    pub(crate) catalog: Catalog,
    /// The size of the records after the checkpoint.
    pub(crate) replayed_bytes: u64,
    /// The highest index that the checkpoint, the sync mark, a tail copy or a header proves synced.
    synced_index: LogIndex,
}

impl<'a> Recovery<'a> {
    /// When this returns, every recovered record and directory entry is durable.
    pub(crate) fn recover_directory(
        directory: &'a Directory,
        committee: &'a Arc<Committee>,
        node: NodeId,
    ) -> Result<Self> {
        // Cases 1 and 3
        let identity = Identity::find(directory, committee, node)?
            .ok_or_else(|| StorageError::NotFormatted { path: directory.get_path() })?;
        // Case 2
        identity.update_file(directory)?;
        // Case 4. A killed process may also have left entries that a power loss would revert.
        directory.remove_temporary_files()?;
        directory.sync_entries()?;
        let mut proven_index = restore_tail_copies(directory, identity.salt)?;
        let mut has_dropped = false;
        loop {
            let mut recovery = Self::load_checkpoint(directory, committee, node, identity)?;
            recovery.synced_index = recovery.synced_index.max(proven_index);
            match recovery.recover_log() {
                // Only once: the dropped records were the proof that those before them are synced.
                Ok(()) if !has_dropped && recovery.drop_unsynced_records()? => has_dropped = true,
                Err(error) if error.is_damage() => {
                    recovery.discard_unreadable_suffix(&error)?;
                    // That has removed the mark and the copies.
                    proven_index = LogIndex(0);
                }
                result => return result.map(|()| recovery),
            }
        }
    }

    fn load_checkpoint(
        directory: &'a Directory,
        committee: &'a Arc<Committee>,
        node: NodeId,
        identity: Identity,
    ) -> Result<Self> {
        let mut catalog = Catalog::new(identity.salt, prepare_directory(directory, identity.salt)?);
        let checkpoint = read_checkpoint(directory, &identity.salt, committee)?;
        catalog.checkpoint_bytes =
            checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.file_bytes);
        // Case 5
        let state = checkpoint
            .and_then(|checkpoint| checkpoint.state)
            .unwrap_or_else(|| DurableState::new(committee.clone(), node));
        catalog.checkpoint_index = state.last_index();
        let synced_index = state.last_index();
        Ok(Self { directory, identity, state, catalog, replayed_bytes: 0, synced_index })
    }

    fn is_next_record_deleted(&self) -> bool {
        self.state.last_index() < self.catalog.manifest.deleted.last_index
    }

    fn recover_log(&mut self) -> Result<()> {
        // Case 5
        if self.is_next_record_deleted() {
            let path = self.directory.get_file_path(FileName::Checkpoint);
            return Err(StorageError::Damaged { path, offset: 0, damage: Damage::BothCopies });
        }
        let files = self.directory.list_files()?;
        while is_sealed(&files, self.catalog.active.first_index()) {
            self.recover_sealed_segment()?;
        }
        self.recover_active_segment()
    }

    /// Cases 7 and 9. A record is valid only in the state that its predecessors produce, so the
    /// readable records after the damage leave the log too, and are kept in discarded files.
    fn discard_unreadable_suffix(&self, cause: &StorageError) -> Result<()> {
        let (first_index, end) = (self.catalog.active.first_index(), self.catalog.active.get_end());
        mark_loss(self.directory, &cause.to_string())?;
        if self.is_next_record_deleted()
            || end.index <= self.state.last_index().max(self.catalog.retired.last_index)
        {
            discard_checkpoint(self.directory)?;
        }
        truncate_log(self.directory, &self.identity, first_index, end)
    }

    /// Case 14. A copy of a running node may hold a commit that a power loss has then undone, so that
    /// the node has voted otherwise. Returns whether there was one.
    fn drop_unsynced_records(&self) -> Result<bool> {
        let Some(start) = self.catalog.active.find_record(LogIndex(self.synced_index.0 + 1)) else {
            return Ok(false);
        };
        if self.directory.open_file(FileName::DiskLoss)?.is_none()
            || SyncMark::read_index(self.directory, &self.identity.salt)?.is_none()
        {
            return Ok(false);
        }
        tracing::warn!(index = %start.index, "dropping the records of a backup that were not synced");
        // No sync: the next attempt syncs the active segment.
        self.open_segment()?.file.truncate(start.offset).map(|()| true)
    }

    /// Opens the segment that follows the recovered sealed ones.
    fn open_segment(&self) -> Result<Segment> {
        // Case 7
        Segment::open(self.directory, self.catalog.active.first_index(), self.identity.salt)
    }

    fn start_scan(&self) -> Result<Scanner> {
        let segment = self.open_segment()?;
        let name = FileName::Segment(segment.first_index);
        // Case 8. Without the check, an overwritten file would pass for an empty one.
        if Identity::read(self.directory, name)? != Some(self.identity) {
            SegmentReader::new(self.open_segment()?)?
                .read_metadata(Position::at_segment_start(segment.first_index))?;
            tracing::warn!(%name, "rewriting a damaged segment header");
            segment.file.write_at([&self.identity.encode_header(name)[..]], 0)?;
            segment.file.sync_data()?;
        }
        Scanner::new(segment, self.state.committee())
    }

    fn recover_sealed_segment(&mut self) -> Result<()> {
        let first_index = self.catalog.active.first_index();
        let index_file = read_summary(self.directory, first_index, &self.identity.salt)?;
        // A segment is sealed only when it has a record and is completely synced.
        let last_index =
            index_file.as_ref().map_or(first_index, |(summary, _)| summary.progress.last_index);
        // Otherwise the segment holds nothing that peers cannot replace.
        if index_file.is_none() || last_index > self.state.last_index() {
            let mut scanner = self.start_scan()?;
            if index_file.is_some() {
                self.skip_checkpointed_records(&mut scanner)?;
            }
            // Case 9
            self.scan_segment(&mut scanner)?;
            check_end(&scanner, last_index)?;
        }
        let summary = match index_file {
            Some((summary, _)) => summary,
            // Case 6
            None => {
                let name = FileName::Index(first_index);
                tracing::warn!(%name, "rebuilding a missing or damaged index");
                let (summary, content) = self.catalog.encode_active_index();
                match self.directory.replace_file(name, &[&content]) {
                    Err(error) if !error.is_disk_full() => return Err(error),
                    // Without the file, a read rebuilds the index again.
                    _ => summary,
                }
            }
        };
        self.catalog.seal_segment(summary);
        Ok(())
    }

    /// Takes the records up to the checkpoint from the index file, so that damage to them does not
    /// matter. If a later record is damaged, the next attempt has no index file and reads them all.
    fn skip_checkpointed_records(&mut self, scanner: &mut Scanner) -> Result<()> {
        let (first_index, salt) = (scanner.position.index, &self.identity.salt);
        if let Some(index) = SegmentIndex::read_file(self.directory, first_index, salt)?
            && let Some(start) = index.find_record(LogIndex(self.state.last_index().0 + 1))
        {
            for skipped in (first_index.0..start.index.0).map(LogIndex) {
                self.catalog.add_record(index.get_record_bytes(skipped), IndexEntry::default());
            }
            scanner.position = start;
        }
        Ok(())
    }

    fn recover_active_segment(&mut self) -> Result<()> {
        let mut scanner = self.start_scan()?;
        let result = self.scan_segment(&mut scanner);
        let (file, end) = (self.open_segment()?.file, scanner.position);
        match result {
            Ok(()) => check_end(&scanner, self.synced_index)?,
            // Case 10
            Err(StorageError::Damaged { .. })
                if end.index > self.synced_index && !scanner.reader.has_sync_proof(end)? =>
            {
                let truncated_bytes = scanner.reader.size_bytes() - end.offset;
                tracing::info!(path = ?file.path, offset = end.offset, truncated_bytes, "truncating the log after its last record");
                file.truncate(end.offset)?;
            }
            // Case 9, or an I/O error.
            Err(error) => return Err(error),
        }
        // Case 11. A sync alone is not enough: after a failed one, Linux keeps the unwritten pages
        // readable but marks them clean.
        if let Some(start) = self.catalog.active.find_record(LogIndex(self.synced_index.0 + 1)) {
            let tail = file.read_at(start.offset, end.offset - start.offset)?;
            file.write_at([&tail[..]], start.offset)?;
        }
        file.sync_data()
    }

    /// Indexes every record, and replays those after the checkpoint.
    fn scan_segment(&mut self, scanner: &mut Scanner) -> Result<()> {
        while !scanner.is_at_end() {
            let (header, delivery) = if scanner.position.index <= self.state.last_index() {
                scanner.read_index_entry()?
            } else {
                let read_patch = |id, committee: &Committee| {
                    read_patch_file(self.directory, &self.identity.salt, committee, id)
                };
                let (header, delivery) = scanner.replay_record(&mut self.state, read_patch)?;
                self.replayed_bytes += header.get_record_bytes();
                (header, delivery)
            };
            self.synced_index = self.synced_index.max(header.synced_index);
            self.catalog.add_record(header.get_record_bytes(), delivery);
        }
        Ok(())
    }
}

/// Case 15. No sync: the copies stay until the active segment is recovered and synced. Returns the
/// highest index that the sync mark or a copy proves synced.
fn restore_tail_copies(directory: &Directory, salt: Salt) -> Result<LogIndex> {
    let (files, copies) = (directory.list_files()?, TailCopies::read_files(directory, &salt)?);
    let marked_index = SyncMark::read_index(directory, &salt)?.unwrap_or_default();
    let proven_index = copies.iter().map(|it| it.0.synced_index).fold(marked_index, LogIndex::max);
    for (range, content) in copies {
        if range.last_index <= proven_index || is_sealed(&files, range.segment_index) {
            continue;
        }
        let name = FileName::Segment(range.segment_index);
        // Case 16. A segment's name is durable before any copy of its records is written.
        let Some(file) = directory.open_file(name)? else {
            mark_loss(directory, &format!("{name} is missing, but has a tail copy"))?;
            break;
        };
        // Otherwise a record before it is lost.
        if range.offset <= file.get_size_bytes()? {
            file.write_at([&content[..]], range.offset)?;
        }
    }
    Ok(proven_index)
}

/// An index file is written only after the next segment is durable, so it also reveals the loss
/// of the newest segment.
fn is_sealed(files: &[FileName], first_index: LogIndex) -> bool {
    files.iter().rev().any(|&name| match name {
        FileName::Segment(other) => other > first_index,
        FileName::Index(other) | FileName::IndexCopy(other) => other >= first_index,
        _ => false,
    })
}

/// Case 9, for a file that was cut exactly between two records.
fn check_end(scanner: &Scanner, synced_index: LogIndex) -> Result<()> {
    let end = scanner.position;
    if end.index <= synced_index {
        return Err(scanner.reader.describe_damage(end.offset, Damage::UnexpectedEnd(end.index)));
    }
    Ok(())
}
