//! G4: a holder whose abandonment has ended holds everything that it lacks and the log still has,
//! although this node has released that or called it stable meanwhile.

use rivenhall_protocol::{Height, MaintenanceRequest, Position};

use super::{Maintainer, Step};
use crate::history::get_snapshot_floor;
use crate::reader::StoreReader;

impl Maintainer {
    /// Lowers `stable` to what the peers that are not abandoned have released. The snapshot floor
    /// stays stable, because this node has deleted what precedes it.
    pub(super) fn lower_stable_heights(&mut self, request: &MaintenanceRequest) {
        if request.peer_releases.is_empty() {
            return;
        }
        let releases = request.holding_peers.iter().map(|it| &self.peer_releases[it.index()]);
        let unlimited = Position::from(vec![Height(u64::MAX); self.stable.chain_count()]);
        self.released_by_peers = releases.fold(unlimited, |all, it| all.intersection(&it.heights));
        let committee = &self.store.committee;
        let abandoned = committee.voter_ids().filter(|&voter| {
            voter != self.store.identity.node()
                && request.holding_peers.binary_search(&voter).is_err()
        });
        let releases = abandoned.filter_map(|voter| self.peer_releases.get(voter.index()));
        self.released_by_voters = Some(
            releases.fold(self.released_by_peers.clone(), |all, it| all.intersection(&it.heights)),
        );
        let floor = get_snapshot_floor(&Step {
            request,
            reader: &StoreReader::new(self.store.clone()),
            released: &request.released,
            stable: &self.stable,
            base_limit: &self.stable,
            peer_releases: &self.peer_releases,
            dispensable: &self.stable,
            is_under_pressure: false,
        });
        self.stable = self.stable.intersection(&self.released_by_peers.union(&floor));
    }

    /// G5: a peer takes only a snapshot that it can prove stable, and needs `f + 1` nodes to attest it.
    /// An abandonment proves nothing until a quorum has made it too.
    pub(super) fn compute_base_limit(&self, request: &MaintenanceRequest) -> Position {
        let released = self.released_by_voters.as_ref().unwrap_or(&self.stable);
        self.stable.intersection(&released.union(&request.stable_at_peers))
    }

    /// What may leave the log: the part of `request.released` that no holder needs whole.
    pub(super) fn compute_unheld_heights(&self, request: &MaintenanceRequest) -> Position {
        let mut heights = request.released.clone();
        // G3: the archive serves peers and consumers.
        if request.archived.is_some() {
            return heights;
        }
        // What is stable gets no shard.
        for (chain, released) in self.released_by_peers.entries() {
            if released < self.stable[chain] {
                heights[chain] = released.min(heights[chain]);
            }
        }
        let Some(cursor) = &request.lagging_cursor else { return heights };
        let catalog = self.store.catalog.read();
        let consumed_count =
            catalog.sealed.partition_point(|it| cursor.includes(&it.progress.to_cursor()));
        let consumed = catalog.sealed[..consumed_count].last();
        let consumed = consumed.map_or(&catalog.retired, |it| &it.progress);
        heights.intersection(&consumed.to_position(&self.store.committee))
    }

    /// The batches that this node has skipped, or deleted without keeping a shard, and that its
    /// archive lacks too.
    pub(super) fn compute_deleted_heights(&self, request: &MaintenanceRequest) -> Position {
        let (catalog, committee) = (self.store.catalog.read(), &self.store.committee);
        let skipped = committee.node_ids().map(|chain| catalog.progress.get_skipped(chain).height);
        let deleted = catalog.retired.to_position(committee).intersection(&self.stable);
        let deleted = deleted.union(&skipped.collect());
        drop(catalog);
        match self.store.archive.get().filter(|_| request.archived.is_some()) {
            Some(archive) => archive.extend_floor_heights(deleted),
            None => deleted,
        }
    }
}
