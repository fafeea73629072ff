//! The choice of a snapshot's position from the peers' offers, of which `f` may be lies.

use crate::committee::Committee;
use crate::ids::Height;
use crate::position::{compute_union, is_within};
use crate::snapshot_message::SnapshotOffer;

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

/// What this node has surely released, so that none of its named consumers needs it.
pub(super) fn find_proven_release(offers: &[&SnapshotOffer], committee: &Committee) -> Vec<Height> {
    find_proven_position(&Vec::from_iter(offers.iter().map(|it| &it.released)), committee)
}

/// What is stable at an honest peer, so that no other node needs this node's copy. Floors count
/// too: after its own disk loss, a peer's floor is all that it knows of an absent node's releases.
pub(super) fn find_proven_stable(offers: &[&SnapshotOffer], committee: &Committee) -> Vec<Height> {
    let positions = offers.iter().map(|it| compute_union(&it.stable, &it.floor));
    find_proven_position(&Vec::from_iter(positions), committee)
}

/// Whether an honest peer's floor is surely beyond `position`.
pub(super) fn has_honest_floor_beyond(
    offers: &[&SnapshotOffer],
    position: &[Height],
    committee: &Committee,
) -> bool {
    offers.iter().filter(|it| !is_within(&it.floor, position)).count() > committee.max_faulty()
}

/// The union of the `2f + 1` earliest floors within `limit`, or of all if there are fewer. So if
/// `f + 1` honest floors are within `limit`, as many are within the result.
pub(super) fn select_position(
    offers: &[&SnapshotOffer],
    limit: &[Height],
    committee: &Committee,
) -> Option<Vec<Height>> {
    let mut floors: Vec<_> =
        offers.iter().map(|it| &it.floor).filter(|it| is_within(it, limit)).collect();
    // Only the excess counts, so that a liar cannot offset one late chain with early ones.
    let proven = find_proven_position(&floors, committee);
    floors.sort_by_cached_key(|floor| {
        floor.iter().zip(&proven).map(|(it, proven)| it.0.saturating_sub(proven.0)).sum::<u64>()
    });
    floors.truncate(2 * committee.max_faulty() + 1);
    let start = floors.get(committee.max_faulty())?.to_vec();
    Some(floors.into_iter().fold(start, |position, floor| compute_union(&position, floor)))
}
