//! A message as a subscriber returns it, and its decoding from a response.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use bytestring::ByteString;
use rivenhall_api::{decode_digest, proto};
use rivenhall_protocol::{
    Digest, HeaderFields, Headers, InvalidInput, Message, MessageId, NodeId, RawMessage,
    Requirement, Sequence,
};

use crate::Access;
use crate::privacy::PrivateContent;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeliveredMessage {
    id: MessageId,
    firm: ByteString,
    producer: ByteString,
    producer_sequence: u64,
    fingerprint: Option<Digest>,
    subject: ByteString,
    requires: Vec<Requirement>,
    headers: Headers,
    payload: Bytes,
    timestamp_unix_ms: u64,
    /// Set by `Client::decrypt_messages`.
    pub(crate) private: Option<Box<PrivateContent>>,
}

impl DeliveredMessage {
    fn decode(
        message: proto::DeliveredMessage,
        sender: NodeId,
        firm: ByteString,
        timestamp_unix_ms: u64,
    ) -> Result<Self, InvalidInput> {
        let requires = message.requires.into_iter().map(Requirement::try_from);
        let fingerprint =
            (!message.fingerprint.is_empty()).then(|| decode_digest(&message.fingerprint));
        Ok(Self {
            id: MessageId { sender, sequence: Sequence(message.sequence) },
            firm,
            producer: decode_text("producer", message.producer)?,
            producer_sequence: message.producer_sequence,
            fingerprint: fingerprint.transpose()?,
            subject: decode_text("subject", message.subject)?,
            requires: requires.collect::<Result<_, _>>()?,
            headers: Headers::from_all_pairs(message.headers)?,
            payload: message.payload,
            private: None,
            timestamp_unix_ms,
        })
    }

    /// The ID of this copy. Another subscriber may get a retried message under another ID, so
    /// identify instructions by [`Self::fingerprint`].
    pub fn id(&self) -> MessageId {
        self.id
    }

    /// The firm that published the message.
    pub fn firm(&self) -> &str {
        &self.firm
    }

    pub fn producer(&self) -> &str {
        &self.producer
    }

    pub fn producer_sequence(&self) -> u64 {
        self.producer_sequence
    }

    /// The hash of everything except the ID. It is the same for every subscriber. Each call
    /// hashes the payload, unless the subscription has `request_fingerprints`.
    pub fn fingerprint(&self) -> Digest {
        let message = Message {
            producer: &self.producer,
            producer_sequence: self.producer_sequence,
            subject: &self.subject,
            requires: self.requires.as_slice().into(),
            headers: self.headers.as_borrowed(),
            payload: &self.payload,
        };
        self.fingerprint.unwrap_or_else(|| message.compute_fingerprint(&self.firm))
    }

    pub fn subject(&self) -> &str {
        &self.subject
    }

    pub fn requires(&self) -> &[Requirement] {
        &self.requires
    }

    pub fn headers(&self) -> &Headers {
        &self.headers
    }

    /// When the sending node claims to have signed the message. It never decreases for one sender, and
    /// nobody can verify it. `None` for a message that was sent before version 0.2.0.
    pub fn timestamp(&self) -> Option<SystemTime> {
        let unix_ms = self.timestamp_unix_ms.min(HeaderFields::MAX_TIMESTAMP_UNIX_MS);
        (unix_ms > 0).then(|| UNIX_EPOCH + Duration::from_millis(unix_ms))
    }

    /// The plaintext, if [`Self::access`] is readable. Otherwise it is empty, or the envelope for a
    /// profile without `encryption_keys`. A public payload shares the buffer of the whole response, so
    /// copy one that you keep for long.
    pub fn payload(&self) -> &Bytes {
        self.private.as_ref().map_or(&self.payload, |content| &content.payload)
    }

    pub fn access(&self) -> &Access {
        self.private.as_ref().map_or(&Access::Public, |content| &content.access)
    }

    /// The sorted firms that can read a private message, with its sender. `None` if it is public.
    pub fn readers(&self) -> Option<&[String]> {
        self.private.as_ref().map(|content| &*content.readers)
    }

    /// What the fingerprint and the certificate cover: for a private message, its envelope.
    pub fn certified_payload(&self) -> &Bytes {
        &self.payload
    }
}

/// The number of messages that [`decode_batch`] appends if it succeeds.
pub(super) fn count_messages(batch: &proto::DeliveredBatch) -> usize {
    // An invalid `message_count` must not decide the size of an allocation.
    let counts = batch.runs.iter().map(|run| run.encoding.len().min(run.message_count as usize));
    batch.messages.len() + counts.sum::<usize>()
}

/// Appends the batch's messages to `output`. A node without `stored_encoding` ignores that flag.
pub(crate) fn decode_batch(
    batch: proto::DeliveredBatch,
    sender: NodeId,
    output: &mut Vec<DeliveredMessage>,
) -> Result<(), InvalidInput> {
    let (firm, timestamp_unix_ms) = (decode_text("firm", batch.firm)?, batch.timestamp_unix_ms);
    for message in batch.messages {
        output.push(DeliveredMessage::decode(message, sender, firm.clone(), timestamp_unix_ms)?);
    }
    batch
        .runs
        .into_iter()
        .try_for_each(|run| decode_run(run, sender, &firm, timestamp_unix_ms, output))
}

fn decode_run(
    run: proto::MessageRun,
    sender: NodeId,
    firm: &ByteString,
    timestamp_unix_ms: u64,
    output: &mut Vec<DeliveredMessage>,
) -> Result<(), InvalidInput> {
    let proto::MessageRun { first_sequence, message_count, encoding, fingerprints } = run;
    let create_error = |rule| InvalidInput::new("message_count", message_count, rule);
    if ![0, message_count as usize * size_of::<Digest>()].contains(&fingerprints.len()) {
        return Err(create_error("the run has another number of fingerprints"));
    }
    let (mut input, mut fingerprints) = (&encoding[..], fingerprints.as_chunks().0.iter());
    for offset in 0..message_count {
        let message = RawMessage::split_off(&mut input)
            .ok_or_else(|| create_error("the run's encoding has fewer messages"))?;
        let requires = message.requirements().map(|requirement| {
            let invalid = || create_error("a requirement of the run has an invalid name");
            requirement.decode().ok_or_else(invalid)
        });
        output.push(DeliveredMessage {
            id: MessageId {
                sender,
                sequence: Sequence(first_sequence.wrapping_add(offset.into())),
            },
            firm: firm.clone(),
            producer: decode_text("producer", encoding.slice_ref(message.producer))?,
            producer_sequence: message.producer_sequence,
            fingerprint: fingerprints.next().copied().map(Digest),
            subject: decode_text("subject", encoding.slice_ref(message.subject))?,
            requires: requires.collect::<Result<_, _>>()?,
            headers: message.headers.to_shared(&encoding),
            payload: encoding.slice_ref(message.payload),
            private: None,
            timestamp_unix_ms,
        });
    }
    if input.is_empty() {
        Ok(())
    } else {
        Err(create_error("the run's encoding has more messages"))
    }
}

fn decode_text(parameter: &'static str, text: Bytes) -> Result<ByteString, InvalidInput> {
    text.try_into().map_err(|error| InvalidInput::new(parameter, error, "expected UTF-8"))
}
