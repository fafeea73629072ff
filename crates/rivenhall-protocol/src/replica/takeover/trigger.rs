//! O5, O6: when this node announces an incarnation of one chain of its firm.
//!
//! A takeover ends every stream of the superseded node. So time counts only while this node is
//! current itself, and each attempt doubles the chain's timeouts. A node's own chain has no backoff:
//! it cannot publish meanwhile, and its siblings' backoff lets it win.
//!
//! The timeouts grow to at most 8 times those below, and a disconnected node has no backoff unless
//! its chain is forked. They are multiplied by `n/64`, rounded up, and extended by up to 3 s while
//! the node's own input is queued. From 100 nodes on, each disconnected voter with a lower ID adds
//! `n²` times 0.1 µs, so that many takeovers happen in turn.
//!
//! | Cause | Time |
//! |---|---|
//! | The chain owns a requested token, and its node sends nothing | 500 ms, from the request or from an earlier delivery that it has not acked |
//! | The chain owns a requested token, and does not transfer it | 5 s. Beyond those, the timer pauses between requests, for up to a minute |
//! | The chain is forked | 500 ms |
//! | An announced incarnation has no delivered opening, and unless the chain is forked or removed, none that this node or `f+1` have acked | 2 s |
//! | The chain delivers nothing, keeps this node at a quarter of its producers (D2), and its node is disconnected | 5 s |

use std::collections::BTreeMap;
use std::time::Duration;

use crate::replica::broadcast::vote_tracker::VoteTracker;
use crate::replica::peers::Peers;
use crate::state::DurableState;
use crate::types::ids::{Incarnation, NodeId};
use crate::types::token::Token;

/// An overdue opening then blocks a producer for 16 s, about half of the clients' default timeout.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// For an owner that acks, and transfers nothing.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);
/// The backoff ends once the chain has given no cause for this long.
const BACKOFF_RESET_DURATION: Duration = Duration::from_secs(60);

/// What this node's publishers wait for, and what it knows of its own health.
pub(crate) struct Demand<'a> {
    pub(crate) now: Duration,
    /// O3: the siblings that own a token which a session needs, each with one such token.
    pub(crate) awaited_owners: BTreeMap<NodeId, Token>,
    /// D4: the sibling whose chain keeps too many expired producers alive.
    pub(crate) holder: Option<NodeId>,
    /// C1
    pub(crate) is_current: bool,
    pub(in crate::replica) peers: &'a Peers,
    pub(crate) vote_tracker: &'a VoteTracker,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cause {
    /// O6: this node is not the writer of its chain, and no sibling is about to open it.
    Reopening,
    /// Another process has announced this incarnation, and its opening is not delivered.
    Overdue(Incarnation),
    /// O7
    Fork,
    /// The chain owns a requested token, and its node has sent nothing since this time, directly, and
    /// no ack above this counter through a peer.
    Silence(Duration, u64),
    /// U2: the chain is still at this height, and has no cut.
    MissingCut(u64),
    /// The chain is still at this height, and keeps the firm's expired producers alive.
    Holding(u64),
}

impl Cause {
    fn get_timeout(self) -> Duration {
        match self {
            Self::Reopening => Duration::ZERO,
            Self::Fork | Self::Silence(..) => Duration::from_millis(500),
            Self::Overdue(_) | Self::MissingCut(_) => Duration::from_secs(2),
            Self::Holding(_) => Duration::from_secs(5),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Trigger {
    /// With the time for which it has lasted.
    cause: Option<(Cause, Duration)>,
    /// For how long the chain's node has been in this [`Cause::Silence`] while it owed an ack.
    silence: Option<(Cause, Duration)>,
    /// For how long the chain has kept a requested token, whatever else its node has done.
    withheld_duration: Duration,
    /// The token that `withheld_duration` has last counted.
    withheld_token: Option<Token>,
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
        demand: &Demand,
        state: &DurableState,
    ) -> bool {
        match demand.awaited_owners.get(&chain).filter(|_| can_judge(chain, demand, state)) {
            Some(&token) => {
                self.withheld_duration += elapsed;
                self.withheld_token = Some(token);
            }
            None if self.is_transfer_overdue(chain, demand.now, state) => {}
            None => self.withheld_duration = Duration::ZERO,
        }
        self.update_silence(chain, elapsed, demand, state);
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
        // A client has already waited before it fails over, and the node has been silent meanwhile.
        let silence = self.silence.filter(|(it, _)| *it == cause);
        let duration = silence.map_or(duration, |(_, it)| it.max(duration));
        let has_backoff = chain != state.node()
            && match cause {
                // More time cannot help a dead node.
                Cause::Overdue(it) => {
                    // U1: a legacy incarnation can name any node.
                    let writer = it.get_writer().filter(|&it| state.committee().contains(it));
                    demand.peers[writer.unwrap_or(chain)].is_connected
                }
                Cause::Silence(..) => demand.peers[chain].is_connected,
                // A dead node needs a handover for each expiry. Only the first interrupts anybody.
                Cause::Holding(_) => !state.get_chain(chain).is_handed_over(),
                _ => true,
            };
        let backoff_factor = if has_backoff { 1 << self.backoff_exponent } else { 1 };
        let timeout = cause.get_timeout() * backoff_factor * state.committee().period_factor()
            + compute_stagger_delay(chain, demand, state);
        // What ends the wait may be queued. A liar can feign that, so it must not prevent a takeover.
        let input_delay = demand.peers.input_delay() * u32::from(chain != state.node());
        let transfer_timeout =
            TRANSFER_TIMEOUT * (backoff_factor * state.committee().period_factor());
        let is_due = (duration >= timeout + input_delay
            || self.withheld_duration >= transfer_timeout + input_delay)
            && can_judge(chain, demand, state);
        if is_due {
            (self.withheld_duration, self.silence) = (Duration::ZERO, None);
        }
        self.cause = (!is_due).then_some((cause, duration));
        if is_due && has_backoff {
            self.backoff_exponent = MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1);
        }
        is_due
    }

    fn update_silence(
        &mut self,
        chain: NodeId,
        elapsed: Duration,
        demand: &Demand,
        state: &DurableState,
    ) {
        let silence = get_silence(chain, demand);
        let acked_heights = demand.vote_tracker.get_acked_heights(chain).iter();
        let owes_ack =
            state.delivered_heights().zip(acked_heights).any(|(own, &acked)| acked < own);
        let previous = self.silence.filter(|(it, _)| *it == silence);
        let duration = previous.map_or(Duration::ZERO, |(_, duration)| duration + elapsed);
        self.silence = (owes_ack && demand.is_current).then_some((silence, duration));
    }

    /// Whether `chain` still owns a token that it has withheld for `TRANSFER_TIMEOUT`. The timer then
    /// pauses between requests: a client that retries at each sibling stays at none for a whole backoff.
    fn is_transfer_overdue(&self, chain: NodeId, now: Duration, state: &DurableState) -> bool {
        self.withheld_duration >= TRANSFER_TIMEOUT
            && now < self.caused_at + BACKOFF_RESET_DURATION
            && self.withheld_token.is_some_and(|token| state.find_owner(token) == Some(chain))
    }
}

/// Every node receives and checks every opening, which has `q` proofs. So the chains of nodes that fail
/// together are opened in turn: 100 ms apart at 1,000 nodes, 6 ms at 256, and at once below 100.
fn compute_stagger_delay(chain: NodeId, demand: &Demand, state: &DurableState) -> Duration {
    const OPENINGS_PER_SCAN: u64 = 20;
    let spacing_ms = state.committee().scan_interval().as_millis() as u64 / OPENINGS_PER_SCAN;
    let is_absent =
        |&node: &NodeId| demand.peers[node].is_voter && !demand.peers[node].is_connected;
    let earlier_count = (0..chain.0).map(NodeId).filter(is_absent).count() as u64;
    Duration::from_millis(spacing_ms * earlier_count * u64::from(chain != state.node()))
}

/// Whether this node would have seen what ends a wait for `chain`, and could finish an attempt.
fn can_judge(chain: NodeId, demand: &Demand, state: &DurableState) -> bool {
    let Demand { vote_tracker, is_current, .. } = demand;
    if chain == state.node() {
        let known_height =
            vote_tracker.compute_known_height(chain).max(state.own_chain().certified_height());
        state.own_chain().delivered_height() >= known_height
    } else {
        *is_current
    }
}

/// Whether an honest node has acked the opening of `incarnation`, so that every other can fetch it (R1).
fn is_opened(
    chain: NodeId,
    incarnation: Incarnation,
    vote_tracker: &VoteTracker,
    state: &DurableState,
) -> bool {
    let acks = state.committee().voter_ids().filter_map(|voter| vote_tracker.get_newest_ack(voter));
    state.get_chain(chain).acked_tip().incarnation == incarnation
        || acks.filter(|ack| ack.get_tip(chain).incarnation == incarnation).count()
            > state.committee().max_faulty()
}

fn get_silence(node: NodeId, demand: &Demand) -> Cause {
    let counter = demand.vote_tracker.get_newest_ack(node).map_or(0, |ack| ack.statement.counter);
    Cause::Silence(demand.peers[node].last_received_at, counter)
}

fn find_cause(node: NodeId, demand: &Demand, state: &DurableState) -> Option<Cause> {
    let (chain, incarnation) = (state.get_chain(node), state.get_highest_incarnation(node));
    let is_overdue = chain.delivered_tip().incarnation < incarnation;
    // Another opening would need the same votes, and peers store only a few (R4).
    if is_overdue
        && !state.needs_closing(node)
        && is_opened(node, incarnation, demand.vote_tracker, state)
    {
        return None;
    }
    if node == state.node() {
        let is_taken_over = incarnation.get_writer().is_some_and(|writer| writer != node);
        let cause = if is_taken_over && is_overdue {
            Cause::Overdue(incarnation)
        } else {
            Cause::Reopening
        };
        return (!state.is_writer() && !state.is_chain_ended(node)).then_some(cause);
    }
    // M9: no handover would be delivered.
    let is_sealing = state.governance().list_approved_seals().iter().any(|seal| seal.chain == node);
    if is_sealing || (chain.is_closed() && !demand.awaited_owners.contains_key(&node)) {
        None
    } else if is_overdue {
        Some(Cause::Overdue(incarnation))
    } else if state.needs_closing(node) {
        Some(Cause::Fork)
    } else if state.is_cut_missing(node) {
        Some(Cause::MissingCut(chain.delivered_height().0))
    } else if demand.awaited_owners.contains_key(&node) {
        Some(get_silence(node, demand))
    } else {
        (demand.holder == Some(node)).then(|| Cause::Holding(chain.delivered_height().0))
    }
}
