//! R5: how far this node is behind what `f + 1` peers have delivered, of which one is honest (R3).

use std::collections::VecDeque;
use std::time::Duration;

use crate::replica::view::View;
use crate::types::chain_vector::Position;
use crate::types::ids::{Height, NodeId};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A longer lag stretches the interval, so that the samples grow only with its logarithm.
const SAMPLES_PER_LAG: u32 = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Backlog {
    known_position: Position,
    /// Its earlier values that this node has not delivered, oldest first, with their times.
    samples: VecDeque<(Duration, Position)>,
    /// As of the last scan.
    pub(super) lag: Duration,
    /// Whether pushed batches would only be dropped, and acks are of use only once in a while.
    pub(super) is_behind: bool,
}

impl Backlog {
    pub(super) fn is_active(&self) -> bool {
        !self.samples.is_empty()
    }

    pub(super) fn get_known_height(&self, chain: NodeId) -> Height {
        self.known_position[chain]
    }

    /// Orders missing batches by their likely causal order: the part of its chain's backlog that is
    /// below `height`, in millionths.
    pub(super) fn estimate_rank(&self, chain: NodeId, height: Height, view: View) -> usize {
        let delivered_height = view.state.get_chain(chain).delivered_height();
        height.count_above(delivered_height.next()).saturating_mul(1_000_000)
            / self.get_known_height(chain).count_above(delivered_height).max(1)
    }

    pub(super) fn scan_claims(&mut self, View { now, state, vote_tracker, timing, .. }: View) {
        let committee = state.committee();
        self.known_position =
            committee.node_ids().map(|it| vote_tracker.compute_known_height(it)).collect();
        let interval = SAMPLE_INTERVAL.max(self.lag / SAMPLES_PER_LAG);
        if self.samples.back().is_none_or(|&(time, _)| now >= time + interval) {
            self.samples.push_back((now, self.known_position.clone()));
        }
        // A claim ends with its node's disk.
        let delivered = state.delivered_position();
        let is_delivered =
            |position: &Position| position.intersection(&self.known_position).is_within(delivered);
        while self.samples.pop_front_if(|(_, position)| is_delivered(position)).is_some() {}
        self.lag = self.samples.front().map_or(Duration::ZERO, |&(time, _)| now - time);

        // After an absence, no sample is as old as the lag.
        let chains = self.known_position.values().zip(state.chains());
        let counts =
            Vec::from_iter(chains.map(|(it, chain)| it.count_above(chain.stored_height())));
        let mean_count = counts.iter().map(|count| count / counts.len()).sum::<usize>();
        let lag =
            self.lag.max(timing.round.saturating_mul(mean_count.try_into().unwrap_or(u32::MAX)));
        self.is_behind = lag >= timing.max_live_lag / (1 + u32::from(self.is_behind))
            || counts.iter().any(|&count| count > committee.max_pending_batches());
    }
}
