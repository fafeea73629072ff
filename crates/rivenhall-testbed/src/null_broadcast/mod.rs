//! `rivenhall-testbed null-broadcast`: the least that any broadcast does. Every byte reaches every
//! machine, is synced, and is passed to a local subscriber. There is no TLS, hash, signature or ack,
//! so its lag is what the machines add to any program.
//!
//! Limits from different dates are comparable only while its algorithm and constants stay the same
//! (journal/measurements/where-the-time-goes.md).

mod link;
mod log;
mod pull;

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};

use self::log::Log;
use crate::{
    clock::{Clock, to_microseconds},
    deployment::{Deployment, HostShare},
    scenario::Scenario,
};

pub(crate) const LAG_RECORD_EXTENSION: &str = "lag";
const FRAME_INTERVAL_US: u64 = 20_000;
const PERIOD_US: u64 = 100_000;
/// TCP's slow start delays the first second by up to 350 ms. That is over 1% of a run, and would
/// raise the limit of a steady load.
const WARM_UP_US: u64 = 2_000_000;
/// A frame starts with its ID, and two of them fit in one read.
const FRAME_BYTES: std::ops::RangeInclusive<usize> = 4..=link::READ_BYTES / 2;

#[derive(Args)]
pub struct NullBroadcastOptions {
    /// A copy of the directory that `prepare` wrote; the load is that of its fastest phase
    directory: PathBuf,
    /// This machine's position in the list of hosts, from 0
    #[arg(long, value_name = "N")]
    index: usize,
    /// When the load starts, in seconds since the Unix epoch; the same on every machine
    #[arg(long, value_name = "SECONDS")]
    start_time: u32,
    /// How long the load lasts after a warm-up of 2 s
    #[arg(long, value_name = "SECONDS", default_value_t = 50,
          value_parser = clap::value_parser!(u64).range(1..=3600))]
    duration: u64,
    /// A directory on the nodes' disk, for a temporary file of up to 512 MiB
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// Where this machine's record goes, for `merge`
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
}

/// What one machine measured in one run.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LagRecord {
    pub start_time: u32,
    pub host: usize,
    pub host_count: usize,
    pub missing_frame_count: usize,
    /// For each 100 ms of send time, the delay of the median frame above the lowest delay from its
    /// sender. That removes propagation and clock offsets. `None` if that frame never arrived.
    pub median_excess_ms: Vec<Option<f64>>,
}

/// Who sends which frame, and when. Frame `id` is from host `id % host_count`.
#[derive(Clone, Copy)]
struct Schedule {
    own_index: usize,
    host_count: usize,
    /// Hosts are listed region by region.
    region_size: usize,
    frame_bytes: usize,
    frame_count: usize,
    clock: Clock,
}

impl Schedule {
    fn new(
        options: &NullBroadcastOptions,
        hosts: &[HostShare],
        scenario: &Scenario,
    ) -> Result<Self> {
        let host_count = hosts.len();
        ensure!(
            options.index < host_count,
            "--index is {}; use one of the {host_count} hosts that run nodes",
            options.index
        );
        let region_sizes: Vec<_> =
            hosts.chunk_by(|left, right| left.region == right.region).map(<[_]>::len).collect();
        let region_size = region_sizes[0];
        ensure!(
            region_size >= 2 && region_sizes.iter().all(|&size| size == region_size),
            "the regions have {region_sizes:?} hosts; give each the same number, at least 2"
        );
        let rate = scenario.load.phases.iter().map(|phase| phase.rate).max().unwrap_or(0);
        let bytes_per_second = rate as f64 * scenario.load.compute_mean_payload_bytes();
        let frame_bytes = (bytes_per_second * FRAME_INTERVAL_US as f64 / 1e6) as usize / host_count;
        ensure!(
            FRAME_BYTES.contains(&frame_bytes),
            "a rate of {rate}/s on {host_count} hosts needs frames of {frame_bytes} bytes, outside \
             {FRAME_BYTES:?}; change load.phases or the number of hosts"
        );
        let clock = Clock::start_at(UNIX_EPOCH + Duration::from_secs(options.start_time.into()));
        ensure!(
            clock.now().is_zero(),
            "--start-time {} has passed; choose a later time",
            options.start_time
        );
        let duration_us = WARM_UP_US + options.duration * 1_000_000;
        let frame_count = host_count * (duration_us / FRAME_INTERVAL_US) as usize;
        Ok(Self {
            own_index: options.index,
            host_count,
            region_size,
            frame_bytes,
            frame_count,
            clock,
        })
    }

    fn get_time_us(&self) -> u64 {
        to_microseconds(self.clock.now())
    }

    fn get_send_time_us(&self, id: usize) -> u64 {
        FRAME_INTERVAL_US * id as u64 / self.host_count as u64
    }

    fn get_rank(&self, host: usize) -> usize {
        host % self.region_size
    }

    fn is_in_own_region(&self, host: usize) -> bool {
        host / self.region_size == self.own_index / self.region_size
    }

    /// `receive_times_us` is indexed by frame.
    fn compute_median_excesses_ms(&self, receive_times_us: &[Option<u64>]) -> Vec<Option<f64>> {
        let get_delay_us =
            |id: usize| Some(receive_times_us[id]? as i64 - self.get_send_time_us(id) as i64);
        let find_min_delay_us = |sender: usize| {
            (sender..self.frame_count).step_by(self.host_count).filter_map(get_delay_us).min()
        };
        let min_delays_us: Vec<_> = (0..self.host_count).map(find_min_delay_us).collect();
        let mut excesses_us: Vec<_> = (0..self.frame_count)
            .map(|id| Some(get_delay_us(id)? - min_delays_us[id % self.host_count]?))
            .collect();
        let frames_per_period = self.host_count * (PERIOD_US / FRAME_INTERVAL_US) as usize;
        let medians_ms = excesses_us.chunks_mut(frames_per_period).map(|period| {
            period.sort_unstable_by_key(|excess_us| excess_us.unwrap_or(i64::MAX));
            Some(period[(period.len() - 1) / 2]? as f64 / 1e3)
        });
        medians_ms.collect()
    }
}

pub fn run_null_broadcast(options: &NullBroadcastOptions) -> Result<()> {
    let (mut deployment, workload) = Deployment::load(&options.directory)?;
    deployment.hosts.retain(|host| !host.nodes.is_empty());
    let schedule = Schedule::new(options, &deployment.hosts, &workload.scenario)?;
    for directory in [&options.data_directory, &options.output_directory] {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let mut log = Log::start(&options.data_directory, schedule)?;
    let mut links = link::connect_links(&deployment.hosts, &schedule)?;
    std::thread::sleep(schedule.clock.get_origin() - tokio::time::Instant::now());
    pull::exchange_frames(&schedule, &mut links, &mut log)?;
    let receive_times_us = log.finish()?;

    let (host, start_time) = (options.index, options.start_time);
    let record = LagRecord {
        start_time,
        host,
        host_count: schedule.host_count,
        missing_frame_count: receive_times_us.iter().filter(|time| time.is_none()).count(),
        median_excess_ms: schedule
            .compute_median_excesses_ms(&receive_times_us)
            .split_off((WARM_UP_US / PERIOD_US) as usize),
    };
    let name = format!("host-{host}-{start_time}.{LAG_RECORD_EXTENSION}");
    let path = options.output_directory.join(name);
    fs::write(&path, serde_json::to_vec(&record)?)
        .with_context(|| format!("cannot write {}", path.display()))
}

impl LagRecord {
    pub(crate) fn load(path: &Path) -> Result<Self> {
        let read_record = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read_record().with_context(|| format!("cannot read record {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn excess_omits_each_senders_constant_delay_and_counts_missing_frames_as_late() {
        let schedule = Schedule {
            own_index: 0,
            host_count: 2,
            region_size: 2,
            frame_bytes: 4,
            frame_count: 30,
            clock: Clock::start(),
        };
        let get_time_us = |id: usize| {
            let lag_us = [0, 7000, 0][id / 10];
            (id < 24).then(|| schedule.get_send_time_us(id) + [0, 90_000][id % 2] + lag_us)
        };
        let times_us: Vec<_> = (0..30).map(get_time_us).collect();
        assert_eq!(schedule.compute_median_excesses_ms(&times_us), [Some(0.0), Some(7.0), None]);
    }
}
