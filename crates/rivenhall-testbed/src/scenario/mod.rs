//! Scenario files: their format and validation. A loaded [`Scenario`] can always be run.

mod faults;
mod load;
#[cfg(test)]
pub(crate) mod tests;
mod topology;

use std::{fmt::Debug, ops::RangeInclusive, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Deserializer, de::Error};

pub(crate) use self::{
    faults::{Fault, FaultAction},
    load::Load,
    topology::{Network, Topology, format_firm_name},
};

/// Longer than any soak test, and short enough that sums of durations cannot overflow.
const MAX_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);
const POSITIVE_DURATIONS: RangeInclusive<Duration> = Duration::from_millis(1)..=MAX_DURATION;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(default)]
    pub(crate) seed: u64,
    #[serde(default = "get_default_drain_timeout", deserialize_with = "deserialize_duration")]
    pub(crate) drain_timeout: Duration,
    pub(crate) topology: Topology,
    #[serde(default)]
    pub(crate) network: Network,
    pub(crate) load: Load,
    pub(crate) roaming: Option<Roaming>,
    #[serde(default)]
    pub(crate) faults: Vec<Fault>,
    /// The nodes that are killed or paused after the last fault.
    #[serde(skip)]
    pub(crate) stopped_nodes: Vec<usize>,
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
    pub fn load(path: &Path) -> Result<Self> {
        let mut scenario: Self = rivenhall_api::load_toml(path)?;
        scenario.resolve(path).with_context(|| format!("invalid scenario {}", path.display()))?;
        Ok(scenario)
    }

    /// Whether peer traffic must pass through the WAN emulation.
    pub(crate) fn needs_proxies(&self) -> bool {
        let is_partition = |fault: &Fault| matches!(fault.action, FaultAction::Partition { .. });
        self.network.is_emulated() || self.faults.iter().any(is_partition)
    }

    /// The time from the start of the load to the end of the last phase or to the last fault.
    pub(crate) fn get_schedule_duration(&self) -> Duration {
        let load_duration = self.load.phases.iter().map(|phase| phase.duration).sum();
        self.faults.iter().map(|fault| fault.at).fold(load_duration, Duration::max)
    }

    /// Validates the file's values and fills in the fields that are derived from them.
    fn resolve(&mut self, path: &Path) -> Result<()> {
        validate_range("drain_timeout", self.drain_timeout, POSITIVE_DURATIONS)?;
        self.topology.validate()?;
        self.network.load_regions(path)?;
        self.network.validate()?;
        self.load.validate(&self.topology)?;
        if let Some(roaming) = &self.roaming {
            validate_range("roaming.subscribers", roaming.subscriber_count, 1..=1024)?;
            validate_range("roaming.interval", roaming.interval, POSITIVE_DURATIONS)?;
            let node_count = self.topology.node_count;
            ensure!(
                self.topology.firm_count() < node_count,
                "roaming needs a firm with several nodes; set topology.firms below {node_count}"
            );
        }
        self.stopped_nodes = faults::replay_faults(&self.faults, &self.topology)?;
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
