//! R6: who sends batches and acks to whom. Routing affects only latency and cost, because every
//! message is signed and repair fetches whatever does not arrive.
//!
//! The [`Router`] chooses this node's source for each feed and subscribes to it. The [`Forwarder`]
//! serves the subscriptions of peers.

mod congestion;
mod detour;
mod forwarder;
mod health;
mod loss;
mod mode;
mod overload;
mod route;
mod router;
mod topology;

use std::sync::Arc;
use std::time::Duration;

pub(super) use self::forwarder::Forwarder;
pub(super) use self::route::{LEASE_DURATION, get_lateness_timeout};
pub(super) use self::router::{LeaseRequest, Router};
pub(super) use self::topology::Topology;
use super::Replica;
use super::fetch::View;
use crate::types::ack::VerifiedAck;
use crate::types::batch::VerifiedBatch;
use crate::types::header::Header;
use crate::types::ids::{Incarnation, NodeId};

/// Orders the messages of one feed: an incarnation, and a height or an ack's counter.
type Position = (Incarnation, u64);

fn get_position(header: &Header) -> Position {
    (header.incarnation, header.height.0)
}

impl Replica {
    pub(super) fn handle_peer_batch(
        &mut self,
        now: Duration,
        peer: NodeId,
        batch: &Arc<VerifiedBatch>,
    ) {
        let header = batch.header();
        let was_held = self.intake.holds_height(header.sender, header.height, &self.state);
        self.tally.insert_delivered(header.sender, &header.dependencies);
        self.intake.buffer_batch(Arc::clone(batch), &mut self.state, &mut self.outbox);
        self.store_batches(header.sender);
        let is_new =
            !was_held && self.intake.holds_height(header.sender, header.height, &self.state);
        if is_new {
            self.forwarder.forward_batch(peer, batch, &self.tally, &self.state, &mut self.outbox);
        }
        self.router.handle_batch(now, peer, header, is_new);
    }

    pub(super) fn handle_peer_ack(&mut self, now: Duration, peer: NodeId, ack: &Arc<VerifiedAck>) {
        self.recovery.handle_peer_ack(ack, &self.state);
        let is_new = self.tally.insert_ack(Arc::clone(ack), None);
        if is_new {
            self.forwarder.forward_ack(now, peer, ack, &mut self.outbox);
        }
        self.router.handle_ack(now, peer, ack, is_new);
    }

    pub(super) fn advance_relay(&mut self, now: Duration) {
        let Self { state, intake, tally, peers, pacer, outbox, .. } = self;
        let is_congested = self.router.congestion.is_congested();
        let is_lossy = self.router.loss.is_lossy();
        let ack_interval = pacer.ack_interval();
        let view = View { now, ack_interval, is_congested, is_lossy, state, intake, tally, peers };
        self.forwarder.advance(view, outbox);
        self.router.advance(view, outbox);
    }
}
