//! The peer messages of a number check (D6).

use serde::{Deserialize, Serialize};

use crate::types::error::{PeerFault, ensure};
use crate::types::names::ProducerKey;
use crate::types::output::SessionId;

/// Ties a response to the time at which it was requested.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckRound {
    /// Random at each start of the requester.
    pub nonce: u128,
    pub index: u64,
}

/// Whether a sibling of the requester has checked the same producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rivalry {
    None,
    /// It may hold a lease.
    Recent,
    /// It is also connected, and may be about to send.
    Active,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NumberCheck {
    /// Asks for each producer's highest number on the chains of the requester's siblings.
    Request {
        round: CheckRound,
        producers: Vec<(SessionId, ProducerKey)>,
    },
    Response {
        round: CheckRound,
        numbers: Vec<(SessionId, u64)>,
    },
    /// The part of a response whose producers have a rival.
    Contested {
        round: CheckRound,
        numbers: Vec<(SessionId, u64)>,
        rivalry: Rivalry,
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
            Self::Response { numbers, .. } | Self::Contested { numbers, .. } => numbers.len(),
        };
        ensure(entry_count <= Self::MAX_ENTRIES, postcard::Error::DeserializeBadEncoding)?;
        Ok(self)
    }
}
