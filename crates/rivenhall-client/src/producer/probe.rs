//! Decides whether a producer that gets no receipt leaves its node.
//!
//! A node that is paused, unreachable or stuck is left soon. One that still certifies messages only
//! has a queue, and all of its producers together would give a sibling the same queue, with copies
//! of their messages on top. They leave at random times. A probe moves a producer only to a sibling that
//! is ready; otherwise the failover timeout decides.

use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rivenhall_api::{GrpcClient, InputMonitor, InputSample};
use rivenhall_protocol::NodeId;
use tokio::time::{Instant, sleep, timeout};

use super::Shared;
use crate::client::request_availability;
use crate::pool::LazyConnection;
use crate::selector::compute_deadline;

/// A node that sends no receipt for this part of the failover timeout is probed, and has as long
/// again to respond. By default that is 500 ms, more than any round trip.
const PROBE_TIMEOUT_DIVISOR: u32 = 6;

/// A node that is behind confirms in bursts, so one probe without progress proves nothing.
const MAX_UNCHANGED_PROBES: u32 = 2;

/// How long a producer waits in a queue, relative to its failover timeout.
const QUEUE_PERCENTAGES: Range<u32> = 100..500;

pub(super) enum Diagnosis {
    Stalled,
    Queued,
}

pub(super) struct NodeProbe<'a> {
    pub(super) shared: &'a Shared,
    pub(super) node: NodeId,
    pub(super) client: GrpcClient,
    pub(super) connection: &'a LazyConnection,
    pub(super) input: &'a InputMonitor,
    /// The connection's input at the last response to a probe.
    pub(super) last_sample: Mutex<InputSample>,
    /// When the producer last had a reason to wait in the node's queue. The failover timeout starts
    /// again at that time.
    pub(super) queue_time: Mutex<Instant>,
}

impl NodeProbe<'_> {
    /// Starts at a receipt, or when the first message is sent.
    pub(super) async fn wait_until_unusable(&self, failover_timeout: Duration) -> Diagnosis {
        let Self { shared, node, .. } = *self;
        let probe_timeout = failover_timeout / PROBE_TIMEOUT_DIVISOR;
        // The sibling gets at least half of the producer's timeout.
        let queue_timeout =
            (failover_timeout.saturating_mul(rand::random_range(QUEUE_PERCENTAGES)) / 100)
                .min(shared.options.timeout / 2);
        let queue_deadline = compute_deadline(Instant::now(), queue_timeout);
        let (mut last_sequence, mut unchanged_count) = (None, 0);
        let find_sibling =
            || shared.client.wait_for_ready_node(node, Duration::ZERO, probe_timeout, |_| true);
        loop {
            sleep(probe_timeout).await;
            let request =
                async { Some(request_availability(self.client.clone()).await.ok()?.into_inner()) };
            let status = tokio::select! {
                biased;
                status = self.connection.share_status(probe_timeout, request) => status,
                _ = self.input.wait_for_stall(probe_timeout).then(|()| find_sibling()) => return Diagnosis::Stalled,
            };
            *self.last_sample.lock() = self.input.take_sample();
            let Some(status) = status else { continue };
            let own_entry = status.delivered.iter().find(|id| id.sender == u32::from(node.0));
            let sequence = own_entry.map_or(0, |id| id.sequence);
            let previous_sequence = last_sequence.replace(sequence);
            let has_advanced = previous_sequence.is_some_and(|previous| previous < sequence);
            unchanged_count =
                if previous_sequence == Some(sequence) { unchanged_count + 1 } else { 0 };
            let is_stuck =
                status.disk_stalled || (!status.current && unchanged_count >= MAX_UNCHANGED_PROBES);
            let is_due = queue_deadline <= Instant::now();
            // Leaving before the node can refuse a missing dependency would make the outcome unknown.
            let may_leave = !shared.has_unproven_dependency();
            if has_advanced && (may_leave || !is_due) {
                *self.queue_time.lock() = Instant::now();
            }
            let should_leave = may_leave && (is_stuck || (has_advanced && is_due));
            if should_leave && timeout(probe_timeout, find_sibling()).await.is_ok() {
                return if is_stuck { Diagnosis::Stalled } else { Diagnosis::Queued };
            }
        }
    }
}
