//! Lies about recovery: a liar that has lost nothing opens a new incarnation, to replace batches
//! that it has sent.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use rivenhall_protocol::{
    Ack, AckProof, Announcement, Batch, Digest, Incarnation, NodeId, Opening, PeerMessage,
    RecoveryMessage, SignedAnnouncement, Statements, Tip,
};

use super::Behavior;
use super::acks::sign_own_reply;
use super::chain::{ChainForger, sign_batch};
use super::context::Context;

/// Per ack of a peer, while no recovery is in progress.
const RECOVERY_PROBABILITY: f64 = 0.05;

/// An announced incarnation that is not opened yet.
struct Attempt {
    announcement: SignedAnnouncement,
    behavior: Behavior,
    /// Each node's first ack that names the incarnation, which has its lowest tip.
    replies: BTreeMap<NodeId, AckProof>,
}

#[derive(Default)]
pub(super) struct RecoveryForger {
    attempt: Option<Attempt>,
    /// No further attempt follows it.
    withheld_opening: Option<Batch>,
}

impl RecoveryForger {
    /// A recovery announces twice, which leaves time to collect an opening in between.
    pub(super) fn handle_peer_announcement(&mut self, peer: NodeId, context: &mut Context) {
        if let Some(opening) = &self.withheld_opening {
            context.send_batch(peer, opening);
        } else if context.should_lie(Behavior::WithholdOpening) {
            let behavior = Behavior::WithholdOpening;
            let attempt = self.attempt.get_or_insert_with(|| Attempt::new(behavior, context));
            attempt.behavior = behavior;
            context.peer_ids().for_each(|it| send_announcement(it, &attempt.announcement, context));
        }
    }

    pub(super) fn handle_peer_ack(
        &mut self,
        ack: &Ack,
        chain: &mut ChainForger,
        context: &mut Context,
    ) {
        let Some(attempt) = &mut self.attempt else {
            let mut behaviors = [Behavior::BogusOpening, Behavior::ForkByRecovery].into_iter();
            if self.withheld_opening.is_none() {
                let behavior = behaviors.find(|&it| context.draw_lie(it, RECOVERY_PROBABILITY));
                self.attempt = behavior.map(|behavior| Attempt::new(behavior, context));
            }
            return;
        };
        let (node, peer) = (context.node, ack.signer());
        if ack.statement.incarnations.get_incarnation(node) != attempt.announcement.incarnation {
            // Peers learn of it at different times, while the old incarnation keeps sending.
            if context.rng.random() {
                send_announcement(peer, &attempt.announcement, context);
            }
            return;
        }
        attempt.replies.entry(peer).or_insert_with(|| ack.prove_tip(node));
        let quorum = context.committee.quorum();
        if let Some(mut attempt) = self.attempt.take_if(|it| it.replies.len() + 1 == quorum) {
            let mut tip = Tip::default();
            if attempt.behavior == Behavior::BogusOpening && context.rng.random_bool(0.25) {
                // The opening is otherwise valid, but omits this invented branch.
                let highest = attempt.replies.values().map(|it| it.tip).max().unwrap_or_default();
                tip = Tip { digest: Digest(context.rng.random()), ..highest };
                attempt.behavior = Behavior::ForkByRecovery;
            }
            attempt.replies.insert(node, sign_own_reply(ack, tip, context).prove_tip(node));
            self.withheld_opening = attempt.open_incarnation(chain, context);
        }
    }
}

impl Attempt {
    fn new(behavior: Behavior, context: &mut Context) -> Self {
        Self { announcement: sign_announcement(context), behavior, replies: BTreeMap::new() }
    }

    /// Returns the opening if it is withheld.
    fn open_incarnation(self, chain: &mut ChainForger, context: &mut Context) -> Option<Batch> {
        let Self { announcement, behavior, replies } = self;
        let parent = replies.values().map(|ack| ack.tip).max().unwrap_or_default();
        let acks = replies.into_values().collect();
        let opening =
            Opening { announcement, parent_incarnation: parent.incarnation, acks, evidence: None };
        if behavior == Behavior::WithholdOpening {
            // With an unknown parent, its receiver cannot store it and pass it on.
            let mut fields = chain.create_child_at(parent.height, context);
            fields.parent = Digest(context.rng.random());
            chain.insert_message(Vec::new(), context);
            return Some(opening.sign(fields, &context.committee, &context.key));
        }
        let is_bogus = behavior == Behavior::BogusOpening;
        if is_bogus && context.rng.random_bool(0.75) {
            chain.has_bogus_opening = true;
            let batch = sign_bogus_opening(opening, chain, context);
            context.peer_ids().for_each(|peer| context.send_batch(peer, &batch));
            return None;
        }
        if is_bogus {
            // The opening is valid, but some peers know that it is superseded.
            let successor = sign_announcement(context);
            for peer in context.peer_ids() {
                if context.rng.random() {
                    send_announcement(peer, &successor, context);
                }
            }
        }
        chain.open_incarnation(&opening, parent.height, context);
        None
    }
}

/// A batch of the new incarnation that replaces batches which the replies report.
fn sign_bogus_opening(mut opening: Opening, chain: &ChainForger, context: &mut Context) -> Batch {
    let mut height = opening.acks.iter().map(|ack| ack.tip.height).max().unwrap_or_default();
    height.0 = height.0.saturating_sub(context.rng.random_range(1..=3));
    let mut fields = chain.create_child_at(height, context);
    fields.incarnation = opening.announcement.incarnation;
    match context.rng.random_range(0..4) {
        0 => return sign_batch(fields, &[], 0, context),
        1 => {}
        // Every reported tip is then below the parent, as far as a check without state can tell.
        _ => opening.parent_incarnation = Incarnation(fields.incarnation.0 - 1),
    }
    opening.sign(fields, &context.committee, &context.key)
}

fn sign_announcement(context: &mut Context) -> SignedAnnouncement {
    context.incarnation = context.incarnation.create_successor(context.rng.random());
    let Context { committee, node, incarnation, key, .. } = context;
    let announcement = Announcement::new(committee.epoch(), *node, *incarnation);
    SignedAnnouncement::new(announcement, committee, key)
}

pub(super) fn is_own_voter_announcement(announcement: &Announcement, context: &Context) -> bool {
    announcement.node == context.node && announcement.incarnation.get_writer().is_none()
}

pub(super) fn send_announcement(
    peer: NodeId,
    announcement: &SignedAnnouncement,
    context: &mut Context,
) {
    let message = PeerMessage::Recovery(RecoveryMessage::Announcement(announcement.clone()));
    context.send_frame(peer, message.encode());
}

/// Removes from a peer's response what would make the liar's own replica halt (S2), or stop
/// acking the coalition's chains (B7).
pub(super) fn remove_forgeries(statements: &mut Arc<Statements>, context: &Context) {
    let statements = Arc::make_mut(statements);
    (statements.ack, statements.header) = (None, None);
    statements
        .announcements
        .retain(|announcement| !is_own_voter_announcement(announcement, context));
    statements.evidence.retain(|evidence| context.is_honest(evidence.signer()));
}
