//! The queues from the engine to one connection's writer.

use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::{NodeId, Outgoing, SendQueue};
use tokio::sync::{Notify, mpsc};

use super::frame::FrameHeader;

/// Everything that is sent ahead of fetch responses.
#[derive(Default)]
pub(super) struct LiveFrames {
    /// A ping or a keepalive.
    pub(super) heartbeat: Option<FrameHeader>,
    pub(super) pong_nonce: Option<u32>,
    pub(super) messages: SendQueue,
}

#[derive(Default)]
pub(super) struct LiveQueue {
    frames: Mutex<LiveFrames>,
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

    pub(super) async fn wait_for_frames(&self) {
        self.notify.notified().await;
    }

    /// A taken ack can no longer be replaced. Otherwise a link whose queue never drains would
    /// never send one.
    pub(super) fn take_frames(&self) -> LiveFrames {
        std::mem::take(&mut self.frames.lock())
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
            self.live.frames.lock().messages.push(self.own_node, outgoing);
            self.has_new_frames = true;
        }
    }

    pub(crate) fn wake_writer(&mut self) {
        if std::mem::take(&mut self.has_new_frames) {
            self.live.notify.notify_one();
        }
    }
}
