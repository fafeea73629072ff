//! Named consumers against real nodes that stop and start.

use rivenhall_client::{Consumer, Cursor, DeliveredMessage, SubscribeOptions};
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

async fn run_documented_consumer(
    client: &Client,
    load_cursor: impl Fn() -> Option<Cursor>,
    apply_in_one_transaction: impl Fn(&[DeliveredMessage], &Cursor),
) -> Result<(), Box<dyn std::error::Error>> {
    let consumer = client.open_consumer("ledger".parse()?, Duration::from_secs(30)).await?;
    let cursor = load_cursor().unwrap_or_default();
    let subjects = vec!["settlement.>".parse()?];
    let mut subscriber =
        client.subscribe(SubscribeOptions { cursor, subjects, ..Default::default() })?;
    loop {
        let read = tokio::time::timeout(Duration::from_secs(1), subscriber.read_batch());
        let messages = read.await.unwrap_or(Ok(Vec::new()))?;
        apply_in_one_transaction(&messages, subscriber.cursor());
        consumer.commit(subscriber.cursor())?;
    }
}

#[test]
fn tested_consumer_is_the_documented_one() {
    let remove_spaces = |text: &str| text.split_whitespace().collect::<String>();
    let page = include_str!("../../../../docs/usage/client.md");
    let example = page.split("# async fn run").nth(1).unwrap().split_once('\n').unwrap().1;
    let example = example.split_once("\n# }").unwrap().0;
    assert!(remove_spaces(include_str!("consumers.rs")).contains(&remove_spaces(example)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn documented_consumer_commits_only_stored_cursors_and_refills_an_empty_database() {
    let (cluster, client) = start_cluster().await;
    let producer = client.create_producer(create_options(1)).unwrap();
    for publication in [create_order(1), Publication::new("hidden", "")] {
        expect_receipt(producer.publish(publication).await).await;
    }
    for _ in 0..2 {
        let database = std::cell::RefCell::new((Vec::new(), None));
        let apply = |messages: &[DeliveredMessage], cursor: &Cursor| {
            let (numbers, stored_cursor) = &mut *database.borrow_mut();
            numbers.extend(messages.iter().map(DeliveredMessage::producer_sequence));
            *stored_cursor = Some(cursor.clone());
        };
        let commit_hidden_message = async {
            wait_until(async || database.borrow().1.is_some()).await;
            let pending = producer.publish(Publication::new("hidden", "")).await;
            let cursor = Cursor::from_iter([expect_receipt(pending).await.id]);
            wait_for_cursor(&cluster, 0, &cursor).await;
            cursor
        };
        tokio::select! {
            result = run_documented_consumer(&client, || None, apply) => panic!("{result:?}"),
            cursor = commit_hidden_message => assert_eq!(database.take(), (vec![1], Some(cursor))),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flush_asks_a_node_that_has_returned_and_fails_while_it_defers_the_commit() {
    let firm = crate::scripted::ScriptedFirm::start().await;
    firm.nodes[1].commit_error.send_replace(Some(tonic::Status::unavailable("down")));
    let consumer = open_consumer(&firm.client).await;
    consumer.commit(&Cursor::from_iter([parse_id("2:7")])).unwrap();
    consumer.flush(TEST_TIMEOUT).await.unwrap();

    firm.nodes[1].commit_error.send_replace(Some(tonic::Status::resource_exhausted("no space")));
    let error = consumer.flush(std::time::Duration::ZERO).await.unwrap_err();
    assert!(error.to_string().contains("no space"), "{error}");
    firm.nodes[1].commit_error.send_replace(None);
    consumer.flush(TEST_TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn flush_fails_while_a_reachable_node_syncs_and_skips_a_paused_node() {
    let mut firm = crate::scripted::ScriptedFirm::start().await;
    firm.nodes[1].is_sync_stalled.send_replace(true);
    let consumer = open_consumer(&firm.client).await;
    consumer.commit(&Cursor::from_iter([parse_id("2:7")])).unwrap();
    let error = consumer.flush(std::time::Duration::ZERO).await.unwrap_err();
    assert!(error.to_string().contains("has not stored the commit"), "{error}");
    firm.nodes[1].pause().await;
    consumer.flush(TEST_TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn flush_waits_for_a_commit_that_outlasts_the_call_timeout() {
    let firm = crate::scripted::ScriptedFirm::start().await;
    firm.nodes[1].commit_delay.send_replace(std::time::Duration::from_secs(4));
    let consumer = open_consumer(&firm.client).await;
    consumer.commit(&Cursor::from_iter([parse_id("2:7")])).unwrap();
    consumer.flush(std::time::Duration::from_secs(40)).await.unwrap();
}
