//! D6, D7: no honest node sends a message whose number had a receipt when it was first submitted.

use std::collections::BTreeMap;

use rivenhall_protocol::{Digest, NodeId, ProducerName, Receipt, VerifiedBatch};

use crate::machine::Machine;
use crate::world::World;

#[derive(Clone, Copy)]
struct FirstReceipt {
    sender: NodeId,
    has_clock_jumped: bool,
}

#[derive(Default)]
pub(super) struct UsedNumbers {
    /// By the firm's first node, the producer and the number.
    receipts: BTreeMap<(NodeId, ProducerName, u64), FirstReceipt>,
    /// By node and fingerprint, the receipt that existed at the first submission.
    submissions: BTreeMap<(NodeId, Digest), Option<FirstReceipt>>,
}

pub(crate) fn record_receipt(
    world: &mut World,
    machine: usize,
    producer: ProducerName,
    receipt: &Receipt,
) {
    let Machine { is_faulty: false, process: Some(process), .. } = &world.machines[machine] else {
        return;
    };
    let sender = receipt.id.sender;
    if world.config.is_faulty(sender) || !producer.is_named() {
        return;
    }
    let has_clock_jumped = !process.clock_offset.is_zero();
    let key = (world.committee.get_firm_of(sender)[0], producer, receipt.producer_sequence);
    let receipts = &mut world.history.used_numbers.receipts;
    receipts.entry(key).or_insert(FirstReceipt { sender, has_clock_jumped });
}

pub(crate) fn record_submission(
    world: &mut World,
    machine: usize,
    producer: ProducerName,
    number: u64,
    fingerprint: Digest,
) {
    let node = world.machines[machine].node;
    let UsedNumbers { receipts, submissions } = &mut world.history.used_numbers;
    let receipt = receipts.get(&(world.committee.get_firm_of(node)[0], producer, number)).copied();
    world
        .coverage
        .add_events("D6: publish of a number that has a receipt", receipt.is_some().into());
    submissions.entry((node, fingerprint)).or_insert(receipt);
}

/// An honest node has created `batch`.
pub(super) fn check_sent_numbers(world: &World, batch: &VerifiedBatch) {
    let node = batch.header().sender;
    for (message, &fingerprint) in batch.messages().zip(batch.fingerprints()) {
        let submission = world.history.used_numbers.submissions.get(&(node, fingerprint));
        let Some(Some(receipt)) = submission else { continue };
        let (producer, number) = (message.producer, message.producer_sequence);
        let has_sent_predecessor = |sender: NodeId| {
            let batches = world.history.batches.values().filter(|it| it.header().sender == sender);
            let mut messages = batches.flat_map(|known| known.batch.messages());
            messages.any(|it| (it.producer, it.producer_sequence) == (producer, number - 1))
        };
        // A lease relies on the clocks' rates.
        let is_lease_void = has_sent_predecessor(node) && receipt.has_clock_jumped;
        assert!(
            is_lease_void,
            "D6: node {node} sends number {number} of {producer} after its receipt from node {}",
            receipt.sender
        );
    }
}
