//! Opens the byte stream to one node: the lookup of its name, the socket and the TLS handshake.
//!
//! A retry starts from the beginning, so no step has a fixed timeout that a slow node or resolver
//! could exceed every time.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use parking_lot::Mutex;
use rivenhall_protocol::NodeId;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream, lookup_host};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

use crate::cleartext::{CLEARTEXT_PROTOCOL, ClientStream, request_cleartext};
use crate::{InputMonitor, NodeEndpoint, ReadAheadSocket, race_addresses, tls};

/// Covers two retransmitted SYNs. The node's kernel answers them, however slow its process is.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// The timeout of a TLS handshake doubles between these bounds until one succeeds.
const MIN_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(80);

/// A caller may give up this early, and each of a host's addresses must have been tried by then.
const SHORTEST_CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// An alert that follows the handshake, and is therefore from the node itself.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct NodeAlert(String);

pub(crate) struct NodeDialer {
    handshake_timeout: Mutex<Duration>,
    lookups: watch::Sender<Lookups>,
}

#[derive(Default)]
struct Lookups {
    running_count: usize,
    /// The end of the last one that took a large part of a call's timeout.
    slow_end_time: Option<Instant>,
}

/// Records a lookup until it is dropped.
struct RunningLookup<'a> {
    lookups: &'a watch::Sender<Lookups>,
    start_time: Instant,
}

impl Drop for RunningLookup<'_> {
    fn drop(&mut self) {
        self.lookups.send_modify(|lookups| {
            lookups.running_count -= 1;
            if self.start_time.elapsed() >= SHORTEST_CALL_TIMEOUT / 2 {
                lookups.slow_end_time = Some(Instant::now());
            }
        });
    }
}

impl NodeDialer {
    pub(crate) fn new() -> Self {
        Self { handshake_timeout: MIN_HANDSHAKE_TIMEOUT.into(), lookups: watch::Sender::default() }
    }

    /// Returns whether a slow lookup has ended after `start_time`, and waits for any that may.
    pub(crate) async fn wait_for_slow_lookup(&self, start_time: Instant) -> bool {
        let has_ended = |it: &Lookups| it.slow_end_time > Some(start_time);
        let mut lookups = self.lookups.subscribe();
        let result = lookups.wait_for(|it| it.running_count == 0 || has_ended(it)).await;
        result.is_ok_and(|it| has_ended(&it))
    }

    pub(crate) async fn open_stream(
        &self,
        tls: &TlsConnector,
        endpoint: &NodeEndpoint,
        monitor: InputMonitor,
    ) -> io::Result<Box<dyn ClientStream>> {
        if let Some(path) = endpoint.get_socket_path() {
            let mut socket = self.connect_path(tls, endpoint.node, path).await?;
            socket.start_silence_timer(monitor);
            return Ok(Box::new(socket));
        }
        let addresses = self.resolve_address(&endpoint.address).await?;
        let connect = |address| self.connect_address(tls, endpoint.node, address);
        let mut stream = race_addresses(addresses, SHORTEST_CALL_TIMEOUT, connect).await?;
        stream.get_mut().0.start_silence_timer(monitor);
        Ok(Box::new(stream))
    }

    /// Whether the node's kernel accepts a connection, which it does however busy the node is.
    pub(crate) async fn is_reachable(&self, endpoint: &NodeEndpoint) -> bool {
        endpoint.get_socket_path().is_some() || TcpStream::connect(&endpoint.address).await.is_ok()
    }

    /// Whether the node's process closes an empty connection, which it does ahead of its handshakes.
    pub(crate) async fn is_running(&self, endpoint: &NodeEndpoint) -> io::Result<bool> {
        let mut socket = match endpoint.get_socket_path() {
            Some(path) => Either::Left(UnixStream::connect(path).await?),
            None => Either::Right(TcpStream::connect(&endpoint.address).await?),
        };
        socket.shutdown().await?;
        Ok(socket.read(&mut [0]).await? == 0)
    }

    /// The resolver has its own timeouts.
    async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        self.lookups.send_modify(|lookups| lookups.running_count += 1);
        let _lookup = RunningLookup { lookups: &self.lookups, start_time: Instant::now() };
        Ok(lookup_host(address).await?.collect())
    }

    async fn connect_path(
        &self,
        tls: &TlsConnector,
        node: NodeId,
        path: &Path,
    ) -> io::Result<ReadAheadSocket<UnixStream>> {
        let socket = ReadAheadSocket::new(UnixStream::connect(path).await?);
        self.run_handshake(async {
            let tls = tls.with_alpn(vec![CLEARTEXT_PROTOCOL.to_vec()]);
            let stream = tls.connect(tls::get_node_server_name(node), socket).await?;
            request_cleartext(stream).await.map_err(mark_node_alert)
        })
        .await
    }

    async fn connect_address(
        &self,
        tls: &TlsConnector,
        node: NodeId,
        address: SocketAddr,
    ) -> io::Result<TlsStream<ReadAheadSocket>> {
        let socket = crate::create_socket(address)?;
        crate::open_receive_window(&socket);
        let result = timeout(CONNECT_TIMEOUT, socket.connect(address)).await;
        let socket = result.map_err(|_| create_timeout_error(CONNECT_TIMEOUT))??;
        socket.set_nodelay(true)?;
        self.run_handshake(async {
            let socket = ReadAheadSocket::new(socket);
            let mut stream = tls.connect(tls::get_node_server_name(node), socket).await?;
            // In TLS 1.3 the client's handshake ends before the server checks the client certificate.
            // Wait for the server's HTTP/2 settings, so that a rejection is reported with its alert.
            if stream.fill_buf().await.map_err(mark_node_alert)?.is_empty() {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            Ok(stream)
        })
        .await
    }

    async fn run_handshake<T>(
        &self,
        handshake: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let duration = *self.handshake_timeout.lock();
        let Ok(result) = timeout(duration, handshake).await else {
            *self.handshake_timeout.lock() = MAX_HANDSHAKE_TIMEOUT.min(2 * duration);
            return Err(create_timeout_error(duration));
        };
        result.inspect(|_| *self.handshake_timeout.lock() = MIN_HANDSHAKE_TIMEOUT)
    }
}

fn create_timeout_error(duration: Duration) -> io::Error {
    io::Error::other(format!("the handshake timed out after {duration:?}"))
}

fn mark_node_alert(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::AlertReceived(_)) => {
            io::Error::new(error.kind(), NodeAlert(error.to_string()))
        }
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn handshake_timeout_doubles_until_a_slow_handshake_succeeds() {
        let dialer = NodeDialer::new();
        for expected_success in [false, false, true, false] {
            let handshake = async {
                tokio::time::sleep(3 * MIN_HANDSHAKE_TIMEOUT).await;
                Ok(())
            };
            assert_eq!(dialer.run_handshake(handshake).await.is_ok(), expected_success);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_lookup_after_the_start_of_a_call_is_reported() {
        let dialer = NodeDialer::new();
        for (duration_ms, expected) in [(1, false), (5000, true), (1, false)] {
            let (lookups, start_time) = (&dialer.lookups, Instant::now());
            lookups.send_modify(|lookups| lookups.running_count += 1);
            let look_up = async {
                let _lookup = RunningLookup { lookups, start_time };
                tokio::time::sleep(Duration::from_millis(duration_ms)).await;
            };
            assert_eq!(tokio::join!(dialer.wait_for_slow_lookup(start_time), look_up).0, expected);
        }
    }
}
