//! R5: each chain's last deliveries, with which a follower's feeds restart.

use std::collections::VecDeque;

use crate::state::DurableState;
use crate::state::record::Record;
use crate::types::ids::{Height, LogIndex};
use crate::wire::feed::{FeedSelection, Lane};

/// Per chain: 2 s at 64 nodes. A follower fetches older batches.
const MAX_BATCH_COUNT: usize = 64;

/// Indexed by chain, oldest first.
#[derive(Clone, Debug)]
pub(crate) struct RecentDeliveries(Vec<VecDeque<(Height, Lane, LogIndex)>>);

impl RecentDeliveries {
    pub(crate) fn new(node_count: usize) -> Self {
        Self(vec![VecDeque::new(); node_count])
    }

    /// `state` must have applied `record`.
    pub(crate) fn handle_record(&mut self, record: &Record, state: &DurableState) {
        if let Record::Delivery(delivery) = record
            && let Some(header) = state.get_chain(delivery.chain).delivered_header()
        {
            let batches = &mut self.0[delivery.chain.index()];
            if batches.len() == MAX_BATCH_COUNT {
                batches.pop_front();
            }
            batches.push_back((header.height, Lane::from_header(header), delivery.batch));
        }
    }

    /// The batches of `selections` above their stored heights. Chains alternate, so that the
    /// receiver can deliver before it has all of them.
    pub(crate) fn list_batches(&self, selections: &[FeedSelection]) -> Vec<LogIndex> {
        let mut indexes = Vec::new();
        for FeedSelection { signer, lanes, stored_height, .. } in selections {
            let batches = self.0[signer.index()].iter();
            let missing = batches.filter(|it| it.0 > *stored_height && lanes.contains(it.1));
            indexes.extend(missing.map(|&(.., index)| index));
        }
        indexes.sort_unstable();
        indexes
    }
}
