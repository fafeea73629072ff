//! Incarnations: how a node that lost its disk disowns what it may have signed (B8, S3).

use serde::{Deserialize, Serialize};

use crate::crypto::Domain;
use crate::crypto::signed::{Hashable, Signable, Signed};
use crate::membership::committee::Committee;
use crate::types::error::{PeerFault, ensure};
use crate::types::ids::{Incarnation, NodeId};

const NONCE_BITS: u32 = 40;
const FINAL_BIT: u64 = 1;

impl Incarnation {
    /// S3: a recovery announces this many consecutive rounds, and opens the last.
    pub const ROUNDS_PER_RECOVERY: u64 = 2;

    /// The part above the random bits.
    pub fn round(self) -> u64 {
        self.0 >> NONCE_BITS
    }

    /// How many recoveries the node has started. Interrupted ones may not count.
    pub fn count(self) -> u64 {
        self.round().div_ceil(Self::ROUNDS_PER_RECOVERY)
    }

    /// An incarnation of the next round whose low bits are random. A node that has forgotten its
    /// incarnations may repeat a round, but an ack that names this value was signed after this call.
    pub fn create_successor(self, nonce: u128) -> Self {
        let nonce_mask = (1 << NONCE_BITS) - 1;
        Self((self.0 | nonce_mask).saturating_add(1) | (nonce as u64 & nonce_mask))
    }

    /// S2: whether the recovery that has announced this incarnation may sign under it.
    pub(crate) fn is_final(self) -> bool {
        self.0 & FINAL_BIT != 0
    }

    /// Replaces one of the random bits.
    pub(crate) fn with_final(self, is_final: bool) -> Self {
        Self(self.0 & !FINAL_BIT | if is_final { FINAL_BIT } else { 0 })
    }
}

pub type SignedAnnouncement = Signed<Announcement>;

/// S3: `node` supersedes its incarnations below this one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub epoch: u64,
    pub node: NodeId,
    pub incarnation: Incarnation,
}

impl Hashable for Announcement {
    const DOMAIN: Domain = Domain::ANNOUNCEMENT;
}

impl Signable for Announcement {
    fn signer(&self) -> NodeId {
        self.node
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }
}

/// B8: the voters' incarnations above 0 that the signer of an ack knows, its own included, sorted by
/// node. An honest signer can prove each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncarnationView(pub Vec<(NodeId, Incarnation)>);

impl IncarnationView {
    pub fn get_incarnation(&self, node: NodeId) -> Incarnation {
        let index = self.0.binary_search_by_key(&node, |&(node, _)| node);
        index.map_or(Incarnation(0), |index| self.0[index].1)
    }

    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), PeerFault> {
        let is_sorted = self.0.is_sorted_by(|earlier, later| earlier.0 < later.0);
        ensure(is_sorted, PeerFault::Ack("the incarnations are not sorted by node"))?;
        self.0.last().map_or(Ok(()), |&(node, _)| committee.check_member(node))
    }
}
