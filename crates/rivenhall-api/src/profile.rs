//! `client.toml`: the nodes that a client connects to, and its credentials.

use std::fmt;
use std::path::{Path, PathBuf};

use rivenhall_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::address::{validate_address, validate_socket_path};
use crate::committee_file::find_duplicate;
use crate::file::{FileError, load_toml, resolve_path, save_toml};

/// As in the target names of gRPC libraries.
const SOCKET_SCHEME: &str = "unix:";

/// The contents of `client.toml`. In the file, paths are relative to its directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// The committee file.
    pub committee: PathBuf,
    /// The client's certificate chain in PEM format.
    pub certificate: PathBuf,
    /// The client's private key in PEM format.
    pub key: PathBuf,
    /// The firm's private encryption keys. Without them, the client reads no private message.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encryption_keys: Option<PathBuf>,
    /// Nodes of the client's firm.
    pub endpoints: Vec<NodeEndpoint>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEndpoint {
    pub node: NodeId,
    /// The `HOST:PORT` of the node's `listen.grpc`, or `unix:PATH` for its `grpc_socket`.
    pub address: String,
}

impl NodeEndpoint {
    pub fn get_socket_path(&self) -> Option<&Path> {
        self.address.strip_prefix(SOCKET_SCHEME).map(Path::new)
    }

    pub fn set_socket_path(&mut self, path: &Path) {
        self.address = format!("{SOCKET_SCHEME}{}", path.display());
    }
}

impl Profile {
    /// Reads and validates the file at `path`, and resolves the paths in it.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let path = path.as_ref();
        let mut profile: Self = load_toml(path)?;
        profile.validate_endpoints().map_err(|reason| FileError::new_invalid(path, reason))?;
        let fields = [&mut profile.committee, &mut profile.certificate, &mut profile.key];
        for field in fields.into_iter().chain(&mut profile.encryption_keys) {
            *field = resolve_path(path, field);
        }
        for endpoint in &mut profile.endpoints {
            if let Some(socket_path) = endpoint.get_socket_path().map(|it| resolve_path(path, it)) {
                validate_socket_path(&socket_path)
                    .map_err(|reason| FileError::new_invalid(path, reason))?;
                endpoint.set_socket_path(&socket_path);
            }
        }
        Ok(profile)
    }

    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), FileError> {
        save_toml(path, self)
    }

    pub fn validate_endpoints(&self) -> Result<(), String> {
        if self.endpoints.is_empty() {
            return Err("endpoints is empty; list at least one node of the client's firm".into());
        }
        for endpoint @ NodeEndpoint { node, address } in &self.endpoints {
            match endpoint.get_socket_path() {
                Some(path) => validate_socket_path(path),
                None => validate_address(address).map(drop).map_err(|error| error.to_string()),
            }
            .map_err(|error| format!("address of node {node}: {error}"))?;
        }
        if let Some((_, node)) = find_duplicate(self.endpoints.iter().map(|it| (it.node, it.node)))
        {
            return Err(format!(
                "two [[endpoints]] entries have node = {node}; correct or remove one"
            ));
        }
        let addresses = self.endpoints.iter().map(|entry| (entry.address.to_lowercase(), entry));
        find_duplicate(addresses).map_or(Ok(()), |(_, NodeEndpoint { address, .. })| {
            Err(format!("two [[endpoints]] entries have address = {address:?}; remove one"))
        })
    }
}

impl fmt::Display for NodeEndpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "node {} at {}", self.node, self.address)
    }
}
