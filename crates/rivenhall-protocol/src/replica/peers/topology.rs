//! R6: the regions of the committee, the fixed links of this node, and the path of each feed over them.
//!
//! A node's *rank* is its index in its region. It has *neighbors* there, and a *partner* in each other
//! region: the node of its own rank. A feed leaves its signer's region at an *exit*, and enters each other
//! region at that exit's partner, the *entry*.

use std::collections::{BTreeMap, BTreeSet};

use crate::membership::committee::Committee;
use crate::types::ids::NodeId;
use crate::wire::link::{Feed, Lane};

/// With it, two hops reach all of 32 nodes, and four reach all of 125.
const MAX_NEIGHBOR_COUNT: usize = 10;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Topology {
    pub(crate) own_node: NodeId,
    /// Indexed by node: the index of its region, and its rank.
    locations: Vec<(usize, usize)>,
    /// The nodes of each region, by rank.
    regions: Vec<Vec<NodeId>>,
    /// By region, the differences between the ranks of neighbors, after a 0 for the node itself.
    offsets: Vec<Vec<usize>>,
    /// Relays save nothing in a single region, or if every node has a region of its own.
    pub(crate) has_relays: bool,
    pub(crate) neighbors: Vec<NodeId>,
    pub(crate) partners: Vec<NodeId>,
    /// Between the most distant nodes of this region, and at least 1.
    pub(crate) hop_count: u32,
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

impl Topology {
    /// `region_names` is indexed by node. The nodes beyond its end form one region.
    pub(crate) fn new(own_node: NodeId, committee: &Committee, region_names: &[String]) -> Self {
        let (mut indexes, mut regions) = (BTreeMap::new(), Vec::<Vec<NodeId>>::new());
        let mut locate_node = |node: NodeId| {
            let region_index =
                *indexes.entry(region_names.get(node.index())).or_insert_with(|| {
                    regions.push(Vec::new());
                    regions.len() - 1
                });
            regions[region_index].push(node);
            (region_index, regions[region_index].len() - 1)
        };
        // M11: a removed node is in no region, so no path leads through it. It has some member's location.
        let is_located = |node| committee.is_member(node) || node == own_node;
        let locations = Vec::from_iter(
            committee.node_ids().map(|it| if is_located(it) { locate_node(it) } else { (0, 0) }),
        );
        let has_relays = (2..regions.iter().map(Vec::len).sum()).contains(&regions.len());
        let offsets =
            Vec::from_iter(regions.iter().map(|it| compute_offsets(it.len(), has_relays)));
        let (region_index, rank) = locations[own_node.index()];
        let (own_region, own_offsets) = (&regions[region_index], &offsets[region_index]);
        let get_node = |region: &[NodeId], offset| region[(rank + offset) % region.len()];
        let neighbors = own_offsets[1..].iter().map(|&it| get_node(own_region, it)).collect();
        let partners =
            regions.iter().filter(|&it| it != own_region).map(|it| get_node(it, 0)).collect();
        let hop_count = count_hops(own_offsets, own_region.len());
        Self { own_node, locations, regions, offsets, has_relays, neighbors, partners, hop_count }
    }

    /// The region of `node`, and its rank.
    fn get_region(&self, node: NodeId) -> (&[NodeId], usize) {
        let (region_index, rank) = self.locations[node.index()];
        (&self.regions[region_index], rank)
    }

    /// Whether `node` is in this node's region.
    pub(crate) fn is_local(&self, node: NodeId) -> bool {
        self.locations[node.index()].0 == self.locations[self.own_node.index()].0
    }

    /// Whether the connection to `peer` normally carries no feed, and so needs slow start.
    pub(crate) fn is_idle_connection(&self, peer: NodeId) -> bool {
        let (region, rank) = self.get_region(peer);
        !self.is_local(peer) && rank != self.get_region(self.own_node).1 % region.len()
    }

    pub(crate) fn list_links(&self) -> impl Iterator<Item = NodeId> {
        self.neighbors.iter().chain(&self.partners).copied()
    }

    pub(crate) fn is_link(&self, peer: NodeId) -> bool {
        self.list_links().any(|link| link == peer)
    }

    /// Whether all other nodes of this region are neighbors.
    pub(crate) fn is_full_mesh(&self) -> bool {
        self.neighbors.len() + 1 == self.get_region(self.own_node).0.len()
    }

    /// Whether `peer` announces everything that it gets.
    pub(crate) fn is_announcing(&self, peer: NodeId) -> bool {
        self.has_relays && self.neighbors.contains(&peer)
    }

    /// The exits of `feed` in the order of preference: its signer and that node's neighbors. Each
    /// stripe starts at another, so that a busy sender transmits each batch once.
    pub(crate) fn list_exits(&self, feed: Feed) -> impl Iterator<Item = NodeId> + Clone {
        let (region_index, rank) = self.locations[feed.signer.index()];
        let (region, offsets) = (&self.regions[region_index], &self.offsets[region_index]);
        let first_index = match feed.lane {
            Lane::Stripe(stripe) if self.has_relays => stripe.into(),
            _ => 0,
        };
        let offsets = offsets.iter().cycle().skip(first_index).take(offsets.len());
        offsets.map(move |offset| region[(rank + offset) % region.len()])
    }

    pub(crate) fn get_first_exit(&self, feed: Feed) -> NodeId {
        self.list_exits(feed).next().unwrap_or(feed.signer)
    }

    /// The feeds that take the path of `feed`: itself for acks, and otherwise the batches with its first exit.
    pub(crate) fn list_feeds_of_path(&self, feed: Feed) -> Vec<Feed> {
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
    pub(crate) fn is_entry(&self, feed: Feed) -> bool {
        let ((region, rank), exit) = (self.get_region(self.own_node), self.get_first_exit(feed));
        !self.is_local(exit) && self.get_region(exit).1 % region.len() == rank
    }

    /// Whether this node is among the first of its region to pull a batch of `chain` from another.
    pub(crate) fn is_first_repairer(&self, chain: NodeId) -> bool {
        let (region, rank) = self.get_region(self.own_node);
        let (chain_region_index, chain_rank) = self.locations[chain.index()];
        (rank + chain_rank + chain_region_index) % region.len()
            < region.len().div_ceil(3).min(MAX_NEIGHBOR_COUNT / 2)
    }

    /// `partner`, and then the other nodes of its region. Their order depends on this node's region,
    /// which spreads the feeds of a failed entry.
    pub(crate) fn list_entries(&self, partner: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        let (region, rank) = self.get_region(partner);
        let shift = self.locations[self.own_node.index()].0;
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
