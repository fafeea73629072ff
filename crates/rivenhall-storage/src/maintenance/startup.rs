//! Completes the maintenance that a crash interrupted, so that recovery finds a plain log: whole
//! segments from the manifest's first index on, with stale bytes only after the last record.

use bytes::Buf;
use rivenhall_protocol::LogIndex;

use super::spares::MAX_LEGACY_NUMBER;
use crate::directory::{Directory, FileName, IoMode};
use crate::error::Result;
use crate::identity::{Identity, Salt};
use crate::loss::read_discardable;
use crate::manifest::Manifest;
use crate::segment::{Position, Segment, SegmentReader};

pub(crate) fn prepare_directory(directory: &Directory, salt: Salt) -> Result<Manifest> {
    let manifest = Manifest::recover(directory, &salt)?;
    let (files, first_index) = (directory.list_files()?, manifest.first_index());
    let carry_files = manifest.sum_carried_bytes();
    // Otherwise the manifest or the segment is lost, and no file is known to be obsolete.
    let has_first_segment = files.contains(&FileName::Segment(first_index));
    for &name in &files {
        let is_obsolete = match name {
            FileName::Spare(number) if number > MAX_LEGACY_NUMBER => true,
            FileName::Spare(_) => match read_spare(directory, name, salt)? {
                // A power loss reverted an earlier release's rename.
                Some(index)
                    if index >= first_index && !files.contains(&FileName::Segment(index)) =>
                {
                    directory.rename_file(name, FileName::Segment(index))?;
                    false
                }
                // It may hold parts of a torn commit, whose tags a new commit would make valid.
                _ => true,
            },
            FileName::Segment(index) | FileName::Index(index) | FileName::IndexCopy(index) => {
                has_first_segment && index < first_index
            }
            FileName::Carry(number) => has_first_segment && !carry_files.contains_key(&number),
            _ => false,
        };
        if is_obsolete {
            directory.remove_file(name)?;
        }
    }
    directory.sync_entries()?;
    truncate_unfinished_segments(directory, salt)?;
    Ok(manifest)
}

/// Like [`find_first_index`]. An unreadable spare may be the newest segment.
fn read_spare(directory: &Directory, name: FileName, salt: Salt) -> Result<Option<LogIndex>> {
    read_discardable(directory, || find_first_index(directory, name, salt))
}

/// The index of the file's first record, if that is valid as the start of a segment.
fn find_first_index(directory: &Directory, name: FileName, salt: Salt) -> Result<Option<LogIndex>> {
    const INDEX_BYTES: u64 = size_of::<LogIndex>() as u64;
    let mut segment = Segment::open_named(directory, name, LogIndex(0), salt, IoMode::Buffered)?;
    if segment.file.get_size_bytes()? < Identity::ENCODED_BYTES + INDEX_BYTES {
        return Ok(None);
    }
    let index =
        LogIndex(segment.file.read_lossy(Identity::ENCODED_BYTES, INDEX_BYTES)?.get_u64_le());
    segment.first_index = index;
    let end_index = LogIndex(index.0.wrapping_add(1));
    Ok(find_offset(segment, end_index)?.map(|_| index))
}

/// A sealed segment without an index file may still have the stale end of a spare.
fn truncate_unfinished_segments(directory: &Directory, salt: Salt) -> Result<()> {
    let files = directory.list_files()?;
    let list_segments = || {
        files.iter().filter_map(|&name| {
            if let FileName::Segment(index) = name { Some(index) } else { None }
        })
    };
    for (first_index, next_index) in list_segments().zip(list_segments().skip(1)) {
        let open_segment = || Segment::open(directory, first_index, salt);
        if directory.open_file(FileName::Index(first_index))?.is_none()
            && let Some(end_offset) = find_offset(open_segment()?, next_index)?
        {
            let file = open_segment()?.file;
            file.truncate(end_offset)?;
            file.sync_data()?;
        }
    }
    Ok(())
}

/// The end of the records before `end_index`, or `None` if one of them is unreadable.
fn find_offset(segment: Segment, end_index: LogIndex) -> Result<Option<u64>> {
    let mut position = Position::at_segment_start(segment.first_index);
    let mut reader = SegmentReader::new(segment)?.with_read_ahead();
    while position.index != end_index {
        match reader.read_metadata(position) {
            Ok((header, _)) => position.advance(&header),
            Err(error) if error.is_damage() => return Ok(None),
            Err(error) => return Err(error),
        }
    }
    Ok(Some(position.offset))
}
