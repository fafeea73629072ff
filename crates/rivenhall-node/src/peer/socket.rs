//! The TCP congestion control, buffers and statistics of peer connections.
//!
//! The options are set before a connection is established. A socket that starts with BBR keeps
//! pacing its packets on some kernels, whatever replaces it.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Once;
use std::time::Duration;

use rivenhall_api::{create_socket, open_receive_window, set_socket_option};
use rivenhall_protocol::InvalidInput;
use rustix::net::sockopt::{set_socket_send_buffer_size, set_tcp_congestion};
use tokio::net::TcpStream;

use super::window::MAX_WINDOW_BYTES;
use crate::config::NetworkConfig;

/// Loss-based algorithms cannot fill a long link that loses packets.
const BBR: &str = "bbr";
/// Values of `tcpi_ca_state` in `linux/tcp.h`.
const TCP_CA_RECOVERY: u8 = 3;
const TCP_CA_LOSS: u8 = 4;
/// A third of a second at 100 kB/s. Bytes in flight do not count.
pub(super) const MAX_UNSENT_BYTES: libc::c_int = 32 << 10;

pub(crate) struct SocketOptions {
    /// `None` leaves the system's default.
    congestion_control: Option<String>,
    /// In bytes per second.
    pub(super) max_remote_rate: u64,
    can_enlarge_send_buffer: bool,
    failure_warning: Once,
}

impl SocketOptions {
    /// Applies `config` to `listener`, whose connections inherit it.
    pub(crate) fn new(config: &NetworkConfig, listener: &impl AsFd) -> Result<Self, InvalidInput> {
        open_receive_window(listener);
        limit_unsent_bytes(listener);
        let name = config.congestion_control.as_deref().unwrap_or(BBR);
        let create_options = |congestion_control| Self {
            congestion_control,
            max_remote_rate: config.max_remote_rate.as_u64(),
            can_enlarge_send_buffer: can_enlarge_send_buffer().unwrap_or(false),
            failure_warning: Once::new(),
        };
        let Err(error) = set_tcp_congestion(listener, name) else {
            return Ok(create_options(Some(name.to_owned())));
        };
        let cause = format!("{error}; see `sysctl net.ipv4.tcp_allowed_congestion_control`");
        if config.congestion_control.is_some() {
            return Err(InvalidInput::new("network.congestion_control", name, cause));
        }
        tracing::warn!("cannot select {name}, so long links with loss will be slow: {cause}");
        Ok(create_options(None))
    }

    pub(super) fn uses_bbr(&self) -> bool {
        self.congestion_control.as_deref() == Some(BBR)
    }

    /// Resets BBR's state. The window stays, unless a recovery has lowered it.
    pub(super) fn restart_bbr(&self, socket: impl AsFd) {
        // Selecting the current algorithm has no effect, and every kernel allows Reno.
        self.log_failure(set_tcp_congestion(&socket, "reno"));
        self.log_failure(set_tcp_congestion(&socket, BBR));
    }

    /// For a connection to another region. A failure affects only its speed.
    pub(super) fn configure_remote(&self, socket: &impl AsFd) {
        // A window that is kept describes the path as it was, so it must not leave in one burst.
        let rate = self.max_remote_rate.try_into().unwrap_or(libc::c_int::MAX);
        let _ = set_socket_option(socket, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, rate);
        if self.can_enlarge_send_buffer {
            let _ = set_socket_send_buffer_size(socket, MAX_WINDOW_BYTES);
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

/// The send buffer grows by itself only to the limit of `tcp_wmem`, and its bookkeeping counts against
/// that. `SO_SNDBUF` allows twice its value, up to `wmem_max`, and ends the automatic growth.
fn can_enlarge_send_buffer() -> Option<bool> {
    let read_limit = |name: &str| -> Option<usize> {
        let text = std::fs::read_to_string(format!("/proc/sys/net/{name}")).ok()?;
        text.split_whitespace().last()?.parse().ok()
    };
    Some(2 * read_limit("core/wmem_max")?.min(MAX_WINDOW_BYTES) > read_limit("ipv4/tcp_wmem")?)
}

/// Keeps a slow link's backlog in the send queue, where a priority message can overtake it.
fn limit_unsent_bytes(socket: &impl AsFd) {
    // A failure affects only the latency of a saturated link.
    let _ = set_socket_option(socket, libc::SOL_TCP, libc::TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PacketCounts {
    pub(super) sent_count: u64,
    pub(super) lost_count: u64,
}

impl PacketCounts {
    /// More loss than one packet in 16 is congestion or an outage. The margin keeps chance from
    /// reaching that ratio in a small sample.
    pub(super) fn is_congested(self) -> bool {
        self.lost_count > 4 + self.sent_count / 16
    }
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
    /// The congestion window, and the part of it that is in use. Both count packets.
    pub(super) window_count: usize,
    pub(super) unacknowledged_count: usize,
    pub(super) unsent_bytes: usize,
    /// From a loss or a timeout.
    pub(super) is_recovering: bool,
    /// Before Linux 6.7, this is the only sign of a timeout.
    pub(super) is_timed_out: bool,
}

impl TcpStatistics {
    pub(super) fn window_bytes(&self) -> usize {
        self.window_count * self.segment_bytes
    }

    /// A route that has become longer looks the same.
    pub(super) fn has_queue(&self) -> bool {
        self.queue_delay > self.min_round_trip / 4
    }

    /// Each retransmission counts as a loss.
    pub(super) fn count_packets_since(&self, earlier: Self) -> PacketCounts {
        PacketCounts {
            sent_count: self.sent_count.wrapping_sub(earlier.sent_count).into(),
            lost_count: self.retransmission_count.wrapping_sub(earlier.retransmission_count).into(),
        }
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
        window_count: info.tcpi_snd_cwnd as usize,
        unacknowledged_count: info.tcpi_unacked as usize,
        unsent_bytes: info.tcpi_notsent_bytes as usize,
        is_recovering: info.tcpi_ca_state >= TCP_CA_RECOVERY,
        is_timed_out: info.tcpi_ca_state == TCP_CA_LOSS,
    })
}

#[cfg(test)]
mod tests {
    use rustix::net::sockopt::{socket_recv_buffer_size, socket_send_buffer_size, tcp_congestion};
    use tokio::net::TcpListener;

    use super::*;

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
            let initial_bytes = socket_send_buffer_size(&socket).unwrap();
            options.configure_remote(&socket);
            assert!(socket_send_buffer_size(&socket).unwrap() >= initial_bytes);
        }
    }
}
