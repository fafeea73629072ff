//! The committees before this one, and how a change leads to the next.

use super::{Committee, Member, Role};
use std::collections::BTreeSet;
use std::sync::Arc;

use crate::crypto::PublicKey;
use crate::crypto::verifier::Verifier;
use crate::membership::change::Change;
use crate::membership::error::GovernanceError;
use crate::membership::succession::Succession;
use crate::types::error::PeerFault;
use crate::types::ids::NodeId;

impl Committee {
    /// M14: the committee that `successions` lead to from epoch 0. Those that this committee already
    /// includes are only compared with it.
    pub fn verify_history(
        self: &Arc<Self>,
        successions: &[Succession],
    ) -> Result<Arc<Self>, GovernanceError> {
        if let Some(index) =
            self.list_changes().zip(successions).position(|(known, it)| *known != it.change)
        {
            return Err(GovernanceError::OtherHistory(index as u64));
        }
        let mut known = self;
        while let Some(previous) =
            known.previous.as_ref().filter(|it| it.epoch >= successions.len() as u64)
        {
            known = previous;
        }
        successions.iter().skip(known.epoch as usize).try_fold(known.clone(), |committee, it| {
            it.verify(&committee).map(|()| committee.apply_succession(it))
        })
    }

    /// Like [`Self::verify_history`], but keeps this committee if it is later. Otherwise whoever supplies
    /// `successions` could undo a seal or a retirement.
    pub(in crate::membership) fn extend_history(
        self: &Arc<Self>,
        successions: &[Succession],
    ) -> Result<Arc<Self>, GovernanceError> {
        self.verify_history(successions)
            .map(|it| if it.epoch > self.epoch { it } else { self.clone() })
    }

    /// The committee of the next epoch. `succession` must be verified. The result shares the
    /// verification tables and caches, which is safe because every statement names its epoch.
    pub(crate) fn apply_succession(self: &Arc<Self>, succession: &Succession) -> Arc<Self> {
        Self {
            succession: Some(succession.clone().into()),
            ..self.preview_change(&succession.change)
        }
        .into()
    }

    /// The committee that a valid `change` would lead to, without the proof that it is decided.
    pub fn preview_change(self: &Arc<Self>, change: &Change) -> Self {
        let limits = change.limits.as_ref().unwrap_or(&self.limits).clone();
        let mut successor = Self {
            max_limits: self.max_limits.compute_maximum(&limits),
            limits,
            protocol_version: change.protocol_version.unwrap_or(self.protocol_version),
            epoch: self.epoch + 1,
            digest: change.compute_successor_digest(self),
            previous: Some(self.clone()),
            succession: None,
            ..Self::clone(self)
        };
        successor.governance_keys.extend(change.governance_keys.clone());
        let firm_keys =
            change.added_firms.iter().map(|(name, firm)| (name.clone(), firm.governance_key));
        successor.governance_keys.extend(firm_keys);
        successor.change_members(change);
        if change.retires_earlier_epochs {
            successor.first_unretired_epoch = self.epoch;
        }
        if !successor.voter_ids().eq(self.voter_ids()) {
            successor.first_voter_epoch = successor.epoch;
        }
        successor
    }

    fn change_members(&mut self, change: &Change) {
        for node in &change.learners {
            let verifier =
                Verifier::new(node.public_key, self.size()).expect("the change is valid");
            self.verifiers.push(verifier.into());
            self.members.push(Member { firm: node.firm.clone(), public_key: node.public_key });
            self.roles.push(Role::Learner);
            self.firms.entry(node.firm.clone()).or_default().push(node.id);
        }
        self.firms_by_node =
            self.members.iter().map(|member| self.firms[&member.firm].clone()).collect();
        change.promoted_nodes.iter().for_each(|node| self.roles[node.index()] = Role::Voter);
        change.removed_nodes.iter().for_each(|node| self.roles[node.index()] = Role::Removed);
        self.voter_count = self.voter_ids().count();
        self.observers.extend(&change.observers);
        self.seals.extend(change.seals.iter().map(|&seal| (seal.chain, seal)));
    }

    /// The changes since the genesis committee, the earliest first.
    pub fn list_changes(&self) -> impl Iterator<Item = &Change> {
        let successions = self.iter_committees().filter_map(|it| it.succession.as_deref());
        Vec::from_iter(successions).into_iter().rev().map(|succession| &succession.change)
    }

    /// The first committee that contains `node`, if this one does. That node's log starts there.
    pub fn find_admission(self: &Arc<Self>, node: NodeId) -> Option<&Arc<Self>> {
        let committees = std::iter::successors(Some(self), |it| it.previous.as_ref());
        committees.take_while(|it| it.contains(node)).last()
    }

    /// The succession that ends `epoch`, if that is an earlier one.
    pub fn get_succession(&self, epoch: u64) -> Option<&Succession> {
        self.get_committee(epoch.checked_add(1)?)?.succession.as_deref()
    }

    /// Leads from the genesis committee to this one.
    pub fn list_successions(&self) -> Vec<Succession> {
        let successions = self.iter_committees().filter_map(|it| it.succession.as_deref());
        Vec::from_iter(successions).into_iter().rev().cloned().collect()
    }

    /// M1: the committee that checks a statement of `epoch`, unless that is later than this one.
    #[inline]
    pub fn get_committee(&self, epoch: u64) -> Option<&Self> {
        self.iter_committees().find(|it| it.epoch == epoch)
    }

    /// This committee and its predecessors, the latest first.
    #[inline]
    pub(crate) fn iter_committees(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |it| it.previous.as_deref())
    }

    /// Like [`Self::get_committee`], for the epoch that a peer's statement names.
    #[inline]
    pub(crate) fn resolve_epoch(&self, epoch: u64) -> Result<&Self, PeerFault> {
        self.get_committee(epoch).ok_or(PeerFault::UnknownEpoch(epoch))
    }

    /// M1: the keys of all nodes and firms, including replaced ones.
    pub(in crate::membership) fn list_used_keys(&self) -> BTreeSet<PublicKey> {
        let firm_keys = self.iter_committees().flat_map(|it| it.governance_keys.values().copied());
        self.members.iter().map(|member| member.public_key).chain(firm_keys).collect()
    }

    /// The governance key with which `firm` has joined. A committee file lists only that one.
    pub fn get_initial_governance_key(&self, firm: &str) -> Option<PublicKey> {
        let admission = self.iter_committees().filter(|it| it.firms.contains_key(firm)).last()?;
        admission.governance_keys.get(firm).copied()
    }

    pub fn first_unretired_epoch(&self) -> u64 {
        self.first_unretired_epoch
    }

    /// M8: whether nodes no longer rely on the keys of `epoch`.
    pub fn is_retired(&self, epoch: u64) -> bool {
        epoch < self.first_unretired_epoch
    }

    /// M14: whether more than `f` of the voters of `epoch` have been removed since.
    pub fn has_lost_voters(&self, epoch: u64) -> bool {
        self.get_committee(epoch).is_some_and(|earlier| {
            earlier.voter_ids().filter(|&node| self.is_removed(node)).count() > earlier.max_faulty()
        })
    }

    /// M14: whether auditors need endorsements for a certificate of `epoch`.
    pub fn is_stale(&self, epoch: u64) -> bool {
        self.is_retired(epoch) && self.has_lost_voters(epoch)
    }
}
