//! D6, D7: no honest node sends a message whose number had a receipt when it was first submitted,
//! or that it has acked with other content on an honest sibling's chain.

use std::collections::BTreeMap;

use rivenhall_protocol::{
    Digest, Height, NodeId, ProducerName, Receipt, Record, RecoveryRecord, VerifiedBatch,
};

use super::history::KnownBatch;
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
    check_acked_numbers(world, batch);
    for (message, &fingerprint) in batch.messages().zip(batch.fingerprints()) {
        let submission = world.history.used_numbers.submissions.get(&(node, fingerprint));
        // A run that measures latency has no producers, and records no submissions.
        assert!(
            submission.is_some() || world.producers.is_empty(),
            "O5: node {node} sends {message:?}, which no client has submitted to it"
        );
        let Some(Some(receipt)) = submission else { continue };
        let (producer, number) = (message.producer, message.producer_sequence);
        let has_sent_predecessor = |sender: NodeId| {
            let batches = world.history.batches.values().filter(|it| it.header().sender == sender);
            let mut messages = batches.flat_map(|known| known.batch.messages());
            messages.any(|it| (it.producer, it.producer_sequence) == (producer, number - 1))
        };
        // A lease relies on the clocks' rates.
        let is_lease_void = has_sent_predecessor(node) && receipt.has_clock_jumped;
        // O5: a handover ends a lease early, because no batch of that incarnation can follow it.
        let chain = world.history.list_delivered(node, Height(u64::MAX));
        let is_fenced =
            chain.last().is_some_and(|it| it.header().incarnation > batch.header().incarnation)
                && world
                    .history
                    .get_delivered(node, batch.header().height)
                    .is_none_or(|it| it.header() != batch.header());
        assert!(
            is_lease_void || is_fenced,
            "D6: node {node} sends number {number} of {producer} after its receipt from node {}",
            receipt.sender
        );
    }
}

fn check_acked_numbers(world: &World, batch: &VerifiedBatch) {
    let node = batch.header().sender;
    let siblings = world.committee.get_firm_of(node).iter().copied();
    for sibling in siblings.filter(|&it| it != node && !world.config.is_faulty(it)) {
        let Some(acked) = find_acked_batch(world, node, sibling) else { continue };
        // D6: a forked chain's numbers count only once they are delivered.
        if world.history.stopped_firms.contains(world.committee.firm_name(node)) {
            continue;
        }
        for message in batch.messages().filter(|it| !it.producer.starts_with('~')) {
            let (producer, number) = (message.producer, message.producer_sequence);
            assert!(
                acked.numbers.get(producer).is_none_or(|&highest| highest < number),
                "D6: node {node} sends number {number} of {producer}, which it has acked on chain \
                 {sibling}"
            );
        }
    }
}

/// The tip of `chain` in the newest ack of `node`, unless the node has left that branch since (B4).
fn find_acked_batch(world: &World, node: NodeId, chain: NodeId) -> Option<&KnownBatch> {
    let (history, log) = (&world.history, &world.machines[node.index()].log);
    let tip = log.newest_own_ack.as_ref()?.get_tip(chain);
    let mut later_records = log.records.iter().rev().take_while(|it| !matches!(it, Record::Ack(_)));
    let is_truncated = later_records.any(|record| {
        matches!(record, Record::Recovery(RecoveryRecord::Truncation { chain: it, .. }) if *it == chain)
    });
    let height = log.delivered[chain].min(tip.height);
    let delivered = history.get_delivered(chain, height).map(|known| known.header().digest());
    let is_on_branch = history.find_ancestor(tip, height) == delivered.unwrap_or_default();
    history.batches.get(&tip.digest).filter(|_| is_on_branch && !is_truncated)
}
