//! G6: each firm's share of the held space, so that one firm cannot fill the disks for all.
//!
//! A firm may hold its part of a reserve, and as much again as the rest of the disk has free. The
//! shares therefore follow skewed traffic without any setting (`journal/held-space-shares.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use crate::replica::broadcast::tally::Tally;
use crate::replica::outbox::Outbox;
use crate::replica::peers::Peers;
use crate::state::DurableState;
use crate::types::committee::Committee;
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId};
use crate::types::maintenance::{MaintenanceReport, ShareUsage};
use crate::wire::PeerMessage;

/// A quarter of the space is reserved in equal parts.
pub(super) const RESERVE_DIVISOR: u64 = 4;
/// A notice is repeated, because a transport may drop any frame.
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// A notice ends by itself, in case its withdrawal is dropped.
const NOTICE_LIFETIME: Duration = Duration::from_secs(5);

impl ShareUsage {
    fn from_report(report: &MaintenanceReport, committee: &Committee) -> Self {
        let get_bytes = |chain: &NodeId| report.held.chain_bytes.get(chain.index()).unwrap_or(&0);
        let firms = committee.node_ids().filter(|&node| committee.get_firm_of(node)[0] == node);
        let held_bytes = BTreeMap::from_iter(firms.map(|node| {
            let size_bytes = committee.get_firm_of(node).iter().map(get_bytes).sum::<u64>();
            (committee.firm_name(node).to_owned(), size_bytes)
        }));
        if !report.has_firm_shares {
            return Self { held_bytes, share_bytes: report.disk.capacity_bytes };
        }
        let reserve_bytes =
            report.disk.get_holdable_bytes() / RESERVE_DIVISOR / held_bytes.len() as u64;
        let unused_bytes = held_bytes.values().map(|&it| reserve_bytes.saturating_sub(it)).sum();
        let share_bytes = reserve_bytes + report.get_room_bytes().saturating_sub(unused_bytes);
        Self { held_bytes, share_bytes }
    }

    /// How much a chain of `firm` may add to its `pending_bytes`. Acks continue up to 3/2 of the
    /// share, so that an honest firm's batches in flight complete. Each byte also lowers the share by
    /// one, so the gap closes after 2/5 of it.
    fn compute_allowance_bytes(&self, firm: &str, pending_bytes: usize) -> u64 {
        let limit_bytes = self.share_bytes.saturating_add(self.share_bytes / 2);
        let gap_bytes = limit_bytes.saturating_sub(self.held_bytes[firm] + pending_bytes as u64);
        gap_bytes.div_ceil(5) * 2
    }
}

/// What this node still stores, and thus acks, of one chain. A liar ignores notices.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ChainAllowance {
    /// The limit on the weight of the whole stored chain, so that it holds between measurements.
    max_stored_bytes: u64,
    /// A quorum has acked this height, so refusing it would only delay this node's deliveries.
    quorum_height: Height,
}

impl ChainAllowance {
    /// S4, S5: a recovering node needs whatever a peer has acked, and any node may open a chain.
    pub(crate) fn admits_batch(&self, header: &Header, state: &DurableState) -> bool {
        let chain = state.get_chain(header.sender);
        chain.stored_bytes() < self.max_stored_bytes
            || header.height <= self.quorum_height.max(chain.certified_height())
            || header.is_opening()
            || state.is_recovering()
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Shares {
    pub(crate) usage: ShareUsage,
    /// The peers whose firm exceeds its share here, and when they were last told.
    notified_at: BTreeMap<NodeId, Duration>,
    /// The peers at which this node's firm exceeds its share, and when they last said so.
    received_at: BTreeMap<NodeId, Duration>,
}

impl Shares {
    pub(crate) fn handle_report(
        &mut self,
        now: Duration,
        report: &MaintenanceReport,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let committee = state.committee();
        self.usage = ShareUsage::from_report(report, committee);
        let create_allowance = |sender| {
            let (chain, firm) = (state.get_chain(sender), committee.firm_name(sender));
            let allowance_bytes = self.usage.compute_allowance_bytes(firm, chain.pending_bytes());
            let max_stored_bytes = chain.stored_bytes() + allowance_bytes;
            ChainAllowance { max_stored_bytes, quorum_height: Height(0) }
        };
        outbox.space.allowances = committee.node_ids().map(create_allowance).collect();
        self.received_at.retain(|_, time| now < *time + NOTICE_LIFETIME);
        for peer in committee.node_ids().filter(|&peer| peer != state.node()) {
            let is_exceeded = self.usage.is_exceeded(committee.firm_name(peer));
            self.send_notice(now, peer, is_exceeded, outbox);
        }
    }

    fn send_notice(&mut self, now: Duration, peer: NodeId, is_exceeded: bool, outbox: &mut Outbox) {
        let notified_at = self.notified_at.get(&peer);
        if is_exceeded && notified_at.is_none_or(|&time| now >= time + NOTICE_INTERVAL) {
            self.notified_at.insert(peer, now);
        } else if is_exceeded || self.notified_at.remove(&peer).is_none() {
            return;
        }
        outbox.send_immediately(peer, PeerMessage::ShareExceeded(is_exceeded));
    }

    pub(crate) fn handle_notice(&mut self, now: Duration, peer: NodeId, is_exceeded: bool) {
        if is_exceeded {
            self.received_at.insert(peer, now);
        } else {
            self.received_at.remove(&peer);
        }
    }

    /// Whether no quorum has room for this node's firm. Budgets differ, so its own disk cannot tell.
    /// R3: a false notice has no more effect than a withheld ack.
    pub(crate) fn is_own_firm_refused(&self, peers: &Peers, state: &DurableState) -> bool {
        let committee = state.committee();
        let is_exceeded = self.usage.is_exceeded(committee.firm_name(state.node()));
        let objector_count = usize::from(is_exceeded)
            + self.received_at.keys().filter(|&&peer| peers[peer].is_connected).count();
        objector_count > 0 && peers.count_reachable() < committee.quorum() + objector_count
    }
}

/// Extends the exhausted allowances to what a quorum has acked without this node.
pub(crate) fn follow_quorums(tally: &Tally, state: &DurableState, outbox: &mut Outbox) {
    let committee = state.committee();
    for (sender, allowance) in committee.node_ids().zip(&mut outbox.space.allowances) {
        if state.get_chain(sender).stored_bytes() >= allowance.max_stored_bytes {
            let mut heights = tally.get_claims(sender).acked.clone();
            allowance.quorum_height =
                *heights.select_nth_unstable(committee.size() - committee.quorum()).1;
        }
    }
}

/// S5: `peer` has recovered, and publishes only once its tip of `sender` is delivered. So that tip is
/// exempt from the sender's limits, unless both are of one firm, which could exempt itself.
pub(crate) fn follow_settling_peer(
    peer: NodeId,
    sender: NodeId,
    tally: &Tally,
    state: &DurableState,
    outbox: &mut Outbox,
) {
    if !state.committee().get_firm_of(sender).contains(&peer) {
        let claim = tally.get_claims(sender).acked[peer.index()];
        let height = outbox.space.settling_heights.entry(sender).or_default();
        *height = claim.min(state.get_max_pending_height(sender)).max(*height);
    }
}
