//! Protobuf encoding from borrowed data. The generated types own their fields, which would cost
//! several allocations for each delivered message.

use std::ops::Range;

use bytes::Bytes;
use prost::encoding::{WireType, encoded_len_varint};

/// One function describes a message, so its size and its bytes cannot disagree.
pub(super) trait Encode {
    fn encode_fields(&self, output: &mut impl Output);

    fn compute_size(&self) -> ByteCount {
        let mut size = ByteCount::new(0);
        self.encode_fields(&mut size);
        size
    }
}

pub(super) trait Output: Sized {
    fn put_varint(&mut self, value: u64);

    fn put_raw(&mut self, bytes: &[u8]);

    /// Appends `range` of `bytes` without a copy, and thereby keeps all of `bytes` in memory.
    fn put_shared(&mut self, bytes: &Bytes, range: Range<usize>);

    fn put_integer(&mut self, field_number: u64, value: u64) {
        self.put_varint(field_number << 3 | WireType::Varint as u64);
        self.put_varint(value);
    }

    /// Starts a field whose `size_bytes` of content follow.
    fn put_length(&mut self, field_number: u64, size_bytes: usize) {
        self.put_varint(field_number << 3 | WireType::LengthDelimited as u64);
        self.put_varint(size_bytes as u64);
    }

    fn put_bytes(&mut self, field_number: u64, value: impl AsRef<[u8]>) {
        self.put_length(field_number, value.as_ref().len());
        self.put_raw(value.as_ref());
    }

    fn put_message(&mut self, field_number: u64, message: &impl Encode) {
        self.put_length(field_number, message.compute_size().total_bytes);
        message.encode_fields(self);
    }
}

/// An output that only counts.
#[derive(Clone, Copy)]
pub(super) struct ByteCount {
    pub(super) total_bytes: usize,
    /// The part of `total_bytes` that is not copied.
    pub(super) shared_bytes: usize,
}

impl ByteCount {
    pub(super) fn new(total_bytes: usize) -> Self {
        Self { total_bytes, shared_bytes: 0 }
    }
}

impl Output for ByteCount {
    fn put_varint(&mut self, value: u64) {
        self.total_bytes += encoded_len_varint(value);
    }

    fn put_raw(&mut self, bytes: &[u8]) {
        self.total_bytes += bytes.len();
    }

    fn put_shared(&mut self, _: &Bytes, range: Range<usize>) {
        self.total_bytes += range.len();
        self.shared_bytes += range.len();
    }

    fn put_message(&mut self, field_number: u64, message: &impl Encode) {
        let size = message.compute_size();
        self.put_length(field_number, size.total_bytes);
        self.total_bytes += size.total_bytes;
        self.shared_bytes += size.shared_bytes;
    }
}
