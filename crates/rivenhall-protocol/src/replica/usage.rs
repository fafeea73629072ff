//! How full the buffers are that a member can fill (R4).

use super::Replica;
use crate::types::ids::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BufferUsage {
    /// The member's stored, undelivered batches.
    pub pending_count: usize,
    pub pending_bytes: usize,
    /// The member's batches that wait for their parents.
    pub reordered_count: usize,
    pub ack_count: usize,
}

impl Replica {
    pub fn get_buffer_usage(&self, member: NodeId) -> BufferUsage {
        let chain = self.state.get_chain(member);
        BufferUsage {
            pending_count: chain.pending_count(),
            pending_bytes: chain.pending_bytes(),
            reordered_count: self.intake.count_buffered(member),
            ack_count: self.tally.count_acks(member),
        }
    }
}
