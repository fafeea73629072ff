//! A read buffer below TLS, which merges rustls's reads of 4 to 18 KiB into one system call.
//!
//! A connection holds the buffer only while it has unread bytes. So one thread's connections use the
//! same memory in turn, and it stays in the CPU's cache (`journal/peer-transport.md`).

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const READ_BUFFER_BYTES: usize = 128 << 10;

thread_local! {
    /// Empty, and without capacity while a connection holds it.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(super) struct BufferedSocket {
    socket: TcpStream,
    buffer: Vec<u8>,
    consumed_bytes: usize,
}

impl BufferedSocket {
    pub(super) fn new(socket: TcpStream) -> Self {
        Self { socket, buffer: Vec::new(), consumed_bytes: 0 }
    }

    pub(super) fn get_ref(&self) -> &TcpStream {
        &self.socket
    }
}

impl AsyncRead for BufferedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, buffer, consumed_bytes } = self.get_mut();
        let mut result = Poll::Ready(Ok(()));
        if buffer.is_empty() {
            *buffer = SPARE_BUFFER.take();
            buffer.reserve_exact(READ_BUFFER_BYTES);
            result = pin!(socket.read_buf(buffer)).poll(context).map_ok(drop);
        }
        let size_bytes = output.remaining().min(buffer.len() - *consumed_bytes);
        output.put_slice(&buffer[*consumed_bytes..][..size_bytes]);
        *consumed_bytes += size_bytes;
        if *consumed_bytes == buffer.len() {
            buffer.clear();
            *consumed_bytes = 0;
            SPARE_BUFFER.set(std::mem::take(buffer));
        }
        result
    }
}

impl AsyncWrite for BufferedSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn interleaved_connections_keep_their_bytes_and_hold_no_buffer_once_drained() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sockets = Vec::new();
        for bytes in [b"ace", b"bdf"] {
            let mut writer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            writer.write_all(bytes).await.unwrap();
            sockets.push(BufferedSocket::new(listener.accept().await.unwrap().0));
        }
        for (index, &expected) in b"abcdef".iter().enumerate() {
            assert_eq!(sockets[index % 2].read_u8().await.unwrap(), expected);
        }
        for socket in &mut sockets {
            assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
            assert_eq!(socket.buffer.capacity(), 0);
        }
    }
}
