//! The plaintext of a datagram. Integers are big-endian.
//!
//! | First byte | Packet   | Followed by                                                             |
//! |------------|----------|-------------------------------------------------------------------------|
//! | 0          | fragment | `u32` block size, `u16` data count, parity count and index, its bytes   |
//! | 1          | probe    | `u64` token; 1 if the sender measures loss, or else 0; padding          |
//! | 2          | report   | `u64` token and packet number of the probe, count of preceding packets  |

use bytes::{Buf, BufMut, Bytes};

use super::parity::BlockLayout;

/// A probe is never smaller, so that answering it amplifies nothing.
const REPORT_BYTES: usize = 25;

#[derive(Debug, PartialEq)]
pub enum Packet {
    /// The fragments of a block have consecutive packet numbers.
    Fragment {
        layout: BlockLayout,
        index: u16,
        bytes: Bytes,
    },
    /// As large as a packet with a fragment of `fragment_bytes`.
    Probe {
        token: u64,
        fragment_bytes: usize,
        has_loss: bool,
    },
    Report {
        token: u64,
        probe_number: u64,
        received_count: u64,
    },
}

impl Packet {
    /// What a packet adds to its fragment.
    pub const HEADER_BYTES: usize = 11;

    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        match (bytes.try_get_u8().ok()?, bytes.len() + 1) {
            (0, Self::HEADER_BYTES..) => {
                let layout = BlockLayout {
                    size_bytes: bytes.get_u32(),
                    data_count: bytes.get_u16(),
                    parity_count: bytes.get_u16(),
                };
                Some(Self::Fragment { layout, index: bytes.get_u16(), bytes })
            }
            (1, size_bytes @ REPORT_BYTES..) => Some(Self::Probe {
                token: bytes.get_u64(),
                fragment_bytes: size_bytes - Self::HEADER_BYTES,
                has_loss: bytes.get_u8() != 0,
            }),
            (2, REPORT_BYTES) => Some(Self::Report {
                token: bytes.get_u64(),
                probe_number: bytes.get_u64(),
                received_count: bytes.get_u64(),
            }),
            _ => None,
        }
    }

    pub fn is_data(&self) -> bool {
        matches!(self, Self::Fragment { layout, index, .. } if *index < layout.data_count)
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        match *self {
            Self::Fragment { layout, index, ref bytes } => {
                output.put_u8(0);
                output.put_u32(layout.size_bytes);
                for value in [layout.data_count, layout.parity_count, index] {
                    output.put_u16(value);
                }
                output.put_slice(bytes);
            }
            Self::Probe { token, fragment_bytes, has_loss } => {
                let end = output.len() + (Self::HEADER_BYTES + fragment_bytes).max(REPORT_BYTES);
                output.put_u8(1);
                output.put_u64(token);
                output.put_u8(has_loss.into());
                output.resize(end, 0);
            }
            Self::Report { token, probe_number, received_count } => {
                output.put_u8(2);
                for value in [token, probe_number, received_count] {
                    output.put_u64(value);
                }
            }
        }
    }
}

/// Removes a `u32` length and that many bytes from `frames`, which is a block after its timestamp.
pub fn split_block_frame<'a>(frames: &mut &'a [u8]) -> Option<&'a [u8]> {
    let size_bytes = frames.try_get_u32().ok()? as usize;
    frames.split_off(..size_bytes)
}
