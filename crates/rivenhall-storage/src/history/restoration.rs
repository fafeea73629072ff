//! G5: derives outlines from downloaded batches. A node saves none for what its archive holds, so it
//! lacks them once that archive is removed or replaced.
//!
//! Closed ranges arrive anyway, because the node restores their shards (G2). An open range may never
//! close, so its batches are fetched like damaged ones (S1).

use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{
    BatchId, Height, LogIndex, MaintenanceReport, Outline, Refetched, VerifiedBatch,
};

use super::files::OutlineFile;
use super::maintenance::add_delivery;
use crate::envelope::count_body_bytes;
use crate::error::{Result, ignore_disk_full, ignore_lost};
use crate::maintenance::Step;
use crate::reader::StoreReader;
use crate::store::Store;

/// The time until batches that no peer has supplied are requested again.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct OutlineRestorer {
    /// Whether no open range lacks an outline. Only a restart changes the archive.
    is_complete: bool,
    is_fetching: bool,
    /// Whether the retired deliveries that the start found in the log have been read.
    has_read_log: bool,
    next_request_at: Duration,
}

impl OutlineRestorer {
    /// Precedes the write of the shards of `restored_ranges`, after which no step downloads those again.
    pub(crate) fn restore_outlines(&mut self, step: &Step, free_bytes: u64) -> Result<()> {
        let (store, request) = (&step.reader.store, step.request);
        let patches = request.refetched.iter().filter_map(|result| result.patch.as_ref());
        let batches = (request.restored_ranges.iter().flat_map(|range| range.batches()))
            .chain(patches.map(|patch| patch.batch()));
        let mut batches =
            Vec::from_iter(batches.filter(|it| store.needs_outline(it.header().into())));
        batches.sort_by_key(|batch| BatchId::from(batch.header()));
        batches.dedup_by_key(|batch| BatchId::from(batch.header()));
        let mut file = OutlineFile::default();
        batches.into_iter().for_each(|batch| add_batch(batch, &mut file));
        if !self.has_read_log && store.is_archive_known() {
            add_retired_deliveries(&step.reader.to_local(), &mut file)?;
            self.has_read_log = true;
        }
        let is_empty = file.set.ranges.iter().next().is_none();
        if !is_empty && count_body_bytes(&file) as u64 <= free_bytes {
            let _guard = store.history.write_lock.lock();
            ignore_disk_full(store.write_outline_file(file, None))?;
            self.next_request_at = request.now;
        }
        Ok(())
    }

    /// Requests the batches of open ranges, and sets `is_missing_outlines`.
    pub(crate) fn report_missing(&mut self, step: &Step, report: &mut MaintenanceReport) {
        let (store, now) = (&step.reader.store, step.request.now);
        if !self.is_complete && store.is_archive_known() && now >= self.next_request_at {
            let retired = store.catalog.read().retired.clone();
            let ids = store.committee.node_ids().flat_map(|chain| {
                let floor = retired.get_chain(chain);
                let heights = floor.closed_height.0 + 1..=floor.height.0;
                heights.map(move |height| BatchId { chain, height: Height(height) })
            });
            let missing = ids.filter(|&id| store.needs_outline(id)).take(Refetched::MAX_COUNT / 2);
            let reported_count = report.damaged.len();
            report.damaged.extend(missing);
            self.is_fetching = report.damaged.len() > reported_count;
            (self.is_complete, self.next_request_at) = (!self.is_fetching, now + RETRY_INTERVAL);
        }
        let has_skipped = !store.history.catalog.read().fallback_position.is_within(step.stable);
        // Ranges are restored from the newest to the oldest.
        let lacks_oldest = || {
            let base = store.get_base_position();
            (store.committee.node_ids())
                .any(|chain| store.needs_outline(BatchId { chain, height: base[chain].next() }))
        };
        report.is_missing_outlines =
            self.is_fetching || has_skipped || (report.is_missing_shards && lacks_oldest());
    }
}

impl Store {
    /// An archive that has not answered yet may hold any batch.
    fn is_archive_known(&self) -> bool {
        self.archive.get().is_none_or(|archive| archive.is_open())
    }

    /// Whether the batch `id` is retired and above the base, and neither a file nor the archive has it.
    ///
    /// D3: a search for duplicates needs `previous_number` of each run, which a batch alone does not
    /// determine. So nothing is restored for a firm in which such a search is still possible.
    fn needs_outline(&self, id: BatchId) -> bool {
        let is_retired = id.height <= self.catalog.read().retired.get_chain(id.chain).height;
        let is_derivable = || {
            let headers = &self.history.catalog.read().headers;
            id.height > headers.get_height(id.chain)
                && !headers.is_cut_missing_in_firm(id.chain, &self.committee)
        };
        is_retired
            && is_derivable()
            && self.is_archive_known()
            && !self.archive.get().is_some_and(|archive| archive.may_hold(id))
            && self.find_files(id.chain, id.height).is_empty()
    }
}

/// These are compacted from the log, so their ranges are not downloaded.
fn add_retired_deliveries(reader: &StoreReader, file: &mut OutlineFile) -> Result<()> {
    let catalog = reader.store.catalog.read();
    let mut deliveries = Vec::from_iter(catalog.manifest.kept.values().flatten().cloned());
    let segments = catalog.sealed[..catalog.count_retired()].to_vec();
    drop(catalog);
    for segment in segments {
        if let Some(index) = ignore_lost(reader.load_index(&segment))? {
            let entries = index.list_deliveries(LogIndex(0)).iter();
            deliveries.extend(entries.map(|entry| entry.delivery.clone()));
        }
    }
    for delivery in deliveries.iter().filter(|it| reader.store.needs_outline(it.as_ref().into())) {
        ignore_lost(add_delivery(reader, delivery, file))?;
    }
    Ok(())
}

fn add_batch(batch: &VerifiedBatch, file: &mut OutlineFile) {
    let header = batch.signed_header();
    let (chain, height) = (header.sender, header.height);
    let outline = Outline::from_batch(batch).with_fingerprints(header, Arc::default());
    if header.is_control() {
        file.transfers
            .insert((chain, height), batch.token_transfers().cloned().unwrap_or_default());
    }
    file.headers.push(header.clone());
    file.set.outlines.extend((!outline.runs.is_empty()).then_some(outline));
    file.set.ranges.insert(chain, height..=height);
}
