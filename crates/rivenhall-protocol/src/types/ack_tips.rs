//! The tips of an ack, and the Merkle tree that lets a certificate show one of them.
//!
//! The tree has one leaf per chain, in the order of the node IDs. A leaf does not contain its ID, so
//! the committee of the ack's epoch decides which chains have one.

use serde::{Deserialize, Serialize};

use crate::crypto::{Digest, Domain, merkle};
use crate::membership::committee::Committee;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Tip;
use crate::types::ids::{Incarnation, NodeId};
use crate::wire::codec;

/// The leaves under one node of the lowest level. Compared with 2, the root takes 15% less time and
/// a certificate is 9% larger (`journal/decisions/ack-encoding.md`).
const GROUP_LENGTH: usize = 4;

/// Why a tip is no vote, but only a report for nodes that recover. An honest signer can prove every
/// incarnation and fork.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TipStatus {
    /// S3: the announced incarnation of the chain's writer, if it is above the tip's.
    pub superseded_by: Option<Incarnation>,
    /// B7: the sender has equivocated.
    pub is_forked: bool,
    /// S4: the tip may omit a vote from a lost disk.
    pub is_unreported: bool,
}

impl TipStatus {
    /// The only status that counts towards a certificate.
    pub const VOTE: Self = Self { superseded_by: None, is_forked: false, is_unreported: false };

    /// S5: the status of every tip in an opening of `incarnation`.
    pub fn new_superseded(incarnation: Incarnation) -> Self {
        Self { superseded_by: Some(incarnation), ..Self::VOTE }
    }
}

/// What an ack states about one chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TipEntry {
    pub tip: Tip,
    pub status: TipStatus,
}

impl From<Tip> for TipEntry {
    fn from(tip: Tip) -> Self {
        Self { tip, status: TipStatus::VOTE }
    }
}

impl TipEntry {
    pub fn is_vote(&self) -> bool {
        self.status == TipStatus::VOTE
    }

    /// B10: whether the ack's report of a batch of `incarnation` counts towards showing it early.
    pub fn is_eligible(&self, incarnation: Incarnation) -> bool {
        self.is_vote() && self.tip.incarnation == incarnation
    }

    /// Whether the tip includes every batch that the signer has helped to certify.
    pub fn is_reported(&self) -> bool {
        !self.status.is_forked && !self.status.is_unreported
    }

    /// The highest incarnation of the chain that the signer knows.
    pub fn writer_incarnation(&self) -> Incarnation {
        self.status.superseded_by.unwrap_or(self.tip.incarnation)
    }
}

/// The statuses other than [`TipStatus::VOTE`], sorted by chain.
pub(crate) type TipStatuses = Vec<(NodeId, TipStatus)>;

/// One [`TipEntry`] per chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AckTips {
    pub(crate) tips: Vec<Tip>,
    pub(crate) statuses: TipStatuses,
}

impl<T: Into<TipEntry>> FromIterator<T> for AckTips {
    fn from_iter<I: IntoIterator<Item = T>>(entries: I) -> Self {
        let mut statuses = Vec::new();
        let tips = entries.into_iter().zip(0..).map(|(entry, chain)| {
            let entry: TipEntry = entry.into();
            statuses.extend((!entry.is_vote()).then_some((NodeId(chain), entry.status)));
            entry.tip
        });
        Self { tips: tips.collect(), statuses }
    }
}

impl AckTips {
    pub fn chain_count(&self) -> usize {
        self.tips.len()
    }

    /// A chain that a later epoch has added is empty.
    #[inline]
    pub fn get_tip(&self, chain: NodeId) -> Tip {
        self.tips.get(chain.index()).copied().unwrap_or_default()
    }

    #[inline]
    pub fn get_entry(&self, chain: NodeId) -> TipEntry {
        let index = self.statuses.binary_search_by_key(&chain, |&(chain, _)| chain);
        let status = index.map_or(TipStatus::VOTE, |index| self.statuses[index].1);
        TipEntry { tip: self.get_tip(chain), status }
    }

    pub fn iter(&self) -> impl Iterator<Item = TipEntry> {
        (0..self.chain_count()).map(|index| self.get_entry(NodeId(index as u16)))
    }

    pub fn iter_tips(&self) -> impl Iterator<Item = Tip> {
        self.tips.iter().copied()
    }

    /// The chains whose tip is no vote.
    pub fn iter_reports(&self) -> impl Iterator<Item = (NodeId, TipStatus)> {
        self.statuses.iter().copied()
    }

    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), PeerFault> {
        let is_complete = self.chain_count() == committee.size();
        ensure(is_complete, PeerFault::Ack("expected one entry per node"))?;
        let is_canonical = self.statuses.is_sorted_by(|earlier, later| earlier.0 < later.0)
            && self.iter_reports().all(|(_, status)| status != TipStatus::VOTE);
        ensure(is_canonical, PeerFault::Ack("the statuses are unsorted or include a vote"))?;
        self.statuses.last().map_or(Ok(()), |&(chain, _)| committee.check_member(chain))
    }

    /// The tips must be valid.
    pub(crate) fn compute_root(&self) -> Digest {
        merkle::compute_root(hash_groups(&self.hash_leaves()))
    }

    /// Returns the function from a chain to its path: the other leaves of its group, and then the
    /// siblings from the bottom up.
    pub(crate) fn create_prover(&self) -> impl Fn(NodeId) -> Vec<Digest> + use<> {
        let leaves = self.hash_leaves();
        let tree = merkle::Tree::new(hash_groups(&leaves));
        move |chain| {
            let group_index = chain.index() / GROUP_LENGTH;
            let mut path = leaves[group_index * GROUP_LENGTH..][..GROUP_LENGTH].to_vec();
            path.remove(chain.index() % GROUP_LENGTH);
            path.extend(tree.get_path(group_index));
            path
        }
    }

    /// The last group is padded with zero digests.
    fn hash_leaves(&self) -> Vec<Digest> {
        let mut leaves = hash_tips(&self.tips);
        for (chain, status) in self.iter_reports() {
            leaves[chain.index()] = hash_status(leaves[chain.index()], status);
        }
        leaves.resize(leaves.len().next_multiple_of(GROUP_LENGTH), Digest::default());
        leaves
    }
}

/// The root that `path` leads to from `entry`, or `None` if it is no path for that chain.
pub(crate) fn fold_path(
    entry: TipEntry,
    chain: NodeId,
    chain_count: usize,
    path: &[Digest],
) -> Option<Digest> {
    let (neighbors, siblings) = path.split_at_checked(GROUP_LENGTH - 1)?;
    let mut group = neighbors.to_vec();
    group.insert(
        chain.index() % GROUP_LENGTH,
        hash_status(hash_tips(&[entry.tip])[0], entry.status),
    );
    let node = hash_groups(&group)[0];
    merkle::fold_path(
        node,
        chain.index() / GROUP_LENGTH,
        chain_count.div_ceil(GROUP_LENGTH),
        siblings,
    )
}

/// A tip is padded with zeros to a block, the unit that SIMD lanes hash.
pub(crate) fn hash_tips(tips: &[Tip]) -> Vec<Digest> {
    Domain::ACK_LEAF.hash_blocks(tips.iter(), |tip, block: &mut [u8; 64]| {
        block[..8].copy_from_slice(&tip.incarnation.0.to_le_bytes());
        block[8..16].copy_from_slice(&tip.height.0.to_le_bytes());
        block[16..48].copy_from_slice(&tip.digest.0);
    })
}

/// The leaf of an entry. That of a vote is the hash of its tip, so votes pay nothing for statuses.
fn hash_status(tip_hash: Digest, status: TipStatus) -> Digest {
    match status {
        TipStatus::VOTE => tip_hash,
        _ => Domain::ACK_REPORT.hash_parts(&[&tip_hash.0, &codec::encode(&status)]),
    }
}

fn hash_groups(leaves: &[Digest]) -> Vec<Digest> {
    let groups = leaves.as_chunks::<GROUP_LENGTH>().0;
    Domain::ACK_GROUP.hash_blocks(groups.iter(), |group, input: &mut [u8; 32 * GROUP_LENGTH]| {
        for (bytes, leaf) in input.as_chunks_mut().0.iter_mut().zip(group) {
            *bytes = leaf.0;
        }
    })
}
