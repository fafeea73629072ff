//! A node's archive in a directory and on an S3 server.

use std::net::Ipv4Addr;
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;

use rivenhall_node::provision::reserve_ports;
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::cluster::{Cluster, NODE_COUNT, Workspace};
use crate::process::{
    BINARY_PATH, FAILED, assert_contains, get_column, run_with_timeout, wait_until,
};

const MESSAGE_COUNT: usize = 120;

/// Every node has a budget of 16 MiB, and node 0 has the `[archive]` table `table`.
async fn generate_workspace(table: &str) -> Workspace {
    let workspace = Workspace::generate_with_small_ranges();
    for node in 0..NODE_COUNT {
        let name = format!("node-{node}/node.toml");
        let archive = if node == 0 { format!("\n[archive]\n{table}") } else { String::new() };
        workspace
            .write_file(&name, workspace.read_file(&name).replace("20GiB", "16MiB") + &archive);
    }
    (1..NODE_COUNT).for_each(|node| workspace.enable_discarding(node));
    workspace
}

fn format_s3_table(port: u16) -> String {
    format!(
        r#"url = "s3://history/firm-0"
        [archive.options]
        endpoint = "http://127.0.0.1:{port}"
        allow_http = "true"
        region = "us-east-1"
        access_key_id = "test"
        secret_access_key = "test""#
    )
}

/// Publishes more than the budget, and checks every kind of read before and after a disk loss.
/// Last, an archived message's certificate verifies with no node and no file but the committee's.
async fn check_archive(table: &str) {
    let cluster = Cluster::start_in(generate_workspace(table).await).await;
    let line = "x".repeat(200_000) + "\n";
    // The archive holds batches of two epochs.
    cluster.publish("node-0", "--producer payments --lines", &line).await.expect_success();
    cluster.change_limits(1, "limits.window_batches = 200").await;
    cluster.write_file("input", line.repeat(MESSAGE_COUNT));
    cluster
        .publish("node-0", "--producer payments --timeout 1h --lines input", "")
        .await
        .expect_success();
    for node in 0..NODE_COUNT {
        let first_segment = cluster.get_path(format!("node-{node}/data/{:020}.log", 1));
        wait_until(async || !first_segment.exists()).await;
    }
    let auditor = Workspace::new();
    let check_reads = async || {
        let messages = cluster.read_messages(0, "", MESSAGE_COUNT).await;
        assert_eq!(get_column(&messages, "sequence"), Vec::from_iter(1..=MESSAGE_COUNT));
        // A slow machine may exceed the call's timeout.
        let command = "certificate get --profile node-0/client.toml 0:1";
        wait_until(async || {
            let result = cluster.run(command).await;
            auditor.write_file("certificate.json", result.stdout);
            result.status == Some(0)
        })
        .await;
        let cursor = cluster.create_cursor_token(&["0:7"]);
        let digest =
            cluster.run(&format!("digest --profile node-0/client.toml --at {cursor}")).await;
        assert_eq!(digest.expect_json_lines()[0]["message_count"], 7);
        let retry = cluster.publish("node-0", "--producer payments --lines", &line).await;
        assert_eq!(get_column(&retry.expect_json_lines(), "duplicate"), [true]);
    };
    check_reads().await;

    cluster.kill_node(0).await;
    std::fs::remove_dir_all(cluster.get_path("node-0/data")).unwrap();
    let node = cluster.spawn_node(0);
    cluster.wait_for_status(0, "ready", true).await;
    check_reads().await;

    auditor.write_file("committee.toml", cluster.read_file("committee.toml"));
    auditor.write_file("payload", line.trim_end());
    drop((node, cluster));
    let command =
        "certificate verify --committee committee.toml --payload payload certificate.json";
    auditor.run(command).await.expect_output(&["valid", "0:1"]);
}

#[tokio::test]
async fn directory_serves_deleted_messages_also_after_a_disk_loss() {
    let directory = tempfile::tempdir().unwrap();
    check_archive(&format!(r#"url = "file://{}/archive""#, directory.path().display())).await;
    for entry in std::fs::read_dir(directory.path().join("archive")).unwrap() {
        assert_eq!(entry.unwrap().metadata().unwrap().mode() & 0o777, 0o700);
    }
}

#[tokio::test]
#[ignore = "needs MOTO_SERVER, the path of moto's S3 server; scripts/test installs it"]
async fn s3_serves_deleted_messages_also_after_a_disk_loss() {
    let reservation = reserve_ports(1).unwrap();
    let address = (Ipv4Addr::LOCALHOST, reservation.first_port());
    let _server = Command::new(std::env::var_os("MOTO_SERVER").expect("MOTO_SERVER is not set"))
        .args(["--host", "127.0.0.1", "--port", &address.1.to_string()])
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    wait_until(async || TcpStream::connect(address).await.is_ok()).await;
    let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    let request = "PUT /history HTTP/1.0\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n";
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.contains(" 200 "), "cannot create the bucket: {response}");
    check_archive(&format_s3_table(address.1)).await;
}

#[tokio::test]
async fn server_that_never_answers_delays_neither_clients_nor_shutdown() {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let workspace =
        generate_workspace(&format_s3_table(listener.local_addr().unwrap().port())).await;
    // `dev` would kill a node whose shutdown hangs, and still succeed.
    let mut nodes = Vec::from_iter((0..NODE_COUNT).map(|node| workspace.spawn_node(node)));
    workspace.wait_for_status(0, "ready", true).await;
    let _connection = run_with_timeout(listener.accept()).await.unwrap();
    workspace.publish("node-0", "", "order").await.expect_success();
    workspace.read_messages(0, "", 1).await;
    workspace
        .wait_until_status(0, |it| it["archive"]["pending_batch_count"].as_u64() > Some(0))
        .await;
    nodes[0].send_signal(Signal::TERM);
    nodes[0].wait_for_exit().await.expect_success();
}

#[tokio::test]
async fn invalid_url_or_unknown_option_is_named() {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    for (table, expected) in [
        (r#"url = "/var/archive""#.to_owned(), "file:///DIRECTORY"),
        (r#"url = "memory:///""#.to_owned(), "archive.url"),
        (
            format_s3_table(listener.local_addr().unwrap().port()) + "\nsecret = \"x\"",
            "archive.options",
        ),
    ] {
        let workspace = generate_workspace(&table).await;
        for command in ["check", "run"] {
            let result = workspace.run(&format!("node {command} --config node-0/node.toml")).await;
            result.expect_failure(FAILED, &[expected]);
        }
    }
}

/// Returns the head of the first request that a node sends to the server that `format_table` names.
/// `OTHER_SERVER` in `variables` stands for a second server, which must get no connection.
async fn capture_request(format_table: fn(u16) -> String, variables: &[(&str, &str)]) -> String {
    let configured_server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let other_server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let other_url = format!("http://{}", other_server.local_addr().unwrap());
    let table = format_table(configured_server.local_addr().unwrap().port());
    let workspace = generate_workspace(&table).await;
    let _node = Command::new(BINARY_PATH)
        .args(["node", "run", "--config"])
        .arg(workspace.get_path("node-0/node.toml"))
        .env_clear()
        .envs(variables.iter().map(|(name, text)| (name, text.replace("OTHER_SERVER", &other_url))))
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let (socket, _) = tokio::select! {
        accepted = run_with_timeout(configured_server.accept()) => accepted.unwrap(),
        _ = other_server.accept() => panic!("the node connected to the server in {variables:?}"),
    };
    let (mut reader, mut head) = (BufReader::new(socket), String::new());
    while run_with_timeout(reader.read_line(&mut head)).await.unwrap() > "\r\n".len() {}
    head
}

#[tokio::test]
async fn environment_overrides_no_s3_option() {
    let variables = [
        ("AWS_ENDPOINT_URL_S3", "OTHER_SERVER"),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true"),
        ("AWS_SESSION_TOKEN", "other-token"),
        ("AWS_USER_AGENT", "supplied-agent"),
    ];
    let head = capture_request(format_s3_table, &variables).await;
    assert_contains(&head, &[" /history", "Credential=test/", "supplied-agent"]);
    assert!(!head.contains("other-token"), "{head}");
}

#[tokio::test]
async fn environment_overrides_no_google_option() {
    let format_table = |port| {
        format!(
            r#"url = "gs://history/firm-0"
            [archive.options]
            base_url = "http://127.0.0.1:{port}"
            allow_http = "true"
            bearer_token = "test""#
        )
    };
    let variables = [("GOOGLE_BASE_URL", "OTHER_SERVER"), ("GOOGLE_SKIP_SIGNATURE", "true")];
    assert_contains(&capture_request(format_table, &variables).await, &["Bearer test"]);
}

#[tokio::test]
async fn environment_overrides_no_azure_option() {
    let format_table = |port| {
        format!(
            r#"url = "az://history/firm-0"
            [archive.options]
            endpoint = "http://127.0.0.1:{port}"
            allow_http = "true"
            account_name = "test"
            access_key = "dGVzdA==""#
        )
    };
    let variables = [
        ("AZURE_STORAGE_USE_EMULATOR", "true"),
        ("AZURITE_BLOB_STORAGE_URL", "OTHER_SERVER"),
        ("AZURE_STORAGE_TOKEN", "other-token"),
    ];
    assert_contains(&capture_request(format_table, &variables).await, &["SharedKey test:"]);
}
