//! A recovery: announce an incarnation (S3), catch up with a quorum's acks of it (S4), and open
//! it (S5).
//!
//! Whatever this node helped to certify before it lost its disk, an honest member of that quorum
//! has acked too. So tips that cover the quorum's contradict no forgotten ack that matters.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::exchange::{Exchange, send_message};
use crate::ack::VerifiedAck;
use crate::crypto::SigningKey;
use crate::header::HeaderFields;
use crate::ids::NodeId;
use crate::incarnation::{Announcement, SignedAnnouncement};
use crate::opening::Opening;
use crate::output::{Outgoing, Output};
use crate::record::Record;
use crate::recovery_message::RecoveryMessage;
use crate::replica::intake;
use crate::replica::outbox::Outbox;
use crate::replica::tally::Tally;
use crate::state::{DurableState, RecoveryRecord};

/// A scan compares every peer's tips with this node's.
const SCAN_INTERVAL: Duration = Duration::from_millis(50);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(600);
/// Longer than a repair takes. An ack that is still not covered may be on a dead branch.
const TARGET_TIMEOUT: Duration = Duration::from_secs(3);

/// The ack of one peer that this node catches up with. Under load the newest is always ahead.
#[derive(Clone, Debug)]
struct Target {
    ack: Arc<VerifiedAck>,
    chosen_at: Duration,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Adoption {
    nonce: u128,
    /// Never taken from the disk, which may be older than that incarnation's statements.
    announcement: Option<SignedAnnouncement>,
    announce_at: Duration,
    scan_at: Duration,
    targets: BTreeMap<NodeId, Target>,
    covered_count: usize,
}

impl Adoption {
    pub(super) fn new(nonce: u128) -> Self {
        Self { nonce, ..Self::default() }
    }

    pub(super) fn timeout(&self) -> Duration {
        self.scan_at
    }

    pub(super) fn covered_count(&self) -> usize {
        self.covered_count
    }

    pub(super) fn advance(
        &mut self,
        now: Duration,
        key: &SigningKey,
        tally: &Tally,
        exchange: &mut Exchange,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        if now < self.scan_at {
            return;
        }
        self.scan_at = now + SCAN_INTERVAL;
        let announcement = self.announce_incarnation(now, key, tally, state, outbox);
        if state.extend_acked_tips(&mut outbox.counters) {
            let record = RecoveryRecord::Adoption(state.acked_tips().collect());
            outbox.append_record(state, Record::Recovery(record));
        }
        let acks: Vec<_> = (state.committee().node_ids())
            .filter_map(|peer| self.find_covered_ack(now, peer, tally, exchange, state))
            .take(state.committee().quorum())
            .collect();
        self.covered_count = acks.len();
        if acks.len() == state.committee().quorum() {
            let is_unreported = |&chain: &NodeId| !is_reportable(chain, acks.iter(), state);
            let chains = state.committee().node_ids().filter(is_unreported).collect();
            store_unreported_chains(chains, state, outbox);
            open_incarnation(announcement, &acks, key, state, outbox);
        }
    }

    /// S3: announces an incarnation above all that this node is known to have announced, and
    /// repeats it to the peers whose acks do not name it.
    fn announce_incarnation(
        &mut self,
        now: Duration,
        key: &SigningKey,
        tally: &Tally,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) -> SignedAnnouncement {
        let (node, highest) = (state.node(), state.get_incarnation(state.node()));
        self.announcement.take_if(|announcement| announcement.incarnation < highest);
        let announcement = self.announcement.get_or_insert_with(|| {
            let (epoch, incarnation) =
                (state.committee().epoch(), highest.create_successor(self.nonce));
            SignedAnnouncement::new(
                Announcement { epoch, node, incarnation },
                state.committee(),
                key,
            )
        });
        intake::store_announcement(announcement, state, outbox);
        if now >= self.announce_at {
            self.announce_at = now + ANNOUNCEMENT_INTERVAL;
            for peer in state.committee().node_ids().filter(|&peer| peer != node) {
                if tally.get_newest_ack(peer).is_none_or(|ack| !is_reply(ack, state)) {
                    send_message(peer, RecoveryMessage::Announcement(announcement.clone()), outbox);
                }
            }
        }
        announcement.clone()
    }

    fn find_covered_ack(
        &mut self,
        now: Duration,
        peer: NodeId,
        tally: &Tally,
        exchange: &mut Exchange,
        state: &DurableState,
    ) -> Option<Arc<VerifiedAck>> {
        let newest = tally.get_newest_ack(peer).filter(|ack| is_reply(ack, state))?;
        let newest = Target { ack: Arc::clone(newest), chosen_at: now };
        let target = self.targets.entry(peer).or_insert_with(|| newest.clone());
        if let Some(covered) = [&newest, target].into_iter().find(|it| is_covered(&it.ack, state)) {
            return Some(Arc::clone(&covered.ack));
        }
        if !is_reply(&target.ack, state) || now >= target.chosen_at + TARGET_TIMEOUT {
            *target = newest;
            exchange.schedule_request(peer);
        }
        None
    }
}

/// S3: whether the signer had recorded this node's incarnation.
fn is_reply(ack: &VerifiedAck, state: &DurableState) -> bool {
    ack.statement.knowledge.get_incarnation(state.node()) == state.get_incarnation(state.node())
}

/// B8: whether, in addition, the signer is not superseded and this node knows every incarnation
/// that it does.
fn is_current_reply(ack: &VerifiedAck, state: &DurableState) -> bool {
    is_reply(ack, state) && state.is_current(&ack.statement)
}

/// S4: whether `ack` counts towards the end of the recovery.
fn is_covered(ack: &VerifiedAck, state: &DurableState) -> bool {
    is_current_reply(ack, state)
        && (ack.statement.knowledge.is_reported(state.node())
            || state.own_chain().evidence.is_some())
        && (state.committee().node_ids())
            .all(|chain| is_tip_covered(ack, chain, state) || is_deferrable(ack, chain, state))
}

/// S4: whether this node's tip of `sender` covers the ack's, or the chain is forked.
fn is_tip_covered(ack: &VerifiedAck, sender: NodeId, state: &DurableState) -> bool {
    let chain = state.get_chain(sender);
    let tip = ack.tips[sender.index()];
    chain.evidence.is_some() || (chain.covers(tip) && !ack.statement.knowledge.is_forked(sender))
}

/// S4: whether the ack's tip of `sender` is superseded, so that this node cannot vote against it.
/// A lying sender can keep such a tip from being covered, but not what is delivered below it.
fn is_deferrable(ack: &VerifiedAck, sender: NodeId, state: &DurableState) -> bool {
    sender != state.node()
        && ack.tips[sender.index()].incarnation < state.get_incarnation(sender)
        && ack.progress.delivered[sender.index()] <= state.get_chain(sender).delivered_height()
        && !ack.statement.knowledge.is_forked(sender)
}

/// S4: whether this node's acks need not list `sender` as unreported. The opening of a current
/// incarnation has covered all lower ones.
fn is_reportable<'a>(
    sender: NodeId,
    acks: impl Iterator<Item = &'a Arc<VerifiedAck>>,
    state: &DurableState,
) -> bool {
    let chain = state.get_chain(sender);
    let covered_acks = acks.filter(|ack| {
        ack.statement.knowledge.is_reported(sender)
            && is_tip_covered(ack, sender, state)
            && is_current_reply(ack, state)
    });
    chain.evidence.is_some()
        || chain.acked_tip().incarnation >= state.get_incarnation(sender)
        || covered_acks.count() >= state.committee().quorum()
}

/// S4: finishes what a recovery has deferred.
pub(super) fn cover_unreported_chains(
    tally: &Tally,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    let mut chains = state.unreported_chains().clone();
    let acks = state.committee().node_ids().filter_map(|peer| tally.get_newest_ack(peer));
    chains.retain(|&chain| !is_reportable(chain, acks.clone(), state));
    store_unreported_chains(chains, state, outbox);
}

fn store_unreported_chains(
    chains: BTreeSet<NodeId>,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    if chains != *state.unreported_chains() {
        outbox.append_record(state, Record::Recovery(RecoveryRecord::Unreported(chains)));
    }
}

/// S5: extends this node's acked tip with an opening batch, unless its chain is forked.
fn open_incarnation(
    announcement: SignedAnnouncement,
    acks: &[Arc<VerifiedAck>],
    key: &SigningKey,
    state: &mut DurableState,
    outbox: &mut Outbox,
) {
    if state.own_chain().evidence.is_some() {
        outbox.append_record(state, Record::Recovery(RecoveryRecord::Completion));
        return;
    }
    let (node, parent) = (state.node(), state.own_chain().acked_tip());
    let truncation = RecoveryRecord::Truncation { chain: node, height: parent.height };
    outbox.append_record(state, Record::Recovery(truncation));

    let acks = acks.iter().map(|ack| ack.prove_tip(node)).collect();
    let opening = Opening { announcement, parent_incarnation: parent.incarnation, acks };
    let (committee, dependencies) = (state.committee(), state.delivered_heights().collect());
    let fields =
        HeaderFields::new_child(committee, node, state.own_chain().stored_header(), dependencies);
    let batch = opening.sign(fields, committee, key).verify_content(committee);
    let batch = Arc::new(batch.expect("covered acks form a valid opening"));
    let index = outbox.append_record(state, Record::Batch(batch));
    outbox.append_record(state, Record::Recovery(RecoveryRecord::Completion));
    outbox.push_output(Output::Broadcast(Outgoing::Batch(index)));
}
