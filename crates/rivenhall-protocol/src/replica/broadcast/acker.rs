//! When this node signs and sends an ack. What it may ack is B3, in `state/rules.rs`.

use std::sync::Arc;
use std::time::Duration;

use super::pacer::Pacer;
use super::vote_tracker::VoteTracker;
use crate::crypto::SigningKey;
use crate::replica::outbox::{Outbox, OwnMessage};
use crate::state::DurableState;
use crate::state::record::Record;
use crate::types::ack::{Ack, VerifiedAck};
use crate::types::ack_tips::AckTips;
use crate::types::incarnation::IncarnationView;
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
        vote_tracker: &mut VoteTracker,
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
            |chain, header| vote_tracker.has_honest_ack(chain, header),
            &mut outbox.counters,
        );
        let mut content = AckContent::new(state);
        let newest = vote_tracker.get_newest_ack(state.node());
        let newest = newest.filter(|ack| !has_moved && content.has_same_votes(ack));
        let report = newest.filter(|ack| ack.progress.delivered == content.progress.delivered);
        // C2: a new lag alone is no reason to sign.
        content.progress.status.lag_ms = report.map_or(0, |ack| ack.progress.status.lag_ms);
        let current = report.filter(|ack| *ack.progress == content.progress);
        self.timeout = match (newest, report, current) {
            (None, _, _) => *self.extended_at.insert(now),
            // B9: clients wait for the report. It does not make the next vote wait.
            (_, None, _) => self.sent_at + interval,
            (_, _, None) => self.sent_at + interval * PROGRESS_DELAY_INTERVALS,
            (_, _, Some(_)) => self.sent_at + REPEAT_INTERVAL,
        };
        if now >= self.timeout {
            content.progress.status.lag_ms = pacer.throttle.get_reported_lag_ms();
            let repeated = current.cloned().map(OwnMessage::RepeatedAck);
            let message = repeated.unwrap_or_else(|| {
                OwnMessage::Ack(sign_ack(content, key, vote_tracker, state, outbox))
            });
            outbox.push_own_message(message);
            (self.sent_at, self.timeout) = (now, now + REPEAT_INTERVAL);
        }
    }
}

/// What an ack of this node would state now, without a lag.
struct AckContent {
    epoch: u64,
    is_final: bool,
    incarnations: IncarnationView,
    tips: AckTips,
    progress: Progress,
}

impl AckContent {
    fn new(state: &DurableState) -> Self {
        let committee = state.entered_committee();
        // G5: a release must be causally closed, so a final ack includes the chains of later epochs. It
        // omits the empty ones, so that a peer without the succession can still verify it.
        let last_index = state.delivered_position().as_slice().iter().rposition(|it| it.0 > 0);
        let chain_count = last_index.map_or(0, |index| index + 1).max(committee.size());
        let [delivered, released] = [state.delivered_position(), state.released_heights()]
            .map(|position| position.padded_values().take(chain_count).collect());
        Self {
            epoch: committee.epoch(),
            is_final: state.has_epoch_ended(),
            incarnations: state.get_incarnation_view(),
            tips: state.list_tip_entries().collect(),
            progress: Progress { delivered, released, status: state.get_signer_status() },
        }
    }

    fn has_same_votes(&self, ack: &Ack) -> bool {
        ack.tips == self.tips
            && ack.statement.incarnations == self.incarnations
            && (ack.statement.epoch, ack.statement.is_final) == (self.epoch, self.is_final)
            && ack.progress.status.vote == self.progress.status.vote
    }
}

fn sign_ack(
    AckContent { epoch, is_final, incarnations, tips, progress }: AckContent,
    key: &SigningKey,
    vote_tracker: &mut VoteTracker,
    state: &mut DurableState,
    outbox: &mut Outbox,
) -> Arc<VerifiedAck> {
    let (epoch, counter) = ((state.get_committee(epoch), is_final), state.ack_counter() + 1);
    let ack = Ack::sign_in_epoch(epoch, state.node(), counter, incarnations, (tips, progress), key);
    let ack = Arc::new(VerifiedAck(ack));
    let index = outbox.append_record(state, Record::Ack(Arc::clone(&ack)));
    vote_tracker.insert_ack(Arc::clone(&ack), Some(index));
    ack
}
