//! Selects the messages of one `SubscribeResponse`: those that the subscriber may see and that fit.
//! `batch_encoding` then encodes them in the form that it has asked for.

use std::ops::ControlFlow;

use prost::Message as _;
use rivenhall_api::proto::SubscribeResponse;
use rivenhall_protocol::{
    MessageId, NodeId, RawMessage, Sequence, SharedCommittee, SubjectPattern,
};
use rivenhall_storage::DeliveredBatch;

use super::batch_encoding::{Format, SelectedBatch, SelectedMessages, get_offset};
use super::frame::Frame;
use super::protobuf::{ByteCount, Output};

/// Covers a batch's own fields except the firm's name, and those of the whole response.
const ENVELOPE_BYTES: usize = 56;

/// The sum of the subjects' sizes for each pattern that one response may try: a few milliseconds.
const MAX_COMPARED_BYTES: usize = 4 << 20;

/// What a subscriber has asked to see.
pub(super) struct View {
    pub(super) committee: SharedCommittee,
    pub(super) patterns: Vec<SubjectPattern>,
    pub(super) format: Format,
}

impl View {
    fn matches(&self, message: &RawMessage) -> bool {
        if self.patterns.is_empty() {
            return true;
        }
        let subject = decode_subject(message);
        self.patterns.iter().any(|pattern| pattern.matches(subject))
    }
}

pub(super) fn decode_subject<'a>(message: &RawMessage<'a>) -> &'a str {
    str::from_utf8(message.subject).expect("the batch was verified")
}

#[derive(Clone, Copy)]
pub(super) struct MessagePosition {
    pub(super) index: usize,
    /// In the batch's body.
    pub(super) offset: usize,
}

pub(super) struct ResponseBuilder<'a> {
    view: &'a View,
    batches: Vec<SelectedBatch<'a>>,
    has_message: bool,
    /// Only the first message of a response may exceed it.
    free_bytes: usize,
    /// The batches' bodies are limited too, because a filter may hide everything.
    free_body_bytes: usize,
    compared_bytes: usize,
    /// Whether a part of the last batch is left for the next response.
    is_truncated: bool,
}

impl<'a> ResponseBuilder<'a> {
    pub(super) fn new(view: &'a View, max_bytes: usize, max_body_bytes: usize) -> Self {
        Self {
            view,
            batches: Vec::new(),
            has_message: false,
            free_bytes: max_bytes,
            free_body_bytes: max_body_bytes,
            compared_bytes: 0,
            is_truncated: false,
        }
    }

    /// A [`BatchVisitor`](rivenhall_storage::BatchVisitor) that takes as much of `delivered` as fits.
    pub(super) fn append_batch(&mut self, delivered: DeliveredBatch) -> ControlFlow<Sequence> {
        self.append_batch_from(delivered, None)
    }

    /// The messages before `start` are not even parsed.
    pub(super) fn append_batch_from(
        &mut self,
        delivered: DeliveredBatch,
        start: Option<MessagePosition>,
    ) -> ControlFlow<Sequence> {
        let header = delivered.batch.header();
        self.reserve_envelope(header.sender);
        let mut selected = SelectedMessages::new(delivered.batch.clone(), self.view.format);
        let mut last_sequence = delivered.last_sequence;
        let is_all_visible = self.view.patterns.is_empty()
            && delivered.visible.first() == Some(&(0..header.message_count as usize));
        if is_all_visible && selected.try_push_all(self.free_bytes) {
            self.has_message = true;
        } else if let Some(index) = self.select_messages(&delivered, start, &mut selected) {
            last_sequence = Sequence(header.first_sequence.0 + index as u64 - 1);
            self.is_truncated = true;
        }
        self.free_bytes = self.free_bytes.saturating_sub(selected.max_size_bytes());
        self.free_body_bytes = self.free_body_bytes.saturating_sub(delivered.batch.body().len());
        if last_sequence >= header.first_sequence {
            let last_id = MessageId { sender: header.sender, sequence: last_sequence };
            let committee = &self.view.committee;
            self.batches.push(SelectedBatch { committee, last_id, messages: Some(selected) });
        }
        if self.is_full() { ControlFlow::Break(last_sequence) } else { ControlFlow::Continue(()) }
    }

    /// Returns the index of the first message that is left for the next response.
    fn select_messages(
        &mut self,
        delivered: &DeliveredBatch,
        start: Option<MessagePosition>,
        selected: &mut SelectedMessages,
    ) -> Option<usize> {
        let start = start.or_else(|| {
            let first = delivered.batch.raw_messages().next()?;
            Some(MessagePosition { index: 0, offset: get_offset(&delivered.batch, &first) })
        })?;
        let mut input = &delivered.batch.body()[start.offset..];
        let messages = (start.index..delivered.visible.last()?.end)
            .zip(std::iter::from_fn(|| RawMessage::split_off(&mut input)));
        for (index, message) in messages.filter(|&(index, _)| delivered.is_visible(index)) {
            if self.compared_bytes >= MAX_COMPARED_BYTES {
                return Some(index);
            }
            self.compared_bytes += self.view.patterns.len() * message.subject.len();
            if self.view.matches(&message) {
                let max_bytes = if self.has_message { self.free_bytes } else { usize::MAX };
                if !selected.try_push(index, message, max_bytes) {
                    return Some(index);
                }
                self.has_message = true;
            }
        }
        None
    }

    /// Appends a batch without messages, which advances the subscriber's cursor to `last_id`.
    pub(super) fn append_progress(&mut self, last_id: MessageId) {
        self.reserve_envelope(last_id.sender);
        self.batches.push(SelectedBatch {
            committee: &self.view.committee,
            last_id,
            messages: None,
        });
    }

    fn reserve_envelope(&mut self, sender: NodeId) {
        let size_bytes = ENVELOPE_BYTES + self.view.committee.firm_name(sender).len();
        self.free_bytes = self.free_bytes.saturating_sub(size_bytes);
    }

    pub(super) fn is_full(&self) -> bool {
        self.is_truncated
            || self.free_bytes == 0
            || self.free_body_bytes == 0
            || self.compared_bytes >= MAX_COMPARED_BYTES
    }

    pub(super) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Encodes `response` with the appended batches.
    pub(super) fn encode_frame(self, response: &SubscribeResponse) -> Frame {
        let mut size = ByteCount::new(response.encoded_len());
        self.batches.iter().for_each(|batch| size.put_message(1, batch));
        let mut frame = Frame::new(size);
        self.batches.iter().for_each(|batch| frame.put_message(1, batch));
        frame.put_fields(response);
        frame
    }
}
