//! All publishers and subscribers of a run. The list depends only on the scenario, so every
//! machine derives the same one without coordination.

use std::{ops::Range, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rivenhall_protocol::{ConsumerName, ProducerName};

use super::schedule::Schedule;
use crate::{
    checker::Plan,
    scenario::{Scenario, format_firm_name},
};

pub(crate) struct Workload {
    pub scenario: Scenario,
    pub checker_plan: Plan,
    pub(super) publishers: Vec<PublisherSpec>,
    pub(super) subscribers: Vec<SubscriberSpec>,
}

pub(super) struct PublisherSpec {
    pub firm: String,
    /// The node that it prefers, and whose subscriber it reacts to.
    pub home_node: usize,
    /// Its part of the load. The shares of all publishers tile the interval from 0 to 1.
    pub share: Range<f64>,
    pub is_short_lived: bool,
    pub seed: u64,
}

#[derive(Clone)]
pub(super) struct SubscriberSpec {
    /// Subscriber `i` reads from node `i`; the roaming subscribers follow.
    pub index: usize,
    /// The nodes that it prefers in turn, each for `roaming_interval`.
    pub nodes: Vec<usize>,
    pub roaming_interval: Duration,
    /// The nodes of its profile. Each of them declares it as a named consumer.
    pub profile_nodes: Vec<usize>,
}

impl SubscriberSpec {
    pub(super) fn format_consumer_name(&self) -> ConsumerName {
        format!("subscriber-{}", self.index).parse().expect("a valid name")
    }
}

impl Workload {
    pub(crate) fn new(scenario: Scenario) -> Self {
        let publishers = list_publishers(&scenario);
        let subscribers = list_subscribers(&scenario);
        let Scenario { topology, load, liars, .. } = &scenario;
        let checker_plan = Plan {
            node_firms: (0..topology.node_count)
                .map(|node| format_firm_name(topology.get_firm(node)))
                .collect(),
            lying_nodes: liars.nodes.clone(),
            home_nodes: publishers.iter().map(|spec| spec.home_node).collect(),
            producer_count: publishers.len() as u32,
            subscriber_count: (subscribers.len() + liars.nodes.len()) as u32,
            message_count: load.count_messages(),
            duration_seconds: load.get_duration().as_secs(),
            max_blocks_per_subscriber: None,
        };
        Self { scenario, checker_plan, publishers, subscribers }
    }

    /// A publisher has one producer index for each start of its machine.
    pub(super) fn get_publisher(&self, producer: u32) -> &PublisherSpec {
        &self.publishers[producer as usize % self.publishers.len()]
    }

    /// Those with at least one message.
    pub(super) fn count_active_publishers(&self) -> usize {
        let find_first_time = |spec: &PublisherSpec| {
            Schedule::new(&self.scenario.load, &spec.share, SmallRng::seed_from_u64(0)).next()
        };
        self.publishers.iter().filter_map(find_first_time).count()
    }
}

pub(super) fn format_producer_name(producer: u32) -> ProducerName {
    format!("publisher-{producer}").parse().expect("a valid name")
}

/// Nodes whose publishers all have the same load.
struct TrafficSource {
    nodes: Vec<usize>,
    weight: f64,
    publisher_count: usize,
    is_short_lived: bool,
}

impl TrafficSource {
    fn new(nodes: Vec<usize>, weight: f64) -> Self {
        Self { nodes, weight, publisher_count: 1, is_short_lived: false }
    }

    fn get_publisher_weight(&self) -> f64 {
        self.weight / self.publisher_count as f64
    }
}

fn list_publishers(scenario: &Scenario) -> Vec<PublisherSpec> {
    let Scenario { seed, topology, load, .. } = scenario;
    let mut sources = list_firm_sources(scenario);
    for _ in sources.len()..load.count_publishers(topology) {
        let busiest_source = (sources.iter_mut()).max_by(|left, right| {
            left.get_publisher_weight().total_cmp(&right.get_publisher_weight())
        });
        busiest_source.expect("a topology has an honest node").publisher_count += 1;
    }
    let total_weight: f64 = sources.iter().map(|source| source.weight).sum();
    if let Some(short_lived) = load.short_lived {
        let fraction = short_lived.percent / 100.0;
        sources.iter_mut().for_each(|source| source.weight *= 1.0 - fraction);
        sources.push(TrafficSource {
            nodes: scenario.iter_honest_nodes().collect(),
            weight: total_weight * fraction,
            publisher_count: short_lived.publisher_count,
            is_short_lived: true,
        });
    }

    let mut rng = SmallRng::seed_from_u64(*seed);
    let mut publishers = Vec::new();
    let mut share_start = 0.0;
    for source in &sources {
        let share_length = source.get_publisher_weight() / total_weight;
        for &home_node in source.nodes.iter().cycle().take(source.publisher_count) {
            publishers.push(PublisherSpec {
                firm: format_firm_name(topology.get_firm(home_node)),
                home_node,
                share: share_start..share_start + share_length,
                is_short_lived: source.is_short_lived,
                seed: rng.next_u64(),
            });
            share_start += share_length;
        }
    }
    publishers
}

/// One per firm with an honest node or, with `first_node_percent`, one per honest node.
fn list_firm_sources(scenario: &Scenario) -> Vec<TrafficSource> {
    let mut sources = Vec::new();
    for firm in 0..scenario.topology.firm_count() {
        let nodes = scenario.list_honest_firm_nodes(firm);
        let weight = ((firm + 1) as f64).powf(-scenario.load.firm_skew);
        match (nodes.split_first(), scenario.load.first_node_percent) {
            (None, _) => {}
            (Some((&first, others)), Some(percent)) if !others.is_empty() => {
                let first_weight = weight * percent / 100.0;
                let other_weight = (weight - first_weight) / others.len() as f64;
                sources.push(TrafficSource::new(vec![first], first_weight));
                sources.extend(
                    others.iter().map(|&node| TrafficSource::new(vec![node], other_weight)),
                );
            }
            _ => sources.push(TrafficSource::new(nodes, weight)),
        }
    }
    sources
}

/// The names of the subscribers that can read from `node`.
pub(crate) fn list_consumers(scenario: &Scenario, node: usize) -> Vec<ConsumerName> {
    let mut subscribers = list_subscribers(scenario);
    subscribers.retain(|spec| spec.profile_nodes.contains(&node));
    subscribers.iter().map(SubscriberSpec::format_consumer_name).collect()
}

fn list_subscribers(scenario: &Scenario) -> Vec<SubscriberSpec> {
    let create_spec = |index| SubscriberSpec {
        index,
        nodes: vec![index],
        roaming_interval: Duration::MAX,
        // A node's own subscriber checks that node, so it fails over only if it never returns.
        profile_nodes: if scenario.stopped_nodes.contains(&index) {
            scenario.list_honest_firm_nodes(scenario.topology.get_firm(index))
        } else {
            vec![index]
        },
    };
    let mut subscribers: Vec<_> = scenario.iter_honest_nodes().map(create_spec).collect();
    if let Some(roaming) = &scenario.roaming {
        let roaming_subscribers = (0..scenario.topology.firm_count())
            .map(|firm| scenario.list_honest_firm_nodes(firm))
            .filter(|nodes| nodes.len() > 1)
            .cycle()
            .zip(scenario.topology.node_count..)
            .map(|(nodes, index)| SubscriberSpec {
                index,
                profile_nodes: nodes.clone(),
                nodes,
                roaming_interval: roaming.interval,
            });
        subscribers.extend(roaming_subscribers.take(roaming.subscriber_count));
    }
    subscribers
}
