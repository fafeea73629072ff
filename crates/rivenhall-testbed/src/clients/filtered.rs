//! One of the filtered subscriptions of `load.extra_clients`, with its own connection.

use std::{convert::Infallible, ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rivenhall_client::{Client, SubscribeOptions};

use super::subscriber::{SubscriberState, convert_message};
use crate::{
    checker::LatencyHistogram,
    clock::{Clock, to_microseconds},
};

pub(super) struct FilteredSubscription {
    pub client: Client,
    pub account: u32,
    pub period: Range<Duration>,
    /// The node's subscriber to the whole stream, at whose cursor this one starts.
    pub subscriber: Arc<Mutex<SubscriberState>>,
    /// Shared by all filtered subscriptions of the machine.
    pub latencies: Arc<Mutex<LatencyHistogram>>,
}

impl FilteredSubscription {
    pub(super) async fn read_during_period(self, clock: Clock) -> Result<()> {
        clock.wait_until(self.period.start).await;
        tokio::select! {
            () = clock.wait_until(self.period.end) => Ok(()),
            Err(error) = self.read_messages(clock) => {
                Err(error.context(format!("the subscription to account {}", self.account)))
            }
        }
    }

    async fn read_messages(&self, clock: Clock) -> Result<Infallible> {
        let cursor = self.subscriber.lock().cursor.iter().copied().collect();
        let mut subscription = self.client.subscribe(SubscribeOptions {
            cursor,
            subjects: vec![format!("settlement.*.{}", self.account).parse()?],
            timeout: Duration::MAX,
            ..SubscribeOptions::default()
        })?;
        loop {
            let message = subscription.read_message().await?;
            let instruction = (convert_message(&message).decode_instruction())
                .filter(|instruction| instruction.account == self.account)
                .with_context(|| format!("message {} is not of that account", message.id()))?;
            let latency_us = to_microseconds(clock.now()).saturating_sub(instruction.send_time_us);
            self.latencies.lock().record_latency(latency_us, 1);
        }
    }
}
