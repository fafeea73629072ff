//! What each chain waits for, and how far each member is behind. No decision depends on this.

use std::collections::BTreeMap;

use super::broadcast::vote_tracker::VoteTracker;
use super::peers::Peers;
use crate::state::DurableState;
use crate::types::ids::{Height, MessageId, NodeId};
use crate::types::names::ProducerName;
use crate::types::warning::LimitUsage;

/// Why the next batch of a chain is not delivered. Every batch in flight has a blocker, so only
/// one that persists is a fault.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Blocker {
    #[error("its body, which no peer has sent or the disk has no space for")]
    Body,
    #[error("its dependency, batch {height} of node {chain}")]
    Dependency { chain: NodeId, height: Height },
    #[error("a message that it requires, number {number} of a producer of {firm}")]
    Requirement { firm: String, number: u64 },
    #[error("acks from {needed_count} more of {}", format_nodes(missing))]
    Acks { needed_count: usize, missing: Vec<NodeId> },
    #[error("a certificate: a quorum has acked that height, but not yet provably this batch")]
    Certificate,
    #[error("this node's disk")]
    Disk,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemberDiagnosis {
    /// The lowest undelivered height of the member's chain.
    pub next_height: Height,
    /// `None` if no batch is expected at `next_height`.
    pub blocker: Option<Blocker>,
    /// The height of that chain which an honest node has delivered: this node, or one of `f+1`.
    pub known_height: Height,
    /// The batches up to all chains' known heights that the member does not report as delivered.
    pub lag_batch_count: u64,
    /// B7: if the chain is forked, the nodes from which this node may still get more of it.
    pub possible_sources: Vec<NodeId>,
    /// Rejected messages by reason.
    pub fault_counts: BTreeMap<&'static str, u64>,
    pub limits: Vec<LimitUsage>,
}

/// A producer's highest numbers on the chains of its firm.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProducerProgress {
    pub delivered_number: u64,
    pub acked_number: u64,
    /// O8: the number that a publish can have next.
    pub next_number: u64,
    /// B9: a client may learn `delivered_number` once these messages are confirmed.
    pub last_messages: Vec<MessageId>,
}

impl ProducerProgress {
    pub(super) fn new(node: NodeId, producer: &ProducerName, state: &DurableState) -> Self {
        let key = producer.to_key();
        let senders = state.committee().get_firm_of(node).iter();
        Self {
            next_number: state.get_used_number(node, key) + 1,
            delivered_number: state.get_delivered_number(node, key),
            acked_number: (senders.map(|&sender| state.get_reached_number(sender, node, key)))
                .fold(0, u64::max),
            last_messages: state.list_last_messages(node, key),
        }
    }
}

/// Returns "node 3" or "nodes 1, 2".
pub fn format_nodes(nodes: &[NodeId]) -> String {
    let ids = Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(", ");
    format!("{} {ids}", if nodes.len() == 1 { "node" } else { "nodes" })
}

pub(super) fn diagnose_members(
    peers: &Peers,
    vote_tracker: &VoteTracker,
    state: &DurableState,
) -> Vec<MemberDiagnosis> {
    let committee = state.committee();
    let diagnose_member = |node| MemberDiagnosis {
        next_height: state.get_chain(node).delivered_height().next(),
        blocker: find_blocker(node, vote_tracker, state),
        known_height: compute_known_height(node, vote_tracker, state),
        lag_batch_count: 0,
        possible_sources: list_possible_sources(node, peers, vote_tracker, state),
        fault_counts: peers[node].fault_counts.clone(),
        limits: state.find_limit_usage(node, 0).into_iter().collect(),
    };
    let mut members = Vec::from_iter(committee.node_ids().map(diagnose_member));
    let known_heights = Vec::from_iter(members.iter().map(|member| member.known_height));
    for (member, node) in members.iter_mut().zip(committee.node_ids()) {
        let heights = match node == state.node() {
            true => state.delivered_position().as_slice(),
            false => vote_tracker.get_delivered_claims(node),
        };
        let lags =
            known_heights.iter().zip(heights).map(|(known, it)| known.0.saturating_sub(it.0));
        member.lag_batch_count = lags.sum();
    }
    members
}

/// One certificate suffices, so only a peer's own report, from after its last vote, rules it out.
fn list_possible_sources(
    sender: NodeId,
    peers: &Peers,
    vote_tracker: &VoteTracker,
    state: &DurableState,
) -> Vec<NodeId> {
    let chain = state.get_chain(sender);
    if chain.evidence.is_none() || chain.is_closed() || state.has_reached_seal(sender) {
        return Vec::new();
    }
    let is_ruled_out = |peer: NodeId| {
        let ack = vote_tracker.get_newest_ack(peer).filter(|_| peers[peer].is_connected);
        state.get_evidence(peer).is_some()
            || ack.is_some_and(|ack| {
                !ack.get_entry(sender).is_vote()
                    && ack.statement.version().0 >= state.get_incarnation(peer)
                    && ack.progress.delivered[sender] <= chain.delivered_height()
            })
    };
    let own_node = (chain.certified_height() > chain.delivered_height()).then_some(state.node());
    state.list_holding_peers().filter(|&peer| !is_ruled_out(peer)).chain(own_node).collect()
}

/// R3: the claims of `f` liars make no honest node appear to lag.
fn compute_known_height(chain: NodeId, vote_tracker: &VoteTracker, state: &DurableState) -> Height {
    vote_tracker.compute_known_height(chain).max(state.get_chain(chain).delivered_height())
}

fn find_blocker(
    sender: NodeId,
    vote_tracker: &VoteTracker,
    state: &DurableState,
) -> Option<Blocker> {
    let (committee, chain) = (state.committee(), state.get_chain(sender));
    let height = chain.delivered_height().next();
    let is_certified = chain.certified_height() >= height;
    let has_any_certificate =
        is_certified || compute_known_height(sender, vote_tracker, state) >= height;
    // B7: what is not certified on such a chain never will be.
    if (state.needs_closing(sender) && !has_any_certificate) || state.has_reached_seal(sender) {
        return None;
    }
    let claims = vote_tracker.get_claims(sender);
    let missing =
        Vec::from_iter(committee.voter_ids().filter(|node| claims.acked[node.index()] < height));
    let ack_count = committee.voter_count() - missing.len();
    let Some(batch) = chain.get_pending(height) else {
        let exists = has_any_certificate || ack_count > committee.max_faulty();
        return exists.then_some(Blocker::Body);
    };
    let dependency = batch
        .header
        .dependencies
        .entries()
        .find(|&(chain, height)| height > state.get_chain(chain).delivered_height());
    if let Some((chain, height)) = dependency {
        return Some(Blocker::Dependency { chain, height });
    }
    let requirement = (batch.summary.requirements[batch.met_requirement_count..].iter())
        .find(|it| it.number > state.get_delivered_number(it.node, it.producer));
    Some(if let Some(requirement) = requirement {
        let firm = committee.firm_name(requirement.node).to_owned();
        Blocker::Requirement { firm, number: requirement.number }
    } else if is_certified {
        Blocker::Disk
    } else if has_any_certificate || ack_count >= committee.quorum() {
        Blocker::Certificate
    } else {
        Blocker::Acks { needed_count: committee.quorum() - ack_count, missing }
    })
}
