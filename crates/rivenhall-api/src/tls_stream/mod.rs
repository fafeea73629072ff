//! The TLS 1.3 stream of clients and peers. rustls does the handshake, and this module then protects
//! the records (RFC 8446, section 5), as kernel TLS would.
//!
//! rustls copies a byte once to send it and three times to receive it, and allocates for each record.
//! This stream encrypts from the caller's memory, and decrypts in the socket's buffer
//! (`journal/tls-records.md`).

mod buffer;
mod handshake;
mod key;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};

pub use self::handshake::TlsHandshake;
use self::reader::RecordReader;
use self::writer::RecordWriter;

/// The content type, the legacy version and the length.
const HEADER_BYTES: usize = 5;
const MAX_CONTENT_BYTES: usize = 1 << 14;
/// The body of a `KeyUpdate` message follows this header.
const KEY_UPDATE_HEADER: [u8; 4] = [24, 0, 0, 1];

/// A write may leave records buffered until a flush. A protocol error has the kind `InvalidData` and
/// a [`rustls::Error`]. The stream sends no alert for it, and its owner closes the socket.
pub struct TlsStream<S> {
    socket: S,
    reader: RecordReader,
    writer: RecordWriter,
}

impl<S> TlsStream<S> {
    pub fn get_ref(&self) -> &S {
        &self.socket
    }

    pub fn get_mut(&mut self) -> &mut S {
        &mut self.socket
    }

    /// Discards what is buffered.
    pub fn into_inner(self) -> S {
        self.socket
    }

    /// The most that one write accepts, and that stays buffered if the socket is full.
    pub fn set_max_write_bytes(&mut self, size_bytes: usize) {
        self.writer.max_write_bytes = size_bytes;
    }
}

impl<S: AsyncRead + Unpin> AsyncBufRead for TlsStream<S> {
    fn poll_fill_buf(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let Self { socket, reader, .. } = self.get_mut();
        ready!(reader.poll_plaintext(socket, context))?;
        Poll::Ready(Ok(reader.get_plaintext()))
    }

    fn consume(mut self: Pin<&mut Self>, size_bytes: usize) {
        self.reader.consume_plaintext(size_bytes);
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for TlsStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, reader, .. } = self.get_mut();
        ready!(reader.poll_plaintext(socket, context))?;
        loop {
            let plaintext = reader.get_plaintext();
            let size_bytes = plaintext.len().min(output.remaining());
            output.put_slice(&plaintext[..size_bytes]);
            reader.consume_plaintext(size_bytes);
            if output.remaining() == 0 || !reader.open_buffered_records() {
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for TlsStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, reader, writer } = self.get_mut();
        ready!(writer.poll_send(socket, context))?;
        let size_bytes = writer.seal_slices(slices, reader.take_update_request())?;
        let _ = writer.poll_send(socket, context)?;
        Poll::Ready(Ok(size_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, writer, .. } = self.get_mut();
        ready!(writer.poll_send(socket, context))?;
        Pin::new(socket).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { socket, writer, .. } = self.get_mut();
        ready!(writer.poll_send(socket, context))?;
        writer.seal_close_notify();
        ready!(writer.poll_send(socket, context))?;
        Pin::new(socket).poll_shutdown(context).map(|result| match result {
            Err(error) if error.kind() == io::ErrorKind::NotConnected => Ok(()),
            result => result,
        })
    }
}

fn to_io_error(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
