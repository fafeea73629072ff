//! R3: a claim that its peer does not back up costs one request, with backoff.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::ids::{Height, NodeId};

const MIN_BACKOFF: Duration = Duration::from_millis(250);
pub(super) const MAX_BACKOFF: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug)]
struct Failures {
    count: u32,
    /// When the last one was requested, and this node's height at its end.
    requested_at: Duration,
    height: Height,
}

/// The consecutive failed requests for one chain's batches or certificates, by peer.
#[derive(Clone, Debug, Default)]
pub(super) struct Backoffs(BTreeMap<NodeId, Failures>);

impl Backoffs {
    pub(super) fn count_failures(&self, peer: NodeId) -> u32 {
        self.0.get(&peer).map_or(0, |failures| failures.count)
    }

    /// A peer that lacked one batch may have the next, so progress to `height` allows a retry.
    pub(super) fn allows_request(&self, peer: NodeId, now: Duration, height: Height) -> bool {
        self.0.get(&peer).is_none_or(|it| {
            let backoff = MAX_BACKOFF.min(MIN_BACKOFF * (1 << (it.count - 1).min(16)));
            height > it.height || now >= it.requested_at + backoff
        })
    }

    pub(super) fn record_success(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }

    pub(super) fn record_failure(&mut self, peer: NodeId, requested_at: Duration, height: Height) {
        let count = self.count_failures(peer).saturating_add(1);
        self.0.insert(peer, Failures { count, requested_at, height });
    }
}
