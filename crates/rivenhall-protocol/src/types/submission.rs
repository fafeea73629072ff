//! A producer's messages on their way into a batch: validated, encoded and hashed outside the
//! state machine.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::crypto::Digest;
use crate::membership::committee::Committee;
use crate::types::cursor::Cursor;
use crate::types::error::InvalidInput;
use crate::types::ids::NodeId;
use crate::types::message::{FingerprintBatch, Message};
use crate::types::message_headers::Headers;
use crate::types::names::{ProducerName, Requirement};
use crate::types::output::ClientId;

pub struct SubmissionBuilder<'a> {
    committee: &'a Committee,
    firm: &'a str,
    encoding: Vec<u8>,
    submission: Submission,
}

impl<'a> SubmissionBuilder<'a> {
    /// Starts messages that `node` sends once it has delivered `after`. They are refused if they
    /// wait for a dependency for longer than `dependency_timeout`.
    pub fn new(
        committee: &'a Committee,
        node: NodeId,
        producer: ProducerName,
        first_number: u64,
        after: Cursor,
        dependency_timeout: Duration,
    ) -> Result<Self, InvalidInput> {
        after.validate(committee)?;
        let home_node = producer.to_key().get_home_node();
        if home_node.is_some_and(|it| !committee.get_firm_of(node).contains(&it)) {
            let rule = "the node that it names is not in this firm";
            return Err(InvalidInput::new("producer name", producer, rule)
                .with_unknown_member(home_node.is_some_and(|it| !committee.contains(it))));
        }
        let submission = Submission {
            client: ClientId::default(),
            producer,
            first_number,
            after,
            dependency_timeout,
            encoding: Bytes::new(),
            requirement_count: 0,
            _guard: None,
            messages: VecDeque::new(),
        };
        Ok(Self { committee, firm: committee.firm_name(node), encoding: Vec::new(), submission })
    }

    /// Avoids reallocation for `message_count` messages with `payload_bytes` in all.
    pub fn reserve(&mut self, message_count: usize, payload_bytes: usize) {
        const TYPICAL_METADATA_BYTES: usize = 128;
        self.encoding.reserve(payload_bytes + message_count * TYPICAL_METADATA_BYTES);
        self.submission.messages.reserve(message_count);
    }

    /// Adds the message with the next number. An invalid message leaves the builder unchanged.
    pub fn push(
        &mut self,
        subject: &str,
        requires: Vec<Requirement>,
        payload: &[u8],
    ) -> Result<(), InvalidInput> {
        self.push_with_headers(subject, requires, Headers::default(), payload)
    }

    /// Like [`Self::push`].
    pub fn push_with_headers(
        &mut self,
        subject: &str,
        requires: Vec<Requirement>,
        headers: Headers<&[u8]>,
        payload: &[u8],
    ) -> Result<(), InvalidInput> {
        let message = Message {
            producer: self.submission.producer.as_str(),
            producer_sequence: self.submission.first_number
                + self.submission.message_count() as u64,
            subject,
            requires: requires.into(),
            headers,
            payload,
        };
        message.validate_publish(self.committee)?;
        self.submission.requirement_count += message.requires.len();
        let offset = self.encoding.len();
        message.encode(&mut self.encoding);
        self.submission.messages.push_back(SubmittedMessage {
            size_bytes: self.encoding.len() - offset,
            payload_bytes: payload.len() as u32,
            limited_bytes: message.count_limited_bytes() as u32,
            fingerprint: Digest::default(),
            requires: message.requires.into_owned(),
        });
        Ok(())
    }

    /// `None` if no message was added.
    pub fn finish(mut self) -> Option<Submission> {
        let (messages, mut offset) = (&mut self.submission.messages, 0);
        let mut batch = FingerprintBatch::with_capacity(messages.len());
        for message in &*messages {
            batch.push(
                &self.encoding[offset..][..message.size_bytes],
                message.payload_bytes as usize,
            );
            offset += message.size_bytes;
        }
        for (fingerprint, message) in batch.compute_fingerprints(self.firm).zip(messages) {
            message.fingerprint = fingerprint;
        }
        // `size_bytes` counts no space that was reserved for invalid messages.
        if self.encoding.capacity() > 2 * self.encoding.len() {
            self.encoding = self.encoding.clone();
        }
        self.submission.messages.shrink_to_fit();
        let submission = Submission { encoding: self.encoding.into(), ..self.submission };
        (submission.message_count() > 0).then_some(submission)
    }
}

/// Consecutive messages of one producer.
#[derive(Clone, Debug)]
pub struct Submission {
    pub(crate) client: ClientId,
    pub(crate) producer: ProducerName,
    pub(crate) first_number: u64,
    pub(crate) after: Cursor,
    pub(crate) dependency_timeout: Duration,
    pub(crate) messages: VecDeque<SubmittedMessage>,
    encoding: Bytes,
    requirement_count: usize,
    _guard: Option<Arc<dyn Any + Send + Sync>>,
}

#[derive(Clone, Debug)]
pub(crate) struct SubmittedMessage {
    pub(crate) size_bytes: usize,
    pub(crate) requires: Vec<Requirement>,
    payload_bytes: u32,
    /// The size that `max_payload_bytes` limits.
    pub(crate) limited_bytes: u32,
    /// Set by [`SubmissionBuilder::finish`].
    fingerprint: Digest,
}

impl Submission {
    /// A session belongs to the client of its first submission.
    pub fn with_client(self, client: ClientId) -> Self {
        Self { client, ..self }
    }

    /// `guard` is dropped once no message of this submission waits for a batch.
    pub fn with_guard(self, guard: impl Any + Send + Sync) -> Self {
        Self { _guard: Some(Arc::new(guard)), ..self }
    }

    pub fn message_count(&self) -> usize {
        self.messages.len()
    }

    /// Roughly the memory that the remaining messages hold.
    pub fn size_bytes(&self) -> usize {
        /// The struct and the allocations of its two names.
        const REQUIREMENT_BYTES: usize = 128;
        self.encoding.len()
            + self.message_count() * size_of::<SubmittedMessage>()
            + self.requirement_count * REQUIREMENT_BYTES
    }

    /// Removes the first `count` messages, and returns their encoding and fingerprints.
    pub(crate) fn take_prefix(&mut self, count: usize) -> (Bytes, Vec<Digest>) {
        let size_bytes = self.messages.range(..count).map(|message| message.size_bytes).sum();
        self.requirement_count -=
            self.messages.range(..count).map(|message| message.requires.len()).sum::<usize>();
        let fingerprints = self.messages.drain(..count).map(|message| message.fingerprint);
        self.first_number += count as u64;
        (self.encoding.split_to(size_bytes), fingerprints.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Member, SigningKey};

    #[test]
    fn submission_keeps_no_space_that_was_reserved_for_refused_messages() {
        let keys = [1, 2, 3, 4].map(|seed| SigningKey::from_seed([seed; 32]).public_key());
        let members = keys.map(|public_key| Member { firm: "firm".into(), public_key });
        let committee = Committee::new(members.into(), Default::default()).unwrap();
        let (producer, after) = ("orders".parse().unwrap(), Cursor::default());
        let mut builder =
            SubmissionBuilder::new(&committee, NodeId(0), producer, 1, after, Duration::ZERO)
                .unwrap();
        builder.reserve(60_000, 4 << 20);
        builder.push("orders", Vec::new(), b"").unwrap();
        let Submission { encoding, messages, .. } = builder.finish().unwrap();
        assert!(encoding.try_into_mut().unwrap().capacity() < 1000);
        assert!(messages.capacity() < 10);
    }
}
