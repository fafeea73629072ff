//! `node.toml` and the files that it names.

use std::fs;
use std::time::Duration;

use bytesize::ByteSize;
use rivenhall_node::testing::Cluster;
use rivenhall_node::{Node, NodeConfig, NodeError, TlsFiles};
use rivenhall_protocol::NodeId;

use crate::cluster::{assert_contains_all, generate_four_firms, get_start_error};

/// Loads node 3's configuration after replacing `old` with `new` in its text.
fn load_edited_config(cluster: &Cluster, old: &str, new: &str) -> Result<NodeConfig, NodeError> {
    let path = cluster.layout.node_config_path(NodeId(3));
    let text = fs::read_to_string(&path).unwrap();
    assert_contains_all(&text, &[old]);
    let edited_path = path.with_file_name("edited.toml");
    fs::write(&edited_path, text.replacen(old, new, 1)).unwrap();
    NodeConfig::load(edited_path)
}

#[test]
fn invalid_setting_is_named_with_its_file_and_value() {
    let cluster = generate_four_firms();
    let cases: [(&str, &str, &[&str]); _] = [
        (
            "[]\ndiscard_unread_messages = false",
            "['ledger']\ndiscard_unread_messages = true",
            &["discard_unread_messages", "`consumers`"],
        ),
        ("node_id = 3", "", &["missing field `node_id`"]),
        ("node_id = 3", "node_id = 3\ncolor = 1", &["unknown field `color`"]),
        ("[listen]", "[listen]\nadmin = 1", &["unknown field `admin`"]),
        ("[tls]", "[tls]\nca = 1", &["unknown field `ca`"]),
        ("disk_budget", "disk_budgt", &["unknown field `disk_budgt`"]),
        ("[protocol]", "[protocol]\nwindow = 1", &["unknown field `window`"]),
        ("20GiB", "20 gigs", &["disk_budget", "20 gigs", "20GiB"]),
        ("\"20GiB\"", "20", &["storage.disk_budget", "20 B", "at least"]),
        ("max_remote_rate = ", "max_remote_rate = 100 #", &["network.max_remote_rate", "100 B"]),
        ("150MiB", "50000", &["protocol.guaranteed_rate", "48.8 KiB", "at least 1.0 MiB"]),
        ("[protocol]", "[protocol]\nack_interval = 10", &["ack_interval = 10", "10ms"]),
        (
            "[protocol]",
            "[protocol]\nbatch_interval = '10m'",
            &["batch_interval", "10m", "at most 1s"],
        ),
        ("7days", "6M", &["replay_retention", "ambiguous", "months"]),
        ("127.0.0.1", "localhost", &["peer = \"localhost:", "socket address"]),
    ];
    for (old, new, expected_parts) in cases {
        let error = load_edited_config(&cluster, old, new).unwrap_err().to_string();
        assert_contains_all(&error, &["edited.toml"]);
        assert_contains_all(&error, expected_parts);
    }
}

#[test]
fn units_are_case_insensitive() {
    let cluster = generate_four_firms();
    for text in ["20gib", "20 GIB", "20480MiB"] {
        let config = load_edited_config(&cluster, "20GiB", text).unwrap();
        assert_eq!(config.storage.disk_budget, Some(ByteSize::gib(20)), "{text}");
    }
    let config = load_edited_config(&cluster, "[protocol]", "[protocol]\nack_interval = '5 MS'");
    assert_eq!(config.unwrap().protocol.ack_interval, Some(Duration::from_millis(5)));
}

#[tokio::test]
async fn memory_limit_below_the_minimum_is_refused_with_that_minimum() {
    let cluster = generate_four_firms();
    let mut config = cluster.load_config(0);
    config.memory_limit = Some(bytesize::ByteSize::mib(256));
    let expected = ["memory_limit", "at least 499MiB with 4 nodes"];
    assert_contains_all(&rivenhall_node::check_node(&config).unwrap_err().to_string(), &expected);
    assert_contains_all(&get_start_error(config).await, &expected);
}

#[tokio::test]
async fn disk_budget_has_no_fixed_default() {
    let cluster = generate_four_firms();
    let config = load_edited_config(&cluster, "disk_budget = \"20GiB\"", "").unwrap();
    assert_eq!(config.storage.disk_budget, None);
    Node::start(config).await.unwrap().shutdown().await.unwrap();
}

#[test]
fn saved_configuration_loads_unchanged() {
    let cluster = generate_four_firms();
    let mut config = cluster.load_config(3);
    config.storage.disk_budget = Some(ByteSize::b(1_234_567_891));
    config.protocol.batch_interval = Some(Duration::from_micros(2500));
    let path = cluster.layout.directory().join("saved.toml");
    config.save(&path).unwrap();
    assert_eq!(NodeConfig::load(&path).unwrap(), config);
}

#[tokio::test]
async fn files_saved_on_windows_are_accepted() {
    let cluster = generate_four_firms();
    let config = cluster.load_config(3);
    let config_path = cluster.layout.node_config_path(NodeId(3));
    for path in [
        &config_path,
        &config.committee,
        &config.signing_key,
        &config.tls.certificate,
        &config.tls.key,
    ] {
        let text = fs::read_to_string(path).unwrap().replace('\n', "\r\n");
        fs::write(path, format!("\u{feff}{text}\r\n")).unwrap();
    }
    assert_eq!(cluster.load_config(3), config);
    Node::start(config).await.unwrap().shutdown().await.unwrap();
}

#[tokio::test]
async fn credentials_of_another_identity_are_refused_at_start() {
    let (cluster, other_cluster) = (generate_four_firms(), generate_four_firms());
    let (valid, other_node) = (cluster.load_config(3), cluster.load_config(2));
    let with_key = |signing_key| NodeConfig { signing_key, ..valid.clone() };
    let with_tls = |tls| NodeConfig { tls, ..valid.clone() };
    let mismatched_tls = TlsFiles { key: other_node.tls.key.clone(), ..valid.tls.clone() };
    let cases: [(NodeConfig, &[&str]); 7] = [
        (NodeConfig { node_id: NodeId(4), ..valid.clone() }, &["node_id", "4", "0 to 3"]),
        (with_key(other_node.signing_key), &["signing_key", "node-2", "node_id = 3"]),
        (with_key(valid.tls.key.clone()), &["signing_key", "64 hexadecimal digits"]),
        (with_key(valid.signing_key.with_file_name("absent")), &["cannot read", "absent"]),
        (with_tls(mismatched_tls), &["tls.key", "node-2/node.key"]),
        (with_tls(other_node.tls), &["tls.certificate", "node-3.rivenhall"]),
        (with_tls(other_cluster.load_config(3).tls), &["tls.certificate", "firm-3"]),
    ];
    for (config, expected_parts) in cases {
        assert_contains_all(&get_start_error(config).await, expected_parts);
    }
}

#[tokio::test]
async fn disk_budget_that_undelivered_batches_could_fill_is_refused_at_start() {
    let cluster = Cluster::generate_with_small_ranges(1);
    let mut config = cluster.load_config(3);
    config.storage.disk_budget = Some(ByteSize::mib(15));
    assert_contains_all(&get_start_error(config).await, &["storage.disk_budget", "16.0 MiB"]);
}

#[tokio::test]
async fn disk_budget_without_space_for_the_open_ranges_is_refused_at_start() {
    let cluster = generate_four_firms();
    let mut config = cluster.load_config(3);
    config.storage.disk_budget = Some(ByteSize::mib(67));
    assert_contains_all(&get_start_error(config).await, &["68.0 MiB", "limits.range_bytes"]);
}
