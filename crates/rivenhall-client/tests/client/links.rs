//! A real node behind a link that is cut in mid-request, or that silently drops one direction.

use std::net::SocketAddr;

use rivenhall_client::SubscribeOptions;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::*;

/// Returns a client that reaches node 0 only through `forward`, which gets each connection's index
/// and its sockets to the client and to the node.
async fn connect_through_proxy<F: Future<Output = ()> + Send + 'static>(
    cluster: &Cluster,
    forward: impl Fn(u64, TcpStream, TcpStream) -> F + Send + 'static,
) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node_address: SocketAddr = cluster.load_config(0).listen.grpc;
    let path = cluster.layout.node_profile_path(NodeId(0));
    let profile = std::fs::read_to_string(&path).unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string();
    std::fs::write(&path, profile.replace(&node_address.to_string(), &proxy_address)).unwrap();
    tokio::spawn(async move {
        for index in 0.. {
            let (client_socket, _) = listener.accept().await.unwrap();
            let node_socket = TcpStream::connect(node_address).await.unwrap();
            tokio::spawn(forward(index, client_socket, node_socket));
        }
    });
    Client::connect(path).await.unwrap()
}

/// Each connection carries 701 bytes more than the last, so the cuts fall in the handshakes and at
/// many offsets of a request, with and without receipts outstanding.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn messages_are_delivered_once_and_in_order_wherever_a_connection_is_cut() {
    const MESSAGE_COUNT: u64 = 200;
    let cluster = Cluster::start().await;
    let client = connect_through_proxy(&cluster, |index, mut client, mut node| async move {
        let ((client_reader, mut client_writer), (mut node_reader, mut node_writer)) =
            (client.split(), node.split());
        let mut client_reader = client_reader.take(701 * index);
        tokio::select! {
            _ = copy(&mut client_reader, &mut node_writer) => {}
            _ = copy(&mut node_reader, &mut client_writer) => {}
        }
    });
    let options = ProducerOptions { window_bytes: 4_000, ..create_options(1) };
    let producer = client.await.create_producer(options).unwrap();
    let mut outcomes = Vec::new();
    for _ in 0..MESSAGE_COUNT {
        outcomes.push(
            run_with_timeout(producer.publish(Publication::new("orders", vec![0; 500]))).await,
        );
    }
    let mut subscriber = connect_to_node(&cluster, 2).await.subscribe(Default::default()).unwrap();
    for (number, pending) in (1..).zip(outcomes) {
        let message = run_with_timeout(subscriber.read_message()).await.unwrap();
        assert_eq!((message.producer_sequence(), message.id().sequence.0), (number, number));
        assert_eq!(expect_receipt(pending).await.id, message.id());
    }
    assert!(producer.get_counters().retry_count >= 10);
}

/// Discards the data from the next change of `drop_signal` on, and never closes `writer`.
async fn copy_until_signal(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    mut drop_signal: watch::Receiver<()>,
) {
    tokio::select! {
        biased;
        _ = drop_signal.changed() => {}
        _ = copy(&mut reader, &mut writer) => {}
    }
    let _ = copy(&mut reader, &mut sink()).await;
    std::future::pending().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_streams_resume_after_either_direction_is_silently_dropped() {
    let cluster = Cluster::start().await;
    let drop_signals = [(); 2].map(watch::Sender::new);
    let signals = drop_signals.clone();
    let client = connect_through_proxy(&cluster, move |_, mut client, mut node| {
        let [to_node, to_client] = signals.each_ref().map(watch::Sender::subscribe);
        async move {
            let ((client_reader, client_writer), (node_reader, node_writer)) =
                (client.split(), node.split());
            tokio::join!(
                copy_until_signal(client_reader, node_writer, to_node),
                copy_until_signal(node_reader, client_writer, to_client)
            );
        }
    })
    .await;
    let producer = client.create_producer(create_options(1)).unwrap();
    let options = SubscribeOptions { timeout: TEST_TIMEOUT, ..Default::default() };
    let mut subscriber = client.subscribe(options).unwrap();
    for (number, signal) in (1..).zip([None, Some(&drop_signals[0]), Some(&drop_signals[1])]) {
        signal.inspect(|signal| signal.send_replace(()));
        let receipt = expect_receipt(producer.publish(create_order(number)).await).await;
        assert_eq!(run_with_timeout(subscriber.read_message()).await.unwrap().id(), receipt.id);
    }
    assert!(producer.get_counters().retry_count >= 2);
}
