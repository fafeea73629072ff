//! Listening sockets, and an accept loop that bounds unauthenticated connections.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use rivenhall_api::create_socket;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::config::ListenAddresses;
use crate::connection_limits::ConnectionLimits;
use crate::error::{NodeError, Result};
use crate::supervisor::Supervisor;

/// After a restart, every peer and up to 4,096 clients connect at once.
const LISTEN_BACKLOG: u32 = 4096;

/// `accept` fails immediately and repeatedly while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A node's three listening sockets.
pub(crate) struct Ports {
    pub(crate) peer: Listener,
    pub(crate) grpc: Listener,
    pub(crate) http: Listener,
}

impl Ports {
    pub(crate) fn bind(addresses: ListenAddresses, limits: ConnectionLimits) -> Result<Self> {
        Ok(Self {
            peer: Listener::bind("listen.peer", addresses.peer, limits)?,
            grpc: Listener::bind("listen.grpc", addresses.grpc, limits)?,
            http: Listener::bind("listen.http", addresses.http, limits)?,
        })
    }

    /// Whether `listener` is not bound to `address`, and one of the three sockets overlaps it.
    pub(crate) fn needs_restart(&self, listener: &Listener, address: SocketAddr) -> bool {
        let mut bound_addresses =
            [&self.peer, &self.grpc, &self.http].into_iter().filter_map(Listener::get_address);
        listener.get_address() != Some(address)
            && bound_addresses.any(|bound| {
                let has_wildcard = bound.ip().is_unspecified() || address.ip().is_unspecified();
                bound.port() == address.port() && (has_wildcard || bound.ip() == address.ip())
            })
    }

    /// Returns a new socket for `listener`, unless it is bound to `address` or needs a restart.
    pub(crate) fn bind_if_moved(
        &self,
        listener: &Listener,
        address: SocketAddr,
    ) -> Result<Option<TcpListener>> {
        let is_moved =
            listener.get_address() != Some(address) && !self.needs_restart(listener, address);
        is_moved.then(|| bind_socket(listener.parameter, address)).transpose()
    }
}

/// A listening socket that can be replaced or closed. Accepted connections are not affected.
#[derive(Clone)]
pub(crate) struct Listener {
    pub(crate) limits: ConnectionLimits,
    pub(crate) parameter: &'static str,
    socket: watch::Sender<Option<Arc<TcpListener>>>,
}

impl Listener {
    pub(crate) fn bind(
        parameter: &'static str,
        address: SocketAddr,
        limits: ConnectionLimits,
    ) -> Result<Self> {
        let socket = Arc::new(bind_socket(parameter, address)?);
        Ok(Self { limits, parameter, socket: watch::Sender::new(Some(socket)) })
    }

    pub(crate) fn get_socket(&self) -> Option<Arc<TcpListener>> {
        self.socket.borrow().clone()
    }

    pub(crate) fn watch_socket(&self) -> watch::Receiver<Option<Arc<TcpListener>>> {
        self.socket.subscribe()
    }

    /// `None` closes the port.
    pub(crate) fn set_socket(&self, socket: Option<TcpListener>) {
        self.socket.send_replace(socket.map(Arc::new));
    }

    fn get_address(&self) -> Option<SocketAddr> {
        self.get_socket()?.local_addr().ok()
    }
}

/// A source of connections for [`accept_connections`].
pub(crate) trait Acceptor {
    type Socket;

    fn accept(&self) -> impl Future<Output = std::io::Result<(Self::Socket, SocketAddr)>> + Send;
}

impl Acceptor for Listener {
    type Socket = TcpStream;

    async fn accept(&self) -> std::io::Result<(TcpStream, SocketAddr)> {
        let mut replacements = self.socket.subscribe();
        loop {
            let socket = self.get_socket();
            let accept = OptionFuture::from(socket.as_deref().map(TcpListener::accept));
            tokio::select! {
                Some(result) = accept => return result,
                _ = replacements.changed() => {}
            }
        }
    }
}

fn bind_socket(parameter: &'static str, address: SocketAddr) -> Result<TcpListener> {
    let listener = create_socket(address).and_then(|socket| {
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    });
    listener.map_err(|error| NodeError::Listen { parameter, address, error })
}

/// Runs `handle_connection` in a task per connection. At `max_task_count` another task is
/// aborted; refusing the newest would let idle connections lock everybody else out.
/// `list_member_addresses` names an address once for each connection from it that has priority.
pub(crate) async fn accept_connections<A: Acceptor, F: Future<Output = ()> + Send + 'static>(
    listener: A,
    max_task_count: usize,
    supervisor: Supervisor,
    list_member_addresses: impl Fn() -> Vec<IpAddr>,
    handle_connection: impl Fn(A::Socket, SocketAddr) -> F,
) {
    let mut tasks = Vec::<(IpAddr, AbortOnDropHandle<()>)>::new();
    loop {
        match listener.accept().await {
            Ok((socket, remote_address)) => {
                tasks.retain(|(_, task)| !task.is_finished());
                let task = supervisor.spawn_child(handle_connection(socket, remote_address));
                tasks.push((get_source(remote_address.ip()), task));
                if tasks.len() > max_task_count {
                    let sources = Vec::from_iter(tasks.iter().map(|&(source, _)| source));
                    let index = select_evicted_index(&sources, &list_member_addresses());
                    let (_, task) = tasks.remove(index);
                    task.abort();
                    // Its descriptor is closed before the next one is opened.
                    let _ = task.await;
                }
            }
            Err(error) if error.kind() == std::io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// One IPv6 host can use every address of its /64 prefix.
fn get_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & (u128::MAX << 64)).into(),
        address => address,
    }
}

/// Selects the oldest connection of the source that has the most beyond its entries in
/// `member_addresses`. So a host that floods the port evicts only its own, and no number of hosts
/// evicts a member's. `sources` is ordered from the oldest.
fn select_evicted_index(sources: &[IpAddr], member_addresses: &[IpAddr]) -> usize {
    let mut counts = HashMap::<IpAddr, isize>::new();
    for &address in member_addresses {
        *counts.entry(get_source(address)).or_default() -= 1;
    }
    for &source in sources {
        *counts.entry(source).or_default() += 1;
    }
    let index = (0..sources.len()).min_by_key(|&index| Reverse(counts[&sources[index]]));
    index.expect("a port above its limit has a connection")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_connection_of_the_busiest_source_is_evicted() {
        for (addresses, expected_index) in [
            (["192.0.2.1", "192.0.2.2", "192.0.2.3"], 0),
            (["192.0.2.1", "192.0.2.2", "192.0.2.2"], 1),
            (["::ffff:192.0.2.1", "::ffff:192.0.2.2", "192.0.2.2"], 1),
            (["2001:db8:0:1::1", "2001:db8::1", "2001:db8::2"], 1),
        ] {
            let sources = addresses.map(|address| get_source(address.parse().unwrap()));
            assert_eq!(select_evicted_index(&sources, &[]), expected_index, "{addresses:?}");
        }
    }
}
