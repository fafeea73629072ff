//! R6: the request that a peer forward what another node sends it.

use serde::{Deserialize, Serialize};

use crate::ids::NodeId;

/// One kind of message that one node signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Feed {
    Batches(NodeId),
    Acks(NodeId),
}

impl Feed {
    pub fn origin(self) -> NodeId {
        let (Self::Batches(origin) | Self::Acks(origin)) = self;
        origin
    }
}

/// Asks for the new messages of `feed` during a lease. It replaces the requester's earlier lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayRequest {
    pub feed: Feed,
    pub lease_ms: u16,
}
