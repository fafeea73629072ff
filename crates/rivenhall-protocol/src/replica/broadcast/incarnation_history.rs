//! B4: the openings that lead to the highest incarnation seen of one chain.
//!
//! An opening that a higher one has abandoned stays valid. Without this memory, a liar could replay
//! it to displace the higher one's ancestors as often as they are fetched.

use crate::state::Chain;
use crate::types::header::{Evidence, Header, SignedHeader, Slot};
use crate::types::ids::Incarnation;
use crate::types::opening::Opening;

#[derive(Clone, Debug, Default)]
pub(crate) struct IncarnationHistory {
    /// Each opening with its parent's slot. The next opens the incarnation of that slot.
    openings: Vec<(SignedHeader, Slot)>,
}

impl IncarnationHistory {
    pub(crate) fn insert_opening(
        &mut self,
        header: &SignedHeader,
        opening: &Opening,
        max_opening_count: usize,
    ) {
        if self.openings.first().is_some_and(|(first, _)| first.incarnation < header.incarnation) {
            self.openings.clear();
        }
        if self.openings.last().is_none_or(|(_, parent)| parent.0 == header.incarnation)
            && opening.parent_incarnation < header.incarnation
            && self.openings.len() < max_opening_count
        {
            self.openings.push((header.clone(), opening.get_parent_slot(header)));
        }
    }

    /// The incarnation and the parent's slot of each remembered opening, and of each in `chain`.
    pub(crate) fn list_openings<'a>(
        &'a self,
        chain: &'a Chain,
    ) -> impl Iterator<Item = (Incarnation, Slot)> {
        let stored = chain.pending_openings().map(|it| (&it.header, chain.get_parent_slot(it)));
        let remembered = self.openings.iter().map(|(header, parent_slot)| (header, *parent_slot));
        remembered.chain(stored).map(|(header, parent_slot)| (header.incarnation, parent_slot))
    }

    /// Whether `header` is of a lower incarnation than an opening, and above its parent. A still
    /// higher opening can revive it, so a certificate takes precedence.
    pub(crate) fn is_abandoned(&self, header: &Header, chain: &Chain) -> bool {
        header.height > chain.certified_height()
            && self.openings.iter().any(|(opening, parent)| {
                header.incarnation < opening.incarnation && header.tip().slot() > *parent
            })
    }

    /// B7: a remembered opening need not be stored, so the chain may not reveal a second one.
    pub(crate) fn find_equivocation(&self, header: &SignedHeader) -> Option<Evidence> {
        self.openings.iter().find_map(|(opening, _)| Evidence::new(opening, header))
    }
}
