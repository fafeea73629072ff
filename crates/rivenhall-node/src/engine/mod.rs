//! The engine: the one task that owns the [`Replica`].
//!
//! Each iteration feeds it a group of inputs, advances it, hands its records to the log and
//! routes its outputs. The engine waits only for input, never for the disk, a peer or a session.

mod consumers;
mod handle;
mod key_directory;
mod log;
mod maintenance;
mod queries;
mod stage_trace;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rivenhall_protocol::{
    Answer, LogIndex, Output, Phase, RefusalReason, Replica, SessionEvent, SessionId,
};
use rivenhall_storage::{StoreReader, StoreWriter};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

pub(crate) use self::consumers::ConsumerList;
use self::consumers::PendingCommits;
use self::handle::{ClientInputs, Request, SessionSignal};
pub(crate) use self::handle::{EngineHandle, EngineStopped, Readiness, Session};
use self::key_directory::PendingProofs;
use self::log::Log;
pub(crate) use self::maintenance::Maintenance;
use self::queries::QueryRunner;
use self::stage_trace::StageTrace;
use crate::error::NodeError;
use crate::moderation;
use crate::peer::{PeerEvent, PeerInputs, PeerSender, ReceivedMessage};
use crate::supervisor::Supervisor;

/// Inputs per channel and iteration: a batch and an ack from each of 128 peers share one `advance`,
/// and neither peers nor clients can starve the other.
const MAX_GROUP_LENGTH: usize = 256;

pub(crate) struct Engine {
    replica: Replica,
    /// The replica's time is the duration since this instant.
    clock_origin: Instant,
    log: Log,
    store: StoreReader,
    query_runner: QueryRunner,
    /// Run on the blocking pool. The replica bounds their number.
    queries: FuturesUnordered<JoinHandle<Answer>>,
    supervisor: Supervisor,
    maintenance: Maintenance,
    readiness: watch::Sender<Readiness>,
    client_inputs: ClientInputs,
    sessions: HashMap<SessionId, mpsc::Sender<SessionEvent>>,
    commits: PendingCommits,
    proofs: PendingProofs,
    peer_inputs: PeerInputs,
    /// While the log is busy, a frame counts against its peer's byte share until it is durable.
    unsynced_frames: VecDeque<(LogIndex, OwnedSemaphorePermit)>,
    /// Indexed by node; `None` while disconnected.
    peers: Vec<Option<PeerSender>>,
    epochs: watch::Sender<(u64, u64)>,
    received_bytes: Arc<[AtomicU64]>,
    subscriber_lag_ms: Arc<AtomicU64>,
}

impl Engine {
    /// The caller runs the engine as a task. Commits run on the blocking pool of `log_runtime`.
    pub(crate) fn new(
        replica: Replica,
        writer: StoreWriter,
        log_runtime: Handle,
        store: StoreReader,
        maintenance: Maintenance,
        peer_inputs: PeerInputs,
        supervisor: Supervisor,
    ) -> (Self, EngineHandle) {
        let (deliveries, delivery_receiver) = watch::channel(());
        let (readiness, readiness_receiver) = watch::channel(Readiness::Starting);
        let (handle, client_inputs) = EngineHandle::new(delivery_receiver, readiness_receiver);
        let stage_trace = StageTrace::new(replica.durable_state().node());
        let metrics = handle.metrics.clone();
        let log =
            Log::new(writer, log_runtime, supervisor.clone(), deliveries, stage_trace, metrics);
        let engine = Self {
            replica,
            clock_origin: handle.clock_origin,
            log,
            query_runner: QueryRunner::new(store.clone(), supervisor.clone()),
            store,
            queries: FuturesUnordered::new(),
            supervisor,
            maintenance,
            readiness,
            client_inputs,
            sessions: HashMap::new(),
            commits: PendingCommits::default(),
            proofs: PendingProofs::default(),
            peer_inputs,
            unsynced_frames: VecDeque::new(),
            peers: Vec::new(),
            epochs: handle.epochs.clone(),
            subscriber_lag_ms: handle.subscriber_lag_ms.clone(),
            received_bytes: handle.received_bytes.clone(),
        };
        (engine, handle)
    }

    pub(crate) async fn run(mut self) {
        let mut timer = pin!(sleep_until(self.clock_origin));
        let (mut events, mut messages, mut requests) = (Vec::new(), Vec::new(), Vec::new());
        while self.replica.phase() != Phase::Halted {
            let is_backlogged = self.replica.is_backlogged();
            let poll_interval = self.replica.get_input_poll_interval();
            moderation::set_schedule(poll_interval, timer.deadline().into_std());
            tokio::select! {
                () = &mut timer => {}
                () = self.log.wait_for_commit() => {}
                Some(report) = self.maintenance.reports.recv() => {
                    self.replica.handle_maintenance(self.clock_origin.elapsed(), report);
                }
                () = self.client_inputs.signals.wait_for_signals() => {}
                Some(result) = self.queries.next() => match result {
                    Ok(answer) => self.replica.handle_answer(self.clock_origin.elapsed(), answer),
                    Err(_) => self.supervisor.report_failure(NodeError::Panicked("store query")),
                },
                Some(request) = self.client_inputs.requests.recv() => requests.push(request),
                Some(event) = self.peer_inputs.events.recv() => events.push(event),
                Some(message) = self.peer_inputs.messages.recv(), if !is_backlogged => {
                    messages.push(message);
                }
            }
            if poll_interval.is_some()
                && !messages.is_empty()
                && self.peer_inputs.messages.len() < MAX_GROUP_LENGTH
            {
                // The other connections of this wake-up share the iteration.
                tokio::task::yield_now().await;
            }
            if !is_backlogged {
                fill_group(&mut messages, &mut self.peer_inputs.messages);
            }
            // Events are received after the messages and handled before them, so that a message
            // does not overtake the event that announces its connection.
            fill_group(&mut events, &mut self.peer_inputs.events);
            fill_group(&mut requests, &mut self.client_inputs.requests);

            self.handle_commit();
            events.drain(..).for_each(|event| self.handle_peer_event(event));
            self.handle_peer_messages(&mut messages);
            self.handle_client_inputs(&mut requests);
            self.replica.advance(self.clock_origin.elapsed());
            let commit_deadline = self.log.submit_records(&mut self.replica);
            self.route_outputs();
            let stall_deadline = self.log.show_unsynced(&mut self.replica, &self.store);
            self.proofs.send_proofs(&mut self.replica);
            self.publish_readiness();

            let deadline = self.clock_origin + self.replica.poll_timeout();
            let deadline =
                commit_deadline.into_iter().chain(stall_deadline).fold(deadline, Instant::min);
            if deadline != timer.deadline() {
                timer.as_mut().reset(deadline);
            }
        }
        // S2: the last record marks the disk loss.
        self.log.start_commit(&mut self.replica);
        let passed_seal = self.replica.durable_state().find_passed_seal();
        let version = self.replica.find_unsupported_version().map(NodeError::ProtocolVersion);
        let revoked = self.replica.durable_state().find_revoked_statement();
        let error = version.or(passed_seal.map(NodeError::PassedSeal));
        let error = error.or(revoked.map(NodeError::RevokedStatement));
        self.supervisor.report_failure(error.unwrap_or(NodeError::Halted));
    }

    fn handle_commit(&mut self) {
        if let Some(progress) = self.log.poll_progress() {
            self.replica.handle_durable(progress.durable_index);
            self.replica.handle_disk_full(progress.is_disk_full);
            self.unsynced_frames.retain(|&(index, _)| index > progress.durable_index);
            let epochs = (
                self.store.committee().epoch(),
                self.replica.durable_state().entered_committee().epoch(),
            );
            self.epochs.send_if_modified(|current| std::mem::replace(current, epochs) != epochs);
            // What this commit released need not wait for the rest of the iteration.
            self.route_outputs();
        }
    }

    fn handle_peer_event(&mut self, event: PeerEvent) {
        match event {
            PeerEvent::Connected(peer, sender) => {
                self.peers.resize_with(self.peers.len().max(peer.index() + 1), || None);
                self.peers[peer.index()] = Some(sender);
                self.replica.handle_connected(peer);
            }
            PeerEvent::Disconnected(peer) => {
                self.peers[peer.index()] = None;
                self.replica.handle_disconnected(peer);
            }
            PeerEvent::RoundTrip(peer, duration) => self.replica.handle_round_trip(peer, duration),
            PeerEvent::Overhead { peer, size_bytes } => {
                self.received_bytes[peer.index()].fetch_add(size_bytes, Ordering::Relaxed);
            }
            PeerEvent::Fault(peer, reason) => self.replica.handle_fault(peer, reason),
        }
    }

    fn handle_peer_messages(&mut self, messages: &mut Vec<ReceivedMessage>) {
        let now = self.clock_origin.elapsed();
        for received in messages.drain(..) {
            let size_bytes = received.byte_permit.num_permits() as u64;
            self.received_bytes[received.peer.index()].fetch_add(size_bytes, Ordering::Relaxed);
            self.replica.count_traffic(received.peer, &received.message, size_bytes as usize);
            let old_index = self.replica.durable_state().last_index();
            let queue_delay = self.clock_origin + now - received.expected_at;
            self.replica.handle_queue_delay(received.peer, queue_delay);
            self.replica.handle_message(now, received.peer, received.message);
            let index = self.replica.durable_state().last_index();
            if index > old_index && self.replica.is_log_busy() {
                self.unsynced_frames.push_back((index, received.byte_permit));
            }
        }
    }

    fn handle_client_inputs(&mut self, requests: &mut Vec<Request>) {
        let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.replica.handle_wall_clock(self.clock_origin.elapsed(), unix_time.as_millis() as u64);
        let lag_ms = self.subscriber_lag_ms.swap(0, Ordering::Relaxed);
        self.replica.handle_subscriber_lag(Duration::from_millis(lag_ms));
        requests.drain(..).for_each(|request| self.handle_request(request));
        for signal in self.client_inputs.signals.take_signals() {
            match signal {
                SessionSignal::Resume(session) => self.replica.resume_session(session),
                SessionSignal::Close(session) => self.close_session(session),
            }
        }
    }

    fn handle_request(&mut self, request: Request) {
        match request {
            Request::Submit { session, events, submission } => {
                if let Some(events) = events.filter(|events| !events.is_closed()) {
                    self.sessions.insert(session, events);
                }
                if self.sessions.contains_key(&session) {
                    self.replica.handle_submission(session, submission);
                }
            }
            Request::Overflow(session, producer, first_number) => {
                self.replica.handle_overflow(session, producer, first_number);
            }
            Request::Consumer(request) => self.commits.handle_request(request, &mut self.replica),
            Request::Directory(request) => self.proofs.handle_request(request, &mut self.replica),
            Request::Drain => self.replica.start_drain(),
            Request::Endorsements(request, reply) => {
                _ = reply
                    .send(self.replica.poll_endorsements(self.clock_origin.elapsed(), request));
            }
            Request::Probe => self.replica.request_probe(),
            Request::Inspect(inspect) => inspect(&self.replica),
        }
    }

    fn close_session(&mut self, session: SessionId) {
        if self.sessions.remove(&session).is_some() {
            self.replica.close_session(session);
        }
    }

    fn route_outputs(&mut self) {
        while let Some(output) = self.replica.poll_output() {
            match output {
                Output::Send(peer, outgoing) => {
                    if let Some(Some(sender)) = self.peers.get_mut(peer.index()) {
                        sender.enqueue(outgoing);
                    }
                }
                Output::Broadcast(outgoing) => {
                    for sender in self.peers.iter_mut().flatten() {
                        sender.enqueue(outgoing.clone());
                    }
                }
                Output::Query(query) => self.queries.push(self.query_runner.spawn_query(query)),
                Output::Committed(id) => self.commits.finish_commit(id),
                Output::Maintain(request) => self.maintenance.submit_request(request),
                Output::Session(session, event) => {
                    // A session that loses an event must not see any later one.
                    let events = self.sessions.get(&session);
                    if events.is_some_and(|events| events.try_send(event).is_err()) {
                        self.close_session(session);
                    }
                }
            }
        }
        // Waking the writers last lets a batch and its ack share one system call.
        self.peers.iter_mut().flatten().for_each(PeerSender::wake_writer);
    }

    fn publish_readiness(&self) {
        let readiness = Readiness::from_replica(&self.replica, self.clock_origin);
        if *self.readiness.borrow() != readiness {
            if let Readiness::Refusing(reason @ RefusalReason::DiskFull { .. }) = &readiness {
                tracing::error!("refusing publishes: {reason}");
            }
            // A new expiry wakes no subscription, unless one may have seen the previous one pass.
            self.readiness.send_if_modified(|current| {
                let previous = std::mem::replace(current, readiness);
                !(previous.is_ready() && current.is_ready())
            });
        }
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.readiness.send_replace(Readiness::Stopped);
    }
}

fn fill_group<T>(group: &mut Vec<T>, channel: &mut mpsc::Receiver<T>) {
    while group.len() < MAX_GROUP_LENGTH
        && let Ok(input) = channel.try_recv()
    {
        group.push(input);
    }
}
