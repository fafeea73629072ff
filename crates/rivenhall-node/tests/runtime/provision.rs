//! Generated cluster directories.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rivenhall_api::Profile;
use rivenhall_node::provision::{ClusterLayout, ClusterPlan, generate_cluster};
use rivenhall_protocol::NodeId;
use tempfile::TempDir;

use crate::cluster::{assert_contains_all, generate_four_firms, publish_message};

#[test]
fn profiles_list_the_grpc_ports_of_their_node_or_firm() {
    let directory = TempDir::new().unwrap();
    let layout =
        generate_cluster(&ClusterPlan::new_local(5, 2, 7000).unwrap(), directory.path()).unwrap();
    let load_endpoints = |path| -> Vec<String> {
        Profile::load(path).unwrap().endpoints.into_iter().map(|entry| entry.address).collect()
    };
    assert_eq!(load_endpoints(layout.node_profile_path(NodeId(2))), ["127.0.0.1:7007"]);
    assert_eq!(
        load_endpoints(layout.firm_profile_path("firm-1")),
        ["127.0.0.1:7007", "127.0.0.1:7010"]
    );
    assert_eq!(load_endpoints(layout.firm_profile_path("firm-2")), ["127.0.0.1:7013"]);
}

#[test]
fn private_keys_are_readable_only_by_their_owner() {
    let cluster = generate_four_firms();
    for name in ["node-0/signing.key", "node-0/node.key", "firm-0/ca.key", "firm-0/client.key"] {
        let metadata = fs::metadata(cluster.layout.directory().join(name)).unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, 0o600, "{name}");
    }
}

#[tokio::test]
async fn moved_directory_still_works() {
    let mut cluster = generate_four_firms();
    let new_path = cluster.layout.directory().with_file_name("moved");
    fs::rename(cluster.layout.directory(), &new_path).unwrap();
    cluster.layout = ClusterLayout::new(new_path);
    cluster.start_nodes(0..3).await;
    publish_message(&cluster, 0, 1, b"order").await.unwrap();
}

#[test]
fn existing_keys_are_never_overwritten() {
    let cluster = generate_four_firms();
    let key_path = cluster.load_config(0).signing_key;
    let key = fs::read(&key_path).unwrap();
    let plan = ClusterPlan::new_local(4, 1, 7000).unwrap();
    let get_error = || generate_cluster(&plan, cluster.layout.directory()).unwrap_err().to_string();
    assert_contains_all(&get_error(), &["committee.toml already exists"]);
    fs::remove_file(cluster.layout.committee_path()).unwrap();
    assert_contains_all(&get_error(), &["firm-0 already exists"]);
    assert_eq!(fs::read(&key_path).unwrap(), key);
}

#[test]
fn local_plan_checks_its_parameters() {
    assert!(ClusterPlan::new_local(4, 1, 65_524).is_ok());
    for (node_count, nodes_per_firm, base_port, expected_parts) in [
        (3, 1, 7000, ["node count", "4 to 1024"]),
        (4, 0, 7000, ["nodes per firm", "1 to 1024"]),
        (4, 1, 65_525, ["base port", "1 to 65524"]),
    ] {
        let error = ClusterPlan::new_local(node_count, nodes_per_firm, base_port).unwrap_err();
        assert_contains_all(&error.to_string(), &expected_parts);
    }
}
