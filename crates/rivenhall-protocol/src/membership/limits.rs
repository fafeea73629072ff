//! The limits that all members enforce.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::crypto::Digest;
use crate::types::error::InvalidInput;
use crate::types::message::MAX_METADATA_BYTES;
use crate::wire::codec;

const MAX_NAME_QUOTA: u64 = 1 << 24;

/// Limits that decide whether a batch is well formed, so the committee digest covers them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub max_payload_bytes: usize,
    pub max_batch_bytes: usize,
    pub max_batch_messages: usize,
    /// It has no effect. The digests of existing committees cover it.
    pub max_needed_digests: u64,
    /// D4: the named and unexpired producers of all chains. Each chain has an equal share.
    pub max_producers: usize,
    /// B2: how many undelivered batches a chain may have.
    pub window_batches: usize,
    /// B2: how many undelivered bytes a chain may have, unless `min_disk_budget_bytes` allows more.
    pub window_bytes: usize,
    /// G2: a range ends once its bodies reach this size, or after `window_batches` batches.
    pub range_bytes: usize,
    /// D4: by firm, how many named producers its nodes may create together. They then do not count
    /// for `max_producers`.
    pub name_quotas: BTreeMap<String, u64>,
    /// B2: the disk budget that every node has at least, which enlarges the windows. This field and
    /// the previous one are the last, for [`Self::encode_for_digest`].
    pub min_disk_budget_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        // The windows let one sender keep 100 MB/s, or a batch every 2 ms, in flight for a
        // 300 ms round trip.
        Self {
            max_payload_bytes: 1 << 20,
            max_batch_bytes: 2 << 20,
            max_batch_messages: 2048,
            max_needed_digests: 100_000_000,
            // Liars can fill a third of this, which takes about 110 MB of memory.
            max_producers: 1 << 22,
            window_batches: 256,
            window_bytes: 32 << 20,
            // At 64 nodes, a shard is then six times as large as the certificate beside it.
            range_bytes: 2 << 20,
            name_quotas: BTreeMap::new(),
            min_disk_budget_bytes: 0,
        }
    }
}

impl Limits {
    /// The highest valid `max_payload_bytes`.
    pub const MAX_PAYLOAD_BYTES: usize = 8 << 20;

    pub(super) fn compute_maximum(&self, other: &Self) -> Self {
        Self {
            max_payload_bytes: self.max_payload_bytes.max(other.max_payload_bytes),
            max_batch_bytes: self.max_batch_bytes.max(other.max_batch_bytes),
            max_batch_messages: self.max_batch_messages.max(other.max_batch_messages),
            max_needed_digests: self.max_needed_digests.max(other.max_needed_digests),
            max_producers: self.max_producers.max(other.max_producers),
            window_batches: self.window_batches.max(other.window_batches),
            window_bytes: self.window_bytes.max(other.window_bytes),
            range_bytes: self.range_bytes.max(other.range_bytes),
            // No bound on an encoding depends on them.
            name_quotas: other.name_quotas.clone(),
            min_disk_budget_bytes: other.min_disk_budget_bytes,
        }
    }

    /// Without quotas and a minimum budget, this is the encoding that the digests of released committees cover.
    pub(super) fn encode_for_digest(&self) -> Vec<u8> {
        let mut bytes = codec::encode(self);
        if self.name_quotas.is_empty() && self.min_disk_budget_bytes == 0 {
            let added_fields = (&self.name_quotas, self.min_disk_budget_bytes);
            bytes.truncate(bytes.len() - codec::encode(&added_fields).len());
        }
        bytes
    }

    /// Validates `name_quotas` for a committee whose firms satisfy `is_firm`.
    pub(super) fn validate_quotas(
        &self,
        is_firm: impl Fn(&str) -> bool,
    ) -> Result<(), InvalidInput> {
        match self
            .name_quotas
            .iter()
            .find(|&(firm, &quota)| !is_firm(firm) || quota > MAX_NAME_QUOTA)
        {
            None => Ok(()),
            Some((firm, quota)) => Err(InvalidInput::new(
                "name_quotas",
                format!("{firm} = {quota}"),
                format!("expected a firm of the committee, and at most {MAX_NAME_QUOTA}"),
            )),
        }
    }

    pub(super) fn validate(&self) -> Result<(), InvalidInput> {
        let check_range = |parameter, value: usize, minimum: usize, maximum: usize| {
            if (minimum..=maximum).contains(&value) {
                return Ok(());
            }
            Err(InvalidInput::new(parameter, value, format!("expected {minimum} to {maximum}")))
        };
        check_range("max_payload_bytes", self.max_payload_bytes, 1, Self::MAX_PAYLOAD_BYTES)?;
        let one_message_bytes = size_of::<Digest>() + MAX_METADATA_BYTES + self.max_payload_bytes;
        check_range("max_batch_bytes", self.max_batch_bytes, one_message_bytes, 16 << 20)?;
        check_range("max_batch_messages", self.max_batch_messages, 1, 1 << 16)?;
        check_range("max_needed_digests", self.max_needed_digests as usize, 1, 1 << 40)?;
        check_range("max_producers", self.max_producers, 1, 1 << 26)?;
        check_range("min_disk_budget_bytes", self.min_disk_budget_bytes as usize, 0, 1 << 40)?;
        check_range("window_batches", self.window_batches, 1, 1 << 12)?;
        check_range("range_bytes", self.range_bytes, 1, 16 << 20)?;
        check_range("window_bytes", self.window_bytes, self.max_batch_bytes, 1 << 30)
    }
}
