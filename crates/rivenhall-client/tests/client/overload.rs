//! Many producers at a scripted node that has a queue, or that refuses with `OVERLOADED`.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use rivenhall_client::RefusalReason::Overloaded;
use tokio::time::{Instant, sleep};

use crate::scripted::{ScriptedFirm, ScriptedNode};
use crate::*;

const PRODUCER_COUNT: usize = 60;

/// Returns each producer with the pending outcome of its one message.
async fn start_producers(
    client: &Client,
    failover_timeout: Duration,
) -> Vec<(Producer, PendingOutcome)> {
    join_all((0..PRODUCER_COUNT).map(async |index| {
        let name = Some(format!("account-{index}").parse().unwrap());
        let options = ProducerOptions { name, failover_timeout, ..create_options(1) };
        let producer = client.create_producer(options).unwrap();
        let pending = producer.publish(create_order(1)).await;
        (producer, pending)
    }))
    .await
}

/// The node accepts every producer, and confirms only other messages.
async fn emulate_queue(node: &mut ScriptedNode) {
    let mut calls = Vec::new();
    for _ in 0..PRODUCER_COUNT {
        calls.push(node.accept_any_publish().await);
    }
    for sequence in 1.. {
        node.status
            .send_modify(|it| it.delivered = vec![parse_id(&format!("0:{sequence}")).into()]);
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn queue_is_not_left_for_a_sibling_that_is_not_ready_and_producers_share_their_probes() {
    const FAILOVER_TIMEOUT: Duration = Duration::from_secs(3);
    let mut firm = ScriptedFirm::start().await;
    let start_time = Instant::now();
    let _producers = start_producers(&firm.client, FAILOVER_TIMEOUT).await;
    let [node, sibling] = &mut firm.nodes;
    tokio::select! {
        () = emulate_queue(node) => unreachable!(),
        _ = sibling.accept_any_publish() => panic!("a producer has left the queue"),
        () = sleep(2 * FAILOVER_TIMEOUT) => {}
    }
    // Each of 4 connections has one probe in 500 ms.
    let max_count = 4 * (start_time.elapsed().as_millis() as usize / 500 + 1);
    let probe_count = node.status_count.load(Relaxed);
    assert!((4..=max_count).contains(&probe_count), "{probe_count}");
}

#[tokio::test]
async fn queue_is_left_for_a_ready_sibling_over_several_failover_timeouts() {
    const FAILOVER_TIMEOUT: Duration = Duration::from_millis(1500);
    let mut firm = ScriptedFirm::start().await;
    firm.nodes[1].status.send_modify(|status| status.ready = true);
    let producers = start_producers(&firm.client, FAILOVER_TIMEOUT).await;
    let [node, sibling] = &mut firm.nodes;
    let accept_all = async {
        let mut times = Vec::new();
        for _ in 0..PRODUCER_COUNT {
            sibling.accept_any_publish().await.send_receipts(1..=1);
            times.push(Instant::now());
        }
        times
    };
    let times = tokio::select! {
        () = emulate_queue(node) => unreachable!(),
        times = run_with_timeout(accept_all) => times,
    };
    let spread = times[PRODUCER_COUNT * 9 / 10] - times[PRODUCER_COUNT / 10];
    assert!(spread > FAILOVER_TIMEOUT, "{spread:?}");
    join_all(producers.into_iter().map(|(_, pending)| expect_receipt(pending))).await;
}

#[tokio::test]
async fn overload_moves_some_producers_at_first_and_all_in_the_end_after_growing_delays() {
    /// That of the scripted refusals.
    const RETRY_DELAY: Duration = Duration::from_millis(10);
    let mut firm = ScriptedFirm::start().await;
    let producers = start_producers(&firm.client, Duration::MAX).await;
    let [node, sibling] = &mut firm.nodes;
    let mut refusal_times = BTreeMap::<String, Vec<Instant>>::new();
    let refuse_all = async {
        loop {
            let call = node.accept_any_publish().await;
            refusal_times
                .entry(call.requests[0].producer.clone())
                .or_default()
                .push(Instant::now());
            call.send_refusal(Overloaded, 1, 1);
        }
    };
    let certify_all = async {
        for _ in 0..PRODUCER_COUNT {
            sibling.accept_any_publish().await.send_receipts(1..=1);
        }
    };
    tokio::select! {
        () = refuse_all => unreachable!(),
        () = run_with_timeout(certify_all) => {}
    }
    for (producer, pending) in producers {
        expect_receipt(pending).await;
        let (times, counters) = (&refusal_times[producer.name().as_str()], producer.get_counters());
        assert_eq!(
            [counters.temporary_refusal_count, counters.retry_count],
            [times.len() as u64; 2]
        );
        assert!(times.len() <= 4);
        for (index, pair) in times.windows(2).enumerate() {
            assert!(pair[1] - pair[0] >= RETRY_DELAY * (1 << index));
        }
    }
    // The expected count is 15, and either bound is missed in fewer than one of a million runs.
    let moved_count = refusal_times.values().filter(|times| times.len() == 1).count();
    assert!((1..=35).contains(&moved_count), "{moved_count}");
}

#[tokio::test]
async fn producer_times_out_while_others_on_its_connection_get_receipts() {
    let mut firm = ScriptedFirm::start().await;
    firm.nodes[1].stop().await;
    let _producers = start_producers(&firm.client, Duration::MAX).await;
    let timeout = Duration::from_secs(1);
    let options = ProducerOptions { timeout, failover_timeout: timeout, ..create_options(1) };
    let pending = firm.client.create_producer(options).unwrap().publish(create_order(1)).await;
    let mut calls = Vec::new();
    for _ in 0..=PRODUCER_COUNT {
        calls.push(firm.nodes[0].accept_any_publish().await);
    }
    let report_progress = async {
        loop {
            let others = calls.iter().filter(|call| call.requests[0].producer != "payments");
            others.for_each(|call| call.send_progress_report());
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = report_progress => unreachable!(),
        _ = expect_unknown(pending, "TIMEOUT") => {}
    }
}

#[tokio::test]
async fn silent_node_is_kept_while_its_sibling_delivers_its_messages() {
    let mut firm = ScriptedFirm::start().await;
    let [node, sibling] = &mut firm.nodes;
    let status = sibling.status.clone();
    status.send_modify(|status| status.ready = true);
    let failover_timeout = ProducerOptions::default().failover_timeout;
    let options = ProducerOptions { failover_timeout, ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let [pending] = publish_orders(&producer, [1]).await;
    let _call = node.accept_publish(1..=1).await;
    node.pause().await;
    // Three times the silence after which a paused node is left, and less than the keepalive timeout.
    let deliver_messages = async {
        let start_time = Instant::now();
        for sequence in (1..).take_while(|_| start_time.elapsed() < Duration::from_secs(3)) {
            status.send_modify(|it| it.delivered = vec![parse_id(&format!("0:{sequence}")).into()]);
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        biased;
        () = deliver_messages => {}
        _ = sibling.accept_any_publish() => panic!("the producer has left a busy node"),
    }
    sibling.accept_publish(1..=1).await.send_receipts(1..=1);
    expect_receipt(pending).await;
}

/// Returns whether a producer leaves node 0, which certifies one message of its backlog every 20 ms.
async fn leaves_late_receipts(own_lag_ms: u64, sibling_lag_ms: u64) -> bool {
    const MESSAGE_COUNT: u64 = 400;
    let mut firm = ScriptedFirm::start().await;
    for (node, lag_ms) in firm.nodes.iter().zip([own_lag_ms, sibling_lag_ms]) {
        node.status
            .send_modify(|it| (it.ready, it.current, it.lag_ms) = (true, true, Some(lag_ms)));
    }
    let options = ProducerOptions { failover_timeout: Duration::from_secs(3), ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let [node, sibling] = &mut firm.nodes;
    let certify_slowly = async {
        let mut pending = vec![producer.publish(create_order(1)).await];
        let mut call = node.accept_publish(1..=1).await;
        for number in 2..=MESSAGE_COUNT {
            // The client has not seen this message itself.
            let publication = Publication { after: vec![parse_id("2:1")], ..create_order(number) };
            pending.push(producer.publish(publication).await);
        }
        call.read_messages(2..=MESSAGE_COUNT).await;
        // The request that follows this receipt is timed, and is behind the backlog.
        call.send_receipts(1..=1);
        expect_receipt(pending.remove(0)).await;
        pending.push(producer.publish(create_order(MESSAGE_COUNT + 1)).await);
        for number in 2..=MESSAGE_COUNT {
            sleep(Duration::from_millis(20)).await;
            call.try_send_receipt(number);
        }
    };
    tokio::select! {
        () = certify_slowly => false,
        _ = sibling.accept_any_publish() => true,
    }
}

#[tokio::test]
async fn late_receipts_are_left_only_if_the_node_is_behind_and_its_sibling_is_not() {
    let cases = [(2000, 300), (300, 300), (2000, 2000)];
    let results = join_all(cases.map(|(own, sibling)| leaves_late_receipts(own, sibling))).await;
    assert_eq!(results, [true, false, false]);
}

/// Returns whether a producer leaves node 0 within three failover timeouts. That node is current, lags
/// by 5 s and confirms nothing.
async fn leaves_lagging_node(sibling_lag_ms: u64) -> bool {
    const FAILOVER_TIMEOUT: Duration = Duration::from_secs(3);
    let mut firm = ScriptedFirm::start().await;
    for (node, lag_ms) in firm.nodes.iter().zip([5000, sibling_lag_ms]) {
        node.status
            .send_modify(|it| (it.ready, it.current, it.lag_ms) = (true, true, Some(lag_ms)));
    }
    let options = ProducerOptions { failover_timeout: FAILOVER_TIMEOUT, ..create_options(1) };
    let producer = firm.client.create_producer(options).unwrap();
    let _pending = producer.publish(create_order(1)).await;
    let [node, sibling] = &mut firm.nodes;
    let _call = node.accept_publish(1..=1).await;
    tokio::time::timeout(3 * FAILOVER_TIMEOUT, sibling.accept_any_publish()).await.is_ok()
}

#[tokio::test]
async fn producer_stays_while_the_whole_committee_lags() {
    assert_eq!(join_all([300, 4000].map(leaves_lagging_node)).await, [true, false]);
}
