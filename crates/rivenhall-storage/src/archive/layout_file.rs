//! The data directory's record of which archive the node has written to, and how far.

use std::sync::Arc;

use rivenhall_protocol::Digest;
use serde::{Deserialize, Serialize};

use super::layout::Layout;
use crate::directory::FileName;
use crate::envelope::encode_body;
use crate::error::Result;
use crate::mirror::MirroredFile;
use crate::store::Store;

const FILE: MirroredFile =
    MirroredFile { magic: b"RVNHLYOT", primary: FileName::Layout, copy: FileName::LayoutCopy };

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct LayoutFile {
    pub(super) url: String,
    pub(super) layout: Arc<Layout>,
    /// See [`provisional`](super::provisional).
    pub(super) is_provisional: bool,
    /// Whether a start must check the archive's parts before it relies on `layout`.
    pub(super) must_verify_parts: bool,
}

impl LayoutFile {
    pub(super) fn recover_file(store: &Store) -> Result<Option<Self>> {
        let body = FILE.recover_body(&store.directory, &store.identity.salt)?;
        Ok(body.and_then(|body| postcard::from_bytes(&body).ok()))
    }

    /// False if the archive had not answered yet, so that only `is_provisional` is set.
    pub(super) fn has_layout(&self) -> bool {
        self.layout.identity.id != Digest::default()
    }

    pub(super) fn write_file(&self, store: &Store) -> Result<()> {
        FILE.write_body(&store.directory, &store.identity.salt, &encode_body(self)).map(drop)
    }
}
