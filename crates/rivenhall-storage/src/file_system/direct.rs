//! An append-only file that bypasses the page cache (`O_DIRECT`).
//!
//! The kernel takes only aligned blocks. Like the page cache, an append therefore writes the last
//! partial block again, with the same content.

use std::io::{self, ErrorKind, IoSlice};
use std::os::unix::fs::FileExt;

use parking_lot::Mutex;

use super::File;
use super::os::OsFile;

/// A multiple of the logical block size of common disks, which is 512 or 4,096 bytes.
const BLOCK_BYTES: usize = 4096;
/// The size limit of one system call. Most commits are smaller.
const WRITE_BUFFER_BYTES: usize = 2 << 20;

pub(super) struct DirectFile {
    file: OsFile,
    /// `None` until a write has succeeded.
    tail: Mutex<Option<Tail>>,
}

struct Tail {
    /// Starts with the partial block before `end_offset`.
    buffer: AlignedBuffer,
    end_offset: u64,
}

struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    fn new(min_bytes: usize) -> Self {
        Self(vec![0; min_bytes.next_multiple_of(BLOCK_BYTES) + BLOCK_BYTES])
    }

    fn as_mut_slice(&mut self) -> &mut [u8] {
        let padding_bytes = self.0.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        let size_bytes = self.0.len() - BLOCK_BYTES;
        &mut self.0[padding_bytes..][..size_bytes]
    }
}

/// The offset of the block that holds `offset`, and the distance from there.
fn split_offset(offset: u64) -> (u64, usize) {
    let prefix_bytes = offset % BLOCK_BYTES as u64;
    (offset - prefix_bytes, prefix_bytes as usize)
}

impl DirectFile {
    /// `file` must have been opened with `O_DIRECT`.
    pub(super) fn new(file: OsFile) -> Self {
        Self { file, tail: Mutex::default() }
    }
}

impl File for DirectFile {
    fn get_size_bytes(&self) -> io::Result<u64> {
        self.file.get_size_bytes()
    }

    fn get_block_bytes(&self) -> u64 {
        BLOCK_BYTES as u64
    }

    fn read_exact_at(&self, output: &mut [u8], offset: u64) -> io::Result<()> {
        let (block_offset, prefix_bytes) = split_offset(offset);
        let required_bytes = prefix_bytes + output.len();
        let mut buffer = AlignedBuffer::new(required_bytes);
        let (blocks, mut filled_bytes) = (buffer.as_mut_slice(), 0);
        while filled_bytes < required_bytes {
            let offset = block_offset + filled_bytes as u64;
            let read_bytes = rustix::io::retry_on_intr(|| {
                rustix::io::pread(&self.file.0, &mut blocks[filled_bytes..], offset)
            })?;
            filled_bytes += read_bytes;
            let is_at_end = read_bytes == 0 || !read_bytes.is_multiple_of(BLOCK_BYTES);
            if is_at_end && filled_bytes < required_bytes {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        output.copy_from_slice(&blocks[prefix_bytes..required_bytes]);
        Ok(())
    }

    fn write_all_at(&self, slices: &mut [IoSlice<'_>], offset: u64) -> io::Result<()> {
        let (mut block_offset, mut filled_bytes) = split_offset(offset);
        let mut tail = self.tail.lock();
        let mut buffer = match tail.take().filter(|tail| tail.end_offset == offset) {
            Some(tail) => tail.buffer,
            None => {
                let mut buffer = AlignedBuffer::new(WRITE_BUFFER_BYTES);
                self.read_exact_at(&mut buffer.as_mut_slice()[..filled_bytes], block_offset)?;
                buffer
            }
        };
        let blocks = buffer.as_mut_slice();
        for mut input in slices.iter().map(|slice| &slice[..]) {
            while !input.is_empty() {
                filled_bytes += io::Read::read(&mut input, &mut blocks[filled_bytes..])?;
                if filled_bytes == blocks.len() {
                    self.file.0.write_all_at(blocks, block_offset)?;
                    block_offset += std::mem::take(&mut filled_bytes) as u64;
                }
            }
        }
        let padded_bytes = filled_bytes.next_multiple_of(BLOCK_BYTES);
        blocks[filled_bytes..padded_bytes].fill(0);
        self.file.0.write_all_at(&blocks[..padded_bytes], block_offset)?;
        blocks.copy_within(filled_bytes - filled_bytes % BLOCK_BYTES..filled_bytes, 0);
        *tail = Some(Tail { buffer, end_offset: block_offset + filled_bytes as u64 });
        Ok(())
    }

    fn allocate(&self, offset: u64, size_bytes: u64) -> io::Result<()> {
        self.file.allocate(offset, size_bytes)
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        *self.tail.lock() = None;
        self.file.truncate(size_bytes)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
