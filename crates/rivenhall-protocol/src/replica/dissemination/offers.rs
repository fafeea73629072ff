//! R1: the batches that peers have and this node lacks.
//!
//! An announcement is an offer at once. A claim in an ack or a header is normally a little ahead of
//! the pushes, so it becomes one after a delay. Each peer's claims age separately, so that a false
//! claim makes no other one due.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::overlay::Overlay;
use crate::replica::timing::MAX_ROUND_TRIP;
use crate::replica::view::View;
use crate::types::ids::{Height, NodeId};
use crate::wire::link::NodeLoad;

/// The claims of the peers that are no links are sampled in turn, each once in this many rounds. So
/// liars that occupy all links of a node only delay it.
pub(super) const ROUNDS_PER_ROTATION: usize = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct ChainOffers {
    pub(super) announcers: BTreeMap<Height, Vec<NodeId>>,
    /// By peer, the height up to which it has every batch.
    pub(super) claims: BTreeMap<NodeId, Height>,
}

/// The time, and each claim above the stored height: its chain, its peer and its height.
type Sample = (Duration, Vec<(NodeId, NodeId, Height)>);

#[derive(Clone, Debug, Default)]
pub(super) struct Offers {
    pub(super) chains: BTreeMap<NodeId, ChainOffers>,
    /// By the delay until they are due, each oldest first.
    samples: [VecDeque<Sample>; 3],
    round_index: usize,
}

fn get_claim(chain: NodeId, peer: NodeId, view: View) -> Height {
    let claims = view.tally.get_claims(chain);
    claims.acked[peer.index()].max(claims.delivered[peer.index()])
}

impl Offers {
    pub(super) fn is_empty(&self) -> bool {
        self.chains.is_empty() && self.samples.iter().all(VecDeque::is_empty)
    }

    /// Returns whether any is missing.
    pub(super) fn insert_announcements(
        &mut self,
        peer: NodeId,
        batches: &[(NodeId, Height)],
        view: View,
    ) -> bool {
        let View { state, intake, .. } = view;
        let mut has_missing = false;
        for &(chain, height) in batches {
            if !intake.holds_height(chain, height, state)
                && height <= state.get_max_pending_height(chain)
                && !state.has_every_batch(chain)
            {
                let peers =
                    self.chains.entry(chain).or_default().announcers.entry(height).or_default();
                peers.extend((!peers.contains(&peer)).then_some(peer));
                has_missing = true;
            }
        }
        has_missing
    }

    pub(super) fn sample_claims(&mut self, overlay: &Overlay, view: View) {
        self.round_index = (self.round_index + 1) % ROUNDS_PER_ROTATION;
        let links = BTreeSet::from_iter(overlay.list_links());
        let is_sampled = |peer: &NodeId| {
            peer.index() % ROUNDS_PER_ROTATION == self.round_index || links.contains(peer)
        };
        let peers = Vec::from_iter(view.peers.connected_ids().filter(is_sampled));
        let mut samples = [const { Vec::new() }; 3];
        for chain in view.state.committee().node_ids().filter(|&it| !view.state.has_every_batch(it))
        {
            let stored_height = view.state.get_chain(chain).stored_height();
            let claims = peers.iter().map(|&peer| (chain, peer, get_claim(chain, peer, view)));
            for claim @ (_, peer, _) in claims.filter(|claim| claim.2 > stored_height) {
                let (is_link, is_local) = (links.contains(&peer), overlay.topology.is_local(peer));
                let is_timely =
                    is_link && (peer != chain || view.peers[peer].load == NodeLoad::Normal);
                let index = match is_timely {
                    // A gap is usually the whole region's, and a few copies across regions repair it.
                    true if is_local || overlay.is_first_repairer(chain) => 0,
                    // A starved signer's ack overtakes its batches, and each request would delay them more.
                    false if peer == chain && !is_local => 2,
                    _ => 1,
                };
                samples[index].push(claim);
            }
        }
        for (queue, sample) in self.samples.iter_mut().zip(samples) {
            queue.extend((!sample.is_empty()).then_some((view.now, sample)));
        }
    }

    /// Makes offers of the claims that are older than the repair delay.
    pub(super) fn promote_claims(&mut self, is_behind: bool, view: View) {
        // A batch that waits in this node's own queue looks lost, and a request would lengthen that.
        let delay = view.timing.repair_delay
            + view.peers.input_delay()
            + MAX_ROUND_TRIP * u32::from(view.peers.is_congested());
        for (samples, delay) in self.samples.iter_mut().zip([
            delay,
            delay + MAX_ROUND_TRIP,
            delay + view.timing.max_live_lag,
        ]) {
            // No push is on its way to a node that is behind.
            let delay = delay * u32::from(!is_behind);
            while let Some((_, sample)) = samples.pop_front_if(|it| view.now >= it.0 + delay) {
                for (chain, peer, height) in sample {
                    if height > view.state.get_chain(chain).stored_height() {
                        self.chains.entry(chain).or_default().claims.insert(peer, height);
                    }
                }
            }
        }
    }

    /// Removes what this node has, and what peers no longer claim.
    pub(super) fn remove_obsolete(&mut self, view: View) {
        let is_connected = |peer: &NodeId| view.peers[*peer].is_connected;
        self.chains.retain(|&chain, ChainOffers { announcers, claims }| {
            let stored_height = view.state.get_chain(chain).stored_height();
            announcers.retain(|&height, peers| {
                peers.retain(is_connected);
                !peers.is_empty() && !view.intake.holds_height(chain, height, view.state)
            });
            claims.retain(|peer, height| {
                *height = get_claim(chain, *peer, view).min(*height);
                is_connected(peer) && *height > stored_height
            });
            !(view.state.has_every_batch(chain) || (announcers.is_empty() && claims.is_empty()))
        });
    }
}
