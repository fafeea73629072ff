//! The regions of the committee, and the candidates that they give a node for each feed.
//!
//! A node's rank is its index in its region. Without faults, a node exchanges feeds only with its
//! own region and with the nodes of its own rank, and each message enters each region once.

use std::collections::BTreeMap;

use crate::membership::committee::Committee;
use crate::types::ids::NodeId;
use crate::wire::feed::Lane;

#[derive(Clone, Copy, Debug)]
struct Location {
    region_index: usize,
    rank: usize,
}

#[derive(Clone, Debug)]
pub(crate) struct Topology {
    pub(crate) own_node: NodeId,
    /// Indexed by node.
    locations: Vec<Location>,
    /// The nodes of each region, by rank.
    regions: Vec<Vec<NodeId>>,
}

impl Topology {
    /// `region_names` is indexed by node. The nodes beyond its end form one region.
    pub(crate) fn new(own_node: NodeId, committee: &Committee, region_names: &[String]) -> Self {
        let (mut indexes, mut regions) = (BTreeMap::new(), Vec::<Vec<NodeId>>::new());
        let locate_node = |node: NodeId| {
            let region_index =
                *indexes.entry(region_names.get(node.index())).or_insert_with(|| {
                    regions.push(Vec::new());
                    regions.len() - 1
                });
            regions[region_index].push(node);
            Location { region_index, rank: regions[region_index].len() - 1 }
        };
        Self { own_node, locations: committee.node_ids().map(locate_node).collect(), regions }
    }

    pub(crate) fn node_count(&self) -> usize {
        self.locations.len()
    }

    /// Relays save nothing in a single region, or if every node has a region of its own.
    pub(crate) fn has_relays(&self) -> bool {
        (2..self.node_count()).contains(&self.regions.len())
    }

    /// Whether `node` is in this node's region.
    pub(crate) fn is_local(&self, node: NodeId) -> bool {
        self.get_location(node).region_index == self.get_location(self.own_node).region_index
    }

    pub(crate) fn regions(&self) -> &[Vec<NodeId>] {
        &self.regions
    }

    pub(crate) fn get_region_index(&self, node: NodeId) -> usize {
        self.get_location(node).region_index
    }

    /// The first usable node of each other region, from this node's rank on.
    pub(crate) fn list_partners(
        &self,
        is_usable: impl Fn(NodeId) -> bool,
    ) -> impl Iterator<Item = NodeId> {
        let rank = self.get_location(self.own_node).rank;
        self.regions.iter().filter_map(move |region| {
            region
                .iter()
                .copied()
                .cycle()
                .skip(rank)
                .take(region.len())
                .find(|&it| !self.is_local(it) && is_usable(it))
        })
    }

    /// Whether the connection to `peer` normally carries no feed, and so needs slow start.
    pub(crate) fn is_idle_connection(&self, peer: NodeId) -> bool {
        let Location { region_index, rank } = self.get_location(peer);
        let own_rank = self.get_location(self.own_node).rank % self.regions[region_index].len();
        !self.is_local(peer) && rank != own_rank
    }

    /// The relays that this node prefers to `signer` itself as the source of `lane`, best first.
    pub(crate) fn list_relays(&self, signer: NodeId, lane: Lane) -> impl Iterator<Item = NodeId> {
        let Location { region_index, mut rank } = self.get_location(signer);
        let own_region = &self.regions[self.get_location(self.own_node).region_index];
        // Signers are grouped by region, and also by rank if there are fewer regions than relays.
        let rank_group_count = own_region.len().div_ceil(self.regions.len());
        let group_index = region_index * rank_group_count + rank % rank_group_count;
        if let (Lane::Stripe(stripe), true) = (lane, self.has_relays()) {
            rank += usize::from(stripe);
        }
        let local_count = if self.is_local(signer) { 0 } else { own_region.len() };
        // The order after the first depends on the signer's group, which spreads the feeds of a
        // failed relay. It is the same at all nodes of a region, so their choices form no cycle.
        let substitutes =
            (1..local_count).map(move |it| 1 + (it + group_index) % (local_count - 1));
        let local_relays = ((0..local_count.min(1)).chain(substitutes))
            .map(move |offset| own_region[(rank + offset) % local_count])
            .take_while(|&relay| relay != self.own_node);
        let signer_region = &self.regions[region_index];
        let stripe_relay = signer_region[rank % signer_region.len()];
        local_relays.chain(Some(stripe_relay).filter(|&it| it != signer && it != self.own_node))
    }

    fn get_location(&self, node: NodeId) -> Location {
        self.locations[node.index()]
    }
}
