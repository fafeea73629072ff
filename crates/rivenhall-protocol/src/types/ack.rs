//! Acks: one signature over the tip of every chain and the signer's progress.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::crypto::signed::{Hashable, Signable, Signed};
use crate::crypto::{Digest, Domain, SigningKey};
use crate::membership::committee::Committee;
use crate::types::ack_tips::{AckTips, TipEntry, TipStatus, fold_path};
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Tip;
use crate::types::ids::{Incarnation, NodeId};
use crate::types::incarnation::IncarnationView;
use crate::types::legacy::{self, LegacyChainLists, StatementEncoding};
use crate::types::progress::Progress;

/// The signed part of an ack. A certificate repeats it for each vote, so whatever concerns one chain
/// belongs in a [`TipStatus`], and anything else in the [`Progress`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StatementEncoding", into = "StatementEncoding")]
pub struct AckStatement {
    pub epoch: u64,
    /// M5: the signer has the succession of `epoch`. The ack is no vote and no report.
    pub is_final: bool,
    pub signer: NodeId,
    /// Rises with every ack of one incarnation.
    pub counter: u64,
    pub incarnations: IncarnationView,
    pub tips_root: Digest,
    pub progress_digest: Digest,
    pub(super) legacy: Option<Box<LegacyChainLists>>,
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
        (self.incarnations.get_incarnation(self.signer), self.counter)
    }

    /// Whether a release with data format 1 or 2 has signed this.
    pub fn is_legacy(&self) -> bool {
        self.legacy.is_some()
    }

    /// Returns the committee of the statement's epoch, which `latest` or a predecessor must be.
    pub(crate) fn validate<'a>(&self, latest: &'a Committee) -> Result<&'a Committee, PeerFault> {
        let committee = latest.resolve_epoch(self.epoch)?;
        committee.check_member(self.signer)?;
        self.incarnations.validate(committee).map(|()| committee)
    }

    pub(super) fn has_signed_progress(&self, progress: &Progress) -> bool {
        match self.legacy {
            Some(_) => legacy::hash_progress(progress) == Some(self.progress_digest),
            None => progress.compute_digest() == self.progress_digest,
        }
    }
}

/// An ack that has not necessarily been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    pub statement: Signed<AckStatement>,
    /// The ack covers each tip and its ancestors.
    pub tips: AckTips,
    pub progress: Arc<Progress>,
}

impl Ack {
    /// A [`Tip`] among `entries` is a vote.
    pub fn sign(
        signer: NodeId,
        counter: u64,
        incarnations: IncarnationView,
        entries: impl IntoIterator<Item = impl Into<TipEntry>>,
        progress: Progress,
        committee: &Committee,
        key: &SigningKey,
    ) -> Self {
        let content = (AckTips::from_iter(entries), progress);
        Self::sign_in_epoch((committee, false), signer, counter, incarnations, content, key)
    }

    /// Like [`Self::sign`], for an ack that is final in the epoch of `committee` if `is_final`.
    pub fn sign_in_epoch(
        (committee, is_final): (&Committee, bool),
        signer: NodeId,
        counter: u64,
        incarnations: IncarnationView,
        (tips, progress): (AckTips, Progress),
        key: &SigningKey,
    ) -> Self {
        let statement = AckStatement {
            epoch: committee.epoch(),
            is_final,
            signer,
            counter,
            incarnations,
            tips_root: tips.compute_root(),
            progress_digest: progress.compute_digest(),
            legacy: None,
        };
        Self { statement: Signed::new(statement, committee, key), tips, progress: progress.into() }
    }

    pub fn signer(&self) -> NodeId {
        self.statement.signer
    }

    #[inline]
    pub fn get_tip(&self, chain: NodeId) -> Tip {
        self.tips.get_tip(chain)
    }

    #[inline]
    pub fn get_entry(&self, chain: NodeId) -> TipEntry {
        self.tips.get_entry(chain)
    }

    /// The entry for `chain` alone. Panics if the ack has none.
    pub fn prove_tip(&self, chain: NodeId) -> AckProof {
        AckProof::create_prover(&self.statement, &self.tips)(chain)
    }

    /// Checks that every vector has one entry per chain of its epoch.
    pub(crate) fn validate(&self, latest: &Committee) -> Result<(), PeerFault> {
        self.tips.validate(self.statement.validate(latest)?)?;
        self.progress.validate(&self.statement, latest)
    }

    /// Checks everything but the signature.
    pub(crate) fn verify_content(&self, committee: &Committee) -> Result<(), PeerFault> {
        self.validate(committee)?;
        ensure(!self.statement.is_legacy(), PeerFault::Ack("it has an earlier release's format"))?;
        let is_signed_content = self.statement.has_signed_progress(&self.progress)
            && self.statement.tips_root == self.tips.compute_root();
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

/// One chain's entry of an ack. It omits the [`TipStatus`], because each use requires a specific one.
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
        tips: &AckTips,
    ) -> impl Fn(NodeId) -> Self {
        let get_path: Box<dyn Fn(NodeId) -> Vec<Digest>> = match statement.legacy {
            Some(_) => Box::new(legacy::create_prover(tips)),
            None => Box::new(tips.create_prover()),
        };
        move |chain| Self {
            statement: statement.clone(),
            tip: tips.get_tip(chain),
            path: get_path(chain),
        }
    }

    /// Checks everything but the signature.
    pub(crate) fn verify_content(
        &self,
        chain: NodeId,
        status: TipStatus,
        committee: &Committee,
    ) -> Result<(), PeerFault> {
        let committee = self.statement.validate(committee)?;
        committee.check_member(chain)?;
        let root = match &self.statement.legacy {
            Some(lists) => lists.fold_proof(self, chain, status, committee.size()),
            None => {
                fold_path(TipEntry { tip: self.tip, status }, chain, committee.size(), &self.path)
            }
        };
        let fault = PeerFault::Certificate("a tip is not part of its ack with the required status");
        ensure(root == Some(self.statement.tips_root), fault)
    }
}

/// G5: an ack without its tips. With it, one peer can show a node what that node has released.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseProof {
    pub statement: Signed<AckStatement>,
    pub progress: Arc<Progress>,
}

impl ReleaseProof {
    pub(crate) fn verify(&self, latest: &Committee) -> Result<(), PeerFault> {
        let committee = self.statement.validate(latest)?;
        self.progress.validate(&self.statement, latest)?;
        let fault = PeerFault::Ack("progress differs from the signed digest");
        ensure(self.statement.has_signed_progress(&self.progress), fault)?;
        self.statement.verify_signature(committee)
    }
}
