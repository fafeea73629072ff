//! Completion and receipt latency: percentiles of the common sample, and maxima of all messages.
//!
//! Percentiles are nearest-rank. Every recorder selects the same sample by hashing the producer
//! index and offer number. The completion maximum also comes from the sample within a second of an
//! outage, or if subscribers x producers x seconds exceeds 4 million.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::outage::{Availability, Outage};
use super::plan::Plan;
use super::publisher::{PublisherSummary, Sample, SampleOutcome};
use super::subscriber::{BATCH_DELAY_STRIDE, SubscriberSummary};

/// The resolution of latency over time.
pub(super) const WINDOW_US: u64 = 1_000_000;
/// The time of an event that did not happen.
const NEVER_US: u64 = u64::MAX;

#[derive(Clone, Debug, Default)]
pub struct LatencyOptions {
    /// The period of each load phase.
    pub phases_us: Vec<Range<u64>>,
    pub outages: Vec<Outage>,
    /// Their machines were lost for good, so they need not have received every message.
    pub lost_subscribers: Vec<u32>,
}

/// Nearest-rank percentiles, all 0 for an empty sample. An infinite value is `null` in JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub sample_count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p9999_ms: f64,
    pub max_ms: f64,
}

impl Percentiles {
    fn from_latencies(mut latencies_ms: Vec<f64>) -> Self {
        let sample_count = latencies_ms.len();
        if sample_count == 0 {
            return Self::default();
        }
        latencies_ms.sort_unstable_by(f64::total_cmp);
        let [p50_ms, p99_ms, p9999_ms, max_ms] = [5000, 9900, 9999, 10_000]
            .map(|rank| latencies_ms[(sample_count * rank).div_ceil(10_000) - 1]);
        Self { sample_count, p50_ms, p99_ms, p9999_ms, max_ms }
    }
}

/// The latency of the messages whose send time is in one period. The rates are estimates from the
/// sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct PeriodLatency {
    pub start_ms: u64,
    pub completion: Percentiles,
    pub receipt: Percentiles,
    /// Sampled messages that do not count, because their sender did not survive.
    pub excluded_sample_count: usize,
    pub offered_per_second: f64,
    /// Messages of any send time that completed in the period.
    pub completed_per_second: f64,
}

/// The time from the intended send to one subscriber, its own outages included.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SubscriberLatency {
    pub subscriber: u32,
    pub phases: Vec<Percentiles>,
    /// By second of send time.
    pub p99_ms_by_second: Vec<f64>,
}

/// The time from the intended send to the median subscriber, for the publishers of one node.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SenderLatency {
    pub node: usize,
    /// Its part of the slowest 1% of all senders' messages.
    pub tail_share: f64,
    pub delivery: Percentiles,
    /// The time in the client, on the way to the node and in its queue, by the timestamp of the batch.
    pub before_batch: Percentiles,
    pub after_batch: Percentiles,
}

pub(super) struct Latency {
    pub overall: PeriodLatency,
    pub phases: Vec<PeriodLatency>,
    pub windows: Vec<PeriodLatency>,
    pub flood_phases: Vec<PeriodLatency>,
    pub subscribers: Vec<SubscriberLatency>,
    pub senders: Vec<Vec<SenderLatency>>,
    pub current_times_us: Vec<u64>,
}

pub(super) fn measure_latency(
    plan: &Plan,
    publishers: &[PublisherSummary],
    subscribers: &[&SubscriberSummary],
    options: &LatencyOptions,
) -> Latency {
    let messages: Vec<_> = publishers.iter().flat_map(SampledMessage::iter_samples).collect();
    let current_times_us = find_current_times_us(&messages, subscribers, &options.outages);
    // A node that is catching up does not count either.
    let outages = options.outages.iter().zip(&current_times_us);
    let outages = outages.map(|(&outage, &end_us)| Outage { end_us, ..outage });
    let availability = Availability::new(plan, outages, &options.lost_subscribers);
    let [timeline, flood_timeline] = [false, true].map(|is_flooding| {
        let is_included = |producer| plan.is_of_flooding_firm(producer) == is_flooding;
        Timeline::new(plan, &messages, subscribers, &availability, is_included)
    });

    let end_us = timeline.measurements.last().map_or(0, |last| last.send_time_us + 1);
    let end_us = end_us.max(timeline.window_maxima_us.len() as u64 * WINDOW_US);
    let windows_us = (0..end_us).step_by(WINDOW_US as usize).map(|start| start..start + WINDOW_US);
    let summarize_period = |period_us| timeline.summarize_period(period_us);
    let phases_us = options.phases_us.iter().cloned();
    let summarize_subscriber = |summary: &&SubscriberSummary| {
        let summarize = |period_us| timeline.summarize_subscriber(summary, period_us);
        SubscriberLatency {
            subscriber: summary.subscriber,
            phases: phases_us.clone().map(summarize).collect(),
            p99_ms_by_second: windows_us.clone().map(|window| summarize(window).p99_ms).collect(),
        }
    };
    Latency {
        overall: summarize_period(0..end_us),
        subscribers: subscribers.iter().map(summarize_subscriber).collect(),
        senders: (phases_us.clone())
            .map(|phase| timeline.summarize_senders(plan, subscribers, phase))
            .collect(),
        phases: phases_us.clone().map(summarize_period).collect(),
        flood_phases: phases_us.map(|phase| flood_timeline.summarize_period(phase)).collect(),
        windows: windows_us.map(summarize_period).collect(),
        current_times_us,
    }
}

fn find_current_times_us(
    messages: &[SampledMessage],
    subscribers: &[&SubscriberSummary],
    outages: &[Outage],
) -> Vec<u64> {
    let find_first_time_us = |message: &SampledMessage| {
        subscribers.iter().map(|summary| message.get_receive_time_us(summary)).min()
    };
    let mut arrivals: Vec<_> = (messages.iter())
        .filter_map(|message| Some((find_first_time_us(message)?, message)))
        .collect();
    arrivals.sort_unstable_by_key(|&(first_time_us, _)| first_time_us);
    let find_time_us = |outage: &Outage| {
        let summary = subscribers.iter().find(|summary| summary.subscriber == outage.node)?;
        let delays_us = (arrivals.iter())
            .map(|&(first_time_us, message)| first_time_us..message.get_receive_time_us(summary));
        Some(outage.find_current_time_us(delays_us))
    };
    outages.iter().map(|outage| find_time_us(outage).unwrap_or(outage.end_us)).collect()
}

struct SampledMessage {
    producer: u32,
    sample: Sample,
    /// Its index in each subscriber's latencies of the producer; `None` if it was refused.
    delivery_index: Option<usize>,
}

impl SampledMessage {
    fn iter_samples(publisher: &PublisherSummary) -> impl Iterator<Item = Self> {
        let mut indexes = 0..;
        publisher.samples.iter().map(move |&sample| {
            let is_refused = sample.outcome == SampleOutcome::Refused;
            let delivery_index = if is_refused { None } else { indexes.next() };
            Self { producer: publisher.producer, sample, delivery_index }
        })
    }

    fn get_receive_time_us(&self, subscriber: &SubscriberSummary) -> u64 {
        let received = subscriber.producers.get(self.producer as usize).zip(self.delivery_index);
        let latency = received.and_then(|(received, index)| received.latencies.get(index));
        latency.map_or(NEVER_US, |latency| self.sample.send_time_us + latency.to_microseconds())
    }

    /// The latency at the median subscriber, and its part before the batch if that was recorded.
    fn split_latency_us(&self, subscribers: &[&SubscriberSummary]) -> Option<(u64, Option<u64>)> {
        let mut times_us =
            Vec::from_iter(subscribers.iter().map(|summary| self.get_receive_time_us(summary)));
        let median_index = times_us.len().checked_sub(1)? / 2;
        let time_us =
            Some(*times_us.select_nth_unstable(median_index).1).filter(|&it| it != NEVER_US)?;
        let batch_delay = subscribers.iter().find_map(|summary| {
            let index = self.delivery_index.filter(|it| it.is_multiple_of(BATCH_DELAY_STRIDE))?;
            summary
                .producers
                .get(self.producer as usize)?
                .batch_delays
                .get(index / BATCH_DELAY_STRIDE)
        });
        Some((time_us - self.sample.send_time_us, batch_delay.map(|it| it.to_microseconds())))
    }

    /// If every subscriber had an outage, all count, and so does the sender: a failure of the whole
    /// cluster must not vanish from the figures.
    fn measure_times(
        &self,
        subscribers: &[&SubscriberSummary],
        availability: &Availability,
    ) -> Measurement<'_> {
        let Sample { send_time_us, outcome, .. } = self.sample;
        let (mut last_running_us, mut last_us) = (None, send_time_us);
        for summary in subscribers {
            let time_us = self.get_receive_time_us(summary);
            if time_us == NEVER_US && availability.is_lost(summary.subscriber) {
                continue;
            }
            last_us = last_us.max(time_us);
            // An outage does not exempt a subscriber from receiving the message.
            if time_us == NEVER_US
                || availability.is_running(summary.subscriber as usize, &(send_time_us..time_us))
            {
                last_running_us = last_running_us.max(Some(time_us));
            }
        }
        let is_surviving =
            |end_us| availability.is_surviving(self.producer, &(send_time_us..end_us));
        Measurement {
            message: self,
            send_time_us,
            completion_time_us: last_running_us.unwrap_or(last_us),
            receipt_time_us: match outcome {
                SampleOutcome::Certified(latency) => send_time_us + latency.to_microseconds(),
                SampleOutcome::Refused | SampleOutcome::Unknown => NEVER_US,
            },
            is_counted: last_running_us.is_none_or(is_surviving),
        }
    }
}

struct Measurement<'a> {
    message: &'a SampledMessage,
    send_time_us: u64,
    completion_time_us: u64,
    receipt_time_us: u64,
    is_counted: bool,
}

impl Measurement<'_> {
    /// Completion and receipt latency.
    fn compute_latencies_ms(&self) -> (f64, f64) {
        (
            self.compute_latency_ms(self.completion_time_us),
            self.compute_latency_ms(self.receipt_time_us),
        )
    }

    fn compute_latency_ms(&self, time_us: u64) -> f64 {
        match time_us {
            NEVER_US => f64::INFINITY,
            _ => (time_us - self.send_time_us) as f64 / 1e3,
        }
    }
}

struct Timeline<'a> {
    /// By ascending send time.
    measurements: Vec<Measurement<'a>>,
    /// Ascending.
    completion_times_us: Vec<u64>,
    /// By window of send time: the highest latency from a surviving sender to a running subscriber.
    window_maxima_us: Vec<u64>,
    sampling_interval: u64,
}

impl<'a> Timeline<'a> {
    /// Covers the messages of the producers for which `is_included` holds.
    fn new(
        plan: &Plan,
        messages: &'a [SampledMessage],
        subscribers: &[&SubscriberSummary],
        availability: &Availability,
        is_included: impl Fn(u32) -> bool,
    ) -> Self {
        let mut measurements: Vec<_> = messages
            .iter()
            .filter(|message| is_included(message.producer))
            .map(|message| message.measure_times(subscribers, availability))
            .collect();
        measurements.sort_unstable_by_key(|measurement| measurement.send_time_us);
        let mut completion_times_us: Vec<_> =
            measurements.iter().map(|measurement| measurement.completion_time_us).collect();
        completion_times_us.sort_unstable();
        Self {
            measurements,
            completion_times_us,
            window_maxima_us: merge_window_maxima_us(subscribers, availability, is_included),
            sampling_interval: plan.create_sampler().interval,
        }
    }

    fn find_sent_messages(&self, period_us: Range<u64>) -> &[Measurement<'a>] {
        let count_sent =
            |time_us| self.measurements.partition_point(|entry| entry.send_time_us < time_us);
        &self.measurements[count_sent(period_us.start)..count_sent(period_us.end)]
    }

    fn summarize_subscriber(
        &self,
        summary: &SubscriberSummary,
        period_us: Range<u64>,
    ) -> Percentiles {
        let counted = self.find_sent_messages(period_us).iter().filter(|entry| entry.is_counted);
        let latencies_ms = counted
            .map(|entry| entry.compute_latency_ms(entry.message.get_receive_time_us(summary)));
        Percentiles::from_latencies(latencies_ms.collect())
    }

    /// In descending order of `tail_share`.
    fn summarize_senders(
        &self,
        plan: &Plan,
        subscribers: &[&SubscriberSummary],
        period_us: Range<u64>,
    ) -> Vec<SenderLatency> {
        let mut latencies_ms = BTreeMap::<usize, [Vec<f64>; 3]>::new();
        let to_ms = |time_us: u64| time_us as f64 / 1e3;
        for Measurement { message, is_counted, .. } in self.find_sent_messages(period_us) {
            if *is_counted && let Some((total_us, delay_us)) = message.split_latency_us(subscribers)
            {
                let [totals, before, after] =
                    latencies_ms.entry(plan.get_home_node(message.producer)).or_default();
                totals.push(to_ms(total_us));
                before.extend(delay_us.map(to_ms));
                after.extend(delay_us.map(|it| to_ms(total_us.saturating_sub(it))));
            }
        }
        let totals_ms = Vec::from_iter(latencies_ms.values().flat_map(|it| it[0].clone()));
        let p99_ms = Percentiles::from_latencies(totals_ms.clone()).p99_ms;
        let count_tail =
            |values_ms: &[f64]| values_ms.iter().filter(|&&it| it >= p99_ms).count() as f64;
        let tail_count = count_tail(&totals_ms);
        let mut senders = Vec::from_iter(latencies_ms.into_iter().map(|(node, parts)| {
            let tail_share = count_tail(&parts[0]) / tail_count;
            let [delivery, before_batch, after_batch] = parts.map(Percentiles::from_latencies);
            SenderLatency { node, tail_share, delivery, before_batch, after_batch }
        }));
        senders.sort_by(|left, right| right.tail_share.total_cmp(&left.tail_share));
        senders
    }

    fn summarize_period(&self, Range { start, end }: Range<u64>) -> PeriodLatency {
        let count_completed =
            |time_us| self.completion_times_us.partition_point(|&entry| entry < time_us);
        let estimate_rate = |sample_count: usize| {
            (sample_count as u64 * self.sampling_interval) as f64 * 1e6
                / (end - start).max(1) as f64
        };
        let sent = self.find_sent_messages(start..end);
        let counted = sent.iter().filter(|measurement| measurement.is_counted);
        let (completions_ms, receipts_ms) = counted.map(Measurement::compute_latencies_ms).unzip();
        let mut completion = Percentiles::from_latencies(completions_ms);
        let whole_windows = start.div_ceil(WINDOW_US)..end / WINDOW_US;
        for &max_us in whole_windows.map_while(|index| self.window_maxima_us.get(index as usize)) {
            completion.max_ms = completion.max_ms.max(max_us as f64 / 1e3);
        }
        PeriodLatency {
            start_ms: start / 1000,
            completion,
            receipt: Percentiles::from_latencies(receipts_ms),
            excluded_sample_count: sent.len() - completion.sample_count,
            offered_per_second: estimate_rate(sent.len()),
            completed_per_second: estimate_rate(count_completed(end) - count_completed(start)),
        }
    }
}

fn merge_window_maxima_us(
    subscribers: &[&SubscriberSummary],
    availability: &Availability,
    is_included: impl Fn(u32) -> bool,
) -> Vec<u64> {
    let mut maxima_us = Vec::new();
    for summary in subscribers {
        for (received, producer) in summary.producers.iter().zip(0..) {
            maxima_us.resize(maxima_us.len().max(received.window_maxima.len()), 0);
            for (index, latency) in received.window_maxima.iter().enumerate() {
                let (start_us, latency_us) = (index as u64 * WINDOW_US, latency.to_microseconds());
                let period_us = start_us..start_us + WINDOW_US + latency_us;
                if latency_us > maxima_us[index]
                    && is_included(producer)
                    && availability.is_running(summary.subscriber as usize, &period_us)
                    && availability.is_surviving(producer, &period_us)
                {
                    maxima_us[index] = latency_us;
                }
            }
        }
    }
    maxima_us
}
