//! Incarnations. A voter's disowns what its node may have signed before a disk loss (B8, S3). A
//! writer's gives one node of a firm the right to extend one chain (O4).
//!
//! | Bits  | 63 | 62 to 40 | 39 to 28 | 27 to 1 | 0 |
//! |-------|----|----------|----------|---------|---|
//! | Voter  | 0 | round    | nonce    | nonce   | final |
//! | Writer | 1 | round    | writer   | nonce   | nonce |
//!
//! A chain that never had a writer incarnation follows the voter incarnations of its node.

use serde::{Deserialize, Serialize};

use crate::crypto::Domain;
use crate::crypto::signed::{Hashable, Signable, Signed};
use crate::membership::committee::Committee;
use crate::types::error::{PeerFault, ensure};
use crate::types::ids::{Incarnation, NodeId};
use crate::wire::codec::deserialize_trailer;

const NONCE_BITS: u32 = 40;
const FINAL_BIT: u64 = 1;
const WRITER_FLAG: u64 = 1 << 63;
const WRITER_NONCE_BITS: u32 = 28;
const _: () = assert!(Committee::MAX_SIZE <= 1 << (NONCE_BITS - WRITER_NONCE_BITS));

impl Incarnation {
    /// S3: a recovery announces this many consecutive rounds, and opens the last.
    pub const ROUNDS_PER_RECOVERY: u64 = 2;

    /// Every incarnation that names a writer is above this one.
    pub(crate) const MAX_VOTER: Self = Self(WRITER_FLAG - 1);

    /// The part above the random bits.
    pub fn round(self) -> u64 {
        (self.0 & !WRITER_FLAG) >> NONCE_BITS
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

    /// O4: an incarnation of `writer` above this one. `None` in the last round.
    pub fn create_for_writer(self, writer: NodeId, nonce: u128) -> Option<Self> {
        let base = if self.get_writer().is_some() { self.0 } else { WRITER_FLAG };
        let round_bits = (base | ((1 << NONCE_BITS) - 1)).checked_add(1)?;
        let nonce_bits = nonce as u64 & ((1 << WRITER_NONCE_BITS) - 1);
        Some(Self(round_bits | u64::from(writer.0) << WRITER_NONCE_BITS | nonce_bits))
    }

    /// O4: the node that signs under this incarnation. `None` for a voter's.
    #[inline]
    pub fn get_writer(self) -> Option<NodeId> {
        let writer = (self.0 & ((1 << NONCE_BITS) - 1)) >> WRITER_NONCE_BITS;
        (self.0 & WRITER_FLAG != 0).then_some(NodeId(writer as u16))
    }

    /// O4: only a voter of its firm may write `chain`.
    pub(crate) fn check_writer(
        self,
        chain: NodeId,
        committee: &Committee,
    ) -> Result<(), PeerFault> {
        committee.check_member(chain)?;
        let is_allowed = self
            .get_writer()
            .is_none_or(|it| committee.get_firm_of(chain).contains(&it) && committee.is_voter(it));
        ensure(is_allowed, PeerFault::Header("the writer is no voter of the chain's firm"))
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

/// S3, O4: supersedes the lower incarnations of the voter `node` or of its chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub epoch: u64,
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Whether `incarnation` is read as a writer's. Earlier releases omit this field, and their liars
    /// could announce any value as a voter's (U1).
    #[serde(deserialize_with = "deserialize_trailer")]
    pub has_writer: bool,
}

impl Announcement {
    pub fn new(epoch: u64, node: NodeId, incarnation: Incarnation) -> Self {
        Self { epoch, node, incarnation, has_writer: incarnation.get_writer().is_some() }
    }

    /// O4: `None` for a voter's announcement.
    pub fn get_writer(&self) -> Option<NodeId> {
        self.incarnation.get_writer().filter(|_| self.has_writer)
    }
}

impl SignedAnnouncement {
    pub(crate) fn verify(&self, committee: &Committee) -> Result<(), PeerFault> {
        if self.has_writer {
            self.incarnation.check_writer(self.node, committee.resolve_epoch(self.epoch)?)?;
        }
        let is_consistent = self.has_writer == self.incarnation.get_writer().is_some();
        let is_legacy = !self.has_writer && committee.has_legacy_history();
        ensure(
            is_consistent || is_legacy,
            PeerFault::Header("has_writer contradicts its incarnation"),
        )?;
        self.verify_signature(committee)
    }
}

impl Hashable for Announcement {
    const DOMAIN: Domain = Domain::ANNOUNCEMENT;
}

impl Signable for Announcement {
    fn signer(&self) -> NodeId {
        self.get_writer().unwrap_or(self.node)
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
