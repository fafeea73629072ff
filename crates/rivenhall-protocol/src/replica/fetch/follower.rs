//! R5: a node that is too far behind to use pushed batches follows its peers' deliveries instead.
//!
//! It samples the position that `f + 1` peers have delivered, and fetches all chains from one sample
//! to a later one. The samples are in causal order, so no chain takes the bandwidth that the others
//! wait for, and any peer can serve any part.

use std::collections::VecDeque;
use std::time::Duration;

use crate::replica::outbox::Outbox;
use crate::replica::peers::MAX_INPUT_DELAY;
use crate::replica::view::View;
use crate::types::chain_vector::Position;
use crate::types::counters::Counter;
use crate::types::ids::{Height, NodeId};

/// At 100 MB/s, relays start to drop batches for a subscriber with this lag.
const START_LAG: Duration = Duration::from_millis(1500);
/// Above the longest round trip and the interval of a follower's acks, so that it can get there.
const END_LAG: Duration = Duration::from_millis(750);
/// The sustained interval at 256 nodes.
const INTERVAL_PER_LAG_FACTOR: Duration = Duration::from_millis(58);
/// Above the longest round trip.
const TRANSITION_TIMEOUT: Duration = Duration::from_millis(500);
/// Per chain, on average: `START_LAG` at the longest sustained batch interval.
const MIN_BACKLOG_COUNT: usize = 50;
/// A node that lacks this many on each of up to 100 chains was away, and has no sample as old as its lag.
const MIN_ABSENCE_COUNT: usize = 200;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A longer lag stretches the interval, so that the samples grow only with its logarithm.
const SAMPLES_PER_LAG: u32 = 64;
/// The least data per request and chain: above the longest round trip. Slow scans add to it, and a
/// longer lag allows an eighth of itself.
const MIN_STEP: Duration = Duration::from_millis(500);
/// A follower gains at most this much per response time of its slowest range. So it exceeds the
/// timeout of a request, or a queue at one peer could keep the lag constant.
const MIN_RANGE_LOOKAHEAD: Duration = Duration::from_secs(5);
/// With more undelivered bytes, a step has at most the batches of `MIN_STEP` at 64 nodes.
const MAX_PENDING_BYTES: usize = 64 << 20;
const MIN_STEP_COUNT: usize = 18;

/// The position that `f + 1` peers had delivered at some time.
#[derive(Clone, Debug)]
struct Sample {
    time: Duration,
    position: Position,
}

/// What a follower fetches of one chain next.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Step {
    /// Below this, the chain holds back the others.
    pub(super) blocking_height: Height,
    /// A request for batches is due while the chain is below this.
    pub(super) due_height: Height,
    pub(super) last_height: Height,
    /// The ranges that start up to this are due.
    pub(super) range_height: Height,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Mode {
    #[default]
    Live,
    Following,
    /// Awaits the last responses, which the feeds would repeat.
    Draining,
    /// Awaits the feeds, which restart at the stored heights.
    Rejoining,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Follower {
    /// R3: one of the `f + 1` peers that have delivered this is honest.
    known_position: Position,
    /// Those that this node has not delivered, oldest first.
    samples: VecDeque<Sample>,
    /// The batches of the oldest sample that are not complete, and when that last changed.
    missing_count: usize,
    progressed_at: Duration,
    mode: Mode,
    changed_at: Duration,
    /// Indexed by chain. Empty if each chain is on its own.
    steps: Vec<Step>,
}

impl Follower {
    pub(super) fn new(node_count: usize) -> Self {
        Self { known_position: Position::zeroed(node_count), ..Self::default() }
    }

    pub(super) fn is_following(&self) -> bool {
        matches!(self.mode, Mode::Following | Mode::Draining)
    }

    /// Whether responses queue at this node because it lacks so much.
    pub(super) fn has_backlog(&self) -> bool {
        self.is_following()
            || self.missing_count >= MIN_BACKLOG_COUNT * self.known_position.chain_count()
    }

    pub(super) fn is_current(&self, now: Duration) -> bool {
        !self.has_backlog() && self.get_lag(now) < END_LAG
    }

    pub(super) fn is_active(&self) -> bool {
        !self.samples.is_empty() || self.mode != Mode::Live
    }

    pub(super) fn get_lag(&self, now: Duration) -> Duration {
        self.samples.front().map_or(Duration::ZERO, |sample| now - sample.time)
    }

    pub(super) fn get_step(&self, chain: NodeId) -> Option<Step> {
        self.steps.get(chain.index()).copied()
    }

    pub(super) fn get_known_height(&self, chain: NodeId) -> Height {
        self.known_position[chain]
    }

    pub(super) fn advance(&mut self, is_fetching: bool, view: View, outbox: &mut Outbox) {
        let now = view.now;
        self.update_samples(view);
        let was_away =
            self.missing_count >= MIN_ABSENCE_COUNT * self.known_position.chain_count().min(100);
        let chains = self.known_position.values().zip(view.state.chains());
        let distance = chains.map(|(it, chain)| it.count_above(chain.stored_height())).max();
        // The intake drops pushed batches that are this far ahead.
        let is_beyond_buffer = distance > Some(view.state.committee().max_pending_batches());
        // In a large committee, scans and a follower's acks are rarer. With the same lags, one slow relay
        // would make its whole region follow, and no follower could get back.
        // Intervals that have stretched far have the same effect.
        let stretch = view.ack_interval.div_duration_f64(INTERVAL_PER_LAG_FACTOR) as u32;
        let factor = view.state.committee().period_factor().max(stretch);
        let [start_lag, end_lag] = [START_LAG, END_LAG].map(|lag| lag * factor);
        let (lag, input_delay) = (self.get_lag(now), view.peers.input_delay());
        // Claims can wait in the same queues as batches, and then understate the lag.
        let is_far =
            was_away || is_beyond_buffer || (lag >= end_lag && lag.max(input_delay) >= start_lag);
        // So does the first sample after an absence.
        let elapsed = now - self.changed_at;
        // Feeds restart with a limited number of delivered batches.
        let is_replayable = lag < END_LAG || distance < Some(MIN_STEP_COUNT);
        let is_near = is_replayable && lag < end_lag.min(elapsed) && input_delay < start_lag;
        let mode = match self.mode {
            _ if is_far => Mode::Following,
            Mode::Following if is_near => Mode::Draining,
            Mode::Draining if !is_fetching || elapsed >= TRANSITION_TIMEOUT => Mode::Rejoining,
            Mode::Rejoining if elapsed >= TRANSITION_TIMEOUT || self.samples.is_empty() => {
                Mode::Live
            }
            mode => mode,
        };
        outbox.counters.check(self.is_following() || !is_far, Counter::FollowingStarted);
        if std::mem::replace(&mut self.mode, mode) != mode {
            self.changed_at = now;
        }
        self.steps = match mode {
            // A chain that cannot be fetched must not stop the others.
            Mode::Following if now < self.progressed_at + start_lag => self.plan_steps(view),
            Mode::Following | Mode::Live => Vec::new(),
            Mode::Draining | Mode::Rejoining => {
                vec![Step::default(); self.known_position.chain_count()]
            }
        };
    }

    fn plan_steps(&self, View { now, peers, state, .. }: View) -> Vec<Step> {
        let lag = self.get_lag(now);
        // At first, pushed batches are still queued for this node.
        let queue_delay = peers.input_delay() * u32::from(now < self.changed_at + MAX_INPUT_DELAY);
        let step = (MIN_STEP + 4 * state.committee().scan_interval()).max(lag / 8);
        let positions =
            [Duration::ZERO, step, 2 * step, MIN_RANGE_LOOKAHEAD.max(2 * step)].map(|lookahead| {
                let age = lag.saturating_sub(lookahead).max(queue_delay);
                let count = self.samples.partition_point(|sample| sample.time + age <= now);
                count.checked_sub(1).map(|index| &self.samples[index].position)
            });
        // One sample may span a whole absence, and then orders nothing.
        let pending_bytes: usize = state.chains().iter().map(|chain| chain.pending_bytes()).sum();
        let max_count = if pending_bytes < MAX_PENDING_BYTES {
            u16::MAX.into()
        } else {
            MIN_STEP_COUNT * state.committee().period_factor().isqrt() as usize
        };
        let create_step = |(chain, height): (NodeId, Height)| {
            let [blocking_height, due_height, last_height, range_height] =
                positions.map(|it| it.map_or(Height(0), |it| it[chain]));
            let due_height = due_height.min(height + max_count);
            let last_height = last_height.min(height + 2 * max_count);
            Step { blocking_height, due_height, last_height, range_height }
        };
        state.delivered_position().entries().map(create_step).collect()
    }

    fn update_samples(&mut self, View { now, state, tally, .. }: View) {
        let chains = state.committee().node_ids();
        self.known_position = chains.map(|chain| tally.compute_known_height(chain)).collect();
        let interval = SAMPLE_INTERVAL.max(self.get_lag(now) / SAMPLES_PER_LAG);
        if self.samples.back().is_none_or(|sample| now >= sample.time + interval) {
            self.samples.push_back(Sample { time: now, position: self.known_position.clone() });
        }
        // A claim ends with its node's disk.
        let is_delivered = |sample: &mut Sample| {
            let position = sample.position.intersection(&self.known_position);
            position.is_within(&state.get_position())
        };
        let sample_count = self.samples.len();
        while self.samples.pop_front_if(is_delivered).is_some() {}
        let oldest = self.samples.front().into_iter().flat_map(|sample| sample.position.values());
        let counts =
            oldest.zip(state.chains()).map(|(it, chain)| it.count_above(chain.complete_height()));
        let old_count = std::mem::replace(&mut self.missing_count, counts.sum());
        if self.missing_count != old_count || self.samples.len() < sample_count {
            self.progressed_at = now;
        }
    }
}
