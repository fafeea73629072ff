//! Every node's recent acks. Acks can arrive before the batches that they cover, so with only the
//! newest ones a distant receiver might never hold a quorum that it can link.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use crate::membership::committee::Committee;
use crate::state::DurableState;
use crate::types::ack::VerifiedAck;
use crate::types::header::Tip;
use crate::types::ids::{Height, LogIndex, NodeId};

/// Shared equally by the signers (R4). At 64 nodes it holds 3.4 s of acks. A node that lags further
/// depends on its peers' certificates.
const ACK_BUDGET_BYTES: usize = 48 << 20;
/// A larger committee has that budget per 64 nodes, up to this one: 2 s at 256 nodes, 2.5 s at 1,000.
const MAX_ACK_BUDGET_BYTES: usize = 384 << 20;
/// The part of the budget that is also used for acks whose batches are all stored.
const RECENT_ACK_BYTES: usize = ACK_BUDGET_BYTES / 4;
/// One chain's entry in an ack, in memory: the tip, two heights and the vote's [`AckId`].
const ACK_ENTRY_BYTES: usize = size_of::<(Tip, [Height; 2], AckId)>();

/// The signer in the low 16 bits, and above those how many of its acks were queued before.
#[derive(Clone, Copy, Debug)]
pub(super) struct AckId(u64);

impl AckId {
    pub(super) fn signer(self) -> NodeId {
        NodeId(self.0 as u16)
    }
}

#[derive(Clone)]
pub(super) struct QueuedAck {
    pub(super) ack: Arc<VerifiedAck>,
    /// A peer's ack is written to the log when a quorum first uses it.
    pub(super) index: Option<LogIndex>,
    /// The chains whose tip may be above the stored batches.
    unstored_chains: Vec<NodeId>,
    /// The results of [`Self::is_current`], without and with excluded nodes.
    is_current: [Option<bool>; 2],
}

impl QueuedAck {
    /// B8. `excluded` is empty, or unchanged since [`AckQueues::clear_checks`].
    #[inline]
    pub(super) fn is_current(&mut self, excluded: &[NodeId], state: &DurableState) -> bool {
        let statement = &self.ack.statement;
        *self.is_current[excluded.len().min(1)]
            .get_or_insert_with(|| state.is_current_without(statement, excluded))
    }

    fn is_ahead(&mut self, stored_heights: &[Height]) -> bool {
        let is_stored =
            |chain: &mut NodeId| self.ack.get_tip(*chain).height <= stored_heights[chain.index()];
        while self.unstored_chains.pop_if(is_stored).is_some() {}
        !self.unstored_chains.is_empty()
    }
}

#[derive(Clone, Default)]
struct Queue {
    /// Oldest first.
    acks: VecDeque<QueuedAck>,
    removed_count: u64,
}

impl Queue {
    fn remove_oldest(&mut self) {
        self.acks.pop_front();
        self.removed_count += 1;
    }
}

/// Omits the numbering and the caches, because the model checker identifies a replica's state by this
/// text, and they change no decision.
impl fmt::Debug for Queue {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.acks.iter().map(|it| (&it.ack, it.index))).finish()
    }
}

#[derive(Clone, Debug)]
pub(super) struct AckQueues {
    /// Indexed by signer.
    queues: Vec<Queue>,
    recent_ack_count: usize,
    max_queue_length: usize,
}

impl AckQueues {
    pub(super) fn new(committee: &Committee) -> Self {
        let round_bytes = committee.size().pow(2) * ACK_ENTRY_BYTES;
        let budget_bytes = ACK_BUDGET_BYTES * committee.period_factor() as usize;
        let count_rounds = |size_bytes: usize| (size_bytes / round_bytes).clamp(3, 256);
        Self {
            queues: vec![Queue::default(); committee.size()],
            recent_ack_count: count_rounds(RECENT_ACK_BYTES),
            max_queue_length: count_rounds(budget_bytes.min(MAX_ACK_BUDGET_BYTES)),
        }
    }

    pub(super) fn count_acks(&self, signer: NodeId) -> usize {
        self.queues[signer.index()].acks.len()
    }

    pub(super) fn get_newest(&self, signer: NodeId) -> Option<&Arc<VerifiedAck>> {
        self.queues[signer.index()].acks.back().map(|queued| &queued.ack)
    }

    /// B8: the newest ack of `signer` that may count.
    #[inline]
    pub(super) fn find_current(
        &mut self,
        signer: NodeId,
        excluded: &[NodeId],
        state: &DurableState,
    ) -> Option<&VerifiedAck> {
        let mut acks = self.queues[signer.index()].acks.iter_mut().rev();
        acks.find_map(|queued| queued.is_current(excluded, state).then_some(&*queued.ack))
    }

    /// B9, M5: like [`Self::find_current`] for the latest epoch, which neither node need have entered.
    pub(super) fn find_report(
        &mut self,
        signer: NodeId,
        excluded: &[NodeId],
        state: &DurableState,
    ) -> Option<&VerifiedAck> {
        if !state.has_epoch_ended() && self.find_current(signer, excluded, state).is_some() {
            return self.find_current(signer, excluded, state);
        }
        let mut acks = self.queues[signer.index()].acks.iter().rev().map(|queued| &*queued.ack);
        acks.find(|ack| {
            state.committee().is_report(&ack.statement)
                && state.has_known_incarnations(&ack.statement, excluded)
        })
    }

    /// `None` once the ack has left its queue.
    #[inline]
    pub(super) fn get_mut(&mut self, id: AckId) -> Option<&mut QueuedAck> {
        let queue = &mut self.queues[id.signer().index()];
        queue.acks.get_mut((id.0 >> 16).checked_sub(queue.removed_count)? as usize)
    }

    /// `ack` must be its signer's newest. `stored_heights` is indexed by chain.
    pub(super) fn push_ack(
        &mut self,
        ack: Arc<VerifiedAck>,
        index: Option<LogIndex>,
        stored_heights: &[Height],
    ) -> AckId {
        let queue = &mut self.queues[ack.signer().index()];
        let id = AckId(
            (queue.removed_count + queue.acks.len() as u64) << 16 | u64::from(ack.signer().0),
        );
        while queue.acks.len() == self.max_queue_length
            || queue.acks.len() >= self.recent_ack_count && !queue.acks[1].is_ahead(stored_heights)
        {
            queue.remove_oldest();
        }
        let chains = ack.tips.iter_tips().zip(stored_heights).zip(0..);
        let unstored = chains.filter(|((tip, stored), _)| tip.height > **stored);
        let unstored_chains = unstored.map(|(_, chain)| NodeId(chain)).collect();
        queue.acks.push_back(QueuedAck { ack, index, unstored_chains, is_current: [None; 2] });
        id
    }

    /// Each signer's acks, the oldest first.
    pub(super) fn take_acks(&mut self) -> Vec<QueuedAck> {
        self.queues.drain(..).flat_map(|queue| queue.acks).collect()
    }

    /// Must run when the known incarnations or the excluded nodes change.
    pub(super) fn clear_checks(&mut self) {
        let acks = self.queues.iter_mut().flat_map(|queue| &mut queue.acks);
        acks.for_each(|queued| queued.is_current = [None; 2]);
    }

    pub(super) fn list_indexes(&self) -> impl Iterator<Item = LogIndex> {
        self.queues.iter().flat_map(|queue| &queue.acks).filter_map(|queued| queued.index)
    }

    /// Unpins the acks up to `last_index`. A peer's ack is written again if a quorum needs it. An
    /// ack of `own_node` is a decision and is written once, so the newest one stays pinned.
    pub(super) fn forget_indexes(&mut self, own_node: NodeId, last_index: LogIndex) {
        let is_old = |queued: &QueuedAck| queued.index.is_some_and(|index| index <= last_index);
        for (signer_index, queue) in self.queues.iter_mut().enumerate() {
            if signer_index == own_node.index() {
                while queue.acks.len() > 1 && is_old(&queue.acks[0]) {
                    queue.remove_oldest();
                }
            } else {
                queue.acks.iter_mut().filter(|it| is_old(it)).for_each(|it| it.index = None);
            }
        }
    }
}

/// B8: a quorum is of all nodes, or otherwise of those that are not `excluded`.
pub(super) fn list_exclusions(excluded: &[NodeId]) -> impl Iterator<Item = &[NodeId]> {
    std::iter::once(&[][..]).chain((!excluded.is_empty()).then_some(excluded))
}
