//! Real nodes behind links on which one message takes longer than every fixed timeout.

use rivenhall_client::SubscribeOptions;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::*;

/// A message of this size takes over 6 s.
const PAYLOAD_BYTES: usize = 1 << 20;
const CHUNK_BYTES: usize = 8 << 10;
const CHUNK_DELAY: Duration = Duration::from_millis(50);

async fn copy_with_delay(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    chunk_delay: Duration,
) -> std::io::Result<()> {
    let mut buffer = vec![0; CHUNK_BYTES];
    while let size_bytes @ 1.. = reader.read(&mut buffer).await? {
        writer.write_all(&buffer[..size_bytes]).await?;
        tokio::time::sleep(chunk_delay * size_bytes as u32 / CHUNK_BYTES as u32).await;
    }
    Ok(())
}

/// Returns a client of nodes 0 and 1. `delays` are per chunk, to the node and to the client.
async fn connect_over_slow_links(cluster: &Cluster, delays: [Duration; 2]) -> Client {
    let path = cluster.layout.firm_profile_path("firm-0");
    let mut profile = std::fs::read_to_string(&path).unwrap();
    for node_address in [0, 1].map(|node| cluster.load_config(node).listen.grpc) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let [old, new] =
            [node_address, listener.local_addr().unwrap()].map(|it| format!("\"{it}\""));
        profile = profile.replace(&old, &new);
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let (client_reader, client_writer) = client.into_split();
                let node = TcpStream::connect(node_address).await.unwrap();
                let (node_reader, node_writer) = node.into_split();
                tokio::spawn(copy_with_delay(client_reader, node_writer, delays[0]));
                tokio::spawn(copy_with_delay(node_reader, client_writer, delays[1]));
            }
        });
    }
    std::fs::write(&path, profile).unwrap();
    Client::connect(path).await.unwrap()
}

async fn publish_file(client: &Client, failover_timeout: Duration) -> Producer {
    let options = ProducerOptions { failover_timeout, ..create_options(1) };
    let producer = client.create_producer(options).unwrap();
    expect_receipt(producer.publish(Publication::new("files", vec![0; PAYLOAD_BYTES])).await).await;
    producer
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keepalive_that_waits_behind_a_request_ends_no_connection() {
    let cluster = Cluster::start().await;
    let client = connect_over_slow_links(&cluster, [CHUNK_DELAY, Duration::ZERO]).await;
    assert_eq!(publish_file(&client, Duration::MAX).await.get_counters().retry_count, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn producer_stays_with_a_node_that_is_receiving_its_request() {
    let cluster = Cluster::start().await;
    let client = connect_over_slow_links(&cluster, [2 * CHUNK_DELAY, Duration::ZERO]).await;
    let producer = publish_file(&client, Duration::from_secs(10)).await;
    assert_eq!(producer.get_counters().retry_count, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscriber_waits_for_a_first_response_that_is_arriving() {
    let cluster = Cluster::start().await;
    for node in [0, 1] {
        publish_file(&connect_to_node(&cluster, node).await, Duration::MAX).await;
    }
    let client = connect_over_slow_links(&cluster, [Duration::ZERO, CHUNK_DELAY]).await;
    let options = SubscribeOptions { timeout: Duration::from_secs(6), ..Default::default() };
    let mut subscriber = client.subscribe(options).unwrap();
    let message = run_with_timeout(subscriber.read_message()).await.unwrap();
    assert_eq!(message.payload().len(), PAYLOAD_BYTES);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_timeout_waits_for_a_response_that_is_arriving() {
    let cluster = Cluster::start().await;
    publish_file(&connect_to_node(&cluster, 0).await, Duration::MAX).await;
    let client = connect_over_slow_links(&cluster, [Duration::ZERO, 2 * CHUNK_DELAY]).await;
    let options = SubscribeOptions { idle_timeout: Some(CHUNK_DELAY), ..Default::default() };
    let mut subscriber = client.subscribe(options).unwrap();
    let message = run_with_timeout(subscriber.read_message()).await.unwrap();
    assert_eq!(message.payload().len(), PAYLOAD_BYTES);
}
