//! One run on this machine: starts the cluster, runs the clients beside the fault schedule, and
//! has the result judged.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{
    Report, Scenario,
    clients::{Clients, Workload},
    clock::Clock,
    cluster::{Cluster, ResourceUsage},
    wan::Wan,
};

/// Per client: its connections before and after a failover, and a share of the nodes' pipes.
const FILE_DESCRIPTORS_PER_CLIENT: u64 = 4;

pub struct RunOptions {
    /// The `rivenhall` binary.
    pub node_binary: PathBuf,
    /// A new or empty directory that keeps the configuration, logs and data after the run. By
    /// default they are in a temporary directory that is removed.
    pub work_directory: Option<PathBuf>,
}

/// Runs `scenario`. An error means that the cluster did not start; later failures are in the report.
pub async fn run_scenario(scenario: Scenario, options: &RunOptions) -> Result<Report> {
    let workload = Arc::new(Workload::new(scenario));
    let scenario = &workload.scenario;
    raise_open_file_limit(&workload)?;
    let temporary_directory;
    let directory = match &options.work_directory {
        Some(directory) => {
            create_empty_directory(directory)
                .with_context(|| format!("--work-directory is {}", directory.display()))?;
            directory.as_path()
        }
        None => {
            temporary_directory = tempfile::TempDir::with_prefix("rivenhall-testbed-")?;
            temporary_directory.path()
        }
    };

    let directory = std::path::absolute(directory)?;
    let mut cluster = Cluster::start(scenario, &options.node_binary, &directory).await?;
    cluster.wait_until_ready().await?;
    let all_nodes = 0..scenario.topology.node_count;
    let clients = Clients::connect(workload.clone(), &cluster.layout, all_nodes).await?;

    let clock = Clock::start();
    let client_summary = clients.run_load(clock, cluster.run_faults(&scenario.faults, clock)).await;
    let node_summaries = cluster.stop(clock).await?;
    let testbed_usage = ResourceUsage::measure_process(std::process::id())?;
    Ok(Report::new(&workload, client_summary, &node_summaries, testbed_usage))
}

fn create_empty_directory(directory: &Path) -> Result<()> {
    fs::create_dir_all(directory)?;
    let is_empty = fs::read_dir(directory)?.next().is_none();
    ensure!(is_empty, "the directory is not empty; remove it or choose another");
    Ok(())
}

/// Raises the soft limit to the hard limit. The nodes inherit it.
fn raise_open_file_limit(Workload { scenario, checker_plan, .. }: &Workload) -> Result<()> {
    let client_count = u64::from(checker_plan.producer_count + checker_plan.subscriber_count);
    let mut required_count = client_count * FILE_DESCRIPTORS_PER_CLIENT;
    if scenario.needs_proxies() {
        required_count += Wan::count_file_descriptors(scenario.topology.node_count) as u64;
    }
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Some(limit) = maximum {
        ensure!(
            required_count <= limit,
            "the scenario needs about {required_count} open files, but the hard limit is {limit}; \
             raise it (ulimit -Hn), or reduce topology.nodes or load.publishers"
        );
    }
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the open-file limit")
}
