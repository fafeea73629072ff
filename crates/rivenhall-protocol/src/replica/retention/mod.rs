//! What the store may delete (G1, G2), when its maintenance runs, and who holds the data of a full
//! disk (G4).

mod absent_releases;
mod cursors;
pub(super) mod holders;
pub(crate) mod planning;
mod producers;
mod quota_overage;
mod releases;
pub(super) mod shares;
pub(super) mod space;

use std::collections::BTreeSet;
use std::time::Duration;

use self::absent_releases::ReleaseFetcher;
use self::cursors::UnloggedCursors;
use self::producers::ProducerQuota;
use self::releases::{PeerProgress, Releases};
use self::shares::Shares;
use self::space::DiskSpace;
use super::broadcast::vote_tracker::VoteTracker;
use super::outbox::Outbox;
use super::peers::Peers;
use super::recovery::Recovery;
use super::snapshots::Snapshots;
use crate::state::DurableState;
use crate::types::chain_vector::Position;
use crate::types::consumer::{CommitId, ConsumerName, ReleaseBlocker};
use crate::types::ids::NodeId;
use crate::types::maintenance::{
    Holder, MaintenanceReport, MaintenanceRequest, Repairs, RetentionStatus,
};
use crate::types::output::Output;
use crate::types::warning::LimitUsage;

const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// While space is short, the delay from a holder's release to the deletion.
const PRESSURE_INTERVAL: Duration = Duration::from_millis(50);
/// A step is also due once the log has grown by about a segment, or by this much.
const MAX_INTERVAL_BYTES: u64 = 8 << 20;
const INTERVALS_PER_CAPACITY: u64 = 64;
/// A holder has not released a delivery after one to two of these. Across regions, a running consumer
/// takes under a second.
const HOLDER_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Retention {
    pub(super) report: MaintenanceReport,
    peer_progress: PeerProgress,
    is_step_running: bool,
    /// Whether a stalled node had a holder at the request of the running step, and of the reported one.
    /// After an abandonment, a holder may hold what is stable.
    had_holder_at_request: bool,
    had_holder_in_report: bool,
    next_step_at: Duration,
    /// G4: a reinstatement is confirmed by the first step that respects it. These wait for the next
    /// step, and for the running one.
    queued_reinstatements: Vec<CommitId>,
    running_reinstatements: Vec<CommitId>,
    pub(super) shares: Shares,
    pub(super) release_fetcher: ReleaseFetcher,
    pub(super) producer_quota: ProducerQuota,
    /// The delivered heights at the last two samples, the older first.
    delivery_samples: [Position; 2],
    next_sample_at: Duration,
    /// Those that have committed since the start. An empty cursor leaves no record.
    connected_consumers: BTreeSet<ConsumerName>,
    unlogged: UnloggedCursors,
}

impl Retention {
    fn list_unconnected_consumers(&self, state: &DurableState) -> Vec<ConsumerName> {
        (state.consumers().iter())
            .filter(|(name, it)| {
                it.cursor.entries().next().is_none() && !self.connected_consumers.contains(name)
            })
            .map(|(name, _)| name.clone())
            .collect()
    }

    /// G3: what the present archive is known to hold, or `None` without one. The logged heights may
    /// be those of an earlier archive.
    fn get_verified_heights(&self, state: &DurableState) -> Option<Position> {
        let mut heights = Position::zeroed(state.archived_heights()?.chain_count());
        self.report.archive.iter().for_each(|archive| heights.raise_to(&archive.heights));
        Some(heights)
    }

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        (!self.is_step_running).then_some(self.next_step_at)
    }

    pub(super) fn handle_report(
        &mut self,
        now: Duration,
        report: MaintenanceReport,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        outbox.space.finish_measurement(&report);
        outbox.space.limit_producers(state);
        if let Some(archive) = &report.archive {
            holders::record_archived(&archive.heights, state, outbox);
        }
        let delay = if report.has_more_work || report.is_checkpoint_due {
            Duration::ZERO
        } else if report.disk.is_under_pressure() {
            PRESSURE_INTERVAL
        } else {
            IDLE_INTERVAL
        };
        self.shares.handle_report(now, &report, state, outbox);
        if now >= self.next_sample_at {
            self.next_sample_at = now + HOLDER_INTERVAL;
            self.delivery_samples.swap(0, 1);
            self.delivery_samples[1] = state.get_position();
        }
        // Unlike `is_disk_full`, this holds from the start of a full node on.
        let is_space_low = outbox.space.is_low(state);
        self.unlogged.handle_saved(&report.saved_cursors, is_space_low, state, outbox);
        self.report = report;
        self.had_holder_in_report = self.had_holder_at_request;
        for id in self.running_reinstatements.drain(..) {
            outbox.push_output(Output::Committed(id));
        }
        (self.is_step_running, self.next_step_at) = (false, now + delay);
    }

    /// Runs last in a step, when the state equals the replay of the records so far.
    pub(super) fn request_maintenance(
        &mut self,
        now: Duration,
        (recovery, snapshots, peers): (&Recovery, &Snapshots, &Peers),
        (has_repairs, take_repairs): (bool, impl FnOnce() -> Repairs),
        vote_tracker: &mut VoteTracker,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        for (&sender, quota_overage) in &mut outbox.space.producer_limited_chains {
            quota_overage.detect_stall(now, sender, vote_tracker, state);
        }
        let report = &self.report;
        let interval_bytes =
            MAX_INTERVAL_BYTES.min(report.disk.capacity_bytes / INTERVALS_PER_CAPACITY);
        let is_due = now >= self.next_step_at
            || !self.queued_reinstatements.is_empty()
            || has_repairs
            || self.unlogged.is_save_urgent()
            || outbox.space.unmeasured_bytes() > interval_bytes;
        if self.is_step_running || !is_due {
            return;
        }
        vote_tracker.forget_indexes(state.node(), report.retired_index);
        let pinned = state.list_pinned_indexes().chain(vote_tracker.list_pinned_indexes());
        let releases = Releases { report, recovery, vote_tracker, state };
        self.release_fetcher.advance(now, releases, peers, outbox);
        let peer_releases =
            self.peer_progress.update_heights(now, releases, &snapshots.released_by_all);
        let Repairs { refetched, restored_ranges } = take_repairs();
        let request = MaintenanceRequest {
            now,
            last_index: state.last_index(),
            is_recovering: state.is_recovering(),
            released: state.released_heights().clone(),
            archived: self.get_verified_heights(state),
            stable: self.peer_progress.stable.clone(),
            holding_peers: self.peer_progress.holding_peers.clone(),
            lagging_cursor: (state.list_lagging_consumers().map(|(_, cursor)| cursor.clone()))
                .reduce(|first, second| first.intersect(&second)),
            released_by_all: snapshots.released_by_all.clone(),
            stable_at_peers: snapshots.stable_at_peers.clone(),
            peer_releases,
            refetched,
            quorum_delivered: self.peer_progress.quorum_delivered.clone(),
            correctable: self.peer_progress.correctable.clone(),
            peer_reports: self.peer_progress.reports.clone(),
            restored_ranges,
            uncertified_batch: state.list_uncertified_own_indexes().next(),
            pinned: pinned.collect(),
            unlogged_cursors: self.unlogged.start_save(),
            checkpoint: report.is_checkpoint_due.then(|| state.clone()),
        };
        self.is_step_running = true;
        self.had_holder_at_request = self.report.awaited.is_some()
            && !self.list_holders(recovery, vote_tracker, state).is_empty();
        self.running_reinstatements.append(&mut self.queued_reinstatements);
        outbox.space.start_measurement();
        outbox.push_output(Output::Maintain(Box::new(request)));
    }

    /// G4. While maintenance is still freeing space, publishes wait for it instead.
    pub(super) fn is_disk_full(&self, space: &DiskSpace, state: &DurableState) -> bool {
        space.is_write_blocked || (self.report.awaited.is_some() && space.is_low(state))
    }

    /// Whether the last step of maintenance has waited for a holder, and not for the file system.
    pub(super) fn has_awaited_holder(&self) -> bool {
        self.had_holder_in_report
            || self.report.awaited.as_ref().is_some_and(|it| !it.is_within(&self.report.stable))
    }

    /// Whether space is low, and maintenance is still freeing some.
    pub(super) fn is_awaiting_space(&self, space: &DiskSpace, state: &DurableState) -> bool {
        self.report.awaited.is_none()
            && (self.report.has_more_work || !self.report.is_log_retired)
            && space.is_under_pressure()
            && space.is_low(state)
    }

    /// D4, O5: the disconnected sibling that keeps this node's chain near its limit of producers. A
    /// running one expires producers by its own clock, which may do so minutes later.
    pub(super) fn find_holding_sibling(peers: &Peers, state: &DurableState) -> Option<NodeId> {
        let usage = state.find_limit_usage(state.node(), LimitUsage::WARNING_PERCENT)?;
        usage.holder.filter(|&sibling| !peers[sibling].is_connected)
    }

    /// Who keeps a full node from freeing space. While there is space, whoever is seconds behind.
    pub(super) fn list_holders(
        &self,
        recovery: &Recovery,
        vote_tracker: &VoteTracker,
        state: &DurableState,
    ) -> Vec<Holder> {
        let Self { report, delivery_samples: [overdue, _], .. } = self;
        let awaited = match &report.awaited {
            Some(awaited) => awaited,
            None if overdue.is_within(&report.stable) => return Vec::new(),
            None => overdue,
        };
        let releases = Releases { report, recovery, vote_tracker, state };
        let peers = (releases.list_peer_releases())
            .filter(|(_, released)| !awaited.is_within(released))
            .map(|(peer, _)| Holder::Node(peer));
        let is_released = awaited.is_within(state.released_heights());
        let lagging = (state.list_lagging_consumers())
            .filter(|_| is_released && report.awaited.is_some() && report.archive.is_none())
            .map(|(name, _)| ReleaseBlocker::Consumer(name.clone()));
        let local = state.list_release_blockers().into_iter().filter(|_| !is_released);
        let local = local.chain(lagging);
        let mut holders = Vec::from_iter(local.map(|blocker| match blocker {
            ReleaseBlocker::Consumer(name) => Holder::Consumer(name),
            ReleaseBlocker::Archive => Holder::Archive,
        }));
        // A new archive also holds what was released before it.
        let released = awaited.intersection(state.released_heights());
        if self.get_verified_heights(state).is_some_and(|it| !released.is_within(&it))
            && !holders.contains(&Holder::Archive)
        {
            holders.push(Holder::Archive);
        }
        holders.into_iter().chain(peers).collect()
    }

    /// M13: the holding peers that lack batches of which this node keeps only a shard.
    pub(super) fn list_shard_awaiting_nodes(&self, state: &DurableState) -> Vec<NodeId> {
        let lacks_compacted = |peer: &NodeId| {
            let release = self.report.peer_releases.get(peer.index());
            !self.report.compacted.is_within(release.map_or(Position::ZERO, |it| &it.heights))
        };
        state.list_holding_peers().filter(lacks_compacted).collect()
    }

    pub(super) fn get_status(&self, holders: Vec<Holder>, state: &DurableState) -> RetentionStatus {
        let nodes = state.committee().node_ids();
        RetentionStatus {
            disk: self.report.disk,
            holders,
            held_bytes: self.report.held.total_bytes,
            remaining_bytes: self.report.get_remaining_bytes(),
            unconnected_consumers: self.list_unconnected_consumers(state),
            shares: self.shares.usage.clone(),
            share_threshold_bytes: self.shares.threshold_bytes,
            is_missing_shards: self.report.is_missing_shards,
            damage: self.report.damage,
            archive: self.report.archive.clone(),
            abandoned_nodes: nodes.filter(|&node| state.is_abandoned(node)).collect(),
        }
    }
}
