//! The inputs that hold `released` back or let it advance: named consumers and the archive.

use std::collections::BTreeSet;

use crate::replica::Replica;
use crate::state::record::{HoldChange, Record};
use crate::types::consumer::{CommitId, ConsumerError, ConsumerName, ConsumerState};
use crate::types::cursor::Cursor;
use crate::types::ids::Height;
use crate::types::output::Output;

impl Replica {
    /// Replaces [`Settings::consumers`](super::Settings). A new consumer holds whatever is not yet
    /// released. A removed one loses its cursor.
    pub fn declare_consumers(&mut self, names: BTreeSet<ConsumerName>) {
        self.retention.connected_consumers.retain(|name| names.contains(name));
        // The record also releases a snapshot, which no single skip may do.
        if !self.state.consumers().keys().eq(&names) || self.state.is_release_due() {
            self.append_hold_change(HoldChange::Consumers(names));
        }
    }

    /// Merges `cursor` into the consumer's. [`Output::Committed`] follows once that is durable.
    pub fn commit_cursor(
        &mut self,
        id: CommitId,
        name: ConsumerName,
        mut cursor: Cursor,
    ) -> Result<(), ConsumerError> {
        let committed = &self.get_consumer(&name)?.cursor.clone();
        self.retention.connected_consumers.insert(name.clone());
        if self.outbox.is_full() {
            return Err(ConsumerError::Deferred);
        }
        if !committed.includes(&cursor) {
            cursor.merge(committed);
            // G4: a full log takes only the commits that help it drain, of which there are few.
            let is_passing_frontier = self.state.count_passed_frontiers(&cursor)
                > self.state.count_passed_frontiers(committed);
            if self.is_disk_full() && !is_passing_frontier {
                return Err(ConsumerError::Deferred);
            }
            self.append_hold_change(HoldChange::Commit(name, cursor));
        }
        self.outbox.push_output(Output::Committed(id));
        Ok(())
    }

    /// G4: the consumer holds nothing until it commits everything that is delivered now. It keeps
    /// its cursor, so it gets an error and no silent skip if data behind that is deleted.
    pub fn abandon_consumer(&mut self, name: ConsumerName) -> Result<(), ConsumerError> {
        self.get_consumer(&name)?;
        self.append_hold_change(HoldChange::Abandon(name));
        Ok(())
    }

    /// G3: reports that the archive holds `heights`, which must be causally closed, such as the
    /// delivered heights at the end of a segment. It has no effect without
    /// [`Settings::has_archive`](super::Settings).
    pub fn handle_archived(&mut self, heights: &[Height]) {
        let Some(archived) = self.state.archived_heights() else { return };
        let mut merged = archived.to_vec();
        merged.iter_mut().zip(heights).for_each(|(old, &new)| *old = new.max(*old));
        if merged != archived {
            self.append_hold_change(HoldChange::Archived(Some(merged)));
        }
    }

    pub(crate) fn declare_archive(&mut self, has_archive: bool) {
        if self.state.archived_heights().is_some() != has_archive {
            let heights = has_archive.then(|| vec![Height(0); self.state.committee().size()]);
            self.append_hold_change(HoldChange::Archived(heights));
        }
    }

    fn get_consumer(&self, name: &ConsumerName) -> Result<&ConsumerState, ConsumerError> {
        self.state.consumers().get(name).ok_or_else(|| ConsumerError::Undeclared(name.clone()))
    }

    fn append_hold_change(&mut self, change: HoldChange) {
        self.outbox.append_record(&mut self.state, Record::Hold(change));
    }
}
