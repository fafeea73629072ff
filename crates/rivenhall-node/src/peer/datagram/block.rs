//! The messages of one write, which share their parity: a `u32` timestamp in milliseconds, and then
//! for each a `u32` length and an encoded `PeerMessage`.
//!
//! A block can be lost, so its acks do not use the connection's tip dictionary.

use bytes::BufMut;
use rivenhall_protocol::{BlockLayout, Outgoing, PeerMessage};
use rivenhall_storage::StoreReader;

pub(in crate::peer) struct Block {
    pub(super) bytes: Vec<u8>,
}

impl Block {
    pub(super) fn new(timestamp_ms: u32) -> Self {
        Self { bytes: timestamp_ms.to_be_bytes().into() }
    }

    /// Returns whether it takes `outgoing`, which must be eligible, be in memory, and fit.
    pub(in crate::peer) fn push_message(
        &mut self,
        outgoing: &Outgoing,
        store: &StoreReader,
    ) -> bool {
        let message = match outgoing {
            Outgoing::Message(message) if message.is_datagram_eligible() => Some(message.clone()),
            &Outgoing::Batch(index) => store.get_cached_batch(index).map(PeerMessage::Batch),
            _ => None,
        };
        let Some(message) = message.map(|it| it.encode()) else { return false };
        let size_bytes = size_of::<u32>() + message.size_bytes();
        let has_capacity = self.bytes.len() + size_bytes <= BlockLayout::MAX_BYTES;
        if has_capacity {
            // The parity is appended to the same buffer.
            self.bytes.reserve(2 * size_bytes);
            self.bytes.put_u32(message.size_bytes() as u32);
            self.bytes.put_slice(&message.metadata);
            self.bytes.put_slice(&message.payload);
        }
        has_capacity
    }

    pub(super) fn has_messages(&self) -> bool {
        self.bytes.len() > size_of::<u32>()
    }
}
