//! `rivenhall dev`: generates a cluster on 127.0.0.1 and supervises its processes.

use std::iter::once;
use std::net::TcpListener;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::TryStreamExt;
use rivenhall_api::CommitteeFile;
use rivenhall_node::provision::{ClusterLayout, ClusterPlan, generate_cluster};
use rivenhall_node::register_stop_signals;
use rivenhall_node::{ListenAddresses, NodeConfig};
use rivenhall_protocol::{Committee, NodeId};

use crate::local_cluster::{LocalCluster, get_log_path};
use crate::output::{format_table, print_diagnostic, print_line};

/// Leaves space for the largest committee below the ephemeral ports.
const DEFAULT_BASE_PORT: u16 = 7100;

/// Run a cluster on 127.0.0.1, one process per node, with TLS and fsync
///
/// Writes keys and configuration into DIR, prints a line that starts with "ready" once every node
/// accepts publishes, and stops the nodes when it is stopped. An existing DIR is reused with its
/// messages and parameters. A node that is killed stays down until `rivenhall node run` restarts it.
#[derive(Args)]
pub(crate) struct Arguments {
    /// Number of nodes, 4 to 1024 [default: 4]
    #[arg(long = "nodes", value_name = "N")]
    node_count: Option<usize>,
    /// Directory for keys, configuration, data and logs
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Node i listens on ports P+3i (peers), P+3i+1 (gRPC) and P+3i+2 (HTTP) [default: 7100]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
    /// Node i belongs to firm i/K [default: 1]
    #[arg(long, value_name = "K")]
    nodes_per_firm: Option<usize>,
    /// Write the files and start nothing
    #[arg(long)]
    generate_only: bool,
}

/// The cluster that a directory holds.
struct Topology {
    committee: Committee,
    /// Indexed by node ID.
    addresses: Vec<ListenAddresses>,
}

pub(super) async fn run(arguments: Arguments) -> Result<()> {
    // Registered first, so that a signal cannot leave a half-generated directory.
    let stop_signal = register_stop_signals()?;
    let layout = ClusterLayout::new(&arguments.directory);
    let is_new = !layout.committee_path().exists();
    if is_new {
        generate_directory(&arguments)?;
    }
    let topology = Topology::load(&layout)?;
    topology.check_arguments(&arguments)?;
    if arguments.generate_only {
        let action = if is_new { "generated" } else { "reused" };
        return print_line(format_args!("{action} {}", topology.format_summary(&layout)));
    }
    check_ports(&topology.addresses, "this cluster may still be running; stop it first")?;

    let mut cluster = LocalCluster::new(layout);
    let result = tokio::select! {
        result = supervise_cluster(&mut cluster, &topology) => result,
        () = stop_signal => Ok(()),
    };
    result.and(cluster.stop_nodes().await)
}

fn generate_directory(arguments: &Arguments) -> Result<()> {
    let mut plan = ClusterPlan::new_local(
        arguments.node_count.unwrap_or(Committee::MIN_SIZE),
        arguments.nodes_per_firm.unwrap_or(1),
        arguments.base_port.unwrap_or(DEFAULT_BASE_PORT),
    )?;
    plan.has_encryption_keys = true;
    // Before anything is written, since the directory fixes the ports.
    if !arguments.generate_only {
        let addresses = plan.nodes.iter().map(|node| &node.listen);
        check_ports(addresses, "free that port or choose another --base-port")?;
    }
    generate_cluster(&plan, &arguments.directory)?;
    Ok(())
}

/// Without this check, another cluster's `/readyz` could be taken for that of a starting node.
fn check_ports<'a>(
    addresses: impl IntoIterator<Item = &'a ListenAddresses>,
    remedy: &str,
) -> Result<()> {
    for (node, listen) in addresses.into_iter().enumerate() {
        for (role, address) in [("peer", listen.peer), ("gRPC", listen.grpc), ("HTTP", listen.http)]
        {
            if let Err(error) = TcpListener::bind(address) {
                bail!("cannot bind {address}, the {role} port of node {node}: {error}; {remedy}");
            }
        }
    }
    Ok(())
}

/// Starts the nodes and reports their exits. Returns only on an error.
async fn supervise_cluster(cluster: &mut LocalCluster, topology: &Topology) -> Result<()> {
    cluster.start_nodes(topology.committee.node_ids()).await?;
    print_ready(cluster, topology)?;
    let layout = cluster.layout().clone();
    let mut exits = cluster.watch_exits();
    while let Some((node, status)) = exits.try_next().await? {
        print_diagnostic(format_args!(
            "node {node} exited ({status}); its log is {}. Restart it with:\n  \
             rivenhall node run --config {}",
            get_log_path(&layout, node).display(),
            layout.node_config_path(node).display(),
        ));
    }
    std::future::pending().await
}

fn print_ready(cluster: &LocalCluster, topology: &Topology) -> Result<()> {
    let (layout, committee) = (cluster.layout(), &topology.committee);
    let rows = committee.node_ids().zip(&topology.addresses).map(|(node, listen)| {
        let (firm, pid) = (committee.firm_name(node), cluster.get_pid(node).unwrap_or_default());
        format!("{node}\t{firm}\t{pid}\t{}\t{}", listen.grpc, listen.http)
    });
    let profile_path = layout.firm_profile_path(committee.firm_name(NodeId(0)));
    // One write, so that a reader that exits at the "ready" line does not stop the cluster.
    print_line(format_args!(
        "{table}\n\nIn another terminal:\n  \
         echo hello | rivenhall publish --profile {profile} --subject greeting --lines\n  \
         rivenhall subscribe --profile {profile}\n\n\
         ready: {summary}; press Ctrl-C to stop",
        table = format_table(once("NODE\tFIRM\tPID\tGRPC\tHTTP".to_owned()).chain(rows)),
        profile = profile_path.display(),
        summary = topology.format_summary(layout),
    ))
}

impl Topology {
    fn load(layout: &ClusterLayout) -> Result<Self> {
        let (_, committee) = CommitteeFile::load_with_committee(layout.committee_path())?;
        let addresses = (committee.node_ids())
            .map(|node| Ok(NodeConfig::load(layout.node_config_path(node))?.listen))
            .collect::<Result<_>>()
            .with_context(|| format!("cannot reuse --dir {}", layout.directory().display()))?;
        Ok(Self { committee, addresses })
    }

    fn check_arguments(&self, arguments: &Arguments) -> Result<()> {
        let node_count = self.committee.size();
        let firm_size = self.committee.get_firm_nodes(self.committee.firm_name(NodeId(0))).len();
        let nodes_per_firm = arguments.nodes_per_firm.map(|count| count.min(node_count));
        let base_port = self.addresses[0].peer.port();
        for (flag, requested, existing) in [
            ("--nodes", arguments.node_count, node_count),
            ("--nodes-per-firm", nodes_per_firm, firm_size),
            ("--base-port", arguments.base_port.map(usize::from), base_port.into()),
        ] {
            let requested = requested.unwrap_or(existing);
            ensure!(
                requested == existing,
                "--dir {} was generated with {flag} {existing}, not {flag} {requested}; omit \
                 {flag} or choose another directory",
                arguments.directory.display(),
            );
        }
        Ok(())
    }

    fn format_summary(&self, layout: &ClusterLayout) -> String {
        format!("{} nodes in {}", self.committee.size(), layout.directory().display())
    }
}
