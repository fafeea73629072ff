//! The time that a machine's CPU needs for frames. The costs are those of a whole machine, with its
//! kernel and subscriber: they add up to 1.7 cores at the reference load.

use std::time::Duration;

use rivenhall_protocol::{PeerMessage, RangeResponse};

use crate::network::{Frame, count_body_bytes};

/// Decrypting, hashing, logging and serving one byte of a body.
const RECEIVED_BYTE_COST: Duration = Duration::from_nanos(8);
const SENT_BYTE_COST: Duration = Duration::from_nanos(5);
/// In either direction.
const FRAME_COST: Duration = Duration::from_micros(20);
const SIGNATURE_COST: Duration = Duration::from_micros(20);

#[derive(Default)]
pub(crate) struct Cpu {
    /// Without a limit, computation takes no time.
    pub(crate) core_count: Option<f64>,
    pub(crate) byte_scale: Option<u32>,
    busy_until: Duration,
}

impl Cpu {
    pub(crate) fn charge_received_frame(&mut self, now: Duration, frame: &Frame) {
        let signature_count = match frame {
            Ok(PeerMessage::Batch(_) | PeerMessage::Ack(_)) => 1,
            Ok(PeerMessage::Certificate(certificate)) => certificate.acks.len(),
            Ok(PeerMessage::RangeResponse(RangeResponse::Whole(range))) => range.batches().len(),
            _ => 0,
        };
        let byte_cost = RECEIVED_BYTE_COST * self.count_scaled_bytes(frame);
        self.charge_time(now, FRAME_COST + SIGNATURE_COST * signature_count as u32 + byte_cost);
    }

    pub(crate) fn charge_sent_frame(&mut self, now: Duration, frame: &Frame) {
        self.charge_time(now, FRAME_COST + SENT_BYTE_COST * self.count_scaled_bytes(frame));
    }

    /// How long the work so far still takes. Timers fire that much later.
    pub(crate) fn get_backlog(&self, now: Duration) -> Duration {
        self.busy_until.saturating_sub(now)
    }

    fn count_scaled_bytes(&self, frame: &Frame) -> u32 {
        count_body_bytes(frame) as u32 * self.byte_scale.unwrap_or(1)
    }

    fn charge_time(&mut self, now: Duration, cost: Duration) {
        if let Some(core_count) = self.core_count {
            self.busy_until = self.busy_until.max(now) + cost.div_f64(core_count);
        }
    }
}
