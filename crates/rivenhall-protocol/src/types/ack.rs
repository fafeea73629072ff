//! Acks: one signature over the tip of every chain and the signer's progress.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::crypto::merkle;
use crate::crypto::signed::{Hashable, Hashed, Signable, Signed};
use crate::crypto::{Digest, Domain, SigningKey};
use crate::membership::committee::Committee;
use crate::types::chain_vector::Position;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Tip;
use crate::types::ids::{Incarnation, NodeId};
use crate::types::incarnation::Knowledge;

/// The signed part of an ack. A certificate shows it with one tip and without the progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AckStatement {
    pub epoch: u64,
    pub signer: NodeId,
    /// Rises with every ack of one incarnation.
    pub counter: u64,
    pub knowledge: Knowledge,
    pub tips_root: Digest,
    pub progress_digest: Digest,
}

impl Hashable for AckStatement {
    const DOMAIN: Domain = Domain::ACK;
}

impl Signable for AckStatement {
    fn signer(&self) -> NodeId {
        self.signer
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }
}

impl AckStatement {
    /// Orders the acks of one signer.
    pub fn version(&self) -> (Incarnation, u64) {
        (self.knowledge.get_incarnation(self.signer), self.counter)
    }

    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), PeerFault> {
        committee.check_member(self.signer)?;
        self.knowledge.validate(committee)
    }
}

/// Vector clocks with one height per chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub delivered: Position,
    /// What the signer will never fetch from a peer again.
    pub released: Position,
}

impl Hashable for Progress {
    const DOMAIN: Domain = Domain::PROGRESS;
}

/// An ack that has not necessarily been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    pub statement: Signed<AckStatement>,
    /// Indexed by chain. The ack covers each tip and its ancestors.
    pub tips: Vec<Tip>,
    pub progress: Hashed<Progress>,
}

impl Ack {
    pub fn sign(
        signer: NodeId,
        counter: u64,
        knowledge: Knowledge,
        tips: Vec<Tip>,
        progress: Progress,
        committee: &Committee,
        key: &SigningKey,
    ) -> Self {
        let progress = Hashed::new(progress);
        let statement = AckStatement {
            epoch: committee.epoch(),
            signer,
            counter,
            knowledge,
            tips_root: merkle::compute_root(hash_leaves(&tips)),
            progress_digest: progress.digest(),
        };
        Self { statement: Signed::new(statement, committee, key), tips, progress }
    }

    pub fn signer(&self) -> NodeId {
        self.statement.signer
    }

    /// The entry for `chain` alone. Panics if the ack has none.
    pub fn prove_tip(&self, chain: NodeId) -> AckProof {
        AckProof::create_prover(&self.statement, &self.tips)(chain)
    }

    /// Checks that every vector can be indexed by chain.
    pub(crate) fn validate(&self, committee: &Committee) -> Result<(), PeerFault> {
        self.statement.validate(committee)?;
        let Progress { delivered, released } = &*self.progress;
        let is_complete = [self.tips.len(), delivered.chain_count(), released.chain_count()]
            == [committee.size(); 3];
        ensure(is_complete, PeerFault::Ack("expected one entry per node"))
    }

    /// Checks everything but the signature.
    pub(crate) fn verify_content(&self, committee: &Committee) -> Result<(), PeerFault> {
        self.validate(committee)?;
        let is_signed_content = self.statement.progress_digest == self.progress.digest()
            && self.statement.tips_root == merkle::compute_root(hash_leaves(&self.tips));
        ensure(is_signed_content, PeerFault::Ack("tips or progress differ from the signed digest"))
    }
}

/// An ack whose signature is right.
#[derive(Clone, Debug)]
pub struct VerifiedAck(pub(crate) Ack);

impl Deref for VerifiedAck {
    type Target = Ack;

    #[inline]
    fn deref(&self) -> &Ack {
        &self.0
    }
}

/// One chain's entry of an ack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AckProof {
    pub statement: Signed<AckStatement>,
    pub tip: Tip,
    /// From the tip's leaf to `statement.tips_root`.
    pub path: Vec<Digest>,
}

impl AckProof {
    /// Returns the function from a chain to its entry. All calls share one Merkle tree.
    pub(crate) fn create_prover(
        statement: &Signed<AckStatement>,
        tips: &[Tip],
    ) -> impl Fn(NodeId) -> Self {
        let tree = merkle::Tree::new(hash_leaves(tips));
        move |chain| Self {
            statement: statement.clone(),
            tip: tips[chain.index()],
            path: tree.get_path(chain.index()),
        }
    }

    /// Checks everything but the signature.
    pub(crate) fn verify_content(
        &self,
        chain: NodeId,
        committee: &Committee,
    ) -> Result<(), PeerFault> {
        self.statement.validate(committee)?;
        let leaf = hash_leaves(&[self.tip])[0];
        let root = merkle::fold_path(leaf, chain.index(), committee.size(), &self.path);
        let fault = PeerFault::Certificate("a tip is not part of its ack");
        ensure(root == Some(self.statement.tips_root), fault)
    }
}

/// G5: an ack without its tips. With it, one peer can show a node what that node has released.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseProof {
    pub statement: Signed<AckStatement>,
    pub progress: Hashed<Progress>,
}

impl ReleaseProof {
    pub(crate) fn verify(&self, committee: &Committee) -> Result<(), PeerFault> {
        self.statement.validate(committee)?;
        let Progress { delivered, released } = &*self.progress;
        let is_valid = [delivered.chain_count(), released.chain_count()] == [committee.size(); 2]
            && self.statement.progress_digest == self.progress.digest();
        ensure(
            is_valid,
            PeerFault::Ack("progress is incomplete or differs from the signed digest"),
        )?;
        self.statement.verify_signature(committee)
    }
}

/// A leaf is padded with zeros to a block, the unit that SIMD lanes hash.
fn hash_leaves(tips: &[Tip]) -> Vec<Digest> {
    Domain::ACK_LEAF.hash_blocks(tips.iter(), |tip, block| {
        block[..8].copy_from_slice(&tip.incarnation.0.to_le_bytes());
        block[8..16].copy_from_slice(&tip.height.0.to_le_bytes());
        block[16..48].copy_from_slice(&tip.digest.0);
    })
}
