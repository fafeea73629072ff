//! Framing of the peer stream. Integers are big-endian.
//!
//! | First byte | Frame     | Followed by                                 |
//! |------------|-----------|---------------------------------------------|
//! | 0          | message   | `u32` length, then an encoded `PeerMessage` |
//! | 1          | ping      | `u32` nonce                                 |
//! | 2          | pong      | `u32` nonce of the ping                     |
//! | 3          | keepalive | `u32` zero                                  |
//! | 4          | ack       | `u32` length, then a compact ack            |
//! | 5          | timestamp | `u32` milliseconds on the writer's clock    |
//! | 6          | padding   | `u32` length, then that many ignored bytes  |

use std::io::{self, IoSlice};

use bytes::{BufMut, Bytes};
use rivenhall_protocol::{AckEncoder, Committee, Encoded, VerifiedAck};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::Instant;

use super::error::ConnectionError;

/// The most that one system call writes, and that TLS buffers for a stalled peer.
pub(super) const MAX_WRITE_BYTES: usize = 512 << 10;
/// No frame joins this many gathered bytes, because a priority message cannot overtake them.
const FLUSH_THRESHOLD_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FrameHeader {
    Message { size_bytes: u32 },
    CompactAck { size_bytes: u32 },
    Ping { nonce: u32 },
    Pong { nonce: u32 },
    Keepalive,
    Timestamp { time_ms: u32 },
    Padding { size_bytes: u32 },
}

pub(super) async fn read_header(
    stream: &mut (impl AsyncRead + Unpin),
    max_frame_bytes: usize,
) -> Result<FrameHeader, ConnectionError> {
    let mut bytes = [0; 5];
    stream.read_exact(&mut bytes).await?;
    let [kind, value @ ..] = bytes;
    match (kind, u32::from_be_bytes(value)) {
        (0 | 4 | 6, size_bytes) if size_bytes as usize > max_frame_bytes => {
            Err(ConnectionError::FrameSize { size_bytes, max_frame_bytes })
        }
        (0, size_bytes) => Ok(FrameHeader::Message { size_bytes }),
        (1, nonce) => Ok(FrameHeader::Ping { nonce }),
        (2, nonce) => Ok(FrameHeader::Pong { nonce }),
        (3, 0) => Ok(FrameHeader::Keepalive),
        (4, size_bytes) => Ok(FrameHeader::CompactAck { size_bytes }),
        (5, time_ms) => Ok(FrameHeader::Timestamp { time_ms }),
        (6, size_bytes) => Ok(FrameHeader::Padding { size_bytes }),
        _ => Err(ConnectionError::FrameKind(kind)),
    }
}

/// Reads into an exactly sized buffer: caches retain batches, which must not pin a larger one.
/// Calls `on_progress` after each read, because a slow link can take seconds for one frame.
pub(super) async fn read_body(
    stream: &mut (impl AsyncRead + Unpin),
    size_bytes: usize,
    mut on_progress: impl FnMut(),
) -> Result<Bytes, ConnectionError> {
    let mut body = Vec::with_capacity(size_bytes).limit(size_bytes);
    while body.has_remaining_mut() {
        if stream.read_buf(&mut body).await? == 0 {
            return Err(ConnectionError::Closed);
        }
        on_progress();
    }
    Ok(body.into_inner().into())
}

/// Gathers frames without copying them, so that they share TLS records and one system call.
pub(super) struct FrameWriter<S> {
    stream: S,
    ack_encoder: AckEncoder,
    frames: Vec<([u8; 5], Encoded)>,
    size_bytes: usize,
    payload_bytes: usize,
    created_at: Instant,
    has_timestamp: bool,
}

impl<S: AsyncWrite + Unpin> FrameWriter<S> {
    pub(super) fn new(stream: S, committee: &Committee) -> Self {
        Self {
            stream,
            ack_encoder: AckEncoder::new(committee),
            frames: Vec::new(),
            size_bytes: 0,
            payload_bytes: 0,
            created_at: Instant::now(),
            has_timestamp: false,
        }
    }

    pub(super) fn push_frame(&mut self, header: FrameHeader, body: Encoded) {
        let (kind, value) = match header {
            FrameHeader::Message { size_bytes } => (0, size_bytes),
            FrameHeader::Ping { nonce } => (1, nonce),
            FrameHeader::Pong { nonce } => (2, nonce),
            FrameHeader::Keepalive => (3, 0),
            FrameHeader::CompactAck { size_bytes } => (4, size_bytes),
            FrameHeader::Timestamp { time_ms } => (5, time_ms),
            FrameHeader::Padding { size_bytes } => (6, size_bytes),
        };
        let mut bytes = [kind; 5];
        bytes[1..].copy_from_slice(&value.to_be_bytes());
        self.size_bytes += bytes.len() + body.size_bytes();
        self.payload_bytes += body.payload.len();
        self.frames.push((bytes, body));
    }

    pub(super) fn push_message(&mut self, message: Encoded) -> io::Result<()> {
        let size_bytes = u32::try_from(message.size_bytes()).map_err(io::Error::other)?;
        self.push_timed_frame(FrameHeader::Message { size_bytes }, message);
        Ok(())
    }

    pub(super) fn push_ack(&mut self, ack: &VerifiedAck) {
        let body = self.ack_encoder.encode_ack(ack);
        self.push_timed_frame(
            FrameHeader::CompactAck { size_bytes: body.size_bytes() as u32 },
            body,
        );
    }

    /// Call this before each frame. One without a payload may follow payloads of any size, so that an
    /// ack shares the system call of its batch.
    pub(super) async fn flush_if_full(&mut self, has_payload: bool) -> io::Result<()> {
        let size_bytes = self.size_bytes - if has_payload { 0 } else { self.payload_bytes };
        if size_bytes >= FLUSH_THRESHOLD_BYTES { self.flush().await } else { Ok(()) }
    }

    pub(super) fn push_padding(&mut self, size_bytes: usize) {
        static ZEROS: [u8; FLUSH_THRESHOLD_BYTES] = [0; _];
        for offset in (0..size_bytes).step_by(ZEROS.len()) {
            let payload = Bytes::from_static(&ZEROS[..ZEROS.len().min(size_bytes - offset)]);
            let header = FrameHeader::Padding { size_bytes: payload.len() as u32 };
            self.push_frame(header, Encoded { payload, ..Encoded::default() });
        }
    }

    fn push_timed_frame(&mut self, header: FrameHeader, body: Encoded) {
        if !std::mem::replace(&mut self.has_timestamp, true) {
            let time_ms = self.created_at.elapsed().as_millis() as u32;
            self.push_frame(FrameHeader::Timestamp { time_ms }, Encoded::default());
        }
        self.push_frame(header, body);
    }

    pub(super) fn has_frames(&self) -> bool {
        !self.frames.is_empty()
    }

    pub(super) async fn flush(&mut self) -> io::Result<()> {
        let mut slices = Vec::with_capacity(3 * self.frames.len());
        for (header, body) in &self.frames {
            slices.extend([&header[..], &body.metadata, &body.payload].map(IoSlice::new));
        }
        let mut remaining = &mut slices[..];
        while !remaining.is_empty() {
            match self.stream.write_vectored(remaining).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                size_bytes => IoSlice::advance_slices(&mut remaining, size_bytes),
            }
        }
        self.frames.clear();
        (self.size_bytes, self.payload_bytes, self.has_timestamp) = (0, 0, false);
        self.stream.flush().await
    }
}
