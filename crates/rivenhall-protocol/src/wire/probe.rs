//! The peer messages that tell a node how old its knowledge of a peer is (C1).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::membership::committee::Committee;
use crate::types::chain_vector::Position;
use crate::types::error::PeerFault;

/// Ties a response to the time at which it was requested.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckRound {
    /// Random at each start of the requester.
    pub nonce: u128,
    pub index: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Probe {
    /// Its index is the requester's monotonic time in microseconds.
    Request(CheckRound),
    /// Its responses share the writes of the responder's own deferred requests.
    DeferredRequest(CheckRound),
    Response {
        round: CheckRound,
        /// Since the responder received that request.
        hold_time: Duration,
        /// Indexed by chain.
        delivered: Position,
        /// D1: the responder's last reading of its wall clock.
        unix_ms: Option<u64>,
    },
}

impl Probe {
    pub(crate) fn validate(self, committee: &Committee) -> Result<Self, PeerFault> {
        if let Self::Response { delivered, .. } = &self {
            committee.check_chain_count(delivered.chain_count())?;
        }
        Ok(self)
    }
}
