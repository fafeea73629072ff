//! D6, D7: no honest node sends a message whose number had a receipt when it was first submitted,
//! or that it has acked with other content on an honest sibling's chain.

use std::collections::{BTreeMap, BTreeSet};

use rivenhall_protocol::{
    Digest, NodeId, ProducerName, Receipt, Record, RecoveryRecord, VerifiedBatch,
};

use super::history::{History, KnownBatch};
use super::log_model::LogModel;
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
pub(super) fn check_sent_numbers(
    world: &World,
    batch: &VerifiedBatch,
    copies: &SupersededMessages,
) {
    let node = batch.header().sender;
    check_acked_numbers(world, batch, copies);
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

/// D6: by fingerprint, the senders of the superseded messages that the node with `log` may copy.
pub(super) type SupersededMessages = BTreeMap<Digest, NodeId>;

/// The messages of siblings' batches that are in `log`, undelivered and superseded.
pub(super) fn list_superseded_messages(history: &History, log: &LogModel) -> SupersededMessages {
    let get_incarnation = |node| log.replayed_state.get_incarnation(node);
    let firm = history.committee.get_firm_of(log.node()).iter().copied();
    let siblings = Vec::from_iter(firm.filter(|&it| it != log.node() && get_incarnation(it).0 > 0));
    let mut messages = SupersededMessages::new();
    for (digest, known) in history.batches.iter().take_while(|_| !siblings.is_empty()) {
        let header = known.header();
        if siblings.contains(&header.sender)
            && header.incarnation < get_incarnation(header.sender)
            && header.height > log.delivered[header.sender]
            && log.digests.contains(digest)
        {
            messages.extend(known.batch.fingerprints().iter().map(|&it| (it, header.sender)));
        }
    }
    messages
}

fn check_acked_numbers(world: &World, batch: &VerifiedBatch, copies: &SupersededMessages) {
    let node = batch.header().sender;
    let siblings = world.committee.get_firm_of(node).iter().copied();
    for sibling in siblings.filter(|&it| it != node && !world.config.is_faulty(it)) {
        let Some(acked) = find_acked_batch(world, node, sibling) else { continue };
        let state = &world.machines[node.index()].log.replayed_state;
        let is_superseded = acked.header().incarnation < state.get_incarnation(sibling);
        let messages = batch.messages().zip(batch.fingerprints());
        for (message, fingerprint) in messages.filter(|(it, _)| !it.producer.starts_with('~')) {
            let (producer, number) = (message.producer, message.producer_sequence);
            assert!(
                acked.numbers.get(producer).is_none_or(|&highest| highest < number)
                    || (is_superseded && copies.contains_key(fingerprint))
                    || (is_superseded && follows_conflict(world, node, acked, producer, number)),
                "D6: node {node} sends number {number} of {producer}, which it has acked on chain \
                 {sibling}"
            );
        }
    }
}

/// Whether the message with `number` on the branch of `tip` depends on an undelivered one whose
/// number has other content that `node` has sent or delivered. Its own number is then free.
fn follows_conflict(
    world: &World,
    node: NodeId,
    tip: &KnownBatch,
    producer: &str,
    number: u64,
) -> bool {
    let (history, log) = (&world.history, &world.machines[node.index()].log);
    let (sender, firm) = (tip.header().sender, world.committee.get_firm_of(node));
    let branch = std::iter::successors(Some(tip), |it| history.batches.get(&it.header().parent));
    let undelivered = BTreeMap::from_iter(
        (branch.take_while(|it| it.header().height > log.delivered[sender]))
            .flat_map(|it| it.batch.messages().zip(it.batch.fingerprints()))
            .map(|it| ((it.0.producer, it.0.producer_sequence), it)),
    );
    let (mut dependencies, mut stack) = (BTreeSet::new(), vec![(producer, number)]);
    while let Some(key) = stack.pop() {
        let Some((message, _)) = undelivered.get(&key) else { continue };
        let required = (message.requires.iter())
            .filter(|it| world.committee.get_firm_nodes(&it.firm) == firm)
            .map(|it| (it.producer.as_str(), it.producer_sequence));
        stack.extend(required.chain([(key.0, key.1 - 1)]).filter(|&it| dependencies.insert(it)));
    }
    let is_delivered = |known: &KnownBatch| {
        let header = known.header();
        header.height <= log.delivered[header.sender]
            && history
                .get_delivered(header.sender, header.height)
                .is_some_and(|it| it.header() == header)
    };
    (log.digests.iter().filter_map(|digest| history.batches.get(digest)))
        .filter(|it| it.header().sender != sender && firm.contains(&it.header().sender))
        .filter(|it| it.header().sender == node || is_delivered(it))
        .flat_map(|it| it.batch.messages().zip(it.batch.fingerprints()))
        .any(|(message, fingerprint)| {
            let key = (message.producer, message.producer_sequence);
            dependencies.contains(&key)
                && undelivered.get(&key).is_some_and(|it| it.1 != fingerprint)
        })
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
