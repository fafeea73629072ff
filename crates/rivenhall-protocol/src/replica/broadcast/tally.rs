//! Every node's recent acks: the quorums that they form, and the heights that they claim.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::iter::repeat;
use std::sync::Arc;

use super::claims::{Claims, HeightMatrix};
use super::own_report::OwnReport;
use super::voters::Voters;
use crate::membership::committee::Committee;
use crate::replica::outbox::Outbox;
use crate::state::logged_ack::AckStream;
use crate::state::record::{Quorum, Record};
use crate::state::{Chain, DurableState};
use crate::types::ack::VerifiedAck;
use crate::types::chain_vector::Position;
use crate::types::header::Header;
use crate::types::ids::{Height, Incarnation, LogIndex, NodeId};

/// Shared equally by the signers (R4). At 64 nodes it holds 3.4 s of acks. A node that lags further
/// depends on its peers' certificates.
const ACK_BUDGET_BYTES: usize = 48 << 20;
/// A larger committee has that budget per 64 nodes, up to this one: 2 s at 256 nodes, 2.5 s at 1,000.
const MAX_ACK_BUDGET_BYTES: usize = 384 << 20;
/// The part of the budget that is also used for acks whose batches are all stored.
const RECENT_ACK_BYTES: usize = ACK_BUDGET_BYTES / 4;
/// One chain's entry in an ack, in memory.
const ACK_ENTRY_BYTES: usize = 72;

#[derive(Clone, Debug)]
struct QueuedAck {
    ack: Arc<VerifiedAck>,
    /// A peer's ack is written to the log when a quorum first uses it.
    index: Option<LogIndex>,
    /// Its tips that were above the stored batches when it arrived.
    unstored_tips: Vec<(NodeId, Height)>,
}

/// One signer's best ack for a chain.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Vote {
    incarnation: Incarnation,
    height: Height,
    signer: NodeId,
    /// How many of the signer's queued acks follow this one.
    newer_count: u16,
}

/// B8: how many of each signer's newest acks are not current. That holds for all chains, so it is
/// counted once per ack, and not once per chain and step.
#[derive(Clone, Debug, Default)]
struct StaleCounts {
    /// By signer. `None` after its queue has changed.
    counts: Vec<Option<usize>>,
}

impl StaleCounts {
    fn update_counts(
        &mut self,
        queues: &[VecDeque<QueuedAck>],
        excluded: &[NodeId],
        state: &DurableState,
    ) {
        self.counts.resize(queues.len(), None);
        for (count, queue) in self.counts.iter_mut().zip(queues) {
            let stale = queue.iter().rev().take_while(|it| !it.is_current(excluded, state));
            count.get_or_insert_with(|| stale.count());
        }
    }
}

impl QueuedAck {
    fn is_current(&self, excluded: &[NodeId], state: &DurableState) -> bool {
        let statement = &self.ack.statement;
        state.is_current_without(statement, excluded)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Tally {
    /// Indexed by signer, oldest first. Acks can arrive before the batches that they cover, so
    /// with only the newest ones a distant receiver might never hold a quorum that it can link.
    queues: Vec<VecDeque<QueuedAck>>,
    /// By signer and chain, how many of the newest acks only report their tip (B7, S3). Searching
    /// those would cost 54,000 look-ups per ack with 21 forked chains of 64.
    report_counts: Vec<Vec<u16>>,
    /// Without and with excluded nodes.
    stale_counts: [StaleCounts; 2],
    /// What `stale_counts` and `voters` were counted for: the sum of the known incarnations, which
    /// only rise, and the excluded nodes.
    incarnation_sum: u128,
    excluded: Vec<NodeId>,
    recent_ack_count: usize,
    max_queue_length: usize,
    logged_acks: AckStream,
    quorum: usize,
    max_faulty: usize,
    acked_heights: HeightMatrix,
    delivered_heights: HeightMatrix,
    /// Indexed by chain.
    voters: Vec<Voters>,
    /// The chains on which a recent ack may have completed a quorum.
    candidates: BTreeSet<NodeId>,
}

impl Tally {
    pub(crate) fn new(committee: &Committee) -> Self {
        let node_count = committee.size();
        let round_bytes = node_count * node_count * ACK_ENTRY_BYTES;
        let budget_bytes = ACK_BUDGET_BYTES * committee.period_factor() as usize;
        let count_rounds = |size_bytes: usize| (size_bytes / round_bytes).clamp(3, 256);
        Self {
            queues: vec![VecDeque::new(); node_count],
            stale_counts: Default::default(),
            incarnation_sum: 0,
            excluded: Vec::new(),
            report_counts: vec![vec![0; node_count]; node_count],
            recent_ack_count: count_rounds(RECENT_ACK_BYTES),
            max_queue_length: count_rounds(budget_bytes.min(MAX_ACK_BUDGET_BYTES)),
            acked_heights: HeightMatrix::new(node_count),
            delivered_heights: HeightMatrix::new(node_count),
            logged_acks: AckStream::default(),
            quorum: committee.quorum(),
            max_faulty: committee.max_faulty(),
            voters: vec![Voters::new(node_count); node_count],
            candidates: BTreeSet::new(),
        }
    }

    /// B8: an announcement or its timeout changes which acks are votes, on every chain.
    fn update_incarnations(&mut self, excluded: &[NodeId], state: &DurableState) {
        let incarnation_sum = state.announcements().map(|it| u128::from(it.incarnation.0)).sum();
        if (incarnation_sum, excluded) != (self.incarnation_sum, &self.excluded) {
            (self.incarnation_sum, self.excluded) = (incarnation_sum, excluded.to_vec());
            self.stale_counts = Default::default();
            self.voters.iter_mut().for_each(|voters| voters.missing_count = 0);
            self.candidates.extend(state.committee().node_ids());
        }
    }

    pub(crate) fn take_candidates(
        &mut self,
        recent_announcers: &[NodeId],
        state: &DurableState,
    ) -> BTreeSet<NodeId> {
        self.update_incarnations(recent_announcers, state);
        std::mem::take(&mut self.candidates)
    }

    #[inline]
    pub(crate) fn get_claims(&self, chain: NodeId) -> Claims<'_> {
        Claims {
            acked: self.acked_heights.get_row(chain),
            delivered: self.delivered_heights.get_row(chain),
        }
    }

    /// Whether the newest ack of `signer` is known, without reading it, to name a stored batch.
    pub(crate) fn is_tip_stored(&self, signer: NodeId, chain: NodeId) -> bool {
        let height = self.acked_heights.get_row(chain)[signer.index()];
        self.voters[chain.index()].get_vote(signer, height).is_some()
    }

    /// B2: whether the newest acks of `f+1` nodes name the stored batch of `header` or a descendant.
    pub(crate) fn has_honest_ack(&self, chain: &Chain, header: &Header) -> bool {
        let newest = self.queues.iter().filter_map(VecDeque::back);
        let tips = newest.map(|queued| queued.ack.get_tip(header.sender));
        tips.filter(|&tip| tip.height >= header.height && chain.is_pending(tip)).count()
            > self.max_faulty
    }

    /// R3: the height of `chain` that `f+1` nodes claim, so that an honest one has delivered it.
    pub(crate) fn compute_known_height(&self, chain: NodeId) -> Height {
        select_height(self.get_claims(chain).delivered.iter().copied(), self.max_faulty + 1)
    }

    /// Each node's delivered height of `chain`: the peers' claims, and this node's actual one.
    pub(crate) fn list_delivered_heights(
        &self,
        chain: NodeId,
        state: &DurableState,
    ) -> impl Iterator<Item = Height> {
        let mut heights = self.get_claims(chain).delivered.to_vec();
        heights[state.node().index()] = state.get_chain(chain).delivered_height();
        heights.into_iter()
    }

    pub(crate) fn count_acks(&self, signer: NodeId) -> usize {
        self.queues[signer.index()].len()
    }

    pub(crate) fn get_newest_ack(&self, signer: NodeId) -> Option<&Arc<VerifiedAck>> {
        self.queues[signer.index()].back().map(|queued| &queued.ack)
    }

    /// Returns whether `ack` is its signer's newest, and ignores it otherwise. `index` is given if
    /// it is in the log.
    pub(crate) fn insert_ack(&mut self, ack: Arc<VerifiedAck>, index: Option<LogIndex>) -> bool {
        let signer = ack.signer();
        let newest_version = self.get_newest_ack(signer).map(|newest| newest.statement.version());
        if Some(ack.statement.version()) <= newest_version {
            return false;
        }
        let has_lost_disk = newest_version.is_some_and(|it| it.0 < ack.statement.version().0);
        for count in self.stale_counts.iter_mut().filter_map(|it| it.counts.get_mut(signer.index()))
        {
            *count = None;
        }
        // A loop of its own, so that the cache misses on the claims overlap.
        self.acked_heights.update_column(
            signer,
            ack.tips.iter_tips().map(|tip| tip.height),
            |_, new| new,
        );
        let mut unstored_tips = Vec::new();
        let report_counts = &mut self.report_counts[signer.index()];
        let chains = self
            .voters
            .iter_mut()
            .zip(self.acked_heights.list_counts())
            .zip(ack.tips.iter())
            .zip(0..);
        for (((voters, signer_count), entry), chain) in chains {
            let (tip, is_vote) = (&entry.tip, entry.is_vote());
            let is_stored = voters.set_vote(signer, is_vote.then_some(tip));
            let report_count = &mut report_counts[usize::from(chain)];
            *report_count = if is_vote { 0 } else { report_count.saturating_add(1) };
            if tip.height > voters.get_last_height() {
                unstored_tips.push((NodeId(chain), tip.height));
            }
            // A batch that is stored later adds its chain to the work list.
            if is_stored && voters.missing_count == 0 && signer_count >= self.quorum {
                self.candidates.insert(NodeId(chain));
            }
        }
        if has_lost_disk {
            self.delivered_heights.update_column(signer, repeat(Height(0)), |_, new| new);
        }
        self.insert_delivered(signer, &ack.progress.delivered);
        let queue = &mut self.queues[signer.index()];
        let is_ahead = |queued: &QueuedAck| {
            let mut tips = queued.unstored_tips.iter();
            tips.any(|&(chain, height)| height > self.voters[chain.index()].get_last_height())
        };
        while queue.len() == self.max_queue_length
            || queue.len() >= self.recent_ack_count && !is_ahead(&queue[1])
        {
            queue.pop_front();
        }
        queue.push_back(QueuedAck { ack, index, unstored_tips });
        true
    }

    /// The acks in the log that a later quorum may refer to.
    pub(crate) fn list_pinned_indexes(&self) -> impl Iterator<Item = LogIndex> {
        let queued = self.queues.iter().flatten().filter_map(|queued| queued.index);
        queued.chain(self.logged_acks.get_last_index())
    }

    /// Unpins the acks up to `last_index`. A peer's ack is written again if a quorum needs it. An
    /// ack of `own_node` is a decision and is written once, so the newest one stays pinned.
    pub(crate) fn forget_indexes(&mut self, own_node: NodeId, last_index: LogIndex) {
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
    pub(crate) fn insert_delivered(&mut self, node: NodeId, heights: &Position) {
        self.delivered_heights.update_column(node, heights.values(), Height::max);
    }

    /// Records the quorum for the highest stored batch of `sender` that has a new one.
    pub(crate) fn certify_chain(
        &mut self,
        sender: NodeId,
        recent_announcers: &[NodeId],
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        let chain = state.get_chain(sender);
        self.voters[sender.index()].update_tips(chain);
        if self.voters[sender.index()].missing_count > 0
            || self.acked_heights.count_above(sender, chain.certified_height()) < self.quorum
            || chain.stored_height() <= chain.certified_height()
            || !outbox.space.can_store_proof(sender, state)
        {
            return;
        }
        self.update_incarnations(recent_announcers, state);
        self.voters[sender.index()].missing_count = self.quorum;
        let mut votes = self.find_quorum(sender, &[], state);
        if votes.is_none() && !recent_announcers.is_empty() {
            votes = self.find_quorum(sender, recent_announcers, state);
        }
        let Some(votes) = votes else { return };
        let height = votes[votes.len() - 1].height;
        let batch_count = votes[0].height.count_above(chain.certified_height());
        let batches = chain.uncertified_batches().take(batch_count).map(|it| it.index).collect();
        let mut acks = Vec::with_capacity(votes.len());
        for vote in votes {
            let queue = &mut self.queues[vote.signer.index()];
            let queue_index = queue.len() - 1 - usize::from(vote.newer_count);
            let QueuedAck { ack, index, .. } = &mut queue[queue_index];
            acks.push(*index.get_or_insert_with(|| {
                let index = LogIndex(state.last_index().0 + 1);
                let ack = self.logged_acks.compress_ack(index, ack, state.committee());
                outbox.append_record(state, Record::PeerAck(ack))
            }));
        }
        acks.sort_unstable();
        outbox
            .append_record(state, Record::Quorum(Quorum { chain: sender, height, batches, acks }));
    }

    /// B9: whether q nodes have delivered `chain` up to `height`, which this node has. A report counts
    /// only in an ack that satisfies B8, because its signer may have lost its disk since.
    pub(crate) fn has_reports(
        &mut self,
        chain: NodeId,
        height: Height,
        own_report: OwnReport,
        recent_announcers: &[NodeId],
        state: &DurableState,
    ) -> bool {
        // The claims are at least as high as every ack.
        if self.delivered_heights.count_above(chain, Height(height.0 - 1)) + 1 < self.quorum {
            return false;
        }
        self.update_incarnations(recent_announcers, state);
        let mut has_quorum = |excluded: &[NodeId]| {
            let stale_counts = &mut self.stale_counts[excluded.len().min(1)];
            stale_counts.update_counts(&self.queues, excluded, state);
            let (mut peer_count, mut compatible_count) = (0, 0);
            for signer in state.committee().node_ids().filter(|&signer| signer != state.node()) {
                let stale_count = stale_counts.counts[signer.index()];
                if let Some(QueuedAck { ack, .. }) =
                    stale_count.and_then(|it| self.queues[signer.index()].iter().nth_back(it))
                    && ack.progress.delivered[chain] >= height
                {
                    peer_count += 1;
                    compatible_count += usize::from(own_report.is_compatible(ack, state.node()));
                }
            }
            let own_count = usize::from(!excluded.contains(&state.node()));
            peer_count.max(compatible_count + own_count) >= self.quorum
        };
        has_quorum(&[]) || (!recent_announcers.is_empty() && has_quorum(recent_announcers))
    }

    /// The q highest votes of one sender incarnation (B8), highest first. Lowers the chain's
    /// `missing_count` to what this search lacked.
    fn find_quorum(
        &mut self,
        sender: NodeId,
        excluded: &[NodeId],
        state: &DurableState,
    ) -> Option<Vec<Vote>> {
        self.stale_counts[excluded.len().min(1)].update_counts(&self.queues, excluded, state);
        let quorum = self.quorum;
        let mut votes = Vec::with_capacity(self.queues.len());
        let certified_height = state.get_chain(sender).certified_height();
        let stored_height = state.get_chain(sender).stored_height();
        let stale_counts = &self.stale_counts[excluded.len().min(1)].counts;
        let (claims, voters) = (self.get_claims(sender), &self.voters[sender.index()]);
        for (signer, &height) in state.committee().node_ids().zip(claims.acked) {
            let stale_count = stale_counts[signer.index()].expect("the counts are updated");
            if let Some(tip) = voters.get_vote(signer, height).filter(|_| stale_count == 0) {
                let vote = Vote { incarnation: tip.incarnation, height, signer, newer_count: 0 };
                debug_assert_eq!(Some(vote), self.find_vote(signer, sender, 0, excluded, state));
                votes.push(vote);
            } else if height > certified_height {
                let skipped_count =
                    stale_count.max(self.count_acks_ahead(signer, sender, stored_height));
                votes.extend(self.find_vote(signer, sender, skipped_count, excluded, state));
            }
        }
        let voters = &mut self.voters[sender.index()];
        voters.missing_count = voters.missing_count.min(quorum.saturating_sub(votes.len()));
        // Incarnations never fall along a chain, so this order also groups them.
        votes.sort_by_key(|vote| Reverse(vote.height));
        let start = (votes.windows(quorum))
            .position(|votes| votes[0].incarnation == votes[quorum - 1].incarnation)?;
        votes.drain(..start);
        votes.truncate(quorum);
        Some(votes)
    }

    /// How many of the signer's newest acks are above `stored_height` on `chain`. Each probe is a cache
    /// miss, and heights rise about evenly, so the search starts at an interpolation.
    ///
    /// If the heights fall within the queue (B4), the result may include an ack that is not above. The
    /// quorum then waits for the newest ack's batch, as it does after an ack has left the queue.
    fn count_acks_ahead(&self, signer: NodeId, chain: NodeId, stored_height: Height) -> usize {
        let newest_height = self.get_claims(chain).acked[signer.index()];
        if newest_height <= stored_height {
            return 0;
        }
        let queue = &self.queues[signer.index()];
        let get_height = |index: usize| queue[index].ack.get_tip(chain).height;
        let oldest_height = get_height(0);
        if oldest_height > stored_height {
            return queue.len();
        }
        let mut index = stored_height.count_above(oldest_height) * (queue.len() - 1)
            / newest_height.count_above(oldest_height);
        while get_height(index + 1) <= stored_height {
            index += 1;
        }
        while get_height(index) > stored_height {
            index -= 1;
        }
        queue.len() - 1 - index
    }

    /// The signer's newest vote for a stored, uncertified batch of `sender`, other than in its
    /// `skipped_count` newest acks.
    fn find_vote(
        &self,
        signer: NodeId,
        sender: NodeId,
        skipped_count: usize,
        excluded: &[NodeId],
        state: &DurableState,
    ) -> Option<Vote> {
        let chain = state.get_chain(sender);
        let report_count = usize::from(self.report_counts[signer.index()][sender.index()]);
        (self.queues[signer.index()].iter().rev().enumerate())
            .skip(report_count.max(skipped_count))
            .map(|(newer_count, it)| (newer_count as u16, it, it.ack.get_tip(sender)))
            .take_while(|(_, _, tip)| tip.height > chain.certified_height())
            .find_map(|(newer_count, queued, tip)| {
                let is_vote = chain.is_pending(tip)
                    && queued.ack.get_entry(sender).is_vote()
                    && queued.is_current(excluded, state);
                let (incarnation, height) = tip.slot();
                is_vote.then_some(Vote { incarnation, height, signer, newer_count })
            })
    }
}

/// The highest height that `rank` of `heights` reach. Panics if there are fewer, or `rank` is 0.
pub(crate) fn select_height(heights: impl Iterator<Item = Height>, rank: usize) -> Height {
    *Vec::from_iter(heights).select_nth_unstable_by_key(rank - 1, |&height| Reverse(height)).1
}
