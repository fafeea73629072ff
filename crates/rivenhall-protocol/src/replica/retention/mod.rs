//! What the store may delete (G1, G2), when its maintenance runs, and who holds the data of a full
//! disk (G4).

pub(super) mod consumers;
pub(super) mod shares;
pub(super) mod space;

use std::collections::BTreeSet;
use std::time::Duration;

use self::shares::Shares;
use super::Replica;
use crate::crypto::signed::{Hashed, Signed};
use crate::state::DurableState;
use crate::state::record::Record;
use crate::types::ack::{AckStatement, Progress, ReleaseProof};
use crate::types::consumer::{CommitId, ConsumerName, ReleaseBlocker};
use crate::types::error::InvalidInput;
use crate::types::ids::{Height, NodeId};
use crate::types::maintenance::{
    Holder, MaintenanceReport, MaintenanceRequest, RetentionStatus, covers_heights,
};
use crate::types::output::Output;
use crate::types::position::{compute_intersection, is_within, raise_heights};
use crate::types::warning::{LimitKind, LimitUsage};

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
    is_step_running: bool,
    next_step_at: Duration,
    pub(super) shares: Shares,
    /// The delivered heights at the last two samples, the older first.
    delivery_samples: [Vec<Height>; 2],
    next_sample_at: Duration,
    /// Those that have committed since the start. An empty cursor leaves no record.
    connected_consumers: BTreeSet<ConsumerName>,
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

    pub(super) fn get_timeout(&self) -> Option<Duration> {
        (!self.is_step_running).then_some(self.next_step_at)
    }
}

impl Replica {
    /// Takes the result of an [`Output::Maintain`]. A driver also passes a report before the first
    /// input, because the disk budget applies from the first report on.
    pub fn handle_maintenance(&mut self, now: Duration, report: MaintenanceReport) {
        self.outbox.space.finish_measurement(&report);
        self.fetcher.handle_maintenance(&report);
        if let Some(archive) = &report.archive {
            self.handle_archived(&archive.heights);
        }
        let delay = if report.has_more_work || report.is_checkpoint_due {
            Duration::ZERO
        } else if report.disk.is_under_pressure() {
            PRESSURE_INTERVAL
        } else {
            IDLE_INTERVAL
        };
        let retention = &mut self.retention;
        retention.shares.handle_report(now, &report, &self.state, &mut self.outbox);
        if now >= retention.next_sample_at {
            retention.next_sample_at = now + HOLDER_INTERVAL;
            retention.delivery_samples.swap(0, 1);
            retention.delivery_samples[1] = self.state.get_position();
        }
        retention.report = report;
        (retention.is_step_running, retention.next_step_at) = (false, now + delay);
    }

    /// Reports whether the log waits for space on the file system.
    pub fn handle_disk_full(&mut self, is_disk_full: bool) {
        self.outbox.space.is_write_blocked = is_disk_full;
    }

    /// G4: stops or resumes retaining data for `holder`. [`Output::Committed`] follows once that is
    /// durable.
    pub fn set_abandoned(
        &mut self,
        id: CommitId,
        holder: &Holder,
        is_abandoned: bool,
    ) -> Result<(), InvalidInput> {
        let reject = |rule| InvalidInput::new("holder", holder, rule);
        match holder {
            Holder::Node(node) => self.set_node_abandoned(*node, is_abandoned),
            Holder::Consumer(name) if is_abandoned => (self.abandon_consumer(name.clone()))
                .map_err(|_| reject("the node's node.toml does not declare it")),
            Holder::Consumer(_) => Err(reject("a consumer holds data again once it has caught up")),
            Holder::Archive => Err(reject("remove the archive from node.toml instead")),
        }?;
        self.outbox.push_output(Output::Committed(id));
        Ok(())
    }

    /// Only an operator reverts this, since a liar can claim to have caught up.
    fn set_node_abandoned(&mut self, node: NodeId, is_abandoned: bool) -> Result<(), InvalidInput> {
        let (committee, own_node) = (self.state.committee(), self.state.node());
        if !committee.contains(node) || node == own_node {
            let last = committee.size() - 1;
            let rule = format!("expected 0 to {last}, except this node's own ID {own_node}");
            return Err(InvalidInput::new("node", node, rule));
        }
        if self.state.is_abandoned(node) != is_abandoned {
            self.outbox.append_record(&mut self.state, Record::Abandonment { node, is_abandoned });
        }
        Ok(())
    }

    /// Runs last in [`Self::advance`], when the state equals the replay of the records so far.
    pub(super) fn request_maintenance(&mut self, now: Duration) {
        let Retention { report, is_step_running, next_step_at, .. } = &self.retention;
        let interval_bytes =
            MAX_INTERVAL_BYTES.min(report.disk.capacity_bytes / INTERVALS_PER_CAPACITY);
        let is_due = now >= *next_step_at
            || self.fetcher.refetcher.has_patch()
            || self.outbox.space.unmeasured_bytes() > interval_bytes
            || self.fetcher.ranges.restoration.has_ranges();
        if *is_step_running || !is_due {
            return;
        }
        self.tally.forget_indexes(self.state.node(), report.retired_index);
        let pinned = self.state.list_pinned_indexes().chain(self.tally.list_pinned_indexes());
        let get_release = |node| {
            let (statement, progress) = self.find_peer_release(node)?;
            Some(ReleaseProof { statement: statement.clone(), progress: progress.clone() })
        };
        let request = MaintenanceRequest {
            now,
            last_index: self.state.last_index(),
            released: self.state.released_heights().to_vec(),
            archived: self.state.archived_heights().map(<[_]>::to_vec),
            stable: self.compute_stable_heights(),
            released_by_all: self.snapshots.released_by_all.clone(),
            peer_releases: self.state.committee().node_ids().map(get_release).collect(),
            refetched: self.fetcher.refetcher.take_results(),
            quorum_delivered: self.compute_quorum_delivered_heights(),
            restored_ranges: self.fetcher.ranges.restoration.take_ranges(),
            horizon: self.state.list_horizon_heights(),
            uncertified_batch: self.state.list_uncertified_own_indexes().next(),
            pinned: pinned.collect(),
            checkpoint: report.is_checkpoint_due.then(|| self.state.clone()),
        };
        self.retention.is_step_running = true;
        self.outbox.space.start_measurement();
        self.outbox.push_output(Output::Maintain(Box::new(request)));
    }

    /// G4. While maintenance is still freeing space, publishes wait for it instead.
    pub(super) fn is_disk_full(&self) -> bool {
        let space = &self.outbox.space;
        space.is_write_blocked
            || (self.retention.report.awaited.is_some() && space.is_low(&self.state))
    }

    /// Whether space is low, and maintenance is still freeing some.
    pub(super) fn is_awaiting_space(&self) -> bool {
        let space = &self.outbox.space;
        self.retention.report.awaited.is_none()
            && (self.retention.report.has_more_work || !self.retention.report.is_log_retired)
            && space.is_under_pressure()
            && space.is_low(&self.state)
    }

    /// D4: no deletion frees needed digests, so a node stops adding to them before they fill every
    /// disk. Acks ignore this limit: recovery relies on all honest nodes acking the same batches.
    pub(super) fn find_digest_limit(&self) -> Option<LimitUsage> {
        let (chain, kind) = (self.state.node(), LimitKind::DigestBytes);
        let (count, limit) = self.retention.report.find_digest_excess(chain)?;
        Some(LimitUsage { chain, kind, count, limit, holder: self.state.find_holder(chain, kind) })
    }

    /// Who keeps a full node from freeing space. While there is room, whoever is seconds behind.
    pub(super) fn list_holders(&self) -> Vec<Holder> {
        let Retention { report, delivery_samples: [overdue, _], .. } = &self.retention;
        let awaited = match &report.awaited {
            Some(awaited) => awaited,
            None if covers_heights(&report.stable, overdue) => return Vec::new(),
            None => overdue,
        };
        let peers = (self.list_peer_releases())
            .filter(|(_, released)| !covers_heights(released, awaited))
            .map(|(peer, _)| Holder::Node(peer));
        let is_released = covers_heights(self.state.released_heights(), awaited);
        let local = self.state.list_release_blockers().into_iter().filter(|_| !is_released);
        let local = local.map(|blocker| match blocker {
            ReleaseBlocker::Consumer(name) => Holder::Consumer(name),
            ReleaseBlocker::Archive => Holder::Archive,
        });
        local.chain(peers).collect()
    }

    pub(super) fn get_retention_status(&self) -> RetentionStatus {
        let nodes = self.state.committee().node_ids();
        RetentionStatus {
            disk: self.retention.report.disk,
            holders: self.list_holders(),
            held_bytes: self.retention.report.held.total_bytes,
            room_bytes: self.retention.report.get_room_bytes(),
            unconnected_consumers: self.retention.list_unconnected_consumers(&self.state),
            shares: self.retention.shares.usage.clone(),
            is_missing_shards: self.retention.report.is_missing_shards,
            damage: self.retention.report.damage,
            archive: self.retention.report.archive.clone(),
            abandoned_nodes: nodes.filter(|&node| self.state.is_abandoned(node)).collect(),
        }
    }

    /// G1. A peer that claims too much gives up only its own hold, since this is a minimum (R3).
    fn compute_stable_heights(&self) -> Vec<Height> {
        let mut stable = self.state.released_heights().to_vec();
        for (_, released) in self.list_peer_releases() {
            for (chain, height) in stable.iter_mut().enumerate() {
                *height = released.get(chain).copied().unwrap_or_default().min(*height);
            }
        }
        let attested =
            compute_intersection(&self.snapshots.released_by_all, self.state.released_heights());
        raise_heights(&mut stable, &attested);
        stable
    }

    /// G2
    fn compute_quorum_delivered_heights(&self) -> Vec<Height> {
        let committee = self.state.committee();
        let compute_height = |(chain, own_height): (NodeId, Height)| {
            let mut heights = self.tally.get_claims(chain).delivered.clone();
            heights[self.state.node().index()] = own_height;
            *heights.select_nth_unstable(committee.size() - committee.quorum()).1
        };
        committee.node_ids().zip(self.state.delivered_heights()).map(compute_height).collect()
    }

    /// G5: the store keeps one statement per peer, which must prove its floor to that peer. After a
    /// disk loss, a release therefore counts only once it covers what earlier ones made stable.
    fn find_peer_release(
        &self,
        peer: NodeId,
    ) -> Option<(&Signed<AckStatement>, &Hashed<Progress>)> {
        let MaintenanceReport { stable, peer_releases, .. } = &self.retention.report;
        let known = peer_releases.get(peer.index()).map_or(&[][..], |it| &it.heights);
        let required = compute_intersection(known, stable);
        self.get_newest_release(peer)
            .filter(|(_, progress)| is_within(&required, &progress.released))
    }

    /// The peers that hold retention. The heights are empty while no release of a peer counts.
    fn list_peer_releases(&self) -> impl Iterator<Item = (NodeId, &[Height])> {
        (self.state.committee().node_ids())
            .filter(|&peer| peer != self.state.node() && !self.state.is_abandoned(peer))
            .map(|peer| {
                let release = self.find_peer_release(peer);
                (peer, release.map_or(&[][..], |(_, progress)| &progress.released))
            })
    }
}
