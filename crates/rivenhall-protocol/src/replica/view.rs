//! What relaying and fetching read of the rest of the replica.

use std::time::Duration;

use super::broadcast::intake::Intake;
use super::broadcast::tally::Tally;
use super::peers::Peers;
use crate::state::DurableState;
use crate::types::ids::{Height, NodeId};
use crate::wire::feed::Lane;

#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub(super) now: Duration,
    pub(super) ack_interval: Duration,
    /// Without the stretch.
    pub(super) base_interval: Duration,
    pub(super) state: &'a DurableState,
    pub(super) intake: &'a Intake,
    pub(super) tally: &'a Tally,
    pub(super) peers: &'a Peers,
}

impl View<'_> {
    /// The size of a missing batch of `chain`, if it is as large as the last stored one.
    pub(super) fn guess_body_bytes(&self, chain: NodeId) -> u32 {
        self.state.get_chain(chain).stored_header().map_or(0, |header| header.body_bytes)
    }

    pub(super) fn guess_lane(&self, chain: NodeId, height: Height) -> Lane {
        Lane::from_batch(height, self.guess_body_bytes(chain))
    }
}
