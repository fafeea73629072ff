//! S5: a recovered node publishes once each adopted tip is delivered, forked or superseded (P4).
//! Its probes bring one of these about if peers cannot store that branch.

use std::time::Duration;

use super::QUERY_INTERVAL;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::types::output::{Outgoing, Output};
use crate::wire::PeerMessage;
use crate::wire::recovery_message::RecoveryMessage;

#[derive(Clone, Debug, Default)]
pub(super) struct Settlement {
    /// `None` once every tip is settled.
    probe_at: Option<Duration>,
}

impl Settlement {
    pub(super) fn timeout(&self) -> Option<Duration> {
        self.probe_at
    }

    pub(super) fn advance(&mut self, now: Duration, state: &DurableState, outbox: &mut Outbox) {
        if state.list_unsettled_chains().next().is_none() {
            self.probe_at = None;
        } else if now >= *self.probe_at.get_or_insert(now + QUERY_INTERVAL) {
            self.probe_at = Some(now + QUERY_INTERVAL);
            for chain in state.list_unsettled_chains() {
                if let Some(batch) = state.get_chain(chain).uncertified_batches().next() {
                    let probe = PeerMessage::Recovery(RecoveryMessage::Probe(batch.header.clone()));
                    outbox.push_output(Output::Broadcast(Outgoing::Message(probe)));
                }
            }
        }
    }
}
