//! When this node records approvals, accepts a change and assembles the succession.

use crate::membership::ballot::{Ballot, VerifiedBallot};
use crate::membership::error::GovernanceError;
use crate::membership::report::{GovernanceReport, ProposalProof};
use crate::membership::succession::{Justification, Succession, Vote};
use crate::replica::broadcast::tally::Tally;
use crate::replica::outbox::Outbox;
use crate::state::record::Record;
use crate::state::{DurableState, GovernanceRecord};
use crate::types::ack::Ack;
use crate::types::status_proof::StatusProof;

pub(super) fn append_record(
    record: GovernanceRecord,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    outbox.append_record(state, Record::Governance(Box::new(record)));
}

pub(super) fn record_ballot(ballot: &Ballot, state: &mut DurableState, outbox: &mut Outbox) {
    if let Some(ballot) = state.governance().select_new_approvals(ballot, state.committee()) {
        append_record(GovernanceRecord::Ballot(ballot), state, outbox);
    }
}

/// Records all of an operator's `ballots`, or none. Unless `is_partial`, each must complete its proposal.
pub(in crate::replica) fn submit_ballots(
    ballots: &[VerifiedBallot],
    is_partial: bool,
    state: &mut DurableState,
    outbox: &mut Outbox,
) -> Result<(), GovernanceError> {
    let (mut trial, committee) = (state.governance().clone(), state.committee());
    for ballot in ballots {
        ballot.proposal.validate(committee)?;
        trial.check_submission(ballot)?;
        if let Some(ballot) = trial.select_new_approvals(ballot, committee) {
            trial.apply_ballot(ballot, committee);
        }
    }
    let is_submitted = |pending: &&Ballot| ballots.iter().any(|it| it.proposal == pending.proposal);
    if let Some(pending) = trial.pending.iter().find(is_submitted).filter(|_| !is_partial) {
        return Err(pending.describe_missing_approvals(committee));
    }
    ballots.iter().for_each(|ballot| record_ballot(ballot, state, outbox));
    Ok(())
}

/// M3. Requires that the node may sign (S2), and is current (C1). The next voters are the present
/// ones, so `q` acceptances show that `q` are current.
pub(in crate::replica) fn advance_vote(state: &mut DurableState, outbox: &mut Outbox) {
    let vote = state.governance().get_vote();
    if !state.has_epoch_ended()
        && state.governance().get_approved_attempt() == Some(vote.attempt)
        && vote.acceptance.is_none_or(|it| it.attempt < vote.attempt)
    {
        append_record(GovernanceRecord::Accept, state, outbox);
    }
}

/// Each voter's newest ack, if it is of the latest epoch and its vote satisfies `predicate`. Together
/// they satisfy B8.
fn list_current_acks<'a>(
    tally: &'a Tally,
    state: &'a DurableState,
    predicate: impl Fn(Vote) -> bool,
) -> impl Iterator<Item = &'a Ack> {
    let acks = state.committee().node_ids().filter_map(|node| Some(&tally.get_newest_ack(node)?.0));
    acks.filter(move |ack| {
        predicate(ack.progress.status.vote)
            && state.is_current(&ack.statement)
            && !state.has_epoch_ended()
    })
}

fn find_quorum(
    tally: &Tally,
    state: &DurableState,
    predicate: impl Fn(Vote) -> bool,
) -> Option<Vec<StatusProof>> {
    let quorum = state.committee().quorum();
    let acks = Vec::from_iter(list_current_acks(tally, state, predicate).take(quorum));
    (acks.len() == quorum).then(|| acks.into_iter().map(StatusProof::new).collect())
}

/// M3. A node that only recovers may assemble it too.
pub(in crate::replica) fn assemble_succession(
    tally: &Tally,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    let governance = state.governance();
    if let Some(acceptance) = governance.get_approved_acceptance(state.committee())
        && let Some(acks) = find_quorum(tally, state, |vote| vote.accepts(acceptance))
        && let Some(change) = governance.approved.as_ref().and_then(|it| it.proposal.change.clone())
    {
        let succession = Succession { attempt: acceptance.attempt, change, acks };
        append_record(GovernanceRecord::Succession(succession), state, outbox);
    }
}

/// M4: prefers acks without any acceptance, which leave the firms a free choice.
fn find_justification(tally: &Tally, state: &DurableState) -> Option<Justification> {
    let (governance, attempt) = (state.governance(), state.governance().get_attempt());
    let earlier = governance.approved.as_ref().filter(|it| it.proposal.attempt < attempt);
    [None, earlier].into_iter().filter(|_| attempt > 0).find_map(|approved| {
        let max_attempt = approved.map(|ballot| ballot.proposal.attempt);
        let is_report =
            |vote: Vote| vote.attempt == attempt && vote.has_no_acceptance_after(max_attempt);
        Some(Justification {
            acks: find_quorum(tally, state, is_report)?,
            approved: approved.cloned(),
        })
    })
}

pub(in crate::replica) fn create_report(tally: &Tally, state: &DurableState) -> GovernanceReport {
    let (governance, committee) = (state.governance(), state.committee());
    let acceptance = governance.get_approved_acceptance(committee);
    let acceptors =
        list_current_acks(tally, state, |vote| acceptance.is_some_and(|it| vote.accepts(it)));
    GovernanceReport {
        epoch: state.entered_committee().epoch(),
        attempt: governance.get_attempt(),
        proof: ProposalProof {
            successions: committee.list_successions(),
            justification: find_justification(tally, state),
        },
        ballots: governance.approved.iter().chain(&governance.pending).cloned().collect(),
        acceptors: acceptors.map(Ack::signer).collect(),
    }
}
