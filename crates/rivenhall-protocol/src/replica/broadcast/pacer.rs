//! The intervals between batches and between acks.
//!
//! Every batch and ack costs each peer a frame, a signature verification and a share of a sync. So
//! the intervals are short only for a burst, and stretch while most nodes are short of CPU. The
//! sign of that is how late timeouts fire (see `journal/decisions/pacing.md`).
//!
//! Under sustained load, remote nodes send their batches more often.

use std::time::Duration;

use super::throttle::Throttle;
use crate::membership::committee::Committee;
use crate::replica::Settings;
use crate::replica::timing::MAX_TICKS_PER_INTERVAL;
use crate::types::ids::NodeId;

/// At any committee size, a node has at most 6,700 acks a second to verify.
const MIN_INTERVAL_PER_NODE: Duration = Duration::from_micros(150);
/// It also has at most 2.5 million tips a second to read, which matters from 375 nodes on.
const MIN_INTERVAL_PER_TIP: Duration = Duration::from_nanos(400);
/// Under sustained load it has 1,000 acks, unless that takes more than [`MAX_SUSTAINED_INTERVAL`].
const SUSTAINED_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);
/// A message waits for one interval on average. At 64 nodes, 20 ms cost 0.11 cores more, which the
/// slowest machines lack, and gain no measurable latency.
const MAX_SUSTAINED_INTERVAL: Duration = Duration::from_millis(30);
/// In a large committee, the sustained interval is this many of the shortest: 58 ms at 256 nodes and
/// 600 ms at 1,000 (see `journal/measurements/scale.md`).
const MIN_SUSTAINED_RATIO: f64 = 1.5;
/// The size of the token bucket. An ack takes a token, and two sustained intervals return it.
const BURST_ACK_COUNT: f64 = 4.0;
/// The nodes begin to ack when the first batch reaches them, so their phases differ by about this.
const NATURAL_PHASE_SPREAD: Duration = Duration::from_millis(150);
/// Under sustained load, a delivery waits up to this fraction of an interval for its commit.
const COMMITS_PER_INTERVAL: u32 = 2;
/// Under sustained load, inputs are read this often, and at least every [`MAX_INPUT_POLL_INTERVAL`]
/// or twice per tick of a long interval.
const INPUT_POLLS_PER_INTERVAL: u32 = 5;
const MAX_INPUT_POLL_INTERVAL: Duration = Duration::from_millis(8);
/// Consumers commit their cursors this often, so a longer wait would save no sync.
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(50);

/// With a free core, a millisecond timer fires up to 2 ms late.
const TARGET_LATENESS: Duration = Duration::from_millis(3);
/// A scan of all claims takes longer in a larger committee, so the target is at least this fraction
/// of the shortest interval.
const TARGET_LATENESS_RATIO: f64 = 0.1;
/// A busy machine with cores to spare has runs of late timeouts, which add up to less than this.
const TOLERATED_LATENESS: Duration = Duration::from_millis(40);
/// An idle node has few timeouts, so the stretch also decays with time.
const LATENESS_HALF_LIFE: Duration = Duration::from_secs(5);
const MAX_STRETCH: u32 = 64;
/// A node's work depends on its peers' intervals, so stretching alone only delays what it sends. It
/// may exceed their median by this factor, which lets them all rise together.
const MAX_PEER_INTERVAL_RATIO: f64 = 1.25;
const PEER_INTERVAL_PERIOD: Duration = Duration::from_millis(250);
/// In a large committee, that period is extended to this many of the shortest intervals.
const MIN_MEASURED_ACK_COUNT: u32 = 6;
/// A measured interval counts with this factor, so that neither jitter nor a stretch of one node changes
/// the periods of dissemination.
const COMMITTEE_INTERVAL_RATIO: f64 = 0.75;
/// Per measurement. One pause of this node's input must not multiply its timeouts.
const MAX_COMMITTEE_INTERVAL_GROWTH: f64 = 1.5;

#[derive(Clone, Debug)]
pub(crate) struct Pacer {
    pub(crate) throttle: Throttle,
    /// R5: a node that lags is in few quorums, and needs its CPU time for the backlog.
    pub(crate) min_ack_interval: Duration,
    settings: Settings,
    min_interval: Duration,
    sustained_interval: Duration,
    /// Extends each ack interval of a burst.
    phase_step: Duration,
    /// A remote node sends two batches per ack.
    is_remote: bool,
    /// The tokens that the bucket lacked after the last ack, and the time of that ack.
    token_deficit: f64,
    acked_at: Duration,
    is_load_sustained: bool,
    /// The running sum of each timeout's lateness less the target.
    excess_lateness: Duration,
    adjusted_at: Duration,
    /// Each node's ack counter at `measured_at`, and the median interval in the period before.
    ack_counters: Vec<u64>,
    measured_at: Duration,
    peer_interval: Option<Duration>,
    /// Since `measured_at`.
    own_ack_count: u32,
    committee_interval: Duration,
}

impl Pacer {
    pub(crate) fn new(settings: Settings, node_count: usize) -> Self {
        let min_interval =
            MIN_INTERVAL_PER_NODE.max(MIN_INTERVAL_PER_TIP * node_count as u32) * node_count as u32;
        let sustained_interval = SUSTAINED_INTERVAL_PER_NODE * node_count as u32;
        Self {
            throttle: Throttle::new(&settings, node_count),
            min_ack_interval: Duration::ZERO,
            settings,
            min_interval,
            phase_step: Duration::ZERO,
            is_remote: false,
            sustained_interval: sustained_interval
                .min(MAX_SUSTAINED_INTERVAL)
                .max(min_interval.mul_f64(MIN_SUSTAINED_RATIO)),
            token_deficit: 0.0,
            acked_at: Duration::ZERO,
            is_load_sustained: false,
            excess_lateness: Duration::ZERO,
            adjusted_at: Duration::ZERO,
            ack_counters: vec![0; node_count],
            measured_at: Duration::ZERO,
            peer_interval: None,
            own_ack_count: 0,
            committee_interval: Duration::ZERO,
        }
    }

    /// Spreads the nodes' phases over a long interval. Otherwise all acks would arrive in one burst, and
    /// votes and reports would each take a whole interval instead of two thirds and one third.
    pub(crate) fn with_phase_of(mut self, node: NodeId) -> Self {
        let fraction = (f64::from(node.0) * std::f64::consts::GOLDEN_RATIO).fract();
        let spread = self.sustained_interval().saturating_sub(NATURAL_PHASE_SPREAD);
        self.phase_step = spread.mul_f64(fraction / BURST_ACK_COUNT);
        self
    }

    /// The intervals stay those for the size at the start.
    pub(crate) fn handle_committee(&mut self, committee: &Committee) {
        self.ack_counters.resize(committee.size(), 0);
        self.throttle.add_chains(committee.size());
    }

    /// The region of each node. Those that the settings lack are as their changes have added them.
    pub(crate) fn list_regions(&self, committee: &Committee) -> Vec<String> {
        let known = &self.settings.regions;
        let added = committee.list_changes().flat_map(|change| &change.learners);
        let added = added.filter(|node| !known.is_empty() && node.id.index() >= known.len());
        known.iter().chain(added.map(|node| &node.region)).cloned().collect()
    }

    pub(crate) fn batch_interval(&self) -> Duration {
        let interval = self.compute_interval() / self.count_batches_per_ack();
        self.settings.batch_interval.unwrap_or(interval)
    }

    /// A quorum takes the earliest acks of its last region, so no node gains from acking more often.
    pub(crate) fn ack_interval(&self) -> Duration {
        let interval = self.settings.ack_interval.unwrap_or(self.compute_interval());
        interval.max(self.min_ack_interval) + self.phase_step * u32::from(!self.is_load_sustained)
    }

    /// The ack interval under sustained load, without the stretch.
    pub(crate) fn sustained_interval(&self) -> Duration {
        self.settings.ack_interval.unwrap_or(self.sustained_interval)
    }

    /// The ack interval that is in force at most nodes, and at least the sustained one. A node that alone
    /// is starved must not also repair its gaps less often.
    pub(crate) fn get_committee_interval(&self) -> Duration {
        self.settings.ack_interval.unwrap_or(self.committee_interval.max(self.sustained_interval))
    }

    /// The least time between commits, unless an output waits.
    pub(crate) fn commit_interval(&self) -> Duration {
        (self.ack_interval() / COMMITS_PER_INTERVAL).min(MAX_COMMIT_INTERVAL)
            * u32::from(self.is_load_sustained)
    }

    /// `None` if this node has no time to spare, or too little input to gain from waiting.
    pub(crate) fn input_poll_interval(&self) -> Option<Duration> {
        let max_interval =
            MAX_INPUT_POLL_INTERVAL.max(self.sustained_interval() / MAX_TICKS_PER_INTERVAL / 2);
        (self.is_load_sustained && !self.is_remote)
            .then(|| max_interval.min(self.ack_interval() / INPUT_POLLS_PER_INTERVAL))
    }

    /// `excess_ms` is this node's round trip to a quorum, less the median node's.
    pub(crate) fn handle_relative_quorum_latency(&mut self, excess_ms: i32, is_overloaded: bool) {
        if self.settings.batch_interval.or(self.settings.ack_interval).is_some() {
            return;
        }
        // How much earlier or later this node's messages complete than the median node's.
        let difference = Duration::from_millis(excess_ms.unsigned_abs().into()) / 2;
        let half_interval = self.sustained_interval / 2;
        self.is_remote = excess_ms > 0
            && (self.min_interval..=difference).contains(&half_interval)
            && !is_overloaded;
    }

    fn count_batches_per_ack(&self) -> u32 {
        1 + u32::from(self.is_remote && self.is_load_sustained)
    }

    fn compute_interval(&self) -> Duration {
        let base = if self.is_load_sustained { self.sustained_interval } else { self.min_interval };
        let stretched = base + self.excess_lateness.saturating_sub(TOLERATED_LATENESS);
        let limit = self.peer_interval.map(|interval| interval.mul_f64(MAX_PEER_INTERVAL_RATIO));
        limit.map_or(stretched, |limit| stretched.min(limit).max(base))
    }

    /// `counters` has the counter of each node's newest ack.
    pub(crate) fn measure_peer_interval(
        &mut self,
        now: Duration,
        counters: impl Iterator<Item = u64>,
    ) {
        if now
            < self.measured_at
                + PEER_INTERVAL_PERIOD.max(MIN_MEASURED_ACK_COUNT * self.min_interval)
        {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        let count_acks = |(counter, previous): (u64, _)| {
            counter.saturating_sub(std::mem::replace(previous, counter))
        };
        let mut counts = Vec::from_iter(counters.zip(&mut self.ack_counters).map(count_acks));
        let median_count = *counts.select_nth_unstable(self.ack_counters.len() / 2).1;
        let median_count = median_count.try_into().unwrap_or(u32::MAX);
        self.peer_interval = elapsed.checked_div(median_count);
        // A light load lowers all nodes' counts, so only their ratio shows that the peers have stretched.
        let paced_time = elapsed.min(self.ack_interval() * std::mem::take(&mut self.own_ack_count));
        let interval = self.compute_interval().max(paced_time / median_count.max(1));
        self.committee_interval = (interval.mul_f64(COMMITTEE_INTERVAL_RATIO))
            .min(self.get_committee_interval().mul_f64(MAX_COMMITTEE_INTERVAL_GROWTH));
    }

    /// Takes a token for an ack that this node has signed. The bucket can be overdrawn by its own
    /// size, so that a short gap in sustained load does not start a burst.
    pub(crate) fn handle_own_ack(&mut self, now: Duration) {
        // A configured or stretched interval limits the acks too, so it must not refill the bucket.
        let token_duration = 2 * self.sustained_interval.max(self.ack_interval());
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.acked_at, now));
        let deficit =
            (self.token_deficit - elapsed.div_duration_f64(token_duration)).max(0.0) + 1.0;
        self.own_ack_count += 1;
        self.is_load_sustained = deficit > BURST_ACK_COUNT;
        self.token_deficit = deficit.min(2.0 * BURST_ACK_COUNT);
    }

    /// The step of one timeout is bounded, so a single pause has no effect.
    pub(crate) fn handle_timeout(&mut self, now: Duration, lateness: Duration) {
        // Time spent waiting for a core is not idle time.
        let elapsed = now.saturating_sub(self.adjusted_at + lateness);
        let decay = 0.5_f64.powf(elapsed.div_duration_f64(LATENESS_HALF_LIFE));
        let max_step = self.compute_interval().max(TOLERATED_LATENESS / 4);
        let target_lateness = TARGET_LATENESS.max(self.min_interval.mul_f64(TARGET_LATENESS_RATIO))
 // A timeout follows the input that has accumulated since the last poll.
 + self.input_poll_interval().unwrap_or_default() / 2;
        let lateness = lateness.min(target_lateness + max_step);
        self.excess_lateness = (self.excess_lateness.mul_f64(decay) + lateness)
            .saturating_sub(target_lateness)
            .min(TOLERATED_LATENESS + (MAX_STRETCH - 1) * self.min_interval);
        self.adjusted_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intervals_are_short_for_a_burst_and_long_under_sustained_load() {
        let (mut pacer, mut now) = (Pacer::new(Settings::default(), 4), Duration::ZERO);
        let mut intervals_us = Vec::new();
        for _ in 0..100 {
            pacer.handle_own_ack(now);
            intervals_us.push(pacer.ack_interval().as_micros());
            now += pacer.ack_interval() + Duration::from_millis(1);
        }
        assert_eq!(intervals_us, [[600; 4].as_slice(), &[4000; 96]].concat());
        pacer.handle_own_ack(now + Duration::from_millis(50));
        assert_eq!(pacer.ack_interval(), Duration::from_micros(600));
    }

    #[test]
    fn load_counts_as_sustained_at_a_long_configured_or_stretched_interval() {
        let long_interval = Duration::from_millis(200);
        for ack_interval in [Some(long_interval), None] {
            let mut pacer = Pacer::new(Settings { ack_interval, ..Settings::default() }, 64);
            let mut now = Duration::ZERO;
            for _ in 0..30 {
                pacer.handle_timeout(now, long_interval);
                pacer.handle_own_ack(now);
                now += pacer.ack_interval();
            }
            assert!(pacer.ack_interval() >= long_interval);
            assert_eq!(pacer.commit_interval(), MAX_COMMIT_INTERVAL, "{ack_interval:?}");
        }
    }

    #[test]
    fn only_a_remote_node_batches_more_often() {
        let get_intervals_ms = |ack_count, excess_ms, is_overloaded| {
            let mut pacer = Pacer::new(Settings::default(), 64);
            (0..ack_count).for_each(|_| pacer.handle_own_ack(Duration::ZERO));
            pacer.handle_relative_quorum_latency(excess_ms, is_overloaded);
            [pacer.batch_interval(), pacer.ack_interval()].map(|interval| interval.as_millis())
        };
        assert_eq!(
            [54, 8, -400].map(|excess_ms| get_intervals_ms(9, excess_ms, false)),
            [[15, 30], [30, 30], [30, 30]]
        );
        assert_eq!(get_intervals_ms(9, 54, true), [30; 2]);
        assert_eq!([54, -60].map(|excess_ms| get_intervals_ms(1, excess_ms, false)), [[9; 2]; 2]);
    }

    #[test]
    fn intervals_of_1000_nodes_can_stretch_and_do_not_delay_commits() {
        let mut pacer = Pacer::new(Settings::default(), 1000);
        (0..9).for_each(|_| pacer.handle_own_ack(Duration::ZERO));
        assert_eq!(
            [pacer.ack_interval(), pacer.commit_interval()].map(|it| it.as_millis()),
            [600, 50]
        );
        for now_ms in (0..20_000).step_by(250) {
            let now = Duration::from_millis(now_ms);
            pacer.measure_peer_interval(now, (0..1000).map(|node| (now_ms + node) / 490));
            pacer.handle_timeout(now, Duration::from_millis(200));
        }
        assert!(pacer.peer_interval >= Some(Duration::from_millis(490)));
        assert!(pacer.ack_interval() > Duration::from_millis(600));
    }

    #[test]
    fn first_acks_spread_the_phases_of_a_long_interval_and_of_no_short_one() {
        let list_phases_ms = |node_count| {
            let compute_phase_ms = |node| {
                let mut pacer =
                    Pacer::new(Settings::default(), node_count).with_phase_of(NodeId(node));
                let sign_ack = |now, _| {
                    pacer.handle_own_ack(now);
                    now + pacer.ack_interval()
                };
                (0..20).fold(Duration::ZERO, sign_ack).as_millis() % 600
            };
            std::collections::BTreeSet::from_iter((0..64).map(|node| compute_phase_ms(node) / 100))
        };
        // 450 ms of the 600; the network adds the rest.
        assert_eq!([256, 1000].map(|it| list_phases_ms(it).len()), [1, 5]);
    }

    #[test]
    fn inputs_wait_only_under_sustained_load_and_not_at_a_remote_node() {
        let mut pacer = Pacer::new(Settings::default(), 64);
        assert_eq!(pacer.input_poll_interval(), None);
        (0..9).for_each(|_| pacer.handle_own_ack(Duration::ZERO));
        assert_eq!(pacer.input_poll_interval(), Some(Duration::from_millis(6)));
        pacer.handle_relative_quorum_latency(54, false);
        assert_eq!(pacer.input_poll_interval(), None);
    }

    #[test]
    fn occasional_late_timeouts_do_not_stretch_the_intervals() {
        let (mut pacer, mut now) = (Pacer::new(Settings::default(), 64), Duration::ZERO);
        let base_interval = pacer.ack_interval();
        let lateness_ms = [[500, 20, 8, 8].as_slice(), &[1; 16]].concat().repeat(10);
        for lateness in lateness_ms.into_iter().map(Duration::from_millis) {
            now += base_interval + lateness;
            pacer.handle_timeout(now, lateness);
            assert_eq!(pacer.ack_interval(), base_interval);
        }
    }

    #[test]
    fn intervals_stretch_only_a_little_beyond_those_of_most_peers() {
        let stretch_ms = |slow_count| {
            let mut pacer = Pacer::new(Settings::default(), 64);
            for second in 1..20 {
                let counters = (0..64).map(|node| second * if node < slow_count { 5 } else { 50 });
                pacer.measure_peer_interval(Duration::from_secs(second), counters);
                pacer.handle_timeout(Duration::from_secs(second), Duration::from_secs(1));
            }
            pacer.ack_interval().as_millis()
        };
        assert_eq!([1, 31, 33].map(stretch_ms), [25, 25, 250]);
    }

    #[test]
    fn committee_interval_follows_a_common_stretch_and_neither_a_light_load_nor_one_late_node() {
        let measure_interval_ms =
            |(own_interval_ms, peer_interval_ms, lateness_ms): (u64, u64, u64)| {
                let mut pacer = Pacer::new(Settings::default(), 64);
                for now_ms in (0..10_000).step_by(5) {
                    let now = Duration::from_millis(now_ms);
                    pacer.measure_peer_interval(now, (0..64).map(|_| now_ms / peer_interval_ms));
                    if now_ms % own_interval_ms == 0 {
                        pacer.handle_timeout(now, Duration::from_millis(lateness_ms));
                        pacer.handle_own_ack(now);
                    }
                }
                pacer.get_committee_interval().as_millis()
            };
        assert_eq!([(30, 30, 0), (125, 125, 0), (35, 30, 100)].map(measure_interval_ms), [30; 3]);
        let stretched_ms = [(125, 125, 100), (30, 125, 0)].map(measure_interval_ms);
        assert!(stretched_ms.iter().all(|it| (90..=125).contains(it)), "{stretched_ms:?}");
    }

    #[test]
    fn intervals_stretch_under_pressure_and_relax_when_idle() {
        let mut pacer = Pacer::new(Settings::default(), 64);
        let (base_interval, lateness) = (pacer.ack_interval(), Duration::from_secs(1));
        (1..20).for_each(|count| pacer.handle_timeout(count * lateness, lateness));
        assert_eq!(pacer.ack_interval(), MAX_STRETCH * base_interval);
        pacer.handle_timeout(Duration::from_secs(60), Duration::ZERO);
        assert_eq!(pacer.ack_interval(), base_interval);
    }
}
