//! What the state machine knows of a batch's messages: their producers and their requirements.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::membership::committee::Committee;
use crate::types::error::{PeerFault, ensure};
use crate::types::header::Header;
use crate::types::ids::{NodeId, Sequence};
use crate::types::message::Message;
use crate::types::names::ProducerKey;

/// Adjacent messages of one producer with consecutive numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerRun {
    pub producer: ProducerKey,
    pub first_number: u64,
    pub first_sequence: Sequence,
    pub count: u32,
    /// The producer's highest number earlier in the chain; until delivery, earlier in the batch.
    pub previous_number: u64,
}

impl ProducerRun {
    pub fn last_number(&self) -> u64 {
        self.first_number + u64::from(self.count) - 1
    }

    /// The sequence of the run's message with `number`.
    pub fn get_sequence(&self, number: u64) -> Sequence {
        Sequence(self.first_sequence.0 + (number - self.first_number))
    }
}

/// A [`Requirement`](crate::Requirement) with its names resolved, outside the state machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RequiredNumber {
    /// Any node of the producer's firm.
    pub(crate) node: NodeId,
    pub(crate) producer: ProducerKey,
    pub(crate) number: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub(crate) runs: Vec<ProducerRun>,
    /// D5: the requirements, predecessors included, that no earlier message of the batch meets.
    pub(crate) requirements: Vec<RequiredNumber>,
}

impl Summary {
    /// B2: a requirement of 17 encoded bytes takes over 100 in memory, so the size of a body would not
    /// bound what a liar can pin.
    pub(crate) fn weight_bytes(&self) -> usize {
        const ENTRY_BYTES: usize = 1024;
        (self.runs.len() + self.requirements.len()) * ENTRY_BYTES
    }
}

pub(crate) struct SummaryBuilder<'a> {
    committee: &'a Committee,
    header: &'a Header,
    next_sequence: Sequence,
    /// The index in `summary.runs` of each producer's latest run.
    latest_runs: BTreeMap<&'a str, usize>,
    last_name: &'a str,
    summary: Summary,
}

impl<'a> SummaryBuilder<'a> {
    pub(crate) fn new(committee: &'a Committee, header: &'a Header) -> Self {
        Self {
            committee,
            header,
            next_sequence: header.first_sequence,
            latest_runs: BTreeMap::new(),
            last_name: "",
            summary: Summary::default(),
        }
    }

    /// `message` has passed [`Message::validate`].
    pub(crate) fn push(&mut self, message: Message<'a>) -> Result<(), PeerFault> {
        for requirement in message.requires.iter() {
            let (nodes, number) =
                (self.committee.get_firm_nodes(&requirement.firm), requirement.producer_sequence);
            let is_met = nodes.contains(&self.header.sender)
                && self.get_highest_number(requirement.producer.as_str()) >= number;
            if !is_met {
                let producer = requirement.producer.to_key();
                self.summary.requirements.push(RequiredNumber { node: nodes[0], producer, number });
            }
        }
        let (name, number) = (message.producer, message.producer_sequence);
        match self.summary.runs.last_mut() {
            Some(run) if run.last_number() + 1 == number && self.last_name == name => {
                run.count += 1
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
        let check = |condition, rule| ensure(condition, PeerFault::Body(rule));
        let (producer, previous_number) = (ProducerKey::new(name), self.get_highest_number(name));
        // D2, for the part of the causal past that is inside the batch, and for dropped producers.
        check(first_number > previous_number, "a producer sequence is reused")?;
        check(
            producer.created_unix_ms() >= self.header.producer_expiry_unix_ms,
            "a producer has expired",
        )?;
        if first_number - 1 > previous_number {
            let (node, number) = (self.header.sender, first_number - 1);
            self.summary.requirements.push(RequiredNumber { node, producer, number });
        }
        self.latest_runs.insert(name, self.summary.runs.len());
        self.last_name = name;
        let first_sequence = self.next_sequence;
        self.summary.runs.push(ProducerRun {
            producer,
            first_number,
            first_sequence,
            count: 1,
            previous_number,
        });
        Ok(())
    }

    fn get_highest_number(&self, name: &str) -> u64 {
        self.latest_runs.get(name).map_or(0, |&index| self.summary.runs[index].last_number())
    }
}
