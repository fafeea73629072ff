//! G2: downloads the ranges whose shard this node should hold and has lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::download::Download;
use crate::replica::dissemination::scheduler::Scheduler;
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::types::ids::{Height, NodeId};
use crate::types::range::{RangeId, VerifiedRange};

/// Counts complete ranges until storage takes them.
const MAX_DOWNLOADS: usize = 4;
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default)]
pub(crate) struct Restoration {
    /// From storage's newest report.
    missing: Vec<RangeId>,
    pub(super) downloads: BTreeMap<RangeId, Download>,
    /// When a chain whose range no peer could supply is tried again.
    retry_times: BTreeMap<NodeId, Duration>,
}

impl Restoration {
    pub(super) fn is_active(&self) -> bool {
        !self.missing.is_empty()
    }

    pub(crate) fn set_missing(&mut self, missing: Vec<RangeId>) {
        self.downloads.retain(|id, _| missing.contains(id));
        self.missing = missing;
    }

    pub(crate) fn has_ranges(&self) -> bool {
        self.downloads.values().any(|download| download.get_range().is_some())
    }

    pub(crate) fn take_ranges(&mut self) -> Vec<Arc<VerifiedRange>> {
        let ranges: Vec<_> =
            self.downloads.values().filter_map(Download::get_range).cloned().collect();
        for range in &ranges {
            self.downloads.remove(&range.id());
            self.missing.retain(|&id| id != range.id());
        }
        ranges
    }

    pub(super) fn advance(&mut self, scheduler: &mut Scheduler, view: View, outbox: &mut Outbox) {
        // Chains that have failed go last, so that they cannot starve the others.
        self.missing.sort_by_key(|id| self.retry_times.get(&id.chain).copied());
        for &id in &self.missing {
            if self.downloads.len() < MAX_DOWNLOADS
                && self.retry_times.get(&id.chain).is_none_or(|&time| time <= view.now)
            {
                self.downloads.entry(id).or_insert_with(|| Download::new(id));
            }
        }
        self.downloads.retain(|id, download| {
            download.advance(Height(1), (true, false), scheduler, view, outbox);
            if download.has_failed() {
                self.retry_times.insert(id.chain, view.now + RETRY_INTERVAL);
            }
            !download.has_failed()
        });
    }
}
