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
        duration_seconds: 30,
        ..Plan::default()
    };
    let mut history = History::from_plan(plan);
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
    let verdict =
        judge_history(&history.plan, &publishers, &subscribers, &LatencyOptions::default());
    assert_eq!((verdict.violation_count, verdict.completed_count), (0, MESSAGE_COUNT));
    assert_eq!(verdict.completion.max_ms, 100_000.0);
    assert!((2300..2700).contains(&verdict.completion.sample_count), "{:?}", verdict.completion);
}

/// Every message is sampled, so the sample is as large as that of any longer run.
#[test]
fn summaries_of_the_busiest_of_64_machines_fit_in_700_kib() {
    const MESSAGE_COUNT: u64 = 149_000;
    let mut history = History::from_plan(Plan {
        node_firms: (0..64).map(|node| format!("firm-{node}")).collect(),
        producer_count: 100,
        subscriber_count: 64,
        message_count: MESSAGE_COUNT,
        duration_seconds: 200,
        max_blocks_per_subscriber: Some(crate::deployment::MAX_BLOCKS_PER_SUBSCRIBER),
        ..Plan::default()
    });
    history.streams.truncate(1);
    assert_eq!(history.plan.create_sampler().interval, 1);
    for index in 0..MESSAGE_COUNT {
        history.instruction.send_time_us = index * 200_000_000 / MESSAGE_COUNT;
        history.publish_messages([if index % 5 == 0 { 0 } else { index as u16 % 64 }]);
    }
    let record = (history.publishers[0].create_summary(), history.record_stream(0));
    let size_bytes = postcard::to_stdvec(&record).unwrap().len();
    println!("summaries of one machine: {size_bytes} bytes");
    assert!(size_bytes <= 700 << 10);
}
