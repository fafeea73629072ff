//! R1: the batches that peers have and this node lacks.
//!
//! An announcement is an offer at once. A claim in an ack or a header is normally a little ahead of
//! the pushes, so it becomes one after a delay. Each peer's claims age separately, so that a false
//! claim makes no other one due.

use std::collections::BTreeMap;
use std::time::Duration;

use super::links::Links;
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

/// A chain, a peer, and the height up to which that peer has the chain.
type Claim = (NodeId, NodeId, Height);

#[derive(Clone, Debug, Default)]
pub(super) struct Offers {
    pub(super) chains: BTreeMap<NodeId, ChainOffers>,
    /// The claims above the stored heights, by the time at which their repair delay starts.
    samples: BTreeMap<Duration, Vec<Claim>>,
    round_index: usize,
}

fn get_claim(chain: NodeId, peer: NodeId, view: View) -> Height {
    let claims = view.vote_tracker.get_claims(chain);
    claims.acked[peer.index()].max(claims.delivered[peer.index()])
}

/// How much longer than the repair delay the claim of `peer` on `chain` waits.
fn compute_extra_delay(chain: NodeId, peer: NodeId, links: &Links, view: View) -> Duration {
    let topology = &view.peers.topology;
    let is_local = topology.is_local(peer);
    // A gap is usually the whole region's, and a few copies across regions repair it.
    let is_late_repairer = !(is_local || topology.is_first_repairer(chain));
    let is_unlinked = !topology.is_link(peer);
    if peer != chain {
        return MAX_ROUND_TRIP * u32::from(is_late_repairer || is_unlinked);
    }
    // A starved signer's ack overtakes its batches, and each request would delay them more. Its write
    // interval is an eighth of its lag.
    let is_starved = view.peers[peer].load != NodeLoad::Normal;
    let step_count = u32::from(is_late_repairer) + u32::from(is_unlinked) + u32::from(is_starved);
    MAX_ROUND_TRIP * step_count
        + links.get_write_interval(peer) * 8 * u32::from(is_starved && !is_local)
}

impl Offers {
    pub(super) fn is_empty(&self) -> bool {
        self.chains.is_empty() && self.samples.is_empty()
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

    pub(super) fn sample_claims(&mut self, links: &Links, view: View) {
        self.round_index = (self.round_index + 1) % ROUNDS_PER_ROTATION;
        let is_sampled = |peer: &NodeId| {
            peer.index() % ROUNDS_PER_ROTATION == self.round_index
                || view.peers.topology.is_link(*peer)
        };
        let peers = Vec::from_iter(view.peers.connected_ids().filter(is_sampled));
        for chain in view.state.committee().node_ids().filter(|&it| !view.state.has_every_batch(it))
        {
            let stored_height = view.state.get_chain(chain).stored_height();
            let claims = peers.iter().map(|&peer| (chain, peer, get_claim(chain, peer, view)));
            for claim @ (_, peer, _) in claims.filter(|claim| claim.2 > stored_height) {
                let delay = compute_extra_delay(chain, peer, links, view);
                self.samples.entry(view.now + delay).or_default().push(claim);
            }
        }
    }

    /// Makes offers of the claims that are older than the repair delay.
    pub(super) fn promote_claims(&mut self, is_behind: bool, view: View) {
        // A batch that waits in this node's own queue looks lost, and a request would lengthen that.
        let delay = view.timing.repair_delay
            + view.peers.input_delay()
            + MAX_ROUND_TRIP * u32::from(view.peers.is_congested());
        // No push is on its way to a node that is behind.
        while let Some(sample) = self.samples.first_entry()
            && (is_behind || view.now >= *sample.key() + delay)
        {
            for (chain, peer, height) in sample.remove() {
                if height > view.state.get_chain(chain).stored_height() {
                    let claim =
                        self.chains.entry(chain).or_default().claims.entry(peer).or_default();
                    *claim = height.max(*claim);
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
