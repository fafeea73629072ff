//! What nodes and firms can do in a state.

use super::view::View;
use super::*;
use crate::search::Steps;

impl<const N: usize> Transition<N> {
    pub(super) fn complete_state(&self, mut state: State<N>) -> State<N> {
        state.ever_delivered =
            state.nodes.iter().fold(state.ever_delivered, |all, node| all | node.delivered);
        state.confirmed = View::new(&self.0, &state, false).list_confirmed();
        state
    }

    pub(super) fn list_node_steps(
        &self,
        view: &View<N>,
        index: usize,
        certified: [Batches; MAX_EPOCHS],
        started_epoch: usize,
        steps: &mut Steps<Self>,
    ) {
        let (scenario, state, is_fair) = (&self.0, view.state, view.is_fair);
        let (mutation, node) = (scenario.mutation, &state.nodes[index]);
        let (epoch, newest_epoch) = (node.epoch as usize, state.newest_epoch as usize);
        let mut add_step = |step, update: &dyn Fn(&mut State<N>, &mut Node)| {
            let (mut next, mut next_node) = (*state, *node);
            update(&mut next, &mut next_node);
            scenario.sign_statements(&mut next_node);
            next.nodes[index] = next_node;
            if next != *state {
                steps.push((step, self.complete_state(next)));
            }
        };

        // A removed node only serves what it has, unless a mutation lets it sign.
        let may_sign = matches!(
            mutation,
            Mutation::VoteAfterFinalAck
                | Mutation::ReportAfterFinalAck
                | Mutation::CrashForgetsFinalAck
                | Mutation::RecoverFromFinalAcks
        );
        if node.phase == FINAL && !scenario.is_member(index, epoch + 1) && !may_sign {
            if !is_fair && state.lost_disk == 0 && scenario.losable_disks >> index & 1 == 1 {
                add_step(Step::LoseDisk(index), &|state, node| lose_disk(state, index, node));
            }
            return;
        }

        if node.phase >= LOST {
            let is_new = |&found: &usize| node.phase == LOST || found > epoch;
            for found in (0..=newest_epoch).filter(is_new) {
                if scenario.is_member(index, found)
                    && view.has_recovery_acks(index, found, |_| true)
                {
                    add_step(Step::LearnEpoch(index, found as u8), &|_, node| {
                        (node.phase, node.epoch) = (RECOVERING, found as u8);
                    });
                }
            }
            if node.phase == LOST && mutation != Mutation::DeliverBeforeEpochIsKnown {
                return;
            }
            let is_recovered = |it: &Node| {
                it.phase == RECOVERING && view.has_recovery_acks(index, epoch, |ack| it.covers(ack))
            };
            for covering in scenario.list_covering_states(*node).filter(is_recovered) {
                add_step(Step::Recover(index), &|_, node| {
                    *node = covering;
                    node.phase = ACTIVE;
                    if mutation != Mutation::RecoveredNodeEndorses {
                        node.min_certificate_epoch = node.epoch;
                    }
                    if mutation != Mutation::RecoveredNodeSignsRetirement {
                        node.min_retirement_epoch = node.epoch + 1;
                    }
                });
            }
        }

        let knows_seal = state.seal != 0 && (epoch == 2 || (epoch == 1 && node.phase == FINAL));
        let allowed = match knows_seal && mutation != Mutation::IgnoreSeal {
            true => state.seal | HONEST_CHAIN,
            false => BATCH_BITS,
        };
        let (stored, acked) =
            view.list_running_nodes().fold((state.seal, 0), |(stored, acked), (_, it)| {
                (stored | it.acked | it.endorsed, acked | it.acked | (it.has_evidence * LIAR_CHAIN))
            });
        let available =
            if is_fair { stored & BATCH_BITS } else { scenario.liar_batches | state.sent };
        let has_dependencies = |batch: usize| {
            batch < FIRST_HONEST_BATCH
                || is_subset(state.dependencies[batch - FIRST_HONEST_BATCH], node.delivered)
        };

        let may_move_tips = node.phase == ACTIVE || !scenario.is_safety_only;
        for batch in list_batches(available).filter(|&batch| has_dependencies(batch)) {
            let name = BATCH_NAMES[batch];
            let is_forked = node.has_evidence == 1 && batch < FIRST_HONEST_BATCH;
            if may_move_tips
                && is_child(batch, node.acked)
                && !is_forked
                && (batch != 1 || state.has_first_ack == 1)
            {
                add_step(Step::Ack(index, name), &|state, node| {
                    node.acked |= 1 << batch;
                    state.has_first_ack |= u8::from(batch == 0 && scenario.liar_batches > 1);
                });
            }
            if allowed >> batch & 1 == 0 || node.delivered >> batch & 1 == 1 {
                continue;
            }
            // Liars supply the oldest certificate that suffices, which helps other nodes least.
            let find_certificate =
                |first: usize, end: usize| (first..end).find(|&it| certified[it] >> batch & 1 == 1);
            let accepts_older = mutation == Mutation::OlderCertificateDelivers
                || scenario.accepts_older_certificates;
            let min_epoch = if accepts_older { 0 } else { epoch };
            let certificate_epoch = find_certificate(min_epoch, MAX_EPOCHS);
            let is_sealed = knows_seal && state.seal >> batch & 1 == 1;
            if is_child(batch, node.delivered) && (certificate_epoch.is_some() || is_sealed) {
                add_step(Step::Deliver(index, name), &|_, node| {
                    // B7: the node now has the signed headers of both branches.
                    node.has_evidence |= u8::from(node.acked & CONFLICTS[batch] != 0);
                    node.delivered |= 1 << batch;
                    node.acked = node.acked & !CONFLICTS[batch] | BRANCHES[batch];
                    if let Some(certificate_epoch) =
                        certificate_epoch.filter(|_| !scenario.is_safety_only)
                    {
                        node.certificates[certificate_epoch] |= 1 << batch;
                    }
                });
            }
        }

        if may_move_tips
            && node.has_evidence == 0
            && has_fork(if is_fair { acked } else { scenario.liar_batches })
        {
            add_step(Step::LearnEvidence(index), &|_, node| node.has_evidence = 1);
        }
        if node.phase >= LOST {
            return;
        }

        let endorsing_epochs = match mutation {
            _ if !scenario.has_endorsements() => 0..0,
            Mutation::EndorseOnlyAfterEntering => epoch..epoch + 1,
            Mutation::EndorseBeforeEpochEnds if !is_fair && node.phase == FINAL => epoch..epoch + 2,
            _ if node.phase == ACTIVE => epoch..epoch + 1,
            _ if is_fair => started_epoch.max(epoch)..started_epoch.max(epoch) + 1,
            _ => epoch..started_epoch.max(epoch) + 1,
        };
        for target in
            endorsing_epochs.filter(|&target| target > 0 && scenario.is_voter(index, target))
        {
            let ignores_retirement = mutation == Mutation::EndorseAfterRetirement;
            let min_epoch =
                if ignores_retirement { 0 } else { node.min_certificate_epoch as usize };
            let endorsed = node.signatures[target].endorsed & (node.endorsed | node.delivered);
            for batch in list_batches(available & allowed & !endorsed) {
                // A certificate of the node's own epoch delivers the batch, which endorses it.
                let certificate_epoch =
                    (min_epoch..epoch).find(|&it| certified[it] >> batch & 1 == 1);
                let is_delivered = node.delivered >> batch & 1 == 1;
                if is_delivered || (certificate_epoch.is_some() && has_dependencies(batch)) {
                    add_step(Step::Endorse(index, BATCH_NAMES[batch]), &|_, node| {
                        node.signatures[target].endorsed |= BRANCHES[batch];
                        if let Some(certificate_epoch) = certificate_epoch.filter(|_| !is_delivered)
                        {
                            node.endorsed |= BRANCHES[batch];
                            node.certificates[certificate_epoch] |= BRANCHES[batch];
                        }
                    });
                }
            }
        }

        if node.phase == ACTIVE && epoch < newest_epoch {
            add_step(Step::SignFinalAck(index), &|_, node| {
                node.phase = FINAL;
                let names = node.names_new_incarnation as usize;
                if scenario.is_voter(index, epoch)
                    && node.signatures[epoch].final_acks[names].acked == 0
                {
                    node.signatures[epoch].final_acks[names] = node.create_ack();
                }
            });
        }
        let is_covered = |node: &Node, ack: Ack| match mutation {
            Mutation::EnterWithoutTips => is_subset(ack.delivered, node.delivered),
            Mutation::EnterWithoutDeliveries => node.covers_tips(ack),
            _ => node.covers(ack),
        };
        // A node that has delivered beyond a seal halts.
        if node.phase == FINAL
            && scenario.is_member(index, epoch + 1)
            && is_subset(node.delivered, allowed)
        {
            for covering in scenario.list_covering_states(*node) {
                if view.has_entry_acks(epoch + 1, |ack| is_covered(&covering, ack)) {
                    let entered = Node { phase: ACTIVE, epoch: node.epoch + 1, ..covering };
                    add_step(Step::Enter(index), &|_, node| *node = entered);
                }
            }
        }
        if (1..=scenario.max_retirement_epoch).contains(&epoch)
            && node.phase == ACTIVE
            && (node.min_retirement_epoch <= node.epoch || node.min_certificate_epoch < node.epoch)
            && (mutation == Mutation::RetireWithoutWaiting || view.may_retire(node))
        {
            add_step(Step::Retire(index), &|_, node| {
                if node.min_retirement_epoch <= node.epoch && scenario.has_seal && epoch == 1 {
                    let omits_endorsed = mutation == Mutation::RetirementOmitsEndorsements;
                    let tips = node.delivered | if omits_endorsed { 0 } else { node.endorsed };
                    let retirement = &mut node.signatures[epoch].retirement;
                    // After a second signature, the liars use the lower one.
                    *retirement = PRESENT
                        | tips
                            & LIAR_CHAIN
                            & if *retirement == 0 { LIAR_CHAIN } else { *retirement };
                }
                (node.min_certificate_epoch, node.min_retirement_epoch) =
                    (node.epoch, node.epoch + 1);
            });
        }
        if state.lost_disk != 0 && node.names_new_incarnation == 0 {
            add_step(Step::RecordAnnouncement(index), &|_, node| node.names_new_incarnation = 1);
        }
        if is_fair {
            return;
        }

        let sent_count = state.sent.count_ones() as usize;
        if scenario.sender.is_some_and(|(sender, count)| sender == index && sent_count < count) {
            add_step(Step::Send(index), &|state, node| {
                let is_dropped = mutation == Mutation::DropRemovedDependencies && epoch > 0;
                state.causal_pasts[sent_count] = node.delivered;
                state.dependencies[sent_count] =
                    node.delivered & if is_dropped { HONEST_CHAIN } else { BATCH_BITS };
                state.sent |= 1 << (FIRST_HONEST_BATCH + sent_count);
                node.acked |= state.sent;
            });
        }
        if scenario.late_nodes.trailing_zeros() as usize == index {
            add_step(Step::ExpireTimeout, &|state, _| state.late_nodes = scenario.late_nodes);
        }
        // Every rule makes its decision durable before it signs, so only a mutation lets a crash matter.
        if state.has_crashed == 0
            && mutation == Mutation::CrashForgetsFinalAck
            && node.phase == FINAL
        {
            add_step(Step::Crash(index), &|state, node| {
                (state.has_crashed, node.phase) = (1, ACTIVE)
            });
        }
        if state.has_crashed == 0
            && mutation == Mutation::CrashForgetsRetirement
            && node.min_certificate_epoch > 0
        {
            add_step(Step::Crash(index), &|state, node| {
                (state.has_crashed, node.min_certificate_epoch) = (1, 0)
            });
        }
        if state.lost_disk == 0 && scenario.losable_disks >> index & 1 == 1 {
            add_step(Step::LoseDisk(index), &|state, node| lose_disk(state, index, node));
        }
    }

    pub(super) fn list_governance_steps(
        &self,
        view: &View<N>,
        certified: Batches,
        steps: &mut Steps<Self>,
    ) {
        let (scenario, state) = (&self.0, view.state);
        if state.newest_epoch == 1 && scenario.committees.len() == 3 && view.has_quorum_of_acks(1) {
            let mut add_step = |name, seal| {
                steps.push((
                    Step::DecideEpochTwo { seal: name },
                    State { newest_epoch: 2, seal, ..*state },
                ));
            };
            if !scenario.has_seal {
                add_step("none", 0);
            }
            let ends =
                list_batches(certified & LIAR_CHAIN).map(|it| (BATCH_NAMES[it], BRANCHES[it]));
            for (name, end) in ends.chain([("empty", 0)]).filter(|_| scenario.has_seal) {
                let count = view.count_signers(1, |_, node| {
                    node.signatures[1].retirement != 0
                        && is_subset(node.signatures[1].retirement, end)
                });
                if count + u32::from(scenario.mutation == Mutation::SealWithFewerRetirements)
                    >= view.get_quorum(1)
                {
                    add_step(name, PRESENT | end);
                }
            }
        }
        let is_retired = |index: usize| {
            !scenario.is_member(index, 1) || state.nodes[index].min_certificate_epoch > 0
        };
        if scenario.has_leak
            && !view.is_fair
            && state.is_leaked == 0
            && (!scenario.is_chain_removed || state.seal != 0)
            && (0..N).all(is_retired)
        {
            steps.push((Step::LeakKeys, State { is_leaked: 1, ..*state }));
        }
    }
}
