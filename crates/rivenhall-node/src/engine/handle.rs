//! The engine's interface for the client-facing services: publish sessions, status and readiness.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rivenhall_protocol::{
    Ballot, Committee, DisseminationStatus, Endorsement, EndorsementRequest, Evidence,
    GovernanceReport, MemberDiagnosis, NodeId, Phase, ProducerName, ProducerProgress,
    RefusalReason, Replica, SessionEvent, SessionId, Signed, Staleness, Status, Submission,
};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::Instant;

use super::consumers::ConsumerRequest;
use super::key_directory::DirectoryRequest;
use crate::metrics::Metrics;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The clients' quotas bound this queue before it is full. Otherwise each request of a waiting stream
/// would take a turn of its own, and a backlog would lower the throughput.
const REQUEST_QUEUE_LENGTH: usize = 65_536;

/// Four times the submissions that a Publish stream keeps unresolved. The channel allocates on
/// demand, so an idle session does not pay for this.
const SESSION_EVENT_QUEUE_LENGTH: usize = 65_536;

#[derive(Debug, thiserror::Error)]
#[error("the node is stopping")]
pub(crate) struct EngineStopped;

/// Whether the node accepts publishes and is current (C1) and, if not, the reason.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Readiness {
    Starting,
    /// It counts as [`Staleness::Behind`] after `expires_at`, because the engine may not be running.
    Ready {
        expires_at: Instant,
    },
    Refusing(RefusalReason),
    /// The node still accepts publishes, since its firm may have no other.
    Stale(Staleness),
    Stopped,
}

impl Readiness {
    pub(super) fn from_replica(replica: &Replica, clock_origin: Instant) -> Self {
        let freshness = replica.status_view().get_freshness();
        // M11: an observer never publishes, so it is ready once it serves subscribers.
        let state = replica.durable_state();
        let outage = replica.status_view().find_outage().filter(|reason| {
            *reason != RefusalReason::Recovering(Phase::Learner)
                || !state.committee().is_observer(state.node())
        });
        match (outage, freshness.staleness) {
            // Each cause precedes its effect: a full file system stalls the log, and a node with a
            // stalled log loses its peers.
            (Some(reason @ RefusalReason::DiskFull { .. }), _) => Self::Refusing(reason),
            (_, Some(staleness @ Staleness::DiskStalled)) | (None, Some(staleness)) => {
                Self::Stale(staleness)
            }
            (Some(reason), _) => Self::Refusing(reason),
            (None, None) => Self::Ready { expires_at: clock_origin + freshness.expires_at },
        }
    }

    /// Whether a publish can get its receipt now.
    pub(crate) fn can_publish(&self) -> bool {
        matches!(
            self,
            Self::Ready { .. } | Self::Stale(Staleness::Behind | Staleness::Unverified { .. })
        )
    }

    pub(crate) fn is_ready(&self) -> bool {
        matches!(*self, Self::Ready { expires_at } if is_unexpired(expires_at))
    }
}

/// C1: whether a result of the replica that is valid until `expires_at` still holds.
fn is_unexpired(expires_at: Instant) -> bool {
    Instant::now() <= expires_at
}

impl fmt::Display for Readiness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Starting => write!(formatter, "the node is starting"),
            Self::Ready { .. } if self.is_ready() => write!(formatter, "ready"),
            Self::Ready { .. } => write!(formatter, "{}", Staleness::Behind),
            Self::Refusing(reason) => write!(formatter, "{reason}"),
            Self::Stale(staleness) => write!(formatter, "{staleness}"),
            Self::Stopped => write!(formatter, "{EngineStopped}"),
        }
    }
}

pub(super) enum Request {
    /// The first submission of a session carries `events`, and thereby opens the session.
    Submit {
        session: SessionId,
        events: Option<mpsc::Sender<SessionEvent>>,
        submission: Submission,
    },
    Overflow(SessionId, ProducerName, u64),
    Probe,
    Endorsements(EndorsementRequest, oneshot::Sender<Option<Vec<Signed<Endorsement>>>>),
    Drain,
    Inspect(Box<dyn FnOnce(&Replica) + Send>),
    Consumer(ConsumerRequest),
    Directory(DirectoryRequest),
}

pub(super) enum SessionSignal {
    Resume(SessionId),
    Close(SessionId),
}

/// Signals that can neither wait for channel capacity (`Drop` cannot await) nor be lost. A session
/// has at most one of each kind pending, which bounds the list.
#[derive(Default)]
pub(super) struct SessionSignals {
    pending: Mutex<Vec<SessionSignal>>,
    notify: Notify,
}

impl SessionSignals {
    fn push(&self, signal: SessionSignal) {
        self.pending.lock().push(signal);
        self.notify.notify_one();
    }

    pub(super) async fn wait_for_signals(&self) {
        self.notify.notified().await;
    }

    pub(super) fn take_signals(&self) -> Vec<SessionSignal> {
        std::mem::take(&mut self.pending.lock())
    }
}

/// The engine's ends of the channels of an [`EngineHandle`].
pub(super) struct ClientInputs {
    pub(super) requests: mpsc::Receiver<Request>,
    pub(super) signals: Arc<SessionSignals>,
}

#[derive(Clone)]
pub(crate) struct EngineHandle {
    requests: mpsc::Sender<Request>,
    signals: Arc<SessionSignals>,
    next_session_id: Arc<AtomicU64>,
    deliveries: watch::Receiver<()>,
    readiness: watch::Receiver<Readiness>,
    /// The replica's time is the duration since this instant.
    pub(super) clock_origin: Instant,
    pub(crate) metrics: Arc<Metrics>,
    /// C2: the highest that the engine has not taken yet.
    pub(super) subscriber_lag_ms: Arc<AtomicU64>,
    /// By peer.
    pub(super) received_bytes: Arc<[AtomicU64]>,
    /// The latest epoch in the log, and the entered one.
    pub(super) epochs: watch::Sender<(u64, u64)>,
}

impl EngineHandle {
    pub(super) fn new(
        deliveries: watch::Receiver<()>,
        readiness: watch::Receiver<Readiness>,
    ) -> (Self, ClientInputs) {
        let (requests, request_receiver) = mpsc::channel(REQUEST_QUEUE_LENGTH);
        let signals = Arc::<SessionSignals>::default();
        let inputs = ClientInputs { requests: request_receiver, signals: signals.clone() };
        let received_bytes = (0..Committee::MAX_SIZE).map(|_| AtomicU64::new(0)).collect();
        let (next_session_id, metrics) = (Arc::default(), Arc::default());
        (
            Self {
                requests,
                signals,
                next_session_id,
                deliveries,
                readiness,
                clock_origin: Instant::now(),
                metrics,
                subscriber_lag_ms: Arc::default(),
                received_bytes,
                epochs: watch::Sender::default(),
            },
            inputs,
        )
    }

    pub(crate) fn open_session(&self) -> Session {
        let (event_sender, events) = mpsc::channel(SESSION_EVENT_QUEUE_LENGTH);
        Session {
            id: SessionId(self.next_session_id.fetch_add(1, Ordering::Relaxed)),
            requests: self.requests.clone(),
            signals: self.signals.clone(),
            event_sender: Some(event_sender),
            events,
        }
    }

    pub(crate) async fn get_status(&self) -> Result<Status, EngineStopped> {
        self.inspect_replica(|replica| replica.status_view().get_status()).await
    }

    pub(crate) async fn request_probe(&self) -> Result<(), EngineStopped> {
        self.requests.send(Request::Probe).await.map_err(|_| EngineStopped)
    }

    /// M14: asks the voters for their endorsements, and waits for `f+1`. The caller must set a timeout.
    pub(crate) async fn collect_endorsements(
        &self,
        request: EndorsementRequest,
    ) -> Result<Vec<Signed<Endorsement>>, EngineStopped> {
        loop {
            match self.call_engine(|reply| Request::Endorsements(request, reply)).await? {
                Some(endorsements) => return Ok(endorsements),
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Calls [`Replica::start_drain`], and waits while `is_pending` holds.
    pub(crate) async fn drain_while(
        &self,
        is_pending: fn(&Replica) -> bool,
    ) -> Result<(), EngineStopped> {
        self.requests.send(Request::Drain).await.map_err(|_| EngineStopped)?;
        while self.inspect_replica(is_pending).await? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// C1: why the node is not current, and the age of the peers' reports that it has caught up with.
    pub(crate) async fn get_freshness(
        &self,
    ) -> Result<(Option<Staleness>, Option<Duration>), EngineStopped> {
        let freshness =
            self.inspect_replica(|replica| replica.status_view().get_freshness()).await?;
        let now = self.clock_origin.elapsed();
        let lag = freshness.verified_at.map(|time| now.saturating_sub(time));
        let has_expired = !is_unexpired(self.clock_origin + freshness.expires_at);
        Ok((freshness.staleness.or(has_expired.then_some(Staleness::Behind)), lag))
    }

    pub(crate) async fn get_dissemination_status(
        &self,
    ) -> Result<DisseminationStatus, EngineStopped> {
        self.inspect_replica(|replica| replica.status_view().get_dissemination_status()).await
    }

    pub(crate) async fn get_governance_report(&self) -> Result<GovernanceReport, EngineStopped> {
        self.inspect_replica(|replica| replica.status_view().get_governance_report()).await
    }

    /// Applies `convert` to the approved change and to each proposal that collects approvals.
    pub(crate) async fn map_ballots<T: Send + 'static>(
        &self,
        convert: fn(&Ballot, &Committee) -> T,
    ) -> Result<Vec<T>, EngineStopped> {
        self.inspect_replica(move |replica| {
            let state = replica.durable_state();
            state.list_open_ballots().map(|ballot| convert(ballot, state.committee())).collect()
        })
        .await
    }

    pub(crate) async fn diagnose_members(&self) -> Result<Vec<MemberDiagnosis>, EngineStopped> {
        self.inspect_replica(|replica| replica.status_view().diagnose_members()).await
    }

    /// `node` is any node of the producer's firm.
    pub(crate) async fn get_producer_progress(
        &self,
        node: NodeId,
        producer: ProducerName,
    ) -> Result<ProducerProgress, EngineStopped> {
        self.inspect_replica(move |replica| {
            replica.status_view().get_producer_progress(node, &producer)
        })
        .await
    }

    async fn inspect_replica<T: Send + 'static>(
        &self,
        inspect: impl FnOnce(&Replica) -> T + Send + 'static,
    ) -> Result<T, EngineStopped> {
        self.call_engine(|reply| {
            // The caller may have been cancelled.
            Request::Inspect(Box::new(|replica| drop(reply.send(inspect(replica)))))
        })
        .await
    }

    pub(super) async fn call_engine<T>(
        &self,
        create_request: impl FnOnce(oneshot::Sender<T>) -> Request,
    ) -> Result<T, EngineStopped> {
        let (reply, response) = oneshot::channel();
        self.requests.send(create_request(reply)).await.map_err(|_| EngineStopped)?;
        response.await.map_err(|_| EngineStopped)
    }

    pub(crate) async fn get_evidence(
        &self,
        node: NodeId,
    ) -> Result<Option<Evidence>, EngineStopped> {
        self.inspect_replica(move |replica| replica.durable_state().get_evidence(node).cloned())
            .await
    }

    /// The size of all messages from `peer` since the start.
    pub(crate) fn get_received_bytes(&self, peer: NodeId) -> u64 {
        self.received_bytes[peer.index()].load(Ordering::Relaxed)
    }

    pub(crate) fn report_subscriber_lag(&self, lag: Duration) {
        self.subscriber_lag_ms.fetch_max(lag.as_millis() as u64, Ordering::Relaxed);
    }

    /// Changes after each commit that makes further deliveries readable from the store.
    pub(crate) fn watch_deliveries(&self) -> watch::Receiver<()> {
        self.deliveries.clone()
    }

    pub(crate) fn watch_epochs(&self) -> watch::Receiver<(u64, u64)> {
        let mut epochs = self.epochs.subscribe();
        epochs.mark_changed();
        epochs
    }

    pub(crate) fn watch_ready(&self) -> watch::Receiver<Readiness> {
        self.readiness.clone()
    }
}

/// One Publish stream. Dropping it closes the session; its queued submissions are discarded.
pub(crate) struct Session {
    id: SessionId,
    requests: mpsc::Sender<Request>,
    signals: Arc<SessionSignals>,
    event_sender: Option<mpsc::Sender<SessionEvent>>,
    events: mpsc::Receiver<SessionEvent>,
}

impl Session {
    /// Waits only for capacity in the engine's queue, never for this session's events to be read.
    pub(crate) async fn submit(&mut self, submission: Submission) -> Result<(), EngineStopped> {
        let permit = self.requests.reserve().await.map_err(|_| EngineStopped)?;
        let events = self.event_sender.take();
        permit.send(Request::Submit { session: self.id, events, submission });
        Ok(())
    }

    /// Has the messages from `first_number` on refused. The session must have had a submission.
    pub(crate) async fn report_overflow(
        &self,
        producer: ProducerName,
        first_number: u64,
    ) -> Result<(), EngineStopped> {
        let request = Request::Overflow(self.id, producer, first_number);
        self.requests.send(request).await.map_err(|_| EngineStopped)
    }

    /// Continues after a [`SessionEvent::Compare`] whose fingerprints were all equal.
    pub(crate) fn resume(&self) {
        self.signals.push(SessionSignal::Resume(self.id));
    }

    /// Returns `None` once the engine has stopped or the event queue has overflowed; the outcome of
    /// the unresolved messages is then unknown. Cancel-safe.
    pub(crate) async fn next_event(&mut self) -> Option<SessionEvent> {
        self.events.recv().await
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // The signal can overtake the first submission. Closing the channel first lets the engine
        // recognize that submission as stale.
        self.events.close();
        self.signals.push(SessionSignal::Close(self.id));
    }
}
