//! B2: earlier releases had a larger window, and a recovery must cover what a peer acked within it.

use super::DurableState;
use crate::types::header::Header;

impl DurableState {
    /// Applies to the first confirmation of a log. Only an earlier release signed an ack before it.
    ///
    /// The last batch that a sender delivered under that release has `q` acks. So at `f + 1` honest
    /// nodes, the sender's backlog ends at most `window_batches` above the stored height.
    pub(super) fn apply_upgrade(&mut self) {
        if self.ack_counter > 0 {
            let window_batches = self.committee.limits().window_batches;
            let heights = self.chains.iter().map(|chain| chain.stored_height() + window_batches);
            self.recovery.max_legacy_heights = heights.collect();
        }
    }

    /// Whether the sender may have signed `header` under an earlier release.
    pub(super) fn may_precede_upgrade(&self, header: &Header) -> bool {
        header.height <= self.recovery.max_legacy_heights[header.sender]
    }
}
