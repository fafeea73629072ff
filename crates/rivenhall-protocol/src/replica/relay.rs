//! R6: forwards other nodes' batches and acks to the peers that hold a lease on them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::outbox::Outbox;
use crate::ack::VerifiedAck;
use crate::counters::Counter;
use crate::ids::{Height, NodeId};
use crate::output::{Outgoing, Output};
use crate::relay_request::{Feed, RelayRequest};
use crate::state::DurableState;
use crate::wire::PeerMessage;

/// Leases end and the ack counts restart this often.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(20);
/// Per signer and interval: 3,200 a second, twice the rate of an honest node in the smallest
/// committee. A signer that floods would otherwise fill the queues between honest nodes.
const MAX_ACK_COUNT: usize = 64;

#[derive(Clone, Debug, Default)]
struct Subscribers {
    lease_ends: BTreeMap<NodeId, Duration>,
    ack_count: usize,
}

/// Holds at most one lease per peer and feed.
#[derive(Clone, Debug, Default)]
pub(super) struct Relay {
    feeds: BTreeMap<Feed, Subscribers>,
    next_expiry_at: Duration,
}

impl Relay {
    pub(super) fn handle_request(&mut self, now: Duration, peer: NodeId, request: RelayRequest) {
        let lease_end = now + Duration::from_millis(request.lease_ms.into());
        self.feeds.entry(request.feed).or_default().lease_ends.insert(peer, lease_end);
    }

    pub(super) fn expire_leases(&mut self, now: Duration) {
        if now < self.next_expiry_at {
            return;
        }
        self.next_expiry_at = now + EXPIRY_INTERVAL;
        self.feeds.retain(|_, subscribers| {
            subscribers.ack_count = 0;
            subscribers.lease_ends.retain(|_, lease_end| now < *lease_end);
            !subscribers.lease_ends.is_empty()
        });
    }

    /// Forwards the stored batches of `sender` above `height`, which are new.
    pub(super) fn forward_batches(
        &self,
        sender: NodeId,
        height: Height,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let Some(subscribers) = self.feeds.get(&Feed::Batches(sender)) else { return };
        let chain = state.get_chain(sender);
        for batch in (1..).map_while(|offset| chain.get_pending(height + offset)) {
            outbox.counters.increment(Counter::BatchRelayed);
            subscribers.send_outgoing(&Outgoing::Batch(batch.index), outbox);
        }
    }

    /// `ack` must be new to this node, so that it cannot circle among relays.
    pub(super) fn forward_ack(&mut self, ack: &Arc<VerifiedAck>, outbox: &mut Outbox) {
        if let Some(subscribers) = self.feeds.get_mut(&Feed::Acks(ack.signer()))
            && subscribers.ack_count < MAX_ACK_COUNT
        {
            subscribers.ack_count += 1;
            outbox.counters.increment(Counter::AckRelayed);
            subscribers
                .send_outgoing(&Outgoing::Message(PeerMessage::Ack(Arc::clone(ack))), outbox);
        }
    }
}

impl Subscribers {
    fn send_outgoing(&self, outgoing: &Outgoing, outbox: &mut Outbox) {
        for &peer in self.lease_ends.keys() {
            outbox.push_output(Output::Send(peer, outgoing.clone()));
        }
    }
}
