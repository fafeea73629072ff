//! The TCP congestion control and receive window of peer connections.
//!
//! Both are set before a connection is established. A socket that starts with BBR keeps pacing its
//! packets on some kernels, whatever replaces it.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use rivenhall_protocol::InvalidInput;
use rustix::net::sockopt::set_tcp_congestion;
use tokio::net::{TcpStream, lookup_host};

use crate::config::NetworkConfig;
use crate::listener::create_socket;

/// Loss-based algorithms cannot fill a long link that loses packets.
const BBR: &str = "bbr";
/// Below the 10 s after which BBR measures the round trip again.
const BBR_RESTART_INTERVAL: Duration = Duration::from_secs(8);
/// The most that a sender has in flight with Linux's default limits.
const RECEIVE_WINDOW_BYTES: libc::c_int = 4 << 20;

pub(crate) struct SocketOptions {
    /// `None` leaves the system's default.
    congestion_control: Option<String>,
}

impl SocketOptions {
    /// Applies `config` to `listener`, whose connections inherit it.
    pub(crate) fn new(
        config: &NetworkConfig,
        listener: &(impl AsFd + AsRawFd),
    ) -> Result<Self, InvalidInput> {
        open_receive_window(listener);
        let name = config.congestion_control.as_deref().unwrap_or(BBR);
        let Err(error) = set_tcp_congestion(listener, name) else {
            return Ok(Self { congestion_control: Some(name.to_owned()) });
        };
        let cause = format!("{error}; see `sysctl net.ipv4.tcp_allowed_congestion_control`");
        if config.congestion_control.is_some() {
            return Err(InvalidInput::new("network.congestion_control", name, cause));
        }
        tracing::warn!("cannot select {name}, so long links with loss will be slow: {cause}");
        Ok(Self { congestion_control: None })
    }

    /// Every 10 s, BBR cuts its window to 4 packets for over 200 ms to drain the path's queue. A
    /// stream below the path's capacity has built none, and only stalls. A restart resets that timer
    /// and keeps the window (`journal/congestion-control.md`).
    pub(super) fn restart_bbr_periodically(
        &self,
        socket: &TcpStream,
    ) -> impl Future<Output = io::Result<Infallible>> + use<> {
        let has_bbr = self.congestion_control.as_deref() == Some(BBR);
        let socket = has_bbr.then(|| socket.as_fd().try_clone_to_owned());
        async move {
            let Some(socket) = socket.transpose()? else { return std::future::pending().await };
            loop {
                // Selecting the current algorithm has no effect, and every kernel allows Reno.
                set_tcp_congestion(&socket, "reno")?;
                set_tcp_congestion(&socket, BBR)?;
                tokio::time::sleep(BBR_RESTART_INTERVAL).await;
            }
        }
    }

    /// Tries each address of `host_and_port` in turn.
    pub(super) async fn connect(&self, host_and_port: &str) -> io::Result<TcpStream> {
        let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in lookup_host(host_and_port).await? {
            result = self.connect_address(address).await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    async fn connect_address(&self, address: SocketAddr) -> io::Result<TcpStream> {
        let socket = create_socket(address)?;
        open_receive_window(&socket);
        if let Some(name) = &self.congestion_control {
            set_tcp_congestion(&socket, name)?;
        }
        socket.connect(address).await
    }
}

/// A connection that takes over from a failed relay would need five round trips to grow its window
/// from 64 KiB. Raising the low-water mark enlarges the buffer, which takes no memory while empty.
/// `SO_RCVBUF` would instead fix it at `net.core.rmem_max`, often 208 KiB.
#[expect(unsafe_code, reason = "neither rustix nor socket2 has SO_RCVLOWAT")]
fn open_receive_window(socket: &impl AsRawFd) {
    for value in [RECEIVE_WINDOW_BYTES, 1] {
        let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
        // SAFETY: the kernel reads `length` bytes at `pointer`, which are those of `value`.
        let status = unsafe {
            libc::setsockopt(
                socket.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_RCVLOWAT,
                pointer,
                length,
            )
        };
        assert_eq!(status, 0, "every TCP socket accepts SO_RCVLOWAT");
    }
}

#[cfg(test)]
mod tests {
    use rustix::net::sockopt::{socket_recv_buffer_size, tcp_congestion};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn both_ends_get_the_options_and_an_unknown_algorithm_is_an_error() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let create_options = |name: &str| {
            SocketOptions::new(&NetworkConfig { congestion_control: Some(name.into()) }, &listener)
        };
        assert_eq!(create_options("none").err().unwrap().parameter, "network.congestion_control");
        // Every kernel allows Reno.
        let options = create_options("reno").unwrap();
        let dialed = options.connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        for socket in [dialed, listener.accept().await.unwrap().0] {
            assert_eq!(tcp_congestion(&socket).unwrap(), "reno");
            assert!(socket_recv_buffer_size(&socket).unwrap() >= 1 << 20);
        }
    }
}
