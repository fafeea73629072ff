//! Compares the summaries of all recorders: completeness, agreement and counts.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

use super::chain_digest::{ChainDigest, Fork, SetDigest, compare_digests};
use super::histogram::LatencyHistogram;
use super::latency::{
    Latency, LatencyOptions, Percentiles, PeriodLatency, SenderLatency, SubscriberLatency,
    measure_latency,
};
use super::plan::Plan;
use super::publisher::PublisherSummary;
use super::subscriber::SubscriberSummary;
use super::violation::{Promise, Violation, ViolationLog};

/// The result of a run. Counts cover every message; latencies cover the common sample.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Verdict {
    pub violation_count: u64,
    pub violation_counts: BTreeMap<Promise, u64>,
    /// The first few violations of each promise.
    pub violations: Vec<Violation>,
    pub offered_count: u64,
    pub certified_count: u64,
    pub refused_count: u64,
    pub unknown_count: u64,
    /// Messages that every subscriber received.
    pub completed_count: u64,
    /// Blocks of a chain in which subscribers were shown different copies of retried messages, so that message IDs
    /// were compared only among those with equal gaps.
    pub partially_compared_block_count: u64,
    /// From the intended send time to the last subscriber. Infinite for a refused or undelivered message.
    pub completion: Percentiles,
    /// From the intended send time to the receipt. Infinite for a message without one.
    pub receipt: Percentiles,
    /// From the intended send time to each subscriber, of all received messages, outages included.
    pub delivery: Percentiles,
    /// Sampled messages that do not count for latency, because their sender did not survive.
    pub excluded_sample_count: usize,
    /// One per entry of [`LatencyOptions::phases_us`].
    pub phases: Vec<PeriodLatency>,
    /// One per second.
    pub windows: Vec<PeriodLatency>,
    /// The flooding firm by phase. Its messages are in no other latency except `delivery`.
    pub flood_phases: Vec<PeriodLatency>,
    pub subscribers: Vec<SubscriberLatency>,
    /// By phase.
    pub senders: Vec<Vec<SenderLatency>>,
    /// For each entry of [`LatencyOptions::outages`], when the node's subscriber had caught up;
    /// `u64::MAX` if it never did.
    pub current_times_us: Vec<u64>,
}

/// Judges a run that has drained. A subscriber of `plan` without a summary counts as having received nothing.
pub fn judge_history(
    plan: &Plan,
    publishers: &[PublisherSummary],
    subscribers: &[SubscriberSummary],
    options: &LatencyOptions,
) -> Verdict {
    let mut log = ViolationLog::default();
    let absent: Vec<_> = (0..plan.subscriber_count)
        .filter(|&subscriber| plan.is_honest(subscriber as usize))
        .map(|subscriber| SubscriberSummary { subscriber, ..SubscriberSummary::default() })
        .collect();
    let mut indexed = BTreeMap::new();
    for summary in absent.iter().chain(subscribers) {
        indexed.insert(summary.subscriber, summary);
        log.merge(format_args!("subscriber {}", summary.subscriber), &summary.violations);
    }
    let indexed = Vec::from_iter(indexed.into_values());
    check_publishers_exist(publishers, subscribers, &mut log);
    let completed_count = publishers
        .iter()
        .map(|publisher| check_producer(publisher, &indexed, &options.lost_subscribers, &mut log))
        .sum();
    let partially_compared_block_count = check_chains(plan, publishers, subscribers, &mut log);
    let Latency {
        overall,
        phases,
        windows,
        flood_phases,
        subscribers: subscriber_latencies,
        senders,
        current_times_us,
    } = measure_latency(plan, publishers, &indexed, options);

    let offered_count = publishers.iter().map(|publisher| publisher.offered_count).sum();
    let certified_count = publishers.iter().map(|publisher| publisher.certified_count).sum();
    let unknown_count =
        publishers.iter().map(|publisher| publisher.unknown_digests.len() as u64).sum();
    Verdict {
        violation_count: log.counts.values().sum(),
        violation_counts: log.counts,
        violations: log.examples,
        offered_count,
        certified_count,
        refused_count: offered_count - certified_count - unknown_count,
        unknown_count,
        completed_count,
        partially_compared_block_count,
        completion: overall.completion,
        receipt: overall.receipt,
        delivery: (subscribers.iter().map(|summary| &summary.latencies))
            .fold(LatencyHistogram::default(), LatencyHistogram::merge)
            .compute_percentiles(),
        excluded_sample_count: overall.excluded_sample_count,
        phases,
        windows,
        flood_phases,
        subscribers: subscriber_latencies,
        senders,
        current_times_us,
    }
}

/// Without this check, the messages of a publisher whose summary was lost would be compared with nothing.
fn check_publishers_exist(
    publishers: &[PublisherSummary],
    subscribers: &[SubscriberSummary],
    log: &mut ViolationLog,
) {
    let mut known: BTreeSet<u32> = publishers.iter().map(|publisher| publisher.producer).collect();
    for (received, producer) in
        subscribers.iter().flat_map(|summary| summary.producers.iter().zip(0..))
    {
        if received.count > 0 && known.insert(producer) {
            log.report(
                Promise::P6,
                format_args!("producer {producer} has delivered messages but no publisher summary"),
            );
        }
    }
}

/// Checks P1, P5 and P6 for one producer, and returns how many of its messages every subscriber received.
///
/// A message requires its predecessor (D5), so a correct subscriber has every certified offer and a prefix of the
/// unknown ones. Its count therefore determines its digest. Beyond the end of an incomplete summary, subscribers are
/// compared with each other. A lost subscriber may have any number of messages, but no more than the others.
fn check_producer(
    publisher: &PublisherSummary,
    subscribers: &[&SubscriberSummary],
    lost_subscribers: &[u32],
    log: &mut ViolationLog,
) -> u64 {
    let &PublisherSummary { producer, certified_count, certified_digest, .. } = publisher;
    let mut prefix_digest = certified_digest;
    let mut expected_digests = vec![prefix_digest];
    for &digest in &publisher.unknown_digests {
        prefix_digest.merge(digest);
        expected_digests.push(prefix_digest);
    }

    let mut counts = Vec::with_capacity(subscribers.len());
    let mut unrecorded_digests = BTreeMap::new();
    for summary in subscribers {
        let subscriber = summary.subscriber;
        let received = summary.producers.get(producer as usize);
        let (count, digest) = received
            .map_or((0, SetDigest::default()), |received| (received.count, received.digest));
        counts.push((count, subscriber));
        if count < certified_count && lost_subscribers.contains(&subscriber) {
            continue;
        }
        let prefix = format_args!(
            "subscriber {subscriber} received {count} messages of producer {producer}"
        );
        match count.checked_sub(certified_count) {
            None => log.report(Promise::P1, format_args!("{prefix}, but {certified_count} are certified")),
            Some(extra_count) if expected_digests.get(extra_count as usize) == Some(&digest) => {}
            Some(extra_count)
                if publisher.is_incomplete
                    && extra_count as usize >= expected_digests.len()
                    && *unrecorded_digests.entry(count).or_insert(digest) == digest => {}
            Some(_) => log.report(
                Promise::P6,
                format_args!("{prefix} ({certified_count} are certified), among them a refused or repeated one"),
            ),
        }
    }
    let surviving_counts = counts.iter().filter(|entry| !lost_subscribers.contains(&entry.1));
    let (min_count, min_subscriber) = surviving_counts.copied().min().unwrap_or_default();
    let (max_count, max_subscriber) = counts.iter().copied().max().unwrap_or_default();
    if min_count != max_count {
        let detail = format_args!(
            "subscriber {max_subscriber} received {max_count} messages of producer {producer}, \
             but subscriber {min_subscriber} only {min_count}"
        );
        log.report(Promise::P5, detail);
    }
    min_count
}

#[derive(Clone, Copy)]
enum Observer {
    Receipts,
    Subscriber(u32),
}

impl fmt::Display for Observer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Receipts => formatter.write_str("the publishers' receipts"),
            Self::Subscriber(index) => write!(formatter, "subscriber {index}"),
        }
    }
}

/// Checks P2 among all subscribers and the receipts, and returns the number of partially compared blocks.
fn check_chains(
    plan: &Plan,
    publishers: &[PublisherSummary],
    subscribers: &[SubscriberSummary],
    log: &mut ViolationLog,
) -> u64 {
    let mut receipt_digests = vec![ChainDigest::default(); plan.node_firms.len()];
    for (&sender, digest) in publishers.iter().flat_map(|publisher| &publisher.chains) {
        match receipt_digests.get_mut(usize::from(sender)) {
            Some(merged) => merged.merge(digest),
            None => log.report(
                Promise::P2,
                format_args!("a receipt names sender {sender}, which is not a node"),
            ),
        }
    }
    let mut partial_block_count = 0;
    for (sender, receipt_digest) in receipt_digests.iter().enumerate() {
        let digests: Vec<_> = subscribers
            .iter()
            .filter_map(|summary| {
                Some((Observer::Subscriber(summary.subscriber), summary.chains.get(sender)?))
            })
            .chain([(Observer::Receipts, receipt_digest)])
            .collect();
        let comparison = compare_digests(&digests);
        partial_block_count += comparison.partial_block_count;
        for Fork { observers: [first, second], sequences } in comparison.forks {
            let detail = format_args!(
                "{first} and {second} have different contents in {sender}:{sequences:?}"
            );
            log.report(Promise::P2, detail);
        }
    }
    partial_block_count
}
