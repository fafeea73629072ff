//! O5, O6: when this node announces an incarnation of one chain of its firm.
//!
//! A takeover ends every stream of the superseded node. So time counts only while this node is
//! current itself, and each attempt doubles the chain's timeouts. A node's own chain has no backoff:
//! it cannot publish meanwhile, and its siblings' backoff lets it win.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::replica::broadcast::tally::Tally;
use crate::replica::peers::Peers;
use crate::state::DurableState;
use crate::types::ids::{Incarnation, NodeId};

/// An overdue opening then blocks a producer for 16 s, about half of the clients' default timeout.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// The backoff ends once the chain has given no cause for this long.
const BACKOFF_RESET_DURATION: Duration = Duration::from_secs(60);

/// What this node's publishers wait for, and what it knows of its own health.
pub(crate) struct Demand<'a> {
    pub(crate) now: Duration,
    /// D6: the siblings that have not responded to a check for a producer that moves from them, each
    /// with the time of the last such request.
    pub(crate) awaited_siblings: &'a mut BTreeMap<NodeId, Duration>,
    /// D4: the siblings whose chains keep too many fingerprints or producers alive.
    pub(crate) holders: Vec<NodeId>,
    /// C1
    pub(crate) is_current: bool,
    pub(in crate::replica) peers: &'a Peers,
    pub(crate) tally: &'a Tally,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cause {
    /// O6: this node is not the writer of its chain, and no sibling is about to open it.
    Reopening,
    /// Another process has announced this incarnation, and its opening is not delivered.
    Overdue(Incarnation),
    /// O7
    Fork,
    /// Nothing of an awaited sibling has arrived since this time.
    Silence(Duration),
    /// The chain is still at this height, and holds the firm's state.
    Holding(u64),
}

impl Cause {
    fn get_timeout(self) -> Duration {
        match self {
            Self::Reopening => Duration::ZERO,
            Self::Fork | Self::Silence(_) => Duration::from_millis(500),
            Self::Overdue(_) => Duration::from_secs(2),
            // A running sibling sends an empty batch within 1 s.
            Self::Holding(_) => Duration::from_secs(5),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Trigger {
    /// With the time for which it has lasted.
    cause: Option<(Cause, Duration)>,
    backoff_exponent: u32,
    /// The last time at which there was a cause.
    caused_at: Duration,
}

impl Trigger {
    pub(super) fn is_waiting(&self) -> bool {
        self.cause.is_some()
    }

    /// Returns whether an attempt on `chain` is due. This process has none in progress.
    pub(super) fn advance(
        &mut self,
        chain: NodeId,
        elapsed: Duration,
        demand: &mut Demand,
        state: &DurableState,
    ) -> bool {
        let Some(cause) = find_cause(chain, demand, state) else {
            self.cause = None;
            return false;
        };
        if demand.now >= std::mem::replace(&mut self.caused_at, demand.now) + BACKOFF_RESET_DURATION
        {
            self.backoff_exponent = 0;
        }
        let previous = self.cause.filter(|(it, _)| *it == cause && can_judge(chain, demand, state));
        let duration = previous.map_or(Duration::ZERO, |(_, duration)| duration + elapsed);
        let has_backoff = chain != state.node()
            && match cause {
                // More time cannot help a dead node.
                Cause::Overdue(it) => demand.peers[it.get_writer().unwrap_or(chain)].is_connected,
                // A dead node needs a handover for each release. Only the first interrupts anybody.
                Cause::Holding(_) => !state.get_chain(chain).is_handed_over(),
                _ => true,
            };
        let backoff_factor = if has_backoff { 1 << self.backoff_exponent } else { 1 };
        let timeout = cause.get_timeout() * backoff_factor * state.committee().period_factor();
        // What ends the wait may be queued. A liar can feign that, so it must not prevent a takeover.
        let input_delay = demand.peers.input_delay() * u32::from(chain != state.node());
        let is_due = duration >= timeout + input_delay && can_judge(chain, demand, state);
        self.cause = (!is_due).then_some((cause, duration));
        if is_due && has_backoff {
            self.backoff_exponent = MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1);
        }
        is_due
    }
}

/// Whether this node would have seen what ends a wait for `chain`, and could finish an attempt.
fn can_judge(chain: NodeId, demand: &Demand, state: &DurableState) -> bool {
    let Demand { tally, is_current, .. } = demand;
    if chain == state.node() {
        let known_height =
            tally.compute_known_height(chain).max(state.own_chain().certified_height());
        state.own_chain().delivered_height() >= known_height
    } else {
        *is_current
    }
}

fn find_cause(node: NodeId, demand: &mut Demand, state: &DurableState) -> Option<Cause> {
    let (chain, incarnation) = (state.get_chain(node), state.get_highest_incarnation(node));
    let is_overdue = chain.delivered_tip().incarnation < incarnation;
    if node == state.node() {
        let is_taken_over = incarnation.get_writer().is_some_and(|writer| writer != node);
        let cause = if is_taken_over && is_overdue {
            Cause::Overdue(incarnation)
        } else {
            Cause::Reopening
        };
        return (!state.is_writer() && !state.is_chain_ended(node)).then_some(cause);
    }
    // A message that was in transit at the request proves nothing.
    let received_at = demand.peers.get_last_received_time(node);
    let is_answered = |requested_at: Duration| {
        received_at > requested_at + demand.peers.get_bounded_round_trip(node)
    };
    if chain.is_handed_over()
        || demand.awaited_siblings.get(&node).copied().is_some_and(is_answered)
    {
        demand.awaited_siblings.remove(&node);
    }
    if chain.is_closed() {
        None
    } else if is_overdue {
        Some(Cause::Overdue(incarnation))
    } else if chain.evidence.is_some() {
        Some(Cause::Fork)
    } else if demand.awaited_siblings.contains_key(&node) {
        Some(Cause::Silence(received_at))
    } else {
        demand.holders.contains(&node).then(|| Cause::Holding(chain.delivered_height().0))
    }
}
