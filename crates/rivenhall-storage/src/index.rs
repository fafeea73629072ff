//! The index of one segment, in memory and as a file: record offsets and delivery records.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use rivenhall_protocol::{
    Delivery, DuplicateRun, LogIndex, MessageId, NodeId, ProducerRun, Record, deserialize_trailer,
};
use serde::{Deserialize, Serialize};

use crate::directory::{Directory, FileName};
use crate::envelope::{Envelope, PREFIX_BYTES};
use crate::error::Result;
use crate::identity::Salt;
use crate::lookup_table::{DeliveryRow, LookupTables, MIN_ROW_COUNT, RunRow, TableReader};
use crate::number_search::{NumberQuery, Probe, RunDigests};
use crate::segment::Position;
use crate::summary::{ChainProgress, LogProgress, ProducerFilter, ProducerHash, SegmentSummary};

const SUMMARY_MAGIC: &[u8; 8] = b"RVNHSMRY";
const ENTRIES_MAGIC: &[u8; 8] = b"RVNHINDX";

/// What an index takes from one record.
#[derive(Default)]
pub(crate) struct IndexEntry {
    pub(crate) delivery: Option<Delivery>,
    references: Vec<LogIndex>,
}

impl From<Record> for IndexEntry {
    fn from(record: Record) -> Self {
        let references = record.list_references().collect();
        let delivery = match record {
            Record::Delivery(delivery) => Some(delivery),
            Record::Skip(skip) => Some(skip.delivery),
            _ => None,
        };
        Self { delivery, references }
    }
}

/// A delivery record with its own index in the log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct IndexedDelivery {
    pub(crate) index: LogIndex,
    pub(crate) delivery: Arc<Delivery>,
}

/// The `delivered_unix_ms` of a list of deliveries. It follows their encoding, except in released files.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DeliveryTimes(#[serde(deserialize_with = "deserialize_trailer")] Vec<i64>);

impl DeliveryTimes {
    /// Each is stored as its difference from the previous one.
    pub(crate) fn new(deliveries: &[IndexedDelivery]) -> Self {
        let mut previous = 0;
        let times = deliveries.iter().map(|entry| entry.delivery.delivered_unix_ms);
        Self(times.map(|it| it.wrapping_sub(replace(&mut previous, it)).cast_signed()).collect())
    }

    pub(crate) fn restore_times(self, deliveries: &mut [IndexedDelivery]) {
        let mut unix_ms = 0_u64;
        for (entry, difference) in deliveries.iter_mut().zip(self.0) {
            unix_ms = unix_ms.wrapping_add_signed(difference);
            Arc::make_mut(&mut entry.delivery).delivered_unix_ms = unix_ms;
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RunKey {
    producer: ProducerHash,
    first_number: u64,
    delivery_position: u32,
    run_position: u32,
}

/// The stored part of an index.
#[derive(Serialize, Deserialize)]
struct Entries {
    first_index: LogIndex,
    /// The offset of each record, then the end of the last one.
    offsets: Vec<u64>,
    deliveries: Vec<IndexedDelivery>,
    /// The records before the segment that its records refer to.
    references: BTreeSet<LogIndex>,
}

pub(crate) struct SegmentIndex {
    salt: Salt,
    entries: Entries,
    // Derived from `entries.deliveries`, to which the positions refer.
    positions_by_chain: BTreeMap<NodeId, Vec<u32>>,
    positions_with_duplicates: Vec<u32>,
    run_digests: RunDigests,
    /// Only those of this node's firm. An index from a file builds it on the first search, because that
    /// takes most of the time of a load, and the scrub and subscriptions do not need it.
    runs: OnceLock<BTreeSet<RunKey>>,
    own_run_count: usize,
    max_run_length: u32,
    latest_unix_ms: u64,
}

impl SegmentIndex {
    pub(crate) fn new(first_index: LogIndex, salt: Salt) -> Self {
        let offsets = vec![Position::at_segment_start(first_index).offset];
        Self {
            salt,
            entries: Entries {
                first_index,
                offsets,
                deliveries: Vec::new(),
                references: BTreeSet::new(),
            },
            positions_by_chain: BTreeMap::new(),
            positions_with_duplicates: Vec::new(),
            run_digests: RunDigests::default(),
            runs: BTreeSet::new().into(),
            own_run_count: 0,
            max_run_length: 0,
            latest_unix_ms: 0,
        }
    }

    /// An index without record offsets.
    pub(crate) fn from_deliveries(deliveries: Vec<IndexedDelivery>, salt: Salt) -> Self {
        let mut index = Self::new(LogIndex(0), salt);
        deliveries.into_iter().for_each(|entry| index.add_delivery(entry));
        index
    }

    pub(crate) fn add_record(&mut self, record_bytes: u64, entry: IndexEntry) {
        let Position { index, offset } = self.get_end();
        self.entries.offsets.push(offset + record_bytes);
        let first_index = self.first_index();
        self.entries.references.extend(entry.references.iter().filter(|&&it| it < first_index));
        if let Some(delivery) = entry.delivery {
            self.add_delivery(IndexedDelivery { index, delivery: Arc::new(delivery) });
        }
    }

    /// Extends the segment to `entry`, with records that take no space.
    pub(crate) fn add_unwritten_delivery(&mut self, entry: IndexedDelivery) {
        let record_count = (entry.index.0 - self.first_index().0) as usize + 1;
        self.entries.offsets.resize(record_count + 1, self.get_end().offset);
        self.add_delivery(entry);
    }

    fn add_delivery(&mut self, entry: IndexedDelivery) {
        let delivery_position = self.entries.deliveries.len() as u32;
        self.positions_by_chain.entry(entry.delivery.chain).or_default().push(delivery_position);
        if !entry.delivery.duplicates.is_empty() {
            self.positions_with_duplicates.push(delivery_position);
        }
        self.run_digests.add_delivery(&entry.delivery, delivery_position);
        for run in get_own_runs(&entry.delivery) {
            self.own_run_count += 1;
            self.max_run_length = self.max_run_length.max(run.count);
        }
        if let Some(runs) = self.runs.get_mut() {
            runs.extend(list_run_keys(&entry.delivery, delivery_position, &self.salt));
        }
        self.latest_unix_ms = self.latest_unix_ms.max(entry.delivery.delivered_unix_ms);
        self.entries.deliveries.push(entry);
    }

    pub(crate) fn first_index(&self) -> LogIndex {
        self.entries.first_index
    }

    /// The position after the last record.
    pub(crate) fn get_end(&self) -> Position {
        let record_count = self.entries.offsets.len() - 1;
        let index = LogIndex(self.first_index().0 + record_count as u64);
        Position { index, offset: self.entries.offsets[record_count] }
    }

    pub(crate) fn find_record(&self, index: LogIndex) -> Option<Position> {
        (self.first_index()..self.get_end().index).contains(&index).then(|| Position {
            index,
            offset: self.entries.offsets[(index.0 - self.first_index().0) as usize],
        })
    }

    /// Panics unless the segment holds the record at `index`.
    pub(crate) fn get_record_bytes(&self, index: LogIndex) -> u64 {
        let offsets = &self.entries.offsets[(index.0 - self.first_index().0) as usize..];
        offsets[1] - offsets[0]
    }

    pub(crate) fn references(&self) -> &BTreeSet<LogIndex> {
        &self.entries.references
    }

    /// The first delivery of `chain` that satisfies the monotonic predicate `is_reached`.
    pub(crate) fn find_delivery(
        &self,
        chain: NodeId,
        is_reached: impl Fn(ChainProgress) -> bool,
    ) -> Option<&IndexedDelivery> {
        let positions = self.positions_by_chain.get(&chain)?;
        let skipped_count = positions.partition_point(|&position| {
            !is_reached(self.get_entry(position).delivery.as_ref().into())
        });
        positions.get(skipped_count).map(|&position| self.get_entry(position))
    }

    /// The deliveries from log index `start` on.
    pub(crate) fn list_deliveries(&self, start: LogIndex) -> &[IndexedDelivery] {
        let deliveries = &self.entries.deliveries;
        &deliveries[deliveries.partition_point(|entry| entry.index < start)..]
    }

    pub(crate) fn list_deliveries_with_duplicates(&self) -> impl Iterator<Item = &Arc<Delivery>> {
        self.positions_with_duplicates.iter().map(|&position| &self.get_entry(position).delivery)
    }

    /// The runs of `producer` that overlap `numbers`, with their deliveries, in order.
    pub(crate) fn find_runs(
        &self,
        producer: ProducerHash,
        numbers: &RangeInclusive<u64>,
    ) -> Vec<(Arc<Delivery>, ProducerRun)> {
        let first_number = numbers.start().saturating_sub(self.max_run_length.into());
        let start = RunKey { producer, first_number, delivery_position: 0, run_position: 0 };
        let mut keys: Vec<_> = (self.get_run_keys().range(start..))
            .take_while(|key| key.producer == producer && key.first_number <= *numbers.end())
            .filter(|key| self.get_run(key).last_number() >= *numbers.start())
            .collect();
        keys.sort_by_key(|key| key.delivery_position);
        keys.into_iter()
            .map(|key| (self.get_entry(key.delivery_position).delivery.clone(), *self.get_run(key)))
            .collect()
    }

    /// See [`RunDigests::probe_slice`].
    pub(crate) fn probe_number(&self, query: NumberQuery, slice_index: usize) -> Option<Probe> {
        self.run_digests.probe_slice(&self.entries.deliveries, query, slice_index)
    }

    /// Each chain's last message before the delivery of `id`. `None` if that is missing, or a skip.
    pub(crate) fn list_ids_before(&self, id: MessageId) -> Option<Vec<MessageId>> {
        let end = self.find_delivery(id.sender, |it| it.sequence >= id.sequence);
        let end_index = end.filter(|entry| !entry.delivery.is_skip())?.index;
        let find_last_id = |(&sender, positions): (&NodeId, &Vec<u32>)| {
            let count = positions.partition_point(|&it| self.get_entry(it).index < end_index);
            let delivery = &*self.get_entry(*positions[..count].last()?).delivery;
            Some(MessageId { sender, sequence: ChainProgress::from(delivery).sequence })
        };
        Some(self.positions_by_chain.iter().filter_map(find_last_id).collect())
    }

    pub(crate) fn summarize(&self, progress: LogProgress) -> SegmentSummary {
        let mut first_duplicates = BTreeMap::new();
        for delivery in self.list_deliveries_with_duplicates() {
            for run in &delivery.duplicates {
                let id = MessageId { sender: delivery.chain, sequence: run.first_sequence };
                let first = first_duplicates.entry(id.sender).or_insert(id);
                *first = id.min(*first);
            }
        }
        SegmentSummary {
            first_index: self.first_index(),
            segment_bytes: self.get_end().offset,
            progress,
            oldest_reference: self.references().first().copied(),
            latest_unix_ms: NonZeroU64::new(self.latest_unix_ms),
            first_duplicates: first_duplicates.into_values().collect(),
            producers: self.build_producer_filter(),
        }
    }

    pub(crate) fn build_producer_filter(&self) -> ProducerFilter {
        let get_numbers = |key: &RunKey| key.first_number..=self.get_run(key).last_number();
        ProducerFilter::new(self.get_run_keys().iter().map(|key| (key.producer, get_numbers(key))))
    }

    pub(crate) fn estimate_memory_bytes(&self) -> usize {
        // Twice the size of a value allows for allocator overhead and half-full tree nodes.
        let key_bytes = 2 * self.own_run_count * size_of::<RunKey>();
        let delivery_bytes =
            self.entries.deliveries.iter().map(|IndexedDelivery { delivery, .. }| {
                2 * size_of::<Delivery>()
                    + delivery.duplicates.len() * size_of::<DuplicateRun>()
                    + size_of_val(&delivery.producers[..])
            });
        size_of::<Self>()
            + key_bytes
            + self.run_digests.estimate_memory_bytes()
            + size_of_val(&self.entries.offsets[..])
            + delivery_bytes.sum::<usize>()
    }

    pub(crate) fn encode_file(&self, summary: &SegmentSummary) -> Vec<u8> {
        let salt = &self.salt;
        let summary = Envelope { magic: SUMMARY_MAGIC, salt }.encode_value(summary);
        let entries = (&self.entries, DeliveryTimes::new(&self.entries.deliveries));
        let [tables, pages] =
            if self.needs_tables() { self.encode_tables() } else { Default::default() };
        [summary, Envelope { magic: ENTRIES_MAGIC, salt }.encode_value(&entries), tables, pages]
            .concat()
    }

    fn needs_tables(&self) -> bool {
        self.entries.offsets.len() + self.run_digests.run_count() >= MIN_ROW_COUNT
    }

    fn encode_tables(&self) -> [Vec<u8>; 2] {
        let indexes = (self.first_index().0..self.get_end().index.0).map(LogIndex);
        let records = Vec::from_iter(indexes.zip(self.entries.offsets.iter().copied()));
        let (mut deliveries, mut runs) =
            (Vec::new(), Vec::with_capacity(self.run_digests.run_count()));
        for &position in self.positions_by_chain.values().flatten() {
            let IndexedDelivery { index, delivery } = self.get_entry(position);
            let (chain, progress) = (delivery.chain, delivery.as_ref().into());
            deliveries.push(DeliveryRow { chain, index: *index, progress });
            runs.extend(delivery.producers.iter().map(|run| RunRow {
                producer: ProducerHash::new(&self.salt, run.producer),
                chain,
                first_number: run.first_number,
                count: run.count,
                first_sequence: run.first_sequence,
            }));
        }
        runs.sort_unstable();
        LookupTables::encode_rows(self.first_index(), (&records, &deliveries, &runs), &self.salt)
    }

    /// Whether the file `name`, which holds this index, also has its tables.
    pub(crate) fn has_intact_tables(&self, directory: &Directory, name: FileName) -> Result<bool> {
        let verify_tables = |file| {
            let tables = &LookupTables::read_file(&file, self.first_index(), &self.salt)?;
            TableReader { tables, file: &file, salt: &self.salt }.verify_pages()
        };
        Ok(!self.needs_tables() || directory.open_file(name)?.and_then(verify_tables).is_some())
    }

    /// Returns `None` if the file and its copy are missing or damaged.
    pub(crate) fn read_file(
        directory: &Directory,
        first_index: LogIndex,
        salt: &Salt,
    ) -> Result<Option<Self>> {
        read_either_copy(first_index, |name| Self::read_copy(directory, name, first_index, salt))
    }

    /// Returns `None` if the file `name` is missing or damaged.
    pub(crate) fn read_copy(
        directory: &Directory,
        name: FileName,
        first_index: LogIndex,
        salt: &Salt,
    ) -> Result<Option<Self>> {
        if let Some(file) = directory.open_file(name)?
            && let Some(summary) = (Envelope { magic: SUMMARY_MAGIC, salt }).read_body(&file, 0)?
            && let offset = PREFIX_BYTES + summary.len() as u64
            && let Some(body) =
                (Envelope { magic: ENTRIES_MAGIC, salt }).read_body(&file, offset)?
            && let Ok((mut entries, times)) =
                postcard::from_bytes::<(Entries, DeliveryTimes)>(&body)
            && entries.first_index == first_index
        {
            times.restore_times(&mut entries.deliveries);
            let mut index = Self { runs: OnceLock::new(), ..Self::new(first_index, *salt) };
            index.entries.offsets = entries.offsets;
            index.entries.references = entries.references;
            entries.deliveries.into_iter().for_each(|entry| index.add_delivery(entry));
            return Ok(Some(index));
        }
        Ok(None)
    }

    fn get_run_keys(&self) -> &BTreeSet<RunKey> {
        self.runs.get_or_init(|| {
            let entries = self.entries.deliveries.iter().zip(0..);
            entries
                .flat_map(|(it, position)| list_run_keys(&it.delivery, position, &self.salt))
                .collect()
        })
    }

    fn get_entry(&self, position: u32) -> &IndexedDelivery {
        &self.entries.deliveries[position as usize]
    }

    fn get_run(&self, key: &RunKey) -> &ProducerRun {
        &self.get_entry(key.delivery_position).delivery.producers[key.run_position as usize]
    }
}

fn get_own_runs(delivery: &Delivery) -> &[ProducerRun] {
    if delivery.is_own_firm { &delivery.producers } else { &[] }
}

fn list_run_keys(
    delivery: &Delivery,
    delivery_position: u32,
    salt: &Salt,
) -> impl Iterator<Item = RunKey> {
    get_own_runs(delivery).iter().zip(0..).map(move |(run, run_position)| RunKey {
        producer: ProducerHash::new(salt, run.producer),
        first_number: run.first_number,
        delivery_position,
        run_position,
    })
}

fn read_either_copy<T>(
    first_index: LogIndex,
    read: impl Fn(FileName) -> Result<Option<T>>,
) -> Result<Option<T>> {
    match read(FileName::Index(first_index))? {
        None => read(FileName::IndexCopy(first_index)),
        value => Ok(value),
    }
}

/// Reads only the summary of an index file, and returns it with the size of the whole file in
/// bytes. Returns `None` if neither the file nor its copy has an intact summary.
pub(crate) fn read_summary(
    directory: &Directory,
    first_index: LogIndex,
    salt: &Salt,
) -> Result<Option<(SegmentSummary, u64)>> {
    read_either_copy(first_index, |name| {
        if let Some(file) = directory.open_file(name)?
            && let Some(body) = (Envelope { magic: SUMMARY_MAGIC, salt }).read_body(&file, 0)?
            && let Ok(summary) = postcard::from_bytes::<SegmentSummary>(&body)
            && summary.first_index == first_index
        {
            return Ok(Some((summary, file.get_size_bytes()?)));
        }
        Ok(None)
    })
}
