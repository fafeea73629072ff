//! Whether a node needs a snapshot, and at which position. Of the peers' offers, `f` may be lies.
//!
//! A position is the union of the earliest floors within these limits:
//!
//! | Limit | Protects | Lifted |
//! |---|---|---|
//! | Delivered by an honest peer | The transfer, which peers must attest | Never |
//! | Released by this node | Its named consumers | By `--rejoin` |
//! | Stable at an honest peer | An absent node's batches (P1) | Once it has blocked the node |
//!
//! With `2f + 1` honest floors, a false one adds no more batches than those differ by. If at most
//! `f` peers lie, are stopped or lag, the floors of the other `2f` decide how the selection ends:
//!
//! - At most `f` are beyond what the node has delivered. The other `f` peers hold all that it
//!   lacks, whole or as `k <= f` shards, so it needs no snapshot.
//! - `f + 1` are within its release, and `2f + 1` peers respond. After the timeouts only the
//!   release limits the position, and `f + 1` of the earliest floors belong to peers that attest
//!   it.
//! - Otherwise the status asks for `--rejoin`, which leads to the previous case.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::state::DurableState;
use crate::types::committee::Committee;
use crate::types::ids::{Height, NodeId};
use crate::types::position::{compute_intersection, compute_union, is_within, raise_heights};
use crate::wire::snapshot_message::SnapshotOffer;

/// How long the peers get to agree on what is stable. Their offers differ in age, and each follows
/// a maintenance step, which an idle node runs once a second.
const AGREEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long they get to attest a chunk. It is far above the time for building one.
const ATTESTATION_TIMEOUT: Duration = Duration::from_secs(30);
/// How long catch-up (R5) gets to deliver a batch. It is far above the time for one range.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
/// By then no position that the node may take has been attested.
const WARNING_TIMEOUT: Duration = ATTESTATION_TIMEOUT.saturating_mul(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Selection {
    /// The operator allows this node to skip to any position that peers attest.
    pub(super) is_rejoining: bool,
    /// The result of the last [`Self::select_position`].
    is_rejoin_needed: bool,
    /// The most that this node has released in the acks that peers have returned to it.
    signed_release: Vec<Height>,
    offers: BTreeMap<NodeId, SnapshotOffer>,
    /// Since when the node has needed a snapshot, without a chunk or another peer's first offer.
    blocked_since: Option<Duration>,
    catch_up: CatchUp,
}

/// The progress towards a fixed target, which a liar cannot feign by extending its chain.
#[derive(Clone, Debug, Default)]
struct CatchUp {
    target: Vec<Height>,
    reached: Vec<Height>,
    progressed_at: Duration,
}

impl CatchUp {
    fn update_progress(&mut self, now: Duration, delivered: &[Height], target: &[Height]) {
        let is_complete = is_within(&self.target, delivered);
        if is_complete {
            self.target = target.to_vec();
        }
        let reached = compute_intersection(delivered, &self.target);
        if is_complete || reached != self.reached {
            (self.reached, self.progressed_at) = (reached, now);
        }
    }
}

impl Selection {
    pub(super) fn new(is_rejoining: bool) -> Self {
        Self { is_rejoining, ..Self::default() }
    }

    pub(super) fn is_rejoin_needed(&self) -> bool {
        self.is_rejoin_needed
    }

    pub(super) fn raise_signed_release(&mut self, released: &[Height]) {
        self.signed_release.resize(released.len(), Height(0));
        raise_heights(&mut self.signed_release, released);
    }

    pub(super) fn handle_offer(
        &mut self,
        peer: NodeId,
        offer: &SnapshotOffer,
        state: &DurableState,
    ) {
        if let Some(proof) = &offer.release_proof
            && !is_within(&proof.progress.released, state.released_heights())
            && proof.statement.signer == state.node()
            && proof.verify(state.committee()).is_ok()
        {
            self.raise_signed_release(&proof.progress.released);
        }
        if self.offers.insert(peer, offer.clone()).is_none() {
            self.handle_progress();
        }
    }

    pub(super) fn handle_progress(&mut self) {
        self.blocked_since = None;
    }

    pub(super) fn clear_offers(&mut self) {
        self.offers.clear();
    }

    /// The position of the snapshot that this node needs, if it needs one and may take it. An
    /// honest peer has delivered `target`.
    pub(super) fn select_position(
        &mut self,
        now: Duration,
        target: &[Height],
        is_transferring: bool,
        state: &DurableState,
    ) -> Option<Vec<Height>> {
        let (committee, delivered) = (state.committee(), state.get_position());
        self.catch_up.update_progress(now, &delivered, target);
        if !self.is_snapshot_needed(now, &delivered, committee) {
            (self.blocked_since, self.is_rejoin_needed) = (None, false);
            return None;
        }
        let blocked_duration = now - *self.blocked_since.get_or_insert(now);
        let released = self.find_proven_release(state);
        let mut limit = target.to_vec();
        if !self.is_rejoining {
            limit = compute_intersection(&limit, &released);
        }
        // Among 2f + 1 offers, f + 1 are honest, so liars alone cannot block the node.
        let may_skip_unstable = self.is_rejoining || self.offers.len() > 2 * committee.max_faulty();
        let timeout = if is_transferring { ATTESTATION_TIMEOUT } else { AGREEMENT_TIMEOUT };
        if !may_skip_unstable || blocked_duration < timeout {
            let stable = compute_union(&self.find_proven_stable(committee), &delivered);
            limit = compute_intersection(&limit, &stable);
        }
        let floors = self.list_floors_within(&limit);
        let is_floor_excluded = floors.len() < self.list_floors_within(target).len();
        let position = unite_earliest_floors(floors, committee)
            .filter(|position| !is_within(position, &delivered));
        let is_abandoned = position.is_none() && self.has_honest_floor_beyond(&released, committee);
        self.is_rejoin_needed = !self.is_rejoining
            && (is_abandoned || (is_floor_excluded && blocked_duration >= WARNING_TIMEOUT));
        position
    }

    /// What an honest peer knows every node to have released.
    pub(super) fn find_released_by_all(&self, committee: &Committee) -> Vec<Height> {
        let claims = Vec::from_iter(self.offers.values().map(|it| &it.released_by_all));
        find_proven_position(&claims, committee)
    }

    /// Whether an honest peer has deleted what this node lacks, or may have lost it.
    fn is_snapshot_needed(
        &self,
        now: Duration,
        delivered: &[Height],
        committee: &Committee,
    ) -> bool {
        let is_stalled = now >= self.catch_up.progressed_at + CATCH_UP_TIMEOUT;
        let lacks_data = |offer: &&SnapshotOffer| {
            !is_within(&offer.floor, delivered) || (offer.is_missing_shards && is_stalled)
        };
        self.offers.values().filter(lacks_data).count() > committee.max_faulty()
    }

    fn list_floors_within(&self, limit: &[Height]) -> Vec<&[Height]> {
        self.offers.values().map(|it| &*it.floor).filter(|it| is_within(it, limit)).collect()
    }

    fn has_honest_floor_beyond(&self, position: &[Height], committee: &Committee) -> bool {
        self.offers.len() - self.list_floors_within(position).len() > committee.max_faulty()
    }

    /// What this node has surely released, so that none of its named consumers needs it.
    fn find_proven_release(&self, state: &DurableState) -> Vec<Height> {
        let claims = Vec::from_iter(self.offers.values().map(|it| &it.released));
        let mut released = find_proven_position(&claims, state.committee());
        raise_heights(&mut released, &self.signed_release);
        // A recovering node signs no ack, so no peer knows what it has released since.
        raise_heights(&mut released, state.released_heights());
        released
    }

    /// What is stable at an honest peer, so that no other node needs this node's copy. Floors count
    /// too: after its own disk loss, a peer's floor is all that it knows of an absent node's releases.
    fn find_proven_stable(&self, committee: &Committee) -> Vec<Height> {
        let claims = self.offers.values().map(|it| compute_union(&it.stable, &it.floor));
        find_proven_position(&Vec::from_iter(claims), committee)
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
fn find_proven_position(positions: &[impl AsRef<[Height]>], committee: &Committee) -> Vec<Height> {
    let list_heights = |index: usize| positions.iter().map(move |it| it.as_ref()[index]);
    (0..committee.size()).map(|index| find_proven_height(list_heights(index), committee)).collect()
}

/// The union of the `2f + 1` earliest `floors`, or of all if there are fewer. So it covers those of
/// `f + 1` peers that attest, if there are as many and at most `f` others.
fn unite_earliest_floors(mut floors: Vec<&[Height]>, committee: &Committee) -> Option<Vec<Height>> {
    // Only the excess counts, so that a liar cannot offset one late chain with early ones.
    let proven = find_proven_position(&floors, committee);
    floors.sort_by_cached_key(|floor| {
        floor.iter().zip(&proven).map(|(it, proven)| it.0.saturating_sub(proven.0)).sum::<u64>()
    });
    floors.truncate(2 * committee.max_faulty() + 1);
    let start = floors.get(committee.max_faulty())?.to_vec();
    Some(floors.into_iter().fold(start, |position, floor| compute_union(&position, floor)))
}
