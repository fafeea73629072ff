//! The TCP congestion control, buffers and statistics of peer connections.
//!
//! The options are set before a connection is established. A socket that starts with BBR keeps
//! pacing its packets on some kernels, whatever replaces it.

use std::convert::Infallible;
use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Once;
use std::time::Duration;

use rivenhall_protocol::InvalidInput;
use rustix::net::sockopt::set_tcp_congestion;
use tokio::net::TcpStream;

use crate::config::NetworkConfig;
use crate::listener::create_socket;

/// Loss-based algorithms cannot fill a long link that loses packets.
const BBR: &str = "bbr";
/// Below the 10 s after which BBR measures the round trip again.
const BBR_RESTART_INTERVAL: Duration = Duration::from_secs(8);
/// The most that a sender has in flight with Linux's default limits.
const RECEIVE_WINDOW_BYTES: libc::c_int = 4 << 20;
/// A third of a second at 100 kB/s. Bytes in flight do not count.
const MAX_UNSENT_BYTES: libc::c_int = 32 << 10;

pub(crate) struct SocketOptions {
    /// `None` leaves the system's default.
    congestion_control: Option<String>,
    failure_warning: Once,
}

impl SocketOptions {
    /// Applies `config` to `listener`, whose connections inherit it.
    pub(crate) fn new(
        config: &NetworkConfig,
        listener: &(impl AsFd + AsRawFd),
    ) -> Result<Self, InvalidInput> {
        open_receive_window(listener);
        limit_unsent_bytes(listener);
        let name = config.congestion_control.as_deref().unwrap_or(BBR);
        let Err(error) = set_tcp_congestion(listener, name) else {
            return Ok(Self {
                congestion_control: Some(name.to_owned()),
                failure_warning: Once::new(),
            });
        };
        let cause = format!("{error}; see `sysctl net.ipv4.tcp_allowed_congestion_control`");
        if config.congestion_control.is_some() {
            return Err(InvalidInput::new("network.congestion_control", name, cause));
        }
        tracing::warn!("cannot select {name}, so long links with loss will be slow: {cause}");
        Ok(Self { congestion_control: None, failure_warning: Once::new() })
    }

    /// Every 10 s, BBR cuts its window to 4 packets for over 200 ms to drain the path's queue. A
    /// stream below the path's capacity has built none, and only stalls. A restart resets that timer
    /// and keeps the window (`journal/congestion-control.md`).
    pub(super) async fn restart_bbr_periodically(&self, socket: impl AsFd) -> Infallible {
        if self.congestion_control.as_deref() != Some(BBR) {
            return std::future::pending().await;
        }
        // A new connection's minimum round trip is current.
        let mut is_allowed = true;
        loop {
            if is_allowed {
                // Selecting the current algorithm has no effect, and every kernel allows Reno.
                self.log_failure(set_tcp_congestion(&socket, "reno"));
                self.log_failure(set_tcp_congestion(&socket, BBR));
            }
            tokio::time::sleep(BBR_RESTART_INTERVAL).await;
            is_allowed = read_statistics(&socket.as_fd()).is_ok_and(|it| it.allows_bbr_restart());
        }
    }

    pub(super) async fn connect(&self, address: SocketAddr) -> io::Result<TcpStream> {
        let socket = create_socket(address)?;
        open_receive_window(&socket);
        limit_unsent_bytes(&socket);
        if let Some(name) = &self.congestion_control {
            self.log_failure(set_tcp_congestion(&socket, name));
        }
        socket.connect(address).await
    }

    /// The congestion control affects only speed, so a failure to set it closes no connection.
    fn log_failure<T>(&self, result: Result<T, impl Display>) -> Option<T> {
        if let Err(error) = &result {
            self.failure_warning.call_once(|| {
                tracing::warn!(
                    %error,
                    "cannot set the congestion control of a peer connection, so it may be slow; \
                     check `ip route` for `congctl lock`"
                );
            });
        }
        result.ok()
    }
}

/// A connection that takes over from a failed relay would need five round trips to grow its window
/// from 64 KiB. Raising the low-water mark enlarges the buffer, which takes no memory while empty.
/// `SO_RCVBUF` would instead fix it at `net.core.rmem_max`, often 208 KiB.
fn open_receive_window(socket: &impl AsRawFd) {
    for value in [RECEIVE_WINDOW_BYTES, 1] {
        // Without the first call the window only grows later. Without the second, reads would block.
        if set_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value).is_err() {
            assert_eq!(
                value, RECEIVE_WINDOW_BYTES,
                "a socket that raised SO_RCVLOWAT can lower it"
            );
            return;
        }
    }
}

/// Keeps a slow link's backlog in the send queue, where a priority message can overtake it.
fn limit_unsent_bytes(socket: &impl AsRawFd) {
    // A failure affects only the latency of a saturated link.
    let _ = set_option(socket, libc::SOL_TCP, libc::TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
}

#[expect(unsafe_code, reason = "rustix has neither SO_RCVLOWAT nor TCP_NOTSENT_LOWAT")]
fn set_option(
    socket: &impl AsRawFd,
    level: libc::c_int,
    name: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes at `pointer`, which are those of `value`.
    let status = unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, length) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// The counts wrap.
#[derive(Clone, Copy, Default)]
pub(super) struct TcpStatistics {
    pub(super) sent_count: u32,
    pub(super) retransmission_count: u32,
    /// Retransmission timeouts, and retransmissions that have proved spurious.
    pub(super) stall_count: u32,
    /// The round trip beyond its minimum.
    pub(super) queue_delay: Duration,
    pub(super) min_round_trip: Duration,
    pub(super) segment_bytes: usize,
}

impl TcpStatistics {
    /// A restart takes the socket's minimum round trip, which is up to five minutes old. BBR's window
    /// covers twice that time, so it collapses on a route that has become twice as long.
    fn allows_bbr_restart(&self) -> bool {
        self.queue_delay <= self.min_round_trip / 4
    }
}

#[expect(unsafe_code, reason = "neither rustix nor socket2 has TCP_INFO")]
pub(super) fn read_statistics(socket: &impl AsRawFd) -> io::Result<TcpStatistics> {
    // SAFETY: the struct has only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (pointer, mut length) =
        ((&raw mut info).cast(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes at `pointer`, which are those of `info`.
    let status = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, pointer, &mut length)
    };
    if status != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(TcpStatistics {
        sent_count: info.tcpi_data_segs_out,
        retransmission_count: info.tcpi_total_retrans,
        stall_count: info.tcpi_dsack_dups.wrapping_add(info.tcpi_total_rto.into()),
        queue_delay: Duration::from_micros(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into()),
        min_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        segment_bytes: info.tcpi_snd_mss as usize,
    })
}

#[cfg(test)]
mod tests {
    use rustix::net::sockopt::{socket_recv_buffer_size, tcp_congestion};
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn bbr_is_not_restarted_with_an_outdated_minimum_round_trip() {
        let verdicts = [(200, 10), (20, 10), (20, 80)].map(|(minimum_ms, increase_ms)| {
            let [min_round_trip, queue_delay] =
                [minimum_ms, increase_ms].map(Duration::from_millis);
            TcpStatistics { min_round_trip, queue_delay, ..Default::default() }.allows_bbr_restart()
        });
        assert_eq!(verdicts, [true, false, false]);
    }

    #[tokio::test]
    async fn both_ends_get_the_options_and_an_unknown_algorithm_is_an_error() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let create_options = |name: &str| {
            SocketOptions::new(
                &NetworkConfig {
                    congestion_control: Some(name.into()),
                    ..NetworkConfig::default()
                },
                &listener,
            )
        };
        assert_eq!(create_options("none").err().unwrap().parameter, "network.congestion_control");
        // Every kernel allows Reno.
        let options = create_options("reno").unwrap();
        let dialed = options.connect(listener.local_addr().unwrap()).await.unwrap();
        for socket in [dialed, listener.accept().await.unwrap().0] {
            assert_eq!(tcp_congestion(&socket).unwrap(), "reno");
            assert!(socket_recv_buffer_size(&socket).unwrap() >= 1 << 20);
        }
    }
}
