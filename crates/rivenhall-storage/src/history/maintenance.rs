//! Moves the base forward, and saves the outlines that it still needs before a segment is retired.

use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{Delivery, Height, LogIndex, Position};

use super::Base;
use super::files::OutlineFile;
use crate::checkpoint::read_checkpoint;
use crate::error::{Result, ignore_lost};
use crate::maintenance::Step;
use crate::reader::StoreReader;
use crate::store::Store;
use crate::summary::SegmentSummary;

/// The base moves this fraction of the log at a time, and at most as many segments. That spreads
/// the cost of writing it, and gives a node that starts from it a lead over the deletion.
const LOOKAHEAD_DIVISOR: usize = 8;
/// How long peers get to supply a base that this node cannot derive. Outlines accumulate meanwhile.
const BASE_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct HistoryMaintainer {
    /// With a base at this position, every outline file was needed.
    checked_limit: Option<Position>,
}

impl HistoryMaintainer {
    /// Reduces an outline file, or moves the base if that leads to one. Returns whether it did.
    pub(crate) fn run_step(&mut self, step: &Step) -> Result<bool> {
        let store = &step.reader.store;
        let derived = store.history.catalog.write().archive_task.result.take();
        if let Some(derived) = derived {
            let _guard = store.history.write_lock.lock();
            let Base { snapshot, skips } = store.read_base()?;
            store.write_base(snapshot.merge(&derived, &store.committee), skips)?;
        }
        store.defer_to_archiver(&get_snapshot_floor(step).intersection(step.base_limit));
        // A later base would free little, and shorten the replay history of a recovering node.
        let retired = store.catalog.read().retired.to_position(&store.committee);
        let limit = find_boundary_after(store, &retired).intersection(step.base_limit);
        let catalog = store.history.catalog.read();
        let has_files = !catalog.files.is_empty() || catalog.unread_files.is_some();
        drop(catalog);
        if !has_files || self.checked_limit.as_ref() == Some(&limit) {
            return Ok(false);
        }
        let _guard = store.history.write_lock.lock();
        let headers = store.history.catalog.read().headers.clone();
        if store.has_obsolete_unread_files(&headers) {
            return store.remove_unread_files().map(|()| true);
        }
        if let Some(number) = store.find_reducible_file(&headers) {
            store.reduce_outline_file(number, &headers.get_horizon(&store.committee))?;
            return Ok(true);
        }
        let headers = ignore_lost(headers.advance_to(&limit, &step.reader.open_local_history()))?;
        let is_useful = headers.is_none_or(|headers| {
            store.find_reducible_file(&headers).is_some()
                || store.has_obsolete_unread_files(&headers)
        });
        let has_moved = is_useful && advance_base(step, &find_next_boundary(store, &limit))?;
        if !has_moved {
            self.checked_limit = Some(limit);
        }
        Ok(has_moved)
    }
}

/// Moves the base past `segment`, as far as that is stable. Returns the heights above which outlines
/// are needed.
pub(crate) fn advance_horizon(step: &Step, segment: &SegmentSummary) -> Result<Position> {
    let store = &step.reader.store;
    let _guard = store.history.write_lock.lock();
    let end = segment.progress.to_position(&store.committee);
    if !end.is_within(&store.history.catalog.read().horizon) {
        advance_base(step, &find_boundary_after(store, &end))?;
    }
    Ok(store.history.catalog.read().horizon.clone())
}

/// Follows [`advance_horizon`]. Afterwards no search and no snapshot needs the deliveries of `segment`.
pub(crate) fn save_outlines(step: &Step, segment: &SegmentSummary) -> Result<()> {
    let (reader, store) = (&step.reader.keep_segments_open(), &step.reader.store);
    let _guard = store.history.write_lock.lock();
    let end = segment.progress.to_position(&store.committee);
    if end.is_within(&store.history.catalog.read().horizon) {
        return Ok(());
    }
    // G3: a retired segment is archived.
    if store.get_archive().is_ok() {
        return Ok(());
    }
    // An unreadable index or batch leaves a gap in the ranges, which a reader reports.
    let Some(index) = ignore_lost(reader.load_index(segment))? else { return Ok(()) };
    let mut file = OutlineFile::default();
    for entry in index.list_deliveries(LogIndex(0)) {
        ignore_lost(add_delivery(reader, &entry.delivery, &mut file))?;
    }
    if file.set.ranges.iter().next().is_some() {
        store.write_outline_file(file, None)?;
    }
    Ok(())
}

/// G5: the earliest position that this node attests, and above which it has deleted nothing.
pub(crate) fn get_snapshot_floor(step: &Step) -> Position {
    let store = &step.reader.store;
    let retired = store.catalog.read().retired.to_position(&store.committee);
    store.get_base_position().union(&retired.intersection(step.stable))
}

/// G5: whether the base stays below the snapshot floor for an abandoned member.
pub(crate) fn is_base_held(step: &Step) -> bool {
    !get_snapshot_floor(step)
        .is_within(&step.reader.store.get_base_position().union(step.base_limit))
}

/// Reports that the base cannot move to `target`. Returns whether a download may still replace it.
fn await_download(step: &Step, target: &Position) -> bool {
    let (catalog, now) = (&mut step.reader.store.history.catalog.write(), step.request.now);
    let (_, requested_at) = catalog.missing_base.get_or_insert_with(|| (target.clone(), now));
    now < *requested_at + BASE_DOWNLOAD_TIMEOUT
}

/// Moves the base to the part of `boundary` within its limit, and returns whether it moved.
fn advance_base(step: &Step, boundary: &Position) -> Result<bool> {
    let (store, committee) = (&step.reader.store, &step.reader.store.committee);
    let (position, target) = (store.get_base_position(), boundary.intersection(step.base_limit));
    if target.is_within(&position) {
        return Ok(false);
    }
    step.save_releases(&target)?;
    let parents = Position::from_iter(target.values().map(|it| Height(it.0.saturating_sub(1))));
    let Base { snapshot: base, skips } = store.read_base()?;
    let snapshot = match ignore_lost(base.advance_to(
        &target,
        committee,
        &step.reader.keep_segments_open().open_local_history(),
    ))? {
        Some(snapshot) => snapshot,
        None if store.defer_to_archiver(&target) => return Ok(false),
        // S1: a damaged header at the target may still get its patch.
        None if store.damage.is_fetching_between(&parents, &target) => return Ok(false),
        // The base or an outline is lost.
        None if await_download(step, &target) => return Ok(false),
        // The node then attests no position before its checkpoint.
        None => {
            let checkpoint = read_checkpoint(&store.directory, &store.identity.salt, committee)?;
            let Some(state) = checkpoint.and_then(|it| it.state) else { return Ok(false) };
            let position = state.get_position();
            tracing::warn!(
                ?position,
                "lacking outlines; attesting no snapshot before this position"
            );
            let mut catalog = store.history.catalog.write();
            (catalog.archive_task.has_failed, catalog.fallback_position) = (false, position);
            drop(catalog);
            base.merge(&state.to_snapshot(), committee)
        }
    };
    store.write_base(snapshot, skips)?;
    Ok(store.get_base_position() != position)
}

/// The part within `limit` of the first end of a file or a segment that is above the base.
fn find_next_boundary(store: &Store, limit: &Position) -> Position {
    let position = store.get_base_position();
    let mut ends: Vec<_> = (store.history.catalog.read().files.values())
        .map(|it| it.ranges.extend_position(&position))
        .collect();
    let catalog = store.catalog.read();
    let segments = catalog.sealed.iter().map(|segment| &segment.progress);
    ends.extend(segments.map(|progress| progress.to_position(&store.committee)));
    let mut boundaries = ends.iter().map(|end| end.intersection(limit));
    boundaries.find(|boundary| !boundary.is_within(&position)).unwrap_or_else(|| limit.clone())
}

/// The end of a segment some way after the one that ends at `end`.
fn find_boundary_after(store: &Store, end: &Position) -> Position {
    let catalog = store.catalog.read();
    let lookahead = (catalog.sealed.len() / LOOKAHEAD_DIVISOR).clamp(1, LOOKAHEAD_DIVISOR);
    let ends = catalog.sealed.iter().map(|segment| segment.progress.to_position(&store.committee));
    (ends.filter(|later| !later.is_within(end)).nth(lookahead - 1))
        .unwrap_or_else(|| catalog.progress.to_position(&store.committee))
}

pub(super) fn add_delivery(
    reader: &StoreReader,
    delivery: &Arc<Delivery>,
    file: &mut OutlineFile,
) -> Result<()> {
    let (store, &Delivery { chain, height, .. }) = (&reader.store, &**delivery);
    let catalog = store.history.catalog.read();
    let (base_height, horizon) = (catalog.headers.get_height(chain), catalog.horizon[chain]);
    drop(catalog);
    if height <= horizon || delivery.is_skip() {
        return Ok(());
    }
    let stored = reader.open_delivery(Arc::clone(delivery));
    let (header, outline) = stored.load_outline()?;
    if height > base_height {
        if header.is_control() {
            file.transfers.insert((chain, height), stored.load_transfers()?);
        }
        file.headers.push(header);
    }
    file.set.outlines.extend((delivery.message_count > 0).then_some(outline));
    file.set.ranges.insert(chain, height..=height);
    Ok(())
}
