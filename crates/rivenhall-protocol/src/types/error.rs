//! The two error classes that untrusted bytes cause: a client's bad input and a peer's fault.

use crate::membership::error::GovernanceError;
use crate::types::ids::NodeId;

/// A value from a user or client that breaks a rule. A retry cannot succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {parameter} {value:?}: {rule}")]
pub struct InvalidInput {
    pub parameter: &'static str,
    pub value: String,
    pub rule: String,
    /// M11: it names a node or a firm that a later epoch may have added.
    pub is_unknown_member: bool,
}

impl InvalidInput {
    /// Enough to recognize a value, and too little to flood a log or a gRPC status.
    const MAX_VALUE_CHARS: usize = 80;

    pub fn new(parameter: &'static str, value: impl ToString, rule: impl Into<String>) -> Self {
        let mut value = value.to_string();
        if let Some((offset, _)) = value.char_indices().nth(Self::MAX_VALUE_CHARS) {
            value.replace_range(offset.., "...");
        }
        Self { parameter, value, rule: rule.into(), is_unknown_member: false }
    }

    pub(crate) fn with_unknown_member(self, is_unknown_member: bool) -> Self {
        Self { is_unknown_member, ..self }
    }
}

/// Bytes that no honest node produces.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeerFault {
    #[error("malformed encoding: {0}")]
    Encoding(#[from] postcard::Error),
    #[error("node {0} is not in the committee")]
    UnknownNode(NodeId),
    /// The one value that is no fault: the sender may have a succession that this node lacks.
    #[error(
        "it is of epoch {0}, which needs the history from `rivenhall committee export` (--history)"
    )]
    UnknownEpoch(u64),
    #[error("the signature of node {0} is not valid for this committee")]
    Signature(NodeId),
    #[error("malformed header: {0}")]
    Header(&'static str),
    #[error("malformed batch body: {0}")]
    Body(&'static str),
    #[error("malformed message: {0}")]
    Message(#[from] InvalidInput),
    #[error("malformed ack: {0}")]
    Ack(&'static str),
    #[error("invalid certificate: {0}")]
    Certificate(&'static str),
    #[error("invalid opening batch: {0}")]
    Opening(&'static str),
    #[error("malformed snapshot message: a wrong number of entries, or a wrong digest")]
    Snapshot,
    #[error("invalid range: {0}")]
    Range(&'static str),
    #[error("invalid evidence: the two headers do not conflict")]
    Evidence,
    #[error("malformed fetch request: the height range is empty or starts at 0")]
    Fetch,
    #[error(
        "a list in a link update is too long, is not in ascending order or names an unknown lane"
    )]
    LinkUpdate,
    #[error("malformed datagram")]
    Datagram,
    #[error("invalid governance message: {0}")]
    Governance(Box<GovernanceError>),
}

impl PeerFault {
    /// The label under which the fault is counted.
    pub fn get_reason(&self) -> &'static str {
        match self {
            Self::Encoding(_) => "encoding",
            Self::UnknownNode(_) => "unknown_node",
            Self::UnknownEpoch(_) => "unknown_epoch",
            Self::Signature(_) => "signature",
            Self::Header(_) => "header",
            Self::Body(_) => "body",
            Self::Message(_) => "message",
            Self::Ack(_) => "ack",
            Self::Certificate(_) => "certificate",
            Self::Opening(_) => "opening",
            Self::Snapshot => "snapshot",
            Self::Range(_) => "range",
            Self::Evidence => "evidence",
            Self::Fetch => "fetch",
            Self::LinkUpdate => "link_update",
            Self::Datagram => "datagram",
            Self::Governance(_) => "governance",
        }
    }
}

/// Returns `error` unless `condition` holds.
pub(crate) fn ensure<E>(condition: bool, error: E) -> Result<(), E> {
    if condition { Ok(()) } else { Err(error) }
}
