//! Applies a changed configuration to a running node.
//!
//! To make a setting reloadable, add its key to [`RELOADABLE_KEYS`] and apply it in
//! [`Reloader::reload_config`]. Load and check every file there before the first change, so that a
//! failed reload changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use crate::config::NodeConfig;
use crate::engine::EngineHandle;
use crate::error::Result;

/// Any other setting takes effect only at a restart.
const RELOADABLE_KEYS: &[&str] = &["consumers"];

pub(crate) struct Reloader {
    pub(crate) start_config: NodeConfig,
    pub(crate) engine: EngineHandle,
}

impl Reloader {
    /// Returns the keys of the changed settings that need a restart.
    pub(crate) async fn reload_config(&self, config: NodeConfig) -> Result<BTreeSet<String>> {
        config.validate()?;
        let mut ignored_keys = list_changed_keys(&self.start_config, &config);
        ignored_keys.retain(|key| !RELOADABLE_KEYS.contains(&key.as_str()));
        // A node that is stopping reads the configuration at its next start.
        let _ = self.engine.declare_consumers(config.consumers).await;
        Ok(ignored_keys)
    }
}

fn list_changed_keys(old_config: &NodeConfig, new_config: &NodeConfig) -> BTreeSet<String> {
    // Only a path that is not UTF-8 fails to serialize, and then no key is reported.
    let [old, new] = [old_config, new_config]
        .map(|config| flatten_tables("", serde_json::to_value(config).unwrap_or_default()));
    old.keys().chain(new.keys()).filter(|&key| old.get(key) != new.get(key)).cloned().collect()
}

/// The values below `path`, under dotted keys such as `storage.disk_budget`.
fn flatten_tables(path: &str, value: Value) -> BTreeMap<String, Value> {
    match value {
        Value::Object(table) => (table.into_iter())
            .flat_map(|(key, value)| flatten_tables(&format!("{path}.{key}"), value))
            .collect(),
        value => [(path.trim_start_matches('.').to_owned(), value)].into(),
    }
}
