//! G5: what an honest node may skip.

use rivenhall_protocol::{Delivery, MessageId, Sequence};

use super::history::History;
use super::log_model::LogModel;

/// The node moves forward to a delivered batch that one of its acks has released. The later
/// checks of D2, D3 and D5 show whether the snapshot's producers and fingerprints are right.
pub(super) fn check_skip(history: &History, log: &LogModel, skip: &Delivery) {
    let (node, &Delivery { chain, height, first_sequence, .. }) = (log.node(), skip);
    let (delivered, released) =
        (log.delivered[chain.index()], history.released[node.index()][chain.index()]);
    assert!(
        delivered < height && height <= released,
        "G5: node {node} skips from {chain}/{delivered} to {height}, and has released {released}"
    );
    let last_id = MessageId { sender: chain, sequence: Sequence(first_sequence.0 - 1) };
    let expected = history.get_delivered(chain, height).map(|it| it.header().last_sequence());
    assert_eq!(Some(last_id.sequence), expected, "G5: node {node} skips to {last_id}");
}
