//! The end of a large index file: sorted tables that answer one question with one small read.
//!
//! Loading an index takes time in proportion to its segment. The tables repeat what a look-up of
//! one message needs. They are optional: without them, or after damage, a reader loads the index.

use rivenhall_protocol::{LogIndex, NodeId, Sequence};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::directory::NamedFile;
use crate::envelope::{Envelope, skip_envelope};
use crate::identity::Salt;
use crate::summary::{ChainProgress, ProducerHash};

const TABLES_MAGIC: &[u8; 8] = b"RVNHTBLS";
const PAGE_MAGIC: &[u8; 8] = b"RVNHPAGE";

/// A page of runs then takes about 2 KiB.
const ROWS_PER_PAGE: usize = 128;

/// An index with fewer records and runs loads about as fast as its tables.
pub(crate) const MIN_ROW_COUNT: usize = 512;

/// A record's index and offset.
pub(crate) type RecordRow = (LogIndex, u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct DeliveryRow {
    pub(crate) chain: NodeId,
    pub(crate) index: LogIndex,
    pub(crate) progress: ChainProgress,
}

/// D2: the runs of one producer in one chain do not overlap.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RunRow {
    pub(crate) producer: ProducerHash,
    pub(crate) chain: NodeId,
    pub(crate) first_number: u64,
    pub(crate) count: u32,
    pub(crate) first_sequence: Sequence,
}

/// The first row of each page, and the page's offset from the first page of the file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Table<Row>(Vec<(Row, u64)>);

#[derive(Serialize, Deserialize)]
pub(crate) struct LookupTables {
    first_index: LogIndex,
    pub(crate) records: Table<RecordRow>,
    /// Sorted by chain and index.
    pub(crate) deliveries: Table<DeliveryRow>,
    pub(crate) runs: Table<RunRow>,
    #[serde(skip)]
    pages_offset: u64,
}

impl LookupTables {
    /// The rows must be sorted.
    pub(crate) fn encode_rows(
        first_index: LogIndex,
        (records, deliveries, runs): (&[RecordRow], &[DeliveryRow], &[RunRow]),
        salt: &Salt,
    ) -> [Vec<u8>; 2] {
        let mut pages = Vec::new();
        let tables = Self {
            first_index,
            records: Table::append_pages(records, salt, &mut pages),
            deliveries: Table::append_pages(deliveries, salt, &mut pages),
            runs: Table::append_pages(runs, salt, &mut pages),
            pages_offset: 0,
        };
        [Envelope { magic: TABLES_MAGIC, salt }.encode_value(&tables), pages]
    }

    /// `None` if the index file has no readable tables.
    pub(crate) fn read_file(file: &NamedFile, first_index: LogIndex, salt: &Salt) -> Option<Self> {
        let offset = skip_envelope(file, skip_envelope(file, 0)?)?;
        let body = Envelope { magic: TABLES_MAGIC, salt }.read_body(file, offset).ok()??;
        let tables = postcard::from_bytes::<Self>(&body).ok()?;
        let pages_offset = skip_envelope(file, offset)?;
        (tables.first_index == first_index).then_some(Self { pages_offset, ..tables })
    }

    pub(crate) fn estimate_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&self.records.0[..])
            + size_of_val(&self.deliveries.0[..])
            + size_of_val(&self.runs.0[..])
    }
}

impl<Row: Copy + Serialize> Table<Row> {
    fn append_pages(rows: &[Row], salt: &Salt, pages: &mut Vec<u8>) -> Self {
        let append_page = |rows: &[Row]| {
            let offset = pages.len() as u64;
            pages.extend(Envelope { magic: PAGE_MAGIC, salt }.encode_value(&rows));
            (rows[0], offset)
        };
        Self(rows.chunks(ROWS_PER_PAGE).map(append_page).collect())
    }
}

/// Each method returns `None` if a page is unreadable.
pub(crate) struct TableReader<'a> {
    pub(crate) tables: &'a LookupTables,
    pub(crate) file: &'a NamedFile,
    pub(crate) salt: &'a Salt,
}

impl TableReader<'_> {
    /// The last row that satisfies the monotonic predicate `is_before`, and the row after it.
    pub(crate) fn find_boundary<Row: Copy + DeserializeOwned>(
        &self,
        Table(pages): &Table<Row>,
        is_before: impl Fn(&Row) -> bool,
    ) -> Option<(Option<Row>, Option<Row>)> {
        let (earlier, later) = pages.split_at(pages.partition_point(|(row, _)| is_before(row)));
        let rows = earlier.last().map_or(Some(Vec::new()), |&(_, it)| self.read_page(it))?;
        let (before, after) = rows.split_at(rows.partition_point(is_before));
        Some((before.last().copied(), after.first().or(later.first().map(|it| &it.0)).copied()))
    }

    pub(crate) fn verify_pages(&self) -> Option<()> {
        let LookupTables { records, deliveries, runs, .. } = self.tables;
        self.verify_table(records).and(self.verify_table(deliveries)).and(self.verify_table(runs))
    }

    fn verify_table<Row: DeserializeOwned>(&self, Table(pages): &Table<Row>) -> Option<()> {
        pages.iter().try_for_each(|&(_, offset)| self.read_page::<Row>(offset).map(drop))
    }

    fn read_page<Row: DeserializeOwned>(&self, offset: u64) -> Option<Vec<Row>> {
        let offset = self.tables.pages_offset.checked_add(offset)?;
        let body = Envelope { magic: PAGE_MAGIC, salt: self.salt }.read_body(self.file, offset);
        postcard::from_bytes(&body.ok()??).ok()
    }
}
