//! What distinguishes a committee from its predecessor.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::crypto::{Digest, Domain, PublicKey};
use crate::membership::committee::{Committee, CommitteeError};
use crate::membership::error::GovernanceError;
use crate::membership::limits::Limits;
use crate::types::error::ensure;
use crate::wire::codec;

/// M1: a difference instead of a whole committee, so it cannot rewrite the table of nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// All limits of the next epoch, if any differs.
    pub limits: Option<Limits>,
    /// By firm, for firms that have none.
    pub added_governance_keys: BTreeMap<String, PublicKey>,
}

impl Change {
    /// The digest of the committee that follows `committee`. It covers every earlier epoch.
    pub fn compute_successor_digest(&self, committee: &Committee) -> Digest {
        Domain::SUCCESSOR.hash_parts(&[&committee.digest().0, &codec::encode(self)])
    }

    /// M2: node keys can approve nothing else.
    pub(super) fn is_introduction(&self) -> bool {
        self.limits.is_none()
    }

    pub fn validate(&self, committee: &Committee) -> Result<(), GovernanceError> {
        ensure(*self != Self::default(), GovernanceError::EmptyChange)?;
        let mut keys = committee.governance_keys().clone();
        let count_voters = |keys: &BTreeMap<String, PublicKey>| -> usize {
            keys.keys().map(|firm| committee.get_firm_nodes(firm).len()).sum()
        };
        let quorum = committee.quorum();
        if let Some(limits) = &self.limits {
            limits.validate().map_err(CommitteeError::from)?;
            let is_firm = |firm: &str| !committee.get_firm_nodes(firm).is_empty();
            limits.validate_quotas(is_firm).map_err(CommitteeError::from)?;
            ensure(limits != committee.limits(), GovernanceError::EmptyChange)?;
            ensure(self.added_governance_keys.is_empty(), GovernanceError::MixedChange)?;
            let voter_count = count_voters(&keys);
            return ensure(
                voter_count >= quorum,
                GovernanceError::KeysNotIntroduced { voter_count, quorum },
            );
        }
        for (firm, &key) in &self.added_governance_keys {
            let previous = keys.insert(firm.clone(), key);
            ensure(previous.is_none(), GovernanceError::ExistingKey(firm.clone()))?;
        }
        committee.validate_governance_keys(&keys)?;
        let voter_count = count_voters(&keys);
        ensure(voter_count >= quorum, GovernanceError::TooFewKeys { voter_count, quorum })
    }
}
