//! B9, B10: a node confirms or shows a batch only together with, or after, everything that it must follow.

use rivenhall_protocol::{Cursor, Height, MessageId, NodeId, Position, Record, Sequence};

use super::batches::check_causal_past;
use super::history::History;
use super::log_model::LogModel;
use crate::coverage::Coverage;

/// The next record of `log` adds `ids` to `previous`, the confirmed or the shown cursor.
pub(super) fn check_confirmation_order(
    history: &History,
    log: &LogModel,
    previous: Cursor,
    ids: &[MessageId],
    coverage: &mut Coverage,
) {
    let confirmed: Cursor = previous.entries().chain(ids.iter().copied()).collect();
    let find_height = |(chain, delivered): (NodeId, Height)| {
        let is_confirmed = |&height: &Height| {
            let batch = history.get_delivered(chain, height);
            batch.is_none_or(|it| it.header().last_sequence() <= confirmed.get(chain))
        };
        (0..=delivered.0).rev().map(Height).find(is_confirmed).unwrap_or_default()
    };
    let position = Position::from_iter(log.delivered.entries().map(find_height));
    let mut unchecked_count = previous.count_uncovered(&confirmed);
    let (mut has_later_confirmation, mut is_ahead) = (false, false);
    for record in log.records.iter().rev() {
        if unchecked_count == 0 {
            break;
        }
        let Record::Delivery(delivery) = record else { continue };
        let first_id = MessageId { sender: delivery.chain, sequence: delivery.first_sequence };
        if delivery.message_count == 0 || previous.covers(first_id) {
            continue;
        } else if !confirmed.covers(first_id) {
            is_ahead |= has_later_confirmation;
            continue;
        }
        has_later_confirmation = true;
        unchecked_count -= u64::from(delivery.message_count);
        let batch =
            history.get_delivered(delivery.chain, delivery.height).expect("it is delivered");
        check_causal_past(history, (log.node(), &position), &batch.batch, "B9");
        for run in &delivery.duplicates {
            let sequence = Sequence(run.original.sequence.0 + u64::from(run.count) - 1);
            let original = MessageId { sequence, ..run.original };
            assert!(
                confirmed.covers(original),
                "B9: node {} confirms {first_id} before the earlier copy {original}",
                log.node()
            );
        }
    }
    coverage.add_events("B9: confirmation ahead of the log order", is_ahead.into());
}
