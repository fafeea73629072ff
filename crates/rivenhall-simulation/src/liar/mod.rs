//! Lying members, for the simulator and for the testbed's real processes.
//!
//! A [`Liar`] holds a member's key and sits between an honest replica and the network. Like the
//! replica, it has no I/O and no clock, and its seed determines all that it does.
//!
//! To run one directly beside the other nodes of a generated cluster:
//!
//! ```sh
//! rivenhall dev --nodes 4 --nodes-per-firm 2 --dir cluster --generate-only
//! echo 'behaviors = { conflicting_content = "0s" }' > cluster/node-3/liar.toml
//! rivenhall-testbed node run --config cluster/node-3/node.toml
//! ```

mod acks;
mod chain;
mod coalition;
mod context;
mod links;
mod noise;
mod recovery;
mod shards;
mod snapshots;
mod takeover;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_protocol::{
    Encoded, FetchKind, Header, NodeId, NodeLoad, PeerMessage, RangeResponse, RecoveryMessage,
    SharedCommittee, SigningKey, SnapshotMessage,
};

use self::acks::AckForger;
use self::chain::{ChainForger, copy_batch};
pub use self::coalition::{Behavior, Coalition};
use self::context::Context;
use self::links::LinkForger;
use self::noise::Noise;
use self::recovery::{RecoveryForger, is_own_voter_announcement, remove_forgeries};
use self::takeover::TakeoverForger;

pub struct Liar {
    context: Context,
    chain: ChainForger,
    acks: AckForger,
    links: LinkForger,
    noise: Noise,
    recovery: RecoveryForger,
    takeover: TakeoverForger,
}

impl Liar {
    pub fn new(
        committee: SharedCommittee,
        node: NodeId,
        key: SigningKey,
        coalition: Coalition,
    ) -> Self {
        Self {
            context: Context::new(committee, node, key, coalition),
            chain: ChainForger::default(),
            acks: AckForger::default(),
            links: LinkForger::default(),
            noise: Noise::default(),
            recovery: RecoveryForger::default(),
            takeover: TakeoverForger::default(),
        }
    }

    /// Sees a message from `peer`, and returns it if the replica is to see it too.
    pub fn filter_incoming(
        &mut self,
        now: Duration,
        peer: NodeId,
        mut message: PeerMessage,
    ) -> Option<PeerMessage> {
        let Self { context, chain, acks, links, noise, recovery, takeover } = self;
        context.advance(now);
        noise.record_message(&message, context);
        // Liars react to honest nodes only, or two of them would answer each other forever.
        match &mut message {
            PeerMessage::Batch(batch) if context.is_honest(batch.header().sender) => {
                takeover.handle_peer_batch(batch, context);
                chain.handle_peer_batch(batch, context);
                links.handle_peer_batch(batch, context);
                noise::impersonate_sender(batch, context);
            }
            PeerMessage::Ack(ack) if ack.signer() != context.node => {
                recovery.handle_peer_ack(ack, chain, context);
                if context.is_honest(peer) && context.is_honest(ack.signer()) {
                    takeover.handle_peer_ack(ack, context);
                    links.handle_peer_ack(ack);
                    snapshots::request_chunk(ack, context);
                    acks.handle_peer_ack(ack, context);
                    noise.handle_peer_ack(ack, chain.height(), context);
                }
            }
            PeerMessage::Link(update) if should_ignore_request(context) => {
                update.ack_requests.clear();
                update.subscriptions.clear();
            }
            PeerMessage::Fetch(_) | PeerMessage::RangeRequest(_)
                if should_ignore_request(context) =>
            {
                return None;
            }
            PeerMessage::Fetch(request) if context.should_lie(Behavior::ClaimDeleted) => {
                context.send_frame(peer, PeerMessage::FetchDone(*request).encode());
                return None;
            }
            PeerMessage::RangeRequest(request) if context.should_lie(Behavior::ClaimDeleted) => {
                let response = RangeResponse::Absent(request.id);
                context.send_frame(peer, PeerMessage::RangeResponse(response).encode());
                return None;
            }
            PeerMessage::Fetch(request)
                if (request.kind, request.chain) == (FetchKind::Batches, context.node) =>
            {
                chain.handle_fetch(peer, *request, context);
            }
            // The replica would halt (S2), or stop acking the coalition's chains (B7).
            PeerMessage::Ack(ack) if ack.signer() == context.node => return None,
            PeerMessage::Batch(batch) if is_own_batch(batch.header(), context) => return None,
            PeerMessage::Recovery(RecoveryMessage::Announcement(announcement))
                if is_own_voter_announcement(announcement, context) =>
            {
                return None;
            }
            PeerMessage::Recovery(RecoveryMessage::Announcement(_)) if context.is_honest(peer) => {
                recovery.handle_peer_announcement(peer, context);
            }
            PeerMessage::Recovery(RecoveryMessage::Response { statements, .. }) => {
                remove_forgeries(statements, context);
            }
            PeerMessage::Certificate(certificate)
                if certificate.chain() == context.node && chain.has_forged_branch() =>
            {
                return None;
            }
            PeerMessage::RangeResponse(response)
                if response.id().chain == context.node && chain.has_forged_branch() =>
            {
                return None;
            }
            PeerMessage::Snapshot(message)
                if matches!(**message, SnapshotMessage::Attestation(_))
                    && chain.has_forged_branch() =>
            {
                return None;
            }
            PeerMessage::Evidence(evidence) if !context.is_honest(evidence.signer()) => {
                return None;
            }
            PeerMessage::Recovery(RecoveryMessage::Probe(header))
                if !context.is_honest(header.signer()) =>
            {
                return None;
            }
            _ => {}
        }
        Some(message)
    }

    /// Takes a message that the replica sends to `peer`.
    pub fn handle_outgoing(&mut self, now: Duration, peer: NodeId, message: PeerMessage) {
        let Self { context, chain, acks, links, noise, .. } = self;
        context.advance(now);
        noise.record_message(&message, context);
        match message {
            // O5: the liar keeps acking, so only the timeout for a transfer ends this.
            PeerMessage::Batch(batch)
                if is_own_batch(batch.header(), context)
                    && batch.token_transfers().is_some_and(|it| !it.is_empty())
                    && context.should_lie(Behavior::HoardTokens) => {}
            PeerMessage::Batch(batch) if is_own_batch(batch.header(), context) => {
                chain.handle_own_batch(peer, &batch, context);
            }
            PeerMessage::Ack(ack) if ack.signer() == context.node => {
                acks.handle_own_ack(peer, ack, chain, context);
            }
            // R5: the replica would stay behind, and without pushes the liar could react to nothing.
            PeerMessage::Link(mut update) if chain.has_forged_branch() => {
                update.load = NodeLoad::Normal;
                context.send_frame(peer, PeerMessage::Link(update).encode());
            }
            PeerMessage::Link(update) => links.send_update(peer, *update, context),
            PeerMessage::Batch(_) | PeerMessage::Ack(_)
                if context.should_lie_to(peer, Behavior::SelectiveRelay)
                    || context.should_lie(Behavior::DropPushes)
                    || context.draw_lie(Behavior::LossyRelay, 0.5) => {}
            PeerMessage::Batch(_) | PeerMessage::Certificate(_)
                if context.draw_lie(Behavior::WrongRepairData, 0.5) =>
            {
                noise.send_wrong_data(peer, &message, context);
            }
            PeerMessage::Batch(batch) => context.send_batch(peer, &copy_batch(&batch)),
            PeerMessage::Ack(_) if context.should_lie_to(peer, Behavior::SelectiveAcks) => {}
            PeerMessage::Certificate(_)
                if context.should_lie_to(peer, Behavior::SelectiveCertificates) => {}
            PeerMessage::Evidence(evidence) if !context.is_honest(evidence.signer()) => {}
            PeerMessage::Recovery(RecoveryMessage::Response { nonce, .. })
                if context.should_lie(Behavior::FalseReplies) =>
            {
                let response = RecoveryMessage::Response { nonce, statements: Arc::default() };
                context.send_frame(peer, PeerMessage::Recovery(response).encode());
            }
            PeerMessage::RangeResponse(response) if context.should_lie(Behavior::WrongShards) => {
                shards::send_wrong_shard(peer, response, context);
            }
            PeerMessage::Snapshot(message) if context.should_lie(Behavior::WrongAttestations) => {
                snapshots::falsify_message(peer, Arc::unwrap_or_clone(message), context);
            }
            message => context.send_frame(peer, message.encode()),
        }
    }

    /// Releases the frames that are due. Call it at [`Self::poll_timeout`].
    pub fn advance(&mut self, now: Duration) {
        self.context.advance(now);
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        self.context.poll_timeout()
    }

    /// The next frame to send, which need not be valid. Drain these after every other call.
    pub fn poll_frame(&mut self) -> Option<(NodeId, Encoded)> {
        self.context.poll_frame()
    }

    /// How often each behavior has had an occasion to lie.
    pub fn lie_counts(&self) -> &BTreeMap<Behavior, u64> {
        &self.context.lie_counts
    }
}

fn should_ignore_request(context: &mut Context) -> bool {
    context.should_lie(Behavior::IgnoreFetches) || context.should_lie(Behavior::FalseAnnouncements)
}

/// Unlike a handover on its chain, or its own on another.
fn is_own_batch(header: &Header, context: &Context) -> bool {
    header.sender == context.node && !header.is_handover()
}
