//! Protobuf encoding from borrowed data. The generated types own their fields, which would cost
//! several allocations for each delivered message.

use prost::encoding::{WireType, encode_varint, encoded_len_varint};

/// One function describes a message, so its size and its bytes cannot disagree.
pub(super) trait Encode {
    fn encode_fields(&self, output: &mut impl Output);

    fn compute_size_bytes(&self) -> usize {
        let mut size = ByteCount(0);
        self.encode_fields(&mut size);
        size.0
    }
}

pub(super) trait Output: Sized {
    fn put_varint(&mut self, value: u64);

    fn put_raw(&mut self, bytes: &[u8]);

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
        self.put_length(field_number, message.compute_size_bytes());
        message.encode_fields(self);
    }
}

impl Output for Vec<u8> {
    #[inline]
    fn put_varint(&mut self, value: u64) {
        // Most are tags and short lengths, and prost's function is not inlined.
        if value < 0x80 { self.push(value as u8) } else { encode_varint(value, self) }
    }

    #[inline]
    fn put_raw(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

/// An output that only counts.
#[derive(Clone, Copy)]
pub(super) struct ByteCount(pub(super) usize);

impl Output for ByteCount {
    fn put_varint(&mut self, value: u64) {
        self.0 += encoded_len_varint(value);
    }

    fn put_raw(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }

    fn put_message(&mut self, field_number: u64, message: &impl Encode) {
        let size_bytes = message.compute_size_bytes();
        self.put_length(field_number, size_bytes);
        self.0 += size_bytes;
    }
}
