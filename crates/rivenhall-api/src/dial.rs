//! Connecting to a host that has several addresses, as in RFC 8305.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpSocket;

/// A socket of the family of `address`.
pub fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// Returns the first connection that `connect` completes. It starts with the next address after a
/// failure or a delay, so that every address has at least half of `timeout`. The caller enforces
/// `timeout`.
pub async fn race_addresses<T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<SocketAddr>,
    timeout: Duration,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let start_delay = timeout / (2 * addresses.len().max(1) as u32);
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut reported_error = io::Error::from(io::ErrorKind::AddrNotAvailable);
    loop {
        attempts.extend(addresses.next().map(&connect));
        match tokio::time::timeout(start_delay, attempts.next()).await {
            Ok(Some(Ok(connection))) => return Ok(connection),
            Ok(None) => return Err(reported_error),
            // A TLS error has this kind, and says more than another address's refusal.
            Ok(Some(Err(error))) if reported_error.kind() != io::ErrorKind::InvalidData => {
                reported_error = error;
            }
            Ok(Some(Err(_))) | Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use io::ErrorKind::{AddrNotAvailable, ConnectionRefused, InvalidData};

    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(10);
    const WORKING_PORT: u16 = 1;
    const SILENT_PORT: u16 = 2;
    const CLOSED_PORT: u16 = 3;
    const INVALID_TLS_PORT: u16 = 4;

    async fn race_ports(ports: &[u16]) -> Result<(), io::ErrorKind> {
        let addresses = ports.iter().map(|&port| ([127, 0, 0, 1], port).into()).collect();
        let mock_connect = async |address: SocketAddr| match address.port() {
            WORKING_PORT => Ok(()),
            SILENT_PORT => std::future::pending().await,
            CLOSED_PORT => Err(ConnectionRefused.into()),
            _ => Err(InvalidData.into()),
        };
        race_addresses(addresses, TIMEOUT, mock_connect).await.map_err(|error| error.kind())
    }

    #[tokio::test]
    async fn any_working_address_succeeds_and_a_tls_error_has_priority() {
        assert_eq!(
            race_ports(&[SILENT_PORT, CLOSED_PORT, SILENT_PORT, WORKING_PORT]).await,
            Ok(())
        );
        assert_eq!(race_ports(&[INVALID_TLS_PORT, WORKING_PORT]).await, Ok(()));
        assert_eq!(race_ports(&[INVALID_TLS_PORT, CLOSED_PORT]).await, Err(InvalidData));
        assert_eq!(race_ports(&[]).await, Err(AddrNotAvailable));
    }
}
