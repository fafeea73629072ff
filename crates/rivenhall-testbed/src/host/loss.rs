//! Machines that were lost during a run and never returned. Their nodes count as crashed.

use std::collections::BTreeSet;

use super::HostRecord;
use crate::{checker::PublisherSummary, clients::Workload, deployment::Deployment};

/// A machine was lost if it has no final record and one of its publishers never finished, although
/// others did. That tells it from a record that was not collected, which remains an error.
pub(super) fn apply_machine_losses(
    deployment: &Deployment,
    workload: &Workload,
    records: &mut [HostRecord],
) {
    let subscribers = records.iter().flat_map(|record| record.clients.subscribers.values());
    let finished: BTreeSet<u32> =
        subscribers.flat_map(|state| &state.finished_publishers).copied().collect();
    let unfinished = &workload.list_checked_publishers() - &finished;
    let plan = &workload.checker_plan;
    let mut lost_publishers = BTreeSet::new();
    for (share, record) in deployment.hosts.iter().zip(&mut *records) {
        let publishers = (0..plan.producer_count)
            .filter(|&publisher| share.client_nodes.contains(&plan.get_home_node(publisher)));
        if record.is_final
            || finished.is_empty()
            || !publishers.clone().any(|publisher| unfinished.contains(&publisher))
        {
            continue;
        }
        lost_publishers.extend(publishers.clone());
        if record.clients.publishers.is_empty() {
            record.clients.publishers.extend(publishers.map(PublisherSummary::new_lost));
        }
        for &node in &share.nodes {
            record.nodes.entry(node).or_default().start_downtime(record.time).is_external = true;
        }
        record.lost_subscribers = Some(workload.find_subscribers(&share.client_nodes));
        record.error = None;
    }
    for record in records {
        record.backlog.take_if(|backlog| backlog.publishers.is_subset(&lost_publishers));
    }
}
