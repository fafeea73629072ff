//! Validation of the `HOST:PORT` addresses in users' files.

use tonic::codegen::http::uri::Authority;

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not HOST:PORT with a port from 1 to 65535, such as \"node-0.example.com:7000\"")]
pub struct InvalidAddress(String);

/// Checks the syntax of `address`. Host names are resolved only when a connection is made.
pub fn validate_address(address: &str) -> Result<(), InvalidAddress> {
    let is_valid = address.parse::<Authority>().is_ok_and(|authority| {
        !authority.host().is_empty()
            && !address.contains('@')
            && authority.port_u16().is_some_and(|port| port != 0)
    });
    if is_valid { Ok(()) } else { Err(InvalidAddress(address.to_owned())) }
}
