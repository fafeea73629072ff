//! Sessions that wait for a dependency, indexed by what they wait for. They cost nothing until a
//! batch brings it or their timeout expires.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::membership::committee::Committee;
use crate::types::header::Header;
use crate::types::ids::NodeId;
use crate::types::names::ProducerKey;
use crate::types::output::SessionId;
use crate::types::summary::ProducerRun;

/// A number that only rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Watermark {
    Sequence(NodeId),
    /// A firm is named by its first node.
    ProducerSequence(NodeId, ProducerKey),
}

impl Watermark {
    pub(crate) fn from_producer(committee: &Committee, firm: &str, key: ProducerKey) -> Self {
        Self::ProducerSequence(committee.get_firm_nodes(firm)[0], key)
    }
}

/// Ends when `watermark` reaches `target`, or at `deadline`.
#[derive(Clone, Debug)]
pub(crate) struct Wait {
    pub(crate) watermark: Watermark,
    pub(crate) target: u64,
    pub(crate) deadline: Duration,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct WaitList {
    waits: BTreeMap<SessionId, Wait>,
    by_target: BTreeSet<(Watermark, u64, SessionId)>,
    by_deadline: BTreeSet<(Duration, SessionId)>,
}

impl WaitList {
    pub(crate) fn insert(&mut self, id: SessionId, wait: Wait) {
        self.by_target.insert((wait.watermark, wait.target, id));
        self.by_deadline.insert((wait.deadline, id));
        self.waits.insert(id, wait);
    }

    pub(crate) fn remove(&mut self, id: SessionId) {
        if let Some(Wait { watermark, target, deadline }) = self.waits.remove(&id) {
            self.by_target.remove(&(watermark, target, id));
            self.by_deadline.remove(&(deadline, id));
        }
    }

    pub(crate) fn get_first_deadline(&self) -> Option<Duration> {
        self.by_deadline.first().map(|&(deadline, _)| deadline)
    }

    pub(crate) fn list_expired(&self, now: Duration) -> BTreeSet<SessionId> {
        self.by_deadline.range(..=(now, SessionId(u64::MAX))).map(|&(_, id)| id).collect()
    }

    /// The sessions whose target the batch with `header` and `runs` reaches.
    pub(crate) fn list_satisfied(
        &self,
        committee: &Committee,
        header: &Header,
        runs: &[ProducerRun],
    ) -> BTreeSet<SessionId> {
        if self.waits.is_empty() {
            return BTreeSet::new();
        }
        let firm = committee.firm_name(header.sender);
        (runs.iter())
            .map(|run| (Watermark::from_producer(committee, firm, run.producer), run.last_number()))
            .chain([(Watermark::Sequence(header.sender), header.last_sequence().0)])
            .flat_map(|(watermark, value)| {
                let first = (watermark, 0, SessionId(0));
                self.by_target.range(first..=(watermark, value, SessionId(u64::MAX)))
            })
            .map(|&(_, _, id)| id)
            .collect()
    }
}
