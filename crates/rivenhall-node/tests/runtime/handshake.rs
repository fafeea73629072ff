//! Who may become a peer.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::KeyUsagePurpose::{DigitalSignature, KeyEncipherment};
use rcgen::{CertificateParams, DnType, Issuer, KeyPair};
use rivenhall_api::Profile;
use rivenhall_api::proto::GetStatusRequest;
use rivenhall_api::tls::get_node_tls_name;
use rivenhall_node::testing::{Cluster, assert_contains};
use rivenhall_node::{Node, TlsFiles, check_node};
use rivenhall_protocol::{Digest, NodeId, WIRE_VERSION};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::cluster::generate_four_firms;
use crate::mock_peer::{MockPeer, TESTED_NODE, get_tested_address, wait_until_closed};

/// Issues a certificate with the name of `node` from the CA of `firm`.
fn issue_certificate(cluster: &Cluster, firm: &str, node: u16, expiry_year: i32) -> TlsFiles {
    let mut params = CertificateParams::new([get_node_tls_name(NodeId(node))]).unwrap();
    params.not_after = rcgen::date_time_ymd(expiry_year, 1, 1);
    sign_certificate(cluster, firm, &params)
}

fn sign_certificate(cluster: &Cluster, firm: &str, params: &CertificateParams) -> TlsFiles {
    let directory = cluster.layout.firm_directory(firm);
    let ca_key = KeyPair::from_pem(&fs::read_to_string(directory.join("ca.key")).unwrap()).unwrap();
    let mut ca_params = CertificateParams::default();
    ca_params.distinguished_name.push(DnType::CommonName, format!("Rivenhall CA of {firm}"));
    let key = KeyPair::generate().unwrap();
    let certificate = params.signed_by(&key, &Issuer::new(ca_params, ca_key)).unwrap();
    let path = directory.join(format!("issued-{}.pem", params.not_after.year()));
    fs::write(&path, certificate.pem() + &key.serialize_pem()).unwrap();
    TlsFiles { certificate: path.clone(), key: path }
}

fn load_client_credentials(profile_path: &Path) -> TlsFiles {
    let Profile { certificate, key, .. } = Profile::load(profile_path).unwrap();
    TlsFiles { certificate, key }
}

/// Variations of `node`, each with a description and whether it must be accepted.
fn create_cases(
    cluster: &Cluster,
    other_cluster: &Cluster,
    node: u16,
) -> Vec<(&'static str, MockPeer, bool)> {
    let member = MockPeer::new(cluster, node);
    let firm = cluster.committee.firm_name(NodeId(node));
    let with_tls = |tls| MockPeer { tls, ..member.clone() };
    let client_credentials = load_client_credentials(&cluster.layout.firm_profile_path(firm));
    vec![
        ("non-member", with_tls(other_cluster.load_config(node).tls), false),
        ("client certificate", with_tls(client_credentials), false),
        ("another node's certificate", with_tls(cluster.load_config(3).tls), false),
        ("another firm's CA", with_tls(issue_certificate(cluster, "firm-3", node, 3000)), false),
        ("another node's name", with_tls(issue_certificate(cluster, firm, 3, 3001)), false),
        ("expired certificate", with_tls(issue_certificate(cluster, firm, node, 2000)), false),
        ("wire version", MockPeer { wire_version: WIRE_VERSION + 1, ..member.clone() }, false),
        ("committee", MockPeer { committee_digest: Digest([7; 32]), ..member.clone() }, false),
        ("the tested node's ID", MockPeer::new(cluster, TESTED_NODE), false),
        ("unknown node ID", MockPeer { node: u16::MAX, ..member.clone() }, false),
        ("renewed certificate", with_tls(issue_certificate(cluster, firm, node, 3000)), true),
        ("member", member, true),
    ]
}

#[tokio::test]
async fn acceptor_admits_only_compatible_members() {
    let (mut cluster, other_cluster) = (generate_four_firms(), generate_four_firms());
    cluster.start_node(TESTED_NODE).await;
    for (description, peer, is_accepted) in create_cases(&cluster, &other_cluster, 0) {
        assert_eq!(peer.dial_node(&cluster).await.is_ok(), is_accepted, "{description}");
    }
    cluster.stop_node(TESTED_NODE).await;
}

#[tokio::test]
async fn dialer_admits_only_compatible_members() {
    let (mut cluster, other_cluster) = (generate_four_firms(), generate_four_firms());
    let cases = create_cases(&cluster, &other_cluster, 2);
    let listener = TcpListener::bind(cluster.load_config(2).listen.peer).await.unwrap();
    cluster.start_node(TESTED_NODE).await;
    for (description, peer, is_accepted) in cases {
        assert_eq!(peer.accept_node(&listener).await.is_ok(), is_accepted, "{description}");
    }
    cluster.stop_node(TESTED_NODE).await;
}

#[tokio::test]
async fn status_shows_each_version_and_names_a_mismatch() {
    let mut cluster = generate_four_firms();
    cluster.start_node(TESTED_NODE).await;
    let member = MockPeer::new(&cluster, 0);
    let cases = [
        (4, None, ""),
        (WIRE_VERSION + 1, Some("1.0\n\u{1b}[2J"), r"1.0\n\x1b[2J"),
        (WIRE_VERSION, Some("9.9.9"), "9.9.9"),
    ];
    for (wire_version, software_version, expected) in cases {
        let peer = MockPeer { wire_version, software_version, ..member.clone() };
        let is_compatible = peer.dial_node(&cluster).await.is_ok();
        assert_eq!(is_compatible, wire_version == WIRE_VERSION);
        let mut client = cluster.connect_client(TESTED_NODE).await;
        let status = client.get_status(GetStatusRequest::default()).await.unwrap().into_inner();
        let versions = status.members.iter().map(|it| (it.wire_version, it.version.as_str()));
        let own = (WIRE_VERSION, env!("CARGO_PKG_VERSION"));
        assert_eq!(Vec::from_iter(versions), [(wire_version, expected), own, (0, ""), (0, "")]);
        let mismatch = format!("but node 0 of firm-0 has {wire_version};");
        assert_eq!(status.warnings.iter().any(|it| it.contains(&mismatch)), !is_compatible);
    }
    cluster.stop_node(TESTED_NODE).await;
}

#[tokio::test]
async fn m15_peer_connects_only_if_each_side_supports_the_protocol_version_of_the_other() {
    let mut cluster = generate_four_firms();
    cluster.start_node(TESTED_NODE).await;
    let cases = [
        ([2, 2], Some("up to 1, but node 0 of firm-0 has 2; upgrade this node")),
        ([0, 0], Some("protocol_version 1, but node 0 of firm-0 has 0")),
        ([1, 2], None),
    ];
    for (protocol_versions, expected) in cases {
        let peer = MockPeer { protocol_versions, ..MockPeer::new(&cluster, 0) };
        assert_eq!(peer.dial_node(&cluster).await.is_ok(), expected.is_none());
        let mut client = cluster.connect_client(TESTED_NODE).await;
        let status = client.get_status(GetStatusRequest::default()).await.unwrap().into_inner();
        assert_eq!(status.members[0].max_protocol_version, protocol_versions[1]);
        let warning = status.warnings.iter().find(|it| it.contains("protocol_version"));
        assert_eq!(
            warning.zip(expected).map(|(it, text)| it.contains(text)),
            expected.map(|_| true)
        );
        assert_eq!(warning.is_some(), expected.is_some());
    }
    cluster.stop_node(TESTED_NODE).await;
}

/// Both ends of every socket are in this process, whose soft limit may be 1,024.
fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

#[tokio::test]
async fn idle_and_plaintext_connections_are_closed_and_block_no_member() {
    raise_open_file_limit();
    let mut cluster = generate_four_firms();
    cluster.start_node(TESTED_NODE).await;
    let address = get_tested_address(&cluster);
    let mut sockets = Vec::new();
    // More than the limit on pending handshakes.
    for _ in 0..270 {
        sockets.push(TcpStream::connect(address).await.unwrap());
    }
    sockets.last_mut().unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    MockPeer::new(&cluster, 0).dial_node(&cluster).await.unwrap();
    for mut socket in sockets {
        wait_until_closed(&mut socket).await;
    }
    cluster.stop_node(TESTED_NODE).await;
}

#[tokio::test]
async fn connections_of_one_host_abort_no_pending_handshake_of_another() {
    raise_open_file_limit();
    let mut cluster = generate_four_firms();
    cluster.start_node(TESTED_NODE).await;
    let (address, member) = (get_tested_address(&cluster), MockPeer::new(&cluster, 0));
    let member_socket = TcpStream::connect(address).await.unwrap();
    let mut sockets = Vec::new();
    for _ in 0..270 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        sockets.push(socket.connect(address).await.unwrap());
    }
    wait_until_closed(&mut sockets[0]).await;
    member.finish_dial(&cluster, member_socket).await.unwrap();
    cluster.stop_node(TESTED_NODE).await;
}

#[tokio::test]
async fn connections_of_many_hosts_abort_no_pending_handshake_of_a_member() {
    raise_open_file_limit();
    let mut cluster = generate_four_firms();
    cluster.start_node(TESTED_NODE).await;
    let (address, member) = (get_tested_address(&cluster), MockPeer::new(&cluster, 0));
    let connect_from = async |source: Ipv4Addr| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((source, 0).into()).unwrap();
        socket.connect(address).await.unwrap()
    };
    // The first is the member's `peer_address`. The second is known from its previous connection.
    let translated_source = Ipv4Addr::new(127, 0, 0, 2);
    for source in [Ipv4Addr::LOCALHOST, translated_source] {
        let member_socket = connect_from(source).await;
        let mut sockets = Vec::new();
        for index in 1..=270 {
            sockets.push(connect_from(Ipv4Addr::from_bits(0x7f01_0000 + index)).await);
        }
        wait_until_closed(&mut sockets[0]).await;
        member.finish_dial(&cluster, member_socket).await.unwrap();
        member.finish_dial(&cluster, connect_from(translated_source).await).await.unwrap();
    }
    cluster.stop_node(TESTED_NODE).await;
}

#[tokio::test]
async fn certificate_that_lacks_a_usage_is_rejected_at_check_start_and_reload() {
    let mut cluster = generate_four_firms();
    cluster.start_node(0).await;
    for (usage, extended_usages) in [
        (DigitalSignature, vec![ClientAuth]),
        (DigitalSignature, vec![ServerAuth]),
        (KeyEncipherment, vec![ServerAuth, ClientAuth]),
    ] {
        let mut params = CertificateParams::new([get_node_tls_name(NodeId(0))]).unwrap();
        (params.key_usages, params.extended_key_usages) = (vec![usage], extended_usages);
        let mut config = cluster.load_config(0);
        config.tls = sign_certificate(&cluster, "firm-0", &params);
        for error in [
            check_node(&config).err(),
            cluster.get_node(0).reload_config(config.clone()).await.err(),
            Node::start(config).await.err(),
        ] {
            assert_contains(error.unwrap(), "permits serverAuth, clientAuth and digitalSignature");
        }
        cluster.connect_client(0).await;
    }
}
