//! The limits and HTTP/2 settings on which both ends of a client connection agree.

use std::time::Duration;

use rivenhall_protocol::{Committee, Limits};

/// The metadata entry in which a client sends its committee's digest, in hex.
pub const COMMITTEE_DIGEST_KEY: &str = "rivenhall-committee-digest";

/// With this metadata entry, a Publish stream gets responses without a result while a request is
/// arriving and no earlier one awaits its receipts.
pub const PROGRESS_REPORTS_KEY: &str = "rivenhall-progress-reports";

/// The limit on `PublishRequest.dependency_timeout_ms`. A waiting request occupies the node's queue.
pub const MAX_DEPENDENCY_TIMEOUT: Duration = Duration::from_secs(600);

/// The limit on the patterns of one subscription. Each message is matched against all of them.
pub const MAX_SUBJECT_PATTERNS: usize = 256;

/// A receiver may withhold up to half of the window before it sends an update. The other half
/// carries 100 MB/s at a round-trip time of 20 ms.
pub const STREAM_WINDOW_BYTES: u32 = 4 << 20;

/// At 100 MB/s, a frame of this size delays the connection's other streams by 2.6 ms.
pub const MAX_HTTP2_FRAME_BYTES: u32 = 256 << 10;

/// The limit on one encoded request, which no response exceeds either. With the default payload
/// limit it is 4 MiB, the default of gRPC libraries.
pub fn get_max_request_bytes(committee: &Committee) -> usize {
    committee.max_limits().max_payload_bytes + REQUEST_OVERHEAD_BYTES
}

/// Bounds [`get_max_request_bytes`] in every epoch, for a limit that is set once per connection.
pub const MAX_REQUEST_BYTES: usize = Limits::MAX_PAYLOAD_BYTES + REQUEST_OVERHEAD_BYTES;
const REQUEST_OVERHEAD_BYTES: usize = 3 << 20;

/// The metadata entry that marks a status as "this data is deleted". Its value is a cursor token.
pub const EARLIEST_CURSOR_KEY: &str = "rivenhall-earliest-cursor";
