//! What peers tell each other about the next committee, and about the firms' keys.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::crypto::signed::Signed;
use crate::membership::ballot::Ballot;
use crate::membership::committee::Committee;
use crate::membership::error::GovernanceError;
use crate::membership::succession::Succession;
use crate::types::endorsement::{Endorsement, EndorsementRequest};
use crate::wire::directory_message::DirectoryMessage;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GovernanceMessage {
    Ballot(Ballot),
    Succession(Succession),
    /// The sender's latest epoch. The receiver responds with the succession that ends it, or else with
    /// its ballots and its newest ack.
    Request {
        epoch: u64,
    },
    /// The sender may have a succession that the receiver lacks. A decoder returns this for each
    /// message of an epoch that it cannot verify yet.
    LaterEpoch,
    /// M8
    EndorsementRequest(EndorsementRequest),
    Endorsement(Signed<Endorsement>),
    Directory(DirectoryMessage),
}

impl GovernanceMessage {
    /// A message of another epoch says only how far its sender is.
    pub(super) fn verify(self, committee: &Committee) -> Result<Self, GovernanceError> {
        Ok(match self {
            Self::Ballot(ballot) => match ballot.proposal.epoch.cmp(&committee.epoch()) {
                Ordering::Less => Self::Request { epoch: ballot.proposal.epoch },
                Ordering::Equal => Self::Ballot(ballot.verify(committee)?.into_inner()),
                Ordering::Greater => Self::LaterEpoch,
            },
            Self::Succession(succession) if succession.get_epoch() == committee.epoch() => {
                succession.verify(committee)?;
                Self::Succession(succession)
            }
            Self::Succession(_) => Self::LaterEpoch,
            Self::Directory(message) => Self::Directory(message.verify(committee)?),
            Self::Endorsement(endorsement) if endorsement.epoch <= committee.epoch() => {
                endorsement.verify(committee)?;
                Self::Endorsement(endorsement)
            }
            Self::Endorsement(_) => Self::LaterEpoch,
            Self::Request { .. } | Self::EndorsementRequest(_) | Self::LaterEpoch => self,
        })
    }
}
