//! The state of earlier releases: their checkpoints, and their larger window (B2). A recovery must
//! cover what a peer acked within that.

use super::DurableState;
use crate::types::error::PeerFault;
use crate::types::header::{Header, Tip};
use crate::types::ids::Height;
use crate::wire::codec;

impl DurableState {
    /// Up to data format 2, each release has appended fields to a checkpoint, and omitted empty ones.
    pub(super) fn decode_released_trailer(&mut self, mut trailer: &[u8]) -> Result<(), PeerFault> {
        if !trailer.is_empty() {
            ((self.confirmed, self.release.resumed_consumers), trailer) =
                postcard::take_from_bytes(trailer)?;
        } else if self.ack_counter > 0 {
            // Only an earlier release signed an ack before its first confirmation.
            self.release.infer_resumed_consumers();
        }
        if !trailer.is_empty() {
            (self.recovery.witnessed_forks, trailer) = postcard::take_from_bytes(trailer)?;
        }
        if !trailer.is_empty() {
            self.recovery.max_legacy_heights = codec::decode(trailer)?;
        }
        // Only the node itself could write its chain.
        let was_closed = std::mem::take(&mut self.recovery.was_own_chain_closed);
        let (chain, incarnation) = (self.own_chain(), self.get_incarnation(self.node));
        (self.writers.signed_tip, self.writers.signing_incarnation) = if was_closed {
            (Tip { incarnation, height: Height(u64::MAX), ..Tip::default() }, incarnation)
        } else {
            (Tip::from_header(chain.stored_header()), chain.acked_tip().incarnation)
        };
        Ok(())
    }

    /// Applies to the first confirmation of a log. Only an earlier release signed an ack before it.
    ///
    /// The last batch that a sender delivered under that release has `q` acks. So at `f + 1` honest
    /// nodes, the sender's backlog ends at most `window_batches` above the stored height.
    pub(super) fn apply_upgrade(&mut self) {
        if self.ack_counter > 0 {
            let window_batches = self.committee.genesis().limits().window_batches;
            let heights = self.chains.iter().map(|chain| chain.stored_height() + window_batches);
            self.recovery.max_legacy_heights = heights.collect();
        }
    }

    /// Whether the sender may have signed `header` under an earlier release.
    pub(super) fn may_precede_upgrade(&self, header: &Header) -> bool {
        header.height <= self.recovery.max_legacy_heights[header.sender]
    }
}
