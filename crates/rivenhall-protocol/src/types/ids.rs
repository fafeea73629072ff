//! Newtypes for the protocol's identifiers and counters.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::types::error::InvalidInput;

macro_rules! define_integer {
    ($(#[$doc:meta])* $name:ident($integer:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_integer! {
    /// A node's index in the committee. It also names the chain that the node sends.
    NodeId(u16)
}
define_integer! {
    /// A batch's position in its chain, from 1. Height 0 is the empty chain.
    Height(u64)
}
define_integer! {
    /// A message's position in its chain, from 1.
    Sequence(u64)
}
define_integer! {
    /// Rises whenever a node starts to recover from the loss of its disk (B8), or a chain gets a
    /// new writer (O4).
    Incarnation(u64)
}
define_integer! {
    /// A record's position in one node's log, from 1.
    LogIndex(u64)
}

impl NodeId {
    #[inline]
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl Height {
    #[inline]
    pub fn next(self) -> Self {
        self + 1
    }

    /// The number of heights in `base + 1..=self`.
    #[inline]
    pub(crate) fn count_above(self, base: Height) -> usize {
        self.0.saturating_sub(base.0) as usize
    }
}

/// Saturates, because peers choose heights.
impl std::ops::Add<usize> for Height {
    type Output = Height;

    #[inline]
    fn add(self, count: usize) -> Height {
        Height(self.0.saturating_add(count as u64))
    }
}

/// One copy of a message, written `SENDER:SEQUENCE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MessageId {
    pub sender: NodeId,
    pub sequence: Sequence,
}

impl fmt::Display for MessageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.sender, self.sequence)
    }
}

impl FromStr for MessageId {
    type Err = InvalidInput;

    fn from_str(text: &str) -> Result<Self, InvalidInput> {
        let parse_parts = |(sender, sequence): (&str, &str)| {
            let sequence = sequence.parse().ok().filter(|&sequence| sequence > 0)?;
            Some(Self { sender: NodeId(sender.parse().ok()?), sequence: Sequence(sequence) })
        };
        text.split_once(':').and_then(parse_parts).ok_or_else(|| {
            let rule = "expected SENDER:SEQUENCE with a sequence of at least 1, such as 0:17";
            InvalidInput::new("message ID", text, rule)
        })
    }
}

impl Serialize for MessageId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            (self.sender, self.sequence).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for MessageId {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
        } else {
            let (sender, sequence) = Deserialize::deserialize(deserializer)?;
            Ok(Self { sender, sequence })
        }
    }
}
