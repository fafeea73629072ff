//! The `[[faults]]` schedule, and the check that each step is possible after the earlier ones.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::{MAX_DURATION, POSITIVE_DURATIONS, Scenario, format_firm_name, validate_range};

#[derive(Debug, Deserialize)]
pub(crate) struct Fault {
    /// Measured from the start of the load.
    #[serde(deserialize_with = "super::deserialize_duration")]
    pub at: Duration,
    /// Receives all other keys, and rejects the unknown ones.
    #[serde(flatten)]
    pub action: FaultAction,
}

#[derive(Debug, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum FaultAction {
    /// SIGKILL. The page cache survives, so this is no power loss.
    Kill {
        nodes: Vec<usize>,
    },
    Restart {
        nodes: Vec<usize>,
    },
    Pause {
        nodes: Vec<usize>,
    },
    Resume {
        nodes: Vec<usize>,
    },
    /// Kills the nodes and discards what they have not synced.
    /// Like `SlowDisk`, it slows down every write of these nodes, so do not measure speed with it.
    PowerLoss {
        nodes: Vec<usize>,
    },
    /// Kills the nodes and removes their files.
    EmptyDisk {
        nodes: Vec<usize>,
    },
    BackupDisk {
        nodes: Vec<usize>,
    },
    /// Kills the nodes and restores their latest backup.
    OldDisk {
        nodes: Vec<usize>,
    },
    /// Every sync takes `sync_delay` longer, until that is set to zero.
    SlowDisk {
        nodes: Vec<usize>,
        #[serde(deserialize_with = "super::deserialize_duration")]
        sync_delay: Duration,
    },
    /// Takes `percent` of every core of the nodes' machines.
    /// It needs `CAP_SYS_NICE`.
    StarveCpu {
        nodes: Vec<usize>,
        percent: u32,
        #[serde(deserialize_with = "super::deserialize_duration")]
        duration: Duration,
    },
    /// Declares a fault of the nodes' machines that the testbed does not inject itself.
    ExternalOutage {
        nodes: Vec<usize>,
        #[serde(deserialize_with = "super::deserialize_duration")]
        duration: Duration,
    },
    /// Silently blocks peer traffic between the sides, and replaces an earlier partition. Nodes on
    /// no side reach all. With `one_way`, only what a side sends to later sides is blocked.
    Partition {
        sides: Vec<Vec<usize>>,
        #[serde(default)]
        one_way: bool,
    },
    ChangeCommittee(CommitteeChange),
    // A unit variant would accept unknown keys.
    Heal {},
}

/// Every firm approves it, and node 0 gets the approvals.
#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct CommitteeChange {
    pub window_batches: Option<usize>,
    /// The firm of each new node, which may be a new one. Their IDs follow those of the topology.
    pub add_learners: Vec<usize>,
    pub promote: Vec<usize>,
    /// Killed nodes or liars.
    pub remove: Vec<usize>,
    pub seal: Vec<usize>,
    pub retire: bool,
}

impl FaultAction {
    /// Empty for a network fault or a committee change.
    pub(crate) fn get_nodes(&self) -> &[usize] {
        match self {
            Self::Kill { nodes }
            | Self::Restart { nodes }
            | Self::Pause { nodes }
            | Self::Resume { nodes }
            | Self::PowerLoss { nodes }
            | Self::EmptyDisk { nodes }
            | Self::BackupDisk { nodes }
            | Self::OldDisk { nodes }
            | Self::SlowDisk { nodes, .. }
            | Self::StarveCpu { nodes, .. }
            | Self::ExternalOutage { nodes, .. } => nodes,
            Self::Partition { .. } | Self::ChangeCommittee { .. } | Self::Heal {} => &[],
        }
    }

    pub(crate) fn needs_disk_emulator(&self) -> bool {
        matches!(self, Self::PowerLoss { .. } | Self::SlowDisk { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum NodeState {
    Running,
    Paused,
    Killed,
}

/// The state of the cluster after a prefix of the schedule.
struct ClusterState {
    nodes: Vec<NodeState>,
    nodes_with_backup: BTreeSet<usize>,
    is_partitioned: bool,
}

impl ClusterState {
    fn apply_action(&mut self, action: &FaultAction, scenario: &Scenario) -> Result<()> {
        use NodeState::{Killed, Paused, Running};
        let topology = &scenario.topology;
        if !matches!(
            action,
            FaultAction::Partition { .. }
                | FaultAction::ChangeCommittee { .. }
                | FaultAction::Heal {}
        ) {
            ensure!(!action.get_nodes().is_empty(), "nodes is empty; list at least one node");
            topology.validate_nodes("nodes", action.get_nodes())?;
        }
        match action {
            FaultAction::Kill { nodes }
            | FaultAction::PowerLoss { nodes }
            | FaultAction::EmptyDisk { nodes } => {
                self.set_states(nodes, &[Running, Paused], Killed)?
            }
            FaultAction::Restart { nodes } => self.set_states(nodes, &[Killed], Running)?,
            FaultAction::Pause { nodes } => self.set_states(nodes, &[Running], Paused)?,
            FaultAction::Resume { nodes } => self.set_states(nodes, &[Paused], Running)?,
            FaultAction::BackupDisk { nodes } => {
                self.set_states(nodes, &[Running], Running)?;
                self.nodes_with_backup.extend(nodes);
            }
            FaultAction::OldDisk { nodes } => {
                self.set_states(nodes, &[Running, Paused], Killed)?;
                ensure!(
                    nodes.iter().all(|node| self.nodes_with_backup.contains(node)),
                    "one of nodes {nodes:?} has no backup; add a \"backup_disk\" action before it"
                );
            }
            &FaultAction::SlowDisk { sync_delay, .. } => {
                validate_range("sync_delay", sync_delay, Duration::ZERO..=Duration::from_secs(60))?;
            }
            &FaultAction::StarveCpu { percent, duration, .. } => {
                validate_range("percent", percent, 1..=90)?;
                validate_range("duration", duration, POSITIVE_DURATIONS)?;
            }
            &FaultAction::ExternalOutage { duration, .. } => {
                validate_range("duration", duration, POSITIVE_DURATIONS)?;
            }
            FaultAction::Partition { sides, .. } => {
                ensure!(
                    sides.len() >= 2 && sides.iter().all(|side| !side.is_empty()),
                    "sides is {sides:?}; give at least two non-empty lists of nodes"
                );
                topology.validate_nodes("sides", &sides.concat())?;
                self.is_partitioned = true;
            }
            FaultAction::ChangeCommittee(CommitteeChange { remove, seal, .. }) => {
                for (key, nodes) in [("remove", remove), ("seal", seal)] {
                    topology.validate_nodes(key, nodes)?;
                    let honest_nodes = nodes.iter().copied().filter(|&it| scenario.is_honest(it));
                    self.set_states(&Vec::from_iter(honest_nodes), &[Killed], Killed)?;
                }
            }
            FaultAction::Heal {} => {
                ensure!(self.is_partitioned, "there is no partition to heal; add one before it");
                self.is_partitioned = false;
            }
        }
        Ok(())
    }

    fn set_states(&mut self, nodes: &[usize], from: &[NodeState], to: NodeState) -> Result<()> {
        for &node in nodes {
            let state = std::mem::replace(&mut self.nodes[node], to);
            ensure!(
                from.contains(&state),
                "node {node} is in state {state:?} at that time; this action needs one of {from:?}"
            );
        }
        Ok(())
    }
}

/// Replays the schedule and returns the nodes that it leaves killed or paused. The final state
/// must let every message complete, because the checker treats an incomplete one as a violation.
pub(super) fn replay_faults(scenario: &Scenario) -> Result<Vec<usize>> {
    let Scenario { faults, topology, .. } = scenario;
    let node_count = topology.node_count;
    let mut state = ClusterState {
        nodes: vec![NodeState::Running; node_count],
        nodes_with_backup: BTreeSet::new(),
        is_partitioned: false,
    };
    let mut previous_time = Duration::ZERO;
    for (index, fault) in faults.iter().enumerate() {
        validate_range(&format!("faults[{index}].at"), fault.at, previous_time..=MAX_DURATION)
            .context("faults must be listed in time order")?;
        state
            .apply_action(&fault.action, scenario)
            .with_context(|| format!("faults[{index}] (at {:?})", fault.at))?;
        previous_time = fault.at;
    }

    ensure!(!state.is_partitioned, "faults ends with a partition; add a \"heal\" action");
    let is_stopped = |node: usize| state.nodes[node] != NodeState::Running;
    let stopped_nodes: Vec<_> = (0..node_count).filter(|&node| is_stopped(node)).collect();
    ensure!(
        3 * stopped_nodes.len() < node_count,
        "faults leaves nodes {stopped_nodes:?} stopped, so no quorum remains; restart or resume \
         them until fewer than a third are stopped"
    );
    for firm in 0..topology.firm_count() {
        let nodes = scenario.list_honest_firm_nodes(firm);
        ensure!(
            nodes.is_empty() || !nodes.iter().copied().all(is_stopped),
            "faults leaves every node of {} stopped, so its publishers cannot finish; restart or \
             resume node {}",
            format_firm_name(firm),
            nodes[0]
        );
    }
    Ok(stopped_nodes)
}
