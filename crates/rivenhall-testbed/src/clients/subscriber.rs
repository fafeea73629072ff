//! One subscriber: reads the whole stream into its recorder, and keeps what publishers react to.

use std::{collections::VecDeque, convert::Infallible, ops::Range, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rivenhall_client::{Client, DeliveredMessage, Error, SubscribeOptions};
use rivenhall_protocol::{Cursor, NodeId};
use tokio::time::timeout;

use crate::{
    checker::{Observation, Plan, Received, SubscriberRecorder},
    clock::{Clock, to_microseconds},
};

/// Enough for a burst of cancellations between two reads. Only recent orders are of interest:
/// other nodes may still lack them, so cancelling one tests `requires`.
const MAX_RECENT_ORDERS: usize = 1024;

/// What a subscriber has read so far.
pub(super) struct SubscriberState {
    pub recorder: SubscriberRecorder,
    pub received_count: u64,
    pub cursor: Cursor,
    /// Oldest first. A publisher removes the order that it cancels.
    pub recent_orders: VecDeque<Observation>,
}

impl SubscriberState {
    pub(super) fn new(plan: &Plan, index: usize) -> Self {
        Self {
            recorder: SubscriberRecorder::new(plan, index as u32),
            received_count: 0,
            cursor: Cursor::default(),
            recent_orders: VecDeque::new(),
        }
    }

    fn record_message(&mut self, message: &DeliveredMessage, receive_time_us: u64) {
        let received = Received {
            sender: message.id().sender.0,
            sequence: message.id().sequence.0,
            firm: message.firm(),
            producer_name: message.producer(),
            producer_sequence: message.producer_sequence(),
            subject: message.subject(),
            payload: message.payload(),
        };
        self.received_count += 1;
        if let Some(observation) = self.recorder.record_message(&received, receive_time_us)
            && observation.instruction.cancels.is_none()
        {
            if self.recent_orders.len() == MAX_RECENT_ORDERS {
                self.recent_orders.pop_front();
            }
            self.recent_orders.push_back(observation);
        }
    }
}

pub(super) struct Subscriber {
    pub index: usize,
    pub client: Client,
    pub state: Arc<Mutex<SubscriberState>>,
    /// The nodes that it prefers in turn, each for `roaming_interval`.
    pub nodes: Range<usize>,
    pub roaming_interval: Duration,
}

impl Subscriber {
    /// Reads until it is cancelled or the client reports an error that no retry can cure.
    pub(super) async fn read_stream(&self, clock: Clock) -> Error {
        let mut nodes = self.nodes.clone().cycle().map(|node| NodeId(node as u16));
        loop {
            let subscription = self.read_subscription(nodes.next(), clock);
            if let Ok(Err(error)) = timeout(self.roaming_interval, subscription).await {
                return error;
            }
        }
    }

    async fn read_subscription(
        &self,
        preferred_node: Option<NodeId>,
        clock: Clock,
    ) -> Result<Infallible, Error> {
        let cursor = self.state.lock().cursor.clone();
        let mut subscription = self.client.subscribe(SubscribeOptions {
            cursor,
            preferred_node,
            timeout: Duration::MAX,
            ..SubscribeOptions::default()
        })?;
        loop {
            let messages = subscription.read_batch().await?;
            let receive_time_us = to_microseconds(clock.now());
            let mut state = self.state.lock();
            for message in &messages {
                state.record_message(message, receive_time_us);
            }
            state.cursor.clone_from(subscription.cursor());
        }
    }
}
