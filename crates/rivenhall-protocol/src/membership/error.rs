//! Why a proposal, an approval or a succession is refused.

use crate::crypto::{Digest, PublicKey};
use crate::key_directory::DirectoryError;
use crate::membership::ballot::Approver;
use crate::membership::committee::CommitteeError;
use crate::types::error::{InvalidInput, PeerFault};
use crate::types::ids::NodeId;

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
    #[error("its history ends epoch {0} with another change than the committee file does")]
    OtherHistory(u64),
    #[error("the proposal changes nothing")]
    EmptyChange,
    #[error(
        "a proposal that adds or replaces governance keys cannot change anything else; propose that next"
    )]
    MixedChange,
    #[error("the change has {size_bytes} bytes; expected at most {max_bytes}, so split it")]
    Size { size_bytes: usize, max_bytes: usize },
    #[error(transparent)]
    Membership(#[from] MembershipError),
    #[error(transparent)]
    Committee(#[from] CommitteeError),
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error("the proposal has protocol_version {actual}; expected one above the current {current}")]
    ProtocolVersion { actual: u32, current: u32 },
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
        "{0} cannot approve this proposal: a firm approves with its governance key, and its nodes approve \
         only the replacement of that key or, while it has none, governance keys and attempts"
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
        if *is_firm_required { ", including every firm that gains a node or a key" } else { "" },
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

/// Why the nodes of a committee cannot change as proposed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    #[error("the key {0} is unusable, or the committee has used it before; generate a new one")]
    Key(PublicKey),
    #[error("firm {0:?} cannot be added: its name is taken, or the proposal adds no node of it")]
    AddedFirm(String),
    #[error("the committee has used all 1,024 node IDs")]
    TableFull,
    #[error("a learner has node ID {actual}; expected {expected}, the next unused one")]
    NodeId { actual: NodeId, expected: usize },
    #[error("firm {0:?} has no governance key with which to approve its new node")]
    NoGovernanceKey(String),
    #[error("firm {0:?} has left the committee, and can only return under another name")]
    DepartedFirm(String),
    #[error("node {0} cannot be promoted: it is no learner, or is also removed")]
    Promotion(NodeId),
    #[error("node {0} can be an observer only from when it joins, and can then never be promoted")]
    Observer(NodeId),
    #[error(
        "node {node} cannot be promoted while node {first} stays a learner, because a firm's first node owns \
         its producer names; promote or remove node {first} too"
    )]
    FirstLearner { node: NodeId, first: NodeId },
    #[error("node {0} cannot be removed: it is no member")]
    Removal(NodeId),
    #[error(
        "the committee would have {0} voters; expected at least 4, so promote a learner in the same proposal"
    )]
    TooFewVoters(usize),
    #[error(
        "node {0} cannot be sealed: an earlier change must have removed it, and none may have sealed it"
    )]
    Seal(NodeId),
    #[error(
        "the seal of node {0} needs a voter of its firm as the heir; promote that firm's learner first or in the same proposal"
    )]
    Heir(NodeId),
    #[error("--retire needs an earlier epoch, and cannot be combined with another change")]
    Retirement,
    #[error("--retire needs the seal of every removed node; first propose --seal {0}")]
    Unsealed(NodeId),
    #[error(
        "--absent can name at most {0} nodes: promoted learners, or voters if there is a seal or --retire"
    )]
    AbsentVoters(usize),
    #[error(
        "the node holds shards for an absent member, and those tolerate the removal of {max_count} other \
         voters, not {lost_count}; remove the absent member too, or wait until it has caught up"
    )]
    Shards { lost_count: usize, max_count: usize },
    #[error(transparent)]
    Invalid(#[from] InvalidInput),
}

impl From<GovernanceError> for PeerFault {
    fn from(error: GovernanceError) -> Self {
        Self::Governance(Box::new(error))
    }
}
