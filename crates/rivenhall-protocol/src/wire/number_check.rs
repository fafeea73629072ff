//! The peer messages of a number check (D6).

use serde::{Deserialize, Serialize};

use crate::types::error::{PeerFault, ensure};
use crate::types::ids::Incarnation;
use crate::types::names::ProducerKey;
use crate::types::output::SessionId;

/// Ties a response to the time at which it was requested.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckRound {
    /// Random at each start of the requester.
    pub nonce: u128,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CheckKind {
    /// Asks only for the numbers.
    Query,
    /// Also asks for the exclusive right to send the producers' next numbers.
    Reserve,
    /// The same for messages that already wait. It asks for a turn, and for a longer reservation.
    Retry,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NumberCheck {
    /// Asks for each producer's highest number on the chains of the requester's siblings.
    Request {
        round: CheckRound,
        kind: CheckKind,
        producers: Vec<(SessionId, ProducerKey)>,
        /// The requester's writer incarnation. A later opening ends what it is granted (O5).
        incarnation: Incarnation,
    },
    /// Grants what the request has asked for.
    Response { round: CheckRound, numbers: Vec<(SessionId, u64)> },
    /// The part of a response that grants nothing.
    Denied {
        round: CheckRound,
        numbers: Vec<(SessionId, u64)>,
        /// The responder is a sibling, and does not itself send these producers' numbers.
        has_yielded: bool,
    },
}

impl NumberCheck {
    /// Keeps a message smaller than an ack of 64 nodes, since send queues count messages (R4).
    pub const MAX_ENTRIES: usize = 64;

    pub fn new_response(
        round: CheckRound,
        producers: &[(SessionId, ProducerKey)],
        get_number: impl Fn(ProducerKey) -> u64,
    ) -> Self {
        let numbers = producers.iter().map(|&(id, producer)| (id, get_number(producer))).collect();
        Self::Response { round, numbers }
    }

    pub(crate) fn validate(self) -> Result<Self, PeerFault> {
        let entry_count = match &self {
            Self::Request { producers, .. } => producers.len(),
            Self::Response { numbers, .. } | Self::Denied { numbers, .. } => numbers.len(),
        };
        ensure(entry_count <= Self::MAX_ENTRIES, postcard::Error::DeserializeBadEncoding)?;
        Ok(self)
    }
}
