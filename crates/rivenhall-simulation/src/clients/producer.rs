//! A publishing application. It retries through any of its nodes, often while the first attempt is
//! still in progress, and sometimes restarts without its latest receipts.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rivenhall_protocol::{
    ClientId, Comparison, Cursor, Digest, Message, NodeId, ProducerName, Receipt, Refusal,
    RefusalReason, Requirement, SessionEvent, SessionId, SubmissionBuilder,
};

use crate::checks;
use crate::process::ProcessId;
use crate::random::{Draw, MICROSECOND, MILLISECOND, SECOND};
use crate::world::{World, trace};

const SUBJECT: &str = "orders";
/// Once the faults have ended, an attempt gets the time that it needs.
const HEALED_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Producer {
    pub(crate) name: ProducerName,
    pub(crate) firm: String,
    pub(crate) nodes: Vec<NodeId>,
    /// Whether it publishes through a faulty node, and is therefore promised nothing.
    is_faulty: bool,
    /// It still retries during the fault phase, since another node may not have expired it.
    has_expired: bool,
    /// Message `n` is at index `n - 1`.
    instructions: Vec<Instruction>,
    message_count: u64,
    /// The messages up to this number have a receipt or a permanent refusal.
    resolved_number: u64,
    receipt_cursor: Cursor,
    attempt: Option<Attempt>,
    attempt_timeout: Duration,
    max_burst_count: u64,
    max_payload_bytes: usize,
}

struct Instruction {
    /// In the order of creation, among those of all producers.
    index: usize,
    payload: Vec<u8>,
    requires: Vec<Requirement>,
    fingerprint: Digest,
}

#[derive(Clone, Copy)]
struct Attempt {
    process: ProcessId,
    session: SessionId,
    next_submitted_number: u64,
    next_receipt_number: u64,
    progressed_at: Duration,
    /// O8: the highest number that had a receipt at the start.
    used_number: u64,
}

impl Producer {
    /// The lowest number whose outcome an honest node still owes.
    pub(crate) fn find_unresolved_number(&self) -> Option<u64> {
        (!self.is_faulty && !self.has_expired && self.resolved_number < self.message_count)
            .then_some(self.resolved_number + 1)
    }

    /// Whether `is_stopped` holds for it, or for a producer that its next message requires.
    pub(crate) fn depends_on(
        &self,
        is_stopped: &impl Fn(&Self) -> bool,
        producers: &[Producer],
    ) -> bool {
        let next = self.instructions.get(self.resolved_number as usize);
        let is_blocked = |required: &Requirement| {
            producers.iter().any(|it| {
                (&it.firm, &it.name) == (&required.firm, &required.producer)
                    && it.resolved_number < required.producer_sequence.min(it.created_count())
                    && it.get_instruction(it.resolved_number + 1).index
                        < next.map_or(0, |it| it.index)
                    && it.depends_on(is_stopped, producers)
            })
        };
        is_stopped(self) || next.is_some_and(|it| it.requires.iter().any(is_blocked))
    }

    fn created_count(&self) -> u64 {
        self.instructions.len() as u64
    }

    fn get_instruction(&self, number: u64) -> &Instruction {
        &self.instructions[number as usize - 1]
    }

    fn resolve_number(&mut self, number: u64) {
        self.resolved_number += u64::from(number == self.resolved_number + 1);
    }
}

/// Spreads `message_count` messages over the fault phase.
pub(crate) fn start_producer(
    world: &mut World,
    name: ProducerName,
    nodes: Vec<NodeId>,
    message_count: u64,
) {
    let index = add_producer(world, name, nodes, message_count);
    create_burst(world, index);
    run_retry_timer(world, index);
}

/// Publishes as fast as `node` certifies, until [`stop_bulk_producer`]. Returns its index.
pub(crate) fn start_bulk_producer(world: &mut World, node: NodeId) -> usize {
    let name = "bulk".parse().expect("the name is valid");
    let index = add_producer(world, name, vec![node], u64::MAX);
    let producer = &mut world.producers[index];
    producer.max_burst_count = 1;
    // G2: with a threshold of 1, only a segment of mostly control records is compacted.
    producer.max_payload_bytes = match world.committee.shard_threshold() {
        1 => 8,
        _ => world.committee.limits().max_payload_bytes,
    };
    fill_window(world, index);
    run_retry_timer(world, index);
    index
}

pub(crate) fn stop_bulk_producer(world: &mut World, index: usize) {
    world.producers[index].message_count = world.producers[index].created_count();
}

fn fill_window(world: &mut World, index: usize) {
    let producer = &world.producers[index];
    if producer.created_count() < producer.message_count {
        if producer.created_count() < producer.resolved_number + 2 * producer.max_burst_count {
            create_instruction(world, index);
            submit_messages(world, index);
        }
        world.schedule(10 * MILLISECOND, move |world| fill_window(world, index));
    }
}

fn add_producer(
    world: &mut World,
    name: ProducerName,
    nodes: Vec<NodeId>,
    message_count: u64,
) -> usize {
    let max_payload_bytes = world.committee.limits().max_payload_bytes;
    // Deletion needs volume.
    let small_bytes = if world.config.is_deleting { 4 << 10 } else { 8 };
    world.producers.push(Producer {
        name,
        firm: world.committee.firm_name(nodes[0]).into(),
        is_faulty: world.config.is_faulty(nodes[0]),
        nodes,
        has_expired: false,
        instructions: Vec::new(),
        message_count,
        resolved_number: 0,
        receipt_cursor: Cursor::default(),
        attempt: None,
        attempt_timeout: world.random.draw_duration(2 * MILLISECOND..=8 * SECOND),
        max_burst_count: world.random.draw_logarithmic(1..=16),
        max_payload_bytes: world.random.draw_one([
            small_bytes,
            small_bytes,
            8,
            64,
            64,
            700,
            700,
            max_payload_bytes,
        ]),
    });
    world.producers.len() - 1
}

fn create_burst(world: &mut World, index: usize) {
    let producer = &world.producers[index];
    let remaining_count = producer.message_count - producer.created_count();
    let count = world.random.random_range(1..=producer.max_burst_count).min(remaining_count);
    if count < remaining_count {
        let mean_delay = world.config.fault_duration * count as u32 / producer.message_count as u32;
        let delay = world.random.random_range(Duration::ZERO..2 * mean_delay);
        world.schedule(delay, move |world| create_burst(world, index));
    }
    for _ in 0..count {
        create_instruction(world, index);
    }
    if !world.is_healed() && world.random.random_bool(0.05) {
        world.coverage.count("producer: restart");
        end_attempt(world, index);
        let resolved_number = &mut world.producers[index].resolved_number;
        *resolved_number = resolved_number.saturating_sub(world.random.draw_logarithmic(1..=64));
    }
    submit_messages(world, index);
}

fn create_instruction(world: &mut World, index: usize) {
    let World { producers, subscribers, random, history, .. } = world;
    // It may not be published yet, but it is older, so requirements form no cycle.
    let required = (producers.choose(random))
        .filter(|other| !other.is_faulty && other.name.is_named() && other.created_count() > 0)
        .filter(|_| random.random_bool(0.2));
    let requires = Vec::from_iter(required.map(|other| Requirement {
        firm: other.firm.clone(),
        producer: other.name.clone(),
        producer_sequence: other.created_count(),
    }));
    let producer = &mut producers[index];
    let mut payload = random.random::<u64>().to_le_bytes().to_vec();
    payload.resize(random.random_range(payload.len()..=producer.max_payload_bytes), index as u8);
    let message = Message {
        producer: producer.name.as_str(),
        producer_sequence: producer.created_count() + 1,
        subject: SUBJECT,
        requires: requires.as_slice().into(),
        payload: &payload,
        headers: Default::default(),
    };
    let fingerprint = message.compute_fingerprint(&producer.firm);
    let mut after = Cursor::default();
    if let Some(subscriber) = subscribers.choose(random).filter(|_| random.random_bool(0.3)) {
        after.merge(&subscriber.cursor);
        after.merge(&producer.receipt_cursor);
    }
    history.after_cursors.insert(fingerprint, after);
    producer.instructions.push(Instruction {
        index: history.after_cursors.len(),
        payload,
        requires,
        fingerprint,
    });
}

fn run_retry_timer(world: &mut World, index: usize) {
    let producer = &world.producers[index];
    if producer.resolved_number == producer.message_count
        || (producer.has_expired && world.is_healed())
    {
        return end_attempt(world, index);
    }
    let timeout = if world.is_healed() { HEALED_ATTEMPT_TIMEOUT } else { producer.attempt_timeout };
    if let Some(attempt) = producer.attempt
        && (!world.is_running(attempt.process) || world.now >= attempt.progressed_at + timeout)
    {
        end_attempt(world, index);
    }
    submit_messages(world, index);
    let delay = world.random.draw_duration(2 * MILLISECOND..=RETRY_INTERVAL);
    world.schedule(delay, move |world| run_retry_timer(world, index));
}

fn start_attempt(world: &mut World, index: usize) -> Option<Attempt> {
    let producer = &world.producers[index];
    let process = (world.machines.iter())
        .filter(|machine| producer.nodes.contains(&machine.node))
        .filter_map(|machine| machine.process_id())
        .choose(&mut world.random)?;
    // D1: the predecessor is then either on its way through another node, or missing.
    let is_skipping = !world.is_healed() && world.random.random_bool(0.05);
    let first_number = producer.resolved_number + 1 + u64::from(is_skipping);
    let used_number = checks::get_receipt_number(world, producer.nodes[0], &producer.name);
    (first_number <= producer.created_count()).then(|| Attempt {
        process,
        session: SessionId(world.random.random()),
        next_submitted_number: first_number,
        next_receipt_number: first_number,
        progressed_at: world.now,
        used_number,
    })
}

fn end_attempt(world: &mut World, index: usize) {
    if let Some(Attempt { process, session, .. }) = world.producers[index].attempt.take() {
        world.schedule_task(process, Duration::ZERO, move |world| {
            world.pass_input(process, |replica, _| replica.close_session(session));
        });
    }
}

/// Submits the next messages, within a window of two bursts.
fn submit_messages(world: &mut World, index: usize) {
    let attempt = world.producers[index].attempt.or_else(|| start_attempt(world, index));
    let Some(mut attempt @ Attempt { process, session, .. }) = attempt else { return };
    let producer = &mut world.producers[index];
    let window_end = attempt.next_receipt_number + 2 * producer.max_burst_count;
    let numbers = attempt.next_submitted_number..window_end.min(producer.created_count() + 1);
    attempt.next_submitted_number = numbers.end;
    producer.attempt = Some(attempt);

    let instructions = numbers.clone().map(|number| producer.get_instruction(number));
    let after_cursors =
        instructions.clone().map(|it| &world.history.after_cursors[&it.fingerprint]);
    let mut builder = SubmissionBuilder::new(
        &world.committee,
        world.machines[process.machine].node,
        producer.name.clone(),
        numbers.start,
        after_cursors.flat_map(Cursor::entries).collect(),
        world.random.draw_duration(MILLISECOND..=SECOND / 2),
    )
    .expect("the cursor is valid");
    for Instruction { requires, payload, .. } in instructions {
        builder.push(SUBJECT, requires.clone(), payload).expect("the message is valid");
    }
    let Some(submission) = builder.finish() else { return };
    let submission = submission.with_client(ClientId(index as u64 % 3));
    for number in numbers.clone() {
        let producer = &world.producers[index];
        let (name, fingerprint) =
            (producer.name.clone(), producer.get_instruction(number).fingerprint);
        checks::record_submission(world, process.machine, &name, number, fingerprint);
    }
    trace!(world, "producer {index} submits {numbers:?} to machine {}", process.machine);
    world.schedule_task(process, Duration::ZERO, move |world| {
        world.pass_input(process, |replica, _| replica.handle_submission(session, submission));
    });
}

pub(crate) fn handle_session_event(
    world: &mut World,
    process: ProcessId,
    session: SessionId,
    event: SessionEvent,
) {
    let is_current = |attempt: Attempt| (attempt.process, attempt.session) == (process, session);
    let mut producers = world.producers.iter();
    let Some(index) = producers.position(|it| it.attempt.is_some_and(is_current)) else {
        return super::takeover::handle_session_event(world, (process, session), event);
    };
    match event {
        SessionEvent::Certified(receipts) => {
            receipts.iter().for_each(|it| handle_receipt(world, index, process.machine, it));
            submit_messages(world, index);
        }
        SessionEvent::Aborted => {
            world.coverage.count("O6: stream aborted");
            end_attempt(world, index);
        }
        SessionEvent::Refused(refusal) => handle_refusal(world, index, process.machine, refusal),
        SessionEvent::Compare(comparison) => {
            let delay = world.random.draw_duration(50 * MICROSECOND..=20 * MILLISECOND);
            world.schedule_task(process, delay, move |world| {
                compare_retry(world, process, session, comparison);
            });
        }
    }
}

/// The part of the node's publish task.
fn compare_retry(world: &mut World, id: ProcessId, session: SessionId, mut comparison: Comparison) {
    let result = world.get_process(id).reader.resolve_comparison(&comparison);
    let Some((receipts, refusal)) = checks::check_read(world, id.machine, result) else { return };
    comparison.remove_prefix(receipts.len());
    handle_session_event(world, id, session, SessionEvent::Certified(receipts));
    match refusal {
        Some(refusal) => handle_session_event(world, id, session, SessionEvent::Refused(refusal)),
        None if !comparison.fingerprints.is_empty() => {
            handle_session_event(world, id, session, SessionEvent::Compare(comparison));
        }
        None => world.pass_input(id, |replica, _| replica.resume_session(session)),
    }
}

fn handle_receipt(world: &mut World, index: usize, machine: usize, receipt: &Receipt) {
    let number = receipt.producer_sequence;
    trace!(world, "producer {index} has receipt {} for number {number}", receipt.id);
    world.coverage.count(if receipt.duplicate { "D1: original receipt" } else { "D1: receipt" });
    let producer = &mut world.producers[index];
    let attempt = producer.attempt.as_mut().expect("a receipt belongs to an attempt");
    assert_eq!(number, attempt.next_receipt_number, "P6: receipts of producer {index} skip");
    attempt.next_receipt_number += 1;
    attempt.progressed_at = world.now;
    producer.receipt_cursor.advance(receipt.id);
    producer.resolve_number(number);
    let fingerprint = producer.get_instruction(number).fingerprint;
    let name = producer.name.clone();
    checks::check_receipt(world, machine, receipt, fingerprint);
    checks::check_confirmed(world, machine, receipt.id);
    checks::record_receipt(world, machine, name, receipt);
}

fn handle_refusal(world: &mut World, index: usize, machine: usize, refusal: Refusal) {
    trace!(world, "producer {index} is refused by machine {machine}: {refusal:?}");
    let Producer { name, is_faulty, attempt, .. } = &world.producers[index];
    let names_number = matches!(
        refusal.reason,
        RefusalReason::SequenceGap | RefusalReason::SequenceConflict { .. }
    );
    // An unnamed producer's numbers may be forgotten.
    if let Some(attempt) = attempt.filter(|_| names_number && name.is_named() && !is_faulty) {
        assert!(attempt.used_number < refusal.next_number, "O8: stale {refusal:?} of {name}");
    }
    end_attempt(world, index);
    let counter = match refusal.reason {
        RefusalReason::SequenceConflict { .. } => {
            let producer = &mut world.producers[index];
            producer.resolve_number(refusal.first_number);
            let fingerprint = producer.get_instruction(refusal.first_number).fingerprint;
            let name = producer.name.clone();
            checks::check_conflict(world, machine, &name, refusal.first_number, fingerprint);
            "D1: refusal, sequence conflict"
        }
        RefusalReason::TooOldToCompare { .. } => {
            world.producers[index].resolve_number(refusal.first_number);
            let name = world.producers[index].name.clone();
            checks::check_too_old(world, machine, &name, refusal.first_number);
            "D1: refusal, too old to compare"
        }
        RefusalReason::ShareExceeded { .. } => "G6: refusal, share exceeded",
        RefusalReason::DiskFull { .. } => "G4: refusal, disk full",
        RefusalReason::SequenceGap => "D1: refusal, sequence gap",
        RefusalReason::ProducerExpired { .. } => {
            world.producers[index].has_expired = true;
            "D1: refusal, producer expired"
        }
        RefusalReason::LimitReached(_) => "D4: refusal, limit reached",
        RefusalReason::MissingMessage(_) => "D5: refusal, `after` not delivered",
        RefusalReason::MissingRequirement(_) => "D5: refusal, requirement not delivered",
        RefusalReason::NumberUnconfirmed => "O8: refusal, number unconfirmed",
        RefusalReason::Overloaded => "P7: refusal, overloaded",
        _ => "producer: refusal, node unavailable",
    };
    world.coverage.count(counter);
}
