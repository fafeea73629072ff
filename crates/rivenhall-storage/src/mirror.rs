//! A file that cannot be rebuilt from the log, and so is stored twice.

use bytes::Bytes;

use crate::directory::{Directory, FileName};
use crate::envelope::Envelope;
use crate::error::{Result, ignore_lost};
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

    /// Reads an intact copy without changing a file. Returns `None` if there is none.
    pub(crate) fn read_body(&self, directory: &Directory, salt: &Salt) -> Result<Option<Bytes>> {
        match ignore_lost(self.read_copy(directory, salt, self.primary))?.flatten() {
            None => Ok(ignore_lost(self.read_copy(directory, salt, self.copy))?.flatten()),
            body => Ok(body),
        }
    }

    fn read_copy(
        &self,
        directory: &Directory,
        salt: &Salt,
        name: FileName,
    ) -> Result<Option<Bytes>> {
        let Some(file) = directory.open_file(name)? else { return Ok(None) };
        Envelope { magic: self.magic, salt }.try_read_body(&file, 0)
    }

    /// Reads an intact copy and makes the other one equal to it. Returns `None` if there is none.
    pub(crate) fn recover_body(&self, directory: &Directory, salt: &Salt) -> Result<Option<Bytes>> {
        let envelope = Envelope { magic: self.magic, salt };
        let bodies = match [self.primary, self.copy].map(|it| self.read_copy(directory, salt, it)) {
            // The whole device is failing, and may recover.
            [Err(error), Err(_)] => return Err(error),
            [primary, copy] => (ignore_lost(primary)?.flatten(), ignore_lost(copy)?.flatten()),
        };
        let (body, name) = match bodies {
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
