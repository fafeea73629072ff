//! All publishers and subscribers of a run. The list depends only on the scenario, so every
//! machine derives the same one without coordination.

use std::{ops::Range, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rivenhall_protocol::ProducerName;

use crate::{
    checker::Plan,
    scenario::{Scenario, format_firm_name},
};

pub(crate) struct Workload {
    pub scenario: Scenario,
    pub checker_plan: Plan,
    pub(super) publishers: Vec<PublisherSpec>,
    /// Subscriber `i` reads from node `i`; the roaming subscribers follow.
    pub(super) subscribers: Vec<SubscriberSpec>,
}

pub(super) struct PublisherSpec {
    pub firm: String,
    pub producer: ProducerName,
    /// The node that it prefers, and whose subscriber it reacts to.
    pub home_node: usize,
    /// Its part of the load. The shares of all publishers tile the interval from 0 to 1.
    pub share: Range<f64>,
    pub seed: u64,
}

pub(super) struct SubscriberSpec {
    pub home_node: usize,
    pub roaming_interval: Option<Duration>,
}

impl Workload {
    pub(crate) fn new(scenario: Scenario) -> Self {
        let publishers = list_publishers(&scenario);
        let subscribers = list_subscribers(&scenario);
        let topology = &scenario.topology;
        let checker_plan = Plan {
            node_firms: (0..topology.node_count)
                .map(|node| format_firm_name(topology.get_firm(node)))
                .collect(),
            producer_count: publishers.len() as u32,
            subscriber_count: subscribers.len() as u32,
            message_count: scenario.load.count_messages(),
        };
        Self { scenario, checker_plan, publishers, subscribers }
    }
}

fn list_publishers(Scenario { seed, topology, load, .. }: &Scenario) -> Vec<PublisherSpec> {
    let firm_weights: Vec<_> =
        (1..=topology.firm_count()).map(|rank| (rank as f64).powf(-load.firm_skew)).collect();
    let total_weight: f64 = firm_weights.iter().sum();
    let publisher_counts = apportion_publishers(&firm_weights, load.count_publishers(topology));

    let mut rng = SmallRng::seed_from_u64(*seed);
    let mut publishers = Vec::new();
    let mut share_start = 0.0;
    for (firm, &publisher_count) in publisher_counts.iter().enumerate() {
        let share_length = firm_weights[firm] / total_weight / publisher_count as f64;
        for home_node in topology.get_firm_nodes(firm).cycle().take(publisher_count) {
            publishers.push(PublisherSpec {
                firm: format_firm_name(firm),
                producer: format!("publisher-{}", publishers.len()).parse().expect("a valid name"),
                home_node,
                share: share_start..share_start + share_length,
                seed: rng.next_u64(),
            });
            share_start += share_length;
        }
    }
    publishers
}

/// Gives each firm one publisher, and each further one to the firm whose publishers are busiest.
fn apportion_publishers(firm_weights: &[f64], publisher_count: usize) -> Vec<usize> {
    let mut counts = vec![1; firm_weights.len()];
    for _ in firm_weights.len()..publisher_count {
        let get_load = |firm: usize| firm_weights[firm] / counts[firm] as f64;
        let busiest_firm = (0..counts.len())
            .max_by(|&left, &right| get_load(left).total_cmp(&get_load(right)))
            .expect("a topology has a firm");
        counts[busiest_firm] += 1;
    }
    counts
}

fn list_subscribers(Scenario { topology, roaming, .. }: &Scenario) -> Vec<SubscriberSpec> {
    let mut subscribers: Vec<_> = (0..topology.node_count)
        .map(|home_node| SubscriberSpec { home_node, roaming_interval: None })
        .collect();
    if let Some(roaming) = roaming {
        let roaming_interval = Some(roaming.interval);
        let roaming_subscribers = (0..topology.firm_count())
            .map(|firm| topology.get_firm_nodes(firm))
            .filter(|nodes| nodes.len() > 1)
            .cycle()
            .map(|nodes| SubscriberSpec { home_node: nodes.start, roaming_interval });
        subscribers.extend(roaming_subscribers.take(roaming.subscriber_count));
    }
    subscribers
}
