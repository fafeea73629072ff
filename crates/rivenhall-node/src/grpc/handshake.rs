//! The TLS handshake of a client's connection, and the stream on which HTTP/2 then runs.

use std::io;
use std::time::Duration;

use rivenhall_api::{
    CLEARTEXT_PROTOCOL, ClientStream, InputMonitor, MAX_HTTP2_FRAME_BYTES, ReadAheadSocket,
    StreamSocket, accept_cleartext,
};
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::UnixStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::listener::ClientSocket;
use super::tls::ClientTls;

/// How long a rejected connection stays open, so that the client's first call learns the reason.
pub(super) const REJECTION_DURATION: Duration = Duration::from_secs(5);

/// A Unix socket's buffer does not grow by itself. The kernel limits this to `net.core.wmem_max`.
const UNIX_SEND_BUFFER_BYTES: usize = 1 << 20;

pub(super) type CertificateChain = Vec<CertificateDer<'static>>;

pub(super) trait AcceptedStream: ClientStream {
    /// See [`ReadAheadSocket::set_activity_monitor`].
    fn set_monitors(&mut self, input: InputMonitor, activity: InputMonitor);

    /// Lets one system call write a whole frame of the largest size.
    fn enable_large_frames(&mut self) {}
}

impl<S: StreamSocket> AcceptedStream for ReadAheadSocket<S> {
    fn set_monitors(&mut self, input: InputMonitor, activity: InputMonitor) {
        self.set_monitor(input);
        self.set_activity_monitor(activity);
    }
}

impl<S: StreamSocket> AcceptedStream for TlsStream<ReadAheadSocket<S>> {
    fn set_monitors(&mut self, input: InputMonitor, activity: InputMonitor) {
        self.get_mut().0.set_monitors(input, activity);
    }

    fn enable_large_frames(&mut self) {
        self.get_mut().1.set_buffer_limit(Some(2 * MAX_HTTP2_FRAME_BYTES as usize));
    }
}

/// Waits for the client's first bytes. Fails if it has left since, so that it costs no key exchange.
pub(super) async fn wait_for_hello(socket: &ClientSocket) -> io::Result<()> {
    let readiness = match socket {
        ClientSocket::Tcp(socket) => socket.ready(Interest::READABLE).await?,
        ClientSocket::Unix(socket) => socket.ready(Interest::READABLE).await?,
    };
    if readiness.is_read_closed() { Err(io::ErrorKind::ConnectionAborted.into()) } else { Ok(()) }
}

/// An error of the kind `InvalidData` is a rejection of the client.
pub(super) async fn accept_client(
    tls: &ClientTls,
    socket: ClientSocket,
) -> io::Result<(Box<dyn AcceptedStream>, CertificateChain)> {
    match socket {
        ClientSocket::Tcp(socket) => {
            socket.set_nodelay(true)?;
            let (stream, chain) = accept_tls(&tls.tcp_acceptor, socket).await?;
            Ok((Box::new(stream), chain))
        }
        ClientSocket::Unix(socket) => accept_local_client(tls, socket).await,
    }
}

async fn accept_local_client(
    tls: &ClientTls,
    socket: UnixStream,
) -> io::Result<(Box<dyn AcceptedStream>, CertificateChain)> {
    rustix::net::sockopt::set_socket_send_buffer_size(&socket, UNIX_SEND_BUFFER_BYTES)?;
    let (stream, chain) = accept_tls(&tls.unix_acceptor, socket).await?;
    if stream.get_ref().1.alpn_protocol() == Some(CLEARTEXT_PROTOCOL) {
        return Ok((Box::new(accept_cleartext(stream).await?), chain));
    }
    Ok((Box::new(stream), chain))
}

async fn accept_tls<S: StreamSocket>(
    acceptor: &TlsAcceptor,
    socket: S,
) -> io::Result<(TlsStream<ReadAheadSocket<S>>, CertificateChain)> {
    match acceptor.accept(ReadAheadSocket::new(socket)).into_fallible().await {
        Ok(stream) => {
            let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
            Ok((stream, chain))
        }
        Err((error, mut socket)) => {
            // Closing with unread input sends a reset, which can discard the TLS alert.
            let drain = async {
                socket.shutdown().await?;
                tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
            };
            let _ = timeout(REJECTION_DURATION, drain).await;
            Err(error)
        }
    }
}
