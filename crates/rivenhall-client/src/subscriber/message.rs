//! A message as a subscriber returns it.

use bytes::Bytes;
use bytestring::ByteString;
use rivenhall_api::{decode_digest, proto};
use rivenhall_protocol::{Digest, InvalidInput, Message, MessageId, NodeId, Requirement, Sequence};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeliveredMessage {
    id: MessageId,
    firm: ByteString,
    producer: ByteString,
    producer_sequence: u64,
    fingerprint: Option<Digest>,
    subject: ByteString,
    requires: Vec<Requirement>,
    payload: Bytes,
}

impl DeliveredMessage {
    pub(super) fn decode(
        message: proto::DeliveredMessage,
        sender: NodeId,
        firm: ByteString,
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
            payload: message.payload,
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

    /// Shares the buffer of the whole response. Copy a payload that you keep for long.
    pub fn payload(&self) -> &Bytes {
        &self.payload
    }
}

pub(super) fn decode_text(
    parameter: &'static str,
    text: Bytes,
) -> Result<ByteString, InvalidInput> {
    text.try_into().map_err(|error| InvalidInput::new(parameter, error, "expected UTF-8"))
}
