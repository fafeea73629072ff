//! The `[[faults]]` schedule, and the check that each step is possible after the earlier ones.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::{MAX_DURATION, Topology, format_firm_name, validate_range};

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
    Partition {
        sides: Vec<Vec<usize>>,
        #[serde(default)]
        one_way: bool,
    },
    // A unit variant would accept unknown keys.
    Heal {},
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
    is_partitioned: bool,
}

impl ClusterState {
    fn apply_action(&mut self, action: &FaultAction) -> Result<()> {
        use NodeState::{Killed, Paused, Running};
        match action {
            FaultAction::Kill { nodes } => self.set_states(nodes, &[Running, Paused], Killed)?,
            FaultAction::Restart { nodes } => self.set_states(nodes, &[Killed], Running)?,
            FaultAction::Pause { nodes } => self.set_states(nodes, &[Running], Paused)?,
            FaultAction::Resume { nodes } => self.set_states(nodes, &[Paused], Running)?,
            FaultAction::Partition { sides, .. } => {
                self.validate_sides(sides)?;
                self.is_partitioned = true;
            }
            FaultAction::Heal {} => {
                ensure!(self.is_partitioned, "there is no partition to heal; add one before it");
                self.is_partitioned = false;
            }
        }
        Ok(())
    }

    fn set_states(&mut self, nodes: &[usize], from: &[NodeState], to: NodeState) -> Result<()> {
        ensure!(!nodes.is_empty(), "nodes is empty; list at least one node");
        for &node in nodes {
            validate_range("a node in nodes", node, 0..=self.nodes.len() - 1)?;
            let state = std::mem::replace(&mut self.nodes[node], to);
            ensure!(
                from.contains(&state),
                "node {node} is in state {state:?} at that time; this action needs one of {from:?}"
            );
        }
        Ok(())
    }

    fn validate_sides(&self, sides: &[Vec<usize>]) -> Result<()> {
        ensure!(
            sides.len() >= 2 && sides.iter().all(|side| !side.is_empty()),
            "sides is {sides:?}; give at least two non-empty lists of nodes"
        );
        let mut is_listed = vec![false; self.nodes.len()];
        for &node in sides.iter().flatten() {
            validate_range("a node in sides", node, 0..=self.nodes.len() - 1)?;
            ensure!(!is_listed[node], "sides lists node {node} twice; put it on one side");
            is_listed[node] = true;
        }
        Ok(())
    }
}

/// Replays the schedule and returns the nodes that it leaves killed or paused. The final state
/// must let every message complete, because the checker treats an incomplete one as a violation.
pub(super) fn replay_faults(faults: &[Fault], topology: &Topology) -> Result<Vec<usize>> {
    let node_count = topology.node_count;
    let mut state =
        ClusterState { nodes: vec![NodeState::Running; node_count], is_partitioned: false };
    let mut previous_time = Duration::ZERO;
    for (index, fault) in faults.iter().enumerate() {
        validate_range(&format!("faults[{index}].at"), fault.at, previous_time..=MAX_DURATION)
            .context("faults must be listed in time order")?;
        state
            .apply_action(&fault.action)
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
        let nodes = topology.get_firm_nodes(firm);
        ensure!(
            !nodes.clone().all(is_stopped),
            "faults leaves every node of {} stopped, so its publishers cannot finish; restart or \
             resume node {}",
            format_firm_name(firm),
            nodes.start
        );
    }
    Ok(stopped_nodes)
}
