//! Acks of data formats 1 and 2. No node signs or sends one any more, but certificates, openings,
//! logs and saved releases hold them forever.
//!
//! Such a statement lists the forked and unreported chains itself, and its incarnations are also the
//! writers'. Its tree is binary, and a leaf is the hash of a tip.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};

use crate::crypto::signed::Signed;
use crate::crypto::{Digest, Domain, merkle};
use crate::types::ack::{Ack, AckProof, AckStatement, ReleaseProof};
use crate::types::ack_tips::{AckTips, TipStatus, hash_tips};
use crate::types::header::Tip;
use crate::types::ids::NodeId;
use crate::types::incarnation::IncarnationView;
use crate::types::progress::Progress;
use crate::wire::codec;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LegacyChainLists {
    forked: Vec<NodeId>,
    unreported: Vec<NodeId>,
}

type CurrentFields = (u64, NodeId, u64, IncarnationView, Digest, Digest);

/// A legacy statement starts with its epoch, which was always 0 and so serves as the variant's tag.
#[derive(Serialize, Deserialize)]
pub(super) enum StatementEncoding {
    Legacy(NodeId, u64, IncarnationView, LegacyChainLists, Digest, Digest),
    Current(CurrentFields),
    Final(CurrentFields),
}

impl From<AckStatement> for StatementEncoding {
    fn from(statement: AckStatement) -> Self {
        let AckStatement {
            epoch,
            is_final,
            signer,
            counter,
            incarnations,
            tips_root,
            progress_digest,
            legacy,
        } = statement;
        match legacy {
            Some(lists) => {
                Self::Legacy(signer, counter, incarnations, *lists, tips_root, progress_digest)
            }
            None => {
                let fields = (epoch, signer, counter, incarnations, tips_root, progress_digest);
                if is_final { Self::Final(fields) } else { Self::Current(fields) }
            }
        }
    }
}

impl From<StatementEncoding> for AckStatement {
    fn from(encoding: StatementEncoding) -> Self {
        let is_final = matches!(encoding, StatementEncoding::Final(_));
        let ((epoch, signer, counter, incarnations, tips_root, progress_digest), legacy) =
            match encoding {
                StatementEncoding::Legacy(signer, counter, incarnations, lists, tips, progress) => {
                    ((0, signer, counter, incarnations, tips, progress), Some(Box::new(lists)))
                }
                StatementEncoding::Current(fields) | StatementEncoding::Final(fields) => {
                    (fields, None)
                }
            };
        Self { epoch, is_final, signer, counter, incarnations, tips_root, progress_digest, legacy }
    }
}

impl LegacyChainLists {
    /// The root that `proof` leads to, if its statement gives the tip of `chain` that `status`, which
    /// is a certificate's or an opening's.
    pub(super) fn fold_proof(
        &self,
        proof: &AckProof,
        chain: NodeId,
        status: TipStatus,
        chain_count: usize,
    ) -> Option<Digest> {
        let known = proof.statement.incarnations.get_incarnation(chain);
        let has_status = match status.superseded_by {
            None => proof.tip.incarnation >= known,
            Some(incarnation) => incarnation == known && !self.unreported.contains(&chain),
        };
        let leaf = hash_tips(&[proof.tip])[0];
        merkle::fold_path(leaf, chain.index(), chain_count, &proof.path)
            .filter(|_| has_status && !self.forked.contains(&chain))
    }
}

/// Returns the function from a chain to its path.
pub(super) fn create_prover(tips: &AckTips) -> impl Fn(NodeId) -> Vec<Digest> + use<> {
    let tree = merkle::Tree::new(hash_tips(&Vec::from_iter(tips.iter_tips())));
    move |chain| tree.get_path(chain.index())
}

/// `None` if `progress` has a status, which no legacy statement signs.
pub(super) fn hash_progress(progress: &Progress) -> Option<Digest> {
    let Progress { delivered, released, status } = progress;
    (*status == Default::default())
        .then(|| Domain::PROGRESS.hash(&codec::encode(&(delivered, released))))
}

/// Serde adapter for a saved release. A liar may have signed overlong varints, which encoding the
/// progress again removes. Peers would reject that proof, so it is dropped.
pub(super) fn deserialize_saved_release<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<ReleaseProof>, D::Error> {
    let proof = Option::<ReleaseProof>::deserialize(deserializer)?;
    Ok(proof.filter(|it| it.statement.has_signed_progress(&it.progress)))
}

/// A node's own ack in its log.
#[derive(Serialize, Deserialize)]
pub(crate) struct LegacyAck(Signed<AckStatement>, Vec<Tip>, Arc<Progress>);

impl From<LegacyAck> for Ack {
    fn from(LegacyAck(statement, tips, progress): LegacyAck) -> Self {
        Self { statement, tips: tips.into_iter().collect(), progress }
    }
}
