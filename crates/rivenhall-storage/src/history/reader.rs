//! Reads outlines by chain and height: from an outline file, the log or the archive.

use std::ops::ControlFlow;
use std::sync::Arc;

use rivenhall_protocol::{
    Delivery, Height, History, NodeId, Outline, Position, ProducerRun, SignedHeader, TokenTransfers,
};

use super::files::OutlineFile;
use crate::archive::Archive;
use crate::error::{Result, StorageError};
use crate::index::SegmentIndex;
use crate::reader::{StoreReader, StoredDelivery};
use crate::summary::ChainProgress;

#[derive(Clone, Copy)]
pub(crate) struct HistoryReader<'a> {
    reader: &'a StoreReader,
    archive: Option<&'a Archive>,
}

impl StoreReader {
    /// Its reads may wait for the archive.
    pub(crate) fn open_history(&self) -> HistoryReader<'_> {
        HistoryReader { reader: self, archive: self.store.get_archive().ok() }
    }

    pub(super) fn open_local_history(&self) -> HistoryReader<'_> {
        HistoryReader { reader: self, archive: None }
    }
}

impl History for HistoryReader<'_> {
    type Error = StorageError;

    /// Takes every chain's part from a file or an index while it is loaded.
    fn visit_runs(
        &self,
        after: &Position,
        until: &Position,
        mut visit: impl FnMut(NodeId, Height, &[ProducerRun]) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let (chains, mut visited) = (self.reader.store.committee.node_ids(), after.clone());
        while let Some(chain) = chains.clone().find(|&it| visited[it] < until[it]) {
            let height = visited[chain].next();
            if let Some(file) = self.find_in_files(chain, height, |file| Some(Arc::clone(file)))? {
                for chain in chains.clone() {
                    let visited = &mut visited[chain];
                    let Some(end) = file.set.ranges.find_end(chain, visited.next()) else {
                        continue;
                    };
                    let last = end.min(until[chain]);
                    let outlines = file.list_outlines(chain, visited.next());
                    for outline in outlines.take_while(|outline| outline.height <= last) {
                        if visit(chain, outline.height, &outline.runs)?.is_break() {
                            return Ok(());
                        }
                    }
                    *visited = last.max(*visited);
                }
                continue;
            }
            for delivery in self.list_deliveries_from(chain, height, until)? {
                let visited = &mut visited[delivery.chain];
                if delivery.height == visited.next() && !delivery.is_skip() {
                    *visited = delivery.height;
                    if visit(delivery.chain, delivery.height, &delivery.producers)?.is_break() {
                        return Ok(());
                    }
                }
            }
            if visited[chain] < height {
                return Err(StorageError::Deleted);
            }
        }
        Ok(())
    }

    fn load_outline(&self, chain: NodeId, height: Height) -> Result<Outline> {
        let find_outline =
            |file: &Arc<OutlineFile>| file.list_outlines(chain, height).next().cloned();
        if let Some(outline) = self.find_in_files(chain, height, find_outline)? {
            return Ok(outline);
        }
        Ok(self.load_delivery(chain, height)?.load_outline()?.1)
    }

    fn load_transfers(&self, chain: NodeId, height: Height) -> Result<TokenTransfers> {
        let id = (chain, height);
        match self.find_in_files(chain, height, |file| file.transfers.get(&id).cloned())? {
            Some(transfers) => Ok(transfers),
            None => self.load_delivery(chain, height)?.load_transfers(),
        }
    }

    fn load_signed_header(&self, chain: NodeId, height: Height) -> Result<SignedHeader> {
        match self.find_in_files(chain, height, |file| file.find_header(chain, height).cloned())? {
            Some(header) => Ok(header),
            None => self.load_delivery(chain, height)?.load_signed_header(),
        }
    }
}

impl HistoryReader<'_> {
    /// Like [`History::load_signed_header`], but also finds a chain's last deleted header in the base.
    pub(crate) fn load_retained_header(
        &self,
        chain: NodeId,
        height: Height,
    ) -> Result<SignedHeader> {
        self.load_signed_header(chain, height).or_else(|error| {
            let headers = self.reader.store.read_base()?.snapshot.headers;
            headers
                .iter()
                .find(|it| (it.sender, it.height) == (chain, height))
                .cloned()
                .ok_or(error)
        })
    }

    fn find_in_files<T>(
        &self,
        chain: NodeId,
        height: Height,
        find: impl Fn(&Arc<OutlineFile>) -> Option<T>,
    ) -> Result<Option<T>> {
        for (number, _) in self.reader.store.find_files(chain, height) {
            if let Some(value) =
                self.reader.store.load_outline_file(number)?.as_ref().and_then(&find)
            {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }

    fn load_delivery(&self, chain: NodeId, height: Height) -> Result<StoredDelivery<'_>> {
        let (reader, is_reached) =
            (self.reader, |progress: ChainProgress| progress.height >= height);
        let delivery = match self.archive {
            Some(_) => reader.locate_delivery(chain, is_reached)?,
            None => reader.find_delivery(chain, is_reached)?.map(|it| reader.open_delivery(it)),
        };
        delivery.filter(|it| it.height == height && !it.is_skip()).ok_or(StorageError::Deleted)
    }

    /// The deliveries within `until`, from that of the given batch to the end of its index.
    pub(super) fn list_deliveries_from(
        &self,
        chain: NodeId,
        height: Height,
        until: &Position,
    ) -> Result<Vec<Arc<Delivery>>> {
        let is_reached = |progress: ChainProgress| progress.height >= height;
        let list_deliveries = |index: &SegmentIndex| {
            let first = index.find_delivery(chain, is_reached);
            let entries = first.into_iter().flat_map(|first| index.list_deliveries(first.index));
            let deliveries = entries.map(|entry| &entry.delivery);
            deliveries.filter(|it| it.height <= until[it.chain]).cloned().collect()
        };
        let result = self.reader.query_index(|it| is_reached(it.get_chain(chain)), list_deliveries);
        match (result, self.archive) {
            (Err(StorageError::Deleted), Some(archive)) => {
                self.reader.check_archive_access()?;
                let (chunk, _) = archive.find_delivery(chain, is_reached)?;
                // The outlines of a rebuilt index are incomplete, so they count as lost.
                if chunk.is_rebuilt() {
                    return Err(StorageError::Deleted);
                }
                Ok(list_deliveries(&chunk.index))
            }
            (result, _) => result,
        }
    }
}
