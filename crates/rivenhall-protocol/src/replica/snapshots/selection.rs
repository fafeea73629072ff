//! Whether a node needs a snapshot, and at which position. Of the peers' offers, `f` may be lies.
//!
//! A position is the union of the earliest floors within these limits:
//!
//! | Limit | Protects | Lifted |
//! |---|---|---|
//! | Delivered by an honest peer | The transfer, which peers must attest | Never |
//! | Released by this node | Its named consumers | By `--rejoin`, once catch-up has failed |
//! | Stable | An absent node's batches (P1) | By abandoning that node |
//!
//! With `2f + 1` honest floors, a false one adds no more batches than those differ by. If at most
//! `f` peers lie, are stopped or lag, the floors of the other `2f` decide how the selection ends:
//!
//! - At most `f` are beyond what the node has delivered. The other `f` peers hold all that it
//!   lacks, whole or as `k <= f` shards, so it needs no snapshot.
//! - `f + 1` are within its release and stable, which their peers prove. Then `f + 1` of the
//!   earliest floors belong to peers that attest the position.
//! - A peer has abandoned a member, so its floor is not stable. It still attests the stable part of that
//!   floor, and the peers that have not abandoned the member hold the rest.
//! - Otherwise the status asks for `--rejoin`, or names the member that has not released a floor.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::catch_up::CatchUp;
use super::stability::MemberReleases;
use crate::membership::committee::Committee;
use crate::replica::broadcast::vote_tracker::select_height;
use crate::replica::view::View;
use crate::state::DurableState;
use crate::types::ack::ReleaseProof;
use crate::types::chain_vector::Position;
use crate::types::ids::{Height, NodeId};
use crate::types::warning::Warning;
use crate::wire::snapshot_message::SnapshotOffer;

/// How long the peers get to send their offers and proofs. Each offer follows a maintenance step,
/// which an idle node runs once a second.
const OFFER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long they get to attest a chunk. It is far above the time for building one.
const ATTESTATION_TIMEOUT: Duration = Duration::from_secs(30);
/// How long catch-up (R5) gets to deliver a batch. It is far above the time for one range.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long `--rejoin` tries the `f + 1` earliest floors, before it assumes a liar among them.
const EARLIEST_POSITION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub(super) struct Selection {
    /// The operator allows this node one skip over batches that it has not released.
    pub(super) is_rejoining: bool,
    /// The results of the last [`Self::select_position`].
    pub(super) warnings: Vec<Warning>,
    /// By peer, the members that are not known to have released its floor.
    floor_holders: BTreeMap<NodeId, Vec<NodeId>>,
    /// The most that this node has released in the acks that peers have returned to it.
    signed_release: Position,
    member_releases: MemberReleases,
    request_round: usize,
    offers: BTreeMap<NodeId, SnapshotOffer>,
    /// The peers that have sent an offer since the last tick that counted as a stall.
    recent_responders: BTreeSet<NodeId>,
    /// Since when the node has needed a snapshot, without a chunk or another peer's first offer.
    blocked_since: Option<Duration>,
    catch_up: CatchUp,
}

impl Selection {
    pub(super) fn new(is_rejoining: bool) -> Self {
        Self { is_rejoining, ..Self::default() }
    }

    pub(super) fn raise_signed_release(&mut self, released: &Position) {
        self.signed_release.raise_to(released);
    }

    pub(super) fn handle_offer(
        &mut self,
        peer: NodeId,
        offer: &SnapshotOffer,
        state: &DurableState,
    ) {
        if let Some(proof) = &offer.release_proof
            && !proof.progress.released.is_within(state.released_heights())
            && proof.statement.signer == state.node()
            && proof.verify(state.committee()).is_ok()
        {
            self.raise_signed_release(&proof.progress.released);
        }
        self.recent_responders.insert(peer);
        if self.offers.insert(peer, offer.clone()).is_none() {
            self.handle_progress();
        }
    }

    pub(super) fn handle_progress(&mut self) {
        self.blocked_since = None;
    }

    pub(super) fn count_offers(&self) -> usize {
        self.offers.len()
    }

    pub(super) fn clear_offers(&mut self) {
        self.offers.clear();
    }

    pub(super) fn handle_release_proof(&mut self, proof: &ReleaseProof, committee: &Committee) {
        if !self.floor_holders.is_empty() {
            self.member_releases.insert_proof(proof, committee);
        }
    }

    /// Each peer whose floor is not known to be stable, with the next member to ask it about.
    pub(super) fn list_release_requests(&mut self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.request_round += 1;
        (self.floor_holders.iter())
            .map(|(&peer, holders)| (peer, holders[self.request_round % holders.len()]))
    }

    /// Runs once per tick, which adds `tick_interval` to a stall if an honest peer has responded.
    pub(super) fn update_catch_up(
        &mut self,
        tick_interval: Duration,
        is_disk_full: bool,
        target: &Position,
        state: &DurableState,
    ) {
        let (delivered, mut elapsed) = (state.get_position(), Duration::ZERO);
        let is_connected = self.recent_responders.len() > state.committee().max_faulty();
        if is_connected && !(is_disk_full && self.has_source(&delivered)) {
            self.recent_responders.clear();
            elapsed = tick_interval;
        }
        self.catch_up.update_progress(elapsed, &delivered, target);
    }

    pub(super) fn get_stalled_tick_count(&self) -> u32 {
        self.catch_up.stalled_tick_count
    }

    /// Whether a peer claims to have every batch above `delivered`, in its log or its archive.
    fn has_source(&self, delivered: &Position) -> bool {
        self.offers.values().any(|offer| offer.deleted.is_within(delivered))
    }

    /// For how long catch-up has counted as failed. A false source only delays that.
    fn get_failure_duration(&self, delivered: &Position) -> Option<Duration> {
        let timeout = if self.has_source(delivered) { CATCH_UP_TIMEOUT } else { OFFER_TIMEOUT };
        self.catch_up.stall_duration.checked_sub(timeout)
    }

    pub(super) fn may_skip_unreleased(&self, delivered: &Position) -> bool {
        self.is_rejoining && self.get_failure_duration(delivered).is_some()
    }

    /// The position of the snapshot that this node needs, if it needs one and may take it. An
    /// honest peer has delivered `target`.
    pub(super) fn select_position(
        &mut self,
        target: &Position,
        View { now, state, vote_tracker, .. }: View,
    ) -> Option<Position> {
        let (committee, delivered) = (state.committee(), state.get_position());
        self.warnings.clear();
        self.floor_holders.clear();
        if !self.is_snapshot_needed(&delivered, committee) {
            self.blocked_since = None;
            return None;
        }
        let blocked_duration = now - *self.blocked_since.get_or_insert(now);
        let failure_duration = self.get_failure_duration(&delivered);
        let released = self.find_proven_release(state);
        let mut limit = target.clone();
        let mut floor_count = 2 * committee.max_faulty() + 1;
        if !self.may_skip_unreleased(&delivered) {
            limit = limit.intersection(&released);
        } else if failure_duration < Some(EARLIEST_POSITION_TIMEOUT) {
            floor_count = committee.max_faulty() + 1;
        }
        self.member_releases.insert_acks(vote_tracker, committee);
        let stable = self.find_proven_stable(target, state).union(&delivered);
        for (&peer, SnapshotOffer { floor, .. }) in &self.offers {
            if floor.is_within(&limit) && !floor.is_within(&stable) {
                self.floor_holders.insert(peer, self.member_releases.list_holders(floor, state));
            }
        }
        let floors = self.list_floors_within(&limit.intersection(&stable));
        let position = unite_earliest_floors(floors, floor_count, committee)
            .filter(|position| !position.is_within(&delivered));

        let is_unattested = blocked_duration >= ATTESTATION_TIMEOUT;
        let is_blocked = failure_duration.is_some() && (position.is_none() || is_unattested);
        // It may skip more of the replay history, so it is the second choice.
        let stable_part =
            unite_earliest_floors(self.list_floors_within(&limit), floor_count, committee)
                .map(|position| position.intersection(&stable))
                .filter(|it| {
                    is_blocked
                        && !it.is_within(&delivered)
                        && !self.list_floors_within(it).is_empty()
                });
        if is_blocked && (stable_part.is_none() || is_unattested) {
            let holders = self.floor_holders.values().min_by_key(|holders| holders.len());
            self.warnings.extend(holders.into_iter().flatten().copied().map(Warning::SnapshotHeld));
        }
        let is_abandoned = position.is_none() && self.has_honest_floor_beyond(&released, committee);
        let is_floor_unreleased =
            self.list_floors_within(&limit).len() < self.list_floors_within(target).len();
        if !self.is_rejoining
            && failure_duration.is_some()
            && (is_abandoned
                || (is_floor_unreleased && blocked_duration >= 2 * ATTESTATION_TIMEOUT))
        {
            self.warnings.push(Warning::RejoinNeeded);
        }
        stable_part.or(position)
    }

    pub(super) fn find_stable_at_peers(&self, committee: &Committee) -> Position {
        let claims = committee.voter_ids().map(|it| self.offers.get(&it));
        let claims =
            Vec::from_iter(claims.map(|it| it.map_or(Position::ZERO, |offer| &offer.stable)));
        let select =
            |chain| select_height(claims.iter().map(|it| it[chain]), committee.quorum() - 1);
        committee.node_ids().map(select).collect()
    }

    /// What every node has released, according to an honest peer or, within `snapshot_position`, to
    /// the members' signatures.
    pub(super) fn find_released_by_all(
        &self,
        snapshot_position: Option<&Position>,
        state: &DurableState,
    ) -> Position {
        let claims = Vec::from_iter(self.offers.values().map(|it| &it.released_by_all));
        let mut heights = find_proven_position(&claims, state.committee());
        if let Some(position) = snapshot_position {
            let peers = state.committee().voter_ids().filter(|&peer| peer != state.node());
            heights.raise_to(&self.member_releases.compute_released_part(position, peers));
        }
        heights
    }

    /// Whether an honest peer has deleted what this node lacks, or may have lost it.
    fn is_snapshot_needed(&self, delivered: &Position, committee: &Committee) -> bool {
        let is_stalled = self.catch_up.stall_duration >= CATCH_UP_TIMEOUT;
        let lacks_data = |offer: &&SnapshotOffer| {
            !offer.floor.is_within(delivered) || (offer.is_missing_shards && is_stalled)
        };
        self.offers.values().filter(lacks_data).count() > committee.max_faulty()
    }

    fn list_floors_within(&self, limit: &Position) -> Vec<&Position> {
        self.offers.values().map(|it| &it.floor).filter(|it| it.is_within(limit)).collect()
    }

    pub(super) fn has_honest_floor_beyond(
        &self,
        position: &Position,
        committee: &Committee,
    ) -> bool {
        self.offers.len() - self.list_floors_within(position).len() > committee.max_faulty()
    }

    /// What this node has surely released, so that none of its named consumers needs it.
    pub(super) fn find_proven_release(&self, state: &DurableState) -> Position {
        let claims = Vec::from_iter(self.offers.values().map(|it| &it.released));
        let mut released = find_proven_position(&claims, state.committee());
        released.raise_to(&self.signed_release);
        // A recovering node signs no ack, so no peer knows what it has released since.
        released.raise_to(state.released_heights());
        released
    }

    /// What no other node needs this node's copy of: it is stable at an honest peer, or within
    /// `target` and released by every member that this node retains data for.
    fn find_proven_stable(&self, target: &Position, state: &DurableState) -> Position {
        let claims = Vec::from_iter(self.offers.values().map(|it| &it.stable));
        let signed = self.member_releases.compute_released_part(target, state.list_holding_peers());
        find_proven_position(&claims, state.committee()).union(&signed)
    }
}

/// The highest height that an honest node is sure to have stated or exceeded.
pub(super) fn find_proven_height(
    heights: impl Iterator<Item = Height>,
    committee: &Committee,
) -> Height {
    let mut heights: Vec<_> = heights.collect();
    heights.sort_unstable();
    heights.into_iter().nth_back(committee.max_faulty()).unwrap_or_default()
}

/// For each chain, the proven height among `positions`, which are one per peer.
fn find_proven_position(positions: &[impl Borrow<Position>], committee: &Committee) -> Position {
    let list_heights = |chain: NodeId| positions.iter().map(move |it| it.borrow()[chain]);
    committee.node_ids().map(|chain| find_proven_height(list_heights(chain), committee)).collect()
}

/// The union of the `floor_count` earliest `floors`, or of all if there are fewer. With `2f + 1`, it
/// covers those of `f + 1` peers that attest, if there are as many and at most `f` others.
fn unite_earliest_floors(
    mut floors: Vec<&Position>,
    floor_count: usize,
    committee: &Committee,
) -> Option<Position> {
    // Only the excess counts, so that a liar cannot offset one late chain with early ones.
    let proven = find_proven_position(&floors, committee);
    floors.sort_by_cached_key(|floor| {
        floor.entries().map(|(chain, it)| it.0.saturating_sub(proven[chain].0)).sum::<u64>()
    });
    floors.truncate(floor_count);
    let start = (*floors.get(committee.max_faulty())?).clone();
    Some(floors.into_iter().fold(start, |position, floor| position.union(floor)))
}
