//! S1: copies of the log's unsynced records, each in a small file of its own.
//!
//! Syncs of one file wait for each other, but those of different files do not. So a copy lets a
//! commit end while the segment's sync is still running. It is also the second instance that an own
//! batch needs. A start writes the copies back (`journal/decisions/serial-syncs.md`).

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes};
use rivenhall_protocol::{Encoded, LogIndex};

use crate::directory::{Directory, FileName, NamedFile};
use crate::envelope::{Envelope, PREFIX_BYTES};
use crate::error::{Result, ignore_disk_full};
use crate::identity::Salt;
use crate::loss::read_discardable;
use crate::segment::{EncodedHeader, list_parts};

const MAGIC: &[u8; 8] = b"RVNHTAIL";
const FIELD_BYTES: usize = 4 * size_of::<u64>();

/// The first copy of a series has the records of up to two syncs, here 25 MB/s with syncs of 20 ms.
/// With both series, that is 75 MB/s of a network disk's 125.
const MAX_FILE_BYTES: usize = 1 << 20;
/// A file's sync takes three times as long if it has grown, so sizes are powers of two from here.
const MIN_FILE_BYTES: usize = 32 << 10;
/// A file is in use for up to two syncs of the segment and one of a later copy.
const MAX_FILE_COUNT: usize = 256;
/// All files together take at most this fraction of the disk budget.
const BUDGET_DIVISOR: u64 = 256;

/// Two series of copies that share no file. Each has every record that the segment's syncs and its
/// own earlier copies lack.
#[derive(Clone, Copy)]
pub(crate) enum Series {
    First,
    Second,
}

/// Where the copied bytes belong.
#[derive(Clone, Copy)]
pub(crate) struct TailRange {
    /// Every record up to this one was synced before the copy was written.
    pub(crate) synced_index: LogIndex,
    pub(crate) last_index: LogIndex,
    /// The first index of the segment.
    pub(crate) segment_index: LogIndex,
    pub(crate) offset: u64,
}

/// A written file, which needs a sync.
pub(crate) struct WrittenCopy {
    pub(crate) number: usize,
    pub(crate) file: NamedFile,
    /// The directory needs a sync too.
    pub(crate) is_new: bool,
}

/// The bytes of one commit in its segment.
pub(crate) struct WrittenCommit {
    pub(crate) last_index: LogIndex,
    pub(crate) offset: u64,
    pub(crate) records: Vec<(EncodedHeader, Encoded)>,
}

/// The files of a running writer. A start removes those of the previous one.
pub(crate) struct TailCopies {
    salt: Salt,
    max_total_bytes: usize,
    /// By file number.
    files: Vec<TailFile>,
    series: [SeriesState; 2],
    /// In log order, and all in one segment.
    unsynced: VecDeque<WrittenCommit>,
    /// The highest index that the mark or a copy durably proves synced.
    proven_index: LogIndex,
    /// Whether a copy has found no file since that index has last risen.
    is_exhausted: bool,
}

#[derive(Clone, Copy, Default)]
struct TailFile {
    last_index: LogIndex,
    size_bytes: usize,
    is_syncing: bool,
}

#[derive(Default)]
struct SeriesState {
    /// The copies after `durable_index`, each with its file number until that is synced.
    running: VecDeque<(TailRange, Option<usize>)>,
    written_index: LogIndex,
    durable_index: LogIndex,
}

impl TailCopies {
    pub(crate) fn new(salt: Salt, budget_bytes: u64) -> Self {
        Self {
            salt,
            max_total_bytes: (budget_bytes / BUDGET_DIVISOR).try_into().unwrap_or(usize::MAX),
            files: Vec::new(),
            series: Default::default(),
            unsynced: VecDeque::new(),
            proven_index: LogIndex(0),
            is_exhausted: false,
        }
    }

    /// Returns the intact copies with their bytes, by ascending offset. One that the device fails to
    /// read is an error, because it may be a commit's only instance.
    pub(crate) fn read_files(
        directory: &Directory,
        salt: &Salt,
    ) -> Result<Vec<(TailRange, Bytes)>> {
        let (envelope, mut copies) = (Envelope { magic: MAGIC, salt }, Vec::new());
        for name in directory.list_files()? {
            if matches!(name, FileName::Tail(_))
                && let Some(file) = directory.open_file(name)?
                && let Some(mut body) =
                    read_discardable(directory, || envelope.read_body(&file, 0))?
                && body.len() >= FIELD_BYTES
            {
                let [synced_index, last_index, segment_index] =
                    [(); 3].map(|()| LogIndex(body.get_u64_le()));
                let offset = body.get_u64_le();
                copies.push((TailRange { synced_index, last_index, segment_index, offset }, body));
            }
        }
        copies.sort_by_key(|(range, _)| range.offset);
        Ok(copies)
    }

    pub(crate) fn handle_write(&mut self, commit: WrittenCommit) {
        self.unsynced.push_back(commit);
    }

    pub(crate) fn handle_segment_sync(&mut self, synced_index: LogIndex) {
        self.unsynced.retain(|commit| commit.last_index > synced_index);
    }

    /// A series advances only in order, because a copy omits what the earlier ones have.
    pub(crate) fn handle_copy_sync(&mut self, series: Series, number: usize) {
        self.files[number].is_syncing = false;
        let running = &mut self.series[series as usize].running;
        running.iter_mut().for_each(|(_, file)| _ = file.take_if(|it| *it == number));
        while let state = &mut self.series[series as usize]
            && let Some((range, _)) = state.running.pop_front_if(|(_, file)| file.is_none())
        {
            state.durable_index = range.last_index;
            self.handle_proof(range.synced_index);
        }
    }

    /// Allows the copies up to `proven_index` to be overwritten.
    pub(crate) fn handle_proof(&mut self, proven_index: LogIndex) {
        self.is_exhausted &= proven_index <= self.proven_index;
        self.proven_index = self.proven_index.max(proven_index);
    }

    /// By series: each record up to that index has a durable copy, or a durable proof of its sync.
    pub(crate) fn get_durable_indexes(&self) -> [LogIndex; 2] {
        self.series.each_ref().map(|series| series.durable_index)
    }

    /// What a series will reach without another copy.
    pub(crate) fn get_written_index(&self) -> LogIndex {
        self.series[0].written_index.max(self.series[1].written_index)
    }

    /// Whether only a sync of the mark can make a file free.
    pub(crate) fn needs_proof(&self) -> bool {
        let is_in_use = |file: &TailFile| file.last_index > self.proven_index;
        self.is_exhausted && self.files.iter().any(is_in_use)
    }

    /// Extends `series` to the newest commit, which is unsynced. Returns `None` if that takes too
    /// many bytes, every file is in use or the disk is full.
    pub(crate) fn write_copy(
        &mut self,
        directory: &Directory,
        series: Series,
        segment_index: LogIndex,
        synced_index: LogIndex,
    ) -> Result<Option<WrittenCopy>> {
        let written_index = self.series[series as usize].written_index;
        let first = self.unsynced.partition_point(|it| it.last_index <= written_index);
        let (offset, last_index) =
            (self.unsynced[first].offset, self.unsynced[self.unsynced.len() - 1].last_index);
        let records = self.unsynced.range(first..).flat_map(|commit| &commit.records);
        let parts = records.flat_map(|(header, record)| list_parts(header, record));
        let mut copy_bytes = PREFIX_BYTES as usize + FIELD_BYTES;
        let is_small = parts.clone().all(|part| {
            copy_bytes += part.len();
            copy_bytes <= MAX_FILE_BYTES
        });
        if !is_small {
            return Ok(None);
        }
        let Some((number, size_bytes)) = self.find_free_file(copy_bytes) else {
            self.is_exhausted = true;
            return Ok(None);
        };
        let mut body = Vec::with_capacity(copy_bytes);
        for field in [synced_index.0, last_index.0, segment_index.0, offset] {
            body.put_u64_le(field);
        }
        parts.for_each(|part| body.put_slice(part));

        let name = FileName::Tail(number as u64);
        let old_bytes = self.files.get(number).map_or(0, |file| file.size_bytes);
        let padding = vec![0; if size_bytes > old_bytes { size_bytes - copy_bytes } else { 0 }];
        let result = self.write_file(directory, name, [&body, &padding]);
        let Some((file, is_new)) = ignore_disk_full(result)? else {
            // The next attempt would take an existing file's name for durable.
            return directory.remove_file(name).map(|()| None);
        };
        self.files.resize(self.files.len().max(number + 1), TailFile::default());
        self.files[number] = TailFile { last_index, size_bytes, is_syncing: true };
        let state = &mut self.series[series as usize];
        let range = TailRange { synced_index, last_index, segment_index, offset };
        state.running.push_back((range, Some(number)));
        state.written_index = last_index;
        Ok(Some(WrittenCopy { number, file, is_new }))
    }

    /// Returns a file's number and its new size, and prefers a file that need not grow.
    fn find_free_file(&self, copy_bytes: usize) -> Option<(usize, usize)> {
        let new_file = (self.files.len() < MAX_FILE_COUNT).then(TailFile::default);
        let files = self.files.iter().copied().chain(new_file).enumerate();
        let (number, file) = files
            .filter(|(_, file)| !file.is_syncing && file.last_index <= self.proven_index)
            .min_by_key(|(_, file)| file.size_bytes < copy_bytes)?;
        let min_bytes = MIN_FILE_BYTES.min(self.max_total_bytes / MAX_FILE_COUNT);
        let size_bytes = copy_bytes.max(min_bytes).next_power_of_two().max(file.size_bytes);
        let total_bytes: usize = self.files.iter().map(|file| file.size_bytes).sum();
        (total_bytes - file.size_bytes + size_bytes <= self.max_total_bytes)
            .then_some((number, size_bytes))
    }

    /// Also returns whether the file is new.
    fn write_file(
        &self,
        directory: &Directory,
        name: FileName,
        [body, padding]: [&[u8]; 2],
    ) -> Result<(NamedFile, bool)> {
        let (file, is_new) = match directory.open_file(name)? {
            Some(file) => (file, false),
            None => (directory.create_file(name)?, true),
        };
        let prefix = Envelope { magic: MAGIC, salt: &self.salt }.encode_prefix(body);
        file.write_at([&prefix, body, padding], 0).map(|()| (file, is_new))
    }
}
