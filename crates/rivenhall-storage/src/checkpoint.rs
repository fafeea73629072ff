//! The checkpoint file: an encoded `DurableState`, which replaces the replay of earlier records.

use std::sync::Arc;

use rivenhall_protocol::{Committee, DurableState};

use crate::directory::{Directory, FileName};
use crate::envelope::Envelope;
use crate::error::Result;
use crate::identity::Salt;

const MAGIC: &[u8; 8] = b"RVNHCKPT";

pub(crate) struct Checkpoint {
    /// `None` if the file is damaged.
    pub(crate) state: Option<DurableState>,
    pub(crate) file_bytes: u64,
}

/// Returns `None` if there is no checkpoint file.
pub(crate) fn read_checkpoint(
    directory: &Directory,
    salt: &Salt,
    committee: &Arc<Committee>,
) -> Result<Option<Checkpoint>> {
    let Some(file) = directory.open_file(FileName::Checkpoint)? else { return Ok(None) };
    let body = Envelope { magic: MAGIC, salt }.read_body(&file, 0)?;
    let state = body.and_then(|body| DurableState::decode(&body, committee.clone()).ok());
    if state.is_none() {
        tracing::warn!(path = ?file.path, "the checkpoint is damaged; replaying the whole log");
    }
    Ok(Some(Checkpoint { state, file_bytes: file.get_size_bytes()? }))
}

/// Returns the size of the file in bytes.
pub(crate) fn write_checkpoint(directory: &Directory, salt: &Salt, state: &[u8]) -> Result<u64> {
    let prefix = Envelope { magic: MAGIC, salt }.encode_prefix(state);
    directory.replace_file(FileName::Checkpoint, &[&prefix, state])
}
