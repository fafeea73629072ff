//! Which senders and subscribers count for a message's latency, and when a node has caught up.

use std::ops::Range;

use super::plan::Plan;

/// A subscriber is current if it has every message that any other had this long ago. That is three
/// times the largest round trip between regions.
const MAX_CURRENT_LAG_US: u64 = 1_000_000;

/// A period in which a node was down, paused or cut off. The node's subscriber has the same index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outage {
    pub node: u32,
    pub start_us: u64,
    pub end_us: u64,
    /// Whether the publishers on the node's machine were affected too, and so could not fail over.
    pub includes_clients: bool,
}

impl Outage {
    /// Returns the first time from its end on at which the node's subscriber was current.
    ///
    /// `delays_us` has, for each message, the period from the first subscriber's receipt to this
    /// one's, ordered by start.
    pub(super) fn find_current_time_us(&self, delays_us: impl Iterator<Item = Range<u64>>) -> u64 {
        let mut time_us = self.end_us;
        for delay_us in delays_us {
            if delay_us.start.saturating_add(MAX_CURRENT_LAG_US) > time_us {
                break;
            }
            time_us = time_us.max(delay_us.end);
        }
        time_us
    }

    fn overlaps(&self, period_us: &Range<u64>) -> bool {
        period_us.start < self.end_us && self.start_us <= period_us.end
    }
}

pub(super) struct Availability<'a> {
    plan: &'a Plan,
    /// By node.
    outages: Vec<Vec<Outage>>,
    lost_subscribers: &'a [u32],
}

impl<'a> Availability<'a> {
    pub(super) fn new(
        plan: &'a Plan,
        all_outages: impl Iterator<Item = Outage>,
        lost_subscribers: &'a [u32],
    ) -> Self {
        let mut outages = vec![Vec::new(); plan.node_firms.len()];
        all_outages.for_each(|outage| outages[outage.node as usize].push(outage));
        Self { plan, outages, lost_subscribers }
    }

    pub(super) fn is_lost(&self, subscriber: u32) -> bool {
        self.lost_subscribers.contains(&subscriber)
    }

    /// Whether `node` had no outage during any part of `period_us`. A roaming subscriber has none.
    pub(super) fn is_running(&self, node: usize, period_us: &Range<u64>) -> bool {
        self.find_outages(node, period_us).next().is_none()
    }

    /// Whether `producer` and an honest node of its firm ran throughout `period_us`.
    pub(super) fn is_surviving(&self, producer: u32, period_us: &Range<u64>) -> bool {
        let (home_node, firms) = (self.plan.get_home_node(producer), &self.plan.node_firms);
        let mut firm_nodes = (0..firms.len())
            .filter(|&node| firms[node] == firms[home_node] && self.plan.is_honest(node));
        self.is_running(home_node, period_us)
            || (self.find_outages(home_node, period_us).all(|outage| !outage.includes_clients)
                && firm_nodes.any(|node| self.is_running(node, period_us)))
    }

    fn find_outages(&self, node: usize, period_us: &Range<u64>) -> impl Iterator<Item = &Outage> {
        self.outages.get(node).into_iter().flatten().filter(|outage| outage.overlaps(period_us))
    }
}
