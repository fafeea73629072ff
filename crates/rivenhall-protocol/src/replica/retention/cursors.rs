//! G4: the commits of a full node.
//!
//! Only a commit that releases data is a record, of which there are few. Maintenance saves any
//! other in a file that it replaces, so a consumer can drain the node in steps of any size.

use std::sync::Arc;

use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::state::record::{HoldChange, Record};
use crate::types::consumer::{CommitId, ConsumerCursors, ConsumerError, ConsumerName};
use crate::types::cursor::Cursor;
use crate::types::output::Output;

/// R4: bounds the commits that wait for maintenance.
const MAX_WAITING_COMMITS: usize = 8192;

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct UnloggedCursors {
    /// The cursors that are ahead of the log.
    cursors: ConsumerCursors,
    /// The content of the file. `None` before the first report.
    saved: Option<Arc<ConsumerCursors>>,
    /// What the running step of maintenance saves, and how many of `waiting` that covers.
    saving: Option<(Arc<ConsumerCursors>, usize)>,
    waiting: Vec<CommitId>,
    /// The file system had no space for the file.
    has_failed: bool,
}

impl UnloggedCursors {
    pub(crate) fn get_cursor(&self, name: &ConsumerName) -> Option<&Cursor> {
        self.cursors.get(name)
    }

    /// `name` must be declared. A deferred commit may still take effect.
    pub(super) fn commit_cursor(
        &mut self,
        id: CommitId,
        name: ConsumerName,
        mut cursor: Cursor,
        is_disk_full: bool,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) -> Result<(), ConsumerError> {
        if outbox.is_full() || self.waiting.len() >= MAX_WAITING_COMMITS {
            return Err(ConsumerError::Deferred);
        }
        cursor.merge(&state.consumers()[&name].cursor);
        self.cursors.entry(name.clone()).or_default().merge(&cursor);
        self.append_records(is_disk_full, state, outbox);
        let is_logged = !self.cursors.contains_key(&name);
        if outbox.space.is_write_blocked || (self.has_failed && !is_logged) {
            return Err(ConsumerError::Deferred);
        } else if is_logged {
            outbox.push_output(Output::Committed(id));
        } else {
            self.waiting.push(id);
        }
        Ok(())
    }

    /// Moves each cursor to the log if that has space for it, or if it changes what is held.
    fn append_records(
        &mut self,
        is_disk_full: bool,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        self.remove_undeclared(state);
        self.cursors.retain(|name, cursor| {
            let logged = &state.consumers()[name];
            let ends_abandonment =
                logged.abandoned_at.as_ref().is_some_and(|it| cursor.includes(it));
            if logged.cursor.includes(cursor) && !ends_abandonment {
                return false;
            }
            let is_due = !is_disk_full
                || state.count_passed_frontiers(cursor)
                    > state.count_passed_frontiers(&logged.cursor)
                || ends_abandonment;
            if is_due {
                let change = HoldChange::Commit(name.clone(), cursor.clone());
                outbox.append_record(state, Record::Hold(change));
            }
            !is_due
        });
    }

    pub(super) fn remove_undeclared(&mut self, state: &DurableState) {
        self.cursors.retain(|name, _| state.consumers().contains_key(name));
    }

    pub(super) fn is_save_urgent(&self) -> bool {
        !self.waiting.is_empty() && !self.has_failed
    }

    /// The cursors for the next step of maintenance, if it has to save any.
    pub(super) fn start_save(&mut self) -> Option<Arc<ConsumerCursors>> {
        if **self.saved.as_ref()? == self.cursors && self.waiting.is_empty() {
            return None;
        }
        Some(self.saving.insert((Arc::new(self.cursors.clone()), self.waiting.len())).0.clone())
    }

    pub(super) fn handle_saved(
        &mut self,
        saved: &Arc<ConsumerCursors>,
        is_disk_full: bool,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        if self.saved.replace(saved.clone()).is_none() {
            for (name, cursor) in saved.iter() {
                self.cursors.entry(name.clone()).or_default().merge(cursor);
            }
        }
        let saving = self.saving.take();
        self.has_failed = saving.as_ref().is_some_and(|(requested, _)| requested != saved);
        if let Some((_, commit_count)) = saving.filter(|_| !self.has_failed) {
            self.waiting
                .drain(..commit_count)
                .for_each(|id| outbox.push_output(Output::Committed(id)));
        }
        self.append_records(is_disk_full, state, outbox);
    }
}
