//! The checkpoint file: an encoded `DurableState`, which replaces the replay of earlier records.

use std::sync::Arc;

use rivenhall_protocol::{Committee, DurableState};

use crate::directory::{Directory, FileName};
use crate::envelope::PREFIX_BYTES;
use crate::error::Result;
use crate::identity::Salt;
use crate::mirror::MirroredFile;

pub(crate) const FILE: MirroredFile = MirroredFile {
    magic: b"RVNHCKPT",
    primary: FileName::Checkpoint,
    copy: FileName::CheckpointCopy,
};

pub(crate) struct Checkpoint {
    /// `None` if the file does not decode.
    pub(crate) state: Option<DurableState>,
    pub(crate) file_bytes: u64,
}

/// Returns `None` if neither copy is intact.
pub(crate) fn read_checkpoint(
    directory: &Directory,
    salt: &Salt,
    committee: &Arc<Committee>,
) -> Result<Option<Checkpoint>> {
    Ok(FILE.recover_body(directory, salt)?.map(|body| Checkpoint {
        state: DurableState::decode(&body, committee.clone()).ok(),
        file_bytes: PREFIX_BYTES + body.len() as u64,
    }))
}

/// Returns the size of the file in bytes.
pub(crate) fn write_checkpoint(directory: &Directory, salt: &Salt, state: &[u8]) -> Result<u64> {
    FILE.write_body(directory, salt, state)
}
