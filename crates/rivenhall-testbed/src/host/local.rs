//! `rivenhall-testbed run`: a whole run on this machine.

use std::{
    future,
    net::Ipv4Addr,
    num::NonZeroU64,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use clap::Args;
use rivenhall_node::provision::{ClusterLayout, PORTS_PER_NODE, reserve_ports};

use super::{BinaryOption, Host, HostRecord, HostSetup};
use crate::{
    Report,
    clients::Workload,
    clock::Clock,
    deployment::{HostShare, create_empty_directory, generate_files},
    scenario::Scenario,
};

#[derive(Args)]
pub struct RunOptions {
    /// The scenario file, such as scenarios/smoke.toml
    scenario: PathBuf,
    #[command(flatten)]
    binary: BinaryOption,
    /// Keep the nodes' configuration, logs and data in this new or empty directory
    #[arg(long, value_name = "DIR")]
    work_directory: Option<PathBuf>,
    /// Delay the load while a subscriber of a node without faults lacks this many messages
    #[arg(long, value_name = "MESSAGES")]
    max_backlog: Option<NonZeroU64>,
}

/// An error means that the cluster did not start; later failures are in the report.
pub async fn run_scenario(options: &RunOptions) -> Result<Report> {
    let mut scenario = Scenario::load(&options.scenario)?;
    scenario.max_backlog = options.max_backlog;
    let workload = Arc::new(Workload::new(scenario));
    let node_binary = options.binary.find_node_binary()?;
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

    eprintln!("running {}", options.scenario.display());
    let nodes: Vec<_> = (0..workload.scenario.topology.node_count).collect();
    let ports = reserve_ports(nodes.len() * PORTS_PER_NODE)?;
    let name = Ipv4Addr::LOCALHOST.to_string();
    let share = HostShare { name, client_nodes: nodes.clone(), nodes, ..HostShare::default() };
    generate_files(
        &workload.scenario,
        std::slice::from_ref(&share),
        ports.first_port(),
        directory,
    )?;
    let layout = ClusterLayout::new(std::path::absolute(directory)?);
    let setup = HostSetup {
        workload: workload.clone(),
        share,
        is_only_host: true,
        node_binary,
        key_layout: layout.clone(),
        data_layout: layout.clone(),
        output_layout: layout.clone(),
    };
    let host = Host::start(setup, HostRecord::default(), None).await?;
    let (clock, load_start) = (Clock::start(), SystemTime::now());
    let mut record =
        host.run(clock, Duration::ZERO..Duration::MAX, async |_| Ok(()), future::ready(())).await;
    record.load_stage_events(&layout, load_start);
    Ok(Report::new(&workload, &[record], &[]))
}
