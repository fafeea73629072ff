//! How clients treat a node that is not current (C1), against scripted nodes.

use std::time::Duration;

use futures::future::join_all;
use rivenhall_api::proto;
use rivenhall_client::{Error, NodeStatus, SubscribeOptions};
use tokio::time::{sleep, timeout};

use crate::scripted::{ScriptedFirm, ScriptedNode};
use crate::subscriptions::create_response;
use crate::*;

fn create_current_status(last_id: &str, lag_ms: u64) -> NodeStatus {
    let delivered = vec![parse_id(last_id).into()];
    NodeStatus { ready: true, current: true, lag_ms: Some(lag_ms), delivered, ..Default::default() }
}

#[tokio::test]
async fn current_cursor_needs_a_check_that_began_after_the_call() {
    let firm = ScriptedFirm::start().await;
    firm.nodes[0].status.send_replace(create_current_status("2:1", 3_600_000));
    let error = firm.client.get_current_cursor(Duration::from_millis(100)).await.unwrap_err();
    assert!(error.to_string().contains("has not caught up"), "{error}");
    firm.nodes[1].status.send_replace(create_current_status("2:9", 100));
    assert!(firm.client.get_current_cursor(TEST_TIMEOUT).await.unwrap().covers(parse_id("2:9")));
}

#[tokio::test]
async fn subscriber_leaves_a_node_that_is_catching_up_for_a_ready_one() {
    let mut firm = ScriptedFirm::start().await;
    firm.nodes[1].status.send_replace(create_current_status("2:1000000", 0));
    let _subscriber = firm.client.subscribe(SubscribeOptions::default()).map(|mut subscriber| {
        tokio::spawn(async move { while subscriber.read_message().await.is_ok() {} })
    });
    let stale_call = firm.nodes[0].accept_subscribe().await;
    let send_backlog = async {
        for sequence in 1.. {
            let response = create_response(2, &[sequence], sequence);
            let response = proto::SubscribeResponse { ready: false, ..response };
            if stale_call.responses.send(Ok(response)).await.is_err() {
                break;
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    let ((), call) = tokio::join!(send_backlog, firm.nodes[1].accept_subscribe());
    assert!(call.request.cursor[0].sequence > 0);
}

#[tokio::test]
async fn subscriber_stays_on_a_slow_node_after_a_ready_sibling_has_sent_nothing() {
    const MESSAGE_COUNT: u64 = 3;
    /// Above the default failover timeout.
    const READ_TIME: Duration = Duration::from_millis(1200);
    let mut firm = ScriptedFirm::start().await;
    firm.nodes[1].status.send_replace(create_current_status("2:1000", 0));
    let mut subscriber = firm.client.subscribe(SubscribeOptions::default()).unwrap();
    let create_slow_response = |sequence| proto::SubscribeResponse {
        ready: false,
        ..create_response(2, &[sequence], sequence)
    };
    let first_call = firm.nodes[0].accept_subscribe().await;
    first_call.send_response(create_slow_response(1));
    let _hung_call = firm.nodes[1].accept_subscribe().await;
    let call = firm.nodes[0].accept_subscribe().await;
    for sequence in 2..=MESSAGE_COUNT {
        call.send_response(create_slow_response(sequence));
        assert!(timeout(READ_TIME, call.responses.closed()).await.is_err(), "it left node 0 again");
    }
    for sequence in 1..=MESSAGE_COUNT {
        let message = run_with_timeout(subscriber.read_message()).await.unwrap();
        assert_eq!(message.id().sequence.0, sequence);
    }
}

#[tokio::test]
async fn subscriber_gets_a_message_that_every_node_reads_slowly() {
    let mut firm = ScriptedFirm::start().await;
    let failover_timeout = Duration::from_millis(50);
    let options = SubscribeOptions { failover_timeout, ..Default::default() };
    let mut subscriber = firm.client.subscribe(options).unwrap();
    let respond_slowly = async |node: &mut ScriptedNode| {
        node.status.send_replace(create_current_status("2:1", 0));
        loop {
            let call = node.accept_subscribe().await;
            let _ = call
                .responses
                .try_send(Ok(proto::SubscribeResponse { ready: true, ..Default::default() }));
            if timeout(20 * failover_timeout, call.responses.closed()).await.is_err() {
                let _ = call.responses.try_send(Ok(create_response(2, &[1], 1)));
            }
        }
    };
    tokio::select! {
        _ = join_all(firm.nodes.iter_mut().map(respond_slowly)) => unreachable!(),
        message = run_with_timeout(subscriber.read_message()) => {
            assert_eq!(message.unwrap().id(), parse_id("2:1"));
        }
    }
}

#[tokio::test]
async fn quorum_outage_does_not_delay_the_failover_from_a_hung_read() {
    /// If each of these stalls doubled the stall timeout, they would take over 2 minutes.
    const OUTAGE_STALL_COUNT: usize = 20;
    let mut firm = ScriptedFirm::start().await;
    let failover_timeout = Duration::from_millis(200);
    let options = SubscribeOptions { failover_timeout, ..Default::default() };
    let mut subscriber = firm.client.subscribe(options).unwrap();
    run_with_timeout(async {
        for index in 0..OUTAGE_STALL_COUNT {
            let call = firm.nodes[index % 2].accept_subscribe().await;
            call.send_response(proto::SubscribeResponse::default());
            call.responses.closed().await;
        }
        firm.nodes[0].status.send_replace(create_current_status("2:1", 0));
        let hung_call = firm.nodes[0].accept_subscribe().await;
        hung_call.send_response(proto::SubscribeResponse { ready: true, ..Default::default() });
        let call = firm.nodes[1].accept_subscribe().await;
        call.send_response(create_response(2, &[1], 1));
        assert_eq!(subscriber.read_message().await.unwrap().id(), parse_id("2:1"));
    })
    .await;
}

#[tokio::test]
async fn idle_timeout_waits_for_the_messages_of_the_current_node() {
    let mut firm = ScriptedFirm::start().await;
    firm.nodes[1].status.send_replace(create_current_status("2:2", 0));
    let idle_timeout = Some(Duration::from_millis(1));
    let mut subscriber =
        firm.client.subscribe(SubscribeOptions { idle_timeout, ..Default::default() }).unwrap();
    let call = firm.nodes[0].accept_subscribe().await;
    for sequence in [1, 2] {
        assert!(timeout(Duration::from_millis(300), subscriber.read_message()).await.is_err());
        call.send_response(create_response(2, &[sequence], sequence));
        run_with_timeout(subscriber.read_message()).await.unwrap();
    }
    let end = run_with_timeout(subscriber.read_message()).await;
    assert!(matches!(end, Err(Error::EndOfSubscription)));
}

#[tokio::test]
async fn current_cursor_waits_for_a_node_that_is_restarting() {
    let mut cluster = Cluster::generate();
    let client = connect_to_firm(&cluster).await;
    let mut call = std::pin::pin!(client.get_current_cursor(TEST_TIMEOUT));
    assert!(timeout(Duration::from_millis(300), &mut call).await.is_err());
    cluster.start_nodes(0..3).await;
    assert_eq!(call.await.unwrap(), Default::default());
}

#[tokio::test]
async fn idle_timeout_waits_for_an_application_whose_queue_is_full_of_hidden_batches() {
    let mut firm = ScriptedFirm::start().await;
    firm.nodes[1].status.send_replace(create_current_status("2:3", 0));
    let idle_timeout = Some(Duration::from_millis(1));
    let mut subscriber =
        firm.client.subscribe(SubscribeOptions { idle_timeout, ..Default::default() }).unwrap();
    let call = firm.nodes[0].accept_subscribe().await;
    for last_sequence in 1..=3 {
        let mut response = create_response(2, &[], last_sequence);
        // Two of these responses fill the queue.
        response.batches = vec![response.batches[0].clone(); 5000];
        call.send_response(response);
    }
    // Longer than a node may stay silent.
    sleep(Duration::from_secs(11)).await;
    let end = run_with_timeout(subscriber.read_message()).await.err();
    assert!(matches!(end, Some(Error::EndOfSubscription)), "{end:?}");
}
