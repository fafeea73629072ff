//! Established peer connections: bad frames, silence, replacement, slow peers and failed reads.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rivenhall_node::testing::wait_until;
use rivenhall_protocol::{CheckRound, Fetch, FetchKind, Height, NodeId, PeerMessage, Probe};
use tokio::io::AsyncWriteExt;

use crate::cluster::{generate_four_firms, get_connected_peers, publish_message};
use crate::mock_peer::{
    ACK_KIND, MESSAGE_KIND, MockPeer, PADDING_KIND, PING_KIND, TESTED_NODE, wait_until_closed,
};

fn create_fetch(first: u64, last: u64) -> Fetch {
    Fetch::new(FetchKind::Batches, NodeId(TESTED_NODE), Height(first), Height(last))
}

#[tokio::test]
async fn bad_frame_closes_only_its_connection() {
    let mut cluster = generate_four_firms();
    cluster.start_node(TESTED_NODE).await;
    let peer = MockPeer::new(&cluster, 0);
    let empty_range = PeerMessage::Fetch(create_fetch(2, 1)).encode().to_frame();
    let cases: [(&str, u8, u32, &[u8]); _] = [
        ("unknown kind", 9, 0, &[]),
        ("malformed ack", ACK_KIND, 64, &[0xff; 64]),
        ("oversized ack", ACK_KIND, u32::MAX, &[]),
        ("oversized padding", PADDING_KIND, u32::MAX, &[]),
        ("empty message", MESSAGE_KIND, 0, &[]),
        ("malformed message", MESSAGE_KIND, 64, &[0xff; 64]),
        ("invalid message", MESSAGE_KIND, empty_range.len() as u32, &empty_range),
        ("oversized message", MESSAGE_KIND, cluster.committee.max_frame_bytes() as u32 + 1, &[]),
    ];
    for (description, kind, value, body) in cases {
        let mut connection = peer.dial_node(&cluster).await.expect(description);
        connection.send_frame(kind, value, body).await.unwrap();
        // Continued input rules out the silence timeout as the cause of the close.
        wait_until(async || connection.send_frame(PING_KIND, 0, &[]).await.is_err()).await;
    }
    peer.dial_node(&cluster).await.unwrap();
    cluster.stop_node(TESTED_NODE).await;
}

#[tokio::test]
async fn padding_is_skipped() {
    let mut cluster = generate_four_firms();
    cluster.start_node(TESTED_NODE).await;
    let mut connection = MockPeer::new(&cluster, 0).dial_node(&cluster).await.unwrap();
    for size_bytes in [0, 1, 100_000] {
        let body = vec![0xff; size_bytes as usize];
        connection.send_frame(PADDING_KIND, size_bytes, &body).await.unwrap();
        connection.exchange_ping().await.unwrap();
    }
}

#[tokio::test]
async fn silent_connection_is_closed() {
    let mut cluster = generate_four_firms();
    cluster.start_node(TESTED_NODE).await;
    let mut connection = MockPeer::new(&cluster, 0).dial_node(&cluster).await.unwrap();
    assert_eq!(get_connected_peers(&cluster, TESTED_NODE).await, [0]);
    wait_until_closed(&mut connection.stream).await;
    wait_until(async || get_connected_peers(&cluster, TESTED_NODE).await.is_empty()).await;
}

#[tokio::test]
async fn frame_that_arrives_slowly_is_not_silence() {
    let mut cluster = generate_four_firms();
    cluster.start_node(TESTED_NODE).await;
    let mut connection = MockPeer::new(&cluster, 0).dial_node(&cluster).await.unwrap();
    let body = PeerMessage::Fetch(create_fetch(1, u64::MAX)).encode().to_frame();
    connection.send_frame(MESSAGE_KIND, body.len() as u32, &[]).await.unwrap();
    for &byte in &body {
        tokio::time::sleep(Duration::from_secs(6) / body.len() as u32).await;
        connection.stream.write_u8(byte).await.unwrap();
    }
    connection.exchange_ping().await.unwrap();
}

#[tokio::test]
async fn new_connection_replaces_the_old_one() {
    let mut cluster = generate_four_firms();
    cluster.start_node(TESTED_NODE).await;
    let peer = MockPeer::new(&cluster, 0);
    let mut old_connection = peer.dial_node(&cluster).await.unwrap();
    let mut new_connection = peer.dial_node(&cluster).await.unwrap();
    wait_until(async || old_connection.exchange_ping().await.is_err()).await;

    new_connection.send_message(PeerMessage::Fetch(create_fetch(1, 1))).await.unwrap();
    wait_until(async || {
        matches!(
            new_connection.receive_message(&cluster.committee).await,
            PeerMessage::FetchDone(_)
        )
    })
    .await;
    assert_eq!(get_connected_peers(&cluster, TESTED_NODE).await, [0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn peer_that_does_not_read_delays_no_other() {
    let mut cluster = generate_four_firms();
    cluster.start_nodes(1..4).await;
    wait_until(async || get_connected_peers(&cluster, TESTED_NODE).await == [2, 3]).await;
    let mut connection = MockPeer::new(&cluster, 0).dial_node(&cluster).await.unwrap();
    let send_pings = wait_until(async || connection.send_frame(PING_KIND, 0, &[]).await.is_err());
    let publish_messages = async {
        // More than the socket buffers of both ends hold.
        for number in 1..=16 {
            publish_message(&cluster, TESTED_NODE, number, &vec![0; 1 << 20]).await.unwrap();
        }
    };
    tokio::select! {
        () = send_pings => panic!("the node closed a connection that was not silent"),
        () = publish_messages => {}
    }
    cluster.stop_all_nodes().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn probe_response_overtakes_queued_batches() {
    const BATCH_COUNT: u64 = 16;
    let mut cluster = generate_four_firms();
    cluster.start_nodes(1..4).await;
    wait_until(async || get_connected_peers(&cluster, TESTED_NODE).await == [2, 3]).await;
    let mut connection = MockPeer::new(&cluster, 0).dial_node(&cluster).await.unwrap();
    // The mock reads nothing yet. The node handles its requests during the second half.
    for number in 1..=2 * BATCH_COUNT {
        publish_message(&cluster, TESTED_NODE, number, &vec![0; 64 << 10]).await.unwrap();
        connection.send_frame(PING_KIND, 0, &[]).await.unwrap();
        if number == BATCH_COUNT {
            let round = CheckRound::default();
            connection.send_message(PeerMessage::Probe(Probe::Request(round))).await.unwrap();
        }
    }
    let mut batch_count = 0;
    loop {
        match connection.receive_message(&cluster.committee).await {
            PeerMessage::Batch(_) => batch_count += 1,
            PeerMessage::Probe(Probe::Response { .. }) => break,
            _ => {}
        }
    }
    assert!(batch_count < BATCH_COUNT, "{batch_count} batches preceded the response");
    cluster.stop_all_nodes().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_batch_ends_a_fetch_response_and_the_node_keeps_running() {
    let mut cluster = generate_four_firms();
    cluster.start_nodes(1..4).await;
    for (number, payload) in (1..).zip(["first order", "damaged order", "third order"]) {
        publish_message(&cluster, TESTED_NODE, number, payload.as_bytes()).await.unwrap();
    }
    // The restart empties the batch cache.
    cluster.stop_node(TESTED_NODE).await;
    cluster.start_nodes(1..4).await;
    let directory = cluster.load_config(TESTED_NODE).storage.data_directory;
    let path = directory.join("00000000000000000001.log");
    let offset = fs::read(&path).unwrap().windows(7).position(|bytes| bytes == b"damaged");
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.write_all_at(b"D", offset.unwrap() as u64).unwrap();

    let mut connection = MockPeer::new(&cluster, 0).dial_node(&cluster).await.unwrap();
    for (first_height, expected_heights) in [(1, &[1][..]), (2, &[]), (3, &[3])] {
        connection.send_message(PeerMessage::Fetch(create_fetch(first_height, 3))).await.unwrap();
        let mut heights = Vec::new();
        loop {
            match connection.receive_message(&cluster.committee).await {
                PeerMessage::Batch(batch) => heights.push(batch.header().height.0),
                PeerMessage::FetchDone(_) => break,
                _ => {}
            }
        }
        assert_eq!(heights, expected_heights);
    }
    publish_message(&cluster, TESTED_NODE, 4, b"fourth order").await.unwrap();
    cluster.stop_all_nodes().await;
}
