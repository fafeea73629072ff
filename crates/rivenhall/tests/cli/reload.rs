//! Certificates and client lists that change without a signal.

use std::fs;
use std::os::unix::fs::symlink;

use crate::cluster::Workspace;
use crate::process::FAILED;

const CLIENTS_FILE: &str = "firm-0/clients.toml";
const STATUS_COMMAND: &str = "status --profile firm-0/client-ledger/client.toml";
const RELOADED: &str = "reloaded the configuration";

/// Points the symbolic link `tls` to a new directory, as the kubelet does.
fn swap_tls_directory(workspace: &Workspace, version: &str, certificate: &str, key: &str) {
    fs::create_dir(workspace.get_path(version)).unwrap();
    workspace.write_file(&format!("{version}/node.crt"), certificate);
    workspace.write_file(&format!("{version}/node.key"), key);
    symlink(version, workspace.get_path("link")).unwrap();
    fs::rename(workspace.get_path("link"), workspace.get_path("tls")).unwrap();
}

#[tokio::test]
async fn certificate_behind_a_swapped_link_is_reloaded_unless_it_is_invalid() {
    let workspace = Workspace::generate().await;
    let read_pair = || ["node-0/node.crt", "node-0/node.key"].map(|it| workspace.read_file(it));
    let [old_certificate, old_key] = read_pair();
    let renew_command = "tls renew --dir firm-0 --config node-0/node.toml --validity 2days";
    workspace.run(renew_command).await.expect_success();
    let [certificate, key] = read_pair();
    let config = workspace.read_file("node-0/node.toml").replace("\"node.", "\"../tls/node.");
    workspace.write_file("node-0/node.toml", config);
    swap_tls_directory(&workspace, "v1", &old_certificate, &old_key);
    let mut node = workspace.spawn_node(0);
    node.wait_for_log_line("started").await;
    let wait_for_warning = async |expected: &str, unexpected: &str| {
        let has_warning = |text: String| text.contains(expected) && !text.contains(unexpected);
        workspace.wait_until_status(0, |status| has_warning(status["warnings"].to_string())).await;
    };

    let truncated = &certificate[..certificate.len() / 2];
    for (version, certificate, key, file_name) in
        [("v2", truncated, &key, "node.crt"), ("v3", &certificate, &old_key, "node.key")]
    {
        swap_tls_directory(&workspace, version, certificate, key);
        node.wait_for_log_line("keeping the previous configuration").await;
        wait_for_warning(file_name, "tls.certificate expires").await;
    }
    swap_tls_directory(&workspace, "v4", &certificate, &key);
    wait_for_warning("tls.certificate expires", "stay in use").await;
}

#[tokio::test]
async fn client_list_is_reloaded_unless_it_is_partly_written() {
    let workspace = Workspace::generate().await;
    let mut node = workspace.spawn_node(0);
    node.wait_for_log_line("started").await;
    workspace.run("client issue --dir firm-0 ledger").await.expect_success();
    node.wait_for_log_line(RELOADED).await;
    let clients = workspace.read_file(CLIENTS_FILE);
    for size_bytes in [0, clients.find("serials").unwrap() + 15] {
        workspace.write_file(CLIENTS_FILE, &clients[..size_bytes]);
        node.wait_for_log_line("keeping the previous configuration").await;
        workspace.run(STATUS_COMMAND).await.expect_output(&["stay in use", "clients.toml"]);
    }

    workspace.write_file(CLIENTS_FILE, &clients[clients.find("[ledger]").unwrap()..]);
    node.wait_for_log_line(RELOADED).await;
    workspace.run("client revoke --dir firm-0 ledger").await.expect_success();
    node.wait_for_log_line(RELOADED).await;
    workspace.run(STATUS_COMMAND).await.expect_failure(FAILED, &["revoked"]);
}

#[tokio::test]
async fn only_a_client_with_any_serial_is_accepted_with_an_unlisted_certificate() {
    let workspace = Workspace::generate().await;
    for arguments in ["ledger --any-serial", "audit"] {
        workspace.run(&format!("client issue --dir firm-0 {arguments}")).await.expect_success();
    }
    let clients = workspace.read_file(CLIENTS_FILE);
    for name in ["ledger", "audit"] {
        workspace.run(&format!("client renew --dir firm-0 {name}")).await.expect_success();
    }
    workspace.write_file(CLIENTS_FILE, clients);
    let mut node = workspace.spawn_node(0);
    node.wait_for_log_line("started").await;
    workspace.run(STATUS_COMMAND).await.expect_success();
    let result = workspace.run(&STATUS_COMMAND.replace("ledger", "audit")).await;
    result.expect_failure(FAILED, &["revoked"]);
    let result = workspace.run("client revoke --dir firm-0 ledger --superseded").await;
    result.expect_failure(FAILED, &["any_serial"]);

    workspace.run("client issue --dir firm-1 ledger").await.expect_success();
    for name in ["client.crt", "client.key"] {
        let foreign = workspace.read_file(&format!("firm-1/client-ledger/{name}"));
        workspace.write_file(&format!("firm-0/client-ledger/{name}"), foreign);
    }
    workspace.run(STATUS_COMMAND).await.expect_failure(FAILED, &["certificate"]);
}
