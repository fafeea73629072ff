//! One Subscribe stream: a position in the store, a subject filter and the splitting of responses.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use prost::Message;
use rivenhall_api::MAX_SUBJECT_PATTERNS;
use rivenhall_api::proto::{self, SubscribeRequest, SubscribeResponse};
use rivenhall_protocol::{Committee, Cursor, Digest, InvalidInput, MessageId, SubjectPattern};
use rivenhall_storage::{DeliveredBatch, Subscription};
use tokio::sync::watch;
use tonic::Status;

use super::TARGET_RESPONSE_BYTES;
use super::service::NodeService;
use crate::engine::{EngineStopped, Readiness};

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
    /// The rest of the last read, as the batches of each response.
    unsent_responses: VecDeque<Vec<proto::DeliveredBatch>>,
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
            unsent_responses: VecDeque::from_iter((!skipped.is_empty()).then_some(skipped)),
            reported_availability: None,
            service,
        })
    }

    pub(super) fn into_responses(self) -> BoxStream<'static, Result<SubscribeResponse, Status>> {
        stream::try_unfold(self, |mut stream| async {
            Ok(Some((stream.wait_for_response().await?, stream)))
        })
        .boxed()
    }

    async fn wait_for_response(&mut self) -> Result<SubscribeResponse, Status> {
        loop {
            // Before the store is examined, so that a later commit ends the wait below.
            self.deliveries.mark_unchanged();
            let delivered = self.service.store.get_delivered_cursor();
            // D3: a cursor is served only once everything that it covers is delivered.
            let waiting_for = self.cursor.entries().find(|&id| !delivered.covers(id));
            if self.unsent_responses.is_empty() && self.cursor < delivered {
                self.read_deliveries().await?;
            }

            let ready = self.readiness.borrow_and_update().is_ready();
            let availability = Some(Availability { waiting_for, ready });
            let batches = self.unsent_responses.pop_front().unwrap_or_default();
            if !batches.is_empty() || self.reported_availability != availability {
                self.reported_availability = availability;
                let waiting_for = waiting_for.map(Into::into);
                return Ok(SubscribeResponse { batches, waiting_for, ready });
            }
            let change = tokio::select! {
                change = self.deliveries.changed() => change,
                change = self.readiness.changed() => change,
            };
            change.map_err(|_| EngineStopped)?;
        }
    }

    async fn read_deliveries(&mut self) -> Result<(), Status> {
        let (cursor, subscription) = (self.cursor.clone(), self.subscription.take());
        let (committee, patterns) = (self.service.committee.clone(), self.patterns.clone());
        let read = self.service.read_store(move |store| {
            let mut subscription = match subscription {
                Some(subscription) => subscription,
                None => store.subscribe(cursor)?.expect("the store has delivered the cursor"),
            };
            let mut encoder = ResponseEncoder::default();
            for batch in subscription.read_next(TARGET_RESPONSE_BYTES)? {
                encoder.append_batch(&batch, &committee, &patterns);
            }
            Ok((subscription, encoder.finish()))
        });
        let (subscription, responses) = read.await?;
        self.cursor.merge(subscription.cursor());
        self.subscription = Some(subscription);
        self.unsent_responses = responses;
        Ok(())
    }
}

/// Groups messages into responses of about `TARGET_RESPONSE_BYTES`. It splits a batch if necessary,
/// because a committee may allow batches above the clients' limit on a response.
#[derive(Default)]
struct ResponseEncoder {
    responses: VecDeque<Vec<proto::DeliveredBatch>>,
    batches: Vec<proto::DeliveredBatch>,
    size_bytes: usize,
}

impl ResponseEncoder {
    fn append_batch(
        &mut self,
        delivered: &DeliveredBatch,
        committee: &Committee,
        patterns: &[SubjectPattern],
    ) {
        let mut batch = create_batch(delivered.last_id(), committee);
        self.size_bytes += batch.encoded_len();
        for message in encode_shown_messages(delivered, patterns) {
            let sequence = message.sequence;
            self.size_bytes += message.encoded_len();
            batch.messages.push(message);
            if self.is_full() && sequence < batch.last_sequence {
                let messages = mem::take(&mut batch.messages);
                self.push_batch(proto::DeliveredBatch {
                    messages,
                    last_sequence: sequence,
                    ..batch.clone()
                });
            }
        }
        self.push_batch(batch);
    }

    fn push_batch(&mut self, batch: proto::DeliveredBatch) {
        self.batches.push(batch);
        if self.is_full() {
            self.responses.push_back(mem::take(&mut self.batches));
            self.size_bytes = 0;
        }
    }

    fn is_full(&self) -> bool {
        self.size_bytes >= TARGET_RESPONSE_BYTES
    }

    fn finish(mut self) -> VecDeque<Vec<proto::DeliveredBatch>> {
        if !self.batches.is_empty() {
            self.responses.push_back(self.batches);
        }
        self.responses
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
