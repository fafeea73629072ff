//! One Publish stream to one node: sends the window from its start, and checks the responses.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use rivenhall_api::{InputMonitor, NodeEndpoint, proto};
use rivenhall_protocol::{CertificateVerifier, Cursor, ProducerName, Receipt};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until};

use super::Shared;
use super::pacer::RequestPacer;
use super::probe::{Diagnosis, NodeProbe};
use super::retry::{Progress, count_recent_stalls};
use super::stream::PublishStream;
use crate::client::verify_certificate;
use crate::error::require_response;
use crate::pool::LazyConnection;
use crate::selector::{MIN_CALL_TIMEOUT, compute_deadline};
use crate::{Certified, Error};

/// A probe gets a sixth of the failover timeout, and so as much more time as the last receipt was late.
const LATENESS_FACTOR: u32 = 6;

/// With receipts that take this part of the failover timeout, a producer checks whether its node is behind.
const LATE_RECEIPT_DIVISOR: u32 = 3;

pub(super) enum AttemptEnd {
    /// The stream is no longer needed, or failed while it had nothing to send.
    Idle,
    /// The node refused the window's first message.
    Refused(proto::Refusal),
    /// No receipt arrived for this long.
    Stalled(Duration),
    /// The same, although the node has certified other messages. Or receipts take this long, and it is behind.
    Queued(Duration),
    Failed(Error),
}

pub(super) struct Attempt<'a> {
    pub(super) shared: &'a Shared,
    pub(super) endpoint: &'a NodeEndpoint,
    pub(super) connection: &'a Arc<LazyConnection>,
    pub(super) input: &'a InputMonitor,
    pub(super) pacer: &'a mut RequestPacer,
    pub(super) stall_debt_time: Instant,
    pub(super) node_count: usize,
    pub(super) progress: &'a mut Progress,
}

/// Starting cursors that no node had confirmed when they became the `after` of the messages from
/// `first_sequence` on. A node adds such a message to its chain only once it has delivered them.
struct SentCursor {
    cursor: Cursor,
    first_sequence: u64,
}

enum Event {
    Response(Result<proto::PublishResponse, Error>),
    Writable(OwnedSemaphorePermit),
    WindowChanged,
    Timeout,
}

impl Attempt<'_> {
    pub(super) async fn run(mut self, stream: PublishStream) -> AttemptEnd {
        let end = self.exchange_messages(stream).await.unwrap_or_else(AttemptEnd::Failed);
        self.shared.window.lock().end_attempt();
        self.pacer.end_stream();
        end
    }

    async fn exchange_messages(&mut self, stream: PublishStream) -> Result<AttemptEnd, Error> {
        let PublishStream { client, request_slot, mut transport } = stream;
        let start_time = Instant::now();
        self.shared.window.lock().set_home_node(self.endpoint.node);
        let name = self.shared.window.lock().name().clone();
        let (mut refusal, mut unconfirmed) = (None, None);
        let Self { shared, connection, input, .. } = *self;
        // The failover timeout starts again while a request or a response is crossing the link.
        let mut last_transfer = input.take_sample();
        // So does the producer's timeout, but only for this attempt, so that retries are bounded.
        // The responses to probes and to other producers must not extend it.
        let mut extension_time = self.progress.time;
        // The probes of a dependency timeout add up to a transfer, so they must not restart that.
        let mut may_await_dependency = true;
        let node_probe = NodeProbe {
            shared,
            endpoint: self.endpoint,
            client,
            connection,
            input,
            last_sample: last_transfer.into(),
            queue_time: start_time.into(),
        };
        let create_probe = |failover_timeout| node_probe.wait_until_unusable(failover_timeout);
        let mut probe = pin!(create_probe(self.compute_failover_timeout()));
        // Unlike that probe, this one continues across receipts while they are late.
        let (mut lag_probe, base_timeout) =
            (None, shared.options.compute_failover_timeout(self.node_count));
        loop {
            if self.node_count == 1
                || self.pacer.get_latency(Instant::now()) < base_timeout / LATE_RECEIPT_DIVISOR
            {
                lag_probe = None;
            } else if lag_probe.is_none() {
                let stall_count = count_recent_stalls(self.stall_debt_time);
                lag_probe = Some(Box::pin(node_probe.wait_until_behind(base_timeout, stall_count)));
            }
            let (is_idle, can_send, is_request_small) = {
                let window = self.shared.window.lock();
                let is_unused =
                    window.is_empty() && (window.is_closed || !transport.may_stay_idle());
                if *window.name() != name || is_unused {
                    return Ok(AttemptEnd::Idle);
                }
                // A refusal can overtake the receipts of earlier messages.
                if let Some(refusal) = refusal.take_if(|_| window.in_flight_count() == 0) {
                    return Ok(AttemptEnd::Refused(refusal));
                }
                let can_send = refusal.is_none() && window.can_send() && transport.is_writable();
                (window.is_empty(), can_send, can_send && window.is_request_small())
            };
            let send_time =
                is_request_small.then(|| self.pacer.get_delayed_time(Instant::now())).flatten();
            let can_send = can_send && send_time.is_none();
            let wait_start_time = last_transfer.time.max(self.progress.time);
            let compute_deadline = |attempt: &Self| {
                attempt.compute_stall_deadline(
                    start_time,
                    wait_start_time.max(*node_probe.queue_time.lock()),
                    extension_time,
                    may_await_dependency,
                )
            };
            let deadline = compute_deadline(self);
            let event = tokio::select! {
                biased;
                item = transport.receive_response() => Event::Response(require_response(self.endpoint, item)),
                Ok(permit) = request_slot.clone().acquire_owned(), if can_send => Event::Writable(permit),
                () = self.shared.changed.notified(), if !can_send => Event::WindowChanged,
                () = sleep_until(send_time.map_or(deadline, |it| it.min(deadline))), if !is_idle => Event::Timeout,
                Some(()) = OptionFuture::from(lag_probe.as_mut()), if !is_idle => {
                    return Ok(AttemptEnd::Queued(self.pacer.get_latency(Instant::now())));
                }
                diagnosis = &mut probe, if !is_idle && self.node_count > 1 => {
                    return Ok(match diagnosis {
                        Diagnosis::Stalled => AttemptEnd::Stalled(wait_start_time.elapsed()),
                        Diagnosis::Queued => AttemptEnd::Queued(wait_start_time.elapsed()),
                    });
                }
            };
            // The probe may have moved it.
            let is_overdue =
                !is_idle && deadline <= Instant::now() && compute_deadline(self) <= Instant::now();
            if is_idle {
                *self.progress = Progress::new();
                last_transfer = input.take_sample();
            }
            match event {
                Event::Response(Err(_)) if is_idle => return Ok(AttemptEnd::Idle),
                Event::Response(response) => {
                    if connection.is_shared() {
                        input.record_progress();
                    }
                    if response.as_ref().is_ok_and(|response| response.result.is_none()) {
                        extension_time = Instant::now();
                    }
                    self.handle_response(response?, &name, &mut refusal, &mut unconfirmed).await?;
                    probe.set(create_probe(self.compute_failover_timeout()));
                    (last_transfer, may_await_dependency) = (input.take_sample(), true);
                }
                // Checked on every event, so that constant publishing cannot starve the timer.
                _ if is_overdue => {
                    // On a shared connection, other producers' responses may be all that arrives.
                    let is_shared = connection.is_shared();
                    let is_late =
                        is_shared && self.progress.time.elapsed() >= shared.options.timeout / 2;
                    if is_late || !input.has_transfer_since(last_transfer) {
                        return Ok(AttemptEnd::Stalled(
                            start_time.max(self.progress.time).elapsed(),
                        ));
                    }
                    let probe_sample = *node_probe.last_sample.lock();
                    let is_transfer_proven = !is_shared
                        && (probe_sample.time <= last_transfer.time
                            || input.has_transfer_since(probe_sample));
                    if is_transfer_proven {
                        extension_time = Instant::now();
                    }
                    (last_transfer, may_await_dependency) =
                        (input.take_sample(), is_transfer_proven);
                }
                Event::Writable(permit) => {
                    let request = self.build_request(&mut unconfirmed);
                    self.pacer.handle_request(request.first_producer_sequence, Instant::now());
                    transport.send_request(request, permit);
                }
                Event::WindowChanged | Event::Timeout => {}
            }
        }
    }

    fn build_request(&self, unconfirmed: &mut Option<SentCursor>) -> proto::PublishRequest {
        let Shared { client, options, window, .. } = self.shared;
        let dependency_timeout = options.compute_dependency_timeout(self.node_count);
        let mut window = window.lock();
        // Read under the window's lock, so that it covers what preceded each queued message.
        let mut observed = if options.attach_observed {
            client.observed.get_unconfirmed()
        } else {
            Default::default()
        };
        if unconfirmed.is_none() && observed != Cursor::default() {
            let first_sequence = window.first_sequence() + window.in_flight_count() as u64;
            *unconfirmed = Some(SentCursor { cursor: observed.clone(), first_sequence });
        }
        observed.merge(&client.get_observed_cursor());
        proto::PublishRequest {
            dependency_timeout_ms: dependency_timeout.as_millis().max(1) as u32,
            include_certificates: options.request_certificates,
            ..window.take_request(&observed, options.attach_observed)
        }
    }

    /// Doubling keeps a slow cluster from being sent every message once per node. A node whose
    /// receipts were late also answers probes late, and gets fewer of them.
    fn compute_failover_timeout(&self) -> Duration {
        let options = &self.shared.options;
        let timeout = options.compute_failover_timeout(self.node_count);
        // In a saturated committee even the first receipt is slow, so no later one counts as late.
        let extension = (LATENESS_FACTOR * self.pacer.get_lateness())
            .max((2 * self.pacer.last_latency).saturating_sub(timeout))
            .max(timeout.saturating_mul(count_recent_stalls(self.stall_debt_time)))
            .min(timeout.saturating_mul(3))
            .min((options.timeout / 2).saturating_sub(timeout));
        let factor = 2_u32.saturating_pow(self.progress.stall_count);
        timeout.saturating_add(extension).max(timeout.saturating_mul(factor))
    }

    fn compute_stall_deadline(
        &self,
        start_time: Instant,
        wait_start_time: Instant,
        extension_time: Instant,
        may_await_dependency: bool,
    ) -> Instant {
        let options = &self.shared.options;
        let deadline = compute_deadline(self.progress.time.max(extension_time), options.timeout)
            .max(start_time + MIN_CALL_TIMEOUT);
        if self.node_count == 1 {
            return deadline;
        }
        let mut timeout = self.compute_failover_timeout();
        if may_await_dependency && self.shared.has_unproven_dependency() {
            // Leaving before the node can refuse would make the outcome unknown.
            timeout = timeout.saturating_add(options.compute_dependency_timeout(self.node_count));
        }
        deadline.min(compute_deadline(wait_start_time, timeout))
    }

    async fn handle_response(
        &mut self,
        response: proto::PublishResponse,
        name: &ProducerName,
        stream_refusal: &mut Option<proto::Refusal>,
        unconfirmed: &mut Option<SentCursor>,
    ) -> Result<(), Error> {
        use proto::publish_response::Result::{Certified, Refused};
        let node = self.endpoint.node;
        let to_error = |cause| Error::new_invalid_response(node, cause);
        match response.result {
            Some(Certified(proto::ReceiptBatch { receipts })) if !receipts.is_empty() => {
                let senders = receipts.iter().filter_map(|receipt| Some(receipt.id?.sender));
                self.shared.client.resolve_sender(senders.max(), Some(node)).await?;
                let mut results = self.decode_receipts(&receipts).map_err(to_error)?;
                if self.shared.options.request_certificates {
                    let verify =
                        || self.verify_certificates(name, results.clone(), receipts.clone());
                    results = self.shared.client.verify_with_history(node, verify).await?;
                }
                let observed = &self.shared.client.observed;
                observed.extend(results.iter().map(|result| result.receipt.id));
                if let Some(sent) = unconfirmed.take_if(|sent| {
                    (results.iter().map(|result| &result.receipt))
                        .any(|it| !it.duplicate && it.producer_sequence >= sent.first_sequence)
                }) {
                    observed.extend(sent.cursor.entries());
                }
                let mut window = self.shared.window.lock();
                window.handle_receipts(results);
                self.pacer.handle_receipts(window.first_sequence(), Instant::now());
                *self.progress = Progress::new();
            }
            Some(Refused(refusal)) => {
                let mut window = self.shared.window.lock();
                window.handle_refusal(&refusal).map_err(to_error)?;
                if refusal.retry_delay_ms.is_some() {
                    window.counters.temporary_refusal_count += 1;
                    *window.temporary_refusal_counts.entry(refusal.reason()).or_default() += 1;
                }
                let has_no_quorum = refusal.reason() == proto::RefusalReason::NoQuorum;
                if has_no_quorum && self.node_count > 1 && window.in_flight_count() > 0 {
                    // This node cannot certify the earlier messages either.
                    let description = format!("{}: {}", self.endpoint, refusal.description);
                    return Err(Error::Unavailable(description));
                }
                *stream_refusal = Some(refusal);
            }
            // A progress report, or a newer node's kind of response that this client does not know.
            _ => {}
        }
        Ok(())
    }

    /// Checks that `receipts` are for the first messages in flight.
    fn decode_receipts(&self, receipts: &[proto::Receipt]) -> Result<Vec<Certified>, String> {
        let mut in_flight = {
            let window = self.shared.window.lock();
            (window.first_sequence()..).take(window.in_flight_count())
        };
        let decode_receipt = |receipt: &proto::Receipt| {
            let receipt = Receipt::try_from(receipt).map_err(|error| error.to_string())?;
            let Receipt { id, producer_sequence, .. } = receipt;
            if in_flight.next() != Some(producer_sequence) {
                return Err(format!(
                    "unexpected receipt for producer sequence {producer_sequence}"
                ));
            }
            if !self.shared.client.committee().contains(id.sender) {
                return Err(format!("the sender of message {id} is not in the committee"));
            }
            Ok(Certified { receipt, certificate: None })
        };
        receipts.iter().map(decode_receipt).collect()
    }

    /// Adds each receipt's certificate to its result, if a quorum certified what was sent.
    async fn verify_certificates(
        &self,
        name: &ProducerName,
        results: Vec<Certified>,
        receipts: Vec<proto::Receipt>,
    ) -> Result<Vec<Certified>, Error> {
        let (client, name) = (self.shared.client.clone(), name.clone());
        let drafts: Vec<_> =
            self.shared.window.lock().drafts().take(results.len()).cloned().collect();
        let verification = tokio::task::spawn_blocking(move || {
            let mut results = results;
            let mut verifier = CertificateVerifier::new(client.committee());
            for (index, Certified { receipt, certificate }) in results.iter_mut().enumerate() {
                let encoding = &receipts[index].certificate;
                // It is empty if the node has deleted the message.
                let verified = (!encoding.is_empty())
                    .then(|| verify_certificate(encoding, &receipt.id.into(), &mut verifier))
                    .transpose()?;
                let (firm, sequence) = (client.firm(), receipt.producer_sequence);
                let publication = drafts[index].encode(firm, &name, sequence);
                let expected = publication.to_message(&name, sequence).compute_fingerprint(firm);
                if verified.as_ref().is_some_and(|it| it.fingerprint != expected)
                    || receipt.fingerprint != expected
                {
                    return Err(format!("message {} is not the message that was sent", receipt.id));
                }
                *certificate = verified.map(Box::new);
            }
            Ok(results)
        });
        (verification.await.map_err(|_| Error::Shutdown)?)
            .map_err(|cause| Error::new_invalid_response(self.endpoint.node, cause))
    }
}
