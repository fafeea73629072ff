//! The archive's one writer: where it continues in the log, and when it uploads and scrubs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rivenhall_protocol::{LogIndex, NodeId};

use super::objects::seal_body;
use super::rebuild::IndexRebuild;
use super::upload::Draft;
use super::{Archive, ArchiveBackend, ArchiveOptions};
use crate::envelope::encode_body;
use crate::error::Result;
use crate::reader::{Extract, StoreReader};
use crate::summary::LogProgress;

/// Beyond this, the oldest is dropped. Its patches stay, and the next read or scrub resumes it.
const MAX_REBUILDS: usize = 4;

/// Its steps wait for the object store, so they need a thread that nothing else depends on.
pub struct Archiver {
    reader: StoreReader,
    archive: Arc<Archive>,
    options: ArchiveOptions,
    node: NodeId,
    committee_file: Bytes,
    /// The log is archived up to here. `None` until the archive is read, and again after an error.
    position: Option<LogProgress>,
    flush_at: Duration,
    scrub_at: Duration,
    /// The scrub continues below this chunk.
    scrubbed_number: u64,
    rebuilds: Vec<IndexRebuild>,
}

impl Archiver {
    /// From now on, `reader` and its clones read deleted data from `backend`. `committee_file` is
    /// stored for auditors. Panics if the store already has an archive.
    pub fn new(
        reader: &StoreReader,
        backend: Arc<dyn ArchiveBackend>,
        committee_file: Bytes,
        options: ArchiveOptions,
    ) -> Self {
        let (store, node) = (&reader.store, reader.store.identity.node());
        let archive = Arc::new(Archive::new(backend, store.committee.clone(), node, &options));
        assert!(store.archive.set(archive.clone()).is_ok(), "a store has one archive");
        Self {
            reader: reader.clone(),
            archive,
            options,
            node,
            committee_file,
            position: None,
            flush_at: Duration::ZERO,
            scrub_at: Duration::ZERO,
            scrubbed_number: 0,
            rebuilds: Vec::new(),
        }
    }

    /// Uploads at most one chunk, and returns whether the next step is due at once. After an
    /// error, nothing is lost and a later step continues.
    pub fn run_step(&mut self, now: Duration) -> Result<bool> {
        let result = self.run_tasks(now);
        self.archive.status.lock().error = result.as_ref().err().map(ToString::to_string);
        result
    }

    fn run_tasks(&mut self, now: Duration) -> Result<bool> {
        let start = match self.position.take() {
            Some(position) => self.clip_to_floor(position),
            None => self.open_archive()?,
        };
        let is_due = self.is_upload_due(&start, now);
        let position = if is_due { self.upload_deliveries(start, now)? } else { start };
        let chunk_count = self.archive.get_layout()?.last_number;
        let mut status = self.archive.status.lock();
        (status.heights, status.chunk_count) = (position.to_heights(), chunk_count);
        drop(status);
        self.position = Some(position);

        if now >= self.scrub_at {
            self.scrub_at = now + self.options.scrub_interval;
            self.scrub_next_chunk()?;
        }
        self.archive.write_patches(&self.reader)?;
        self.reader.run_archive_task()?;
        self.rebuild_indexes()?;
        Ok(is_due)
    }

    fn rebuild_indexes(&mut self) -> Result<()> {
        let lost_number = self.archive.lost_number.lock().take();
        if let Some(number) = lost_number
            && !self.rebuilds.iter().any(|rebuild| rebuild.numbers.contains(&number))
            && let Some(rebuild) = IndexRebuild::plan_rebuild(&self.archive, number)?
        {
            self.rebuilds.insert(0, rebuild);
            self.rebuilds.truncate(MAX_REBUILDS);
        }
        for index in (0..self.rebuilds.len()).rev() {
            if self.rebuilds[index].run_step(&self.archive, &self.reader)? {
                self.rebuilds.remove(index);
            }
        }
        Ok(())
    }

    /// Returns where to continue: at the end of the archive if the log passes through exactly that
    /// state, and otherwise at the retention floor, with a new generation.
    fn open_archive(&self) -> Result<LogProgress> {
        let (archive, objects) = (&self.archive, &self.archive.objects);
        objects.write_objects(&[(
            objects.get_shared_key("committee.toml"),
            self.committee_file.clone(),
        )])?;
        // G3: only the first node that reaches an archive may rely on it instead of its shards.
        let (key, claim) = seal_body(objects.get_shared_key("owner"), &encode_body(&self.node));
        let owner = objects.create_object(&key, claim.clone())?;

        let layout = Arc::new(archive.read_layout()?);
        *archive.layout.lock() = Some(layout.clone());
        archive.status.lock().is_owner = Some(owner == Some(claim));
        if let Some(generation) = layout.generations.last() {
            // The upload of the last chunk may have been interrupted.
            archive.mirror_index(generation.last_number)?;
            let progress = self.compute_progress(generation.end.last_index)?;
            if progress.has_same_heights(&generation.end) {
                return Ok(progress);
            }
        }
        Ok(self.clip_to_floor(LogProgress::default()))
    }

    /// The floor passes the archived position only over records that deliver nothing.
    fn clip_to_floor(&self, position: LogProgress) -> LogProgress {
        let retired = &self.reader.store.catalog.read().retired;
        if retired.last_index > position.last_index { retired.clone() } else { position }
    }

    /// The log's progress after the record at `index`, or at the nearest retained one.
    fn compute_progress(&self, index: LogIndex) -> Result<LogProgress> {
        let catalog = self.reader.store.catalog.read();
        let sealed = catalog.sealed.iter().map(|segment| &segment.progress);
        let start = sealed.take_while(|it| it.last_index <= index).last().cloned();
        drop(catalog);
        let mut progress = self.clip_to_floor(start.unwrap_or_default());
        let entries = self
            .reader
            .query_index_at(progress.next_index(), |it| it.list_deliveries(LogIndex(0)).to_vec())?;
        entries
            .iter()
            .take_while(|entry| entry.index <= index)
            .for_each(|entry| progress.add_delivery(entry));
        Ok(progress)
    }

    /// Newest first, because peers are most likely to have the newest batches still.
    fn scrub_next_chunk(&mut self) -> Result<()> {
        let layout = self.archive.get_layout()?;
        let find_below = |limit: u64| {
            let generation =
                layout.generations.iter().rfind(|generation| generation.first_number < limit)?;
            Some(generation.last_number.min(limit - 1))
        };
        let Some(number) = find_below(self.scrubbed_number).or(find_below(u64::MAX)) else {
            return Ok(());
        };
        self.scrubbed_number = number;
        self.archive.scrub_chunk(&self.reader, number)
    }

    fn is_upload_due(&self, position: &LogProgress, now: Duration) -> bool {
        let catalog = self.reader.store.catalog.read();
        !catalog.progress.has_same_heights(position)
            && (now >= self.flush_at || position.last_index < catalog.active.first_index())
    }

    /// Uploads the deliveries after `start` that fit in one chunk, and returns the new position.
    fn upload_deliveries(&mut self, start: LogProgress, now: Duration) -> Result<LogProgress> {
        let mut draft = Draft {
            end: start.clone(),
            start,
            deliveries: Vec::new(),
            extract: Extract::default(),
        };
        match self.fill_draft(&mut draft) {
            Ok(true) => self.flush_at = now + self.options.flush_interval,
            // A damaged batch holds the archive back until its patch arrives.
            Err(error) if draft.deliveries.is_empty() => return Err(error),
            _ => {}
        }
        let end = draft.end.clone();
        if !draft.deliveries.is_empty() {
            self.archive.upload_chunk(draft, self.options.part_bytes)?;
        }
        Ok(end)
    }

    /// Returns whether `draft` reaches the end of the log.
    fn fill_draft(&self, draft: &mut Draft) -> Result<bool> {
        let last_index = self.reader.store.catalog.read().progress.last_index;
        let mut next_index = draft.start.next_index();
        while next_index <= last_index {
            let (entries, end_index) = self.reader.list_deliveries(next_index)?;
            for entry in entries {
                let is_skip = entry.delivery.is_skip();
                if draft.extract.size_bytes >= self.options.chunk_bytes
                    || (is_skip && !draft.end.has_same_heights(&draft.start))
                {
                    return Ok(false);
                }
                if is_skip {
                    // G5: the log lacks the batches before a snapshot, so a new generation starts after it.
                    draft.end.add_delivery(&entry);
                    draft.start = draft.end.clone();
                    // D3: only the skip links the copies that two earlier generations hold.
                    if !entry.delivery.duplicates.is_empty() {
                        draft.deliveries.push(entry);
                    }
                } else {
                    draft
                        .extract
                        .add_delivery(&self.reader.open_delivery(entry.delivery.clone()))?;
                    draft.end.add_delivery(&entry);
                    draft.deliveries.push(entry);
                }
            }
            next_index = end_index;
        }
        Ok(true)
    }
}
