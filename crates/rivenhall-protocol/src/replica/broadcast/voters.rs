//! The signers whose newest ack votes for a stored batch of one chain.
//!
//! An ack is in the CPU's cache when it arrives, and no longer when a quorum needs it. So its tips
//! are compared on arrival, and the quorum search reads one bit per signer.

use std::collections::VecDeque;
use std::fmt;

use crate::state::Chain;
use crate::types::header::Tip;
use crate::types::ids::{Height, NodeId};

#[derive(Clone)]
pub(super) struct Voters {
    /// The stored batches above `certified_height`, at the last [`Self::update_tips`].
    tips: VecDeque<Tip>,
    certified_height: Height,
    /// By signer. A clear bit proves nothing, because the batch may have arrived after the ack.
    bits: Vec<u64>,
    /// No quorum exists before this many more acks have voted for one of `tips`.
    pub(super) missing_count: usize,
}

impl Voters {
    pub(super) fn new(node_count: usize) -> Self {
        let bits = vec![0; node_count.div_ceil(64)];
        Self { tips: VecDeque::new(), certified_height: Height(0), bits, missing_count: 0 }
    }

    /// Must run after a change of `chain`, before [`Self::get_vote`].
    pub(super) fn update_tips(&mut self, chain: &Chain) {
        self.certified_height = chain.certified_height();
        while self.tips.pop_front_if(|tip| tip.height <= self.certified_height).is_some() {}
        // A digest covers the ancestors, so the last tip reveals any replacement of the branch (B4).
        let is_stored =
            |&tip: &Tip| chain.get_pending(tip.height).is_some_and(|it| it.header.tip() == tip);
        if !self.tips.back().is_none_or(is_stored) {
            self.tips.clear();
            self.bits.fill(0);
            self.missing_count = 0;
        }
        for batch in chain.uncertified_batches().skip(self.tips.len()) {
            self.tips.push_back(batch.header.tip());
            self.missing_count = 0;
        }
    }

    /// `vote` is the tip of the signer's newest ack, unless that only reports it. Returns whether it
    /// is a stored batch.
    #[inline]
    pub(super) fn set_vote(&mut self, signer: NodeId, vote: Option<&Tip>) -> bool {
        let is_stored = vote.is_some_and(|tip| self.get_tip(tip.height) == Some(tip));
        let (word, shift) = (&mut self.bits[signer.index() / 64], signer.index() % 64);
        *word = *word & !(1 << shift) | u64::from(is_stored) << shift;
        self.missing_count = self.missing_count.saturating_sub(is_stored.into());
        is_stored
    }

    /// The stored, uncertified batch that the signer's newest ack is known to vote for. `height` is
    /// that of the ack's tip.
    pub(super) fn get_vote(&self, signer: NodeId, height: Height) -> Option<&Tip> {
        self.get_tip(height)
            .filter(|_| self.bits[signer.index() / 64] >> (signer.index() % 64) & 1 == 1)
    }

    /// The highest height that is stored or certified.
    pub(super) fn get_last_height(&self) -> Height {
        self.certified_height + self.tips.len()
    }

    fn get_tip(&self, height: Height) -> Option<&Tip> {
        self.tips.get(height.count_above(self.certified_height).checked_sub(1)?)
    }
}

/// Omits everything, because the model checker identifies a replica's state by this text, and this
/// cache changes no decision.
impl fmt::Debug for Voters {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Voters").finish_non_exhaustive()
    }
}
