//! The two encodings of a `DeliveredBatch`. Field numbers are those of `subscribe.proto`.
//!
//! Both contain only the selected messages. In particular they omit the body's salt, with which a
//! client could confirm a guess of a message that it may not read.

use std::ops::Range;

use rivenhall_protocol::{Committee, Digest, MessageId, RawMessage, RawRequirement};
use rivenhall_storage::StoredBatch;

use super::protobuf::{ByteCount, Encode, Output};

/// Covers the tags, lengths and integers of a `MessageRun`.
const RUN_ENVELOPE_BYTES: usize = 40;

/// HTTP/2 writes 16 slices per system call, so a shorter run is cheaper to copy.
const MIN_SHARED_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Default)]
pub(super) struct Format {
    /// Whether a batch has `runs` instead of `messages`.
    pub(super) is_stored: bool,
    pub(super) has_fingerprints: bool,
}

impl Format {
    fn count_fingerprint_bytes(self, message_count: usize) -> usize {
        if self.has_fingerprints { message_count * size_of::<Digest>() } else { 0 }
    }
}

/// Some messages of one batch.
pub(super) struct SelectedMessages {
    batch: StoredBatch,
    format: Format,
    runs: Vec<Run>,
    /// Exact unless `format.is_stored`.
    max_size_bytes: usize,
}

/// Consecutive messages.
struct Run {
    indexes: Range<usize>,
    /// In the batch's body.
    offsets: Range<usize>,
}

impl SelectedMessages {
    pub(super) fn new(batch: StoredBatch, format: Format) -> Self {
        Self { batch, format, runs: Vec::new(), max_size_bytes: 0 }
    }

    pub(super) fn max_size_bytes(&self) -> usize {
        self.max_size_bytes
    }

    /// Selects the batch's message at `index`, unless the encoding would then exceed `max_bytes`.
    pub(super) fn try_push(&mut self, index: usize, message: RawMessage, max_bytes: usize) -> bool {
        let starts_run = self.runs.last().is_none_or(|run| run.indexes.end != index);
        let mut size = ByteCount::new(self.max_size_bytes);
        if self.format.is_stored {
            size.total_bytes += usize::from(starts_run) * RUN_ENVELOPE_BYTES
                + message.encoding.len()
                + self.format.count_fingerprint_bytes(1);
        } else {
            // Only its size matters here.
            let fingerprint = self.format.has_fingerprints.then_some(Digest([0; _]));
            let sequence = self.get_sequence(index);
            size.put_message(3, &DecodedMessage { sequence, message, fingerprint });
        }
        if size.total_bytes > max_bytes {
            return false;
        }
        self.max_size_bytes = size.total_bytes;
        let offset = get_offset(&self.batch, &message);
        if starts_run {
            self.runs.push(Run { indexes: index..index, offsets: offset..offset });
        }
        let run = self.runs.last_mut().expect("a run has been started");
        (run.indexes.end, run.offsets.end) = (index + 1, offset + message.encoding.len());
        true
    }

    /// Selects the whole batch, if that needs no pass over its messages and fits in `max_bytes`.
    pub(super) fn try_push_all(&mut self, max_bytes: usize) -> bool {
        let Some(first) = self.batch.raw_messages().next() else { return false };
        let indexes = 0..self.batch.header().message_count as usize;
        // B3: no byte follows the last message.
        let offsets = get_offset(&self.batch, &first)..self.batch.body().len();
        let size_bytes =
            RUN_ENVELOPE_BYTES + offsets.len() + self.format.count_fingerprint_bytes(indexes.len());
        let is_selected = self.format.is_stored && size_bytes <= max_bytes;
        if is_selected {
            (self.runs, self.max_size_bytes) = (vec![Run { indexes, offsets }], size_bytes);
        }
        is_selected
    }

    fn get_sequence(&self, index: usize) -> u64 {
        self.batch.header().first_sequence.0 + index as u64
    }

    /// Each with its index in the batch.
    fn iterate_messages(&self, run: &Run) -> impl Iterator<Item = (usize, RawMessage<'_>)> {
        let mut input = &self.batch.body()[run.offsets.clone()];
        run.indexes.clone().zip(std::iter::from_fn(move || RawMessage::split_off(&mut input)))
    }
}

/// Where `message` starts in the body of `batch`.
pub(super) fn get_offset(batch: &StoredBatch, message: &RawMessage) -> usize {
    message.encoding.as_ptr().addr() - batch.body().as_ptr().addr()
}

pub(super) struct SelectedBatch<'a> {
    pub(super) committee: &'a Committee,
    pub(super) last_id: MessageId,
    pub(super) messages: Option<SelectedMessages>,
}

impl SelectedBatch<'_> {
    fn encode_envelope(&self, output: &mut impl Output) {
        let MessageId { sender, sequence } = self.last_id;
        output.put_integer(1, sender.0.into());
        output.put_bytes(2, self.committee.firm_name(sender));
        output.put_integer(4, sequence.0);
        if let Some(messages) = self.messages.as_ref().filter(|it| !it.runs.is_empty()) {
            output.put_integer(6, messages.batch.header().timestamp_unix_ms);
        }
    }
}

impl Encode for SelectedBatch<'_> {
    fn encode_fields(&self, output: &mut impl Output) {
        self.encode_envelope(output);
        let (Some(messages), committee) = (&self.messages, self.committee) else { return };
        for run in &messages.runs {
            if messages.format.is_stored {
                output.put_message(5, &StoredRun { committee, messages, run });
                continue;
            }
            for (index, message) in messages.iterate_messages(run) {
                let sequence = messages.get_sequence(index);
                let fingerprint = (messages.format.has_fingerprints)
                    .then(|| messages.batch.get_fingerprint(index, &message, committee));
                output.put_message(3, &DecodedMessage { sequence, message, fingerprint });
            }
        }
    }

    fn compute_size(&self) -> ByteCount {
        let mut size = ByteCount::new(0);
        match self.messages.as_ref().filter(|messages| !messages.format.is_stored) {
            Some(messages) => {
                size.total_bytes = messages.max_size_bytes;
                self.encode_envelope(&mut size);
            }
            None => self.encode_fields(&mut size),
        }
        size
    }
}

struct StoredRun<'a> {
    committee: &'a Committee,
    messages: &'a SelectedMessages,
    run: &'a Run,
}

impl StoredRun<'_> {
    /// Encodes everything except the content of the last field, and returns the size of that.
    fn encode_prefix(&self, output: &mut impl Output) -> usize {
        let (Run { indexes, offsets }, body) = (self.run, self.messages.batch.body());
        output.put_integer(1, self.messages.get_sequence(indexes.start));
        output.put_integer(2, indexes.len() as u64);
        output.put_length(3, offsets.len());
        // A stalled response thereby retains at most twice what its client is charged.
        if offsets.len() >= MIN_SHARED_BYTES.max(body.len() / 2) {
            output.put_shared(body, offsets.clone());
        } else {
            output.put_raw(&body[offsets.clone()]);
        }
        let fingerprint_bytes = self.messages.format.count_fingerprint_bytes(indexes.len());
        if fingerprint_bytes > 0 {
            output.put_length(4, fingerprint_bytes);
        }
        fingerprint_bytes
    }
}

impl Encode for StoredRun<'_> {
    fn encode_fields(&self, output: &mut impl Output) {
        if self.encode_prefix(output) > 0 {
            for (index, message) in self.messages.iterate_messages(self.run) {
                output.put_raw(
                    &self.messages.batch.get_fingerprint(index, &message, self.committee).0,
                );
            }
        }
    }

    fn compute_size(&self) -> ByteCount {
        let mut size = ByteCount::new(0);
        size.total_bytes += self.encode_prefix(&mut size);
        size
    }
}

struct DecodedMessage<'a> {
    sequence: u64,
    message: RawMessage<'a>,
    fingerprint: Option<Digest>,
}

impl Encode for DecodedMessage<'_> {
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
        message.headers.iter_all().for_each(|pair| output.put_message(8, &pair));
    }
}

/// An entry of a `map<string, string>`.
impl Encode for (&str, &str) {
    fn encode_fields(&self, output: &mut impl Output) {
        output.put_bytes(1, self.0);
        output.put_bytes(2, self.1);
    }
}

impl Encode for RawRequirement<'_> {
    fn encode_fields(&self, output: &mut impl Output) {
        output.put_bytes(1, self.firm);
        output.put_bytes(2, self.producer);
        output.put_integer(3, self.producer_sequence);
    }
}
