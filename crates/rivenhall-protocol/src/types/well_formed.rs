//! The bounds that readers of archive indexes and outline files rely on. A checksum shows only that
//! a file is as its writer left it.

use crate::membership::committee::Committee;
use crate::state::record::Delivery;
use crate::types::ids::MessageId;
use crate::types::outline::{HeightRanges, OutlineSet};
use crate::types::snapshot::Snapshot;
use crate::types::summary::ProducerRun;

/// Heights, sequences and numbers start at 1, and adding a count to one cannot overflow.
fn is_ordinal(value: u64) -> bool {
    (1..=1 << 63).contains(&value)
}

/// The number of messages in `runs`, if they are consecutive from `first_sequence` on.
fn count_messages(runs: &[ProducerRun], first_sequence: u64) -> Option<u64> {
    runs.iter().try_fold(is_ordinal(first_sequence).then_some(0)?, |count, run| {
        let is_next = run.first_sequence.0 == first_sequence + count;
        (is_next && run.count > 0 && is_ordinal(run.first_number))
            .then_some(count + u64::from(run.count))
    })
}

impl Delivery {
    pub fn is_well_formed(&self, committee: &Committee) -> bool {
        let is_valid_id =
            |id: MessageId| committee.contains(id.sender) && is_ordinal(id.sequence.0);
        committee.contains(self.chain)
            && is_ordinal(self.height.0)
            && self.range.number.max(self.range.batch_index.into()) < self.height.0
            && count_messages(&self.producers, self.first_sequence.0)
                == Some(self.message_count.into())
            && (self.duplicates.iter())
                .all(|run| is_ordinal(run.first_sequence.0) && is_valid_id(run.original))
    }
}

impl HeightRanges {
    pub fn is_well_formed(&self, committee: &Committee) -> bool {
        self.iter().all(|(chain, heights)| committee.contains(chain) && is_ordinal(heights.end().0))
    }
}

impl OutlineSet {
    pub fn is_well_formed(&self, committee: &Committee) -> bool {
        self.ranges.is_well_formed(committee)
            && self.outlines.iter().all(|outline| {
                let first_sequence = outline.runs.first().map_or(0, |run| run.first_sequence.0);
                committee.contains(outline.chain)
                    && count_messages(&outline.runs, first_sequence).is_some_and(|count| {
                        [0, count].contains(&(outline.fingerprints.len() as u64))
                    })
            })
    }
}

impl Snapshot {
    pub fn is_well_formed(&self, committee: &Committee) -> bool {
        self.headers.0.len() == self.producers.len()
            && committee.check_chain_count(self.producers.len()).is_ok()
            && self.owners.is_well_formed(committee)
            && self.headers.0.iter().zip(committee.node_ids()).all(|(header, chain)| {
                header.as_ref().is_none_or(|it| {
                    it.sender == chain && is_ordinal(it.height.0) && it.validate(committee).is_ok()
                })
            })
    }
}
