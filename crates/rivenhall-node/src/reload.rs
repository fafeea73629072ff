//! Applies a changed configuration to a running node.
//!
//! To make a setting reloadable, add its key to [`RELOADABLE_KEYS`] and apply it in
//! [`Reloader::reload_config`]. Load and check every file there before the first change, so that a
//! failed reload changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use rivenhall_protocol::{Digest, InvalidInput};
use serde_json::Value;

use crate::check::check_config;
use crate::config::NodeConfig;
use crate::engine::EngineHandle;
use crate::error::{NodeError, Result};
use crate::file_versions::FileVersions;
use crate::identity::Identity;
use crate::listener::Ports;
use crate::monitor::Monitor;
use crate::peer::SocketOptions;
use crate::trust::SharedTrust;

/// Top-level keys and tables. Any other setting takes effect only at a restart.
const RELOADABLE_KEYS: &[&str] = &[
    "clients",
    "committee",
    "consumers",
    "discard_unread_messages",
    "listen",
    "signing_key",
    "tls",
];

pub(crate) struct Reloader {
    pub(crate) start_config: NodeConfig,
    /// The last configuration that was applied, and its files from just before they were read.
    pub(crate) loaded: Mutex<(NodeConfig, FileVersions)>,
    pub(crate) committee_digest: Digest,
    pub(crate) regions: Vec<String>,
    pub(crate) engine: EngineHandle,
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) trust: SharedTrust,
    pub(crate) ports: Ports,
}

impl Reloader {
    /// Returns the keys of the changed settings that need a restart.
    pub(crate) async fn reload_config(&self, config: NodeConfig) -> Result<BTreeSet<String>> {
        let versions = FileVersions::read(&config).await;
        let Identity { trust, regions, .. } = self.load_identity(config.clone()).await?;
        let Ports { peer, grpc, http } = &self.ports;
        let peer_socket = self.ports.bind_if_moved(peer, config.listen.peer)?;
        let grpc_socket = self.ports.bind_if_moved(grpc, config.listen.grpc)?;
        let http_socket = self.ports.bind_if_moved(http, config.listen.http)?;
        if let Some(socket) = &peer_socket {
            SocketOptions::new(&self.start_config.network, socket)?;
        }
        let mut ignored_keys = list_changed_keys(&self.start_config, &config);
        ignored_keys.retain(|key| !RELOADABLE_KEYS.contains(&key.split('.').next().unwrap_or(key)));
        let listen = config.listen;
        for (port, address) in [(peer, listen.peer), (grpc, listen.grpc), (http, listen.http)] {
            let needs_restart = self.ports.needs_restart(port, address);
            ignored_keys.extend(needs_restart.then(|| port.parameter.to_owned()));
        }
        if regions.iter().zip(&self.regions).any(|(new, old)| new != old) {
            ignored_keys.insert("committee.nodes.region".to_owned());
        }

        self.monitor.keys_awaiting_restart.lock().clone_from(&ignored_keys);
        *self.monitor.reload_error.lock() = None;
        *self.loaded.lock() = (config.clone(), versions);
        self.trust.replace(trust);
        for (port, socket) in [(peer, peer_socket), (grpc, grpc_socket), (http, http_socket)] {
            if socket.is_some() {
                port.set_socket(socket);
            }
        }
        // An archive keeps no message before the restart that starts it.
        let config = NodeConfig { archive: self.start_config.archive.clone(), ..config };
        // A node that is stopping reads the configuration at its next start.
        let _ = self.engine.declare_consumers(config.list_consumers()).await;
        Ok(ignored_keys)
    }

    /// `None` unless a certificate, the client list or the committee file differs from the loaded one.
    pub(crate) async fn find_changed_files(&self) -> Option<FileVersions> {
        let (config, loaded_versions) = self.loaded.lock().clone();
        Some(FileVersions::read(&config).await).filter(|versions| *versions != loaded_versions)
    }

    /// Reloads those files, but not `node.toml`. The status shows a failure until the next success.
    pub(crate) async fn reload_files(&self, versions: &FileVersions) -> Result<BTreeSet<String>> {
        let (config, loaded_versions) = self.loaded.lock().clone();
        let result = match versions.find_emptied_file(&loaded_versions) {
            Some(path) => {
                let reason = "it has 0 bytes, so it may be partly written";
                Err(NodeError::from_credential("file", path, reason))
            }
            None => self.reload_config(config).await,
        };
        result.inspect_err(|error| *self.monitor.reload_error.lock() = Some(error.to_string()))
    }

    async fn load_identity(&self, config: NodeConfig) -> Result<Identity> {
        config.validate()?;
        let (node, path) = (self.start_config.node_id, config.committee.clone());
        if config.node_id != node {
            let rule = format!("this process runs node {node}");
            return Err(InvalidInput::new("node_id", config.node_id, rule).into());
        }
        let identity = tokio::task::spawn_blocking(move || check_config(&config));
        let identity = identity.await.map_err(|_| NodeError::Panicked("reload"))??;
        let (actual, expected) = (identity.committee.genesis_digest(), self.committee_digest);
        if actual != expected {
            let reason = format!(
                "its digest is {actual}, but the node runs with {expected}; signing keys, firms \
                 and limits cannot change"
            );
            return Err(NodeError::from_credential("committee", &path, reason));
        }
        Ok(identity)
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
