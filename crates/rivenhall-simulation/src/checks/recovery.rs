//! S2: a node recovers if its disk is old and a responding peer can tell, and never otherwise.

use rivenhall_protocol::{NodeId, Phase, Record};

use super::log_model::LogModel;
use crate::machine::{self, DiskLoss};
use crate::process::ProcessId;
use crate::world::World;

/// The honest peers whose logs hold a newer ack of a node than its `log` does.
pub(crate) fn list_witnesses(world: &World, log: &LogModel) -> Vec<NodeId> {
    let version = log.newest_own_ack.as_ref().map(|ack| ack.statement.version());
    let has_newer_ack = |peer: &&LogModel| {
        peer.node() != log.node()
            && peer.records.iter().any(|record| {
                let Record::PeerAck(ack) = record else { return false };
                ack.statement.signer == log.node() && Some(ack.statement.version()) > version
            })
    };
    let peers = world.list_honest_machines().filter(|machine| machine.disk_loss.is_none());
    peers.map(|machine| &machine.log).filter(has_newer_ack).map(LogModel::node).collect()
}

pub(super) fn check_phase(world: &mut World, id: ProcessId, phase: &Phase) {
    let (index, response_count) = (id.machine, world.get_process(id).responders.len());
    assert!(
        matches!(phase, Phase::Checking { .. } | Phase::Removed)
            || response_count + 1
                >= world.history.compute_quorum(world.history.start_epochs[index]),
        "S2: node {index} is in the phase {phase:?} after {response_count} responses"
    );
    let machine = &mut world.machines[index];
    match (&machine.disk_loss, phase) {
        (_, Phase::Halted) => panic!("S2: node {index} halts, although it has no clone"),
        (None, Phase::Recovering { .. }) => panic!("S2: node {index} recovers an intact disk"),
        (Some(DiskLoss::Silent(_)), _) if machine.log.replayed_state.is_recovering() => {
            world.coverage.count("S2: old disk revealed");
            machine.disk_loss = Some(DiskLoss::Evident);
        }
        (
            Some(DiskLoss::Silent(witnesses)),
            Phase::Active | Phase::Learner | Phase::Settling { .. } | Phase::CatchingUp { .. },
        ) => {
            let witnesses = witnesses.clone();
            handle_unrevealed_rollback(world, index, witnesses);
        }
        _ => {}
    }
}

/// The node would be faulty from here on, which twins already cover. So before its first
/// statement is written, the operator restarts it with `--restored`.
fn handle_unrevealed_rollback(world: &mut World, index: usize, mut witnesses: Vec<NodeId>) {
    let remaining = list_witnesses(world, &world.machines[index].log);
    witnesses.retain(|node| remaining.contains(node));
    assert!(
        world.committee.size() - witnesses.len()
            >= world.history.compute_quorum(world.history.start_epochs[index]),
        "S2: node {index} signs with an old disk, which the nodes {witnesses:?} can reveal"
    );
    world.coverage.count("S2: old disk that no responder reveals");
    world.machines[index].disk_loss = Some(DiskLoss::Declared);
    machine::stop_process(world, index);
}
