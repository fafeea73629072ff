//! R6: who sends batches and acks to whom. Routing affects only latency and cost, because every
//! message is signed, and whatever does not arrive is fetched.
//!
//! The [`Router`] chooses this node's source for each feed and subscribes to it. The [`Forwarder`]
//! serves the subscriptions of peers.

mod detour;
mod forwarder;
mod route;
mod router;

use crate::types::header::Header;
use crate::types::ids::Incarnation;

pub(super) use self::forwarder::Forwarder;
pub(super) use self::router::Router;

/// Orders the messages of one feed: an incarnation, and a height or an ack's counter.
type Position = (Incarnation, u64);

fn get_position(header: &Header) -> Position {
    (header.incarnation, header.height.0)
}
