//! S1: keeps two intact copies of each outline file. Without its outlines, a node attests no snapshot.
//!
//! A retirement writes only the first copy, because it must fit into the reserve of maintenance. The
//! second one takes free space, so it never keeps a segment from being deleted.

use std::time::Duration;

use super::files::{MAGICS, list_copy_names};
use crate::envelope::Envelope;
use crate::error::{Result, ignore_disk_full};
use crate::maintenance::PASS_INTERVAL;
use crate::store::Store;

const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// A step verifies files until it has reached one of these limits. The size is that of one copy.
const STEP_BYTES: u64 = 512 << 10;
const STEP_FILE_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct OutlineScrubber {
    /// Files with higher numbers are new, and get their copy without waiting for the pass.
    newest_number: u64,
    /// The file that the pass has verified last, or 0.
    verified_number: u64,
    next_step_at: Duration,
}

impl OutlineScrubber {
    pub(crate) fn new(store: &Store) -> Self {
        let newest_number = store.history.catalog.read().last_file_number;
        Self { newest_number, ..Self::default() }
    }

    /// Subtracts what it writes from `free_bytes`. A copy that does not fit waits for the next pass.
    pub(crate) fn run_step(
        &mut self,
        store: &Store,
        now: Duration,
        free_bytes: &mut u64,
    ) -> Result<()> {
        while let Some(number) = find_file_after(store, self.newest_number) {
            self.newest_number = number;
            repair_file(store, number, free_bytes)?;
        }
        if now < self.next_step_at {
            return Ok(());
        }
        self.next_step_at = now + STEP_INTERVAL;
        let mut size_bytes = 0;
        for _ in 0..STEP_FILE_COUNT {
            let Some(number) = find_file_after(store, self.verified_number) else {
                (self.verified_number, self.next_step_at) = (0, now + PASS_INTERVAL);
                break;
            };
            self.verified_number = number;
            size_bytes += repair_file(store, number, free_bytes)?;
            if size_bytes >= STEP_BYTES {
                self.next_step_at = now + STEP_INTERVAL * (size_bytes / STEP_BYTES) as u32;
                break;
            }
        }
        Ok(())
    }
}

fn find_file_after(store: &Store, number: u64) -> Option<u64> {
    store.history.catalog.read().files.range(number + 1..).next().map(|(&number, _)| number)
}

/// Writes a missing or damaged copy from the other one. Returns the size of one copy in bytes.
fn repair_file(store: &Store, number: u64, free_bytes: &mut u64) -> Result<u64> {
    let _guard = store.history.write_lock.lock();
    // A query may have merged it into a new file.
    if !store.history.catalog.read().files.contains_key(&number) {
        return Ok(0);
    }
    let names = list_copy_names(number);
    let [primary, copy] = names.map(|name| store.read_bodies(name, &MAGICS));
    let (bodies, name) = match (primary?, copy?) {
        (Some(bodies), copy) if copy.as_ref() != Some(&bodies) => (bodies, names[1]),
        (None, Some(bodies)) => (bodies, names[0]),
        (Some(bodies), _) => return Ok(bodies.iter().map(|body| body.len() as u64).sum()),
        // A read error may be temporary, so the files stay.
        (None, None) => {
            tracing::error!(name = %names[0], "an outline file has no readable copy");
            return Ok(0);
        }
    };
    let salt = &store.identity.salt;
    let envelopes = MAGICS
        .into_iter()
        .zip(bodies)
        .map(|(magic, body)| [&Envelope { magic, salt }.encode_prefix(&body), &body[..]].concat());
    let content = Vec::from_iter(envelopes).concat();
    let size_bytes = content.len() as u64;
    if let Some(remaining_bytes) = free_bytes.checked_sub(size_bytes) {
        *free_bytes = remaining_bytes;
        ignore_disk_full(store.directory.replace_file(name, &[&content]).map(drop))?;
    }
    Ok(size_bytes)
}
