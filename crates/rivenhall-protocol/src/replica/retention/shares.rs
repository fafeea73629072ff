//! G6: each firm's share of the held space, so that one firm cannot fill the disks for all.
//!
//! A firm may hold its part of a reserve, and a multiple of what is free outside it. The
//! shares therefore follow skewed traffic without any setting
//! (`journal/decisions/held-space-shares.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use crate::membership::committee::Committee;
use crate::replica::broadcast::vote_tracker::{VoteTracker, select_height};
use crate::replica::outbox::Outbox;
use crate::replica::peers::Peers;
use crate::state::DurableState;
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId};
use crate::types::maintenance::{MaintenanceReport, ShareUsage};
use crate::wire::PeerMessage;

/// A quarter of the space is reserved in equal parts.
pub(super) const RESERVE_DIVISOR: u64 = 4;
const FREE_SPACE_RATIO: u64 = ShareUsage::FREE_SPACE_RATIO;
/// At that ratio, one flood would leave the other firms little more than the reserve.
const MAX_SHARE_PERCENT: u64 = 55;
const MAX_ACKED_PERCENT: u64 = 65;
/// A notice is repeated, because a transport may drop any frame.
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// A notice ends by itself, in case its withdrawal is dropped.
const NOTICE_LIFETIME: Duration = Duration::from_secs(5);

/// By firm.
fn sum_held_bytes(report: &MaintenanceReport, committee: &Committee) -> BTreeMap<String, u64> {
    let get_bytes = |chain: &NodeId| report.held.chain_bytes.get(chain.index()).unwrap_or(&0);
    let firms = committee.node_ids().filter(|&node| committee.get_firm_of(node)[0] == node);
    BTreeMap::from_iter(firms.map(|node| {
        let size_bytes = committee.get_firm_of(node).iter().map(get_bytes).sum::<u64>();
        (committee.firm_name(node).to_owned(), size_bytes)
    }))
}

/// The limits that one measurement sets for every firm.
pub(super) struct FirmLimits {
    holdable_bytes: u64,
    /// One firm's part of the reserve.
    reserve_bytes: u64,
    /// That part, and the multiple of the free space.
    threshold_bytes: u64,
}

impl FirmLimits {
    pub(super) fn new(report: &MaintenanceReport, held_bytes: &BTreeMap<String, u64>) -> Self {
        let holdable_bytes = report.disk.get_holdable_bytes();
        let reserve_bytes = holdable_bytes / RESERVE_DIVISOR / held_bytes.len() as u64;
        let unused_bytes = held_bytes.values().map(|&it| reserve_bytes.saturating_sub(it)).sum();
        let free_bytes = report.get_remaining_bytes().saturating_sub(unused_bytes);
        let threshold_bytes =
            reserve_bytes.saturating_add(free_bytes.saturating_mul(FREE_SPACE_RATIO));
        Self { holdable_bytes, reserve_bytes, threshold_bytes }
    }

    pub(super) fn get_share_bytes(&self) -> u64 {
        self.threshold_bytes.min(self.holdable_bytes / 100 * MAX_SHARE_PERCENT)
    }

    /// How much more this node acks of a firm that has `held_bytes`. That ends above the share, so
    /// that an honest firm's batches in flight complete.
    fn compute_allowance_bytes(&self, held_bytes: u64) -> u64 {
        let compute_gap = |bytes: u64| bytes.saturating_add(bytes / 2).saturating_sub(held_bytes);
        // Each byte also lowers the threshold, down to the reserve, so that gap closes early.
        (compute_gap(self.threshold_bytes).div_ceil(2 + 3 * FREE_SPACE_RATIO) * 2)
            .max(compute_gap(self.reserve_bytes))
            .min((self.holdable_bytes / 100 * MAX_ACKED_PERCENT).saturating_sub(held_bytes))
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
    /// S4, S5, M6: a node that recovers or enters an epoch needs whatever a peer has acked, and any node may open a chain.
    pub(crate) fn admits_batch(&self, header: &Header, state: &DurableState) -> bool {
        let chain = state.get_chain(header.sender);
        chain.stored_bytes() < self.max_stored_bytes
            || header.height <= self.quorum_height.max(chain.certified_height())
            || header.is_opening()
            || state.is_covering()
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Shares {
    pub(crate) usage: ShareUsage,
    pub(super) threshold_bytes: u64,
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
        let held_bytes = sum_held_bytes(report, committee);
        let limits = FirmLimits::new(report, &held_bytes);
        self.usage = ShareUsage { held_bytes, share_bytes: limits.get_share_bytes() };
        self.threshold_bytes = limits.threshold_bytes;
        let create_allowance = |sender| {
            let (chain, firm) = (state.get_chain(sender), committee.firm_name(sender));
            let held_bytes = self.usage.held_bytes[firm] + chain.pending_bytes() as u64;
            let allowance_bytes = limits.compute_allowance_bytes(held_bytes);
            // All of the firm's chains may use their parts before the next measurement.
            let firm_nodes = committee.get_firm_of(sender).iter();
            let chain_count =
                firm_nodes.filter(|&&it| committee.is_voter(it)).count().max(1) as u64;
            let max_stored_bytes = chain.stored_bytes() + allowance_bytes.div_ceil(chain_count);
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

    /// The connected peers at which this node's firm exceeds its share.
    pub(crate) fn list_objecting_peers(&self, peers: &Peers) -> impl Iterator<Item = NodeId> {
        self.received_at
            .keys()
            .copied()
            .filter(|&peer| peers[peer].is_connected && peers[peer].is_voter)
    }

    /// Whether no quorum has space for this node's firm. Budgets differ, so its own disk cannot tell.
    /// R3: a false notice has no more effect than a withheld ack.
    pub(crate) fn is_own_firm_refused(&self, peers: &Peers, state: &DurableState) -> bool {
        let committee = state.committee();
        let is_exceeded = self.usage.is_exceeded(committee.firm_name(state.node()));
        let objector_count = usize::from(is_exceeded) + self.list_objecting_peers(peers).count();
        objector_count > 0 && peers.count_reachable() < committee.quorum() + objector_count
    }
}

/// Extends the exhausted allowances to what a quorum has acked without this node.
pub(crate) fn follow_quorums(
    vote_tracker: &VoteTracker,
    state: &DurableState,
    outbox: &mut Outbox,
) {
    let committee = state.committee();
    // A chain with a batch that waits for its allowance is on the work list.
    for sender in outbox.work_list.iter() {
        if let Some(allowance) = outbox.space.allowances.get_mut(sender.index())
            && state.get_chain(sender).stored_bytes() >= allowance.max_stored_bytes
        {
            let claims = vote_tracker.get_claims(sender).acked;
            let heights = committee.voter_ids().map(|voter| claims[voter.index()]);
            allowance.quorum_height = select_height(heights, committee.quorum());
        }
    }
}

/// S5: `peer` has recovered, and publishes only once its tip of `sender` is delivered. So that tip is
/// exempt from the sender's limits, unless both are of one firm, which could exempt itself.
pub(crate) fn follow_settling_peer(
    peer: NodeId,
    sender: NodeId,
    vote_tracker: &VoteTracker,
    state: &DurableState,
    outbox: &mut Outbox,
) {
    if state.committee().is_voter(peer) && !state.committee().get_firm_of(sender).contains(&peer) {
        let claim = vote_tracker.get_claims(sender).acked[peer.index()];
        let height = outbox.space.settling_heights.entry(sender).or_default();
        *height = claim.min(state.get_max_pending_height(sender)).max(*height);
    }
}
