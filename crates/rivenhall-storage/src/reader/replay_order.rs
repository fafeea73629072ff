//! The order of a replay whose limit omits a required message (D5).
//!
//! A limit covers the dependencies that its headers name. A faulty sender's header may omit the copy
//! that met a requirement in the generation. The limit is then extended to a prefix of that order.

use std::sync::Arc;

use rivenhall_protocol::{Cursor, Delivery, LogIndex, MessageId, NodeId, ProducerKey};

use super::subscription::get_last_id;
use super::{StoredBatch, Subscription};
use crate::archive::Chunk;
use crate::error::Result;
use crate::summary::ProducerHash;

/// The deliveries of a generation that precede one delivery of chunk `chunk_number`.
pub(super) struct GenerationPrefix {
    pub(super) chunk_number: u64,
    pub(super) end: Cursor,
}

impl Subscription {
    /// The prefix before `delivery`, if `batch` requires an unshown message of it beyond the limit.
    pub(super) fn find_required_prefix(
        &self,
        chunk: &Arc<Chunk>,
        index: LogIndex,
        delivery: &Delivery,
        batch: &StoredBatch,
    ) -> Result<Option<GenerationPrefix>> {
        let Some(replay) = self.get_replay() else { return Ok(None) };
        let replayed: Cursor = replay.limit.entries().chain(self.cursor.entries()).collect();
        if replayed.includes(&chunk.get_end_cursor()) {
            return Ok(None);
        }
        let mut end = chunk.get_start_cursor();
        let is_omitted = |id: MessageId| {
            let find_entry =
                || chunk.index.find_delivery(id.sender, |it| it.sequence >= id.sequence);
            !replayed.covers(id)
                && (end.covers(id) || find_entry().is_some_and(|it| it.index < index))
        };
        let visible = self.compute_visible(delivery);
        for ((node, producer), number) in self.list_required_numbers(batch, &visible) {
            let firm = self.reader.store.committee.get_firm_of(node);
            // A firm with one node has no copies, so every limit covers the required message.
            if firm.len() > 1
                && (self.list_unshown_copies(chunk, &replayed, firm, producer, number)?)
                    .into_iter()
                    .any(is_omitted)
            {
                let entries = chunk.index.list_deliveries(LogIndex(0)).iter();
                let earlier_entries = entries.take_while(|it| it.index < index);
                end.extend(earlier_entries.map(|it| get_last_id(&it.delivery)));
                let chunk_number = chunk.get_number();
                return Ok(Some(GenerationPrefix { chunk_number, end }));
            }
        }
        Ok(None)
    }

    /// The messages of `producer` with `number`, in `chunk` and in the earlier chunks that have
    /// messages of `firm` beyond `replayed`. Empty if the subscriber has a copy.
    fn list_unshown_copies(
        &self,
        chunk: &Arc<Chunk>,
        replayed: &Cursor,
        firm: &[NodeId],
        producer: ProducerKey,
        number: u64,
    ) -> Result<Vec<MessageId>> {
        let hash = ProducerHash::new(&self.reader.store.committee.genesis_digest().0, producer);
        let (mut chunk, mut ids) = (chunk.clone(), Vec::new());
        loop {
            let runs = chunk.index.find_runs(hash, &(number..=number));
            for (delivery, run) in runs.iter().filter(|(it, _)| firm.contains(&it.chain)) {
                let id = MessageId { sender: delivery.chain, sequence: run.get_sequence(number) };
                if self.has_shown_copy(delivery, id) {
                    return Ok(Vec::new());
                }
                ids.push(id);
            }
            let start = chunk.get_start_cursor();
            if chunk.is_first_of_generation()
                || firm.iter().all(|&chain| start.get(chain) <= replayed.get(chain))
            {
                return Ok(ids);
            }
            chunk = self.reader.get_archive()?.load_chunk(chunk.get_number() - 1)?;
        }
    }
}
