//! One machine's part of a run: its nodes and their faults, its clients, and the record of both.
//! `local` is the machine that has the whole run, and `distributed` is one of many.

mod distributed;
mod local;
mod loss;
mod peers;
mod record;

use std::{mem, ops::Range, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Args;
use parking_lot::Mutex;
use rivenhall_node::provision::ClusterLayout;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    task::JoinSet,
    time::{Instant, timeout, timeout_at},
};

pub(crate) use self::record::{HostRecord, HostSample};
pub use self::{
    distributed::{HostOptions, run_host},
    local::{RunOptions, run_scenario},
    record::{MergeOptions, merge_records},
};
use crate::{
    clients::{Clients, Workload},
    clock::Clock,
    cluster::{Cluster, ClusterMonitor},
    deployment::HostShare,
    wan::Wan,
};

/// Per client: its connections before and after a failover, and a share of the nodes' pipes.
const FILE_DESCRIPTORS_PER_CLIENT: u64 = 4;
/// Generous, since 64 nodes that share 2 cores need about 2,000 TLS handshakes to start.
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// How long subscribers keep reading after their last expected message, to record a trailing
/// duplicate. It exceeds one delivery across the most distant regions.
const LINGER_TIME: Duration = Duration::from_millis(500);

#[derive(Args)]
struct BinaryOption {
    /// The node binary [default: `rivenhall` in the directory of this binary]
    #[arg(long, value_name = "FILE")]
    node_binary: Option<PathBuf>,
}

pub(crate) struct HostSetup {
    pub workload: Arc<Workload>,
    pub share: HostShare,
    /// Whether the machine has the whole run, and so emulates the network.
    pub is_only_host: bool,
    pub node_binary: PathBuf,
    /// Keys and profiles. The three layouts have absolute paths.
    pub key_layout: ClusterLayout,
    pub data_layout: ClusterLayout,
    /// The nodes' logs.
    pub output_layout: ClusterLayout,
}

struct Host {
    setup: HostSetup,
    cluster: Cluster,
    recorder: HostRecorder,
}

/// The sources of a [`HostRecord`].
struct HostRecorder {
    clients: Clients,
    nodes: ClusterMonitor,
    /// Without the clients and the nodes.
    record: Arc<Mutex<HostRecord>>,
}

impl HostRecorder {
    fn create_record(&self, now: Duration, is_final: bool) -> HostRecord {
        let (clients, nodes) = (self.clients.create_record(is_final), self.nodes.create_records());
        HostRecord { time: now, is_final, clients, nodes, ..self.record.lock().clone() }
    }
}

impl Host {
    /// Starts the nodes and connects the clients, which all continue from `record`. A node that is
    /// not ready at `ready_deadline` only delays its clients, because the other hosts need this one.
    async fn start(
        setup: HostSetup,
        mut record: HostRecord,
        ready_deadline: Option<Instant>,
    ) -> Result<Self> {
        raise_open_file_limit(&setup)?;
        let HostSetup { workload, key_layout, share, .. } = &setup;
        let is_first_start = record.nodes.is_empty();
        let mut cluster = Cluster::start(&setup, mem::take(&mut record.nodes)).await?;
        if is_first_start {
            let started_at = Instant::now();
            if let Some(deadline) = ready_deadline {
                let readiness = cluster.wait_until_ready(&workload.scenario, Duration::MAX);
                if timeout_at(deadline, readiness).await.ok().transpose()?.is_none() {
                    eprintln!("warning: not all nodes are ready; choose a later --start-time");
                }
            } else {
                cluster.wait_until_ready(&workload.scenario, START_TIMEOUT).await?;
            }
            record.start_duration = started_at.elapsed();
        }
        let clients = mem::take(&mut record.clients);
        let clients = Clients::connect(workload, key_layout, &share.client_nodes, clients).await?;
        let record = Arc::new(Mutex::new(record));
        let recorder = HostRecorder { clients, nodes: cluster.get_monitor(), record };
        Ok(Self { setup, cluster, recorder })
    }

    /// Runs the schedule within `period`, drains, awaits `wait_for_others` and stops the nodes.
    /// `save_records` runs beside all that. A failure becomes the record's `error`.
    async fn run(
        self,
        clock: Clock,
        period: Range<Duration>,
        save_records: impl AsyncFnOnce(&HostRecorder) -> Result<()>,
        wait_for_others: impl Future<Output = ()>,
    ) -> HostRecord {
        let Self { setup, mut cluster, mut recorder } = self;
        let scenario = &setup.workload.scenario;
        let mut tasks = JoinSet::new();
        recorder.clients.spawn_tasks(&mut tasks, clock);
        cluster.spawn_samplers(&setup, &mut tasks, clock);
        tasks.spawn(record::sample_own_usage(recorder.record.clone(), clock));
        let mut has_finished_changes = cluster.has_finished_changes.subscribe();
        let drain = async {
            if let Err(backlog) = recorder.clients.wait_until_drained(clock, period.end).await {
                recorder.record.lock().backlog = Some(backlog);
                return Ok(());
            }
            recorder.record.lock().drain_time = Some(clock.now());
            clock.wait_until(clock.now().max(scenario.get_schedule_duration()) + LINGER_TIME).await;
            has_finished_changes.wait_for(|&it| it).await?;
            let _ = timeout(period.end.saturating_sub(clock.now()), wait_for_others).await;
            Ok(())
        };
        let result = tokio::select! {
            result = drain => result,
            Err(error) = cluster.run_faults(&setup, clock, period.start) => Err(error),
            Err(error) = join_tasks(&mut tasks) => Err(error),
            Err(error) = save_records(&recorder) => Err(error),
        };
        tasks.shutdown().await;
        let result = result.and(cluster.stop().await);
        let mut record = recorder.create_record(clock.now(), true);
        let result = result.and(record.add_sample(clock.now()));
        record.error = result.err().map(|error| format!("{error:#}"));
        record
    }
}

async fn join_tasks(tasks: &mut JoinSet<Result<()>>) -> Result<()> {
    while let Some(result) = tasks.join_next().await {
        result??;
    }
    Ok(())
}

impl BinaryOption {
    fn find_node_binary(&self) -> Result<PathBuf> {
        if let Some(path) = &self.node_binary {
            return path.canonicalize().with_context(|| {
                format!(
                    "--node-binary is {}; give the path of a `rivenhall` binary",
                    path.display()
                )
            });
        }
        let path = std::env::current_exe()?.with_file_name("rivenhall");
        let profile_flag = if cfg!(debug_assertions) { "" } else { " --release" };
        ensure!(
            path.is_file(),
            "the node binary {} does not exist; build it with \
             `cargo build{profile_flag} -p rivenhall`, or pass --node-binary",
            path.display()
        );
        Ok(path)
    }
}

/// Raises the soft limit to the hard limit. The nodes inherit it.
fn raise_open_file_limit(setup: &HostSetup) -> Result<()> {
    let Workload { scenario, checker_plan, .. } = &*setup.workload;
    let publishing_client_count = match scenario.load.shared_client {
        true => scenario.topology.node_count as u32,
        false => checker_plan.producer_count,
    };
    let client_count = u64::from(publishing_client_count + checker_plan.subscriber_count);
    let mut required_count = client_count * FILE_DESCRIPTORS_PER_CLIENT;
    if scenario.needs_proxies() {
        required_count += Wan::count_file_descriptors(scenario.topology.node_count) as u64;
    }
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Some(limit) = maximum.filter(|_| setup.is_only_host) {
        ensure!(
            required_count <= limit,
            "the scenario needs about {required_count} open files, but the hard limit is {limit}; \
             raise it (ulimit -Hn), or reduce topology.nodes or load.publishers"
        );
    }
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the open-file limit")
}
