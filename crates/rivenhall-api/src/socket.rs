//! The socket of a client connection. It reports its traffic, and can move between runtimes.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, OwnedFd};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UnixStream};
use tokio::runtime::{self, Handle};

use crate::activity::ActivitySampler;
use crate::input_monitor::{InputMonitor, SilenceTimer};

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

pub struct MonitoredSocket<S = TcpStream> {
    socket: S,
    /// The runtime that `socket` is registered with.
    runtime_id: runtime::Id,
    monitor: Option<InputMonitor>,
    silence_timer: Option<SilenceTimer>,
    activity: Option<ActivitySampler>,
}

impl<S: StreamSocket> MonitoredSocket<S> {
    pub fn new(socket: S) -> Self {
        let runtime_id = Handle::current().id();
        Self { socket, runtime_id, monitor: None, silence_timer: None, activity: None }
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

impl<S: StreamSocket> AsyncRead for MonitoredSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let filled_bytes = output.filled().len();
        let result = self.register_with_current_runtime()?.poll_read(context, output);
        let read_bytes = output.filled().len() - filled_bytes;
        let Self { socket, monitor, silence_timer, activity, .. } = self.get_mut();
        if let Some(activity) = activity {
            activity.record_io(&*socket, read_bytes)?;
        }
        match (monitor, silence_timer) {
            (Some(monitor), _) if result.is_ready() => monitor.record_input(read_bytes),
            (Some(monitor), Some(timer)) => timer.check_silence(monitor, context)?,
            _ => {}
        }
        result
    }
}

impl<S: StreamSocket> AsyncWrite for MonitoredSocket<S> {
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
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    async fn connect_pair() -> [MonitoredSocket; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        [client, listener.accept().await.unwrap().0].map(MonitoredSocket::new)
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
