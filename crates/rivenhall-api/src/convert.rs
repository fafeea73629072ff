//! Conversions between the generated types and the protocol's types.
//!
//! They check only that a value fits its type. The protocol's `validate` methods check it against
//! a committee.

use bytes::Bytes;
use rivenhall_protocol::{
    Cursor, Digest, InvalidInput, MessageId, MessageKey, NodeId, Receipt, Requirement, Sequence,
};

use crate::proto;

pub fn decode_node_id(value: u32) -> Result<NodeId, InvalidInput> {
    let create_error = |_| InvalidInput::new("node ID", value, "no committee has such a node");
    value.try_into().map(NodeId).map_err(create_error)
}

pub fn decode_digest(bytes: &[u8]) -> Result<Digest, InvalidInput> {
    let create_error = |_| InvalidInput::new("digest size", bytes.len(), "expected 32 bytes");
    bytes.try_into().map(Digest).map_err(create_error)
}

pub fn encode_cursor(cursor: &Cursor) -> Vec<proto::MessageId> {
    let mut entries = Vec::with_capacity(cursor.entries().count());
    entries.extend(cursor.entries().map(proto::MessageId::from));
    entries
}

/// Decodes a cursor. An entry with sequence 0 covers nothing. Two entries for one sender are an
/// error, since choosing either could skip or repeat messages.
pub fn decode_cursor(entries: &[proto::MessageId]) -> Result<Cursor, InvalidInput> {
    let mut cursor = Cursor::default();
    for &entry in entries.iter().filter(|entry| entry.sequence > 0) {
        let id = MessageId::try_from(entry)?;
        if cursor.get(id.sender) != Sequence(0) {
            let rule = "its sender has another entry; keep one entry per sender";
            return Err(InvalidInput::new("cursor entry", id, rule));
        }
        cursor.advance(id);
    }
    Ok(cursor)
}

/// The fields `id` and `number` of a look-up's request.
pub fn encode_message_key(
    key: &MessageKey,
) -> (Option<proto::MessageId>, Option<proto::Requirement>) {
    match key {
        MessageKey::Id(id) => (Some((*id).into()), None),
        MessageKey::Number(name) => (None, Some(name.into())),
    }
}

pub fn decode_message_key(
    id: Option<proto::MessageId>,
    number: Option<proto::Requirement>,
) -> Result<MessageKey, InvalidInput> {
    match (id, number) {
        (Some(id), None) => id.try_into().map(MessageKey::Id),
        (None, Some(number)) => number.try_into().map(MessageKey::Number),
        _ => Err(InvalidInput::new("message", "", "either number or id is required")),
    }
}

impl From<MessageId> for proto::MessageId {
    fn from(id: MessageId) -> Self {
        Self { sender: id.sender.0.into(), sequence: id.sequence.0 }
    }
}

impl TryFrom<proto::MessageId> for MessageId {
    type Error = InvalidInput;

    fn try_from(id: proto::MessageId) -> Result<Self, InvalidInput> {
        if id.sequence == 0 {
            let value = format!("{}:0", id.sender);
            return Err(InvalidInput::new("message ID", value, "sequence numbers start at 1"));
        }
        Ok(Self { sender: decode_node_id(id.sender)?, sequence: Sequence(id.sequence) })
    }
}

impl From<&Requirement> for proto::Requirement {
    fn from(requirement: &Requirement) -> Self {
        Self {
            firm: requirement.firm.clone(),
            producer: requirement.producer.as_str().to_owned(),
            producer_sequence: requirement.producer_sequence,
        }
    }
}

impl TryFrom<proto::Requirement> for Requirement {
    type Error = InvalidInput;

    fn try_from(requirement: proto::Requirement) -> Result<Self, InvalidInput> {
        let proto::Requirement { firm, producer, producer_sequence } = requirement;
        Ok(Self { firm, producer: producer.parse()?, producer_sequence })
    }
}

/// The result has no certificate.
impl From<Receipt> for proto::Receipt {
    fn from(receipt: Receipt) -> Self {
        Self {
            id: Some(receipt.id.into()),
            producer_sequence: receipt.producer_sequence,
            fingerprint: Bytes::copy_from_slice(&receipt.fingerprint.0),
            duplicate: receipt.duplicate,
            certificate: Bytes::new(),
        }
    }
}

/// Ignores the certificate.
impl TryFrom<&proto::Receipt> for Receipt {
    type Error = InvalidInput;

    fn try_from(receipt: &proto::Receipt) -> Result<Self, InvalidInput> {
        let id = receipt.id.ok_or_else(|| InvalidInput::new("receipt ID", "", "it is required"))?;
        Ok(Self {
            id: id.try_into()?,
            producer_sequence: receipt.producer_sequence,
            fingerprint: decode_digest(&receipt.fingerprint)?,
            duplicate: receipt.duplicate,
        })
    }
}
