//! The lags that the nodes have recently reported, and this node's own reports.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::types::ids::NodeId;
use crate::wire::PeerMessage;

/// A machine that keeps up is behind by less, apart from single pauses.
const MIN_REPORTED_LAG: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_LIFETIME: Duration = Duration::from_millis(300);

/// By node, the time and the lag of its last report.
#[derive(Clone, Debug, Default)]
pub(super) struct LagReports(BTreeMap<NodeId, (Duration, Duration)>);

impl LagReports {
    pub(super) fn insert(&mut self, now: Duration, node: NodeId, lag: Duration) {
        self.0.insert(node, (now, lag));
    }

    pub(super) fn remove_expired(&mut self, now: Duration) {
        self.0.retain(|_, (time, _)| now < *time + REPORT_LIFETIME);
    }

    pub(super) fn find_slowest_node(&self) -> Option<NodeId> {
        self.0.iter().max_by_key(|(_, (_, lag))| lag).map(|(&node, _)| node)
    }

    pub(super) fn sum_lags(&self) -> Duration {
        self.0.values().map(|(_, lag)| lag).sum()
    }

    pub(super) fn report_own_lag(
        &mut self,
        now: Duration,
        lag: Duration,
        state: &DurableState,
        outbox: &mut Outbox,
    ) {
        let is_due = self.0.get(&state.node()).is_none_or(|it| now >= it.0 + REPORT_INTERVAL);
        if lag < MIN_REPORTED_LAG || !is_due {
            return;
        }
        self.insert(now, state.node(), lag);
        let lag_ms = lag.as_millis().try_into().unwrap_or(u16::MAX);
        for peer in state.committee().node_ids().filter(|&peer| peer != state.node()) {
            outbox.send_immediately(peer, PeerMessage::LagReport { lag_ms });
        }
    }
}
