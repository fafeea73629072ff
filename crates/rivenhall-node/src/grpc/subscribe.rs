//! One Subscribe stream: a position in the store and a subject filter.
//!
//! It reads only as much as the client has space for, so a stalled subscriber holds one message.

use std::sync::Arc;

use futures::future::OptionFuture;
use rivenhall_api::MAX_SUBJECT_PATTERNS;
use rivenhall_api::proto::{self, SubscribeRequest, SubscribeResponse};
use rivenhall_protocol::{ClientId, Committee, Cursor, InvalidInput, MessageId};
use rivenhall_storage::{StoreReader, Subscription};
use tokio::sync::watch;
use tokio::time::{Duration, Instant, sleep};
use tonic::Status;

use super::TARGET_RESPONSE_BYTES;
use super::authorization::Caller;
use super::batch_encoding::Format;
use super::deliveries::{ResponseBuilder, View};
use super::dispatcher::Registration;
use super::filter_budget::FilterTurn;
use super::lag_probe::LagProbe;
use super::reads::{limit_read_time, read_filtered, start_read_timer};
use super::responses::ResponseSender;
use super::service::{NodeService, reject_input};
use crate::engine::{EngineStopped, Readiness};

/// A response from memory ends with the batch that reaches this size, so that its buffers stay in
/// the CPU's cache. Each costs a search of every chain, and a cursor at both ends.
const LIVE_RESPONSE_BYTES: usize = 768 << 10;

/// An attempt examines each pattern, so one per delivery would cost more than the delivery.
const REGISTRATION_RETRY_DELAY: Duration = Duration::from_secs(5);

/// While the cursor is ahead of the node. No delivery announces that the disk has become full.
const FULL_DISK_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What a client needs in order to decide on a failover.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Availability {
    waiting_for: Option<MessageId>,
    ready: bool,
}

pub(super) struct SubscribeStream {
    service: NodeService,
    view: Arc<View>,
    /// Covers the request's cursor and everything that has been read from the store.
    cursor: Cursor,
    until: Option<Cursor>,
    /// Opened by the first read.
    subscription: Option<Subscription>,
    /// A subscription with a filter waits for this instead of `deliveries`.
    registration: Option<Registration>,
    /// After it has lost a registration, it reads the log by itself until it is current.
    has_lost_registration: bool,
    registration_failed_at: Option<Instant>,
    /// Whether the last response was slow to read, by [`start_read_timer`].
    was_read_slow: bool,
    deliveries: watch::Receiver<()>,
    readiness: watch::Receiver<Readiness>,
    /// For the first response: advances the cursor past what is deleted, if the client asked.
    skipped: Vec<proto::DeliveredBatch>,
    reported_availability: Option<Availability>,
}

impl SubscribeStream {
    pub(super) fn new(
        mut service: NodeService,
        request: &SubscribeRequest,
        caller: &Caller,
    ) -> Result<Self, Status> {
        service.store = service.store.to_live();
        let mut cursor = service.decode_cursor(&request.cursor)?;
        let patterns = &request.subject_patterns;
        if patterns.len() > MAX_SUBJECT_PATTERNS {
            let rule = format!("the limit is {MAX_SUBJECT_PATTERNS}; use wildcards");
            return Err(reject_input(InvalidInput::new(
                "subject pattern count",
                patterns.len(),
                rule,
            )));
        }
        let patterns: Result<_, _> = patterns.iter().map(|pattern| pattern.parse()).collect();
        let until = request.until.as_ref().map(|until| service.decode_cursor(&until.entries));
        let until = until.transpose()?;
        let mut skipped = Vec::new();
        if request.from_earliest {
            cursor.merge(&service.store.get_earliest_cursor());
            skipped.extend(cursor.entries().map(|id| create_batch(id, &service.committee)));
        }
        let view = View {
            committee: service.committee.clone(),
            patterns: caller.resolve_filter(patterns.map_err(reject_input)?)?,
            format: Format {
                is_stored: request.stored_encoding,
                has_fingerprints: !request.omit_fingerprints,
            },
        };
        Ok(Self {
            view: view.into(),
            cursor,
            until,
            subscription: None,
            registration: None,
            has_lost_registration: false,
            registration_failed_at: None,
            was_read_slow: false,
            deliveries: service.engine.watch_deliveries(),
            readiness: service.engine.watch_ready(),
            skipped,
            reported_availability: None,
            service,
        })
    }

    pub(super) async fn run(mut self, mut responses: ResponseSender) -> Result<(), Status> {
        let mut lag_probe = LagProbe::default();
        loop {
            // Before the store is examined, so that a later commit ends the wait below.
            self.deliveries.mark_unchanged();
            let delivered = self.service.store.get_delivered_cursor();
            // D3: a cursor is served only once everything that it covers is delivered.
            let awaited_id =
                self.subscription.as_ref().and_then(|it| it.get_awaited_id(&delivered));
            let waiting_for =
                self.cursor.entries().find(|&id| !delivered.covers(id)).or(awaited_id);
            let is_slow = self.cursor < delivered
                && (self.was_read_slow
                    || self.registration.as_ref().is_some_and(Registration::is_scan_slow));
            let ready = self.readiness.borrow_and_update().is_ready() && !is_slow;
            let availability = Availability { waiting_for, ready };
            let is_reported =
                self.reported_availability.replace(availability) == Some(availability);
            let waiting_for = waiting_for.map(Into::into);
            let batches = std::mem::take(&mut self.skipped);
            let response = SubscribeResponse { batches, waiting_for, ready };
            let is_finished = self.until.as_ref().is_some_and(|until| self.cursor.includes(until));
            let has_unread =
                awaited_id.is_none() && self.check_unread(&delivered, responses.client.id);
            if response.batches.is_empty() && !is_finished && has_unread {
                lag_probe.start(Instant::now(), delivered);
                self.send_deliveries(response, &mut responses).await?;
                self.service
                    .engine
                    .report_subscriber_lag(lag_probe.measure_lag(Instant::now(), &self.cursor));
            } else if !is_reported {
                responses.reserve_and_send(&response).await;
            } else if is_finished {
                return Ok(());
            } else {
                lag_probe.handle_idle();
                let may_read_ahead = waiting_for.is_some() && self.until.is_none();
                if may_read_ahead
                    && self.service.store.is_awaiting_release()
                    && self.send_deliveries_ahead(response, &mut responses).await?
                {
                    continue;
                }
                let registration = self.registration.as_ref().filter(|_| awaited_id.is_none());
                let matches = registration.map(Registration::wait_for_change);
                let change = tokio::select! {
                    change = self.deliveries.changed(), if matches.is_none() => change,
                    Some(()) = OptionFuture::from(matches) => Ok(()),
                    change = self.readiness.changed() => change,
                    () = sleep(FULL_DISK_POLL_INTERVAL), if may_read_ahead => Ok(()),
                };
                change.map_err(|_| EngineStopped)?;
            }
        }
    }

    /// Whether there is something to send. A subscription with a filter registers it if it can.
    fn check_unread(&mut self, delivered: &Cursor, client: ClientId) -> bool {
        let is_behind = self.cursor < *delivered;
        let Self { registration, cursor, view, .. } = self;
        self.has_lost_registration |=
            registration.take_if(|it| it.has_passed(cursor).is_none()).is_some();
        let may_register = !(is_behind && self.has_lost_registration)
            && self
                .registration_failed_at
                .is_none_or(|it| it.elapsed() >= REGISTRATION_RETRY_DELAY);
        if registration.is_none() && !view.patterns.is_empty() && may_register {
            *registration =
                self.service.dispatcher.register_filter(client, view, &cursor.intersect(delivered));
            self.registration_failed_at = registration.is_none().then(Instant::now);
        }
        is_behind && registration.as_ref().is_none_or(|it| it.has_passed(cursor) == Some(true))
    }

    /// Sends `response` with the next deliveries. A subscriber that keeps up is served from memory,
    /// without a change of thread.
    async fn send_deliveries(
        &mut self,
        response: SubscribeResponse,
        responses: &mut ResponseSender,
    ) -> Result<(), Status> {
        let max_bytes = responses.wait_for_window(TARGET_RESPONSE_BYTES).await;
        let has_filter = !self.view.patterns.is_empty();
        self.was_read_slow = false;
        if self.subscription.is_none() {
            self.subscription =
                self.service.store.subscribe_cached(self.cursor.clone(), self.until.as_ref());
        }
        if self.send_cached_batches(&response, responses, max_bytes).await {
            return Ok(());
        }
        let registration = self.registration.as_ref().filter(|_| self.subscription.is_some());
        if let Some(read) = registration.and_then(Registration::create_match_read) {
            let is_slow = start_read_timer();
            read_filtered(&self.service, responses, true, read).await?;
            self.was_read_slow = is_slow();
            if self.send_cached_batches(&response, responses, max_bytes).await {
                return Ok(());
            }
        }
        let (cursor, mut opened) = (self.cursor.clone(), self.subscription.take());
        let (view, until) = (self.view.clone(), self.until.clone());
        // The next match may be far ahead of the one that is not in memory.
        let max_body_bytes = if self.registration.is_some() { 0 } else { TARGET_RESPONSE_BYTES };
        let read = move |store: &StoreReader| {
            // Unlike `limit_read_time`, this includes opening the subscription.
            let is_slow = start_read_timer();
            if opened.is_none() {
                opened = store.subscribe_until(cursor.clone(), until.as_ref())?;
            }
            let subscription = opened.as_mut().expect("the store has delivered the cursor");
            subscription.set_reader(store.clone());
            let mut builder = ResponseBuilder::new(&view, max_bytes, max_body_bytes);
            let result = subscription
                .visit_batches(&mut limit_read_time(|batch| builder.append_batch(batch)));
            match result {
                Err(error) if builder.is_empty() => Err(error),
                // The next response starts at a batch that failed, and reports the error.
                _ => Ok((
                    opened.take().expect("it is open"),
                    builder.encode_frame(&response),
                    is_slow(),
                )),
            }
        };
        let ((subscription, frame, was_slow), _permit) =
            read_filtered(&self.service, responses, has_filter, read).await?;
        self.cursor.merge(subscription.cursor());
        self.subscription = Some(subscription);
        self.was_read_slow = was_slow;
        responses.reserve_and_send_frame(frame).await;
        Ok(())
    }

    /// Returns false if the next batch is not in memory.
    async fn send_cached_batches(
        &mut self,
        response: &SubscribeResponse,
        responses: &ResponseSender,
        max_bytes: usize,
    ) -> bool {
        let Some(subscription) = &mut self.subscription else { return false };
        // Either the reservation or the turn bounds the memory of the responses being built.
        let (reservation, turn, max_body_bytes) = if self.view.patterns.is_empty() {
            let reservation = responses.reserve_bytes(self.service.get_max_response_bytes()).await;
            (Some(reservation), None, LIVE_RESPONSE_BYTES)
        } else {
            responses.wait_for_slot().await;
            let turn = responses.task.prioritize(responses.client.filter_budget.acquire_turn());
            (None, Some(turn.await), TARGET_RESPONSE_BYTES)
        };
        let mut builder = ResponseBuilder::new(&self.view, max_bytes, max_body_bytes);
        match &self.registration {
            Some(registration) => registration.append_matches(subscription, &mut builder),
            None => subscription.visit_cached_batches(&mut |batch| builder.append_batch(batch)),
        }
        turn.iter().for_each(FilterTurn::charge_time);
        if builder.is_empty() {
            return false;
        }
        self.cursor.merge(subscription.cursor());
        let frame = builder.encode_frame(response);
        match reservation {
            Some(reservation) => responses.send_frame(reservation, frame),
            None => responses.reserve_and_send_frame(frame).await,
        }
        true
    }

    /// G4: a full node reaches the cursor only after its consumer has committed what the node has
    /// delivered beside it. Sends `response` with some of that, and returns whether there was any.
    async fn send_deliveries_ahead(
        &mut self,
        response: SubscribeResponse,
        responses: &mut ResponseSender,
    ) -> Result<bool, Status> {
        let max_bytes = responses.wait_for_window(TARGET_RESPONSE_BYTES).await;
        let (cursor, view) = (self.cursor.clone(), self.view.clone());
        let read = move |store: &StoreReader| {
            let Some(mut subscription) = store.subscribe_ahead(cursor.clone())? else {
                return Ok(None);
            };
            let mut builder = ResponseBuilder::new(&view, max_bytes, TARGET_RESPONSE_BYTES);
            let result = subscription
                .visit_batches(&mut limit_read_time(|batch| builder.append_batch(batch)));
            if builder.is_empty() {
                return result.map(|()| None);
            }
            Ok(Some((subscription.cursor().clone(), builder.encode_frame(&response))))
        };
        let has_filter = !self.view.patterns.is_empty();
        let (result, _permit) = read_filtered(&self.service, responses, has_filter, read).await?;
        let Some((cursor, frame)) = result else { return Ok(false) };
        self.cursor.merge(&cursor);
        responses.reserve_and_send_frame(frame).await;
        Ok(true)
    }
}

/// A batch without messages, which advances the subscriber's cursor to `last_id`.
fn create_batch(last_id: MessageId, committee: &Committee) -> proto::DeliveredBatch {
    proto::DeliveredBatch {
        sender: last_id.sender.0.into(),
        firm: committee.firm_name(last_id.sender).to_owned().into(),
        last_sequence: last_id.sequence.0,
        ..Default::default()
    }
}
