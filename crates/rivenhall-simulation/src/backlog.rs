//! The phase before the faults, in which one honest member falls behind the others' retention.
//!
//! Random faults seldom leave a quorum running for that long, so this phase has no other fault and
//! no lie. The member then catches up during the fault phase: from shards (G2), or from a snapshot
//! if it was abandoned (G5).

use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use rivenhall_protocol::NodeId;

use crate::clients::{abandon_honest_node, start_bulk_producer, stop_bulk_producer};
use crate::faults::{isolate_machine, reconnect_machine};
use crate::random::{Draw, MILLISECOND, SECOND};
use crate::world::{World, trace};

/// Small limits can stop the producer before the disks are under pressure.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) fn build_backlog(world: &mut World) {
    world.faults_end_at = Duration::MAX;
    let mut nodes = Vec::from_iter(world.list_honest_voters().map(|machine| machine.node));
    nodes.shuffle(&mut world.random);
    let absent = nodes.pop().expect("most nodes are honest");
    // D4: a silent node can hold the other nodes of its firm at their limit.
    nodes.sort_by_key(|&node| world.committee.firm_name(node) == world.committee.firm_name(absent));
    let producer = start_bulk_producer(world, nodes[0]);
    let delay = world.random.draw_duration(16 * MILLISECOND..=SECOND / 2);
    world.run_for(delay);

    trace!(world, "machine {absent} is absent");
    isolate_machine(world, absent.index());
    if world.random.random_bool(0.2) {
        abandon_honest_node(world, absent);
    }
    while world.now < BACKLOG_TIMEOUT && !is_behind_all_floors(world, absent, nodes[0]) {
        world.run_for(POLL_INTERVAL);
    }
    trace!(world, "the backlog phase ends");
    stop_bulk_producer(world, producer);
    let delay = world.random.draw_duration(16 * MILLISECOND..=world.config.fault_duration / 2);
    world.schedule(delay, move |world| reconnect_machine(world, absent.index()));
}

/// Whether every other node has retired a range of `chain` that `absent` has not delivered.
fn is_behind_all_floors(world: &World, absent: NodeId, chain: NodeId) -> bool {
    // It may also have stored the producer's window of two batches.
    let mut height = world.machines[absent.index()].log.delivered[chain] + 2;
    let mut headers = std::iter::from_fn(|| {
        height = height.next();
        Some(world.history.get_delivered(chain, height)?.header())
    });
    let Some(last) = headers.find(|header| header.range.is_last) else { return false };
    (world.machines.iter().filter(|machine| machine.node != absent))
        .filter_map(|machine| machine.process.as_ref())
        .all(|process| process.reader.get_floor_cursor().get(chain) >= last.last_sequence())
}
