//! What binds a data directory to one node of one committee.

use rivenhall_protocol::{Committee, Digest, NodeId};
use serde::{Deserialize, Serialize};

use crate::catalog::FIRST_INDEX;
use crate::directory::{Directory, FileName};
use crate::envelope::{Envelope, PREFIX_BYTES, encode_body};
use crate::error::{Result, StorageError};

/// Random bytes, chosen when a store is formatted, that no peer or client knows.
pub type Salt = [u8; 32];

/// The content of the identity file and the header of every segment.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    committee_digest: [u8; 32],
    #[serde(with = "postcard::fixint::le")]
    node: u16,
    pub(crate) salt: Salt,
}

impl Identity {
    /// The size in a file, envelope included.
    pub(crate) const ENCODED_BYTES: u64 = PREFIX_BYTES + 32 + 2 + 32;

    pub(crate) fn new(committee: &Committee, node: NodeId, salt: Salt) -> Self {
        Self { committee_digest: committee.genesis_digest().0, node: node.0, salt }
    }

    pub(crate) fn node(&self) -> NodeId {
        NodeId(self.node)
    }

    /// Returns the identity in the first readable segment header, or else in the identity file.
    /// Either is an error if it is another node's.
    pub(crate) fn find(
        directory: &Directory,
        committee: &Committee,
        node: NodeId,
    ) -> Result<Option<Self>> {
        let from_segment = (directory.list_files()?.into_iter())
            .filter(|name| matches!(name, FileName::Segment(_)))
            .find_map(|name| Self::read(directory, name).transpose())
            .transpose()?;
        let from_file = Self::read(directory, FileName::Identity)?;
        for identity in from_segment.iter().chain(&from_file) {
            identity.check_owner(directory, committee, node)?;
        }
        let identity = from_segment.or(from_file);
        // A device that fails every read may recover, so its directory must not be formatted.
        if identity.is_none() {
            for name in directory.list_files()? {
                if matches!(name, FileName::Identity | FileName::Segment(_))
                    && let Some(file) = directory.open_file(name)?
                {
                    get_envelope(name).try_read_body(&file, 0)?;
                }
            }
        }
        Ok(identity)
    }

    /// Rewrites the identity file unless it is intact and has the current format version, which
    /// keeps earlier releases from opening the directory.
    pub(crate) fn update_file(&self, directory: &Directory) -> Result<()> {
        let file = directory.open_file(FileName::Identity)?;
        let content = file.map(|file| file.read_lossy(0, Self::ENCODED_BYTES)).transpose()?;
        if content.is_some_and(|content| content == self.encode_header(FileName::Identity)) {
            return Ok(());
        }
        if Self::read(directory, FileName::Identity)? != Some(*self) {
            tracing::warn!("rebuilding a missing or damaged identity file");
        }
        self.create_file(directory, FileName::Identity)
    }

    pub(crate) fn format_directory(&self, directory: &Directory) -> Result<()> {
        // The segment is first: recovery can rebuild the identity file from it, but not the reverse.
        self.create_file(directory, FileName::Segment(FIRST_INDEX))?;
        self.create_file(directory, FileName::Identity)
    }

    /// Durably creates the identity file or an empty segment.
    pub(crate) fn create_file(&self, directory: &Directory, name: FileName) -> Result<()> {
        directory.replace_file(name, &[&self.encode_header(name)]).map(drop)
    }

    pub(crate) fn encode_header(&self, name: FileName) -> Vec<u8> {
        let body = encode_body(self);
        [get_envelope(name).encode_prefix(&body), body].concat()
    }

    /// Returns `None` if the file is missing or its header is damaged.
    pub(crate) fn read(directory: &Directory, name: FileName) -> Result<Option<Self>> {
        let Some(file) = directory.open_file(name)? else { return Ok(None) };
        let body = get_envelope(name).read_body(&file, 0)?;
        Ok(body.and_then(|body| postcard::from_bytes(&body).ok()))
    }

    fn check_owner(
        &self,
        directory: &Directory,
        committee: &Committee,
        node: NodeId,
    ) -> Result<()> {
        let path = directory.get_path();
        let (stored, expected) = (Digest(self.committee_digest), committee.genesis_digest());
        if stored != expected {
            return Err(StorageError::WrongCommittee { path, stored, expected });
        }
        if self.node != node.0 {
            return Err(StorageError::WrongNode { path, stored: self.node(), expected: node });
        }
        Ok(())
    }
}

fn get_envelope(name: FileName) -> Envelope<'static> {
    let magic = if name == FileName::Identity { b"RVNHIDNT" } else { b"RVNHSGMT" };
    Envelope { magic, salt: &[] }
}
