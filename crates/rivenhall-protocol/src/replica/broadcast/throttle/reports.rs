//! The lags that the nodes have recently reported in their acks.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::ids::NodeId;

/// Beyond the interval between acks.
const REPORT_LIFETIME: Duration = Duration::from_millis(300);

/// By node, the time and the lag of its last report.
#[derive(Clone, Debug, Default)]
pub(super) struct LagReports(BTreeMap<NodeId, (Duration, Duration)>);

impl LagReports {
    pub(super) fn insert(&mut self, now: Duration, node: NodeId, lag: Duration) {
        self.0.insert(node, (now, lag));
    }

    pub(super) fn remove_expired(&mut self, now: Duration, ack_interval: Duration) {
        self.0.retain(|_, (time, _)| now < *time + ack_interval + REPORT_LIFETIME);
    }

    pub(super) fn find_slowest_node(&self) -> Option<NodeId> {
        self.0.iter().max_by_key(|(_, (_, lag))| lag).map(|(&node, _)| node)
    }

    pub(super) fn count_lagging_nodes(&self) -> usize {
        self.0.len()
    }

    pub(super) fn sum_lags(&self) -> Duration {
        self.0.values().map(|(_, lag)| lag).sum()
    }
}
