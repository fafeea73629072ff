//! G5, S1: derives outlines from downloaded batches. A node lacks them if a file is damaged, or once its
//! archive is removed or replaced, because it saves none for what the archive holds.
//!
//! A closed range is downloaded whole, like one whose shard is lost (G2). An open range may never
//! close, so its batches are fetched like damaged ones (S1).

use std::mem;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{
    BatchId, Height, LogIndex, MaintenanceReport, NodeId, Outline, RangeId, Refetched,
    VerifiedBatch,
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
/// How many of one chain's closed ranges one search for gaps requests.
const MAX_RANGES_PER_CHAIN: usize = 4;

/// By chain, the retired heights above the base that no intact file covers, in ascending order.
type Gaps = Vec<Vec<RangeInclusive<Height>>>;

#[derive(Default)]
pub(crate) struct OutlineRestorer {
    /// Whether nothing is left to request. Only a restart changes the archive.
    is_complete: bool,
    is_fetching: bool,
    /// The requested ranges, which have a shard and lack an outline.
    missing_ranges: Vec<RangeId>,
    /// Whether the retired deliveries in the log have been read since the start or the last damage.
    has_read_log: bool,
    next_request_at: Duration,
}

impl OutlineRestorer {
    /// Precedes the write of the shards of `restored_ranges`, after which no step downloads those again.
    pub(crate) fn restore_outlines(&mut self, step: &Step, free_bytes: u64) -> Result<()> {
        let (store, request) = (&step.reader.store, step.request);
        if mem::take(&mut store.history.catalog.write().has_new_damage) {
            (self.is_complete, self.has_read_log) = (false, false);
        }
        self.missing_ranges.retain(|&id| request.restored_ranges.iter().all(|it| it.id() != id));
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
            if self.missing_ranges.is_empty() {
                self.next_request_at = request.now;
            }
        }
        Ok(())
    }

    /// Requests closed ranges and the batches of open ones, and sets `missing_base` and `is_missing_outlines`.
    pub(crate) fn report_missing(
        &mut self,
        step: &Step,
        report: &mut MaintenanceReport,
    ) -> Result<()> {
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
            let gaps = store.list_gaps();
            store.remove_replaced_files(&gaps)?;
            let chains = store.committee.node_ids().zip(&gaps);
            self.missing_ranges =
                chains.flat_map(|(chain, gaps)| store.list_ranges_in_gaps(chain, gaps)).collect();
            self.is_fetching =
                report.damaged.len() > reported_count || !self.missing_ranges.is_empty();
            (self.is_complete, self.next_request_at) = (!self.is_fetching, now + RETRY_INTERVAL);
        }
        report.missing_ranges.extend(&self.missing_ranges);
        let catalog = store.history.catalog.read();
        let has_loss =
            !catalog.damaged_files.is_empty() || !catalog.fallback_position.is_within(step.stable);
        // Peers have a later base the longer this takes, and at most a stable one.
        report.missing_base = (catalog.missing_base.as_ref())
            .map(|(target, _)| target.union(step.stable).union(&catalog.headers.get_position()));
        drop(catalog);
        let has_loss = has_loss || report.missing_base.is_some();
        // Ranges are restored from the newest to the oldest.
        let lacks_oldest = || {
            let base = store.get_base_position();
            (store.committee.node_ids())
                .any(|chain| store.needs_outline(BatchId { chain, height: base[chain].next() }))
        };
        report.is_missing_outlines =
            self.is_fetching || has_loss || (report.is_missing_shards && lacks_oldest());
        Ok(())
    }
}

impl Store {
    /// An archive that has not answered yet may hold any batch.
    fn is_archive_known(&self) -> bool {
        self.archive.get().is_none_or(|archive| archive.is_open())
    }

    fn is_archived(&self, id: BatchId) -> bool {
        self.archive.get().is_some_and(|archive| archive.may_hold(id))
    }

    /// D3: a search for duplicates needs `previous_number` of each run, which a batch alone does not
    /// determine. So nothing is restored for a firm in which such a search is still possible.
    fn is_derivable(&self, chain: NodeId) -> bool {
        !self.history.catalog.read().headers.is_cut_missing_in_firm(chain, &self.committee)
    }

    /// Whether the batch `id` is retired, above the base and derivable, and neither an intact file nor
    /// the archive has it.
    fn needs_outline(&self, id: BatchId) -> bool {
        let is_retired = id.height <= self.catalog.read().retired.get_chain(id.chain).height;
        let is_above_base = id.height > self.history.catalog.read().headers.get_height(id.chain);
        let is_damaged = |number| self.history.catalog.read().damaged_files.contains(&number);
        is_retired
            && is_above_base
            && self.is_derivable(id.chain)
            && self.is_archive_known()
            && !self.is_archived(id)
            && self.find_files(id.chain, id.height).into_iter().all(|it| is_damaged(it.0))
    }

    fn list_gaps(&self) -> Gaps {
        let retired = self.catalog.read().retired.to_position(&self.committee);
        // An empty range ends each chain's last gap.
        let mut covered = Vec::from_iter(retired.values().map(|it| vec![(it.next(), it)]));
        let catalog = self.history.catalog.read();
        let files = catalog.files.iter().filter(|it| !catalog.damaged_files.contains(it.0));
        for (chain, heights) in files.flat_map(|(_, summary)| summary.ranges.iter()) {
            covered[chain.index()].push(heights.into_inner());
        }
        drop(catalog);
        let base = self.get_base_position();
        let list_chain_gaps = |(chain, mut covered): (NodeId, Vec<(Height, Height)>)| {
            covered.sort();
            let (mut gaps, mut end) = (Vec::new(), base[chain]);
            for (first, last) in covered {
                if end.next() < first && end < retired[chain] {
                    gaps.push(end.next()..=Height(first.0 - 1));
                }
                end = end.max(last);
            }
            gaps
        };
        self.committee.node_ids().zip(covered).map(list_chain_gaps).collect()
    }

    /// A closed range without a shard is stable, or is downloaded for that shard anyway.
    fn list_ranges_in_gaps(&self, chain: NodeId, gaps: &[RangeInclusive<Height>]) -> Vec<RangeId> {
        if gaps.is_empty() || !self.is_derivable(chain) {
            return Vec::new();
        }
        self.shards.filter_ranges(chain, MAX_RANGES_PER_CHAIN, |entry| {
            list_heights_in_gaps(entry.first_height..=entry.last_height, gaps)
                .any(|height| !self.is_archived(BatchId { chain, height }))
        })
    }

    /// Deletes the damaged files whose outlines are all in other files.
    fn remove_replaced_files(&self, gaps: &Gaps) -> Result<()> {
        let _guard = self.history.write_lock.lock();
        let catalog = self.history.catalog.read();
        let list_ranges = |&number| (number, catalog.files[&number].ranges.clone());
        let damaged_files = Vec::from_iter(catalog.damaged_files.iter().map(list_ranges));
        drop(catalog);
        let is_replaced = |(chain, heights): (NodeId, _)| {
            self.is_derivable(chain)
                && list_heights_in_gaps(heights, &gaps[chain.index()]).next().is_none()
        };
        let mut replaced = damaged_files.iter().filter(|(_, it)| it.iter().all(is_replaced));
        replaced.try_for_each(|&(number, _)| self.remove_outline_file(number))
    }
}

fn list_heights_in_gaps(
    heights: RangeInclusive<Height>,
    gaps: &[RangeInclusive<Height>],
) -> impl Iterator<Item = Height> {
    let (first, last) = heights.into_inner();
    gaps.iter()
        .flat_map(move |gap| gap.start().0.max(first.0)..=gap.end().0.min(last.0))
        .map(Height)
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
