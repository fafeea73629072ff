//! D2: a chain sends no copy of a message that it depends on. So a subscription can know all of a
//! message's copies on a chain long before that chain reaches the end cursor, which it may never do.

use std::collections::BTreeMap;

use rivenhall_protocol::{Cursor, Height, MessageId, NodeId, Sequence};

use super::StoreReader;
use crate::error::{Result, ignore_lost};
use crate::summary::ChainProgress;

/// A chain's last delivered height and last confirmed sequence.
type ChainVersion = (Height, Sequence);

/// By chain, the siblings' messages of which every copy on that chain is delivered and confirmed.
#[derive(Clone, Default)]
pub(super) struct CopyHorizons(BTreeMap<NodeId, (ChainVersion, Cursor)>);

impl CopyHorizons {
    pub(super) fn covers(&self, chain: NodeId, id: MessageId) -> bool {
        id.sequence <= self.0.get(&chain).map_or(Sequence(0), |(_, horizon)| horizon.get(id.sender))
    }

    /// Reads nothing from the disk.
    pub(super) fn is_current(&self, chain: NodeId, reader: &StoreReader) -> bool {
        self.0.get(&chain).is_some_and(|(version, _)| *version == get_version(chain, reader))
    }

    pub(super) fn load_horizon(&mut self, chain: NodeId, reader: &StoreReader) -> Result<()> {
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

/// From the dependencies of the chain's first unconfirmed batch, or else of its last one.
fn read_horizon(
    chain: NodeId,
    (last_height, confirmed_sequence): ChainVersion,
    reader: &StoreReader,
) -> Result<Cursor> {
    let (logged, mut horizon) = (reader.get_logged_cursor(), Cursor::default());
    if last_height == Height(0) {
        return Ok(horizon);
    }
    let unconfirmed = reader.find_delivery(chain, |it| it.sequence > confirmed_sequence)?;
    let height = unconfirmed.map_or(last_height, |it| it.height);
    let header = reader.open_history().load_retained_header(chain, height)?;
    for &sender in reader.store.committee.get_firm_of(chain).iter().filter(|&&it| it != chain) {
        let is_concurrent = |it: ChainProgress| it.height > header.dependencies[sender];
        // O7: no message follows a closing batch.
        let sequence = if header.is_closing() {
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
