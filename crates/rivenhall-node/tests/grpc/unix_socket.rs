//! `grpc_socket`: the same authentication and permissions as on TCP, without the encryption.

use std::path::PathBuf;
use std::time::Duration;

use rivenhall_api::proto::GetStatusRequest;
use rivenhall_api::{CLEARTEXT_PROTOCOL, Profile, tls};
use rivenhall_node::testing::{Cluster, assert_contains, run_with_timeout, wait_until};
use rivenhall_node::{Node, NodeConfig};
use rivenhall_protocol::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::timeout;
use tonic::Code;

use crate::cluster::{get_status, start_quorum_in};
use crate::connection::{connect_with_profile, create_tls_connector, load_profile};
use crate::streams::{SubscribeCall, create_id, create_request, list_numbers, publish_all};

/// Gives node 0 a socket, and returns its path.
fn generate_cluster() -> (Cluster, PathBuf) {
    let cluster = Cluster::generate();
    let config = NodeConfig { grpc_socket: Some("s".into()), ..cluster.load_config(0) };
    config.save(cluster.layout.node_config_path(NodeId(0))).unwrap();
    let path = cluster.load_config(0).grpc_socket.unwrap();
    (cluster, path)
}

fn redirect_profile(cluster: &Cluster, profile: Profile) -> Profile {
    let mut endpoints = load_profile(cluster, 0).endpoints;
    endpoints[0].set_socket_path(&cluster.load_config(0).grpc_socket.unwrap());
    Profile { endpoints, ..profile }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_keeps_its_permissions_until_it_is_revoked() {
    let (cluster, _) = start_quorum_in(generate_cluster().0).await;
    let permissions = "publish = ['>']\nproducers = ['orders']\nsubscribe = ['settlement.*']";
    let path = cluster.issue_client(0, "app", toml::from_str(permissions).unwrap()).await;
    let profile = redirect_profile(&cluster, Profile::load(path).unwrap());
    let client = connect_with_profile(profile.clone()).await.unwrap();
    let mut request = create_request("orders", 1..=3);
    request.messages[1].subject = "secret".into();
    request.messages[2].payload = (0..1 << 20).map(|it| (it % 251) as u8).collect();
    publish_all(&client, [request.clone()]).await.assert_certified(1..=3);
    let mut call = SubscribeCall::open(&client, &[], &[]).await.unwrap();
    let messages = call.read_until(&[create_id(0, 3)]).await;
    assert_eq!(list_numbers(&messages), [1, 3]);
    assert!(messages[1].payload == request.messages[2].payload);

    cluster.open_firm(0).revoke_client(&"app".parse().unwrap()).unwrap();
    cluster.reload_node(0).await.unwrap();
    while call.read_response().await.is_ok() {}
    let mut client = connect_with_profile(profile).await.unwrap();
    let status = client.get_status(GetStatusRequest::default()).await.unwrap_err();
    assert_eq!(status.code(), Code::PermissionDenied);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_of_another_firm_is_rejected() {
    let (mut cluster, _) = generate_cluster();
    cluster.start_node(0).await;
    let error = connect_with_profile(redirect_profile(&cluster, load_profile(&cluster, 2))).await;
    assert_contains(error.unwrap_err(), "rejected the client certificate");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cleartext_needs_the_unix_socket_and_the_user_id_of_its_other_end() {
    let (mut cluster, path) = generate_cluster();
    cluster.start_node(0).await;
    let (connector, name) = (create_tls_connector(&cluster), tls::get_node_server_name(NodeId(0)));
    let offer_cleartext = || connector.with_alpn(vec![CLEARTEXT_PROTOCOL.into()]);
    let socket = TcpStream::connect(cluster.load_config(0).listen.grpc).await.unwrap();
    let error = offer_cleartext().connect(name.clone(), socket).await.unwrap_err();
    assert_contains(error, "NoApplicationProtocol");

    let user_id = rustix::process::geteuid().as_raw();
    for stated_id in [user_id, user_id + 1] {
        let socket = UnixStream::connect(&path).await.unwrap();
        let mut stream = offer_cleartext().connect(name.clone(), socket).await.unwrap();
        // An earlier response would let a client send cleartext while the node still reads TLS.
        assert!(timeout(Duration::from_millis(200), stream.read_u8()).await.is_err());
        stream.write_u32(stated_id).await.unwrap();
        assert_eq!(stream.read_u32().await.unwrap(), user_id);
        let mut socket = stream.into_inner().0;
        let _ = socket.write_u8(0).await;
        // The first byte of the node's HTTP/2 settings.
        assert_eq!(run_with_timeout(socket.read_u8()).await.is_ok(), stated_id == user_id);
    }

    // Any gRPC library can use the socket with TLS.
    let socket = UnixStream::connect(&path).await.unwrap();
    let mut stream = connector.with_alpn(vec![b"h2".into()]).connect(name, socket).await.unwrap();
    run_with_timeout(stream.read_u8()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn start_replaces_only_a_stale_socket_and_drain_closes_it() {
    let (mut cluster, path) = generate_cluster();
    std::fs::write(&path, "data").unwrap();
    let error = Node::start(cluster.load_config(0)).await.err().unwrap();
    assert_contains(error, "cannot bind grpc_socket");
    assert_eq!(std::fs::read(&path).unwrap(), b"data");
    std::fs::remove_file(&path).unwrap();

    for _ in 0..2 {
        cluster.start_node(0).await;
        let other = NodeConfig { grpc_socket: Some(path.clone()), ..cluster.load_config(1) };
        assert_contains(Node::start(other).await.err().unwrap(), "in use");
        let profile = redirect_profile(&cluster, load_profile(&cluster, 0));
        assert_eq!(get_status(&connect_with_profile(profile).await.unwrap()).await.node, 0);
        cluster.get_node(0).drain().await;
        wait_until(async || UnixStream::connect(&path).await.is_err()).await;
        cluster.stop_node(0).await;
    }
}
