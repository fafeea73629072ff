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

/// What this node has surely released, so that none of its named consumers needs it.
pub(super) fn find_proven_release(offers: &[&SnapshotOffer], committee: &Committee) -> Vec<Height> {
    let list_heights = |index: usize| offers.iter().map(move |offer| offer.released[index]);
    (0..committee.size()).map(|index| find_proven_height(list_heights(index), committee)).collect()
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
    floors.sort_by_key(|floor| floor.iter().map(|height| height.0).sum::<u64>());
    floors.truncate(2 * committee.max_faulty() + 1);
    let start = floors.get(committee.max_faulty())?.to_vec();
    Some(floors.into_iter().fold(start, |position, floor| compute_union(&position, floor)))
}
