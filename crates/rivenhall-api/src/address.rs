//! Validation of the `HOST:PORT` addresses and socket paths in users' files.

use std::os::unix::net::SocketAddr;
use std::path::Path;

use tonic::codegen::http::uri::Authority;

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not HOST:PORT with a port from 1 to 65535, such as \"node-0.example.com:7000\"")]
pub struct InvalidAddress(String);

/// Checks the syntax of `address`, and returns its port. Host names are resolved only when a
/// connection is made.
pub fn validate_address(address: &str) -> Result<u16, InvalidAddress> {
    (address.parse::<Authority>().ok())
        .filter(|authority| !authority.host().is_empty() && !address.contains('@'))
        .and_then(|authority| authority.port_u16().filter(|&port| port != 0))
        .ok_or_else(|| InvalidAddress(address.to_owned()))
}

pub fn validate_socket_path(path: &Path) -> Result<(), String> {
    match SocketAddr::from_pathname(path) {
        Ok(address) if !address.is_unnamed() => Ok(()),
        _ => Err(format!("the socket path {path:?} is invalid; expected 1 to 107 bytes")),
    }
}
