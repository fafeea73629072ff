//! A subscribing application that moves between honest nodes with its cursor, even in the middle
//! of a batch. It checks that it is shown every message once, in causal order (P2, P4, P6, D3).

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rivenhall_protocol::{Cursor, Digest, MessageId, Sequence};
use rivenhall_storage::{DeliveredBatch, StorageError, Subscription};

use crate::checks;
use crate::describe::describe_batch;
use crate::process::ProcessId;
use crate::random::{Draw, MILLISECOND, SECOND};
use crate::world::{World, trace};

pub(crate) struct Subscriber {
    pub(crate) cursor: Cursor,
    shown_fingerprints: BTreeSet<Digest>,
    stream: Option<(ProcessId, Subscription)>,
    /// After each message.
    move_probability: f64,
}

pub(super) fn start_subscriber(world: &mut World) {
    world.subscribers.push(Subscriber {
        cursor: Cursor::default(),
        shown_fingerprints: BTreeSet::new(),
        stream: None,
        move_probability: world.random.draw_one([0.01, 0.1, 0.5]),
    });
    poll_stream(world, world.subscribers.len() - 1);
}

fn poll_stream(world: &mut World, index: usize) {
    let stream = world.subscribers[index].stream.take().filter(|it| world.is_running(it.0));
    if let Some((id, subscription)) = stream.or_else(|| open_stream(world, index)) {
        world.subscribers[index].stream =
            read_stream(world, index, id, subscription).map(|subscription| (id, subscription));
    }
    let is_stalled = !world.is_healed() && world.random.random_bool(0.02);
    let max_delay = if is_stalled { 4 * SECOND } else { 60 * MILLISECOND };
    let delay = world.random.draw_duration(4 * MILLISECOND..=max_delay);
    world.schedule(delay, move |world| poll_stream(world, index));
}

fn open_stream(world: &mut World, index: usize) -> Option<(ProcessId, Subscription)> {
    let id = world.machines.choose(&mut world.random).filter(|it| !it.is_faulty)?.process_id()?;
    let cursor = world.subscribers[index].cursor.clone();
    let result = world.get_process(id).reader.to_live().subscribe(cursor.clone());
    let subscription = check_read(world, index, id, result)?;
    let mut delivered = world.history.to_shown_cursor(&world.machines[id.machine].log);
    delivered.merge(&world.get_process(id).reported_cursor);
    assert_eq!(
        subscription.is_some(),
        delivered.includes(&cursor),
        "D3: machine {} has delivered {delivered:?}, and is asked for {cursor:?}",
        id.machine
    );
    let counter = if subscription.is_some() { "D3: cursor served" } else { "D3: cursor ahead" };
    world.coverage.count(counter);
    Some((id, subscription?))
}

/// Returns the subscription unless the subscriber leaves the node.
fn read_stream(
    world: &mut World,
    index: usize,
    id: ProcessId,
    mut subscription: Subscription,
) -> Option<Subscription> {
    let result = subscription.read_next(world.random.draw_logarithmic(64..=1 << 16) as usize);
    let batches = check_read(world, index, id, result)?;
    for delivered in &batches {
        let description = || describe_batch(delivered.batch.header());
        trace!(world, "subscriber {index} reads from machine {}: {}", id.machine, description());
        let is_archived =
            world.get_process(id).reader.get_floor_cursor().covers(delivered.last_id());
        world.coverage.add_events("G3: archived message read", is_archived.into());
        checks::check_shown(world, id.machine, delivered.last_id());
        if world.get_process(id).reader.get_confirmed_cursor().covers(delivered.last_id()) {
            checks::check_certificate(world, id, delivered.last_id());
        }
        apply_batch(world, index, delivered)?;
    }
    (!batches.is_empty() || world.random.random_bool(0.9)).then_some(subscription)
}

/// After a deleted message, the subscriber tries other nodes, and finally skips what is deleted.
fn check_read<T>(
    world: &mut World,
    index: usize,
    id: ProcessId,
    result: Result<T, StorageError>,
) -> Option<T> {
    let Err(StorageError::Deleted) = result else {
        return checks::check_read(world, id.machine, result);
    };
    let earliest = checks::check_deletion(world, id, &world.subscribers[index].cursor.clone());
    if world.random.random_bool(0.2) {
        trace!(world, "subscriber {index} skips to {earliest:?} of machine {}", id.machine);
        let subscriber = &mut world.subscribers[index];
        subscriber.cursor.merge(&earliest);
        subscriber.shown_fingerprints.extend(world.history.list_fingerprints(&earliest));
    }
    None
}

/// Returns `None` if the subscriber stops after one of the messages.
fn apply_batch(world: &mut World, index: usize, delivered: &DeliveredBatch) -> Option<()> {
    let is_healed = world.is_healed();
    let World { committee, subscribers, history, coverage, random, .. } = world;
    let (subscriber, header) = (&mut subscribers[index], delivered.batch.header());
    let expected = history.get_delivered(header.sender, header.height).map(|it| it.header());
    assert_eq!(Some(header), expected, "P2: subscriber {index} reads an undelivered batch");
    assert!(
        subscriber.cursor.get(header.sender).0 + 1 >= header.first_sequence.0
            && subscriber.cursor.includes(&history.to_cursor(&header.dependencies)),
        "P4: subscriber {index} reads {} at {:?}",
        describe_batch(header),
        subscriber.cursor
    );
    let body_bytes = delivered.batch.body().len();
    assert_eq!(
        body_bytes, header.body_bytes as usize,
        "P2: subscriber {index} reads a partial body"
    );
    for (offset, message) in delivered.batch.raw_messages().enumerate() {
        let fingerprint = delivered.batch.get_fingerprint(offset, &message, committee);
        let sequence = Sequence(header.first_sequence.0 + offset as u64);
        let id = MessageId { sender: header.sender, sequence };
        let is_new = subscriber.shown_fingerprints.insert(fingerprint);
        match (delivered.is_visible(offset), is_new) {
            (true, false) => panic!("P6: subscriber {index} is shown a second copy in {id}"),
            (false, true) => panic!("P6: message {id} is hidden from subscriber {index}"),
            _ if subscriber.cursor.covers(id) => continue,
            (true, true) => coverage.count("D3: message shown"),
            (false, false) => panic!("O2: message {id} is a copy"),
        }
        subscriber.cursor.advance(id);
        if !is_healed && random.random_bool(subscriber.move_probability) {
            return None;
        }
    }
    Some(())
}
