//! Certificates and addresses that change while the nodes run.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rivenhall_api::proto::{GetStatusRequest, SubscribeRequest};
use rivenhall_api::{Connector, GrpcClient};
use rivenhall_node::provision::{AssembledCommittee, reserve_ports};
use rivenhall_node::testing::{Cluster, assert_contains, run_with_timeout, wait_until};
use rivenhall_node::{ClientEntry, ListenAddresses};
use rivenhall_protocol::{Limits, NodeId};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::{generate_four_firms, get_connected_peers, publish_message, send_http_get};

const LONG_VALIDITY: Duration = Duration::from_hours(24);

async fn start_four_firms() -> Cluster {
    let mut cluster = generate_four_firms();
    cluster.start_nodes(0..4).await;
    cluster
}

async fn wait_for_peers(cluster: &Cluster, node: u16, expected: &[u32]) {
    wait_until(async || get_connected_peers(cluster, node).await == expected).await;
}

/// Returns whether the node has loaded the certificate before it expired.
async fn renew_node(cluster: &Cluster, node: u16, validity: Duration) -> bool {
    cluster
        .open_firm(node)
        .renew_node(&cluster.load_config(node), SystemTime::now() + validity)
        .unwrap();
    cluster.reload_node(node).await.is_ok()
}

/// Doubles the validity until `attempt` succeeds within it, so that a slow machine passes too.
async fn retry_with_short_validity<T>(mut attempt: impl AsyncFnMut(Duration) -> Option<T>) -> T {
    for seconds in [3, 6, 12, 24, 48] {
        if let Some(result) = attempt(Duration::from_secs(seconds)).await {
            return result;
        }
    }
    panic!("no attempt succeeded");
}

fn assemble_committee(cluster: &Cluster) {
    let paths = [0, 1, 2, 3].map(|node| cluster.open_firm(node).member_path());
    let assembled = AssembledCommittee::new(&paths, Limits::default(), None).unwrap();
    assembled.save(&cluster.layout.committee_path()).unwrap();
}

async fn connect_and_call(connector: &Connector) -> Result<GrpcClient, String> {
    let connection = connector.connect(&connector.endpoints()[0]).await;
    let mut client = connection.map_err(|error| error.to_string())?;
    client.get_status(GetStatusRequest::default()).await.map_err(|status| status.to_string())?;
    Ok(client)
}

fn replace_text(path: &Path, old: impl ToString, new: impl ToString) {
    let text = fs::read_to_string(path).unwrap();
    assert_contains(&text, &old.to_string());
    fs::write(path, text.replacen(&old.to_string(), &new.to_string(), 1)).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expired_certificates_of_more_than_f_nodes_are_renewed_without_a_quorum_or_restart() {
    let cluster = start_four_firms().await;
    publish_message(&cluster, 1, 1, b"before").await.unwrap();
    // Node 0 only dials, and node 3 only accepts.
    for node in [0, 3] {
        retry_with_short_validity(async |validity| {
            renew_node(&cluster, node, validity).await.then_some(())
        })
        .await;
        let connector = cluster.load_connector(node);
        wait_until(async || {
            connect_and_call(&connector).await.is_err_and(|error| error.contains("expired"))
        })
        .await;
    }
    wait_for_peers(&cluster, 1, &[2]).await;
    assert_contains(
        publish_message(&cluster, 1, 2, b"after").await.unwrap_err().description,
        "no quorum",
    );

    for node in [0, 3] {
        assert!(renew_node(&cluster, node, LONG_VALIDITY).await);
    }
    wait_for_peers(&cluster, 1, &[0, 2, 3]).await;
    publish_message(&cluster, 1, 2, b"after").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_connection_ends_at_its_expiry_and_the_next_uses_the_renewed_certificate() {
    let mut cluster = generate_four_firms();
    cluster.start_node(0).await;
    let profile_path = cluster.issue_client(0, "app", ClientEntry::new_unrestricted()).await;
    let connector = Connector::load(profile_path).unwrap();
    let renew_client = async |validity| {
        cluster
            .open_firm(0)
            .renew_client(&"app".parse().unwrap(), SystemTime::now() + validity)
            .unwrap();
        cluster.reload_node(0).await.unwrap();
    };
    let mut responses = retry_with_short_validity(async |validity| {
        renew_client(validity).await;
        let mut client = connect_and_call(&connector).await.ok()?;
        Some(client.subscribe(SubscribeRequest::default()).await.ok()?.into_inner())
    })
    .await;
    while run_with_timeout(responses.message()).await.is_ok_and(|response| response.is_some()) {}
    assert_contains(connect_and_call(&connector).await.unwrap_err(), "CertificateExpired");
    renew_client(LONG_VALIDITY).await;
    connect_and_call(&connector).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoked_certificate_stays_refused_under_a_listed_name() {
    let mut cluster = generate_four_firms();
    cluster.start_node(0).await;
    let name = "app".parse().unwrap();
    let profile_path = cluster.issue_client(0, "app", ClientEntry::default()).await;
    let move_credentials = |directory_name| {
        let directory = cluster.layout.firm_directory("firm-0").join(directory_name);
        fs::rename(profile_path.parent().unwrap(), &directory).unwrap();
        Connector::load(directory.join("client.toml")).unwrap()
    };
    let first = move_credentials("first");
    cluster.open_firm(0).renew_client(&name, SystemTime::now() + LONG_VALIDITY).unwrap();
    let second = move_credentials("second");
    cluster.reload_node(0).await.unwrap();
    connect_and_call(&first).await.unwrap();

    cluster.open_firm(0).revoke_superseded_certificates(&name).unwrap();
    cluster.reload_node(0).await.unwrap();
    assert_contains(connect_and_call(&first).await.unwrap_err(), "revoked");
    connect_and_call(&second).await.unwrap();

    cluster.open_firm(0).revoke_client(&name).unwrap();
    cluster.issue_client(0, "app", ClientEntry::default()).await;
    assert_contains(connect_and_call(&second).await.unwrap_err(), "revoked");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn firm_replaces_its_authority_without_a_restart() {
    let cluster = start_four_firms().await;
    let connector =
        Connector::load(cluster.issue_client(3, "app", ClientEntry::default()).await).unwrap();
    wait_for_peers(&cluster, 0, &[1, 2, 3]).await;
    cluster.open_firm(3).rotate_authority().unwrap();
    assemble_committee(&cluster);
    // The previous authority is still trusted.
    cluster.reload_node(3).await.unwrap();
    connect_and_call(&connector).await.unwrap();

    cluster.open_firm(3).retire_authorities().unwrap();
    assemble_committee(&cluster);
    cluster.reload_node(0).await.unwrap();
    wait_for_peers(&cluster, 0, &[1, 2]).await;

    cluster
        .open_firm(3)
        .renew_client(&"app".parse().unwrap(), SystemTime::now() + LONG_VALIDITY)
        .unwrap();
    assert!(renew_node(&cluster, 3, LONG_VALIDITY).await);
    wait_for_peers(&cluster, 0, &[1, 2, 3]).await;
    connect_and_call(&connector).await.unwrap();
    let error = connect_and_call(&cluster.load_connector(3)).await.unwrap_err();
    assert_contains(error, "rejected the client certificate");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_moves_to_other_addresses_without_a_quorum_or_restart() {
    let mut cluster = generate_four_firms();
    cluster.start_node(3).await;
    let (mut config, ports) = (cluster.load_config(3), reserve_ports(3).unwrap());
    let old = config.listen;
    let [peer, grpc, http] =
        [0, 1, 2].map(|offset| SocketAddr::new(old.peer.ip(), ports.first_port() + offset));
    config.listen = ListenAddresses { peer, grpc, http };
    config.save(cluster.layout.node_config_path(NodeId(3))).unwrap();
    assert_eq!(cluster.reload_node(3).await.unwrap(), [].into());
    for address in [old.peer, old.grpc, old.http] {
        wait_until(async || TcpStream::connect(address).await.is_err()).await;
    }
    assert_contains(send_http_get(&cluster, 3, "/livez").await, "200 OK");

    cluster.start_node(0).await;
    replace_text(&cluster.layout.committee_path(), old.peer, peer);
    replace_text(&cluster.layout.node_profile_path(NodeId(3)), old.grpc, grpc);
    cluster.reload_node(0).await.unwrap();
    wait_for_peers(&cluster, 3, &[0]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn failed_reload_names_the_cause_and_changes_nothing() {
    let mut cluster = generate_four_firms();
    cluster.start_node(0).await;
    let (config, config_path) =
        (cluster.load_config(0), cluster.layout.node_config_path(NodeId(0)));
    let connector = cluster.load_connector(0);
    cluster.issue_client(0, "app", ClientEntry::default()).await;
    // Any reload that took effect would refuse `connector`.
    cluster.open_firm(0).revoke_client(&"default".parse().unwrap()).unwrap();
    let occupied = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let [http_address, occupied_address] =
        [config.listen.http, occupied.local_addr().unwrap()].map(|address| address.to_string());
    for (path, old, new, expected) in [
        (&config.clients, "admin", "administrator", "unknown field `administrator`"),
        (&config.clients, "[app]", "[App]", "lower-case"),
        (&config.clients, "publish = []", "publish = ['a.>.b']", "subject pattern"),
        (&config.tls.key, "BEGIN", "", "node.key"),
        (&config.tls.certificate, "-----END CERTIFICATE-----", "", "node.crt"),
        (&config.committee, "payload_bytes = 10", "payload_bytes = ", "cannot change"),
        (&config.committee, "[[firms]]", "[[firms]", "committee.toml"),
        (&config_path, "node_id = 0", "node_id = 1", "runs node 0"),
        (&config_path, &http_address, &occupied_address, "cannot bind listen.http"),
    ] {
        let original = fs::read(path).unwrap();
        replace_text(path, old, new);
        assert_contains(cluster.reload_node(0).await.unwrap_err(), expected);
        connect_and_call(&connector).await.unwrap();
        fs::write(path, original).unwrap();
    }
    cluster.reload_node(0).await.unwrap();
    assert_contains(connect_and_call(&connector).await.unwrap_err(), "revoked");
}

#[tokio::test]
async fn discarding_unread_messages_needs_no_restart() {
    let mut cluster = generate_four_firms();
    cluster.start_node(0).await;
    let mut config = cluster.load_config(0);
    config.discard_unread_messages = !config.discard_unread_messages;
    assert_eq!(cluster.get_node(0).reload_config(config).await.unwrap(), [].into());
}

#[tokio::test]
async fn address_that_needs_a_restart_blocks_no_revocation() {
    let mut cluster = generate_four_firms();
    cluster.start_node(0).await;
    cluster.open_firm(0).revoke_client(&"default".parse().unwrap()).unwrap();
    let mut config = cluster.load_config(0);
    config.listen.grpc.set_ip(std::net::Ipv4Addr::UNSPECIFIED.into());
    let ignored_keys = cluster.get_node(0).reload_config(config).await.unwrap();
    assert_eq!(ignored_keys, ["listen.grpc".into()].into());
    let status = cluster.connect_client(0).await.get_status(GetStatusRequest::default()).await;
    assert_contains(status.unwrap_err().message(), "revoked");
}

#[tokio::test]
async fn status_names_a_changed_region_until_it_is_reverted() {
    let mut cluster = generate_four_firms();
    cluster.start_node(0).await;
    let path = cluster.layout.committee_path();
    let mut file = rivenhall_api::CommitteeFile::load(&path).unwrap();
    let warning = "a restart is pending, because a reload cannot apply committee.nodes.region";
    for (region, is_pending) in [("moved".to_owned(), true), (file.nodes[2].region.clone(), false)]
    {
        file.nodes[2].region = region;
        file.save(&path).unwrap();
        cluster.get_node(0).reload_config(cluster.load_config(0)).await.unwrap();
        let status = cluster.connect_client(0).await.get_status(GetStatusRequest::default()).await;
        assert_eq!(
            status.unwrap().into_inner().warnings.iter().any(|it| it == warning),
            is_pending
        );
    }
}

#[tokio::test]
async fn swapped_ports_block_no_revocation() {
    let mut cluster = generate_four_firms();
    cluster.start_node(0).await;
    cluster.open_firm(0).revoke_client(&"default".parse().unwrap()).unwrap();
    let mut config = cluster.load_config(0);
    std::mem::swap(&mut config.listen.grpc, &mut config.listen.http);
    let ignored_keys = cluster.get_node(0).reload_config(config).await.unwrap();
    assert_eq!(ignored_keys, ["listen.grpc".into(), "listen.http".into()].into());
    let status = cluster.connect_client(0).await.get_status(GetStatusRequest::default()).await;
    assert_contains(status.unwrap_err().message(), "revoked");
}

#[tokio::test]
async fn interrupted_renewal_leaves_usable_credentials() {
    let mut cluster = generate_four_firms();
    cluster.start_node(0).await;
    let (config, expires_at) = (cluster.load_config(0), SystemTime::now() + LONG_VALIDITY);
    // The renewal ends between its files, because the certificate's directory does not exist.
    let mut unwritable = config.clone();
    unwritable.tls.certificate = config.tls.certificate.with_file_name("missing/node.crt");
    cluster.open_firm(0).renew_node(&unwritable, expires_at).unwrap_err();
    cluster.reload_node(0).await.unwrap();

    // This is the state after the certificate is written, and before the previous key is removed.
    let profile_path = cluster.issue_client(0, "app", ClientEntry::default()).await;
    let key_paths = [config.tls.key.clone(), profile_path.with_file_name("client.key")];
    let previous_keys = key_paths.each_ref().map(|path| fs::read_to_string(path).unwrap());
    cluster.open_firm(0).renew_node(&config, expires_at).unwrap();
    cluster.open_firm(0).renew_client(&"app".parse().unwrap(), expires_at).unwrap();
    for (path, previous_key) in key_paths.iter().zip(previous_keys) {
        let key = fs::read_to_string(path).unwrap();
        assert_eq!(key.matches("BEGIN").count(), 1);
        fs::write(path, previous_key + &key).unwrap();
    }
    cluster.reload_node(0).await.unwrap();
    connect_and_call(&Connector::load(profile_path).unwrap()).await.unwrap();
}

#[tokio::test]
async fn renewal_keeps_both_credentials_in_a_file_with_two_links() {
    let cluster = generate_four_firms();
    let config = cluster.load_config(0);
    let paths = [&config.tls.certificate, &config.tls.key];
    let text = paths.map(|path| fs::read_to_string(path).unwrap()).concat();
    fs::write(config.tls.key.with_file_name("node.pem"), text).unwrap();
    for path in paths {
        fs::remove_file(path).unwrap();
        std::os::unix::fs::symlink("node.pem", path).unwrap();
    }
    cluster.open_firm(0).renew_node(&config, SystemTime::now() + LONG_VALIDITY).unwrap();
    rivenhall_node::check_node(&config).unwrap();
}

#[tokio::test]
async fn node_with_an_expired_certificate_counts_as_unreachable() {
    let mut cluster = generate_four_firms();
    cluster.start_node(0).await;
    // A reload refuses a certificate that has already expired.
    wait_until(async || {
        let expires_at = SystemTime::now() + Duration::from_secs(2);
        cluster.open_firm(0).renew_node(&cluster.load_config(0), expires_at).unwrap();
        cluster.reload_node(0).await.is_ok()
    })
    .await;
    let connector = cluster.load_connector(0);
    wait_until(async || {
        let error = connector.connect(&connector.endpoints()[0]).await.err();
        let error = error.filter(|error| error.to_string().contains("expired"));
        error.inspect(|error| assert!(error.is_temporary(), "{error}")).is_some()
    })
    .await;
}
