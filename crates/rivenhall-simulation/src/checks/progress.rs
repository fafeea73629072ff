//! The second phase of a run (P1, P5, P6): the faults have ended, and the faulty nodes continue.
//!
//! First every producer must get its outcomes, including a new one on each honest node. Then every
//! honest node and every subscriber must reach all that any honest node has certified by then,
//! and every honest node must call itself current (C1).

use std::time::Duration;

use rivenhall_protocol::{Header, Height, NodeId, Position, Tip, Token};

use super::epochs::find_unfinished_change;
use crate::clients::{Producer, start_producer};
use crate::describe::describe_heights;
use crate::liar::Behavior;
use crate::world::{World, trace};

/// Far above what an honest run needs, so that only a permanent stall exceeds it. Liars can make
/// each of a chain of fetches wait for a timeout.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(600);
/// A liar that stops superseding handovers within this time after the fault phase may not stop its firm.
const MIN_SUPERSEDING_DURATION: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) fn start_progress_check(world: &mut World) {
    trace!(world, "the fault phase ends");
    // A node that writes only for queries retries them, and would never end its disk's failure.
    world.machines.iter().for_each(|machine| machine.disk.clear_faults());
    for node in Vec::from_iter(world.list_honest_voters().map(|machine| machine.node)) {
        let name = format!("final-{node}").parse().expect("the name is valid");
        start_producer(world, name, vec![node], 1);
    }
    poll_progress(world, None);
}

fn poll_progress(world: &mut World, mut target: Option<Position>) {
    let promised = compute_promised_heights(world);
    let obstacle = find_unresolved_producer(world).or_else(|| {
        let target = target.get_or_insert(promised);
        remove_sealed_batches(world, target);
        find_lagging_node(world, target)
            .or_else(|| find_lagging_subscriber(world, target))
            .or_else(|| find_stale_node(world))
            .or_else(|| find_unfinished_change(world))
    });
    let Some(obstacle) = obstacle else {
        world.is_finished = true;
        return;
    };
    if world.now > world.faults_end_at + PROGRESS_TIMEOUT {
        for process in world.machines.iter().filter_map(|machine| machine.process.as_ref()) {
            trace!(
                world,
                "machine {}: {:?}",
                process.id.machine,
                process.replica.status_view().get_status()
            );
        }
        panic!("{obstacle}, {PROGRESS_TIMEOUT:?} after the last fault");
    }
    world.schedule(POLL_INTERVAL, move |world| poll_progress(world, target));
}

/// A faulty sender's batch that no client has seen may be lost with the only disk that had its
/// certificate.
fn compute_promised_heights(world: &World) -> Position {
    let mut heights = world.history.certified.clone();
    for &chain in world.config.faulty_nodes.iter().filter(|_| world.history.has_disk_loss) {
        let delivered = world.list_honest_machines().map(|it| it.log.delivered[chain]);
        heights[chain] = delivered.fold(world.history.shown[chain], Height::max);
    }
    // M9: so may a removed node's.
    for seal in world.committee.seals() {
        heights[seal.chain] = seal.end.height;
    }
    heights
}

/// M9: a seal that is decided after `target` was fixed drops the certified batches beyond it.
/// P1 and P5 still apply to those that an honest node has shown.
fn remove_sealed_batches(world: &World, target: &mut Position) {
    for seal in world.committee.seals() {
        let max_height = seal.end.height.max(world.history.shown[seal.chain]);
        target[seal.chain] = target[seal.chain].min(max_height);
    }
}

fn find_unresolved_producer(world: &World) -> Option<String> {
    // O4: a liar can stop its own firm, and no other.
    let mut stopped_firms = world.history.stopped_firms.clone();
    for machine in &world.machines {
        let mut behaviors = machine.liar.iter().flat_map(|liar| liar.lie_counts().keys());
        if behaviors.any(|it| [Behavior::RepeatTakeovers, Behavior::ForkHandover].contains(it)) {
            stopped_firms.insert(world.committee.firm_name(machine.node).into());
        }
    }
    let is_stopped = |it: &Producer| {
        stopped_firms.contains(&it.firm) || has_departed(world, it) || awaits_seal(world, it)
    };
    let producers = world.producers.iter().enumerate();
    let mut producers = producers.filter(|(_, it)| !it.depends_on(&is_stopped, &world.producers));
    producers.find_map(|(index, producer)| {
        let (name, number) = (&producer.name, producer.find_unresolved_number()?);
        Some(format!("P6: producer {index} ({name}) has no outcome for number {number}"))
    })
}

/// Whether `signer` is a liar, and a statement that it sends now cannot be left over from the fault phase.
pub(super) fn is_persistent_liar(world: &World, signer: NodeId) -> bool {
    world.now.saturating_sub(world.faults_end_at) > MIN_SUPERSEDING_DURATION
        && world.config.is_faulty(signer)
}

/// S5: a liar's opening makes its sibling drop the batches that a handover must follow, as often as it arrives.
pub(crate) fn record_received_batch(world: &mut World, header: &Header) {
    if header.is_opening() && is_persistent_liar(world, header.signer()) {
        let height = Height(world.history.chains[header.sender.index()].len() as u64);
        let delivered = world.history.get_delivered(header.sender, height);
        if delivered.is_none_or(|it| it.header().incarnation < header.incarnation) {
            world.history.superseded_by_liars.insert(header.sender);
        }
    }
}

/// The clients of a removed node may have no other.
fn has_departed(world: &World, producer: &Producer) -> bool {
    producer.nodes.iter().all(|&node| world.committee.is_removed(node))
}

/// Whether the producer's next token may stay with its chain until a seal: no branch of that chain can
/// be closed (O7), or its lying node keeps superseding the handover or its parent (O4).
fn awaits_seal(world: &World, producer: &Producer) -> bool {
    let Some(number) = producer.find_unresolved_number() else { return false };
    let Some(node) = producer.nodes.iter().find(|&&it| !world.committee.is_removed(it)) else {
        return false;
    };
    let state = &world.machines[node.index()].log.replayed_state;
    let token = Token::from_message(producer.name.to_key(), number);
    let Some(owner) = state.find_owner(token) else { return false };
    world.history.superseded_by_liars.contains(&owner)
        || (state.evidence().any(|it| it.sender() == owner) && !can_close_chain(world, owner))
}

/// O7: whether a quorum of honest voters reports tips of `chain` that are on one branch.
fn can_close_chain(world: &World, chain: NodeId) -> bool {
    let acks = world.list_honest_voters().filter_map(|it| it.log.newest_own_ack.as_ref());
    let entries = acks.map(|ack| ack.get_entry(chain)).filter(|entry| entry.is_reported());
    let tips = Vec::from_iter(entries.map(|entry| entry.tip));
    let count_covered = |&tip: &Tip| {
        tips.iter().filter(|it| world.history.find_ancestor(tip, it.height) == it.digest).count()
    };
    let quorum = world.history.compute_epoch_quorum(world.committee.epoch());
    tips.iter().any(|tip| count_covered(tip) >= quorum)
}

fn find_lagging_node(world: &World, target: &Position) -> Option<String> {
    let machine = world.list_honest_machines().find(|it| !it.log.has_delivered(target))?;
    let (delivered, target) = (describe_heights(&machine.log.delivered), describe_heights(target));
    Some(format!("P1, P5: node {} has delivered {delivered} of {target}", machine.node))
}

fn find_stale_node(world: &World) -> Option<String> {
    world.list_honest_machines().find_map(|machine| {
        let staleness = machine.process.as_ref()?.replica.status_view().get_freshness().staleness?;
        Some(format!("C1: node {} is not current: {staleness}", machine.node))
    })
}

fn find_lagging_subscriber(world: &World, target: &Position) -> Option<String> {
    let target = world.history.to_cursor(target);
    let index = world.subscribers.iter().position(|it| !it.cursor.includes(&target))?;
    Some(format!("P6: subscriber {index} has not reached {target:?}"))
}
