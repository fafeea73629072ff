//! D6: sends copies of the messages that this node has acked in a sibling's superseded batches.
//!
//! Only that sibling's opening can certify or drop them (S5), and it may come at any time or never.
//! So their numbers can neither get other content nor wait. A copy gives a number the content that
//! the opening would. It passes admission in a session of its own, like a client's retry.
//!
//! A message that follows or requires a conflicting one gets no copy, and its number is free.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::replica::broadcast::lineage::Lineage;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::state::copies::LowestNumbers;
use crate::types::batch::VerifiedBatch;
use crate::types::cursor::Cursor;
use crate::types::header::Slot;
use crate::types::ids::{Height, LogIndex, NodeId};
use crate::types::message::Message;
use crate::types::names::ProducerKey;
use crate::types::output::{ClientId, Output, SessionId};
use crate::types::query::Query;
use crate::types::submission::{Submission, SubmissionBuilder};
use crate::wire::number_check::NumberCheck;

/// A copy lacks only requirements that are being copied too. After a refusal, the next session that
/// needs the producer starts the copy again.
const DEPENDENCY_TIMEOUT: Duration = Duration::from_secs(2);

/// A requirement of a superseded message on a producer of its own firm.
#[derive(Clone, Copy, Debug)]
struct CopyRequirement {
    sender: NodeId,
    dependent_number: u64,
    producer: ProducerKey,
    number: u64,
}

/// One producer's messages in one superseded batch.
#[derive(Clone, Debug)]
struct Republication {
    batch: LogIndex,
    /// The client whose session waits for it.
    client: ClientId,
    /// `None` until the batch is loaded.
    session: Option<SessionId>,
    /// Those of the session's messages, in their order.
    requirements: Vec<CopyRequirement>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Republisher {
    republications: BTreeMap<ProducerKey, Republication>,
    is_loading: bool,
    /// In the current draft, the numbers from which a producer may have an undetected conflict.
    uncompared: LowestNumbers,
    /// The IDs descend from the maximum, because a driver's ascend from 0.
    session_count: u64,
}

impl Republisher {
    /// Has no effect unless the next number of `producer` is in a superseded batch.
    pub(super) fn request_copies(
        &mut self,
        producer: ProducerKey,
        client: ClientId,
        state: &DurableState,
    ) {
        if !self.republications.contains_key(&producer)
            && let Some(batch) = state.find_superseded_batch(producer)
        {
            let republication =
                Republication { batch, client, session: None, requirements: Vec::new() };
            self.republications.insert(producer, republication);
        }
    }

    /// Precedes each draft. Returns the sessions to close, because one of their messages requires a
    /// conflicting one. The messages before it are requested again.
    pub(super) fn check_conflicts(&mut self, state: &mut DurableState) -> Vec<SessionId> {
        if self.republications.is_empty() {
            self.uncompared = LowestNumbers::default();
            return Vec::new();
        }
        self.uncompared = state.compare_superseded_batches();
        let closed =
            Vec::from_iter(self.republications.extract_if(.., |&producer, republication| {
                let conflict = republication.requirements.iter().find(|it| {
                    let lowest_number = state.find_superseded_conflict(it.sender, it.producer);
                    lowest_number.is_some_and(|number| number <= it.number)
                });
                if let Some(it) = conflict {
                    let batch = (it.sender, republication.batch);
                    state.insert_superseded_conflict(batch, producer, it.dependent_number);
                }
                conflict.is_some()
            }));
        for (producer, republication) in &closed {
            self.request_copies(*producer, republication.client, state);
        }
        closed.into_iter().filter_map(|(_, it)| it.session).collect()
    }

    /// The draft has admitted messages of `producer` from `first_number` on.
    pub(super) fn handle_admission(&mut self, producer: ProducerKey, first_number: u64) {
        if !self.republications.is_empty() {
            self.uncompared.insert(producer, first_number);
        }
    }

    /// Whether every used number that the copies of `producer` follow or require has been compared.
    pub(super) fn is_compared(&self, producer: ProducerKey) -> bool {
        self.uncompared.get(producer).is_none()
            && (self.republications[&producer].requirements.iter())
                .all(|it| self.uncompared.get(it.producer).is_none_or(|number| it.number < number))
    }

    /// The batch that session `id` copies. `None` for a client's session.
    pub(super) fn get_source(&self, producer: ProducerKey, id: SessionId) -> Option<LogIndex> {
        self.republications.get(&producer).filter(|it| it.session == Some(id)).map(|it| it.batch)
    }

    pub(super) fn remove(&mut self, producer: ProducerKey) {
        self.republications.remove(&producer);
    }

    pub(super) fn submit_query(&mut self, outbox: &mut Outbox) {
        if !self.is_loading
            && let unloaded = self.republications.values().filter(|it| it.session.is_none())
            && let Some(batch) = unloaded.map(|it| it.batch).min()
        {
            self.is_loading = true;
            outbox.push_output(Output::Query(Query::LoadBatch(batch)));
        }
    }

    /// Returns the requested copies from `batch`, which is `None` if record `index` is unreadable.
    pub(super) fn create_submissions(
        &mut self,
        index: LogIndex,
        batch: Option<&VerifiedBatch>,
        state: &DurableState,
    ) -> Vec<(SessionId, Submission)> {
        self.is_loading = false;
        let messages = Vec::from_iter(batch.iter().flat_map(|it| it.messages()));
        let (mut messages, mut submissions) = (&messages[..], Vec::new());
        let sender = batch.map_or(state.node(), |it| it.header().sender);
        for run in batch.iter().flat_map(|it| &it.summary.runs) {
            let run_messages =
                messages.split_off(..run.count as usize).expect("the runs partition the batch");
            let reached_number = state.get_reached_number(state.node(), state.node(), run.producer);
            let used_count =
                run_messages.partition_point(|it| it.producer_sequence <= reached_number);
            if let Some(republication) = self.republications.get_mut(&run.producer)
                && republication.batch == index
                && let last_number = state.get_used_number(sender, run.producer)
                && let end = run_messages.partition_point(|it| it.producer_sequence <= last_number)
                && let Some(copies) = run_messages.get(used_count..end)
                && let Some(submission) = create_submission(copies, state)
            {
                republication.requirements.extend(list_requirements(sender, copies, state));
                let session = *republication.session.get_or_insert_with(|| {
                    self.session_count += 1;
                    SessionId(u64::MAX - self.session_count)
                });
                submissions.push((session, submission.with_client(republication.client)));
            }
        }
        // A producer whose messages in `batch` are all copied continues with its next batch.
        self.republications.retain(|&producer, it| {
            if it.batch == index && it.session.is_none() {
                it.batch = state.find_superseded_batch(producer).unwrap_or(index);
            }
            it.batch != index || it.session.is_some()
        });
        submissions
    }
}

/// `messages` have consecutive numbers of one producer. Their `after` is among the dependencies of
/// their batch, which this node has delivered (B3).
fn create_submission(messages: &[Message], state: &DurableState) -> Option<Submission> {
    let first = messages.first()?;
    let mut builder = SubmissionBuilder::new(
        state.committee(),
        state.node(),
        first.producer.parse().ok()?,
        first.producer_sequence,
        Cursor::default(),
        DEPENDENCY_TIMEOUT,
    )
    .ok()?;
    for message in messages {
        builder.push(message.subject, message.requires.to_vec(), message.payload).ok()?;
    }
    builder.finish()
}

fn list_requirements(
    sender: NodeId,
    messages: &[Message],
    state: &DurableState,
) -> impl Iterator<Item = CopyRequirement> {
    messages.iter().flat_map(move |message| {
        let requirements = message.requires.iter().filter(|it| it.firm == state.own_firm());
        requirements.map(move |it| CopyRequirement {
            sender,
            dependent_number: message.producer_sequence,
            producer: it.producer.to_key(),
            number: it.producer_sequence,
        })
    })
}

/// For each superseded sibling, the slot up to which this node has acked every batch that no opening
/// drops. It would never store a dropped one (B4), so it could not copy that.
pub(super) fn list_known_slots(lineages: &[Lineage], state: &DurableState) -> Vec<(NodeId, Slot)> {
    let get_known_slot = |sibling: NodeId| {
        let chain = state.get_chain(sibling);
        let acked_slot = chain.acked_tip().slot();
        (lineages[sibling.index()].list_openings(chain))
            .filter(|&(_, parent_slot)| parent_slot <= acked_slot)
            .map(|(incarnation, _)| (incarnation, Height(0)))
            .fold(acked_slot, Slot::max)
    };
    (state.committee().list_siblings(state.node()))
        .filter(|&sibling| state.is_superseded(sibling))
        .map(|sibling| (sibling, get_known_slot(sibling)))
        .take(NumberCheck::MAX_ENTRIES)
        .collect()
}
