//! Completion and receipt latency: percentiles of the common sample, and maxima of all messages.

use std::ops::Range;

use serde::Serialize;

use super::outage::{Availability, Outage};
use super::plan::Plan;
use super::publisher::{PublisherSummary, Sample, SampleOutcome};
use super::subscriber::SubscriberSummary;

/// The resolution of latency over time.
pub(super) const WINDOW_US: u64 = 1_000_000;
/// The time of an event that did not happen.
const NEVER_US: u64 = u64::MAX;

#[derive(Clone, Debug, Default)]
pub struct LatencyOptions {
    /// The period of each load phase.
    pub phases_us: Vec<Range<u64>>,
    pub outages: Vec<Outage>,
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

pub(super) struct Latency {
    pub overall: PeriodLatency,
    pub phases: Vec<PeriodLatency>,
    pub windows: Vec<PeriodLatency>,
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
    let availability =
        Availability::new(plan, outages.map(|(&outage, &end_us)| Outage { end_us, ..outage }));
    let timeline = Timeline::new(plan, &messages, subscribers, &availability);

    let end_us = timeline.measurements.last().map_or(0, |last| last.send_time_us + 1);
    let end_us = end_us.max(timeline.window_maxima_us.len() as u64 * WINDOW_US);
    let windows_us = (0..end_us).step_by(WINDOW_US as usize).map(|start| start..start + WINDOW_US);
    let summarize_period = |period_us| timeline.summarize_period(period_us);
    Latency {
        overall: summarize_period(0..end_us),
        phases: options.phases_us.iter().cloned().map(summarize_period).collect(),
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

    /// If every subscriber had an outage, all count, and so does the sender: a failure of the whole
    /// cluster must not vanish from the figures.
    fn measure_times(
        &self,
        subscribers: &[&SubscriberSummary],
        availability: &Availability,
    ) -> Measurement {
        let Sample { send_time_us, outcome, .. } = self.sample;
        let (mut last_running_us, mut last_us) = (None, send_time_us);
        for summary in subscribers {
            let time_us = self.get_receive_time_us(summary);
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

struct Measurement {
    send_time_us: u64,
    completion_time_us: u64,
    receipt_time_us: u64,
    is_counted: bool,
}

impl Measurement {
    /// Completion and receipt latency.
    fn compute_latencies_ms(&self) -> (f64, f64) {
        let compute_ms = |time_us| match time_us {
            NEVER_US => f64::INFINITY,
            _ => (time_us - self.send_time_us) as f64 / 1e3,
        };
        (compute_ms(self.completion_time_us), compute_ms(self.receipt_time_us))
    }
}

struct Timeline {
    /// By ascending send time.
    measurements: Vec<Measurement>,
    /// Ascending.
    completion_times_us: Vec<u64>,
    /// By window of send time: the highest latency from a surviving sender to a running subscriber.
    window_maxima_us: Vec<u64>,
    sampling_interval: u64,
}

impl Timeline {
    fn new(
        plan: &Plan,
        messages: &[SampledMessage],
        subscribers: &[&SubscriberSummary],
        availability: &Availability,
    ) -> Self {
        let mut measurements: Vec<_> = messages
            .iter()
            .map(|message| message.measure_times(subscribers, availability))
            .collect();
        measurements.sort_unstable_by_key(|measurement| measurement.send_time_us);
        let mut completion_times_us: Vec<_> =
            measurements.iter().map(|measurement| measurement.completion_time_us).collect();
        completion_times_us.sort_unstable();
        Self {
            measurements,
            completion_times_us,
            window_maxima_us: merge_window_maxima_us(subscribers, availability),
            sampling_interval: plan.create_sampler().interval,
        }
    }

    fn summarize_period(&self, Range { start, end }: Range<u64>) -> PeriodLatency {
        let count_sent =
            |time_us| self.measurements.partition_point(|entry| entry.send_time_us < time_us);
        let count_completed =
            |time_us| self.completion_times_us.partition_point(|&entry| entry < time_us);
        let estimate_rate = |sample_count: usize| {
            (sample_count as u64 * self.sampling_interval) as f64 * 1e6
                / (end - start).max(1) as f64
        };
        let sent = &self.measurements[count_sent(start)..count_sent(end)];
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
) -> Vec<u64> {
    let mut maxima_us = Vec::new();
    for summary in subscribers {
        for (received, producer) in summary.producers.iter().zip(0..) {
            maxima_us.resize(maxima_us.len().max(received.window_maxima.len()), 0);
            for (index, latency) in received.window_maxima.iter().enumerate() {
                let (start_us, latency_us) = (index as u64 * WINDOW_US, latency.to_microseconds());
                let period_us = start_us..start_us + WINDOW_US + latency_us;
                if latency_us > maxima_us[index]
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
