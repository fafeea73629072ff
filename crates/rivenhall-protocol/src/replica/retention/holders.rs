//! The inputs that hold retention or release it: named consumers, the archive and abandonment.

use std::collections::{BTreeMap, BTreeSet};

use super::Retention;
use crate::replica::outbox::Outbox;
use crate::state::DurableState;
use crate::state::record::{HoldChange, Record};
use crate::types::chain_vector::Position;
use crate::types::consumer::{CommitId, ConsumerError, ConsumerName, ConsumerState};
use crate::types::cursor::Cursor;
use crate::types::error::InvalidInput;
use crate::types::ids::NodeId;
use crate::types::maintenance::Holder;
use crate::types::output::Output;

impl Retention {
    pub(crate) fn declare_consumers(
        &mut self,
        names: BTreeSet<ConsumerName>,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        self.connected_consumers.retain(|name| names.contains(name));
        // The record also releases a snapshot, which no single skip may do.
        if !state.consumers().keys().eq(&names) || state.is_release_due() {
            outbox.append_record(state, Record::Hold(HoldChange::Consumers(names)));
        }
        self.unlogged.remove_undeclared(state);
    }

    /// Unlike [`DurableState::consumers`], this includes the commits that are not in the log.
    pub(crate) fn list_consumers(
        &self,
        state: &DurableState,
    ) -> BTreeMap<ConsumerName, ConsumerState> {
        let mut consumers = state.consumers().clone();
        for (name, consumer) in &mut consumers {
            if let Some(cursor) = self.unlogged.get_cursor(name) {
                consumer.cursor.merge(cursor);
            }
        }
        consumers
    }

    pub(crate) fn commit_cursor(
        &mut self,
        id: CommitId,
        name: ConsumerName,
        cursor: Cursor,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) -> Result<(), ConsumerError> {
        get_consumer(&name, state)?;
        self.connected_consumers.insert(name.clone());
        let is_disk_full = self.is_disk_full(&outbox.space, state);
        self.unlogged.commit_cursor(id, name, cursor, is_disk_full, state, outbox)
    }
}

/// G4: the consumer holds nothing until it commits everything that is delivered now. It keeps
/// its cursor, so it gets an error and no silent skip if data behind that is deleted.
fn abandon_consumer(
    name: ConsumerName,
    state: &mut DurableState,
    outbox: &mut Outbox,
) -> Result<(), ConsumerError> {
    get_consumer(&name, state)?;
    outbox.append_record(state, Record::Hold(HoldChange::Abandon(name)));
    Ok(())
}

pub(crate) fn record_archived(heights: &Position, state: &mut DurableState, outbox: &mut Outbox) {
    let Some(archived) = state.archived_heights() else { return };
    let merged = archived.union(heights);
    if merged != *archived {
        outbox.append_record(state, Record::Hold(HoldChange::Archived(Some(merged))));
    }
}

pub(crate) fn declare_archive(has_archive: bool, state: &mut DurableState, outbox: &mut Outbox) {
    if state.archived_heights().is_some() != has_archive {
        let heights = has_archive.then(|| Position::zeroed(state.committee().size()));
        outbox.append_record(state, Record::Hold(HoldChange::Archived(heights)));
    }
}

fn get_consumer<'a>(
    name: &ConsumerName,
    state: &'a DurableState,
) -> Result<&'a ConsumerState, ConsumerError> {
    state.consumers().get(name).ok_or_else(|| ConsumerError::Undeclared(name.clone()))
}

impl Retention {
    pub(crate) fn set_abandoned(
        &mut self,
        id: CommitId,
        holder: &Holder,
        is_abandoned: bool,
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) -> Result<(), InvalidInput> {
        let reject = |rule| InvalidInput::new("holder", holder, rule);
        match holder {
            Holder::Node(node) => set_node_abandoned(*node, is_abandoned, state, outbox),
            Holder::Consumer(name) if is_abandoned => abandon_consumer(name.clone(), state, outbox)
                .map_err(|_| reject("the node's node.toml does not declare it")),
            Holder::Consumer(_) => Err(reject("a consumer holds data again once it has caught up")),
            Holder::Archive => Err(reject("remove the archive from node.toml instead")),
        }?;
        if is_abandoned {
            outbox.push_output(Output::Committed(id));
        } else {
            self.queued_reinstatements.push(id);
        }
        Ok(())
    }

    /// Whether this node has deleted batches that the member `peer` is not known to have released.
    pub(crate) fn has_deleted_unreleased(&self, peer: NodeId) -> bool {
        let release = self.report.peer_releases.get(peer.index());
        release.is_some_and(|it| !self.report.deleted.is_within(&it.heights))
    }
}

/// Only an operator reverts this, since a liar can claim to have caught up.
fn set_node_abandoned(
    node: NodeId,
    is_abandoned: bool,
    state: &mut DurableState,
    outbox: &mut Outbox,
) -> Result<(), InvalidInput> {
    let (committee, own_node) = (state.committee(), state.node());
    if !committee.contains(node) || node == own_node {
        let last = committee.size() - 1;
        let rule = format!("expected 0 to {last}, except this node's own ID {own_node}");
        return Err(InvalidInput::new("node", node, rule));
    }
    if state.is_abandoned(node) != is_abandoned {
        outbox.append_record(state, Record::Abandonment { node, is_abandoned });
    }
    Ok(())
}
