//! The data directory's record of which archive the node has written to, and how far.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::layout::Layout;
use crate::directory::FileName;
use crate::envelope::encode_body;
use crate::error::Result;
use crate::mirror::MirroredFile;
use crate::store::Store;

const FILE: MirroredFile =
    MirroredFile { magic: b"RVNHLYOT", primary: FileName::Layout, copy: FileName::LayoutCopy };

#[derive(Serialize, Deserialize)]
pub(super) struct LayoutFile {
    pub(super) url: String,
    pub(super) layout: Arc<Layout>,
    /// Whether the archive was empty after a disk loss, and so may be a bare mount point.
    pub(super) is_provisional: bool,
    /// Whether the archive did not match `layout` when it last answered.
    pub(super) is_mismatched: bool,
}

impl LayoutFile {
    pub(super) fn recover_file(store: &Store) -> Result<Option<Self>> {
        let body = FILE.recover_body(&store.directory, &store.identity.salt)?;
        Ok(body.and_then(|body| postcard::from_bytes(&body).ok()))
    }

    pub(super) fn write_file(&self, store: &Store) -> Result<()> {
        FILE.write_body(&store.directory, &store.identity.salt, &encode_body(self)).map(drop)
    }
}
