//! Why a peer connection could not be established, or ended.

use std::io;
use std::time::Duration;

use rivenhall_protocol::{Digest, NodeId, PeerFault, WIRE_VERSION};

#[derive(Debug, thiserror::Error)]
pub(super) enum ConnectionError {
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(io::Error),
    #[error("the peer did not respond for {0:?}")]
    Timeout(Duration),
    #[error("the peer opened a new connection")]
    Replaced,
    #[error("this node has a new TLS certificate")]
    Renewed,
    #[error("this node is stopping")]
    Stopping,
    #[error("TLS failed: {0}; check both nodes' tls.certificate and their firms' ca_certificate")]
    Tls(rustls::Error),
    #[error("the peer's certificate is not that of node {0}, issued by that node's firm: {1}")]
    Certificate(NodeId, rustls::Error),
    #[error("the peer claims to be node {0}, which is not expected here; compare committee files")]
    UnexpectedNode(NodeId),
    #[error(
        "the peer has wire version {0} and this node has {WIRE_VERSION}; upgrade the older one"
    )]
    WireVersion(u32),
    #[error(
        "one side is in protocol_version {required}, and the other supports only up to {supported}; \
         upgrade that one"
    )]
    ProtocolVersion { required: u32, supported: u32 },
    #[error(
        "the peer has committee digest {actual} and this node has {expected}; compare the files"
    )]
    Committee { actual: Digest, expected: Digest },
    #[error("the peer sent a frame of unknown kind {0}")]
    FrameKind(u8),
    #[error("the peer sent a frame of {size_bytes} bytes; the limit is {max_frame_bytes}")]
    FrameSize { size_bytes: u32, max_frame_bytes: usize },
    #[error("the peer sent an invalid message: {0}")]
    Message(#[from] PeerFault),
}

impl ConnectionError {
    /// `None` unless the error is the peer's fault.
    pub(super) fn get_fault_reason(&self) -> Option<&'static str> {
        match self {
            Self::FrameKind(_) | Self::FrameSize { .. } => Some("frame"),
            Self::Message(fault) => Some(fault.get_reason()),
            _ => None,
        }
    }

    /// Whether a restart or an outage explains the error, as opposed to a misconfigured or faulty
    /// node.
    pub(super) fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Closed | Self::Io(_) | Self::Timeout(_) | Self::Replaced | Self::Stopping
        )
    }
}

impl From<io::Error> for ConnectionError {
    fn from(error: io::Error) -> Self {
        match error.downcast::<rustls::Error>() {
            Ok(error) => Self::Tls(error),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Self::Closed,
            Err(error) => Self::Io(error),
        }
    }
}
