//! The `[liars]` table: the nodes that break the protocol's rules.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::{Topology, validate_range};
use crate::liar::LiarConfig;

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Liars {
    pub nodes: Vec<usize>,
    /// Unrecorded messages per second through each liar, so that it has batches to lie about.
    pub rate: u32,
    behaviors: toml::Table,
}

impl Default for Liars {
    fn default() -> Self {
        Self { nodes: Vec::new(), rate: 50, behaviors: toml::Table::new() }
    }
}

impl Liars {
    /// The content of each liar's `liar.toml`.
    pub(crate) fn create_config(&self, seed: u64) -> Result<toml::Table> {
        Ok(toml::Table::from_iter([
            ("seed".to_owned(), toml::Value::try_from(seed)?),
            ("liars".to_owned(), toml::Value::try_from(&self.nodes)?),
            ("behaviors".to_owned(), self.behaviors.clone().into()),
        ]))
    }

    pub(super) fn validate(&self, topology: &Topology) -> Result<()> {
        topology.validate_nodes("liars.nodes", &self.nodes)?;
        ensure!(
            3 * self.nodes.len() < topology.node_count,
            "liars.nodes is {:?}; list fewer than a third of the nodes",
            self.nodes
        );
        self.create_config(0)?.try_into::<LiarConfig>().context("invalid liars.behaviors")?;
        validate_range("liars.rate", self.rate, 0..=100_000)
    }
}
