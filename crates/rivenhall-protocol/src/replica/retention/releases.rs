//! G1: what each peer has released, and so what is stable.

use std::sync::Arc;
use std::time::Duration;

use crate::crypto::signed::Signed;
use crate::replica::broadcast::vote_tracker::{VoteTracker, select_height};
use crate::replica::recovery::Recovery;
use crate::state::DurableState;
use crate::types::ack::{AckStatement, ReleaseProof};
use crate::types::chain_vector::Position;
use crate::types::ids::NodeId;
use crate::types::maintenance::MaintenanceReport;
use crate::types::progress::Progress;
use crate::types::range::compute_correction_quorum;

/// What maintenance needs of the peers' progress. Its steps can be far more frequent than the scans
/// of a large committee.
#[derive(Clone, Debug, Default)]
pub(super) struct PeerProgress {
    pub(super) stable: Position,
    pub(super) quorum_delivered: Position,
    pub(super) correctable: Position,
    pub(super) reports: Vec<(NodeId, Arc<Progress>)>,
    pub(super) holding_peers: Vec<NodeId>,
    /// G5: the store raises the peers' releases to this only together with their proofs.
    released_by_all: Position,
    next_scan_at: Duration,
}

impl PeerProgress {
    /// Returns the proofs of the new `stable` by node, or none if no scan is due.
    pub(super) fn update_heights(
        &mut self,
        now: Duration,
        releases: Releases,
        released_by_all: &Position,
    ) -> Vec<Option<ReleaseProof>> {
        let holding_peers = Vec::from_iter(releases.state.list_holding_peers());
        if now < self.next_scan_at
            && *released_by_all == self.released_by_all
            && holding_peers == self.holding_peers
        {
            return Vec::new();
        }
        self.holding_peers = holding_peers;
        let (vote_tracker, committee) = (releases.vote_tracker, releases.state.committee());
        self.next_scan_at = now + committee.scan_interval();
        released_by_all.clone_into(&mut self.released_by_all);
        self.stable = releases.compute_stable_heights(released_by_all);
        [self.quorum_delivered, self.correctable] =
            [committee.quorum(), compute_correction_quorum(committee)]
                .map(|rank| select_delivered_heights(rank, vote_tracker, releases.state));
        let peers = committee.voter_ids().filter(|&peer| peer != releases.state.node());
        self.reports = peers
            .filter_map(|peer| Some((peer, vote_tracker.get_newest_ack(peer)?.progress.clone())))
            .collect();
        let get_proof = |node| {
            let (statement, progress) = releases.find_peer_release(node)?;
            Some(ReleaseProof { statement: statement.clone(), progress: progress.clone() })
        };
        committee.node_ids().map(get_proof).collect()
    }
}

/// The statements of peers: their acks, and the proofs that they send while they recover.
#[derive(Clone, Copy)]
pub(in crate::replica) struct Releases<'a> {
    pub(crate) report: &'a MaintenanceReport,
    pub(crate) recovery: &'a Recovery,
    pub(crate) vote_tracker: &'a VoteTracker,
    pub(crate) state: &'a DurableState,
}

impl Releases<'_> {
    /// A peer that claims too much gives up only its own hold, since this is a minimum (R3).
    fn compute_stable_heights(&self, released_by_all: &Position) -> Position {
        let mut stable = self.state.released_heights().clone();
        for (_, released) in self.list_peer_releases() {
            stable.lower_to(released);
        }
        let attested = released_by_all.intersection(self.state.released_heights());
        stable.raise_to(&attested);
        stable
    }

    /// G5: the store keeps one statement per peer, which must prove its floor to that peer. After a
    /// disk loss, a release therefore counts only once it covers what earlier ones made stable.
    pub(super) fn find_peer_release(
        &self,
        peer: NodeId,
    ) -> Option<(&Signed<AckStatement>, &Arc<Progress>)> {
        let MaintenanceReport { stable, peer_releases, .. } = self.report;
        let known = peer_releases.get(peer.index()).map_or(Position::ZERO, |it| &it.heights);
        let required = known.intersection(stable);
        // G1: a peer that has been down since this node's start has no newer statement.
        let saved = peer_releases.get(peer.index()).and_then(|it| it.proof.as_ref());
        (self.recovery.get_newest_release(peer, self.vote_tracker))
            .or(saved.map(|it| (&it.statement, &it.progress)))
            .filter(|(_, progress)| required.is_within(&progress.released))
    }

    /// The peers that hold retention. The heights are empty while no release of a peer counts.
    pub(super) fn list_peer_releases(&self) -> impl Iterator<Item = (NodeId, &Position)> {
        self.state.list_holding_peers().map(|peer| {
            let release = self.find_peer_release(peer);
            (peer, release.map_or(Position::ZERO, |(_, progress)| &progress.released))
        })
    }
}

/// G2: what `node_count` nodes report as delivered. A batch's dependencies need not be durable (B12).
fn select_delivered_heights(
    node_count: usize,
    vote_tracker: &VoteTracker,
    state: &DurableState,
) -> Position {
    let get_report = |node| match node == state.node() {
        true => state.delivered_position(),
        false => {
            vote_tracker.get_newest_ack(node).map_or(Position::ZERO, |ack| &ack.progress.delivered)
        }
    };
    let reports = Vec::from_iter(state.committee().voter_ids().map(get_report));
    let compute_height = |chain| select_height(reports.iter().map(|it| it[chain]), node_count);
    state.committee().node_ids().map(compute_height).collect()
}
