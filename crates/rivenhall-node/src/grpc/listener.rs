//! The sockets on which clients connect: `listen.grpc`, and `grpc_socket` if that is set.

use std::fs::{self, Permissions};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;

use futures::future::OptionFuture;
use tokio::net::{TcpStream, UnixListener, UnixStream};
use tokio::sync::Mutex;

use crate::error::{NodeError, Result};
use crate::listener::{Acceptor, Listener};

/// Stands for every client of the Unix socket, in logs and in the limit on handshakes.
const UNIX_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

pub(crate) struct ClientListener {
    pub(super) tcp: Listener,
    /// Closed together with `tcp`.
    unix: Mutex<Option<UnixListener>>,
}

pub(crate) enum ClientSocket {
    Tcp(TcpStream),
    Unix(UnixStream),
}

impl ClientListener {
    pub(crate) fn new(tcp: Listener, socket_path: Option<&Path>) -> Result<Self> {
        let bind = |path| {
            bind_path(path).map_err(|error| NodeError::from_io("bind grpc_socket", path, error))
        };
        Ok(Self { tcp, unix: socket_path.map(bind).transpose()?.into() })
    }
}

fn bind_path(path: &Path) -> io::Result<UnixListener> {
    // A socket file outlives its process. Any other file, and a socket in use, makes `bind` fail.
    let is_stale = fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket())
        && std::os::unix::net::UnixStream::connect(path)
            .is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused);
    if is_stale {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    // As on a port, every user may connect, and the client's certificate decides.
    fs::set_permissions(path, Permissions::from_mode(0o666))?;
    Ok(listener)
}

impl Acceptor for ClientListener {
    type Socket = ClientSocket;

    async fn accept(&self) -> io::Result<(ClientSocket, SocketAddr)> {
        let (mut unix, mut tcp_sockets) = (self.unix.lock().await, self.tcp.watch_socket());
        loop {
            let accept_unix = OptionFuture::from(unix.as_ref().map(UnixListener::accept));
            tokio::select! {
                result = self.tcp.accept() => {
                    return result.map(|(socket, address)| (ClientSocket::Tcp(socket), address));
                }
                Some(result) = accept_unix => {
                    return result.map(|(socket, _)| (ClientSocket::Unix(socket), UNIX_ADDRESS));
                }
                _ = tcp_sockets.wait_for(Option::is_none), if unix.is_some() => *unix = None,
            }
        }
    }
}
