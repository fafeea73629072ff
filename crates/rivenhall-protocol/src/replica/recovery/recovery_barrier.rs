//! A recovered node publishes only after whatever it may have delivered or shown (P4).
//!
//! S5: each adopted tip must be delivered, forked or superseded. Probes bring one of these about if
//! peers cannot store that branch. S7: each chain must be settled. `state/settlement.rs` has the cases
//! that need only deliveries, and this module the one that needs every peer.

use std::sync::Arc;
use std::time::Duration;

use super::QUERY_INTERVAL;
use crate::replica::broadcast::vote_tracker::VoteTracker;
use crate::replica::outbox::Outbox;
use crate::state::record::Record;
use crate::state::{DurableState, RecoveryRecord};
use crate::types::ack::VerifiedAck;
use crate::types::ids::{Incarnation, NodeId};
use crate::types::output::{Outgoing, Output};
use crate::types::warning::Warning;
use crate::wire::PeerMessage;
use crate::wire::recovery_message::RecoveryMessage;

/// A scan reads one height per peer and unsettled chain.
const SCAN_INTERVAL: Duration = Duration::from_millis(200);
/// Longer than a takeover of an unopened incarnation (O5), which settles a chain too.
const WARNING_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default)]
pub(super) struct RecoveryBarrier {
    /// `None` once every adopted tip is resolved.
    probe_at: Option<Duration>,
    /// Both are `None` once every chain is settled.
    scan_at: Option<Duration>,
    warn_at: Option<Duration>,
    /// The newest ack of this node that a peer has returned.
    earlier_ack: Option<Arc<VerifiedAck>>,
    /// As of the last scan.
    pub(super) warnings: Vec<Warning>,
}

impl RecoveryBarrier {
    pub(super) fn timeout(&self) -> Option<Duration> {
        self.probe_at.into_iter().chain(self.scan_at).min()
    }

    /// The next step then updates the warnings.
    pub(super) fn request_scan(&mut self) {
        self.scan_at = None;
    }

    pub(super) fn handle_own_ack(&mut self, ack: &Arc<VerifiedAck>) {
        let known_version = self.earlier_ack.as_ref().map(|it| it.statement.version());
        if known_version < Some(ack.statement.version()) {
            self.earlier_ack = Some(Arc::clone(ack));
        }
    }

    /// The record that precedes the end of a recovery, if any chain is or was unsettled. `revealed` is
    /// this node's highest incarnation according to S2. A later one than that of an ack may have made
    /// eligible reports again.
    pub(super) fn create_record(
        &self,
        revealed: Incarnation,
        state: &DurableState,
    ) -> Option<Record> {
        let ack = self.earlier_ack.as_ref().filter(|it| it.statement.version().0 == revealed);
        let chains = state.plan_settlement(ack.map(|it| &it.0));
        (!chains.is_empty() || state.list_unsettled_chains().next().is_some())
            .then_some(Record::Recovery(RecoveryRecord::Unsettled(chains)))
    }

    pub(super) fn advance(
        &mut self,
        now: Duration,
        vote_tracker: &VoteTracker,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        self.send_probes(now, state, outbox);
        if state.list_unsettled_chains().next().is_none() {
            (self.scan_at, self.warn_at) = (None, None);
            self.warnings.clear();
        } else if self.scan_at.is_none_or(|time| now >= time) {
            let period_factor = state.committee().period_factor();
            self.scan_at = Some(now + SCAN_INTERVAL * period_factor);
            let is_overdue =
                now >= *self.warn_at.get_or_insert(now + WARNING_TIMEOUT * period_factor);
            self.warnings.clear();
            for (chain, awaited_peer) in list_awaited_peers(vote_tracker, state) {
                match awaited_peer {
                    None => {
                        outbox
                            .append_record(state, Record::Recovery(RecoveryRecord::Settled(chain)));
                    }
                    Some(peer) if !state.is_settlement_awaited(chain) => {
                        self.warnings.push(Warning::OverriddenChain { chain, peer });
                    }
                    Some(peer) if is_overdue => {
                        self.warnings.push(Warning::UnsettledChain {
                            chain,
                            peer,
                            node: state.node(),
                        });
                    }
                    Some(_) => {}
                }
            }
        }
    }

    fn send_probes(&mut self, now: Duration, state: &DurableState, outbox: &mut Outbox) {
        if state.list_unresolved_tips().next().is_none() {
            self.probe_at = None;
        } else if now >= *self.probe_at.get_or_insert(now + QUERY_INTERVAL) {
            self.probe_at = Some(now + QUERY_INTERVAL);
            for chain in state.list_unresolved_tips() {
                if let Some(batch) = state.get_chain(chain).uncertified_batches().next() {
                    let probe = PeerMessage::Recovery(RecoveryMessage::Probe(batch.header.clone()));
                    outbox.push_output(Output::Broadcast(Outgoing::Message(probe)));
                }
            }
        }
    }
}

/// S7: each unsettled chain, with a peer that may hold more of it than this node has delivered. Equal
/// voter incarnations show that no peer has lost its disk between two of the acks. An accused signer is
/// no honest holder, but the node whose chain it has forked may be.
fn list_awaited_peers(
    vote_tracker: &VoteTracker,
    state: &DurableState,
) -> Vec<(NodeId, Option<NodeId>)> {
    let has_same_incarnations = |ack: &&Arc<VerifiedAck>| {
        state.has_same_incarnations(&ack.statement, state.committee().voter_ids())
    };
    let get_reply = |peer| (peer, vote_tracker.get_newest_ack(peer).filter(has_same_incarnations));
    let peers = state.committee().voter_ids().filter(|&peer| peer != state.node());
    let replies =
        Vec::from_iter(peers.filter(|&it| state.get_evidence(it).is_none()).map(get_reply));
    let find_peer = |chain| {
        let height = state.get_chain(chain).delivered_height();
        let awaited = (replies.iter())
            .find(|(_, ack)| ack.is_none_or(|ack| ack.progress.delivered[chain] > height));
        (chain, awaited.map(|&(peer, _)| peer))
    };
    state.list_unsettled_chains().map(find_peer).collect()
}
