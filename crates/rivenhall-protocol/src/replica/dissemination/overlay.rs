//! R6: the fixed links of a node, and the path of each feed over them.
//!
//! A node has *neighbors* in its region, and a *partner* in each other region: the node of its own
//! rank. A feed leaves its signer's region at an *exit*, and enters each other region at that exit's
//! partner, the *entry*.

use std::collections::BTreeSet;

use crate::replica::peers::Topology;
use crate::types::ids::NodeId;
use crate::wire::link::{Feed, Lane};

/// With it, two hops reach all of 32 nodes, and four reach all of 125.
const MAX_NEIGHBOR_COUNT: usize = 10;

#[derive(Clone, Debug)]
pub(super) struct Overlay {
    pub(super) topology: Topology,
    /// By region, the differences between the ranks of neighbors, after a 0 for the node itself.
    offsets: Vec<Vec<usize>>,
    pub(super) neighbors: Vec<NodeId>,
    pub(super) partners: Vec<NodeId>,
    /// Between the most distant nodes of this region, and at least 1.
    pub(super) hop_count: u32,
}

/// A circulant graph. Each next pair of offsets is the one that reaches most ranks in two hops.
fn compute_offsets(region_size: usize, has_relays: bool) -> Vec<usize> {
    if !has_relays || region_size <= MAX_NEIGHBOR_COUNT + 1 {
        return (0..region_size).collect();
    }
    let mut offsets = vec![0];
    while offsets.len() <= MAX_NEIGHBOR_COUNT {
        let extend_offsets =
            |offset: usize| [&offsets[..], &[offset, region_size - offset]].concat();
        let count_reached = |offsets: &Vec<usize>| {
            let sums = offsets.iter().flat_map(|left| offsets.iter().map(move |it| left + it));
            BTreeSet::from_iter(sums.map(|sum| sum % region_size)).len()
        };
        let candidates = (1..region_size.div_ceil(2)).rev().filter(|it| !offsets.contains(it));
        offsets = candidates.map(extend_offsets).max_by_key(count_reached).expect("a free offset");
    }
    offsets
}

fn count_hops(offsets: &[usize], region_size: usize) -> u32 {
    let (mut reached, mut hop_count) = (BTreeSet::from_iter(offsets.iter().copied()), 1);
    while reached.len() < region_size {
        let sums = reached.iter().flat_map(|rank| offsets.iter().map(move |it| rank + it));
        (reached, hop_count) = (sums.map(|it| it % region_size).collect(), hop_count + 1);
    }
    hop_count
}

impl Overlay {
    pub(super) fn new(topology: Topology) -> Self {
        let regions = topology.regions();
        let offsets = Vec::from_iter(
            regions.iter().map(|region| compute_offsets(region.len(), topology.has_relays())),
        );
        let (region_index, rank) = topology.get_location(topology.own_node);
        let get_node = |region: &[NodeId], offset| region[(rank + offset) % region.len()];
        let neighbors = offsets[region_index][1..].iter();
        let neighbors = neighbors.map(|&it| get_node(&regions[region_index], it)).collect();
        let remote_regions = regions.iter().filter(|region| !topology.is_local(region[0]));
        let partners = remote_regions.map(|region| get_node(region, 0)).collect();
        let hop_count = count_hops(&offsets[region_index], regions[region_index].len());
        Self { topology, offsets, neighbors, partners, hop_count }
    }

    pub(super) fn list_links(&self) -> impl Iterator<Item = NodeId> {
        self.neighbors.iter().chain(&self.partners).copied()
    }

    pub(super) fn is_link(&self, peer: NodeId) -> bool {
        self.list_links().any(|link| link == peer)
    }

    /// Whether all other nodes of this region are neighbors.
    pub(super) fn is_full_mesh(&self) -> bool {
        let region_index = self.topology.get_location(self.topology.own_node).0;
        self.neighbors.len() + 1 == self.topology.regions()[region_index].len()
    }

    /// Whether `peer` announces everything that it gets.
    pub(super) fn is_announcing(&self, peer: NodeId) -> bool {
        self.topology.has_relays() && self.neighbors.contains(&peer)
    }

    /// The exits of `feed` in the order of preference: its signer and that node's neighbors. Each
    /// stripe starts at another, so that a busy sender transmits each batch once.
    pub(super) fn list_exits(&self, feed: Feed) -> impl Iterator<Item = NodeId> + Clone {
        let (region_index, rank) = self.topology.get_location(feed.signer);
        let (region, offsets) =
            (&self.topology.regions()[region_index], &self.offsets[region_index]);
        let first_index = match feed.lane {
            Lane::Stripe(stripe) if self.topology.has_relays() => stripe.into(),
            _ => 0,
        };
        let offsets = offsets.iter().cycle().skip(first_index).take(offsets.len());
        offsets.map(move |offset| region[(rank + offset) % region.len()])
    }

    pub(super) fn get_first_exit(&self, feed: Feed) -> NodeId {
        self.list_exits(feed).next().unwrap_or(feed.signer)
    }

    /// The feeds that take the path of `feed`: itself for acks, and otherwise the batches with its first exit.
    pub(super) fn list_feeds_of_path(&self, feed: Feed) -> Vec<Feed> {
        if feed.lane == Lane::Acks {
            return vec![feed];
        }
        let exit = self.get_first_exit(feed);
        // The graph is symmetric, so these are the nodes that have it as an exit.
        let signers = self.list_exits(Feed { signer: exit, lane: Lane::SmallBatches });
        let feeds = signers
            .flat_map(|signer| Lane::list_batch_lanes().map(move |lane| Feed { signer, lane }));
        feeds.filter(move |&it| self.get_first_exit(it) == exit).collect()
    }

    /// Whether this node is the partner of the first exit of `feed`.
    pub(super) fn is_entry(&self, feed: Feed) -> bool {
        let (region_index, rank) = self.topology.get_location(self.topology.own_node);
        let region_size = self.topology.regions()[region_index].len();
        let exit = self.get_first_exit(feed);
        !self.topology.is_local(exit) && self.topology.get_location(exit).1 % region_size == rank
    }

    /// Whether this node is among the first of its region to pull a batch of `chain` from another.
    pub(super) fn is_first_repairer(&self, chain: NodeId) -> bool {
        let (region_index, rank) = self.topology.get_location(self.topology.own_node);
        let region_size = self.topology.regions()[region_index].len();
        let (chain_region_index, chain_rank) = self.topology.get_location(chain);
        (rank + chain_rank + chain_region_index) % region_size
            < region_size.div_ceil(3).min(MAX_NEIGHBOR_COUNT / 2)
    }

    /// `partner`, and then the other nodes of its region. Their order depends on this node's region,
    /// which spreads the feeds of a failed entry.
    pub(super) fn list_entries(&self, partner: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        let (region_index, rank) = self.topology.get_location(partner);
        let region = &self.topology.regions()[region_index];
        let shift = self.topology.get_location(self.topology.own_node).0;
        let offsets = (1..region.len()).map(move |it| 1 + (it + shift) % (region.len() - 1));
        [0].into_iter().chain(offsets).map(move |offset| region[(rank + offset) % region.len()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_symmetric_links_reach_32_nodes_in_two_hops_and_125_in_four() {
        for (region_size, expected_count) in [(8, 1), (12, 2), (32, 2), (125, 4)] {
            let offsets = compute_offsets(region_size, true);
            assert!(offsets.iter().all(|it| offsets.contains(&((region_size - it) % region_size))));
            assert_eq!(BTreeSet::from_iter(&offsets).len(), region_size.min(11));
            assert_eq!(count_hops(&offsets, region_size), expected_count, "{region_size} nodes");
        }
    }
}
