//! One subscriber: reads the whole stream into its recorder, and keeps what publishers react to.

use std::{
    collections::{BTreeSet, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rivenhall_client::{Client, Consumer, ConsumerName, DeliveredMessage, Error, SubscribeOptions};
use rivenhall_protocol::{MessageId, NodeId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::workload::SubscriberSpec;
use crate::{
    checker::{Observation, Plan, Received, SubscriberRecorder},
    clock::{Clock, to_microseconds},
    cluster::PROGRESS_INTERVAL,
};

/// Enough for a burst of cancellations between two reads. Only recent orders are of interest:
/// other nodes may still lack them, so cancelling one tests `requires`.
const MAX_RECENT_ORDERS: usize = 1024;

/// What a subscriber has read so far. It is saved as a whole, as an application commits its cursor
/// with its effects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SubscriberState {
    pub recorder: SubscriberRecorder,
    publisher_count: u32,
    /// Those whose last message it has read.
    pub finished_publishers: BTreeSet<u32>,
    pub cursor: Vec<MessageId>,
    /// Pairs of a time in seconds and the number of messages that `cursor` covered.
    pub read_counts: Vec<(f64, f64)>,
    /// Oldest first. A publisher removes the order that it cancels.
    #[serde(skip)]
    pub recent_orders: VecDeque<Observation>,
}

impl SubscriberState {
    pub(super) fn new(plan: &Plan, index: usize) -> Self {
        Self {
            recorder: SubscriberRecorder::new(plan, index as u32),
            publisher_count: plan.producer_count,
            finished_publishers: BTreeSet::new(),
            cursor: Vec::new(),
            read_counts: Vec::new(),
            recent_orders: VecDeque::new(),
        }
    }

    pub(super) fn count_read(&self) -> u64 {
        self.cursor.iter().map(|id| id.sequence.0).sum()
    }

    fn record_message(
        &mut self,
        message: &DeliveredMessage,
        (receive_time_us, wall_time): (u64, SystemTime),
    ) {
        let batch_age = message.timestamp().and_then(|time| wall_time.duration_since(time).ok());
        let batch_age_us = batch_age.map_or(0, to_microseconds);
        let received = Received { batch_age_us, ..convert_message(message) };
        let Some(observation) = self.recorder.record_message(&received, receive_time_us) else {
            return;
        };
        let Observation { position, instruction } = observation;
        if instruction.is_last {
            self.finished_publishers.insert(position.producer % self.publisher_count);
        }
        // `requires` can name only a named producer.
        if instruction.cancels.is_none() && !instruction.is_short_lived {
            if self.recent_orders.len() == MAX_RECENT_ORDERS {
                self.recent_orders.pop_front();
            }
            self.recent_orders.push_back(observation);
        }
    }
}

pub(super) async fn sample_progress(
    state: Arc<Mutex<SubscriberState>>,
    clock: Clock,
) -> Result<()> {
    loop {
        clock.wait_until(clock.find_next_tick(PROGRESS_INTERVAL)).await;
        let mut state = state.lock();
        let read_count = state.count_read();
        state.read_counts.push((clock.now().as_secs_f64(), read_count as f64));
    }
}

pub(super) fn convert_message(message: &DeliveredMessage) -> Received<'_> {
    Received {
        sender: message.id().sender.0,
        sequence: message.id().sequence.0,
        firm: message.firm(),
        producer_name: message.producer(),
        producer_sequence: message.producer_sequence(),
        subject: message.subject(),
        payload: message.payload(),
        batch_age_us: 0,
    }
}

pub(super) struct Subscriber {
    pub spec: SubscriberSpec,
    pub client: Client,
    /// The named consumers for which it commits what it has read.
    pub consumers: BTreeSet<ConsumerName>,
    pub state: Arc<Mutex<SubscriberState>>,
}

impl Subscriber {
    /// Reads until it is cancelled or the client reports an error that no retry can cure.
    pub(super) async fn read_stream(self, clock: Clock) -> Result<()> {
        let mut consumers = Vec::new();
        for name in &self.consumers {
            consumers.push(self.client.open_consumer(name.clone(), Duration::MAX).await?);
        }
        let mut nodes = self.spec.nodes.iter().cycle().map(|&node| NodeId(node as u16));
        loop {
            let subscription = self.read_subscription(nodes.next(), &consumers, clock);
            if let Ok(Err(error)) = timeout(self.spec.roaming_interval, subscription).await {
                return Err(error).context(format!("subscriber {}", self.spec.index));
            }
        }
    }

    async fn read_subscription(
        &self,
        preferred_node: Option<NodeId>,
        consumers: &[Consumer],
        clock: Clock,
    ) -> Result<Infallible, Error> {
        let cursor = self.state.lock().cursor.iter().copied().collect();
        let mut subscription = self.client.subscribe(SubscribeOptions {
            cursor,
            preferred_node,
            timeout: Duration::MAX,
            ..SubscribeOptions::default()
        })?;
        loop {
            let messages = subscription.read_batch().await?;
            let receive_times = (to_microseconds(clock.now()), SystemTime::now());
            let mut state = self.state.lock();
            for message in &messages {
                state.record_message(message, receive_times);
            }
            state.cursor.clear();
            state.cursor.extend(subscription.cursor().entries());
            consumers.iter().try_for_each(|consumer| consumer.commit(subscription.cursor()))?;
        }
    }
}
