//! S1: verifies and rewrites the files that only a start reads, before their other copy is damaged too.

use std::time::Duration;

use super::cursors::{self, CursorFile};
use super::scrub::PASS_INTERVAL;
use crate::error::{Result, ignore_lost};
use crate::mirror::MirroredFile;
use crate::store::Store;
use crate::sync_mark::SyncMark;
use crate::{checkpoint, manifest};

/// Large files lengthen the interval, so that both copies together take 1 MiB/s.
const BYTES_PER_SECOND: usize = 512 << 10;

#[derive(Default)]
pub(super) struct MetadataScrubber {
    /// `None` before the first step, which follows a start that has verified every file.
    next_pass_at: Option<Duration>,
}

impl MetadataScrubber {
    pub(super) fn run_step(
        &mut self,
        store: &Store,
        cursors: &CursorFile,
        now: Duration,
    ) -> Result<()> {
        let next_pass_at = self.next_pass_at.get_or_insert(now + PASS_INTERVAL);
        if now >= *next_pass_at {
            // A full disk must not make every step repeat the pass.
            *next_pass_at = now + PASS_INTERVAL;
            *next_pass_at +=
                Duration::from_secs((repair_files(store, cursors)? / BYTES_PER_SECOND) as u64);
        }
        Ok(())
    }
}

/// Returns the size in bytes of one copy of each mirrored file.
fn repair_files(store: &Store, cursors: &CursorFile) -> Result<usize> {
    let (directory, salt) = (&store.directory, &store.identity.salt);
    let mut size_bytes = ignore_lost(store.repair_base())?.unwrap_or(0);
    let mut has_intact_copy = |file: &MirroredFile| {
        let body = ignore_lost(file.recover_body(directory, salt)).map(Option::flatten);
        body.map(|body| body.inspect(|body| size_bytes += body.len()).is_some())
    };
    if !has_intact_copy(&cursors::FILE)? {
        cursors.rewrite_file(store)?;
    }
    if !has_intact_copy(&checkpoint::FILE)? {
        // A new one is then due at once, unless the whole log can be replayed.
        store.catalog.write().checkpoint_index = Default::default();
    }
    let current = store.catalog.read().manifest.clone();
    // The default manifest has no file.
    if !has_intact_copy(&manifest::FILE)? && current.stable.chain_count() > 0 {
        tracing::warn!("rewriting both copies of the manifest");
        current.write_file(directory, salt)?;
    }
    store.identity.update_file(directory)?;
    // A read during a commit may be torn, so `open` reads again under the lock.
    if SyncMark::read_index(directory, salt)?.is_none() {
        let mark = &mut store.log_end.lock().mark;
        *mark = SyncMark::open(directory, *salt, mark.get_index())?;
    }
    Ok(size_bytes)
}
