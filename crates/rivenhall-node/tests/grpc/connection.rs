//! Authentication, the committee check, status, health and reflection.

use std::fs;

use futures::stream;
use rivenhall_api::proto::broadcast_service_client::BroadcastServiceClient;
use rivenhall_api::proto::{GetStatusRequest, SubscribeRequest};
use rivenhall_api::{CommitteeFile, ConnectError, Connector, GrpcClient, Profile, tls};
use rivenhall_node::testing::{Cluster, assert_contains, run_with_timeout};
use rivenhall_protocol::NodeId;
use rustls::{ClientConfig, HandshakeKind};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tonic::Code;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;

use crate::cluster::{get_status, start_quorum, start_quorum_in};
use crate::streams::{create_id, create_request, publish_all};

async fn start_single_node() -> Cluster {
    let mut cluster = Cluster::generate();
    cluster.start_node(0).await;
    cluster
}

pub(crate) fn load_profile(cluster: &Cluster, node: u16) -> Profile {
    Profile::load(cluster.layout.node_profile_path(NodeId(node))).unwrap()
}

pub(crate) async fn connect_with_profile(profile: Profile) -> Result<GrpcClient, ConnectError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    profile.save(&file).unwrap();
    Connector::load(&file).unwrap().connect(&profile.endpoints[0]).await
}

/// With the client certificate of node 0's profile, and without ALPN.
pub(crate) fn create_tls_connector(cluster: &Cluster) -> TlsConnector {
    let profile = load_profile(cluster, 0);
    let chain = tls::load_certificate_chain(&profile.certificate).unwrap();
    let config = tls::create_config_builder(ClientConfig::builder_with_provider)
        .with_root_certificates(cluster.committee_file.firms[0].parse_root_store().unwrap())
        .with_client_auth_cert(chain, tls::load_private_key(&profile.key).unwrap());
    std::sync::Arc::new(config.unwrap()).into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_without_a_certificate_is_rejected() {
    let cluster = start_single_node().await;
    let file = CommitteeFile::load(cluster.layout.committee_path()).unwrap();
    let config = tls::create_config_builder(ClientConfig::builder_with_provider)
        .with_root_certificates(file.firms[0].parse_root_store().unwrap())
        .with_no_client_auth();
    let socket = TcpStream::connect(cluster.load_config(0).listen.grpc).await.unwrap();
    let connector = TlsConnector::from(std::sync::Arc::new(config));
    let mut stream = connector.connect(tls::get_node_server_name(NodeId(0)), socket).await.unwrap();
    let error = run_with_timeout(stream.read_u8()).await.unwrap_err();
    assert_contains(&error, "CertificateRequired");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_connection_verifies_the_client_certificate() {
    let cluster = start_single_node().await;
    let profile = load_profile(&cluster, 0);
    let connector = create_tls_connector(&cluster);
    for _ in 0..2 {
        let socket = TcpStream::connect(&profile.endpoints[0].address).await.unwrap();
        let name = tls::get_node_server_name(NodeId(0));
        let mut stream = connector.connect(name, socket).await.unwrap();
        // Any session ticket precedes the node's HTTP/2 settings.
        run_with_timeout(stream.read_u8()).await.unwrap();
        assert_eq!(stream.get_ref().1.handshake_kind(), Some(HandshakeKind::Full));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_of_another_firm_is_rejected() {
    let cluster = start_single_node().await;
    let profile =
        Profile { endpoints: load_profile(&cluster, 0).endpoints, ..load_profile(&cluster, 2) };
    let error = connect_with_profile(profile).await.unwrap_err();
    assert_contains(&error, "rejected the client certificate");
    assert!(!error.is_temporary());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_certificate_is_not_a_client_certificate() {
    let cluster = start_single_node().await;
    let files = cluster.load_config(1).tls;
    let profile =
        Profile { certificate: files.certificate, key: files.key, ..load_profile(&cluster, 0) };
    let mut client = connect_with_profile(profile).await.unwrap();
    for status in [
        client.subscribe(SubscribeRequest::default()).await.unwrap_err(),
        client.publish(stream::iter([create_request("orders", 1..=1)])).await.unwrap_err(),
    ] {
        assert_contains(status.message(), "not a client certificate");
        assert_eq!(status.code(), Code::PermissionDenied);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_rejects_the_wrong_node_or_cluster() {
    let cluster = start_single_node().await;
    let other_cluster = Cluster::generate();
    for mut profile in [load_profile(&cluster, 1), load_profile(&other_cluster, 0)] {
        assert!(connect_with_profile(profile.clone()).await.unwrap_err().is_temporary());
        profile.endpoints[0].address = cluster.load_config(0).listen.grpc.to_string();
        let error = connect_with_profile(profile).await.unwrap_err();
        assert_contains(&error, "node ID, address and committee file");
        assert!(!error.is_temporary());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_of_another_committee_learns_both_digests() {
    let cluster = start_single_node().await;
    let (mut file, committee) =
        CommitteeFile::load_with_committee(cluster.layout.committee_path()).unwrap();
    file.limits.window_batches += 1;
    let path = cluster.layout.committee_path().with_file_name("other.toml");
    file.save(&path).unwrap();
    let mut client = connect_with_profile(Profile { committee: path, ..load_profile(&cluster, 0) })
        .await
        .unwrap();
    for status in [
        client.get_status(GetStatusRequest::default()).await.unwrap_err(),
        client.subscribe(SubscribeRequest::default()).await.unwrap_err(),
        client.publish(stream::pending()).await.unwrap_err(),
    ] {
        assert_eq!(status.code(), Code::FailedPrecondition);
        assert_contains(status.message(), &committee.genesis_digest().to_string());
        assert_contains(status.message(), &file.committee().unwrap().digest().to_string());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn plaintext_and_idle_sockets_do_not_affect_other_clients() {
    let cluster = start_single_node().await;
    let address = cluster.load_config(0).listen.grpc;
    let _idle_socket = TcpStream::connect(address).await.unwrap();
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
    let mut response = Vec::new();
    run_with_timeout(socket.read_to_end(&mut response)).await.unwrap();
    const TLS_ALERT_RECORD: u8 = 21;
    assert_eq!(response[0], TLS_ALERT_RECORD);
    assert_eq!(get_status(&cluster.connect_client(0).await).await.firm, "firm-0");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_with_default_grpc_settings_reads_the_status() {
    let (cluster, client) = start_quorum().await;
    publish_all(&client, [create_request("orders", 1..=3)]).await.assert_certified(1..=3);
    let profile = load_profile(&cluster, 0);
    let (file, committee) = CommitteeFile::load_with_committee(&profile.committee).unwrap();
    let config = ClientTlsConfig::new()
        .domain_name("node-0.rivenhall")
        .ca_certificate(Certificate::from_pem(&file.firms[0].ca_certificate))
        .identity(Identity::from_pem(
            fs::read(profile.certificate).unwrap(),
            fs::read(profile.key).unwrap(),
        ));
    let endpoint =
        Endpoint::from_shared(format!("https://{}", profile.endpoints[0].address)).unwrap();
    let mut client =
        BroadcastServiceClient::new(endpoint.tls_config(config).unwrap().connect().await.unwrap());

    let status = client.get_status(GetStatusRequest::default()).await.unwrap().into_inner();
    assert_eq!(status.committee_digest[..], committee.genesis_digest().0);
    assert_eq!((status.committee_size, status.quorum), (4, 3));
    assert!(status.ready && status.has_quorum && status.not_ready_reason.is_empty());
    assert_eq!(status.connected_peers, [1, 2]);
    assert_eq!(status.delivered, [create_id(0, 3)]);
    assert_eq!(
        (status.members[0].delivered_height, status.members[3].firm.as_str()),
        (1, "firm-1")
    );

    let request = GetStatusRequest { availability_only: true };
    let availability = client.get_status(request).await.unwrap().into_inner();
    assert!(availability.ready && availability.current && availability.members.is_empty());
    assert_eq!(availability.delivered, status.delivered);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn health_follows_the_quorum() {
    let cluster = start_single_node().await;
    let connector = cluster.load_connector(0);
    let mut client =
        HealthClient::new(connector.open_channel(&connector.endpoints()[0]).await.unwrap());
    let mut watches = Vec::new();
    for service in ["", "rivenhall.v1.BroadcastService"] {
        watches.push(
            client
                .watch(HealthCheckRequest { service: service.into() })
                .await
                .unwrap()
                .into_inner(),
        );
    }
    let mut assert_next_status = async |expected| {
        for watch in &mut watches {
            assert_eq!(
                run_with_timeout(watch.message()).await.unwrap().unwrap().status(),
                expected
            );
        }
    };
    assert_next_status(ServingStatus::NotServing).await;
    let (mut cluster, _) = start_quorum_in(cluster).await;
    assert_next_status(ServingStatus::Serving).await;
    cluster.stop_node(1).await;
    assert_next_status(ServingStatus::NotServing).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reflection_describes_the_services() {
    let cluster = start_single_node().await;
    let connector = cluster.load_connector(0);
    let mut client = ServerReflectionClient::new(
        connector.open_channel(&connector.endpoints()[0]).await.unwrap(),
    );
    for symbol in ["rivenhall.v1.BroadcastService", "rivenhall.v1.Refusal", "grpc.health.v1.Health"]
    {
        let message_request = Some(MessageRequest::FileContainingSymbol(symbol.into()));
        let requests =
            stream::iter([ServerReflectionRequest { host: String::new(), message_request }]);
        let mut responses = client.server_reflection_info(requests).await.unwrap().into_inner();
        let response = responses.message().await.unwrap().unwrap().message_response;
        assert!(matches!(response, Some(MessageResponse::FileDescriptorResponse(_))), "{symbol}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_health_and_reflection_requests_are_refused() {
    let cluster = start_single_node().await;
    let connector = cluster.load_connector(0);
    let channel = connector.open_channel(&connector.endpoints()[0]).await.unwrap();
    let name = "x".repeat(2000);
    let request = HealthCheckRequest { service: name.clone() };
    let call = HealthClient::new(channel.clone()).watch(request).await;
    assert_eq!(call.unwrap().into_inner().message().await.unwrap_err().code(), Code::OutOfRange);

    let message_request = Some(MessageRequest::ListServices(String::new()));
    let requests = stream::iter([ServerReflectionRequest { host: name, message_request }]);
    let call = ServerReflectionClient::new(channel).server_reflection_info(requests).await;
    assert_eq!(call.unwrap().into_inner().message().await.unwrap_err().code(), Code::OutOfRange);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_reflection_streams_count_against_their_clients_share() {
    let cluster = start_single_node().await;
    let connector = cluster.load_connector(0);
    let channel = connector.open_channel(&connector.endpoints()[0]).await.unwrap();
    let (mut client, mut calls) = (ServerReflectionClient::new(channel), Vec::new());
    for _ in 0..=192 {
        calls.push(client.server_reflection_info(stream::pending()).await);
    }
    assert_eq!(calls.pop().unwrap().unwrap_err().code(), Code::ResourceExhausted);
    assert!(calls.iter().all(Result::is_ok));
    assert_eq!(get_status(&cluster.connect_client(0).await).await.firm, "firm-0");
}
