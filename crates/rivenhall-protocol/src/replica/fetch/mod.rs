//! Fetches what peers have and this node lacks: batches (R1), certificates (R2), ranges (R5) and
//! damaged records (S1).
//!
//! A live node fetches only the gaps in what is pushed to it. Once it is too far behind, the
//! [`Follower`] takes over and sets the pace of all chains. The [`Scheduler`] chooses every peer.

mod certificate_budget;
mod follower;
mod gap;
mod ranges;
mod refetch;
mod response;
mod scheduler;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use self::follower::Follower;
use self::gap::GapFetcher;
use self::ranges::RangeFetcher;
use self::refetch::Refetcher;
pub(super) use self::response::build_response;
use self::scheduler::{Scheduler, Subject};
use super::broadcast::tally::Tally;
use super::outbox::Outbox;
use super::peers::MIN_STALL_TIMEOUT;
use super::view::View;
use crate::membership::committee::Committee;
use crate::types::counters::Counter;
use crate::types::ids::NodeId;
use crate::types::maintenance::MaintenanceReport;
use crate::types::range::{RangeResponse, RebuildOutcome};
use crate::wire::{Fetch, FetchKind, PeerMessage};

const IDLE_SCAN_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(super) struct Fetcher {
    scheduler: Scheduler,
    follower: Follower,
    gaps: BTreeMap<(NodeId, FetchKind), GapFetcher>,
    /// Those that should not wait for the next scan.
    unchecked_gaps: VecDeque<(NodeId, FetchKind)>,
    pub(super) ranges: RangeFetcher,
    pub(super) refetcher: Refetcher,
    min_scan_interval: Duration,
    scanned_at: Duration,
    /// Whether the next scan could find anything. An idle node does not scan.
    is_active: bool,
}

impl Fetcher {
    pub(super) fn new(committee: &Committee) -> Self {
        let keys = (committee.node_ids())
            .flat_map(|chain| [(chain, FetchKind::Batches), (chain, FetchKind::Certificate)]);
        Self {
            scheduler: Scheduler::new(committee),
            follower: Follower::new(committee.size()),
            gaps: keys.map(|key| (key, GapFetcher::new(key.0, key.1))).collect(),
            unchecked_gaps: VecDeque::new(),
            ranges: RangeFetcher::default(),
            refetcher: Refetcher::default(),
            min_scan_interval: committee.scan_interval().max(MIN_STALL_TIMEOUT / 4),
            scanned_at: Duration::ZERO,
            is_active: false,
        }
    }

    /// Notes that claims or connections have changed.
    pub(super) fn activate(&mut self) {
        self.is_active = true;
    }

    /// An idle committee repeats its acks and relay requests, which change no claim.
    pub(super) fn handle_message(&mut self, now: Duration, message: &PeerMessage, tally: &Tally) {
        let is_repetition = match message {
            PeerMessage::Ack(ack) => {
                tally.get_newest_ack(ack.signer()).is_some_and(|it| it.statement == ack.statement)
            }
            _ => matches!(message, PeerMessage::RelayRequest(_)),
        };
        self.is_active |= !is_repetition || now >= self.scanned_at + IDLE_SCAN_INTERVAL;
    }

    /// Takes what storage has found missing (G2) or damaged (S1).
    pub(super) fn handle_maintenance(&mut self, report: &MaintenanceReport) {
        self.ranges.restoration.set_missing(report.missing_ranges.clone());
        self.refetcher.handle_damage(&report.damaged);
        self.is_active |= self.ranges.is_active();
    }

    /// Only a scan notices that a sample is delivered, so a long time since the last one is no lag.
    pub(super) fn get_lag(&self, now: Duration) -> Duration {
        self.follower.get_lag(now.min(self.scanned_at + MIN_STALL_TIMEOUT))
    }

    pub(super) fn is_following(&self) -> bool {
        self.follower.is_following()
    }

    pub(super) fn get_timeout(&self, base_interval: Duration) -> Option<Duration> {
        self.get_scan_time(base_interval).into_iter().chain(self.refetcher.get_timeout()).min()
    }

    /// A scan reads every claim, so scans are no more frequent than rounds of acks.
    fn get_scan_time(&self, base_interval: Duration) -> Option<Duration> {
        self.is_active.then(|| self.scanned_at + base_interval.max(self.min_scan_interval))
    }

    /// Returns a peer that it has just asked for a certificate because acks are late.
    pub(super) fn advance(&mut self, view: View, outbox: &mut Outbox) -> Option<NodeId> {
        self.refetcher.advance(&self.scheduler, view, outbox);
        self.is_active |= self.ranges.has_input;
        let is_scan_due = self.get_scan_time(view.base_interval).is_some_and(|it| view.now >= it);
        if is_scan_due {
            self.scanned_at = view.now;
            let was_following = self.follower.is_following();
            self.follower.advance(self.scheduler.has_bulk_requests(), view, outbox);
            if !was_following && self.follower.is_following() {
                for chain in view.state.committee().node_ids() {
                    self.ranges.start_stream(chain, false, &self.follower, view);
                }
            } else if was_following && !self.follower.is_following() {
                self.gaps.values_mut().for_each(GapFetcher::reset_gap);
            }
        }
        // A backlogged node reads nothing from its peers, so its gaps mean nothing.
        let is_scan_due = is_scan_due && !outbox.is_backlogged();
        let Self { scheduler, follower, ranges, .. } = self;
        let mut asked_peer = None;
        if is_scan_due {
            for (peer, subject) in scheduler.expire_requests(view, outbox) {
                if let Subject::Range(id) = subject {
                    ranges.handle_timeout(peer, id);
                }
            }
            self.is_active = follower.is_active() || ranges.is_active() || scheduler.has_requests();
            self.unchecked_gaps = self.gaps.keys().copied().collect();
            self.unchecked_gaps
                .rotate_left(2 * scheduler.certificate_budget.take_first_chain().index());
        }
        // What a scan finds without a budget is checked again as responses return some.
        let mut forced_count = usize::from(is_scan_due) * self.gaps.len();
        while (forced_count > 0 || scheduler.has_capacity())
            && let Some(key) = self.unchecked_gaps.pop_front()
            && let Some(gap) = self.gaps.get_mut(&key)
        {
            forced_count = forced_count.saturating_sub(1);
            self.unchecked_gaps.extend((!scheduler.has_capacity()).then_some(key));
            let is_covered = ranges.is_covering_gap(key.0, view);
            asked_peer = asked_peer.or(gap.advance(is_covered, follower, scheduler, view, outbox));
            self.is_active |= gap.is_active();
        }
        if is_scan_due || ranges.has_input {
            ranges.advance(follower, scheduler, view, outbox);
        }
        if is_scan_due && follower.is_current(view.now) && !scheduler.has_bulk_requests() {
            scheduler.forget_response_times();
        }
        asked_peer
    }

    /// Takes the end of a response, and continues with the chain at once.
    pub(super) fn handle_done(
        &mut self,
        peer: NodeId,
        fetch: Fetch,
        view: View,
        outbox: &mut Outbox,
    ) {
        self.refetcher.handle_done(peer, fetch);
        let Self { scheduler, follower, ranges, .. } = self;
        let Some(gap) = self.gaps.get_mut(&(fetch.chain, fetch.kind)) else { return };
        let Some(has_progressed) = gap.handle_done(peer, fetch, scheduler, view) else { return };
        if follower.is_following() && fetch.kind == FetchKind::Batches {
            self.unchecked_gaps.push_front((fetch.chain, FetchKind::Certificate));
        }
        // G2: an honest peer sends nothing of what it has delivered if it holds only a shard.
        let claim = view.tally.get_claims(fetch.chain).delivered[peer.index()];
        ranges.start_stream(fetch.chain, !has_progressed && claim >= fetch.first, follower, view);
        gap.advance(ranges.is_covering_gap(fetch.chain, view), follower, scheduler, view, outbox);
    }

    pub(super) fn handle_range_response(
        &mut self,
        peer: NodeId,
        response: RangeResponse,
        view: View,
    ) {
        let has_data = !matches!(response, RangeResponse::Absent(_));
        self.scheduler.handle_response(peer, Subject::Range(response.id()), has_data, view);
        self.ranges.handle_response(view.now, peer, response, &mut self.scheduler);
    }

    pub(super) fn handle_rebuild_outcome(
        &mut self,
        now: Duration,
        outcome: RebuildOutcome,
        outbox: &mut Outbox,
    ) {
        self.scheduler.rebuild_count -= 1;
        let is_rebuilt = outcome.range.is_some();
        outbox.counters.increment(if is_rebuilt {
            Counter::RangeRebuilt
        } else {
            Counter::RebuildFailed
        });
        if outcome.is_corrected {
            outbox.counters.increment(Counter::ShardsCorrected);
        }
        self.ranges.handle_outcome(now, outcome, &mut self.scheduler);
    }
}
