//! Nodes and the frames in transit between them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::*;

#[derive(Clone)]
pub(crate) struct Cluster {
    /// Indexed by node ID. A test may append a twin: a second node with the same ID and key.
    pub(crate) nodes: Vec<Node>,
    /// The source index, destination index and message of each frame, by arrival time.
    frames: BTreeMap<Duration, Vec<(usize, usize, PeerMessage)>>,
    now: Duration,
}

impl Cluster {
    pub(crate) fn new(fixture: &Fixture) -> Self {
        Self::with_settings(fixture, &Settings::default())
    }

    pub(crate) fn with_settings(fixture: &Fixture, settings: &Settings) -> Self {
        let create_node = |id: NodeId| Node::with_settings(fixture, id.0, settings.clone());
        let mut nodes = Vec::from_iter(fixture.committee.node_ids().map(create_node));
        nodes.iter_mut().for_each(|node| node.has_scripted_checks = false);
        Self { nodes, frames: BTreeMap::new(), now: Duration::ZERO }
    }

    /// Runs with a one-way delay of 1 ms and no loss.
    pub(crate) fn run_for(&mut self, duration: Duration) {
        self.run_with_links(duration, |_, _| true);
    }

    /// Drops the frames whose source and destination indexes fail `is_linked`.
    pub(crate) fn run_with_links(
        &mut self,
        duration: Duration,
        is_linked: impl Fn(usize, usize) -> bool,
    ) {
        self.run_with_network(duration, |source, destination, _| {
            is_linked(source, destination).then_some(MILLISECOND)
        });
    }

    /// `list_delays` returns the delay of each copy of a frame: none for loss, two for duplication.
    pub(crate) fn run_with_network<Delays: IntoIterator<Item = Duration>>(
        &mut self,
        duration: Duration,
        mut list_delays: impl FnMut(usize, usize, &PeerMessage) -> Delays,
    ) {
        self.now = self.nodes.iter().map(|node| node.now).fold(self.now, Duration::max);
        let deadline = self.now + duration;
        while self.now < deadline {
            for source in 0..self.nodes.len() {
                for (recipient, message) in std::mem::take(&mut self.nodes[source].sent) {
                    for destination in self.list_destinations(source, recipient) {
                        for delay in list_delays(source, destination, &message) {
                            self.frames.entry(self.now + delay).or_default().push((
                                source,
                                destination,
                                message.clone(),
                            ));
                        }
                    }
                }
            }
            self.run_next_events(deadline);
        }
    }

    fn list_destinations(&self, source: usize, recipient: Option<NodeId>) -> Vec<usize> {
        let is_addressed =
            |id| id != self.nodes[source].id && recipient.is_none_or(|peer| peer == id);
        (0..self.nodes.len()).filter(|&index| is_addressed(self.nodes[index].id)).collect()
    }

    fn run_next_events(&mut self, deadline: Duration) {
        let timeouts = self.nodes.iter().map(|node| node.replica.poll_timeout());
        let next_time =
            timeouts.chain(self.frames.keys().next().copied()).fold(deadline, Duration::min);
        self.now = self.now.max(next_time);
        self.nodes.iter_mut().for_each(|node| node.run_until(self.now));
        let arrived =
            self.frames.extract_if(..=self.now, |_, _| true).flat_map(|(_, frames)| frames);
        for (source, destination, message) in arrived {
            let peer = self.nodes[source].id;
            self.nodes[destination].handle_frame(peer.0, &message);
        }
    }

    /// Each node's delivered sequence of `chain`.
    pub(crate) fn list_sequences(&self, chain: usize) -> Vec<u64> {
        self.nodes.iter().map(|node| node.get_member(chain).delivered_sequence.0).collect()
    }
}

/// Drops every frame from or to the node at index `absent`.
pub(crate) fn run_without(cluster: &mut Cluster, absent: usize, duration: Duration) {
    cluster
        .run_with_links(duration, |source, destination| ![source, destination].contains(&absent));
}
