//! S1: copies of the log's unsynced records, which spare an own batch the sync of the mark.
//!
//! The mark may be written only after the segment's sync, but a copy is synced beside it. A start
//! writes the copies back, so damage to either file loses no record (`journal/serial-syncs.md`).

use bytes::{Buf, BufMut, Bytes};
use rivenhall_protocol::LogIndex;

use crate::commit_schedule::MAX_RUNNING_COUNT;
use crate::directory::{Directory, FileName, NamedFile};
use crate::envelope::Envelope;
use crate::error::{Result, ignore_disk_full};
use crate::identity::Salt;

const MAGIC: &[u8; 8] = b"RVNHTAIL";
const FIELD_BYTES: usize = 4 * size_of::<u64>();

/// Writing this again takes 2 ms of a network disk with 125 MB/s, which is less than its sync.
const MAX_COPY_BYTES: usize = 256 << 10;
/// A file is in use until a commit that started after its own has ended. With fewer files, one
/// commit needs the mark, delays all others by a sync, and so keeps more files in use.
const MAX_FILE_COUNT: usize = 2 * MAX_RUNNING_COUNT + 2;
/// All copies together take at most this fraction of the disk budget.
const BUDGET_DIVISOR: u64 = 256;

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
    pub(crate) file: NamedFile,
    /// The directory needs a sync too.
    pub(crate) is_new: bool,
}

/// The files of a running writer. A start removes those of the previous one.
pub(crate) struct TailCopies {
    salt: Salt,
    max_total_bytes: u64,
    /// By file number.
    files: [TailFile; MAX_FILE_COUNT],
    /// The highest index that the mark or a copy durably proves synced.
    proven_index: LogIndex,
}

#[derive(Clone, Copy, Default)]
struct TailFile {
    last_index: LogIndex,
    /// Of the largest copy so far.
    size_bytes: usize,
}

impl TailCopies {
    pub(crate) fn new(salt: Salt, budget_bytes: u64) -> Self {
        let max_total_bytes = budget_bytes / BUDGET_DIVISOR;
        Self { salt, max_total_bytes, files: [TailFile::default(); _], proven_index: LogIndex(0) }
    }

    /// Returns the intact copies with their bytes, in log order.
    pub(crate) fn read_files(
        directory: &Directory,
        salt: &Salt,
    ) -> Result<Vec<(TailRange, Bytes)>> {
        let mut copies = Vec::new();
        for name in directory.list_files()? {
            if matches!(name, FileName::Tail(_))
                && let Some(file) = directory.open_file(name)?
                && let Some(mut body) = (Envelope { magic: MAGIC, salt }).read_body(&file, 0)?
                && body.len() >= FIELD_BYTES
            {
                let [synced_index, last_index, segment_index] =
                    [(); 3].map(|()| LogIndex(body.get_u64_le()));
                let offset = body.get_u64_le();
                copies.push((TailRange { synced_index, last_index, segment_index, offset }, body));
            }
        }
        copies.sort_by_key(|(range, _)| range.last_index);
        Ok(copies)
    }

    /// Allows the copies up to `proven_index` to be overwritten.
    pub(crate) fn handle_proof(&mut self, proven_index: LogIndex) {
        self.proven_index = self.proven_index.max(proven_index);
    }

    /// Returns `None` if `parts` are too large, every file is in use or the disk is full.
    pub(crate) fn write_copy<'a>(
        &mut self,
        directory: &Directory,
        range: TailRange,
        parts: impl Iterator<Item = &'a [u8]> + Clone,
    ) -> Result<Option<WrittenCopy>> {
        let size_bytes: usize = parts.clone().map(<[u8]>::len).sum();
        let Some(number) = self.find_free_file(size_bytes) else { return Ok(None) };
        let mut body = Vec::with_capacity(FIELD_BYTES + size_bytes);
        let indexes = [range.synced_index, range.last_index, range.segment_index];
        indexes.iter().for_each(|index| body.put_u64_le(index.0));
        body.put_u64_le(range.offset);
        parts.for_each(|part| body.put_slice(part));

        let name = FileName::Tail(number as u64);
        let Some(copy) = ignore_disk_full(self.write_file(directory, name, &body))? else {
            // The next attempt would take an existing file's name for durable.
            return directory.remove_file(name).map(|()| None);
        };
        let size_bytes = size_bytes.max(self.files[number].size_bytes);
        self.files[number] = TailFile { last_index: range.last_index, size_bytes };
        Ok(Some(copy))
    }

    fn find_free_file(&self, copy_bytes: usize) -> Option<usize> {
        let number = self.files.iter().position(|file| file.last_index <= self.proven_index)?;
        let total_bytes = self.files.iter().map(|file| file.size_bytes).sum::<usize>()
            + copy_bytes.saturating_sub(self.files[number].size_bytes);
        (copy_bytes <= MAX_COPY_BYTES && total_bytes as u64 <= self.max_total_bytes)
            .then_some(number)
    }

    fn write_file(
        &self,
        directory: &Directory,
        name: FileName,
        body: &[u8],
    ) -> Result<WrittenCopy> {
        let copy = match directory.open_file(name)? {
            Some(file) => WrittenCopy { file, is_new: false },
            None => WrittenCopy { file: directory.create_file(name)?, is_new: true },
        };
        let prefix = Envelope { magic: MAGIC, salt: &self.salt }.encode_prefix(body);
        copy.file.write_at([&prefix[..], body], 0).map(|()| copy)
    }
}
