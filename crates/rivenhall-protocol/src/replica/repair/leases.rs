//! R6: this node's leases at relays. One is renewed only while its relay is well ahead of the origin.

use std::collections::BTreeMap;
use std::time::Duration;

use super::View;
use super::gap::get_stall_timeout;
use crate::ack::Ack;
use crate::counters::Counter;
use crate::header::Header;
use crate::ids::{Incarnation, NodeId};
use crate::output::{Outgoing, Output};
use crate::relay_request::{Feed, RelayRequest};
use crate::replica::outbox::Outbox;
use crate::wire::PeerMessage;

/// Spans several renewals, so that one missed renewal does not interrupt a feed.
pub(super) const LEASE_DURATION: Duration = Duration::from_secs(2);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// Batches are also late when this node's own link or CPU is saturated, and a second copy makes
/// that worse. This many bytes a second may arrive twice: 8% of the reference load.
const DUPLICATE_BYTES_PER_SECOND: u32 = 8 << 20;

/// A message's incarnation, and its height or counter.
type Position = (Incarnation, u64);

/// A message that came from a relay first, until the origin's copy arrives.
#[derive(Clone, Copy, Debug)]
struct Sample {
    relay: NodeId,
    position: Position,
    received_at: Duration,
}

#[derive(Clone, Debug, Default)]
struct Lease {
    /// The latest end at any relay.
    ends_at: Duration,
    next_sample_at: Duration,
    /// One at a time, so of several relays only one is renewed.
    sample: Option<Sample>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Leases {
    leases: BTreeMap<Feed, Lease>,
    /// When the duplicate bytes so far will have been within their rate.
    budget_restored_at: Duration,
}

impl Leases {
    pub(crate) fn handle_batch(
        &mut self,
        now: Duration,
        peer: NodeId,
        header: &Header,
        is_new: bool,
    ) {
        let Some(lease) = self.leases.get_mut(&Feed::Batches(header.sender)) else { return };
        let position = (header.incarnation, header.height.0);
        if peer == header.sender {
            lease.sample.take_if(|sample| sample.position == position);
            self.charge_duplicates(now, header.body_bytes.into());
        } else if is_new {
            lease.record_sample(now, peer, position);
        }
    }

    pub(crate) fn handle_ack(&mut self, now: Duration, peer: NodeId, ack: &Ack, is_new: bool) {
        let Some(lease) = self.leases.get_mut(&Feed::Acks(ack.signer())) else { return };
        let position = ack.statement.version();
        if peer == ack.signer() {
            // An ack can replace an earlier one in the signer's send queue.
            lease.sample.take_if(|sample| sample.position <= position);
        } else if is_new {
            lease.record_sample(now, peer, position);
        }
    }

    pub(super) fn advance(&mut self, view: View, outbox: &mut Outbox) {
        self.leases.retain(|_, lease| view.now < lease.ends_at || lease.sample.is_some());
        let is_due = |sample: &mut Sample| view.now >= sample.received_at + get_stall_timeout(view);
        let renewals: Vec<_> = (self.leases.iter_mut())
            .filter_map(|(&feed, lease)| Some((feed, lease.sample.take_if(is_due)?.relay)))
            .collect();
        for (feed, relay) in renewals {
            if matches!(feed, Feed::Acks(_)) || self.has_budget(view.now) {
                outbox.counters.increment(Counter::LeaseRenewed);
                self.request_lease(feed, relay, LEASE_DURATION, view.now, outbox);
            }
        }
    }

    pub(super) fn charge_duplicates(&mut self, now: Duration, size_bytes: u64) {
        let cost = Duration::from_secs(size_bytes) / DUPLICATE_BYTES_PER_SECOND;
        self.budget_restored_at = self.budget_restored_at.max(now) + cost;
    }

    /// Whether batches may be requested from a relay. A second's worth of duplicates is a burst.
    pub(super) fn has_budget(&self, now: Duration) -> bool {
        self.budget_restored_at < now + Duration::from_secs(1)
    }

    pub(super) fn request_lease(
        &mut self,
        feed: Feed,
        relay: NodeId,
        duration: Duration,
        now: Duration,
        outbox: &mut Outbox,
    ) {
        let (lease, duration) =
            (self.leases.entry(feed).or_default(), duration.min(LEASE_DURATION));
        lease.ends_at = lease.ends_at.max(now + duration);
        let request = RelayRequest { feed, lease_ms: duration.as_millis() as u16 };
        outbox.push_output(Output::Send(
            relay,
            Outgoing::Message(PeerMessage::RelayRequest(request)),
        ));
    }
}

impl Lease {
    fn record_sample(&mut self, now: Duration, relay: NodeId, position: Position) {
        if now >= self.next_sample_at && self.sample.is_none() {
            self.sample = Some(Sample { relay, position, received_at: now });
            self.next_sample_at = now + RENEWAL_INTERVAL;
        }
    }
}
