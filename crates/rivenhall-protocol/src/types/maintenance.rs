//! What a [`Replica`](crate::Replica) and the background maintenance of its store tell each other.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::membership::committee::Committee;
use crate::state::DurableState;
use crate::types::ack::ReleaseProof;
use crate::types::chain_vector::Position;
use crate::types::consumer::{ConsumerCursors, ConsumerName};
use crate::types::cursor::Cursor;
use crate::types::damage::{BatchId, DamageStatus, Refetched};
use crate::types::header::Header;
use crate::types::ids::{LogIndex, NodeId};
use crate::types::progress::Progress;
use crate::types::range::{RangeId, VerifiedRange};

/// The input of one maintenance step. Everything that it states is durable. Heights are indexed
/// by chain.
#[derive(Clone, Debug, Default)]
pub struct MaintenanceRequest {
    /// The replica's time.
    pub now: Duration,
    /// The request describes the state after this record.
    pub last_index: LogIndex,
    /// S3
    pub is_recovering: bool,
    /// What this node has released.
    pub released: Position,
    /// G3. It is below `released` after an archive is added. `None` without an archive.
    pub archived: Option<Position>,
    /// S1: the results for damaged batches of earlier reports.
    pub refetched: Vec<Refetched>,
    /// G1: what every node has released, except abandoned ones.
    pub stable: Position,
    /// G4: the peers that are not abandoned, in ascending order.
    pub holding_peers: Vec<NodeId>,
    /// G4: what has been committed by all consumers that hold data and are behind `released`.
    pub lagging_cursor: Option<Cursor>,
    /// G5: what peers attest that every node has released. Empty until the node polls them.
    pub released_by_all: Position,
    /// G5: what `q - 1` peers call stable. Empty until the node polls them.
    pub stable_at_peers: Position,
    /// G5: by node, what its newest ack has released. Empty if `stable` is that of an earlier request.
    pub peer_releases: Vec<Option<ReleaseProof>>,
    /// G2: what a quorum reports as delivered.
    pub quorum_delivered: Position,
    /// G2: what a correction quorum reports as delivered. Its shards need no Merkle path.
    pub correctable: Position,
    /// M13: each other voter with its newest report, for the ranges that are coded for other voters.
    pub peer_reports: Vec<(NodeId, Arc<Progress>)>,
    /// G2: downloads of [`MaintenanceReport::missing_ranges`].
    pub restored_ranges: Vec<Arc<VerifiedRange>>,
    /// B1: this node's lowest uncertified batch, which possibly no peer has.
    pub uncertified_batch: Option<LogIndex>,
    /// The records up to `last_index` that later records may refer to.
    pub pinned: Vec<LogIndex>,
    /// G4: replaces [`MaintenanceReport::saved_cursors`].
    pub unlogged_cursors: Option<Arc<ConsumerCursors>>,
    /// The state after `last_index`, if the last report asked for it. Maintenance encodes it, which
    /// takes 100 ms for a million producers.
    pub checkpoint: Option<DurableState>,
}

impl MaintenanceRequest {
    /// G2, M13: whether a quorum of the voters of `coding_committee` have delivered the range that `last`
    /// ends, and still vote. `own_node` has delivered it.
    pub fn has_shard_holders(
        &self,
        last: &Header,
        own_node: NodeId,
        coding_committee: &Committee,
    ) -> bool {
        let reports =
            self.peer_reports.iter().filter(|it| it.1.delivered[last.sender] >= last.height);
        let holders = reports.map(|it| it.0).chain([own_node]);
        holders.filter(|&node| coding_committee.is_voter(node)).count() >= coding_committee.quorum()
    }
}

/// The result of one maintenance step.
#[derive(Clone, Debug, Default)]
pub struct MaintenanceReport {
    /// Whether the next step is due at once.
    pub has_more_work: bool,
    pub is_checkpoint_due: bool,
    /// G4: the commits that are durable outside the log.
    pub saved_cursors: Arc<ConsumerCursors>,
    /// S1: the batches to fetch again next.
    pub damaged: Vec<BatchId>,
    pub damage: DamageStatus,
    pub archive: Option<ArchiveStatus>,
    pub disk: DiskUsage,
    pub held: HeldSpace,
    /// The records up to this index are about to be deleted, or copied if they are pinned.
    pub retired_index: LogIndex,
    /// Whether every sealed segment is retired, so that more can be freed only as the log grows.
    pub is_log_retired: bool,
    /// G2: some of the unstable ranges that the store holds neither whole nor as a shard.
    pub missing_ranges: Vec<RangeId>,
    pub is_missing_shards: bool,
    /// G5: whether the store knows that it cannot attest a position that a peer may need.
    pub is_missing_outlines: bool,
    /// G5: a position whose snapshot the store needs from peers, because it cannot derive it.
    pub missing_base: Option<Position>,
    /// G5: whether the store keeps outlines until [`MaintenanceRequest::stable_at_peers`] rises.
    pub is_base_held: bool,
    /// G2: by chain, the end of the last range that has a shard.
    pub compacted: Position,
    /// G5: the maximum of the requests' `peer_releases`. After a restart, it still covers
    /// `snapshot_floor` for every peer that is not abandoned.
    pub peer_releases: Arc<Vec<PeerRelease>>,
    /// G1: the highest stable heights of any request, less what a reinstated peer holds again.
    pub stable: Position,
    /// G5: the earliest position that the store can attest, and above which it has deleted nothing.
    pub snapshot_floor: Option<Position>,
    /// G5: the part of `snapshot_floor` that neither the log nor the archive can supply.
    pub deleted: Position,
    /// G4: space is short, and maintenance has been unable to free any for a while, because these
    /// heights are not stable.
    pub awaited: Option<Position>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskUsage {
    /// The configured budget, or what the file system has space for if that is less.
    pub budget_bytes: u64,
    /// The size of all files.
    pub used_bytes: u64,
    /// The budget without the space that maintenance reserves for itself.
    pub capacity_bytes: u64,
    /// The part of the capacity that holds no data. It includes preallocated space.
    pub free_bytes: u64,
}

/// What peers have supplied for the fields of the same names in [`MaintenanceRequest`].
pub(crate) struct Repairs {
    pub(crate) refetched: Vec<Refetched>,
    pub(crate) restored_ranges: Vec<Arc<VerifiedRange>>,
}

/// G6: the space that no deletion or compaction frees until a holder releases it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HeldSpace {
    /// It includes control records, which belong to no chain.
    pub total_bytes: u64,
    pub chain_bytes: Vec<u64>,
    /// What deletion and compaction can still free.
    pub reclaimable_bytes: u64,
}

/// G6: whose messages fill the held space.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShareUsage {
    /// By the firm that has published them.
    pub held_bytes: BTreeMap<String, u64>,
    /// The limit for each firm. It falls as the disk fills.
    pub share_bytes: u64,
}

impl ShareUsage {
    /// A firm may hold this many times what is free outside the reserve. One with a third of the traffic
    /// then continues until about 95% of the space is held.
    pub const FREE_SPACE_RATIO: u64 = 8;

    pub fn is_exceeded(&self, firm: &str) -> bool {
        self.held_bytes.get(firm) > Some(&self.share_bytes)
    }

    pub fn list_exceeding_firms(&self) -> impl Iterator<Item = String> {
        self.held_bytes.keys().filter(|firm| self.is_exceeded(firm)).cloned()
    }
}

/// G3
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveStatus {
    /// The log's deliveries up to these heights are verified in the archive.
    pub heights: Position,
    pub chunk_count: u64,
    /// Whether this node is the one that may rely on the archive instead of its shards. `None`
    /// until the archive has answered.
    pub is_owner: Option<bool>,
    /// Why the last step failed, if it did.
    pub error: Option<String>,
}

/// G4: who keeps a node from deleting data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Holder {
    Node(NodeId),
    /// One of this node's named consumers.
    Consumer(ConsumerName),
    /// This node's archive.
    Archive,
}

impl fmt::Display for Holder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(node) => write!(formatter, "node {node}"),
            Self::Consumer(name) => write!(formatter, "consumer {name}"),
            Self::Archive => formatter.write_str("the archive"),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RetentionStatus {
    pub disk: DiskUsage,
    /// Who keeps a full node from freeing space. While there is space, whoever is seconds behind.
    pub holders: Vec<Holder>,
    pub held_bytes: u64,
    /// How much more may be held before the node is full.
    pub remaining_bytes: u64,
    pub shares: ShareUsage,
    /// G6: the share without its maximum.
    pub share_threshold_bytes: u64,
    /// The declared consumers that have never committed to this disk.
    pub unconnected_consumers: Vec<ConsumerName>,
    pub abandoned_nodes: Vec<NodeId>,
    /// G2: the node counts as a lost disk until it has rebuilt its shards.
    pub is_missing_shards: bool,
    pub damage: DamageStatus,
    pub archive: Option<ArchiveStatus>,
}

/// What an operator can do about a full disk.
pub(crate) fn describe_remedy(holders: &[Holder]) -> String {
    if holders.is_empty() {
        return "raise the budget or free space on the file system".to_owned();
    }
    let holders: Vec<_> = holders.iter().map(Holder::to_string).collect();
    format!(
        "the data is retained for {}; let each catch up, raise the budget or run `rivenhall \
         retention abandon`",
        holders.join(", ")
    )
}

/// G6: this node knows only its own `holders`, and not those of the peers that have sent notices.
pub(crate) fn describe_share_remedy(holders: &[Holder], objecting_peers: &[NodeId]) -> String {
    let peers =
        Vec::from_iter(objecting_peers.iter().map(|peer| format!("node {peer}"))).join(", ");
    let peer_remedy = format!("`rivenhall status` names the holders at {peers}");
    match (holders, objecting_peers) {
        (_, []) => describe_remedy(holders),
        ([], _) => peer_remedy,
        _ => format!("{}; {peer_remedy}", describe_remedy(holders)),
    }
}

/// G5: the most that a node is known to have released.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerRelease {
    pub heights: Position,
    /// A signed release that covers the stable part of `heights`.
    #[serde(deserialize_with = "crate::types::legacy::deserialize_saved_release")]
    pub proof: Option<ReleaseProof>,
}
