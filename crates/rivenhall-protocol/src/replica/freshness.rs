//! C1: whether this node is current. It decides what clients and operators are told, and nothing
//! in the protocol.
//!
//! The node repeats one check: it takes the heights that its peers report as a target, and measures
//! how long it needs to deliver them durably. A time, unlike a count of batches, does not grow with
//! the load. `probes` bounds the age of those reports.

use std::collections::BTreeMap;
use std::time::Duration;

use super::broadcast::vote_tracker::{VoteTracker, select_height};
use super::outbox::Outbox;
use super::probes::Prober;
use crate::state::DurableState;
use crate::types::chain_vector::Position;
use crate::{Committee, Height, LogIndex, NodeId, PeerMessage};

/// Readiness and a subscriber's idle timeout wait for two ticks.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A check that takes this long makes a node stale. It is ten times the latency between the most
/// distant regions.
const STALE_THRESHOLD: Duration = Duration::from_secs(3);
/// A check that ends within this time makes it current. The gap between the two prevents flapping.
const CURRENT_THRESHOLD: Duration = Duration::from_secs(1);
/// How long the ack that a peer resends on a new connection may take. Until then its relayed acks
/// do not count, because a faulty relay can choose old ones.
const DIRECT_ACK_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a node is not current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Staleness {
    #[error("the node's disk has completed no sync for {STALE_THRESHOLD:?}; check the data volume")]
    DiskStalled,
    #[error(
        "the node may be behind: {report_count} of {required_count} peers have reported what they \
         have delivered"
    )]
    Unverified { report_count: usize, required_count: usize },
    #[error("the node is behind: it lacks messages that its peers have delivered")]
    Behind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Freshness {
    /// `None` if the node is current.
    pub staleness: Option<Staleness>,
    /// The node has durably delivered everything that `f+1` peers had reported by this time, and
    /// everything that `q-1` peers had delivered.
    pub verified_at: Option<Duration>,
    /// A current node is [`Staleness::Behind`] after this time, even if the replica has not advanced
    /// since, as during a pause of its process.
    pub expires_at: Duration,
}

/// What a peer has sent since it connected.
#[derive(Clone, Debug, Default)]
struct Connection {
    age: Duration,
    has_direct_ack: bool,
    has_new_ack: bool,
}

#[derive(Clone, Debug)]
struct Check {
    started_at: Duration,
    /// Indexed by chain.
    target: Position,
    /// The end of the log when the target was delivered.
    reached_index: Option<LogIndex>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct FreshnessTracker {
    connections: BTreeMap<NodeId, Connection>,
    check: Option<Check>,
    is_caught_up: bool,
    verified_at: Option<Duration>,
    /// The durable index at the last tick, if records waited for a sync.
    stalled_index: Option<LogIndex>,
    /// A sum of ticks, so that a pause of the process is not blamed on the disk.
    stall_duration: Duration,
    next_tick_at: Duration,
    pub(super) prober: Prober,
}

impl FreshnessTracker {
    pub(super) fn new(nonce: u128) -> Self {
        Self { prober: Prober::new(nonce), ..Self::default() }
    }

    pub(super) fn handle_connected(&mut self, peer: NodeId) {
        self.prober.handle_connected(peer);
        self.connections.insert(peer, Connection::default());
    }

    pub(super) fn handle_disconnected(&mut self, peer: NodeId) {
        self.connections.remove(&peer);
    }

    /// Call this before `vote_tracker` has seen `message`.
    pub(super) fn handle_message(
        &mut self,
        peer: NodeId,
        message: &PeerMessage,
        vote_tracker: &VoteTracker,
    ) {
        if let PeerMessage::Ack(ack) = message
            && let Some(connection) = self.connections.get_mut(&ack.signer())
        {
            connection.has_direct_ack |= peer == ack.signer();
            connection.has_new_ack |=
                vote_tracker.get_newest_version(ack.signer()) < Some(ack.statement.version());
        }
    }

    pub(super) fn get_timeout(&self) -> Duration {
        self.next_tick_at
    }

    pub(super) fn get_freshness(&self, state: &DurableState) -> Freshness {
        let committee = state.committee();
        let required_count = committee.quorum() - usize::from(state.is_voter());
        let staleness = if self.stall_duration >= STALE_THRESHOLD {
            Some(Staleness::DiskStalled)
        } else if self.is_caught_up && self.prober.is_confirmed {
            None
        } else if let report_count = self.list_reporters(committee).count()
            && report_count < required_count
        {
            Some(Staleness::Unverified { report_count, required_count })
        } else {
            Some(Staleness::Behind)
        };
        let check_deadline = (self.check.as_ref()).map_or(Duration::MAX, |it| {
            it.started_at + STALE_THRESHOLD + self.prober.get_margin(committee)
        });
        Freshness {
            staleness,
            verified_at: self.verified_at.min(self.prober.confirmed_at),
            expires_at: self.prober.get_expiry(committee).unwrap_or_default().min(check_deadline),
        }
    }

    pub(super) fn advance(
        &mut self,
        now: Duration,
        ack_interval: Duration,
        vote_tracker: &VoteTracker,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        if now < self.next_tick_at {
            return;
        }
        self.prober.handle_interval(now, ack_interval);
        self.connections.values_mut().for_each(|connection| connection.age += TICK_INTERVAL);
        self.prober.handle_tick(now, self.connections.keys().copied(), state, outbox);
        self.next_tick_at = self.prober.next_probe_at.min(now + TICK_INTERVAL);
        self.update_stall(outbox.durable_index(), state.last_index());
        self.finish_check(now, outbox, self.prober.get_margin(state.committee()));
        let reporters = Vec::from_iter(self.list_reporters(state.committee()));
        let Some(spare_count) = (reporters.len() + usize::from(state.is_voter()))
            .checked_sub(state.committee().quorum())
        else {
            (self.check, self.is_caught_up) = (None, false);
            return;
        };
        let check_interval = state.committee().scan_interval() / 2;
        if self.is_caught_up && self.verified_at.is_some_and(|time| now < time + check_interval) {
            return;
        }
        let check = self.check.get_or_insert_with(|| {
            let target = vec![Height(u64::MAX); state.committee().size()].into();
            Check { started_at: now, target, reached_index: None }
        });
        // A later report can refute a claim, or tell of a lost disk.
        for chain in state.committee().node_ids() {
            let target = &mut check.target[chain];
            let delivered = state.get_chain(chain).delivered_height();
            let claims = vote_tracker.get_claims(chain).delivered.iter();
            // Counting costs less than selecting, and shows that most chains need no target.
            let may_be_behind = *target > delivered
                && claims.filter(|&&height| height > delivered).count()
                    > spare_count.min(state.committee().max_faulty());
            *target = if may_be_behind {
                compute_target(chain, &reporters, spare_count, vote_tracker).min(*target)
            } else {
                delivered
            };
        }
        if check.target.is_within(state.delivered_position()) {
            check.reached_index.get_or_insert(state.last_index());
        }
    }

    fn update_stall(&mut self, durable_index: LogIndex, last_index: LogIndex) {
        let is_stalled = self.stalled_index == Some(durable_index);
        self.stall_duration =
            if is_stalled { self.stall_duration + TICK_INTERVAL } else { Duration::ZERO };
        self.stalled_index = (durable_index < last_index).then_some(durable_index);
    }

    fn finish_check(&mut self, now: Duration, outbox: &Outbox, margin: Duration) {
        let Some(check) = &self.check else { return };
        let duration = now - check.started_at;
        self.is_caught_up &= duration < STALE_THRESHOLD + margin;
        if check.reached_index.is_some_and(|index| outbox.is_readable(index)) {
            self.is_caught_up |= duration <= CURRENT_THRESHOLD + margin / 2;
            self.verified_at = self.check.take().map(|check| check.started_at);
        }
    }

    /// The voters whose heights are no older than their connection.
    fn list_reporters(&self, committee: &Committee) -> impl Iterator<Item = NodeId> {
        self.connections.iter().filter(|(peer, _)| committee.is_voter(**peer)).filter_map(
            |(&peer, it)| {
                (it.has_direct_ack || (it.has_new_ack && it.age >= DIRECT_ACK_TIMEOUT))
                    .then_some(peer)
            },
        )
    }
}

/// `spare_count` of the `reporters` are not needed for a quorum with this node. A silent peer may
/// be ahead, and uses up one of those, so `f` liars can neither raise the target above every honest
/// peer nor lower it below what `f+1` honest peers have.
fn compute_target(
    chain: NodeId,
    reporters: &[NodeId],
    spare_count: usize,
    vote_tracker: &VoteTracker,
) -> Height {
    let claims = &vote_tracker.get_claims(chain).delivered;
    let heights = reporters.iter().map(|peer| claims[peer.index()]);
    select_height(heights, spare_count + 1).max(vote_tracker.compute_known_height(chain))
}
