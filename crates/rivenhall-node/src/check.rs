//! The validation that `node check` and a reload share.

use std::time::SystemTime;

use crate::config::NodeConfig;
use crate::error::Result;
use crate::identity::Identity;
use crate::memory::compute_memory_scale;
use crate::peer::SocketOptions;

/// Validates the files that `config` names, and returns the expiry of the node's TLS certificate.
pub fn check_node(config: &NodeConfig) -> Result<SystemTime> {
    Ok(check_config(config)?.trust.expires_at)
}

/// Covers the settings that need a restart too, so that an error does not first appear in one.
pub(crate) fn check_config(config: &NodeConfig) -> Result<Identity> {
    let identity = Identity::load(config)?;
    config.storage.to_options(&identity.committee)?;
    compute_memory_scale(config, identity.committee.size())?;
    if let Some(archive) = &config.archive {
        archive.build_store()?;
    }
    if config.network.congestion_control.is_some()
        && let Ok(socket) = tokio::net::TcpSocket::new_v4()
    {
        SocketOptions::new(&config.network, &socket)?;
    }
    Ok(identity)
}
