//! Reservation of consecutive loopback ports for clusters that run on one machine.

use std::io;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use tokio::net::TcpSocket;

/// Below the ephemeral ports (from 32768 by default on Linux, from 16384 on some machines), so that
/// no outgoing connection takes the port of a node while it restarts.
const CANDIDATE_PORTS: Range<usize> = 10_240..16_384;

/// Ports are reserved in aligned blocks; each block costs one file descriptor.
const BLOCK_PORT_COUNT: usize = 16;

/// Consecutive ports that no other caller of [`reserve_ports`] gets until this is dropped.
#[derive(Debug)]
pub struct PortReservation {
    first_port: u16,
    /// An abstract socket for each block is the lock between processes: it belongs to the same
    /// network namespace as the ports, and the kernel releases it when the process dies.
    _block_locks: Vec<UnixDatagram>,
}

impl PortReservation {
    pub fn first_port(&self) -> u16 {
        self.first_port
    }
}

/// Reserves `port_count` consecutive TCP ports that are free on 127.0.0.1.
pub fn reserve_ports(port_count: usize) -> io::Result<PortReservation> {
    let last_start = CANDIDATE_PORTS.end.saturating_sub(port_count);
    let mut starts: Vec<usize> =
        (CANDIDATE_PORTS.start..=last_start).step_by(BLOCK_PORT_COUNT).collect();
    // A random order avoids ports that the clients of a just stopped cluster still dial.
    rand::seq::SliceRandom::shuffle(starts.as_mut_slice(), &mut rand::rng());
    let reservation = starts
        .into_iter()
        .find_map(|start| try_reserve_range(start as u16..(start + port_count) as u16).ok());
    reservation.ok_or_else(|| {
        let message =
            format!("127.0.0.1 has no {port_count} consecutive free ports in {CANDIDATE_PORTS:?}");
        io::Error::new(io::ErrorKind::AddrInUse, message)
    })
}

fn try_reserve_range(ports: Range<u16>) -> io::Result<PortReservation> {
    let block_locks = (ports.clone().step_by(BLOCK_PORT_COUNT))
        .map(|port| {
            UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!(
                "rivenhall-ports-{port}"
            ))?)
        })
        .collect::<io::Result<_>>()?;
    for port in ports.clone() {
        // The probe does not listen, so a copy in a concurrently forked child blocks no later bind.
        let probe = TcpSocket::new_v4()?;
        probe.set_reuseaddr(true)?;
        probe.bind((Ipv4Addr::LOCALHOST, port).into())?;
    }
    Ok(PortReservation { first_port: ports.start, _block_locks: block_locks })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_range_cannot_be_reserved_again() {
        let reservation = reserve_ports(40).unwrap();
        let last_block = reservation.first_port() + 32;
        assert!(try_reserve_range(last_block..last_block + 1).is_err());
    }

    #[test]
    fn impossible_port_count_is_an_error() {
        let error = reserve_ports(70_000).unwrap_err();
        assert!(error.to_string().contains("70000 consecutive"), "{error}");
    }
}
