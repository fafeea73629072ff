//! What distinguishes a committee from its predecessor, and when that is allowed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::crypto::verifier::Verifier;
use crate::crypto::{Digest, Domain, PublicKey};
use crate::membership::committee::{Committee, CommitteeError, Member, Role};
use crate::membership::error::{GovernanceError, MembershipError};
use crate::membership::limits::Limits;
use crate::types::error::ensure;
use crate::types::header::Tip;
use crate::types::ids::NodeId;
use crate::wire::codec;

/// R4: bounds what each lying firm can make a node store per attempt. A firm's CA takes about 600 bytes.
const MAX_CHANGE_BYTES: usize = 64 << 10;

/// M1: a difference instead of a whole committee, so it cannot rewrite the table of nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// All limits of the next epoch, if any differs.
    pub limits: Option<Limits>,
    /// M2: by firm, its first governance key or one that replaces the current one.
    pub governance_keys: BTreeMap<String, PublicKey>,
    /// By name. Each has a node among `learners`.
    pub added_firms: BTreeMap<String, AddedFirm>,
    /// M11: they continue the table of nodes.
    pub learners: Vec<AddedNode>,
    /// M11: the `learners` that can never be promoted.
    pub observers: BTreeSet<NodeId>,
    pub promoted_nodes: BTreeSet<NodeId>,
    pub removed_nodes: BTreeSet<NodeId>,
    pub seals: Vec<Seal>,
    /// M8: retires every epoch before the one that this change ends.
    pub retires_earlier_epochs: bool,
    /// M15: above that of the current epoch.
    pub protocol_version: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddedFirm {
    /// In PEM format. Only the transport reads it.
    pub ca_certificate: String,
    pub governance_key: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddedNode {
    pub id: NodeId,
    pub firm: String,
    pub public_key: PublicKey,
    pub region: String,
    /// Only the transport reads it.
    pub peer_address: String,
}

/// M9: the agreed end of a removed node's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    pub chain: NodeId,
    pub end: Tip,
    /// O10: the sibling that owns the chain's tokens. `None` if the firm has no voter left.
    pub heir: Option<NodeId>,
}

impl Change {
    /// The digest of the committee that follows `committee`. It covers every earlier epoch.
    pub fn compute_successor_digest(&self, committee: &Committee) -> Digest {
        Domain::SUCCESSOR.hash_parts(&[&committee.digest().0, &codec::encode(self)])
    }

    /// M2: node keys can approve nothing else.
    pub(super) fn changes_only_keys(&self) -> bool {
        *self == Self { governance_keys: self.governance_keys.clone(), ..Self::default() }
    }

    /// M8, M9
    pub fn awaits_all_voters(&self) -> bool {
        !self.seals.is_empty() || self.retires_earlier_epochs
    }

    /// Whether `node` is a voter once this change applies to `committee`.
    pub fn is_next_voter(&self, node: NodeId, committee: &Committee) -> bool {
        (committee.is_voter(node) || self.promoted_nodes.contains(&node))
            && !self.removed_nodes.contains(&node)
    }

    pub fn validate(&self, committee: &Committee) -> Result<(), GovernanceError> {
        ensure(*self != Self::default(), GovernanceError::EmptyChange)?;
        let size_bytes = codec::encode(self).len();
        ensure(
            size_bytes <= MAX_CHANGE_BYTES,
            GovernanceError::Size { size_bytes, max_bytes: MAX_CHANGE_BYTES },
        )?;
        let mut keys = committee.governance_keys().clone();
        let count_voters = |keys: &BTreeMap<String, PublicKey>| {
            committee
                .voter_ids()
                .filter(|&node| keys.contains_key(committee.firm_name(node)))
                .count()
        };
        let quorum = committee.quorum();
        if self.changes_only_keys() {
            let used_keys = committee.list_used_keys();
            for (firm, &key) in &self.governance_keys {
                ensure(!used_keys.contains(&key), MembershipError::Key(key))?;
                keys.insert(firm.clone(), key);
            }
            committee.validate_governance_keys(&keys)?;
            let voter_count = count_voters(&keys);
            return ensure(
                voter_count >= quorum,
                GovernanceError::TooFewKeys { voter_count, quorum },
            );
        }
        if let Some(limits) = &self.limits {
            limits.validate().map_err(CommitteeError::from)?;
            let is_firm = |firm: &str| {
                !committee.get_firm_nodes(firm).is_empty() || self.added_firms.contains_key(firm)
            };
            limits.validate_quotas(is_firm).map_err(CommitteeError::from)?;
            ensure(limits != committee.limits(), GovernanceError::EmptyChange)?;
        }
        ensure(self.governance_keys.is_empty(), GovernanceError::MixedChange)?;
        let voter_count = count_voters(&keys);
        ensure(voter_count >= quorum, GovernanceError::KeysNotIntroduced { voter_count, quorum })?;
        if let Some(actual) = self.protocol_version {
            let current = committee.protocol_version();
            ensure(actual > current, GovernanceError::ProtocolVersion { actual, current })?;
        }
        self.validate_retirement(committee)?;
        self.validate_additions(committee)?;
        self.validate_roles(committee)?;
        Ok(self.validate_seals(committee)?)
    }

    /// M8: the voters that were ready must remain to endorse, and each removed chain needs its end.
    fn validate_retirement(&self, committee: &Committee) -> Result<(), MembershipError> {
        if !self.retires_earlier_epochs {
            return Ok(());
        }
        let is_alone = *self == Self { retires_earlier_epochs: true, ..Self::default() };
        ensure(is_alone && committee.epoch() > 0, MembershipError::Retirement)?;
        let is_open =
            |&node: &NodeId| committee.is_removed(node) && committee.get_seal(node).is_none();
        committee.node_ids().find(is_open).map_or(Ok(()), |it| Err(MembershipError::Unsealed(it)))
    }

    /// M1: no ID, key or firm name is ever reused.
    fn validate_additions(&self, committee: &Committee) -> Result<(), MembershipError> {
        let mut used_keys = committee.list_used_keys();
        let mut check_key = |key| {
            let is_usable = Verifier::new(key, committee.size()).is_some() && used_keys.insert(key);
            ensure(is_usable, MembershipError::Key(key))
        };
        for (name, firm) in &self.added_firms {
            Member::validate_firm_name(name)?;
            let is_new = committee.get_firm_nodes(name).is_empty();
            let has_node = self.learners.iter().any(|node| node.firm == *name);
            ensure(is_new && has_node, MembershipError::AddedFirm(name.clone()))?;
            check_key(firm.governance_key)?;
        }
        for (node, expected) in self.learners.iter().zip(committee.size()..) {
            ensure(expected < Committee::MAX_SIZE, MembershipError::TableFull)?;
            ensure(
                node.id.index() == expected,
                MembershipError::NodeId { actual: node.id, expected },
            )?;
            let has_key = committee.governance_keys().contains_key(&node.firm)
                || self.added_firms.contains_key(&node.firm);
            ensure(has_key, MembershipError::NoGovernanceKey(node.firm.clone()))?;
            // O10: its tokens have no owner.
            let has_left = committee.seals().chain(&self.seals).any(|it| {
                it.heir.is_none()
                    && committee.contains(it.chain)
                    && committee.firm_name(it.chain) == node.firm
            });
            ensure(!has_left, MembershipError::DepartedFirm(node.firm.clone()))?;
            check_key(node.public_key)?;
        }
        Ok(())
    }

    fn validate_roles(&self, committee: &Committee) -> Result<(), MembershipError> {
        for &node in &self.observers {
            let is_added = self.learners.iter().any(|it| it.id == node);
            ensure(is_added, MembershipError::Observer(node))?;
        }
        for &node in &self.promoted_nodes {
            ensure(!committee.is_observer(node), MembershipError::Observer(node))?;
            let is_allowed = committee.get_role(node) == Some(Role::Learner)
                && !self.removed_nodes.contains(&node);
            ensure(is_allowed, MembershipError::Promotion(node))?;
            // O1, O5: a learner transfers no token, and no sibling takes over its chain.
            let first = committee.get_firm_of(node)[0];
            let stays_learner = committee.is_member(first)
                && !self.is_next_voter(first, committee)
                && !self.removed_nodes.contains(&first);
            ensure(!stays_learner, MembershipError::FirstLearner { node, first })?;
        }
        for &node in &self.removed_nodes {
            ensure(committee.is_member(node), MembershipError::Removal(node))?;
        }
        let voter_count =
            committee.node_ids().filter(|&it| self.is_next_voter(it, committee)).count();
        ensure(voter_count >= Committee::MIN_SIZE, MembershipError::TooFewVoters(voter_count))
    }

    fn validate_seals(&self, committee: &Committee) -> Result<(), MembershipError> {
        let mut previous = None;
        for &Seal { chain, heir, .. } in &self.seals {
            let is_open = committee.get_role(chain) == Some(Role::Removed)
                && committee.get_seal(chain).is_none();
            ensure(is_open && previous.replace(chain) < Some(chain), MembershipError::Seal(chain))?;
            let mut heirs =
                committee.list_siblings(chain).filter(|&it| self.is_next_voter(it, committee));
            let is_allowed = match heir {
                Some(heir) => heirs.any(|it| it == heir),
                // The tokens would be lost to a sibling that votes, now or later.
                None => committee
                    .list_siblings(chain)
                    .all(|it| !committee.is_member(it) || self.removed_nodes.contains(&it)),
            };
            ensure(is_allowed, MembershipError::Heir(chain))?;
        }
        Ok(())
    }

    /// M13: fails if the shards that a node holds could no longer be rebuilt after this change. The nodes
    /// that it `retains_for` lack those ranges, so they hold no shard of them.
    pub fn check_shards(
        &self,
        retains_for: &[NodeId],
        committee: &Arc<Committee>,
    ) -> Result<(), MembershipError> {
        let next = committee.preview_change(self);
        if retains_for.iter().all(|&node| !next.is_voter(node)) {
            return Ok(());
        }
        let is_lost =
            |node: &NodeId| self.removed_nodes.contains(node) && !retains_for.contains(node);
        let lost_count = committee.voter_ids().filter(is_lost).count();
        let max_count = committee.max_faulty() + 1 - committee.shard_threshold();
        ensure(lost_count <= max_count, MembershipError::Shards { lost_count, max_count })
    }
}
