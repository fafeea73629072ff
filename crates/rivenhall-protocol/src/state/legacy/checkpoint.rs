//! The checkpoints of earlier releases.

use crate::state::DurableState;
use crate::types::chain_vector::Position;
use crate::types::error::PeerFault;
use crate::types::header::Tip;
use crate::types::ids::Height;
use crate::wire::codec;

impl DurableState {
    /// Up to data format 2, each release has appended fields to a checkpoint, and omitted empty ones.
    pub(in crate::state) fn decode_released_trailer(
        &mut self,
        mut trailer: &[u8],
    ) -> Result<(), PeerFault> {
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
            // The heights of an earlier upgrade.
            codec::decode::<Position>(trailer)?;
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
}
