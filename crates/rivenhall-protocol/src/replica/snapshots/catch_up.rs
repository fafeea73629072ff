//! How long catch-up (R5) has been without progress, although peers respond.
//!
//! `status` asks for `--rejoin` after 3 s, or after 30 s if a peer has an archive or claims to have
//! the batches. The flag permits a skip only under the same condition, and has no effect once the
//! node is current.

use std::time::Duration;

use crate::types::chain_vector::Position;

/// The progress towards a fixed target, which a liar cannot feign by extending its chain.
#[derive(Clone, Debug, Default)]
pub(super) struct CatchUp {
    target: Position,
    reached: Position,
    /// A sum of ticks, so that a pause, a partition or a full disk is not blamed on the peers' data.
    pub(super) stall_duration: Duration,
    /// The consecutive updates without progress, whatever their cause.
    pub(super) stalled_tick_count: u32,
}

impl CatchUp {
    /// `elapsed` is the time since the last call in which the node could have fetched batches.
    pub(super) fn update_progress(
        &mut self,
        elapsed: Duration,
        delivered: &Position,
        target: &Position,
    ) {
        let is_complete = self.target.is_within(delivered);
        if is_complete {
            self.target = target.clone();
        }
        self.stall_duration += elapsed;
        let reached = delivered.intersection(&self.target);
        self.stalled_tick_count = self.stalled_tick_count.saturating_add(1);
        if is_complete || reached != self.reached {
            (self.reached, self.stall_duration) = (reached, Duration::ZERO);
            self.stalled_tick_count = 0;
        }
    }
}
