//! The connections of one client, and who shares them.
//!
//! A connection is opened by a task of its own, which outlives the timeout of the call that started
//! it. A retry therefore waits for the same handshake, instead of adding another to a slow node.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rivenhall_api::{ConnectError, Connector, GrpcClient, InputMonitor};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::NodeStatus;
use crate::multiplexer::LazyMultiplexer;

/// So many producers each get a connection, so that a few busy ones can use all of a node's gRPC
/// threads. Further producers share those, with one PublishSessions call on each.
const MAX_PRODUCER_CONNECTIONS: usize = 4;

/// The connection for unary calls is closed after one to two such periods without a use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// What a connection is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// All unary calls to a node share one connection.
    Unary,
    Producer,
    /// It shares no connection, since its unread responses would delay the other calls.
    Subscriber,
}

pub(crate) struct ConnectionPool {
    pub(crate) connector: Arc<Connector>,
    /// In the order of the profile's endpoints.
    nodes: Vec<Mutex<NodeConnections>>,
    has_connected: Arc<AtomicBool>,
}

#[derive(Default)]
struct NodeConnections {
    unary: Option<Arc<LazyConnection>>,
    was_unary_used: bool,
    idle_task: Option<AbortOnDropHandle<()>>,
    producers: Vec<Weak<LazyConnection>>,
}

#[derive(Clone)]
pub(crate) struct Connection {
    pub(crate) client: GrpcClient,
    pub(crate) input: InputMonitor,
    pub(crate) multiplexer: LazyMultiplexer,
    /// Whether it had several users when the selector passed it to a call.
    pub(crate) is_shared: bool,
}

impl From<Connection> for GrpcClient {
    fn from(connection: Connection) -> Self {
        connection.client
    }
}

pub(crate) type ConnectAttempt = Shared<BoxFuture<'static, Result<Connection, ConnectError>>>;

/// One connection to one node, which is opened by the first use after each failure. Each of its users
/// holds one `Arc`.
pub(crate) struct LazyConnection {
    connector: Arc<Connector>,
    endpoint_index: usize,
    has_connected: Arc<AtomicBool>,
    attempt: Mutex<Option<ConnectAttempt>>,
    pub(crate) status: SharedProbe<Option<Arc<NodeStatus>>>,
    /// Whether the node is silent only because it is busy.
    pub(crate) is_busy: SharedProbe<bool>,
}

/// Lets any number of waiting producers probe a node as often as one. It holds the last result, with
/// the time of its arrival.
#[derive(Default)]
pub(crate) struct SharedProbe<T>(tokio::sync::Mutex<Option<(Instant, T)>>);

impl<T: Clone> SharedProbe<T> {
    /// Awaits `probe`, unless another user has received its result within `max_age`.
    pub(crate) async fn get_result(&self, max_age: Duration, probe: impl Future<Output = T>) -> T {
        let start_time = Instant::now();
        let mut last_result = self.0.lock().await;
        match &*last_result {
            Some((time, result)) if start_time - *time < max_age => result.clone(),
            _ => {
                let result = probe.await;
                last_result.insert((Instant::now(), result)).1.clone()
            }
        }
    }
}

impl ConnectionPool {
    pub(crate) fn new(connector: Arc<Connector>) -> Arc<Self> {
        let nodes = connector.endpoints().iter().map(|_| Mutex::default()).collect();
        Arc::new(Self { connector, nodes, has_connected: Arc::default() })
    }

    /// Whether a node has ever proved its identity to this client.
    pub(crate) fn has_connected(&self) -> bool {
        self.has_connected.load(Relaxed)
    }

    pub(crate) fn assign_connection(
        self: &Arc<Self>,
        endpoint_index: usize,
        role: Role,
    ) -> Arc<LazyConnection> {
        let node = &mut *self.nodes[endpoint_index].lock();
        if role == Role::Producer {
            node.producers.retain(|it| it.strong_count() > 0);
            let least_used = (node.producers.iter().min_by_key(|it| it.strong_count()))
                .filter(|_| node.producers.len() >= MAX_PRODUCER_CONNECTIONS);
            if let Some(connection) = least_used.and_then(Weak::upgrade) {
                return connection;
            }
        }
        // A stream takes over an unused connection, which saves a handshake.
        let existing = node.unary.take_if(|it| role == Role::Unary || Arc::strong_count(it) == 1);
        let connection = existing.unwrap_or_else(|| {
            Arc::new(LazyConnection {
                connector: self.connector.clone(),
                endpoint_index,
                has_connected: self.has_connected.clone(),
                attempt: Mutex::default(),
                status: SharedProbe::default(),
                is_busy: SharedProbe::default(),
            })
        });
        match role {
            Role::Unary => {
                (node.unary, node.was_unary_used) = (Some(connection.clone()), true);
                if node.idle_task.as_ref().is_none_or(|task| task.is_finished()) {
                    let task = close_when_idle(Arc::downgrade(self), endpoint_index);
                    node.idle_task = Some(AbortOnDropHandle::new(tokio::spawn(task)));
                }
            }
            Role::Producer => node.producers.push(Arc::downgrade(&connection)),
            Role::Subscriber => {}
        }
        connection
    }
}

async fn close_when_idle(pool: Weak<ConnectionPool>, endpoint_index: usize) {
    loop {
        sleep(IDLE_TIMEOUT).await;
        let Some(pool) = pool.upgrade() else { return };
        let node = &mut *pool.nodes[endpoint_index].lock();
        let was_used = std::mem::take(&mut node.was_unary_used);
        node.unary.take_if(|it| !was_used && Arc::strong_count(it) == 1 && !it.is_connecting());
        if node.unary.is_none() {
            node.idle_task = None;
            return;
        }
    }
}

impl LazyConnection {
    pub(crate) fn is_shared(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) > 1
    }

    /// Returns the attempt that has succeeded or is still running, or else starts one.
    pub(crate) fn connect(&self) -> ConnectAttempt {
        let mut current = self.attempt.lock();
        current.take_if(|it| it.clone().now_or_never().is_some_and(|result| result.is_err()));
        current.get_or_insert_with(|| self.start_attempt()).clone()
    }

    fn start_attempt(&self) -> ConnectAttempt {
        let (connector, has_connected) = (self.connector.clone(), self.has_connected.clone());
        let index = self.endpoint_index;
        let endpoint = connector.endpoints()[index].clone();
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let (client, input) =
                connector.connect_with_monitor(&connector.endpoints()[index]).await?;
            has_connected.store(true, Relaxed);
            Ok(Connection { client, input, multiplexer: Default::default(), is_shared: false })
        }));
        let create_error = |cause: String| ConnectError::Unreachable { endpoint, cause };
        task.map(|result| result.map_err(|error| create_error(error.to_string()))?).boxed().shared()
    }

    fn is_connecting(&self) -> bool {
        self.attempt.lock().clone().is_some_and(|it| it.now_or_never().is_none())
    }

    /// Makes the next use open a new connection, unless another user has already replaced `attempt`.
    pub(crate) fn discard_attempt(&self, attempt: &ConnectAttempt) {
        self.attempt.lock().take_if(|it| it.ptr_eq(attempt));
    }

    /// Closes the connection once its open calls have ended.
    pub(crate) fn close(&self) {
        *self.attempt.lock() = None;
    }
}

#[cfg(test)]
mod tests {
    use rivenhall_node::testing::Cluster;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unary_connection_is_taken_over_or_closed_only_while_it_is_unused() {
        let pool = ConnectionPool::new(Cluster::generate().load_connector(0).into());
        let assign = |role| pool.assign_connection(0, role);
        let unary = assign(Role::Unary);
        sleep(3 * IDLE_TIMEOUT).await;
        assert!(Arc::ptr_eq(&unary, &assign(Role::Unary)));
        assert!(!Arc::ptr_eq(&unary, &assign(Role::Subscriber)));
        let address = Arc::as_ptr(&unary);
        drop(unary);
        assert_eq!(Arc::as_ptr(&assign(Role::Subscriber)), address);

        let unary = Arc::downgrade(&assign(Role::Unary));
        sleep(3 * IDLE_TIMEOUT).await;
        assert!(unary.upgrade().is_none());
    }

    #[tokio::test]
    async fn producers_share_connections_evenly() {
        let pool = ConnectionPool::new(Cluster::generate().load_connector(0).into());
        let mut connections = Vec::new();
        for (producer_count, expected_counts) in
            [(4, vec![1; 4]), (10, vec![3, 3, 2, 2]), (3080, vec![770; 4])]
        {
            connections.resize_with(producer_count, || pool.assign_connection(0, Role::Producer));
            let counts =
                Vec::from_iter(pool.nodes[0].lock().producers.iter().map(Weak::strong_count));
            assert_eq!(counts, expected_counts);
        }
    }
}
