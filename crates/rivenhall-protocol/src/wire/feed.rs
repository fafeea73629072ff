//! R6: feeds, which are the units of routing, and the request that subscribes to them.
//!
//! A feed is one lane of one signer. The lane follows from a message's content, so a frame needs
//! no routing information.

use serde::{Deserialize, Serialize};

use crate::membership::committee::Committee;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId};
use crate::wire::HeightMask;

pub(crate) const STRIPE_COUNT: u8 = 8;
/// A striped batch takes one more hop inside its sender's region. At 10 ms intervals, a chain below
/// this size adds at most 1.6 MB/s to the input of its one relay per region.
pub(crate) const MIN_STRIPED_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Acks,
    SmallBatches,
    /// The other batches, by height modulo the number of stripes.
    Stripe(u8),
}

impl Lane {
    pub(crate) const COUNT: usize = 2 + STRIPE_COUNT as usize;

    pub(crate) fn list_all() -> impl Iterator<Item = Self> {
        [Self::Acks, Self::SmallBatches].into_iter().chain((0..STRIPE_COUNT).map(Self::Stripe))
    }

    pub fn from_header(header: &Header) -> Self {
        Self::from_batch(header.height, header.body_bytes)
    }

    pub(crate) fn from_batch(height: Height, body_bytes: u32) -> Self {
        if (body_bytes as usize) < MIN_STRIPED_BYTES {
            Self::SmallBatches
        } else {
            Self::Stripe((height.0 % u64::from(STRIPE_COUNT)) as u8)
        }
    }

    pub(crate) fn index(self) -> usize {
        match self {
            Self::Acks => 0,
            Self::SmallBatches => 1,
            Self::Stripe(stripe) => 2 + usize::from(stripe),
        }
    }
}

/// One bit per lane. Other bits have no effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneSet(u16);

impl LaneSet {
    pub const ALL: Self = Self((1 << Lane::COUNT) - 1);
    pub const ACKS: Self = Self(1);
    pub const BATCHES: Self = Self::ALL.subtract(Self::ACKS);

    pub fn contains(self, lane: Lane) -> bool {
        self.0 & 1 << lane.index() != 0
    }

    pub(crate) fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub(crate) fn insert(&mut self, lane: Lane) {
        self.0 |= 1 << lane.index();
    }

    pub const fn subtract(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl FromIterator<Lane> for LaneSet {
    fn from_iter<I: IntoIterator<Item = Lane>>(lanes: I) -> Self {
        Self(lanes.into_iter().fold(0, |bits, lane| bits | 1 << lane.index()))
    }
}

/// The lanes of one signer that a node requests from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedSelection {
    pub signer: NodeId,
    pub lanes: LaneSet,
    /// The requester's stored height. A newly selected lane starts above it.
    pub stored_height: Height,
    /// The batches that the requester holds above that.
    pub buffered: HeightMask,
}

/// All feeds that a node requests from one peer, in ascending order of signers. It replaces the
/// previous request. A connection starts with all of the peer's own lanes and no others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayRequest {
    pub selections: Vec<FeedSelection>,
    /// Above zero, the requester is short of CPU or bandwidth and prefers not to be a relay.
    pub overload_level: u8,
    /// From the requester to its nearest quorum, if it has one.
    pub quorum_round_trip_ms: Option<u16>,
    /// R5: asks for a few of the peer's own acks per second, instead of feeds.
    pub is_following: bool,
}

impl From<Vec<FeedSelection>> for RelayRequest {
    fn from(selections: Vec<FeedSelection>) -> Self {
        Self { selections, overload_level: 0, quorum_round_trip_ms: None, is_following: false }
    }
}

impl RelayRequest {
    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), PeerFault> {
        self.selections
            .iter()
            .try_for_each(|selection| committee.check_member(selection.signer))?;
        ensure(
            self.selections.is_sorted_by(|left, right| left.signer < right.signer),
            PeerFault::RelayRequest,
        )
    }
}
