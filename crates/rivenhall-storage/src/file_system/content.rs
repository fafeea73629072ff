//! The bytes of an in-memory file.
//!
//! A simulation holds many disks, each file cached and durable, and copies them for its checks. So
//! copies share their blocks, and a block of zeros has no allocation.

use std::ops::Range;
use std::sync::Arc;

/// The smallest sector size of real devices; a block is persisted entirely or not at all.
pub(super) const BLOCK_BYTES: usize = 512;

type Block = [u8; BLOCK_BYTES];

const ZERO_BLOCK: Block = [0; BLOCK_BYTES];

#[derive(Clone, Default)]
pub(super) struct Content {
    /// The last one is zero beyond `size_bytes`.
    blocks: Vec<Option<Arc<Block>>>,
    size_bytes: usize,
}

/// Each block that `range` overlaps: its index, and the overlap as offsets in that block.
fn list_overlaps(range: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
    (range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES)).map(move |index| {
        let offset = index * BLOCK_BYTES;
        (index, range.start.saturating_sub(offset)..BLOCK_BYTES.min(range.end - offset))
    })
}

impl Content {
    pub(super) fn len(&self) -> usize {
        self.size_bytes
    }

    /// Appends zeros, or truncates and frees the memory of the removed part.
    pub(super) fn resize(&mut self, size_bytes: usize) {
        self.blocks.resize(size_bytes.div_ceil(BLOCK_BYTES), None);
        if size_bytes < std::mem::replace(&mut self.size_bytes, size_bytes) {
            self.blocks.shrink_to_fit();
            if let Some(Some(block)) = self.blocks.get_mut(size_bytes / BLOCK_BYTES) {
                Arc::make_mut(block)[size_bytes % BLOCK_BYTES..].fill(0);
            }
        }
    }

    /// Returns `None` if the content ends before `buffer` is full.
    pub(super) fn read_at(&self, mut buffer: &mut [u8], offset: usize) -> Option<()> {
        let end = Some(offset + buffer.len()).filter(|&end| end <= self.size_bytes)?;
        for (index, overlap) in list_overlaps(offset..end) {
            buffer.split_off_mut(..overlap.len())?.copy_from_slice(&self.get_block(index)[overlap]);
        }
        Some(())
    }

    pub(super) fn write_at(&mut self, bytes: &[u8], offset: usize) {
        let end = offset + bytes.len();
        self.resize(self.size_bytes.max(end));
        for (index, overlap) in list_overlaps(offset..end) {
            let part = &bytes[index * BLOCK_BYTES + overlap.start - offset..][..overlap.len()];
            if self.get_block(index)[overlap.clone()] != *part {
                let block = self.blocks[index].get_or_insert_with(|| Arc::new(ZERO_BLOCK));
                Arc::make_mut(block)[overlap].copy_from_slice(part);
            }
        }
    }

    /// Copies the part of block `index` that is within both sizes. Panics if that part is empty.
    pub(super) fn copy_block(&mut self, source: &Self, index: usize) {
        let offset = index * BLOCK_BYTES;
        let size_bytes = self.size_bytes.min(source.size_bytes) - offset;
        if size_bytes < BLOCK_BYTES {
            self.write_at(&source.get_block(index)[..size_bytes], offset);
        } else {
            self.blocks[index].clone_from(&source.blocks[index]);
        }
    }

    fn get_block(&self, index: usize) -> &Block {
        self.blocks[index].as_deref().unwrap_or(&ZERO_BLOCK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_and_resizes_match_those_of_a_vector() {
        let sizes = [0, 1300, 1, 512, 511, 1024, 513];
        let (mut content, mut expected) = (Content::default(), Vec::new());
        for step in 0..sizes.len().pow(3) {
            let [offset, length, size_bytes] = [1, 7, 49].map(|it| sizes[step / it % sizes.len()]);
            let bytes = Vec::from_iter((0..length).map(|index| (index * (step % 5)) as u8));
            content.resize(size_bytes);
            content.write_at(&bytes, offset);
            expected.resize(size_bytes, 0);
            expected.resize(size_bytes.max(offset + length), 0);
            expected[offset..][..length].copy_from_slice(&bytes);
            let mut actual = vec![1; content.len()];
            content.read_at(&mut actual, 0).unwrap();
            assert_eq!(actual, expected, "step {step}");
            assert_eq!(content.read_at(&mut actual, 1), None);
        }
    }

    #[test]
    fn zeros_and_truncated_blocks_are_not_allocated() {
        let mut content = Content::default();
        content.write_at(&vec![0; 1 << 20], 0);
        assert!(content.blocks.iter().all(Option::is_none));
        content.resize(BLOCK_BYTES);
        assert_eq!(content.blocks.capacity(), 1);
    }
}
