//! Everything that one machine recorded, its file, and `rivenhall-testbed merge`.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use parking_lot::Mutex;
use rivenhall_node::provision::ClusterLayout;
use rivenhall_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::loss::apply_machine_losses;
use crate::{
    Report,
    clients::{Backlog, ClientRecord},
    clock::{Clock, TimerLag},
    cluster::{MachineUsage, NodeRecord, ProcessUsage, SAMPLE_INTERVAL},
    deployment::Deployment,
    null_broadcast::{LAG_RECORD_EXTENSION, LagRecord},
};

const RECORD_EXTENSION: &str = "record";
/// 1,000 samples in a 10 s run, at negligible cost.
const LAG_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HostRecord {
    pub host: usize,
    /// In Unix seconds. It identifies a run on several machines.
    pub start_time: u32,
    /// Until its nodes were first ready, or until the load had to start without them.
    pub start_duration: Duration,
    /// When the record was taken.
    pub time: Duration,
    /// False for the records that are saved during the run.
    pub is_final: bool,
    /// When all of the machine's clients were complete.
    pub drain_time: Option<Duration>,
    pub backlog: Option<Backlog>,
    pub error: Option<String>,
    /// If `merge` finds that the machine was lost for good, the subscribers that it ran.
    #[serde(skip)]
    pub lost_subscribers: Option<Vec<u32>>,
    /// What was added to the machine's clock.
    pub clock_offset_us: i64,
    pub clock_error_us: u64,
    pub timer_lag: TimerLag,
    pub peak_rss_bytes: u64,
    pub samples: Vec<HostSample>,
    pub clients: ClientRecord,
    pub nodes: BTreeMap<usize, NodeRecord>,
}

/// The CPU times start again from 0 after a restart.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct HostSample {
    pub time_seconds: f64,
    pub testbed_cpu_seconds: f64,
    pub machine: MachineUsage,
}

impl HostRecord {
    pub(super) fn get_path(directory: &Path, host: usize) -> PathBuf {
        directory.join(format!("host-{host}.{RECORD_EXTENSION}"))
    }

    /// If the record is not final, its nodes have been down since it was taken.
    pub(super) fn load(path: &Path) -> Result<Self> {
        let read_record = || anyhow::Ok(postcard::from_bytes::<Self>(&fs::read(path)?)?);
        let mut record =
            read_record().with_context(|| format!("cannot read record {}", path.display()))?;
        for node in record.nodes.values_mut().filter(|_| !record.is_final) {
            node.start_downtime(record.time).is_external = true;
        }
        Ok(record)
    }

    /// `load_start` is by the machine's own clock.
    pub(super) fn load_stage_events(&mut self, layout: &ClusterLayout, load_start: SystemTime) {
        for (&node, record) in &mut self.nodes {
            record.load_stage_events(&layout.node_directory(NodeId(node as u16)), load_start);
        }
    }

    /// Atomically and durably replaces the file.
    pub(super) fn save(&self, path: &Path) -> Result<()> {
        let write_record = || {
            let temporary_path = path.with_extension("tmp");
            let mut file = File::create(&temporary_path)?;
            file.write_all(&postcard::to_stdvec(self)?)?;
            file.sync_data()?;
            fs::rename(&temporary_path, path)?;
            anyhow::Ok(File::open(path.with_file_name("."))?.sync_all()?)
        };
        write_record().with_context(|| format!("cannot write record {}", path.display()))
    }

    pub(crate) fn describe_error(&self) -> Option<String> {
        let describe_backlog = |Backlog { publishers, subscribers }: &Backlog| {
            format!(
                "drain_timeout or --time-limit expired: {} publishers are unfinished, and subscribers \
                 {subscribers:?} lack messages",
                publishers.len()
            )
        };
        self.error.clone().or(self.backlog.as_ref().map(describe_backlog))
    }

    pub(super) fn add_sample(&mut self, now: Duration) -> Result<()> {
        let usage = ProcessUsage::measure_process(std::process::id())?;
        self.peak_rss_bytes = self.peak_rss_bytes.max(usage.peak_rss_bytes);
        self.samples.push(HostSample {
            time_seconds: now.as_secs_f64(),
            testbed_cpu_seconds: usage.cpu_seconds,
            machine: MachineUsage::measure_machine()?,
        });
        Ok(())
    }
}

/// The timer has a fixed schedule, so that a long stall weighs in proportion to its length.
pub(super) async fn sample_own_usage(record: Arc<Mutex<HostRecord>>, clock: Clock) -> Result<()> {
    let (mut timer, mut sample_time) = (tokio::time::interval(LAG_SAMPLE_INTERVAL), Duration::ZERO);
    loop {
        let lag = timer.tick().await.elapsed();
        let mut record = record.lock();
        record.timer_lag.merge(TimerLag { total: lag, max: lag, sample_count: 1 });
        if sample_time <= clock.now() {
            record.add_sample(clock.now())?;
            sample_time = clock.find_next_tick(SAMPLE_INTERVAL);
        }
    }
}

#[derive(Args)]
pub struct MergeOptions {
    /// The directory that `prepare` wrote
    directory: PathBuf,
    /// The record files of `host` and `null-broadcast`, or directories that hold them at any depth
    #[arg(required = true)]
    records: Vec<PathBuf>,
}

/// A host without a final record is an error in the report, unless its machine was lost.
pub fn merge_records(options: &MergeOptions) -> Result<Report> {
    let (deployment, workload) = Deployment::load(&options.directory)?;
    let (mut records, mut lag_records) = (Vec::new(), Vec::new());
    for path in &options.records {
        load_records(path, &mut records, &mut lag_records)?;
    }
    let start_time =
        records.first().context("the given paths hold no host-N.record file")?.start_time;
    let mut by_host = BTreeMap::new();
    for record in records {
        let host = record.host;
        ensure!(
            record.start_time == start_time
                && deployment
                    .hosts
                    .get(host)
                    .is_some_and(|share| record.nodes.keys().eq(&share.nodes))
                && by_host.insert(host, record).is_none(),
            "a record of host {host} is repeated or from another run; give the records of one run of {}",
            options.directory.display()
        );
    }
    let get_record = |host| {
        let mut record =
            by_host.remove(&host).unwrap_or(HostRecord { host, ..HostRecord::default() });
        if !record.is_final {
            record.error = Some(format!("its record is missing from {:.1?} on", record.time));
        }
        record
    };
    let mut records = Vec::from_iter((0..deployment.hosts.len()).map(get_record));
    apply_machine_losses(&deployment, &workload, &mut records);
    Ok(Report::new(&workload, &records, &lag_records))
}

fn load_records(
    path: &Path,
    records: &mut Vec<HostRecord>,
    lag_records: &mut Vec<LagRecord>,
) -> Result<()> {
    let metadata = fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    if metadata.is_dir() {
        for entry in fs::read_dir(path)? {
            load_records(&entry?.path(), records, lag_records)?;
        }
    } else if path.extension().is_some_and(|extension| extension == RECORD_EXTENSION) {
        let mut record = HostRecord::load(path)?;
        let start_us = i64::from(record.start_time) * 1_000_000 - record.clock_offset_us;
        let load_start = UNIX_EPOCH + Duration::from_micros(start_us.cast_unsigned());
        record.load_stage_events(&ClusterLayout::new(path.with_file_name("")), load_start);
        records.push(record);
    } else if path.extension().is_some_and(|extension| extension == LAG_RECORD_EXTENSION) {
        lag_records.push(LagRecord::load(path)?);
    }
    Ok(())
}
