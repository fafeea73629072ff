//! A producer's task: after each attempt it decides whether to try again, and on which node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rivenhall_api::proto::{self, RefusalReason};
use rivenhall_protocol::{Cursor, NodeId};
use tokio::time::Instant;

use super::attempt::{Attempt, AttemptEnd};
use super::pacer::RequestPacer;
use super::stream::PublishStream;
use super::{ProducerOptions, Shared};
use crate::selector::{NodeSelector, compute_deadline};
use crate::{Error, FailureReason};

/// A stall under load extends the failover timeout for this long, even if receipts follow. So producers that
/// overload each node in turn move ever more slowly.
const STALL_COST: Duration = Duration::from_secs(30);
const MAX_RECENT_STALLS: u32 = 2;

/// The part of the producers that move to a sibling at one `OVERLOADED` refusal.
const OVERLOAD_FAILOVER_PROBABILITY: f64 = 0.25;

/// The delay after `OVERLOADED` doubles this often until a receipt arrives.
const MAX_OVERLOAD_DOUBLINGS: u32 = 3;

const COMPARISON_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct RetryLoop {
    shared: Arc<Shared>,
    selector: NodeSelector,
    previous_node: Option<NodeId>,
    pacer: RequestPacer,
    /// Each stall adds [`STALL_COST`] to this time, which thereby counts the recent ones.
    stall_debt_time: Instant,
}

/// What has happened since the last receipt, or since the window was last empty.
pub(super) struct Progress {
    pub(super) time: Instant,
    pub(super) stall_count: u32,
    overload_count: u32,
    /// A refusal explains a timeout better than the connection errors that follow it.
    last_refusal: Option<FailureReason>,
    /// The nodes that would give the same answer again, although another node might not.
    exhausted_nodes: BTreeMap<NodeId, AttemptFailure>,
}

/// What the window fails with if the producer gives up.
struct AttemptFailure {
    reason: FailureReason,
    next_free_sequence: Option<u64>,
}

enum RetryPolicy {
    /// On any node until the timeout, and on this one after the delay.
    UntilTimeout(Duration),
    /// Like `UntilTimeout`, but usually on this node.
    Overloaded(Duration),
    OncePerNode,
    Never,
}

impl RetryLoop {
    pub(super) fn new(shared: Arc<Shared>, selector: NodeSelector) -> Self {
        Self {
            shared,
            selector,
            previous_node: None,
            pacer: RequestPacer::default(),
            stall_debt_time: Instant::now(),
        }
    }

    pub(super) async fn run(mut self) {
        while self.wait_for_messages().await {
            if let Err(AttemptFailure { reason, next_free_sequence }) = self.send_until_idle().await
            {
                self.shared.window.lock().fail_all(reason, next_free_sequence);
            }
        }
    }

    /// Returns false once the producer is dropped and every message has an outcome.
    async fn wait_for_messages(&self) -> bool {
        loop {
            {
                let window = self.shared.window.lock();
                if !window.is_empty() || window.is_closed {
                    return !window.is_empty();
                }
            }
            self.shared.changed.notified().await;
        }
    }

    async fn send_until_idle(&mut self) -> Result<(), AttemptFailure> {
        let Self { shared, selector, previous_node, pacer, stall_debt_time } = self;
        let options = &shared.options;
        let mut progress = Progress::new();
        let mut last_reason = None;
        loop {
            let deadline = progress.compute_deadline(options);
            // The large futures are boxed, so that a producer without a stream is small.
            let stream = match Box::pin(selector.call_until(deadline, PublishStream::open)).await {
                Ok(stream) => stream,
                Err(error) if error.is_temporary() => {
                    return Err(progress.into_timeout(options, error.into()));
                }
                Err(error) => return Err(AttemptFailure::new(error)),
            };
            let (endpoint, node_count) = (&selector.endpoint().clone(), selector.node_count());
            let node = endpoint.node;
            // Nodes are tried in a cycle, so each other node is exhausted too, or unavailable.
            if let Some(failure) = progress.exhausted_nodes.remove(&node) {
                return Err(failure);
            }
            if let Some(reason) = last_reason.take_if(|_| deadline <= Instant::now()) {
                return Err(progress.into_timeout(options, reason));
            }
            if previous_node.replace(node).is_some_and(|previous| previous != node) {
                shared.window.lock().counters.failover_count += 1;
            }

            let input = &selector.get_input_monitor();
            let attempt = Attempt {
                shared,
                endpoint,
                connection: selector.get_connection(),
                input,
                pacer,
                stall_debt_time: *stall_debt_time,
                node_count,
                progress: &mut progress,
            };
            let (failure, policy) = match Box::pin(attempt.run(stream)).await {
                AttemptEnd::Idle => return Ok(()),
                AttemptEnd::Refused(refusal)
                    if refusal.reason() == RefusalReason::SequenceConflict =>
                {
                    let next_sequence = refusal.next_producer_sequence;
                    match Box::pin(shared.compare_originals(next_sequence)).await {
                        Ok(true) => {
                            shared.window.lock().mark_uncompared(next_sequence);
                            last_reason = None;
                            continue;
                        }
                        Ok(false) => {
                            (AttemptFailure::from_refusal(node, &refusal), RetryPolicy::Never)
                        }
                        Err(error) => {
                            shared.window.lock().mark_uncompared(next_sequence);
                            // The original may be accepted, and not delivered yet.
                            let policy = match error {
                                Error::Unavailable(_) | Error::NotFound(_) => {
                                    RetryPolicy::UntilTimeout(COMPARISON_RETRY_DELAY)
                                }
                                _ => RetryPolicy::Never,
                            };
                            (AttemptFailure::new(FailureReason::CannotCompare(error)), policy)
                        }
                    }
                }
                AttemptEnd::Refused(refusal) => {
                    let failure = AttemptFailure::from_refusal(node, &refusal);
                    progress.last_refusal = Some(failure.reason.clone());
                    (failure, shared.select_policy(&refusal))
                }
                end @ (AttemptEnd::Stalled(duration) | AttemptEnd::Queued(duration)) => {
                    // A node that has failed after prompt receipts is no sign of overload, so the
                    // whole window is sent at once, and the next failover is as fast.
                    if matches!(end, AttemptEnd::Queued(_))
                        || progress.stall_count > 0
                        || !pacer.get_lateness().is_zero()
                    {
                        shared.window.lock().limit_resend();
                        let now = Instant::now();
                        *stall_debt_time = (now.max(*stall_debt_time) + STALL_COST)
                            .min(now + MAX_RECENT_STALLS * STALL_COST);
                    }
                    progress.stall_count += 1;
                    let error = Error::new_unresponsive(endpoint, duration);
                    // On a slow link, abandoned receipts would delay those of the next attempt.
                    selector.close_connection();
                    (AttemptFailure::new(error), RetryPolicy::UntilTimeout(Duration::ZERO))
                }
                AttemptEnd::Failed(error) if error.is_temporary() => {
                    (AttemptFailure::new(error), RetryPolicy::UntilTimeout(Duration::ZERO))
                }
                AttemptEnd::Failed(error) => (AttemptFailure::new(error), RetryPolicy::OncePerNode),
            };
            tracing::debug!(reason = %failure.reason, "a publish attempt ended");
            last_reason = Some(failure.reason.clone());
            match policy {
                RetryPolicy::Never => return Err(failure),
                RetryPolicy::UntilTimeout(_) | RetryPolicy::Overloaded(_)
                    if progress.time.elapsed() >= options.timeout =>
                {
                    return Err(progress.into_timeout(options, failure.reason));
                }
                RetryPolicy::UntilTimeout(retry_delay) => {
                    selector.skip_node(add_jitter(retry_delay))
                }
                RetryPolicy::Overloaded(retry_delay) => {
                    let factor = 1 << progress.overload_count.min(MAX_OVERLOAD_DOUBLINGS);
                    progress.overload_count += 1;
                    selector.delay_node(add_jitter(retry_delay * factor));
                    // The others keep their node, so that its sibling does not get all of the load.
                    if progress.overload_count > MAX_OVERLOAD_DOUBLINGS
                        || rand::random_bool(OVERLOAD_FAILOVER_PROBABILITY)
                    {
                        selector.select_next_node();
                    }
                }
                RetryPolicy::OncePerNode => {
                    progress.exhausted_nodes.insert(node, failure);
                    selector.skip_node(Duration::ZERO);
                }
            }
        }
    }
}

pub(super) fn count_recent_stalls(debt_time: Instant) -> u32 {
    (debt_time - Instant::now()).div_duration_f64(STALL_COST).ceil() as u32
}

/// Producers that were refused together return at different times, and none before `delay`.
fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(rand::random_range(1.0..1.5))
}

/// Gives every message an outcome even if the runtime is shut down.
impl Drop for RetryLoop {
    fn drop(&mut self) {
        let mut window = self.shared.window.lock();
        window.is_closed = true;
        window.end_attempt();
        window.fail_all(Error::Shutdown.into(), None);
    }
}

impl Shared {
    /// `refusal` is for the window's first message.
    fn select_policy(&self, refusal: &proto::Refusal) -> RetryPolicy {
        use RefusalReason::{
            MissingMessage, MissingRequirement, ProducerExpired, SequenceGap, TooOldToCompare,
        };
        if let Some(retry_delay_ms) = refusal.retry_delay_ms {
            let retry_delay = Duration::from_millis(retry_delay_ms.into());
            return match refusal.reason() {
                RefusalReason::Overloaded => RetryPolicy::Overloaded(retry_delay),
                _ => RetryPolicy::UntilTimeout(retry_delay),
            };
        }
        if refusal
            .producer_expiry_unix_ms
            .is_some_and(|it| self.window.lock().replace_unused_name(it))
        {
            return RetryPolicy::UntilTimeout(Duration::ZERO);
        }
        match refusal.reason() {
            MissingRequirement | ProducerExpired | TooOldToCompare => RetryPolicy::OncePerNode,
            MissingMessage if self.has_unproven_after() => RetryPolicy::OncePerNode,
            SequenceGap if self.has_unproven_predecessor() => RetryPolicy::OncePerNode,
            // The client has seen what is missing, so the node is only behind (P1).
            MissingMessage | SequenceGap => RetryPolicy::UntilTimeout(Duration::ZERO),
            _ => RetryPolicy::Never,
        }
    }

    /// Whether the window's first message depends on something that may not exist.
    pub(super) fn has_unproven_dependency(&self) -> bool {
        let has_requirement = (self.window.lock().publications().next())
            .is_some_and(|publication| !publication.requires.is_empty());
        has_requirement || self.has_unproven_after() || self.has_unproven_predecessor()
    }

    fn has_unproven_after(&self) -> bool {
        if self.options.attach_observed
            && self.client.observed.get_unconfirmed() != Cursor::default()
        {
            return true;
        }
        (self.window.lock().publications().next())
            .is_some_and(|publication| !self.client.observed.covers_all(&publication.after))
    }

    fn has_unproven_predecessor(&self) -> bool {
        let first_sequence = self.window.lock().first_sequence();
        first_sequence > 1 && first_sequence == self.options.first_sequence
    }
}

impl Progress {
    pub(super) fn new() -> Self {
        let exhausted_nodes = BTreeMap::new();
        Self {
            time: Instant::now(),
            stall_count: 0,
            overload_count: 0,
            last_refusal: None,
            exhausted_nodes,
        }
    }

    pub(super) fn compute_deadline(&self, options: &ProducerOptions) -> Instant {
        compute_deadline(self.time, options.timeout)
    }

    fn into_timeout(self, options: &ProducerOptions, last_reason: FailureReason) -> AttemptFailure {
        let cause = Arc::new(self.last_refusal.unwrap_or(last_reason));
        AttemptFailure::new(FailureReason::Timeout { timeout: options.timeout, cause })
    }
}

impl AttemptFailure {
    fn new(reason: impl Into<FailureReason>) -> Self {
        Self { reason: reason.into(), next_free_sequence: None }
    }

    fn from_refusal(node: NodeId, refusal: &proto::Refusal) -> Self {
        let (reason, description) = (refusal.reason(), refusal.description.clone());
        let has_wrong_sequence =
            matches!(reason, RefusalReason::SequenceConflict | RefusalReason::SequenceGap);
        Self {
            reason: FailureReason::NodeRefusal { node, reason, description },
            next_free_sequence: has_wrong_sequence.then_some(refusal.next_producer_sequence),
        }
    }
}
