//! How long after its sender's commit a batch had passed each stage at half, 90% and all nodes.

use std::{collections::BTreeMap, ops::Range};

use serde::Serialize;

use super::ranks::Ranks;
use crate::cluster::{Stage, StageEvent};

/// Percentiles over the sampled batches.
#[derive(Debug, Serialize)]
pub(super) struct StageReport {
    pub stage: Stage,
    pub batch_count: usize,
    pub p50_ms: Ranks,
    pub p99_ms: Ranks,
}

/// Covers the batches that were sent in `period_ms`. A batch counts for a stage if every node with
/// a log has passed it, which a skip to a snapshot or a stopped node can prevent.
pub(super) fn list_stages(
    events_by_node: &BTreeMap<usize, &[StageEvent]>,
    period_ms: Range<f64>,
) -> Vec<StageReport> {
    let mut send_times_ms = BTreeMap::new();
    let mut end_times_ms: BTreeMap<_, BTreeMap<usize, f64>> = BTreeMap::new();
    for (&node, events) in events_by_node {
        for event in *events {
            let batch = (event.chain, event.height);
            if event.stage == Stage::Stored && node == event.chain {
                send_times_ms.insert(batch, event.start_ms);
            }
            end_times_ms.entry((event.stage, batch)).or_default().insert(node, event.end_ms);
        }
    }
    let node_count = events_by_node.values().filter(|events| !events.is_empty()).count();
    let mut delays_ms: BTreeMap<Stage, Vec<Ranks>> = BTreeMap::new();
    for ((stage, batch), times_ms) in end_times_ms {
        let send_time_ms = send_times_ms.get(&batch).filter(|time| period_ms.contains(time));
        if let Some(send_time_ms) = send_time_ms.filter(|_| times_ms.len() == node_count) {
            let ranks = times_ms.values().map(|time_ms| time_ms - send_time_ms).collect();
            delays_ms.entry(stage).or_default().push(ranks);
        }
    }
    let create_report = |(stage, batches): (Stage, Vec<Ranks>)| StageReport {
        stage,
        batch_count: batches.len(),
        p50_ms: Ranks::combine(&batches, 50),
        p99_ms: Ranks::combine(&batches, 99),
    };
    delays_ms.into_iter().map(create_report).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stage_is_timed_from_the_senders_commit_if_all_nodes_have_passed_it() {
        let create_event =
            |stage, end_ms| StageEvent { stage, chain: 1, height: 9, start_ms: 100.0, end_ms };
        let peer = [create_event(Stage::Stored, 140.0), create_event(Stage::Acked, 150.0)];
        let sender = [create_event(Stage::Stored, 102.0)];
        let events = BTreeMap::from([(0, &peer[..]), (1, &sender[..]), (2, &[][..])]);
        let [stored] = &list_stages(&events, 0.0..101.0)[..] else { panic!("expected one stage") };
        assert_eq!((stored.stage, stored.p99_ms.to_array()), (Stage::Stored, [2.0, 40.0, 40.0]));
        assert!(list_stages(&events, 101.0..200.0).is_empty());
    }
}
