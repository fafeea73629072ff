//! The members of one epoch, with their roles, keys and limits.

mod history;
mod size_bounds;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;

use crate::crypto::verifier::Verifier;
use crate::crypto::{Digest, Domain, PublicKey};
use crate::membership::change::Seal;
use crate::membership::limits::Limits;
use crate::membership::succession::Succession;
use crate::types::ack::AckStatement;
use crate::types::error::{InvalidInput, PeerFault, ensure};
use crate::types::header::Header;
use crate::types::ids::NodeId;
use crate::types::names::validate_name;
use crate::wire::codec;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Member {
    pub firm: String,
    pub public_key: PublicKey,
}

impl Member {
    pub fn validate_firm_name(name: &str) -> Result<(), InvalidInput> {
        validate_name("firm name", name)
    }
}

/// M11. A role only advances in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Delivers and serves everything. It does not publish, and no rule counts what it says.
    Learner,
    Voter,
    Removed,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitteeError {
    #[error("the committee has {0} nodes; expected 4 to 1024")]
    Size(usize),
    #[error("duplicate public_key {key} of nodes {first} and {second}; give each node its own key")]
    DuplicateKey { key: PublicKey, first: NodeId, second: NodeId },
    #[error("public_key {key} of node {node} is not a usable Ed25519 key; generate a new one")]
    InvalidKey { key: PublicKey, node: NodeId },
    #[error("there is a governance_key for firm {0:?}, which has no node")]
    UnknownFirm(String),
    #[error("governance_key {key} of firm {firm:?} is unusable or used twice; generate a new one")]
    GovernanceKey { key: PublicKey, firm: String },
    #[error(transparent)]
    Invalid(#[from] InvalidInput),
}

#[derive(Clone, Debug)]
pub struct Committee {
    /// M1: every node that has ever been a member. This and the next two are indexed by node.
    members: Vec<Member>,
    roles: Vec<Role>,
    verifiers: Vec<Arc<Verifier>>,
    voter_count: usize,
    /// The first epoch with these voters.
    first_voter_epoch: u64,
    /// M11: the learners that can never be promoted.
    observers: BTreeSet<NodeId>,
    seals: BTreeMap<NodeId, Seal>,
    firms: BTreeMap<String, Vec<NodeId>>,
    /// The entry of `firms` for each node.
    firms_by_node: Vec<Vec<NodeId>>,
    limits: Limits,
    /// Each limit's highest value up to this epoch.
    max_limits: Limits,
    /// M2: by firm. The committee of an earlier release has none.
    governance_keys: BTreeMap<String, PublicKey>,
    protocol_version: u32,
    /// M8
    first_unretired_epoch: u64,
    epoch: u64,
    digest: Digest,
    genesis_digest: Digest,
    has_legacy_history: bool,
    /// M1: so whoever holds the latest committee can check a statement of any epoch.
    previous: Option<Arc<Committee>>,
    /// M3: the proof that `previous` has decided this committee.
    succession: Option<Arc<Succession>>,
}

impl Committee {
    pub const MIN_SIZE: usize = 4;
    pub const MAX_SIZE: usize = 1024;
    /// S5: each interrupted recovery leaves an opening, and only the last can be certified.
    pub(crate) const MAX_OPENING_COUNT: usize = 8;

    /// The `format` of a new committee, whose chains have no legacy batch (U1).
    pub const FORMAT: u32 = 3;

    /// M15: the protocol version of epoch 0.
    pub const FIRST_PROTOCOL_VERSION: u32 = 1;
    /// M15: the highest protocol version that this release implements. Code that writes a later
    /// version's frames or records must first check [`Self::protocol_version`].
    pub const MAX_PROTOCOL_VERSION: u32 = 1;

    /// Creates the committee of epoch 0. A member's index is its [`NodeId`].
    pub fn new(members: Vec<Member>, limits: Limits) -> Result<Self, CommitteeError> {
        let committee = Self::new_legacy(members, limits)?;
        let digest = Domain::COMMITTEE.hash(&codec::encode(&(committee.digest, Self::FORMAT)));
        Ok(Self { digest, genesis_digest: digest, has_legacy_history: false, ..committee })
    }

    /// U1: like [`Self::new`], for a committee that a release without tokens may have run.
    pub fn new_legacy(members: Vec<Member>, limits: Limits) -> Result<Self, CommitteeError> {
        if !(Self::MIN_SIZE..=Self::MAX_SIZE).contains(&members.len()) {
            return Err(CommitteeError::Size(members.len()));
        }
        limits.validate()?;
        let mut owners = BTreeMap::new();
        let mut firms = BTreeMap::<_, Vec<_>>::new();
        let mut verifiers = Vec::new();
        for (node, member) in (0..).map(NodeId).zip(&members) {
            let key = member.public_key;
            Member::validate_firm_name(&member.firm)?;
            if let Some(first) = owners.insert(key, node) {
                return Err(CommitteeError::DuplicateKey { key, first, second: node });
            }
            verifiers.push(
                Verifier::new(key, members.len())
                    .ok_or(CommitteeError::InvalidKey { key, node })?
                    .into(),
            );
            firms.entry(member.firm.clone()).or_default().push(node);
        }
        limits.validate_quotas(|firm| firms.contains_key(firm))?;
        let digest =
            Domain::COMMITTEE.hash(&[codec::encode(&members), limits.encode_for_digest()].concat());
        let firms_by_node = members.iter().map(|member| firms[&member.firm].clone()).collect();
        Ok(Self {
            roles: vec![Role::Voter; members.len()],
            voter_count: members.len(),
            first_voter_epoch: 0,
            members,
            verifiers,
            observers: BTreeSet::new(),
            seals: BTreeMap::new(),
            firms,
            firms_by_node,
            max_limits: limits.clone(),
            limits,
            governance_keys: BTreeMap::new(),
            protocol_version: Self::FIRST_PROTOCOL_VERSION,
            first_unretired_epoch: 0,
            epoch: 0,
            digest,
            genesis_digest: digest,
            has_legacy_history: true,
            previous: None,
            succession: None,
        })
    }

    /// Gives the committee of epoch 0 its governance keys, which its digest then covers.
    pub fn with_governance_keys(
        self,
        keys: BTreeMap<String, PublicKey>,
    ) -> Result<Self, CommitteeError> {
        assert!(self.epoch == 0 && self.governance_keys.is_empty(), "the keys are already set");
        if keys.is_empty() {
            return Ok(self);
        }
        self.validate_governance_keys(&keys)?;
        let digest = Domain::COMMITTEE.hash(&codec::encode(&(self.digest, &keys)));
        Ok(Self { governance_keys: keys, digest, genesis_digest: digest, ..self })
    }

    pub(super) fn validate_governance_keys(
        &self,
        keys: &BTreeMap<String, PublicKey>,
    ) -> Result<(), CommitteeError> {
        let mut used_keys =
            BTreeSet::from_iter(self.members.iter().map(|member| member.public_key));
        for (firm, &key) in keys {
            ensure(self.firms.contains_key(firm), CommitteeError::UnknownFirm(firm.clone()))?;
            let is_usable = Verifier::new(key, self.size()).is_some() && used_keys.insert(key);
            ensure(is_usable, CommitteeError::GovernanceKey { key, firm: firm.clone() })?;
        }
        Ok(())
    }

    pub fn governance_keys(&self) -> &BTreeMap<String, PublicKey> {
        &self.governance_keys
    }

    /// M15: selects the formats of this epoch's frames and records.
    pub fn protocol_version(&self) -> u32 {
        self.protocol_version
    }

    pub fn firm_names(&self) -> impl Iterator<Item = &str> {
        self.firms.keys().map(String::as_str)
    }

    /// U1: whether its chains may start with legacy batches.
    pub fn has_legacy_history(&self) -> bool {
        self.has_legacy_history
    }

    /// The number of chains, which includes those of learners and of removed nodes. It never falls.
    pub fn size(&self) -> usize {
        self.members.len()
    }

    /// `n`
    pub fn voter_count(&self) -> usize {
        self.voter_count
    }

    pub fn get_role(&self, node: NodeId) -> Option<Role> {
        self.roles.get(node.index()).copied()
    }

    /// The role of `node` as operators read it.
    pub fn describe_role(&self, node: NodeId) -> &'static str {
        match self.get_role(node) {
            Some(Role::Voter) => "voter",
            Some(Role::Learner) if self.is_observer(node) => "observer",
            Some(Role::Learner) => "learner",
            _ if self.get_seal(node).is_some() => "sealed",
            _ => "removed",
        }
    }

    /// Only voters count towards `f+1` or `q`.
    #[inline]
    pub fn is_voter(&self, node: NodeId) -> bool {
        self.get_role(node) == Some(Role::Voter)
    }

    /// M1, M5, M11: whether `statement` may be a vote or a report in this epoch.
    #[inline]
    pub(crate) fn is_counted(&self, statement: &AckStatement) -> bool {
        statement.epoch == self.epoch && !statement.is_final && self.is_voter(statement.signer)
    }

    /// B9, M5: an earlier epoch with the same voters counts too, because its acks precede their signers'
    /// final ones of this epoch.
    pub(crate) fn is_report(&self, statement: &AckStatement) -> bool {
        let is_earlier = (self.first_voter_epoch..self.epoch).contains(&statement.epoch);
        self.is_counted(statement) || (is_earlier && self.is_voter(statement.signer))
    }

    /// Whether `node` is a voter or a learner.
    #[inline]
    pub fn is_member(&self, node: NodeId) -> bool {
        matches!(self.get_role(node), Some(Role::Voter | Role::Learner))
    }

    /// M11: whether `node` has joined as a learner that can never be promoted.
    pub fn is_observer(&self, node: NodeId) -> bool {
        self.observers.contains(&node)
    }

    pub fn is_removed(&self, node: NodeId) -> bool {
        self.get_role(node) == Some(Role::Removed)
    }

    pub fn voter_ids(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.node_ids().filter(|&node| self.is_voter(node))
    }

    /// `other` is an earlier or a later committee.
    pub fn has_same_voters(&self, other: &Self) -> bool {
        self.first_voter_epoch == other.first_voter_epoch
    }

    /// M9
    #[inline]
    pub fn get_seal(&self, chain: NodeId) -> Option<&Seal> {
        self.seals.get(&chain)
    }

    /// M9: whether `chain` is sealed, and nothing follows `last_header`, which is `None` if it is empty.
    pub(crate) fn is_chain_end(&self, chain: NodeId, last_header: Option<&Header>) -> bool {
        self.get_seal(chain).is_some_and(|seal| {
            last_header.map(|it| it.height).unwrap_or_default() >= seal.end.height
        })
    }

    pub fn seals(&self) -> impl Iterator<Item = &Seal> {
        self.seals.values()
    }

    /// `f`: how many nodes may crash, stall or lie.
    pub fn max_faulty(&self) -> usize {
        (self.voter_count - 1) / 3
    }

    /// `q`: any two sets of this size share an honest node. `2f + 1` is too few unless
    /// `n = 3f + 1`.
    pub fn quorum(&self) -> usize {
        Self::compute_quorum(self.voter_count)
    }

    pub(crate) fn compute_quorum(voter_count: usize) -> usize {
        (voter_count + (voter_count - 1) / 3) / 2 + 1
    }

    /// Bounds the quorum of this epoch and of all earlier ones.
    pub(crate) fn max_quorum(&self) -> usize {
        Self::compute_quorum(self.size())
    }

    /// B10: whether `f+2` reports are fewer than a quorum. Otherwise B10 does not apply.
    pub fn has_early_showing(&self) -> bool {
        self.max_faulty() + 2 < self.quorum()
    }

    /// S7: whether a batch of this epoch or of an earlier one may have been shown early.
    pub(crate) fn has_had_early_showing(&self) -> bool {
        self.iter_committees().any(Self::has_early_showing)
    }

    /// `k`: how many shards rebuild a range (G2). Over `f` honest nodes hold one, so a quarter of
    /// them may lose their disks.
    pub fn shard_threshold(&self) -> usize {
        (3 * (self.max_faulty() + 1) / 4).max(1)
    }

    /// M13: the committee whose voters hold the shards of the range that `last_header` ends.
    pub fn get_coding_committee(&self, last_header: &Header) -> &Self {
        self.get_committee(last_header.epoch).unwrap_or(self)
    }

    /// The committee with the fewest voters up to this epoch. Its shards are the largest.
    pub(crate) fn find_smallest_committee(&self) -> &Self {
        self.iter_committees().min_by_key(|it| it.voter_count).unwrap_or(self)
    }

    /// Periodic frames to all peers are this many times rarer than at 64 nodes, so that their total
    /// rate does not grow with the committee.
    pub fn period_factor(&self) -> u32 {
        self.size().div_ceil(64) as u32
    }

    /// The least time between two runs of a task that reads every node's height of every chain, so
    /// that its share of a core does not grow with the committee: 131 ms at 256 nodes, 2 s at 1,000.
    pub fn scan_interval(&self) -> Duration {
        const HEIGHTS_PER_MILLISECOND: usize = 500;
        Duration::from_millis((self.size().pow(2) / HEIGHTS_PER_MILLISECOND) as u64)
    }

    /// What the scans add to the repair of one failed relay, in whole seconds: 0 up to 353 nodes, and 8
    /// at 1,000. A node counts as behind only after that.
    pub fn repair_delay(&self) -> Duration {
        /// Two for one node to notice and fetch a gap, and two for the rest of its region.
        const SCAN_COUNT: u32 = 4;
        Duration::from_secs((self.scan_interval() * SCAN_COUNT).as_secs())
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// M1: the digest of the committee of epoch 0, which identifies the cluster in every epoch.
    pub fn genesis_digest(&self) -> Digest {
        self.genesis_digest
    }

    /// Identifies this epoch's members and limits. Signatures cover it (B6).
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// What new messages and batches must satisfy.
    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// Bounds the batches of this epoch and of all earlier ones, so buffers and readers use it.
    pub fn max_limits(&self) -> &Limits {
        &self.max_limits
    }

    /// The committee of epoch 0, for a value that all nodes must derive alike in every epoch.
    pub fn genesis(&self) -> &Self {
        self.iter_committees().last().unwrap_or(self)
    }

    /// Every chain. See [`Self::size`].
    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        (0..self.size() as u16).map(NodeId)
    }

    /// Whether `node` is or was a member.
    pub fn contains(&self, node: NodeId) -> bool {
        node.index() < self.size()
    }

    /// Panics if `node` is not a member.
    pub fn firm_name(&self, node: NodeId) -> &str {
        &self.members[node.index()].firm
    }

    /// Panics if `node` is not a member.
    pub fn public_key(&self, node: NodeId) -> PublicKey {
        self.members[node.index()].public_key
    }

    /// The nodes of `firm`, in any role; none if there is no such firm.
    pub fn get_firm_nodes(&self, firm: &str) -> &[NodeId] {
        self.firms.get(firm).map_or(&[], Vec::as_slice)
    }

    /// D4: the entry of `limits.name_quotas` for the firm of `node`.
    pub(crate) fn get_name_quota(&self, node: NodeId) -> Option<u64> {
        self.limits.name_quotas.get(self.firm_name(node)).copied()
    }

    /// The nodes of the firm of `node`, which is one of them.
    pub fn get_firm_of(&self, node: NodeId) -> &[NodeId] {
        &self.firms_by_node[node.index()]
    }

    /// The other nodes of the firm of `node`.
    pub fn list_siblings(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.get_firm_of(node).iter().copied().filter(move |&other| other != node)
    }

    pub(crate) fn max_chain_producers(&self) -> usize {
        self.limits.max_producers.div_ceil(self.size())
    }

    /// Otherwise all keys get their tables at about the same time, under the first load.
    pub fn build_verification_tables(&self) {
        self.verifiers.iter().for_each(|verifier| _ = verifier.build_table());
    }

    /// The valid signatures that this value and its clones have checked, without cache hits.
    pub fn count_verified_signatures(&self) -> u64 {
        self.verifiers.iter().map(|verifier| verifier.get_verified_count()).sum()
    }

    pub(crate) fn check_member(&self, node: NodeId) -> Result<(), PeerFault> {
        self.get_verifier(node).map(drop)
    }

    /// For a vector in a frame that names no epoch. Its sender may know more or fewer nodes.
    pub(crate) fn check_chain_count(&self, chain_count: usize) -> Result<(), PeerFault> {
        ensure(chain_count >= self.genesis().size(), postcard::Error::DeserializeBadEncoding)?;
        self.check_member(NodeId(chain_count.min(Self::MAX_SIZE + 1) as u16 - 1))
    }

    pub(crate) fn get_verifier(&self, node: NodeId) -> Result<&Verifier, PeerFault> {
        self.verifiers.get(node.index()).map(|it| &**it).ok_or(PeerFault::UnknownNode(node))
    }
}
