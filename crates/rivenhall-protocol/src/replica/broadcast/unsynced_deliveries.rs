//! B11: the deliveries that subscribers may read although this node's log is still syncing them.
//!
//! What q peers have reported is durable without this node. Its confirmations already order the
//! deliveries, so subscribers get those records in log order, each once it has that one more report.

use std::collections::VecDeque;

use super::confirmation_queue::ReportedDelivery;
use crate::state::record::Record;
use crate::types::ids::{Height, LogIndex, NodeId};

#[derive(Clone, Debug, Default)]
pub(crate) struct UnsyncedDeliveries {
    /// The batches, deliveries and confirmations that are neither durable nor taken.
    records: VecDeque<(LogIndex, Record)>,
    /// What those confirmations cover, with their indexes, until q peers have reported it.
    unreported: VecDeque<(LogIndex, ReportedDelivery)>,
    /// G5: a skip confirms deliveries without what they must follow, so it must be durable first.
    /// So must a new epoch, whose voters S8 asks.
    skip_index: Option<LogIndex>,
    /// The last delivery that q peers have reported.
    reported_index: LogIndex,
}

impl UnsyncedDeliveries {
    pub(crate) fn handle_record(&mut self, index: LogIndex, record: &Record) {
        match record {
            Record::Batch(_) | Record::Delivery(_) | Record::Confirmation(_) => {
                self.records.push_back((index, record.clone()));
            }
            Record::Skip(_) | Record::Governance(_) => self.skip_index = Some(index),
            _ => {}
        }
    }

    pub(super) fn handle_confirmation(&mut self, index: LogIndex, covered: Vec<ReportedDelivery>) {
        self.unreported.extend(covered.into_iter().map(|delivery| (index, delivery)));
    }

    pub(crate) fn handle_durable(&mut self, index: LogIndex) {
        while self.records.pop_front_if(|it| it.0 <= index).is_some() {}
        while self.unreported.pop_front_if(|it| it.0 <= index).is_some() {}
        self.skip_index.take_if(|it| *it <= index);
    }

    /// Whether a quorum proceeds without this node, so that no other waits for its log.
    pub(crate) fn is_overtaken(&self, durable_index: LogIndex) -> bool {
        self.reported_index > durable_index
    }

    /// Takes the records up to the last confirmation such that all it covers, and all that earlier ones
    /// cover, passes `has_peer_reports`.
    pub(crate) fn take_reported(
        &mut self,
        mut has_peer_reports: impl FnMut(NodeId, Height) -> bool,
    ) -> Vec<(LogIndex, Record)> {
        if self.skip_index.is_some() {
            return Vec::new();
        }
        while let Some((_, delivery)) =
            self.unreported.pop_front_if(|(_, it)| has_peer_reports(it.last_id.sender, it.height))
        {
            self.reported_index = self.reported_index.max(delivery.index);
        }
        let end_index = self.unreported.front().map_or(LogIndex(u64::MAX), |it| it.0);
        let mut reported =
            self.records.range(..self.records.partition_point(|it| it.0 < end_index));
        let last = reported.rposition(|(_, record)| matches!(record, Record::Confirmation(_)));
        self.records.drain(..last.map_or(0, |position| position + 1)).collect()
    }
}
