//! B12: an honest writer whose batches leave before their sync, and which may crash at any step.
//!
//! The main model lets the adversary sign for the writer, so it shows that voters are safe whatever a writer
//! loses. This one shows that the writer is not accused (B7), and takes no crash for a lost disk (S2). Peers
//! keep every header that has left, and certify any opening.

use std::collections::BTreeSet;

use stateright::{Model, Property};

const MAX_RECORD_COUNT: usize = 6;
const MAX_START_COUNT: u8 = 3;

/// A deliberate bug: each removes one clause of a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mutation {
    /// B12: batches leave at once, before the record that allows it is durable.
    SendingBeforeRecord,
    /// B12: they still do after the record of a planned stop.
    SendingAfterStop,
    /// B12: an opening leaves at once too.
    UnsyncedOpening,
    /// B12: the next start continues the incarnation.
    SameIncarnation,
    /// B12: it reopens the chain, but counts the headers of that incarnation as lacking.
    LackingHeaders,
    /// O6: a batch follows an opening that is not delivered.
    BatchBeforeOpening,
    /// O4: an incarnation has no nonce.
    NoNonce,
}

impl Mutation {
    pub(crate) const ALL: [Self; 7] = [
        Self::SendingBeforeRecord,
        Self::SendingAfterStop,
        Self::UnsyncedOpening,
        Self::SameIncarnation,
        Self::LackingHeaders,
        Self::BatchBeforeOpening,
        Self::NoNonce,
    ];
}

/// A round and a nonce, and then a height.
type Slot = ((u8, u8), u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Header {
    slot: Slot,
    /// Each process signs another content.
    start_index: u8,
    is_opening: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Batch(Header),
    Started,
    Stopped,
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    StartSending,
    SignBatch,
    /// After a crash, a handover or a superseding announcement.
    SignOpening,
    SyncRecord,
    StopSending,
    Crash,
    /// The node starts from this many records, which allow unsynced sending, without a recovery.
    RestoreBackup(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    log: Vec<Record>,
    durable_count: usize,
    start_index: u8,
    /// The index of this process's `Record::Started`.
    started_index: Option<usize>,
    is_stopping: bool,
    has_old_disk: bool,
    sent: BTreeSet<Header>,
}

/// What a replay of the log yields.
#[derive(Default)]
struct Writer {
    last_header: Option<Header>,
    /// S2: no header up to this slot counts as lacking.
    signed_slot: Slot,
    may_send_unsynced: bool,
    must_reopen: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct UnsyncedSending {
    pub(crate) mutation: Option<Mutation>,
}

impl UnsyncedSending {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn replay_log(&self, log: &[Record]) -> Writer {
        let mut writer = Writer::default();
        for &record in log {
            match record {
                Record::Batch(header) => {
                    (writer.last_header, writer.signed_slot) = (Some(header), header.slot);
                    writer.must_reopen = false;
                }
                Record::Started | Record::Stopped => {
                    writer.may_send_unsynced = record == Record::Started;
                }
                Record::Ended => {
                    writer.may_send_unsynced = false;
                    writer.must_reopen = !self.has_mutation(Mutation::SameIncarnation);
                    if !self.has_mutation(Mutation::LackingHeaders) {
                        writer.signed_slot.1 = u8::MAX;
                    }
                }
            }
        }
        writer
    }

    fn sign_header(&self, state: &mut State, is_opening: bool) {
        let parent = self.replay_log(&state.log).last_header;
        let (mut incarnation, height) = parent.map(|it| it.slot).unwrap_or_default();
        if is_opening {
            let nonce = state.start_index * u8::from(!self.has_mutation(Mutation::NoNonce));
            incarnation = (incarnation.0 + 1, nonce);
        }
        let header =
            Header { slot: (incarnation, height + 1), start_index: state.start_index, is_opening };
        state.log.push(Record::Batch(header));
        let is_allowed =
            |index| index < state.durable_count || self.has_mutation(Mutation::SendingBeforeRecord);
        if state.started_index.is_some_and(is_allowed)
            && (!state.is_stopping || self.has_mutation(Mutation::SendingAfterStop))
            && (!is_opening || self.has_mutation(Mutation::UnsyncedOpening))
        {
            state.sent.insert(header);
        }
    }

    fn restart_process(&self, state: &mut State, record_count: usize) {
        state.log.truncate(record_count);
        (state.durable_count, state.start_index) = (record_count, state.start_index + 1);
        (state.started_index, state.is_stopping) = (None, false);
        if self.replay_log(&state.log).may_send_unsynced {
            state.log.push(Record::Ended);
        }
    }
}

impl Model for UnsyncedSending {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.log.len() < MAX_RECORD_COUNT {
            let writer = self.replay_log(&state.log);
            let is_delivered = |it: Header| !it.is_opening || state.sent.contains(&it);
            let is_open = !writer.must_reopen
                && (writer.last_header.is_none_or(is_delivered)
                    || self.has_mutation(Mutation::BatchBeforeOpening));
            actions.push(Action::SignOpening);
            actions.extend(is_open.then_some(Action::SignBatch));
            match state.started_index {
                None => actions.push(Action::StartSending),
                Some(_) if !state.is_stopping => actions.push(Action::StopSending),
                Some(_) => {}
            }
        }
        actions.extend((state.durable_count < state.log.len()).then_some(Action::SyncRecord));
        if state.start_index + 1 < MAX_START_COUNT {
            actions.push(Action::Crash);
            let has_record =
                |&count: &usize| self.replay_log(&state.log[..count]).may_send_unsynced;
            actions.extend((0..state.durable_count).filter(has_record).map(Action::RestoreBackup));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::StartSending => {
                next.started_index = Some(next.log.len());
                next.log.push(Record::Started);
            }
            Action::SignBatch => self.sign_header(&mut next, false),
            Action::SignOpening => self.sign_header(&mut next, true),
            Action::SyncRecord => {
                if let Record::Batch(header) = next.log[next.durable_count] {
                    next.sent.insert(header);
                }
                next.durable_count += 1;
            }
            Action::StopSending => {
                next.is_stopping = true;
                next.log.push(Record::Stopped);
            }
            Action::Crash => self.restart_process(&mut next, state.durable_count),
            Action::RestoreBackup(record_count) => {
                next.has_old_disk = true;
                self.restart_process(&mut next, record_count);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("B7: one header per slot leaves", |_, state: &State| {
                let slots = BTreeSet::from_iter(state.sent.iter().map(|it| it.slot));
                slots.len() == state.sent.len()
            }),
            Property::always("S2: an intact log lacks no header", |model: &Self, state: &State| {
                let signed_slot = model.replay_log(&state.log).signed_slot;
                state.has_old_disk || state.sent.iter().all(|it| it.slot <= signed_slot)
            }),
        ]
    }
}
