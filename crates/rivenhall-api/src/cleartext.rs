//! HTTP/2 without encryption on a Unix socket, after the same mutual TLS handshake as on TCP.
//!
//! The kernel protects the bytes, but a process that relayed the handshake could take over the
//! connection afterwards. So the client states its user ID within TLS, and the node compares that
//! with the socket's other end. A relay must then run as the user who can read the client's key.
//!
//! Each side sends its first cleartext byte only once the other has stopped reading TLS records.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio_rustls::{client, server};

use crate::ReadAheadSocket;

/// The ALPN identifier. A node offers it only on its Unix socket.
pub const CLEARTEXT_PROTOCOL: &[u8] = b"rivenhall-h2c";

type Socket = ReadAheadSocket<UnixStream>;

/// What HTTP/2 runs on: TLS over either kind of socket, or a Unix socket alone.
pub trait ClientStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ClientStream for T {}

pub(crate) async fn request_cleartext(mut stream: client::TlsStream<Socket>) -> io::Result<Socket> {
    let user_id = rustix::process::geteuid().as_raw();
    let result = send_user_id(&mut stream, user_id).await;
    // The alert of a node that has closed the connection says more than the failed write.
    let seen_user_id = stream.read_u32().await?;
    result?;
    check_user_ids(user_id, seen_user_id)?;
    let mut socket = stream.into_inner().0;
    socket.disable_read_ahead();
    socket.write_u8(0).await?;
    Ok(socket)
}

pub async fn accept_cleartext(mut stream: server::TlsStream<Socket>) -> io::Result<Socket> {
    let seen_user_id = stream.get_ref().0.get_ref().peer_cred()?.uid();
    // The response lets the client send cleartext, which rustls must not read with this record.
    let user_id = stream.read_u32().await?;
    send_user_id(&mut stream, seen_user_id).await?;
    check_user_ids(user_id, seen_user_id)?;
    let mut socket = stream.into_inner().0;
    socket.disable_read_ahead();
    socket.read_u8().await?;
    Ok(socket)
}

async fn send_user_id(stream: &mut impl ClientStream, user_id: u32) -> io::Result<()> {
    stream.write_u32(user_id).await?;
    stream.flush().await
}

fn check_user_ids(user_id: u32, seen_user_id: u32) -> io::Result<()> {
    if user_id == seen_user_id {
        return Ok(());
    }
    let message = format!(
        "the client runs as user ID {user_id}, but the node's socket is connected to user ID \
         {seen_user_id}; use listen.grpc through a proxy or across user namespaces"
    );
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}
