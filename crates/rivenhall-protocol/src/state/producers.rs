//! What stays in memory of one chain's delivered messages, and when it is dropped (O9).
//!
//! All of it is a function of the delivered heights: neither the order of deliveries nor a clock
//! enters. Nodes therefore agree on it at any position, and can attest it (G5).

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::membership::committee::Committee;
use crate::state::paged_map::PagedMap;
use crate::types::header::{Header, get_producer_expiry};
use crate::types::ids::{Height, NodeId, Sequence};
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

/// O9: no chain of the firm of `chain` may use an unnamed producer that was created before this time.
pub(crate) fn get_firm_expiry<'a>(
    (chain, committee): (NodeId, &Committee),
    get_header: impl Fn(NodeId) -> Option<&'a Header>,
) -> u64 {
    let firm = committee.get_firm_of(chain).iter().copied();
    let has_ended = |node| committee.is_chain_end(node, get_header(node));
    // An added chain counts once an earlier sibling depends on it. If it counted from its first batch,
    // that batch would not commute with a concurrent one that raises the firm's expiry time.
    let is_counted = |added: NodeId| {
        let earlier = firm.clone().filter(|&it| it < added && !has_ended(it));
        let headers = earlier.filter_map(&get_header).filter(|it| !it.is_closing());
        let dependency = headers.map(|it| it.dependencies[added]).max();
        dependency.map_or(get_header(added).is_some(), |height| height > Height(0))
    };
    // O10: a sealed chain uses nothing any more, and an added one adopts what its node has forgotten.
    let is_ignored = |&node: &NodeId| {
        has_ended(node) || !(committee.genesis().contains(node) || is_counted(node))
    };
    let expiries =
        firm.clone().filter(|it| !is_ignored(it)).map(|it| get_producer_expiry(get_header(it)));
    // After closing batches alone, it would have to refuse every unnamed producer.
    expiries
        .min()
        .filter(|&it| it < u64::MAX || !firm.clone().any(|it| is_ignored(&it)))
        .unwrap_or(0)
}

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
