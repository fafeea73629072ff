//! Spaces a producer's requests while its receipts are late. A node's cost is mostly per request, so a
//! backlog then lowers the cost per message (`journal/decisions/publisher-overload.md`).

use std::time::Duration;

use tokio::time::Instant;

/// A receipt is late after twice the producer's lowest latency and this margin.
const LATENCY_MARGIN: Duration = Duration::from_millis(100);

const MAX_INTERVAL: Duration = Duration::from_secs(1);

/// Times one request at a time, as TCP does.
#[derive(Default)]
pub(super) struct RequestPacer {
    last_request_time: Option<Instant>,
    /// The first number of the request that is being timed, and when it was sent.
    timed_request: Option<(u64, Instant)>,
    pub(super) last_latency: Duration,
    min_latency: Option<Duration>,
}

impl RequestPacer {
    pub(super) fn handle_request(&mut self, first_sequence: u64, now: Instant) {
        self.last_request_time = Some(now);
        self.timed_request.get_or_insert((first_sequence, now));
    }

    /// The numbers below `end_sequence` have their receipts.
    pub(super) fn handle_receipts(&mut self, end_sequence: u64, now: Instant) {
        if let Some((_, time)) = self.timed_request.take_if(|it| it.0 < end_sequence) {
            self.last_latency = now - time;
            self.min_latency = Some(self.min_latency.unwrap_or(Duration::MAX).min(now - time));
        }
    }

    pub(super) fn end_stream(&mut self) {
        (self.last_request_time, self.timed_request) = (None, None);
    }

    /// That of the last timed request, or the age of the present one if that is more.
    pub(super) fn get_latency(&self, now: Instant) -> Duration {
        self.timed_request.map_or(Duration::ZERO, |(_, time)| now - time).max(self.last_latency)
    }

    /// How much longer than usual the last timed request took.
    pub(super) fn get_lateness(&self) -> Duration {
        self.compute_lateness(self.last_latency)
    }

    fn compute_lateness(&self, latency: Duration) -> Duration {
        self.min_latency
            .map_or(Duration::ZERO, |it| latency.saturating_sub(2 * it + LATENCY_MARGIN))
    }

    /// Returns the time of the next request, if that is after `now`. The interval is half of the
    /// time by which receipts are late, so it adds a quarter of that to the mean latency.
    pub(super) fn get_delayed_time(&self, now: Instant) -> Option<Instant> {
        let lateness = self.compute_lateness(self.get_latency(now));
        Some(self.last_request_time? + MAX_INTERVAL.min(lateness / 2)).filter(|&time| time > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_are_spaced_only_while_receipts_are_late() {
        let (mut pacer, mut now) = (RequestPacer::default(), Instant::now());
        for (sequence, (latency_ms, expected_interval_ms)) in (1..).step_by(2).zip([
            (400, None),
            (900, None),
            (1500, Some(300)),
            (9000, Some(1000)),
            (500, None),
        ]) {
            pacer.handle_request(sequence, now);
            now += Duration::from_millis(latency_ms);
            pacer.handle_request(sequence + 1, now);
            pacer.handle_receipts(sequence + 1, now);
            let interval = pacer.get_delayed_time(now).map(|time| (time - now).as_millis());
            assert_eq!(interval, expected_interval_ms);
        }
    }
}
