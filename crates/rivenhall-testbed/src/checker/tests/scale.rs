//! The size of the summaries of the largest supported run.

use super::history::History;
use crate::checker::*;

#[test]
fn summaries_of_1000_nodes_producers_and_subscribers_fit_in_32_mib() {
    const NODE_COUNT: u32 = 1000;
    const MESSAGE_COUNT: u64 = 150_000;
    let node_firms = (0..NODE_COUNT).map(|node| format!("firm-{}", node / 2)).collect();
    let plan = Plan {
        node_firms,
        producer_count: NODE_COUNT,
        subscriber_count: NODE_COUNT,
        message_count: MESSAGE_COUNT,
    };
    let mut history = History::from_plan(plan.clone());
    // All subscribers receive the same stream, so one is recorded. Latencies of 100 s have the longest encoding.
    history.streams.truncate(1);
    history.publish_messages((0..NODE_COUNT as u16).cycle().take(MESSAGE_COUNT as usize));
    history.streams[0].iter_mut().for_each(|message| message.receive_time_us = 100_000_000);
    let (publishers, recorded) = history.create_summaries();
    let subscribers: Vec<_> = (0..NODE_COUNT)
        .map(|subscriber| SubscriberSummary { subscriber, ..recorded[0].clone() })
        .collect();

    let encoded = postcard::to_stdvec(&(publishers, subscribers)).unwrap();
    println!("summaries: {} bytes", encoded.len());
    assert!(encoded.len() <= 32 << 20);

    let (publishers, subscribers): (Vec<_>, Vec<_>) = postcard::from_bytes(&encoded).unwrap();
    let verdict = judge_history(&plan, &publishers, &subscribers, &LatencyOptions::default());
    assert_eq!((verdict.violation_count, verdict.completed_count), (0, MESSAGE_COUNT));
    assert_eq!(verdict.completion.max_ms, 100_000.0);
    assert!((2300..2700).contains(&verdict.completion.sample_count), "{:?}", verdict.completion);
}
