//! R6: what a node tells one peer about the batches and acks that it has, lacks and can take.

use serde::{Deserialize, Serialize};

use crate::membership::committee::Committee;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Header;
use crate::types::ids::{Height, Incarnation, NodeId};

const STRIPE_COUNT: u8 = 8;

/// A striped batch takes one more hop inside its sender's region. The interval between batches grows
/// with `chain_count`, so a chain below this size adds at most about 2 MB/s to each of its sender's links.
pub(crate) fn get_min_striped_bytes(chain_count: usize) -> usize {
    chain_count.clamp(16, 64) << 10
}

/// Orders the acks of one signer.
pub type AckVersion = (Incarnation, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    Acks,
    SmallBatches,
    /// The other batches, by height modulo the number of stripes.
    Stripe(u8),
}

impl Lane {
    pub(crate) fn list_batch_lanes() -> impl Iterator<Item = Self> {
        (0..STRIPE_COUNT).map(Self::Stripe).chain([Self::SmallBatches])
    }
}

/// The messages that take one path. It follows from their content, so they need no routing information.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Feed {
    pub signer: NodeId,
    pub lane: Lane,
}

impl Feed {
    pub fn from_header(header: &Header) -> Self {
        let lane = if (header.body_bytes as usize)
            < get_min_striped_bytes(header.dependencies.chain_count())
        {
            Lane::SmallBatches
        } else {
            Lane::Stripe((header.height.0 % u64::from(STRIPE_COUNT)) as u8)
        };
        Self { signer: header.signer(), lane }
    }
}

/// What a node can take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeLoad {
    #[default]
    Normal,
    /// Its input has recently waited in queues, so it should relay nothing.
    Congested,
    /// R5: it cannot use the newest batches, so it takes no pushes but a few acks from their signers.
    Behind,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkUpdate {
    /// Asks for an echo, which confirms the pushes before it.
    pub sequence: Option<u64>,
    /// The last `sequence` that the sender has processed.
    pub echo: Option<u64>,
    pub load: NodeLoad,
    /// The least time between two writes of forwarded messages that the sender asks for.
    pub write_interval_ms: u16,
    /// From the sender to its nearest quorum, if it has one.
    pub quorum_round_trip_ms: Option<u16>,
    /// These two announce what the sender has, and does not push.
    pub batches: Vec<(NodeId, Height)>,
    pub acks: Vec<(NodeId, AckVersion)>,
    /// Asks for the newest ack of each of these signers.
    pub ack_requests: Vec<NodeId>,
    /// Starts or ends the pushes of a feed, until the connection closes.
    pub subscriptions: Vec<(Feed, bool)>,
}

impl LinkUpdate {
    /// A node drops further announcements of batches, because its ack claims them too.
    pub(crate) const MAX_BATCH_COUNT: usize = 4096;

    /// Whether it has only the fields that every update repeats.
    pub(crate) fn is_empty(&self) -> bool {
        let Self { load, write_interval_ms, quorum_round_trip_ms, .. } = *self;
        *self == Self { load, write_interval_ms, quorum_round_trip_ms, ..Self::default() }
    }

    /// Bounds the work for one update: each list but `batches` is in ascending order.
    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), PeerFault> {
        let ack_signers = self.acks.iter().map(|it| it.0);
        let feeds = self.subscriptions.iter().map(|it| it.0);
        (self.batches.iter().map(|it| it.0))
            .chain(ack_signers.clone())
            .chain(self.ack_requests.iter().copied())
            .chain(feeds.clone().map(|feed| feed.signer))
            .try_for_each(|node| committee.check_member(node))?;
        let is_valid = self.batches.len() <= Self::MAX_BATCH_COUNT
            && ack_signers.is_sorted_by(|left, right| left < right)
            && self.ack_requests.is_sorted_by(|left, right| left < right)
            && feeds.clone().all(|feed| feed.lane < Lane::Stripe(STRIPE_COUNT))
            && feeds.is_sorted_by(|left, right| left < right);
        ensure(is_valid, PeerFault::LinkUpdate)
    }
}
