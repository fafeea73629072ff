//! All publishers and subscribers of a run. The list depends only on the scenario, so every
//! machine derives the same one without coordination.

use std::{collections::BTreeSet, mem, ops::Range, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rivenhall_protocol::{ConsumerName, ProducerName};

use crate::{
    checker::Plan,
    scenario::{Load, Phase, Scenario, format_firm_name, split_evenly},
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
    /// One per phase, or a single one for a load without phases.
    pub message_counts: Vec<u64>,
    pub kind: PublisherKind,
    pub seed: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PublisherKind {
    Regular,
    ShortLived,
    /// It drops the messages that it could not offer before `end_time`.
    Flood {
        end_time: Duration,
    },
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
            flooding_node: load.flood.as_ref().map(|flood| flood.node),
            home_nodes: publishers.iter().map(|spec| spec.home_node).collect(),
            producer_count: publishers.len() as u32,
            subscriber_count: (subscribers.len() + liars.nodes.len()) as u32,
            message_count: publishers.iter().flat_map(|spec| &spec.message_counts).sum(),
            duration_seconds: load.get_duration().as_secs(),
            max_blocks_per_subscriber: None,
        };
        Self { scenario, checker_plan, publishers, subscribers }
    }

    /// A publisher has one producer index for each start of its machine.
    pub(super) fn get_publisher(&self, producer: u32) -> &PublisherSpec {
        &self.publishers[producer as usize % self.publishers.len()]
    }

    /// Those of honest nodes with at least one message.
    pub(crate) fn list_checked_publishers(&self) -> BTreeSet<u32> {
        let is_checked = |spec: &PublisherSpec| {
            self.scenario.is_honest(spec.home_node)
                && spec.message_counts.iter().any(|&count| count > 0)
        };
        (0..).zip(&self.publishers).filter(|(_, spec)| is_checked(spec)).map(|it| it.0).collect()
    }

    pub(crate) fn is_flood_producer(&self, producer: u32) -> bool {
        matches!(self.get_publisher(producer).kind, PublisherKind::Flood { .. })
    }

    /// The indexes of the subscribers that run beside one of `home_nodes`.
    pub(crate) fn find_subscribers(&self, home_nodes: &[usize]) -> Vec<u32> {
        let specs = self.subscribers.iter().filter(|spec| home_nodes.contains(&spec.nodes[0]));
        specs.map(|spec| spec.index as u32).collect()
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
    kind: PublisherKind,
}

impl TrafficSource {
    fn new(nodes: Vec<usize>, weight: f64) -> Self {
        Self { nodes, weight, publisher_count: 1, kind: PublisherKind::Regular }
    }

    fn get_publisher_weight(&self) -> f64 {
        self.weight / self.publisher_count as f64
    }
}

fn list_publishers(scenario: &Scenario) -> Vec<PublisherSpec> {
    let (load, mut rng) = (&scenario.load, SmallRng::seed_from_u64(scenario.seed));
    let mut publishers = list_base_publishers(scenario, &mut rng);
    let mut create_group = |home_node, size: usize, total_counts: Vec<u64>, kind| {
        let create_spec = |index| PublisherSpec {
            firm: format_firm_name(scenario.topology.get_firm(home_node)),
            home_node,
            message_counts: (total_counts.iter())
                .map(|&count| split_evenly(count as usize, size, index).len() as u64)
                .collect(),
            kind,
            seed: rng.next_u64(),
        };
        Vec::from_iter((0..size).map(create_spec))
    };
    if let Some(extra) = load.extra_clients.as_ref().filter(|extra| extra.publisher_count > 0) {
        let mut counts = vec![0; load.phases.len()];
        for spec in publishers.iter_mut().filter(|spec| spec.home_node == extra.node) {
            for &phase in &extra.phases {
                counts[phase] += mem::take(&mut spec.message_counts[phase]);
            }
        }
        let kind = PublisherKind::Regular;
        publishers.extend(create_group(extra.node, extra.publisher_count, counts, kind));
    }
    if let Some(flood) = &load.flood {
        let mut counts = vec![0; load.phases.len()];
        for &phase in &flood.phases {
            counts[phase] = Phase { rate: flood.rate, ..load.phases[phase] }.count_messages();
        }
        let kind = PublisherKind::Flood { end_time: load.get_period(&flood.phases).end };
        publishers.extend(create_group(flood.node, flood.publisher_count, counts, kind));
    }
    publishers
}

/// `share` is a part of the interval from 0 to 1. Rounding its ends, not its length, makes the
/// counts of all publishers add up exactly.
fn count_messages_by_phase(load: &Load, share: Range<f64>) -> Vec<u64> {
    let total_counts = load.phases.iter().map(Phase::count_messages).chain(load.message_count);
    let scale = |fraction: f64, count: u64| (fraction * count as f64).round() as u64;
    total_counts.map(|count| scale(share.end, count) - scale(share.start, count)).collect()
}

fn list_base_publishers(scenario: &Scenario, rng: &mut SmallRng) -> Vec<PublisherSpec> {
    let Scenario { topology, load, .. } = scenario;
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
            kind: PublisherKind::ShortLived,
        });
    }

    let mut publishers = Vec::new();
    let mut share_start = 0.0;
    for source in &sources {
        let share_length = source.get_publisher_weight() / total_weight;
        for &home_node in source.nodes.iter().cycle().take(source.publisher_count) {
            publishers.push(PublisherSpec {
                firm: format_firm_name(topology.get_firm(home_node)),
                home_node,
                message_counts: count_messages_by_phase(
                    load,
                    share_start..share_start + share_length,
                ),
                kind: source.kind,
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
