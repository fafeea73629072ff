//! Why a proposal, an approval or a succession is refused.

use crate::crypto::Digest;
use crate::membership::ballot::Approver;
use crate::membership::committee::CommitteeError;
use crate::types::error::PeerFault;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GovernanceError {
    #[error("it is for another cluster: it has genesis_digest {actual}; expected {expected}")]
    Cluster { actual: Digest, expected: Digest },
    #[error(
        "the proposal is for epoch {actual}, but the committee is in epoch {expected}; if \
         `rivenhall committee status` does not show its change, propose that again"
    )]
    Epoch { actual: u64, expected: u64 },
    #[error("the proposal has committee_digest {actual}, but its epoch has {expected}")]
    CommitteeDigest { actual: Digest, expected: Digest },
    #[error(
        "the proposal is for attempt {actual}; expected attempt {expected}, so propose it again"
    )]
    Attempt { actual: u32, expected: u32 },
    #[error("the proposal changes nothing")]
    EmptyChange,
    #[error("a proposal that adds governance keys cannot change anything else; propose that next")]
    MixedChange,
    #[error(transparent)]
    Committee(#[from] CommitteeError),
    #[error("firm {0:?} already has a governance key")]
    ExistingKey(String),
    #[error(
        "firms with governance keys would have {voter_count} voters, and a change needs {quorum}; \
         add the keys of more firms with --add-governance-key"
    )]
    TooFewKeys { voter_count: usize, quorum: usize },
    #[error(
        "firms with governance keys have {voter_count} voters, and a change needs {quorum}; first \
         propose only --add-governance-key"
    )]
    KeysNotIntroduced { voter_count: usize, quorum: usize },
    #[error(
        "{0} cannot approve this proposal: a firm approves with its governance key, and the nodes of \
         a firm without one approve only governance keys and attempts"
    )]
    Approver(Approver),
    #[error("the signature of {0} is not valid for this proposal")]
    Signature(Approver),
    #[error("the approvals are empty, repeated or not sorted by approver")]
    ApprovalOrder,
    #[error(
        "{approver} has already approved another proposal in attempt {attempt}; start the next \
         attempt with `rivenhall committee retry`"
    )]
    SecondApproval { approver: Approver, attempt: u32 },
    #[error(
        "the proposal lacks approvals: it has those of {voter_count} voters and needs {threshold}{}, and \
         {} not approved; submit all approvals together, or pass --partial to leave these with the \
         cluster",
        if *is_firm_required { ", including every firm whose keys it adds" } else { "" },
        match missing_firms.as_slice() {
            [firm] => format!("{firm} has"),
            firms => format!("{} have", firms.join(", ")),
        }
    )]
    MissingApprovals {
        voter_count: usize,
        threshold: usize,
        is_firm_required: bool,
        missing_firms: Vec<String>,
    },
    #[error("the firms have already approved another change of epoch {0}; wait for the next epoch")]
    Decided(u64),
    #[error(
        "an earlier attempt may have been decided, so this one must repeat its change; run \
         `rivenhall committee propose` without any change"
    )]
    MustRepeat,
    #[error("attempt {0} is not yet named by the acks of a quorum; try again once they arrive")]
    Unjustified(u32),
    #[error("the acks of the proof are invalid: {0}")]
    Proof(#[from] PeerFault),
}

impl From<GovernanceError> for PeerFault {
    fn from(error: GovernanceError) -> Self {
        Self::Governance(Box::new(error))
    }
}
