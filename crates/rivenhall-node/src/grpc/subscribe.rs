//! One Subscribe stream: a position in the store and a subject filter.
//!
//! It reads only as much as the client has room for, so a stalled subscriber holds one message.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use rivenhall_api::MAX_SUBJECT_PATTERNS;
use rivenhall_api::proto::{self, SubscribeRequest, SubscribeResponse};
use rivenhall_protocol::{
    Committee, Cursor, Digest, InvalidInput, MessageId, Sequence, SubjectPattern,
};
use rivenhall_storage::{DeliveredBatch, StorageError, Subscription};
use tokio::sync::watch;
use tonic::Status;

use super::TARGET_RESPONSE_BYTES;
use super::responses::ResponseSender;
use super::service::NodeService;
use crate::engine::{EngineStopped, Readiness};

/// Covers the tags and lengths around a message or batch, and around the whole response.
const ENVELOPE_BYTES: usize = 16;

/// What a client needs in order to decide on a failover.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Availability {
    waiting_for: Option<MessageId>,
    ready: bool,
}

pub(super) struct SubscribeStream {
    service: NodeService,
    patterns: Arc<[SubjectPattern]>,
    /// Covers the request's cursor and everything that has been read from the store.
    cursor: Cursor,
    /// Opened by the first read.
    subscription: Option<Subscription>,
    deliveries: watch::Receiver<()>,
    readiness: watch::Receiver<Readiness>,
    /// For the first response: advances the cursor past what is deleted, if the client asked.
    skipped: Vec<proto::DeliveredBatch>,
    reported_availability: Option<Availability>,
}

impl SubscribeStream {
    pub(super) fn new(
        service: NodeService,
        request: &SubscribeRequest,
    ) -> Result<Self, InvalidInput> {
        let mut cursor = service.decode_cursor(&request.cursor)?;
        let patterns = &request.subject_patterns;
        if patterns.len() > MAX_SUBJECT_PATTERNS {
            let rule = format!("the limit is {MAX_SUBJECT_PATTERNS}; use wildcards");
            return Err(InvalidInput::new("subject pattern count", patterns.len(), rule));
        }
        let mut skipped = Vec::new();
        if request.from_earliest {
            cursor.merge(&service.store.get_earliest_cursor());
            skipped.extend(cursor.entries().map(|id| create_batch(id, &service.committee)));
        }
        Ok(Self {
            patterns: patterns.iter().map(|pattern| pattern.parse()).collect::<Result<_, _>>()?,
            cursor,
            subscription: None,
            deliveries: service.engine.watch_deliveries(),
            readiness: service.engine.watch_ready(),
            skipped,
            reported_availability: None,
            service,
        })
    }

    pub(super) async fn run(mut self, responses: ResponseSender) -> Result<(), Status> {
        loop {
            // Before the store is examined, so that a later commit ends the wait below.
            self.deliveries.mark_unchanged();
            let delivered = self.service.store.get_delivered_cursor();
            // D3: a cursor is served only once everything that it covers is delivered.
            let waiting_for = self.cursor.entries().find(|&id| !delivered.covers(id));
            let ready = self.readiness.borrow_and_update().is_ready();
            let availability = Availability { waiting_for, ready };
            let is_reported =
                self.reported_availability.replace(availability) == Some(availability);
            let waiting_for = waiting_for.map(Into::into);
            let batches = std::mem::take(&mut self.skipped);
            let mut response = SubscribeResponse { batches, waiting_for, ready };
            if response.batches.is_empty() && self.cursor < delivered {
                let max_bytes = responses.wait_for_window(TARGET_RESPONSE_BYTES).await;
                let reservation = responses.reserve_bytes(self.service.get_read_bytes()).await;
                response.batches = self.read_deliveries(max_bytes).await?;
                responses.send_message(reservation, &response);
            } else if !is_reported {
                responses.send_small_message(&response).await;
            } else {
                let change = tokio::select! {
                    change = self.deliveries.changed() => change,
                    change = self.readiness.changed() => change,
                };
                change.map_err(|_| EngineStopped)?;
            }
        }
    }

    async fn read_deliveries(
        &mut self,
        max_bytes: usize,
    ) -> Result<Vec<proto::DeliveredBatch>, Status> {
        let (cursor, subscription) = (self.cursor.clone(), self.subscription.take());
        let (committee, patterns) = (self.service.committee.clone(), self.patterns.clone());
        let read = self.service.read_store(move |store| {
            let mut subscription = match subscription {
                Some(subscription) => subscription,
                None => store.subscribe(cursor)?.expect("the store has delivered the cursor"),
            };
            let builder =
                ResponseBuilder { committee, patterns, batches: Vec::new(), free_bytes: max_bytes };
            let batches = builder.read_batches(&mut subscription)?;
            Ok((subscription, batches))
        });
        let (subscription, batches) = read.await?;
        self.cursor.merge(subscription.cursor());
        self.subscription = Some(subscription);
        Ok(batches)
    }
}

/// Fills one response. Only its first message may exceed `free_bytes`.
struct ResponseBuilder {
    committee: Arc<Committee>,
    patterns: Arc<[SubjectPattern]>,
    batches: Vec<proto::DeliveredBatch>,
    free_bytes: usize,
}

impl ResponseBuilder {
    fn read_batches(
        mut self,
        subscription: &mut Subscription,
    ) -> Result<Vec<proto::DeliveredBatch>, StorageError> {
        // A filter may hide everything, and one shown message keeps its whole batch in memory.
        let mut body_bytes = 0;
        while self.free_bytes > 0 && body_bytes < TARGET_RESPONSE_BYTES {
            let delivered = match subscription.peek_next() {
                Ok(Some(delivered)) => delivered,
                Err(error) if self.batches.is_empty() => return Err(error),
                // The next response starts at a batch that failed, and reports the error.
                Ok(None) | Err(_) => break,
            };
            body_bytes += delivered.batch.body().len();
            if let Some(last_id) = self.append_batch(&delivered) {
                subscription.advance(last_id);
            }
        }
        Ok(self.batches)
    }

    /// Appends as much of `delivered` as fits, and returns the last ID that this covers.
    fn append_batch(&mut self, delivered: &DeliveredBatch) -> Option<MessageId> {
        let mut batch = create_batch(delivered.last_id(), &self.committee);
        self.free_bytes = self.free_bytes.saturating_sub(batch.encoded_len() + ENVELOPE_BYTES);
        for message in encode_shown_messages(delivered, &self.patterns) {
            let free_bytes = self.free_bytes.checked_sub(message.encoded_len() + ENVELOPE_BYTES);
            self.free_bytes = free_bytes.unwrap_or(0);
            if free_bytes.is_none() && !(self.batches.is_empty() && batch.messages.is_empty()) {
                batch.last_sequence = batch.messages.last()?.sequence;
                break;
            }
            batch.messages.push(message);
        }
        let sequence = Sequence(batch.last_sequence);
        self.batches.push(batch);
        Some(MessageId { sequence, ..delivered.last_id() })
    }
}

/// A batch without messages, which advances the subscriber's cursor to `last_id`.
fn create_batch(last_id: MessageId, committee: &Committee) -> proto::DeliveredBatch {
    proto::DeliveredBatch {
        sender: last_id.sender.0.into(),
        firm: committee.firm_name(last_id.sender).to_owned(),
        messages: Vec::new(),
        last_sequence: last_id.sequence.0,
    }
}

/// Payloads refer to the batch's body, and fingerprints to one buffer per batch.
fn encode_shown_messages(
    delivered: &DeliveredBatch,
    patterns: &[SubjectPattern],
) -> impl Iterator<Item = proto::DeliveredMessage> {
    const DIGEST_BYTES: usize = size_of::<Digest>();
    let batch = &delivered.batch;
    let fingerprints: Vec<_> = batch.fingerprints().iter().map(|digest| digest.0).collect();
    let fingerprints = Bytes::from(fingerprints.into_flattened());
    let is_selected = move |subject: &str| {
        patterns.is_empty() || patterns.iter().any(|pattern| pattern.matches(subject))
    };
    (batch.messages().enumerate())
        .filter(move |(index, message)| {
            delivered.is_visible(*index) && is_selected(message.subject)
        })
        .map(move |(index, message)| proto::DeliveredMessage {
            sequence: batch.header().first_sequence.0 + index as u64,
            producer: message.producer.to_owned(),
            producer_sequence: message.producer_sequence,
            fingerprint: fingerprints.slice(index * DIGEST_BYTES..(index + 1) * DIGEST_BYTES),
            subject: message.subject.to_owned(),
            requires: message.requires.iter().map(Into::into).collect(),
            payload: batch.body().slice_ref(message.payload),
        })
}
