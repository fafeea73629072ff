//! An index from each uncertified tip to the queued acks that vote for it.
//!
//! An ack is in the CPU's cache when it arrives, and no longer when a quorum needs it. So its votes are
//! indexed in that step, whether or not their batches are stored, and a quorum search reads no ack,
//! however far the acks are ahead of the batches (`journal/decisions/ack-cost.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use super::ack_queues::{AckId, AckQueues, list_exclusions};
use crate::crypto::Digest;
use crate::membership::committee::Committee;
use crate::state::{Chain, DurableState};
use crate::types::ack::VerifiedAck;
use crate::types::header::Tip;
use crate::types::ids::{Height, Incarnation, NodeId};
use crate::wire::tip_dictionary::count_stream_slots;

/// Per signer and chain, the votes that a node without lag holds at most.
const MIN_PRUNING_THRESHOLD: usize = 4;

/// Acks are indexed together, so that they share the cache misses of each chain. More would exceed
/// the streams that a CPU prefetches.
const MAX_UNINDEXED_COUNT: usize = 16;

/// A [`Tip`] that is ordered by its height first.
type TipKey = (Height, Incarnation, Digest);

fn to_key(tip: Tip) -> TipKey {
    (tip.height, tip.incarnation, tip.digest)
}

#[derive(Clone, Default)]
struct TipVotes {
    key: TipKey,
    ids: Vec<AckId>,
}

#[derive(Clone, Default)]
struct ChainVotes {
    /// In the order of their arrival. Some may have left their queue.
    acks: BTreeMap<TipKey, Vec<AckId>>,
    /// Later votes, by their height modulo a power of two. They move to `acks` only when another tip
    /// needs their buffer, so a node without lag allocates nothing for a vote.
    buffers: Box<[TipVotes]>,
    /// In both.
    vote_count: usize,
    pruning_threshold: usize,
    /// These two are as of the last [`VoteIndex::update_chain`].
    certified_height: Height,
    stored_tip: Tip,
    /// One bit per signer that may have a vote for a stored batch, and how many are set.
    voters: Box<[u64]>,
    voter_count: usize,
    /// After a failed search, no quorum exists before this many more such votes have arrived.
    missing_count: usize,
}

impl ChainVotes {
    #[inline]
    fn get_buffer_index(&self, height: Height) -> usize {
        height.0 as usize & (self.buffers.len() - 1)
    }

    #[inline]
    fn insert_vote(&mut self, tip: Tip, id: AckId) {
        let index = self.get_buffer_index(tip.height);
        if self.buffers[index].key != to_key(tip) {
            self.flush_buffer(index);
            self.buffers[index].key = to_key(tip);
        }
        self.buffers[index].ids.push(id);
        self.vote_count += 1;
    }

    fn flush_buffer(&mut self, index: usize) {
        let TipVotes { key, ids } = &mut self.buffers[index];
        if !ids.is_empty() {
            self.acks.entry(*key).or_default().append(ids);
        }
    }

    /// The votes for `tip`, newest first.
    fn list_votes(&self, tip: Tip) -> impl Iterator<Item = AckId> {
        let buffer = &self.buffers[self.get_buffer_index(tip.height)];
        let buffered = if buffer.key == to_key(tip) { &buffer.ids[..] } else { &[] };
        let earlier = self.acks.get(&to_key(tip)).map_or(&[][..], Vec::as_slice);
        buffered.iter().rev().chain(earlier.iter().rev()).copied()
    }

    fn remove_certified(&mut self, certified_height: Height) {
        let heights = self.certified_height.next().0..=certified_height.0;
        for height in heights.take(self.buffers.len()) {
            let buffer = &mut self.buffers[self.get_buffer_index(Height(height))];
            if buffer.key.0 <= certified_height {
                self.vote_count -= buffer.ids.len();
                buffer.ids.clear();
            }
        }
        while let Some(entry) = self.acks.first_entry().filter(|it| it.key().0 <= certified_height)
        {
            self.vote_count -= entry.remove().len();
        }
        self.certified_height = certified_height;
    }

    /// Adds the votes for the uncertified batches of `chain`, without the first `counted_count`.
    fn count_voters(&mut self, chain: &Chain, counted_count: usize) {
        let mut voters = std::mem::take(&mut self.voters);
        for batch in chain.uncertified_batches().skip(counted_count) {
            self.list_votes(batch.header.tip())
                .for_each(|id| _ = set_bit(&mut voters, id.signer()));
        }
        self.voter_count = voters.iter().map(|word| word.count_ones() as usize).sum();
        (self.voters, self.missing_count) = (voters, 0);
    }

    fn may_have_quorum(&self, quorum: usize) -> bool {
        self.voter_count >= quorum && self.missing_count == 0
    }

    /// R4: removes the votes of acks that have left their queue, and those that a later ack repeats
    /// with the same epoch and incarnations.
    fn prune_votes(&mut self, queues: &mut AckQueues, node_count: usize) {
        (0..self.buffers.len()).for_each(|index| self.flush_buffer(index));
        // By signer: the tip and the statement of its last kept vote.
        let mut kept = vec![None; node_count];
        self.acks.retain(|key, ids| {
            ids.reverse();
            ids.retain(|&id| {
                queues.get_mut(id).is_some_and(|queued| {
                    let statement = queued.ack.statement.clone();
                    let later = kept[id.signer().index()].replace((*key, statement.clone()));
                    later.is_none_or(|it| {
                        it.0 != *key
                            || (it.1.epoch, &it.1.incarnations)
                                != (statement.epoch, &statement.incarnations)
                    })
                })
            });
            ids.reverse();
            !ids.is_empty()
        });
        self.vote_count = self.acks.values().map(Vec::len).sum();
        self.pruning_threshold = (self.vote_count * 3 / 2).max(MIN_PRUNING_THRESHOLD * node_count);
    }
}

#[derive(Clone)]
pub(super) struct VoteIndex {
    /// These two are indexed by chain.
    chains: Vec<ChainVotes>,
    stored_heights: Vec<Height>,
    /// The chains on which a recent ack may have completed a quorum.
    candidates: BTreeSet<NodeId>,
    quorum: usize,
    unindexed_acks: Vec<(Arc<VerifiedAck>, AckId)>,
}

impl VoteIndex {
    pub(super) fn new(committee: &Committee) -> Self {
        let node_count = committee.size();
        let voters = vec![0; node_count.div_ceil(64)].into();
        let buffers = vec![TipVotes::default(); count_stream_slots(node_count)].into();
        Self {
            chains: vec![ChainVotes { buffers, voters, ..ChainVotes::default() }; node_count],
            stored_heights: vec![Height(0); node_count],
            candidates: BTreeSet::new(),
            quorum: committee.quorum(),
            unindexed_acks: Vec::new(),
        }
    }

    /// By chain, the highest height that is stored or certified.
    pub(super) fn stored_heights(&self) -> &[Height] {
        &self.stored_heights
    }

    pub(super) fn take_candidates(&mut self, queues: &mut AckQueues) -> BTreeSet<NodeId> {
        self.index_votes(queues);
        std::mem::take(&mut self.candidates)
    }

    /// Makes every chain a candidate.
    pub(super) fn reset_missing_counts(&mut self, quorum: usize) {
        self.quorum = quorum;
        self.chains.iter_mut().for_each(|votes| votes.missing_count = 0);
        self.candidates.extend((0..self.chains.len() as u16).map(NodeId));
    }

    /// `ack` is in `queues` as `id`. Its votes count from the next [`Self::take_candidates`] on.
    pub(super) fn push_ack(&mut self, ack: Arc<VerifiedAck>, id: AckId, queues: &mut AckQueues) {
        self.unindexed_acks.extend((!ack.statement.is_final).then_some((ack, id)));
        if self.unindexed_acks.len() == MAX_UNINDEXED_COUNT {
            self.index_votes(queues);
        }
    }

    fn index_votes(&mut self, queues: &mut AckQueues) {
        if self.unindexed_acks.is_empty() {
            return;
        }
        let acks = Vec::from_iter(self.unindexed_acks.iter().map(|(ack, id)| (&ack.tips, *id)));
        let node_count = self.chains.len();
        for ((votes, &stored_height), index) in
            self.chains.iter_mut().zip(&self.stored_heights).zip(0..)
        {
            let (chain, mut has_stored_vote) = (NodeId(index), false);
            for &(tips, id) in &acks {
                let entry = tips.get_entry(chain);
                let is_report = !entry.is_vote();
                if is_report || entry.tip.height <= votes.certified_height {
                    continue;
                }
                votes.insert_vote(entry.tip, id);
                // A batch that is stored later adds its chain to the work list.
                if entry.tip.height <= stored_height {
                    votes.missing_count = votes.missing_count.saturating_sub(1);
                    votes.voter_count += usize::from(set_bit(&mut votes.voters, id.signer()));
                    has_stored_vote = true;
                }
            }
            if votes.vote_count > votes.pruning_threshold {
                votes.prune_votes(queues, node_count);
            }
            if has_stored_vote && votes.may_have_quorum(self.quorum) {
                self.candidates.insert(chain);
            }
        }
        self.unindexed_acks.clear();
    }

    /// Must run after each change of the chain of `sender`. Returns whether it may have a new quorum.
    pub(super) fn update_chain(&mut self, sender: NodeId, state: &DurableState) -> bool {
        let (chain, votes) = (state.get_chain(sender), &mut self.chains[sender.index()]);
        let (certified_height, stored) =
            (chain.certified_height(), Tip::from_header(chain.stored_header()));
        self.stored_heights[sender.index()] = stored.height.max(certified_height);
        let previous = std::mem::replace(&mut votes.stored_tip, stored);
        let has_certified = votes.certified_height != certified_height;
        if has_certified || previous != stored {
            let mut counted_count = previous.height.count_above(certified_height);
            if has_certified || !chain.is_pending(previous) {
                votes.remove_certified(certified_height);
                votes.voters.fill(0);
                counted_count = 0;
            }
            votes.count_voters(chain, counted_count);
        }
        votes.may_have_quorum(self.quorum) && stored.height > certified_height
    }

    /// The q highest votes for stored batches of `sender`, highest first. If there are none without
    /// exclusions, it tries without the acks of `excluded` (B8).
    pub(super) fn find_quorum(
        &mut self,
        sender: NodeId,
        excluded: &[NodeId],
        queues: &mut AckQueues,
        state: &DurableState,
    ) -> Option<Vec<(Height, AckId)>> {
        let (votes, quorum) = (&mut self.chains[sender.index()], self.quorum);
        // M1: a certificate has no header of a later epoch than its acks, and is within their limit.
        let committee = state.entered_committee();
        let list_stored = || {
            let batches = state
                .get_chain(sender)
                .uncertified_batches()
                .take(committee.max_certificate_headers());
            batches.take_while(|it| it.header.epoch <= committee.epoch()).map(|it| it.header.tip())
        };
        let has_votes = |&tip: &Tip| votes.list_votes(tip).next().is_some();
        let tips = Vec::from_iter(list_stored().filter(has_votes));
        let mut max_count = 0;
        for excluded in list_exclusions(excluded) {
            // B8: one sender incarnation. It never falls along a chain.
            for group in tips.chunk_by(|low, high| low.incarnation == high.incarnation).rev() {
                let selected = select_votes(votes, group, excluded, queues, state);
                if selected.len() == quorum {
                    return Some(selected);
                }
                max_count = max_count.max(selected.len());
            }
        }
        votes.missing_count = quorum - max_count;
        None
    }
}

/// Returns whether the bit of `node` was clear.
#[inline]
fn set_bit(words: &mut [u64], node: NodeId) -> bool {
    let (word, bit) = (&mut words[node.index() / 64], 1 << (node.index() % 64));
    std::mem::replace(word, *word | bit) & bit == 0
}

/// Each signer's highest vote for one of the ascending `tips`, in its newest ack that satisfies B8.
/// Returns the q highest of those.
fn select_votes(
    index: &ChainVotes,
    tips: &[Tip],
    excluded: &[NodeId],
    queues: &mut AckQueues,
    state: &DurableState,
) -> Vec<(Height, AckId)> {
    let (node_count, quorum) = (state.committee().size(), state.entered_committee().quorum());
    let (mut votes, mut has_voted) = (Vec::with_capacity(node_count), vec![false; node_count]);
    for &tip in tips.iter().rev() {
        let higher_count = votes.len();
        for id in index.list_votes(tip) {
            let has_voted = &mut has_voted[id.signer().index()];
            if !*has_voted && queues.get_mut(id).is_some_and(|it| it.is_current(excluded, state)) {
                *has_voted = true;
                votes.push((tip.height, id));
            }
        }
        if votes.len() >= quorum {
            // The result does not depend on the order of arrival.
            let last_index = quorum - higher_count - 1;
            votes[higher_count..].select_nth_unstable_by_key(last_index, |(_, id)| id.signer());
            votes.truncate(quorum);
            break;
        }
    }
    votes
}

/// Omits everything, because the model checker identifies a replica's state by this text, and this
/// index changes no decision.
impl fmt::Debug for VoteIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("VoteIndex").finish_non_exhaustive()
    }
}
