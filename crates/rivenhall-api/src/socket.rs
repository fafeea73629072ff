//! The socket under a client connection's TLS. rustls reads 4 KiB at a time, which would be one
//! system call for every two messages.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{self, Handle};

const READ_AHEAD_BYTES: usize = 64 << 10;

/// Unlike a `BufReader`, it has a buffer only while that holds unread data, so thousands of idle
/// connections take no memory.
pub struct ReadAheadSocket {
    socket: TcpStream,
    /// The runtime that `socket` is registered with.
    runtime_id: runtime::Id,
    unread: BytesMut,
}

impl ReadAheadSocket {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, runtime_id: Handle::current().id(), unread: BytesMut::new() }
    }

    /// A node moves connections between runtimes. The socket follows, or else each of its events
    /// would wake two threads.
    fn register_with_current_runtime(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if self.runtime_id != Handle::current().id() {
            self.socket = TcpStream::from_std(self.socket.as_fd().try_clone_to_owned()?.into())?;
            self.runtime_id = Handle::current().id();
        }
        Ok(Pin::new(&mut self.socket))
    }
}

impl AsyncRead for ReadAheadSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut unread = std::mem::take(&mut self.unread);
        if unread.is_empty() {
            ready!(self.register_with_current_runtime()?.poll_read_ready(context))?;
            unread.reserve(READ_AHEAD_BYTES);
            ready!(pin!(self.socket.read_buf(&mut unread)).poll(context))?;
        }
        let count = unread.len().min(output.remaining());
        output.put_slice(&unread[..count]);
        if count < unread.len() {
            unread.advance(count);
            self.unread = unread;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAheadSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.register_with_current_runtime()?.poll_write(context, data)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.register_with_current_runtime()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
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

    async fn connect_pair() -> [ReadAheadSocket; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        [client, listener.accept().await.unwrap().0].map(ReadAheadSocket::new)
    }

    #[tokio::test]
    async fn small_reads_return_every_byte_and_leave_no_buffer() {
        let [mut writer, mut reader] = connect_pair().await;
        let values = 0..READ_AHEAD_BYTES as u32;
        let data: Vec<u8> = values.clone().flat_map(u32::to_be_bytes).collect();
        tokio::spawn(async move { writer.write_all(&data).await });
        for expected in values {
            assert_eq!(reader.read_u32().await.unwrap(), expected);
        }
        assert_eq!(reader.unread.capacity(), 0);
        assert_eq!(reader.read(&mut [0]).await.unwrap(), 0);
    }

    #[test]
    fn socket_follows_its_task_to_another_runtime() {
        let create_runtime = || runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let [mut writer, mut reader] = create_runtime().block_on(connect_pair());
        create_runtime().block_on(async {
            writer.write_u32(7).await.unwrap();
            assert_eq!(reader.read_u32().await.unwrap(), 7);
        });
    }
}
