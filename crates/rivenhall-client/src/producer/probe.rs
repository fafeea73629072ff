//! Decides whether a producer that gets no receipt, or only late ones, leaves its node.
//!
//! A node that is paused, unreachable or stuck is left soon. One that still certifies messages, by
//! its own status or by that of a sibling, only has a queue, and all of its producers together would give a sibling the same queue, with copies
//! of their messages on top. They leave at random times. A probe moves a producer only to a sibling that
//! is ready, and from a node that responds only to one without a lag. Otherwise the failover timeout
//! decides, unless both lag.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join;
use parking_lot::Mutex;
use rivenhall_api::{GrpcClient, InputMonitor, InputSample, NodeEndpoint};
use rivenhall_protocol::NodeId;
use tokio::time::{Instant, sleep, timeout};

use super::Shared;
use crate::NodeStatus;
use crate::client::request_availability;
use crate::pool::{LazyConnection, Role};
use crate::selector::compute_deadline;

/// A node that sends no receipt for this part of the failover timeout is probed, and has as long
/// again to respond. By default that is 500 ms, more than any round trip.
const PROBE_TIMEOUT_DIVISOR: u32 = 6;

/// A node that is behind confirms in bursts, so one probe without progress proves nothing.
const MAX_UNCHANGED_PROBES: u32 = 2;

/// A silent node that has been busy counts as paused after this many probe timeouts without a message.
const BUSY_RECHECK_FACTOR: u32 = 2;

/// How long a producer waits in a queue, relative to its failover timeout.
const QUEUE_PERCENTAGES: Range<u32> = 100..500;

/// How many probes in a row must find a lag before a producer that gets receipts leaves. The first can
/// be older than the lag. The producers of a node thus leave over 2 s, or until the sibling lags too.
const LAGGING_PROBE_COUNTS: Range<u32> = 3..8;

pub(super) enum Diagnosis {
    Stalled,
    Queued,
}

pub(super) struct NodeProbe<'a> {
    pub(super) shared: &'a Shared,
    pub(super) endpoint: &'a NodeEndpoint,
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
        let shared = self.shared;
        let probe_timeout = failover_timeout / PROBE_TIMEOUT_DIVISOR;
        // The sibling gets at least half of the producer's timeout.
        let queue_timeout =
            (failover_timeout.saturating_mul(rand::random_range(QUEUE_PERCENTAGES)) / 100)
                .min(shared.options.timeout / 2);
        let queue_deadline = compute_deadline(Instant::now(), queue_timeout);
        let (mut last_status, mut unchanged_count) = (None::<Arc<NodeStatus>>, 0);
        let mut next_probe = sleep(probe_timeout);
        loop {
            next_probe.await;
            // Boxed, since most receipts arrive before this.
            let Ok(status) = Box::pin(self.probe_node(probe_timeout, queue_deadline)).await else {
                return Diagnosis::Stalled;
            };
            next_probe = sleep(probe_timeout);
            *self.last_sample.lock() = self.input.take_sample();
            let Some(status) = status else { continue };
            let previous = last_status.replace(status.clone());
            let sequence = self.get_node_sequence(&status);
            let previous_sequence = previous.as_ref().map(|it| self.get_node_sequence(it));
            let has_advanced = previous_sequence.is_some_and(|previous| previous < sequence);
            unchanged_count =
                if previous_sequence == Some(sequence) { unchanged_count + 1 } else { 0 };
            let is_cut_off = has_lag(&status, probe_timeout);
            // A node that is only behind still delivers some chain.
            let is_unchanged = unchanged_count >= MAX_UNCHANGED_PROBES
                || (is_cut_off && previous.is_some_and(|it| it.delivered == status.delivered));
            let is_stuck = status.disk_stalled || (is_unchanged && (is_cut_off || !status.current));
            let is_due = queue_deadline <= Instant::now();
            // Leaving before the node can refuse a missing dependency would make the outcome unknown.
            // A node that is cut off lacks a dependency whether that exists or not.
            let may_leave = (is_cut_off && is_unchanged) || !shared.has_unproven_dependency();
            if has_advanced && (may_leave || !is_due) {
                *self.queue_time.lock() = Instant::now();
            }
            let should_leave = may_leave && (is_stuck || (has_advanced && is_due));
            // A sibling measures its lag only when it is polled, so that starts before the decision.
            let has_sibling = (should_leave || is_cut_off)
                && Box::pin(self.has_faster_sibling(&status, probe_timeout)).await;
            if should_leave && has_sibling {
                return if is_stuck { Diagnosis::Stalled } else { Diagnosis::Queued };
            }
        }
    }

    /// Whether a sibling is ready and keeps up with its peers, within `search_timeout`. If it lags like the
    /// node with `status`, the committee is slow: a move would add a transfer and copies of the messages.
    async fn has_faster_sibling(&self, status: &NodeStatus, search_timeout: Duration) -> bool {
        let Shared { client, options, .. } = self.shared;
        let probe_timeout =
            options.compute_failover_timeout(client.node_ids().len()) / PROBE_TIMEOUT_DIVISOR;
        let is_faster = |sibling: &NodeStatus| {
            let is_faster = status.disk_stalled || !has_lag(sibling, probe_timeout);
            if !is_faster && status.current && has_lag(status, probe_timeout) {
                *self.queue_time.lock() = Instant::now();
            }
            is_faster
        };
        let (node, interval) = (self.endpoint.node, probe_timeout / 2);
        let search = client.wait_for_ready_node(node, Duration::ZERO, interval, is_faster);
        timeout(search_timeout, search).await.is_ok()
    }

    /// Returns once the node has been behind its peers for a while, and a sibling is not. If all receipts
    /// are late because the committee is slow, no node is behind. Each of `stall_count` adds that while again.
    pub(super) async fn wait_until_behind(&self, failover_timeout: Duration, stall_count: u32) {
        let probe_timeout = failover_timeout / PROBE_TIMEOUT_DIVISOR;
        let min_count = rand::random_range(LAGGING_PROBE_COUNTS) * (1 + stall_count);
        let mut lagging_count = 0;
        loop {
            let status = self.get_status(probe_timeout / 2).await;
            let status = status.filter(|status| has_lag(status, probe_timeout));
            lagging_count = if status.is_some() { lagging_count + 1 } else { 0 };
            // Like one that is cut off, this node lacks a dependency whether that exists or not.
            if let Some(status) = status.filter(|_| lagging_count >= min_count)
                && self.has_faster_sibling(&status, probe_timeout.saturating_mul(2)).await
            {
                return;
            }
            sleep(probe_timeout).await;
        }
    }

    /// All users of the connection share a status of up to `max_age`.
    async fn get_status(&self, max_age: Duration) -> Option<Arc<NodeStatus>> {
        let request = async {
            Some(Arc::new(request_availability(self.client.clone()).await.ok()?.into_inner()))
        };
        self.connection.status.get_result(max_age, request).await
    }

    /// Returns the node's status, or `Err` with a ready sibling if the node is paused or unreachable.
    async fn probe_node(
        &self,
        probe_timeout: Duration,
        queue_deadline: Instant,
    ) -> Result<Option<Arc<NodeStatus>>, NodeId> {
        let wait_for_failure = async {
            let mut period = probe_timeout / 2;
            loop {
                let check = async {
                    self.input.wait_for_stall(probe_timeout / 2).await;
                    let check = self.check_busy(period);
                    self.connection.is_busy.get_result(probe_timeout, check).await
                };
                if !tokio::join!(check, self.input.wait_for_stall(probe_timeout)).0 {
                    return self.find_sibling(probe_timeout).await;
                }
                *self.queue_time.lock() = queue_deadline.min(Instant::now());
                period = probe_timeout.saturating_mul(BUSY_RECHECK_FACTOR);
            }
        };
        tokio::select! {
            biased;
            status = self.get_status(probe_timeout) => Ok(status),
            sibling = wait_for_failure => Err(sibling),
        }
    }

    /// Whether the link works, and a sibling delivers new messages of the node within `period`.
    async fn check_busy(&self, period: Duration) -> bool {
        let client = &self.shared.client;
        let watch_chain = async {
            let sibling = self.find_sibling(period).await;
            let mut selector = client.create_selector(Role::Unary, Some(sibling)).ok()?;
            let first_sequence =
                self.get_node_sequence(&*selector.poll_availability(period / 4).await?);
            sleep(period).await;
            Some(
                first_sequence
                    < self.get_node_sequence(&*selector.poll_availability(period / 4).await?),
            )
        };
        let link = timeout(period.saturating_mul(2), client.connector.is_reachable(self.endpoint));
        // Either failure decides at once.
        let checks = try_join(
            link.map(|it| it.ok().filter(|&it| it).ok_or(())),
            watch_chain.map(|it| it.filter(|&it| it).ok_or(())),
        );
        checks.await.is_ok()
    }

    async fn find_sibling(&self, interval: Duration) -> NodeId {
        self.shared
            .client
            .wait_for_ready_node(self.endpoint.node, Duration::ZERO, interval, |_| true)
            .await
    }

    /// The last message of the probed node that `status` has delivered.
    fn get_node_sequence(&self, status: &NodeStatus) -> u64 {
        let entry = status.delivered.iter().find(|id| id.sender == u32::from(self.endpoint.node.0));
        entry.map_or(0, |id| id.sequence)
    }
}

/// A probe makes a node check itself, so one that keeps up with its peers has less lag.
fn has_lag(status: &NodeStatus, probe_timeout: Duration) -> bool {
    status.lag_ms.is_some_and(|it| Duration::from_millis(it) >= probe_timeout.saturating_mul(5) / 2)
}
