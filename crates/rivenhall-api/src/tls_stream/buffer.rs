//! The ciphertext of one direction. A thread's connections use one large buffer in turn, which stays
//! in the CPU's cache. One that waits for its socket keeps only its remaining bytes.

use std::cell::Cell;
use std::thread::LocalKey;

pub(super) type SpareBuffer = Cell<Vec<u8>>;

pub(super) struct RecordBuffer {
    spare: &'static LocalKey<SpareBuffer>,
    pub(super) bytes: Vec<u8>,
    pub(super) consumed_bytes: usize,
}

impl RecordBuffer {
    pub(super) fn new(spare: &'static LocalKey<SpareBuffer>) -> Self {
        Self { spare, bytes: Vec::new(), consumed_bytes: 0 }
    }

    pub(super) fn get_remainder(&self) -> &[u8] {
        &self.bytes[self.consumed_bytes..]
    }

    /// Moves the remainder to the start of the thread's buffer, with space for `size_bytes` more.
    pub(super) fn acquire_spare(&mut self, size_bytes: usize) {
        let min_bytes = self.get_remainder().len() + size_bytes;
        if self.bytes.capacity() >= min_bytes {
            self.bytes.drain(..self.consumed_bytes);
        } else {
            let mut spare = self.spare.take();
            spare.clear();
            spare.reserve_exact(min_bytes);
            spare.extend_from_slice(self.get_remainder());
            self.bytes = spare;
        }
        self.consumed_bytes = 0;
    }

    /// Does not copy a remainder that already has a buffer of its own.
    pub(super) fn release_spare(&mut self) {
        if self.bytes.capacity() > self.bytes.len() || self.get_remainder().is_empty() {
            let remainder = self.get_remainder().to_vec();
            let released = std::mem::replace(&mut self.bytes, remainder);
            self.spare.set(std::cmp::max_by_key(released, self.spare.take(), Vec::capacity));
            self.consumed_bytes = 0;
        }
    }
}
