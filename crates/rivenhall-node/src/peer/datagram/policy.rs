//! When datagrams are used: while this node's links lose packets, and on each path only while its
//! peer reports that they arrive. Time is an argument.

use std::collections::BTreeMap;
use std::time::Duration;

use rivenhall_protocol::NodeId;
use tokio::time::Instant;

use crate::peer::socket::{PacketCounts, TcpStatistics};

/// At 0.1% and the reference load, a node loses a packet or two each second, over all of its links.
const LOSS_HALF_LIFE: Duration = Duration::from_secs(8);
/// Losses within this time are one event, because a full queue drops many packets at once.
const EVENT_DURATION: Duration = Duration::from_millis(900);
/// Parity starts once the decayed count of loss events exceeds the first, and ends below the second.
const START_EVENT_COUNT: f64 = 3.0;
const STOP_EVENT_COUNT: f64 = 1.0;
/// By chance, a node can take half a minute to reach that count. Meanwhile it assumes this loss
/// while enough peers have recently measured some. One or two may only be overloaded.
const MIN_LOSSY_PEER_COUNT: usize = 3;
const ASSUMED_LOSS_PROBABILITY: f64 = 0.001;
const ASSUMED_LOSS_DURATION: Duration = Duration::from_secs(10);
/// Above the jitter of a machine that keeps up.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(25);
/// A connection without a feed has one or two writes a second, which are not worth a probe.
const MIN_WRITES_PER_TICK: u32 = 5;
/// A path is also probed for this long after a batch, so that parity is ready for a jump from idle.
const ACTIVE_TICKS: u32 = 60;
/// One probe or report can be lost.
const REPORT_VALIDITY_TICKS: u32 = 3;
const BACKOFF_FACTOR: u32 = 4;
const MAX_BACKOFF_TICKS: u32 = 64;

/// Counts a connection's retransmissions as losses, unless an overloaded or paused machine explains
/// them. Parity would only add to its load.
#[derive(Default)]
pub(super) struct RetransmissionFilter {
    previous: TcpStatistics,
    /// A retransmission proves spurious only a round trip later, so a sample waits for the next.
    pending: PacketCounts,
}

impl RetransmissionFilter {
    pub(super) fn add_statistics(&mut self, current: TcpStatistics) -> PacketCounts {
        let previous = std::mem::replace(&mut self.previous, current);
        if current.stall_count != previous.stall_count
            || current.is_timed_out
            || current.queue_delay > MAX_QUEUE_DELAY
        {
            self.pending = PacketCounts::default();
            return self.pending;
        }
        std::mem::replace(&mut self.pending, current.count_packets_since(previous))
    }
}

/// The loss on all links to other regions. One link alone has too few packets for an estimate.
pub(super) struct LossMeter {
    sent_count: f64,
    lost_count: f64,
    event_count: f64,
    event_ends_at: Instant,
    updated_at: Instant,
    /// By this node's own measurement, so that nodes cannot keep each other's parity on.
    pub(super) is_lossy: bool,
    /// When each last reported loss.
    lossy_peers: BTreeMap<NodeId, Instant>,
    assumed_until: Instant,
}

impl LossMeter {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            sent_count: 0.0,
            lost_count: 0.0,
            event_count: 0.0,
            event_ends_at: now,
            updated_at: now,
            is_lossy: false,
            lossy_peers: BTreeMap::new(),
            assumed_until: now,
        }
    }

    pub(super) fn add_sample(&mut self, now: Instant, counts: PacketCounts) {
        if counts.is_congested() {
            return;
        }
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let decay = 0.5_f64.powf(elapsed.div_duration_f64(LOSS_HALF_LIFE));
        self.sent_count = self.sent_count * decay + counts.sent_count as f64;
        self.lost_count = self.lost_count * decay + counts.lost_count as f64;
        self.event_count *= decay;
        if counts.lost_count > 0 && now >= self.event_ends_at {
            self.event_count += 1.0;
            self.event_ends_at = now + EVENT_DURATION;
        }
        self.is_lossy =
            self.event_count > if self.is_lossy { STOP_EVENT_COUNT } else { START_EVENT_COUNT };
    }

    pub(super) fn handle_peer_loss(&mut self, now: Instant, peer: NodeId) {
        self.lossy_peers.insert(peer, now);
        self.lossy_peers.retain(|_, time| now < *time + ASSUMED_LOSS_DURATION);
        if self.lossy_peers.len() >= MIN_LOSSY_PEER_COUNT {
            self.assumed_until = now + ASSUMED_LOSS_DURATION;
        }
    }

    /// Zero unless losses are frequent enough for parity.
    pub(super) fn get_loss_probability(&self, now: Instant) -> f64 {
        let assumed = if now < self.assumed_until { ASSUMED_LOSS_PROBABILITY } else { 0.0 };
        let measured = self.lost_count / (self.sent_count + self.lost_count);
        if self.is_lossy { measured.max(assumed) } else { assumed }
    }
}

/// A circuit breaker, in place of congestion control. It also keeps a path on TCP if a firewall
/// drops its datagrams.
#[derive(Default)]
pub(super) struct CircuitBreaker {
    /// Since the last tick, over TCP or as datagrams.
    write_count: u32,
    active_ticks: u32,
    valid_ticks: u32,
    suspended_ticks: u32,
    backoff_ticks: u32,
    unanswered_probe_count: u32,
    /// Both of the last report.
    probe_number: u64,
    received_count: u64,
}

impl CircuitBreaker {
    pub(super) fn record_batch(&mut self) {
        self.active_ticks = ACTIVE_TICKS;
    }

    /// Counts a write, and returns whether it may use datagrams.
    pub(super) fn admit_write(&mut self) -> bool {
        self.write_count = self.write_count.saturating_add(1);
        self.valid_ticks > 0
    }

    /// Returns whether the path is active and not suspended, and so is worth a measurement.
    pub(super) fn handle_tick(&mut self) -> bool {
        for ticks in [&mut self.active_ticks, &mut self.valid_ticks, &mut self.suspended_ticks] {
            *ticks = ticks.saturating_sub(1);
        }
        let is_busy = std::mem::take(&mut self.write_count) >= MIN_WRITES_PER_TICK;
        (is_busy || self.active_ticks > 0) && self.suspended_ticks == 0
    }

    /// Returns how many probes have been sent since the last report.
    pub(super) fn count_probe(&mut self) -> u32 {
        self.unanswered_probe_count = self.unanswered_probe_count.saturating_add(1);
        self.unanswered_probe_count
    }

    /// Returns the packets since the previous report, unless this one is older or unsolicited.
    pub(super) fn handle_report(
        &mut self,
        probe_number: u64,
        received_count: u64,
    ) -> Option<PacketCounts> {
        std::mem::take(&mut self.unanswered_probe_count).checked_sub(1)?;
        let sent_count = probe_number.checked_sub(self.probe_number)?;
        let lost_count =
            sent_count.saturating_sub(received_count.checked_sub(self.received_count)?);
        (self.probe_number, self.received_count) = (probe_number, received_count);
        let counts = PacketCounts { sent_count, lost_count };
        if counts.is_congested() {
            self.backoff_ticks = (self.backoff_ticks * BACKOFF_FACTOR).clamp(2, MAX_BACKOFF_TICKS);
            (self.valid_ticks, self.suspended_ticks) = (0, self.backoff_ticks);
        } else if self.suspended_ticks == 0 {
            // The first report after a suspension covers no load.
            self.backoff_ticks = self.backoff_ticks.saturating_sub(self.valid_ticks.min(1));
            self.valid_ticks = REPORT_VALIDITY_TICKS;
        }
        Some(counts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn recurring_loss_starts_parity_but_a_single_burst_or_congestion_does_not() {
        let (mut now, mut meter) = (Instant::now(), LossMeter::new(Instant::now()));
        let mut add_samples = |sample_count, lost_count| {
            for _ in 0..sample_count {
                now += SECOND;
                meter.add_sample(now, PacketCounts { sent_count: 1000, lost_count });
            }
            (meter.get_loss_probability(now) * 1000.0).round()
        };
        assert_eq!([add_samples(1, 50), add_samples(9, 200), add_samples(30, 0)], [0.0; 3]);
        assert_eq!([add_samples(30, 1), add_samples(60, 10), add_samples(60, 0)], [1.0, 10.0, 0.0]);
        assert!(!meter.is_lossy);
    }

    #[test]
    fn loss_at_three_peers_starts_parity_for_a_while_and_is_not_passed_on() {
        let now = Instant::now();
        let mut meter = LossMeter::new(now);
        for peer in [1, 2, 2, 3].map(NodeId) {
            assert_eq!(meter.get_loss_probability(now), 0.0);
            meter.handle_peer_loss(now, peer);
        }
        let probabilities = [9, 10].map(|count| meter.get_loss_probability(now + count * SECOND));
        assert_eq!((probabilities, meter.is_lossy), ([0.001, 0.0], false));
    }

    #[test]
    fn retransmissions_before_and_during_a_stall_or_a_queue_are_not_losses() {
        let (mut filter, mut statistics) =
            (RetransmissionFilter::default(), TcpStatistics::default());
        // Each tick has a retransmission, and may have a `s`tall or a `q`ueue.
        let run_tick = |condition| {
            statistics.retransmission_count += 1;
            statistics.stall_count += u32::from(condition == 's');
            statistics.queue_delay = SECOND * u32::from(condition == 'q');
            filter.add_statistics(statistics).lost_count.to_string()
        };
        assert_eq!(String::from_iter("...s...q...".chars().map(run_tick)), "01100110011");
    }

    /// One character per tick of a busy path, which delivers `+` all, `h` half or `-` none of its
    /// datagrams. The result shows whether it then uses `D`atagrams or `t`cp.
    fn list_transports(conditions: &str) -> String {
        let (mut breaker, mut sent_count, mut received_count) = (CircuitBreaker::default(), 0, 0);
        let run_tick = |condition| {
            let datagram_count = (0..100).filter(|_| breaker.admit_write()).count() as u64;
            sent_count += datagram_count;
            received_count += datagram_count * "-h+".find(condition).unwrap() as u64 / 2;
            if breaker.handle_tick() && condition != '-' {
                breaker.count_probe();
                breaker.handle_report(sent_count, received_count);
            }
            if breaker.admit_write() { 'D' } else { 't' }
        };
        conditions.chars().map(run_tick).collect()
    }

    #[test]
    fn path_uses_tcp_without_reports_and_backs_off_under_congestion() {
        assert_eq!(list_transports("---++----"), "tttDDDDtt");
        assert_eq!(list_transports("+hhhhhhhhhhhh+++"), "DttDttttttttDDDD");
    }

    #[test]
    fn path_is_probed_for_a_minute_after_a_batch_and_used_only_after_a_report() {
        let mut breaker = CircuitBreaker::default();
        assert!(!breaker.handle_tick());
        breaker.record_batch();
        assert_eq!((0..100).filter(|_| breaker.handle_tick()).count(), 59);
        breaker.handle_report(0, 0);
        assert!(!breaker.admit_write(), "no probe has been sent");
        breaker.count_probe();
        breaker.handle_report(0, 0);
        assert!(breaker.admit_write());
    }
}
