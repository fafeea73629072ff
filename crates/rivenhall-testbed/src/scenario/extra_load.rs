//! The `[load.extra_clients]` and `[load.flood]` tables: clients of one node in some of the phases.

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::{Scenario, validate_range};

/// Many connections to one node. They do not change the offered rate.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ExtraClients {
    pub node: usize,
    /// Consecutive indexes of `load.phases`.
    pub phases: Vec<usize>,
    /// They take over the traffic of the node's other publishers.
    #[serde(default, rename = "publishers")]
    pub publisher_count: usize,
    /// Each reads one account, starting with the least busy.
    #[serde(default, rename = "filtered_subscriptions")]
    pub subscription_count: u32,
}

/// Additional traffic of one firm, through an honest or a lying node.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Flood {
    pub node: usize,
    /// Consecutive indexes of `load.phases`.
    pub phases: Vec<usize>,
    /// Messages per second.
    pub rate: u64,
    #[serde(rename = "publishers")]
    pub publisher_count: usize,
}

pub(super) fn validate_extra_load(scenario: &Scenario) -> Result<()> {
    if let Some(extra) = &scenario.load.extra_clients {
        let (table, node) = ("load.extra_clients", extra.node);
        validate_target(scenario, table, node, &extra.phases)?;
        ensure!(scenario.is_honest(node), "{table}.node is {node}, a liar; choose an honest node");
        validate_range(&format!("{table}.publishers"), extra.publisher_count, 0..=10_000)?;
        let parameter = format!("{table}.filtered_subscriptions");
        validate_range(&parameter, extra.subscription_count, 0..=scenario.load.account_count)?;
    }
    if let Some(flood) = &scenario.load.flood {
        validate_target(scenario, "load.flood", flood.node, &flood.phases)?;
        validate_range("load.flood.rate", flood.rate, 1..=10_000_000)?;
        validate_range("load.flood.publishers", flood.publisher_count, 1..=1000)?;
    }
    Ok(())
}

fn validate_target(scenario: &Scenario, table: &str, node: usize, phases: &[usize]) -> Result<()> {
    validate_range(&format!("{table}.node"), node, 0..=scenario.topology.node_count - 1)?;
    let phase_count = scenario.load.phases.len();
    ensure!(
        !phases.is_empty()
            && (phases[0]..phase_count).take(phases.len()).eq(phases.iter().copied()),
        "{table}.phases is {phases:?}; list consecutive indexes of load.phases, below {phase_count}"
    );
    Ok(())
}
