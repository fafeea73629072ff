//! The quorums that can be assembled in a state.

use super::*;

/// A state, and the statements that are available in it.
pub(super) struct View<'a, const N: usize> {
    pub(super) scenario: &'a Scenario,
    pub(super) state: &'a State<N>,
    pub(super) is_fair: bool,
    /// A bit per node whose statements and data are available.
    running_nodes: u16,
}

impl<'a, const N: usize> View<'a, N> {
    pub(super) fn new(scenario: &'a Scenario, state: &'a State<N>, is_fair: bool) -> Self {
        let mut view = Self { scenario, state, is_fair: false, running_nodes: u16::MAX };
        if is_fair {
            view.running_nodes =
                (0..N).map(|index| u16::from(!view.may_stop(index)) << index).sum();
            view.is_fair = true;
        }
        view
    }

    /// A removed node may stop once it has acks of a quorum of an epoch without it.
    pub(super) fn may_stop(&self, index: usize) -> bool {
        (1..=self.state.newest_epoch as usize).any(|epoch| {
            !self.scenario.is_member(index, epoch)
                && (self.has_quorum_of_acks(epoch)
                    || (self.scenario.mutation == Mutation::RemovedNodeStopsEarly
                        && self.state.nodes[index].phase == FINAL))
        })
    }

    pub(super) fn list_running_nodes(&self) -> impl Iterator<Item = (usize, &'a Node)> {
        let running_nodes = self.running_nodes;
        self.state
            .nodes
            .iter()
            .enumerate()
            .filter(move |(index, _)| running_nodes >> index & 1 == 1)
    }

    /// Counts the available honest voters of `epoch` that satisfy `predicate`, and the liars.
    pub(super) fn count_signers(
        &self,
        epoch: usize,
        predicate: impl Fn(usize, &Node) -> bool,
    ) -> u32 {
        let signers = self.list_running_nodes();
        let signers = signers.filter(|&(index, node)| {
            self.scenario.is_voter(index, epoch) && predicate(index, node)
        });
        signers.count() as u32
            + if self.is_fair { 0 } else { self.scenario.committees[epoch].liar_count }
    }

    /// B8: no signer has the lost incarnation, or no signer names the new one.
    pub(super) fn count_current_signers(
        &self,
        epoch: usize,
        predicate: impl Fn(&Node, usize) -> bool,
    ) -> u32 {
        let count_before = self.count_signers(epoch, |_, node| predicate(node, 0));
        if self.state.lost_disk == 0 {
            return count_before;
        }
        let is_lost = |index| index + 1 == self.state.lost_disk as usize;
        count_before.max(self.count_signers(epoch, |index, node| {
            predicate(node, 1) || (!is_lost(index) && predicate(node, 0))
        }))
    }

    pub(super) fn get_quorum(&self, epoch: usize) -> u32 {
        self.scenario.committees[epoch].get_quorum()
    }

    pub(super) fn has_quorum_of_acks(&self, epoch: usize) -> bool {
        let has_ack = |_, node: &Node| node.signatures[epoch].first_acks != [Ack::default(); 2];
        self.count_signers(epoch, has_ack) >= self.get_quorum(epoch)
    }

    /// Fairness promises only a node's newest ack of an epoch, and nothing from a lost disk.
    pub(super) fn get_newest_ack(&self, node: &Node, epoch: usize) -> Ack {
        let [earlier, later] = node.signatures[epoch].final_acks;
        match node.phase {
            ACTIVE if node.epoch as usize == epoch => node.create_ack(),
            ACTIVE | FINAL if later.acked != 0 => later,
            ACTIVE | FINAL if !self.is_recovered(node) => earlier,
            _ => Ack::default(),
        }
    }

    pub(super) fn is_recovered(&self, node: &Node) -> bool {
        let index = (self.state.lost_disk as usize).checked_sub(1);
        index.is_some_and(|index| std::ptr::eq(node, &self.state.nodes[index]))
    }

    /// Whether there are `q` final acks of the epoch before `epoch`, or acks of `f+1` voters of
    /// `epoch` or a later one, that satisfy `predicate`.
    pub(super) fn has_entry_acks(&self, epoch: usize, predicate: impl Fn(Ack) -> bool) -> bool {
        let mutation = self.scenario.mutation;
        let is_usable = |ack: Ack| ack.acked != 0 && predicate(ack);
        let is_final_usable = |node: &Node, names: usize| {
            let ack = node.signatures[epoch - 1].final_acks[names];
            is_usable(ack) && (!self.is_fair || self.get_newest_ack(node, epoch - 1) == ack)
        };
        let final_count = if mutation == Mutation::FinalAcksIgnoreIncarnations {
            self.count_signers(epoch - 1, |_, node| {
                is_final_usable(node, 0) || is_final_usable(node, 1)
            })
        } else {
            self.count_current_signers(epoch - 1, is_final_usable)
        };
        let has_new_acks = |later: usize| {
            let count = self.count_signers(later, |_, node| match self.is_fair {
                true => is_usable(self.get_newest_ack(node, later)),
                false => node.signatures[later].first_acks.into_iter().any(is_usable),
            });
            count + u32::from(mutation == Mutation::EnterWithFewerNewAcks)
                > self.scenario.committees[later].get_max_faulty()
        };
        final_count + u32::from(mutation == Mutation::EnterWithFewerFinalAcks)
            >= self.get_quorum(epoch - 1)
            || (mutation != Mutation::EnterOnlyWithFinalAcks
                && (epoch..=self.state.newest_epoch as usize).any(has_new_acks))
    }

    /// The newest epoch whose predecessor is known to have ended.
    pub(super) fn find_started_epoch(&self) -> usize {
        let has_started = |&epoch: &usize| self.has_entry_acks(epoch, |_| true);
        (1..=self.state.newest_epoch as usize).rev().find(has_started).unwrap_or(0)
    }

    pub(super) fn has_quorum_of_votes(&self, epoch: usize, batch: usize) -> bool {
        let is_vote =
            |node: &Node, names: usize| node.signatures[epoch].votes[names] >> batch & 1 == 1;
        self.count_current_signers(epoch, is_vote) >= self.get_quorum(epoch)
    }

    /// The batches that have an available certificate of `epoch`, of acks or of endorsements.
    pub(super) fn list_certified(&self, epoch: usize, started_epoch: usize) -> Batches {
        let existing = self.scenario.liar_batches | self.state.sent;
        if epoch == 0 && self.state.is_leaked == 1 && !self.is_fair {
            return existing;
        }
        let stored =
            self.list_running_nodes().fold(0, |all, (_, node)| all | node.certificates[epoch]);
        let is_certified = |&batch: &usize| {
            let has_batch = |batches: Batches| batches >> batch & 1 == 1;
            let vote_count = match self.is_fair {
                true => self.count_signers(epoch, |_, node| {
                    has_batch(self.scenario.get_votes(self.get_newest_ack(node, epoch)))
                }),
                false if self.has_quorum_of_votes(epoch, batch) => return true,
                false => 0,
            };
            let is_endorser = |_, node: &Node| {
                has_batch(node.signatures[epoch].endorsed)
                    && (!self.is_fair
                        || (node.epoch as usize <= epoch
                            && started_epoch <= epoch
                            && has_batch(node.endorsed | node.delivered)))
            };
            vote_count.max(self.count_signers(epoch, is_endorser)) >= self.get_quorum(epoch)
        };
        list_batches(existing & !stored)
            .filter(is_certified)
            .fold(stored, |all, it| all | BRANCHES[it])
    }

    pub(super) fn list_confirmed(&self) -> Batches {
        let delivered = self.state.nodes.iter().fold(0, |all, node| all | node.delivered);
        // A report states a height, and no digest.
        let is_confirmed = |&batch: &usize| {
            (0..=self.state.newest_epoch as usize).any(|epoch| {
                let is_report = |node: &Node, names: usize| {
                    node.signatures[epoch].reports[names] & SAME_HEIGHT[batch] != 0
                };
                self.count_current_signers(epoch, is_report) >= self.get_quorum(epoch)
            })
        };
        let candidates = list_batches(delivered & !self.state.confirmed);
        candidates.filter(is_confirmed).fold(self.state.confirmed, |all, batch| all | 1 << batch)
    }

    /// S3, S4: whether `q` peers name the new incarnation in acks of `epoch` that satisfy `predicate`.
    pub(super) fn has_recovery_acks(
        &self,
        index: usize,
        epoch: usize,
        predicate: impl Fn(Ack) -> bool,
    ) -> bool {
        let count = self.count_signers(epoch, |peer, node| {
            let is_current = node.phase == ACTIVE && node.epoch as usize == epoch;
            let ack = match self.is_fair {
                true if is_current && node.names_new_incarnation == 1 => node.create_ack(),
                true => Ack::default(),
                false => node.signatures[epoch].first_acks[1],
            };
            peer != index && ack.acked != 0 && predicate(ack)
        });
        count >= self.get_quorum(epoch)
    }

    /// Whether `node` has delivered what an ack of every member reports, in its epoch or a later one.
    pub(super) fn may_retire(&self, node: &Node) -> bool {
        let epoch = node.epoch as usize;
        self.state.nodes.iter().enumerate().all(|(peer, peer_node)| {
            let mut acks = peer_node.signatures[epoch..].iter().flat_map(|it| it.first_acks);
            !self.scenario.is_member(peer, epoch)
                || self.state.late_nodes >> peer & 1 == 1
                || acks.any(|ack| ack.acked != 0 && is_subset(ack.delivered, node.delivered))
        })
    }
}
