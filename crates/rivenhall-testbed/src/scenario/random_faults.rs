//! The `[random_faults]` table: a fault schedule that is drawn from the scenario's seed.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use serde::Deserialize;

use super::{Fault, FaultAction, MAX_DURATION, POSITIVE_DURATIONS, Scenario, validate_range};

/// An overloaded network disk: 50 times the usual sync time.
const SLOW_SYNC_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RandomFaults {
    actions: Vec<RandomAction>,
    /// From the end of one fault to the start of the next.
    #[serde(deserialize_with = "super::deserialize_duration")]
    mean_gap: Duration,
    #[serde(deserialize_with = "super::deserialize_duration")]
    max_duration: Duration,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
enum RandomAction {
    Kill,
    Pause,
    Partition,
    PowerLoss,
    EmptyDisk,
    OldDisk,
    SlowDisk,
}

impl RandomFaults {
    /// One fault at a time, each on one honest node, until the load ends.
    pub(super) fn draw_schedule(&self, scenario: &Scenario) -> Result<Vec<Fault>> {
        self.validate(scenario)?;
        let mut rng = SmallRng::seed_from_u64(scenario.seed);
        let honest_nodes: Vec<_> = scenario.iter_honest_nodes().collect();
        let (mut faults, mut previous_end) = (Vec::new(), Duration::ZERO);
        loop {
            let gap = self.mean_gap.mul_f64(rng.random_range(0.5..1.5));
            let start = previous_end + gap;
            let end = start + self.max_duration.mul_f64(rng.random());
            if end > scenario.load.get_duration() {
                return Ok(faults);
            }
            let node = honest_nodes[rng.random_range(0..honest_nodes.len())];
            let action = self.actions[rng.random_range(0..self.actions.len())];
            if let RandomAction::OldDisk = action {
                let action = FaultAction::BackupDisk { nodes: vec![node] };
                faults.push(Fault { at: start - gap / 2, action });
            }
            let (action, repair) = action.create_actions(node, scenario.topology.node_count);
            faults.extend([Fault { at: start, action }, Fault { at: end, action: repair }]);
            previous_end = end;
        }
    }

    fn validate(&self, scenario: &Scenario) -> Result<()> {
        ensure!(scenario.faults.is_empty(), "set only one of faults and random_faults");
        ensure!(!scenario.load.phases.is_empty(), "random_faults needs load.phases; set it");
        ensure!(!self.actions.is_empty(), "random_faults.actions is empty; list at least one");
        let gaps = Duration::from_secs(1)..=MAX_DURATION;
        validate_range("random_faults.mean_gap", self.mean_gap, gaps)?;
        validate_range("random_faults.max_duration", self.max_duration, POSITIVE_DURATIONS)
    }
}

impl RandomAction {
    /// The action that starts the fault and the one that ends it.
    fn create_actions(self, node: usize, node_count: usize) -> (FaultAction, FaultAction) {
        let nodes = vec![node];
        let restart = FaultAction::Restart { nodes: vec![node] };
        let delay_syncs = |sync_delay| FaultAction::SlowDisk { nodes: vec![node], sync_delay };
        match self {
            Self::Kill => (FaultAction::Kill { nodes }, restart),
            Self::PowerLoss => (FaultAction::PowerLoss { nodes }, restart),
            Self::EmptyDisk => (FaultAction::EmptyDisk { nodes }, restart),
            Self::OldDisk => (FaultAction::OldDisk { nodes }, restart),
            Self::SlowDisk => (delay_syncs(SLOW_SYNC_DELAY), delay_syncs(Duration::ZERO)),
            Self::Pause => {
                (FaultAction::Pause { nodes: vec![node] }, FaultAction::Resume { nodes })
            }
            Self::Partition => {
                let sides = vec![nodes, (0..node_count).filter(|&other| other != node).collect()];
                (FaultAction::Partition { sides, one_way: false }, FaultAction::Heal {})
            }
        }
    }
}
