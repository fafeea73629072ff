//! The connections to the hosts of the own region, and to the host of the same rank in each other.

use std::{
    collections::VecDeque,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::net::sockopt;

use super::Schedule;
use crate::deployment::HostShare;

pub(super) const READ_BYTES: usize = 1 << 20;
const SOCKET_BUFFER_BYTES: usize = 16 << 20;
const CONNECT_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Link {
    pub host: usize,
    stream: TcpStream,
    /// The start of a message whose end has not arrived.
    pub partial_input: Vec<u8>,
    /// What this tick sends.
    pub output: Vec<u8>,
    backlog: VecDeque<u8>,
    pub announced_ids: VecDeque<usize>,
    pub requested_count: usize,
}

impl Link {
    fn new(host: usize, stream: TcpStream) -> Result<Self> {
        // CUBIC has no periodic pause, and the autotuning of buffers can stall for 30 s.
        if !stream.peer_addr()?.ip().is_loopback() {
            sockopt::set_tcp_congestion(&stream, "cubic")
                .and(sockopt::set_socket_send_buffer_size_force(&stream, SOCKET_BUFFER_BYTES))
                .and(sockopt::set_socket_recv_buffer_size_force(&stream, SOCKET_BUFFER_BYTES))
                .context("cannot select CUBIC and 16 MiB socket buffers; run as root")?;
        }
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        Ok(Self {
            host,
            stream,
            partial_input: Vec::new(),
            output: Vec::new(),
            backlog: VecDeque::new(),
            announced_ids: VecDeque::new(),
            requested_count: 0,
        })
    }

    /// Returns the partial input and what has arrived since. A failed link only loses frames.
    pub(super) fn read_input<'a>(&mut self, buffer: &'a mut [u8]) -> &'a [u8] {
        let (start, rest) = buffer.split_at_mut(self.partial_input.len());
        start.copy_from_slice(&self.partial_input);
        let size_bytes = start.len() + self.stream.read(rest).unwrap_or(0);
        &buffer[..size_bytes]
    }

    pub(super) fn send_output(&mut self) {
        while !self.backlog.is_empty() {
            let Ok(count) = self.stream.write(self.backlog.as_slices().0) else { break };
            self.backlog.drain(..count);
        }
        let can_write = self.backlog.is_empty() && !self.output.is_empty();
        let count = if can_write { self.stream.write(&self.output).unwrap_or(0) } else { 0 };
        self.backlog.extend(&self.output[count..]);
        self.output.clear();
    }
}

/// Dials the lower indexes, and accepts the higher ones. Other regions come first in the result.
pub(super) fn connect_links(hosts: &[HostShare], schedule: &Schedule) -> Result<Vec<Link>> {
    let own_index = schedule.own_index;
    let is_peer = |&host: &usize| {
        schedule.is_in_own_region(host) || schedule.get_rank(host) == schedule.get_rank(own_index)
    };
    let address = hosts[own_index].get_listen_address(hosts[own_index].clock_port);
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    listener.set_nonblocking(true)?;
    let mut undialed_hosts: Vec<_> = (0..own_index).filter(is_peer).collect();
    let link_count = (0..hosts.len()).filter(is_peer).count() - 1;
    let mut links = Vec::new();
    while links.len() < link_count {
        ensure!(
            schedule.clock.now().is_zero(),
            "only {} of {link_count} peers connected before --start-time; choose a later time",
            links.len()
        );
        sleep(CONNECT_INTERVAL);
        for host in std::mem::take(&mut undialed_hosts) {
            match TcpStream::connect((hosts[host].name.as_str(), hosts[host].clock_port)) {
                Ok(mut stream) => {
                    stream.write_all(&(own_index as u16).to_le_bytes())?;
                    links.push(Link::new(host, stream)?);
                }
                Err(_) => undialed_hosts.push(host),
            }
        }
        while let Ok((mut stream, _)) = listener.accept() {
            let mut host = [0; 2];
            stream.read_exact(&mut host)?;
            links.push(Link::new(u16::from_le_bytes(host).into(), stream)?);
        }
    }
    links.sort_by_key(|link| (schedule.is_in_own_region(link.host), link.host));
    Ok(links)
}
