//! One connection's failure detector and round-trip measurement.
//!
//! Both ends send keepalives, so each detects silence in its receiving direction and closes the
//! connection. Silence is counted in ticks and not in elapsed time: a pause of this process, however
//! long, is one tick.

use std::time::Duration;

use rivenhall_protocol::Committee;
use tokio::time::Instant;

use super::error::ConnectionError;
use super::frame::FrameHeader;

/// Up to 128 nodes, like the times below. At 1,000 nodes they are 8 times as long.
const TICK_INTERVAL: Duration = Duration::from_secs(1);

/// Detects silence after 4 to 5 s, which outlasts three consecutive TCP retransmissions at a
/// 300 ms round trip.
const MAX_SILENT_TICKS: u32 = 4;

/// A keepalive follows 2 to 3 s without output. The replica probes every peer every 2 s (C1), which
/// leaves 2 s for retransmissions, so only a stalled or halted engine needs one.
const KEEPALIVE_TICKS: u32 = 3;

/// The time between pings doubles up to this while the round trip is steady.
const MAX_PING_TICKS: u32 = 16;
/// No round trip is steady on a busy machine. At this rate, the pings and pongs of both ends are half
/// as many packets as the probes.
const MAX_UNSTEADY_PING_TICKS: u32 = 8;

/// A change of the round trip by this much says nothing about the link.
const SCHEDULING_JITTER: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(super) struct Heartbeat {
    pub(super) tick_interval: Duration,
    ticks_since_input: u32,
    ticks_since_output: u32,
    ticks_since_ping: u32,
    /// The present time between pings.
    ping_ticks: u32,
    round_trip: Duration,
    /// While the reader waits for the engine, missing input says nothing about the peer.
    pub(super) engine_wait_count: u32,
    /// The nonce is random, so a peer cannot appear nearer than it is by answering early.
    unanswered_ping: Option<(u32, Instant)>,
}

impl Heartbeat {
    pub(super) fn new(committee: &Committee) -> Self {
        Self {
            tick_interval: TICK_INTERVAL * committee.period_factor().div_ceil(2),
            ..Self::default()
        }
    }

    pub(super) fn record_input(&mut self) {
        self.ticks_since_input = 0;
    }

    pub(super) fn record_output(&mut self) {
        self.ticks_since_output = 0;
    }

    /// Returns the frame to send, if any. An unanswered ping is not replaced, so that a round trip
    /// longer than a tick is measured too.
    pub(super) fn handle_tick(
        &mut self,
        now: Instant,
    ) -> Result<Option<FrameHeader>, ConnectionError> {
        self.ticks_since_input += u32::from(self.engine_wait_count == 0);
        if self.ticks_since_input > MAX_SILENT_TICKS {
            return Err(ConnectionError::Timeout(self.tick_interval * MAX_SILENT_TICKS));
        }
        self.ticks_since_output += 1;
        self.ticks_since_ping += 1;
        if self.unanswered_ping.is_none() && self.ticks_since_ping >= self.ping_ticks {
            let nonce = rand::random();
            (self.unanswered_ping, self.ticks_since_ping) = (Some((nonce, now)), 0);
            return Ok(Some(FrameHeader::Ping { nonce }));
        }
        Ok((self.ticks_since_output >= KEEPALIVE_TICKS).then_some(FrameHeader::Keepalive))
    }

    /// Returns the round trip if `nonce` answers the unanswered ping.
    pub(super) fn handle_pong(&mut self, now: Instant, nonce: u32) -> Option<Duration> {
        let (_, sent_at) = self.unanswered_ping.take_if(|(expected, _)| *expected == nonce)?;
        let previous = std::mem::replace(&mut self.round_trip, now - sent_at);
        let is_steady = self.round_trip.abs_diff(previous) <= previous / 8 + SCHEDULING_JITTER;
        let max_ticks = if is_steady { MAX_PING_TICKS } else { MAX_UNSTEADY_PING_TICKS };
        self.ping_ticks = (2 * self.ping_ticks).clamp(1, max_ticks);
        Some(self.round_trip)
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
        let after_pause = start + 60 * TICK_INTERVAL;
        assert!(heartbeat.handle_tick(start).is_ok());
        assert!(heartbeat.handle_tick(after_pause).is_ok());
        heartbeat.engine_wait_count = 1;
        assert!(
            (1..60).all(|tick| heartbeat.handle_tick(after_pause + tick * TICK_INTERVAL).is_ok())
        );
    }

    /// One character per tick of an idle link: a ping, a keepalive or nothing.
    fn record_frames(get_round_trip_ms: impl Fn(u32) -> u64) -> String {
        let (mut heartbeat, now) = (Heartbeat::default(), Instant::now());
        let run_tick = |tick| {
            heartbeat.record_input();
            let Some(header) = heartbeat.handle_tick(now).unwrap() else { return '.' };
            heartbeat.record_output();
            let FrameHeader::Ping { nonce } = header else { return 'k' };
            heartbeat.handle_pong(now + Duration::from_millis(get_round_trip_ms(tick)), nonce);
            'P'
        };
        (0..50).map(run_tick).collect()
    }

    #[test]
    fn pings_are_frequent_only_while_the_round_trip_changes() {
        assert_eq!(record_frames(|_| 100), "PP.P..kP..k..k.P..k..k..k..k..kP..k..k..k..k..kP..");
        let frames = record_frames(|tick| if tick < 20 { 100 } else { 200 });
        assert_eq!(frames, "PP.P..kP..k..k.P..k..k..k..k..kP..k..k.P..k..k..k.");
        let frames = record_frames(|tick| 100 << (tick % 3));
        assert_eq!(frames, "PP.P..kP..k..k.P..k..k.P..k..k.P..k..k.P..k..k.P..");
    }

    #[test]
    fn only_the_first_matching_pong_measures_the_round_trip() {
        let (mut heartbeat, start) = (Heartbeat::default(), Instant::now());
        let Ok(Some(FrameHeader::Ping { nonce })) = heartbeat.handle_tick(start) else {
            panic!("the first tick sends no ping")
        };
        assert_eq!(heartbeat.handle_tick(start + TICK_INTERVAL).unwrap(), None);
        let round_trip = Duration::from_millis(1500);
        assert_eq!(heartbeat.handle_pong(start + round_trip, !nonce), None);
        assert_eq!(heartbeat.handle_pong(start + round_trip, nonce), Some(round_trip));
        assert_eq!(heartbeat.handle_pong(start + round_trip, nonce), None);
    }
}
