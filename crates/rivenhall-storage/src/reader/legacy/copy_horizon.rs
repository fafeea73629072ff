//! D2, U1: a chain has no copy after its cut, nor of a message that it depends on. So a subscription can
//! know all of a message's copies on a chain long before that reaches the end cursor, which it may never do.

use std::collections::BTreeMap;

use rivenhall_protocol::{Cursor, Height, MessageId, NodeId, Sequence, SignedHeader};

use crate::error::{Result, ignore_lost};
use crate::reader::StoreReader;
use crate::summary::ChainProgress;

/// A chain's last delivered height and last confirmed sequence.
type ChainVersion = (Height, Sequence);

/// By chain, the siblings' messages of which every copy on that chain is delivered and confirmed.
#[derive(Clone, Default)]
pub(in crate::reader) struct CopyHorizons(BTreeMap<NodeId, (ChainVersion, Cursor)>);

impl CopyHorizons {
    pub(in crate::reader) fn covers(&self, chain: NodeId, id: MessageId) -> bool {
        id.sequence <= self.0.get(&chain).map_or(Sequence(0), |(_, horizon)| horizon.get(id.sender))
    }

    /// Reads nothing from the disk.
    pub(in crate::reader) fn is_current(&self, chain: NodeId, reader: &StoreReader) -> bool {
        self.0.get(&chain).is_some_and(|(version, _)| *version == get_version(chain, reader))
    }

    pub(in crate::reader) fn load_horizon(
        &mut self,
        chain: NodeId,
        reader: &StoreReader,
    ) -> Result<()> {
        let version = get_version(chain, reader);
        // The chain's next batch replaces a lost header.
        let horizon = ignore_lost(read_horizon(chain, version, reader))?.unwrap_or_default();
        let entry = self.0.entry(chain).or_default();
        entry.0 = version;
        entry.1.merge(&horizon);
        Ok(())
    }
}

fn get_version(chain: NodeId, reader: &StoreReader) -> ChainVersion {
    let height = reader.get_progress(&reader.store.catalog.read()).get_chain(chain).height;
    (height, reader.get_delivered_cursor().get(chain))
}

/// Whether `chain` can have no copy beyond [`StoreReader::get_delivered_cursor`].
pub(in crate::reader) fn has_confirmed_cut(chain: NodeId, reader: &StoreReader) -> Result<bool> {
    if !reader.store.committee.has_legacy_history() {
        return Ok(true);
    }
    let header = ignore_lost(load_frontier_header(chain, get_version(chain, reader), reader))?;
    Ok(header.flatten().is_some_and(|header| !header.precedes_cut()))
}

/// The header of the chain's first unconfirmed batch, or else of its last one.
fn load_frontier_header(
    chain: NodeId,
    (last_height, confirmed_sequence): ChainVersion,
    reader: &StoreReader,
) -> Result<Option<SignedHeader>> {
    if last_height == Height(0) {
        return Ok(None);
    }
    let unconfirmed = reader.find_delivery(chain, |it| it.sequence > confirmed_sequence)?;
    let height = unconfirmed.map_or(last_height, |it| it.height);
    reader.open_history().load_retained_header(chain, height).map(Some)
}

fn read_horizon(chain: NodeId, version: ChainVersion, reader: &StoreReader) -> Result<Cursor> {
    let (logged, mut horizon) = (reader.get_logged_cursor(), Cursor::default());
    let Some(header) = load_frontier_header(chain, version, reader)? else { return Ok(horizon) };
    for &sender in reader.store.committee.get_firm_of(chain).iter().filter(|&&it| it != chain) {
        let is_concurrent = |it: ChainProgress| it.height > header.dependencies[sender];
        let sequence = if !header.precedes_cut() {
            Sequence(u64::MAX)
        } else {
            match ignore_lost(reader.locate_delivery(sender, is_concurrent))? {
                Some(Some(concurrent)) => ChainProgress::before_delivery(&concurrent).sequence,
                Some(None) => logged.get(sender),
                None => continue,
            }
        };
        horizon.advance(MessageId { sender, sequence });
    }
    Ok(horizon)
}
