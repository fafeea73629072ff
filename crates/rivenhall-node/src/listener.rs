//! Listening sockets, and an accept loop that bounds unauthenticated connections.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_util::task::AbortOnDropHandle;

use crate::error::{NodeError, Result};
use crate::supervisor::Supervisor;

/// After a restart, every peer and up to 4,096 clients connect at once.
const LISTEN_BACKLOG: u32 = 4096;

/// `accept` fails immediately and repeatedly while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) fn create_socket(address: SocketAddr) -> std::io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

pub(crate) fn bind_listener(parameter: &'static str, address: SocketAddr) -> Result<TcpListener> {
    let listener = create_socket(address).and_then(|socket| {
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    });
    listener.map_err(|error| NodeError::Listen { parameter, address, error })
}

/// Runs `handle_connection` in a task per connection. At `max_task_count` the oldest task is
/// aborted; refusing the newest would let idle connections lock everybody else out.
pub(crate) async fn accept_connections<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    max_task_count: usize,
    supervisor: Supervisor,
    handle_connection: impl Fn(TcpStream, SocketAddr) -> F,
) {
    let mut tasks = VecDeque::<AbortOnDropHandle<()>>::new();
    loop {
        match listener.accept().await {
            Ok((socket, remote_address)) => {
                tasks.retain(|task| !task.is_finished());
                if tasks.len() == max_task_count {
                    tasks.pop_front();
                }
                tasks.push_back(supervisor.spawn_child(handle_connection(socket, remote_address)));
            }
            Err(error) if error.kind() == std::io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
