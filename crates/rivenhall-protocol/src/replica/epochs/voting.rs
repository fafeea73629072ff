//! When this node records approvals, accepts a change and assembles the succession.

use std::collections::BTreeSet;

use crate::membership::ballot::{Ballot, VerifiedBallot};
use crate::membership::change::{Change, Seal};
use crate::membership::committee::Committee;
use crate::membership::error::GovernanceError;
use crate::membership::report::{GovernanceReport, ProposalProof};
use crate::membership::succession::{Acceptance, Justification, Succession, Vote};
use crate::replica::broadcast::vote_tracker::VoteTracker;
use crate::replica::outbox::Outbox;
use crate::replica::peers::Peers;
use crate::replica::recovery::is_reply;
use crate::state::record::Record;
use crate::state::{DurableState, GovernanceRecord};
use crate::types::ack::Ack;
use crate::types::ids::NodeId;
use crate::types::status_proof::StatusProof;

fn append_record(record: GovernanceRecord, state: &mut DurableState, outbox: &mut Outbox) {
    outbox.append_record(state, Record::Governance(Box::new(record)));
}

/// `succession` must be verified, and end the latest epoch.
pub(in crate::replica) fn append_succession(
    succession: &Succession,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    append_record(GovernanceRecord::Succession(succession.clone()), state, outbox);
}

pub(super) fn record_ballot(
    ballot: &Ballot,
    is_from_operator: bool,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    if let Some(ballot) =
        state.governance().select_new_approvals(ballot, is_from_operator, state.committee())
    {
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
    // The approval of a firm without voters is sure to be kept only beside a voter's.
    let mut ballots = Vec::from_iter(ballots);
    ballots.sort_by_key(|ballot| ballot.list_approving_voters(committee).is_empty());
    for ballot in &ballots {
        ballot.proposal.validate(committee)?;
        trial.check_submission(ballot, committee)?;
        if let Some(ballot) = trial.select_new_approvals(ballot, true, committee) {
            trial.apply_ballot(ballot, committee);
        }
    }
    for ballot in &ballots {
        let kept = trial.list_ballots().find(|it| it.proposal == ballot.proposal);
        let is_kept = kept.is_some_and(|it| is_partial || it.is_complete(committee));
        let is_current_attempt =
            ballot.proposal.change.is_none() && ballot.proposal.attempt == trial.get_attempt();
        if !is_kept && !is_current_attempt {
            return Err(kept.unwrap_or(ballot).describe_missing_approvals(committee));
        }
    }
    ballots.iter().for_each(|ballot| record_ballot(ballot, true, state, outbox));
    Ok(())
}

type Observations<'a> = (&'a VoteTracker, &'a Peers, &'a DurableState);

/// M3. Requires that the node may sign (S2), and is current (C1).
pub(in crate::replica) fn advance_vote(
    vote_tracker: &VoteTracker,
    peers: &Peers,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    lower_adopted_attempt(vote_tracker, state, outbox);
    let (governance, vote) = (state.governance(), state.governance().get_vote());
    if !state.has_epoch_ended()
        && state.is_voter()
        && governance.get_approved_attempt() == Some(vote.attempt)
        && vote.acceptance.is_none_or(|it| it.attempt < vote.attempt || it.is_adopted())
        && governance
            .get_approved_change()
            .is_some_and(|it| list_awaited_nodes(it, (vote_tracker, peers, state)).is_empty())
    {
        append_record(GovernanceRecord::Accept, state, outbox);
    }
}

/// M10: any `q` replies could have ended the recovery. A liar's invented acceptance would otherwise make
/// every later attempt repeat a change that no node may accept.
fn lower_adopted_attempt(
    vote_tracker: &VoteTracker,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    let Some(adopted) = state.governance().get_vote().acceptance.filter(Acceptance::is_adopted)
    else {
        return;
    };
    let acks = list_current_acks(vote_tracker, state, |vote| {
        vote.get_accepted_attempt() < Some(adopted.attempt)
    });
    let replies = acks.filter(|ack| ack.signer() != state.node() && is_reply(ack, state));
    let attempts = Vec::from_iter(replies.map(|it| it.progress.status.vote.get_accepted_attempt()));
    if attempts.len() >= state.committee().quorum() {
        append_record(GovernanceRecord::Adopt(attempts.into_iter().max().flatten()), state, outbox);
    }
}

/// The nodes that keep this one from accepting the approved `change`.
fn list_awaited_nodes(change: &Change, view @ (_, _, state): Observations) -> BTreeSet<NodeId> {
    let committee = state.committee();
    let next_voters = committee.node_ids().filter(|&node| change.is_next_voter(node, committee));
    let (available, mut awaited): (BTreeSet<_>, BTreeSet<_>) =
        next_voters.partition(|&node| is_available(node, view));
    let approved = state.governance().approved.as_ref();
    let is_present =
        |node: &NodeId| approved.is_none_or(|it| !it.proposal.absent_voters.contains(node));
    // M3. With the same voters, the `q` acceptances show as much.
    let has_same_voters = change.promoted_nodes.is_empty() && change.removed_nodes.is_empty();
    if has_same_voters
        || available.len() >= Committee::compute_quorum(available.len() + awaited.len())
    {
        // M11: a learner that is still recovering would be a fault of the next epoch from its start.
        awaited.retain(|node| change.promoted_nodes.contains(node) && is_present(node));
    }
    let voters = committee.voter_ids().chain(change.promoted_nodes.iter().copied());
    let present = Vec::from_iter(voters.filter(is_present));
    for seal in &change.seals {
        let nodes = present.iter().copied().chain([state.node()]);
        awaited.extend(nodes.filter(|&node| !is_within_seal(node, seal, &present, view)));
    }
    if change.retires_earlier_epochs {
        let nodes = present.into_iter().chain([state.node()]);
        awaited.extend(nodes.filter(|&node| !is_ready_to_retire(node, view)));
    }
    awaited
}

/// M8: whether `voter` has delivered every batch that an earlier epoch has certified, and holds and records no
/// statement of a removed key. So it can endorse those batches, and its acks can be covered without such statements.
fn is_ready_to_retire(voter: NodeId, (vote_tracker, _, state): Observations) -> bool {
    find_intact_ack(voter, vote_tracker, state).is_some_and(|ack| has_stopped(ack, state))
}

/// M8, M9: whether `ack` says that its signer has stopped for the approved change.
fn has_stopped(ack: &Ack, state: &DurableState) -> bool {
    ack.statement.epoch == state.committee().epoch()
        && ack.progress.status.vote.sealing_attempt == state.governance().get_approved_attempt()
}

/// The newest ack of `node`, unless this node knows that its disk is lost (B8).
fn find_intact_ack<'a>(
    node: NodeId,
    vote_tracker: &'a VoteTracker,
    state: &DurableState,
) -> Option<&'a Ack> {
    let ack = &vote_tracker.get_newest_ack(node)?.0;
    (ack.statement.version().0 >= state.get_incarnation(node)).then_some(ack)
}

fn is_available(node: NodeId, (vote_tracker, peers, state): Observations) -> bool {
    let is_in_epoch = find_intact_ack(node, vote_tracker, state)
        .is_some_and(|it| it.statement.epoch == state.committee().epoch());
    node == state.node() || (is_in_epoch && peers[node].is_connected && !peers[node].is_lagging)
}

/// M9: whether `voter` has stopped at the seal without having passed it. So the seal covers whatever it has
/// shown or reported, and it will not have to halt. It must know of every lost disk among the `present`
/// voters, whose earlier acks could make it resume.
fn is_within_seal(
    voter: NodeId,
    seal: &Seal,
    present: &[NodeId],
    (vote_tracker, _, state): Observations,
) -> bool {
    if voter == state.node() && state.get_chain(seal.chain).delivered_tip() != seal.end {
        return false;
    }
    vote_tracker.get_newest_ack(voter).is_some_and(|ack| {
        has_stopped(ack, state)
            && state.has_same_incarnations(&ack.statement, present.iter().copied())
            && ack.progress.delivered[seal.chain] <= seal.end.height
    })
}

/// M9: whether an approved seal keeps this node from delivering the next batch of `chain`. If `f+1` voters
/// have delivered that, one of them is honest and present, and no node accepts the seal. A node that has not
/// entered the seal's epoch has promised nothing, and may need that batch to enter (M6).
pub(in crate::replica) fn is_stopped_by_seal(
    chain: NodeId,
    vote_tracker: &VoteTracker,
    state: &DurableState,
) -> bool {
    state.governance().list_approved_seals().iter().any(|seal| {
        let (committee, height) = (state.committee(), state.get_chain(chain).delivered_height());
        let acks =
            committee.voter_ids().filter_map(|voter| find_intact_ack(voter, vote_tracker, state));
        seal.chain == chain
            && !state.has_epoch_ended()
            && height >= seal.end.height
            && acks.filter(|ack| ack.progress.delivered[chain] > seal.end.height).count()
                <= committee.max_faulty()
    })
}

/// Each voter's newest ack, if it is of the latest epoch and its vote satisfies `predicate`. Together
/// they satisfy B8.
fn list_current_acks<'a>(
    vote_tracker: &'a VoteTracker,
    state: &'a DurableState,
    predicate: impl Fn(Vote) -> bool,
) -> impl Iterator<Item = &'a Ack> {
    let acks =
        state.committee().node_ids().filter_map(|node| Some(&vote_tracker.get_newest_ack(node)?.0));
    acks.filter(move |ack| {
        predicate(ack.progress.status.vote)
            && state.is_current(&ack.statement)
            && !state.has_epoch_ended()
    })
}

fn find_quorum(
    vote_tracker: &VoteTracker,
    state: &DurableState,
    predicate: impl Fn(Vote) -> bool,
) -> Option<Vec<StatusProof>> {
    let quorum = state.committee().quorum();
    let acks = Vec::from_iter(list_current_acks(vote_tracker, state, predicate).take(quorum));
    (acks.len() == quorum).then(|| acks.into_iter().map(StatusProof::new).collect())
}

/// M3. A node that only recovers may assemble it too.
pub(in crate::replica) fn assemble_succession(
    vote_tracker: &VoteTracker,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    let governance = state.governance();
    if let Some(acceptance) = governance.get_approved_acceptance(state.committee())
        && let Some(acks) = find_quorum(vote_tracker, state, |vote| vote.accepts(acceptance))
        && let Some(change) = governance.approved.as_ref().and_then(|it| it.proposal.change.clone())
    {
        let succession = Succession { attempt: acceptance.attempt, change, acks };
        append_record(GovernanceRecord::Succession(succession), state, outbox);
    }
}

/// M4: prefers acks without any acceptance, which leave the firms a free choice.
fn find_justification(vote_tracker: &VoteTracker, state: &DurableState) -> Option<Justification> {
    let (governance, attempt) = (state.governance(), state.governance().get_attempt());
    let earlier = governance.approved.as_ref().filter(|it| it.proposal.attempt < attempt);
    [None, earlier].into_iter().filter(|_| attempt > 0).find_map(|approved| {
        let max_attempt = approved.map(|ballot| ballot.proposal.attempt);
        let is_report =
            |vote: Vote| vote.attempt == attempt && vote.has_no_acceptance_after(max_attempt);
        Some(Justification {
            acks: find_quorum(vote_tracker, state, is_report)?,
            approved: approved.cloned(),
        })
    })
}

fn is_closing(chain: NodeId, state: &DurableState) -> bool {
    let (committee, delivered) = (state.committee(), state.get_chain(chain).delivered_tip());
    committee.is_removed(chain)
        && committee.get_seal(chain).is_none()
        && committee.list_siblings(chain).any(|sibling| committee.is_voter(sibling))
        && !(state.get_chain(chain).is_closed()
            && delivered.incarnation == state.get_highest_incarnation(chain))
}

pub(in crate::replica) fn create_report(
    shard_awaiting_nodes: Vec<NodeId>,
    view @ (vote_tracker, _, state): Observations,
) -> GovernanceReport {
    let (governance, committee) = (state.governance(), state.committee());
    let acceptance = governance.get_approved_acceptance(committee);
    let acceptors = list_current_acks(vote_tracker, state, |vote| {
        acceptance.is_some_and(|it| vote.accepts(it))
    });
    GovernanceReport {
        epoch: state.entered_committee().epoch(),
        attempt: governance.get_attempt(),
        proof: ProposalProof {
            successions: committee.list_successions(),
            justification: find_justification(vote_tracker, state),
        },
        ballots: state.list_open_ballots().cloned().collect(),
        acceptors: acceptors.map(Ack::signer).collect(),
        awaited_nodes: governance
            .get_approved_change()
            .map(|it| list_awaited_nodes(it, view))
            .unwrap_or_default(),
        closing_chains: committee.node_ids().filter(|&chain| is_closing(chain, state)).collect(),
        retirement_blockers: state.list_retirement_blockers().collect(),
        shard_awaiting_nodes,
        delivered_tips: state.chains().iter().map(|chain| chain.delivered_tip()).collect(),
    }
}
