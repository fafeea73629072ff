//! Firms change the committee while the other faults occur. Proposals overlap, so votes can split (M4).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rivenhall_protocol::{
    Approver, Ballot, Change, CommitId, Committee, Limits, Proposal, ProposalFile,
};

use super::draw_machine;
use super::members::{self, draw_member_change};
use crate::config::create_governance_key;
use crate::random::{Draw, MILLISECOND, Random};
use crate::world::{World, trace};

/// M2: the change that each firm has approved, by epoch and attempt.
pub(crate) type ApprovalRecords = BTreeMap<(u64, u32, String), Proposal>;

/// The mix of faults alone would leave most runs in epoch 0.
pub(super) fn schedule_changes(world: &mut World) {
    if world.config.has_removals {
        members::follow_members(world);
    }
    let change_count =
        if world.config.has_removals { 12 } else { world.random.draw_one([0, 0, 1, 3]) };
    for _ in 0..change_count {
        let delay = world.random.random_range(Duration::ZERO..world.config.fault_duration);
        world.schedule(delay, |world| _ = propose_change(world));
    }
}

/// An operator asks any node, which may be behind, for the epoch and the attempt.
pub(super) fn propose_change(world: &mut World) -> Option<()> {
    let index = draw_machine(world);
    let replica = &world.machines[index].process.as_ref()?.replica;
    let (report, committee) = (
        replica.status_view().get_governance_report(),
        replica.durable_state().committee().clone(),
    );
    let proposal = if !report.ballots.is_empty() && world.random.random_bool(0.7) {
        Proposal::new(&committee, report.attempt + 1, None)
    } else {
        let repeated = report.proof.justification.as_ref().and_then(|it| it.get_repeated_change());
        let hidden =
            world.committee.get_succession(committee.epoch()).filter(|_| world.is_healed());
        let change = repeated
            .or(hidden.map(|it| &it.change))
            .cloned()
            .or_else(|| draw_member_change(world, &committee, &report))
            .unwrap_or_else(|| draw_change(&committee, &mut world.random));
        let is_absent = change.awaits_all_voters() && world.random.random_bool(0.7);
        let absent_voters =
            committee.voter_ids().filter(|&it| is_absent && world.config.is_faulty(it)).collect();
        Proposal { absent_voters, ..Proposal::new(&committee, report.attempt, Some(change)) }
    };
    ProposalFile::new(proposal.clone(), &report.proof).verify(&committee).ok()?;
    trace!(world, "an operator proposes {proposal:?}");
    let (probability, is_collected) =
        (world.random.draw_one([0.5, 1.0, 1.0, 1.0]), world.random.random_bool(0.7));
    let mut approvals = Vec::new();
    let added_firms =
        proposal.change.iter().flat_map(|it| it.added_firms.keys()).map(String::as_str);
    for firm in BTreeSet::from_iter(committee.firm_names().chain(added_firms)) {
        let slot = (proposal.epoch, proposal.attempt, firm.to_owned());
        if world.random.random_bool(probability)
            && (proposal.change.is_none()
                || *world.approvals.entry(slot).or_insert(proposal.clone()) == proposal)
        {
            approvals
                .push(proposal.approve(Approver::Firm(firm.into()), &create_governance_key(firm)));
        }
    }
    for approvals in approvals.chunks(if is_collected { usize::MAX } else { 1 }) {
        let ballot = Ballot { proposal: proposal.clone(), approvals: approvals.to_vec() };
        let ballot = ballot.verify(&committee).expect("the approvals are valid");
        let delay = world.random.draw_duration(MILLISECOND..=200 * MILLISECOND);
        world.schedule(delay, move |world| {
            let index = world.random.random_range(..world.machines.len());
            let Some(id) = world.machines[index].process_id() else { return };
            world.schedule_task(id, MILLISECOND, move |world| {
                // A stale ballot is refused.
                world.pass_input(id, |replica, _| {
                    _ = replica.submit_ballots(CommitId(0), &[ballot], true)
                });
            });
        });
    }
    Some(())
}

/// The sizes that the disk budget was drawn for do not rise.
fn draw_change(committee: &Committee, random: &mut Random) -> Change {
    let genesis = committee.genesis().limits();
    let max_batch_bytes =
        random.random_range(genesis.max_batch_bytes.min(48 << 10)..=genesis.max_batch_bytes);
    let limits = Limits {
        max_batch_bytes,
        max_batch_messages: random.draw_logarithmic(1..=16) as usize,
        window_batches: random.draw_logarithmic(1..=16) as usize,
        window_bytes: max_batch_bytes * random.draw_one([1, 1, 2, 16]),
        range_bytes: random.draw_logarithmic(128..=genesis.range_bytes as u64) as usize,
        ..genesis.clone()
    };
    Change { limits: Some(limits), ..Change::default() }
}
