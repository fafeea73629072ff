//! The applications of a run.

mod operator;
mod producer;
mod rejoin;
mod subscriber;
mod takeover;

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rivenhall_protocol::{Limits, NodeId, ProducerName};

pub(crate) use self::operator::CONSUMER_INDEX;
pub(crate) use self::producer::{
    Producer, handle_session_event, start_bulk_producer, start_producer, stop_bulk_producer,
};
pub(crate) use self::rejoin::abandon_honest_node;
pub(crate) use self::subscriber::Subscriber;
pub(crate) use self::takeover::Takeover;
use crate::random::Draw;
use crate::world::World;

/// The clients on which retention depends: the named consumer and the operators.
pub(crate) fn start_retention_clients(world: &mut World) {
    subscriber::start_subscriber(world);
    operator::start_operators(world);
}

/// The clients of the fault phase.
pub(crate) fn start_clients(world: &mut World) {
    for _ in 0..world.random.random_range(0..=2) {
        subscriber::start_subscriber(world);
    }
    if world.config.settings.has_archive {
        // These replay from the beginning, after deletions and disk losses.
        for quarter_count in 2..=6 {
            world.schedule(
                world.config.fault_duration * quarter_count / 4,
                subscriber::start_subscriber,
            );
        }
    }
    world.schedule(world.config.fault_duration, operator::raise_unsupported_budget);
    let producer_count = world.random.random_range(1..=6);
    let message_count = world.random.draw_logarithmic(32..=255) / producer_count;
    for _ in 0..producer_count {
        let name = draw_producer_name(world);
        start_honest_producer(world, name, message_count);
    }
    for _ in 0..world.random.draw_one([0, 0, 4, 24]) {
        let delay = world.random.random_range(Duration::ZERO..world.config.fault_duration);
        world.schedule(delay, |world| {
            let name = create_unnamed_producer(world);
            start_honest_producer(world, name, 1);
        });
    }
    // A named producer never expires, and the small limit of producers has no space for it.
    if world.config.limits.max_producers == Limits::default().max_producers {
        for _ in 0..world.random.draw_one([0, 1, 3]) {
            let delay = world.random.random_range(Duration::ZERO..world.config.fault_duration);
            world.schedule(delay, |world| _ = takeover::start_takeover(world));
        }
    }
    for node in world.config.faulty_nodes.clone() {
        start_faulty_producer(world, node);
    }
}

/// It uses all honest nodes of a random firm.
fn start_honest_producer(world: &mut World, name: ProducerName, message_count: u64) {
    let mut nodes: Vec<_> = world.list_honest_voters().map(|it| it.node).collect();
    let node = *nodes.choose(&mut world.random).expect("most nodes are honest");
    let name = if world.random.random_bool(0.8) { name.with_home_node(node) } else { name };
    nodes.retain(|&other| world.committee.firm_name(other) == world.committee.firm_name(node));
    start_producer(world, name, nodes, message_count);
}

pub(crate) fn start_faulty_producer(world: &mut World, node: NodeId) {
    let message_count =
        world.random.draw_logarithmic(16..=63).div_ceil(world.config.faulty_nodes.len() as u64);
    let name = draw_producer_name(world);
    start_producer(world, name, vec![node], message_count);
}

/// Producers of one firm that share a name compete for its numbers.
fn draw_producer_name(world: &mut World) -> ProducerName {
    let name = match world.random.random_range(0..5) {
        0 => return create_unnamed_producer(world),
        1 | 2 => "shared".into(),
        _ => format!("producer-{}", world.producers.len()),
    };
    name.parse().expect("the name is valid")
}

fn create_unnamed_producer(world: &mut World) -> ProducerName {
    ProducerName::new_unnamed(world.now.as_millis() as u64, world.random.random())
}
