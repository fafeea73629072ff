//! The socket under the TLS of clients and peers. rustls reads 4 to 18 KiB at a time, which would be
//! one system call for every few messages.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, OwnedFd};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UnixStream};
use tokio::runtime::{self, Handle};

use crate::activity::ActivitySampler;
use crate::input_monitor::{InputMonitor, SilenceTimer};

const DEFAULT_CAPACITY_BYTES: usize = 64 << 10;

thread_local! {
    /// Empty, and without capacity while a connection holds it.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub trait StreamSocket: AsyncRead + AsyncWrite + AsFd + Send + Unpin + Sized + 'static {
    /// Registers a connected socket of this type with the current runtime.
    fn from_descriptor(descriptor: OwnedFd) -> io::Result<Self>;
}

impl StreamSocket for TcpStream {
    fn from_descriptor(descriptor: OwnedFd) -> io::Result<Self> {
        Self::from_std(descriptor.into())
    }
}

impl StreamSocket for UnixStream {
    fn from_descriptor(descriptor: OwnedFd) -> io::Result<Self> {
        Self::from_std(descriptor.into())
    }
}

/// Unlike a `BufReader`, it has a buffer only while that holds unread data. So one thread's
/// connections use the same memory in turn, and idle ones take none
/// (`journal/decisions/peer-transport.md`).
pub struct ReadAheadSocket<S = TcpStream> {
    socket: S,
    /// The runtime that `socket` is registered with.
    runtime_id: runtime::Id,
    capacity_bytes: usize,
    buffer: Vec<u8>,
    consumed_bytes: usize,
    monitor: Option<InputMonitor>,
    silence_timer: Option<SilenceTimer>,
    activity: Option<ActivitySampler>,
}

impl<S: StreamSocket> ReadAheadSocket<S> {
    pub fn new(socket: S) -> Self {
        Self::with_capacity(DEFAULT_CAPACITY_BYTES, socket)
    }

    pub fn with_capacity(capacity_bytes: usize, socket: S) -> Self {
        let runtime_id = Handle::current().id();
        Self {
            socket,
            runtime_id,
            capacity_bytes,
            buffer: Vec::new(),
            consumed_bytes: 0,
            monitor: None,
            silence_timer: None,
            activity: None,
        }
    }

    /// For a reader that asks for whole frames, whose bytes then take one copy less.
    pub(crate) fn disable_read_ahead(&mut self) {
        self.capacity_bytes = 0;
    }

    pub fn set_monitor(&mut self, monitor: InputMonitor) {
        self.monitor = Some(monitor);
    }

    /// `monitor` gets the input and the acknowledged output, but only while the socket is polled.
    pub fn set_activity_monitor(&mut self, monitor: InputMonitor) {
        self.activity = Some(ActivitySampler::new(monitor));
    }

    fn record_write(&mut self, result: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if let Some(activity) = &mut self.activity {
            let size_bytes = if let Poll::Ready(Ok(size_bytes)) = result { size_bytes } else { 0 };
            activity.record_io(&self.socket, size_bytes)?;
        }
        result
    }

    /// Makes a read fail once `monitor` has seen no input for the keepalive timeout.
    pub(crate) fn start_silence_timer(&mut self, monitor: InputMonitor) {
        self.set_monitor(monitor);
        self.silence_timer = Some(SilenceTimer::new());
    }

    pub fn get_ref(&self) -> &S {
        &self.socket
    }

    /// A node moves connections between runtimes. The socket follows, or else each of its events
    /// would wake two threads.
    fn register_with_current_runtime(&mut self) -> io::Result<Pin<&mut S>> {
        if self.runtime_id != Handle::current().id() {
            self.socket = S::from_descriptor(self.socket.as_fd().try_clone_to_owned()?)?;
            self.runtime_id = Handle::current().id();
        }
        Ok(Pin::new(&mut self.socket))
    }
}

impl<S: StreamSocket> AsyncRead for ReadAheadSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.register_with_current_runtime()?;
        let Self {
            socket,
            capacity_bytes,
            buffer,
            consumed_bytes,
            monitor,
            silence_timer,
            activity,
            ..
        } = self.get_mut();
        let mut result = Poll::Ready(Ok(()));
        if buffer.is_empty() {
            let filled_bytes = output.filled().len();
            if *capacity_bytes == 0 {
                result = Pin::new(&mut *socket).poll_read(context, output);
            } else {
                *buffer = SPARE_BUFFER.take();
                buffer.reserve_exact(*capacity_bytes);
                result = pin!(socket.read_buf(buffer)).poll(context).map_ok(drop);
            }
            let read_bytes = buffer.len() + output.filled().len() - filled_bytes;
            if let Some(activity) = activity {
                activity.record_io(&*socket, read_bytes)?;
            }
            match (monitor, silence_timer) {
                (Some(monitor), _) if result.is_ready() => monitor.record_input(read_bytes),
                (Some(monitor), Some(timer)) => timer.check_silence(monitor, context)?,
                _ => {}
            }
        }
        let size_bytes = output.remaining().min(buffer.len() - *consumed_bytes);
        output.put_slice(&buffer[*consumed_bytes..][..size_bytes]);
        *consumed_bytes += size_bytes;
        if *consumed_bytes == buffer.len() && buffer.capacity() > 0 {
            buffer.clear();
            *consumed_bytes = 0;
            SPARE_BUFFER.set(std::mem::take(buffer));
        }
        result
    }
}

impl<S: StreamSocket> AsyncWrite for ReadAheadSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = self.register_with_current_runtime()?.poll_write(context, data);
        self.record_write(result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = self.register_with_current_runtime()?.poll_write_vectored(context, slices);
        self.record_write(result)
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
        let values = 0..DEFAULT_CAPACITY_BYTES as u32;
        let data: Vec<u8> = values.clone().flat_map(u32::to_be_bytes).collect();
        tokio::spawn(async move { writer.write_all(&data).await });
        for expected in values {
            assert_eq!(reader.read_u32().await.unwrap(), expected);
        }
        assert_eq!(reader.buffer.capacity(), 0);
        assert_eq!(reader.read(&mut [0]).await.unwrap(), 0);
    }

    #[tokio::test]
    async fn interleaved_connections_keep_their_bytes() {
        let mut readers = Vec::new();
        for bytes in [b"ace", b"bdf"] {
            let [mut writer, reader] = connect_pair().await;
            writer.write_all(bytes).await.unwrap();
            readers.push(reader);
        }
        for (index, &expected) in b"abcdef".iter().enumerate() {
            assert_eq!(readers[index % 2].read_u8().await.unwrap(), expected);
        }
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
