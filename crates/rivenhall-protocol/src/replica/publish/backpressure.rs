//! D6: suspends the unnamed producers of the clients whose batches may starve a check.
//!
//! A request shares each connection with the batches, and its reservation expires while it is queued
//! behind them. Named producers need no such rule, because their leases expire too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::clearance::CheckSender;
use crate::state::DurableState;
use crate::types::names::ProducerKey;
use crate::types::output::ClientId;

/// If this node's batches are delivered sooner, a queue is on a connection that they bypass. No
/// window limits that queue, so a suspension might end before it has drained.
pub(super) const MIN_BACKLOG_AGE: Duration = Duration::from_secs(1);
/// Below the clients' default timeout. It is also the least time after a suspension that has failed.
const MAX_SUSPENSION: Duration = Duration::from_secs(25);
/// How long a suspension lasts once it has drained. The refused client may be trying a sibling.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
/// The smallest clients are exempt, as far as they have at most a quarter of the backlog together.
const EXEMPT_SHARE_DIVISOR: usize = 4;
/// A quarter of a large backlog would starve a check by itself. This takes 0.4 s at 300 kB/s.
const MAX_EXEMPT_BYTES: usize = 128 << 10;

#[derive(Clone, Debug)]
struct Suspension {
    producer: ProducerKey,
    started_at: Duration,
    clients: BTreeSet<ClientId>,
    /// What the other clients may have in flight together.
    max_exempt_bytes: usize,
    /// When `clients` first had nothing in flight.
    drained_at: Option<Duration>,
}

impl Suspension {
    fn get_deadline(&self) -> Duration {
        let retry_deadline = self.drained_at.map_or(Duration::MAX, |it| it + RETRY_TIMEOUT);
        retry_deadline.min(self.started_at + MAX_SUSPENSION)
    }

    /// Adds the largest clients, until the others fit into `max_exempt_bytes`.
    fn add_largest_clients(&mut self, in_flight_bytes: &BTreeMap<ClientId, usize>) {
        let mut others =
            Vec::from_iter(in_flight_bytes.iter().filter(|(id, _)| !self.clients.contains(id)));
        others.sort_by_key(|&(_, size_bytes)| size_bytes);
        let mut total_bytes = 0;
        for (&client, size_bytes) in others {
            total_bytes += size_bytes;
            if total_bytes > self.max_exempt_bytes {
                self.clients.insert(client);
                self.drained_at = None;
            }
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Backpressure {
    suspension: Option<Suspension>,
    next_suspension_at: Duration,
}

impl Backpressure {
    /// A session of `producer` is refused for lack of a clearance.
    pub(super) fn handle_refusal(
        &mut self,
        now: Duration,
        producer: ProducerKey,
        in_flight_bytes: &BTreeMap<ClientId, usize>,
        checks: &CheckSender,
        state: &DurableState,
    ) {
        if now < self.next_suspension_at || !checks.lacks_timely_responses(now, state) {
            return;
        }
        let max_exempt_bytes =
            MAX_EXEMPT_BYTES.min(in_flight_bytes.values().sum::<usize>() / EXEMPT_SHARE_DIVISOR);
        let suspension = self.suspension.get_or_insert(Suspension {
            producer,
            started_at: now,
            clients: BTreeSet::new(),
            max_exempt_bytes,
            drained_at: None,
        });
        // A backlog that outlasts that of the suspended clients is caused by the exempt ones.
        if suspension.drained_at.is_some_and(|it| now >= it + MIN_BACKLOG_AGE) {
            suspension.max_exempt_bytes = max_exempt_bytes;
        }
        suspension.add_largest_clients(in_flight_bytes);
    }

    pub(super) fn handle_admission(&mut self, producer: ProducerKey) {
        self.suspension.take_if(|it| it.producer == producer);
    }

    pub(super) fn is_suspended(&self, client: ClientId) -> bool {
        self.suspension.as_ref().is_some_and(|it| it.clients.contains(&client))
    }

    pub(super) fn advance(&mut self, now: Duration, in_flight_bytes: &BTreeMap<ClientId, usize>) {
        let Some(suspension) = &mut self.suspension else { return };
        if !suspension.clients.iter().any(|client| in_flight_bytes.contains_key(client)) {
            suspension.drained_at.get_or_insert(now);
        }
        if let Some(expired) = self.suspension.take_if(|it| now >= it.get_deadline()) {
            self.next_suspension_at = expired.get_deadline() + MAX_SUSPENSION;
        }
    }
}
