//! One connection's failure detector and round-trip measurement.
//!
//! Both ends ping, so each detects silence in its own receiving direction and closes the
//! connection. Silence is counted in ticks and not in elapsed time: a pause of this process, however
//! long, is one tick.

use std::time::Duration;

use tokio::time::Instant;

use super::error::ConnectionError;

pub(super) const PING_INTERVAL: Duration = Duration::from_secs(1);

/// Detects silence after 4 to 5 s, which outlasts three consecutive TCP retransmissions at a
/// 300 ms round trip.
const MAX_SILENT_TICKS: u32 = 4;

#[derive(Default)]
pub(super) struct Heartbeat {
    ticks_since_input: u32,
    is_reader_blocked: bool,
    /// The nonce is random, so a peer cannot appear nearer than it is by answering early.
    unanswered_ping: Option<(u32, Instant)>,
}

impl Heartbeat {
    pub(super) fn record_input(&mut self) {
        self.ticks_since_input = 0;
    }

    /// While the reader waits for the engine, missing input says nothing about the peer.
    pub(super) fn set_reader_blocked(&mut self, is_blocked: bool) {
        self.is_reader_blocked = is_blocked;
    }

    /// Returns the nonce of the ping to send. An unanswered nonce is repeated, so that a round trip
    /// longer than [`PING_INTERVAL`] is measured too.
    pub(super) fn handle_tick(&mut self, now: Instant) -> Result<u32, ConnectionError> {
        self.ticks_since_input += u32::from(!self.is_reader_blocked);
        if self.ticks_since_input > MAX_SILENT_TICKS {
            return Err(ConnectionError::Timeout(PING_INTERVAL * MAX_SILENT_TICKS));
        }
        Ok(self.unanswered_ping.get_or_insert_with(|| (rand::random(), now)).0)
    }

    /// Returns the round trip if `nonce` answers the unanswered ping.
    pub(super) fn handle_pong(&mut self, now: Instant, nonce: u32) -> Option<Duration> {
        let (_, sent_at) = self.unanswered_ping.take_if(|(expected, _)| *expected == nonce)?;
        Some(now - sent_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_is_detected_at_the_fifth_tick_after_the_last_input() {
        let mut heartbeat = Heartbeat::default();
        for _ in 0..2 {
            heartbeat.record_input();
            assert!((0..4).all(|_| heartbeat.handle_tick(Instant::now()).is_ok()));
        }
        assert!(heartbeat.handle_tick(Instant::now()).is_err());
    }

    #[test]
    fn local_pause_and_blocked_reader_are_not_silence() {
        let (mut heartbeat, start) = (Heartbeat::default(), Instant::now());
        let after_pause = start + 60 * PING_INTERVAL;
        assert!(heartbeat.handle_tick(start).is_ok());
        assert!(heartbeat.handle_tick(after_pause).is_ok());
        heartbeat.set_reader_blocked(true);
        assert!(
            (1..60).all(|tick| heartbeat.handle_tick(after_pause + tick * PING_INTERVAL).is_ok())
        );
    }

    #[test]
    fn only_the_first_matching_pong_measures_the_round_trip() {
        let (mut heartbeat, start) = (Heartbeat::default(), Instant::now());
        let nonce = heartbeat.handle_tick(start).unwrap();
        assert_eq!(heartbeat.handle_tick(start + PING_INTERVAL).unwrap(), nonce);
        let round_trip = Duration::from_millis(1500);
        assert_eq!(heartbeat.handle_pong(start + round_trip, !nonce), None);
        assert_eq!(heartbeat.handle_pong(start + round_trip, nonce), Some(round_trip));
        assert_eq!(heartbeat.handle_pong(start + round_trip, nonce), None);
    }
}
