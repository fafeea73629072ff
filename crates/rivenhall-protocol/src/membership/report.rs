//! What a node tells operators about committee changes, and what a firm needs to approve one offline.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::membership::ballot::{Ballot, Proposal};
use crate::membership::change::{Change, Seal};
use crate::membership::committee::Committee;
use crate::membership::error::{GovernanceError, MembershipError};
use crate::membership::succession::{Justification, Succession};
use crate::types::error::ensure;
use crate::types::header::Tip;
use crate::types::ids::NodeId;
use crate::wire::codec::{self, byte_string};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GovernanceReport {
    /// The epoch that the node has entered (M6). The other fields concern the latest decided one.
    pub epoch: u64,
    pub attempt: u32,
    pub proof: ProposalProof,
    /// The highest approved change, and the proposals that still collect approvals.
    pub ballots: Vec<Ballot>,
    /// The voters that have accepted the change of this attempt.
    pub acceptors: Vec<NodeId>,
    /// M3, M9: the nodes that keep this one from accepting the approved change.
    pub awaited_nodes: BTreeSet<NodeId>,
    /// M8: the chains that keep this node from being ready for the approved retirement.
    pub retirement_blockers: Vec<NodeId>,
    /// O7: the removed chains that a sibling has yet to close, which would void a seal at the delivered tip.
    pub closing_chains: BTreeSet<NodeId>,
    /// M13: the members for which this node holds shards.
    pub shard_awaiting_nodes: Vec<NodeId>,
    /// By chain. A seal ends its chain there.
    pub delivered_tips: Vec<Tip>,
}

impl GovernanceReport {
    /// Checks the successions and the ballots, and returns the committee that they lead to.
    pub fn verify(&self, known: &Arc<Committee>) -> Result<Arc<Committee>, GovernanceError> {
        let committee = known.verify_history(&self.proof.successions)?;
        let (actual, expected) = (self.epoch, committee.epoch());
        ensure(actual <= expected, GovernanceError::Epoch { actual, expected })?;
        self.ballots.iter().try_for_each(|ballot| ballot.clone().verify(&committee).map(drop))?;
        Ok(committee)
    }

    /// M13: fails if the valid `proposal` would lose the ranges of which the node holds shards.
    pub fn check_shards(
        &self,
        proposal: &Proposal,
        committee: &Arc<Committee>,
    ) -> Result<(), GovernanceError> {
        let mut changes = proposal.change.iter();
        Ok(changes.try_for_each(|it| it.check_shards(&self.shard_awaiting_nodes, committee))?)
    }

    /// Ends `chain` at what the node has delivered. The heir is its firm's first voter after `change`.
    pub fn create_seal(
        &self,
        chain: NodeId,
        change: &Change,
        committee: &Committee,
    ) -> Result<Seal, MembershipError> {
        let end = self.delivered_tips.get(chain.index()).filter(|_| committee.contains(chain));
        let end = *end.ok_or(MembershipError::Seal(chain))?;
        let heir = committee.list_siblings(chain).find(|&it| change.is_next_voter(it, committee));
        Ok(Seal { chain, end, heir })
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, GovernanceError> {
        Ok(codec::decode(bytes)?)
    }
}

/// Leads from the genesis committee to the current attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProposalProof {
    pub successions: Vec<Succession>,
    pub justification: Option<Justification>,
}

/// The file that the firms pass around. They need only the genesis committee to check it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProposalFile {
    /// A [`ProposalProof`], which is of no use to a reader of the file.
    #[serde(with = "byte_string")]
    proof: Vec<u8>,
    pub proposal: Proposal,
}

impl ProposalFile {
    pub fn new(proposal: Proposal, proof: &ProposalProof) -> Self {
        Self { proof: codec::encode(proof), proposal }
    }

    /// Returns the committee that the proposal would change, if a firm may approve it.
    pub fn verify(&self, known: &Arc<Committee>) -> Result<Arc<Committee>, GovernanceError> {
        self.proposal.check_cluster(known)?;
        let proof: ProposalProof = codec::decode(&self.proof)?;
        let committee = known.extend_history(&proof.successions)?;
        Justification::verify_proposal(proof.justification.as_ref(), &self.proposal, &committee)?;
        Ok(committee)
    }
}

/// The successions since the genesis committee, as one string of a committee file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedHistory(#[serde(with = "byte_string")] Vec<u8>);

impl EncodedHistory {
    pub fn new(committee: &Committee) -> Self {
        Self(if committee.epoch() == 0 {
            Vec::new()
        } else {
            codec::encode(&committee.list_successions())
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The result is not verified.
    pub fn decode(&self) -> Result<Vec<Succession>, GovernanceError> {
        Ok(if self.is_empty() { Vec::new() } else { codec::decode(&self.0)? })
    }
}

/// M14: what an auditor needs besides the genesis committee.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryFile {
    pub genesis_digest: Digest,
    pub successions: Vec<Succession>,
}

impl HistoryFile {
    pub fn new(committee: &Committee) -> Self {
        Self {
            genesis_digest: committee.genesis_digest(),
            successions: committee.list_successions(),
        }
    }

    /// Returns the latest committee.
    pub fn verify(&self, known: &Arc<Committee>) -> Result<Arc<Committee>, GovernanceError> {
        let (actual, expected) = (self.genesis_digest, known.genesis_digest());
        ensure(actual == expected, GovernanceError::Cluster { actual, expected })?;
        known.extend_history(&self.successions)
    }
}
