//! A message as the application hands it to a producer.

use bytes::Bytes;
use rivenhall_api::proto;
use rivenhall_protocol::{Cursor, Headers, Message, MessageId, ProducerName, Requirement};

/// Above both the protobuf framing and the bookkeeping of one message, header or requirement, so that
/// byte limits also hold for empty payloads.
const OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Publication {
    /// Dot-separated tokens, such as `settlement.order`.
    pub subject: String,
    pub payload: Bytes,
    /// They count toward the limit on the payload.
    pub headers: Headers,
    /// Makes the message private: only these firms and the sender's own can read the payload. An empty
    /// list leaves only the sender's.
    pub readers: Option<Vec<String>>,
    /// Messages that every node delivers first, even if the publishing node lies (D5).
    pub requires: Vec<Requirement>,
    /// Messages that the publishing node must have delivered first. Not part of the content, so a
    /// retry may change it.
    pub after: Vec<MessageId>,
}

impl Publication {
    pub fn new(subject: impl Into<String>, payload: impl Into<Bytes>) -> Self {
        let (subject, payload) = (subject.into(), payload.into());
        Self {
            subject,
            payload,
            headers: Headers::default(),
            readers: None,
            requires: Vec::new(),
            after: Vec::new(),
        }
    }

    #[must_use]
    pub fn with_headers(self, headers: Headers) -> Self {
        Self { headers, ..self }
    }

    #[must_use]
    pub fn with_readers(self, firms: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { readers: Some(firms.into_iter().map(Into::into).collect()), ..self }
    }

    #[must_use]
    pub fn with_requirement(mut self, requirement: Requirement) -> Self {
        self.requires.push(requirement);
        self
    }

    #[must_use]
    pub fn with_after(mut self, id: MessageId) -> Self {
        self.after.push(id);
        self
    }

    /// Orders the message after everything that `cursor` covers.
    #[must_use]
    pub fn with_after_cursor(mut self, cursor: &Cursor) -> Self {
        self.after.extend(cursor.entries());
        self
    }

    /// An upper bound on the encoded size, without `after`.
    pub(crate) fn estimate_size_bytes(&self) -> usize {
        let requirement_sizes = (self.requires.iter())
            .map(|entry| OVERHEAD_BYTES + entry.firm.len() + entry.producer.as_str().len());
        let header_bytes =
            self.headers.size_bytes() + self.headers.iter_all().count() * OVERHEAD_BYTES;
        // The fixed fields, the sender's own entry and the mark are in the constant.
        let count_envelope_bytes = |firms: &Vec<String>| {
            3 * OVERHEAD_BYTES + firms.iter().map(|it| OVERHEAD_BYTES + it.len()).sum::<usize>()
        };
        OVERHEAD_BYTES
            + self.readers.as_ref().map_or(0, count_envelope_bytes)
            + self.subject.len()
            + self.payload.len()
            + header_bytes
            + requirement_sizes.sum::<usize>()
    }

    pub(crate) fn to_message<'a>(
        &'a self,
        producer: &'a ProducerName,
        producer_sequence: u64,
    ) -> Message<'a> {
        Message {
            producer: producer.as_str(),
            producer_sequence,
            subject: &self.subject,
            requires: self.requires.as_slice().into(),
            headers: self.headers.as_borrowed(),
            payload: &self.payload,
        }
    }

    pub(crate) fn to_proto(&self) -> proto::Publication {
        proto::Publication {
            subject: self.subject.clone(),
            requires: self.requires.iter().map(Into::into).collect(),
            payload: self.payload.clone(),
            headers: self
                .headers
                .iter_all()
                .map(|(key, value)| (key.into(), value.into()))
                .collect(),
        }
    }
}
