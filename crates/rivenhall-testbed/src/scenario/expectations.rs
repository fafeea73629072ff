//! The `expect` tables: what a run must achieve besides keeping the promises.

use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Deserializer};

#[derive(Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Expectations {
    /// Whether publishers get a refusal at least once, or never.
    pub refusals: Option<bool>,
    pub max_node_rss: Option<ByteSize>,
    pub disk_within_budget: bool,
    /// How long a node may take from its return until its subscriber has caught up.
    #[serde(deserialize_with = "deserialize_limit")]
    pub current_within: Option<Duration>,
    /// How far the last third of the run may exceed the middle third in memory, disk use, open
    /// files and p99.
    pub max_growth_percent: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct PhaseExpectations {
    #[serde(deserialize_with = "deserialize_limit")]
    pub max_p99: Option<Duration>,
    /// The p99 of every single second.
    #[serde(deserialize_with = "deserialize_limit")]
    pub max_second_p99: Option<Duration>,
    #[serde(deserialize_with = "deserialize_limit")]
    pub max_p9999: Option<Duration>,
    #[serde(deserialize_with = "deserialize_limit")]
    pub max_latency: Option<Duration>,
    /// Relative to the phase with the highest throughput.
    pub min_throughput_percent: Option<f64>,
}

fn deserialize_limit<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Duration>, D::Error> {
    super::deserialize_duration(input).map(Some)
}
