//! The errors that prevent a node from starting, or stop it.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use rivenhall_api::{CommitteeFileError, FileError};
use rivenhall_protocol::{GovernanceError, InvalidInput, Phase};
use rivenhall_storage::StorageError;

pub(crate) type Result<T, E = NodeError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Invalid(#[from] InvalidInput),
    #[error(transparent)]
    Committee(#[from] CommitteeFileError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Governance(#[from] GovernanceError),
    #[error(transparent)]
    Pkcs11(#[from] crate::pkcs11::Pkcs11Error),
    /// A readable file whose content does not fit this node.
    #[error("invalid {parameter} {path}: {reason}")]
    Credential { parameter: &'static str, path: PathBuf, reason: String },
    #[error("cannot {operation} {path}: {error}")]
    Io { operation: &'static str, path: PathBuf, error: io::Error },
    #[error(
        "cannot bind {parameter} = \"{address}\": {error}; free that port or change the address"
    )]
    Listen { parameter: &'static str, address: SocketAddr, error: io::Error },
    #[error("{0} already exists; keys are never overwritten, so choose an empty directory")]
    AlreadyExists(PathBuf),
    #[error("cannot generate a TLS certificate: {0}")]
    CertificateGeneration(rcgen::Error),
    #[error("cannot handle SIGINT and SIGTERM: {0}")]
    Signal(io::Error),
    #[error("cannot start the {name} thread: {error}")]
    Thread { name: &'static str, error: io::Error },
    #[error(
        "the node's threads did not stop within {0:?}; check whether its disk or archive hangs"
    )]
    ShutdownTimeout(std::time::Duration),
    #[error(
        "the node has delivered messages of node {0} beyond the seal of that chain, which no other \
         node will deliver; reverse their effects, and follow \"Lost disk\" in the runbook"
    )]
    PassedSeal(rivenhall_protocol::NodeId),
    #[error(
        "the firms have raised protocol_version to {0}, which this release does not support; \
         install one that does, and start the node on the same data directory"
    )]
    ProtocolVersion(u32),
    #[error(
        "before it learned of the retirement, the node recorded a removed key's statement about the \
         chain of node {0}, which its peers refuse; get the file from `rivenhall committee fetch`, and \
         follow \"Lost disk\" in the runbook"
    )]
    RevokedStatement(rivenhall_protocol::NodeId),
    #[error("{}", Phase::Halted)]
    Halted,
    #[error("the node's {0} task panicked, which is a defect; report it with the log")]
    Panicked(&'static str),
}

// Not `#[from]`: that also makes the error a source, which reports would print a second time.
impl From<rcgen::Error> for NodeError {
    fn from(error: rcgen::Error) -> Self {
        Self::CertificateGeneration(error)
    }
}

impl NodeError {
    pub(crate) fn from_io(operation: &'static str, path: &Path, error: io::Error) -> Self {
        Self::Io { operation, path: path.to_owned(), error }
    }

    pub(crate) fn from_credential(
        parameter: &'static str,
        path: &Path,
        reason: impl ToString,
    ) -> Self {
        Self::Credential { parameter, path: path.to_owned(), reason: reason.to_string() }
    }
}
