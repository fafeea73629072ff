//! B9, B10: which delivered messages clients may learn of.

use serde::{Deserialize, Serialize};

use super::DurableState;
use crate::state::record::Record;
use crate::types::cursor::Cursor;
use crate::types::ids::{MessageId, NodeId};
use crate::types::names::ProducerKey;

/// The messages whose delivery q nodes have reported. `None` before a log's first
/// [`Record::Confirmation`]: earlier releases wrote none, and showed every delivery.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ConfirmedCursor(Option<Cursor>);

impl ConfirmedCursor {
    pub fn apply_record(&mut self, record: &Record) {
        match (record, &mut self.0) {
            (Record::Confirmation(ids), cursor) => {
                cursor.get_or_insert_default().extend(ids.iter().copied())
            }
            // G5: a snapshot's position is stable, so every node has delivered it. Deliveries before
            // the skip may have unconfirmed prerequisites, so readers pass those in log order.
            (Record::Skip(skip), Some(cursor)) => cursor.advance(MessageId {
                sender: skip.header.sender,
                sequence: skip.header.last_sequence(),
            }),
            _ => {}
        }
    }

    /// `id` must be delivered.
    pub fn covers(&self, id: MessageId) -> bool {
        self.0.as_ref().is_none_or(|cursor| cursor.covers(id))
    }

    /// The confirmed part of `delivered`.
    pub fn clip_cursor(&self, delivered: Cursor) -> Cursor {
        match &self.0 {
            Some(cursor) => delivered.intersect(cursor),
            None => delivered,
        }
    }

    pub(super) fn is_recorded(&self) -> bool {
        self.0.is_some()
    }
}

/// B10: the messages that subscribers may see before their confirmation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EarlyCursor(Cursor);

impl EarlyCursor {
    pub fn apply_record(&mut self, record: &Record) {
        if let Record::Showing(ids) = record {
            self.0.extend(ids.iter().copied());
        }
    }

    pub fn covers(&self, id: MessageId) -> bool {
        self.0.covers(id)
    }

    /// Covers what subscribers may see of `delivered`.
    pub fn clip_cursor(&self, confirmed: &ConfirmedCursor, delivered: Cursor) -> Cursor {
        let mut cursor = confirmed.clip_cursor(delivered);
        cursor.merge(&self.0);
        cursor
    }
}

impl DurableState {
    pub fn early_cursor(&self) -> &EarlyCursor {
        &self.early
    }

    pub fn confirmed_cursor(&self) -> &ConfirmedCursor {
        &self.confirmed
    }

    /// `id` must be delivered.
    pub(crate) fn is_confirmed(&self, id: MessageId) -> bool {
        self.confirmed.covers(id)
    }

    /// The record that must precede the next delivery or ack, if the log has no confirmation yet.
    pub(crate) fn create_first_confirmation(&self) -> Option<Record> {
        let ids = self.committee.node_ids().map(|sender| self.get_last_message(sender));
        (!self.confirmed.is_recorded())
            .then(|| Record::Confirmation(ids.filter(|id| id.sequence.0 > 0).collect()))
    }

    /// The last delivered message of each chain, in the firm of `node`, that has delivered a
    /// message of `producer`.
    pub(crate) fn list_last_messages(&self, node: NodeId, producer: ProducerKey) -> Vec<MessageId> {
        let senders = self.committee.get_firm_of(node).iter().copied();
        senders
            .filter(|&sender| self.get_chain(sender).get_delivered_number(producer) > 0)
            .map(|sender| self.get_last_message(sender))
            .collect()
    }

    pub(crate) fn get_last_message(&self, sender: NodeId) -> MessageId {
        MessageId { sender, sequence: self.get_chain(sender).delivered_sequence() }
    }
}
