//! Obtains one range from any mix of peers that hold it whole, hold a shard, or lie.
//!
//! One peer at a time is asked for the range. If it sends a shard and a proof instead, enough
//! others are asked for their shards, and k more after each failed rebuild. A peer without a shard
//! may hold the range whole, so it is asked for that in turn.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::replica::dissemination::scheduler::{LIAR_DELAY, REQUEST_TIMEOUT, Scheduler, Subject};
use crate::replica::outbox::Outbox;
use crate::replica::view::View;
use crate::types::ids::{Height, NodeId};
use crate::types::output::Output;
use crate::types::query::Query;
use crate::types::range::{
    RangeId, RangeRequest, RangeResponse, Rebuild, RebuildOutcome, Shard, VerifiedProof,
    VerifiedRange,
};
use crate::wire::PeerMessage;

/// Each takes a thread. More would delay the engine and the subscribers, and overflow the CPU's cache.
const MAX_REBUILD_COUNT: usize = 2;

/// The state of the exchange with one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Attempt {
    /// Holds the height that the peer had reported as delivered, as does `NoRange`.
    AwaitingRange(Height),
    AwaitingShard,
    HasShard,
    NoShard,
    NoRange(Height),
    TimedOut,
    Lied,
}

#[derive(Clone, Debug)]
enum Stage {
    Collecting,
    Rebuilding,
    Complete(Arc<VerifiedRange>),
    /// Every candidate has been asked.
    Failed,
}

#[derive(Clone, Debug)]
pub(super) struct Download {
    pub(super) id: RangeId,
    stage: Stage,
    attempts: BTreeMap<NodeId, Attempt>,
    /// At most one per peer.
    shards: Vec<Shard>,
    /// How many shards the last rebuild had, unless it has exposed a liar. The next awaits k more.
    attempted_count: usize,
    /// With its sender. A proof costs q signature verifications, so only one is requested.
    proof: Option<(NodeId, Arc<VerifiedProof>)>,
}

impl Download {
    pub(super) fn new(id: RangeId) -> Self {
        let (attempts, shards) = (BTreeMap::new(), Vec::new());
        Self { id, stage: Stage::Collecting, attempts, shards, attempted_count: 0, proof: None }
    }

    pub(super) fn get_range(&self) -> Option<&Arc<VerifiedRange>> {
        if let Stage::Complete(range) = &self.stage { Some(range) } else { None }
    }

    pub(super) fn has_failed(&self) -> bool {
        matches!(self.stage, Stage::Failed)
    }

    pub(super) fn is_denied(&self) -> bool {
        self.attempts.values().any(|attempt| matches!(attempt, Attempt::NoRange(_)))
    }

    /// Whether a peer has denied the range, and no certificate shows that it is closed.
    pub(super) fn may_be_open(&self) -> bool {
        self.proof.is_none() && self.is_denied()
    }

    /// Sends the requests or the query that are due. Only peers that report `min_height` as
    /// delivered are asked. If deliveries wait for this range, an overdue request is repeated elsewhere.
    pub(super) fn advance(
        &mut self,
        min_height: Height,
        (is_proven, is_blocking): (bool, bool),
        scheduler: &mut Scheduler,
        view: View,
        outbox: &mut Outbox,
    ) {
        let Stage::Collecting = self.stage else { return };
        let claims = &view.vote_tracker.get_claims(self.id.chain).delivered;
        let holders = view.peers.connected_ids().filter(|peer| claims[peer.index()] >= min_height);
        let proven_header = self.proof.as_ref().map(|(_, proof)| proof.last_header());
        let committee = proven_header.map_or(&**view.state.committee(), |it| {
            view.state.committee().get_coding_committee(it)
        });
        // M13: only the voters of the range's epoch hold shards that count.
        self.shards.retain(|shard| self.proof.is_none() || committee.is_voter(shard.holder));
        let mut missing_count = 0;
        if let Some((proof_sender, proof)) = self.proof.clone() {
            missing_count = self.count_missing_shards(holders.clone(), committee.shard_threshold());
            if missing_count == 0 && scheduler.rebuild_count == MAX_REBUILD_COUNT {
                return;
            } else if missing_count == 0 {
                scheduler.rebuild_count += 1;
                let rebuild = Rebuild { proof, proof_sender, shards: self.shards.clone() };
                (self.stage, self.attempted_count) = (Stage::Rebuilding, self.shards.len());
                return outbox.push_immediately(Output::Query(Query::Rebuild(rebuild)));
            }
        }
        let mut has_failed = true;
        for (is_shard_only, request_count) in [(false, 1), (true, missing_count)] {
            let request = RangeRequest { id: self.id, is_shard_only };
            let outstanding_count = self.count_outstanding(is_shard_only);
            has_failed &= outstanding_count == 0;
            let is_repeated = is_blocking && !is_shard_only && self.is_overdue(scheduler, view);
            let request_count = if is_repeated { outstanding_count + 1 } else { request_count };
            let divisor = if is_shard_only { committee.shard_threshold() } else { 1 };
            // Requests to silent peers may hold the whole budget, so a repetition does not wait for it.
            let is_budgeted = is_proven && !(is_repeated && outstanding_count > 0);
            let size_bytes =
                usize::from(is_budgeted) * committee.max_limits().range_bytes / divisor;
            for _ in outstanding_count..request_count {
                let candidates =
                    holders.clone().filter(|&peer| self.is_candidate(peer, is_shard_only));
                has_failed = has_failed && candidates.clone().next().is_none();
                let peer =
                    scheduler.start_request(Subject::Range(self.id), size_bytes, candidates, view);
                let Some(peer) = peer else { break };
                outbox.send_immediately(peer, PeerMessage::RangeRequest(request));
                let attempt = match is_shard_only {
                    true => Attempt::AwaitingShard,
                    false => Attempt::AwaitingRange(claims[peer.index()]),
                };
                self.attempts.insert(peer, attempt);
            }
        }
        if has_failed {
            self.stage = Stage::Failed;
        }
    }

    /// Whether every peer that owes the whole range has answered nothing for a slow start and more.
    fn is_overdue(&self, scheduler: &Scheduler, view: View) -> bool {
        let mut awaited =
            self.attempts.iter().filter(|it| matches!(it.1, Attempt::AwaitingRange(_)));
        awaited.all(|(&peer, _)| {
            let timeout = REQUEST_TIMEOUT / 4 + 4 * view.peers.get_bounded_round_trip(peer);
            let timeout = scheduler.extend_timeout(timeout) + view.peers.input_delay();
            let progressed_at = scheduler.get_progress_time(peer, Subject::Range(self.id));
            progressed_at.is_none_or(|time| view.now >= time + timeout)
        })
    }

    fn count_outstanding(&self, is_shard_only: bool) -> usize {
        let is_outstanding = |attempt: &&Attempt| match attempt {
            Attempt::AwaitingRange(_) => !is_shard_only,
            Attempt::AwaitingShard => is_shard_only,
            _ => false,
        };
        self.attempts.values().filter(is_outstanding).count()
    }

    fn is_candidate(&self, peer: NodeId, is_shard_only: bool) -> bool {
        match self.attempts.get(&peer) {
            None => is_shard_only == self.proof.is_some(),
            Some(Attempt::HasShard) => self.proof.is_none(),
            Some(Attempt::NoShard) => !is_shard_only,
            Some(_) => false,
        }
    }

    /// How many more shards the next rebuild awaits. The last one runs with all that `holders` have.
    fn count_missing_shards(
        &self,
        mut holders: impl Iterator<Item = NodeId>,
        threshold: usize,
    ) -> usize {
        let is_last = self.shards.len() >= threshold.max(self.attempted_count + 1)
            && self.count_outstanding(true) == 0
            && !holders.any(|peer| self.is_candidate(peer, true));
        if is_last {
            0
        } else {
            (self.attempted_count + threshold).saturating_sub(self.shards.len())
        }
    }

    /// A shard's holder must be `peer`.
    pub(super) fn handle_response(
        &mut self,
        peer: NodeId,
        response: RangeResponse,
        now: Duration,
        scheduler: &mut Scheduler,
    ) {
        // It may answer an earlier download of this range, which timed out.
        if let RangeResponse::Whole(_) = response {
            self.attempts.entry(peer).or_insert(Attempt::TimedOut);
        }
        let Some(attempt) = self.attempts.get_mut(&peer).filter(|it| **it != Attempt::Lied) else {
            return;
        };
        match (response, *attempt) {
            (RangeResponse::Whole(range), _) => self.complete(range, now, scheduler),
            (RangeResponse::Absent(_), Attempt::AwaitingShard) => *attempt = Attempt::NoShard,
            (
                RangeResponse::Absent(_) | RangeResponse::Shard(_, None),
                Attempt::AwaitingRange(claim),
            ) => *attempt = Attempt::NoRange(claim),
            (RangeResponse::Absent(_), _) => {}
            (RangeResponse::Shard(shard, proof), _) => {
                // A late or repeated shard is used, but does not earn its sender another request.
                if matches!(attempt, Attempt::AwaitingRange(_) | Attempt::AwaitingShard) {
                    *attempt = Attempt::HasShard;
                }
                if self.shards.iter().all(|other| other.holder != peer) {
                    self.shards.push(shard);
                }
                self.proof = self.proof.take().or(proof.map(|proof| (peer, proof)));
            }
        }
    }

    pub(super) fn handle_timeout(&mut self, peer: NodeId) {
        if let Some(attempt @ (Attempt::AwaitingRange(_) | Attempt::AwaitingShard)) =
            self.attempts.get_mut(&peer)
        {
            *attempt = Attempt::TimedOut;
        }
    }

    pub(super) fn handle_outcome(
        &mut self,
        outcome: RebuildOutcome,
        now: Duration,
        scheduler: &mut Scheduler,
    ) {
        let Stage::Rebuilding = self.stage else { return };
        self.stage = Stage::Collecting;
        for liar in outcome.liars {
            scheduler.record_delay(liar, LIAR_DELAY, now);
            self.attempts.insert(liar, Attempt::Lied);
            self.shards.retain(|shard| shard.holder != liar);
            self.proof.take_if(|(sender, _)| *sender == liar);
            self.attempted_count = 0;
        }
        if let Some(range) = outcome.range {
            self.complete(range, now, scheduler);
        }
    }

    /// A denial is the quickest response, so a false one counts as a timeout.
    fn complete(&mut self, range: Arc<VerifiedRange>, now: Duration, scheduler: &mut Scheduler) {
        for (&peer, attempt) in &self.attempts {
            if matches!(attempt, Attempt::NoRange(claim) if *claim >= range.last_header().height) {
                scheduler.record_delay(peer, REQUEST_TIMEOUT, now);
            }
        }
        *self = Self { stage: Stage::Complete(range), ..Self::new(self.id) };
    }
}
