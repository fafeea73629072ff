//! R6: lies about what the liar has and takes, and copies that nobody has requested.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rivenhall_protocol::{
    Ack, Height, Incarnation, LinkUpdate, NodeId, NodeLoad, PeerMessage, VerifiedBatch,
};

use super::Behavior;
use super::chain::copy_batch;
use super::context::Context;

/// How many future heights of each chain an update announces.
const FALSE_HEIGHT_COUNT: usize = 2;
/// Enough copies to look like a working second path.
const REPETITION_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct LinkForger {
    /// By honest signer, the highest that the liar has seen.
    heights: BTreeMap<NodeId, Height>,
    ack_versions: BTreeMap<NodeId, (Incarnation, u64)>,
}

impl LinkForger {
    /// `batch` is of an honest sender.
    pub(super) fn handle_peer_batch(&mut self, batch: &VerifiedBatch, context: &mut Context) {
        let height = self.heights.entry(batch.header().sender).or_default();
        if batch.header().height <= *height {
            return;
        }
        *height = batch.header().height;
        for peer in context.peer_ids() {
            if context.should_lie_to(peer, Behavior::RepeatBatches) {
                (0..REPETITION_COUNT).for_each(|_| context.send_batch(peer, &copy_batch(batch)));
            }
        }
    }

    pub(super) fn handle_peer_ack(&mut self, ack: &Ack) {
        let version = self.ack_versions.entry(ack.signer()).or_default();
        *version = ack.statement.version().max(*version);
    }

    /// Takes an update that the replica sends to `peer`.
    pub(super) fn send_update(&self, peer: NodeId, mut update: LinkUpdate, context: &mut Context) {
        if context.should_lie(Behavior::FalseAnnouncements) {
            let list_heights = |(&chain, &height): (&NodeId, &Height)| {
                (1..=FALSE_HEIGHT_COUNT).map(move |offset| (chain, height + offset))
            };
            update.batches = self.heights.iter().flat_map(list_heights).collect();
            let versions = self.ack_versions.iter();
            update.acks = versions.map(|(&signer, it)| (signer, (it.0, it.1 + 1))).collect();
        }
        if context.draw_lie(Behavior::FalseCredit, 0.5) {
            let loads = [NodeLoad::Normal, NodeLoad::Congested, NodeLoad::Behind];
            update.load = *loads.choose(&mut context.rng).expect("there are loads");
            update.echo = context.rng.random_bool(0.5).then_some(u64::MAX);
            update.ack_requests = context.committee.node_ids().collect();
        }
        context.send_frame(peer, PeerMessage::Link(Box::new(update)).encode());
    }
}
