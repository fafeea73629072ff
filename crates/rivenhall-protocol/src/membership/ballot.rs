//! Proposals, and the approvals that firms give them (M2, M4).

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::crypto::{Digest, Domain, PublicKey, Signature, SigningKey};
use crate::membership::change::Change;
use crate::membership::committee::Committee;
use crate::membership::error::{GovernanceError, MembershipError};
use crate::types::error::ensure;
use crate::types::ids::NodeId;
use crate::wire::codec;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub genesis_digest: Digest,
    /// The epoch that the proposal would end, and the digest of its committee.
    pub epoch: u64,
    pub committee_digest: Digest,
    pub attempt: u32,
    /// M4: without a change, the proposal announces its attempt.
    pub change: Option<Change>,
    /// M3, M9: the nodes that a promotion or a seal does not wait for, which count towards `f`. They are no part of the
    /// change, so an attempt that must repeat it can name a voter that has stopped answering.
    pub absent_voters: BTreeSet<NodeId>,
}

impl Proposal {
    pub fn new(committee: &Committee, attempt: u32, change: Option<Change>) -> Self {
        Self {
            genesis_digest: committee.genesis_digest(),
            epoch: committee.epoch(),
            committee_digest: committee.digest(),
            attempt,
            change,
            absent_voters: BTreeSet::new(),
        }
    }

    /// What approvals sign, and what firms compare.
    pub fn compute_digest(&self) -> Digest {
        Domain::PROPOSAL.hash(&codec::encode(self))
    }

    pub fn check_cluster(&self, committee: &Committee) -> Result<(), GovernanceError> {
        let (actual, expected) = (self.genesis_digest, committee.genesis_digest());
        ensure(actual == expected, GovernanceError::Cluster { actual, expected })
    }

    pub fn validate(&self, committee: &Committee) -> Result<(), GovernanceError> {
        self.check_cluster(committee)?;
        let (actual, expected) = (self.epoch, committee.epoch());
        ensure(actual == expected, GovernanceError::Epoch { actual, expected })?;
        let (actual, expected) = (self.committee_digest, committee.digest());
        ensure(actual == expected, GovernanceError::CommitteeDigest { actual, expected })?;
        let is_awaited = |node: &NodeId| {
            self.change.as_ref().is_some_and(|change| {
                change.promoted_nodes.contains(node)
                    || (change.awaits_all_voters() && committee.is_voter(*node))
            })
        };
        let is_allowed = self.absent_voters.len() <= committee.max_faulty()
            && self.absent_voters.iter().all(is_awaited);
        ensure(is_allowed, MembershipError::AbsentVoters(committee.max_faulty()))?;
        self.change.as_ref().map_or(Ok(()), |change| change.validate(committee))
    }

    /// M4: a change must be of the `current` attempt, and an announcement of the next.
    pub fn check_attempt(&self, current: u32) -> Result<(), GovernanceError> {
        let (actual, expected) =
            (self.attempt, current.saturating_add(self.change.is_none().into()));
        ensure(actual == expected, GovernanceError::Attempt { actual, expected })
    }

    /// Whoever can approve for `firm`: the firm itself, or each of its nodes if it has no governance key
    /// or the proposal replaces that. A lost key cannot approve its replacement, and a leaked one must not.
    pub fn list_approvers(&self, firm: &str, committee: &Committee) -> Vec<Approver> {
        let gains_key =
            self.change.as_ref().is_some_and(|it| it.governance_keys.contains_key(firm));
        if !gains_key && self.find_key(&Approver::Firm(firm.to_owned()), committee).is_some() {
            vec![Approver::Firm(firm.to_owned())]
        } else if self.change.as_ref().is_none_or(Change::changes_only_keys) {
            list_firm_members(firm, committee).map(Approver::Node).collect()
        } else {
            Vec::new()
        }
    }

    /// A firm that the proposal adds approves with the key that it names.
    pub fn find_key(&self, approver: &Approver, committee: &Committee) -> Option<PublicKey> {
        match approver {
            Approver::Firm(firm) => {
                let added = self.change.as_ref().and_then(|change| change.added_firms.get(firm));
                committee.governance_keys().get(firm).copied().or(added.map(|it| it.governance_key))
            }
            Approver::Node(node) => committee.is_member(*node).then(|| committee.public_key(*node)),
        }
    }

    /// The caller must approve at most one change per attempt (M2).
    pub fn approve(&self, approver: Approver, key: &SigningKey) -> Approval {
        Approval { approver, signature: key.sign(&self.build_signed_bytes()) }
    }

    /// What [`Self::approve`] signs.
    pub fn build_signed_bytes(&self) -> Vec<u8> {
        [Domain::PROPOSAL.as_bytes(), &self.compute_digest().0].concat()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Approver {
    /// The firm's governance key, which counts for all its voters.
    Firm(String),
    /// A node's key. It counts only for that node, so a leaked one is still one fault.
    Node(NodeId),
}

impl Approver {
    pub(crate) fn list_voters(&self, committee: &Committee) -> Vec<NodeId> {
        let nodes = match self {
            Self::Firm(firm) => committee.get_firm_nodes(firm),
            Self::Node(node) => std::slice::from_ref(node),
        };
        nodes.iter().copied().filter(|&node| committee.is_voter(node)).collect()
    }
}

fn list_firm_members(firm: &str, committee: &Committee) -> impl Iterator<Item = NodeId> {
    committee.get_firm_nodes(firm).iter().copied().filter(|&node| committee.is_member(node))
}

impl fmt::Display for Approver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Firm(firm) => write!(formatter, "firm {firm:?}"),
            Self::Node(node) => write!(formatter, "node {node}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub approver: Approver,
    pub signature: Signature,
}

/// A proposal with some or all of its approvals, which have not necessarily been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ballot {
    pub proposal: Proposal,
    /// Sorted by approver.
    pub approvals: Vec<Approval>,
}

impl Ballot {
    pub fn verify(self, committee: &Committee) -> Result<VerifiedBallot, GovernanceError> {
        self.proposal.validate(committee)?;
        let is_sorted =
            self.approvals.is_sorted_by(|first, second| first.approver < second.approver);
        ensure(is_sorted && !self.approvals.is_empty(), GovernanceError::ApprovalOrder)?;
        let signed_bytes = self.proposal.build_signed_bytes();
        for Approval { approver, signature } in &self.approvals {
            let is_entitled = |_: &PublicKey| {
                let firm = match approver {
                    Approver::Firm(firm) => firm,
                    Approver::Node(node) => committee.firm_name(*node),
                };
                self.proposal.list_approvers(firm, committee).contains(approver)
            };
            let key = self.proposal.find_key(approver, committee).filter(is_entitled);
            let key = key.ok_or_else(|| GovernanceError::Approver(approver.clone()))?;
            ensure(
                key.has_signed(&signed_bytes, *signature),
                GovernanceError::Signature(approver.clone()),
            )?;
        }
        Ok(VerifiedBallot(self))
    }

    pub fn encode_all(ballots: &[Self]) -> Vec<u8> {
        codec::encode(&ballots)
    }

    pub fn decode_all(bytes: &[u8]) -> Result<Vec<Self>, GovernanceError> {
        Ok(codec::decode(bytes)?)
    }
}

/// A valid proposal with valid approvals, which may still be too few.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedBallot(pub(crate) Ballot);

impl VerifiedBallot {
    pub fn into_inner(self) -> Ballot {
        self.0
    }
}

impl Deref for VerifiedBallot {
    type Target = Ballot;

    fn deref(&self) -> &Ballot {
        &self.0
    }
}

/// These assume a verified ballot.
impl Ballot {
    pub fn has_approval(&self, approver: &Approver) -> bool {
        self.approvals.binary_search_by(|approval| approval.approver.cmp(approver)).is_ok()
    }

    /// The voters for which an approval counts.
    pub fn list_approving_voters(&self, committee: &Committee) -> BTreeSet<NodeId> {
        self.approvals.iter().flat_map(|it| it.approver.list_voters(committee)).collect()
    }

    /// M2, M4: a change needs `q` voters, and an attempt `f+1`.
    pub fn get_threshold(&self, committee: &Committee) -> usize {
        match self.proposal.change {
            Some(_) => committee.quorum(),
            None => committee.max_faulty() + 1,
        }
    }

    /// The firms whose approval no other can replace. Otherwise a proposer could publish in another
    /// firm's name, or take the governance key of a firm that does not vote or has one leaked node key.
    pub fn list_missing_required_firms(&self, committee: &Committee) -> BTreeSet<&str> {
        let Some(change) = &self.proposal.change else { return BTreeSet::new() };
        let lacks_node = |firm: &&String| {
            let mut nodes = list_firm_members(firm, committee).peekable();
            nodes.peek().is_none() || !nodes.all(|node| self.has_approval(&Approver::Node(node)))
        };
        let growing = change.learners.iter().map(|node| &node.firm);
        let growing = growing.filter(|&firm| !self.has_approval(&Approver::Firm(firm.clone())));
        change
            .governance_keys
            .keys()
            .filter(lacks_node)
            .chain(growing)
            .map(String::as_str)
            .collect()
    }

    /// The firms with a voter for which no approval counts, and the required ones that have not approved.
    pub fn list_missing_firms<'a>(&'a self, committee: &'a Committee) -> BTreeSet<&'a str> {
        let voters = self.list_approving_voters(committee);
        let missing = committee.voter_ids().filter(|node| !voters.contains(node));
        missing
            .map(|node| committee.firm_name(node))
            .chain(self.list_missing_required_firms(committee))
            .collect()
    }

    pub(crate) fn describe_missing_approvals(&self, committee: &Committee) -> GovernanceError {
        GovernanceError::MissingApprovals {
            voter_count: self.list_approving_voters(committee).len(),
            threshold: self.get_threshold(committee),
            is_firm_required: !self.list_missing_required_firms(committee).is_empty(),
            missing_firms: self.list_missing_firms(committee).into_iter().map(Into::into).collect(),
        }
    }

    pub fn is_complete(&self, committee: &Committee) -> bool {
        self.list_approving_voters(committee).len() >= self.get_threshold(committee)
            && self.list_missing_required_firms(committee).is_empty()
    }
}
