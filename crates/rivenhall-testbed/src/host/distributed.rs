//! `rivenhall-testbed host`: one machine's share of a prepared run. The scenario and the start time
//! determine all that it does.

use std::{
    fs,
    path::{Path, PathBuf, absolute},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::FutureExt;
use rivenhall_node::provision::ClusterLayout;
use tokio::time::{sleep, sleep_until};

use super::{BinaryOption, Host, HostRecord, HostRecorder, HostSetup, peers::Peers};
use crate::{clients::Workload, clock::Clock, deployment::Deployment};

/// What a machine that loses power can have done without a record of it.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// The clients connect at least this long before the start, even if a node is not ready.
const READY_MARGIN: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct HostOptions {
    /// A copy of the directory that `prepare` wrote
    directory: PathBuf,
    /// This machine's position in the list of hosts, from 0
    #[arg(long, value_name = "N")]
    index: usize,
    /// When the load starts, in seconds since the Unix epoch; the same on every machine
    #[arg(long, value_name = "SECONDS")]
    start_time: u32,
    /// Where the nodes store their data; it must hold none from an earlier run
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// Where this machine's record and the nodes' logs go
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Stop and write the final record this long after the start time, even if the run has not drained
    #[arg(long, value_name = "SECONDS")]
    time_limit: Option<u32>,
    #[command(flatten)]
    binary: BinaryOption,
}

/// Continues the run if the output directory has an unfinished record with the same start time.
pub async fn run_host(options: &HostOptions) -> Result<()> {
    let (deployment, workload) = Deployment::load(&options.directory)?;
    let drain_timeout = workload.scenario.drain_timeout;
    let setup = options.create_setup(&deployment, workload)?;
    let record_path = HostRecord::get_path(&options.output_directory, options.index);
    let uncorrected_clock =
        Clock::start_at(UNIX_EPOCH + Duration::from_secs(options.start_time.into()));
    let is_restart = !uncorrected_clock.now().is_zero();
    let mut record =
        HostRecord { host: options.index, start_time: options.start_time, ..HostRecord::default() };
    if is_restart {
        record = load_unfinished_record(&record_path, options.start_time)?;
    }

    let mut clock = uncorrected_clock.add_offset(record.clock_offset_us);
    let peers = Peers::start(&deployment, options.index, options.start_time, clock).await?;
    let start_time = clock.now();
    let host = if is_restart {
        Host::start(setup, record, None).await?
    } else {
        let ready_deadline = clock.get_origin() - READY_MARGIN;
        let (host, offset_us) = tokio::try_join!(
            Host::start(setup, record, Some(ready_deadline)),
            peers.synchronize_clock().map(Ok)
        )?;
        host.recorder.record.lock().clock_offset_us = offset_us;
        clock = clock.add_offset(offset_us);
        host
    };
    // A producer's name must be on record before its first message, or a restart would reuse it.
    host.recorder.create_record(clock.now(), false).save(&record_path)?;
    sleep_until(clock.get_origin()).await;
    eprintln!("host {} runs from {:.1?}", options.index, clock.now());

    let save_records = async |recorder: &HostRecorder| loop {
        sleep(SAVE_INTERVAL).await;
        // Only the fault schedule shares this thread, and a cancelled write cannot replace a later one.
        recorder.create_record(clock.now(), false).save(&record_path)?;
    };
    let end_time = options.time_limit.map_or(Duration::MAX, |it| Duration::from_secs(it.into()));
    let wait_for_others = peers.wait_until_drained(drain_timeout);
    let mut record = host.run(clock, start_time..end_time, save_records, wait_for_others).await;
    record.clock_error_us = peers.get_clock_error_us();
    record.save(&record_path)?;
    match record.describe_error() {
        Some(error) => bail!(error),
        None => Ok(()),
    }
}

impl HostOptions {
    fn create_setup(&self, deployment: &Deployment, workload: Workload) -> Result<HostSetup> {
        let share = deployment.hosts.get(self.index).with_context(|| {
            format!("--index is {}; use a value below {}", self.index, deployment.hosts.len())
        })?;
        fs::create_dir_all(&self.output_directory).with_context(|| {
            format!("cannot create --output-directory {}", self.output_directory.display())
        })?;
        Ok(HostSetup {
            workload: Arc::new(workload),
            share: share.clone(),
            is_only_host: false,
            node_binary: self.binary.find_node_binary()?,
            key_layout: ClusterLayout::new(absolute(&self.directory)?),
            data_layout: ClusterLayout::new(absolute(&self.data_directory)?),
            output_layout: ClusterLayout::new(absolute(&self.output_directory)?),
        })
    }
}

fn load_unfinished_record(path: &Path, start_time: u32) -> Result<HostRecord> {
    let record = path.exists().then(|| HostRecord::load(path)).transpose()?;
    let record = record.filter(|record| record.start_time == start_time).with_context(|| {
        format!(
            "--start-time {start_time} has passed, and {} is no record of that run; choose a \
             later time",
            path.display()
        )
    })?;
    ensure!(!record.is_final, "the run with --start-time {start_time} has ended on this host");
    Ok(record)
}
