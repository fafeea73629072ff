//! Chooses which of the profile's nodes gets a call, and for how long.

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rivenhall_api::{GrpcClient, InputMonitor, NodeEndpoint};
use rivenhall_protocol::{InvalidInput, NodeId};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tonic::{Response, Status};

use crate::client::request_availability;
use crate::pool::{Connection, ConnectionPool, LazyConnection, Role};
use crate::{Error, NodeStatus};

/// A paused process still accepts TCP connections, so only a timeout skips it. This one covers the
/// four round trips of connecting and calling between any two continents, twice. For a stream it
/// doubles with each consecutive timeout, because a retry of a slow read starts from the beginning.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CALL_TIMEOUT: Duration = Duration::from_secs(48);

/// The least time that a node gets to respond, even if that exceeds a deadline. Otherwise a call
/// that starts just before the deadline would hide the real cause of the failure.
pub(crate) const MIN_CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// The delay after all nodes have failed doubles between these bounds. The maximum is what
/// reconnection can add to the recovery time of a firm with one node.
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

/// The monitor of the connection on which a selector made its last call.
pub(crate) type ActiveInput = Arc<Mutex<InputMonitor>>;

pub(crate) struct NodeSelector {
    pub(crate) active_input: ActiveInput,
    pool: Arc<ConnectionPool>,
    role: Role,
    /// In the order of the profile's endpoints.
    nodes: Vec<NodeState>,
    selected_index: usize,
}

#[derive(Clone)]
struct NodeState {
    /// Assigned by the first call.
    connection: Option<Arc<LazyConnection>>,
    max_call_timeout: Duration,
    /// The earliest time for the next call.
    retry_time: Instant,
    /// Whether the last call failed with an error that `ConnectError::is_unauthenticated`.
    was_unauthenticated: bool,
    /// Whether a call has timed out before its handshake ended, since the last response.
    has_slow_handshake: bool,
}

impl NodeSelector {
    /// Selects `node` first.
    pub(crate) fn new(
        pool: Arc<ConnectionPool>,
        role: Role,
        node: NodeId,
    ) -> Result<Self, InvalidInput> {
        let endpoints = pool.connector.endpoints();
        let selected_index = endpoints.iter().position(|it| it.node == node).ok_or_else(|| {
            InvalidInput::new("preferred_node", node, "the profile has no endpoint for this node")
        })?;
        let state = NodeState {
            connection: None,
            max_call_timeout: CALL_TIMEOUT,
            retry_time: Instant::now(),
            was_unauthenticated: false,
            has_slow_handshake: false,
        };
        let mut selector = Self {
            active_input: Mutex::new(InputMonitor::new(0)).into(),
            nodes: vec![state; endpoints.len()],
            selected_index,
            pool,
            role,
        };
        if role != Role::Unary {
            // A stream takes over the client's connection before that is closed as idle.
            selector.get_connection();
        }
        Ok(selector)
    }

    /// The selected node: after a successful call, the one that responded.
    pub(crate) fn endpoint(&self) -> &NodeEndpoint {
        &self.pool.connector.endpoints()[self.selected_index]
    }

    /// The connection to the selected node.
    pub(crate) fn get_connection(&mut self) -> &Arc<LazyConnection> {
        let Self { pool, role, nodes, selected_index, .. } = self;
        let connection = &mut nodes[*selected_index].connection;
        connection.get_or_insert_with(|| pool.assign_connection(*selected_index, *role))
    }

    pub(crate) fn get_input_monitor(&self) -> InputMonitor {
        self.active_input.lock().clone()
    }

    pub(crate) fn node_count(&self) -> usize {
        self.nodes.len()
    }

    /// The selected node gets no call before `retry_delay` has passed.
    pub(crate) fn delay_node(&mut self, retry_delay: Duration) {
        self.nodes[self.selected_index].retry_time = Instant::now() + retry_delay.max(MIN_BACKOFF);
    }

    /// Like [`Self::delay_node`], and selects the next node.
    pub(crate) fn skip_node(&mut self, retry_delay: Duration) {
        self.delay_node(retry_delay);
        self.select_next_node();
    }

    pub(crate) fn select_next_node(&mut self) {
        self.selected_index = (self.selected_index + 1) % self.nodes.len();
    }

    /// Closes the connection to the selected node, which discards the responses in its buffers,
    /// unless it has other users.
    pub(crate) fn close_connection(&mut self) {
        Some(self.get_connection()).filter(|it| !it.is_shared()).inspect(|it| it.close());
    }

    /// `node` must be in the profile.
    pub(crate) fn select_node(&mut self, node: NodeId) {
        let index = self.pool.connector.endpoints().iter().position(|it| it.node == node);
        self.selected_index = index.expect("the profile has an endpoint for the node");
    }

    /// Returns the selected node's availability of at most `max_age` ago, unless that call failed.
    pub(crate) async fn poll_availability(&mut self, max_age: Duration) -> Option<Arc<NodeStatus>> {
        let connection = self.get_connection().clone();
        let request =
            async { self.call_without_failover(&request_availability).await.ok().map(Arc::new) };
        connection.status.get_result(max_age, request).await
    }

    /// Repeats [`Self::call_any_node`] while all errors are temporary, until `deadline`.
    pub(crate) async fn call_until<
        T,
        C: From<Connection>,
        F: Future<Output = Result<Response<T>, Status>>,
    >(
        &mut self,
        deadline: Instant,
        call: impl Fn(C) -> F,
    ) -> Result<T, Error> {
        let mut backoff = MIN_BACKOFF;
        loop {
            match self.call_any_node(deadline, &call).await {
                Err(error) if error.is_temporary() && Instant::now() < deadline => {}
                result => return result,
            }
            // Jitter spreads the reconnections of all clients of a restarted node.
            let delay = backoff.mul_f64(rand::random_range(0.5..=1.0));
            sleep_until(deadline.min(Instant::now() + delay)).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }

    /// Whether a node is running, and only has too many handshakes ahead of this client's.
    pub(crate) async fn is_handshake_queued(&self, probe_timeout: Duration) -> bool {
        let connector = &self.pool.connector;
        let slow_nodes =
            connector.endpoints().iter().zip(&self.nodes).filter(|it| it.1.has_slow_handshake);
        let probes = FuturesUnordered::from_iter(slow_nodes.map(|it| connector.is_running(it.0)));
        let probe_timeout = probe_timeout.clamp(MIN_CALL_TIMEOUT, CALL_TIMEOUT);
        timeout(probe_timeout, probes.any(ready)).await == Ok(true)
    }

    /// Calls each node at most once, from the selected one on, until a call succeeds.
    pub(crate) async fn call_any_node<
        T,
        C: From<Connection>,
        F: Future<Output = Result<Response<T>, Status>>,
    >(
        &mut self,
        deadline: Instant,
        call: &impl Fn(C) -> F,
    ) -> Result<T, Error> {
        let mut errors = Vec::new();
        for untried_count in (1..=self.nodes.len() as u32).rev() {
            match self.call_selected_node(deadline, untried_count, call).await {
                Ok(response) => return Ok(response),
                Err(error) => errors.push(error),
            }
            self.skip_node(Duration::ZERO);
        }
        if !self.pool.has_connected() && self.nodes.iter().all(|node| node.was_unauthenticated) {
            return Err(Error::Rejected(errors[0].to_string()));
        }
        // A node's rejection must be reported also while another node of the firm is down. Data
        // that one node has deleted may still be on the node that is down.
        let has_unreachable_node = errors.iter().any(Error::is_temporary);
        let is_final = |error: &&Error| match error {
            Error::Deleted(_) => !has_unreachable_node,
            _ => !error.is_temporary(),
        };
        Err(errors.iter().find(is_final).cloned().unwrap_or_else(|| {
            Error::Unavailable(errors.iter().map(Error::to_string).collect::<Vec<_>>().join("; "))
        }))
    }

    /// Like [`Self::call_any_node`], for a call on which each node may work for long. A paused
    /// node fails earlier, by the timeout of its handshake or its keepalive.
    pub(crate) async fn call_with_max_timeout<
        T,
        F: Future<Output = Result<Response<T>, Status>>,
    >(
        &mut self,
        call: &impl Fn(GrpcClient) -> F,
    ) -> Result<T, Error> {
        self.nodes.iter_mut().for_each(|node| node.max_call_timeout = MAX_CALL_TIMEOUT);
        self.call_any_node(compute_deadline(Instant::now(), Duration::MAX), call).await
    }

    /// Calls the selected node once, and keeps it selected.
    pub(crate) async fn call_without_failover<
        T,
        F: Future<Output = Result<Response<T>, Status>>,
    >(
        &mut self,
        call: &impl Fn(GrpcClient) -> F,
    ) -> Result<T, Error> {
        self.call_selected_node(Instant::now() + CALL_TIMEOUT, 1, call).await
    }

    /// The node shares the time until `deadline` equally with the other untried nodes. The timeout
    /// starts again while a response is arriving.
    async fn call_selected_node<
        T,
        C: From<Connection>,
        F: Future<Output = Result<Response<T>, Status>>,
    >(
        &mut self,
        deadline: Instant,
        untried_count: u32,
        call: &impl Fn(C) -> F,
    ) -> Result<T, Error> {
        self.get_connection();
        let endpoint = &self.pool.connector.endpoints()[self.selected_index];
        let node = &mut self.nodes[self.selected_index];
        let lazy_connection = node.connection.as_ref().expect("it has just been assigned");
        if Instant::now() < node.retry_time {
            sleep_until(deadline.min(node.retry_time)).await;
        }
        let share = (deadline - Instant::now()) / untried_count;
        let call_timeout = share.clamp(MIN_CALL_TIMEOUT, node.max_call_timeout);
        let mut call_deadline = Instant::now() + call_timeout;
        let create_timeout_error = || Error::new_unresponsive(endpoint, call_timeout);
        let attempt = lazy_connection.connect();
        let result = timeout_at(call_deadline, attempt.clone()).await;
        node.has_slow_handshake |= result.is_err();
        node.was_unauthenticated = matches!(&result, Ok(Err(error)) if error.is_unauthenticated());
        let connection =
            result.map_err(|_| create_timeout_error())?.map_err(Error::from_connect_error)?;
        let (input, is_shared) = (connection.input.clone(), lazy_connection.is_shared());
        *self.active_input.lock() = input.clone();
        // Whether the connection's input can only be for this call.
        let is_exclusive = self.role != Role::Unary && !is_shared;
        let mut response = pin!(call(Connection { is_shared, ..connection }.into()));
        loop {
            let start = input.take_sample();
            if let Ok(result) = timeout_at(call_deadline, &mut response).await {
                (node.max_call_timeout, node.has_slow_handshake) = (CALL_TIMEOUT, false);
                // A timeout keeps the connection, since a handshake adds to the load of a slow node.
                if result.is_err() {
                    lazy_connection.discard_attempt(&attempt);
                }
                return result
                    .map(Response::into_inner)
                    .map_err(|status| Error::from_status(endpoint, &status));
            }
            if !(input.has_transfer_since(start) && (is_exclusive || call_deadline < deadline)) {
                if self.role != Role::Unary {
                    node.max_call_timeout =
                        (2 * call_timeout).clamp(CALL_TIMEOUT, MAX_CALL_TIMEOUT);
                }
                return Err(create_timeout_error());
            }
            call_deadline = Instant::now() + call_timeout;
        }
    }
}

/// `start + timeout`, where a timeout as large as `Duration::MAX` means never.
pub(crate) fn compute_deadline(start: Instant, timeout: Duration) -> Instant {
    const THIRTY_YEARS: Duration = Duration::from_secs(30 * 365 * 24 * 3600);
    start + timeout.min(THIRTY_YEARS)
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use rivenhall_node::testing::{Cluster, wait_until};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn timeout_keeps_the_connection_and_an_error_drops_it() {
        let mut cluster = Cluster::generate();
        cluster.start_node(0).await;
        let pool = ConnectionPool::new(cluster.load_connector(0).into());
        let mut selector = NodeSelector::new(pool, Role::Unary, NodeId(0)).unwrap();
        wait_until(async || selector.call_without_failover(&request_availability).await.is_ok())
            .await;

        let attempt = selector.get_connection().connect();
        let stalled_call = |_: GrpcClient| pending::<Result<Response<()>, Status>>();
        selector.call_any_node(Instant::now(), &stalled_call).await.unwrap_err();
        assert!(selector.get_connection().connect().ptr_eq(&attempt));
        let failing_call =
            |_: GrpcClient| ready(Err::<Response<()>, _>(Status::unavailable("reset")));
        selector.call_any_node(Instant::now(), &failing_call).await.unwrap_err();
        assert!(!selector.get_connection().connect().ptr_eq(&attempt));
    }
}
