//! The initial state, the reduction of states and the checked properties.

use super::view::View;
use super::*;
use crate::search::{Model, Steps, hash_value};

impl<const N: usize> Model for Transition<N> {
    type State = State<N>;
    type Step = Step;

    fn create_initial_state(&self) -> State<N> {
        State {
            // No signature of a learner counts, so it starts after its final ack.
            nodes: std::array::from_fn(|index| Node {
                phase: if self.0.is_voter(index, 0) { ACTIVE } else { FINAL },
                ..Node::default()
            }),
            newest_epoch: 1,
            seal: 0,
            sent: 0,
            dependencies: [0; 2],
            lost_disk: 0,
            has_crashed: 0,
            late_nodes: 0,
            is_leaked: 0,
            has_first_ack: 0,
            causal_pasts: [0; 2],
            ever_delivered: 0,
            confirmed: 0,
        }
    }

    fn list_steps(&self, state: &State<N>, is_fair: bool, steps: &mut Steps<Self>) {
        if is_fair && self.0.is_safety_only {
            return;
        }
        let view = View::new(&self.0, state, is_fair);
        let started_epoch = view.find_started_epoch();
        let certified = std::array::from_fn(|epoch| match epoch <= state.newest_epoch as usize {
            true => view.list_certified(epoch, started_epoch),
            false => 0,
        });
        for (index, _) in view.list_running_nodes() {
            // The removed nodes have stopped before their keys leak.
            if state.is_leaked == 0 || self.0.is_member(index, 1) {
                self.list_node_steps(&view, index, certified, started_epoch, steps);
            }
        }
        self.list_governance_steps(&view, certified[0] | certified[1], steps);
    }

    fn compute_key(&self, state: &State<N>) -> u64 {
        let scenario = &self.0;
        let is_loss_possible = scenario.losable_disks != 0 && state.lost_disk == 0;
        let is_recovery_possible =
            is_loss_possible || state.nodes.iter().any(|node| node.phase >= LOST);
        // Entry acks of this epoch and lower ones have no reader left.
        let members = state.nodes.iter().enumerate().filter(|(index, node)| {
            node.phase != FINAL || scenario.is_member(*index, node.epoch as usize + 1)
        });
        let entered_epoch =
            members.map(|(_, node)| node.epoch as usize).min().filter(|_| !is_recovery_possible);
        let view = View::new(scenario, state, false);
        let certified: [Batches; MAX_EPOCHS] = std::array::from_fn(|epoch| {
            let voted = state.nodes.iter().fold(0, |all, it| {
                all | it.signatures[epoch].votes[0] | it.signatures[epoch].votes[1]
            });
            list_batches(voted)
                .filter(|&batch| view.has_quorum_of_votes(epoch, batch))
                .fold(0, |all, it| all | 1 << it)
        });
        let may_retire = |node: &Node| {
            let epoch = scenario.max_retirement_epoch as u8;
            node.epoch <= epoch && node.min_retirement_epoch <= epoch && epoch > 0
        };
        let is_retirement_possible = is_recovery_possible
            || state
                .nodes
                .iter()
                .enumerate()
                .any(|(index, node)| scenario.is_member(index, 1) && may_retire(node));
        // It does not matter which node stores a certificate, if that node can neither stop nor lose it.
        let mut certificates = [0; MAX_EPOCHS];
        let hash_node = |(index, node): (usize, &Node)| {
            let mut node = *node;
            if scenario.is_member(index, scenario.committees.len() - 1)
                && !(is_loss_possible && scenario.losable_disks >> index & 1 == 1)
            {
                let stored = std::mem::take(&mut node.certificates);
                certificates = std::array::from_fn(|epoch| certificates[epoch] | stored[epoch]);
            }
            for (epoch, signatures) in node.signatures.iter_mut().enumerate() {
                let is_voter = epoch < scenario.committees.len() && scenario.is_voter(index, epoch);
                if !is_voter {
                    (signatures.votes, signatures.reports, signatures.endorsed) =
                        ([0; 2], [0; 2], 0);
                }
                signatures.votes = signatures.votes.map(|it| it & !certified[epoch]);
                signatures.reports = signatures.reports.map(|it| it & !state.confirmed);
                // B8 restricts only the acks that name the new incarnation, and those of the lost one.
                if state.lost_disk as usize != index + 1 {
                    signatures.votes[1] &= !signatures.votes[0];
                    signatures.reports[1] &= !signatures.reports[0];
                    if !is_recovery_possible && signatures.first_acks[0].acked != 0 {
                        signatures.first_acks[1] = Ack::default();
                    }
                }
                let is_unread = |first_reader| entered_epoch.is_some_and(|it| it >= first_reader);
                for ack in &mut signatures.first_acks {
                    if is_unread(epoch) || !is_voter {
                        ack.acked &= PRESENT;
                    }
                    if (is_unread(epoch) || !is_voter)
                        && (epoch == 0
                            || scenario.max_retirement_epoch == 0
                            || !is_retirement_possible)
                    {
                        ack.delivered = 0;
                    }
                }
                if is_unread(epoch + 1) {
                    signatures.final_acks = Default::default();
                }
            }
            let roles = [
                scenario.sender.is_some_and(|(sender, _)| sender == index),
                scenario.late_nodes >> index & 1 == 1,
                state.lost_disk as usize == index + 1,
                is_loss_possible && scenario.losable_disks >> index & 1 == 1,
            ];
            let voting = scenario.committees.iter().map(|it| it.honest_voters >> index & 1 == 1);
            hash_value(&(voting.chain(roles).fold(0u64, |all, it| all << 1 | u64::from(it)), node))
        };
        let nodes = state.nodes.iter().enumerate().map(hash_node).fold(0, u64::wrapping_add);
        let State { newest_epoch, seal, sent, has_crashed, is_leaked, has_first_ack, .. } = *state;
        let State { dependencies, causal_pasts, ever_delivered, confirmed, .. } = *state;
        let has_expired = u8::from(state.late_nodes != 0);
        let fields = [
            newest_epoch,
            seal,
            sent,
            has_crashed,
            has_expired,
            is_leaked,
            has_first_ack,
            confirmed,
        ];
        hash_value(&(
            nodes,
            u64::from_le_bytes(fields),
            dependencies,
            causal_pasts,
            ever_delivered,
            certified,
            certificates,
        ))
    }

    fn get_actor(step: &Step) -> Option<usize> {
        use Step::*;
        match *step {
            Ack(index, _) | Deliver(index, _) | Endorse(index, _) | LearnEpoch(index, _) => {
                Some(index)
            }
            Send(index) | LearnEvidence(index) | SignFinalAck(index) | Enter(index)
            | Retire(index) => Some(index),
            Crash(index) | LoseDisk(index) | RecordAnnouncement(index) | Recover(index) => {
                Some(index)
            }
            ExpireTimeout | DecideEpochTwo { .. } | LeakKeys => None,
        }
    }

    fn check_safety(&self, state: &State<N>) -> Option<&'static str> {
        let is_beyond_seal =
            |batches| state.seal != 0 && !is_subset(batches & LIAR_CHAIN, state.seal);
        let is_out_of_order = |node: &Node| {
            list_batches(node.delivered & HONEST_CHAIN).any(|batch| {
                !is_subset(state.causal_pasts[batch - FIRST_HONEST_BATCH], node.delivered)
            })
        };
        let must_halt = |(index, node): (usize, &Node)| {
            self.0.is_member(index, 1)
                && is_beyond_seal(node.delivered)
                && state.late_nodes >> index & 1 == 0
        };
        let view = View::new(&self.0, state, true);
        let delivered = view.list_running_nodes().fold(0, |all, (_, node)| all | node.delivered);
        if has_fork(state.ever_delivered) {
            Some("fork")
        } else if is_beyond_seal(state.confirmed) {
            Some("a seal omits a confirmed batch")
        } else if !is_subset(state.confirmed, delivered) {
            Some("no running node has a confirmed batch")
        } else if state.nodes.iter().any(is_out_of_order) {
            Some("causal order")
        } else if state.nodes.iter().enumerate().any(must_halt) {
            Some("a seal omits a delivery of a member")
        } else {
            None
        }
    }

    fn check_termination(&self, state: &State<N>) -> Option<&'static str> {
        // As for any recovery, progress needs liars, late and recovering nodes to number at most f.
        let fault_count = u32::from(state.lost_disk != 0) + state.late_nodes.count_ones();
        if self.0.is_safety_only
            || self.0.committees.iter().any(|it| it.liar_count + fault_count > it.get_max_faulty())
        {
            return None;
        }
        let last_epoch = self.0.committees.len() - 1;
        let is_member = |index: usize| {
            self.0.is_member(index, last_epoch) && state.late_nodes >> index & 1 == 0
        };
        let members = Vec::from_iter(
            (0..N).filter(|&index| is_member(index)).map(|index| &state.nodes[index]),
        );
        let is_sender_member = self.0.sender.is_some_and(|(sender, _)| is_member(sender));
        let expected = state.confirmed | state.seal | if is_sender_member { state.sent } else { 0 };
        if members.iter().any(|node| node.epoch as usize != last_epoch || node.phase != ACTIVE) {
            Some("a member never enters the last epoch")
        } else if members.iter().any(|node| !is_subset(expected, node.delivered)) {
            Some("a member never delivers a confirmed, sealed or honest batch")
        } else if members.iter().any(|node| node.delivered != members[0].delivered) {
            Some("members end with different deliveries")
        } else {
            None
        }
    }
}
