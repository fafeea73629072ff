//! Builds one `SubscribeResponse`. It first selects the messages that fit, and then copies them from
//! their batches into a buffer of the exact size. Field numbers are those of `subscribe.proto`.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use prost::Message as _;
use rivenhall_api::proto::SubscribeResponse;
use rivenhall_protocol::{
    Committee, Digest, MessageId, NodeId, RawMessage, RawRequirement, Sequence, SubjectPattern,
};
use rivenhall_storage::DeliveredBatch;

use super::protobuf::{ByteCount, Encode, Output};
use super::responses::create_frame;

/// Covers a batch's own fields except the firm's name, and those of the whole response.
const ENVELOPE_BYTES: usize = 48;

/// The sum of the subjects' sizes for each pattern that one response may try: a few milliseconds.
const MAX_COMPARED_BYTES: usize = 4 << 20;

/// What a subscriber has asked to see.
pub(super) struct View {
    pub(super) committee: Arc<Committee>,
    pub(super) patterns: Vec<SubjectPattern>,
    pub(super) has_fingerprints: bool,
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

pub(super) struct ResponseBuilder<'a> {
    view: &'a View,
    batches: Vec<SelectedBatch<'a>>,
    has_message: bool,
    /// Only the first message of a response may exceed it.
    free_bytes: usize,
    /// The batches' bodies are limited too, because a filter may hide everything.
    free_body_bytes: usize,
    compared_bytes: usize,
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
        }
    }

    /// A [`BatchVisitor`](rivenhall_storage::BatchVisitor) that takes as much of `delivered` as fits.
    pub(super) fn append_batch(&mut self, delivered: DeliveredBatch) -> ControlFlow<Sequence> {
        let (view, header) = (self.view, delivered.batch.header());
        self.reserve_envelope(header.sender);
        let mut visible: Vec<Range<usize>> = Vec::new();
        let mut last_sequence = delivered.last_sequence;
        let (mut size, mut message_bytes) = (ByteCount(0), 0);
        // Only its size matters here.
        let fingerprint = view.has_fingerprints.then_some(Digest([0; _]));
        for (index, message) in delivered.visible_messages() {
            let sequence = header.first_sequence.0 + index as u64;
            if self.compared_bytes >= MAX_COMPARED_BYTES {
                last_sequence = Sequence(sequence - 1);
                break;
            }
            self.compared_bytes += view.patterns.len() * message.subject.len();
            if !view.matches(&message) {
                continue;
            }
            size.put_message(3, &ShownMessage { sequence, message, fingerprint });
            if size.0 > self.free_bytes && self.has_message {
                last_sequence = Sequence(sequence - 1);
                break;
            }
            (message_bytes, self.has_message) = (size.0, true);
            match visible.last_mut() {
                Some(range) if range.end == index => range.end += 1,
                _ => visible.push(index..index + 1),
            }
        }
        self.free_bytes = self.free_bytes.saturating_sub(size.0);
        self.free_body_bytes = self.free_body_bytes.saturating_sub(delivered.batch.body().len());
        if last_sequence >= header.first_sequence {
            let last_id = MessageId { sender: header.sender, sequence: last_sequence };
            let delivered = Some(DeliveredBatch { visible, ..delivered });
            self.batches.push(SelectedBatch { view, delivered, last_id, message_bytes });
        }
        if self.is_full() { ControlFlow::Break(last_sequence) } else { ControlFlow::Continue(()) }
    }

    /// Appends a batch without messages, which advances the subscriber's cursor to `last_id`.
    pub(super) fn append_progress(&mut self, last_id: MessageId) {
        self.reserve_envelope(last_id.sender);
        self.batches.push(SelectedBatch {
            view: self.view,
            delivered: None,
            last_id,
            message_bytes: 0,
        });
    }

    fn reserve_envelope(&mut self, sender: NodeId) {
        let size_bytes = ENVELOPE_BYTES + self.view.committee.firm_name(sender).len();
        self.free_bytes = self.free_bytes.saturating_sub(size_bytes);
    }

    pub(super) fn is_full(&self) -> bool {
        self.free_bytes == 0
            || self.free_body_bytes == 0
            || self.compared_bytes >= MAX_COMPARED_BYTES
    }

    pub(super) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Encodes `response` with the appended batches.
    pub(super) fn encode_frame(self, response: &SubscribeResponse) -> Vec<u8> {
        let mut size = ByteCount(response.encoded_len());
        self.batches.iter().for_each(|batch| size.put_message(1, batch));
        let mut frame = create_frame(size.0);
        self.batches.iter().for_each(|batch| frame.put_message(1, batch));
        response.encode(&mut frame).expect("a Vec accepts any write");
        frame
    }
}

struct SelectedBatch<'a> {
    view: &'a View,
    /// Only the selected messages are visible.
    delivered: Option<DeliveredBatch>,
    last_id: MessageId,
    /// The encoded size of those messages.
    message_bytes: usize,
}

impl SelectedBatch<'_> {
    fn encode_envelope(&self, output: &mut impl Output) {
        let MessageId { sender, sequence } = self.last_id;
        output.put_integer(1, sender.0.into());
        output.put_bytes(2, self.view.committee.firm_name(sender));
        output.put_integer(4, sequence.0);
    }
}

impl Encode for SelectedBatch<'_> {
    fn encode_fields(&self, output: &mut impl Output) {
        self.encode_envelope(output);
        let Some(delivered) = &self.delivered else { return };
        let (view, batch) = (self.view, &delivered.batch);
        for (index, message) in delivered.visible_messages() {
            let sequence = batch.header().first_sequence.0 + index as u64;
            let fingerprint = view
                .has_fingerprints
                .then(|| batch.get_fingerprint(index, &message, &view.committee));
            output.put_message(3, &ShownMessage { sequence, message, fingerprint });
        }
    }

    fn compute_size_bytes(&self) -> usize {
        let mut size = ByteCount(self.message_bytes);
        self.encode_envelope(&mut size);
        size.0
    }
}

struct ShownMessage<'a> {
    sequence: u64,
    message: RawMessage<'a>,
    fingerprint: Option<Digest>,
}

impl Encode for ShownMessage<'_> {
    fn encode_fields(&self, output: &mut impl Output) {
        let Self { sequence, message, fingerprint } = self;
        output.put_integer(1, *sequence);
        output.put_bytes(2, message.producer);
        output.put_integer(3, message.producer_sequence);
        if let Some(fingerprint) = fingerprint {
            output.put_bytes(4, fingerprint.0);
        }
        output.put_bytes(5, message.subject);
        message.requirements().for_each(|requirement| output.put_message(6, &requirement));
        output.put_bytes(7, message.payload);
    }
}

impl Encode for RawRequirement<'_> {
    fn encode_fields(&self, output: &mut impl Output) {
        output.put_bytes(1, self.firm);
        output.put_bytes(2, self.producer);
        output.put_integer(3, self.producer_sequence);
    }
}
