//! What TCP adds to the latency of a link across regions: slow start, a limit on the bytes in
//! flight, and retransmissions. As with BBR, neither loss nor an idle period shrinks the window.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;

use crate::network::Traffic;
use crate::random::Random;

/// Linux's initial congestion window.
const INITIAL_PACKET_COUNT: usize = 10;
/// Its initial receive window, and its largest send buffer, without the node's socket options.
const INITIAL_WINDOW_BYTES: usize = 128 << 10;
const MAX_WINDOW_BYTES: usize = 4 << 20;
/// Per round trip, while a node sends padding.
const PADDING_GROWTH_FACTOR: f64 = 5.0 / 3.0;
/// Beyond the round trip: until later packets have revealed a loss.
const LOSS_DETECTION_DELAY: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, Debug)]
pub struct TcpModel {
    pub packet_bytes: usize,
    /// Per packet, and below 1.
    pub loss_probability: f64,
    /// Whether live batches and acks take datagrams with parity instead, if there is loss.
    pub uses_parity: bool,
}

impl TcpModel {
    fn get_initial_window_bytes(self) -> usize {
        INITIAL_WINDOW_BYTES.min(INITIAL_PACKET_COUNT * self.packet_bytes)
    }
}

/// One direction of a connection.
#[derive(Default)]
pub(crate) struct TcpStream {
    /// Beyond the initial window.
    window_growth_bytes: usize,
    /// The size of each piece in flight, and when it will be acknowledged. Pieces leave in order.
    in_flight: VecDeque<(usize, Duration)>,
    in_flight_bytes: usize,
    sent_at: Duration,
    /// The space in the packet that was sent then.
    packet_remaining_bytes: usize,
    /// When the first batch was written, which starts the padding that opens the window.
    pub(crate) padding_started_at: Option<Duration>,
}

impl TcpStream {
    /// As after a long period of light load.
    pub(crate) fn with_open_window() -> Self {
        let padding_started_at = Some(Duration::ZERO);
        Self { window_growth_bytes: MAX_WINDOW_BYTES, padding_started_at, ..Self::default() }
    }

    /// Returns when the last packet that the receiver needs is sent.
    pub(crate) fn send_bytes(
        &mut self,
        now: Duration,
        mut size_bytes: usize,
        round_trip: Duration,
        model: TcpModel,
        random: &mut Random,
        traffic: &mut Traffic,
    ) -> Duration {
        let mut completed_at = now;
        traffic.cross_region_bytes += size_bytes;
        if let Some(started_at) = self.padding_started_at {
            let round_count = now.saturating_sub(started_at).div_duration_f64(round_trip).floor();
            let factor = PADDING_GROWTH_FACTOR.powf(round_count) - 1.0;
            let growth_bytes = (model.get_initial_window_bytes() as f64 * factor) as usize;
            self.window_growth_bytes =
                self.window_growth_bytes.max(growth_bytes.min(MAX_WINDOW_BYTES));
        }
        while size_bytes > 0 {
            let mut sent_at = self.wait_for_window(now.max(self.sent_at), model);
            if std::mem::replace(&mut self.sent_at, sent_at) < sent_at
                || self.packet_remaining_bytes == 0
            {
                self.packet_remaining_bytes = model.packet_bytes;
                traffic.cross_region_packet_count += 1;
                while random.random_bool(model.loss_probability) {
                    sent_at += round_trip + LOSS_DETECTION_DELAY;
                }
            }
            let piece_bytes = size_bytes.min(self.packet_remaining_bytes);
            size_bytes -= piece_bytes;
            self.packet_remaining_bytes -= piece_bytes;
            self.in_flight_bytes += piece_bytes;
            self.in_flight.push_back((piece_bytes, sent_at + round_trip));
            completed_at = completed_at.max(sent_at);
        }
        completed_at
    }

    /// Returns the first time from `time` on at which the window has space.
    fn wait_for_window(&mut self, mut time: Duration, model: TcpModel) -> Duration {
        while let Some(&(size_bytes, acknowledged_at)) = self.in_flight.front()
            && let window_bytes =
                MAX_WINDOW_BYTES.min(model.get_initial_window_bytes() + self.window_growth_bytes)
            && (acknowledged_at <= time || self.in_flight_bytes >= window_bytes)
        {
            if window_bytes < MAX_WINDOW_BYTES.min(2 * self.in_flight_bytes) {
                self.window_growth_bytes += size_bytes;
            }
            time = time.max(acknowledged_at);
            self.in_flight_bytes -= size_bytes;
            self.in_flight.pop_front();
        }
        time
    }
}
