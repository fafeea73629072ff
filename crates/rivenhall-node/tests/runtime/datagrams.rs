//! Datagrams with parity between nodes in different regions: through proxies that drop them, and
//! with a mock peer.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use rivenhall_node::provision::reserve_ports;
use rivenhall_node::testing::{NODE_COUNT, run_with_timeout, wait_until};
use rivenhall_protocol::Packet;
use tokio::io::{copy_bidirectional, join};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio_rustls::TlsStream;
use tokio_util::io::InspectReader;

use crate::cluster::{generate_four_firms, publish_message, read_payloads};
use crate::mock_peer::{MockConnection, MockPeer, TESTED_NODE, get_tested_address};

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

/// The datagrams of the mock of node 0.
struct MockPath {
    socket: UdpSocket,
    send_key: LessSafeKey,
    receive_key: LessSafeKey,
}

impl MockPath {
    fn new(socket: UdpSocket, connection: &MockConnection) -> Self {
        let TlsStream::Client(stream) = &connection.stream else { panic!("the mock must dial") };
        let [send_key, receive_key] = [0, TESTED_NODE].map(|sender| {
            let (label, context) = (b"EXPERIMENTAL rivenhall datagram", sender.to_be_bytes());
            let secret = stream.get_ref().1.export_keying_material([0; 32], label, Some(&context));
            LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &secret.unwrap()).unwrap())
        });
        Self { socket, send_key, receive_key }
    }

    fn seal_packet(&self, number: u8, packet: Packet) -> Vec<u8> {
        let (mut header, mut content) = ([0; 12], Vec::new());
        header[11] = number;
        packet.encode(&mut content);
        let nonce = Nonce::assume_unique_for_key(header);
        self.send_key.seal_in_place_append_tag(nonce, Aad::empty(), &mut content).unwrap();
        [&header[..], &content].concat()
    }

    async fn receive_packet(&self) -> Packet {
        let mut datagram = Vec::with_capacity(1 << 16);
        run_with_timeout(self.socket.recv_buf(&mut datagram)).await.unwrap();
        let (header, content) = datagram.split_first_chunk_mut().unwrap();
        let nonce = Nonce::assume_unique_for_key(*header);
        let plaintext = self.receive_key.open_in_place(nonce, Aad::empty(), content).unwrap();
        Packet::decode(plaintext.to_vec().into()).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_authentic_probe_is_answered_once_and_a_guessed_report_is_a_fault() {
    let mut cluster = generate_four_firms();
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    socket.connect(get_tested_address(&cluster)).await.unwrap();
    let entry = &mut cluster.committee_file.nodes[0];
    (entry.region, entry.peer_address) =
        ("remote".into(), socket.local_addr().unwrap().to_string());
    cluster.committee_file.save(cluster.layout.committee_path()).unwrap();
    let mut config = cluster.load_config(TESTED_NODE);
    config.network.min_loss_per_mille = 10;
    cluster.start_node_with(config).await;
    let mut connection = MockPeer::new(&cluster, 0).dial_node(&cluster).await.unwrap();
    let path = MockPath::new(socket, &connection);

    let exchange_packets = async {
        let Packet::Probe { token, .. } = path.receive_packet().await else {
            panic!("the first packet is not a probe");
        };
        let seal_probe = |number: u8| {
            let probe = Packet::Probe { token: number.into(), fragment_bytes: 0, has_loss: false };
            path.seal_packet(number, probe)
        };
        let report = Packet::Report { token, probe_number: 0, received_count: 0 };
        let (report, mut forged) = (path.seal_packet(0, report), seal_probe(9));
        assert!(report.len() <= forged.len(), "a report is larger than the smallest probe");
        forged[12] ^= 1;
        for datagram in [report, vec![], forged, seal_probe(1), seal_probe(1), seal_probe(2)] {
            path.socket.send(&datagram).await.unwrap();
        }
        let mut answered_tokens = Vec::new();
        while answered_tokens.len() < 2 {
            if let Packet::Report { token, .. } = path.receive_packet().await {
                answered_tokens.push(token);
            }
        }
        assert_eq!(answered_tokens, [1, 2]);
        token
    };
    // The node probes only a busy connection.
    let mut ping_until_closed = async || while connection.exchange_ping().await.is_ok() {};
    let token = tokio::select! {
        token = run_with_timeout(exchange_packets) => token,
        () = ping_until_closed() => panic!("the connection closed before the guessed report"),
    };
    let guessed = Packet::Report { token: !token, probe_number: 0, received_count: 0 };
    path.socket.send(&path.seal_packet(3, guessed)).await.unwrap();
    run_with_timeout(ping_until_closed()).await;
}
