//! The queues from the engine to one connection's writer.

use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::{NodeId, Outgoing, PeerMessage, SendQueue};
use tokio::sync::{Notify, mpsc};

use super::frame::FrameHeader;

/// R4. The requester repeats a check or probe whose message was dropped.
const MAX_PRIORITY_COUNT: usize = 4096;

/// Whether `message` is sent ahead of queued batches and acks. These state the heights
/// for which their receiver must wait, so their order does not matter.
fn has_priority(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Probe(_))
}

/// Everything that is sent ahead of fetch responses.
#[derive(Default)]
pub(super) struct LiveFrames {
    /// A ping or a keepalive.
    pub(super) heartbeat: Option<FrameHeader>,
    pub(super) pong_nonce: Option<u32>,
    pub(super) messages: SendQueue,
    /// Follows the messages.
    pub(super) padding_bytes: usize,
}

#[derive(Default)]
pub(super) struct LiveQueue {
    frames: Mutex<LiveFrames>,
    priority_messages: Mutex<Vec<PeerMessage>>,
    notify: Notify,
}

impl LiveQueue {
    pub(super) fn send_heartbeat(&self, header: FrameHeader) {
        self.frames.lock().heartbeat = Some(header);
        self.notify.notify_one();
    }

    pub(super) fn send_pong(&self, nonce: u32) {
        self.frames.lock().pong_nonce = Some(nonce);
        self.notify.notify_one();
    }

    /// Replaces the padding that the writer has not taken.
    pub(super) fn send_padding(&self, size_bytes: usize) {
        self.frames.lock().padding_bytes = size_bytes;
        self.notify.notify_one();
    }

    pub(super) async fn wait_for_frames(&self) {
        self.notify.notified().await;
    }

    /// A taken ack can no longer be replaced. Otherwise a link whose queue never drains would
    /// never send one.
    pub(super) fn take_frames(&self) -> LiveFrames {
        std::mem::take(&mut self.frames.lock())
    }

    pub(super) fn take_priority_messages(&self) -> Vec<PeerMessage> {
        std::mem::take(&mut self.priority_messages.lock())
    }

    fn push_message(&self, own_node: NodeId, outgoing: Outgoing) {
        match outgoing {
            Outgoing::Message(message) if has_priority(&message) => {
                let mut messages = self.priority_messages.lock();
                if messages.len() < MAX_PRIORITY_COUNT {
                    messages.push(message);
                }
            }
            _ => self.frames.lock().messages.push(own_node, outgoing),
        }
    }
}

/// The engine's end of one connection. No method waits.
pub(crate) struct PeerSender {
    own_node: NodeId,
    live: Arc<LiveQueue>,
    responses: mpsc::Sender<Outgoing>,
    has_new_frames: bool,
}

impl PeerSender {
    pub(super) fn new(
        own_node: NodeId,
        live: Arc<LiveQueue>,
        responses: mpsc::Sender<Outgoing>,
    ) -> Self {
        Self { own_node, live, responses, has_new_frames: false }
    }

    /// Call [`Self::wake_writer`] after the last message of a group.
    pub(crate) fn enqueue(&mut self, outgoing: Outgoing) {
        if outgoing.is_response() {
            // A dropped response times out at the peer, which asks again.
            let _ = self.responses.try_send(outgoing);
        } else {
            self.live.push_message(self.own_node, outgoing);
            self.has_new_frames = true;
        }
    }

    pub(crate) fn wake_writer(&mut self) {
        if std::mem::take(&mut self.has_new_frames) {
            self.live.notify.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use rivenhall_protocol::{CheckRound, Probe};

    use super::*;

    #[test]
    fn full_priority_queue_drops_new_messages() {
        let queue = LiveQueue::default();
        for _ in 0..=MAX_PRIORITY_COUNT {
            let probe = PeerMessage::Probe(Probe::Request(CheckRound::default()));
            queue.push_message(NodeId(0), Outgoing::Message(probe));
        }
        assert_eq!(queue.take_priority_messages().len(), MAX_PRIORITY_COUNT);
    }
}
