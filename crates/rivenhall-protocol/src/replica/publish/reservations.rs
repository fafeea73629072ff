//! D6: which node of a firm may send each named producer's numbers, as far as this node is asked.
//!
//! This node grants a producer to one node of a firm at a time, and two quorums share an honest node.
//! So two siblings exclude each other even if they cannot communicate. Nothing overrides a grant.
//! Instead, siblings that keep waiting take turns, so that a liar cannot keep a producer.

use std::collections::BTreeMap;
use std::time::Duration;

use super::clearance::{get_lease_duration, get_reservation_duration};
use crate::membership::committee::Committee;
use crate::state::DurableState;
use crate::types::ids::{Incarnation, LogIndex, NodeId};
use crate::types::names::ProducerKey;
use crate::wire::number_check::CheckKind;

/// R4: each node gets an equal share, beyond which its requests for further producers are denied.
const MAX_ENTRY_COUNT: usize = 1 << 20;

/// A turn outlasts the longest grant of the previous turn by 1.5 lease durations.
const LEASES_PER_TURN: u32 = 4;

/// A node remains a contender while its client is refused, tries other nodes and returns.
const LEASES_PER_CONTENTION: u32 = 10;

/// A sibling's late input extends a yield by at most this, and only until this node has contended for
/// as long. A liar can make its input late at will.
const LEASES_PER_EXTENSION: u32 = 10;

/// The order of turns shifts pseudo-randomly after this many. Wall clocks that differ by any
/// constant then still agree on some turns.
const TURNS_PER_SHIFT: u64 = 16;

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    /// Until then, this node grants the producer to no sibling of the entry's node.
    granted_until: Duration,
    /// Until then, this node does not count towards a quorum for its own checks.
    yielded_until: Duration,
    /// Until then, the entry's node is a contender, unless the firm's highest number changes.
    contending_until: Duration,
    contending_since: Duration,
    contended_number: u64,
}

impl Entry {
    /// `yielded_until`, extended towards `late_until`.
    fn get_extended_yield(&self, late_until: Option<&Duration>, committee: &Committee) -> Duration {
        let max_time = self.yielded_until + LEASES_PER_EXTENSION * get_lease_duration(committee);
        (late_until.filter(|_| !self.yielded_until.is_zero()))
            .map_or(self.yielded_until, |&time| time.clamp(self.yielded_until, max_time))
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Reservations {
    entries: BTreeMap<NodeId, BTreeMap<ProducerKey, Entry>>,
    /// By sibling, until when a batch that it has signed under a yield may still be arriving.
    late_until: BTreeMap<NodeId, Duration>,
    /// By peer, the highest writer incarnation in its requests.
    incarnations: BTreeMap<NodeId, Incarnation>,
    has_restarted: bool,
    /// When all that an earlier process has granted or yielded has expired.
    forgotten_until: Option<Duration>,
    /// The last reading of the monotonic clock and of the wall clock.
    clock_reading: (Duration, Duration),
    prune_at: Duration,
}

impl Reservations {
    pub(super) fn new(state: &DurableState) -> Self {
        Self { has_restarted: state.last_index() > LogIndex(0), ..Self::default() }
    }

    pub(super) fn handle_wall_clock(&mut self, now: Duration, unix_ms: u64) {
        self.clock_reading = (now, Duration::from_millis(unix_ms));
    }

    /// Has no effect unless `peer` is a sibling.
    pub(super) fn handle_late_input(&mut self, now: Duration, peer: NodeId, state: &DurableState) {
        if state.committee().get_firm_of(state.node()).contains(&peer) {
            self.late_until.insert(peer, now + get_lease_duration(state.committee()));
        }
    }

    pub(super) fn advance(&mut self, now: Duration, committee: &Committee) {
        if self.has_restarted && self.forgotten_until.is_none() {
            self.forgotten_until = Some(now + get_grant_duration(CheckKind::Retry, committee));
        }
        if now >= self.prune_at {
            for (node, entries) in &mut self.entries {
                entries.retain(|_, it| {
                    let yielded_until = it.get_extended_yield(self.late_until.get(node), committee);
                    now < it.granted_until.max(yielded_until).max(it.contending_until)
                });
            }
            self.prune_at = now + get_lease_duration(committee);
        }
    }

    pub(super) fn handle_incarnation(&mut self, peer: NodeId, incarnation: Incarnation) {
        let highest = self.incarnations.entry(peer).or_default();
        *highest = incarnation.max(*highest);
    }

    /// O5: ends the grants and yields of every incarnation that a delivered opening has fenced. All
    /// that it can get certified is delivered. Returns whether a sibling's have ended.
    pub(super) fn remove_fenced_nodes(&mut self, state: &DurableState) -> bool {
        let is_fenced = |&node: &NodeId, incarnation: &mut Incarnation| {
            *incarnation < state.get_chain(node).delivered_tip().incarnation
        };
        let mut has_sibling = false;
        for (node, _) in self.incarnations.extract_if(.., is_fenced) {
            self.entries.remove(&node);
            self.late_until.remove(&node);
            has_sibling |= state.committee().get_firm_of(state.node()).contains(&node);
        }
        has_sibling
    }

    /// Its grants remain, because it may still reach other nodes.
    pub(super) fn handle_disconnected(&mut self, peer: NodeId) {
        let entries = self.entries.get_mut(&peer).into_iter().flat_map(BTreeMap::values_mut);
        entries.for_each(|entry| entry.contending_until = Duration::ZERO);
    }

    /// Records whether `node`, which may be this node, waits for `producer`.
    pub(super) fn handle_request(
        &mut self,
        now: Duration,
        node: NodeId,
        producer: ProducerKey,
        kind: CheckKind,
        state: &DurableState,
    ) {
        let committee = state.committee();
        self.advance(now, committee);
        if kind == CheckKind::Retry
            && let was_contender = self.is_contender(now, node, producer, state)
            && let Some(entry) = self.open_entry(node, producer, committee)
        {
            if !was_contender {
                entry.contending_since = now;
            }
            entry.contending_until = now + LEASES_PER_CONTENTION * get_lease_duration(committee);
            entry.contended_number = get_firm_number(node, producer, state);
        } else if kind == CheckKind::Query
            && let Some(entry) = self.entries.get_mut(&node).and_then(|it| it.get_mut(&producer))
        {
            entry.contending_until = Duration::ZERO;
        }
    }

    /// Grants `producer` to `peer`, unless a sibling of `peer` has it or is next.
    pub(super) fn try_grant(
        &mut self,
        now: Duration,
        peer: NodeId,
        producer: ProducerKey,
        kind: CheckKind,
        state: &DurableState,
    ) -> bool {
        let committee = state.committee();
        let is_blocked = committee.list_siblings(peer).any(|sibling| {
            let is_holder = now < self.get_entry(sibling, producer).granted_until;
            let is_next = self.is_contender(now, sibling, producer, state)
                && self.has_earlier_turn(now, sibling, peer, committee);
            is_holder || is_next
        });
        if is_blocked || now < self.forgotten_until.unwrap_or_default() {
            return false;
        }
        let Some(entry) = self.open_entry(peer, producer, committee) else { return false };
        entry.granted_until = entry.granted_until.max(now + get_grant_duration(kind, committee));
        true
    }

    /// Records that `sibling` may send on the strength of this node's response alone.
    pub(super) fn try_yield(
        &mut self,
        now: Duration,
        sibling: NodeId,
        producer: ProducerKey,
        kind: CheckKind,
        committee: &Committee,
    ) -> bool {
        let Some(entry) = self.open_entry(sibling, producer, committee) else { return false };
        entry.yielded_until = entry.yielded_until.max(now + get_grant_duration(kind, committee));
        true
    }

    /// From when this node may reserve `producer` without its siblings' responses.
    pub(super) fn get_yielded_until(
        &self,
        now: Duration,
        producer: ProducerKey,
        state: &DurableState,
    ) -> Duration {
        let (node, committee) = (state.node(), state.committee());
        let max_wait = LEASES_PER_EXTENSION * get_lease_duration(committee);
        let may_extend = !self.is_contender(now, node, producer, state)
            || now < self.get_entry(node, producer).contending_since + max_wait;
        let get_yield = |sibling| {
            let late_until = self.late_until.get(&sibling).filter(|_| may_extend);
            self.get_entry(sibling, producer).get_extended_yield(late_until, committee)
        };
        (committee.list_siblings(node).map(get_yield))
            .fold(self.forgotten_until.unwrap_or_default(), Duration::max)
    }

    pub(super) fn is_contender(
        &self,
        now: Duration,
        node: NodeId,
        producer: ProducerKey,
        state: &DurableState,
    ) -> bool {
        let entry = self.get_entry(node, producer);
        now < entry.contending_until
            && entry.contended_number == get_firm_number(node, producer, state)
    }

    /// Wall clocks decide only who is next. Their errors delay a grant, and never allow two.
    pub(super) fn has_earlier_turn(
        &self,
        now: Duration,
        node: NodeId,
        sibling: NodeId,
        committee: &Committee,
    ) -> bool {
        let unix_time = self.clock_reading.1 + now.saturating_sub(self.clock_reading.0);
        let turn_duration = LEASES_PER_TURN * get_lease_duration(committee);
        let turn = (unix_time.as_millis() / turn_duration.as_millis()) as u64;
        let shift = blake3::hash(&(turn / TURNS_PER_SHIFT).to_le_bytes()).as_bytes()[0];
        let firm = committee.get_firm_of(node);
        let first_index = ((turn + u64::from(shift)) % firm.len() as u64) as usize;
        let mut order = firm.iter().cycle().skip(first_index);
        order.find(|it| [node, sibling].contains(it)) == Some(&node)
    }

    fn get_entry(&self, node: NodeId, producer: ProducerKey) -> Entry {
        self.entries.get(&node).and_then(|it| it.get(&producer)).copied().unwrap_or_default()
    }

    /// `None` if `node` has used up its share of [`MAX_ENTRY_COUNT`].
    fn open_entry(
        &mut self,
        node: NodeId,
        producer: ProducerKey,
        committee: &Committee,
    ) -> Option<&mut Entry> {
        let entries = self.entries.entry(node).or_default();
        (entries.len() < MAX_ENTRY_COUNT / committee.size() || entries.contains_key(&producer))
            .then(|| entries.entry(producer).or_default())
    }
}

/// The holder's reservation, and half a lease for its last batch to be acked.
fn get_grant_duration(kind: CheckKind, committee: &Committee) -> Duration {
    get_reservation_duration(kind, committee) + get_lease_duration(committee) / 2
}

/// The producer's highest acked number on all chains of the firm of `node`.
fn get_firm_number(node: NodeId, producer: ProducerKey, state: &DurableState) -> u64 {
    state.get_sibling_number(node, producer).max(state.get_reached_number(node, node, producer))
}
