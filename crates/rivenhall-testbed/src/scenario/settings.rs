//! The `[[node_settings]]` tables, whose keys are copied into `node.toml`.
//!
//! Later tables override earlier ones. `{directory}` in a value is the node's own directory.

use serde::Deserialize;
use toml::{Table, Value};

#[derive(Debug, Deserialize)]
pub(crate) struct NodeSettings {
    /// All nodes by default.
    pub(super) nodes: Option<Vec<usize>>,
    /// The node's own parser rejects unknown keys.
    #[serde(flatten)]
    config: Table,
}

impl NodeSettings {
    pub(crate) fn apply_to_config(&self, node: usize, config: &mut Table) {
        if self.nodes.as_ref().is_none_or(|nodes| nodes.contains(&node)) {
            merge_tables(config, &self.config);
        }
    }
}

fn merge_tables(target: &mut Table, source: &Table) {
    for (key, value) in source {
        match (target.get_mut(key), value) {
            (Some(Value::Table(target)), Value::Table(source)) => merge_tables(target, source),
            _ => _ = target.insert(key.clone(), value.clone()),
        }
    }
}
