//! The timing model of an emulated link: when a chunk of a TCP stream leaves its node, and how
//! long it takes to arrive. Time is an argument; the sockets are in `proxy`.
//!
//! A proxy cannot drop packets of a stream, so loss adds the stall that TCP would: 1.25 round
//! trips, and a doubling timeout for each lost retransmission. Slow start, tail loss and TCP's
//! backoff after a partition are not emulated, and a one-way partition lets the other direction's
//! data flow.

use std::time::Duration;

use parking_lot::Mutex;
use rand::{Rng, RngExt};
use tokio::time::Instant;

/// IPv4 and TCP headers with the timestamp option.
const HEADER_BYTES: usize = 52;
/// Linux's `TCP_RTO_MIN`, which it adds to the smoothed round-trip time.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// Linux's `TCP_RTO_MAX`.
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkConditions {
    pub round_trip: Duration,
    /// The upper bound of a uniformly distributed extra delay in each direction.
    pub jitter: Duration,
    /// Per packet, independent of other packets.
    pub loss_probability: f64,
    pub mtu_bytes: usize,
}

impl LinkConditions {
    /// Draws the time from the departure of a chunk until all of its packets have arrived.
    pub(super) fn sample_delay(&self, size_bytes: usize, rng: &mut impl Rng) -> Duration {
        self.sample_transit_time(rng) + self.sample_retransmission_stall(size_bytes, rng)
    }

    /// `None` if the datagram is lost. Above the MTU, that happens if any of its IP fragments is.
    pub(super) fn sample_datagram_delay(
        &self,
        size_bytes: usize,
        rng: &mut impl Rng,
    ) -> Option<Duration> {
        self.sample_delivery(size_bytes, rng).then(|| self.sample_transit_time(rng))
    }

    fn sample_transit_time(&self, rng: &mut impl Rng) -> Duration {
        self.round_trip / 2 + self.jitter.mul_f64(rng.random())
    }

    /// Draws whether all packets of a chunk arrive.
    fn sample_delivery(&self, size_bytes: usize, rng: &mut impl Rng) -> bool {
        let packet_count = size_bytes.div_ceil(self.mtu_bytes - HEADER_BYTES);
        rng.random_bool((1.0 - self.loss_probability).powi(packet_count as i32))
    }

    fn sample_retransmission_stall(&self, size_bytes: usize, rng: &mut impl Rng) -> Duration {
        if self.sample_delivery(size_bytes, rng) {
            return Duration::ZERO;
        }
        // With RACK, the sender retransmits one round trip plus a reordering window of a quarter
        // round trip after the original transmission.
        let mut stall = self.round_trip + self.round_trip / 4;
        let mut timeout = self.round_trip + MIN_RETRANSMISSION_TIMEOUT;
        while rng.random_bool(self.loss_probability) {
            stall += timeout;
            timeout = (timeout * 2).min(MAX_RETRANSMISSION_TIMEOUT);
        }
        stall
    }
}

/// The egress bandwidth of one node, shared by all of its links.
pub(super) struct Uplink {
    bytes_per_second: f64,
    busy_until: Mutex<Instant>,
}

impl Uplink {
    pub(super) fn new(now: Instant, bandwidth_mbit_s: f64) -> Self {
        Self { bytes_per_second: bandwidth_mbit_s * 1e6 / 8.0, busy_until: Mutex::new(now) }
    }

    /// Queues a chunk for transmission and returns when its last byte leaves.
    pub(super) fn schedule_departure(&self, now: Instant, size_bytes: usize) -> Instant {
        let transmission_time = Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_second);
        let mut busy_until = self.busy_until.lock();
        *busy_until = now.max(*busy_until) + transmission_time;
        *busy_until
    }
}
