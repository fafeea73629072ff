//! Endorsements: the statements of `f+1` voters that replace the keys of a retired epoch (M8, M14).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::crypto::signed::{Hashable, Signable, Signed};
use crate::crypto::{Digest, Domain};
use crate::membership::committee::Committee;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId};
use crate::types::range::RangeId;

/// Asks whether a voter has delivered the header with this digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndorsementRequest {
    /// G2: a voter that has only its shard finds the header in that range's proof.
    pub range: RangeId,
    pub height: Height,
    pub header_digest: Digest,
}

impl From<&Header> for EndorsementRequest {
    fn from(header: &Header) -> Self {
        Self { range: header.range_id(), height: header.height, header_digest: header.digest() }
    }
}

/// The signer has delivered the header, and so its ancestors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// The signer's latest.
    pub epoch: u64,
    pub signer: NodeId,
    pub header_digest: Digest,
}

impl Hashable for Endorsement {
    const DOMAIN: Domain = Domain::ENDORSEMENT;
}

impl Signable for Endorsement {
    fn signer(&self) -> NodeId {
        self.signer
    }

    fn epoch(&self) -> u64 {
        self.epoch
    }
}

impl Signed<Endorsement> {
    pub(crate) fn verify(&self, latest: &Committee) -> Result<(), PeerFault> {
        let is_voter = latest.resolve_epoch(self.epoch)?.is_voter(self.signer);
        ensure(is_voter, PeerFault::Certificate("an endorsement is not a voter's"))?;
        self.verify_signature(latest)
    }
}

/// Checks that more than `f` voters of one epoch have endorsed `header`, and returns that epoch.
pub(crate) fn verify_endorsements(
    endorsements: &[Signed<Endorsement>],
    header: &Header,
    latest: &Committee,
) -> Result<u64, PeerFault> {
    let epoch = endorsements.first().map_or(0, |it| it.epoch);
    let signers = BTreeSet::from_iter(endorsements.iter().map(|it| it.signer));
    let is_complete = signers.len() > latest.resolve_epoch(epoch)?.max_faulty()
        && endorsements.iter().all(|it| (it.epoch, it.header_digest) == (epoch, header.digest()));
    ensure(
        is_complete,
        PeerFault::Certificate("the endorsements are too few, or of another batch"),
    )?;
    endorsements.iter().try_for_each(|it| it.verify(latest)).map(|()| epoch)
}
