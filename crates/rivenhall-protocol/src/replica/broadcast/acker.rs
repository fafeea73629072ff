//! When this node signs and sends an ack. What it may ack is B3, in `state/rules.rs`.

use std::sync::Arc;
use std::time::Duration;

use super::pacer::Pacer;
use super::tally::Tally;
use crate::crypto::SigningKey;
use crate::replica::outbox::{Outbox, OwnMessage};
use crate::state::DurableState;
use crate::state::record::Record;
use crate::types::ack::{Ack, VerifiedAck};
use crate::types::chain_vector::Position;
use crate::types::progress::Progress;

/// An ack that only reports releases is on no message's critical path, so it is deferred by this
/// many intervals.
const PROGRESS_DELAY_INTERVALS: u32 = 8;
/// An idle node repeats its ack, because a transport may drop any frame.
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default)]
pub(crate) struct Acker {
    /// When the last ack with new tips was signed.
    pub(crate) extended_at: Option<Duration>,
    sent_at: Duration,
    pub(crate) timeout: Duration,
}

impl Acker {
    /// Acks at once when idle, and at most once per interval under load.
    pub(crate) fn advance(
        &mut self,
        now: Duration,
        pacer: &Pacer,
        key: &SigningKey,
        tally: &mut Tally,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let interval = pacer.ack_interval();
        if let Some(extended_at) = self.extended_at.filter(|&time| now < time + interval) {
            self.timeout = extended_at + interval;
            return;
        }
        // An ack before the first confirmation marks the log of an earlier release.
        if let Some(record) = state.create_first_confirmation() {
            outbox.append_record(state, record);
        }
        let is_final = state.has_epoch_ended();
        // M6: no throttle delays the cover of the final acks.
        let get_max_cost =
            |chain| if is_final { u64::MAX } else { pacer.throttle.get_max_cost(chain) };
        // A tip that returns to its last acked value after a truncation needs a record too.
        let has_moved = state.extend_acked_tips(
            get_max_cost,
            |chain, header| tally.has_honest_ack(chain, header),
            &mut outbox.counters,
        );
        let newest = tally.get_newest_ack(state.node()).filter(|_| !has_moved);
        let newest = newest.filter(|ack| {
            state.list_tip_entries().eq(ack.tips.iter())
                && ack.statement.incarnations == state.get_incarnation_view()
                && (ack.statement.epoch, ack.statement.is_final)
                    == (state.entered_committee().epoch(), is_final)
                && ack.progress.status.vote == state.governance().get_vote()
        });
        let report = newest.filter(|ack| {
            state
                .delivered_heights()
                .zip(ack.progress.delivered.values())
                .all(|(own, acked)| own == acked)
        });
        let current = report.filter(|ack| {
            ack.progress.status == state.get_signer_status(ack.progress.status.lag_ms)
                && ack.progress.released == clip_position(state.released_heights(), state)
        });
        self.timeout = match (newest, report, current) {
            (None, _, _) => *self.extended_at.insert(now),
            // B9: clients wait for the report. It does not make the next vote wait.
            (_, None, _) => self.sent_at + interval,
            (_, _, None) => self.sent_at + interval * PROGRESS_DELAY_INTERVALS,
            (_, _, Some(_)) => self.sent_at + REPEAT_INTERVAL,
        };
        if now >= self.timeout {
            let lag_ms = pacer.throttle.get_reported_lag_ms();
            let repeated = current.cloned().map(OwnMessage::RepeatedAck);
            let message = repeated
                .unwrap_or_else(|| OwnMessage::Ack(sign_ack(lag_ms, key, tally, state, outbox)));
            outbox.push_own_message(message);
            (self.sent_at, self.timeout) = (now, now + REPEAT_INTERVAL);
        }
    }
}

/// A final ack omits the chains that a later epoch has added.
fn clip_position(position: &Position, state: &DurableState) -> Position {
    position.padded_values().take(state.entered_committee().size()).collect()
}

fn sign_ack(
    lag_ms: u16,
    key: &SigningKey,
    tally: &mut Tally,
    state: &mut DurableState,
    outbox: &mut Outbox,
) -> Arc<VerifiedAck> {
    let tips = state.list_tip_entries().collect();
    let (counter, incarnations) = (state.ack_counter() + 1, state.get_incarnation_view());
    let [delivered, released] =
        [state.delivered_position(), state.released_heights()].map(|it| clip_position(it, state));
    let progress = Progress { delivered, released, status: state.get_signer_status(lag_ms) };
    let epoch = (state.entered_committee(), state.has_epoch_ended());
    let ack = Ack::sign_in_epoch(epoch, state.node(), counter, incarnations, (tips, progress), key);
    let ack = Arc::new(VerifiedAck(ack));
    let index = outbox.append_record(state, Record::Ack(Arc::clone(&ack)));
    tally.insert_ack(Arc::clone(&ack), Some(index));
    ack
}
