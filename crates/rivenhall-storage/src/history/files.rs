//! Outline files. Each has two envelopes, so that start-up can read its summary alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use rivenhall_protocol::{
    Committee, DurableState, Height, HeightRanges, LogIndex, NodeId, Outline, OutlineSet, Position,
    SignedHeader, SnapshotHeaders, TokenTransfers, deserialize_trailer,
};
use serde::{Deserialize, Serialize};

use crate::directory::FileName;
use crate::envelope::{Envelope, PREFIX_BYTES, count_body_bytes};
use crate::error::Result;
use crate::store::Store;

const RANGES_MAGIC: &[u8; 8] = b"RVNHRNGS";
const OUTLINES_MAGIC: &[u8; 8] = b"RVNHOUTL";

/// The newest file is merged into the next while it is below this fraction of a segment. A chain of
/// empty batches could otherwise add a file per segment forever.
const MIN_SEGMENT_DIVISOR: u64 = 16;

/// What stays in memory of an outline file.
#[derive(Serialize, Deserialize)]
pub(super) struct FileSummary {
    pub(super) ranges: HeightRanges,
    /// The encoded size of each chain's outlines and headers.
    chain_bytes: BTreeMap<NodeId, u64>,
}

impl FileSummary {
    fn get_first_height(&self, chain: NodeId) -> Height {
        let ranges = self.ranges.iter().filter(|it| it.0 == chain);
        ranges.map(|(_, heights)| *heights.start()).min().unwrap_or_default()
    }

    fn is_well_formed(&self, committee: &Committee) -> bool {
        self.ranges.is_well_formed(committee)
            && self.chain_bytes.keys().all(|&chain| committee.contains(chain))
    }
}

/// Both lists are sorted by chain and height.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct OutlineFile {
    pub(super) set: OutlineSet,
    /// Only those above the base, at which a snapshot may end.
    pub(super) headers: Vec<SignedHeader>,
    /// O9: those of the control batches among `headers`.
    #[serde(deserialize_with = "deserialize_trailer")]
    pub(super) transfers: BTreeMap<(NodeId, Height), TokenTransfers>,
}

impl OutlineFile {
    /// M1: a header has one dependency per chain of its own epoch, which may precede an added node.
    fn is_well_formed(&self, committee: &Committee) -> bool {
        self.set.is_well_formed(committee)
            && self.headers.iter().all(|header| {
                let chain_count = committee.get_committee(header.epoch).map(Committee::size);
                chain_count == Some(header.dependencies.chain_count())
            })
    }

    /// The outlines of `chain` from `first` on.
    pub(super) fn list_outlines(
        &self,
        chain: NodeId,
        first: Height,
    ) -> impl Iterator<Item = &Outline> {
        let start = self.set.outlines.partition_point(|it| (it.chain, it.height) < (chain, first));
        self.set.outlines[start..].iter().take_while(move |outline| outline.chain == chain)
    }

    pub(super) fn find_header(&self, chain: NodeId, height: Height) -> Option<&SignedHeader> {
        let index =
            self.headers.binary_search_by_key(&(chain, height), |it| (it.sender, it.height));
        Some(&self.headers[index.ok()?])
    }

    pub(super) fn estimate_memory_bytes(&self) -> usize {
        /// A signature, a digest, and the fixed fields both decoded and encoded.
        const HEADER_BYTES: usize = 400;
        const TRANSFER_BYTES: usize = 100;
        let header_sizes =
            self.headers.iter().map(|it| HEADER_BYTES + 12 * it.dependencies.chain_count());
        let transfer_sizes = self.transfers.values().map(|it| (1 + it.len()) * TRANSFER_BYTES);
        let outline_sizes = self.set.outlines.iter().map(Outline::estimate_size_bytes);
        outline_sizes.chain(header_sizes).chain(transfer_sizes).sum()
    }

    fn to_summary(&self) -> FileSummary {
        let outlines = self.set.outlines.iter().map(|it| (it.chain, count_body_bytes(it)));
        let headers = self.headers.iter().map(|it| (it.sender, count_body_bytes(it)));
        let transfers = self.transfers.iter().map(|(id, it)| (id.0, count_body_bytes(it)));
        let mut chain_bytes = BTreeMap::new();
        for (chain, size_bytes) in outlines.chain(headers).chain(transfers) {
            *chain_bytes.entry(chain).or_default() += size_bytes as u64;
        }
        FileSummary { ranges: self.set.ranges.clone(), chain_bytes }
    }

    fn append(&mut self, other: Self) {
        other.set.ranges.iter().for_each(|(chain, heights)| self.set.ranges.insert(chain, heights));
        self.set.outlines.extend(other.set.outlines);
        self.set.outlines.sort_by_key(|outline| (outline.chain, outline.height));
        self.set.outlines.dedup_by_key(|outline| (outline.chain, outline.height));
        self.transfers.extend(other.transfers);
        self.headers.extend(other.headers);
        self.headers.sort_by_cached_key(|header| (header.sender, header.height));
    }
}

/// The outline files whose summaries the start could not read, and upper bounds of their content.
pub(super) struct UnreadFiles {
    numbers: Vec<u64>,
    /// Both are those of the state at the start.
    position: Position,
    message_heights: Position,
}

impl UnreadFiles {
    /// Returns `None` if `numbers` is empty.
    pub(super) fn new(numbers: Vec<u64>, state: &DurableState) -> Option<Self> {
        let (position, message_heights) = (state.get_position(), state.list_last_message_heights());
        (!numbers.is_empty()).then_some(Self { numbers, position, message_heights })
    }

    /// Whether a base with `headers` needs none of their headers and outlines. A horizon never passes
    /// the last empty batches of an idle firm, so it is compared with `message_heights`.
    fn is_obsolete(&self, headers: &SnapshotHeaders, committee: &Committee) -> bool {
        self.position.is_within(&headers.get_position())
            && self.message_heights.is_within(&headers.get_horizon(committee))
    }
}

impl Store {
    /// Returns the numbers of the files that have had a read error.
    pub(super) fn recover_outline_files(&self) -> Result<Vec<u64>> {
        let mut unread_numbers = Vec::new();
        for name in self.directory.list_files()? {
            let FileName::Outlines(number) = name else { continue };
            let (body, has_failed) = (self.directory)
                .detect_read_failure(|| self.read_last_body(name, &[RANGES_MAGIC]))?;
            let summary = body.and_then(|it| postcard::from_bytes::<FileSummary>(&it).ok());
            match summary.filter(|it| it.is_well_formed(&self.committee)) {
                Some(summary) => self.publish_outline_file(number, summary),
                // The next start may be able to read it.
                None if has_failed => {
                    self.history.catalog.write().last_file_number = number;
                    unread_numbers.push(number);
                }
                None => self.remove_outline_file(number)?,
            }
        }
        Ok(unread_numbers)
    }

    /// Whether a base with `headers` allows the deletion of the [`UnreadFiles`].
    pub(super) fn has_obsolete_unread_files(&self, headers: &SnapshotHeaders) -> bool {
        let unread_files = &self.history.catalog.read().unread_files;
        unread_files.as_ref().is_some_and(|it| it.is_obsolete(headers, &self.committee))
    }

    /// The caller holds the write lock.
    pub(super) fn remove_unread_files(&self) -> Result<()> {
        let unread_files = self.history.catalog.write().unread_files.take();
        let mut numbers = unread_files.into_iter().flat_map(|it| it.numbers);
        numbers.try_for_each(|number| self.remove_outline_file(number))
    }

    /// The number of each file that covers the batch, with the last height of that range.
    pub(super) fn find_files(&self, chain: NodeId, height: Height) -> Vec<(u64, Height)> {
        let files = &self.history.catalog.read().files;
        files
            .iter()
            .filter_map(|(&number, it)| Some((number, it.ranges.find_end(chain, height)?)))
            .collect()
    }

    pub(super) fn list_files_within(&self, position: &Position) -> Vec<u64> {
        let files = &self.history.catalog.read().files;
        files
            .iter()
            .filter(|(_, it)| it.ranges.is_within(position))
            .map(|(&number, _)| number)
            .collect()
    }

    /// G6: by chain, its space in the files that hold nothing of it up to `horizon`.
    pub(crate) fn measure_outline_bytes(&self, horizon: &Position) -> Vec<u64> {
        let mut outline_bytes = vec![0; self.committee.size()];
        for (chain, space) in &self.history.catalog.read().chain_spaces {
            outline_bytes[chain.index()] = space.sum_bytes_above(horizon[*chain]);
        }
        outline_bytes
    }

    /// A file within `headers` of which a base with those headers would not need some range.
    pub(super) fn find_reducible_file(&self, headers: &SnapshotHeaders) -> Option<u64> {
        let (position, horizon) = (headers.get_position(), headers.get_horizon(&self.committee));
        let is_reducible = |ranges: &HeightRanges| {
            ranges.is_within(&position)
                && ranges.iter().any(|(chain, heights)| *heights.end() <= horizon[chain])
        };
        self.history
            .catalog
            .read()
            .files
            .iter()
            .find(|it| is_reducible(&it.1.ranges))
            .map(|it| *it.0)
    }

    /// Replaces a file within the base by its part above `horizon`. One silent node would otherwise
    /// keep the outlines of all chains. The caller holds the write lock.
    pub(super) fn reduce_outline_file(&self, number: u64, horizon: &Position) -> Result<()> {
        let Some(file) = self.load_outline_file(number)? else { return Ok(()) };
        let mut set = OutlineSet::default();
        for (chain, heights) in file.set.ranges.iter() {
            let (first, last) = (horizon[chain].next().max(*heights.start()), *heights.end());
            if first <= last {
                set.ranges.insert(chain, first..=last);
                set.outlines.extend(
                    file.list_outlines(chain, first).take_while(|it| it.height <= last).cloned(),
                );
            }
        }
        self.write_outline_file(OutlineFile { set, ..OutlineFile::default() }, Some(number))
    }

    /// Deletes a damaged file and returns `None`. The restorer, or a search that needs it, replaces it.
    pub(super) fn load_outline_file(&self, number: u64) -> Result<Option<Arc<OutlineFile>>> {
        let key = LogIndex(number);
        if let Some(file) = self.history.cache.get(key) {
            return Ok(Some(file));
        }
        let file = self.read_outline_body(number)?.and_then(|it| postcard::from_bytes(&it).ok());
        let is_well_formed = |file: &OutlineFile| {
            let summaries = &self.history.catalog.read().files;
            summaries.get(&number).is_some_and(|summary| summary.ranges == file.set.ranges)
                && file.is_well_formed(&self.committee)
        };
        let file = file.filter(is_well_formed).map(Arc::new);
        match &file {
            Some(file) => self.history.cache.insert(key, Arc::clone(file)),
            None => {
                self.remove_outline_file(number)?;
                self.history.catalog.write().has_new_damage = true;
            }
        }
        Ok(file)
    }

    /// The caller holds the write lock.
    pub(super) fn write_outline_file(
        &self,
        addition: OutlineFile,
        replaced: Option<u64>,
    ) -> Result<()> {
        let last_number = self.history.catalog.read().last_file_number;
        let min_bytes = (self.get_segment_bytes() / MIN_SEGMENT_DIVISOR) as usize;
        let is_last_large = self.history.catalog.read().large_file_number == Some(last_number);
        let is_listed = self.history.catalog.read().files.contains_key(&last_number);
        let last = if is_listed && !is_last_large && replaced != Some(last_number) {
            self.load_outline_file(last_number)?
        } else {
            None
        };
        let merged = last.filter(|file| file.estimate_memory_bytes() < min_bytes);
        let mut file = merged.as_deref().cloned().unwrap_or_default();
        file.append(addition);

        let summary = file.to_summary();
        let prefix = self.encode_value(RANGES_MAGIC, &summary);
        let content = self.encode_value(OUTLINES_MAGIC, &file);
        self.directory.replace_file(FileName::Outlines(last_number + 1), &[&prefix, &content])?;
        self.publish_outline_file(last_number + 1, summary);
        let is_large = file.estimate_memory_bytes() >= min_bytes;
        self.history.catalog.write().large_file_number = is_large.then_some(last_number + 1);
        let mut old_numbers = merged.map(|_| last_number).into_iter().chain(replaced);
        old_numbers.try_for_each(|number| self.remove_outline_file(number))
    }

    pub(super) fn remove_outline_file(&self, number: u64) -> Result<()> {
        let mut catalog = self.history.catalog.write();
        catalog.damaged_files.remove(&number);
        if let Some(summary) = catalog.files.remove(&number) {
            for (&chain, space) in &mut catalog.chain_spaces {
                space.remove_file(summary.get_first_height(chain), number);
            }
        }
        drop(catalog);
        self.directory.remove_file(FileName::Outlines(number))
    }

    pub(super) fn encode_value(&self, magic: &'static [u8; 8], value: &impl Serialize) -> Vec<u8> {
        Envelope { magic, salt: &self.identity.salt }.encode_value(value)
    }

    /// The encoded [`OutlineFile`], if both envelopes are intact.
    pub(super) fn read_outline_body(&self, number: u64) -> Result<Option<Bytes>> {
        self.read_last_body(FileName::Outlines(number), &[RANGES_MAGIC, OUTLINES_MAGIC])
    }

    /// Reads consecutive envelopes. Returns `None` if the file is missing or damaged.
    fn read_last_body(&self, name: FileName, magics: &[&'static [u8; 8]]) -> Result<Option<Bytes>> {
        let Some(file) = self.directory.open_file(name)? else { return Ok(None) };
        let (mut offset, mut last_body) = (0, None);
        for &magic in magics {
            let Some(body) =
                (Envelope { magic, salt: &self.identity.salt }).read_body(&file, offset)?
            else {
                tracing::warn!(path = ?file.path, "ignoring a damaged file");
                return Ok(None);
            };
            offset += PREFIX_BYTES + body.len() as u64;
            last_body = Some(body);
        }
        Ok(last_body)
    }

    fn publish_outline_file(&self, number: u64, summary: FileSummary) {
        let mut catalog = self.history.catalog.write();
        for (&chain, &size_bytes) in &summary.chain_bytes {
            let space = catalog.chain_spaces.entry(chain).or_default();
            space.insert_file(summary.get_first_height(chain), number, size_bytes);
        }
        catalog.files.insert(number, summary);
        catalog.last_file_number = number;
    }
}
