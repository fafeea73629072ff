//! A node's files on the machine that runs it, and the command that starts it.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use rivenhall_api::{CommitteeFile, Profile, load_toml, save_toml};
use rivenhall_node::{NodeConfig, init_node, process::NodeProcess};
use rivenhall_protocol::NodeId;
use tokio::process::Command;

use super::stage_log::STAGE_LOG_FILTER;
use crate::scenario::format_firm_name;
use crate::{clients::list_consumers, deployment::apply_node_settings, host::HostSetup, wan::Wan};

pub(super) const LOG_FILE_NAME: &str = "node.log";

pub(super) struct NodeCommand {
    pub config: NodeConfig,
    pub config_path: PathBuf,
    pub log_path: PathBuf,
    binary_path: PathBuf,
    has_low_priority: bool,
    local_node_count: usize,
}

impl NodeCommand {
    /// Writes the node's configuration beside its data, in the `{directory}` of the scenario's
    /// settings. With `wan`, the node dials its peers through the proxies. With a `grpc_socket`,
    /// this machine's clients connect to that.
    pub(super) fn prepare(node: usize, setup: &HostSetup, wan: Option<&Wan>) -> Result<Self> {
        let (node_id, scenario) = (NodeId(node as u16), &setup.workload.scenario);
        let [directory, log_directory] =
            [&setup.data_layout, &setup.output_layout].map(|layout| layout.node_directory(node_id));
        for path in [&directory, &log_directory] {
            fs::create_dir_all(path)
                .with_context(|| format!("cannot create {}", path.display()))?;
        }
        let mut config = NodeConfig::load(setup.key_layout.node_config_path(node_id))?;
        config.storage.data_directory = "data".into();
        if let Some(wan) = wan {
            // The committee digest does not cover addresses (B6), so the copies are one committee.
            let mut committee = CommitteeFile::load(&config.committee)?;
            for (peer, address) in committee.nodes.iter_mut().zip(wan.get_peer_addresses(node)) {
                peer.peer_address = address.to_string();
            }
            config.committee = directory.join("proxy-committee.toml");
            committee.save(&config.committee)?;
        }
        let config_path = setup.data_layout.node_config_path(node_id);
        let mut config = apply_node_settings(scenario, &config)?;
        config.consumers.extend(list_consumers(scenario, node));
        // A liar has no subscriber.
        config.discard_unread_messages = config.consumers.is_empty();
        let text = toml::to_string(&config)?;
        fs::write(&config_path, text.replace("{directory}", &directory.to_string_lossy()))?;

        let mut binary_path = setup.node_binary.clone();
        if !scenario.is_honest(node) {
            save_toml(directory.join("liar.toml"), &scenario.liars.create_config(scenario.seed)?)?;
            binary_path = std::env::current_exe()?;
        }
        let config = NodeConfig::load(&config_path)?;
        if let Some(socket_path) = &config.grpc_socket {
            let (layout, firm) = (&setup.key_layout, scenario.topology.get_firm(node));
            for path in [
                layout.node_profile_path(node_id),
                layout.firm_profile_path(&format_firm_name(firm)),
            ] {
                let mut profile: Profile = load_toml(&path)?;
                let endpoints = profile.endpoints.iter_mut().filter(|it| it.node == node_id);
                endpoints.for_each(|endpoint| endpoint.set_socket_path(socket_path));
                profile.save(path)?;
            }
        }
        Ok(Self {
            config,
            config_path,
            log_path: log_directory.join(LOG_FILE_NAME),
            binary_path,
            // That process is the network and all clients, which real nodes could not starve.
            has_low_priority: setup.is_only_host,
            local_node_count: setup.share.nodes.len(),
        })
    }

    pub(super) fn format_data_directory(&self) -> Result<()> {
        let path = &self.config.storage.data_directory;
        ensure!(!path.exists(), "{} is left from an earlier run; remove it", path.display());
        fs::write(&self.log_path, "")?;
        Ok(init_node(&self.config)?)
    }

    pub(super) fn spawn_process(&self) -> Result<NodeProcess> {
        let Self { binary_path, config_path, log_path, config, .. } = self;
        let log_filter = std::env::var("RUST_LOG").unwrap_or_else(|_| "info".to_owned());
        let process = NodeProcess::spawn(
            Command::new(binary_path).env("RUST_LOG", format!("{log_filter},{STAGE_LOG_FILTER}")),
            config_path,
            log_path,
            config.listen.http,
            self.local_node_count,
        )?;
        if self.has_low_priority {
            process.lower_priority()?;
        }
        Ok(process)
    }
}
