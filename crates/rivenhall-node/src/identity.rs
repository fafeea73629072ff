//! A node's committee and keys, loaded and checked against each other before anything starts.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use rivenhall_api::tls::{get_node_tls_name, load_certificate_chain, load_matching_key};
use rivenhall_api::{CommitteeFile, load_toml};
use rivenhall_protocol::{Committee, InvalidInput, Phase, SigningKey};
use rustix::process::geteuid;

use crate::certificate::{get_expiry_time, verify_server_usage};
use crate::config::NodeConfig;
use crate::error::{NodeError, Result};
use crate::grpc::ClientTls;
use crate::key_file::load_signing_key;
use crate::peer::PeerTls;
use crate::trust::Trust;

pub(crate) struct Identity {
    /// The latest one in the committee file.
    pub(crate) committee: Arc<Committee>,
    pub(crate) regions: Vec<String>,
    pub(crate) signing_key: SigningKey,
    pub(crate) trust: Trust,
}

impl Identity {
    pub(crate) fn load(config: &NodeConfig) -> Result<Self> {
        let node = config.node_id;
        let (committee_file, committee) = CommitteeFile::load_with_committee(&config.committee)?;
        let committee = Arc::new(committee);
        let Some(own_firm) = committee_file.get_firm(node) else {
            let rule = format!(
                "{} has only nodes 0 to {}; a node that was added later needs the file from `rivenhall committee fetch`",
                config.committee.display(),
                committee.size() - 1
            );
            return Err(InvalidInput::new("node_id", node, rule).into());
        };

        if committee.is_removed(node) {
            return Err(InvalidInput::new("node_id", node, Phase::Removed.to_string()).into());
        }

        if let Some(predecessor) = config.archive.as_ref().and_then(|archive| archive.predecessor)
            && !(committee.is_removed(predecessor)
                && committee.get_firm_of(node).contains(&predecessor))
        {
            let rule = "expected a node of this firm that the committee file has removed; after its \
                        removal, update that file with `rivenhall committee fetch`";
            return Err(InvalidInput::new("archive.predecessor", predecessor, rule).into());
        }

        let signing_key = load_signing_key(&config.signing_key)?;
        let (actual, expected) = (signing_key.public_key(), committee.public_key(node));
        if actual != expected {
            let reason = format!(
                "its public key is {actual}, but the committee lists {expected} for node_id = \
                 {node}; use that node's key"
            );
            return Err(NodeError::from_credential("signing_key", &config.signing_key, reason));
        }

        let chain = load_certificate_chain(&config.tls.certificate)?;
        let key = load_matching_key(&config.tls.key, &chain)?;
        let create_key_error = |error| {
            let reason = format!("expected the private key of tls.certificate: {error}");
            NodeError::from_credential("tls.key", &config.tls.key, reason)
        };
        let peer_tls = PeerTls::new(committee_file.clone(), &committee, chain.clone(), &key)
            .map_err(create_key_error)?;
        let own_roots = own_firm.parse_root_store()?;
        let verified = (peer_tls.verify_node(node, &chain))
            .and_then(|()| verify_server_usage(&chain, &own_roots));
        let expires_at = verified.and_then(|()| get_expiry_time(&chain)).map_err(|error| {
            let reason = format!(
                "expected a certificate for {} from the CA of firm {:?} that permits serverAuth, \
                 clientAuth and digitalSignature: {error}",
                get_node_tls_name(node),
                own_firm.name
            );
            NodeError::from_credential("tls.certificate", &config.tls.certificate, reason)
        })?;
        let clients = load_toml(&config.clients)?;
        let client_tls =
            ClientTls::new(own_roots, clients, chain.clone(), key).map_err(create_key_error)?;
        warn_if_exposed(&config.signing_key);
        warn_if_exposed(&config.tls.key);

        let regions = committee_file.nodes.iter().map(|entry| entry.normalize_region()).collect();
        let trust = Trust { peer_tls, client_tls: client_tls.into(), own_chain: chain, expires_at };
        Ok(Self { committee, regions, signing_key, trust })
    }
}

/// A process reads a key of another owner through its group, as in a Kubernetes secret.
fn warn_if_exposed(path: &Path) {
    let get_mask = |owner| if owner == geteuid().as_raw() { 0o077 } else { 0o007 };
    if path.metadata().is_ok_and(|metadata| metadata.mode() & get_mask(metadata.uid()) != 0) {
        tracing::warn!(?path, "other users have access to a private key; run chmod 600 on it");
    }
}
