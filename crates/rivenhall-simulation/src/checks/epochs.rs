//! Each epoch has one successor (M3), and a node that enters it has covered the earlier ones (M5, M6).

use std::sync::Arc;

use rivenhall_protocol::{Ack, Ballot, Committee, GovernanceRecord};

use super::history::History;
use super::log_model::LogModel;
use crate::describe::describe_tip;
use crate::world::World;

/// `committee` is the latest of some replica.
pub(crate) fn record_committee(world: &World, committee: &Arc<Committee>) {
    world.committee.advance_to(committee);
    let (epoch, digest) = (committee.epoch(), committee.digest());
    let expected = world.committee.get_committee(epoch).map(Committee::digest);
    assert_eq!(Some(digest), expected, "M3: epoch {epoch} has two committees");
}

pub(super) fn check_ack(history: &History, log: &LogModel, ack: &Ack) {
    let (node, epoch) = (log.node(), ack.statement.epoch);
    let previous =
        log.newest_own_ack.as_ref().map(|it| (it.statement.epoch, it.statement.is_final));
    assert!(
        previous <= Some((epoch, ack.statement.is_final)),
        "M5: node {node} votes in epoch {epoch} again"
    );
    for (&(chain, certified_epoch), certified) in &history.certified_tips {
        let is_required = certified_epoch < epoch
            && history.committee.get_seal(chain).is_none()
            && ack.get_entry(chain).is_reported();
        assert!(
            !is_required
                || history.find_ancestor(ack.get_tip(chain), certified.height) == certified.digest,
            "M6: node {node} acks {chain}/{} in epoch {epoch}, and epoch {certified_epoch} has certified {chain}/{}",
            describe_tip(&ack.get_tip(chain)),
            describe_tip(certified)
        );
    }
}

pub(super) fn count_record(world: &mut World, machine: usize, record: &GovernanceRecord) {
    let state = &world.machines[machine].log.replayed_state;
    let has_disk_loss = world.machines.iter().any(|machine| machine.disk_loss.is_some());
    let events: &[_] = match record {
        GovernanceRecord::Succession(succession) => &[
            ("M4: change decided in a later attempt", succession.attempt > 0),
            ("M10: recovery skips an epoch", state.is_recovering()),
            ("M11: learner promoted", !succession.change.promoted_nodes.is_empty()),
            ("M7: node removed", !succession.change.removed_nodes.is_empty()),
            ("M8: epochs retired", succession.change.retires_earlier_epochs),
            ("M9: chain sealed", !succession.change.seals.is_empty()),
        ],
        GovernanceRecord::Entry { uncovered_forks } => &[
            ("M6: epoch entered", true),
            ("M6: epoch entered during a recovery", has_disk_loss),
            ("M6: epoch entered with an uncovered fork", !uncovered_forks.is_empty()),
            (
                "M6: ended epoch entered",
                state.entered_committee().epoch() + 1 < state.committee().epoch(),
            ),
        ],
        _ => &[],
    };
    events
        .iter()
        .for_each(|&(name, has_occurred)| world.coverage.add_events(name, has_occurred.into()));
}

/// M3, M6: an approved change is decided, and every honest node enters its epoch. A succession that only
/// a liar or a lost disk has held may need another attempt (M4).
pub(super) fn find_unfinished_change(world: &World) -> Option<String> {
    let replicas = || {
        world
            .list_honest_machines()
            .filter(|it| world.committee.is_member(it.node))
            .filter_map(|it| Some(&it.process.as_ref()?.replica))
    };
    let committees = replicas().map(|replica| replica.durable_state().committee());
    let latest = committees.max_by_key(|committee| committee.epoch())?;
    replicas().find_map(|replica| {
        let report = replica.status_view().get_governance_report();
        let (node, epoch) = (replica.durable_state().node(), report.epoch);
        if epoch < latest.epoch() {
            return Some(format!("M6: node {node} is still in epoch {epoch}"));
        }
        let mut changes = report.ballots.iter().filter(|it| it.proposal.change.is_some());
        // M9: a seal stays undecided after a later delivery, or while a liar withholds its report.
        let is_due = |it: &Ballot| {
            it.proposal.attempt == report.attempt
                && it.is_complete(latest)
                && it.proposal.change.as_ref().is_some_and(|it| it.seals.is_empty())
        };
        changes.any(is_due).then(|| {
            format!("M3: node {node} has an approved change of epoch {epoch}, and no succession")
        })
    })
}
