//! What Rivenhall's nodes and clients share: the gRPC schema, the committee file, client profiles and TLS identities.

mod activity;
mod address;
mod cleartext;
mod codec;
mod committee_file;
mod connector;
mod convert;
mod dial;
mod file;
mod input_monitor;
mod monitored_channel;
mod node_dialer;
mod profile;
mod socket;
mod socket_options;
mod status_report;
pub mod tls;
mod transport;

pub use activity::get_send_queue_bytes;
pub use address::{InvalidAddress, validate_address, validate_socket_path};
pub use cleartext::{CLEARTEXT_PROTOCOL, ClientStream, accept_cleartext};
pub use codec::{BoundedMessage, EncodedSessionRequest};
pub use committee_file::{CommitteeFile, CommitteeFileError, FirmEntry, NodeEntry};
pub use connector::{CommitteeMetadata, ConnectError, Connector, GrpcClient, describe_error};
pub use convert::{
    decode_cursor, decode_digest, decode_message_key, decode_node_id, encode_cursor,
    encode_message_key,
};
pub use dial::{create_socket, race_addresses};
pub use file::{FileError, load_toml, read_text, resolve_path, save_toml};
pub use input_monitor::{InputMonitor, InputSample};
pub use monitored_channel::MonitoredChannel;
pub use profile::{NodeEndpoint, Profile};
pub use socket::{ReadAheadSocket, StreamSocket};
pub use socket_options::{open_receive_window, set_socket_option};
pub use status_report::{ArchiveReport, BlockerReport, MemberReport, StatusReport};
pub use transport::{
    COMMITTEE_DIGEST_KEY, EARLIEST_CURSOR_KEY, MAX_DEPENDENCY_TIMEOUT, MAX_HTTP2_FRAME_BYTES,
    MAX_REQUEST_BYTES, MAX_SUBJECT_PATTERNS, PROGRESS_REPORTS_KEY, STREAM_WINDOW_BYTES,
    get_max_request_bytes,
};

/// The code generated from `proto/rivenhall/v1`.
pub mod proto {
    tonic::include_proto!("rivenhall.v1");
    tonic::include_proto!("method");

    /// The encoded descriptors of the schema, for server reflection.
    pub const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("descriptors");
}
