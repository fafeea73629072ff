//! What stays in memory of one chain's delivered messages, and when the rest may be dropped (D4).
//!
//! All of it is a function of the delivered heights: neither the order of deliveries nor a clock
//! enters. Nodes therefore agree on it at any position, and can attest it (G5).

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::membership::committee::Committee;
use crate::state::paged_map::PagedMap;
use crate::types::header::Header;
use crate::types::ids::{Height, NodeId, Sequence};
use crate::types::names::ProducerKey;
use crate::types::summary::ProducerRun;

/// The count of needed digests is too high by at most this fraction of its limit.
const SAMPLES_PER_LIMIT: u64 = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Producers {
    /// Each producer's highest number in this chain.
    numbers: PagedMap<ProducerKey, u64>,
    /// The last sequence at some heights. Dependencies are heights, and the limit counts messages.
    samples: VecDeque<(Height, Sequence)>,
    /// The last sample whose digests are released.
    released_sequence: Sequence,
}

/// What the delivered headers of a firm rule out for all its later batches.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Horizon {
    /// Every other chain of the firm depends on this height or is closed, so no copy can follow.
    pub(crate) height: Height,
    /// No chain of the firm may use a producer that was created earlier.
    pub(crate) expiry_unix_ms: u64,
}

impl Horizon {
    pub(crate) fn new<'a>(
        committee: &Committee,
        chain: NodeId,
        get_header: impl Fn(NodeId) -> Option<&'a Header>,
    ) -> Self {
        let mut horizon = Self { height: Height(u64::MAX), expiry_unix_ms: u64::MAX };
        for &node in committee.get_firm_of(chain) {
            let Some(header) = get_header(node) else {
                return Self { height: Height(0), expiry_unix_ms: 0 };
            };
            // O7: every message of that chain is delivered.
            if node != chain && header.is_closing() {
                continue;
            }
            let height = if node == chain { header.height } else { header.dependencies[chain] };
            horizon.height = horizon.height.min(height);
            horizon.expiry_unix_ms = horizon.expiry_unix_ms.min(header.producer_expiry_unix_ms);
        }
        horizon
    }
}

impl Producers {
    pub(crate) fn get_highest_number(&self, producer: ProducerKey) -> u64 {
        self.numbers.get(producer).unwrap_or(0)
    }

    pub(crate) fn producer_count(&self) -> usize {
        self.numbers.len()
    }

    /// D4: how many digests up to `sequence` are needed.
    pub(crate) fn count_needed_digests(&self, sequence: Sequence) -> u64 {
        sequence.0.saturating_sub(self.released_sequence.0)
    }

    /// The latest creation time of an unnamed producer that is before `unix_ms`.
    pub(crate) fn find_creation_before(&self, unix_ms: u64) -> Option<u64> {
        Some(self.numbers.find_key_before(ProducerKey::new_lowest(unix_ms))?.created_unix_ms())
    }

    pub(crate) fn insert_batch(
        &mut self,
        committee: &Committee,
        height: Height,
        runs: &[ProducerRun],
    ) {
        let (Some(first), Some(last)) = (runs.first(), runs.last()) else { return };
        for run in runs {
            let number = self.numbers.get_or_insert_default(run.producer);
            *number = run.last_number().max(*number);
        }
        let interval = committee.genesis().limits().max_needed_digests.div_ceil(SAMPLES_PER_LIMIT);
        let last_sequence = last.get_sequence(last.last_number());
        if (first.first_sequence.0 - 1) / interval < last_sequence.0 / interval {
            self.samples.push_back((height, last_sequence));
        }
    }

    pub(crate) fn apply_horizon(&mut self, horizon: Horizon) {
        while let Some((_, sequence)) = self.samples.pop_front_if(|it| it.0 <= horizon.height) {
            self.released_sequence = sequence;
        }
        self.numbers.remove_keys_before(ProducerKey::new_lowest(horizon.expiry_unix_ms));
    }
}
