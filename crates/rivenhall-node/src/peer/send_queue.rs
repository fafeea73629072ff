//! The queues from the engine to one connection's writer. They hold references to the log and a
//! bounded amount of forwarded payloads, and drop what does not fit (R4).

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rivenhall_protocol::{NodeId, Outgoing, PeerMessage, VerifiedBatch};
use tokio::sync::{Notify, mpsc};

use super::frame::FrameHeader;

/// What a relay sends to one peer while the senders fill their default windows, at 64 nodes in
/// regions of 8. If all nodes are overloaded, the windows then slow the senders before relays drop.
const MAX_LIVE_COUNT: usize = 4096;

/// A third of a second of what a relay forwards to one peer at 100 MB/s in a region of 8.
const MAX_FORWARDED_BYTES: usize = 4 << 20;

pub(super) enum QueuedMessage {
    Owned(Outgoing),
    /// Beyond [`MAX_FORWARDED_BYTES`], a forwarded batch is sent only if the reorder buffer or the
    /// store's cache still holds it.
    Evictable(Weak<VerifiedBatch>),
}

impl QueuedMessage {
    pub(super) fn into_outgoing(self) -> Option<Outgoing> {
        match self {
            Self::Owned(outgoing) => Some(outgoing),
            Self::Evictable(batch) => Some(Outgoing::Message(PeerMessage::Batch(batch.upgrade()?))),
        }
    }
}

/// Everything that is sent ahead of fetch responses.
#[derive(Default)]
pub(super) struct LiveFrames {
    /// A ping or a keepalive.
    pub(super) heartbeat: Option<FrameHeader>,
    pub(super) pong_nonce: Option<u32>,
    pub(super) messages: Vec<QueuedMessage>,
    own_ack_index: Option<usize>,
    forwarded_bytes: usize,
    has_chunk: bool,
}

impl LiveFrames {
    fn push_message(&mut self, outgoing: Outgoing) {
        // A chunk is as large as a batch, and an honest peer waits for one at a time.
        if self.messages.len() >= MAX_LIVE_COUNT
            || (has_chunk(&outgoing) && std::mem::replace(&mut self.has_chunk, true))
        {
            return;
        }
        if let Outgoing::Message(PeerMessage::Batch(batch)) = &outgoing {
            if self.forwarded_bytes >= MAX_FORWARDED_BYTES {
                return self.messages.push(QueuedMessage::Evictable(Arc::downgrade(batch)));
            }
            self.forwarded_bytes += batch.body().len();
        }
        self.messages.push(QueuedMessage::Owned(outgoing));
    }

    /// Acks are cumulative, so the new one replaces the queued one. It is exempt from the limit,
    /// because it tells the peer which dropped batches to fetch.
    fn push_own_ack(&mut self, ack: Outgoing) {
        if let Some(index) = self.own_ack_index {
            self.messages.remove(index);
        }
        self.own_ack_index = Some(self.messages.len());
        self.messages.push(QueuedMessage::Owned(ack));
    }
}

fn has_chunk(outgoing: &Outgoing) -> bool {
    matches!(outgoing, Outgoing::Message(PeerMessage::Snapshot(message)) if message.has_body())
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
        match outgoing {
            Outgoing::Response(_) | Outgoing::Range(_) => {
                // A dropped response times out at the peer, which asks again.
                let _ = self.responses.try_send(outgoing);
                return;
            }
            Outgoing::Message(PeerMessage::Ack(ref ack)) if ack.signer() == self.own_node => {
                self.live.frames.lock().push_own_ack(outgoing);
            }
            _ => self.live.frames.lock().push_message(outgoing),
        }
        self.has_new_frames = true;
    }

    pub(crate) fn wake_writer(&mut self) {
        if std::mem::take(&mut self.has_new_frames) {
            self.live.notify.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use rivenhall_protocol::LogIndex;

    use super::*;

    /// `LiveFrames` does not inspect its messages, so a log index serves as the label of any kind.
    fn create_message(label: u64) -> Outgoing {
        Outgoing::Batch(LogIndex(label))
    }

    fn get_labels(frames: &LiveFrames) -> Vec<u64> {
        let get_label = |message: &QueuedMessage| match message {
            QueuedMessage::Owned(Outgoing::Batch(index)) => index.0,
            _ => panic!("expected a log index"),
        };
        frames.messages.iter().map(get_label).collect()
    }

    #[test]
    fn newer_ack_replaces_the_queued_one_and_follows_its_batches() {
        let mut frames = LiveFrames::default();
        for label in 1..=3 {
            frames.push_message(create_message(label));
            frames.push_own_ack(create_message(100 + label));
        }
        frames.push_message(create_message(4));
        assert_eq!(get_labels(&frames), [1, 2, 3, 103, 4]);
    }

    #[test]
    fn full_queue_drops_new_messages_but_not_the_ack() {
        let mut frames = LiveFrames::default();
        (0..5000).for_each(|label| frames.push_message(create_message(label)));
        frames.push_own_ack(create_message(9000));
        let expected: Vec<_> = (0..MAX_LIVE_COUNT as u64).chain([9000]).collect();
        assert_eq!(get_labels(&frames), expected);
    }
}
