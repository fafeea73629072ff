//! The epoch that this node is in, and how far the choice of the next committee has come (M2 to M6, M10).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::DurableState;
use super::record::Record;
use crate::membership::ballot::{Approval, Ballot, Proposal};
use crate::membership::change::{Change, Seal};
use crate::membership::committee::Committee;
use crate::membership::error::GovernanceError;
use crate::membership::shared::SharedCommittee;
use crate::membership::succession::{Acceptance, Succession, Vote};
use crate::types::ack::AckStatement;
use crate::types::error::ensure;
use crate::types::ids::NodeId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GovernanceRecord {
    /// A result of `GovernanceState::select_new_approvals`.
    Ballot(Ballot),
    /// The node accepts the highest approved change.
    Accept,
    /// It ends the latest epoch.
    Succession(Succession),
    /// M6: the node enters the epoch after its own. On `uncovered_forks`, evidence has replaced a cover.
    Entry { uncovered_forks: BTreeSet<NodeId> },
    /// M10: the highest attempt in which a lost disk of this node may have helped to decide a change.
    Adopt(Option<u32>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct EpochState {
    /// The epoch of this node's acks.
    pub(super) entered_epoch: u64,
    /// O7: the forked chains on which this node's tip may omit a batch that an earlier epoch has certified.
    pub(super) uncovered_forks: BTreeSet<NodeId>,
}

/// Concerns the latest epoch. Every ballot is verified.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GovernanceState {
    /// M4: the complete ballot of the highest announced attempt.
    announcement: Option<Ballot>,
    /// The complete ballot of the highest attempt that has one with a change.
    pub(crate) approved: Option<Ballot>,
    /// An approver is in at most one ballot with a change, and one without.
    pub(crate) pending: Vec<Ballot>,
    acceptance: Option<Acceptance>,
}

fn get_attempt(ballot: &Option<Ballot>) -> Option<u32> {
    ballot.as_ref().map(|ballot| ballot.proposal.attempt)
}

impl GovernanceState {
    pub(crate) fn get_attempt(&self) -> u32 {
        get_attempt(&self.announcement).max(self.get_approved_attempt()).unwrap_or(0)
    }

    pub(crate) fn get_approved_attempt(&self) -> Option<u32> {
        get_attempt(&self.approved)
    }

    pub(crate) fn get_vote(&self) -> Vote {
        let sealing_attempt =
            self.get_approved_attempt().filter(|_| !self.list_approved_seals().is_empty());
        Vote { attempt: self.get_attempt(), acceptance: self.acceptance, sealing_attempt }
    }

    pub(crate) fn get_approved_change(&self) -> Option<&Change> {
        self.approved.as_ref()?.proposal.change.as_ref()
    }

    /// M9: only a change that is approved later replaces them, which shows that they were not decided (M4).
    #[inline]
    pub(crate) fn list_approved_seals(&self) -> &[Seal] {
        self.get_approved_change().map_or(&[], |change| &change.seals)
    }

    /// M10: whether this node has the proofs of the attempt and the acceptance in a peer's `vote`.
    pub(crate) fn covers_vote(&self, vote: Vote) -> bool {
        vote.attempt <= self.get_attempt()
            && vote.has_no_acceptance_after(self.get_approved_attempt())
    }

    pub(crate) fn get_approved_acceptance(&self, committee: &Committee) -> Option<Acceptance> {
        let Proposal { attempt, change, .. } = &self.approved.as_ref()?.proposal;
        Some(Acceptance::new(*attempt, change.as_ref()?, committee))
    }

    /// The complete ballots come first, because they decide which others a peer keeps.
    pub(crate) fn list_ballots(&self) -> impl Iterator<Item = &Ballot> {
        self.announcement.iter().chain(&self.approved).chain(&self.pending)
    }

    fn is_open(&self, proposal: &Proposal) -> bool {
        proposal.check_attempt(self.get_attempt()).is_ok()
            && self.get_approved_attempt() != Some(proposal.attempt)
    }

    /// Any proposal can invent a firm without voters, so that one's approval excludes no other.
    fn find_earlier_approval(
        &self,
        approval: &Approval,
        proposal: &Proposal,
        committee: &Committee,
    ) -> Option<&Ballot> {
        let has_voters = !approval.approver.list_voters(committee).is_empty();
        let mut ballots = self.pending.iter().filter(|it| it.proposal.attempt == proposal.attempt);
        ballots.find(|it| {
            it.has_approval(&approval.approver) && (has_voters || it.proposal == *proposal)
        })
    }

    /// The part of `ballot` that this node lacks and keeps. Only firms that include an honest one can
    /// open an attempt, so liars add one record each per attempt (R4). Anybody can invent a firm without
    /// voters, so its approval starts a ballot only if it `is_from_operator`, and while there are few.
    pub(crate) fn select_new_approvals(
        &self,
        ballot: &Ballot,
        is_from_operator: bool,
        committee: &Committee,
    ) -> Option<Ballot> {
        let Ballot { proposal, approvals } = ballot;
        if ballot.is_complete(committee) {
            let is_higher = match proposal.change {
                Some(_) => Some(proposal.attempt) > self.get_approved_attempt(),
                None => proposal.attempt > self.get_attempt(),
            };
            return is_higher.then(|| ballot.clone());
        }
        let is_new = |it: &&Approval| self.find_earlier_approval(it, proposal, committee).is_none();
        let approvals = Vec::from_iter(approvals.iter().filter(is_new).cloned());
        let ballot = Ballot { proposal: proposal.clone(), approvals };
        let has_voter = !ballot.list_approving_voters(committee).is_empty()
            || self.pending.iter().any(|it| it.proposal == *proposal)
            || (is_from_operator && self.pending.len() < committee.size());
        (self.is_open(proposal) && has_voter && !ballot.approvals.is_empty()).then_some(ballot)
    }

    /// Why an operator's `ballot` cannot count. Repeating one that does is no error.
    pub(crate) fn check_submission(
        &self,
        ballot: &Ballot,
        committee: &Committee,
    ) -> Result<(), GovernanceError> {
        let Ballot { proposal, approvals } = ballot;
        let attempt = proposal.attempt;
        if proposal.change.is_none() && attempt == self.get_attempt() {
            return Ok(());
        }
        proposal.check_attempt(self.get_attempt())?;
        let approved = self.approved.as_ref().filter(|it| it.proposal.attempt == attempt);
        let is_rival = |other: &Ballot| other.proposal != *proposal;
        ensure(!approved.is_some_and(is_rival), GovernanceError::Decided(proposal.epoch))?;
        match approvals
            .iter()
            .find(|it| self.find_earlier_approval(it, proposal, committee).is_some_and(is_rival))
        {
            Some(it) => {
                Err(GovernanceError::SecondApproval { approver: it.approver.clone(), attempt })
            }
            None => Ok(()),
        }
    }

    pub(crate) fn apply_ballot(&mut self, mut ballot: Ballot, committee: &Committee) {
        let mut pending = std::mem::take(&mut self.pending);
        if let Some(earlier) = pending.extract_if(.., |it| it.proposal == ballot.proposal).next() {
            ballot.approvals.extend(earlier.approvals);
            ballot.approvals.sort_by(|first, second| first.approver.cmp(&second.approver));
            ballot.approvals.dedup_by(|first, second| first.approver == second.approver);
        }
        match (ballot.is_complete(committee), ballot.proposal.change.is_some()) {
            (false, _) => pending.push(ballot),
            (true, true) => {
                self.approved = Some(ballot);
                // M4: it would repeat a decided change, so the acceptance of another decides nothing.
                let digest =
                    self.get_approved_acceptance(committee).and_then(|it| it.successor_digest);
                self.acceptance.take_if(|it| !it.is_adopted() && it.successor_digest != digest);
            }
            (true, false) => self.announcement = Some(ballot),
        }
        pending.retain(|ballot| self.is_open(&ballot.proposal));
        self.pending = pending;
    }
}

impl DurableState {
    pub(super) fn apply_governance(&mut self, record: &GovernanceRecord) {
        match record {
            GovernanceRecord::Ballot(ballot) => {
                self.governance.apply_ballot(ballot.clone(), &self.committee)
            }
            GovernanceRecord::Accept => {
                self.governance.acceptance =
                    self.governance.get_approved_acceptance(&self.committee);
            }
            GovernanceRecord::Adopt(attempt) => {
                self.governance.acceptance =
                    attempt.map(|attempt| Acceptance { attempt, successor_digest: None });
            }
            GovernanceRecord::Succession(succession) => {
                self.committee = self.committee.apply_succession(succession);
                self.governance = GovernanceState::default();
                self.add_chains();
                succession.change.seals.iter().for_each(|seal| self.apply_seal(seal));
                self.skip_ended_epochs();
            }
            GovernanceRecord::Entry { uncovered_forks } => {
                self.epochs.entered_epoch += 1;
                self.epochs.uncovered_forks.extend(uncovered_forks);
                self.recovery.unreported_chains.clear();
            }
        }
    }

    fn apply_seal(&mut self, seal: &Seal) {
        self.chains[seal.chain.index()].drop_above(seal.end.height);
        self.update_settlement(seal.chain);
        self.remove_expired_producers(seal.chain);
    }

    /// M9: a chain on which this node has delivered more than its seal allows.
    pub fn find_passed_seal(&self) -> Option<NodeId> {
        self.committee.seals().find(|seal| self.has_passed_seal(seal)).map(|seal| seal.chain)
    }

    pub(crate) fn has_passed_seal(&self, seal: &Seal) -> bool {
        self.get_chain(seal.chain).delivered_height() > seal.end.height
    }

    /// M9: whether `chain` is sealed, and this node has delivered its end.
    pub(crate) fn has_reached_seal(&self, chain: NodeId) -> bool {
        self.committee
            .get_seal(chain)
            .is_some_and(|seal| self.get_chain(chain).delivered_height() >= seal.end.height)
    }

    /// S4, M6: whether this node needs whatever its peers have acked.
    pub(crate) fn is_covering(&self) -> bool {
        self.is_recovering() || self.has_epoch_ended()
    }

    /// M7: whether the tip of `chain` moves only for a takeover.
    pub(super) fn is_tip_frozen(&self, chain: NodeId) -> bool {
        self.committee.is_removed(chain) && !self.is_covering()
    }

    /// Whether this node is a voter of the latest epoch, and so may sign batches.
    pub(crate) fn is_voter(&self) -> bool {
        self.committee.is_voter(self.node)
    }

    /// M10: a recovery covers `q` acks of the latest epoch, so it signs no final ack and needs none.
    pub(super) fn skip_ended_epochs(&mut self) {
        if self.is_recovering() {
            self.epochs.entered_epoch = self.committee.epoch();
        }
    }

    /// The highest approved change, and the proposals that still collect approvals.
    pub fn list_open_ballots(&self) -> impl Iterator<Item = &Ballot> {
        self.governance.approved.iter().chain(&self.governance.pending)
    }

    pub(crate) fn governance(&self) -> &GovernanceState {
        &self.governance
    }

    /// M6: the committee whose acks this node signs and counts. Everything else uses [`Self::committee`].
    #[inline]
    pub fn entered_committee(&self) -> &Committee {
        self.get_committee(self.epochs.entered_epoch)
    }

    /// `epoch` must be that of a verified statement.
    #[inline]
    pub(crate) fn get_committee(&self, epoch: u64) -> &Committee {
        self.committee.get_committee(epoch).expect("a verified statement is of a known epoch")
    }

    /// M5: whether this node has the succession of its epoch, so that its acks are final.
    #[inline]
    pub fn has_epoch_ended(&self) -> bool {
        self.epochs.entered_epoch < self.committee.epoch()
    }

    /// Whether `statement` may be a vote or a report in this node's epoch.
    #[inline]
    pub(super) fn is_in_entered_epoch(&self, statement: &AckStatement) -> bool {
        self.entered_committee().is_counted(statement)
    }
}

impl SharedCommittee {
    /// Follows a node's log, whose successions the node has verified before writing.
    pub fn handle_record(&self, record: &Record) {
        if let Record::Governance(record) = record
            && let GovernanceRecord::Succession(succession) = &**record
        {
            self.advance_to(&self.apply_succession(succession));
        }
    }
}
