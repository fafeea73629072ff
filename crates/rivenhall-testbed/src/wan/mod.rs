//! WAN emulation without kernel support: a TCP and UDP proxy between each pair of nodes.
//!
//! The proxy cannot read TLS, so each node gets a committee file with its own proxy addresses. The port
//! identifies the target, and the loopback address the dialer. That takes one listener per node.
//!
//! The proxies take `n(n+1)` open files, so 128 nodes fit in 20,000. As root,
//! `experiments/cold-start/emulate_links.py` runs a few nodes over real delayed packets instead.

mod datagrams;
mod link;
mod proxy;
#[cfg(test)]
mod tests;

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
};

use anyhow::{Context, Result};
use rand::{SeedableRng, rngs::SmallRng};
use serde::Deserialize;
use tokio::{
    net::{TcpListener, TcpSocket, UdpSocket},
    sync::watch,
    task::JoinSet,
    time::Instant,
};

pub(crate) use self::link::LinkConditions;
use self::{
    datagrams::proxy_datagrams,
    link::Uplink,
    proxy::{Link, WINDOW_BYTES, proxy_connection},
};

/// What node 0 dials.
const FIRST_PROXY_IP: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);
const LOOPBACK_DEVICE: Option<&[u8]> = Some(b"lo");
/// All other nodes may dial at once.
const LISTEN_BACKLOG: u32 = 1024;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SlowNode {
    pub node: usize,
    pub bandwidth_mbit_s: f64,
}

/// The proxies of one cluster. Dropping it closes their listeners and connections.
pub(crate) struct Wan {
    /// Indexed by source, then target.
    links: Vec<Vec<Arc<Link>>>,
    /// Indexed by dialer, then target. A node's entry for itself is its real address.
    peer_addresses: Vec<Vec<SocketAddr>>,
    listeners: JoinSet<anyhow::Error>,
}

impl Wan {
    pub(crate) async fn start(
        node_addresses: &[SocketAddr],
        get_conditions: impl Fn(usize, usize) -> LinkConditions,
        node_bandwidth_mbit_s: Option<f64>,
        slow_node: Option<SlowNode>,
        seed: u64,
    ) -> Result<Self> {
        let node_count = node_addresses.len();
        let create_uplink = |bandwidth| Arc::new(Uplink::new(Instant::now(), bandwidth));
        let get_limit = |node| slow_node.filter(|it| it.node == node).map(|it| it.bandwidth_mbit_s);
        let slow_downlink = slow_node.map(|it| create_uplink(it.bandwidth_mbit_s));
        let create_links = |source| {
            let uplink = get_limit(source).or(node_bandwidth_mbit_s).map(create_uplink);
            let create_link = |target| Link {
                conditions: get_conditions(source, target),
                uplink: get_limit(target).and(slow_downlink.clone()).or(uplink.clone()),
                is_blocked: watch::Sender::new(false),
            };
            (0..node_count).map(create_link).map(Arc::new).collect()
        };
        let links: Vec<Vec<_>> = (0..node_count).map(create_links).collect();

        let mut rng = SmallRng::seed_from_u64(seed);
        let mut peer_addresses = vec![node_addresses.to_vec(); node_count];
        let mut listeners = JoinSet::new();
        for (target, &address) in node_addresses.iter().enumerate() {
            let (listener, socket) = bind_port()
                .await
                .with_context(|| format!("cannot bind the proxy of node {target}"))?;
            let port = listener.local_addr()?.port();
            let mut routes = Vec::new();
            for dialer in (0..node_count).filter(|&dialer| dialer != target) {
                let proxy_ip = Ipv4Addr::from_bits(FIRST_PROXY_IP.to_bits() + dialer as u32);
                peer_addresses[dialer][target] = (proxy_ip, port).into();
                let link_pair = [&links[dialer][target], &links[target][dialer]].map(Arc::clone);
                routes.push((IpAddr::from(proxy_ip), node_addresses[dialer].port(), link_pair));
            }
            let sources = routes.iter().map(|(_, port, [link, _])| (*port, link.clone())).collect();
            let dialers = routes.into_iter().map(|(ip, _, links)| (ip, links)).collect();
            let [stream_rng, datagram_rng] = [(); 2].map(|()| SmallRng::from_rng(&mut rng));
            listeners.spawn(accept_connections(listener, address, dialers, stream_rng));
            listeners.spawn(async move {
                proxy_datagrams(socket, address, sources, datagram_rng).await.into()
            });
        }
        Ok(Self { links, peer_addresses, listeners })
    }

    /// A listener and a UDP socket per node, and two sockets per connection.
    pub(crate) fn count_file_descriptors(node_count: usize) -> usize {
        node_count * (node_count + 1)
    }

    /// The address at which `dialer` reaches each node.
    pub(crate) fn get_peer_addresses(&self, dialer: usize) -> &[SocketAddr] {
        &self.peer_addresses[dialer]
    }

    /// Replaces the current partition; no sides means none. Nodes on no side reach all nodes. With
    /// `one_way`, only what a side sends to the sides after it is blocked.
    pub(crate) fn set_partition(&self, sides: &[Vec<usize>], one_way: bool) {
        let find_side = |node| sides.iter().position(|side| side.contains(&node));
        let node_sides: Vec<_> = (0..self.links.len()).map(find_side).collect();
        for (links, source_side) in self.links.iter().zip(&node_sides) {
            for (link, &target_side) in links.iter().zip(&node_sides) {
                let is_blocked = source_side.zip(target_side).is_some_and(|(source, target)| {
                    if one_way { source < target } else { source != target }
                });
                link.is_blocked.send_replace(is_blocked);
            }
        }
    }

    /// Returns when a listener stops, which would be an unscheduled partition. Cancellation safe.
    pub(crate) async fn wait_for_failure(&mut self) -> anyhow::Error {
        let result = self.listeners.join_next().await.expect("a cluster has several nodes");
        result.unwrap_or_else(anyhow::Error::new)
    }
}

/// Binds a port that is free for both protocols, on all addresses of the loopback device.
async fn bind_port() -> io::Result<(TcpListener, UdpSocket)> {
    loop {
        let listener = TcpSocket::new_v4()?;
        listener.bind_device(LOOPBACK_DEVICE)?;
        listener.bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
        let listener = listener.listen(LISTEN_BACKLOG)?;
        let socket = match UdpSocket::bind(listener.local_addr()?).await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => continue,
            result => result?,
        };
        socket.bind_device(LOOPBACK_DEVICE)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, WINDOW_BYTES)?;
        return Ok((listener, socket));
    }
}

/// `dialers` has each dialer's outbound and inbound link, by the address that it dials.
async fn accept_connections(
    listener: TcpListener,
    target_address: SocketAddr,
    dialers: HashMap<IpAddr, [Arc<Link>; 2]>,
    mut rng: SmallRng,
) -> anyhow::Error {
    let mut connections = JoinSet::new();
    loop {
        let dialer = match listener.accept().await {
            Ok((dialer, _)) => dialer,
            Err(error) => {
                let context = format!("the proxy for {target_address} cannot accept connections");
                return anyhow::Error::new(error).context(context);
            }
        };
        let links = dialer.local_addr().ok().and_then(|address| dialers.get(&address.ip()));
        let Some([outbound, inbound]) = links else { continue };
        // Connection errors are expected: the fault schedule kills nodes.
        while connections.try_join_next().is_some() {}
        connections.spawn(proxy_connection(
            dialer,
            target_address,
            outbound.clone(),
            inbound.clone(),
            SmallRng::from_rng(&mut rng),
        ));
    }
}
