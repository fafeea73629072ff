//! One or more gRPC responses, of which large parts may be shared with stored batches instead of copied.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use prost::Message;
use prost::encoding::encode_varint;

use super::protobuf::{ByteCount, Output};
use super::requests::PREFIX_BYTES;

#[derive(Default)]
pub(super) struct Frame {
    copied: Vec<u8>,
    /// How much of `copied` has been read.
    position: usize,
    /// The unread ones, none of them empty, each with the offset in `copied` that it precedes.
    shared: VecDeque<(usize, Bytes)>,
    shared_bytes: usize,
}

impl Frame {
    /// Returns the prefix of a message of `size`, with the capacity for that message.
    pub(super) fn new(size: ByteCount) -> Self {
        let mut copied = Vec::with_capacity(PREFIX_BYTES + size.total_bytes - size.shared_bytes);
        copied.put_u8(0);
        copied.put_u32(size.total_bytes as u32);
        Self { copied, ..Self::default() }
    }

    pub(super) fn from_message(message: &impl Message) -> Self {
        let mut frame = Self::new(ByteCount::new(message.encoded_len()));
        frame.put_fields(message);
        frame
    }

    /// Appends a further response to a frame that is not being read yet.
    pub(super) fn append_message(&mut self, message: &impl Message) {
        self.copied.put_u8(0);
        self.copied.put_u32(message.encoded_len() as u32);
        self.put_fields(message);
    }

    /// `bytes` includes the prefix.
    pub(super) fn from_bytes(bytes: Bytes) -> Self {
        let mut frame = Self::default();
        frame.put_shared(&bytes, 0..bytes.len());
        frame
    }

    pub(super) fn put_fields(&mut self, message: &impl Message) {
        message.encode(&mut self.copied).expect("a Vec accepts any write");
    }

    fn iterate_chunks(&self) -> impl Iterator<Item = &[u8]> {
        let tail_start = self.shared.back().map_or(self.position, |&(offset, _)| offset);
        let pairs = self.shared.iter().scan(self.position, |start, (offset, bytes)| {
            Some([&self.copied[std::mem::replace(start, *offset)..*offset], bytes])
        });
        pairs.flatten().chain([&self.copied[tail_start..]]).filter(|chunk| !chunk.is_empty())
    }
}

impl Output for Frame {
    #[inline]
    fn put_varint(&mut self, value: u64) {
        // Most are tags and short lengths, and prost's function is not inlined.
        if value < 0x80 {
            self.copied.push(value as u8)
        } else {
            encode_varint(value, &mut self.copied)
        }
    }

    #[inline]
    fn put_raw(&mut self, bytes: &[u8]) {
        self.copied.extend_from_slice(bytes);
    }

    fn put_shared(&mut self, bytes: &Bytes, range: Range<usize>) {
        if !range.is_empty() {
            self.shared_bytes += range.len();
            self.shared.push_back((self.copied.len(), bytes.slice(range)));
        }
    }
}

impl Buf for Frame {
    fn remaining(&self) -> usize {
        self.copied.len() - self.position + self.shared_bytes
    }

    fn chunk(&self) -> &[u8] {
        self.iterate_chunks().next().unwrap_or_default()
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let pairs = slices.iter_mut().zip(self.iterate_chunks());
        pairs.map(|(slice, chunk)| *slice = IoSlice::new(chunk)).count()
    }

    fn advance(&mut self, mut size_bytes: usize) {
        assert!(size_bytes <= self.remaining());
        while size_bytes > 0 {
            let step_bytes = size_bytes.min(self.chunk().len());
            size_bytes -= step_bytes;
            match self.shared.front_mut().filter(|(offset, _)| *offset == self.position) {
                Some((_, bytes)) => {
                    bytes.advance(step_bytes);
                    self.shared_bytes -= step_bytes;
                    self.shared.pop_front_if(|(_, bytes)| bytes.is_empty());
                }
                None => self.position += step_bytes,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_of_any_size_return_copied_and_shared_parts_in_order() {
        let expected = Bytes::from_static(b"abcdefghijkl");
        // Bit `index` of `mask` selects whether part `index` is shared.
        for (mask, step_bytes) in (0..32).flat_map(|mask| (1..=12).map(move |it| (mask, it))) {
            let mut frame = Frame::default();
            for (index, range) in [0..3, 3..4, 4..4, 4..9, 9..12].into_iter().enumerate() {
                match mask >> index & 1 {
                    0 => frame.put_raw(&expected[range]),
                    _ => frame.put_shared(&expected, range),
                }
            }
            for position in (0..expected.len()).step_by(step_bytes) {
                let mut slices = [IoSlice::new(&[]); 5];
                let count = frame.chunks_vectored(&mut slices);
                let remainder = Vec::from_iter(slices[..count].iter().flat_map(|it| it.to_vec()));
                assert_eq!((&remainder[..], frame.chunk()), (&expected[position..], &*slices[0]));
                frame.advance(step_bytes.min(remainder.len()));
            }
            assert_eq!((frame.remaining(), frame.chunk()), (0, &[][..]));
        }
    }
}
