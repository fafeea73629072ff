//! D3: links the copies that no log has linked.
//!
//! If a disk is lost before it has caught up with the previous one, each of their generations may end
//! with a copy that the other lacks. A later log can skip both.

use std::collections::HashMap;
use std::sync::Arc;

use rivenhall_protocol::{
    Cursor, Delivery, Digest, DuplicateRun, Height, MessageId, NodeId, Sequence,
};

use super::Archive;
use super::layout::{Generation, Layout};
use crate::error::Result;
use crate::reader::StoreReader;

impl Archive {
    /// Deliveries with those links, for a replay from `cursor`. Reads nothing unless two generations
    /// diverge below the floor.
    pub(crate) fn derive_links(
        &self,
        reader: &StoreReader,
        cursor: &Cursor,
    ) -> Result<Vec<Delivery>> {
        let (layout, floor) = (self.get_layout()?, reader.get_floor_cursor());
        let mut deliveries = Vec::new();
        for (index, newer) in layout.generations.iter().enumerate() {
            for older in &layout.generations[..index] {
                if may_have_unlinked_copies(&layout, [older, newer], cursor, &floor) {
                    for chain in self.committee.node_ids() {
                        for &sibling in self.committee.get_firm_of(chain) {
                            deliveries.extend(self.link_copies(
                                reader,
                                (older, sibling),
                                (newer, chain),
                            )?);
                        }
                    }
                }
            }
        }
        Ok(deliveries)
    }

    fn link_copies(
        &self,
        reader: &StoreReader,
        older: (&Generation, NodeId),
        newer: (&Generation, NodeId),
    ) -> Result<Vec<Delivery>> {
        let mut originals = HashMap::new();
        for (delivery, fingerprints) in self.load_concurrent_batches(reader, older, newer)? {
            let ids = (delivery.first_sequence.0..)
                .map(|sequence| MessageId { sender: delivery.chain, sequence: Sequence(sequence) });
            originals.extend(fingerprints.iter().map(|it| it.0).zip(ids));
        }
        let mut deliveries = Vec::new();
        for (delivery, fingerprints) in self.load_concurrent_batches(reader, newer, older)? {
            let messages = fingerprints.iter().zip((delivery.first_sequence.0..).map(Sequence));
            let duplicates =
                Vec::from_iter(messages.filter_map(|(fingerprint, first_sequence)| {
                    let original = *originals.get(&fingerprint.0)?;
                    Some(DuplicateRun { first_sequence, original, count: 1 })
                }));
            if !duplicates.is_empty() {
                deliveries.push(Delivery { duplicates, ..delivery });
            }
        }
        Ok(deliveries)
    }

    /// The batches of `chain` that `own` has beyond the end of `other`, with their fingerprints, as far
    /// as they may be copies of what `other` has of `sibling` beyond the end of `own`.
    fn load_concurrent_batches(
        &self,
        reader: &StoreReader,
        (own, chain): (&Generation, NodeId),
        (other, sibling): (&Generation, NodeId),
    ) -> Result<Vec<(Delivery, Arc<[Digest]>)>> {
        let (sibling_height, mut batches) = (other.end.get_chain(sibling).height, Vec::new());
        if sibling_height <= own.end.get_chain(sibling).height {
            return Ok(batches);
        }
        let start = own.base.get_chain(chain).height.max(other.end.get_chain(chain).height);
        for height in (start.0 + 1..=own.end.get_chain(chain).height.0).map(Height) {
            let delivery = reader.locate_archived(chain, |it| it.height >= height)?;
            let (header, fingerprints) = delivery.load_fingerprints()?;
            // D2: a batch has no copy of a message that it depends on.
            if header.dependencies[sibling] >= sibling_height {
                break;
            }
            batches.push((Delivery::clone(&delivery), fingerprints));
        }
        Ok(batches)
    }
}

/// Whether each of `pair` has messages within `floor` that the other lacks, no generation has all of
/// those, and `cursor` does not cover them all.
fn may_have_unlinked_copies(
    layout: &Layout,
    pair: [&Generation; 2],
    cursor: &Cursor,
    floor: &Cursor,
) -> bool {
    let [first, second] = pair.map(|it| it.end.to_cursor().intersect(floor));
    let (start, end) =
        (first.intersect(&second), first.entries().chain(second.entries()).collect());
    ![&first, &second, cursor].iter().any(|it| it.includes(&end))
        && !(layout.generations.iter()).any(|it| {
            start.includes(&it.base.to_floor_cursor()) && it.end.to_cursor().includes(&end)
        })
}
