//! A named consumer: the cursor that each node of the firm keeps for it, and its commits.

use std::future::pending;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use rivenhall_api::{GrpcClient, decode_cursor, encode_cursor, proto};
use rivenhall_protocol::{ConsumerName, Cursor, NodeId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Response};

use crate::client::request_availability;
use crate::selector::{NodeSelector, compute_deadline};
use crate::{Client, ConsumerStatus, Error};

/// The least time between two commits to one node, each of which is a record in its log.
const COMMIT_INTERVAL: Duration = Duration::from_millis(50);

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// After this wait for a commit, a status request tells a stalled disk from an unreachable node.
const PROBE_DELAY: Duration = Duration::from_secs(1);

/// An unchanged cursor is repeated, for a node that has lost its disk. It writes nothing otherwise.
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);

/// A consumer that `node.toml` declares. The nodes keep every message until it is committed.
///
/// A committed cursor can trail the application's effects, so resuming from it can repeat
/// messages. For exactly-once effects, resume from a cursor that is stored with them.
pub struct Consumer {
    client: Client,
    cursor: watch::Sender<Cursor>,
    nodes: Vec<NodeCommitter>,
}

struct NodeCommitter {
    /// The latest call.
    attempts: watch::Receiver<Option<Attempt>>,
    _task: AbortOnDropHandle<()>,
}

struct Attempt {
    cursor: Cursor,
    started_at: Instant,
    result: Result<CommitResponse, Error>,
}

#[derive(Clone)]
enum CommitResponse {
    Durable,
    /// The node is reachable, but cannot store the commit yet.
    Deferred(String),
}

impl Client {
    /// Opens the consumer at the merged cursor of all reachable nodes. Fails if one of them does
    /// not declare `name`, or if none is reachable within `timeout`.
    pub async fn open_consumer(
        &self,
        name: ConsumerName,
        timeout: Duration,
    ) -> Result<Consumer, Error> {
        let firm_nodes = self.committee().get_firm_nodes(self.firm()).iter();
        if self.node_ids().len()
            < firm_nodes.filter(|&&node| self.committee().is_member(node)).count()
        {
            tracing::warn!(
                %name,
                "the profile lacks some of the firm's nodes; they get no commit, and keep every \
                 message if they declare this consumer"
            );
        }
        let request_cursors = async || {
            let responses = self.request_consumers(name.to_string()).await.into_iter();
            responses.map(|(node, response)| decode_committed_cursor(node, &response?)).collect()
        };
        let cursors = retry_until_any_success(timeout, request_cursors).await?;
        let cursor = watch::Sender::new(cursors.iter().flat_map(Cursor::entries).collect());
        let start_committer = |selector| {
            let (sender, attempts) = watch::channel(None);
            let task = commit_to_node(selector, name.clone(), cursor.subscribe(), sender);
            NodeCommitter { attempts, _task: AbortOnDropHandle::new(tokio::spawn(task)) }
        };
        let nodes = self.select_each_node().into_iter().map(start_committer).collect();
        Ok(Consumer { client: self.clone(), cursor, nodes })
    }

    /// The consumers that each node of the profile declares. Each node is tried once.
    pub async fn list_consumers(&self) -> Vec<(NodeId, Result<Vec<ConsumerStatus>, Error>)> {
        self.request_consumers(String::new()).await
    }

    async fn request_consumers(
        &self,
        consumer: String,
    ) -> Vec<(NodeId, Result<Vec<ConsumerStatus>, Error>)> {
        let call = &move |mut connection: GrpcClient| {
            let request = proto::ListConsumersRequest { consumer: consumer.clone() };
            async move { connection.list_consumers(request).await }
        };
        let responses = self.call_each_node(call).await.into_iter();
        responses.map(|(node, response)| (node, response.map(|it| it.consumers))).collect()
    }
}

impl Consumer {
    /// What the nodes had when the consumer was opened, merged with every later commit.
    pub fn get_cursor(&self) -> Cursor {
        self.cursor.borrow().clone()
    }

    /// Lets the nodes delete what `cursor` covers. It returns at once; a task sends the newest
    /// cursor to each node, and retries those that are down.
    pub fn commit(&self, cursor: &Cursor) -> Result<(), Error> {
        cursor.validate(self.client.committee())?;
        self.cursor.send_if_modified(|committed| {
            let is_new = !committed.includes(cursor);
            committed.merge(cursor);
            is_new
        });
        Ok(())
    }

    /// Waits until the commits so far are durable on every reachable node. Fails if one of them
    /// rejects the consumer or cannot store them within `timeout`, or if none is reachable by then.
    pub async fn flush(&self, timeout: Duration) -> Result<(), Error> {
        let (cursor, called_at) = (&self.get_cursor(), Instant::now());
        let wait_for_nodes =
            || join_all(self.nodes.iter().map(|node| node.wait_for_attempt(cursor, called_at)));
        let deadline = compute_deadline(Instant::now(), timeout);
        loop {
            let responses =
                retry_until_any_success(deadline - Instant::now(), wait_for_nodes).await?;
            let deferral = responses.into_iter().find_map(|response| match response {
                CommitResponse::Durable => None,
                CommitResponse::Deferred(cause) => Some(cause),
            });
            match deferral {
                None => return Ok(()),
                Some(cause) if deadline <= Instant::now() => return Err(Error::Unavailable(cause)),
                Some(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }
}

impl NodeCommitter {
    /// A failure from before `called_at` does not count, since the node may have returned.
    async fn wait_for_attempt(
        &self,
        cursor: &Cursor,
        called_at: Instant,
    ) -> Result<CommitResponse, Error> {
        let mut attempts = self.attempts.clone();
        loop {
            if let Some(attempt) = &*attempts.borrow_and_update()
                && attempt.cursor.includes(cursor)
                && (attempt.result.is_ok() || attempt.started_at >= called_at)
            {
                return attempt.result.clone();
            }
            attempts.changed().await.map_err(|_| Error::Shutdown)?;
        }
    }
}

async fn commit_to_node(
    mut selector: NodeSelector,
    name: ConsumerName,
    mut cursors: watch::Receiver<Cursor>,
    attempts: watch::Sender<Option<Attempt>>,
) {
    let mut was_rejected = false;
    loop {
        let (cursor, started_at) = (cursors.borrow_and_update().clone(), Instant::now());
        let request = proto::CommitCursorRequest {
            consumer: name.to_string(),
            cursor: encode_cursor(&cursor),
        };
        // A newer cursor waits for this call, so it is deferred too.
        let report_deferral = |deferral| {
            let (cursor, result) = (cursors.borrow().clone(), Ok(deferral));
            attempts.send_replace(Some(Attempt { cursor, started_at, result }));
        };
        let result = send_commit(&mut selector, &request, report_deferral).await;
        let rejection = result.as_ref().err().filter(|error| !error.is_temporary());
        if let Some(error) = rejection.filter(|_| !was_rejected) {
            tracing::warn!(%error, "a node rejects the consumer's commits");
        }
        was_rejected = rejection.is_some();
        let (min_delay, max_idle_time) = match result {
            Ok(CommitResponse::Durable) => (COMMIT_INTERVAL, REPEAT_INTERVAL),
            _ => (RETRY_INTERVAL, Duration::ZERO),
        };
        attempts.send_replace(Some(Attempt { cursor, started_at, result }));
        sleep(min_delay).await;
        let _ = timeout(max_idle_time, cursors.changed()).await;
    }
}

/// A timeout is reported as a deferral if the node responds to a status request meanwhile. The call
/// then continues, because a new one would wait for a later sync.
async fn send_commit(
    selector: &mut NodeSelector,
    request: &proto::CommitCursorRequest,
    report_deferral: impl Fn(CommitResponse),
) -> Result<CommitResponse, Error> {
    let (endpoint, is_stalled) = (&selector.endpoint().to_string(), &AtomicBool::new(false));
    let create_deferral = |cause: &str| CommitResponse::Deferred(format!("{endpoint}: {cause}"));
    let commit_call = &OnceLock::new();
    let call = |mut connection: GrpcClient| async move {
        let status_call = request_availability(connection.clone());
        let probe_node = async {
            sleep(PROBE_DELAY).await;
            is_stalled.store(status_call.await.is_ok(), Relaxed);
            pending().await
        };
        let commit = commit_call.get_or_init(|| {
            let request = request.clone();
            async move { connection.commit_cursor(request).await.map(drop) }.boxed().shared()
        });
        let result = tokio::select! {
            result = commit.clone() => result,
            result = probe_node => result,
        };
        is_stalled.store(false, Relaxed);
        match result {
            Err(status) if status.code() == Code::ResourceExhausted => {
                Ok(Response::new(create_deferral(status.message())))
            }
            result => result.map(|()| Response::new(CommitResponse::Durable)),
        }
    };
    loop {
        let result = selector.call_without_failover(&call).await;
        if !is_stalled.swap(false, Relaxed) {
            return result;
        }
        report_deferral(create_deferral(
            "the node responds, but has not stored the commit; check its disk",
        ));
    }
}

/// Repeats `call_nodes` while all of its results are temporary errors, and returns the successes.
pub(crate) async fn retry_until_any_success<T, F: Future<Output = Vec<Result<T, Error>>>>(
    timeout: Duration,
    call_nodes: impl Fn() -> F,
) -> Result<Vec<T>, Error> {
    let deadline = compute_deadline(Instant::now(), timeout);
    loop {
        let (mut successes, mut failures) = (Vec::new(), Vec::new());
        for result in call_nodes().await {
            match result {
                Err(error) if error.is_temporary() => failures.push(error.to_string()),
                result => successes.push(result?),
            }
        }
        if !successes.is_empty() {
            return Ok(successes);
        }
        if deadline <= Instant::now() {
            return Err(Error::Unavailable(failures.join("; ")));
        }
        sleep(RETRY_INTERVAL).await;
    }
}

fn decode_committed_cursor(node: NodeId, consumers: &[ConsumerStatus]) -> Result<Cursor, Error> {
    let [consumer] = consumers else {
        return Err(Error::new_invalid_response(node, "expected exactly one consumer"));
    };
    decode_cursor(&consumer.cursor).map_err(|cause| Error::new_invalid_response(node, cause))
}
