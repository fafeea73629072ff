//! O2, O8, O9: each number has one message whoever lies, no node names a used number as free, and all
//! nodes agree on the owners.

use std::collections::{BTreeMap, BTreeSet};

use rivenhall_protocol::{
    Digest, DurableState, Height, NodeId, Owners, ProducerName, Receipt, VerifiedBatch,
};

use super::history::History;
use crate::describe::describe_batch;
use crate::world::World;

#[derive(Default)]
pub(super) struct UsedNumbers {
    /// By the firm's first node and the producer, the highest number that any honest node has delivered.
    delivered: BTreeMap<(NodeId, String), u64>,
    /// Likewise, the highest that an honest node has issued a receipt for.
    receipts: BTreeMap<(NodeId, ProducerName), u64>,
    /// Each node and fingerprint that a client has submitted to it.
    submissions: BTreeSet<(NodeId, Digest)>,
    /// By delivered position.
    owners: BTreeMap<Vec<Height>, Owners>,
}

pub(crate) fn record_receipt(
    world: &mut World,
    machine: usize,
    producer: ProducerName,
    receipt: &Receipt,
) {
    if !world.machines[machine].is_faulty {
        let key = (world.committee.get_firm_of(receipt.id.sender)[0], producer);
        let number = world.history.used_numbers.receipts.entry(key).or_default();
        *number = receipt.producer_sequence.max(*number);
    }
}

/// The highest number of `producer` in the firm of `node` that has a receipt.
pub(crate) fn get_receipt_number(world: &World, node: NodeId, producer: &ProducerName) -> u64 {
    let key = (world.committee.get_firm_of(node)[0], producer.clone());
    world.history.used_numbers.receipts.get(&key).copied().unwrap_or(0)
}

pub(crate) fn record_submission(
    world: &mut World,
    machine: usize,
    producer: &ProducerName,
    number: u64,
    fingerprint: Digest,
) {
    let node = world.machines[machine].node;
    let has_receipt = number <= get_receipt_number(world, node, producer);
    world.coverage.add_events("O8: publish of a number that has a receipt", has_receipt.into());
    world.history.used_numbers.submissions.insert((node, fingerprint));
}

/// O5: `batch` is in an honest node's chain, which has accepted each of its messages.
pub(super) fn check_accepted(world: &World, batch: &VerifiedBatch) {
    let node = batch.header().sender;
    for (message, &fingerprint) in batch.messages().zip(batch.fingerprints()) {
        let is_submitted = world.history.used_numbers.submissions.contains(&(node, fingerprint));
        // A run that measures latency has no producers, and records no submissions.
        assert!(
            is_submitted || world.producers.is_empty(),
            "O5: the chain of node {node} has {message:?}, which no client has submitted to it"
        );
    }
}

/// O2: an honest node is the first to deliver `batch`.
pub(super) fn check_next_numbers(history: &mut History, batch: &VerifiedBatch) {
    let firm = history.committee.get_firm_of(batch.header().sender)[0];
    for message in batch.messages() {
        let (producer, number) = (message.producer, message.producer_sequence);
        let previous = history.used_numbers.delivered.insert((firm, producer.into()), number);
        assert_eq!(
            number,
            previous.unwrap_or(0) + 1,
            "O2: {} has another number of {producer} than the next",
            describe_batch(batch.header())
        );
    }
}

/// O9: the owners depend on the position alone, whatever a node has skipped or replayed.
pub(super) fn check_owners(history: &mut History, state: &DurableState) {
    // O10: a seal lets the firm forget more.
    let seal_ends = state.committee().seals().map(|seal| seal.end.height);
    let position = Vec::from_iter(state.delivered_heights().chain(seal_ends));
    let first =
        history.used_numbers.owners.entry(position).or_insert_with(|| state.owners().clone());
    assert_eq!(first, state.owners(), "O9: the owners of node {}", state.node());
}
