//! The archive's one writer: where it continues in the log, and when it uploads and scrubs.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rivenhall_protocol::{BatchId, LogIndex, Position};

use super::layout::Layout;
use super::layout_file::LayoutFile;
use super::objects::{decode_body, seal_body};
use super::provisional::ProvisionalCheck;
use super::rebuild::MAX_ADJACENT_CHUNKS;
use super::repair::Repairer;
use super::scrub::Scrubber;
use super::upload::Draft;
use super::{Archive, ArchiveBackend, ArchiveContext, ArchiveOptions};
use crate::envelope::encode_body;
use crate::error::{Result, StorageError};
use crate::reader::{Extract, StoreReader};
use crate::summary::LogProgress;

/// How often the archiver reads again what was unreadable: by default, every 5 s.
const RECHECKS_PER_SCRUB_INTERVAL: u32 = 12;
/// The base passes an unreadable object after this many attempts: by default, 10 minutes in which
/// the rest of the archive was readable and no repair succeeded.
const MAX_BASE_ATTEMPTS: u32 = 120;
/// A restart reads at most this many legacy indexes again.
const AUTHENTICATED_INDEXES_PER_SAVE: u64 = 256;

/// Its steps wait for the object store, so they need a thread that nothing else depends on.
pub struct Archiver {
    reader: StoreReader,
    archive: Arc<Archive>,
    options: ArchiveOptions,
    context: ArchiveContext,
    /// What the data directory holds.
    saved: Option<LayoutFile>,
    /// Whether the archive may be an incomplete copy, whose indexes prove nothing.
    must_verify_parts: bool,
    /// The chunk that has failed that check last.
    incomplete_number: Option<u64>,
    /// The log is archived up to here. `None` until the archive is read, and again after an error.
    position: Option<LogProgress>,
    flush_at: Duration,
    recheck_at: Duration,
    sample_at: Duration,
    scrubber: Scrubber,
    repairer: Repairer,
    failed_base_attempts: u32,
    is_authenticating: bool,
}

impl Archiver {
    /// From now on, `reader` and its clones read deleted data from `backend`. Sends no request.
    /// Panics if the store already has an archive.
    pub fn new(
        reader: &StoreReader,
        backend: Arc<dyn ArchiveBackend>,
        context: ArchiveContext,
        options: ArchiveOptions,
    ) -> Result<Self> {
        let store = &reader.store;
        let saved = LayoutFile::recover_file(store)?;
        // Without a layout file, an earlier release may have recovered while the archive was failing.
        let has_recovered =
            !context.archived.is_zero() && store.catalog.read().progress.has_snapshot();
        let is_provisional = !context.is_adopting
            && (context.is_recovering
                || saved.as_ref().map_or(has_recovered, |it| it.is_provisional));
        let min_end = is_provisional.then(|| reader.get_floor_cursor());
        let provisional = ProvisionalCheck::new(&context, min_end);
        let known = saved.as_ref().filter(|saved| saved.has_layout());
        let archive =
            Arc::new(Archive::new(backend, store, &context, known, provisional, &options));
        let must_verify_parts = context.is_adopting
            || known.is_some_and(|it| it.url != context.url || it.must_verify_parts);
        let saved_heights = (known.filter(|_| !must_verify_parts))
            .and_then(|saved| saved.layout.find_continuation(&reader.get_floor_cursor()))
            .map(|last| last.end.to_heights().intersection(&context.archived));
        // A node that restarts during an outage can still delete these, after its first step.
        archive.status.lock().heights = saved_heights.unwrap_or_default();
        assert!(store.archive.set(archive.clone()).is_ok(), "a store has one archive");
        Ok(Self {
            must_verify_parts,
            incomplete_number: None,
            reader: reader.clone(),
            archive,
            options,
            context,
            saved,
            position: None,
            flush_at: Duration::ZERO,
            recheck_at: Duration::ZERO,
            sample_at: Duration::ZERO,
            scrubber: Scrubber::new(),
            repairer: Repairer::default(),
            failed_base_attempts: 0,
            is_authenticating: true,
        })
    }

    /// Uploads at most one chunk, and returns whether the next step is due at once. After an
    /// error, nothing is lost and a later step continues.
    pub fn run_step(&mut self, now: Duration) -> Result<bool> {
        self.discard_outdated_layout();
        let layout = self.archive.layout.lock().clone().unwrap_or_default();
        let is_awaiting_rebuild = self.position.is_none()
            && layout
                .generations
                .last()
                .is_some_and(|it| self.repairer.is_rebuilding(it.last_number));
        if is_awaiting_rebuild {
            // The status keeps its error.
            return self.repair_damage(now).map(|_| false);
        }
        let result = self.run_tasks(now);
        self.archive.status.lock().error = (result.as_ref().err().map(ToString::to_string))
            .or_else(|| self.repairer.describe_lost_index(&self.archive));
        if let Err(error) = &result {
            self.position = None;
            self.archive.is_patching_log.store(false, Ordering::Relaxed);
            if let StorageError::WrongArchive { .. } = error {
                self.record_mismatch();
            }
        }
        self.archive.has_finished_step.store(true, Ordering::SeqCst);
        result
    }

    /// G3: the log may be the only copy of what was archived, also after a restart.
    fn record_mismatch(&mut self) {
        self.archive.status.lock().heights.clear();
        self.must_verify_parts = true;
        if let Some(saved) = self.saved.as_mut().filter(|saved| !saved.must_verify_parts) {
            saved.must_verify_parts = true;
            // After a failure, the next step writes the file again.
            saved.must_verify_parts = saved.write_file(&self.reader.store).is_ok();
        }
    }

    /// The right archive may be mounted next, and must not be compared with that layout.
    fn discard_outdated_layout(&mut self) {
        let archive = &self.archive;
        let is_outdated =
            |it: &mut Arc<Layout>| archive.provisional.lock().check_layout(it).is_err();
        if archive.layout.lock().take_if(is_outdated).is_some() {
            archive.increment_revision();
            self.position = None;
            self.record_mismatch();
        }
    }

    /// Precedes every request, because the archive may answer only after a restart.
    fn save_provisional_state(&mut self) -> Result<()> {
        let is_saved = self.saved.as_ref().is_some_and(|saved| saved.is_provisional);
        if is_saved || !self.archive.provisional.lock().is_provisional() {
            return Ok(());
        }
        self.save_file(LayoutFile {
            is_provisional: true,
            ..self.saved.clone().unwrap_or_default()
        })
    }

    fn save_file(&mut self, file: LayoutFile) -> Result<()> {
        match file.write_file(&self.reader.store) {
            // Only a deletion frees space, so it must not wait for this file.
            Err(error) if error.is_disk_full() => Ok(()),
            result => result.map(|()| self.saved = Some(file)),
        }
    }

    fn run_tasks(&mut self, now: Duration) -> Result<bool> {
        self.save_provisional_state()?;
        let upload = self.advance_position(now);
        // A repair may be what the upload waits for.
        let is_repairable = |error: &StorageError| {
            error.is_damage()
                || (matches!(error, StorageError::WrongArchive { .. })
                    && self.archive.lost_number.lock().is_some())
        };
        if upload.as_ref().is_err_and(is_repairable) {
            // The upload's error is the one to report.
            let _ = self.repair_damage(now);
        }
        let is_due = upload?;
        self.scrubber.run_step(&self.archive, &self.reader, &self.options, now)?;
        let is_recheck_due = self.repair_damage(now)?;
        if self.failed_base_attempts == 0 || is_recheck_due {
            self.advance_base()?;
        }
        if self.is_authenticating || is_recheck_due {
            self.is_authenticating = self.archive.authenticate_next_index()?;
        }
        Ok(is_due)
    }

    /// Returns whether an upload was due.
    fn advance_position(&mut self, now: Duration) -> Result<bool> {
        let mut start = match self.position.take() {
            Some(position) => self.clip_to_floor(position),
            None => self.open_archive()?,
        };
        let mut is_due = self.is_upload_due(&start, now)?;
        if !self.must_verify_parts && (is_due || now >= self.sample_at) {
            self.sample_at = now + self.options.scrub_interval;
            // A part that cannot be read must not stop the uploads. The scrub reports its error.
            if self.archive.detect_missing_parts(&self.reader).unwrap_or(false) {
                self.record_mismatch();
                start = self.open_archive()?;
                is_due = self.is_upload_due(&start, now)?;
            }
        }
        self.report_position(&start)?;
        let position = if is_due { self.upload_deliveries(start, now)? } else { start };
        // The new generation now replaces what was incomplete.
        self.must_verify_parts &= !is_due;
        self.report_position(&position)?;
        self.position = Some(position);
        Ok(is_due)
    }

    /// Saves the layout before it allows the deletion of anything up to `position`.
    fn report_position(&mut self, position: &LogProgress) -> Result<()> {
        let layout = self.archive.get_layout()?;
        let mut provisional = self.archive.provisional.lock();
        provisional.accept_layout(&layout);
        let is_provisional = provisional.is_provisional();
        drop(provisional);
        let file = LayoutFile {
            url: self.context.url.clone(),
            layout,
            is_provisional,
            must_verify_parts: self.must_verify_parts,
        };
        let get_version =
            |LayoutFile { url, layout, is_provisional, must_verify_parts }: &LayoutFile| {
                let Layout { identity, generations, last_number } = &**layout;
                let remaining =
                    identity.unauthenticated_count.div_ceil(AUTHENTICATED_INDEXES_PER_SAVE);
                encode_body(&(
                    url,
                    (is_provisional, must_verify_parts),
                    identity.id,
                    remaining,
                    last_number,
                    generations.len(),
                    generations.last(),
                ))
            };
        let chunk_count = file.layout.last_number;
        if self.saved.as_ref().map(get_version) != Some(get_version(&file)) {
            self.save_file(file)?;
        }
        let mut status = self.archive.status.lock();
        (status.heights, status.chunk_count) = (position.to_heights(), chunk_count);
        Ok(())
    }

    /// Whether the log has everything that `layout` has.
    fn is_in_log(&self, layout: &Layout) -> bool {
        let (floor, delivered) = (self.reader.get_floor_cursor(), self.reader.get_logged_cursor());
        layout.generations.iter().all(|generation| {
            generation.base.to_floor_cursor().includes(&floor)
                && delivered.includes(&generation.end.to_cursor())
        })
    }

    /// Returns whether what was unreadable is due to be read again.
    fn repair_damage(&mut self, now: Duration) -> Result<bool> {
        let is_recheck_due = now >= self.recheck_at;
        if is_recheck_due {
            self.recheck_at = now + self.options.scrub_interval / RECHECKS_PER_SCRUB_INTERVAL;
            self.repairer.recheck_damage(&self.archive)?;
        }
        self.repairer.run_step(&self.archive, &self.reader).map(|()| is_recheck_due)
    }

    fn advance_base(&mut self) -> Result<()> {
        match self.reader.run_archive_task(self.failed_base_attempts >= MAX_BASE_ATTEMPTS) {
            Err(error) if error.is_damage() => {
                self.archive.objects.verify_id()?;
                self.failed_base_attempts += 1;
                Ok(())
            }
            result => result.map(|()| self.failed_base_attempts = 0),
        }
    }

    /// Returns where to continue: at the end of the archive if the log passes through exactly that
    /// state, and otherwise at the retention floor, with a new generation.
    fn open_archive(&mut self) -> Result<LogProgress> {
        let (archive, objects) = (&self.archive, &self.archive.objects);
        let stored_id = objects.read_id()?;
        let mut layout = match archive.read_layout() {
            Err(error @ StorageError::WrongArchive { .. }) => {
                archive.status.lock().heights.clear();
                self.find_replacement()?.inspect(|_| archive.increment_revision()).ok_or(error)
            }
            result => result,
        }?;
        objects.set_id(layout.identity.id, stored_id)?;
        if layout.generations.is_empty() {
            // Only now is the store known to answer, so it may have been absent before.
            let id = layout.identity.id;
            layout = archive.discover_layout(self.context.is_adopting)?;
            objects.set_id(layout.identity.id, Some(id))?;
        }
        let floor = self.reader.get_floor_cursor();
        archive.provisional.lock().raise_min_end(&floor);
        archive.provisional.lock().check_layout(&layout)?;
        if self.saved.as_ref().is_none_or(|saved| saved.layout.identity.id != layout.identity.id) {
            archive.status.lock().heights.clear();
        }
        let layout = Arc::new(match self.find_shorter_layout(&layout)? {
            Some(shorter) => {
                archive.status.lock().heights.clear();
                archive.increment_revision();
                shorter
            }
            None => layout,
        });
        archive.set_layout(layout.clone());

        let committee_key = objects.get_shared_key("committee.toml");
        objects.write_objects(&[(committee_key, self.context.committee_file.clone())])?;
        // G3: only the first node that reaches an archive may rely on it instead of its shards.
        let claim =
            encode_body(&self.archive.predecessor.unwrap_or(self.reader.store.identity.node()));
        let (key, content) = seal_body(objects.get_shared_key("owner"), &claim);
        let owner = decode_body(&key, &objects.create_object(&key, content)?)?;
        archive.status.lock().is_owner = Some(owner.is_some_and(|owner| owner == claim));

        if let Some(generation) = layout.generations.last() {
            archive.verify_last_index()?;
            // The upload of the last chunk may have been interrupted.
            archive.mirror_index(generation.last_number)?;
        }
        if self.must_verify_parts
            && let Some(number) =
                archive.find_incomplete_chunk(&self.reader, self.incomplete_number)?
        {
            self.incomplete_number = Some(number);
            // In an outage, every part is missing.
            objects.verify_id()?;
            // At an unchanged URL there may be no complete original, and an error stops the repairs.
            let is_moved =
                self.saved.as_ref().is_some_and(|it| it.has_layout() && it.url != self.context.url);
            if is_moved && !self.context.is_adopting && !self.is_in_log(&layout) {
                let reason = format!("chunk {number} lacks parts or its index");
                return Err(StorageError::WrongArchive { reason });
            }
            tracing::error!(
                number,
                "an archived chunk lacks parts or its index; uploading the log again. Restore any older objects that are missing"
            );
            return Ok(self.clip_to_floor(LogProgress::default()));
        }
        self.must_verify_parts = false;
        if let Some(generation) = layout.find_continuation(&self.reader.get_floor_cursor()) {
            let progress = self.compute_progress(generation.end.last_index)?;
            if progress.has_same_heights(&generation.end) {
                return Ok(progress);
            }
        }
        Ok(self.clip_to_floor(LogProgress::default()))
    }

    /// The layout without its newest chunks, if too many are missing for a rebuild and the log still
    /// has their deliveries. Their numbers stay unused, because they may return.
    fn find_shorter_layout(&self, layout: &Layout) -> Result<Option<Layout>> {
        let Some(expected) = layout.generations.last() else { return Ok(None) };
        if self.archive.read_index(expected.last_number, Some(&layout.identity))?.is_some() {
            return Ok(None);
        }
        // The check of the last index reports any failure.
        let Ok(found) = self.archive.discover_layout(false) else { return Ok(None) };
        let is_in_log = found.generations.last().is_some_and(|last| {
            last.last_number + MAX_ADJACENT_CHUNKS < expected.last_number
                && last.end.to_cursor().includes(&self.reader.get_floor_cursor())
                && self.reader.get_logged_cursor().includes(&expected.end.to_cursor())
        });
        Ok((is_in_log && found.identity.id == layout.identity.id)
            .then_some(Layout { generations: found.generations, ..layout.clone() }))
    }

    /// Another archive needs no `--adopt-archive` if the log still has all that the expected one had,
    /// or if that is provisional. At an unchanged URL it must have chunks, because a bare mount point
    /// looks like an empty one.
    fn find_replacement(&self) -> Result<Option<Layout>> {
        let known = self.saved.as_ref().filter(|saved| saved.has_layout());
        let Some(LayoutFile { url, layout: expected, .. }) = known else { return Ok(None) };
        let is_provisional = self.archive.provisional.lock().is_provisional();
        if !self.is_in_log(expected) && !is_provisional {
            return Ok(None);
        }
        let found = self.archive.discover_layout(false)?;
        // An outdated copy has the ID of the present archive.
        let is_outdated = self.archive.provisional.lock().check_layout(expected).is_err();
        let is_other_archive = !found.generations.is_empty()
            && (found.identity.id != expected.identity.id || is_outdated);
        Ok((*url != self.context.url
            || (is_other_archive && (found.identity.legacy_count == 0 || is_provisional)))
            .then_some(found))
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

    fn is_upload_due(&self, position: &LogProgress, now: Duration) -> Result<bool> {
        let catalog = self.reader.store.catalog.read();
        let is_due = !catalog.progress.has_same_heights(position)
            && (now >= self.flush_at || position.last_index < catalog.active.first_index());
        let (mut next_index, last_index) = (position.next_index(), catalog.progress.last_index);
        drop(catalog);
        while is_due && next_index <= last_index {
            let entries;
            (entries, next_index) = self.reader.list_deliveries(next_index)?;
            if let Some(entry) = entries.first() {
                return Ok(self.reader.is_confirmed(&entry.delivery));
            }
        }
        Ok(is_due)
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

    /// Whether no peer has supplied the damaged batch, and none retains it for this node's sake.
    fn is_unrepairable(&self, id: BatchId) -> bool {
        let store = &self.reader.store;
        let covers = |heights: &Position| heights[id.chain] >= id.height;
        store.damage.has_failed(id)
            && (covers(&self.context.released)
                || covers(&self.context.archived)
                || covers(&store.catalog.read().manifest.stable))
    }

    /// Returns whether `draft` reaches the end of the log, or its first unconfirmed delivery.
    fn fill_draft(&self, draft: &mut Draft) -> Result<bool> {
        let last_index = self.reader.store.catalog.read().progress.last_index;
        let mut next_index = draft.start.next_index();
        while next_index <= last_index {
            let (entries, end_index) = self.reader.list_deliveries(next_index)?;
            for entry in entries {
                // G3: after a disk loss, an unconfirmed batch may never be delivered again. A replay
                // would then wait at it for good.
                if !self.reader.is_confirmed(&entry.delivery) {
                    return Ok(true);
                }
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
                    let delivery = self.reader.open_delivery(entry.delivery.clone());
                    match draft.extract.add_delivery(&delivery) {
                        // The chunk lists the batch without its records, so a patch can follow.
                        Err(error) if self.is_unrepairable(BatchId::from(&*entry.delivery)) => {
                            self.archive.damage.insert(&entry.delivery, &error)
                        }
                        result => result?,
                    }
                    draft.end.add_delivery(&entry);
                    draft.deliveries.push(entry);
                }
            }
            next_index = end_index;
        }
        Ok(true)
    }
}
