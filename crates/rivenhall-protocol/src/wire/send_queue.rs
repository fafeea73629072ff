//! What waits for one peer's connection: references to the log and a bounded amount of forwarded
//! payloads. It drops what does not fit (R4).

use std::sync::{Arc, Weak};

use super::PeerMessage;
use crate::types::batch::VerifiedBatch;
use crate::types::ids::NodeId;
use crate::types::output::Outgoing;

/// What a relay sends to one peer while the senders fill their default windows, at 64 nodes in
/// regions of 8. If all nodes are overloaded, the windows then slow the senders before relays drop.
const MAX_LIVE_COUNT: usize = 4096;

/// A third of a second of what a relay forwards to one peer at 100 MB/s in a region of 8.
const MAX_FORWARDED_BYTES: usize = 4 << 20;

enum QueuedMessage {
    Owned(Outgoing),
    /// Beyond [`MAX_FORWARDED_BYTES`], a forwarded batch is sent only if the reorder buffer or the
    /// store's cache still holds it.
    Evictable(Weak<VerifiedBatch>),
}

/// A writer takes the whole queue, and iterates over it as the connection accepts data.
#[derive(Default)]
pub struct SendQueue {
    messages: Vec<QueuedMessage>,
    own_ack_index: Option<usize>,
    forwarded_bytes: usize,
    has_chunk: bool,
}

impl SendQueue {
    pub fn push(&mut self, own_node: NodeId, outgoing: Outgoing) {
        match &outgoing {
            Outgoing::Message(PeerMessage::Ack(ack)) if ack.signer() == own_node => {
                self.push_own_ack(outgoing)
            }
            _ => self.push_message(outgoing),
        }
    }

    pub fn into_messages(self) -> impl Iterator<Item = Outgoing> {
        self.messages.into_iter().filter_map(|message| match message {
            QueuedMessage::Owned(outgoing) => Some(outgoing),
            QueuedMessage::Evictable(batch) => {
                Some(Outgoing::Message(PeerMessage::Batch(batch.upgrade()?)))
            }
        })
    }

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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::ids::LogIndex;

    /// `SendQueue` does not inspect its messages, so a log index serves as the label of any kind.
    fn create_message(label: u64) -> Outgoing {
        Outgoing::Batch(LogIndex(label))
    }

    fn get_labels(queue: &SendQueue) -> Vec<u64> {
        let get_label = |message: &QueuedMessage| match message {
            QueuedMessage::Owned(Outgoing::Batch(index)) => index.0,
            _ => panic!("expected a log index"),
        };
        queue.messages.iter().map(get_label).collect()
    }

    #[test]
    fn newer_ack_replaces_the_queued_one_and_follows_its_batches() {
        let mut queue = SendQueue::default();
        for label in 1..=3 {
            queue.push_message(create_message(label));
            queue.push_own_ack(create_message(100 + label));
        }
        queue.push_message(create_message(4));
        assert_eq!(get_labels(&queue), [1, 2, 3, 103, 4]);
    }

    #[test]
    fn full_queue_drops_new_messages_but_not_the_ack() {
        let mut queue = SendQueue::default();
        (0..5000).for_each(|label| queue.push_message(create_message(label)));
        queue.push_own_ack(create_message(9000));
        let expected: Vec<_> = (0..MAX_LIVE_COUNT as u64).chain([9000]).collect();
        assert_eq!(get_labels(&queue), expected);
    }
}
