//! R6: who sends batches and acks to whom. Routing affects only latency and cost, because every
//! message is signed and repair fetches whatever does not arrive.
//!
//! The [`Router`] chooses this node's source for each feed and subscribes to it. The [`Forwarder`]
//! serves the subscriptions of peers.

mod budget;
mod forwarder;
mod health;
mod route;
mod router;
mod topology;

use std::sync::Arc;
use std::time::Duration;

pub(super) use self::forwarder::Forwarder;
pub(super) use self::route::LEASE_DURATION;
pub(super) use self::router::{LeaseRequest, Router};
pub(super) use self::topology::Topology;
use super::Replica;
use super::repair::View;
use crate::ack::VerifiedAck;
use crate::batch::VerifiedBatch;
use crate::header::Header;
use crate::ids::{Incarnation, NodeId};

/// Orders the messages of one feed: an incarnation, and a height or an ack's counter.
type Position = (Incarnation, u64);

fn get_position(header: &Header) -> Position {
    (header.incarnation, header.height.0)
}

/// What this node did with a message from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reception {
    New,
    Duplicate,
    /// R4: there was no room for it.
    Dropped,
}

impl Replica {
    pub(super) fn handle_peer_batch(
        &mut self,
        now: Duration,
        peer: NodeId,
        batch: &Arc<VerifiedBatch>,
    ) {
        let header = batch.header();
        let was_held = self.intake.holds_height(header, &self.state);
        self.tally.insert_delivered(header.sender, &header.dependencies);
        self.intake.buffer_batch(Arc::clone(batch), &mut self.state, &mut self.outbox);
        self.store_batches(header.sender);
        let reception = if was_held {
            Reception::Duplicate
        } else if self.intake.holds_height(header, &self.state) {
            self.forwarder.forward_batch(peer, batch, &self.state, &mut self.outbox);
            Reception::New
        } else {
            Reception::Dropped
        };
        let is_stored = header.height <= self.state.get_chain(header.sender).stored_height();
        self.router.handle_batch(now, peer, header, reception, is_stored);
    }

    pub(super) fn handle_peer_ack(&mut self, now: Duration, peer: NodeId, ack: &Arc<VerifiedAck>) {
        self.recovery.handle_peer_ack(ack, &self.state);
        let reception = if self.tally.insert_ack(Arc::clone(ack), None) {
            self.forwarder.forward_ack(now, peer, ack, &mut self.outbox);
            Reception::New
        } else {
            Reception::Duplicate
        };
        self.router.handle_ack(now, peer, ack, reception);
    }

    pub(super) fn advance_relay(&mut self, now: Duration) {
        let Self { state, intake, tally, peers, pacer, outbox, .. } = self;
        let congestion_delay = self.router.budget.get_congestion_delay(now);
        let ack_interval = pacer.ack_interval();
        let view = View { now, ack_interval, congestion_delay, state, intake, tally, peers };
        self.forwarder.advance(view, outbox);
        self.router.advance(view, outbox);
    }
}
