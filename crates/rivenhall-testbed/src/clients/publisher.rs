//! One publisher: a named producer that follows its schedule and retries until certified.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use rivenhall_client::{Client, Outcome, PendingOutcome, Producer, ProducerOptions, Publication};
use rivenhall_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::{Workload, generator::Generator, schedule::Schedule, subscriber::SubscriberState};
use crate::{
    checker::{self, PublisherRecorder, PublisherSummary},
    clock::{Clock, to_microseconds},
};

/// Keeps a permanent failure from becoming a busy loop. The client has its own backoff for
/// temporary ones.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// What it took to get the messages certified.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PublishCounters {
    pub cancellation_count: u64,
    /// Temporary refusals, such as backpressure, that the client retried.
    pub refusal_count: u64,
    /// Messages that the client sent again.
    pub retry_count: u64,
    pub failover_count: u64,
    /// How often the client gave up and the publisher started over, by reason code.
    pub failure_counts: BTreeMap<String, u64>,
}

struct PendingMessage {
    offer_number: u64,
    publication: Publication,
    outcome: PendingOutcome,
}

pub(super) struct Publisher {
    producer: Producer,
    schedule: Schedule,
    is_open_loop: bool,
    generator: Generator,
    recorder: PublisherRecorder,
    /// In publish order. The producer's window bounds it.
    pending: VecDeque<PendingMessage>,
    cancellation_count: u64,
    failure_counts: BTreeMap<String, u64>,
}

impl Publisher {
    pub(super) fn new(
        workload: &Arc<Workload>,
        index: usize,
        client: &Client,
        subscriber: Arc<Mutex<SubscriberState>>,
    ) -> Result<Self> {
        let (spec, load) = (&workload.publishers[index], &workload.scenario.load);
        let producer = client.create_producer(ProducerOptions {
            preferred_node: Some(NodeId(spec.home_node as u16)),
            window_bytes: load.publisher_window.0 as usize,
            ..ProducerOptions::new_named(spec.producer.clone(), 1)
        })?;
        let mut rng = SmallRng::seed_from_u64(spec.seed);
        let plan = &workload.checker_plan;
        Ok(Self {
            producer,
            schedule: Schedule::new(load, &spec.share, SmallRng::from_rng(&mut rng)),
            is_open_loop: load.message_count.is_none(),
            generator: Generator::new(workload.clone(), subscriber, rng),
            recorder: PublisherRecorder::new(
                plan,
                index as u32,
                &spec.firm,
                spec.producer.as_str(),
            ),
            pending: VecDeque::new(),
            cancellation_count: 0,
            failure_counts: BTreeMap::new(),
        })
    }

    /// Returns once every scheduled message is certified.
    pub(super) async fn publish_schedule(&mut self, clock: Clock, last_offer_time_us: &AtomicU64) {
        let mut next_time = self.schedule.next();
        loop {
            tokio::select! {
                biased;
                Some(outcome) = wait_for_oldest(&mut self.pending) => {
                    self.handle_outcome(outcome, clock).await;
                }
                () = clock.wait_until(next_time.unwrap_or_default()), if next_time.is_some() => {
                    // An open-loop message that is late keeps its intended time, so that latency
                    // includes the wait for window space (no coordinated omission).
                    let now = clock.now();
                    self.offer_message(next_time.filter(|_| self.is_open_loop).unwrap_or(now)).await;
                    last_offer_time_us.fetch_max(to_microseconds(now), Ordering::Relaxed);
                    next_time = self.schedule.next();
                }
                else => return,
            }
        }
    }

    pub(super) fn finish(self, totals: &mut PublishCounters) -> PublisherSummary {
        let counters = self.producer.get_counters();
        totals.cancellation_count += self.cancellation_count;
        totals.refusal_count += counters.temporary_refusal_count;
        totals.retry_count += counters.retry_count;
        totals.failover_count += counters.failover_count;
        for (code, count) in self.failure_counts {
            *totals.failure_counts.entry(code).or_default() += count;
        }
        self.recorder.create_summary()
    }

    async fn offer_message(&mut self, send_time: Duration) {
        let (number, publication) = self.generator.create_message(send_time, &mut self.recorder);
        self.cancellation_count += u64::from(!publication.requires.is_empty());
        self.publish_message(number, publication).await;
    }

    async fn publish_message(&mut self, offer_number: u64, publication: Publication) {
        let outcome = self.producer.publish(publication.clone()).await;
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
                self.recorder.record_outcome(message.offer_number, outcome);
            }
            Outcome::Refused(failure) | Outcome::Unknown(failure) => {
                *self.failure_counts.entry(failure.reason.code().to_owned()).or_default() += 1;
                // A failure stops the producer and fails all later messages. They are published
                // again under the same producer sequence numbers.
                tokio::time::sleep(RETRY_DELAY).await;
                self.producer.resume().await;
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
