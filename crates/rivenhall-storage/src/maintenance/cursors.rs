//! G4: the file of the consumers' commits that a full log has no space for.

use std::sync::Arc;

use rivenhall_protocol::ConsumerCursors;

use crate::directory::FileName;
use crate::envelope::encode_body;
use crate::error::Result;
use crate::mirror::MirroredFile;
use crate::store::Store;

pub(super) const FILE: MirroredFile =
    MirroredFile { magic: b"RVNHCRSR", primary: FileName::Cursors, copy: FileName::CursorsCopy };

pub(super) struct CursorFile {
    pub(super) saved: Arc<ConsumerCursors>,
}

impl CursorFile {
    pub(super) fn open(store: &Store) -> Result<Self> {
        let body = FILE.recover_body(&store.directory, &store.identity.salt)?;
        let mut cursors: ConsumerCursors =
            body.and_then(|body| postcard::from_bytes(&body).ok()).unwrap_or_default();
        cursors.retain(|_, cursor| cursor.validate(&store.committee).is_ok());
        Ok(Self { saved: Arc::new(cursors) })
    }

    /// Follows the loss of both copies. Without cursors, no file is needed.
    pub(super) fn rewrite_file(&self, store: &Store) -> Result<()> {
        if !self.saved.is_empty() {
            tracing::warn!("rewriting both copies of the cursors");
            FILE.write_body(&store.directory, &store.identity.salt, &encode_body(&*self.saved))?;
        }
        Ok(())
    }

    pub(super) fn save_cursors(
        &mut self,
        store: &Store,
        cursors: &Arc<ConsumerCursors>,
    ) -> Result<()> {
        if self.saved != *cursors {
            FILE.write_body(&store.directory, &store.identity.salt, &encode_body(&**cursors))?;
            self.saved = cursors.clone();
        }
        Ok(())
    }
}
