//! Finds the message with a producer's number among consecutive segments or chunks.

use std::collections::BTreeMap;
use std::ops::Range;

use rivenhall_protocol::{Delivery, MessageId, NodeId, ProducerKey};

use crate::error::Result;
use crate::index::IndexedDelivery;

#[derive(Clone, Copy)]
pub(crate) struct NumberQuery<'a> {
    /// The nodes of the producer's firm.
    pub(crate) chains: &'a [NodeId],
    pub(crate) producer: ProducerKey,
    pub(crate) number: u64,
}

/// What one segment or chunk has of the producer. A higher value says more.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Probe {
    Nothing,
    /// It may be wrong, and only orders the search.
    LowerNumber,
    Found(MessageId),
}

/// Probes every one of `parts` until one has the message. Numbers are delivered in order (D5), so
/// this is a binary search if most parts have the producer.
pub(crate) fn search_parts(
    parts: Range<u64>,
    mut probe_part: impl FnMut(u64) -> Result<Probe>,
) -> Result<Option<MessageId>> {
    let mut pending = vec![parts];
    while let Some(parts) = pending.pop() {
        if parts.is_empty() {
            continue;
        }
        let middle = parts.start.midpoint(parts.end);
        let (earlier, later) = (parts.start..middle, middle + 1..parts.end);
        pending.extend(match probe_part(middle)? {
            Probe::Found(id) => return Ok(Some(id)),
            Probe::LowerNumber => [earlier, later],
            Probe::Nothing => [later, earlier],
        });
    }
    Ok(None)
}

/// The truncated fields of every run of an index, by chain. Adding one costs no hash and no search,
/// and a scan reads a fifth of what the runs take.
#[derive(Default)]
pub(crate) struct RunDigests(BTreeMap<NodeId, Vec<RunDigest>>);

struct RunDigest {
    producer_tag: u16,
    /// A batch has at most 65,536 messages.
    last_offset: u16,
    first_number: u32,
    delivery_position: u32,
}

impl RunDigests {
    /// A scan of this many digests holds the catalog's lock for about 50 µs.
    const SLICE_LENGTH: usize = 1 << 16;

    pub(crate) fn add_delivery(&mut self, delivery: &Delivery, delivery_position: u32) {
        let digests = delivery.producers.iter().map(|run| RunDigest {
            producer_tag: get_tag(run.producer),
            last_offset: run.count.wrapping_sub(1) as u16,
            first_number: run.first_number as u32,
            delivery_position,
        });
        self.0.entry(delivery.chain).or_default().extend(digests);
    }

    pub(crate) fn run_count(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    pub(crate) fn estimate_memory_bytes(&self) -> usize {
        self.run_count() * size_of::<RunDigest>()
    }

    /// Scans one slice of each chain's digests. `None` if `slice_index` is beyond them all.
    pub(crate) fn probe_slice(
        &self,
        deliveries: &[IndexedDelivery],
        NumberQuery { chains, producer, number }: NumberQuery,
        slice_index: usize,
    ) -> Option<Probe> {
        let get_slice = |chain| self.0.get(chain)?.chunks(Self::SLICE_LENGTH).nth(slice_index);
        let probe_run = |digest: &RunDigest| {
            let offset = (number as u32).wrapping_sub(digest.first_number);
            if offset > digest.last_offset.into() {
                return if offset.cast_signed() > 0 { Probe::LowerNumber } else { Probe::Nothing };
            }
            let Delivery { chain, producers, .. } =
                &*deliveries[digest.delivery_position as usize].delivery;
            let run = producers.iter().find(|run| {
                run.producer == producer && (run.first_number..=run.last_number()).contains(&number)
            });
            run.map_or(Probe::Nothing, |run| {
                Probe::Found(MessageId { sender: *chain, sequence: run.get_sequence(number) })
            })
        };
        let probe_digests = |digests: &[RunDigest]| {
            let candidates = digests.iter().filter(|it| it.producer_tag == get_tag(producer));
            candidates.map(probe_run).max().unwrap_or(Probe::Nothing)
        };
        chains.iter().filter_map(get_slice).map(probe_digests).max()
    }
}

/// Combines the results of [`RunDigests::probe_slice`].
pub(crate) fn probe_slices(
    mut probe_slice: impl FnMut(usize) -> Result<Option<Probe>>,
) -> Result<Probe> {
    let (mut result, mut slice_index) = (Probe::Nothing, 0);
    while !matches!(result, Probe::Found(_))
        && let Some(probe) = probe_slice(slice_index)?
    {
        (result, slice_index) = (result.max(probe), slice_index + 1);
    }
    Ok(result)
}

fn get_tag(producer: ProducerKey) -> u16 {
    u16::from_le_bytes([producer.hash[0], producer.hash[1]])
}
