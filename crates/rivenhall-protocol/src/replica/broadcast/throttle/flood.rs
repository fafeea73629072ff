//! Tells one firm's flood from growth of all firms, and limits it to the spare capacity.
//!
//! In a flood, the firm's share of the traffic exceeds its *usual* share. In growth, it does not.

use std::time::Duration;

use super::{LIMIT_LIFETIME, update_average};

/// The time constant of the usual shares.
const USUAL_RATE_PERIOD: Duration = Duration::from_secs(60);
/// A firm may take this multiple of its usual share, which drains the backlog of a pause.
const SHARE_TOLERANCE: f64 = 1.25;
/// It may take this share on top, so a firm without a usual share is never stopped.
const SHARE_MARGIN: f64 = 0.02;
/// A flood may always raise the total to this part of the guaranteed rate. A large firm that
/// resumes after an outage is thus at its old rate at once, whatever the nodes report.
const MIN_TOTAL_RATIO: f64 = 0.8;
/// Of the limit, while any node lags.
const HALVING_PERIOD: Duration = Duration::from_millis(200);
/// Of the limit, while no node lags.
const DOUBLING_PERIOD: Duration = Duration::from_secs(3);

/// The committee's load in one tick.
#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    pub(super) elapsed: Duration,
    pub(super) total_rate: f64,
    pub(super) usual_total_rate: f64,
    pub(super) guaranteed_rate: f64,
    pub(super) is_total_limited: bool,
    pub(super) has_lag: bool,
}

/// One firm's usual rate, and its limit during a flood.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct FloodLimit {
    pub(super) usual_rate: f64,
    /// The cost that an overload has held back, if this firm grew like the others. Its drain is no flood.
    deferred_cost: f64,
    max_rate: f64,
    /// Zero unless the firm floods.
    remaining_lifetime: Duration,
}

impl FloodLimit {
    pub(super) fn get_max_rate(&self) -> Option<f64> {
        (!self.remaining_lifetime.is_zero()).then_some(self.max_rate)
    }

    pub(super) fn advance(&mut self, rate: f64, is_throttled: bool, load: Load) {
        let Load { elapsed, total_rate, guaranteed_rate, has_lag, .. } = load;
        let usual_share = self.usual_rate / load.usual_total_rate;
        let max_share = SHARE_TOLERANCE * usual_share + SHARE_MARGIN;
        let allowed_rate = max_share * total_rate.max(guaranteed_rate).max(load.usual_total_rate);
        let is_above_guarantee = total_rate > guaranteed_rate;
        let was_flooding = self.get_max_rate().is_some();
        // The total limit raises the shares of the firms that it does not slow.
        let is_excessive = rate > allowed_rate
            && (is_throttled || !load.is_total_limited)
            && self.deferred_cost == 0.0;
        self.update_deferred_cost(rate, load);
        let is_flooding = (is_above_guarantee && is_excessive) || (was_flooding && is_throttled);
        self.remaining_lifetime = if is_flooding {
            LIMIT_LIFETIME
        } else {
            self.remaining_lifetime.saturating_sub(elapsed)
        };

        let exponent = if has_lag {
            -elapsed.div_duration_f64(HALVING_PERIOD)
        } else {
            elapsed.div_duration_f64(DOUBLING_PERIOD)
        };
        let spare_rate = MIN_TOTAL_RATIO * guaranteed_rate - (total_rate - rate);
        // An unused limit does not grow, or it would take long to fall.
        let adapted_rate =
            if was_flooding { (self.max_rate * exponent.exp2()).min(2.0 * rate) } else { 0.0 };
        self.max_rate = adapted_rate.max(allowed_rate).max(spare_rate);

        // A lasting flood slowly becomes usual, but only until the total is the guaranteed rate.
        let max_sample = match (was_flooding, is_above_guarantee) {
            (false, _) => f64::INFINITY,
            (true, false) => allowed_rate,
            (true, true) => usual_share * total_rate,
        };
        update_average(&mut self.usual_rate, rate.min(max_sample), elapsed, USUAL_RATE_PERIOD);
    }

    fn update_deferred_cost(&mut self, rate: f64, load: Load) {
        let other_rate = load.total_rate - rate;
        let growth = other_rate / (load.usual_total_rate - self.usual_rate).max(1.0);
        let expected_rate = self.usual_rate * growth;
        // A firm that pauses under a normal load saves nothing up.
        if rate > expected_rate || other_rate + expected_rate > load.guaranteed_rate {
            let cost = (expected_rate - rate) * load.elapsed.as_secs_f64();
            self.deferred_cost = (self.deferred_cost + cost).max(0.0);
        }
        update_average(&mut self.deferred_cost, 0.0, load.elapsed, USUAL_RATE_PERIOD);
    }
}
