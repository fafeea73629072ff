//! The conditions on a batch that an honest node creates, acks or delivers.

use std::collections::BTreeMap;

use rivenhall_protocol::{Header, Message, NodeId, Position, VerifiedBatch};

use super::history::History;
use super::log_model::LogModel;
use crate::describe::{describe_batch, describe_heights};

/// B1, B2, D1, O6 and `after`.
pub(super) fn check_own_batch(history: &History, log: &LogModel, batch: &VerifiedBatch) {
    let (header, firm) = (batch.header(), history.committee.firm_name(log.node()));
    let description = || describe_batch(header);
    assert!(
        log.delivered.is_within(&header.dependencies),
        "B1: the sender of {} has delivered {}",
        description(),
        describe_heights(&log.delivered)
    );
    let window_end =
        log.delivered[log.node()] + log.replayed_state.committee().limits().window_batches;
    // S5 exempts the batch that opens an incarnation.
    let parent = history.batches.get(&header.parent).map(|parent| parent.header().incarnation);
    assert!(
        header.height <= window_end || header.incarnation > parent.unwrap_or_default(),
        "B2: {} is above the window, which ends at {window_end}",
        description()
    );
    let last_delivered = history.get_delivered(header.sender, log.delivered[header.sender]);
    assert!(
        header.is_opening()
            || last_delivered.map(|it| it.header().incarnation).unwrap_or_default()
                == header.incarnation,
        "O6: {} is signed before the delivery of its opening",
        description()
    );
    let delivered = history.to_cursor(&log.delivered);
    for fingerprint in batch.fingerprints() {
        let after = history.after_cursors.get(fingerprint);
        assert!(
            after.is_some_and(|after| delivered.includes(after)),
            "P4: {} has a message with `after` {after:?}",
            description()
        );
    }
    visit_messages(history, batch, |message, numbers| {
        let reached = (history.get_highest_number(&log.delivered, firm, message.producer))
            .max(get_number(numbers, message.producer));
        assert_eq!(message.producer_sequence, reached + 1, "D1: {}", description());
    });
}

/// B3: the header continues its parent.
pub(super) fn check_link(history: &History, log: &LogModel, header: &Header) {
    let is_linked = match history.batches.get(&header.parent).map(|parent| parent.header()) {
        None => (header.height.0, header.first_sequence.0) == (1, 1),
        Some(parent) => {
            header.sender == parent.sender
                && header.height == parent.height.next()
                && header.first_sequence.0 == parent.last_sequence().0 + 1
                && header.incarnation >= parent.incarnation
                && parent.dependencies.is_within(&header.dependencies)
        }
    };
    let is_allowed = history.committee.get_firm_of(header.sender).contains(&header.signer())
        && (header.signer() == header.sender || header.is_opening());
    assert!(is_allowed, "O4, O5: node {} acks the foreign {}", log.node(), describe_batch(header));
    assert!(is_linked, "B3: node {} acks the malformed {}", log.node(), describe_batch(header));
}

/// D2
pub(super) fn check_producer_numbers(history: &History, log: &LogModel, batch: &VerifiedBatch) {
    let header = batch.header();
    let firm = history.committee.firm_name(header.sender);
    visit_messages(history, batch, |Message { producer, producer_sequence, .. }, numbers| {
        let highest = (history.get_highest_number(&header.dependencies, firm, producer))
            .max(get_number(numbers, producer));
        assert!(
            *producer_sequence > highest,
            "D2: node {} acks {}, in which {producer} sends {producer_sequence} after {highest}",
            log.node(),
            describe_batch(header)
        );
    });
}

/// The `position` of `node` includes the dependencies (`rule`) and what the messages require (D5).
pub(super) fn check_causal_past(
    history: &History,
    (node, position): (NodeId, &Position),
    batch: &VerifiedBatch,
    rule: &str,
) {
    let header = batch.header();
    assert!(
        header.dependencies.is_within(position),
        "{rule}: node {node} has only {} before {}",
        describe_heights(position),
        describe_batch(header)
    );
    let own_firm = history.committee.firm_name(header.sender);
    visit_messages(history, batch, |message, numbers| {
        let requires = (message.requires.iter())
            .map(|it| (it.firm.as_str(), it.producer.as_str(), it.producer_sequence));
        let predecessor = (!message.producer.starts_with('~'))
            .then(|| (own_firm, message.producer, message.producer_sequence - 1));
        for (firm, producer, number) in requires.chain(predecessor) {
            assert!(
                (firm == own_firm && get_number(numbers, producer) >= number)
                    || history.get_highest_number(position, firm, producer) >= number,
                "{rule}, D5: node {node} lacks {firm}/{producer}/{number}, required in {}",
                describe_batch(header)
            );
        }
    });
}

type ProducerNumbers<'a> = BTreeMap<&'a str, u64>;

/// Visits each message with the highest numbers among the earlier messages of its branch.
fn visit_messages(
    history: &History,
    batch: &VerifiedBatch,
    visit: impl Fn(&Message, &ProducerNumbers),
) {
    let parent = history.batches.get(&batch.header().parent);
    let earlier = parent.iter().flat_map(|parent| &parent.numbers);
    let mut numbers: ProducerNumbers = earlier.map(|(name, &it)| (name.as_str(), it)).collect();
    for message in batch.messages() {
        visit(&message, &numbers);
        numbers.insert(message.producer, message.producer_sequence);
    }
}

fn get_number(numbers: &ProducerNumbers, producer: &str) -> u64 {
    numbers.get(producer).copied().unwrap_or(0)
}
