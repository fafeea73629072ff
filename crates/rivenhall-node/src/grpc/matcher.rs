//! Which batches match which filtered subscriptions. `dispatcher` drives it; it does no I/O.
//!
//! A **scan** is one pass over the log for many subscriptions. One that is behind joins a scan near
//! its cursor, and scans that meet are merged, so current subscriptions share a single one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rivenhall_protocol::{ClientId, Cursor, Delivery, LogIndex, MemoryScale, MessageId};
use rivenhall_storage::{DeliveredBatch, StoredBatch, Subscription};
use tokio::sync::Notify;

use super::batch_encoding::get_offset;
use super::deliveries::{MessagePosition, ResponseBuilder, View, decode_subject};
use super::pattern_index::{PatternIndex, ShapeCounts};

/// A subscription with more unread matches loses its entry, and reads the log by itself.
const MAX_UNREAD_MATCHES: usize = 128;

/// The most messages that a subscription waits for a scan to pass: about a second from disk.
const MAX_SCAN_DISTANCE: u64 = 500_000;
/// The same in bytes of the log, for large messages.
const MAX_SCAN_DISTANCE_BYTES: u64 = 128 << 20;

/// Half of the store's default cache of the newest batches.
pub(super) const MAX_RETAINED_BYTES: usize = 64 << 20;
/// A header and the bookkeeping.
const RETAINED_OVERHEAD_BYTES: usize = 4 << 10;

pub(super) type ScanId = u64;
pub(super) type EntryId = u64;

#[derive(Default)]
pub(super) struct Matcher {
    scans: BTreeMap<ScanId, Scan>,
    entries: BTreeMap<EntryId, Entry>,
    client_shapes: BTreeMap<ClientId, ShapeCounts>,
    retained_batches: RetainedBatches,
    next_id: u64,
    /// The next `stale_count` entries below this ID, cyclically, have not been told of progress.
    progress_id: EntryId,
    stale_count: usize,
}

struct Scan {
    /// The end of what has been matched.
    end: Position,
    index: PatternIndex,
    entry_count: usize,
    /// Until then, it can move back for a new entry.
    is_started: bool,
    was_read_slow: bool,
}

#[derive(Clone)]
struct Position {
    cursor: Cursor,
    /// That of the delivery that was matched last, or is being matched.
    index: LogIndex,
}

struct Entry {
    scan_id: ScanId,
    client: ClientId,
    view: Arc<View>,
    /// Every unread batch before the scan's end that has a match.
    matches: VecDeque<Match>,
    notify: Arc<Notify>,
}

struct Match {
    batch: Arc<MatchedBatch>,
    /// The first matching message.
    start: MessagePosition,
    /// The index after the last one.
    end_index: usize,
}

/// It holds a body only while that is one of the `retained_batches`, so a stalled subscription
/// retains little memory.
pub(super) struct MatchedBatch {
    start: Position,
    pub(super) delivery: Arc<Delivery>,
    last_id: MessageId,
    body: Mutex<Option<StoredBatch>>,
}

/// The bodies that were last read from the log, so that one read serves all matching subscriptions.
#[derive(Default)]
struct RetainedBatches {
    /// Oldest first, each with its size.
    queue: VecDeque<(Weak<MatchedBatch>, usize)>,
    size_bytes: usize,
    memory_scale: MemoryScale,
}

impl MatchedBatch {
    pub(super) fn has_body(&self) -> bool {
        self.body.lock().is_some()
    }
}

impl RetainedBatches {
    fn retain_body(&mut self, batch: &Arc<MatchedBatch>, body: StoredBatch) {
        let size_bytes = RETAINED_OVERHEAD_BYTES + body.body().len();
        if matches!(body, StoredBatch::Cached(_)) || batch.body.lock().replace(body).is_some() {
            return;
        }
        self.queue.push_back((Arc::downgrade(batch), size_bytes));
        self.size_bytes += size_bytes;
        while let Some((oldest, size_bytes)) = self
            .queue
            .pop_front_if(|_| self.size_bytes > self.memory_scale.apply(MAX_RETAINED_BYTES))
        {
            self.size_bytes -= size_bytes;
            oldest.upgrade().inspect(|it| *it.body.lock() = None);
        }
    }
}

impl Matcher {
    pub(super) fn new(memory_scale: MemoryScale) -> Self {
        let retained_batches = RetainedBatches { memory_scale, ..RetainedBatches::default() };
        Self { retained_batches, ..Self::default() }
    }

    /// Everything that `cursor` covers must be delivered. Also returns the scan, if it is a new one.
    /// Returns `None` if `client` has so many patterns that they would slow other clients' scans.
    pub(super) fn insert_entry(
        &mut self,
        client: ClientId,
        view: Arc<View>,
        cursor: &Cursor,
        notify: Arc<Notify>,
        count_unread_bytes: impl Fn(&Cursor) -> u64,
    ) -> Option<(EntryId, Option<ScanId>)> {
        let shapes = self.client_shapes.entry(client).or_default();
        shapes.insert_patterns(&view.patterns);
        if !shapes.is_within_client_limits() {
            shapes.remove_patterns(&view.patterns);
            return None;
        }
        let id = self.next_id;
        (self.next_id, self.stale_count) = (id + 1, self.stale_count + 1);
        let scan_id = self.find_nearest_scan(cursor, count_unread_bytes).unwrap_or(id);
        let scan = self.scans.entry(scan_id).or_insert_with(|| Scan {
            end: Position { cursor: cursor.clone(), index: LogIndex(0) },
            index: PatternIndex::default(),
            entry_count: 0,
            is_started: false,
            was_read_slow: false,
        });
        scan.end.cursor = scan.end.cursor.intersect(cursor);
        scan.insert_filter(id, &view);
        self.entries.insert(id, Entry { scan_id, client, view, matches: VecDeque::new(), notify });
        Some((id, (scan_id == id).then_some(id)))
    }

    fn find_nearest_scan(
        &self,
        cursor: &Cursor,
        count_unread_bytes: impl Fn(&Cursor) -> u64,
    ) -> Option<ScanId> {
        let usable =
            self.scans.iter().filter(|(_, it)| !it.is_started || cursor.includes(&it.end.cursor));
        let unread_bytes = count_unread_bytes(cursor);
        let usable = usable.filter(|(_, it)| {
            count_unread_bytes(&it.end.cursor).abs_diff(unread_bytes) <= MAX_SCAN_DISTANCE_BYTES
        });
        let distances = usable.map(|(&id, Scan { end, .. })| {
            (cursor.count_uncovered(&end.cursor) + end.cursor.count_uncovered(cursor), id)
        });
        distances.min().filter(|&(distance, _)| distance <= MAX_SCAN_DISTANCE).map(|(_, id)| id)
    }

    pub(super) fn remove_entry(&mut self, id: EntryId) {
        let Some(entry) = self.entries.remove(&id) else { return };
        let scan = self.scans.get_mut(&entry.scan_id).expect("a scan outlives its entries");
        scan.index.remove_patterns(id, &entry.view.patterns);
        self.client_shapes.entry(entry.client).or_default().remove_patterns(&entry.view.patterns);
        scan.entry_count -= 1;
        if scan.entry_count == 0 {
            self.scans.remove(&entry.scan_id);
        }
        entry.notify.notify_one();
    }

    pub(super) fn remove_scan(&mut self, scan_id: ScanId) {
        let ids = self.entries.iter().filter(|(_, it)| it.scan_id == scan_id).map(|(&id, _)| id);
        Vec::from_iter(ids).into_iter().for_each(|id| self.remove_entry(id));
    }

    pub(super) fn has_scan(&self, scan_id: ScanId) -> bool {
        self.scans.contains_key(&scan_id)
    }

    /// Returns where the scan continues, or `None` once it is merged or has no entry.
    pub(super) fn continue_scan(&mut self, scan_id: ScanId) -> Option<Cursor> {
        self.scans.get_mut(&scan_id)?.is_started = true;
        let cursor = self.scans[&scan_id].end.cursor.clone();
        let equal_scans =
            self.scans.iter().filter(|(_, it)| it.is_started && it.end.cursor == cursor);
        let mut ids = Vec::from_iter(equal_scans.map(|(&id, _)| id));
        ids.sort_by_key(|id| self.scans[id].entry_count);
        if let [smallest, .., largest] = ids[..] {
            self.scans.remove(&smallest);
            let scan = self.scans.get_mut(&largest).expect("it has just been listed");
            for (&id, entry) in self.entries.iter_mut().filter(|(_, it)| it.scan_id == smallest) {
                scan.insert_filter(id, &entry.view);
                entry.scan_id = largest;
            }
        }
        self.scans.contains_key(&scan_id).then_some(cursor)
    }

    /// `delivered` must be the next batch after the scan's end.
    pub(super) fn match_batch(&mut self, scan_id: ScanId, delivered: &DeliveredBatch) {
        let Some(Scan { end, index: patterns, .. }) = self.scans.get_mut(&scan_id) else { return };
        end.index = delivered.index;
        let (mut batch, mut overflowed_ids) = (None, Vec::new());
        // D3: a copy that the scan hides is shown to a subscription that ends before the original.
        let mut offsets = Vec::with_capacity(delivered.batch.header().message_count as usize);
        let subjects = delivered.batch.raw_messages().map(|message| {
            offsets.push(get_offset(&delivered.batch, &message));
            decode_subject(&message)
        });
        for (id, messages) in patterns.find_matches(subjects) {
            let batch = batch.get_or_insert_with(|| {
                let (delivery, last_id) = (delivered.delivery.clone(), delivered.last_id());
                Arc::new(MatchedBatch {
                    start: end.clone(),
                    delivery,
                    last_id,
                    body: Mutex::default(),
                })
            });
            let entry = self.entries.get_mut(&id).expect("the index has only entries");
            let start = MessagePosition { index: messages.start, offset: offsets[messages.start] };
            entry.matches.push_back(Match { batch: batch.clone(), start, end_index: messages.end });
            entry.notify.notify_one();
            if entry.matches.len() > MAX_UNREAD_MATCHES {
                overflowed_ids.push(id);
            }
        }
        end.cursor.advance(delivered.last_id());
        batch.inspect(|batch| self.retain_body(batch, delivered.batch.clone()));
        overflowed_ids.into_iter().for_each(|id| self.remove_entry(id));
        self.stale_count = self.entries.len();
    }

    pub(super) fn retain_body(&mut self, batch: &Arc<MatchedBatch>, body: StoredBatch) {
        self.retained_batches.retain_body(batch, body);
    }

    /// The batches of the entry's next `max_count` matches.
    pub(super) fn list_next_batches(
        &self,
        id: EntryId,
        max_count: usize,
    ) -> Vec<Arc<MatchedBatch>> {
        let matches = self.entries.get(&id).into_iter().flat_map(|entry| &entry.matches);
        matches.take(max_count).map(|it| it.batch.clone()).collect()
    }

    /// Returns whether there was one. The order is descending, so that new entries delay no old one.
    pub(super) fn notify_stale_entries(&mut self, max_count: usize) -> bool {
        self.stale_count = self.stale_count.min(self.entries.len());
        let count = self.stale_count.min(max_count);
        let cycle = self.entries.range(..self.progress_id).rev().chain(self.entries.iter().rev());
        for (&id, entry) in cycle.take(count) {
            entry.notify.notify_one();
            self.progress_id = id;
        }
        self.stale_count -= count;
        count > 0
    }

    pub(super) fn set_scan_slow(&mut self, scan_id: ScanId, is_slow: bool) {
        self.scans.entry(scan_id).and_modify(|scan| scan.was_read_slow = is_slow);
    }

    pub(super) fn is_scan_slow(&self, id: EntryId) -> bool {
        self.entries.get(&id).is_some_and(|entry| self.scans[&entry.scan_id].was_read_slow)
    }

    /// Covers what has been matched for the entry. `None` once that is removed.
    pub(super) fn get_end_cursor(&self, id: EntryId) -> Option<&Cursor> {
        Some(&self.scans[&self.entries.get(&id)?.scan_id].end.cursor)
    }

    /// Appends the entry's next matches that are in memory, and moves `subscription` past them.
    pub(super) fn append_matches(
        &mut self,
        id: EntryId,
        subscription: &mut Subscription,
        builder: &mut ResponseBuilder,
    ) {
        let Some(entry) = self.entries.get_mut(&id).filter(|_| subscription.is_in_log()) else {
            return;
        };
        while let Some(Match { batch, start: first, end_index }) = entry.matches.front() {
            let MatchedBatch { start, delivery, last_id, body } = &**batch;
            subscription.skip_to(&start.cursor, |id| builder.append_progress(id));
            let body = body.lock().clone();
            subscription.visit_cached_delivery(start.index, delivery, body, &mut |delivered| {
                let delivered = DeliveredBatch::restrict_to(delivered, &(first.index..*end_index));
                builder.append_batch_from(delivered, Some(*first))
            });
            if !subscription.cursor().covers(*last_id) || builder.is_full() {
                return;
            }
            entry.matches.pop_front();
        }
        let end = &self.scans[&entry.scan_id].end;
        subscription.skip_to(&end.cursor, |id| builder.append_progress(id));
    }
}

impl Scan {
    fn insert_filter(&mut self, id: EntryId, view: &View) {
        self.index.insert_patterns(id, &view.patterns);
        self.entry_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use rivenhall_protocol::{Committee, Member, NodeId, SigningKey};

    use super::*;

    #[test]
    fn subscriptions_near_each_other_share_one_scan_that_starts_before_all_of_them() {
        let keys = [1, 2, 3, 4].map(|seed| SigningKey::from_seed([seed; 32]).public_key());
        let members = keys.map(|public_key| Member { firm: "firm".into(), public_key });
        let committee = Committee::new(members.into(), Default::default()).unwrap();
        let committee = rivenhall_protocol::SharedCommittee::new(committee.into());
        let patterns = vec![">".parse().unwrap()];
        let view = Arc::new(View { committee, patterns, format: Default::default() });
        let create_cursor = |first: u64, second: u64| -> Cursor {
            [format!("0:{first}"), format!("1:{second}")].iter().flat_map(|it| it.parse()).collect()
        };
        let insert = |matcher: &mut Matcher, first, second| {
            // The messages of sender 1 after the first 3,000 have 1 MiB each.
            let count_unread_bytes = |it: &Cursor| (4000 - it.get(NodeId(1)).0.max(3000)) << 20;
            let (cursor, notify) = (create_cursor(first, second), Arc::default());
            let ids = matcher.insert_entry(
                ClientId(0),
                view.clone(),
                &cursor,
                notify,
                count_unread_bytes,
            );
            ids.unwrap().1
        };
        let matcher = &mut Matcher::default();
        let scan_ids = Vec::from_iter((0..2000).flat_map(|it| insert(matcher, 5 + it, 3000 - it)));
        assert_eq!(scan_ids, [0]);
        assert_eq!(matcher.continue_scan(0), Some(create_cursor(5, 1001)));

        assert_eq!(insert(matcher, 5, 1001), None);
        assert!(insert(matcher, 6 + MAX_SCAN_DISTANCE, 1001).is_some());
        let live_id = insert(matcher, 5, 4000).unwrap();
        matcher.remove_entry(live_id);
        // A started scan cannot move back.
        let late_id = insert(matcher, 4, 1001).unwrap();
        assert_eq!(matcher.continue_scan(late_id), Some(create_cursor(4, 1001)));
        matcher.scans.get_mut(&late_id).unwrap().end.cursor = create_cursor(5, 1001);
        assert_eq!(matcher.continue_scan(late_id), None);
        assert_eq!(matcher.scans[&0].entry_count, 2002);
        matcher.remove_scan(0);
        assert_eq!((matcher.scans.len(), matcher.entries.len()), (1, 1));
    }
}
