//! G1: fetches an absent holder's last signed release, which it may have stated while this node was down.

use std::time::Duration;

use super::releases::Releases;
use crate::replica::outbox::Outbox;
use crate::replica::peers::Peers;
use crate::state::DurableState;
use crate::types::ack::ReleaseProof;
use crate::types::ids::NodeId;
use crate::types::maintenance::MaintenanceReport;
use crate::wire::PeerMessage;
use crate::wire::snapshot_message::SnapshotMessage;

/// Above the longest round trip, because only the response to the last request counts.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct ReleaseFetcher {
    requested_at: Duration,
    round: usize,
    /// The peer that was asked, and the absent member.
    request: Option<(NodeId, NodeId)>,
}

impl ReleaseFetcher {
    /// Asks each connected peer about each absent member in turn. Maintenance provides the timer.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        releases: Releases,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        if now < self.requested_at + REQUEST_INTERVAL {
            return;
        }
        (self.requested_at, self.round) = (now, self.round + 1);
        let members = releases.state.list_holding_peers().filter(|&it| !peers[it].is_connected);
        let (members, sources) = (Vec::from_iter(members), Vec::from_iter(peers.connected_ids()));
        if members.is_empty() || sources.is_empty() {
            return;
        }
        let member = members[self.round % members.len()];
        let source = sources[self.round / members.len() % sources.len()];
        let released = releases.state.released_heights();
        if releases
            .find_peer_release(member)
            .is_none_or(|(_, it)| !released.is_within(&it.released))
        {
            self.request = Some((source, member));
            let request = SnapshotMessage::ReleaseRequest(member);
            outbox.send_immediately(source, PeerMessage::Snapshot(request.into()));
        }
    }

    /// Whether `proof` is the requested one, is valid, is of its signer's present incarnation, and
    /// would not hide a higher release that the store has saved.
    pub(crate) fn accept_proof(
        &mut self,
        peer: NodeId,
        proof: &ReleaseProof,
        report: &MaintenanceReport,
        state: &DurableState,
    ) -> bool {
        let member = proof.statement.signer;
        let saved = report.peer_releases.get(member.index()).and_then(|it| it.proof.as_ref());
        self.request.take_if(|it| *it == (peer, member)).is_some()
            && proof.verify(state.committee()).is_ok()
            && proof.statement.version().0 == state.get_incarnation(member)
            && saved.is_none_or(|it| !proof.progress.released.is_within(&it.progress.released))
    }
}
