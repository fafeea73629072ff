//! Datagrams with parity between nodes in different regions, through proxies that drop them.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use rivenhall_node::provision::reserve_ports;
use rivenhall_node::testing::{NODE_COUNT, wait_until};
use tokio::io::{copy_bidirectional, join};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio_util::io::InspectReader;

use crate::cluster::{generate_four_firms, publish_message, read_payloads};

const PAYLOAD_BYTES: usize = 100_000;
/// One datagram in this many is dropped, which is too few to count as congestion.
const DROP_PERIOD: usize = 23;

#[derive(Default)]
struct Network {
    /// From the dialers, among them node 0.
    tcp_bytes: AtomicUsize,
    datagram_count: AtomicUsize,
    blocks_datagrams: AtomicBool,
}

async fn run_proxy(network: Arc<Network>, address: SocketAddr, target: SocketAddr) {
    let listener = TcpListener::bind(address).await.unwrap();
    let (socket, mut buffer) = (UdpSocket::bind(address).await.unwrap(), vec![0; 1 << 16]);
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20).unwrap();
    loop {
        tokio::select! {
            Ok((dialer, _)) = listener.accept() => {
                tokio::spawn(proxy_connection(network.clone(), dialer, target));
            }
            Ok(size_bytes) = socket.recv(&mut buffer) => {
                let index = network.datagram_count.fetch_add(1, Relaxed);
                if !index.is_multiple_of(DROP_PERIOD) && !network.blocks_datagrams.load(Relaxed) {
                    socket.send_to(&buffer[..size_bytes], target).await.unwrap();
                }
            }
        }
    }
}

async fn proxy_connection(
    network: Arc<Network>,
    mut dialer: TcpStream,
    target: SocketAddr,
) -> std::io::Result<(u64, u64)> {
    let mut target = TcpStream::connect(target).await?;
    target.set_nodelay(true).and(dialer.set_nodelay(true))?;
    let (reader, writer) = dialer.split();
    let reader =
        InspectReader::new(reader, |it| _ = network.tcp_bytes.fetch_add(it.len(), Relaxed));
    copy_bidirectional(&mut join(reader, writer), &mut target).await
}

#[tokio::test(flavor = "multi_thread")]
async fn parity_replaces_lost_datagrams_and_tcp_takes_over_when_they_are_blocked() {
    let (mut cluster, network) = (generate_four_firms(), Arc::<Network>::default());
    let ports = reserve_ports(NODE_COUNT.into()).unwrap();
    for node in 0..NODE_COUNT {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, ports.first_port() + node));
        tokio::spawn(run_proxy(network.clone(), address, cluster.load_config(node).listen.peer));
        let entry = &mut cluster.committee_file.nodes[usize::from(node)];
        (entry.region, entry.peer_address) = (format!("region-{node}"), address.to_string());
    }
    cluster.committee_file.save(cluster.layout.committee_path()).unwrap();
    for node in 0..NODE_COUNT {
        let mut config = cluster.load_config(node);
        config.network.min_loss_per_mille = 10;
        cluster.start_node_with(config).await;
    }
    cluster.wait_until_ready().await;

    let mut payloads = Vec::new();
    // Returns the bytes over TCP and the datagrams that ten messages take.
    let mut measure_traffic = async || {
        let counters = [&network.tcp_bytes, &network.datagram_count];
        counters.iter().for_each(|counter| counter.store(0, Relaxed));
        for _ in 0..10 {
            payloads.push(vec![payloads.len() as u8; PAYLOAD_BYTES]);
            let payload = &payloads[payloads.len() - 1];
            publish_message(&cluster, 0, payloads.len() as u64, payload).await.unwrap();
        }
        counters.map(|counter| counter.load(Relaxed))
    };
    // Datagrams are dropped, and yet no batch is pushed or fetched over TCP.
    wait_until(async || matches!(measure_traffic().await, [..PAYLOAD_BYTES, (DROP_PERIOD..)]))
        .await;
    network.blocks_datagrams.store(true, Relaxed);
    wait_until(async || matches!(measure_traffic().await, [(PAYLOAD_BYTES..), ..DROP_PERIOD]))
        .await;
    for node in 0..NODE_COUNT {
        assert!(read_payloads(&cluster, node, payloads.len()).await == payloads, "node {node}");
    }
}
