//! How often runs reached each fault and each branch of a rule.

use std::collections::BTreeMap;
use std::fmt;

use rivenhall_protocol::{Counter, Counters};

use crate::faults::FAULTS;
use crate::faults::liars::get_lie_counter;
use crate::liar::Behavior;

/// What the simulator observes from outside a replica. The replica counts its own branches.
const OBSERVED_COUNTERS: &[&str] = &[
    "B4: acked branch left",
    "B4: superseded batches dropped",
    "B5: certificate from a peer",
    "B5: message certificate verified",
    "B5: quorum of acks",
    "B6: frame rejected",
    "B7: evidence stored",
    "B9: confirmation after a disk loss",
    "B9: confirmation ahead of the log order",
    "B10: message shown before its confirmation",
    "B11: message shown from memory",
    "B12: batch of a committee above the size limit",
    "B12: batch sent before its sync",
    "B12: planned stop of unsynced sending",
    "B12: start after unsynced sending",
    "S8: start without a message shown from memory",
    "S7: chain unsettled",
    "S7: settled by all peers",
    "S7: settled by an operator",
    "C1: disk is stalled",
    "C1: node is current",
    "C1: node is stale",
    "D1: expiry time moved",
    "D1: original receipt",
    "D1: receipt",
    "D1: refusal, producer expired",
    "D1: refusal, sequence conflict",
    "D1: refusal, sequence gap",
    "D1: refusal, too old to compare",
    "D3: cursor ahead",
    "D3: cursor served",
    "D3: message shown",
    "O9: empty batch sent",
    "D4: refusal, limit reached",
    "D5: refusal, `after` not delivered",
    "D5: refusal, requirement not delivered",
    "O8: publish of a number that has a receipt",
    "O8: refusal, number unconfirmed",
    "O3: old stream sends a number that has a receipt",
    "G1: read below the floor",
    "G1: records carried",
    "G1: segment deleted",
    "G1: segment expired",
    "G2: lost shard rebuilt",
    "G2: shard file deleted",
    "G2: shard file written",
    "G3: archived message read",
    "G3: failed step",
    "G3: upload",
    "G4: commit waits for space",
    "G4: holder abandoned",
    "G4: honest node abandoned",
    "G4: refusal, disk full",
    "M4: change decided in a later attempt",
    "M6: ended epoch entered",
    "M6: epoch entered",
    "M6: epoch entered during a recovery",
    "M6: epoch entered with an uncovered fork",
    "M7: node removed",
    "M8: endorsement requested",
    "M8: epochs retired",
    "M9: chain sealed",
    "M10: recovery skips an epoch",
    "M11: learner promoted",
    "O5: handover delivered",
    "O5: handover delivered during a recovery",
    "O6: stream aborted",
    "O7: closing handover delivered",
    "O7: honest node's chain forked by its sibling",
    "P7: refusal, overloaded",
    "G5: chain skips to a snapshot",
    "G5: restart with --rejoin",
    "G5: unreleased batches skipped",
    "G6: refusal, share exceeded",
    "S1: damage causes a recovery",
    "S1: patch fetched",
    "S2: old disk revealed",
    "S2: old disk that no responder reveals",
    "S5: recovery completed",
    "fault: old disk",
    "producer: refusal, node unavailable",
    "producer: restart",
    "storage: checkpoint",
    "storage: recovery interrupted",
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Count {
    event_count: u64,
    seed_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage(BTreeMap<String, Count>);

impl Default for Coverage {
    fn default() -> Self {
        let names = (OBSERVED_COUNTERS.iter().copied())
            .chain(Counter::ALL.iter().map(|counter| counter.description()))
            .chain(FAULTS.iter().map(|fault| fault.0))
            .map(String::from)
            .chain(Behavior::ALL.iter().copied().map(get_lie_counter));
        Self(names.map(|name| (name, Count::default())).collect())
    }
}

impl Coverage {
    /// Panics unless `name` is declared, since an undeclared counter could stay at zero unnoticed.
    pub(crate) fn count(&mut self, name: &str) {
        self.add_events(name, 1);
    }

    pub(crate) fn add_counters(&mut self, counters: &Counters) {
        for &counter in Counter::ALL {
            self.add_events(counter.description(), counters.get(counter));
        }
    }

    pub(crate) fn add_events(&mut self, name: &str, event_count: u64) {
        let Some(count) = self.0.get_mut(name) else {
            panic!("the counter {name:?} is not in OBSERVED_COUNTERS");
        };
        count.event_count += event_count;
        count.seed_count = count.event_count.min(1);
    }

    /// Adds the coverage of other seeds.
    pub(crate) fn merge(&mut self, other: &Self) {
        for (count, other) in self.0.values_mut().zip(other.0.values()) {
            count.event_count += other.event_count;
            count.seed_count += other.seed_count;
        }
    }

    pub fn list_unreached(&self) -> Vec<String> {
        self.0
            .iter()
            .filter(|(_, count)| count.event_count == 0)
            .map(|(name, _)| name.clone())
            .collect()
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:>12} {:>8}  counter", "events", "seeds")?;
        self.0.iter().try_for_each(|(name, Count { event_count, seed_count })| {
            writeln!(formatter, "{event_count:>12} {seed_count:>8}  {name}")
        })
    }
}
