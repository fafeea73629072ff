//! Lies in acks. Each peer gets its own variant of the replica's newest ack.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::RngExt;
use rivenhall_protocol::{
    Ack, AckTips, Encoded, Height, Incarnation, IncarnationView, NodeId, Progress, Tip, TipEntry,
    TipStatus, VerifiedAck, encode_ack,
};

use super::Behavior;
use super::chain::ChainForger;
use super::context::Context;

/// What an ack states.
#[derive(Clone, PartialEq)]
struct Claims {
    epoch: u64,
    is_final: bool,
    tips: Vec<Tip>,
    progress: Progress,
    incarnations: BTreeMap<NodeId, Incarnation>,
    /// By chain, beyond `incarnations`.
    writer_incarnations: BTreeMap<NodeId, Incarnation>,
    forked_chains: BTreeSet<NodeId>,
    unreported_chains: BTreeSet<NodeId>,
}

impl Claims {
    fn from_ack(ack: &Ack) -> Self {
        let list_chains = |is_listed: fn(TipStatus) -> bool| {
            ack.tips.iter_reports().filter(|it| is_listed(it.1)).map(|it| it.0).collect()
        };
        Self {
            epoch: ack.statement.epoch,
            is_final: ack.statement.is_final,
            tips: Vec::from_iter(ack.tips.iter_tips()),
            progress: Progress::clone(&ack.progress),
            incarnations: ack.statement.incarnations.0.iter().copied().collect(),
            writer_incarnations: (ack.tips.iter_reports())
                .filter_map(|(chain, it)| Some((chain, it.superseded_by?)))
                .filter(|(_, incarnation)| incarnation.get_writer().is_some())
                .collect(),
            forked_chains: list_chains(|status| status.is_forked),
            unreported_chains: list_chains(|status| status.is_unreported),
        }
    }

    fn falsify(&mut self, peer: NodeId, context: &mut Context) {
        if context.incarnation > Incarnation(0) {
            self.incarnations.insert(context.node, context.incarnation);
        }
        let is_recovering =
            self.incarnations.get(&peer) > self.tips.get(peer.index()).map(|it| &it.incarnation);
        if is_recovering && context.should_lie(Behavior::FalseReplies) {
            self.tips.fill(Tip::default());
            if context.rng.random_bool(0.25) {
                self.forked_chains.insert(context.draw_node());
                self.unreported_chains.insert(context.draw_node());
            }
        }
        if context.should_lie(Behavior::WithholdAcks) {
            for chain in context.peer_ids().filter(|&chain| context.is_honest(chain)) {
                self.tips.get_mut(chain.index()).into_iter().for_each(|tip| *tip = Tip::default());
            }
        }
        if context.should_lie(Behavior::ZeroProgress) {
            self.progress.delivered.fill(Height(0));
            self.progress.released.fill(Height(0));
        }
        if context.should_lie(Behavior::Flood) {
            self.progress.status.lag_ms = u16::MAX;
        }
        if context.draw_lie(Behavior::FalseEpochs, 0.5) {
            self.epoch = context.committee.epoch().saturating_sub(context.rng.random_range(0..=1));
            self.is_final = context.rng.random();
        }
        if context.draw_lie(Behavior::FalseProgress, 0.5) {
            let index = context.draw_node().index() % self.tips.len();
            let height = context.draw_height_above(self.tips[index].height);
            self.tips[index].height = height;
            self.progress.delivered[NodeId(index as u16)] = height;
            self.progress.released[NodeId(index as u16)] = height;
        }
        if context.draw_lie(Behavior::FalseIncarnations, 0.5) {
            let node = context.draw_node();
            let known = self.incarnations.remove(&node).unwrap_or_default();
            let invented = [known.create_successor(0), Incarnation(u64::MAX)];
            if let Some(&incarnation) = invented.get(context.rng.random_range(..4_usize)) {
                let incarnations = match context.rng.random() {
                    true => &mut self.incarnations,
                    false => &mut self.writer_incarnations,
                };
                incarnations.insert(node, incarnation);
            }
        }
    }
}

#[derive(Default)]
pub(super) struct AckForger {
    replica_ack: Option<Arc<VerifiedAck>>,
    /// The counter of the last forged ack. Peers ignore an ack whose counter does not rise.
    forged_counter: u64,
    /// That ack, which every peer that is told the same gets.
    forged_ack: Option<(Claims, Encoded)>,
}

impl AckForger {
    /// Takes an ack that the replica has signed and sends to `peer`.
    pub(super) fn handle_own_ack(
        &mut self,
        peer: NodeId,
        ack: Arc<VerifiedAck>,
        chain: &ChainForger,
        context: &mut Context,
    ) {
        let mut tips = Vec::from_iter(ack.tips.iter_tips());
        if let Some(header) = chain.get_forged_tip(peer, context) {
            tips[context.node.index()] = header.tip();
        }
        context.incarnation = context.incarnation.max(ack.statement.version().0);
        self.replica_ack = Some(ack);
        self.send_ack(peer, tips, context);
    }

    /// Votes for whatever an honest peer has acked. That needs no knowledge of the branches, so it
    /// also supports the forks of other liars and of twins.
    pub(super) fn handle_peer_ack(&mut self, ack: &Ack, context: &mut Context) {
        if context.should_lie(Behavior::AckEverything) {
            self.send_ack(ack.signer(), Vec::from_iter(ack.tips.iter_tips()), context);
        }
    }

    fn send_ack(&mut self, peer: NodeId, tips: Vec<Tip>, context: &mut Context) {
        let Some(original) = &self.replica_ack else { return };
        if context.should_lie_to(peer, Behavior::SelectiveAcks) {
            return;
        }
        let true_claims = Claims::from_ack(original);
        let mut claims = Claims { tips, ..true_claims.clone() };
        claims.falsify(peer, context);
        if claims == true_claims && original.statement.counter > self.forged_counter {
            return context.send_frame(peer, encode_ack(original));
        }
        if let Some((_, frame)) = self.forged_ack.as_ref().filter(|it| it.0 == claims) {
            return context.send_frame(peer, frame.clone());
        }
        self.forged_counter = self.forged_counter.max(original.statement.counter) + 1;
        let frame =
            encode_ack(&sign_ack(context.node, self.forged_counter, claims.clone(), context));
        context.send_frame(peer, frame.clone());
        self.forged_ack = Some((claims, frame));
    }
}

/// The claims of `ack` in the name of `signer`, with the liar's signature.
pub(super) fn impersonate_ack(ack: &Ack, signer: NodeId, context: &Context) -> Ack {
    sign_ack(signer, u64::MAX, Claims::from_ack(ack), context)
}

/// The liar's reply to its own announcement: the claims of `ack`, and `tip` for every chain.
pub(super) fn sign_own_reply(ack: &Ack, tip: Tip, context: &Context) -> Ack {
    let claims = Claims { tips: vec![tip; ack.tips.chain_count()], ..Claims::from_ack(ack) };
    sign_ack(context.node, 0, claims, context)
}

fn sign_ack(signer: NodeId, counter: u64, claims: Claims, context: &Context) -> Ack {
    let Context { committee, key, .. } = context;
    let incarnations = IncarnationView(claims.incarnations.into_iter().collect());
    let tips = AckTips::from_iter(committee.node_ids().zip(claims.tips).map(|(chain, tip)| {
        let status = TipStatus {
            superseded_by: (claims.writer_incarnations.get(&chain).copied())
                .max(Some(incarnations.get_incarnation(chain)))
                .filter(|&it| it > tip.incarnation),
            is_forked: claims.forked_chains.contains(&chain),
            is_unreported: claims.unreported_chains.contains(&chain),
        };
        TipEntry { tip, status }
    }));
    let committee = committee.get_committee(claims.epoch).expect("the epoch is decided");
    Ack::sign_in_epoch(
        (committee, claims.is_final),
        signer,
        counter,
        incarnations,
        (tips, claims.progress),
        key,
    )
}
