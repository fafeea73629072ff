//! Completion and receipt latency of the common sample.

use serde::{Deserialize, Serialize};

use super::publisher::{PublisherSummary, SampleOutcome};
use super::subscriber::SubscriberSummary;

/// A period in which a subscriber's node was down, paused, cut off or catching up.
///
/// The subscriber does not count for the latency of a message that was in transit to it during any part of the period.
/// It must still receive that message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    pub subscriber: u32,
    pub start_us: u64,
    pub end_us: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyOptions {
    /// The start of each load phase, in ascending order.
    pub phase_starts_us: Vec<u64>,
    pub window_us: u64,
    pub outages: Vec<Outage>,
}

impl Default for LatencyOptions {
    fn default() -> Self {
        Self { phase_starts_us: vec![0], window_us: 1_000_000, outages: Vec::new() }
    }
}

/// Nearest-rank percentiles, all 0 for an empty sample. An infinite value is `null` in JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub sample_count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Percentiles {
    fn from_latencies(mut latencies_ms: Vec<f64>) -> Self {
        let sample_count = latencies_ms.len();
        if sample_count == 0 {
            return Self::default();
        }
        latencies_ms.sort_unstable_by(f64::total_cmp);
        let [p50_ms, p99_ms, max_ms] =
            [50, 99, 100].map(|rank| latencies_ms[(sample_count * rank).div_ceil(100) - 1]);
        Self { sample_count, p50_ms, p99_ms, max_ms }
    }
}

/// The completion latency of the messages whose send time is in one window.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Window {
    pub start_ms: u64,
    pub completion: Percentiles,
}

/// The latency of the messages whose send time is in one load phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct PhaseLatency {
    pub completion: Percentiles,
    pub receipt: Percentiles,
}

impl PhaseLatency {
    fn from_measurements<'a>(measurements: impl Iterator<Item = &'a Measurement>) -> Self {
        let (completions_ms, receipts_ms) = measurements
            .map(|measurement| (measurement.completion_ms, measurement.receipt_ms))
            .unzip();
        Self {
            completion: Percentiles::from_latencies(completions_ms),
            receipt: Percentiles::from_latencies(receipts_ms),
        }
    }
}

struct Measurement {
    send_time_us: u64,
    completion_ms: f64,
    receipt_ms: f64,
}

pub(super) struct Latency {
    pub overall: PhaseLatency,
    pub phases: Vec<PhaseLatency>,
    pub windows: Vec<Window>,
}

/// `subscribers` is indexed by subscriber.
pub(super) fn measure_latency(
    publishers: &[PublisherSummary],
    subscribers: &[&SubscriberSummary],
    options: &LatencyOptions,
) -> Latency {
    let find_outages = |index| {
        options.outages.iter().filter(|outage| outage.subscriber == index).copied().collect()
    };
    let receivers: Vec<_> = subscribers
        .iter()
        .zip(0..)
        .map(|(summary, index)| Receiver { summary, outages: find_outages(index) })
        .collect();

    let mut measurements: Vec<_> =
        publishers.iter().flat_map(|publisher| measure_samples(publisher, &receivers)).collect();
    measurements.sort_unstable_by_key(|measurement| measurement.send_time_us);

    let create_phase = |(index, &start_us): (usize, &u64)| {
        let period_us =
            start_us..options.phase_starts_us.get(index + 1).copied().unwrap_or(u64::MAX);
        PhaseLatency::from_measurements(
            measurements.iter().filter(|measurement| period_us.contains(&measurement.send_time_us)),
        )
    };
    let window_us = options.window_us.max(1);
    let get_window_start_us =
        |measurement: &Measurement| measurement.send_time_us / window_us * window_us;
    let create_window = |members: &[Measurement]| Window {
        start_ms: get_window_start_us(&members[0]) / 1000,
        completion: PhaseLatency::from_measurements(members.iter()).completion,
    };
    Latency {
        overall: PhaseLatency::from_measurements(measurements.iter()),
        phases: options.phase_starts_us.iter().enumerate().map(create_phase).collect(),
        windows: measurements
            .chunk_by(|left, right| get_window_start_us(left) == get_window_start_us(right))
            .map(create_window)
            .collect(),
    }
}

fn measure_samples(
    publisher: &PublisherSummary,
    receivers: &[Receiver],
) -> impl Iterator<Item = Measurement> {
    let mut deliverable_count = 0;
    publisher.samples.iter().map(move |sample| {
        let send_time_us = sample.send_time_us;
        let mut completion_us = None;
        if sample.outcome != SampleOutcome::Refused {
            completion_us = compute_completion_us(
                receivers,
                publisher.producer,
                deliverable_count,
                send_time_us,
            );
            deliverable_count += 1;
        }
        let receipt_us = match sample.outcome {
            SampleOutcome::Certified { latency_us } => Some(latency_us),
            SampleOutcome::Refused | SampleOutcome::Unknown => None,
        };
        Measurement {
            send_time_us,
            completion_ms: convert_to_ms(completion_us),
            receipt_ms: convert_to_ms(receipt_us),
        }
    })
}

struct Receiver<'a> {
    summary: &'a SubscriberSummary,
    outages: Vec<Outage>,
}

/// The latency to the last subscriber without an outage; `None` if any subscriber lacks the message.
///
/// If every subscriber had an outage, all count: a failure of the whole cluster must not vanish from the figures.
fn compute_completion_us(
    receivers: &[Receiver],
    producer: u32,
    sample_index: usize,
    send_time_us: u64,
) -> Option<u64> {
    let (mut max_available_us, mut max_us) = (None, None);
    for Receiver { summary, outages } in receivers {
        let latency_us =
            *summary.producers.get(producer as usize)?.latencies_us.get(sample_index)?;
        let receive_time_us = send_time_us.saturating_add(latency_us);
        max_us = max_us.max(Some(latency_us));
        if !outages
            .iter()
            .any(|outage| send_time_us < outage.end_us && outage.start_us <= receive_time_us)
        {
            max_available_us = max_available_us.max(Some(latency_us));
        }
    }
    max_available_us.or(max_us)
}

fn convert_to_ms(latency_us: Option<u64>) -> f64 {
    latency_us.map_or(f64::INFINITY, |latency_us| latency_us as f64 / 1000.0)
}
