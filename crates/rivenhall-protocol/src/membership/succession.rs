//! What acks say about the next committee, and the proofs that consist of such acks (M3, M4).

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::membership::ballot::{Ballot, Proposal};
use crate::membership::change::Change;
use crate::membership::committee::Committee;
use crate::membership::error::GovernanceError;
use crate::types::error::{PeerFault, ensure};
use crate::types::status_proof::{StatusProof, verify_status_quorum};

/// The part of an ack that chooses the next committee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// M4: the signer accepts no proposal of a lower attempt.
    pub attempt: u32,
    /// The signer's last acceptance. It is only a report if its attempt is lower.
    pub acceptance: Option<Acceptance>,
    /// M9: the attempt of an approved change whose seals the signer's deliveries do not pass. M8: or of an
    /// approved retirement for which the signer is ready.
    pub sealing_attempt: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub attempt: u32,
    /// M10: `None` if the signer has not checked the change, and its lost disk may have accepted it.
    pub successor_digest: Option<Digest>,
}

impl Acceptance {
    pub(crate) fn new(attempt: u32, change: &Change, committee: &Committee) -> Self {
        Self { attempt, successor_digest: Some(change.compute_successor_digest(committee)) }
    }

    pub(crate) fn is_adopted(&self) -> bool {
        self.successor_digest.is_none()
    }
}

impl Vote {
    /// M3: whether this vote counts towards a succession.
    pub(crate) fn accepts(&self, acceptance: Acceptance) -> bool {
        self.attempt == acceptance.attempt && self.acceptance == Some(acceptance)
    }

    pub(crate) fn get_accepted_attempt(&self) -> Option<u32> {
        self.acceptance.map(|it| it.attempt)
    }

    /// Whether the signer has accepted nothing after `max_attempt`.
    pub(crate) fn has_no_acceptance_after(&self, max_attempt: Option<u32>) -> bool {
        self.get_accepted_attempt() <= max_attempt
    }
}

/// M3: the proof that `change` ends its epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Succession {
    pub attempt: u32,
    pub change: Change,
    pub acks: Vec<StatusProof>,
}

impl Succession {
    /// The epoch that it ends.
    pub fn get_epoch(&self) -> u64 {
        self.acks.first().map_or(0, |ack| ack.statement.epoch)
    }

    pub fn verify(&self, committee: &Committee) -> Result<(), GovernanceError> {
        self.change.validate(committee)?;
        let acceptance = Acceptance::new(self.attempt, &self.change, committee);
        let is_accepted = self.acks.iter().all(|ack| ack.status.vote.accepts(acceptance));
        ensure(is_accepted, PeerFault::Certificate("an ack does not accept the change"))?;
        Ok(verify_status_quorum(&self.acks, committee)?)
    }
}

/// M4: the proof that no earlier attempt has decided a change, except perhaps that of `approved`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Justification {
    pub acks: Vec<StatusProof>,
    /// An approved change of an earlier attempt that is at least as high as each acceptance in `acks`.
    pub approved: Option<Ballot>,
}

impl Justification {
    pub fn get_repeated_change(&self) -> Option<&Change> {
        self.approved.as_ref()?.proposal.change.as_ref()
    }

    /// Checks that a firm may approve `proposal`. Only a change after the first attempt needs a
    /// `justification`.
    pub fn verify_proposal(
        justification: Option<&Self>,
        proposal: &Proposal,
        committee: &Committee,
    ) -> Result<(), GovernanceError> {
        proposal.validate(committee)?;
        let Proposal { attempt: attempt @ 1.., change: Some(change), .. } = proposal else {
            return Ok(());
        };
        let Self { acks, approved } =
            justification.ok_or(GovernanceError::Unjustified(*attempt))?;
        if let Some(ballot) = approved {
            let is_approved = ballot.clone().verify(committee)?.is_complete(committee);
            let is_earlier = ballot.proposal.attempt < *attempt;
            ensure(is_approved && is_earlier, GovernanceError::Unjustified(*attempt))?;
            ensure(ballot.proposal.change.as_ref() == Some(change), GovernanceError::MustRepeat)?;
        }
        let max_attempt = approved.as_ref().map(|ballot| ballot.proposal.attempt);
        let is_report =
            |vote: Vote| vote.attempt == *attempt && vote.has_no_acceptance_after(max_attempt);
        let has_reports = acks.iter().all(|ack| is_report(ack.status.vote));
        ensure(has_reports, GovernanceError::Unjustified(*attempt))?;
        Ok(verify_status_quorum(acks, committee)?)
    }
}
