//! How much a producer keeps in flight after temporary refusals. A node discards everything behind
//! a refused message, so resending a whole window each time would use up the node's capacity.

/// About 30 messages of 2 KB.
const MIN_LIMIT_BYTES: usize = 64 << 10;

/// The limit grows by a quarter per round trip, so a producer at a node's limit is refused about
/// once in three round trips at most.
const GROWTH_DIVISOR: usize = 4;

pub(super) struct CongestionWindow {
    in_flight_bytes: usize,
    limit_bytes: usize,
    /// From a refusal until a new stream has a receipt, only one request is in flight.
    is_probing: bool,
    /// The current stream was refused, so its remaining receipts say nothing about the next one.
    is_stream_refused: bool,
}

impl CongestionWindow {
    /// There is no limit before the first refusal.
    pub(super) fn new() -> Self {
        Self {
            in_flight_bytes: 0,
            limit_bytes: usize::MAX,
            is_probing: false,
            is_stream_refused: false,
        }
    }

    pub(super) fn get_free_bytes(&self) -> usize {
        match (self.is_probing, self.in_flight_bytes) {
            (true, 0) => MIN_LIMIT_BYTES,
            (true, _) => 0,
            (false, in_flight_bytes) => self.limit_bytes.saturating_sub(in_flight_bytes),
        }
    }

    pub(super) fn handle_sent(&mut self, size_bytes: usize) {
        self.in_flight_bytes += size_bytes;
    }

    pub(super) fn handle_certified(&mut self, size_bytes: usize) {
        self.in_flight_bytes -= size_bytes;
        if !self.is_stream_refused {
            self.is_probing = false;
            self.limit_bytes = self.limit_bytes.saturating_add(size_bytes / GROWTH_DIVISOR);
        }
    }

    /// Refused probes do not lower the limit, so the producer is at speed again after an outage.
    pub(super) fn handle_temporary_refusal(&mut self, is_overloaded: bool) {
        if is_overloaded && !self.is_probing {
            self.limit_bytes = MIN_LIMIT_BYTES.max(self.in_flight_bytes / 2);
        }
        (self.is_probing, self.is_stream_refused) = (true, true);
    }

    /// Between two streams.
    pub(super) fn limit_resend(&mut self) {
        self.is_probing = true;
    }

    pub(super) fn end_stream(&mut self) {
        (self.in_flight_bytes, self.is_stream_refused) = (0, false);
    }
}
