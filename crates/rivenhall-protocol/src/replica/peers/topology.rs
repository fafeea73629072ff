//! The regions of the committee. A node's rank is its index in its region.

use std::collections::BTreeMap;

use crate::membership::committee::Committee;
use crate::types::ids::NodeId;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Topology {
    pub(crate) own_node: NodeId,
    /// Indexed by node: the index of its region, and its rank.
    locations: Vec<(usize, usize)>,
    /// The nodes of each region, by rank.
    regions: Vec<Vec<NodeId>>,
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
        let locations =
            committee.node_ids().map(|it| if is_located(it) { locate_node(it) } else { (0, 0) });
        Self { own_node, locations: locations.collect(), regions }
    }

    pub(crate) fn node_count(&self) -> usize {
        self.locations.len()
    }

    /// Relays save nothing in a single region, or if every node has a region of its own.
    pub(crate) fn has_relays(&self) -> bool {
        (2..self.regions.iter().map(Vec::len).sum()).contains(&self.regions.len())
    }

    /// Whether `node` is in this node's region.
    pub(crate) fn is_local(&self, node: NodeId) -> bool {
        self.get_location(node).0 == self.get_location(self.own_node).0
    }

    pub(crate) fn regions(&self) -> &[Vec<NodeId>] {
        &self.regions
    }

    /// Whether the connection to `peer` normally carries no feed, and so needs slow start.
    pub(crate) fn is_idle_connection(&self, peer: NodeId) -> bool {
        let (region_index, rank) = self.get_location(peer);
        let own_rank = self.get_location(self.own_node).1 % self.regions[region_index].len();
        !self.is_local(peer) && rank != own_rank
    }

    /// The index of its region, and its rank.
    pub(crate) fn get_location(&self, node: NodeId) -> (usize, usize) {
        self.locations[node.index()]
    }
}
