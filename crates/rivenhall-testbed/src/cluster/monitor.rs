//! What is recorded about one node: its downtimes, and its resource usage over time.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::{
    launch::LOG_FILE_NAME,
    stage_log::{StageEvent, read_stage_events},
    usage::{PROGRESS_INTERVAL, ProcessUsage, SAMPLE_INTERVAL, ThreadUsage, measure_threads},
};
use crate::{
    clients::{Workload, connect_client},
    clock::Clock,
    disk::measure_size_bytes,
};

/// The usage covers all of the node's processes, including the killed ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeRecord {
    pub cpu_seconds: f64,
    pub peak_rss_bytes: u64,
    pub peak_disk_bytes: u64,
    pub disk_budget_bytes: u64,
    /// Peer messages from nodes in other regions.
    pub cross_region_bytes: u64,
    /// Pairs of a time in seconds and the signatures that the process had verified until then.
    pub signature_counts: Vec<(f64, f64)>,
    /// The same for the messages that the node had delivered.
    pub delivered_counts: Vec<(f64, f64)>,
    /// The same for the CPU seconds of the threads of each name.
    pub thread_times: BTreeMap<String, Vec<(f32, f32)>>,
    /// The same for the seconds in which threads waited for a core.
    pub runnable_times: Vec<(f32, f32)>,
    /// From the node's log, after the run.
    #[serde(skip)]
    pub stage_events: Vec<StageEvent>,
    pub samples: Vec<NodeSample>,
    pub downtimes: Vec<Downtime>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NodeSample {
    pub time_seconds: f32,
    /// Since the node first started.
    pub cpu_seconds: f32,
    pub rss_bytes: u64,
    pub disk_bytes: u64,
    pub open_file_count: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Downtime {
    pub start: Duration,
    /// When the process was last restarted or resumed.
    pub return_time: Duration,
    /// When the node was ready again.
    pub end: Option<Duration>,
    /// Whether the whole machine was affected.
    pub is_external: bool,
}

impl NodeRecord {
    /// Continues a downtime that has not ended.
    pub(crate) fn start_downtime(&mut self, start: Duration) -> &mut Downtime {
        if self.get_open_downtime().is_none() {
            self.downtimes.push(Downtime { start, ..Downtime::default() });
        }
        self.get_open_downtime().expect("a downtime is open")
    }

    pub(crate) fn load_stage_events(&mut self, node_directory: &Path, load_start: SystemTime) {
        self.stage_events = read_stage_events(&node_directory.join(LOG_FILE_NAME), load_start);
    }

    pub(super) fn get_open_downtime(&mut self) -> Option<&mut Downtime> {
        self.downtimes.last_mut().filter(|downtime| downtime.end.is_none())
    }
}

pub(super) struct NodeMonitor {
    pub record: NodeRecord,
    pid: Option<u32>,
    /// The latest reading of process `pid`.
    usage: ProcessUsage,
    /// The same for its count of bytes from other regions.
    cross_region_bytes: u64,
    threads: BTreeMap<i32, ThreadUsage>,
}

impl NodeMonitor {
    pub(super) fn new(record: NodeRecord, pid: Option<u32>) -> Self {
        Self {
            record,
            pid,
            usage: ProcessUsage::default(),
            cross_region_bytes: 0,
            threads: BTreeMap::new(),
        }
    }

    /// Takes a last reading of the present process.
    pub(super) fn set_process(&mut self, pid: Option<u32>) {
        self.update_usage();
        *self = Self::new(std::mem::take(&mut self.record), pid);
    }

    fn update_usage(&mut self) {
        // The node's supervisor reports a process that has exited.
        if let Some(Ok(usage)) = self.pid.map(ProcessUsage::measure_process) {
            self.record.cpu_seconds += usage.cpu_seconds - self.usage.cpu_seconds;
            self.record.peak_rss_bytes = self.record.peak_rss_bytes.max(usage.peak_rss_bytes);
            self.usage = usage;
        }
    }

    /// Adds up the increases, so that the totals outlast a thread.
    fn record_threads(&mut self, now: Duration, threads: BTreeMap<i32, ThreadUsage>) {
        let (mut cpu_seconds, mut runnable_seconds) = (BTreeMap::<&str, f64>::new(), 0.0);
        for (id, usage) in &threads {
            let previous = self.threads.remove(id).unwrap_or_default();
            *cpu_seconds.entry(&usage.name).or_default() +=
                usage.cpu_seconds - previous.cpu_seconds;
            runnable_seconds += usage.runnable_seconds - previous.runnable_seconds;
        }
        let add_reading = |readings: &mut Vec<(f32, f32)>, increase: f64| {
            let total = readings.last().map_or(0.0, |&(_, total)| total);
            readings.push((now.as_secs_f32(), total + increase as f32));
        };
        for (name, increase) in cpu_seconds {
            add_reading(self.record.thread_times.entry(name.to_owned()).or_default(), increase);
        }
        add_reading(&mut self.record.runnable_times, runnable_seconds);
        self.threads = threads;
    }

    fn record_sample(&mut self, now: Duration, disk_bytes: u64) {
        self.update_usage();
        self.record.samples.push(NodeSample {
            time_seconds: now.as_secs_f32(),
            cpu_seconds: self.record.cpu_seconds as f32,
            rss_bytes: self.usage.rss_bytes,
            disk_bytes,
            open_file_count: self.usage.open_file_count,
        });
    }
}

/// Measures the directory `scans_per_sample` times as often as the process, to find its peak.
pub(super) async fn sample_usage(
    monitor: Arc<Mutex<NodeMonitor>>,
    data_directory: PathBuf,
    scans_per_sample: u32,
    clock: Clock,
) -> Result<()> {
    let mut sample_time = Duration::ZERO;
    loop {
        let directory = data_directory.clone();
        let disk_bytes = spawn_blocking(move || measure_size_bytes(&directory)).await??;
        let is_sample_due = sample_time <= clock.now();
        let pid = monitor.lock().pid;
        if let Some(pid) = pid.filter(|_| is_sample_due) {
            let threads = spawn_blocking(move || measure_threads(pid)).await?;
            monitor.lock().record_threads(clock.now(), threads);
        }
        {
            let monitor = &mut *monitor.lock();
            monitor.record.peak_disk_bytes = monitor.record.peak_disk_bytes.max(disk_bytes);
            if is_sample_due {
                monitor.record_sample(clock.now(), disk_bytes);
                sample_time = clock.find_next_tick(SAMPLE_INTERVAL);
            }
        }
        clock.wait_until(clock.find_next_tick(SAMPLE_INTERVAL / scans_per_sample)).await;
    }
}

/// Polls the node's status, because a killed process loses its counters.
pub(super) async fn sample_counters(
    monitor: Arc<Mutex<NodeMonitor>>,
    profile_path: PathBuf,
    workload: Arc<Workload>,
    clock: Clock,
) -> Result<()> {
    let client = connect_client(profile_path).await?;
    let get_region = |node: u32| workload.scenario.network.get_region(node as usize);
    // A status reads every node's height of every chain.
    let interval = PROGRESS_INTERVAL.max(client.committee().scan_interval());
    loop {
        clock.wait_until(clock.find_next_tick(interval)).await;
        let pid = monitor.lock().pid;
        let Ok(status) = client.get_status().await else { continue };
        let total_bytes: u64 = (status.members.iter())
            .filter(|member| get_region(member.node) != get_region(status.node))
            .map(|member| member.received_bytes)
            .sum();
        let monitor = &mut *monitor.lock();
        if monitor.pid == pid {
            let previous_bytes = std::mem::replace(&mut monitor.cross_region_bytes, total_bytes);
            monitor.record.cross_region_bytes += total_bytes.saturating_sub(previous_bytes);
            let (record, now) = (&mut monitor.record, clock.now().as_secs_f64());
            let delivered_count: u64 = status.delivered.iter().map(|id| id.sequence).sum();
            record.signature_counts.push((now, status.verified_signature_count as f64));
            record.delivered_counts.push((now, delivered_count as f64));
        }
    }
}
