//! C2: slows the heaviest firms while any node lags (see `journal/overload.md`).
//!
//! The window (B2) opens at the pace of the fastest quorum, so it protects neither the other nodes
//! nor any subscriber. Those report their lag instead. Every node derives a total rate from the
//! highest lag, divides it among the firms, and sends and acks each chain at that rate.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::replica::outbox::Outbox;
use crate::state::{DurableState, compute_cost};
use crate::types::counters::Counter;
use crate::types::ids::NodeId;
use crate::wire::PeerMessage;

const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// The time constant of the measured rates. They are the controller's integral term.
const RATE_PERIOD: Duration = Duration::from_secs(1);

/// A machine that keeps up is behind by less, apart from single pauses.
const MIN_REPORTED_LAG: Duration = Duration::from_millis(100);
/// Below this part of the guaranteed rate, a lag has another cause than the load. It is low because
/// a lagging node measures only what it manages to handle.
const MIN_REPORTED_LOAD: f64 = 0.125;
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_LIFETIME: Duration = Duration::from_millis(300);
/// Limits outlast the reports, so that a flood's backlog does not leave all at once.
const LIMIT_LIFETIME: Duration = Duration::from_secs(2);
/// At the start of a burst the measured rate is still low, and a limit that outlasts the lag costs
/// throughput. Within one region it can end early, since the next report is prompt.
const LOCAL_LIMIT_LIFETIME: Duration = Duration::from_millis(150);

/// At this lag the rate stays as it is, so the slowest node always has work.
const TARGET_LAG: Duration = Duration::from_millis(150);
/// About how long a change of rate takes to show in the reports of a worldwide committee.
const FEEDBACK_DELAY: Duration = Duration::from_millis(400);
/// How much of its rate an idle chain can save up.
const BURST_DURATION: Duration = Duration::from_millis(150);

/// Rates are [costs](compute_cost) per second.
#[derive(Clone, Copy, Debug)]
struct Flow {
    acked_cost: u64,
    rate: f64,
    max_rate: f64,
    /// A token bucket: a batch passes if the chain's cost before it is below this.
    max_cost: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Throttle {
    guaranteed_rate: f64,
    /// Indexed by chain.
    flows: Vec<Flow>,
    /// By node, the time and the lag of its last report.
    reports: BTreeMap<NodeId, (Duration, Duration)>,
    /// The highest since the last tick.
    subscriber_lag: Duration,
    /// When a chain last had no tokens, and which node lagged most.
    cause: Option<(Duration, NodeId)>,
    ticked_at: Duration,
}

impl Throttle {
    pub(crate) fn new(guaranteed_bytes_per_second: u64, node_count: usize) -> Self {
        // The first tick replaces `acked_cost`, and measures no rate from it.
        let flow =
            Flow { acked_cost: u64::MAX, rate: 0.0, max_rate: f64::INFINITY, max_cost: u64::MAX };
        Self {
            guaranteed_rate: guaranteed_bytes_per_second as f64,
            flows: vec![flow; node_count],
            reports: BTreeMap::new(),
            subscriber_lag: Duration::ZERO,
            cause: None,
            ticked_at: Duration::ZERO,
        }
    }

    pub(crate) fn handle_report(&mut self, now: Duration, node: NodeId, lag: Duration) {
        self.reports.insert(node, (now, lag));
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

    /// The node whose lag has recently slowed a chain.
    pub(crate) fn get_cause(&self) -> Option<NodeId> {
        self.cause.filter(|&(time, _)| self.ticked_at < time + LIMIT_LIFETIME).map(|(_, node)| node)
    }

    pub(crate) fn get_timeout(&self) -> Option<Duration> {
        (!self.reports.is_empty()).then_some(self.ticked_at + TICK_INTERVAL)
    }

    pub(crate) fn advance(
        &mut self,
        now: Duration,
        node_lag: Duration,
        has_regions: bool,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let elapsed = now - self.ticked_at;
        if elapsed < TICK_INTERVAL {
            return;
        }
        self.ticked_at = now;
        let total_rate = self.measure_rates(elapsed, state);
        let own_lag = node_lag + std::mem::take(&mut self.subscriber_lag);
        if own_lag >= MIN_REPORTED_LAG && total_rate >= MIN_REPORTED_LOAD * self.guaranteed_rate {
            self.send_report(now, own_lag, state, outbox);
        }
        let may_end_early = !has_regions && total_rate < self.guaranteed_rate;
        let lifetime = if may_end_early { LOCAL_LIMIT_LIFETIME } else { LIMIT_LIFETIME };
        self.reports.retain(|_, (time, _)| now < *time + lifetime);
        let lags = (self.reports.iter())
            .map(|(&node, &(time, lag))| (lag * u32::from(now < time + REPORT_LIFETIME), node));
        let Some((lag, slowest)) = lags.max() else {
            return self.flows.iter_mut().for_each(|flow| flow.max_cost = u64::MAX);
        };
        if state.committee().node_ids().any(|it| self.is_throttled(it, state)) {
            self.cause = Some((now, slowest));
            outbox.counters.increment(Counter::ChainThrottled);
        }
        let factor = (FEEDBACK_DELAY + TARGET_LAG).div_duration_f64(FEEDBACK_DELAY + lag);
        // R3: a false report costs no more than what exceeds the guaranteed rate.
        self.divide_rate((total_rate * factor).max(self.guaranteed_rate), state);
        let limits = state.committee().limits();
        let max_batch_cost =
            compute_cost(limits.max_batch_bytes as u64, limits.max_batch_messages as u64);
        self.flows.iter_mut().for_each(|flow| flow.add_tokens(elapsed, max_batch_cost));
    }

    /// Returns their sum.
    fn measure_rates(&mut self, elapsed: Duration, state: &DurableState) -> f64 {
        let weight = elapsed.div_duration_f64(RATE_PERIOD).min(1.0);
        for (flow, chain) in self.flows.iter_mut().zip(state.chains()) {
            let cost = chain.acked_cost().saturating_sub(flow.acked_cost);
            flow.rate += (cost as f64 / elapsed.as_secs_f64() - flow.rate) * weight;
            flow.acked_cost = chain.acked_cost();
        }
        self.flows.iter().map(|flow| flow.rate).sum()
    }

    fn send_report(
        &mut self,
        now: Duration,
        lag: Duration,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        if self.reports.get(&state.node()).is_some_and(|&(time, _)| now < time + REPORT_INTERVAL) {
            return;
        }
        self.handle_report(now, state.node(), lag);
        let lag_ms = lag.as_millis().try_into().unwrap_or(u16::MAX);
        for peer in state.committee().node_ids().filter(|&peer| peer != state.node()) {
            outbox.send_immediately(peer, PeerMessage::LagReport { lag_ms });
        }
    }

    /// Max-min fairness among the firms, and then among each firm's chains.
    fn divide_rate(&mut self, max_rate: f64, state: &DurableState) {
        let committee = state.committee();
        let first_nodes =
            committee.node_ids().filter(|&node| committee.get_firm_of(node)[0] == node);
        let firms = Vec::from_iter(first_nodes.map(|node| {
            let chains = committee.get_firm_of(node);
            (chains, Vec::from_iter(chains.iter().map(|chain| self.flows[chain.index()].rate)))
        }));
        let firm_rates = firms.iter().map(|(_, rates)| rates.iter().sum()).collect();
        let max_firm_rate = compute_fair_share(max_rate, firm_rates);
        for (chains, rates) in firms {
            let max_chain_rate = compute_fair_share(max_firm_rate, rates);
            chains.iter().for_each(|chain| self.flows[chain.index()].max_rate = max_chain_rate);
        }
    }
}

impl Flow {
    /// Batches that a quorum delivers without this node use tokens too. Otherwise a liar could take
    /// turns among the ackers, and get `n/q` times its rate. The debt is bounded for a catch-up.
    fn add_tokens(&mut self, elapsed: Duration, max_batch_cost: u64) {
        let [added, burst] =
            [elapsed, BURST_DURATION].map(|it| (self.max_rate * it.as_secs_f64()).ceil() as u64);
        let (min_cost, max_cost) =
            (self.acked_cost.saturating_sub(burst + max_batch_cost), self.acked_cost + burst);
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
