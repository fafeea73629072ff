//! Framing of the peer stream. Integers are big-endian.
//!
//! | First byte | Frame   | Followed by                                   |
//! |------------|---------|-----------------------------------------------|
//! | 0          | message | `u32` length, then an encoded `PeerMessage`   |
//! | 1          | ping    | `u32` nonce                                   |
//! | 2          | pong    | `u32` nonce of the ping                       |

use std::io;

use bytes::{BufMut, Bytes};
use rivenhall_protocol::Encoded;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::error::ConnectionError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FrameHeader {
    Message { size_bytes: u32 },
    Ping { nonce: u32 },
    Pong { nonce: u32 },
}

pub(super) async fn read_header(
    stream: &mut (impl AsyncRead + Unpin),
    max_frame_bytes: usize,
) -> Result<FrameHeader, ConnectionError> {
    let mut bytes = [0; 5];
    stream.read_exact(&mut bytes).await?;
    let [kind, value @ ..] = bytes;
    match (kind, u32::from_be_bytes(value)) {
        (0, size_bytes) if size_bytes as usize > max_frame_bytes => {
            Err(ConnectionError::FrameSize { size_bytes, max_frame_bytes })
        }
        (0, size_bytes) => Ok(FrameHeader::Message { size_bytes }),
        (1, nonce) => Ok(FrameHeader::Ping { nonce }),
        (2, nonce) => Ok(FrameHeader::Pong { nonce }),
        _ => Err(ConnectionError::FrameKind(kind)),
    }
}

/// Reads into an exactly sized buffer: caches retain batches, which must not pin a larger one.
/// Calls `on_progress` after each read, because a slow link can take seconds for one frame.
pub(super) async fn read_body(
    stream: &mut (impl AsyncRead + Unpin),
    size_bytes: usize,
    on_progress: impl Fn(),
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

pub(super) async fn write_header(
    stream: &mut (impl AsyncWrite + Unpin),
    header: FrameHeader,
) -> io::Result<()> {
    let (kind, value) = match header {
        FrameHeader::Message { size_bytes } => (0, size_bytes),
        FrameHeader::Ping { nonce } => (1, nonce),
        FrameHeader::Pong { nonce } => (2, nonce),
    };
    stream.write_u8(kind).await?;
    stream.write_u32(value).await
}

pub(super) async fn write_message(
    stream: &mut (impl AsyncWrite + Unpin),
    encoded: &Encoded,
) -> io::Result<()> {
    let size_bytes = u32::try_from(encoded.size_bytes()).map_err(io::Error::other)?;
    write_header(stream, FrameHeader::Message { size_bytes }).await?;
    stream.write_all(&encoded.metadata).await?;
    stream.write_all(&encoded.payload).await
}
