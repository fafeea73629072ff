//! Minimal Publish and Subscribe clients, written from the comments in the schema.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use bytes::{Buf, Bytes};
use futures::Stream;
use rivenhall_api::proto::publish_response::Result as PublishResult;
use rivenhall_api::proto::{
    DeliveredMessage, EndCursor, MessageId, MessageRun, Publication, PublishRequest,
    PublishResponse, Receipt, Refusal, RefusalReason, Requirement, SubscribeRequest,
    SubscribeResponse,
};
use rivenhall_api::{GrpcClient, encode_cursor};
use rivenhall_node::testing::{assert_contains, run_with_timeout};
use rivenhall_protocol::Cursor;
use tonic::{Status, Streaming};

/// Each payload is the message's number in decimal.
pub(crate) fn create_request(producer: &str, numbers: RangeInclusive<u64>) -> PublishRequest {
    let create_message = |number: u64| Publication {
        subject: "settlement.order".into(),
        requires: Vec::new(),
        payload: number.to_string().into(),
        headers: Default::default(),
    };
    PublishRequest {
        producer: producer.into(),
        first_producer_sequence: *numbers.start(),
        messages: numbers.map(create_message).collect(),
        dependency_timeout_ms: 600_000,
        ..Default::default()
    }
}

/// Publishes a message of a producer with the longest name, and returns a request whose messages
/// require it 64 times. Each of their receipts has a certificate of about 18 KB.
pub(crate) async fn prepare_large_certificates(
    client: &GrpcClient,
    producer: &str,
    numbers: RangeInclusive<u64>,
) -> PublishRequest {
    let long_name = "p".repeat(255);
    publish_all(client, [create_request(&long_name, 1..=1)]).await.assert_certified(1..=1);
    let mut request =
        PublishRequest { include_certificates: true, ..create_request(producer, numbers) };
    for message in &mut request.messages {
        message.requires = vec![create_requirement("firm-0", &long_name, 1); 64];
    }
    request
}

pub(crate) fn create_id(sender: u32, sequence: u64) -> MessageId {
    MessageId { sender, sequence }
}

pub(crate) fn create_requirement(
    firm: &str,
    producer: &str,
    producer_sequence: u64,
) -> Requirement {
    Requirement { firm: firm.into(), producer: producer.into(), producer_sequence }
}

/// Sends `requests` on one stream, and reads it to its end.
pub(crate) async fn publish_all(
    client: &GrpcClient,
    requests: impl IntoIterator<Item = PublishRequest>,
) -> PublishCall {
    let mut call = PublishCall::open(client, futures::stream::iter(Vec::from_iter(requests))).await;
    call.read_to_end().await.unwrap();
    call
}

pub(crate) struct PublishCall {
    responses: Streaming<PublishResponse>,
    pub(crate) receipts: Vec<Receipt>,
    pub(crate) refusal: Option<Refusal>,
}

impl PublishCall {
    pub(crate) async fn open(
        client: &GrpcClient,
        requests: impl Stream<Item = PublishRequest> + Send + 'static,
    ) -> Self {
        let responses =
            run_with_timeout(client.clone().publish(requests)).await.unwrap().into_inner();
        Self { responses, receipts: Vec::new(), refusal: None }
    }

    /// Returns false at the end of the stream.
    pub(crate) async fn read_response(&mut self) -> Result<bool, Status> {
        let Some(response) = run_with_timeout(self.responses.message()).await? else {
            return Ok(false);
        };
        match response.result.unwrap() {
            PublishResult::Certified(batch) => self.receipts.extend(batch.receipts),
            PublishResult::Refused(refusal) => assert_eq!(self.refusal.replace(refusal), None),
        }
        Ok(true)
    }

    pub(crate) async fn read_to_end(&mut self) -> Result<(), Status> {
        while self.read_response().await? {}
        Ok(())
    }

    #[track_caller]
    pub(crate) fn assert_receipts(&self, expected_numbers: impl IntoIterator<Item = u64>) {
        let numbers = self.receipts.iter().map(|receipt| receipt.producer_sequence);
        assert_eq!(Vec::from_iter(numbers), Vec::from_iter(expected_numbers), "{:?}", self.refusal);
    }

    #[track_caller]
    pub(crate) fn assert_certified(&self, expected_numbers: RangeInclusive<u64>) {
        assert_eq!(self.refusal, None);
        self.assert_receipts(expected_numbers);
    }

    /// `numbers` are the first refused number and the next expected one.
    #[track_caller]
    pub(crate) fn assert_refused(&self, reason: RefusalReason, numbers: (u64, u64), text: &str) {
        let refusal =
            self.refusal.as_ref().unwrap_or_else(|| panic!("expected the refusal {text:?}"));
        assert_contains(&refusal.description, text);
        assert_eq!(refusal.reason(), reason);
        assert_eq!((refusal.first_producer_sequence, refusal.next_producer_sequence), numbers);
        let is_temporary = matches!(
            reason,
            RefusalReason::Overloaded | RefusalReason::NoQuorum | RefusalReason::Recovering
        );
        assert_eq!(refusal.retry_delay_ms.is_some(), is_temporary);
    }
}

pub(crate) struct SubscribeCall {
    responses: Streaming<SubscribeResponse>,
    /// Each cursor step that has arrived, with its message unless it only advances the cursor.
    steps: VecDeque<(MessageId, Option<DeliveredMessage>)>,
    cursor: Cursor,
}

impl SubscribeCall {
    pub(crate) async fn open(
        client: &GrpcClient,
        cursor: &[MessageId],
        patterns: &[&str],
    ) -> Result<Self, Status> {
        let subject_patterns = patterns.iter().map(|&pattern| pattern.into()).collect();
        let request =
            SubscribeRequest { cursor: cursor.to_vec(), subject_patterns, ..Default::default() };
        Self::open_request(client, request).await
    }

    pub(crate) async fn open_request(
        client: &GrpcClient,
        request: SubscribeRequest,
    ) -> Result<Self, Status> {
        let cursor = request.cursor.clone();
        let responses = client.clone().subscribe(request).await?.into_inner();
        let cursor = rivenhall_api::decode_cursor(&cursor).unwrap();
        Ok(Self { responses, steps: VecDeque::new(), cursor })
    }

    pub(crate) async fn open_until(client: &GrpcClient, end: &[MessageId], pattern: &str) -> Self {
        let (subject_patterns, until) =
            (vec![pattern.into()], Some(EndCursor { entries: end.into() }));
        let request = SubscribeRequest { subject_patterns, until, ..Default::default() };
        Self::open_request(client, request).await.unwrap()
    }

    /// The cursor after the last message that was returned.
    pub(crate) fn get_cursor(&self) -> Vec<MessageId> {
        encode_cursor(&self.cursor)
    }

    pub(crate) async fn read_response(&mut self) -> Result<SubscribeResponse, Status> {
        let response = run_with_timeout(self.responses.message()).await?.expect("the stream ended");
        for batch in response.batches.clone() {
            for message in
                batch.messages.into_iter().chain(batch.runs.into_iter().flat_map(decode_run))
            {
                self.steps.push_back((create_id(batch.sender, message.sequence), Some(message)));
            }
            self.steps.push_back((create_id(batch.sender, batch.last_sequence), None));
        }
        Ok(response)
    }

    /// Returns the messages that are shown until the cursor covers `ids`.
    pub(crate) async fn read_until(&mut self, ids: &[MessageId]) -> Vec<DeliveredMessage> {
        let target: Cursor = ids.iter().map(|&id| id.try_into().unwrap()).collect();
        let mut messages = Vec::new();
        while !self.cursor.includes(&target) {
            let Some((id, message)) = self.steps.pop_front() else {
                self.read_response().await.unwrap();
                continue;
            };
            self.cursor.advance(id.try_into().unwrap());
            messages.extend(message);
        }
        messages
    }
}

/// Fails if `run` has any byte besides its messages.
fn decode_run(mut run: MessageRun) -> Vec<DeliveredMessage> {
    let take_text = |input: &mut Bytes| {
        let size_bytes = input.get_u8();
        input.split_to(size_bytes.into())
    };
    let take_string = |input: &mut Bytes| String::from_utf8(take_text(input).into()).unwrap();
    let (input, mut messages) = (&mut run.encoding, Vec::new());
    for sequence in (run.first_sequence..).take(run.message_count as usize) {
        let (producer, producer_sequence, subject) =
            (take_text(input), input.get_u64_le(), take_text(input));
        let count_and_flag = input.get_u8();
        let requires = Vec::from_iter((0..count_and_flag % 128).map(|_| Requirement {
            firm: take_string(input),
            producer: take_string(input),
            producer_sequence: input.get_u64_le(),
        }));
        let header_bytes = if count_and_flag >= 128 { input.get_u16_le() } else { 0 };
        let (pairs, mut headers) = (&mut input.split_to(header_bytes.into()), BTreeMap::new());
        while !pairs.is_empty() {
            let (key, value_bytes) = (take_string(pairs), pairs.get_u16_le());
            headers
                .insert(key, String::from_utf8(pairs.split_to(value_bytes.into()).into()).unwrap());
        }
        let payload_bytes = input.get_u32_le();
        let payload = input.split_to(payload_bytes as usize);
        let fingerprint = run.fingerprints.split_to(run.fingerprints.len().min(32));
        messages.push(DeliveredMessage {
            sequence,
            producer,
            producer_sequence,
            fingerprint,
            subject,
            requires,
            payload,
            headers,
        });
    }
    assert_eq!((run.encoding.len(), run.fingerprints.len()), (0, 0));
    messages
}

pub(crate) fn list_numbers(messages: &[DeliveredMessage]) -> Vec<u64> {
    messages.iter().map(|message| message.producer_sequence).collect()
}
