//! What stays in memory of one chain's delivered messages, and when it is dropped (O9).
//!
//! All of it is a function of the delivered heights: neither the order of deliveries nor a clock
//! enters. Nodes therefore agree on it at any position, and can attest it (G5).

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::state::paged_map::PagedMap;
use crate::types::ids::{Height, Sequence};
use crate::types::names::ProducerKey;
use crate::types::summary::ProducerRun;

/// Each producer's highest number in one chain.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Producers {
    numbers: PagedMap<ProducerKey, u64>,
    /// How many keys of `numbers` are named.
    name_count: usize,
}

/// Earlier releases counted fingerprints in these fields, which follow the numbers in the encoding.
type UnusedFields = (Vec<(Height, Sequence)>, Sequence);

impl Producers {
    pub(crate) fn get_highest_number(&self, producer: ProducerKey) -> u64 {
        self.numbers.get(producer).unwrap_or(0)
    }

    pub(crate) fn producer_count(&self) -> usize {
        self.numbers.len()
    }

    pub(crate) fn name_count(&self) -> usize {
        self.name_count
    }

    /// The latest creation time of an unnamed producer that is before `unix_ms`.
    pub(crate) fn find_creation_before(&self, unix_ms: u64) -> Option<u64> {
        Some(self.numbers.find_key_before(ProducerKey::new_lowest(unix_ms))?.created_unix_ms())
    }

    pub(crate) fn insert_batch(&mut self, runs: &[ProducerRun]) {
        for run in runs {
            let number = self.numbers.get_or_insert_default(run.producer);
            self.name_count += usize::from(*number == 0 && run.producer.is_named());
            *number = run.last_number().max(*number);
        }
    }

    pub(crate) fn remove_expired(&mut self, expiry_unix_ms: u64) {
        self.numbers.remove_keys_before(ProducerKey::new_lowest(expiry_unix_ms));
    }
}

impl Serialize for Producers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.numbers, UnusedFields::default()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Producers {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (numbers, _): (PagedMap<ProducerKey, u64>, UnusedFields) =
            Deserialize::deserialize(deserializer)?;
        Ok(Self { name_count: numbers.iter().filter(|(key, _)| key.is_named()).count(), numbers })
    }
}
