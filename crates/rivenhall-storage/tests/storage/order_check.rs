//! B5, D5: a subscription fails before it shows a batch out of order, whatever has selected it.

use std::ops::ControlFlow;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rivenhall_protocol::{Cursor, Delivery, LogIndex, NodeId, Record};
use rivenhall_storage::{DeliveredBatch, StorageError, StoreOptions, StoreReader};

use crate::bounded_reads::create_store;
use crate::fixture::{Group, NODE, SMALL_OPTIONS, create_id};
use crate::random_history::{RandomHistory, SentBatch};

fn commit_groups(groups: &[Group], options: StoreOptions) -> StoreReader {
    let (mut writer, reader) = create_store(NODE, options);
    groups.iter().for_each(|group| writer.commit(group.clone()).unwrap());
    reader
}

fn get_delivery(group: &Group) -> (LogIndex, Delivery) {
    let Some((index, Record::Delivery(delivery))) = group.last() else { unreachable!() };
    (*index, delivery.clone())
}

fn find_batch<'a>(history: &'a RandomHistory, delivery: &Delivery) -> &'a SentBatch {
    let id = create_id(delivery.chain.0, delivery.first_sequence.0);
    history.batches.iter().find(|it| it.messages[0].0 == id).unwrap()
}

/// The log has two neighbouring deliveries in the wrong order, in one segment or in two.
#[test]
fn b5_read_fails_before_a_batch_that_the_log_has_ahead_of_its_dependency() {
    let mut failure_count = 0;
    for seed in 0..20 {
        let history = RandomHistory::generate(&mut StdRng::seed_from_u64(seed), None);
        for index in 1..history.batches.len() {
            let groups = history.create_groups(NODE);
            let [(_, dependency), (_, dependent)] =
                [index - 1, index].map(|it| get_delivery(&groups[it]));
            let header = find_batch(&history, &dependent).batch.header();
            if header.sender == dependency.chain
                || header.dependencies[dependency.chain] < dependency.height
                || !dependent.duplicates.is_empty()
            {
                continue;
            }
            let groups = history.swap_deliveries(NODE, index - 1, index).create_groups(NODE);
            // The shorter log lacks the dependency.
            for (options, count) in
                [(StoreOptions::default(), index), (SMALL_OPTIONS, groups.len())]
            {
                let reader = commit_groups(&groups[..count], options);
                let mut subscription = reader.subscribe(Cursor::default()).unwrap().unwrap();
                let mut shown_count = 0;
                let mut visit = |_| {
                    shown_count += 1;
                    ControlFlow::Continue(())
                };
                subscription.visit_cached_batches(&mut visit);
                let error = subscription.visit_batches(&mut visit).unwrap_err();
                let expected_id = create_id(dependency.chain.0, dependency.first_sequence.0);
                assert!(
                    matches!(error, StorageError::OutOfOrder { unshown_id, .. } if unshown_id == expected_id),
                    "{error}"
                );
                assert_eq!(shown_count, index - 1);
                failure_count += 1;
            }
        }
    }
    assert!(failure_count > 50, "{failure_count} logs were out of order");
}

/// A reader omits one delivery, and the next one is of a liar whose header names no dependency.
#[test]
fn d5_batch_is_withheld_exactly_if_a_reader_has_omitted_a_previous_number() {
    let (liar, mut counts) = (NodeId(1), [0, 0]);
    for seed in 0..200 {
        let history = RandomHistory::generate(&mut StdRng::seed_from_u64(seed), Some(liar));
        let groups = history.create_groups(NODE);
        let reader = commit_groups(&groups, StoreOptions::default());
        let (mut cursor, mut shown) = (Cursor::default(), Vec::new());
        for pair in groups.windows(2) {
            let [(_, omitted), (index, next)] = [0, 1].map(|it| get_delivery(&pair[it]));
            let [omitted_messages, next_messages] =
                [&omitted, &next].map(|it| find_batch(&history, it).messages.clone());
            if next.chain == liar && omitted.chain != liar && next.duplicates.is_empty() {
                let is_ahead = next_messages.iter().any(|&(_, instruction)| {
                    let is_previous = |it| instruction.get_previous() == it;
                    omitted_messages.iter().any(|it| is_previous(it.1) && !shown.contains(&it.1))
                });
                let mut subscription = reader.subscribe(cursor.clone()).unwrap().unwrap();
                let mut is_shown = false;
                subscription.visit_cached_delivery(
                    index,
                    &Arc::new(next),
                    None,
                    &mut |_: DeliveredBatch| {
                        is_shown = true;
                        ControlFlow::Continue(())
                    },
                );
                assert_eq!(is_shown, !is_ahead, "seed {seed}, record {index}");
                counts[usize::from(is_ahead)] += 1;
            }
            cursor.extend(omitted_messages.iter().map(|it| it.0));
            shown.extend(omitted_messages.iter().map(|it| it.1));
        }
    }
    assert!(counts.iter().all(|&count| count > 10), "{counts:?}");
}
