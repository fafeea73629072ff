//! Conditions that need an operator.

use std::fmt;

use crate::types::ids::NodeId;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Warning {
    #[error(
        "the peers have deleted messages that this node lacks, and too few attest a snapshot that \
         it may skip to; start stopped peers and consumers, or have the peers reinstate this node \
         and restart it with `rivenhall node run --rejoin` to skip messages that it has not released"
    )]
    RejoinNeeded,
    #[error(
        "peers that have abandoned this node delete each snapshot before it has arrived; have every \
         firm run `rivenhall retention reinstate --node {0}`"
    )]
    ReinstatementNeeded(NodeId),
    #[error(
        "too few peers attest a snapshot that node {0} has released, and a later one would skip \
         messages that it may need; start that node and stopped peers, or run `rivenhall retention \
         abandon --node {0}` on this node"
    )]
    SnapshotHeld(NodeId),
    #[error(
        "this node lacks its shards of messages that an absent node may need, and counts as a lost \
         disk until it has rebuilt them or that node has caught up; do not replace another disk"
    )]
    MissingShards,
    #[error(
        "this node lacks the headers of deleted messages that a peer has not released, and attests \
         no snapshot for that peer until it has fetched them or the peer has caught up; do not \
         remove another archive or replace a disk"
    )]
    MissingOutlines,
    #[error(
        "this node's recovery is unfinished on the chain of node {0}, for which it still counts as \
         a lost disk; restart it with `rivenhall node run --restored` while no other node recovers"
    )]
    UnreportedChain(NodeId),
    #[error(
        "this node may have shown messages of node {chain} that it has lost with its disk, and \
         publishes nothing until node {peer} and its other peers have excluded that; start that \
         node, or run `rivenhall settle --node {node} --profile PROFILE --cursor CURSOR` with one \
         --cursor per subscriber of this node"
    )]
    UnsettledChain { chain: NodeId, peer: NodeId, node: NodeId },
    #[error(
        "an operator has let this node publish, but it counts as a lost disk on the chain of node \
         {chain} until node {peer} and its other peers have replied; do not replace another disk"
    )]
    OverriddenChain { chain: NodeId, peer: NodeId },
    #[error(
        "the held messages of {0} exceed its share of this node's disk, so this node delays their \
         acks; that firm must publish less until the holders have caught up"
    )]
    ShareExceeded(String),
    #[error(
        "the load exceeds protocol.guaranteed_rate and node {0} lags, so flooding or heavy firms \
         are slowed; lower the load, or give that node and its subscribers more capacity"
    )]
    Throttled(NodeId),
    #[error("{0}")]
    Limit(LimitUsage),
}

/// D4: what every node keeps for one chain, against its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LimitUsage {
    pub chain: NodeId,
    pub kind: LimitKind,
    pub count: u64,
    pub limit: u64,
    /// The node of the same firm whose next batch would lower `count`.
    pub holder: Option<NodeId>,
    /// Whether no expiry can bring `count` below `limit`.
    pub is_permanent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LimitKind {
    /// The quota of the chain's firm.
    Names,
    Producers,
    /// A part of the smallest disk budget in a quorum that includes the sender.
    StoredProducers,
}

impl LimitUsage {
    /// D4: the use of a limit from which `status` warns.
    pub(crate) const WARNING_PERCENT: u64 = 25;
    /// A quota is sized for its firm, and names do not come in bursts.
    pub(crate) const QUOTA_WARNING_PERCENT: u64 = 75;
}

impl fmt::Display for LimitUsage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { chain, kind, count, limit, holder, is_permanent } = self;
        let unit = match kind {
            LimitKind::StoredProducers => {
                "producers (part of the smallest storage.disk_budget in a quorum)"
            }
            LimitKind::Names => "names, with its firm's other nodes (limits.name_quotas)",
            LimitKind::Producers => "producers (limits.max_producers)",
        };
        write!(formatter, "node {chain} uses {count} of its {limit} {unit}; ")?;
        match holder {
            _ if *is_permanent => write!(
                formatter,
                "named producers never expire: give the firm a higher entry in limits.name_quotas"
            ),
            Some(node) => write!(
                formatter,
                "node {node} of its firm is behind: start it, if necessary with an empty disk"
            ),
            None => write!(formatter, "the count falls as unnamed producers expire"),
        }
    }
}
