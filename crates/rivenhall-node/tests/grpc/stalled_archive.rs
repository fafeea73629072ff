//! An archive whose reads never return delays only the calls that need them.

use std::path::{Path, PathBuf};

use futures::future::join_all;
use rivenhall_api::GrpcClient;
use rivenhall_api::proto::{GetCertificateRequest, PublishRequest};
use rivenhall_node::ArchiveConfig;
use rivenhall_node::testing::{Cluster, NODE_COUNT, run_with_timeout, wait_until};
use rustix::fs::{CWD, Mode, OFlags};

use crate::cluster::{get_status, wait_for_status};
use crate::streams::{PublishCall, SubscribeCall, create_id, create_request, publish_all};

const MESSAGE_COUNT: u64 = 120;

/// Replaces each part with a FIFO, which blocks its readers, and returns their paths.
fn stall_parts(cluster: &Cluster, archive: &Path) -> Vec<PathBuf> {
    let directory = archive.join(format!("{}/node-0/parts/0", cluster.committee.genesis_digest()));
    let paths = Vec::from_iter(directory.read_dir().unwrap().map(|entry| entry.unwrap().path()));
    for path in &paths {
        std::fs::remove_file(path).unwrap();
        rustix::fs::mkfifoat(CWD, path, Mode::RWXU).unwrap();
    }
    paths
}

async fn start_archiving_node(cluster: &mut Cluster, node: u16, archive: &Path) {
    let mut config = cluster.load_config(node);
    config.storage.disk_budget = Some(bytesize::ByteSize::mib(16));
    config.archive = Some(ArchiveConfig {
        url: format!("file://{}", archive.display()),
        flush_interval: Some(std::time::Duration::from_millis(100)),
        ..Default::default()
    });
    cluster.start_node_with(config).await;
}

fn create_large_request(number: u64) -> PublishRequest {
    let mut request = create_request("bulk", number..=number);
    request.messages[0].payload = vec![0; 200_000].into();
    request
}

async fn wait_for_upload(client: &GrpcClient) {
    wait_for_status(client, |status| {
        let delivered_count = status.members.iter().map(|it| it.delivered_height).sum();
        let archive = status.retention.as_ref().and_then(|it| it.archive.as_ref());
        archive.is_some_and(|archive| archive.batch_count >= delivered_count)
    })
    .await;
}

/// Returns once only `archive` has the first message of node 0.
async fn start_cluster_with_history(archive: &Path) -> (Cluster, GrpcClient) {
    let mut cluster = Cluster::generate_with_small_ranges(2);
    for node in 0..NODE_COUNT {
        start_archiving_node(&mut cluster, node, archive).await;
    }
    cluster.wait_until_ready().await;
    let client = cluster.connect_client(0).await;
    for number in 1..=MESSAGE_COUNT {
        let publish = || publish_all(&client, [create_large_request(number)]);
        wait_until(async || publish().await.refusal.is_none()).await;
    }
    let first_segment =
        cluster.load_config(0).storage.data_directory.join(format!("{:020}.log", 1));
    wait_until(async || !first_segment.exists()).await;
    wait_for_upload(&client).await;
    (cluster, client)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_filtered_replays_delay_no_filtered_read_of_the_log() {
    let archive = tempfile::tempdir().unwrap();
    let (mut cluster, client) = start_cluster_with_history(archive.path()).await;
    publish_all(&client, [create_request("orders", 1..=1)]).await.assert_certified(1..=1);
    // The restart empties the batch cache.
    cluster.stop_node(0).await;
    stall_parts(&cluster, archive.path());
    start_archiving_node(&mut cluster, 0, archive.path()).await;
    cluster.wait_until_ready().await;
    let client = cluster.connect_client(0).await;

    let _replays = join_all((0..16).map(|_| SubscribeCall::open(&client, &[], &["*.*"]))).await;
    let (cursor, id) = ([create_id(0, MESSAGE_COUNT)], create_id(0, MESSAGE_COUNT + 1));
    let mut subscription = SubscribeCall::open(&client, &cursor, &["*.*"]).await.unwrap();
    assert_eq!(subscription.read_until(&[id]).await.len(), 1);
    cluster.stop_all_nodes().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_reads_delay_no_receipt_status_log_read_upload_or_shutdown() {
    let archive = tempfile::tempdir().unwrap();
    let (mut cluster, client) = start_cluster_with_history(archive.path()).await;
    let fifos = stall_parts(&cluster, archive.path());

    let mut stalled_calls = Vec::new();
    for name in ["a", "b", "c", ""] {
        let client = if name.is_empty() {
            client.clone()
        } else {
            cluster.connect_new_client(0, name).await
        };
        let open_calls = async |_| {
            let (mut unary, id) = (client.clone(), Some(create_id(0, 1)));
            tokio::spawn(async move {
                unary.get_certificate(GetCertificateRequest { id, number: None }).await
            });
            let retry = futures::stream::iter([create_large_request(1)]);
            (SubscribeCall::open(&client, &[], &[]).await, PublishCall::open(&client, retry).await)
        };
        stalled_calls.extend(join_all((0..16).map(open_calls)).await);
    }

    publish_all(&client, [create_request("orders", 1..=1)]).await.assert_certified(1..=1);
    run_with_timeout(get_status(&client)).await;
    let (cursor, id) = ([create_id(0, MESSAGE_COUNT)], create_id(0, MESSAGE_COUNT + 1));
    let mut subscription = SubscribeCall::open(&client, &cursor, &[]).await.unwrap();
    assert_eq!(subscription.read_until(&[id]).await.len(), 1);
    let request = GetCertificateRequest { id: Some(id), number: None };
    run_with_timeout(client.clone().get_certificate(request)).await.unwrap();
    wait_for_upload(&client).await;
    cluster.stop_all_nodes().await;

    // Opening a FIFO succeeds only if a reader waits for it, and releases that reader.
    let open = |path| rustix::fs::open(path, OFlags::WRONLY | OFlags::NONBLOCK, Mode::empty());
    assert_ne!(fifos.iter().flat_map(open).count(), 0, "no read has stalled");
}
