//! The body of an incarnation's first batch (S5): the proof that the batch extends everything
//! that earlier incarnations can have had certified.

use serde::{Deserialize, Serialize};

use crate::crypto::{Domain, SigningKey};
use crate::membership::committee::Committee;
use crate::types::ack::AckProof;
use crate::types::ack_tips::TipStatus;
use crate::types::batch::Batch;
use crate::types::certificate::verify_acks;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::{Evidence, HeaderFields, SignedHeader, Slot, Tip};
use crate::types::ids::{Height, Incarnation};
use crate::types::incarnation::SignedAnnouncement;
use crate::wire::codec;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opening {
    pub announcement: SignedAnnouncement,
    pub parent_incarnation: Incarnation,
    /// The sender's chain in acks of q nodes that name the announced incarnation.
    pub acks: Vec<AckProof>,
    /// O7: replaces the ack of the node that it accuses, which could have reported anything. It is
    /// encoded after the other fields, and only if present.
    #[serde(skip)]
    pub evidence: Option<Evidence>,
}

impl Opening {
    /// Fills in the incarnation and the `fields` that describe the body, and signs.
    pub fn sign(&self, mut fields: HeaderFields, committee: &Committee, key: &SigningKey) -> Batch {
        let mut body = codec::encode(self);
        body.extend(self.evidence.iter().flat_map(codec::encode));
        fields.incarnation = self.announcement.incarnation;
        fields.body_bytes = body.len() as u32;
        fields.body_digest = Domain::OPENING.hash(&body);
        fields.range.is_last = fields.range.is_closed_by(fields.body_bytes, committee.limits());
        Batch { header: SignedHeader::new(fields, committee, key), body: body.into() }
    }

    /// No earlier incarnation can get a batch above this slot certified.
    pub(crate) fn get_parent_slot(&self, header: &HeaderFields) -> Slot {
        (self.parent_incarnation, Height(header.height.0 - 1))
    }

    /// S5: what a node covers before it acks this opening. The parent is included because of its
    /// incarnation: with a false one, the opening would not displace other branches (B4).
    pub(crate) fn list_tips(&self, header: &HeaderFields) -> impl Iterator<Item = Tip> {
        let (incarnation, height) = self.get_parent_slot(header);
        let parent = Tip { incarnation, height, digest: header.parent };
        self.acks.iter().map(|ack| ack.tip).chain([parent])
    }

    /// The part of S5 that needs no state. The header of `batch` is valid.
    pub(crate) fn decode(batch: &Batch, committee: &Committee) -> Result<Self, PeerFault> {
        let check = |condition, rule| ensure(condition, PeerFault::Opening(rule));
        let (header, sender) = (&batch.header, batch.header.sender);
        check(Domain::OPENING.hash(&batch.body) == header.body_digest, "wrong body_digest")?;
        let (mut opening, trailer) = postcard::take_from_bytes::<Self>(&batch.body)?;
        opening.evidence = (!trailer.is_empty()).then(|| codec::decode(trailer)).transpose()?;
        let announced = (opening.announcement.node, opening.announcement.incarnation);
        check(announced == (sender, header.incarnation), "another incarnation is announced")?;
        let has_same_writer = opening.announcement.get_writer() == header.get_writer();
        check(has_same_writer, "another writer is announced")?;
        let is_above = |ack: &AckProof| ack.tip.slot() > opening.get_parent_slot(header);
        check(!opening.acks.iter().any(is_above), "a tip is above the parent")?;
        opening.announcement.verify_signature(committee)?;
        if let Some(evidence) = &opening.evidence {
            let is_accused = |ack: &AckProof| ack.statement.signer == evidence.signer();
            check(!opening.acks.iter().any(is_accused), "the accused node counts twice")?;
            evidence.verify(committee)?;
        }
        // M8: the header alone then shows whether the reports are retired.
        let committee = committee.resolve_epoch(header.epoch)?;
        let has_accused_voter =
            opening.evidence.as_ref().is_some_and(|it| committee.is_voter(it.signer()));
        let ack_count = committee.quorum() - usize::from(has_accused_voter);
        let status = TipStatus::new_superseded(header.incarnation);
        verify_acks(&opening.acks, ack_count, sender, status, committee)?;
        Ok(opening)
    }
}
