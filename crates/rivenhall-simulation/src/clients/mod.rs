//! The applications of a run.

mod operator;
mod producer;
mod subscriber;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rivenhall_protocol::{NodeId, ProducerName};

pub(crate) use self::operator::CONSUMER_INDEX;
pub(crate) use self::producer::{Producer, handle_session_event, start_producer};
pub(crate) use self::subscriber::Subscriber;
use crate::random::Draw;
use crate::world::World;

pub(crate) fn start_clients(world: &mut World) {
    for _ in 0..world.random.random_range(1..=3) {
        subscriber::start_subscriber(world);
    }
    operator::start_operators(world);
    let committee = world.committee.clone();
    let honest_nodes: Vec<_> = world.list_honest_machines().map(|it| it.node).collect();
    let producer_count = world.random.random_range(1..=6);
    let message_count = world.random.draw_logarithmic(32..=255) / producer_count;
    for _ in 0..producer_count {
        let node = *honest_nodes.choose(&mut world.random).expect("most nodes are honest");
        let mut nodes = committee.get_firm_nodes(committee.firm_name(node)).to_vec();
        nodes.retain(|node| honest_nodes.contains(node));
        let name = draw_producer_name(world);
        start_producer(world, name, nodes, message_count);
    }
    for node in world.config.faulty_nodes.clone() {
        start_faulty_producer(world, node);
    }
}

pub(crate) fn start_faulty_producer(world: &mut World, node: NodeId) {
    let message_count =
        world.random.draw_logarithmic(16..=63).div_ceil(world.config.faulty_nodes.len() as u64);
    let name = draw_producer_name(world);
    start_producer(world, name, vec![node], message_count);
}

/// Producers of one firm that share a name send two contents under one number.
fn draw_producer_name(world: &mut World) -> ProducerName {
    let name = match world.random.random_range(0..5) {
        0 => return ProducerName::new_unnamed(0, world.random.random()),
        1 | 2 => "shared".into(),
        _ => format!("producer-{}", world.producers.len()),
    };
    name.parse().expect("the name is valid")
}
