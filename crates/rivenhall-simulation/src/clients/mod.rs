//! The applications of a run.

mod producer;
mod subscriber;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rivenhall_protocol::{NodeId, ProducerName};

pub(crate) use self::producer::{Producer, handle_session_event, start_producer};
pub(crate) use self::subscriber::Subscriber;
use crate::random::Draw;
use crate::world::World;

pub(crate) fn start_clients(world: &mut World) {
    for _ in 0..world.random.random_range(1..=3) {
        subscriber::start_subscriber(world);
    }
    let committee = world.committee.clone();
    let honest_nodes: Vec<_> = world.list_honest_machines().map(|it| it.node).collect();
    let producer_count = world.random.random_range(1..=6);
    let message_count = world.random.draw_logarithmic(32..=255) / producer_count;
    for index in 0..producer_count {
        let node = *honest_nodes.choose(&mut world.random).expect("most nodes are honest");
        let mut nodes = committee.get_firm_nodes(committee.firm_name(node)).to_vec();
        nodes.retain(|node| honest_nodes.contains(node));
        let name = draw_producer_name(world, index);
        start_producer(world, name, nodes, message_count);
    }
    // Two producers each, so that both twins of a node have something to send.
    let faulty_nodes: Vec<NodeId> = world.config.faulty_nodes.repeat(2);
    let message_count = message_count.div_ceil(faulty_nodes.len().max(1) as u64).max(4);
    for (index, node) in (producer_count..).zip(faulty_nodes) {
        let name = draw_producer_name(world, index);
        start_producer(world, name, vec![node], message_count);
    }
}

/// Producers of one firm that share a name send two contents under one number.
fn draw_producer_name(world: &mut World, index: u64) -> ProducerName {
    let name = match world.random.random_range(0..5) {
        0 => return ProducerName::new_unnamed(0, world.random.random()),
        1 | 2 => "shared".into(),
        _ => format!("producer-{index}"),
    };
    name.parse().expect("the name is valid")
}
