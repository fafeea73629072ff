//! Real nodes that return with an empty or an old disk.

use std::fs;
use std::path::Path;

use rivenhall_api::proto::GetStatusRequest;
use rivenhall_node::testing::{Cluster, NODE_COUNT};

use crate::cluster::publish_message;

fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_publishes_again_after_an_old_and_then_an_empty_disk() {
    let mut cluster = Cluster::start().await;
    let data_directory = cluster.load_config(0).storage.data_directory;
    let backup_directory = data_directory.with_extension("backup");
    publish_message(&cluster, 0, 1, b"before the backup").await.unwrap();
    cluster.stop_node(0).await;
    copy_directory(&data_directory, &backup_directory);
    cluster.start_nodes(0..NODE_COUNT).await;
    publish_message(&cluster, 0, 2, b"after the backup").await.unwrap();

    for (number, has_backup) in [(3, true), (4, false)] {
        cluster.stop_node(0).await;
        fs::remove_dir_all(&data_directory).unwrap();
        if has_backup {
            fs::rename(&backup_directory, &data_directory).unwrap();
        }
        cluster.start_nodes(0..NODE_COUNT).await;
        publish_message(&cluster, 0, number, b"after a recovery").await.unwrap();
    }

    let mut client = cluster.connect_client(0).await;
    let status = client.get_status(GetStatusRequest::default()).await.unwrap().into_inner();
    assert_eq!((status.members[0].recovery_count, status.delivered[0].sequence), (2, 4));
    assert!(status.equivocating_nodes.is_empty());
    cluster.stop_all_nodes().await;
}
