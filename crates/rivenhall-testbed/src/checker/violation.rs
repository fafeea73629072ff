//! Violations, and a bounded log of them.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// One fault usually causes many violations, and the first few identify it.
const MAX_EXAMPLES_PER_PROMISE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// Every subscriber receives every certified message.
    P1,
    /// A message ID has one content, which is what its publisher sent.
    P2,
    /// A subscriber receives a message ID at most once.
    P3,
    /// A message follows its causal past.
    P4,
    /// What one subscriber receives, all receive.
    P5,
    /// Retries and failover neither duplicate nor lose an instruction, and a refused one never appears.
    P6,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.detail)
    }
}

/// Counts every violation and keeps the details of the first few of each promise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ViolationLog {
    pub counts: BTreeMap<Promise, u64>,
    pub examples: Vec<Violation>,
}

impl ViolationLog {
    pub(super) fn report(&mut self, promise: Promise, detail: fmt::Arguments) {
        *self.counts.entry(promise).or_default() += 1;
        self.add_example(promise, detail);
    }

    pub(super) fn merge(&mut self, source: fmt::Arguments, other: &Self) {
        for (&promise, count) in &other.counts {
            *self.counts.entry(promise).or_default() += count;
        }
        for example in &other.examples {
            self.add_example(example.promise, format_args!("{source} {}", example.detail));
        }
    }

    fn add_example(&mut self, promise: Promise, detail: fmt::Arguments) {
        if self.examples.iter().filter(|example| example.promise == promise).count()
            < MAX_EXAMPLES_PER_PROMISE
        {
            self.examples.push(Violation { promise, detail: detail.to_string() });
        }
    }
}
