//! Traffic through a lying node. No promise covers it, so its outcomes are ignored.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use rivenhall_client::{Client, ProducerOptions, Publication};

use super::Workload;
use crate::clock::Clock;

pub(super) async fn publish_unrecorded(
    client: Client,
    workload: Arc<Workload>,
    clock: Clock,
) -> Result<()> {
    let (load, rate) = (&workload.scenario.load, workload.scenario.liars.rate);
    let Some(interval) = Duration::from_secs(1).checked_div(rate) else { return Ok(()) };
    let window_bytes = load.publisher_window.0 as usize;
    let producer =
        client.create_producer(ProducerOptions { window_bytes, ..ProducerOptions::default() })?;
    let mut timer = tokio::time::interval(interval);
    while load.phases.is_empty() || clock.now() < load.get_duration() {
        timer.tick().await;
        if producer.is_stopped() {
            producer.resume().await;
        }
        let mut payload = vec![0_u8; load.payloads[0].size.0 as usize];
        rand::fill(&mut payload[..]);
        drop(producer.publish(Publication::new("settlement.unrecorded", payload)).await);
    }
    Ok(())
}
