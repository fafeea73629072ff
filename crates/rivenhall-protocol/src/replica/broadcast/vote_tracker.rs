//! Every node's recent acks: the quorums that they form, and the heights that they claim.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use super::ack_queues::{AckQueues, QueuedAck, list_exclusions};
use super::claims::{Claims, HeightMatrix};
use super::own_report::OwnReport;
use super::reports::ReportCounters;
use super::votes::VoteIndex;
use crate::membership::committee::Committee;
use crate::replica::outbox::Outbox;
use crate::state::logged_ack::AckStream;
use crate::state::record::{Quorum, Record};
use crate::state::{Chain, DurableState};
use crate::types::ack::VerifiedAck;
use crate::types::chain_vector::Position;
use crate::types::header::{Header, Slot};
use crate::types::ids::{Height, Incarnation, LogIndex, NodeId};
use crate::types::progress::Progress;
use crate::wire::link::AckVersion;

#[derive(Clone, Debug)]
pub(crate) struct VoteTracker {
    queues: AckQueues,
    /// Indexed by signer.
    newest_versions: Vec<Option<AckVersion>>,
    votes: VoteIndex,
    reports: ReportCounters,
    /// B10 asks about higher heights than B9, so it has its own windows.
    early_reports: ReportCounters,
    /// What those four have counted for: the sum of the epoch and the known incarnations, which only
    /// rise, the excluded nodes, and this node's report.
    incarnation_sum: u128,
    excluded: Vec<NodeId>,
    own_report: OwnReport,
    /// By chain, the incarnation for which `early_reports` has counted: that of this node's tip.
    tip_incarnations: Vec<Incarnation>,
    logged_acks: AckStream,
    node_count: usize,
    /// Those of the latest epoch. Only their claims show what an honest node has.
    voters: Vec<NodeId>,
    max_faulty: usize,
    acked_heights: HeightMatrix,
    delivered_heights: HeightMatrix,
}

impl VoteTracker {
    pub(crate) fn new(committee: &Committee) -> Self {
        let node_count = committee.size();
        Self {
            queues: AckQueues::new(committee),
            newest_versions: vec![None; node_count],
            votes: VoteIndex::new(committee),
            reports: ReportCounters::default(),
            early_reports: ReportCounters::default(),
            tip_incarnations: Vec::new(),
            incarnation_sum: 0,
            excluded: Vec::new(),
            own_report: OwnReport::Valid,
            logged_acks: AckStream::default(),
            node_count,
            voters: committee.voter_ids().collect(),
            max_faulty: committee.max_faulty(),
            acked_heights: HeightMatrix::new(node_count),
            delivered_heights: HeightMatrix::new(node_count),
        }
    }

    /// Keeps the acks and the claims.
    pub(crate) fn handle_committee(&mut self, state: &DurableState) {
        let committee = state.committee();
        if committee.size() > self.node_count {
            let mut old = std::mem::replace(self, Self::new(committee));
            for QueuedAck { ack, index, .. } in old.queues.take_acks() {
                self.insert_ack(ack, index);
            }
            for node in (0..old.node_count as u16).map(NodeId) {
                self.insert_delivered(node, &old.delivered_heights.get_row(node).to_vec().into());
            }
        }
        (self.voters, self.max_faulty) = (committee.voter_ids().collect(), committee.max_faulty());
        self.votes.reset_missing_counts(state.entered_committee().quorum());
    }

    /// B8, M6: an announcement, its timeout or a new epoch changes which acks count, on every chain.
    fn update_incarnations(&mut self, excluded: &[NodeId], state: &DurableState) {
        let incarnations = state.announcements().map(|it| it.incarnation.0);
        let incarnation_sum = incarnations
            .chain([state.entered_committee().epoch(), state.committee().epoch()])
            .map(u128::from)
            .sum();
        if (incarnation_sum, excluded) != (self.incarnation_sum, &self.excluded) {
            (self.incarnation_sum, self.excluded) = (incarnation_sum, excluded.to_vec());
            self.queues.clear_checks();
            self.votes.reset_missing_counts(state.entered_committee().quorum());
            (self.reports, self.early_reports) = Default::default();
        }
    }

    /// The chains on which a recent ack may have completed a quorum.
    pub(crate) fn take_candidates(
        &mut self,
        recent_announcers: &[NodeId],
        state: &DurableState,
    ) -> BTreeSet<NodeId> {
        self.update_incarnations(recent_announcers, state);
        self.votes.take_candidates(&mut self.queues)
    }

    #[inline]
    pub(crate) fn get_claims(&self, chain: NodeId) -> Claims<'_> {
        Claims {
            acked: self.acked_heights.get_column(chain),
            delivered: self.delivered_heights.get_column(chain),
        }
    }

    /// The tips' heights in the newest ack of `node`, indexed by chain.
    pub(crate) fn get_acked_heights(&self, node: NodeId) -> &[Height] {
        self.acked_heights.get_row(node)
    }

    /// Indexed by chain.
    pub(crate) fn get_delivered_claims(&self, node: NodeId) -> &[Height] {
        self.delivered_heights.get_row(node)
    }

    /// B2: whether the newest acks of `f+1` nodes name the stored batch of `header` or a descendant.
    pub(crate) fn has_honest_ack(&self, chain: &Chain, header: &Header) -> bool {
        let newest = self.voters.iter().filter_map(|&voter| self.get_newest_ack(voter));
        let tips = newest.map(|ack| ack.get_tip(header.sender));
        tips.filter(|&tip| tip.height >= header.height && chain.is_pending(tip)).count()
            > self.max_faulty
    }

    /// R3: the height of `chain` that `f+1` nodes claim, so that an honest one has delivered it.
    pub(crate) fn compute_known_height(&self, chain: NodeId) -> Height {
        let claims = self.get_claims(chain).delivered;
        select_height(self.voters.iter().map(|voter| claims[voter.index()]), self.max_faulty + 1)
    }

    pub(crate) fn count_acks(&self, signer: NodeId) -> usize {
        self.queues.count_acks(signer)
    }

    pub(crate) fn get_newest_ack(&self, signer: NodeId) -> Option<&Arc<VerifiedAck>> {
        self.queues.get_newest(signer)
    }

    /// That of [`Self::get_newest_ack`], without its cache misses.
    #[inline]
    pub(crate) fn get_newest_version(&self, signer: NodeId) -> Option<AckVersion> {
        self.newest_versions[signer.index()]
    }

    /// Returns whether `ack` is its signer's newest, and ignores it otherwise. `index` is given if
    /// it is in the log.
    pub(crate) fn insert_ack(&mut self, ack: Arc<VerifiedAck>, index: Option<LogIndex>) -> bool {
        let (signer, version) = (ack.signer(), ack.statement.version());
        let previous = self.queues.get_newest(signer);
        if previous.is_some_and(|it| version <= it.statement.version()) {
            return false;
        }
        self.newest_versions[signer.index()] = Some(version);
        self.reports.handle_ack(signer);
        self.early_reports.handle_ack(signer);
        let has_lost_disk = previous.is_some_and(|it| it.statement.version().0 < version.0);
        // B12: its unsynced batches may have depended on deliveries that it has lost.
        let get_incarnation = |ack: &VerifiedAck| ack.get_entry(signer).writer_incarnation();
        let previous_incarnation = previous.map_or(Incarnation(0), |it| get_incarnation(it));
        if has_lost_disk || previous_incarnation < get_incarnation(&ack) {
            self.delivered_heights.get_row_mut(signer).fill(Height(0));
        }
        self.insert_delivered(signer, &ack.progress.delivered);
        for (claim, tip) in
            self.acked_heights.get_row_mut(signer).iter_mut().zip(ack.tips.iter_tips())
        {
            *claim = tip.height;
        }
        let id = self.queues.push_ack(Arc::clone(&ack), index, self.votes.stored_heights());
        self.votes.push_ack(ack, id, &mut self.queues);
        true
    }

    /// The acks in the log that a later quorum may refer to.
    pub(crate) fn list_pinned_indexes(&self) -> impl Iterator<Item = LogIndex> {
        self.queues.list_indexes().chain(self.logged_acks.get_last_index())
    }

    /// Unpins the acks up to `last_index`, except the newest of `own_node`.
    pub(crate) fn forget_indexes(&mut self, own_node: NodeId, last_index: LogIndex) {
        self.logged_acks.forget_indexes(last_index);
        self.queues.forget_indexes(own_node, last_index);
    }

    /// R2, B12: a header's dependencies are a claim of its signer, until that acks a higher incarnation
    /// of the chain. It may have lost those deliveries by then, and anyone can replay the header.
    pub(crate) fn insert_dependencies(&mut self, header: &Header) {
        let entry = self.get_newest_ack(header.signer()).map(|ack| ack.get_entry(header.sender));
        if entry.is_none_or(|entry| entry.writer_incarnation() <= header.incarnation) {
            self.insert_delivered(header.signer(), &header.dependencies);
        }
    }

    /// Notes heights that `node` reports as delivered or depends on (R2).
    pub(crate) fn insert_delivered(&mut self, node: NodeId, heights: &Position) {
        for (claim, height) in
            self.delivered_heights.get_row_mut(node).iter_mut().zip(heights.values())
        {
            *claim = height.max(*claim);
        }
    }

    /// Records the quorum for the highest stored batch of `sender` that has a new one.
    pub(crate) fn certify_chain(
        &mut self,
        sender: NodeId,
        recent_announcers: &[NodeId],
        state: &mut DurableState,
        outbox: &mut Outbox,
    ) {
        if !self.votes.update_chain(sender, state) || !outbox.space.can_store_proof(sender, state) {
            return;
        }
        self.update_incarnations(recent_announcers, state);
        let Some(votes) =
            self.votes.find_quorum(sender, recent_announcers, &mut self.queues, state)
        else {
            return;
        };
        let (chain, height) = (state.get_chain(sender), votes[votes.len() - 1].0);
        let batch_count = votes[0].0.count_above(chain.certified_height());
        let batches = chain.uncertified_batches().take(batch_count).map(|it| it.index).collect();
        let mut acks = Vec::with_capacity(votes.len());
        for (_, id) in votes {
            let QueuedAck { ack, index, .. } = self.queues.get_mut(id).expect("a vote is queued");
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

    /// B9: returns the test whether q nodes have delivered a chain up to a height, which this node has. A
    /// report counts only in an ack that satisfies B8, because its signer may have lost its disk since.
    /// B11: this node is one of them only if `may_count_self`.
    pub(crate) fn create_report_check(
        &mut self,
        may_count_self: bool,
        own_report: OwnReport,
        recent_announcers: &[NodeId],
        state: &DurableState,
    ) -> impl FnMut(NodeId, Height) -> bool {
        self.update_incarnations(recent_announcers, state);
        if std::mem::replace(&mut self.own_report, own_report) != own_report {
            self.reports = ReportCounters::default();
        }
        move |chain, height| {
            let mut has_quorum = |excluded: &[NodeId], has_own_report: bool| {
                let counter =
                    self.reports.get_counter(!excluded.is_empty(), has_own_report, self.node_count);
                counter.update_reports(|signer| {
                    let ack = self.queues.find_report(signer, excluded, state)?;
                    let is_compatible =
                        !has_own_report || own_report.is_compatible(ack, state.node());
                    (signer != state.node() && is_compatible).then(|| Arc::clone(&ack.progress))
                });
                let own_count = usize::from(
                    may_count_self && has_own_report && !excluded.contains(&state.node()),
                );
                counter.count_reports(chain, height) + own_count >= state.committee().quorum()
            };
            list_exclusions(recent_announcers).any(|excluded| {
                has_quorum(excluded, true)
                    || (own_report != OwnReport::Valid && has_quorum(excluded, false))
            })
        }
    }

    /// B10: returns the test whether f+2 nodes have eligible reports of a chain's batch at a slot. This
    /// node must have delivered it, and be able to sign.
    pub(crate) fn create_eligible_report_check(
        &mut self,
        recent_announcers: &[NodeId],
        state: &DurableState,
    ) -> impl FnMut(NodeId, Slot) -> bool {
        self.update_incarnations(recent_announcers, state);
        move |chain, (incarnation, height)| {
            let is_own_eligible = || state.get_tip_entry(chain).is_eligible(incarnation);
            if self.tip_incarnations.get(chain.index()) != Some(&incarnation) {
                if !is_own_eligible() {
                    return false;
                }
                self.tip_incarnations =
                    state.list_tip_entries().map(|it| it.tip.incarnation).collect();
                self.early_reports = ReportCounters::default();
            }
            list_exclusions(recent_announcers).any(|excluded| {
                let min_peer_count = state.entered_committee().max_faulty()
                    + 1
                    + usize::from(excluded.contains(&state.node()));
                let counter =
                    self.early_reports.get_counter(!excluded.is_empty(), true, self.node_count);
                counter.update_reports(|signer| {
                    let ack = self.queues.find_current(signer, excluded, state)?;
                    (signer != state.node()).then(|| select_eligible(ack, &self.tip_incarnations))
                });
                counter.count_reports(chain, height) >= min_peer_count && is_own_eligible()
            })
        }
    }
}

/// B10: the reports of `ack`, with zero on each chain where it is not eligible for that chain's entry
/// of `incarnations`.
fn select_eligible(ack: &VerifiedAck, incarnations: &[Incarnation]) -> Arc<Progress> {
    let mut progress = Arc::clone(&ack.progress);
    for ((entry, &incarnation), chain) in ack.tips.iter().zip(incarnations).zip(0..) {
        if !entry.is_eligible(incarnation) {
            Arc::make_mut(&mut progress).delivered[NodeId(chain)] = Height(0);
        }
    }
    progress
}

/// The highest height that `rank` of `heights` reach. Panics if there are fewer, or `rank` is 0.
pub(crate) fn select_height(heights: impl Iterator<Item = Height>, rank: usize) -> Height {
    *Vec::from_iter(heights).select_nth_unstable_by_key(rank - 1, |&height| Reverse(height)).1
}
