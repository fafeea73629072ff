//! M9 with B10: a seal includes every batch that may have been shown at `f+2` reports.
//!
//! The model has the last epoch of the removed chain, whose sender is one of the liars. Signed
//! statements stay usable, so it checks in every state each seal that they justify. Evidence only
//! keeps a node from signing, so a node ignores it unless it recovers.

use crate::batches::*;
use crate::check::{Check, Search, build_checks};
use crate::committee::{Committee, count_current_signers};
use crate::search::{Model, Outcome, Steps, hash_unordered};

/// Each variant removes or weakens one clause.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// M9 as it was before B10: the deliveries of a quorum suffice.
    QuorumOfDeliveries,
    FewerTips,
    RecoveredNodeReportsTip,
    TwoMissingVoters,
    UnsettledVoterCounts,
    UncertifiedEnd,
    IgnoreIncarnations,
    EligibleAfterFinalAck,
    // These prevent a seal.
    NoTips,
    NoMissingVoter,
    NoExemptionOfAccused,
    NoAbsentVoters,
}

#[derive(Clone, Copy)]
struct Scenario {
    liar_count: u32,
    batches: Batches,
    /// The last honest nodes take no fair step, and their acks may never arrive.
    down_count: usize,
    /// How many voters the proposal names as absent. They count towards `f`.
    absent_count: u32,
    /// Node 0 may lose its disk.
    has_disk_loss: bool,
    mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Ack {
    acked: Batches,
    delivered: Batches,
    /// O7: the node has used evidence to cover the chain.
    is_unreported: bool,
    /// S7
    is_unsettled: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Active,
    Final,
    Recovering,
}

/// Arrays are indexed by whether an ack names the new incarnation of node 0 (B8).
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Node {
    phase: Phase,
    current: Ack,
    adopted_tip: Batches,
    /// The first ack that names the new incarnation, and whether it is final.
    recovery_ack: Option<(Ack, bool)>,
    votes: [Batches; 2],
    reports: [Batches; 2],
    final_acks: [Option<Ack>; 2],
}

#[derive(Clone, Copy, PartialEq)]
struct State<const N: usize> {
    nodes: [Node; N],
    is_disk_lost: bool,
}

#[derive(Clone, Copy, Debug, Hash)]
enum Step {
    Ack(usize, &'static str),
    Deliver(usize, &'static str),
    SignFinalAck(usize),
    LoseDisk,
    RecordAnnouncement(usize),
    Recover { tip: Batches, uses_evidence: bool },
}

struct Seals<const N: usize>(Scenario);

impl<const N: usize> Seals<N> {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.0.mutation == Some(mutation)
    }

    fn get_committee(&self) -> Committee {
        Committee::with_honest_count(N, self.0.liar_count)
    }

    fn count_running(&self, is_fair: bool) -> usize {
        if is_fair { N - self.0.down_count } else { N }
    }

    /// The batches for which the liars and the honest nodes have `threshold` statements.
    fn list_supported(
        &self,
        state: &State<N>,
        threshold: u32,
        get_statements: impl Fn(&Node) -> [Batches; 2],
    ) -> Batches {
        let is_supported = |&batch: &usize| {
            let is_signer = |index: usize, names: usize| {
                get_statements(&state.nodes[index])[names] >> batch & 1 == 1
            };
            count_current_signers(0..N, Some(0), is_signer) + self.0.liar_count >= threshold
        };
        list_batches(self.0.batches).filter(is_supported).map(|batch| 1 << batch).sum()
    }

    fn list_certified(&self, state: &State<N>) -> Batches {
        self.list_supported(state, self.get_committee().get_quorum(), |node| node.votes)
    }

    /// Whether the final acks justify a seal at `end`, given the certificates of `certified`.
    fn is_justified(
        &self,
        state: &State<N>,
        end: Batches,
        certified: Batches,
        is_fair: bool,
    ) -> bool {
        let running = &state.nodes[..self.count_running(is_fair)];
        let lost_disk = (!self.has_mutation(Mutation::IgnoreIncarnations)).then_some(0);
        let count_honest = |predicate: &dyn Fn(Ack) -> bool| {
            let is_signer = |index: usize, names: usize| {
                running[index].final_acks[names].is_some_and(predicate)
            };
            count_current_signers(0..running.len(), lost_disk, is_signer)
        };
        // Silent liars sign nothing, but evidence counts as the final ack of the accused.
        let has_evidence =
            has_fork(running.iter().fold(0, |all, it| all | it.votes[0] | it.votes[1]));
        let liar_count = match is_fair {
            true => u32::from(has_evidence && !self.has_mutation(Mutation::NoExemptionOfAccused)),
            false => self.0.liar_count,
        };
        let committee = self.get_committee();
        let covers_deliveries = |ack: Ack| is_subset(ack.delivered, end);
        if count_honest(&covers_deliveries) + liar_count < committee.get_quorum() {
            return false;
        }

        let covers_tip = |ack: Ack| {
            (!ack.is_unreported || self.has_mutation(Mutation::RecoveredNodeReportsTip))
                && (is_subset(ack.acked, end) || has_fork(ack.acked | end & certified))
        };
        let tip_count = count_honest(&covers_tip) + liar_count;
        let has_tips = !self.has_mutation(Mutation::NoTips)
            && tip_count + u32::from(self.has_mutation(Mutation::FewerTips))
                >= committee.get_quorum();

        let missing_count = match self.0.mutation {
            Some(Mutation::QuorumOfDeliveries) => committee.get_size(),
            Some(Mutation::TwoMissingVoters) => 2,
            Some(Mutation::NoMissingVoter) => 0,
            Some(Mutation::NoAbsentVoters) => 1,
            _ => 1 + self.0.absent_count,
        };
        let is_complete = |ack: Ack| {
            covers_deliveries(ack)
                && (!ack.is_unsettled || self.has_mutation(Mutation::UnsettledVoterCounts))
        };
        let has_deliveries = (is_subset(end, certified)
            || self.has_mutation(Mutation::UncertifiedEnd))
            && count_honest(&is_complete) + liar_count + missing_count >= committee.get_size();
        has_tips || has_deliveries
    }

    /// S7, cases 1 and 3.
    fn is_settled(state: &State<N>, node: &Node) -> bool {
        let delivered = node.current.delivered;
        let is_covered = |peer: &Node| {
            peer.recovery_ack.is_some_and(|(ack, _)| is_subset(ack.delivered, delivered))
        };
        (!node.current.is_unreported && is_subset(node.adopted_tip, delivered))
            || state.nodes[1..].iter().all(is_covered)
    }

    /// S4, M10: the lowest states of node 0 that cover the acks of a quorum, none of them final.
    fn list_recoveries(&self, state: &State<N>) -> Vec<Ack> {
        let committee = self.get_committee();
        let get_ack =
            |peer: usize| state.nodes[peer].recovery_ack.filter(|it| !it.1).map(|it| it.0);
        let honest_count = committee.get_quorum() - self.0.liar_count;
        let mut recoveries = Vec::new();
        for peers in committee.list_subsets(honest_count, |it| it > 0 && get_ack(it).is_some()) {
            let acks = peers.filter_map(get_ack);
            let delivered = acks.clone().fold(0, |all, ack| all | ack.delivered);
            let is_above_delivered = |ack: &Ack| ack.acked.count_ones() > delivered.count_ones();
            let acked = acks.filter(is_above_delivered).fold(delivered, |all, ack| all | ack.acked);
            let recovered = Ack { acked, delivered, is_unreported: false, is_unsettled: true };
            recoveries.extend((!has_fork(acked)).then_some(recovered));
            if has_fork(self.0.batches) {
                recoveries.push(Ack { acked: delivered, is_unreported: true, ..recovered });
            }
        }
        recoveries
    }

    fn sign_statements(&self, state: &State<N>, node: &mut Node) {
        node.current.is_unsettled = node.current.is_unsettled && !Self::is_settled(state, node);
        let names = usize::from(node.recovery_ack.is_some());
        match node.phase {
            Phase::Active if !node.current.is_unreported => node.votes[names] |= node.current.acked,
            Phase::Final => _ = node.final_acks[names].get_or_insert(node.current),
            Phase::Active | Phase::Recovering => {}
        }
        if self.may_report(node) {
            node.reports[names] |= node.current.delivered;
        }
    }

    fn may_report(&self, node: &Node) -> bool {
        node.phase == Phase::Active
            || (node.phase == Phase::Final && self.has_mutation(Mutation::EligibleAfterFinalAck))
    }
}

fn list_ends(batches: Batches) -> impl Iterator<Item = Batches> {
    list_batches(batches).map(|batch| BRANCHES[batch]).chain([0])
}

impl<const N: usize> Model for Seals<N> {
    type State = State<N>;
    type Step = Step;

    fn create_initial_state(&self) -> State<N> {
        State { nodes: [Node::default(); N], is_disk_lost: false }
    }

    fn list_steps(&self, state: &State<N>, is_fair: bool, steps: &mut Steps<Self>) {
        let certified = self.list_certified(state);
        for (index, node) in state.nodes[..self.count_running(is_fair)].iter().enumerate() {
            let mut add_step = |step, update: &dyn Fn(&mut Node)| {
                let mut next = *state;
                update(&mut next.nodes[index]);
                self.sign_statements(state, &mut next.nodes[index]);
                next.is_disk_lost |= next.nodes[0].phase == Phase::Recovering;
                steps.push((step, next));
            };
            if node.phase == Phase::Active {
                add_step(Step::SignFinalAck(index), &|node| node.phase = Phase::Final);
            }
            if is_fair {
                continue;
            }
            for batch in list_batches(self.0.batches) {
                let Ack { acked, delivered, is_unreported, .. } = node.current;
                if node.phase == Phase::Active && !is_unreported && is_child(batch, acked) {
                    add_step(Step::Ack(index, BATCH_NAMES[batch]), &|node| {
                        node.current.acked |= 1 << batch;
                    });
                }
                if self.may_report(node)
                    && certified >> batch & 1 == 1
                    && is_child(batch, delivered)
                {
                    add_step(Step::Deliver(index, BATCH_NAMES[batch]), &|node| {
                        node.current.delivered |= 1 << batch;
                        node.current.acked = acked & !CONFLICTS[batch] | BRANCHES[batch];
                    });
                }
            }
            if index > 0 && state.is_disk_lost && node.recovery_ack.is_none() {
                add_step(Step::RecordAnnouncement(index), &|node| {
                    node.recovery_ack = Some((node.current, node.phase == Phase::Final));
                });
            }
            if index == 0 && self.0.has_disk_loss && !state.is_disk_lost {
                add_step(Step::LoseDisk, &|node| {
                    (node.phase, node.current) = (Phase::Recovering, Ack::default());
                    node.recovery_ack = Some(Default::default());
                });
            }
            if node.phase == Phase::Recovering {
                for ack in self.list_recoveries(state) {
                    let step = Step::Recover { tip: ack.acked, uses_evidence: ack.is_unreported };
                    add_step(step, &|node| {
                        (node.phase, node.current, node.adopted_tip) =
                            (Phase::Active, ack, ack.acked);
                    });
                }
            }
        }
    }

    fn compute_key(&self, state: &State<N>) -> u64 {
        let certified = self.list_certified(state);
        hash_unordered(state.nodes.iter().enumerate().map(|(index, &node)| {
            let (mut node, may_lose_disk) = (node, self.0.has_disk_loss && index == 0);
            if self.0.has_disk_loss {
                node.votes = node.votes.map(|votes| votes | certified);
            }
            // B8 never prefers the later statement of a node that has kept its disk.
            if !may_lose_disk {
                node.votes[1] &= !node.votes[0];
                node.reports[1] &= !node.reports[0];
            }
            (node, may_lose_disk, index < self.count_running(true))
        }))
    }

    fn get_actor(step: &Step) -> Option<usize> {
        match *step {
            Step::Ack(index, _) | Step::Deliver(index, _) => Some(index),
            Step::SignFinalAck(index) | Step::RecordAnnouncement(index) => Some(index),
            Step::LoseDisk | Step::Recover { .. } => Some(0),
        }
    }

    fn check_safety(&self, state: &State<N>) -> Option<&'static str> {
        let certified = self.list_certified(state);
        let threshold = self.get_committee().get_max_faulty() + 2;
        let shown = self.list_supported(state, threshold, |node| node.reports);
        let is_justified = |end| self.is_justified(state, end, certified, false);
        list_ends(self.0.batches).find_map(|end| {
            let violation = match (has_fork(end | certified), is_subset(shown, end)) {
                (true, _) => "a seal conflicts with a certified batch",
                (false, false) => "a seal omits a shown batch",
                (false, true) => return None,
            };
            is_justified(end).then_some(violation)
        })
    }

    fn check_termination(&self, state: &State<N>) -> Option<&'static str> {
        let running = &state.nodes[..self.count_running(true)];
        let stored = running.iter().fold(0, |all, node| all | node.current.acked);
        let certified = running.iter().fold(0, |all, node| all | node.current.delivered);
        let has_seal = list_ends(stored).any(|end| self.is_justified(state, end, certified, true));
        // Each missing voter beyond the accused and one more must be named as absent.
        let missing_count = self.0.liar_count + self.0.down_count as u32;
        let is_live = !state.is_disk_lost && missing_count <= 2 + self.0.absent_count;
        (is_live && !has_seal).then_some("no seal is possible")
    }
}

fn search_scenario(name: &str, mutation: Option<Mutation>, search: Search) -> Outcome {
    let fork = Scenario {
        liar_count: 2,
        batches: TWO_BRANCHES,
        down_count: 0,
        absent_count: 0,
        has_disk_loss: false,
        mutation,
    };
    let loss = Scenario { has_disk_loss: true, ..fork };
    let one_down = Scenario { liar_count: 1, down_count: 1, ..fork };
    let two_down = Scenario { down_count: 2, absent_count: 1, ..one_down };
    match name {
        "five-disk-loss" => search.run(&Seals::<4>(Scenario { liar_count: 1, ..loss })),
        "seven" => search.run(&Seals::<5>(fork)),
        "seven-one-branch" => search.run(&Seals::<5>(Scenario { batches: ONE_BRANCH, ..fork })),
        "seven-two-heights" => search.run(&Seals::<5>(Scenario { batches: TWO_HEIGHTS, ..fork })),
        "seven-one-down" => search.run(&Seals::<6>(one_down)),
        "seven-disk-loss" => search.run(&Seals::<5>(loss)),
        "seven-two-heights-disk-loss" => {
            search.run(&Seals::<5>(Scenario { batches: TWO_HEIGHTS, ..loss }))
        }
        "ten-two-down" => search.run(&Seals::<9>(two_down)),
        "ten-two-liars-one-absent" => {
            search.run(&Seals::<8>(Scenario { liar_count: 2, down_count: 1, ..two_down }))
        }
        "ten-disk-loss" => search.run(&Seals::<7>(Scenario { liar_count: 3, ..loss })),
        _ => panic!("unknown scenario {name}"),
    }
}

pub(crate) fn list_checks() -> Vec<Check> {
    use Mutation::*;
    let scenarios = [
        ("seven", Search::Exhaustive, true),
        ("seven-one-branch", Search::Exhaustive, true),
        ("seven-one-down", Search::Exhaustive, true),
        ("seven-two-heights", Search::Exhaustive, false),
        ("five-disk-loss", Search::Exhaustive, true),
        ("seven-disk-loss", Search::Exhaustive, false),
        ("ten-two-down", Search::Exhaustive, true),
        ("ten-two-liars-one-absent", Search::Exhaustive, true),
        ("seven-two-heights-disk-loss", Search::Random, false),
        ("ten-disk-loss", Search::Random, false),
    ];
    let mutations = [
        (QuorumOfDeliveries, "seven"),
        (FewerTips, "seven"),
        (TwoMissingVoters, "seven"),
        (UncertifiedEnd, "seven"),
        (EligibleAfterFinalAck, "seven"),
        (RecoveredNodeReportsTip, "seven-disk-loss"),
        (UnsettledVoterCounts, "seven-disk-loss"),
        (IgnoreIncarnations, "seven-disk-loss"),
        (NoTips, "seven-one-branch"),
        (NoMissingVoter, "seven-one-down"),
        (NoExemptionOfAccused, "seven-one-down"),
        (NoAbsentVoters, "ten-two-down"),
    ];
    build_checks("seals", &scenarios, &mutations, search_scenario)
}
