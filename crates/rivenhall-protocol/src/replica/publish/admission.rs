//! Decides which submitted messages enter this node's next batch (D1, D5, O2).
//!
//! A [`Draft`] borrows the state from its first decision until it is sealed, so no delivery can
//! come between a message's admission and the choice of the batch's dependencies.

use std::collections::BTreeMap;

use crate::crypto::SigningKey;
use crate::membership::limits::Limits;
use crate::state::DurableState;
use crate::types::batch::{BatchBuilder, VerifiedBatch};
use crate::types::header::{HeaderFields, get_producer_expiry};
use crate::types::ids::{Height, MessageId, Sequence};
use crate::types::names::{ProducerName, Requirement};
use crate::types::output::{Receipt, RefusalReason};
use crate::types::submission::Submission;
use crate::types::token::{Token, TokenChanges};

/// What happens to the first messages of a submission.
pub(crate) enum Decision {
    /// They have left the submission, and get these receipts once the batch is delivered.
    Admit(Vec<Receipt>),
    /// Their numbers are already delivered.
    Compare,
    /// Their number is in an undelivered batch of this node. A refusal could be untrue.
    AwaitOriginal,
    /// The reason becomes a refusal if it lasts.
    Wait(RefusalReason),
    Refuse(RefusalReason),
}

pub(crate) struct Draft<'a> {
    state: &'a DurableState,
    /// Why the node accepts no new message at all.
    outage: Option<RefusalReason>,
    /// S2: if false, there is an outage, and the log may lack this node's own messages.
    is_log_complete: bool,
    fields: HeaderFields,
    builder: BatchBuilder,
    /// Each producer's highest number in `builder`.
    numbers: BTreeMap<ProducerName, u64>,
    max_body_bytes: usize,
    split_bytes: usize,
    /// Once one message does not fit, none does. Small messages would starve a large one.
    is_full: bool,
}

impl<'a> Draft<'a> {
    pub(crate) fn new(
        state: &'a DurableState,
        outage: Option<RefusalReason>,
        is_log_complete: bool,
    ) -> Self {
        let (chain, committee) = (state.own_chain(), state.committee());
        let limits = committee.limits();
        let free_bytes = committee.get_window_bytes().saturating_sub(chain.pending_bytes());
        // B1: the dependencies are everything that this node has delivered.
        let dependencies = state.delivered_heights().collect();
        Self {
            state,
            outage,
            is_log_complete,
            fields: HeaderFields {
                producer_expiry_unix_ms: state.producer_expiry_unix_ms(),
                ..HeaderFields::new_child(
                    committee,
                    state.node(),
                    chain.stored_header(),
                    dependencies,
                )
            },
            builder: BatchBuilder::default(),
            numbers: BTreeMap::new(),
            // B2
            max_body_bytes: limits.max_batch_bytes.min(free_bytes),
            split_bytes: usize::MAX,
            // M5: peers that lack the succession would drop the batch.
            is_full: free_bytes == 0
                || chain.pending_count() >= limits.window_batches
                || !chain.is_resident_within(chain.stored_height().next(), limits.window_bytes)
                || state.has_epoch_ended(),
        }
    }

    /// A clock that has stepped back leaves the parent's timestamp.
    pub(crate) fn with_timestamp(mut self, unix_ms: u64) -> Self {
        let unix_ms = unix_ms.min(HeaderFields::MAX_TIMESTAMP_UNIX_MS);
        self.fields.timestamp_unix_ms = self.fields.timestamp_unix_ms.max(unix_ms);
        self
    }

    /// G4: messages beyond `max_bytes` wait for disk space.
    pub(crate) fn limit_body(&mut self, max_bytes: usize) {
        self.max_body_bytes = self.max_body_bytes.min(max_bytes);
    }

    /// The message that reaches `size_bytes` is the last of this batch.
    pub(crate) fn split_at(&mut self, size_bytes: usize) {
        self.split_bytes = size_bytes;
    }

    pub(crate) fn height(&self) -> Height {
        self.fields.height
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.builder.message_count() == 0
    }

    pub(crate) fn is_full(&self) -> bool {
        self.is_full
    }

    /// Admits no further message, although the batch may have space.
    pub(crate) fn mark_full(&mut self) {
        self.is_full = true;
    }

    pub(crate) fn state(&self) -> &'a DurableState {
        self.state
    }

    pub(crate) fn is_log_complete(&self) -> bool {
        self.is_log_complete
    }

    pub(crate) fn outage(&self) -> Option<&RefusalReason> {
        self.outage.as_ref()
    }

    /// D1: one above the producer's highest number that is delivered or in this node's chain.
    pub(crate) fn get_next_number(&self, producer: &ProducerName) -> u64 {
        self.get_reached_number(self.state.own_firm(), producer) + 1
    }

    /// O8: like [`Self::get_next_number`], but also above what is acked in the siblings' chains.
    pub(crate) fn get_unused_number(&self, producer: &ProducerName) -> u64 {
        let used_number = self.state.get_used_number(self.state.node(), producer.to_key());
        self.get_next_number(producer).max(used_number + 1)
    }

    /// O3: the token that a retry lacks for its messages beyond the delivered ones, if it has any.
    pub(crate) fn find_missing_token(&self, last: &Submission) -> Option<Token> {
        let token = Token::Producer(last.producer.to_key());
        (self.outage.is_none()
            && self.count_delivered(last) < last.message_count()
            && !self.state.owns_token(self.state.node(), token, &self.fields.dependencies))
        .then_some(token)
    }

    pub(crate) fn decide(&mut self, submission: &mut Submission) -> Decision {
        let Submission { producer, first_number, after, .. } = &*submission;
        // U2: a legacy batch with this content may still follow, so a conflict would not be final.
        if let Some(chain) = self.state.find_missing_cut(self.state.node()) {
            return Decision::Refuse(
                self.outage.clone().unwrap_or(RefusalReason::CutMissing(chain)),
            );
        }
        if self.count_delivered(submission) > 0 {
            return Decision::Compare;
        }
        // S2: the log may lack the producer's numbers.
        if let Some(reason) = self.outage.as_ref().filter(|_| !self.is_log_complete) {
            return Decision::Refuse(reason.clone());
        }
        let next_number = self.get_next_number(producer);
        if *first_number < next_number {
            return Decision::AwaitOriginal;
        }
        let expiry_unix_ms = self.state.producer_expiry_unix_ms();
        // O7: this value marks a closed chain. A client would adopt it as its producer's creation time.
        if expiry_unix_ms == HeaderFields::CLOSING_EXPIRY_UNIX_MS {
            return Decision::Refuse(self.outage.clone().unwrap_or(RefusalReason::Equivocated));
        }
        if producer.created_unix_ms().is_some_and(|time| time < expiry_unix_ms) {
            return Decision::Refuse(RefusalReason::ProducerExpired { expiry_unix_ms });
        }
        if let Some(reason) = &self.outage {
            return Decision::Refuse(reason.clone());
        }
        if let Some(usage) = self.state.find_reached_limit(producer, *first_number) {
            return Decision::Refuse(RefusalReason::LimitReached(usage));
        }
        let is_missing =
            |id: &MessageId| self.state.get_chain(id.sender).delivered_sequence() < id.sequence;
        if let Some(id) = after.entries().find(is_missing) {
            return Decision::Wait(RefusalReason::MissingMessage(id));
        }
        // The predecessor may be on its way from another node of the firm.
        if *first_number > self.get_unused_number(producer) {
            return Decision::Wait(RefusalReason::SequenceGap);
        }
        // A producer that this draft has used is owned, even if this draft has created it.
        let token = Token::from_message(producer.to_key(), *first_number);
        let is_owned = self.numbers.contains_key(producer)
            || self.state.owns_token(self.state.node(), token, &self.fields.dependencies);
        // O2: no sibling has an acked, undelivered number of an owned producer, so no gap remains.
        if !is_owned {
            // O3: a client that retries at each sibling would otherwise move the token in circles.
            let missing = submission.messages.front().and_then(|message| {
                self.find_missing_requirement(
                    &message.requires,
                    &submission.producer,
                    *first_number,
                )
            });
            return missing.map_or_else(|| self.await_token(token), Decision::Wait);
        }
        match self.count_admissible(submission) {
            (0, Some(reason @ RefusalReason::PayloadTooLarge { .. })) => Decision::Refuse(reason),
            (0, Some(reason)) => Decision::Wait(reason),
            (count, _) => Decision::Admit(self.admit_messages(submission, count)),
        }
    }

    /// O9: an owner cannot transfer a producer that it has expired. A closed chain is taken over.
    fn await_token(&self, token: Token) -> Decision {
        let owner = self.state.find_owner(token).map(|owner| self.state.get_chain(owner));
        let header = owner.and_then(|it| it.delivered_header()).filter(|it| !it.is_closing());
        match get_producer_expiry(header) {
            expiry_unix_ms if token.is_expired(expiry_unix_ms) => {
                Decision::Refuse(RefusalReason::ProducerExpired { expiry_unix_ms })
            }
            _ => Decision::Wait(RefusalReason::NumberUnconfirmed),
        }
    }

    /// How many leading messages of `submission` have numbers that are already delivered.
    pub(crate) fn count_delivered(&self, submission: &Submission) -> usize {
        let delivered =
            self.state.get_delivered_number(self.state.node(), submission.producer.to_key());
        let count = (delivered + 1).saturating_sub(submission.first_number);
        submission.message_count().min(count as usize)
    }

    pub(crate) fn seal(self, key: &SigningKey) -> VerifiedBatch {
        self.builder.seal(self.fields, self.state.committee(), key)
    }

    /// O3: the draft must be empty.
    pub(crate) fn seal_control(self, changes: &TokenChanges, key: &SigningKey) -> VerifiedBatch {
        let batch = changes.sign(self.fields, self.state.committee(), key);
        batch.verify_content(self.state.committee()).expect("owned tokens form a control batch")
    }

    /// How many leading messages can enter the batch, and what stops the next one.
    fn count_admissible(&mut self, submission: &Submission) -> (usize, Option<RefusalReason>) {
        let Limits { max_batch_messages: max_count, max_payload_bytes, .. } =
            *self.state.committee().limits();
        let mut body_bytes = self.builder.body_bytes();
        for (index, message) in submission.messages.iter().enumerate() {
            // M1: the limit may have fallen since the message was validated.
            if message.limited_bytes as usize > max_payload_bytes {
                return (index, Some(RefusalReason::PayloadTooLarge { max_payload_bytes }));
            }
            let (producer, number) = (&submission.producer, submission.first_number + index as u64);
            if let Some(reason) = self.find_missing_requirement(&message.requires, producer, number)
            {
                return (index, Some(reason));
            }
            self.is_full |= body_bytes >= self.split_bytes;
            body_bytes += message.size_bytes;
            self.is_full |= body_bytes > self.max_body_bytes;
            self.is_full |= self.builder.message_count() + index == max_count;
            if self.is_full {
                return (index, Some(RefusalReason::Overloaded));
            }
        }
        (submission.message_count(), None)
    }

    /// D5: the first of `requirements` that message `number` of `own_producer` would not meet.
    fn find_missing_requirement(
        &self,
        requirements: &[Requirement],
        own_producer: &ProducerName,
        number: u64,
    ) -> Option<RefusalReason> {
        let is_missing = |Requirement { firm, producer, producer_sequence }: &&Requirement| {
            if firm == self.state.own_firm() && producer == own_producer {
                *producer_sequence >= number
            } else {
                *producer_sequence > self.get_reached_number(firm, producer)
            }
        };
        requirements.iter().find(is_missing).cloned().map(RefusalReason::MissingRequirement)
    }

    fn admit_messages(&mut self, submission: &mut Submission, count: usize) -> Vec<Receipt> {
        let first_number = submission.first_number;
        let first_sequence = self.fields.first_sequence.0 + self.builder.message_count() as u64;
        let (encoding, fingerprints) = submission.take_prefix(count);
        self.builder.extend(encoding, &fingerprints);
        self.numbers.insert(submission.producer.clone(), submission.first_number - 1);
        let create_receipt = |(fingerprint, index)| Receipt {
            id: MessageId {
                sender: self.fields.sender,
                sequence: Sequence(first_sequence + index),
            },
            producer_sequence: first_number + index,
            fingerprint,
            duplicate: false,
        };
        fingerprints.into_iter().zip(0_u64..).map(create_receipt).collect()
    }

    fn get_reached_number(&self, firm: &str, producer: &ProducerName) -> u64 {
        match self.numbers.get(producer) {
            Some(&number) if firm == self.state.own_firm() => number,
            _ => {
                let node = self.state.committee().get_firm_nodes(firm)[0];
                self.state.get_reached_number(self.state.node(), node, producer.to_key())
            }
        }
    }
}
