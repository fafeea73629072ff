//! Finds the nodes that are current (C1), and what they have delivered.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rivenhall_api::decode_cursor;
use rivenhall_protocol::{Cursor, NodeId};
use tokio::time::{Instant, sleep};

use crate::client::request_availability;
use crate::selector::NodeSelector;
use crate::{Client, Error, NodeStatus};

/// Half of the interval at which a node compares itself with its peers.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Client {
    /// Returns a cursor that covers everything that `f+1` nodes had delivered when the
    /// call began. It comes from the first node of the profile that is current and has all of that.
    ///
    /// Fails unless a node is reachable and current within `timeout`.
    pub async fn get_current_cursor(&self, timeout: Duration) -> Result<Cursor, Error> {
        let selectors = self.select_each_node().into_iter();
        let mut calls = FuturesUnordered::from_iter(selectors.map(|it| poll_cursor(it, timeout)));
        let mut errors = Vec::new();
        while let Some(result) = calls.next().await {
            match result {
                Ok(cursor) => return Ok(cursor),
                Err(error) => errors.push(error.to_string()),
            }
        }
        Err(Error::Unavailable(format!("no node is reachable and current: {}", errors.join("; "))))
    }

    /// After `delay`, requests the status of every node but `excluded_node` once per `interval`, until
    /// one of them is ready and passes `is_usable`.
    pub(crate) async fn wait_for_ready_node(
        &self,
        excluded_node: NodeId,
        delay: Duration,
        interval: Duration,
        is_usable: impl Fn(&NodeStatus) -> bool,
    ) -> NodeId {
        let is_usable = &is_usable;
        let poll_node = |mut selector: NodeSelector| async move {
            sleep(delay).await;
            loop {
                let status = selector.poll_availability(POLL_INTERVAL).await;
                if status.is_some_and(|status| status.ready && is_usable(&status)) {
                    return selector.endpoint().node;
                }
                sleep(interval.max(POLL_INTERVAL)).await;
            }
        };
        let mut selectors = self.select_each_node();
        selectors.retain(|selector| selector.endpoint().node != excluded_node);
        match FuturesUnordered::from_iter(selectors.into_iter().map(poll_node)).next().await {
            Some(node) => node,
            None => std::future::pending().await,
        }
    }
}

async fn poll_cursor(mut selector: NodeSelector, timeout: Duration) -> Result<Cursor, Error> {
    let start_time = Instant::now();
    loop {
        let elapsed = start_time.elapsed();
        let status = match selector.call_without_failover(&request_availability).await {
            Err(error) if error.is_temporary() && start_time.elapsed() < timeout => {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            result => result?,
        };
        let endpoint = selector.endpoint();
        if status.current && status.lag_ms.is_some_and(|it| u128::from(it) < elapsed.as_millis()) {
            return decode_cursor(&status.delivered)
                .map_err(|cause| Error::new_invalid_response(endpoint.node, cause));
        }
        if elapsed >= timeout {
            let reason =
                if status.ready { "it has not caught up" } else { &status.not_ready_reason };
            return Err(Error::Unavailable(format!("{endpoint}, after {timeout:?}: {reason}")));
        }
        sleep(POLL_INTERVAL).await;
    }
}
