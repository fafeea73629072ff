//! One node's recorded history, and functions that write it to a store and check the result.

use std::io::IoSlice;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rivenhall_protocol::{
    Cursor, DurableState, LogIndex, MaintenanceReport, MaintenanceRequest, MessageId, NodeId,
    Record, Sequence,
};
use rivenhall_storage::{
    FileSystem, Maintainer, MemoryFileSystem, StorageError, StoreOptions, StoreReader, StoreWriter,
    Subscription, open_store,
};

use crate::cluster::{COMMITTEE, Cluster, format_file_system};
use crate::legacy::LEGACY_COMMITTEE;

/// The records of one commit.
pub(crate) type Group = Vec<(LogIndex, Record)>;

pub(crate) const NODE: NodeId = NodeId(0);
pub(crate) const FIRST_SEGMENT: &str = "00000000000000000001.log";
pub(crate) const SEGMENT_HEADER_BYTES: u64 = 90;
pub(crate) const RECORD_HEADER_BYTES: u64 = 40;

/// Limits that a short test reaches many times. Each cache holds one entry.
pub(crate) const SMALL_OPTIONS: StoreOptions = StoreOptions {
    disk_budget_bytes: 1 << 30,
    replay_retention: Duration::MAX,
    stall_timeout: Duration::from_secs(2),
    extra_compaction_threads: 0,
    segment_bytes: 4 << 10,
    checkpoint_interval_bytes: 6 << 10,
    batch_cache_bytes: 0,
    index_cache_bytes: 0,
    direct_io: false,
};

/// What the replica of `NODE` committed during a short run.
pub(crate) static HISTORY: LazyLock<Vec<Group>> = LazyLock::new(|| {
    Cluster::with_traffic(StoreOptions::default(), 6).nodes.swap_remove(NODE.index()).groups
});

pub(crate) fn format_node(node: NodeId) -> MemoryFileSystem {
    format_file_system(&COMMITTEE, node)
}

pub(crate) fn open_node(
    file_system: &MemoryFileSystem,
    node: NodeId,
    options: StoreOptions,
) -> Result<(DurableState, StoreWriter, StoreReader), StorageError> {
    open_store(Arc::new(file_system.clone()), COMMITTEE.clone(), node, options)
}

/// An open store of `NODE` that holds a prefix of `HISTORY`.
pub(crate) struct HistoryStore {
    /// Reflects the recovered records and the successful commits.
    pub(crate) state: DurableState,
    pub(crate) writer: StoreWriter,
    pub(crate) reader: StoreReader,
    pub(crate) maintainer: Maintainer,
    pub(crate) unix_ms: u64,
}

impl HistoryStore {
    pub(crate) fn open(
        file_system: impl FileSystem + 'static,
        options: StoreOptions,
    ) -> Result<Self, StorageError> {
        let (state, writer, reader) =
            open_store(Arc::new(file_system), COMMITTEE.clone(), NODE, options)?;
        Ok(Self { state, writer, maintainer: Maintainer::new(&reader)?, reader, unix_ms: 0 })
    }

    /// The remainder of the first group that is not completely committed.
    pub(crate) fn get_next_group(&self) -> Option<Group> {
        let last_index = self.state.last_index();
        let group = HISTORY.iter().find(|group| group.last().unwrap().0 > last_index)?;
        Some(group.iter().filter(|(index, _)| *index > last_index).cloned().collect())
    }

    /// Commits up to `group_count` more groups.
    pub(crate) fn commit_groups(&mut self, group_count: usize) -> Result<(), StorageError> {
        for _ in 0..group_count {
            let Some(group) = self.get_next_group() else { break };
            self.writer.commit(group.clone())?;
            group.iter().for_each(|(_, record)| self.state.apply(record));
            while let report = self.run_maintenance()?
                && report.has_more_work
                && report.retired_index == LogIndex(0)
            {}
        }
        Ok(())
    }

    pub(crate) fn write_checkpoint(&mut self) -> Result<(), StorageError> {
        self.maintainer.write_checkpoint(self.state.last_index(), &self.state.encode())
    }

    /// Runs one step in which nothing is stable.
    pub(crate) fn run_maintenance(&mut self) -> Result<MaintenanceReport, StorageError> {
        let last_index = self.state.last_index();
        let pinned = self.state.list_pinned_indexes().collect();
        self.maintainer.run_step(
            &MaintenanceRequest { last_index, pinned, ..Default::default() },
            self.unix_ms,
        )
    }

    /// Asserts that the state reflects exactly a prefix of `HISTORY`.
    pub(crate) fn assert_state(&self) {
        let mut expected = DurableState::new(COMMITTEE.clone(), NODE);
        self.list_records().for_each(|(_, record)| expected.apply(record));
        assert_eq!(self.state.encode(), expected.encode());
    }

    /// Like `assert_state`, and the reader reflects the same prefix.
    pub(crate) fn assert_prefix(&self) {
        self.assert_state();
        let expected = list_shown_ids(self.list_records());
        assert_eq!(read_from_cursor(&self.reader, Cursor::default()), expected);
    }

    pub(crate) fn list_records(&self) -> impl Iterator<Item = &'static (LogIndex, Record)> {
        HISTORY.iter().flatten().take(self.state.last_index().0 as usize)
    }

    pub(crate) fn assert_complete(&self) {
        assert!(self.get_next_group().is_none(), "the log ends at {}", self.state.last_index());
        self.assert_prefix();
    }
}

/// Stores all of `HISTORY`, with a checkpoint after `checkpoint_after` groups.
pub(crate) fn store_history(
    options: StoreOptions,
    checkpoint_after: Option<usize>,
) -> MemoryFileSystem {
    let file_system = format_node(NODE);
    let mut store = HistoryStore::open(file_system.clone(), options).unwrap();
    if let Some(group_count) = checkpoint_after {
        store.commit_groups(group_count).unwrap();
        store.write_checkpoint().unwrap();
    }
    store.commit_groups(usize::MAX).unwrap();
    file_system
}

pub(crate) fn list_delivered_ids<'a>(
    records: impl Iterator<Item = &'a (LogIndex, Record)>,
) -> Vec<MessageId> {
    let mut ids = Vec::new();
    for (_, record) in records {
        if let Record::Delivery(delivery) = record {
            let sequences = (delivery.first_sequence.0..).take(delivery.message_count as usize);
            ids.extend(sequences.map(|sequence| create_id(delivery.chain.0, sequence)));
        }
    }
    ids
}

/// B9: the delivered messages that `records` also confirm.
pub(crate) fn list_shown_ids<'a>(
    records: impl Iterator<Item = &'a (LogIndex, Record)>,
) -> Vec<MessageId> {
    let records = Vec::from_iter(records);
    let confirmed = list_confirmed_ids(records.iter().copied());
    list_delivered_ids(records.into_iter()).into_iter().filter(|&id| confirmed.covers(id)).collect()
}

pub(crate) fn list_confirmed_ids<'a>(
    records: impl Iterator<Item = &'a (LogIndex, Record)>,
) -> Cursor {
    let mut cursor = Cursor::default();
    for (_, record) in records {
        if let Record::Confirmation(ids) = record {
            cursor.extend(ids.iter().copied());
        }
    }
    cursor
}

pub(crate) fn create_id(sender: u16, sequence: u64) -> MessageId {
    MessageId { sender: NodeId(sender), sequence: Sequence(sequence) }
}

pub(crate) fn read_from_cursor(reader: &StoreReader, cursor: Cursor) -> Vec<MessageId> {
    read_visible_ids(&mut reader.subscribe(cursor).unwrap().unwrap()).unwrap()
}

/// Reads every message, and returns their IDs once each has a valid certificate.
pub(crate) fn audit_messages(reader: &StoreReader) -> Result<Vec<MessageId>, StorageError> {
    let ids = read_visible_ids(&mut reader.subscribe(Cursor::default())?.unwrap())?;
    for &id in &ids {
        let certificate = reader.get_certificate(id)?.unwrap();
        let is_legacy = certificate.committee_digest == LEGACY_COMMITTEE.digest();
        certificate.verify(if is_legacy { &LEGACY_COMMITTEE } else { &COMMITTEE }).unwrap();
    }
    Ok(ids)
}

/// Reads until `subscription` is current.
pub(crate) fn read_visible_ids(
    subscription: &mut Subscription,
) -> Result<Vec<MessageId>, StorageError> {
    let mut ids = Vec::new();
    loop {
        let batches = subscription.read_next(1000)?;
        if batches.is_empty() {
            return Ok(ids);
        }
        for delivered in batches {
            let header = delivered.batch.header();
            let indexes =
                (0..header.message_count as usize).filter(|&index| delivered.is_visible(index));
            ids.extend(
                indexes.map(|index| {
                    create_id(header.sender.0, header.first_sequence.0 + index as u64)
                }),
            );
        }
    }
}

/// The index and the offset of the first batch of `HISTORY`, with the record.
pub(crate) fn find_first_batch() -> (LogIndex, u64, &'static Record) {
    let mut offset = SEGMENT_HEADER_BYTES;
    for (index, record) in HISTORY.iter().flatten() {
        if matches!(record, Record::Batch(_)) {
            return (*index, offset, record);
        }
        offset += get_record_bytes(record);
    }
    panic!("HISTORY has no batch");
}

pub(crate) fn get_record_bytes(record: &Record) -> u64 {
    RECORD_HEADER_BYTES + record.encode().size_bytes() as u64
}

/// Makes the next start count nothing as stable. The store must have deleted nothing.
pub(crate) fn remove_saved_releases(file_system: &MemoryFileSystem) {
    for name in ["manifest", "manifest.copy"] {
        file_system.remove_file(name).unwrap();
    }
}

pub(crate) fn is_own_batch(record: &Record) -> bool {
    matches!(record, Record::Batch(it) if it.header().sender == NODE)
}

/// S1: a batch of `NODE` also needs a sync of a tail copy or of the mark.
pub(crate) fn count_commit_syncs(group: &Group) -> u64 {
    1 + u64::from(group.iter().any(|(_, record)| is_own_batch(record)))
}

/// Without the one sync of the directory that each tail file needs.
pub(crate) fn count_steady_syncs(file_system: &MemoryFileSystem) -> u64 {
    file_system.get_sync_count() - list_files(file_system, ".tail").len() as u64
}

pub(crate) fn list_files(file_system: &MemoryFileSystem, suffix: &str) -> Vec<String> {
    file_system.list_files().unwrap().into_iter().filter(|name| name.ends_with(suffix)).collect()
}

pub(crate) fn read_file(file_system: &MemoryFileSystem, name: &str) -> Vec<u8> {
    let file = file_system.open_file(name).unwrap();
    let mut content = vec![0; file.get_size_bytes().unwrap() as usize];
    file.read_exact_at(&mut content, 0).unwrap();
    content
}

pub(crate) fn write_file(file_system: &MemoryFileSystem, name: &str, content: &[u8]) {
    let file = file_system.create_file(name).unwrap();
    file.write_all_at(&mut [IoSlice::new(content)], 0).unwrap();
    file.sync_data().unwrap();
    file_system.sync_directory().unwrap();
}

/// Makes every read of the file `name` fail with `EIO`.
pub(crate) fn fail_all_reads(file_system: &MemoryFileSystem, name: &str) {
    for offset in (0..read_file(file_system, name).len() as u64).step_by(512) {
        file_system.fail_reads_at(name, offset).unwrap();
    }
}
