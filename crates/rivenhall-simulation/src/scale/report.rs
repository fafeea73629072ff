//! What a run measures at its honest nodes that do not stop.

use std::fmt;

use rivenhall_protocol::{Counter, TrafficKind};

use super::node::Node;
use super::{PAYLOAD_BYTES, Role, STEP_US, ScaleRun, World};

/// One second of a run.
#[derive(Clone, Debug, Default)]
pub struct ScaleSample {
    /// Of the messages that were published in it: at the last node; at the last node that is never
    /// slow, without the slow nodes' messages; at the median node; and at the 90th percentile node.
    pub p99_ms: [u32; 4],
    /// The age of the oldest unconfirmed message at its end, at the median and at the slowest node.
    pub lag_ms: [u32; 2],
    /// The nodes that are not current (C1) at its end, and so would take no sibling over.
    pub stale_count: usize,
    /// These two are at the median and at the busiest node.
    pub core_counts: [f64; 2],
    pub sent_megabytes: [f64; 2],
    /// These three are means over the nodes.
    pub write_count: f64,
    pub engine_core_count: f64,
    pub event_counts: [f64; EVENTS.len()],
    /// By [`TrafficKind`], per offered byte: what one node has received, and what has crossed regions.
    pub received_ratios: [f64; TrafficKind::ALL.len()],
    pub remote_ratios: [f64; TrafficKind::ALL.len()],
    /// What has crossed regions in addition to those.
    pub parity_ratio: f64,
}

#[derive(Clone, Debug)]
pub struct ScaleReport {
    /// From the start of the load.
    pub samples: Vec<ScaleSample>,
    /// Like [`ScaleSample::p99_ms`], of all seconds.
    pub p99_ms: [u32; 4],
    /// The messages that some node had not confirmed at the end. They count with their age.
    pub incomplete_count: usize,
}

const EVENTS: [Counter; 5] = [
    Counter::BatchesPulled,
    Counter::AckPulled,
    Counter::BatchesFetched,
    Counter::CertificateFetched,
    Counter::FeedSubscribed,
];

pub(super) struct Recorder {
    /// For each column of [`ScaleSample::p99_ms`] and each chain, every message's latency.
    latencies_ms: [Vec<Vec<u32>>; 4],
    samples: Vec<ScaleSample>,
    /// The sums over all nodes at the last sample.
    totals: ScaleSample,
}

fn is_measured(node: &&Node) -> bool {
    matches!(node.role, Role::Healthy | Role::Slow)
}

fn find_median_and_maximum<T: Copy + PartialOrd>(values: impl Iterator<Item = T>) -> [T; 2] {
    let mut values = Vec::from_iter(values);
    values.sort_by(|left, right| left.partial_cmp(right).expect("no NaN"));
    [values[values.len() / 2], values[values.len() - 1]]
}

impl Recorder {
    pub(super) fn new(node_count: usize) -> Self {
        let latencies_ms = [(); 4].map(|()| vec![Vec::new(); node_count]);
        Self { latencies_ms, samples: Vec::new(), totals: ScaleSample::default() }
    }

    pub(super) fn record_step(&mut self, now_us: u64, nodes: &mut [Node], world: &World) {
        // This reads every node's sequence of every chain.
        if now_us.is_multiple_of(STEP_US * if nodes.len() > 256 { 5 } else { 1 }) {
            self.record_latencies((now_us / 1000) as u32, nodes);
        }
        if !now_us.is_multiple_of(1_000_000) {
            return;
        }
        let sample = self.take_sample((now_us / 1000) as u32, nodes, world.run);
        self.samples.extend((world.get_load_seconds(now_us) > 0.0).then_some(sample));
        nodes.iter_mut().for_each(|node| node.usage = Default::default());
        for chain in world.committee.node_ids() {
            let running = nodes.iter().filter(|node| node.role != Role::Silent);
            let height = running.map(|node| node.get_delivered_height(chain)).min();
            world.chains.delete_ranges(chain, height.unwrap_or_default());
        }
    }

    fn record_latencies(&mut self, now_ms: u32, nodes: &[Node]) {
        for sender in nodes.iter().filter(is_measured) {
            let get_sequence = |node: &Node| node.confirmed_sequences[sender.index];
            let mut all = Vec::from_iter(nodes.iter().filter(is_measured).map(get_sequence));
            let healthy = nodes.iter().filter(|node| node.role == Role::Healthy).map(get_sequence);
            all.sort_unstable();
            let [lowest, median, decile] =
                [0, all.len() / 2, all.len() / 10].map(|it| Some(all[it]));
            let sequences = [lowest, healthy.min(), median, decile];
            for (latencies_ms, sequence) in self.latencies_ms.iter_mut().zip(sequences) {
                let latencies_ms = &mut latencies_ms[sender.index];
                let indexes = latencies_ms.len()..sequence.unwrap_or_default() as usize;
                let times_ms = &sender.publisher.times_ms[indexes];
                latencies_ms.extend(times_ms.iter().map(|time_ms| now_ms - time_ms));
            }
        }
    }

    fn take_sample(&mut self, now_ms: u32, nodes: &[Node], run: &ScaleRun) -> ScaleSample {
        let nodes = Vec::from_iter(nodes.iter().filter(is_measured));
        let (node_count, offered_bytes) = (nodes.len() as f64, run.rate * PAYLOAD_BYTES as f64);
        let mut totals = ScaleSample::default();
        for node in &nodes {
            let status = node.replica.status_view().get_dissemination_status();
            for (index, kind) in TrafficKind::ALL.into_iter().enumerate() {
                let [local_ratio, remote_ratio] = [false, true].map(|is_remote| {
                    status.traffic.get_bytes(kind, is_remote) as f64 / offered_bytes
                });
                totals.received_ratios[index] += (local_ratio + remote_ratio) / node_count;
                totals.remote_ratios[index] += remote_ratio;
            }
            for (count, event) in totals.event_counts.iter_mut().zip(EVENTS) {
                *count += status.counters.get(event) as f64 / node_count;
            }
        }
        let (new, old) = (totals.clone(), std::mem::replace(&mut self.totals, totals));
        let compute_lag_ms = |node: &&Node| {
            let times_ms = nodes.iter().filter_map(|sender| {
                sender.publisher.times_ms.get(node.confirmed_sequences[sender.index] as usize)
            });
            times_ms.map(|time_ms| now_ms - time_ms).max().unwrap_or(0)
        };
        let usages = nodes.iter().map(|node| &node.usage);
        ScaleSample {
            p99_ms: [0; 4],
            stale_count: (nodes.iter())
                .filter(|node| node.replica.status_view().get_freshness().staleness.is_some())
                .count(),
            parity_ratio: usages.clone().map(|it| it.parity_bytes as f64 / offered_bytes).sum(),
            lag_ms: find_median_and_maximum(nodes.iter().map(compute_lag_ms)),
            core_counts: find_median_and_maximum(usages.clone().map(|it| it.cpu_us / 1e6)),
            sent_megabytes: find_median_and_maximum(
                usages.clone().map(|it| it.sent_bytes as f64 / 1e6),
            ),
            write_count: usages.clone().map(|it| it.write_count as f64 / node_count).sum(),
            engine_core_count: usages.map(|it| it.engine_duration.as_secs_f64() / node_count).sum(),
            event_counts: subtract_arrays(new.event_counts, old.event_counts),
            received_ratios: subtract_arrays(new.received_ratios, old.received_ratios),
            remote_ratios: subtract_arrays(new.remote_ratios, old.remote_ratios),
        }
    }

    pub(super) fn create_report(
        mut self,
        end_us: u64,
        nodes: &[Node],
        run: &ScaleRun,
    ) -> ScaleReport {
        let mut p99_ms = [0; 4];
        for (column, latencies_ms) in self.latencies_ms.iter().enumerate() {
            let mut seconds = vec![Vec::new(); self.samples.len()];
            let senders = nodes.iter().filter(is_measured);
            for sender in senders.filter(|node| column == 0 || node.role == Role::Healthy) {
                for (index, &time_ms) in sender.publisher.times_ms.iter().enumerate() {
                    let latency_ms = latencies_ms[sender.index].get(index).copied();
                    seconds[time_ms as usize / 1000 - run.startup_seconds as usize]
                        .push(latency_ms.unwrap_or((end_us / 1000) as u32 - time_ms));
                }
            }
            p99_ms[column] = find_p99(seconds.concat());
            for (sample, values_ms) in self.samples.iter_mut().zip(seconds) {
                sample.p99_ms[column] = find_p99(values_ms);
            }
        }
        let count_incomplete =
            |node: &Node| node.publisher.times_ms.len() - self.latencies_ms[0][node.index].len();
        let incomplete_count = nodes.iter().filter(is_measured).map(count_incomplete).sum();
        ScaleReport { samples: self.samples, p99_ms, incomplete_count }
    }
}

fn find_p99(mut values: Vec<u32>) -> u32 {
    values.sort_unstable();
    *values.get(values.len() * 99 / 100).unwrap_or(&0)
}

fn subtract_arrays<const LENGTH: usize>(
    left: [f64; LENGTH],
    right: [f64; LENGTH],
) -> [f64; LENGTH] {
    std::array::from_fn(|index| left[index] - right[index])
}

impl fmt::Display for ScaleReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let kinds = TrafficKind::ALL.map(TrafficKind::name).join(" ");
        writeln!(
            formatter,
            "second | p99 ms: last, last healthy, median, 90th percentile node | lag ms, cores, MB/s sent: median, \
             maximum | writes | stale nodes | real engine cores | requests: announced batches, acks, claimed batches, certificates, feeds | across regions \
             per offered byte: all, batches | received per offered byte: {kinds}"
        )?;
        for (second, sample) in self.samples.iter().enumerate() {
            let ScaleSample { p99_ms, lag_ms, core_counts, sent_megabytes, .. } = sample;
            let kinds = TrafficKind::ALL.into_iter().zip(sample.remote_ratios);
            let batch_ratio = kinds.filter(|it| it.0.has_batches()).map(|it| it.1).sum::<f64>();
            let remote_ratios =
                [sample.remote_ratios.iter().sum::<f64>() + sample.parity_ratio, batch_ratio];
            writeln!(
                formatter,
                "{second:2} {p99_ms:5?} {lag_ms:5?} {core_counts:.2?} {sent_megabytes:3.0?} {:4.0} {:3} \
                 {:.2} {:4.0?} {remote_ratios:4.1?} {:.2?}",
                sample.write_count,
                sample.stale_count,
                sample.engine_core_count,
                sample.event_counts,
                sample.received_ratios
            )?;
        }
        let Self { p99_ms, incomplete_count, .. } = self;
        writeln!(
            formatter,
            "p99 of all seconds {p99_ms:?}; {incomplete_count} messages are incomplete"
        )
    }
}
