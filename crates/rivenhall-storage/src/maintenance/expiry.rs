//! G1: which segments have been stable for the replay retention.
//!
//! Only the monotonic clock counts. A node cannot tell downtime from a wrong wall clock, so it saves
//! the ages now and then, and continues from them after a restart.

use std::collections::VecDeque;
use std::time::Duration;

use rivenhall_protocol::LogIndex;

use crate::directory::FileName;
use crate::envelope::Envelope;
use crate::error::Result;
use crate::store::Store;

const MAGIC: &[u8; 8] = b"RVNHAGES";
/// A restart lengthens the retention by at most one such interval, beside its downtime.
const SAVES_PER_RETENTION: u32 = 16;
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAVE_INTERVAL: Duration = Duration::from_mins(10);

pub(super) struct ReplayExpiry {
    /// For how long the segments up to each index have been stable, in the order of the log.
    ages: VecDeque<(LogIndex, Duration)>,
    /// Both are `None` before the first step.
    updated_at: Option<Duration>,
    saved_at: Option<Duration>,
}

impl ReplayExpiry {
    /// Without an intact file, every age starts at zero.
    pub(super) fn open(store: &Store) -> Result<Self> {
        let file = store.directory.open_file(FileName::StableAges)?;
        let body = file.map(|file| get_envelope(store).read_body(&file, 0)).transpose()?.flatten();
        let ages = body.and_then(|body| postcard::from_bytes(&body).ok()).unwrap_or_default();
        Ok(Self { ages, updated_at: None, saved_at: None })
    }

    /// Nobody holds the segments up to `stable_index`.
    pub(super) fn advance_time(&mut self, now: Duration, stable_index: LogIndex, store: &Store) {
        let elapsed = now.saturating_sub(self.updated_at.replace(now).unwrap_or(now));
        let retired_index = store.catalog.read().retired.last_index;
        let mut previous_index = retired_index;
        self.ages.retain_mut(|(index, age)| {
            // A segment that is held again after an abandonment starts anew.
            (*index, *age) = (stable_index.min(*index), age.saturating_add(elapsed));
            *index > std::mem::replace(&mut previous_index, retired_index.max(*index))
        });
        if stable_index > previous_index {
            self.ages.push_back((stable_index, Duration::ZERO));
        }
    }

    pub(super) fn is_expired(&self, index: LogIndex, store: &Store) -> bool {
        let entry = self.ages.iter().find(|&&(last_index, _)| last_index >= index);
        entry.is_some_and(|&(_, age)| age >= store.options.replay_retention)
    }

    pub(super) fn save_ages(&mut self, now: Duration, store: &Store) -> Result<()> {
        let interval = (store.options.replay_retention / SAVES_PER_RETENTION)
            .clamp(MIN_SAVE_INTERVAL, MAX_SAVE_INTERVAL);
        if now < *self.saved_at.get_or_insert(now) + interval || self.ages.is_empty() {
            return Ok(());
        }
        self.saved_at = Some(now);
        let content = get_envelope(store).encode_value(&self.ages);
        store.directory.replace_file(FileName::StableAges, &[&content]).map(drop)
    }
}

fn get_envelope(store: &Store) -> Envelope<'_> {
    Envelope { magic: MAGIC, salt: &store.identity.salt }
}
