//! The largest frames, ranges and certificates that a committee's size and limits permit.

use super::Committee;

use crate::crypto::signed::get_max_statement_bytes;
use crate::types::outline::Outline;

impl Committee {
    /// Bounds an attestation (G5): all headers, or a chunk that its last outline overfills.
    fn max_attestation_bytes(&self) -> usize {
        let statement_bytes = get_max_statement_bytes(self.size());
        let chunk_bytes = self.max_limits.max_batch_bytes
            + Outline::get_max_bytes(self.max_limits.max_batch_messages);
        chunk_bytes.max(self.size() * statement_bytes) + 5 * statement_bytes
    }

    /// No honest node sends a larger [`PeerMessage`](crate::PeerMessage).
    pub fn max_frame_bytes(&self) -> usize {
        let statement_bytes = get_max_statement_bytes(self.size());
        let certificate_bytes =
            (self.max_certificate_headers() + self.max_quorum()) * statement_bytes;
        (certificate_bytes + self.max_range_bytes()).max(self.max_attestation_bytes())
    }

    /// Bounds the encoding of a range together with its signatures.
    pub(crate) fn max_range_bytes(&self) -> usize {
        let header_bytes = self.max_limits.window_batches * get_max_statement_bytes(self.size());
        let last_body_bytes = self.max_limits.max_batch_bytes.max(self.max_opening_bytes());
        header_bytes + self.max_limits.range_bytes + last_body_bytes
    }

    /// How many undelivered batches of one chain a node stores. The second window is for a
    /// receiver that delivers later than the sender does.
    pub(crate) fn max_pending_batches(&self) -> usize {
        2 * self.max_limits.window_batches
    }

    /// The limit on the body of an opening batch: an announcement and a quorum of ack proofs.
    pub fn max_opening_bytes(&self) -> usize {
        (self.max_quorum() + 1) * get_max_statement_bytes(self.size())
    }

    /// A fetched range, and the links from its last header to the acked tips, openings included.
    pub(crate) fn max_certificate_headers(&self) -> usize {
        2 * self.max_pending_batches() + Self::MAX_OPENING_COUNT
    }
}
