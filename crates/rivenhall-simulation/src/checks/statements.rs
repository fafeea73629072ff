//! What an honest node may send: it signs one statement per slot, states only what is durable, and
//! accuses no honest node.

use rivenhall_protocol::{PeerMessage, RecoveryMessage, Status};

use super::acks::check_release;
use super::shown;
use crate::describe::describe_message;
use crate::world::World;

pub(super) fn check_statement(world: &mut World, machine: usize, message: &PeerMessage) {
    let log = &world.machines[machine].log;
    let (node, description) = (log.node(), || describe_message(message));
    let (slot, digest) = match message {
        PeerMessage::Batch(batch) if batch.header().signer() == node => {
            let header = batch.header();
            (("B1", header.sender, header.incarnation, header.height.0), header.digest())
        }
        PeerMessage::Ack(ack) if ack.signer() == node => {
            let statement = &ack.statement;
            (
                ("B3", node, statement.incarnations.get_incarnation(node), statement.counter),
                statement.digest(),
            )
        }
        PeerMessage::Recovery(RecoveryMessage::Release(proof)) => {
            return check_release(&mut world.history, log, &proof.progress.released);
        }
        _ => return,
    };
    let rule = slot.0;
    match (world.history.statements.insert(slot, digest), message) {
        (None, PeerMessage::Batch(batch))
            if log.replayed_state.may_send_unsynced() && !batch.header().is_opening() =>
        {
            let is_unsynced = !log.digests.contains(&digest);
            world.coverage.add_events("B12: batch sent before its sync", is_unsynced.into());
            // The signer may never log it.
            if is_unsynced {
                shown::check_own_header(&world.history, machine, batch.header());
            }
        }
        (None, _) => {
            let max_node_count = world.config.settings.max_unsynced_sending_node_count;
            if rule == "B1" && world.genesis.size() > max_node_count {
                world.coverage.count("B12: batch of a committee above the size limit");
            }
            assert!(log.digests.contains(&digest), "{rule}: {} is not durable", description())
        }
        (Some(first), _) => assert!(first == digest, "{rule}: {} is signed twice", description()),
    }
}

pub(super) fn check_accusations(world: &World, status: &Status) {
    for member in status.members.iter().filter(|member| member.fault_count > 0) {
        let (node, accused) = (status.node, member.node);
        assert!(world.config.is_faulty(accused), "node {node} counts a fault of node {accused}");
    }
}
