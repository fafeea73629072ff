//! Named consumers against real nodes that stop and start.

use rivenhall_client::{Consumer, Cursor, SubscribeOptions};
use rivenhall_node::testing::wait_until;

use crate::*;

async fn start_declaring_node(cluster: &mut Cluster, node: u16) {
    let mut config = cluster.load_config(node);
    config.consumers.insert("ledger".parse().unwrap());
    cluster.start_node_with(config).await;
}

async fn start_cluster() -> (Cluster, Client) {
    let mut cluster = Cluster::generate();
    for node in 0..NODE_COUNT {
        start_declaring_node(&mut cluster, node).await;
    }
    cluster.wait_until_ready().await;
    let client = connect_to_firm(&cluster).await;
    (cluster, client)
}

async fn open_consumer(client: &Client) -> Consumer {
    let client = client.clone();
    let open = async move { client.open_consumer("ledger".parse().unwrap(), TEST_TIMEOUT).await };
    tokio::spawn(open).await.unwrap().unwrap()
}

async fn wait_for_cursor(cluster: &Cluster, node: u16, expected: &Cursor) {
    let client = connect_to_node(cluster, node).await;
    wait_until(async || open_consumer(&client).await.get_cursor() == *expected).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_was_down_gets_the_commit_when_it_returns() {
    let (mut cluster, client) = start_cluster().await;
    let (consumer, cursor) = (open_consumer(&client).await, Cursor::from_iter([parse_id("2:7")]));
    cluster.stop_node(1).await;
    consumer.commit(&cursor).unwrap();
    consumer.flush(TEST_TIMEOUT).await.unwrap();
    start_declaring_node(&mut cluster, 1).await;
    wait_for_cursor(&cluster, 1, &cursor).await;

    // A start without the declaration drops the cursor, as a lost disk does.
    cluster.stop_node(1).await;
    cluster.start_node(1).await;
    let error = client.open_consumer("ledger".parse().unwrap(), TEST_TIMEOUT).await.err().unwrap();
    assert_contains(error, "consumer \"ledger\" is not declared");
    cluster.stop_node(1).await;
    start_declaring_node(&mut cluster, 1).await;
    wait_for_cursor(&cluster, 1, &cursor).await;

    cluster.stop_all_nodes().await;
    consumer.commit(&Cursor::from_iter([parse_id("2:8")])).unwrap();
    assert!(consumer.flush(Duration::ZERO).await.unwrap_err().is_temporary());
}

/// The application stores its cursor with its effects. It and its node are stopped before that
/// transaction, after it, during the commit to the nodes and after that commit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ledger_has_no_gap_or_repeat_whichever_step_of_a_commit_is_interrupted() {
    const ROUND_COUNT: u64 = 8;
    let (mut cluster, client) = start_cluster().await;
    let producer = client.create_producer(create_options(1)).unwrap();
    let (mut ledger, mut stored_cursor) = (Vec::new(), Cursor::default());
    for round in 0..ROUND_COUNT {
        let (last_number, completed_steps) = (2 * round + 2, round % 4);
        for pending in publish_orders(&producer, [last_number - 1, last_number]).await {
            expect_receipt(pending).await;
        }
        let (consumer, node) = (open_consumer(&client).await, (round / 3 % 2) as u16);
        assert!(stored_cursor.includes(&consumer.get_cursor()));
        assert!(completed_steps > 0 || consumer.get_cursor() == stored_cursor);
        let (cursor, preferred_node) = (stored_cursor.clone(), Some(NodeId(node)));
        let options = SubscribeOptions { cursor, preferred_node, ..Default::default() };
        let mut subscriber = client.subscribe(options).unwrap();
        let mut numbers = Vec::new();
        while numbers.last() != Some(&last_number) {
            let message = run_with_timeout(subscriber.read_message()).await.unwrap();
            numbers.push(message.producer_sequence());
        }
        if completed_steps >= 1 {
            ledger.extend(numbers);
            stored_cursor = subscriber.cursor().clone();
        }
        if completed_steps >= 2 {
            consumer.commit(&stored_cursor).unwrap();
        }
        if completed_steps >= 3 {
            consumer.flush(TEST_TIMEOUT).await.unwrap();
        }
        cluster.stop_node(node).await;
        drop((consumer, subscriber));
        start_declaring_node(&mut cluster, node).await;
    }
    assert_eq!(ledger, Vec::from_iter(1..=2 * ROUND_COUNT));
}
