//! A producer's options, their defaults and their limits.

use std::time::Duration;

use rivenhall_api::MAX_DEPENDENCY_TIMEOUT;
use rivenhall_protocol::{InvalidInput, MAX_PRODUCER_SEQUENCE, NodeId, ProducerName};

#[derive(Clone, Debug)]
pub struct ProducerOptions {
    /// Unique in the firm. A name lets the application repeat a publish after its own restart, and
    /// lets other messages require this producer's. `None` selects a random name.
    pub name: Option<ProducerName>,
    /// The number of the first message: the next free one, or a used one to repeat its content.
    pub first_sequence: u64,
    /// How long the producer retries without receiving any receipt. It does not interrupt a request
    /// or a receipt that is crossing a slow link.
    /// The default is 30 s.
    pub timeout: Duration,
    /// How long each node waits for `after`, `requires` or the preceding number. It is shortened
    /// as needed for all of the profile's nodes to answer within `timeout`.
    /// The default is 5 s, and the maximum 600 s.
    pub dependency_timeout: Duration,
    /// How long a connected node may send no receipt before the producer tries another. A node
    /// that does not answer a status probe either is left after a third of it, and one that still
    /// certifies other messages after one to five times as long. It grows with late receipts and
    /// with each failover. A node whose receipts take a third of it is left if only that node is behind its peers.
    /// The default is 3 s. It is shortened to the node's share of `timeout`, but not below 1.5 s.
    pub failover_timeout: Duration,
    /// The limit on the size of all messages without an outcome. A larger message is sent alone.
    /// The default is 64 MiB.
    pub window_bytes: usize,
    /// Whether each message is ordered after everything that the client has read or had certified.
    /// The default is true.
    pub attach_observed: bool,
    /// Whether each receipt carries a verified certificate. Verification costs a quorum of
    /// signature checks per batch and response.
    pub request_certificates: bool,
    /// The node to try first. The default is the last one that answered the client.
    pub preferred_node: Option<NodeId>,
}

impl Default for ProducerOptions {
    fn default() -> Self {
        Self {
            name: None,
            first_sequence: 1,
            timeout: Duration::from_secs(30),
            dependency_timeout: Duration::from_secs(5),
            // Ten times the latency of a receipt in a worldwide committee.
            failover_timeout: Duration::from_secs(3),
            // About 100,000 messages of 2 KB per second at that latency of 300 ms.
            window_bytes: 64 << 20,
            attach_observed: true,
            request_certificates: false,
            preferred_node: None,
        }
    }
}

impl ProducerOptions {
    pub fn new_named(name: ProducerName, first_sequence: u64) -> Self {
        Self { name: Some(name), first_sequence, ..Self::default() }
    }

    pub(super) fn validate(&self) -> Result<(), InvalidInput> {
        if self.name.is_none() && self.first_sequence != 1 {
            let rule = "an unnamed producer starts at 1; set a producer name";
            return Err(InvalidInput::new("first_sequence", self.first_sequence, rule));
        }
        let min_timeout = Duration::from_millis(1);
        validate_range("first_sequence", self.first_sequence, 1, Some(MAX_PRODUCER_SEQUENCE))?;
        validate_range("window_bytes", self.window_bytes, 1, Some(u32::MAX as usize))?;
        validate_range("timeout", self.timeout, min_timeout, None)?;
        validate_range("failover_timeout", self.failover_timeout, min_timeout, None)?;
        let max_timeout = Some(MAX_DEPENDENCY_TIMEOUT);
        validate_range("dependency_timeout", self.dependency_timeout, min_timeout, max_timeout)
    }

    /// One silent node must not use up `timeout`, unless `failover_timeout` is `Duration::MAX`.
    pub(super) fn compute_failover_timeout(&self, node_count: usize) -> Duration {
        // Below this, a probe would not get one round trip between continents.
        let share = (self.timeout / node_count as u32).max(Duration::from_millis(1500));
        match self.failover_timeout {
            Duration::MAX => Duration::MAX,
            failover_timeout => failover_timeout.min(share),
        }
    }

    /// A dependency that outlasted `timeout` would be unknown instead of refused by name.
    pub(super) fn compute_dependency_timeout(&self, node_count: usize) -> Duration {
        // Left for connecting and for the round trips.
        let margin = (self.timeout / 4).min(Duration::from_secs(2));
        self.dependency_timeout.min((self.timeout - margin) / node_count as u32)
    }
}

fn validate_range<T: PartialOrd + std::fmt::Debug>(
    parameter: &'static str,
    value: T,
    minimum: T,
    maximum: Option<T>,
) -> Result<(), InvalidInput> {
    let rule = match maximum {
        _ if value < minimum => format!("expected at least {minimum:?}"),
        Some(maximum) if value > maximum => format!("expected at most {maximum:?}"),
        _ => return Ok(()),
    };
    Err(InvalidInput::new(parameter, format!("{value:?}"), rule))
}
