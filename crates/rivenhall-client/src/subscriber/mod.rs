//! The application's side of a subscription: it returns messages and keeps the cursor exactly after
//! the last one returned. `stream` receives them and fails over.

mod idle;
mod message;
mod stream;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use std::{iter, vec};

use rivenhall_api::MAX_SUBJECT_PATTERNS;
use rivenhall_protocol::{Cursor, InvalidInput, MessageId, NodeId, SubjectPattern};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio_util::task::AbortOnDropHandle;

pub use self::message::DeliveredMessage;
pub(crate) use self::message::decode_batch;
use self::stream::SubscriptionStream;
use crate::observed::ObservedCursor;
use crate::pool::Role;
use crate::selector::ActiveInput;
use crate::{Client, Error};

#[derive(Clone, Debug)]
pub struct SubscribeOptions {
    /// The subscription starts after this cursor, and the client's publishes follow it from then on.
    /// The default is the beginning.
    pub cursor: Cursor,
    /// Returns only the messages of which this cursor covers a copy, which are the same on every
    /// node, and then [`Error::EndOfSubscription`].
    pub until: Option<Cursor>,
    /// Returns [`Error::EndOfSubscription`] once no message has arrived for this long, and a current
    /// node has no further one. If no node is current, it returns [`Error::Unavailable`].
    pub idle_timeout: Option<Duration>,
    /// Skips the messages that all reachable nodes have deleted when the subscription starts.
    /// Otherwise, and at any later time, a deleted message is [`Error::Deleted`].
    pub from_earliest: bool,
    /// Returns the messages that match any pattern, or all messages if there is none.
    pub subjects: Vec<SubjectPattern>,
    /// Has the node send each fingerprint. Set it if the application reads most of them, which saves
    /// it a hash of each payload. It slows a replay from disk
    /// (`journal/decisions/client-data-path.md`).
    pub request_fingerprints: bool,
    /// How long the subscriber tries while no node accepts the subscription. `Duration::MAX` never
    /// gives up. It starts again, up to three times, for a node that has a queue of TLS handshakes.
    /// The default is 30 s.
    pub timeout: Duration,
    /// How long a node may be not ready, or behind the cursor, before another one is tried.
    /// The default is 1 s.
    pub failover_timeout: Duration,
    /// The node to try first. The default is the last one that answered the client.
    pub preferred_node: Option<NodeId>,
}

impl Default for SubscribeOptions {
    fn default() -> Self {
        Self {
            cursor: Cursor::default(),
            until: None,
            idle_timeout: None,
            from_earliest: false,
            subjects: Vec::new(),
            request_fingerprints: false,
            timeout: Duration::from_secs(30),
            // Healthy nodes on different continents deliver within about 300 ms of each other.
            failover_timeout: Duration::from_secs(1),
            preferred_node: None,
        }
    }
}

/// Returns each message once and after its dependencies, also across a change of node.
///
/// An error is final. To continue, subscribe again with [`Subscriber::cursor`].
pub struct Subscriber {
    updates: mpsc::UnboundedReceiver<Result<Update, Error>>,
    /// The unread messages of the current update.
    messages: vec::IntoIter<DeliveredMessage>,
    /// Its `batch_ends` that the cursor has not passed.
    batch_ends: VecDeque<BatchEnd>,
    cursor: Cursor,
    observed: ObservedCursor,
    input: ActiveInput,
    node_id: Option<NodeId>,
    failover_count: u64,
    error: Option<Error>,
    task: AbortOnDropHandle<()>,
}

/// One decoded response.
struct Update {
    node: NodeId,
    messages: Vec<DeliveredMessage>,
    batch_ends: Vec<BatchEnd>,
    _capacity: OwnedSemaphorePermit,
}

struct BatchEnd {
    /// The batch's last message, which may be filtered out or a hidden copy (D3).
    id: MessageId,
    /// How many messages of the response follow the batch.
    later_message_count: usize,
}

impl Subscriber {
    pub(crate) fn start(client: &Client, options: SubscribeOptions) -> Result<Self, Error> {
        options.cursor.validate(client.committee())?;
        options.until.iter().try_for_each(|until| until.validate(client.committee()))?;
        if options.subjects.len() > MAX_SUBJECT_PATTERNS {
            let rule = format!("the limit is {MAX_SUBJECT_PATTERNS} patterns");
            return Err(InvalidInput::new("subjects count", options.subjects.len(), rule).into());
        }
        let selector = client.create_selector(Role::Subscriber, options.preferred_node)?;
        let (cursor, input) = (options.cursor.clone(), selector.active_input.clone());
        client.observed.register_starting_cursor(&cursor);
        // Bounded by `MAX_QUEUED_BYTES`: each update holds permits, and an error is the last entry.
        let (sender, updates) = mpsc::unbounded_channel();
        let stream = SubscriptionStream::new(client.clone(), selector, options, sender);
        Ok(Self {
            updates,
            messages: vec::IntoIter::default(),
            batch_ends: VecDeque::new(),
            cursor,
            observed: client.observed.clone(),
            input,
            node_id: None,
            failover_count: 0,
            error: None,
            task: AbortOnDropHandle::new(tokio::spawn(stream.run())),
        })
    }

    /// Waits for the next message. Cancel-safe: a cancelled call loses no message.
    pub async fn read_message(&mut self) -> Result<DeliveredMessage, Error> {
        poll_fn(|context| self.poll_ready(context)).await?;
        Ok(self.try_read_message().expect("poll_ready leaves a message"))
    }

    /// Returns the next message if it arrived together with the previous one.
    pub fn try_read_message(&mut self) -> Option<DeliveredMessage> {
        let message = self.messages.next()?;
        self.advance_cursor(iter::once(message.id()));
        Some(message)
    }

    /// The unread messages that arrived together with the previous one. The cursor does not cover them.
    pub fn peek_messages(&self) -> &[DeliveredMessage] {
        self.messages.as_slice()
    }

    /// Marks the first `count` of [`Self::peek_messages`] as read.
    pub fn consume_messages(&mut self, count: usize) {
        let ids = Vec::from_iter(self.messages.by_ref().take(count).map(|message| message.id()));
        self.advance_cursor(ids.iter().copied());
    }

    /// Waits for the next message, and returns it with those that arrived together with it.
    /// Cancel-safe: a cancelled call loses no message.
    pub async fn read_batch(&mut self) -> Result<Vec<DeliveredMessage>, Error> {
        poll_fn(|context| self.poll_ready(context)).await?;
        let messages: Vec<_> = std::mem::take(&mut self.messages).collect();
        self.advance_cursor(messages.iter().map(DeliveredMessage::id));
        Ok(messages)
    }

    /// Completes once no response has been arriving for `timeout`. Unlike a timeout on a read, it
    /// does not expire while a large message is crossing a slow link.
    pub fn wait_for_stall(&self, timeout: Duration) -> impl Future<Output = ()> + use<> {
        let input = self.input.clone();
        async move { idle::wait_for_stall(&input, timeout).await }
    }

    /// Resumes after the last message returned, on any node. Store it in the same transaction as
    /// the effects of that message. While a read waits, it advances past filtered messages.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// The node that served the latest read.
    pub fn node_id(&self) -> Option<NodeId> {
        self.node_id
    }

    /// How often [`Self::node_id`] has changed from one node to another.
    pub fn failover_count(&self) -> u64 {
        self.failover_count
    }

    /// Ends the subscription, like dropping it. Reads then fail, and [`Self::cursor`] stays valid.
    pub fn close(&mut self) {
        self.error = Some(Error::Closed);
        self.task.abort();
    }

    /// Ready once [`Self::try_read_message`] would return a message.
    pub fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Error>> {
        if let Some(error) = &self.error {
            return Poll::Ready(Err(error.clone()));
        }
        while self.messages.len() == 0 {
            let update = ready!(self.updates.poll_recv(context)).unwrap_or(Err(Error::Shutdown));
            let update = update.inspect_err(|error| self.error = Some(error.clone()))?;
            if self.node_id.replace(update.node).is_some_and(|previous| previous != update.node) {
                self.failover_count += 1;
            }
            self.messages = update.messages.into_iter();
            self.batch_ends = update.batch_ends.into();
            self.advance_cursor(iter::empty());
        }
        Poll::Ready(Ok(()))
    }

    fn advance_cursor(&mut self, ids: impl Iterator<Item = MessageId> + Clone) {
        self.observed.extend(ids.clone());
        self.cursor.extend(ids);
        let unread_count = self.messages.len();
        let is_passed = |end: &mut BatchEnd| end.later_message_count >= unread_count;
        while let Some(end) = self.batch_ends.pop_front_if(is_passed) {
            self.cursor.advance(end.id);
        }
    }
}
