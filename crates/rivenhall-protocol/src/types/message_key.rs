//! The two ways to name a message in a look-up.

use std::fmt;
use std::str::FromStr;

use crate::membership::committee::Committee;
use crate::types::cursor::Cursor;
use crate::types::error::InvalidInput;
use crate::types::ids::MessageId;
use crate::types::names::Requirement;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MessageKey {
    Id(MessageId),
    /// Its producer may be unnamed.
    Number(Requirement),
}

impl MessageKey {
    pub fn validate(&self, committee: &Committee) -> Result<(), InvalidInput> {
        match self {
            Self::Id(id) => Cursor::from_iter([*id]).validate(committee),
            Self::Number(name) if committee.get_firm_nodes(&name.firm).is_empty() => {
                Err(InvalidInput::new("message", name, "the committee has no such firm")
                    .with_unknown_member(true))
            }
            Self::Number(name) if name.producer_sequence == 0 => {
                Err(InvalidInput::new("message", name, "producer sequences start at 1"))
            }
            Self::Number(_) => Ok(()),
        }
    }

    /// `origin` is the firm, the producer and the producer sequence of message `id`.
    pub fn matches(&self, id: MessageId, origin: (&str, &str, u64)) -> bool {
        match self {
            Self::Id(expected) => *expected == id,
            Self::Number(it) => origin == (&it.firm, it.producer.as_str(), it.producer_sequence),
        }
    }
}

impl From<MessageId> for MessageKey {
    fn from(id: MessageId) -> Self {
        Self::Id(id)
    }
}

impl From<Requirement> for MessageKey {
    fn from(name: Requirement) -> Self {
        Self::Number(name)
    }
}

impl fmt::Display for MessageKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Id(id) => id.fmt(formatter),
            Self::Number(name) => name.fmt(formatter),
        }
    }
}

impl FromStr for MessageKey {
    type Err = InvalidInput;

    fn from_str(text: &str) -> Result<Self, InvalidInput> {
        text.parse().map(Self::Id).or_else(|_| text.parse().map(Self::Number)).map_err(|_| {
            let rule = "expected SENDER:SEQUENCE or FIRM/PRODUCER/NUMBER, counted from 1, such as \
                        0:17 or firm-0/payments/3";
            InvalidInput::new("message", text, rule)
        })
    }
}
