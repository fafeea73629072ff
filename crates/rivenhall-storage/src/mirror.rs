//! A file that cannot be rebuilt from the log, and so is stored twice.

use bytes::Bytes;

use crate::directory::{Directory, FileName};
use crate::envelope::Envelope;
use crate::error::Result;
use crate::identity::Salt;

pub(crate) struct MirroredFile {
    pub(crate) magic: &'static [u8; 8],
    pub(crate) primary: FileName,
    pub(crate) copy: FileName,
}

impl MirroredFile {
    /// Returns the size of one copy in bytes. If the file system is full, both are unchanged.
    pub(crate) fn write_body(
        &self,
        directory: &Directory,
        salt: &Salt,
        body: &[u8],
    ) -> Result<u64> {
        let prefix = Envelope { magic: self.magic, salt }.encode_prefix(body);
        let file_bytes = directory.replace_file(self.primary, &[&prefix, body])?;
        replace_copy(directory, self.copy, &[&prefix, body])?;
        Ok(file_bytes)
    }

    /// Reads an intact copy and makes the other one equal to it. Returns `None` if there is none.
    pub(crate) fn recover_body(&self, directory: &Directory, salt: &Salt) -> Result<Option<Bytes>> {
        let envelope = Envelope { magic: self.magic, salt };
        let read_body = |name| match directory.open_file(name)? {
            Some(file) => envelope.read_body(&file, 0),
            None => Ok(None),
        };
        let (body, name) = match (read_body(self.primary)?, read_body(self.copy)?) {
            (Some(body), copy) if copy.as_ref() != Some(&body) => (body, self.copy),
            (None, Some(body)) => (body, self.primary),
            (body, _) => return Ok(body),
        };
        tracing::warn!(%name, "restoring a missing, damaged or outdated file from its other copy");
        replace_copy(directory, name, &[&envelope.encode_prefix(&body), &body])?;
        Ok(Some(body))
    }
}

/// A full file system leaves no second copy, rather than an outdated one, until the next write.
fn replace_copy(directory: &Directory, name: FileName, parts: &[&[u8]]) -> Result<()> {
    match directory.replace_file(name, parts) {
        Err(error) if error.is_disk_full() => {
            directory.remove_file(name)?;
            directory.sync_entries()
        }
        result => result.map(drop),
    }
}
