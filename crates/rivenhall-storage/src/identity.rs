//! What binds a data directory to one node of one committee.

use rivenhall_protocol::{Committee, Digest, NodeId};
use serde::{Deserialize, Serialize};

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
        Self { committee_digest: committee.digest().0, node: node.0, salt }
    }

    /// Durably creates the identity file or an empty segment.
    pub(crate) fn create_file(&self, directory: &Directory, name: FileName) -> Result<()> {
        let body = encode_body(self);
        directory.replace_file(name, &[&get_envelope(name).encode_prefix(&body), &body])?;
        Ok(())
    }

    /// Returns `None` if the file is missing or its header is damaged.
    pub(crate) fn read(directory: &Directory, name: FileName) -> Result<Option<Self>> {
        let Some(file) = directory.open_file(name)? else { return Ok(None) };
        let body = get_envelope(name).read_body(&file, 0)?;
        Ok(body.and_then(|body| postcard::from_bytes(&body).ok()))
    }

    pub(crate) fn check_owner(
        &self,
        directory: &Directory,
        committee: &Committee,
        node: NodeId,
    ) -> Result<()> {
        let path = directory.get_path();
        let (stored, expected) = (Digest(self.committee_digest), committee.digest());
        if stored != expected {
            return Err(StorageError::WrongCommittee { path, stored, expected });
        }
        if self.node != node.0 {
            return Err(StorageError::WrongNode {
                path,
                stored: NodeId(self.node),
                expected: node,
            });
        }
        Ok(())
    }
}

fn get_envelope(name: FileName) -> Envelope<'static> {
    let magic = if name == FileName::Identity { b"RVNHIDNT" } else { b"RVNHSGMT" };
    Envelope { magic, salt: &[] }
}
