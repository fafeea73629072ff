//! The application's side of a producer. `window` decides numbers and outcomes, `retry` decides
//! where and whether to send again, and `attempt` runs one Publish stream.

mod attempt;
mod comparison;
mod congestion;
mod draft;
mod options;
mod pacer;
mod probe;
mod retry;
mod stream;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rivenhall_protocol::ProducerName;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use self::draft::Draft;
pub use self::options::ProducerOptions;
use self::retry::RetryLoop;
use self::window::Window;
use crate::consumer::retry_until_any_success;
use crate::outcome::get_refusal_code;
use crate::pool::Role;
use crate::{Client, Error, Failure, FailureReason, PendingOutcome, Publication};

/// Numbers messages consecutively, and retries each under its number until it has an outcome.
///
/// The first refused or unknown message **stops** the producer: every later message fails too, until
/// [`Producer::resume`]. So the certified messages are always a prefix of the published ones.
///
/// Dropping a producer does not cancel the messages that it has accepted.
///
/// # Failover
///
/// | The node | The producer |
/// |---|---|
/// | Closes the connection, or refuses for a cause other than load | Fails over at once |
/// | Is paused, unreachable or cut off from its peers, has a stalled disk, or is behind and confirms nothing | Fails over after 0.5 to 1.5 s if a sibling is ready, and otherwise after 3 s |
/// | Is current and over 1.25 s behind its peers, and so are its ready siblings | Stays, since the committee is slow |
/// | Certifies only other messages, by its own status or a sibling's | Fails over after a random 3 to 15 s if a sibling is ready and not behind, or after 4 s without any input |
/// | Refuses with `OVERLOADED` | Waits for the node's delay, which doubles up to three times. It fails over with a probability of 1/4, and at the fourth refusal |
/// | Sends receipts after over 1 s, and is over 1.25 s behind its peers | Fails over after a random 1 to 3 s if a sibling is ready and not behind. Each such move in the last 30 s adds as much again |
/// | Sends receipts late, or after over 1.5 s | Merges small requests for up to 1 s, and extends the times above up to fourfold. So does a failover from such a node in the last 30 s |
///
/// A producer neither gives up nor fails over while a slow link is still carrying its request or
/// its receipts. On a shared connection, that postpones a failover for at most half of the timeout,
/// and does not extend the timeout. A connection is replaced after 4 s without input, or after 16 s
/// if the profile has only one node.
///
/// A server that cannot prove that it is the node, such as a restarting proxy, counts as
/// unreachable. That is a final error only if all of the profile's nodes look like that, and the
/// client has never connected.
pub struct Producer {
    shared: Arc<Shared>,
    /// One permit per byte of `window_bytes`. A message holds its permits until it has an outcome.
    capacity: Arc<Semaphore>,
}

/// The state that a [`Producer`] shares with its task.
struct Shared {
    client: Client,
    options: ProducerOptions,
    window: Mutex<Window>,
    /// Wakes the task when a message is queued or the producer is dropped.
    changed: Notify,
}

/// Totals since the producer was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProducerCounters {
    pub certified_count: u64,
    pub refused_count: u64,
    pub unknown_count: u64,
    /// Transmissions of a message after its first.
    pub retry_count: u64,
    /// Refusals with a retry delay. One refusal covers all later messages of its stream.
    pub temporary_refusal_count: u64,
    /// Changes of node.
    pub failover_count: u64,
}

impl Producer {
    pub(crate) fn start(client: Client, options: ProducerOptions) -> Result<Self, Error> {
        options.validate()?;
        let selector = client.create_selector(Role::Producer, options.preferred_node)?;
        let (committee, firm) = (client.connector.committee().clone(), client.firm().to_owned());
        let client_name = client.connector.client_name();
        let window =
            Mutex::new(Window::new(committee, firm, client_name, &options, get_unix_time()));
        let capacity = Arc::new(Semaphore::new(options.window_bytes));
        let shared = Arc::new(Shared { client, options, window, changed: Notify::new() });
        tokio::spawn(RetryLoop::new(shared.clone(), selector).run());
        Ok(Self { shared, capacity })
    }

    /// Gives `publication` the next number and queues it. This waits only for space in the window,
    /// for the keys of a private message's readers, and for the committee's history if `after` names an
    /// unknown sender; await the result for the outcome.
    ///
    /// Cancel-safe: a message is queued only if this future completes.
    pub async fn publish(&self, publication: Publication) -> PendingOutcome {
        let client = &self.shared.client;
        let mut size_bytes = publication.estimate_size_bytes();
        let mut draft = Draft::from(publication);
        let preparation = async {
            self.resolve_senders(&draft.publication).await?;
            self.select_session(&mut draft).await
        };
        if let Err(reason) = preparation.await {
            return self.shared.window.lock().refuse_draft(&draft, reason);
        }
        client.resolve_payload_limit(draft.count_limited_bytes()).await;
        loop {
            let permit = self.acquire_capacity(size_bytes).await;
            let unix_time = get_unix_time();
            let mut window = self.shared.window.lock();
            if window.is_name_overdue(unix_time) && !window.is_empty() {
                size_bytes = usize::MAX;
                continue;
            }
            let pending = window.push(draft, permit, unix_time);
            drop(window);
            self.shared.changed.notify_one();
            return pending;
        }
    }

    /// Fetches the history if `after` names an unknown sender, unless the producer is stopped.
    async fn resolve_senders(&self, publication: &Publication) -> Result<(), FailureReason> {
        let (client, timeout) = (&self.shared.client, self.shared.options.timeout);
        let max_sender = publication.after.iter().map(|id| id.sender).max();
        if max_sender.is_none_or(|it| client.committee().contains(it)) || self.is_stopped() {
            return Ok(());
        }
        let max_sender = max_sender.map(|sender| sender.0.into());
        let resolve = || async { vec![client.resolve_sender(max_sender, None).await] };
        let result = Box::pin(retry_until_any_success(timeout, resolve)).await;
        result
            .map(drop)
            .map_err(|error| FailureReason::Timeout { timeout, cause: Arc::new(error.into()) })
    }

    /// A stopped producer refuses the message anyway, so it does not wait for keys.
    async fn select_session(&self, draft: &mut Draft) -> Result<(), FailureReason> {
        let Some(readers) = &draft.publication.readers else { return Ok(()) };
        if let Some(failure) = self.get_stop_failure() {
            return Err(failure.reason);
        }
        match self.shared.client.get_session(readers, self.shared.options.timeout).await {
            Err(reason @ FailureReason::InvalidInput(_)) => {
                let is_retry = Box::pin(self.shared.compare_next_original(draft)).await;
                is_retry.map_err(FailureReason::CannotCompare)?.then_some(()).ok_or(reason)
            }
            session => Ok(draft.set_session(session?)?),
        }
    }

    /// Waits until every queued message has an outcome. Concurrent publishes wait meanwhile.
    pub async fn flush(&self) {
        drop(self.acquire_capacity(usize::MAX).await);
    }

    /// Whether a message has failed since the last [`Self::resume`].
    pub fn is_stopped(&self) -> bool {
        self.shared.window.lock().is_stopped()
    }

    /// What a new message is refused with while the producer is stopped.
    pub fn get_stop_failure(&self) -> Option<Failure> {
        self.shared.window.lock().stop_failure.clone()
    }

    /// Flushes, lets a stopped producer publish again, and returns its next number.
    ///
    /// A named producer continues at its lowest number without a receipt. A number with an unknown
    /// outcome accepts only the same content again. An unnamed producer continues under a new name,
    /// so publishing an unknown message again may deliver it twice.
    pub async fn resume(&self) -> u64 {
        let _permit = self.acquire_capacity(usize::MAX).await;
        self.shared.window.lock().resume(get_unix_time())
    }

    /// The current name. That of an unnamed producer changes over time.
    pub fn name(&self) -> ProducerName {
        self.shared.window.lock().name().clone()
    }

    pub fn get_counters(&self) -> ProducerCounters {
        self.shared.window.lock().counters
    }

    /// [`ProducerCounters::temporary_refusal_count`] by reason code, such as `NO_QUORUM`.
    pub fn get_temporary_refusal_counts(&self) -> BTreeMap<&'static str, u64> {
        let counts = &self.shared.window.lock().temporary_refusal_counts;
        counts.iter().map(|(&reason, &count)| (get_refusal_code(reason), count)).collect()
    }

    /// A `size_bytes` above `window_bytes` waits for an empty window.
    async fn acquire_capacity(&self, size_bytes: usize) -> OwnedSemaphorePermit {
        let permit_count = size_bytes.min(self.shared.options.window_bytes) as u32;
        let permit = self.capacity.clone().acquire_many_owned(permit_count).await;
        permit.expect("the semaphore is never closed")
    }
}

impl Drop for Producer {
    fn drop(&mut self) {
        self.shared.window.lock().is_closed = true;
        self.shared.changed.notify_one();
    }
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
