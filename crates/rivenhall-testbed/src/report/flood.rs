//! The figures of the firm that `load.flood` names.

use serde::Serialize;

use crate::{
    checker::PeriodLatency,
    clients::{PublishCounters, Workload},
    host::HostRecord,
};

#[derive(Debug, Default, Serialize)]
pub(super) struct FloodReport {
    pub firm: String,
    /// These two count only the flood. The other fields include the firm's regular messages.
    pub offered_count: u64,
    pub certified_count: u64,
    #[serde(flatten)]
    pub counters: PublishCounters,
    phases: Vec<PeriodLatency>,
}

impl FloodReport {
    pub(super) fn new(
        workload: &Workload,
        records: &[HostRecord],
        phases: Vec<PeriodLatency>,
    ) -> Option<Self> {
        let plan = &workload.checker_plan;
        let firm = plan.node_firms[plan.flooding_node?].clone();
        let mut report = Self { firm, phases, ..Self::default() };
        for HostRecord { clients, .. } in records {
            report.counters.merge(&clients.flood_counters);
            let publishers = clients.publishers.iter();
            for summary in publishers.filter(|it| workload.is_flood_producer(it.producer)) {
                report.offered_count += summary.offered_count;
                report.certified_count += summary.certified_count;
            }
        }
        Some(report)
    }
}
