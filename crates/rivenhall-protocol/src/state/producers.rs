//! One firm's producers among the delivered messages: the evidence for D2 and D3.
//!
//! A message's fingerprint is *needed* while another node of the firm could still deliver a
//! concurrent copy. After that it is *released*, and only the producer's number remains (D4).

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::chain::PendingBatch;
use crate::crypto::Digest;
use crate::header::Header;
use crate::ids::{Height, MessageId, NodeId, Sequence};
use crate::names::ProducerName;
use crate::record::DuplicateRun;
use crate::summary::ProducerRun;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FirmProducers {
    producers: BTreeMap<ProducerName, Producer>,
    /// For each chain, the height and the producer of its needed runs, oldest first.
    release_queues: BTreeMap<NodeId, VecDeque<(Height, ProducerName)>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Producer {
    highest_number: u64,
    /// A released message is in the causal past of every undelivered batch of its firm.
    highest_released_number: u64,
    /// Within a chain, D2 makes the numbers rise with the heights.
    needed_runs: BTreeMap<NodeId, VecDeque<NeededRun>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct NeededRun {
    height: Height,
    run: ProducerRun,
    fingerprints: Vec<Digest>,
}

/// The delivered messages that are concurrent with a batch's and have the same number.
#[derive(Default)]
pub(super) struct Copies {
    pub(super) duplicates: Vec<DuplicateRun>,
    /// Those with other content. Both are shown.
    pub(super) conflict_count: u64,
}

impl FirmProducers {
    pub(super) fn get_highest_number(&self, name: &ProducerName) -> u64 {
        self.producers.get(name).map_or(0, |producer| producer.highest_number)
    }

    /// The producer's highest number among the delivered part of the causal past of `header`.
    pub(super) fn find_highest_number_before(&self, name: &ProducerName, header: &Header) -> u64 {
        let Some(producer) = self.producers.get(name) else { return 0 };
        let needed_numbers = producer.needed_runs.iter().filter_map(|(&chain, runs)| {
            let past_count = runs.partition_point(|needed| header.depends_on(chain, needed.height));
            Some(runs[past_count.checked_sub(1)?].run.last_number())
        });
        needed_numbers.fold(producer.highest_released_number, u64::max)
    }

    /// D3: two messages are duplicates only if their fingerprints are equal and neither is in
    /// the other's causal past.
    pub(super) fn find_copies(&self, batch: &PendingBatch) -> Copies {
        let mut copies = Copies::default();
        for run in &batch.summary.runs {
            let Some(producer) = self.producers.get(&run.producer) else { continue };
            for (&chain, runs) in &producer.needed_runs {
                let start =
                    runs.partition_point(|needed| needed.run.last_number() < run.first_number);
                runs.range(start..)
                    .take_while(|needed| needed.run.first_number <= run.last_number())
                    .filter(|needed| !batch.header.depends_on(chain, needed.height))
                    .for_each(|needed| copies.compare_runs(batch, run, chain, needed));
            }
        }
        copies
    }

    /// Notes the messages of a delivered batch. A firm with one node needs no fingerprint.
    pub(super) fn insert_batch(&mut self, batch: &PendingBatch, has_other_nodes: bool) {
        let (chain, height) = (batch.header.sender, batch.header.height);
        for run in &batch.summary.runs {
            let producer = self.producers.entry(run.producer.clone()).or_default();
            producer.highest_number = producer.highest_number.max(run.last_number());
            if has_other_nodes {
                let fingerprints = get_fingerprints(batch, run).to_vec();
                let needed = NeededRun { height, run: run.clone(), fingerprints };
                producer.needed_runs.entry(chain).or_default().push_back(needed);
                let release_queue = self.release_queues.entry(chain).or_default();
                release_queue.push_back((height, run.producer.clone()));
            } else {
                producer.highest_released_number = producer.highest_number;
            }
        }
    }

    /// Drops the fingerprints of each chain's oldest batches, as long as `is_released` holds.
    pub(super) fn release_fingerprints(&mut self, is_released: impl Fn(NodeId, Height) -> bool) {
        for (&chain, queue) in &mut self.release_queues {
            while let Some((_, name)) = queue.pop_front_if(|entry| is_released(chain, entry.0)) {
                let producer = self.producers.get_mut(&name).expect("a needed run has a producer");
                producer.release_oldest_run(chain);
            }
        }
    }

    /// The highest height with needed fingerprints, for each chain that has one.
    pub(super) fn needed_heights(&self) -> impl Iterator<Item = (NodeId, Height)> {
        self.release_queues.iter().filter_map(|(&chain, queue)| Some((chain, queue.back()?.0)))
    }
}

impl Producer {
    fn release_oldest_run(&mut self, chain: NodeId) {
        let oldest = self.needed_runs.get_mut(&chain).and_then(VecDeque::pop_front);
        let last_number = oldest.expect("the release queue lists needed runs").run.last_number();
        self.highest_released_number = self.highest_released_number.max(last_number);
        if self.needed_runs.values().all(VecDeque::is_empty) {
            // Frees the queues, so that an idle producer costs two numbers.
            self.needed_runs.clear();
        }
    }
}

impl Copies {
    fn compare_runs(
        &mut self,
        batch: &PendingBatch,
        run: &ProducerRun,
        sender: NodeId,
        earlier: &NeededRun,
    ) {
        let fingerprints = get_fingerprints(batch, run);
        let first_number = run.first_number.max(earlier.run.first_number);
        for number in first_number..=run.last_number().min(earlier.run.last_number()) {
            let (index, earlier_index) =
                (number - run.first_number, number - earlier.run.first_number);
            if fingerprints[index as usize] == earlier.fingerprints[earlier_index as usize] {
                let sequence = Sequence(earlier.run.first_sequence.0 + earlier_index);
                self.push_link(
                    Sequence(run.first_sequence.0 + index),
                    MessageId { sender, sequence },
                );
            } else {
                self.conflict_count += 1;
            }
        }
    }

    fn push_link(&mut self, sequence: Sequence, original: MessageId) {
        match self.duplicates.last_mut() {
            Some(run)
                if run.original.sender == original.sender
                    && run.original.sequence.0 + u64::from(run.count) == original.sequence.0
                    && run.first_sequence.0 + u64::from(run.count) == sequence.0 =>
            {
                run.count += 1;
            }
            _ => {
                self.duplicates.push(DuplicateRun { first_sequence: sequence, original, count: 1 })
            }
        }
    }
}

fn get_fingerprints<'a>(batch: &'a PendingBatch, run: &ProducerRun) -> &'a [Digest] {
    let start = (run.first_sequence.0 - batch.header.first_sequence.0) as usize;
    &batch.fingerprints[start..][..run.count as usize]
}
