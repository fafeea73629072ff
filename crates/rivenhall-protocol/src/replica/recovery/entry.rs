//! M6: a node enters the next epoch once it has covered the final acks of a quorum, as in S4.
//!
//! A certificate or a confirmation of the ended epoch shares an honest signer with those acks, who
//! voted or reported first. An honest ack of a later epoch covers as much as such a quorum, so it may
//! replace its signer's final one, and `f+1` of them suffice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::coverage::{Reports, covers_entry};
use super::exchange::Exchange;
use crate::replica::broadcast::incarnation_history::IncarnationHistory;
use crate::replica::broadcast::vote_tracker::VoteTracker;
use crate::replica::epochs::send_request;
use crate::replica::outbox::Outbox;
use crate::state::record::Record;
use crate::state::{DurableState, GovernanceRecord, RecoveryRecord};
use crate::types::ack::VerifiedAck;
use crate::types::ids::{Height, NodeId};

/// Longer than an entry takes without faults, so that one sends no request.
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(super) struct Entry {
    pub(super) reports: Reports,
    /// `None` while this node's epoch has not ended.
    request_at: Option<Duration>,
}

impl Entry {
    pub(super) fn timeout(&self) -> Option<Duration> {
        self.request_at
    }

    /// Requires that the node may sign (S2). Its acks move the tips.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        (vote_tracker, incarnation_histories): (&VoteTracker, &[IncarnationHistory]),
        exchange: &mut Exchange,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        // M5: a removed node keeps its final ack, and serves the nodes that cover it.
        while state
            .committee()
            .get_committee(state.entered_committee().epoch() + 1)
            .is_some_and(|next| next.is_member(state.node()))
        {
            if drop_retired_openings(state, outbox) {
                // An opening covers every tip of a lower incarnation.
                self.reports = Reports::default();
            }
            self.update_reports(vote_tracker, state);
            let Some(acks) = select_acks(self.reports.list_covered(state), state) else {
                return self.send_requests(
                    now,
                    (vote_tracker, incarnation_histories),
                    exchange,
                    state,
                    outbox,
                );
            };
            let record =
                GovernanceRecord::Entry { uncovered_forks: list_uncovered_forks(&acks, state) };
            outbox.append_record(state, Record::Governance(record.into()));
            // The next epoch may have more chains to cover.
            self.reports = Reports::default();
        }
        self.request_at = None;
    }

    fn update_reports(&mut self, vote_tracker: &VoteTracker, state: &DurableState) {
        let is_usable = |ack: &VerifiedAck| is_usable(ack, state);
        let acks =
            state.committee().node_ids().filter_map(|signer| vote_tracker.get_newest_ack(signer));
        for newest in acks.filter(|ack| has_left_epoch(ack, state)) {
            self.reports.insert_ack(newest, |ack| !is_usable(ack) && is_usable(newest), state);
        }
    }

    fn send_requests(
        &mut self,
        now: Duration,
        (vote_tracker, incarnation_histories): (&VoteTracker, &[IncarnationHistory]),
        exchange: &mut Exchange,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let next_time = now + REQUEST_INTERVAL * state.committee().period_factor();
        if now < *self.request_at.get_or_insert(next_time) {
            return;
        }
        self.request_at = Some(next_time);
        self.reports.send_queries(now, incarnation_histories, exchange, state, outbox);
        // The peer responds with its newest ack, or requests the succession.
        for peer in state.committee().node_ids().filter(|&peer| peer != state.node()) {
            if vote_tracker.get_newest_ack(peer).is_none_or(|ack| !is_usable(ack, state)) {
                send_request(peer, state, outbox);
            }
        }
    }
}

/// M8: drops the openings that peers ignore since a retirement, because nobody could cover this node's
/// acks. Returns whether there was any. One may be certified after all, so the node reports that chain
/// again only after its entry or recovery, which then cannot count an ack of its own there.
pub(super) fn drop_retired_openings(state: &mut DurableState, outbox: &mut Outbox) -> bool {
    let chains = state.committee().node_ids();
    let openings =
        Vec::from_iter(chains.filter_map(|it| Some((it, state.find_retired_opening(it)?))));
    for &(chain, height) in &openings {
        let unreported = state.unreported_chains().iter().copied().chain([chain]).collect();
        let truncation = RecoveryRecord::Truncation { chain, height: Height(height.0 - 1) };
        for record in [RecoveryRecord::Unreported(unreported), truncation] {
            outbox.append_record(state, Record::Recovery(record));
        }
    }
    !openings.is_empty()
}

/// Whether the signer, if it is honest, never votes or reports in this node's epoch again.
fn has_left_epoch(ack: &VerifiedAck, state: &DurableState) -> bool {
    (ack.statement.epoch, ack.statement.is_final) > (state.entered_committee().epoch(), false)
}

fn is_usable(ack: &VerifiedAck, state: &DurableState) -> bool {
    has_left_epoch(ack, state) && state.has_known_incarnations(&ack.statement, &[])
}

/// The `covered` acks that let this node enter the next epoch, if there are enough.
fn select_acks<'a>(
    mut covered: Vec<&'a VerifiedAck>,
    state: &DurableState,
) -> Option<Vec<&'a VerifiedAck>> {
    let ended = state.entered_committee();
    covered.retain(|ack| {
        is_usable(ack, state) && state.get_committee(ack.statement.epoch).is_voter(ack.signer())
    });
    let has_honest_signer = |acks: &&[&VerifiedAck]| {
        let epoch = acks[0].statement.epoch;
        epoch > ended.epoch() && acks.len() > state.get_committee(epoch).max_faulty()
    };
    let mut by_epoch =
        covered.chunk_by(|left, right| left.statement.epoch == right.statement.epoch);
    if let Some(acks) = by_epoch.find(has_honest_signer) {
        return Some(acks.to_vec());
    }
    covered.retain(|ack| ended.is_voter(ack.signer()));
    let by_signer = BTreeMap::from_iter(covered.into_iter().map(|ack| (ack.signer(), ack)));
    (by_signer.len() >= ended.quorum()).then(|| by_signer.into_values().collect())
}

/// O7: the forked chains on which this node has not covered a reported tip of each of `acks`.
fn list_uncovered_forks(acks: &[&VerifiedAck], state: &DurableState) -> BTreeSet<NodeId> {
    let is_covered = |&chain: &NodeId| {
        // This node's own tip stays listed as forked for as long as it may omit one of its votes.
        let is_reported = !state.unreported_chains().contains(&chain);
        let required_acks = acks.iter().filter(|ack| ack.signer() != state.node() || !is_reported);
        required_acks
            .map(|ack| ack.get_entry(chain))
            .all(|entry| covers_entry(chain, entry, entry.tip, state))
    };
    state.evidence().map(|evidence| evidence.sender()).filter(|chain| !is_covered(chain)).collect()
}
