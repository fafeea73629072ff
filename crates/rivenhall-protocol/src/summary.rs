//! What the state machine knows of a batch's messages: their producers and their requirements.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::error::{PeerFault, ensure};
use crate::ids::Sequence;
use crate::message::Message;
use crate::names::{ProducerName, Requirement};

/// Adjacent messages of one producer with consecutive numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerRun {
    pub producer: ProducerName,
    pub first_number: u64,
    pub first_sequence: Sequence,
    pub count: u32,
}

impl ProducerRun {
    pub fn last_number(&self) -> u64 {
        self.first_number + u64::from(self.count) - 1
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub(crate) runs: Vec<ProducerRun>,
    /// D5: the requirements, predecessors included, that no earlier message of the batch meets.
    pub(crate) requirements: Vec<Requirement>,
}

pub(crate) struct SummaryBuilder<'a> {
    firm: &'a str,
    next_sequence: Sequence,
    /// The index in `summary.runs` of each producer's latest run.
    latest_runs: BTreeMap<&'a str, usize>,
    summary: Summary,
}

impl<'a> SummaryBuilder<'a> {
    pub(crate) fn new(firm: &'a str, next_sequence: Sequence) -> Self {
        Self { firm, next_sequence, latest_runs: BTreeMap::new(), summary: Summary::default() }
    }

    pub(crate) fn push(&mut self, message: Message<'a>) -> Result<(), PeerFault> {
        for requirement in message.requires.into_owned() {
            let is_met = requirement.firm == self.firm
                && self.get_highest_number(requirement.producer.as_str())
                    >= requirement.producer_sequence;
            if !is_met {
                self.summary.requirements.push(requirement);
            }
        }
        let (name, number) = (message.producer, message.producer_sequence);
        match self.summary.runs.last_mut() {
            Some(run) if run.last_number() + 1 == number && run.producer.as_str() == name => {
                run.count += 1;
            }
            _ => self.start_run(name, number)?,
        }
        self.next_sequence.0 += 1;
        Ok(())
    }

    pub(crate) fn finish(self) -> Summary {
        self.summary
    }

    fn start_run(&mut self, name: &'a str, first_number: u64) -> Result<(), PeerFault> {
        let highest_number = self.get_highest_number(name);
        // D2, for the part of the causal past that is inside the batch.
        ensure(first_number > highest_number, PeerFault::Body("a producer sequence is reused"))?;
        let producer: ProducerName = name.parse()?;
        if producer.is_named() && first_number - 1 > highest_number {
            self.summary.requirements.push(Requirement {
                firm: self.firm.into(),
                producer: producer.clone(),
                producer_sequence: first_number - 1,
            });
        }
        self.latest_runs.insert(name, self.summary.runs.len());
        let first_sequence = self.next_sequence;
        self.summary.runs.push(ProducerRun { producer, first_number, first_sequence, count: 1 });
        Ok(())
    }

    fn get_highest_number(&self, name: &str) -> u64 {
        self.latest_runs.get(name).map_or(0, |&index| self.summary.runs[index].last_number())
    }
}
