//! C2: slows a flooding firm while any node lags, and the heaviest firms while many do (see
//! `journal/decisions/overload.md`).
//!
//! The window (B2) opens at the pace of the fastest quorum, so it protects neither the other nodes
//! nor any subscriber. Those report their lag instead. Every node derives the limits from the
//! reports, and sends and acks each chain within them. Rates are [costs](compute_cost) per second.
//!
//! A batch costs at least 1 KiB per requirement and run of one producer's messages, plus 256 bytes
//! per message. Acks report a lag from 100 ms on. A subscriber counts from when it has caught up
//! until it is 3 s behind. A backlog that lasts 3 s is refused with `OVERLOADED`.
//!
//! | Limited | When | To | At least |
//! |---|---|---|---|
//! | A *flooding* firm | Its share exceeds 1.25 times that of the last minute, plus 2% | What causes no lag at any node | That share, or what raises the total to 80% of the guaranteed rate |
//! | All firms, by max-min fairness | The mean lag of all nodes reaches 500 ms, or 150 ms with one region | What holds it there | The guaranteed rate |
//!
//! A firm that raises its share over minutes does not flood.
//! Nor does one that drains what an overload of the committee has held back.

mod flood;
mod reports;

use std::time::Duration;

use self::flood::{FloodLimit, Load};
use self::reports::LagReports;
use crate::replica::Settings;
use crate::replica::outbox::Outbox;
use crate::state::{DurableState, compute_cost};
use crate::types::ack::Ack;
use crate::types::counters::Counter;
use crate::types::ids::NodeId;

const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// The time constant of a chain's measured rate. It shows a flood within its first window.
const RATE_PERIOD: Duration = Duration::from_millis(250);
/// A machine that keeps up is behind by less, apart from single pauses.
const MIN_REPORTED_LAG: Duration = Duration::from_millis(100);
/// Below this part of the guaranteed rate, a lag has another cause than the load. It is low because
/// a lagging node measures only what it manages to handle.
const MIN_REPORTED_LOAD: f64 = 0.125;
/// A subscriber's lag is measured once per response, so it must outlast a tick to reach an ack.
const OWN_REPORT_DURATION: Duration = Duration::from_millis(100);
/// A limit outlasts its cause, so that a backlog does not leave all at once.
const LIMIT_LIFETIME: Duration = Duration::from_secs(2);

/// The total is limited from this mean lag of all nodes on. For a few slow machines in a large
/// committee, a limit would only move their backlog to the publishers, where everybody waits for it.
const TARGET_MEAN_LAG: Duration = Duration::from_millis(500);
/// Within one region no round trip holds a window back, so queues and memory grow much faster.
const LOCAL_TARGET_MEAN_LAG: Duration = Duration::from_millis(150);
/// About how long a change of rate takes to show in the reports of a worldwide committee.
const FEEDBACK_DELAY: Duration = Duration::from_millis(400);
/// The time constant of [`TotalLimit::mean_rate`].
const MEAN_RATE_PERIOD: Duration = Duration::from_secs(1);
/// In a common overload, a sender gets more than the base window from this multiple of the mean rate on.
const MEAN_RATES_PER_BASE_WINDOW: f64 = 4.0;
/// How much of its rate an idle chain can save up.
const BURST_DURATION: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug)]
struct Flow {
    /// Of the whole chain, as far as this node has sent or acked it.
    passed_cost: u64,
    rate: f64,
    max_rate: f64,
    /// A token bucket: a batch passes if the chain's cost before it is below this.
    max_cost: u64,
}

#[derive(Clone, Copy, Debug)]
struct TotalLimit {
    /// The measured total, which is the controller's integral term.
    mean_rate: f64,
    expires_at: Duration,
}

#[derive(Clone, Debug)]
pub(crate) struct Throttle {
    guaranteed_rate: f64,
    target_mean_lag: Duration,
    /// Indexed by chain.
    flows: Vec<Flow>,
    /// In the order of [`list_firms`].
    flood_limits: Vec<FloodLimit>,
    /// That of this node's firm.
    own_usual_share: f64,
    total_limit: Option<TotalLimit>,
    has_limit: bool,
    reports: LagReports,
    /// The time and the value of this node's last lag that is worth a report.
    own_report: Option<(Duration, Duration)>,
    /// The highest since the last tick.
    subscriber_lag: Duration,
    /// When a chain last had no tokens, and which node lagged most.
    cause: Option<(Duration, NodeId)>,
    ticked_at: Duration,
}

impl Throttle {
    pub(crate) fn new(settings: &Settings, node_count: usize) -> Self {
        let has_regions = settings.regions.iter().any(|region| *region != settings.regions[0]);
        Self {
            guaranteed_rate: settings.guaranteed_bytes_per_second as f64,
            target_mean_lag: if has_regions { TARGET_MEAN_LAG } else { LOCAL_TARGET_MEAN_LAG },
            flows: vec![Flow::NEW; node_count],
            flood_limits: Vec::new(),
            own_usual_share: 0.0,
            total_limit: None,
            has_limit: false,
            reports: LagReports::default(),
            own_report: None,
            subscriber_lag: Duration::ZERO,
            cause: None,
            ticked_at: Duration::ZERO,
        }
    }

    pub(crate) fn add_chains(&mut self, chain_count: usize) {
        self.flows.resize(chain_count, Flow::NEW);
    }

    /// `ack` must be its signer's newest.
    pub(crate) fn handle_ack(&mut self, now: Duration, ack: &Ack) {
        if let lag_ms @ 1.. = ack.progress.status.lag_ms {
            self.reports.insert(now, ack.signer(), Duration::from_millis(lag_ms.into()));
        }
    }

    /// What the next ack of this node reports.
    pub(crate) fn get_reported_lag_ms(&self) -> u16 {
        let report = self.own_report.filter(|it| self.ticked_at < it.0 + OWN_REPORT_DURATION);
        report.map_or(0, |(_, lag)| lag.as_millis().try_into().unwrap_or(u16::MAX))
    }

    pub(crate) fn handle_subscriber_lag(&mut self, lag: Duration) {
        self.subscriber_lag = self.subscriber_lag.max(lag);
    }

    pub(crate) fn get_max_cost(&self, chain: NodeId) -> u64 {
        self.flows[chain.index()].max_cost
    }

    /// Whether the stored batches of `chain` have used up its tokens.
    pub(crate) fn is_throttled(&self, chain: NodeId, state: &DurableState) -> bool {
        state.get_chain(chain).stored_cost() >= self.get_max_cost(chain)
    }

    /// B2: how much of its window this node uses. While more than `f` nodes lag, deliveries are slow
    /// because of queues, which a larger window would only extend
    /// (`journal/decisions/sender-window.md`).
    /// Equal windows would then leave the whole backlog to the busiest firm.
    pub(crate) fn get_usable_window_bytes(&self, state: &DurableState) -> usize {
        let committee = state.committee();
        if self.reports.count_lagging_nodes() <= committee.max_faulty() {
            return committee.get_window_bytes();
        }
        let factor = self.own_usual_share * committee.size() as f64 / MEAN_RATES_PER_BASE_WINDOW;
        let window_bytes = committee.get_base_window_bytes() as f64 * factor.max(1.0);
        committee.get_window_bytes().min(window_bytes as usize)
    }

    /// The node whose lag has recently slowed a chain.
    pub(crate) fn get_cause(&self) -> Option<NodeId> {
        self.cause.filter(|&(time, _)| self.ticked_at < time + LIMIT_LIFETIME).map(|(_, node)| node)
    }

    pub(crate) fn get_timeout(&self) -> Option<Duration> {
        self.has_limit.then_some(self.ticked_at + TICK_INTERVAL)
    }

    pub(crate) fn advance(
        &mut self,
        now: Duration,
        node_lag: Duration,
        is_following: bool,
        ack_interval: Duration,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let elapsed = now - self.ticked_at;
        // Without a limit, a tick only measures the rate of every chain.
        let tick_count =
            if self.has_limit { 1 } else { state.committee().period_factor().div_ceil(2) };
        if elapsed < TICK_INTERVAL * tick_count {
            return;
        }
        self.ticked_at = now;
        let total_rate = self.measure_rates(elapsed, state);
        let own_lag = node_lag + std::mem::take(&mut self.subscriber_lag);
        if total_rate >= MIN_REPORTED_LOAD * self.guaranteed_rate && own_lag >= MIN_REPORTED_LAG {
            self.own_report = Some((now, own_lag));
            self.reports.insert(now, state.node(), own_lag);
        }
        self.reports.remove_expired(now, ack_interval);
        // R5: a follower measures its catch-up instead of the load. Its peers' acks limit its chain.
        let guaranteed_rate = if is_following { f64::INFINITY } else { self.guaranteed_rate };
        self.limit_floods(elapsed, total_rate, guaranteed_rate, state);
        // R3: a false report costs no more than what exceeds the guaranteed rate.
        let max_total_rate =
            self.limit_total(now, elapsed, total_rate).map(|it| it.max(guaranteed_rate));
        self.has_limit = max_total_rate.is_some()
            || self.flood_limits.iter().any(|it| it.get_max_rate().is_some());
        if !self.has_limit {
            return self.flows.iter_mut().for_each(|flow| flow.max_cost = u64::MAX);
        }
        if state.committee().node_ids().any(|it| self.is_throttled(it, state)) {
            self.cause = self.reports.find_slowest_node().map(|node| (now, node)).or(self.cause);
            outbox.counters.increment(Counter::ChainThrottled);
        }
        self.divide_rate(max_total_rate.unwrap_or(f64::INFINITY), state);
        let limits = state.committee().limits();
        let max_batch_cost =
            compute_cost(limits.max_batch_bytes as u64, limits.max_batch_messages as u64);
        self.flows.iter_mut().for_each(|flow| flow.add_tokens(elapsed, max_batch_cost));
    }

    /// Returns the total rate of all chains.
    fn measure_rates(&mut self, elapsed: Duration, state: &DurableState) -> f64 {
        for (flow, node) in self.flows.iter_mut().zip(state.committee().node_ids()) {
            let chain = state.get_chain(node);
            // This node acks its own batches an interval later, in which a flood sends megabytes.
            let passed_cost =
                if node == state.node() { chain.stored_cost() } else { chain.acked_cost() };
            let cost = passed_cost.saturating_sub(flow.passed_cost);
            update_average(
                &mut flow.rate,
                cost as f64 / elapsed.as_secs_f64(),
                elapsed,
                RATE_PERIOD,
            );
            flow.passed_cost = passed_cost;
        }
        self.flows.iter().map(|flow| flow.rate).sum()
    }

    fn limit_floods(
        &mut self,
        elapsed: Duration,
        total_rate: f64,
        guaranteed_rate: f64,
        state: &DurableState,
    ) {
        self.flood_limits.resize(list_firms(state).count(), FloodLimit::default());
        let load = Load {
            elapsed,
            total_rate,
            usual_total_rate: self
                .flood_limits
                .iter()
                .map(|it| it.usual_rate)
                .sum::<f64>()
                .max(1.0),
            guaranteed_rate,
            is_total_limited: self.total_limit.is_some(),
            has_lag: self.reports.find_slowest_node().is_some(),
        };
        for (index, chains) in list_firms(state).enumerate() {
            let rate = chains.iter().map(|chain| self.flows[chain.index()].rate).sum();
            let is_throttled = chains.iter().any(|&chain| self.is_throttled(chain, state));
            self.flood_limits[index].advance(rate, is_throttled, load);
            if chains.contains(&state.node()) {
                self.own_usual_share = self.flood_limits[index].usual_rate / load.usual_total_rate;
            }
        }
    }

    /// Returns the total rate that brings the mean lag to its target.
    fn limit_total(&mut self, now: Duration, elapsed: Duration, total_rate: f64) -> Option<f64> {
        let mean_lag = self.reports.sum_lags() / self.flows.len() as u32;
        if mean_lag >= self.target_mean_lag {
            let mean_rate = self.total_limit.map_or(total_rate, |limit| limit.mean_rate);
            self.total_limit = Some(TotalLimit { mean_rate, expires_at: now + LIMIT_LIFETIME });
        }
        self.total_limit.take_if(|limit| now >= limit.expires_at);
        let limit = self.total_limit.as_mut()?;
        update_average(&mut limit.mean_rate, total_rate, elapsed, MEAN_RATE_PERIOD);
        let factor =
            (FEEDBACK_DELAY + self.target_mean_lag).div_duration_f64(FEEDBACK_DELAY + mean_lag);
        Some(limit.mean_rate * factor)
    }

    /// Max-min fairness among the firms, and then among each firm's chains.
    fn divide_rate(&mut self, max_total_rate: f64, state: &DurableState) {
        let firms = Vec::from_iter(list_firms(state).map(|chains| {
            (chains, Vec::from_iter(chains.iter().map(|chain| self.flows[chain.index()].rate)))
        }));
        let firm_rates = firms.iter().map(|(_, rates)| rates.iter().sum()).collect();
        let fair_rate = compute_fair_share(max_total_rate, firm_rates);
        for ((chains, rates), limit) in firms.into_iter().zip(&self.flood_limits) {
            let max_firm_rate = limit.get_max_rate().map_or(fair_rate, |it| it.min(fair_rate));
            let max_chain_rate = compute_fair_share(max_firm_rate, rates);
            chains.iter().for_each(|chain| self.flows[chain.index()].max_rate = max_chain_rate);
        }
    }
}

impl Flow {
    /// The first tick replaces `passed_cost`, and measures no rate from it.
    const NEW: Self =
        Self { passed_cost: u64::MAX, rate: 0.0, max_rate: f64::INFINITY, max_cost: u64::MAX };

    /// Batches that a quorum delivers without this node use tokens too. Otherwise a liar could take
    /// turns among the ackers, and get `n/q` times its rate. The debt is bounded for a catch-up.
    fn add_tokens(&mut self, elapsed: Duration, max_batch_cost: u64) {
        if self.max_rate.is_infinite() {
            self.max_cost = u64::MAX;
            return;
        }
        let [added, burst] =
            [elapsed, BURST_DURATION].map(|it| (self.max_rate * it.as_secs_f64()).ceil() as u64);
        let (min_cost, max_cost) =
            (self.passed_cost.saturating_sub(burst + max_batch_cost), self.passed_cost + burst);
        self.max_cost = self.max_cost.saturating_add(added).clamp(min_cost, max_cost);
    }
}

/// The limit at which `rates` add up to `max_total`, if the highest grows to that limit.
fn compute_fair_share(max_total: f64, mut rates: Vec<f64>) -> f64 {
    rates.sort_by(f64::total_cmp);
    let (mut remaining, mut count) = (max_total, rates.len() as f64);
    for rate in rates {
        if count > 1.0 && rate < remaining / count {
            (remaining, count) = (remaining - rate, count - 1.0);
        }
    }
    remaining / count
}

/// The chains of each firm.
fn list_firms(state: &DurableState) -> impl Iterator<Item = &[NodeId]> {
    let committee = state.committee();
    committee
        .node_ids()
        .filter_map(|node| Some(committee.get_firm_of(node)).filter(|it| it[0] == node))
}

/// An exponential moving average with the time constant `period`.
fn update_average(average: &mut f64, sample: f64, elapsed: Duration, period: Duration) {
    *average += (sample - *average) * elapsed.div_duration_f64(period).min(1.0);
}
