//! One publisher: it follows its schedule, and retries each message until it is certified.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use rivenhall_client::{Client, Outcome, PendingOutcome, Producer, ProducerOptions, Publication};
use rivenhall_protocol::{NodeId, ProducerName};
use serde::{Deserialize, Serialize};

use super::{
    Workload,
    backlog_limit::BacklogLimit,
    generator::Generator,
    schedule::Schedule,
    subscriber::SubscriberState,
    workload::{PublisherKind, format_producer_name},
};
use crate::{
    checker::{self, Instruction, PublisherRecorder},
    clock::{Clock, to_microseconds},
};

/// Keeps a permanent failure from becoming a busy loop. The client has its own backoff for
/// temporary ones.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Eight such windows exceed what a node accepts from one client, and leave little backlog after
/// the flood.
const FLOOD_WINDOW_BYTES: usize = 8 << 20;

/// What it took to get the messages certified.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PublishCounters {
    pub cancellation_count: u64,
    pub short_lived_producer_count: u64,
    /// Temporary refusals, such as backpressure, that the client retried, by reason code.
    pub refusal_counts: BTreeMap<String, u64>,
    /// Messages that the client sent again.
    pub retry_count: u64,
    pub failover_count: u64,
    /// How often the client gave up and the publisher started over, by reason code.
    pub failure_counts: BTreeMap<String, u64>,
}

impl PublishCounters {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.cancellation_count += other.cancellation_count;
        self.short_lived_producer_count += other.short_lived_producer_count;
        self.retry_count += other.retry_count;
        self.failover_count += other.failover_count;
        merge_counts(&mut self.refusal_counts, &other.refusal_counts);
        merge_counts(&mut self.failure_counts, &other.failure_counts);
    }
}

fn merge_counts(totals: &mut BTreeMap<String, u64>, counts: &BTreeMap<impl ToString, u64>) {
    for (code, count) in counts {
        *totals.entry(code.to_string()).or_default() += count;
    }
}

/// What a publisher has done so far.
pub(super) struct PublisherState {
    pub recorder: PublisherRecorder,
    pub last_offer_time: Duration,
    pub is_finished: bool,
    producer: Arc<Producer>,
    /// Without what `producer` counts itself.
    counters: PublishCounters,
}

impl PublisherState {
    pub(super) fn get_counters(&self) -> PublishCounters {
        let (mut totals, current) = (self.counters.clone(), self.producer.get_counters());
        totals.retry_count += current.retry_count;
        totals.failover_count += current.failover_count;
        merge_counts(&mut totals.refusal_counts, &self.producer.get_temporary_refusal_counts());
        totals
    }
}

struct PendingMessage {
    offer_number: u64,
    publication: Publication,
    outcome: PendingOutcome,
}

pub(super) struct Publisher {
    pub state: Arc<Mutex<PublisherState>>,
    pub schedule: Schedule,
    client: Client,
    options: ProducerOptions,
    is_open_loop: bool,
    kind: PublisherKind,
    generator: Generator,
    /// In publish order. The producer's window bounds it.
    pending: VecDeque<PendingMessage>,
}

impl Publisher {
    pub(super) fn new(
        workload: &Arc<Workload>,
        producer: u32,
        client: Client,
        subscriber: Arc<Mutex<SubscriberState>>,
    ) -> Result<Self> {
        let (spec, load) = (workload.get_publisher(producer), &workload.scenario.load);
        let (plan, name) = (&workload.checker_plan, format_producer_name(producer));
        let options = ProducerOptions {
            preferred_node: Some(NodeId(spec.home_node as u16)),
            window_bytes: match spec.kind {
                PublisherKind::Flood { .. } => FLOOD_WINDOW_BYTES,
                _ => load.publisher_window.0 as usize,
            },
            ..ProducerOptions::new_named(name.clone(), 1)
        };
        let state = PublisherState {
            recorder: PublisherRecorder::new(plan, producer, &spec.firm, name.as_str()),
            last_offer_time: Duration::ZERO,
            is_finished: false,
            producer: Arc::new(client.create_producer(options.clone())?),
            counters: PublishCounters::default(),
        };
        let mut rng = SmallRng::seed_from_u64(spec.seed);
        Ok(Self {
            state: Arc::new(Mutex::new(state)),
            schedule: Schedule::new(load, &spec.message_counts, SmallRng::from_rng(&mut rng)),
            client,
            options,
            is_open_loop: load.message_count.is_none(),
            kind: spec.kind,
            generator: Generator::new(workload.clone(), subscriber, rng),
            pending: VecDeque::new(),
        })
    }

    /// Returns once every scheduled message is certified.
    pub(super) async fn publish_schedule(
        mut self,
        clock: Clock,
        backlog_limit: Arc<BacklogLimit>,
    ) -> Result<()> {
        let mut next_time = self.schedule.next();
        loop {
            // Only its receipt orders a message before that of the next short-lived producer.
            let may_offer = next_time.is_some()
                && (self.kind != PublisherKind::ShortLived || self.pending.is_empty());
            let wait_for_offer = async {
                clock.wait_until(next_time.unwrap_or_default()).await;
                backlog_limit.wait_for_capacity().await;
            };
            tokio::select! {
                biased;
                Some(outcome) = wait_for_oldest(&mut self.pending) => {
                    self.handle_outcome(outcome, clock).await;
                }
                () = wait_for_offer, if may_offer => {
                    backlog_limit.record_offer();
                    // An open-loop message that is late keeps its intended time, so that latency
                    // includes the wait for window space (no coordinated omission).
                    let now = clock.now();
                    let send_time = next_time.filter(|_| self.is_open_loop).unwrap_or(now);
                    if matches!(self.kind, PublisherKind::Flood { end_time } if end_time <= now) {
                        self.schedule.skip_until(now);
                    }
                    next_time = self.schedule.next();
                    let (number, message) = self.create_offer(now, send_time, next_time.is_none())?;
                    self.publish_message(number, message).await;
                }
                else => break,
            }
        }
        self.state.lock().is_finished = true;
        Ok(())
    }

    fn create_offer(
        &mut self,
        now: Duration,
        send_time: Duration,
        is_last: bool,
    ) -> Result<(u64, Publication)> {
        let state = &mut *self.state.lock();
        let is_short_lived = self.kind == PublisherKind::ShortLived;
        if is_short_lived {
            let name =
                ProducerName::new_unnamed(UNIX_EPOCH.elapsed()?.as_millis() as u64, rand::random());
            let home_node = self.options.preferred_node.unwrap_or(self.client.node_ids()[0]);
            let name = name.with_home_node(home_node);
            state.recorder.set_producer_name(name.as_str());
            state.counters = state.get_counters();
            state.counters.short_lived_producer_count += 1;
            let options = ProducerOptions { name: Some(name), ..self.options.clone() };
            state.producer = Arc::new(self.client.create_producer(options)?);
        }
        let instruction = Instruction {
            send_time_us: to_microseconds(send_time),
            is_last,
            is_short_lived,
            ..Instruction::default()
        };
        let (number, message) = self.generator.create_message(instruction, &mut state.recorder);
        state.counters.cancellation_count += u64::from(!message.requires.is_empty());
        state.last_offer_time = now;
        Ok((number, message))
    }

    fn get_producer(&self) -> Arc<Producer> {
        self.state.lock().producer.clone()
    }

    async fn publish_message(&mut self, offer_number: u64, publication: Publication) {
        let outcome = self.get_producer().publish(publication.clone()).await;
        self.pending.push_back(PendingMessage { offer_number, publication, outcome });
    }

    /// Handles the outcome of the oldest pending message.
    async fn handle_outcome(&mut self, outcome: Outcome, clock: Clock) {
        match outcome {
            Outcome::Certified(certified) => {
                let message = self.pending.pop_front().expect("the outcome is a pending message's");
                let outcome = checker::Outcome::Certified {
                    sender: certified.receipt.id.sender.0,
                    sequence: certified.receipt.id.sequence.0,
                    producer_sequence: certified.receipt.producer_sequence,
                    receipt_time_us: to_microseconds(clock.now()),
                };
                self.state.lock().recorder.record_outcome(message.offer_number, outcome);
            }
            Outcome::Refused(failure) | Outcome::Unknown(failure) => {
                let code = failure.reason.code().to_owned();
                *self.state.lock().counters.failure_counts.entry(code).or_default() += 1;
                // A failure stops the producer and fails all later messages. They are published
                // again under the same producer sequence numbers.
                tokio::time::sleep(RETRY_DELAY).await;
                self.get_producer().resume().await;
                for message in mem::take(&mut self.pending) {
                    self.publish_message(message.offer_number, message.publication).await;
                }
            }
        }
    }
}

async fn wait_for_oldest(pending: &mut VecDeque<PendingMessage>) -> Option<Outcome> {
    Some((&mut pending.front_mut()?.outcome).await)
}
