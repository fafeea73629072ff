//! The only traffic between the testbed's machines: a UDP probe, whose reply has the time and says
//! which machines' clients have drained.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    net::{UdpSocket, lookup_host},
    time::{Instant, sleep, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{clock::Clock, deployment::Deployment};

/// The host whose clock all others follow.
const REFERENCE_HOST: usize = 0;
/// Between two probes to the same host.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// In a larger run the clocks are read less often, so that the reference host's load stays the same.
const MAX_REFERENCE_PROBES_PER_INTERVAL: usize = 64;
/// The hosts that one host probes after the load. It hears of the others through them.
const NEIGHBOR_COUNT: usize = 16;
/// The offset is fixed this long before the start, so a clock may be slow by as much.
const SYNCHRONIZATION_MARGIN: Duration = Duration::from_secs(1);
/// How long a host keeps replying once all have drained, so that the others learn it too.
const FINAL_ROUND_COUNT: usize = 20;

#[derive(Serialize, Deserialize)]
struct Probe {
    /// Identifies the run.
    start_time: u32,
    target: usize,
    send_time_us: i64,
    reply: Option<Reply>,
}

#[derive(Serialize, Deserialize)]
struct Reply {
    time_us: i64,
    /// By host.
    is_host_drained: Vec<bool>,
}

/// The reading with the shortest round trip has the least queueing, and so the least asymmetry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct ClockReading {
    round_trip_us: i64,
    /// How far the other clock is ahead, if both directions have the same delay.
    offset_us: i64,
}

struct State {
    clock: Clock,
    /// By host.
    readings: BTreeMap<usize, ClockReading>,
    is_host_drained: Vec<bool>,
    last_undrained_reply: Instant,
}

struct Shared {
    socket: UdpSocket,
    start_time: u32,
    state: Mutex<State>,
}

pub(super) struct Peers {
    shared: Arc<Shared>,
    /// By host, this one included.
    addresses: Vec<SocketAddr>,
    own_host: usize,
    _receiver: AbortOnDropHandle<()>,
}

impl Peers {
    pub(super) async fn start(
        deployment: &Deployment,
        own_host: usize,
        start_time: u32,
        clock: Clock,
    ) -> Result<Self> {
        let mut addresses = Vec::new();
        for host in &deployment.hosts {
            let resolved = lookup_host((host.name.as_str(), host.clock_port)).await;
            let address = resolved.into_iter().flatten().find(SocketAddr::is_ipv4);
            addresses.push(
                address.with_context(|| format!("host {:?} has no IPv4 address", host.name))?,
            );
        }
        let share = &deployment.hosts[own_host];
        let address = share.get_listen_address(share.clock_port);
        let socket =
            UdpSocket::bind(address).await.with_context(|| format!("cannot bind UDP {address}"))?;
        let state = Mutex::new(State {
            clock,
            readings: BTreeMap::new(),
            is_host_drained: vec![false; addresses.len()],
            last_undrained_reply: Instant::now(),
        });
        let shared = Arc::new(Shared { socket, start_time, state });
        let _receiver = AbortOnDropHandle::new(tokio::spawn(shared.clone().receive_probes()));
        Ok(Self { shared, addresses, own_host, _receiver })
    }

    /// Probes the reference host until shortly before the start, adopts its time, and returns how
    /// far its clock was ahead. Without a reply the clock stays as it is, and `clock_error_ms` shows it.
    pub(super) async fn synchronize_clock(&self) -> i64 {
        if self.own_host == REFERENCE_HOST {
            return 0;
        }
        let deadline = self.shared.state.lock().clock.get_origin() - SYNCHRONIZATION_MARGIN;
        let interval_count = self.addresses.len().div_ceil(MAX_REFERENCE_PROBES_PER_INTERVAL);
        while Instant::now() < deadline {
            self.send_probe(REFERENCE_HOST).await;
            sleep_until(deadline.min(Instant::now() + PROBE_INTERVAL * interval_count as u32))
                .await;
        }
        let mut state = self.shared.state.lock();
        let Some(reading) = state.readings.remove(&REFERENCE_HOST) else {
            let address = self.addresses[REFERENCE_HOST];
            eprintln!("warning: host {REFERENCE_HOST} did not answer on UDP {address} in time");
            return 0;
        };
        state.clock = state.clock.add_offset(reading.offset_us);
        reading.offset_us
    }

    /// Says that this host has drained, and waits for the others, which may still need its nodes.
    /// Gives up once those that remain have been silent for `timeout`.
    pub(super) async fn wait_until_drained(&self, timeout: Duration) {
        {
            let mut state = self.shared.state.lock();
            state.is_host_drained[self.own_host] = true;
            state.last_undrained_reply = Instant::now();
            state.readings.clear();
        }
        let find_undrained_host = |previous_host: usize| {
            let (state, host_count) = (self.shared.state.lock(), self.addresses.len());
            let mut hosts = (1..=host_count).map(|offset| (previous_host + offset) % host_count);
            let host = hosts.find(|&host| !state.is_host_drained[host]);
            host.filter(|_| state.last_undrained_reply.elapsed() < timeout)
        };
        let mut previous_host = self.own_host;
        while let Some(host) = find_undrained_host(previous_host) {
            self.send_probe(host).await;
            self.probe_neighbors().await;
            previous_host = host;
        }
        for _ in 0..FINAL_ROUND_COUNT {
            self.probe_neighbors().await;
        }
    }

    /// The largest offset to a probed host's corrected clock after the run. It includes the drift,
    /// and every asymmetry that makes two paths between hosts disagree.
    pub(super) fn get_clock_error_us(&self) -> u64 {
        let state = self.shared.state.lock();
        let readings = state.readings.values().filter(|_| state.is_host_drained[self.own_host]);
        readings.map(|reading| reading.offset_us.unsigned_abs()).max().unwrap_or(0)
    }

    /// The offsets are spread over all regions, and have no common divisor.
    async fn probe_neighbors(&self) {
        let host_count = self.addresses.len();
        let neighbor_count = NEIGHBOR_COUNT.min(host_count);
        for index in 0..neighbor_count {
            let offset = 1 + index * host_count.div_ceil(neighbor_count);
            self.send_probe((self.own_host + offset) % host_count).await;
            sleep(PROBE_INTERVAL / neighbor_count as u32).await;
        }
    }

    async fn send_probe(&self, target: usize) {
        let send_time_us = self.shared.state.lock().clock.get_signed_time_us();
        let probe = Probe { start_time: self.shared.start_time, target, send_time_us, reply: None };
        self.shared.send_datagram(&probe, self.addresses[target]).await;
    }
}

impl Shared {
    async fn receive_probes(self: Arc<Self>) {
        let mut buffer = vec![0; 64 + self.state.lock().is_host_drained.len()];
        loop {
            if let Ok((size_bytes, source)) = self.socket.recv_from(&mut buffer).await
                && let Ok(probe) = postcard::from_bytes::<Probe>(&buffer[..size_bytes])
                && probe.start_time == self.start_time
                && let Some(reply) = self.handle_probe(&probe)
            {
                self.send_datagram(&Probe { reply: Some(reply), ..probe }, source).await;
            }
        }
    }

    fn handle_probe(&self, probe: &Probe) -> Option<Reply> {
        let mut state = self.state.lock();
        let now_us = state.clock.get_signed_time_us();
        let Some(reply) = &probe.reply else {
            return Some(Reply { time_us: now_us, is_host_drained: state.is_host_drained.clone() });
        };
        for (is_known, is_reported) in state.is_host_drained.iter_mut().zip(&reply.is_host_drained)
        {
            *is_known |= is_reported;
        }
        if !*reply.is_host_drained.get(probe.target)? {
            state.last_undrained_reply = Instant::now();
        }
        let reading = ClockReading {
            round_trip_us: now_us.checked_sub(probe.send_time_us)?,
            offset_us: reply.time_us.checked_sub(probe.send_time_us.midpoint(now_us))?,
        };
        let best = state.readings.entry(probe.target).or_insert(reading);
        *best = reading.min(*best);
        None
    }

    async fn send_datagram(&self, probe: &Probe, address: SocketAddr) {
        let datagram = postcard::to_stdvec(probe).expect("a probe is serializable");
        // An unreachable host is the same as a lost datagram.
        let _ = self.socket.send_to(&datagram, address).await;
    }
}

#[cfg(test)]
mod tests {
    use rivenhall_node::provision::reserve_ports;

    use super::*;
    use crate::deployment::HostShare;

    #[tokio::test]
    async fn clocks_agree_after_synchronization_and_hosts_end_together() {
        let ports = reserve_ports(3).unwrap();
        let create_share = |offset| HostShare {
            name: "127.0.0.1".to_owned(),
            clock_port: ports.first_port() + offset,
            ..HostShare::default()
        };
        let deployment = Deployment { hosts: [1, 2].map(create_share).into() };
        let clock = Clock::start().add_offset(-3_000_000);
        let reference =
            Peers::start(&deployment, 0, 1, clock.add_offset(60_000_000)).await.unwrap();
        let follower = Peers::start(&deployment, 1, 1, clock).await.unwrap();
        // The error is at most half a round trip, and the probes end after 2 s.
        assert!(follower.synchronize_clock().await.abs_diff(60_000_000) <= 1_000_000);

        let mut wait = std::pin::pin!(follower.wait_until_drained(Duration::MAX));
        assert!(tokio::time::timeout(Duration::from_secs(3), &mut wait).await.is_err());
        tokio::join!(wait, reference.wait_until_drained(Duration::MAX));
        assert!(reference.get_clock_error_us() <= 2_000_000);
    }
}
