//! A firm's private directory: its certificate authority, and the nodes and clients under it.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rivenhall_api::{
    CommitteeFile, FileError, FirmEntry, NodeEndpoint, NodeEntry, Profile, load_toml, read_text,
};
use rivenhall_protocol::{Committee, InvalidInput, Member, NodeId};
use serde::{Deserialize, Serialize};

use super::authority::FirmAuthority;
use super::encryption::KEYRING_FILE;
use super::files::{
    PRIVATE_MODE, PUBLIC_MODE, create_empty_directory, create_private_directory,
    get_credential_paths, write_credentials, write_file, write_toml,
};
use super::member::MemberFile;
use super::plan::NodePlan;
use crate::config::{NodeConfig, ProtocolConfig, StorageConfig, TlsFiles};
use crate::error::{NodeError, Result};
use crate::key_file::NewKeyFile;
use crate::permissions::{ClientEntry, ClientName, ClientsFile};
use crate::pkcs11::Pkcs11Uri;

const MEMBER_FILE: &str = "member.toml";
const CLIENTS_FILE: &str = "clients.toml";
const ENDPOINTS_FILE: &str = "endpoints.toml";
const SIGNING_KEY_FILE: &str = "signing.key";
const AUTHORITY_STEM: &str = "ca";

/// From the directory of a node or a client.
const RELATIVE_COMMITTEE_PATH: &str = "../committee.toml";

/// What new client profiles contain. Other firms do not learn the gRPC addresses.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EndpointsFile {
    /// Relative to the firm's directory.
    committee: PathBuf,
    endpoints: Vec<NodeEndpoint>,
}

pub struct FirmDirectory {
    path: PathBuf,
    /// Without it, a concurrent command could undo a revocation.
    _lock: File,
}

impl FirmDirectory {
    /// Creates a firm without nodes or clients in the new or empty directory `path`. Its committee
    /// file will be at `committee`, relative to `path`.
    pub fn create(path: &Path, name: &str, committee: PathBuf) -> Result<Self> {
        Member::validate_firm_name(name)?;
        create_empty_directory(path)?;
        let directory = Self::open(path)?;
        let firm = FirmEntry {
            name: name.to_owned(),
            ca_certificate: String::new(),
            governance_key: None,
        };
        directory.add_authority(MemberFile { firm, nodes: Vec::new() })?;
        write_toml(&directory.clients_path(), &ClientsFile::new(), PRIVATE_MODE)?;
        let endpoints = EndpointsFile { committee, endpoints: Vec::new() };
        write_toml(&path.join(ENDPOINTS_FILE), &endpoints, PRIVATE_MODE)?;
        Ok(directory)
    }

    /// Waits until no other process has the directory open.
    pub fn open(path: &Path) -> Result<Self> {
        let lock = File::open(path).and_then(|file| file.lock().map(|()| file));
        let _lock = lock.map_err(|error| NodeError::from_io("open", path, error))?;
        Ok(Self { path: path.to_owned(), _lock })
    }

    pub fn member_path(&self) -> PathBuf {
        self.path.join(MEMBER_FILE)
    }

    pub fn clients_path(&self) -> PathBuf {
        self.path.join(CLIENTS_FILE)
    }

    /// Generates a node in the subdirectory `node-ID`, and returns the path of its `node.toml`. With
    /// `wrapping_key`, no file has its signing key in clear text.
    pub fn add_node(
        &self,
        node: NodeId,
        plan: &NodePlan,
        storage: StorageConfig,
        wrapping_key: Option<&Pkcs11Uri>,
    ) -> Result<PathBuf> {
        let config =
            create_node_config(node, plan, Path::new(".."), storage, ProtocolConfig::default());
        self.write_node(&self.get_node_directory(node), plan, &config, wrapping_key)
    }

    pub(super) fn write_node(
        &self,
        directory: &Path,
        plan: &NodePlan,
        config: &NodeConfig,
        wrapping_key: Option<&Pkcs11Uri>,
    ) -> Result<PathBuf> {
        config.validate()?;
        let (id, mut member) = (config.node_id, self.load_member()?);
        if member.nodes.iter().any(|node| node.id == id) {
            let rule = format!("{} already lists that node", self.member_path().display());
            return Err(InvalidInput::new("node ID", id, rule).into());
        }
        let credentials = self.load_authority()?.issue_node_credentials(id, plan.expires_at)?;
        let EndpointsFile { committee, mut endpoints } = self.load_endpoints()?;
        let config_path = directory.join("node.toml");
        let key = NewKeyFile::generate(wrapping_key)?;
        create_empty_directory(directory)?;
        write_toml(&config_path, config, PRIVATE_MODE)?;
        write_file(&directory.join(&config.signing_key), &key.text, PRIVATE_MODE)?;
        write_credentials(&get_credential_paths(directory.join("node")), &credentials)?;

        endpoints.retain(|endpoint| endpoint.node != id);
        endpoints.push(NodeEndpoint { node: id, address: plan.grpc_address.clone() });
        let endpoints = EndpointsFile { committee, endpoints };
        write_toml(&self.path.join(ENDPOINTS_FILE), &endpoints, PRIVATE_MODE)?;
        member.nodes.push(NodeEntry {
            id,
            firm: plan.firm.clone(),
            region: plan.region.clone(),
            peer_address: plan.peer_address.clone(),
            public_key: key.public_key,
        });
        self.save_member(&member)?;
        Ok(config_path)
    }

    /// Replaces the TLS key and certificate that `config` names. The signing key stays.
    pub fn renew_node(&self, config: &NodeConfig, expires_at: SystemTime) -> Result<()> {
        let (id, member) = (config.node_id, self.load_member()?);
        if member.nodes.iter().all(|node| node.id != id) {
            let rule = format!("firm {:?} has no such node", member.firm.name);
            return Err(InvalidInput::new("node_id", id, rule).into());
        }
        write_credentials(
            &config.tls,
            &self.load_authority()?.issue_node_credentials(id, expires_at)?,
        )
    }

    /// Generates the authority that issues from now on. The previous ones stay trusted.
    pub fn rotate_authority(&self) -> Result<()> {
        self.add_authority(self.load_member()?)
    }

    /// Trusts only the authority that issues.
    pub fn retire_authorities(&self) -> Result<()> {
        let mut member = self.load_member()?;
        member.firm.ca_certificate = self.load_authority()?.export_certificate();
        self.save_member(&member)
    }

    /// Lists a new client, and returns the path of its profile in the subdirectory `client-NAME`.
    pub fn issue_client(
        &self,
        name: &ClientName,
        entry: ClientEntry,
        expires_at: SystemTime,
    ) -> Result<PathBuf> {
        let mut clients = self.load_clients()?;
        if clients.insert(name.clone(), entry).is_some() {
            let rule = format!(
                "{} already lists it; renew the client, or edit its permissions there",
                self.clients_path().display()
            );
            return Err(InvalidInput::new("client name", name, rule).into());
        }
        self.write_client(&self.get_client_directory(name), name, clients, expires_at)
    }

    /// Like [`Self::issue_client`], for a listed client. Its previous certificates stay valid.
    pub fn renew_client(&self, name: &ClientName, expires_at: SystemTime) -> Result<PathBuf> {
        self.write_client(&self.get_client_directory(name), name, self.load_clients()?, expires_at)
    }

    pub fn revoke_client(&self, name: &ClientName) -> Result<()> {
        let mut clients = self.load_clients()?;
        clients.remove(name).ok_or_else(|| self.create_unlisted_error(name))?;
        write_toml(&self.clients_path(), &clients, PRIVATE_MODE)
    }

    /// Revokes all certificates of the client except its newest.
    pub fn revoke_superseded_certificates(&self, name: &ClientName) -> Result<()> {
        let mut clients = self.load_clients()?;
        let entry = clients.get_mut(name).ok_or_else(|| self.create_unlisted_error(name))?;
        if entry.any_serial {
            let rule = "it has any_serial = true, so every certificate with its name is valid; remove \
                        that key, and list the valid ones in `serials`";
            return Err(InvalidInput::new("client name", name, rule).into());
        }
        entry.serials = Vec::from_iter(entry.serials.pop());
        write_toml(&self.clients_path(), &clients, PRIVATE_MODE)
    }

    /// Saves `clients` with a new certificate for `name`. An existing profile is kept.
    pub(super) fn write_client(
        &self,
        directory: &Path,
        name: &ClientName,
        mut clients: ClientsFile,
        expires_at: SystemTime,
    ) -> Result<PathBuf> {
        let entry = clients.get_mut(name).ok_or_else(|| self.create_unlisted_error(name))?;
        let EndpointsFile { committee, endpoints } = self.load_endpoints()?;
        if endpoints.is_empty() {
            let rule = "the firm has no node to connect to; run `rivenhall keygen node` first";
            return Err(InvalidInput::new("firm directory", self.path.display(), rule).into());
        }
        let committee = Path::new("..").join(committee);
        let encryption_keys =
            self.keyring_path().exists().then(|| Path::new("..").join(KEYRING_FILE));
        let profile =
            Profile { committee, encryption_keys, ..create_profile(Path::new(""), endpoints) };
        profile
            .validate_endpoints()
            .map_err(|reason| FileError::new_invalid(&self.path.join(ENDPOINTS_FILE), reason))?;
        let credentials = self.load_authority()?.issue_client_credentials(name, expires_at)?;
        entry.serials.push(credentials.serial.clone());
        write_toml(&self.clients_path(), &clients, PRIVATE_MODE)?;
        create_private_directory(directory)?;
        write_credentials(&get_credential_paths(directory.join("client")), &credentials)?;
        // For clients in other languages, which do not read the committee file.
        let authority_path = get_credential_paths(directory.join(AUTHORITY_STEM)).certificate;
        write_file(&authority_path, &self.load_member()?.firm.ca_certificate, PUBLIC_MODE)?;
        let profile_path = directory.join("client.toml");
        if !profile_path.exists() {
            write_toml(&profile_path, &profile, PRIVATE_MODE)?;
        }
        Ok(profile_path)
    }

    pub fn load_member(&self) -> Result<MemberFile> {
        MemberFile::load(self.member_path())
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    pub(super) fn load_committee(&self) -> Result<Committee> {
        Ok(CommitteeFile::load_with_committee(self.path.join(self.load_endpoints()?.committee))?.1)
    }

    pub(super) fn get_signing_key_path(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join(SIGNING_KEY_FILE)
    }

    fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.path.join(format!("node-{node}"))
    }

    fn add_authority(&self, mut member: MemberFile) -> Result<()> {
        let authority = FirmAuthority::generate(&member.firm.name)?;
        member.firm.ca_certificate += &authority.export_certificate();
        // Fails above the limit on authorities, at which no firm could assemble the member file.
        member.firm.parse_root_store()?;
        // In this order, a crash never leaves a key that the member file does not trust.
        self.save_member(&member)?;
        write_file(&self.get_authority_paths().key, &authority.export_key(), PRIVATE_MODE)
    }

    pub(super) fn save_member(&self, member: &MemberFile) -> Result<()> {
        write_toml(&self.member_path(), member, PUBLIC_MODE)?;
        write_file(
            &self.get_authority_paths().certificate,
            &member.firm.ca_certificate,
            PUBLIC_MODE,
        )
    }

    fn load_authority(&self) -> Result<FirmAuthority> {
        let (firm, path) = (self.load_member()?.firm, self.get_authority_paths().key);
        let create_error = |reason| NodeError::from_credential("authority key", &path, reason);
        let authority = FirmAuthority::from_pem(&firm.name, &read_text(&path)?)
            .map_err(|error| create_error(error.to_string()))?;
        // A renewal would replace a working certificate by one that nobody accepts.
        if !authority.is_trusted_by(&firm.parse_root_store()?) {
            return Err(create_error(format!("ca_certificate in {MEMBER_FILE} has another key")));
        }
        Ok(authority)
    }

    fn load_clients(&self) -> Result<ClientsFile> {
        Ok(load_toml(self.clients_path())?)
    }

    fn load_endpoints(&self) -> Result<EndpointsFile> {
        Ok(load_toml(self.path.join(ENDPOINTS_FILE))?)
    }

    fn get_authority_paths(&self) -> TlsFiles {
        get_credential_paths(self.path.join(AUTHORITY_STEM))
    }

    fn get_client_directory(&self, name: &ClientName) -> PathBuf {
        self.path.join(format!("client-{name}"))
    }

    fn create_unlisted_error(&self, name: &ClientName) -> InvalidInput {
        let rule = format!("{} does not list it", self.clients_path().display());
        InvalidInput::new("client name", name, rule)
    }
}

/// `firm_directory` is relative to the node's directory.
pub(super) fn create_node_config(
    node_id: NodeId,
    plan: &NodePlan,
    firm_directory: &Path,
    storage: StorageConfig,
    protocol: ProtocolConfig,
) -> NodeConfig {
    NodeConfig {
        node_id,
        committee: RELATIVE_COMMITTEE_PATH.into(),
        clients: firm_directory.join(CLIENTS_FILE),
        signing_key: SIGNING_KEY_FILE.into(),
        consumers: Default::default(),
        discard_unread_messages: false,
        poll_idle_cores: false,
        memory_limit: None,
        grpc_socket: None,
        listen: plan.listen,
        tls: get_credential_paths("node"),
        storage,
        protocol,
        network: Default::default(),
        archive: None,
    }
}

/// `credential_directory` is relative to the profile's directory.
pub(super) fn create_profile(credential_directory: &Path, endpoints: Vec<NodeEndpoint>) -> Profile {
    let TlsFiles { certificate, key } = get_credential_paths(credential_directory.join("client"));
    Profile {
        committee: RELATIVE_COMMITTEE_PATH.into(),
        certificate,
        key,
        encryption_keys: None,
        endpoints,
    }
}
