//! S1: verifies the outline files, so that a damaged one is [restored](super::restoration) while the
//! peers still hold its batches. Without its outlines, a node attests no snapshot.

use std::time::Duration;

use crate::error::Result;
use crate::maintenance::PASS_INTERVAL;
use crate::store::Store;

const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// A step verifies files until it has reached one of these limits. The size is that of the shards'
/// scrub, because both kinds of files grow at similar rates.
const STEP_BYTES: u64 = 4 << 20;
const STEP_FILE_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct OutlineScrubber {
    /// The file that the pass has verified last, or 0.
    verified_number: u64,
    next_step_at: Duration,
}

impl OutlineScrubber {
    pub(crate) fn run_step(&mut self, store: &Store, now: Duration) -> Result<()> {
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
            size_bytes += verify_file(store, number)?;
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

/// Returns the size of the file's outlines in bytes. A read error may be temporary, so a damaged file
/// is only marked, and stays until it is replaced.
fn verify_file(store: &Store, number: u64) -> Result<u64> {
    let body = store.read_outline_body(number)?;
    let catalog = &mut *store.history.catalog.write();
    if body.is_some() {
        catalog.damaged_files.remove(&number);
    } else if catalog.files.contains_key(&number) {
        catalog.has_new_damage |= catalog.damaged_files.insert(number);
    }
    Ok(body.map_or(0, |it| it.len() as u64))
}
