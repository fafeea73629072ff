//! Every node's recent acks: the quorums that they form, and the heights that they claim.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use super::outbox::Outbox;
use crate::ack::VerifiedAck;
use crate::committee::Committee;
use crate::header::Tip;
use crate::ids::{Height, Incarnation, LogIndex, NodeId};
use crate::logged_ack::AckStream;
use crate::record::{Quorum, Record};
use crate::state::DurableState;

/// Shared equally by the signers (R4). At 64 nodes it holds 400 ms of acks.
const ACK_BUDGET_BYTES: usize = 12 << 20;
/// One chain's entry in an ack, in memory.
const ACK_ENTRY_BYTES: usize = 72;

#[derive(Clone, Debug)]
struct QueuedAck {
    ack: Arc<VerifiedAck>,
    /// A peer's ack is written to the log when a quorum first uses it.
    index: Option<LogIndex>,
}

/// One signer's best ack for a chain.
#[derive(Clone, Copy)]
struct Vote {
    incarnation: Incarnation,
    height: Height,
    signer_index: usize,
    queue_index: usize,
}

/// Unproven heights of one chain, indexed by the node that claims them.
#[derive(Clone, Debug)]
pub(super) struct Claims {
    pub(super) acked: Vec<Height>,
    pub(super) delivered: Vec<Height>,
}

/// How many signers have acked a chain above `floor`, which is at most its certified height.
#[derive(Clone, Debug, Default)]
struct Support {
    floor: Height,
    signer_count: usize,
    /// The last search found no quorum. With the same inputs, none exists until this many acks have
    /// changed. Without that, every ack would cost a search of all queues for each forked chain.
    missing_vote_count: usize,
    searched_inputs: Box<SearchInputs>,
}

/// What a search for a quorum depends on, besides the acks and the floor.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct SearchInputs {
    stored_tip: Tip,
    incarnations: Vec<(NodeId, Incarnation)>,
    recent_announcers: Vec<NodeId>,
}

#[derive(Clone, Debug)]
pub(super) struct Tally {
    /// Indexed by signer, oldest first. Acks can arrive before the batches that they cover, so
    /// with only the newest ones a distant receiver might never hold a quorum that it can link.
    queues: Vec<VecDeque<QueuedAck>>,
    max_queue_length: usize,
    logged_acks: AckStream,
    quorum: usize,
    /// Both are indexed by chain.
    claims: Vec<Claims>,
    supports: Vec<Support>,
    /// The chains on which a recent ack may have completed a quorum.
    candidates: BTreeSet<NodeId>,
}

impl Tally {
    pub(super) fn new(committee: &Committee) -> Self {
        let node_count = committee.size();
        let heights = vec![Height(0); node_count];
        let round_bytes = node_count * node_count * ACK_ENTRY_BYTES;
        Self {
            queues: vec![VecDeque::new(); node_count],
            max_queue_length: (ACK_BUDGET_BYTES / round_bytes).clamp(3, 256),
            claims: vec![Claims { acked: heights.clone(), delivered: heights }; node_count],
            logged_acks: AckStream::default(),
            quorum: committee.quorum(),
            supports: vec![Support::default(); node_count],
            candidates: BTreeSet::new(),
        }
    }

    pub(super) fn take_candidates(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.candidates)
    }

    pub(super) fn get_claims(&self, chain: NodeId) -> &Claims {
        &self.claims[chain.index()]
    }

    pub(super) fn count_acks(&self, signer: NodeId) -> usize {
        self.queues[signer.index()].len()
    }

    pub(super) fn get_newest_ack(&self, signer: NodeId) -> Option<&Arc<VerifiedAck>> {
        self.queues[signer.index()].back().map(|queued| &queued.ack)
    }

    /// Returns whether `ack` is its signer's newest, and ignores it otherwise. `index` is given if
    /// it is in the log.
    pub(super) fn insert_ack(&mut self, ack: Arc<VerifiedAck>, index: Option<LogIndex>) -> bool {
        let signer = ack.signer();
        let newest_version = self.get_newest_ack(signer).map(|newest| newest.statement.version());
        if Some(ack.statement.version()) <= newest_version {
            return false;
        }
        let has_lost_disk = newest_version.is_some_and(|it| it.0 < ack.statement.version().0);
        let previous = self.queues[signer.index()].back().map(|queued| &queued.ack);
        let previous = previous.filter(|it| it.statement.knowledge == ack.statement.knowledge);
        let chains = self.claims.iter_mut().zip(&mut self.supports).zip(&ack.tips).zip(0..);
        for (((claims, support), tip), chain) in chains {
            let old_height = std::mem::replace(&mut claims.acked[signer.index()], tip.height);
            support.signer_count += usize::from(tip.height > support.floor);
            support.signer_count -= usize::from(old_height > support.floor);
            if support.missing_vote_count > 0
                && previous.is_none_or(|it| it.tips[usize::from(chain)] != *tip)
            {
                support.missing_vote_count -= 1;
            }
            if support.signer_count >= self.quorum && tip.height > support.floor {
                self.candidates.insert(NodeId(chain));
            }
            if has_lost_disk {
                claims.delivered[signer.index()] = Height(0);
            }
        }
        self.insert_delivered(signer, &ack.progress.delivered);
        let queue = &mut self.queues[signer.index()];
        if queue.len() == self.max_queue_length {
            queue.pop_front();
        }
        queue.push_back(QueuedAck { ack, index });
        true
    }

    /// The acks in the log that a later quorum may refer to.
    pub(super) fn list_pinned_indexes(&self) -> impl Iterator<Item = LogIndex> {
        let queued = self.queues.iter().flatten().filter_map(|queued| queued.index);
        queued.chain(self.logged_acks.get_last_index())
    }

    /// Unpins the acks up to `last_index`. A peer's ack is written again if a quorum needs it. An
    /// ack of `own_node` is a decision and is written once, so the newest one stays pinned.
    pub(super) fn forget_indexes(&mut self, own_node: NodeId, last_index: LogIndex) {
        self.logged_acks.forget_indexes(last_index);
        let is_old = |queued: &QueuedAck| queued.index.is_some_and(|index| index <= last_index);
        for (signer_index, queue) in self.queues.iter_mut().enumerate() {
            if signer_index == own_node.index() {
                while queue.len() > 1 && queue.pop_front_if(|queued| is_old(queued)).is_some() {}
            } else {
                queue.iter_mut().filter(|it| is_old(it)).for_each(|queued| queued.index = None);
            }
        }
    }

    /// Notes heights that `node` reports as delivered or depends on (R2).
    pub(super) fn insert_delivered(&mut self, node: NodeId, heights: &[Height]) {
        for (claims, &height) in self.claims.iter_mut().zip(heights) {
            let claim = &mut claims.delivered[node.index()];
            *claim = height.max(*claim);
        }
    }

    /// Records the quorum for the highest stored batch of `sender` that has a new one.
    pub(super) fn certify_chain(
        &mut self,
        sender: NodeId,
        recent_announcers: &[NodeId],
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let chain = state.get_chain(sender);
        if self.count_signers_above(sender, chain.certified_height()) < self.quorum
            || chain.stored_height() <= chain.certified_height()
            || !outbox.space.can_store_proof(sender, state)
        {
            return;
        }
        let Some(votes) = self.find_new_quorum(sender, recent_announcers, state) else { return };
        let height = votes[votes.len() - 1].height;
        let batch_count = votes[0].height.count_above(chain.certified_height());
        let batches = chain.uncertified_batches().take(batch_count).map(|it| it.index).collect();
        let mut acks = Vec::with_capacity(votes.len());
        for vote in votes {
            let QueuedAck { ack, index } = &mut self.queues[vote.signer_index][vote.queue_index];
            acks.push(*index.get_or_insert_with(|| {
                let index = LogIndex(state.last_index().0 + 1);
                let ack = self.logged_acks.compress_ack(index, ack, state.committee());
                outbox.append_record(state, Record::PeerAck(ack))
            }));
        }
        outbox
            .append_record(state, Record::Quorum(Quorum { chain: sender, height, batches, acks }));
    }

    fn count_signers_above(&mut self, chain: NodeId, floor: Height) -> usize {
        let (claims, support) = (&self.claims[chain.index()], &mut self.supports[chain.index()]);
        if support.floor != floor {
            let signer_count = claims.acked.iter().filter(|&&height| height > floor).count();
            (support.floor, support.signer_count) = (floor, signer_count);
            support.missing_vote_count = 0;
        }
        support.signer_count
    }

    /// Like [`Self::find_quorum`], but repeats no search that must fail again.
    fn find_new_quorum(
        &mut self,
        sender: NodeId,
        recent_announcers: &[NodeId],
        state: &DurableState,
    ) -> Option<Vec<Vote>> {
        let get_inputs = || SearchInputs {
            stored_tip: Tip::from_header(state.get_chain(sender).stored_header()),
            incarnations: state.announcements().map(|it| (it.node, it.incarnation)).collect(),
            recent_announcers: recent_announcers.to_vec(),
        };
        let support = &self.supports[sender.index()];
        if support.missing_vote_count > 0 && *support.searched_inputs == get_inputs() {
            return None;
        }
        let mut result = self.find_quorum(sender, &[], state);
        if let Err(count) = result
            && !recent_announcers.is_empty()
        {
            result = self.find_quorum(sender, recent_announcers, state).map_err(|it| it.min(count));
        }
        let support = &mut self.supports[sender.index()];
        result
            .map_err(|count| {
                (support.missing_vote_count, *support.searched_inputs) = (count, get_inputs())
            })
            .ok()
    }

    /// The q highest votes of one sender incarnation (B8), highest first. The error is a lower
    /// bound of the number of missing votes.
    fn find_quorum(
        &self,
        sender: NodeId,
        excluded: &[NodeId],
        state: &DurableState,
    ) -> Result<Vec<Vote>, usize> {
        let quorum = self.quorum;
        let mut votes = Vec::with_capacity(self.queues.len());
        votes.extend(
            (0..self.queues.len()).filter_map(|it| self.find_vote(it, sender, excluded, state)),
        );
        // Incarnations never fall along a chain, so this order also groups them.
        votes.sort_by_key(|vote| Reverse(vote.height));
        let start = (votes.windows(quorum))
            .position(|votes| votes[0].incarnation == votes[quorum - 1].incarnation)
            .ok_or(quorum.saturating_sub(votes.len()).max(1))?;
        votes.drain(..start);
        votes.truncate(quorum);
        Ok(votes)
    }

    /// The signer's newest vote for a stored, uncertified batch of `sender`.
    fn find_vote(
        &self,
        signer_index: usize,
        sender: NodeId,
        excluded: &[NodeId],
        state: &DurableState,
    ) -> Option<Vote> {
        let certified_height = state.get_chain(sender).certified_height();
        // Saves a cache miss on the ack.
        if self.get_claims(sender).acked[signer_index] <= certified_height {
            return None;
        }
        (self.queues[signer_index].iter().enumerate().rev())
            .take_while(|(_, queued)| queued.ack.tips[sender.index()].height > certified_height)
            .find_map(|(queue_index, _)| {
                self.get_vote(signer_index, queue_index, sender, excluded, state)
            })
    }

    /// `None` unless that ack votes for a stored batch of `sender`.
    fn get_vote(
        &self,
        signer_index: usize,
        queue_index: usize,
        sender: NodeId,
        excluded: &[NodeId],
        state: &DurableState,
    ) -> Option<Vote> {
        let (chain, ack) = (state.get_chain(sender), &self.queues[signer_index][queue_index].ack);
        let (statement, tip) = (&ack.statement, ack.tips[sender.index()]);
        let is_vote = chain.get_pending(tip.height).is_some_and(|it| it.header.tip() == tip)
            && statement.knowledge.is_vote(sender, tip)
            && state.is_current_without(statement, excluded);
        let (incarnation, height) = (tip.incarnation, tip.height);
        is_vote.then_some(Vote { incarnation, height, signer_index, queue_index })
    }
}
