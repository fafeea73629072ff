//! D3: which messages a subscription hides, because its cursor covers another copy.

use std::collections::BTreeMap;
use std::ops::Range;

use rivenhall_protocol::{Cursor, Delivery, DuplicateRun, MessageId, NodeId, Sequence};

use super::Subscription;

impl Subscription {
    /// Adds the uncovered messages that `delivery` links to covered ones.
    pub(super) fn add_seen_originals(
        &self,
        delivery: &Delivery,
        originals: &mut BTreeMap<NodeId, Vec<Range<u64>>>,
    ) {
        for (chain, run) in list_links(delivery) {
            let first = MessageId { sender: chain, sequence: run.first_sequence };
            let covered_count = self.count_shown(first, run.count);
            if covered_count > self.count_shown(run.original, run.count) {
                let range = to_range(run.original.sequence, covered_count);
                originals.entry(run.original.sender).or_default().push(range);
            }
        }
    }

    /// How many of the `count` messages from `first` on the subscriber's own cursor covers.
    fn count_shown(&self, first: MessageId, count: u32) -> u32 {
        let count = self.end.as_ref().map_or(count, |end| count_covered(end, first, count));
        count_covered(&self.cursor, first, count)
    }

    /// Whether the cursor has passed the message `id` of `delivery`, or a copy that hides it.
    pub(in crate::reader) fn has_shown_copy(&self, delivery: &Delivery, id: MessageId) -> bool {
        let seen = self.seen_originals.get(&id.sender).into_iter().flatten().cloned();
        let duplicates = (delivery.duplicates.iter())
            .map(|it| to_range(it.first_sequence, self.count_shown(it.original, it.count)));
        self.cursor.covers(id) || duplicates.chain(seen).any(|it| it.contains(&id.sequence.0))
    }

    pub(in crate::reader) fn compute_visible(&self, delivery: &Delivery) -> Vec<Range<usize>> {
        let sequences = delivery.first_sequence.0..self.get_last_sequence(delivery).0 + 1;
        let seen = self.seen_originals.get(&delivery.chain).map_or(&[][..], Vec::as_slice);
        let seen = seen[seen.partition_point(|range| range.end <= sequences.start)..]
            .iter()
            .take_while(|range| range.start < sequences.end);
        // An original is not shown yet if it is beyond the end, or if this batch is ahead of the local order.
        let duplicates = delivery
            .duplicates
            .iter()
            .map(|run| to_range(run.first_sequence, self.count_shown(run.original, run.count)))
            .filter(|range| range.start < sequences.end);
        let mut hidden: Vec<_> = duplicates.chain(seen.cloned()).collect();
        merge_ranges(&mut hidden);

        let mut visible = Vec::new();
        let mut start = sequences.start.max(self.cursor.get(delivery.chain).0 + 1);
        for range in hidden.into_iter().chain(std::iter::once(sequences.end..sequences.end)) {
            if start < range.start {
                visible.push(
                    (start - sequences.start) as usize..(range.start - sequences.start) as usize,
                );
            }
            start = start.max(range.end);
        }
        visible
    }
}

/// Each link of `delivery` in both directions, with the chain of its `first_sequence`. A skip or
/// another generation may have as the duplicate the copy that a subscription passes first.
pub(in crate::reader) fn list_links(
    delivery: &Delivery,
) -> impl Iterator<Item = (NodeId, DuplicateRun)> {
    delivery.duplicates.iter().flat_map(|&run| {
        let original = MessageId { sender: delivery.chain, sequence: run.first_sequence };
        let reversed = DuplicateRun { first_sequence: run.original.sequence, original, ..run };
        [(delivery.chain, run), (run.original.sender, reversed)]
    })
}

/// How many of the `count` messages from `first` on `cursor` covers.
pub(in crate::reader) fn count_covered(cursor: &Cursor, first: MessageId, count: u32) -> u32 {
    cursor.get(first.sender).0.saturating_sub(first.sequence.0 - 1).min(count.into()) as u32
}

pub(in crate::reader) fn to_range(first: Sequence, count: u32) -> Range<u64> {
    first.0..first.0 + u64::from(count)
}

/// Sorts `ranges` and joins those that overlap or touch.
pub(super) fn merge_ranges(ranges: &mut Vec<Range<u64>>) {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|later, earlier| {
        let is_joined = later.start <= earlier.end;
        if is_joined {
            earlier.end = earlier.end.max(later.end);
        }
        is_joined
    });
}
