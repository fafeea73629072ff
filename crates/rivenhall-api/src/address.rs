//! Validation of the `HOST:PORT` addresses in users' files.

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
