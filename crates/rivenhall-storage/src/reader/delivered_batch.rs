//! A batch as a subscription returns it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rivenhall_protocol::{
    Batch, Committee, Delivery, Digest, Header, LogIndex, Message, MessageId, RawMessage, Sequence,
    VerifiedBatch,
};

use super::legacy::bounded_order::contains_index;

#[derive(Clone, Debug)]
pub struct DeliveredBatch {
    /// Where the log, or a chunk of the archive, has `delivery`. If a subscription with an end
    /// shows the batch ahead of the local order, it is the index of the next delivery in that order.
    pub index: LogIndex,
    pub delivery: Arc<Delivery>,
    pub batch: StoredBatch,
    /// The indexes of the messages to show, ascending. The others are duplicates, or are covered
    /// by the starting cursor. It may be empty; the cursor advances nevertheless.
    pub visible: Vec<Range<usize>>,
    /// That of the batch's last message, unless the subscription ends inside the batch.
    pub last_sequence: Sequence,
}

impl DeliveredBatch {
    pub fn is_visible(&self, message_index: usize) -> bool {
        contains_index(&self.visible, message_index)
    }

    /// Hides the messages outside `indexes`.
    pub fn restrict_to(mut self, indexes: &Range<usize>) -> Self {
        self.visible.retain_mut(|range| {
            *range = range.start.max(indexes.start)..range.end.min(indexes.end);
            range.start < range.end
        });
        self
    }

    /// Each with its index in the batch.
    pub fn visible_messages(&self) -> impl Iterator<Item = (usize, RawMessage<'_>)> {
        let end_index = self.visible.last().map_or(0, |range| range.end);
        let messages = self.batch.raw_messages().take(end_index).enumerate();
        messages.filter(|&(index, _)| self.is_visible(index))
    }

    /// The last message that the cursor passes, visible or not.
    pub fn last_id(&self) -> MessageId {
        MessageId { sender: self.batch.header().sender, sequence: self.last_sequence }
    }
}

/// A batch that the node verified before it stored it.
#[derive(Clone, Debug)]
pub enum StoredBatch {
    /// From the cache, or from the archive and verified again.
    Cached(Arc<VerifiedBatch>),
    /// Read back under its record's checksums, and not hashed again.
    Replayed(Arc<Batch>),
}

impl StoredBatch {
    pub fn header(&self) -> &Header {
        &self.as_batch().header
    }

    pub fn body(&self) -> &Bytes {
        &self.as_batch().body
    }

    pub fn messages(&self) -> impl Iterator<Item = Message<'_>> {
        self.as_batch().messages()
    }

    pub fn raw_messages(&self) -> impl Iterator<Item = RawMessage<'_>> {
        self.as_batch().raw_messages()
    }

    /// `message` is the one at `index`. It is hashed only in a replayed batch.
    pub fn get_fingerprint(
        &self,
        index: usize,
        message: &RawMessage,
        committee: &Committee,
    ) -> Digest {
        match self {
            Self::Cached(batch) => batch.fingerprints()[index],
            Self::Replayed(batch) => {
                let message = message.decode().expect("the batch was verified");
                message.compute_fingerprint(committee.firm_name(batch.header.sender))
            }
        }
    }

    fn as_batch(&self) -> &Batch {
        match self {
            Self::Cached(batch) => batch.as_batch(),
            Self::Replayed(batch) => batch,
        }
    }
}
