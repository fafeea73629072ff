//! Incarnations: how a node that lost its disk disowns what it may have signed (B8, S3).

use serde::{Deserialize, Serialize};

use crate::crypto::Domain;
use crate::crypto::signed::{Hashable, Signable, Signed};
use crate::membership::committee::Committee;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Tip;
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

/// What the signer of an ack knows of the members. An honest signer can prove every incarnation and
/// fork.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Knowledge {
    /// B8: the incarnations above 0, the signer's own included, sorted by node.
    pub incarnations: Vec<(NodeId, Incarnation)>,
    /// B7: the senders that have equivocated, sorted.
    pub forked_chains: Vec<NodeId>,
    /// S4: the other chains whose tip may omit a vote from a lost disk, sorted.
    pub unreported_chains: Vec<NodeId>,
}

impl Knowledge {
    pub fn get_incarnation(&self, node: NodeId) -> Incarnation {
        let index = self.incarnations.binary_search_by_key(&node, |&(node, _)| node);
        index.map_or(Incarnation(0), |index| self.incarnations[index].1)
    }

    pub fn is_forked(&self, chain: NodeId) -> bool {
        self.forked_chains.binary_search(&chain).is_ok()
    }

    /// Whether the ack's tip of `chain` includes every batch that the signer has helped to certify.
    pub fn is_reported(&self, chain: NodeId) -> bool {
        !self.is_forked(chain) && self.unreported_chains.binary_search(&chain).is_err()
    }

    /// Whether the ack's `tip` of `chain` counts towards a certificate. A forked (B7) or
    /// superseded (S3) tip is only a report for nodes that recover.
    pub fn is_vote(&self, chain: NodeId, tip: Tip) -> bool {
        tip.incarnation >= self.get_incarnation(chain) && !self.is_forked(chain)
    }

    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), PeerFault> {
        let is_sorted = self.incarnations.is_sorted_by(|earlier, later| earlier.0 < later.0)
            && [&self.forked_chains, &self.unreported_chains]
                .iter()
                .all(|chains| chains.is_sorted_by(|earlier, later| earlier < later));
        ensure(is_sorted, PeerFault::Ack("incarnations or forked chains are not sorted by node"))?;
        // Keeps a statement within the size that an opening has space for.
        let is_disjoint = !self.unreported_chains.iter().any(|&chain| self.is_forked(chain));
        ensure(is_disjoint, PeerFault::Ack("a chain is both forked and unreported"))?;
        let last_nodes = [
            self.incarnations.last().map(|(node, _)| node),
            self.forked_chains.last(),
            self.unreported_chains.last(),
        ];
        last_nodes.into_iter().flatten().try_for_each(|&node| committee.check_member(node))
    }
}
