//! G5: what an honest node may skip.

use rivenhall_protocol::{Delivery, MessageId, Sequence};

use super::history::History;
use super::log_model::LogModel;
use crate::coverage::Coverage;

/// The node moves forward to a delivered batch that one of its acks has released, or to any with
/// `--rejoin`. The later checks of O2, O9 and D5 show whether the snapshot's producers and
/// owners are right.
pub(super) fn check_skip(
    history: &mut History,
    log: &LogModel,
    skip: &Delivery,
    coverage: &mut Coverage,
) {
    let (node, &Delivery { chain, height, first_sequence, .. }) = (log.node(), skip);
    let (delivered, released) = (log.delivered[chain], history.released[node.index()][chain]);
    let is_joiner = history.is_joining(node);
    let is_rejoining =
        (history.has_requested_rejoin && history.abandoned_node == Some(node)) || is_joiner;
    history.has_skipped_unreleased |= height > released && !is_joiner;
    coverage.add_events("G5: unreleased batches skipped", (height > released).into());
    assert!(
        delivered < height && (height <= released || is_rejoining),
        "G5: node {node} skips from {chain}/{delivered} to {height}, and has released {released}"
    );
    let last_id = MessageId { sender: chain, sequence: Sequence(first_sequence.0 - 1) };
    let expected = history.get_delivered(chain, height).map(|it| it.header().last_sequence());
    assert_eq!(Some(last_id.sequence), expected, "G5: node {node} skips to {last_id}");
}
