//! A subscriber's task: receives one node's Subscribe stream, and resumes it on another node.

use std::convert::Infallible;
use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use rivenhall_api::{GrpcClient, decode_cursor, decode_node_id, encode_cursor, proto};
use rivenhall_protocol::{Cursor, InvalidInput, MessageId, NodeId, Sequence};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep};
use tonic::{Response, Status, Streaming};

use super::idle::{Progress, wait_until_idle};
use super::message::{count_messages, decode_batch};
use super::{BatchEnd, DeliveredMessage, SubscribeOptions, Update};
use crate::client::request_availability;
use crate::error::require_response;
use crate::selector::{NodeSelector, compute_deadline};
use crate::{Client, Error, NodeStatus};

/// An idle subscriber requests its node's status once per this many failover timeouts.
const PROBE_INTERVAL_FACTOR: u32 = 5;

/// The limit of [`SubscriptionStream::stall_factor`].
const MAX_STALL_FACTOR: u32 = 64;

/// How long a node that is not ready, but sends batches, is kept after a failover from it has failed.
/// A sibling's status does not show whether its archive responds.
const FAILOVER_RETRY_DELAY: Duration = Duration::from_secs(30);

/// For a node with a queue of handshakes. It is a limit because a proxy can look like such a node.
const MAX_TIMEOUT_EXTENSIONS: u32 = 3;

/// Between two attempts to start at the node with the longest history, or to resolve a sender.
const START_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Responses that wait for the application; beyond that, HTTP/2 flow control holds the node back.
/// On a busy runtime, this is what a subscription receives per turn of its task.
const MAX_QUEUED_BYTES: usize = 4 << 20;

/// What a queued batch or message takes beside its payload.
const ENTRY_BYTES: usize = 512;

pub(super) struct SubscriptionStream {
    client: Client,
    selector: NodeSelector,
    /// Its cursor follows what has been queued in `updates`, so a new stream continues there.
    options: SubscribeOptions,
    /// What the application read before this subscription. It counts as observed once a node has
    /// confirmed that those messages exist.
    initial_cursor: Option<Cursor>,
    /// Bounded by [`MAX_QUEUED_BYTES`], of which every update holds a part. An error is the last entry.
    updates: mpsc::UnboundedSender<Result<Update, Error>>,
    /// One permit per free byte in `updates`.
    queue_capacity: Arc<Semaphore>,
    progress: watch::Sender<Progress>,
    /// A node may stay silent for this many failover timeouts. It doubles with each stall during
    /// which the node may be reading, because a failover discards a read that every node may need
    /// longer for.
    stall_factor: u32,
    /// The node that sent the last batch, if it was not ready then.
    slow_node: Option<NodeId>,
    /// Ends the retries after [`StreamEnd::UnresolvedSender`]. A decoded batch clears it.
    history_deadline: Option<Instant>,
}

enum StreamEnd {
    /// This other node is ready, and the selected one is not.
    ReadyNode(NodeId),
    /// A response names an unknown sender, and its node has not answered the request for the history.
    UnresolvedSender(Error),
}

struct OpenStream {
    first_response: proto::SubscribeResponse,
    responses: Streaming<proto::SubscribeResponse>,
}

impl SubscriptionStream {
    pub(super) fn new(
        client: Client,
        selector: NodeSelector,
        options: SubscribeOptions,
        updates: mpsc::UnboundedSender<Result<Update, Error>>,
    ) -> Self {
        let (initial_cursor, progress) = (Some(options.cursor.clone()), watch::Sender::default());
        let queue_capacity = Semaphore::new(MAX_QUEUED_BYTES).into();
        Self {
            client,
            selector,
            initial_cursor,
            options,
            updates,
            queue_capacity,
            progress,
            stall_factor: 1,
            slow_node: None,
            history_deadline: None,
        }
    }

    pub(super) async fn run(mut self) {
        let idle = (self.options.idle_timeout).map(|timeout| {
            let input = self.selector.active_input.clone();
            wait_until_idle(self.client.clone(), self.progress.subscribe(), input, timeout)
        });
        let error = tokio::select! {
            Err(error) = self.receive_from_any_node() => error,
            Some(result) = OptionFuture::from(idle) => {
                result.err().unwrap_or(Error::EndOfSubscription)
            }
        };
        self.send_update(Err(error));
    }

    async fn receive_from_any_node(&mut self) -> Result<Infallible, Error> {
        if self.options.from_earliest && self.selector.node_count() > 1 {
            self.select_longest_history().await?;
        }
        let mut is_optional_failover = false;
        loop {
            let request = proto::SubscribeRequest {
                cursor: encode_cursor(&self.options.cursor),
                until: (self.options.until.as_ref())
                    .map(|until| proto::EndCursor { entries: encode_cursor(until) }),
                from_earliest: self.options.from_earliest,
                omit_fingerprints: !self.options.request_fingerprints,
                stored_encoding: true,
                subject_patterns: self.options.subjects.iter().map(ToString::to_string).collect(),
            };
            let deadline = compute_deadline(Instant::now(), self.options.timeout);
            let call = move |connection| open_stream(connection, request.clone());
            let stream = if !std::mem::take(&mut is_optional_failover) {
                self.open_on_any_node(deadline, call).await?
            } else if let Ok(stream) = self.selector.call_without_failover(&call).await {
                stream
            } else {
                self.selector.skip_node(Duration::ZERO);
                continue;
            };
            let result = self.receive_responses(stream).await;
            // The node has deleted more between its first response and its first read.
            if self.options.from_earliest && matches!(result, Err(Error::Deleted(_))) {
                continue;
            }
            self.options.from_earliest &= matches!(result, Ok(StreamEnd::UnresolvedSender(_)));
            match result {
                Ok(StreamEnd::UnresolvedSender(error)) => {
                    let now = Instant::now();
                    let deadline = compute_deadline(now, self.options.timeout);
                    if *self.history_deadline.get_or_insert(deadline) <= now {
                        return Err(error);
                    }
                    tracing::debug!(%error, "resuming a subscription");
                    self.selector.delay_node(START_RETRY_DELAY);
                    // With `from_earliest`, only `open_on_any_node` may leave the longest history.
                    if !self.options.from_earliest {
                        self.selector.select_next_node();
                    }
                }
                Ok(StreamEnd::ReadyNode(ready_node)) => {
                    // A node that sends batches is left only for one that needs no extended call timeout.
                    is_optional_failover = self.slow_node == Some(self.selector.endpoint().node);
                    self.selector.select_node(ready_node);
                }
                // Another node may retain more.
                Err(error @ (Error::Unavailable(_) | Error::Deleted(_))) => {
                    tracing::debug!(%error, "resuming a subscription");
                    self.selector.skip_node(Duration::ZERO);
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// With `from_earliest`, a failover is accepted only if no reachable node retains more.
    async fn open_on_any_node<F: Future<Output = Result<Response<OpenStream>, Status>>>(
        &mut self,
        mut deadline: Instant,
        call: impl Fn(GrpcClient) -> F,
    ) -> Result<OpenStream, Error> {
        let (timeout, mut extension_count) = (self.options.timeout, 0);
        loop {
            let first_node = self.selector.endpoint().node;
            let result = self.selector.call_until(deadline, &call).await;
            if result.as_ref().is_err_and(Error::is_temporary)
                && extension_count < MAX_TIMEOUT_EXTENSIONS
                && self.selector.is_handshake_queued(timeout / 10).await
            {
                (deadline, extension_count) =
                    (compute_deadline(Instant::now(), timeout), extension_count + 1);
                continue;
            }
            let stream = result?;
            let node = self.selector.endpoint().node;
            if self.options.from_earliest && node != first_node {
                self.select_longest_history().await?;
            }
            let endpoint = self.selector.endpoint();
            if endpoint.node == node {
                return Ok(stream);
            } else if deadline <= Instant::now() {
                return Err(Error::Unavailable(format!(
                    "{endpoint} retains the earliest messages, but has not sent them within {:?}; \
                     see `rivenhall status`",
                    self.options.timeout
                )));
            }
            drop(stream);
            sleep(START_RETRY_DELAY).await;
        }
    }

    /// Selects the reachable node at which `from_earliest` skips the fewest messages.
    async fn select_longest_history(&mut self) -> Result<(), Error> {
        let deadline = compute_deadline(Instant::now(), self.options.timeout);
        let status = self.selector.call_until(deadline, request_availability).await?;
        let cursor = &self.options.cursor;
        let count_skipped = |status: &NodeStatus| {
            decode_earliest(status).map_or(u64::MAX, |it| cursor.count_uncovered(&it))
        };
        if status.current && count_skipped(&status) == 0 {
            return Ok(());
        }
        let first_node = self.selector.endpoint().node;
        let mut selectors = self.client.select_each_node();
        selectors.retain(|selector| selector.endpoint().node != first_node);
        let calls = selectors.into_iter().map(|mut selector| async move {
            let status = selector.call_without_failover(&request_availability).await.ok()?;
            // A node on an empty disk has deleted nothing, and has nothing to serve either.
            (!status.delivered.is_empty()).then(|| (status, selector.endpoint().node))
        });
        let mut nodes = vec![(status, first_node)];
        nodes.extend(join_all(calls).await.into_iter().flatten());
        // An abandoned node's history ends before that of every current node begins.
        let has_continuation = |status: &NodeStatus| {
            let mut end = decode_cursor(&status.delivered).unwrap_or_default();
            end.merge(cursor);
            let starts_by_end = |it| decode_earliest(it).is_ok_and(|start| end.includes(&start));
            nodes.iter().any(|(other, _)| other.current && starts_by_end(other))
        };
        let best = nodes.iter().min_by_key(|(it, _)| (!has_continuation(it), count_skipped(it)));
        if let Some(&(_, node)) = best {
            self.selector.select_node(node);
        }
        Ok(())
    }

    async fn receive_responses(&mut self, stream: OpenStream) -> Result<StreamEnd, Error> {
        let OpenStream { first_response: mut response, mut responses } = stream;
        let endpoint = self.selector.endpoint().clone();
        let (client, progress) = (self.client.clone(), self.progress.subscribe());
        let failover_timeout = self.options.failover_timeout;
        let start_search = || {
            let is_usable = |status: &NodeStatus| can_serve(status, &progress.borrow().cursor);
            client.wait_for_ready_node(endpoint.node, failover_timeout, failover_timeout, is_usable)
        };
        let has_other_node = self.selector.node_count() > 1;
        let mut search = pin!(None);
        let failover_retry_time =
            (self.slow_node == Some(endpoint.node)).then(|| Instant::now() + FAILOVER_RETRY_DELAY);
        loop {
            if let Some(cursor) = self.initial_cursor.take_if(|_| response.waiting_for.is_none()) {
                self.client.observed.extend(cursor.entries());
            }
            let is_healthy = response.ready && response.waiting_for.is_none();
            let max_sender = response.batches.iter().map(|batch| batch.sender).max();
            if let Err(error) = client.resolve_sender(max_sender, Some(endpoint.node)).await {
                return Ok(StreamEnd::UnresolvedSender(error));
            }
            let (mut messages, batch_ends) = (self.decode_response(response))
                .map_err(|cause| Error::new_invalid_response(endpoint.node, cause))?;
            (client.decrypt_messages(&mut messages, self.options.timeout).await)
                .map_err(|cause| Error::new_invalid_response(endpoint.node, cause))?;
            self.options.from_earliest &= messages.is_empty();
            if !batch_ends.is_empty() {
                (self.stall_factor, self.history_deadline) = (1, None);
                self.slow_node = (!is_healthy).then_some(endpoint.node);
            }
            let is_slowness_tolerated = !is_healthy
                && !batch_ends.is_empty()
                && failover_retry_time.is_some_and(|it| Instant::now() < it);
            self.progress.send_modify(|it| it.received_count += messages.len());
            self.queue_messages(messages, batch_ends).await;
            self.progress.send_modify(|progress| {
                progress.is_blocked = false;
                progress.cursor.merge(&self.options.cursor);
            });
            if self.options.until.as_ref().is_some_and(|until| self.options.cursor.includes(until))
            {
                return Err(Error::EndOfSubscription);
            }

            // If no other node is ready either, this one is kept while it has messages to send.
            let may_fail_over = !is_healthy && !is_slowness_tolerated && has_other_node;
            if search.is_some() != may_fail_over {
                search.set(may_fail_over.then(start_search));
            }
            let stall = async {
                if is_slowness_tolerated {
                    sleep(failover_timeout.saturating_mul(PROBE_INTERVAL_FACTOR)).await;
                }
                self.wait_until_stalled(is_healthy).await;
            };
            tokio::select! {
                biased;
                Some(node) = OptionFuture::from(search.as_mut().as_pin_mut()) => {
                    return Ok(StreamEnd::ReadyNode(node));
                }
                item = responses.message() => response = require_response(&endpoint, item)?,
                () = stall, if has_other_node => {
                    return Err(Error::Unavailable(format!("{endpoint} has stopped sending")));
                }
            }
            self.options.from_earliest = false;
        }
    }

    /// Runs while the selected node is silent, and returns unless that means it has no message. A
    /// healthy node's read of its disk or archive may hang.
    async fn wait_until_stalled(&mut self, was_healthy: bool) {
        let (failover_timeout, mut is_healthy) = (self.options.failover_timeout, was_healthy);
        while is_healthy {
            sleep(failover_timeout.saturating_mul(PROBE_INTERVAL_FACTOR)).await;
            let delivered = self.request_delivered_cursor().await;
            is_healthy =
                delivered.is_some_and(|delivered| self.options.cursor.includes(&delivered));
            if is_healthy {
                self.stall_factor = 1;
            }
        }
        let stall_timeout = failover_timeout.saturating_mul(self.stall_factor);
        let (input, mut may_be_reading) = (self.selector.get_input_monitor(), true);
        // A node without a quorum is silent too. The delay avoids a call for each response.
        let probe_backlog = async {
            sleep(failover_timeout / 2).await;
            let delivered = self.request_delivered_cursor().await;
            may_be_reading = delivered.is_none_or(|delivered| self.options.cursor < delivered);
            pending().await
        };
        tokio::select! {
            () = input.wait_for_stall(stall_timeout) => {}
            () = probe_backlog, if !was_healthy => {}
        }
        if may_be_reading {
            self.stall_factor = MAX_STALL_FACTOR.min(2 * self.stall_factor);
        }
    }

    /// Returns `None` unless the selected node responds with a valid cursor.
    async fn request_delivered_cursor(&mut self) -> Option<Cursor> {
        let status = self.selector.call_without_failover(&request_availability).await.ok()?;
        decode_cursor(&status.delivered).ok()
    }

    /// Advances the cursor past `response`, and returns its messages and the last ID of each batch.
    fn decode_response(
        &mut self,
        response: proto::SubscribeResponse,
    ) -> Result<(Vec<DeliveredMessage>, Vec<BatchEnd>), InvalidInput> {
        let cursor = &mut self.options.cursor;
        let message_count = response.batches.iter().map(count_messages).sum();
        let mut messages = Vec::with_capacity(message_count);
        let mut batch_ends = Vec::with_capacity(response.batches.len());
        for batch in response.batches {
            let sender = decode_node_id(batch.sender)?;
            if !self.client.committee().contains(sender) {
                return Err(InvalidInput::new("sender", sender, "it is not in the committee"));
            }
            let (id, first_index) =
                (MessageId { sender, sequence: Sequence(batch.last_sequence) }, messages.len());
            decode_batch(batch, sender, &mut messages)?;
            for id in messages[first_index..].iter().map(DeliveredMessage::id) {
                if cursor.covers(id) {
                    return Err(InvalidInput::new(
                        "message ID",
                        id,
                        "the cursor already covers it",
                    ));
                }
                cursor.advance(id);
            }
            cursor.advance(id);
            batch_ends.push(BatchEnd { id, later_message_count: message_count - messages.len() });
        }
        Ok((messages, batch_ends))
    }

    async fn queue_messages(&self, messages: Vec<DeliveredMessage>, batch_ends: Vec<BatchEnd>) {
        let payload_bytes: usize =
            messages.iter().map(|message| message.certified_payload().len()).sum();
        let size_bytes = payload_bytes + (1 + messages.len() + batch_ends.len()) * ENTRY_BYTES;
        // Any two responses fit, so that one is decoded while the application processes another.
        let permit_count = size_bytes.min(MAX_QUEUED_BYTES / 2) as u32;
        let is_blocked = self.queue_capacity.available_permits() < permit_count as usize;
        self.progress.send_modify(|it| it.is_blocked = is_blocked);
        let permit = self.queue_capacity.clone().acquire_many_owned(permit_count).await;
        let (node, _capacity) =
            (self.selector.endpoint().node, permit.expect("it is never closed"));
        self.send_update(Ok(Update { node, messages, batch_ends, _capacity }));
    }

    fn send_update(&self, update: Result<Update, Error>) {
        // This fails only after the subscriber is dropped, which also aborts this task.
        let _ = self.updates.send(update);
    }
}

/// Whether the node has delivered what `cursor` covers, and has deleted nothing after it.
fn can_serve(status: &NodeStatus, cursor: &Cursor) -> bool {
    decode_earliest(status).is_ok_and(|earliest| cursor.includes(&earliest))
        && decode_cursor(&status.delivered).is_ok_and(|delivered| delivered.includes(cursor))
}

fn decode_earliest(status: &NodeStatus) -> Result<Cursor, InvalidInput> {
    decode_cursor(status.retention.as_ref().map_or(&[], |retention| &retention.earliest))
}

/// Includes the first response, so that a node that accepts and fails every stream counts as
/// unavailable.
async fn open_stream(
    mut connection: GrpcClient,
    request: proto::SubscribeRequest,
) -> Result<Response<OpenStream>, Status> {
    let mut responses = connection.subscribe(request).await?.into_inner();
    let first_response = (responses.message().await?)
        .ok_or_else(|| Status::unavailable("the stream ended without a response"))?;
    Ok(Response::new(OpenStream { first_response, responses }))
}
