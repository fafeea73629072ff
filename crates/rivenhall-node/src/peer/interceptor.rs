//! A hook between a node and its peer connections, for programs that embed a node.

use rivenhall_protocol::{Encoded, NodeId, PeerMessage, SharedCommittee};
use tokio::sync::mpsc;

/// Sees every message that a node exchanges with its peers, and decides what is passed on. The
/// connections' tasks call it concurrently. Handshakes and heartbeats bypass it.
pub trait PeerInterceptor: Send + Sync {
    /// Precedes all other calls. `committee` follows the node's log.
    fn handle_start(&self, _committee: &SharedCommittee) {}

    /// Returns the frames to write to a new connection. It replaces any earlier one with `peer`.
    fn open_connection(&self, peer: NodeId) -> mpsc::Receiver<Encoded>;

    /// Returns the message from `peer` that the node is to handle, if any.
    fn filter_incoming(&self, peer: NodeId, message: PeerMessage) -> Option<PeerMessage>;

    /// Takes a frame that the node would have sent to `peer`.
    fn handle_outgoing(&self, peer: NodeId, frame: &Encoded);
}
