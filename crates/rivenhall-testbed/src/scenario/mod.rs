//! Scenario files: their format and validation. A loaded [`Scenario`] can always be run.
//!
//! Only `topology.nodes` and the load are required. The main optional tables are:
//!
//! | Table | Purpose |
//! |---|---|
//! | `[[faults]]` | An `action` at a time after the load starts |
//! | `[random_faults]` | A schedule that is drawn from the seed instead |
//! | `[liars]` | Nodes that lie, and when each behavior starts |
//! | `[roaming]` | Subscribers that keep changing their node |
//! | `[limits]`, `[[node_settings]]` | Keys of `committee.toml` and `node.toml` |
//! | `[expect]` | Limits on refusals, memory, disk and catch-up time |
//!
//! The actions are `kill`, `restart`, `pause`, `resume`, `partition`, `heal`, `power_loss`,
//! `empty_disk`, `backup_disk`, `old_disk`, `slow_disk`, `starve_cpu` and `change_committee`. A
//! schedule must end without a partition, with at most `f` nodes stopped, and with a running node
//! in every firm. A node that `add_learners` adds has no clients, and its links have no emulated
//! delay.
//!
//! A scenario that allows no refusal also needs a machine that sustains its rate: `retention.toml`
//! needs syncs of at most about 4 ms. With `--max-backlog 2000`, publishers wait while a subscriber
//! lacks that many messages, and every expectation stays. Faults keep their times. The run then
//! lasts as long as its messages take, so it checks no rate. `scripts/test` runs `retention.toml`
//! that way, and again at its full rate with refusals allowed. The simulator's `retention` test
//! checks that rate in simulated time.

mod expectations;
mod extra_load;
mod faults;
mod liars;
mod load;
mod random_faults;
mod settings;
#[cfg(test)]
pub(crate) mod tests;
mod topology;

use std::{fmt::Debug, num::NonZeroU64, ops::RangeInclusive, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use rivenhall_api::{load_toml, save_toml};
use rivenhall_protocol::Limits;
use serde::{Deserialize, Deserializer, de::Error};

pub(crate) use self::{
    expectations::{Expectations, PhaseExpectations},
    faults::{CommitteeChange, Fault, FaultAction},
    load::{Load, Phase},
    topology::{Network, Topology, format_firm_name, split_evenly},
};
use self::{liars::Liars, random_faults::RandomFaults, settings::NodeSettings};

/// Longer than any soak test, and short enough that sums of durations cannot overflow.
const MAX_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);
const POSITIVE_DURATIONS: RangeInclusive<Duration> = Duration::from_millis(1)..=MAX_DURATION;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    /// Seeds send times, content, jitter and loss. Process scheduling still differs between runs.
    #[serde(default)]
    pub(crate) seed: u64,
    /// How long messages may stay incomplete after the last phase, fault and offer.
    #[serde(default = "get_default_drain_timeout", deserialize_with = "deserialize_duration")]
    pub(crate) drain_timeout: Duration,
    pub(crate) topology: Topology,
    #[serde(default)]
    pub(crate) network: Network,
    pub(crate) load: Load,
    /// Additional subscribers that move to their firm's next node at every interval.
    pub(crate) roaming: Option<Roaming>,
    #[serde(default)]
    pub(crate) faults: Vec<Fault>,
    random_faults: Option<RandomFaults>,
    #[serde(default)]
    pub(crate) liars: Liars,
    /// The committee file's limits.
    #[serde(default)]
    pub(crate) limits: Limits,
    #[serde(default)]
    pub(crate) node_settings: Vec<NodeSettings>,
    #[serde(default)]
    pub(crate) expect: Expectations,
    /// The nodes that are killed or paused after the last fault.
    #[serde(skip)]
    pub(crate) stopped_nodes: Vec<usize>,
    /// From `--max-backlog`.
    #[serde(skip)]
    pub(crate) max_backlog: Option<NonZeroU64>,
}

/// Additional subscribers that move to their firm's next node at every `interval`.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Roaming {
    #[serde(rename = "subscribers")]
    pub subscriber_count: usize,
    #[serde(deserialize_with = "deserialize_duration")]
    pub interval: Duration,
}

impl Scenario {
    pub(crate) fn load(path: &Path) -> Result<Self> {
        let mut scenario: Self = load_toml(path)?;
        scenario.resolve(path).with_context(|| format!("invalid scenario {}", path.display()))?;
        Ok(scenario)
    }

    /// Copies `source`, which this scenario was loaded from, and its regions file.
    pub(crate) fn save_copy(&self, source: &Path, target: &Path) -> Result<()> {
        const REGIONS_FILE_NAME: &str = "regions.toml";
        let mut document: toml::Value = load_toml(source)?;
        if let Some(path) =
            document.get_mut("network").and_then(|table| table.get_mut("regions_file"))
        {
            *path = REGIONS_FILE_NAME.into();
            self.network.save_regions(&target.with_file_name(REGIONS_FILE_NAME))?;
        }
        Ok(save_toml(target, &document)?)
    }

    pub(crate) fn is_honest(&self, node: usize) -> bool {
        !self.liars.nodes.contains(&node)
    }

    pub(crate) fn iter_honest_nodes(&self) -> impl Iterator<Item = usize> {
        (0..self.topology.node_count).filter(|&node| self.is_honest(node))
    }

    pub(crate) fn list_honest_firm_nodes(&self, firm: usize) -> Vec<usize> {
        self.topology.get_firm_nodes(firm).filter(|&node| self.is_honest(node)).collect()
    }

    pub(crate) fn iter_node_faults(&self, node: usize) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(move |fault| fault.action.get_nodes().contains(&node))
    }

    pub(crate) fn has_partition(&self) -> bool {
        self.faults.iter().any(|fault| matches!(fault.action, FaultAction::Partition { .. }))
    }

    pub(crate) fn has_added_node(&self) -> bool {
        self.faults.iter().any(|fault| {
            matches!(&fault.action, FaultAction::ChangeCommittee(it) if !it.add_learners.is_empty())
        })
    }

    /// Whether peer traffic on one machine must pass through the WAN emulation.
    pub(crate) fn needs_proxies(&self) -> bool {
        self.network.is_emulated() || self.has_partition()
    }

    /// The time from the start of the load to the end of the last phase or to the last fault.
    pub(crate) fn get_schedule_duration(&self) -> Duration {
        self.faults.iter().map(|fault| fault.at).fold(self.load.get_duration(), Duration::max)
    }

    /// Validates the file's values and fills in the fields that are derived from them.
    fn resolve(&mut self, path: &Path) -> Result<()> {
        validate_range("drain_timeout", self.drain_timeout, POSITIVE_DURATIONS)?;
        self.topology.validate()?;
        self.network.load_regions(path)?;
        self.network.validate(&self.topology)?;
        self.load.validate(&self.topology)?;
        self.liars.validate(&self.topology)?;
        extra_load::validate_extra_load(self)?;
        for nodes in self.node_settings.iter().flat_map(|settings| &settings.nodes) {
            self.topology.validate_nodes("node_settings.nodes", nodes)?;
        }
        if let Some(roaming) = &self.roaming {
            validate_range("roaming.subscribers", roaming.subscriber_count, 1..=1024)?;
            validate_range("roaming.interval", roaming.interval, POSITIVE_DURATIONS)?;
            let node_count = self.topology.node_count;
            ensure!(
                (0..self.topology.firm_count())
                    .any(|firm| self.list_honest_firm_nodes(firm).len() > 1),
                "roaming needs a firm with several nodes; set topology.firms below {node_count}"
            );
        }
        if let Some(random_faults) = &self.random_faults {
            self.faults = random_faults.draw_schedule(self)?;
        }
        self.stopped_nodes = faults::replay_faults(self)?;
        Ok(())
    }
}

fn get_default_drain_timeout() -> Duration {
    Duration::from_secs(60)
}

/// Unlike `humantime_serde`, accepts units in any letter case.
pub(crate) fn deserialize_duration<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Duration, D::Error> {
    let text = String::deserialize(deserializer)?;
    humantime::parse_duration(&text.to_lowercase()).map_err(|_| {
        D::Error::custom(format!("{text:?} is not a duration; write it like \"10s\" or \"250ms\""))
    })
}

fn validate_range<T: PartialOrd + Debug>(
    parameter: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    let (min, max) = (range.start(), range.end());
    ensure!(
        range.contains(&value),
        "{parameter} is {value:?}; use a value from {min:?} to {max:?}"
    );
    Ok(())
}
