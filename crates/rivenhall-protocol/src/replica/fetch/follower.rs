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
use crate::types::counters::Counter;
use crate::types::ids::{Height, NodeId};
use crate::types::position::{compute_intersection, is_within};
use crate::wire::feed::LaneSet;

/// At 100 MB/s, relays start to drop batches for a subscriber with this lag.
const START_LAG: Duration = Duration::from_millis(1500);
/// Above the longest round trip, so that following can get there.
const END_LAG: Duration = Duration::from_millis(500);
/// Beyond this lag, acks certify nothing that is stored, and the direct ones are enough as claims.
const MAX_ACK_LAG: Duration = Duration::from_millis(3500);
/// Per chain, on average: `START_LAG` at the longest sustained batch interval.
const MIN_BACKLOG_COUNT: usize = 50;
/// A node that lacks this many was away, and has no sample that is as old as its lag.
const MIN_ABSENCE_COUNT: usize = 200;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A longer lag stretches the interval, so that the samples grow only with its logarithm.
const SAMPLES_PER_LAG: u32 = 64;
/// The least data per request and chain: above the longest round trip. A longer lag allows an eighth of itself.
const MIN_STEP: Duration = Duration::from_millis(500);

/// The position that `f + 1` peers had delivered at some time.
#[derive(Clone, Debug)]
struct Sample {
    time: Duration,
    position: Vec<Height>,
}

/// What a follower fetches of one chain next.
#[derive(Clone, Copy, Debug)]
pub(super) struct Step {
    /// A request is due while the chain is below this.
    pub(super) due_height: Height,
    pub(super) last_height: Height,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Follower {
    /// R3: one of the `f + 1` peers that have delivered this is honest.
    known_position: Vec<Height>,
    /// Those that this node has not delivered, oldest first.
    samples: VecDeque<Sample>,
    /// The batches of the oldest sample that are not complete, and when that last changed.
    missing_count: usize,
    progressed_at: Duration,
    /// `None` while the node is live.
    started_at: Option<Duration>,
    is_skipping_acks: bool,
    /// Indexed by chain. Empty if each chain is on its own.
    steps: Vec<Step>,
}

impl Follower {
    pub(super) fn new(node_count: usize) -> Self {
        Self { known_position: vec![Height(0); node_count], ..Self::default() }
    }

    pub(super) fn is_following(&self) -> bool {
        self.started_at.is_some()
    }

    pub(super) fn get_useful_lanes(&self) -> LaneSet {
        match (self.is_following(), self.is_skipping_acks) {
            (false, _) => LaneSet::ALL,
            (true, false) => LaneSet::ACKS,
            (true, true) => LaneSet::default(),
        }
    }

    /// Whether responses queue at this node because it lacks so much.
    pub(super) fn has_backlog(&self) -> bool {
        self.is_following() || self.missing_count >= MIN_BACKLOG_COUNT * self.known_position.len()
    }

    pub(super) fn is_behind(&self) -> bool {
        !self.samples.is_empty()
    }

    pub(super) fn get_lag(&self, now: Duration) -> Duration {
        self.samples.front().map_or(Duration::ZERO, |sample| now - sample.time)
    }

    pub(super) fn get_step(&self, chain: NodeId) -> Option<Step> {
        self.steps.get(chain.index()).copied()
    }

    pub(super) fn get_known_height(&self, chain: NodeId) -> Height {
        self.known_position[chain.index()]
    }

    pub(super) fn advance(&mut self, view: View, outbox: &mut Outbox) {
        let now = view.now;
        self.update_samples(view);
        let was_away = self.missing_count >= MIN_ABSENCE_COUNT * self.known_position.len();
        let lag = self.get_lag(now).max(START_LAG * u32::from(was_away));
        // Claims can wait in the same queues as batches, and then understate the lag.
        if lag < END_LAG {
            self.started_at = None;
        } else if lag.max(view.peers.input_delay()) >= START_LAG && self.started_at.is_none() {
            outbox.counters.increment(Counter::FollowingStarted);
            self.started_at = Some(now);
        }
        self.steps.clear();
        self.is_skipping_acks =
            lag >= if self.is_skipping_acks { MAX_ACK_LAG - START_LAG } else { MAX_ACK_LAG };
        // A chain that cannot be fetched must not stop the others.
        let Some(started_at) = self.started_at.filter(|_| now < self.progressed_at + START_LAG)
        else {
            return;
        };
        let lag = self.get_lag(now);
        // At first, pushed batches are still queued for this node.
        let queue_delay = view.peers.input_delay() * u32::from(now < started_at + MAX_INPUT_DELAY);
        let [due, last] = [1, 2].map(|step_count| {
            let age = lag.saturating_sub(MIN_STEP.max(lag / 8) * step_count).max(queue_delay);
            let count = self.samples.partition_point(|sample| sample.time + age <= now);
            count.checked_sub(1).map(|index| &self.samples[index].position)
        });
        self.steps.extend((0..self.known_position.len()).map(|index| {
            let [due_height, last_height] =
                [due, last].map(|it| it.map_or(Height(0), |it| it[index]));
            Step { due_height, last_height }
        }));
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
            let position = compute_intersection(&sample.position, &self.known_position);
            is_within(&position, &state.get_position())
        };
        let sample_count = self.samples.len();
        while self.samples.pop_front_if(is_delivered).is_some() {}
        let oldest = self.samples.front().into_iter().flat_map(|sample| &sample.position);
        let counts =
            oldest.zip(state.chains()).map(|(it, chain)| it.count_above(chain.complete_height()));
        let old_count = std::mem::replace(&mut self.missing_count, counts.sum());
        if self.missing_count != old_count || self.samples.len() < sample_count {
            self.progressed_at = now;
        }
    }
}
