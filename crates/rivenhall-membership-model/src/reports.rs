//! B9, B11 and S8 across epochs: whatever a client has seen, every later voter has, and the node's own
//! next message follows it.
//!
//! The model has one certified batch, three epochs and every ack that was ever signed. A node learns a
//! succession, signs final acks, and enters the next epoch (M5, M6). Node 0 may lose its disk (M10), or
//! crash after it has shown the batch from memory.

use crate::check::{Check, Search, build_checks};
use crate::committee::{Committee, count_current_signers};
use crate::search::{Model, Outcome, Steps, hash_value};

const EPOCH_COUNT: usize = 3;
/// A *stage* is twice an ack's epoch, plus 1 if it is final.
const STAGE_COUNT: usize = 2 * EPOCH_COUNT - 1;

/// Each variant removes or weakens one clause.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    // B9
    FinalAcksOfLatestEpochCount,
    EarlierVotersCount,
    IgnoreIncarnations,
    // M6
    EntryOmitsDeliveries,
    // B11, S8
    ShowWithOwnReport,
    ShowBeforeSuccessionIsDurable,
    NoStartBarrier,
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    DiskLoss,
    Crash,
}

struct Reports<const N: usize> {
    committees: [Committee; EPOCH_COUNT],
    fault: Fault,
    mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Node {
    entered_epoch: u8,
    latest_epoch: u8,
    is_delivered: bool,
    /// B8: whether it has recorded the new incarnation of node 0.
    names_loss: bool,
    /// By whether they name that incarnation, a bit per stage of the acks without and with the delivery.
    omitting_stages: [u8; 2],
    reporting_stages: [u8; 2],
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Initial,
    Recovering,
    Recovered,
    /// S8: node 0 has restarted with this latest epoch.
    CatchingUp(u8),
    Restarted,
}

#[derive(Clone, Copy, Hash, PartialEq)]
struct State<const N: usize> {
    nodes: [Node; N],
    /// That of node 0.
    phase: Phase,
    /// The lowest latest epoch of a node that has confirmed the batch.
    confirming_epoch: Option<u8>,
}

#[derive(Clone, Copy, Debug, Hash)]
enum Step {
    Deliver(usize),
    LearnSuccession(usize),
    Enter(usize),
    Confirm(usize),
    LoseDisk,
    RecordLoss(usize),
    Recover,
    ShowAndCrash { latest_epoch: u8 },
    PassBarrier,
}

impl Node {
    fn get_stage(&self) -> u8 {
        2 * self.entered_epoch + u8::from(self.latest_epoch > self.entered_epoch)
    }

    fn sign_ack(&mut self) {
        let bit = 1 << self.get_stage();
        let stages =
            if self.is_delivered { &mut self.reporting_stages } else { &mut self.omitting_stages };
        stages[usize::from(self.names_loss)] |= bit;
    }

    /// The stages of its acks that `other` covers.
    fn get_covered_stages(&self, other: &Self, names: usize) -> u8 {
        self.omitting_stages[names]
            | if other.is_delivered { self.reporting_stages[names] } else { 0 }
    }
}

impl<const N: usize> Reports<N> {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// The liars of `epoch`, and its voters other than `excluded` with an ack that satisfies `is_signer`. The
    /// acks satisfy B8 at a node that has recorded the lost disk if `names_loss`.
    fn count_signers(
        &self,
        (epoch, excluded): (u8, Option<usize>),
        names_loss: bool,
        is_signer: impl Fn(usize, usize) -> bool,
    ) -> u32 {
        let committee = self.committees[usize::from(epoch)];
        let voters = committee.list_voters().filter(|&it| Some(it) != excluded);
        let is_usable = |index, names| {
            let is_current = if index == 0 {
                names == usize::from(names_loss)
            } else {
                names <= usize::from(names_loss)
            };
            (is_current || self.has_mutation(Mutation::IgnoreIncarnations))
                && is_signer(index, names)
        };
        committee.liar_count + count_current_signers(voters, None, is_usable)
    }

    fn get_quorum(&self, epoch: u8) -> u32 {
        self.committees[usize::from(epoch)].get_quorum()
    }

    /// B9: the reports that the node at `index` counts if `epoch` is its latest.
    fn count_peer_reports(&self, state: &State<N>, index: usize, epoch: u8) -> u32 {
        let get_voters = |epoch: u8| self.committees[usize::from(epoch)].honest_voters;
        let has_same_voters = |earlier: &u8| {
            get_voters(*earlier) == get_voters(epoch)
                || self.has_mutation(Mutation::EarlierVotersCount)
        };
        let first_epoch = (0..=epoch).rev().take_while(has_same_voters).last().unwrap_or(epoch);
        let last_stage =
            2 * epoch + u8::from(self.has_mutation(Mutation::FinalAcksOfLatestEpochCount));
        let stages = mask_stages(2 * first_epoch, last_stage);
        let has_reports = |epoch| {
            self.count_signers(
                (epoch, Some(index)),
                state.nodes[index].names_loss,
                |peer, names| state.nodes[peer].reporting_stages[names] & stages != 0,
            )
        };
        let epochs =
            if self.has_mutation(Mutation::EarlierVotersCount) { 0 } else { epoch }..=epoch;
        epochs.map(has_reports).max().unwrap_or(0)
    }

    /// M6
    fn may_enter(&self, state: &State<N>, index: usize) -> bool {
        let node = state.nodes[index];
        let coverer = Node {
            is_delivered: node.is_delivered || self.has_mutation(Mutation::EntryOmitsDeliveries),
            ..node
        };
        let count_covered = |epoch, stages: u8| {
            self.count_signers((epoch, None), node.names_loss, |peer, names| {
                state.nodes[peer].get_covered_stages(&coverer, names) & stages != 0
            })
        };
        let ended = node.entered_epoch;
        let has_honest_entrant = |epoch: u8| {
            count_covered(epoch, mask_stages(2 * epoch, 2 * epoch + 1))
                > self.committees[usize::from(epoch)].get_max_faulty()
        };
        let has_left = mask_stages(2 * ended + 1, 2 * node.latest_epoch + 1);
        ended < node.latest_epoch
            && (count_covered(ended, has_left) >= self.get_quorum(ended)
                || (ended + 1..=node.latest_epoch).any(has_honest_entrant))
    }

    /// M10
    fn may_recover(&self, state: &State<N>) -> bool {
        let (node, epoch) = (&state.nodes[0], state.nodes[0].latest_epoch);
        let stages = 1 << (2 * epoch);
        let is_reply = |peer: usize, names| {
            names == 1 && state.nodes[peer].get_covered_stages(node, 1) & stages != 0
        };
        self.count_signers((epoch, Some(0)), true, is_reply) >= self.get_quorum(epoch)
    }

    /// S8: a peer replies with what it has now. A removed one counts as if it had replied.
    fn may_pass_barrier(&self, state: &State<N>, start_epoch: u8) -> bool {
        let node = &state.nodes[0];
        let latest = self.committees[usize::from(node.latest_epoch)];
        let has_replies = |epoch: u8| {
            let is_covered = |peer: usize, _| {
                node.is_delivered || !state.nodes[peer].is_delivered || !latest.is_voter(peer)
            };
            self.count_signers((epoch, Some(0)), false, is_covered) + 1 >= self.get_quorum(epoch)
        };
        self.has_mutation(Mutation::NoStartBarrier)
            || (has_replies(start_epoch) && has_replies(node.latest_epoch))
    }

    /// Whether the successor of `epoch` may be decided: `q` of its voters have entered it (M3).
    fn may_end_epoch(&self, state: &State<N>, epoch: u8) -> bool {
        let has_ack = |peer: usize, names| {
            let Node { omitting_stages, reporting_stages, .. } = state.nodes[peer];
            (omitting_stages[names] | reporting_stages[names]) >> (2 * epoch) & 1 == 1
        };
        usize::from(epoch) + 1 < EPOCH_COUNT
            && [false, true].into_iter().any(|names| {
                self.count_signers((epoch, None), names, has_ack) >= self.get_quorum(epoch)
            })
    }
}

fn mask_stages(first: u8, last: u8) -> u8 {
    (first..=last.min(STAGE_COUNT as u8)).map(|stage| 1 << stage).sum()
}

impl<const N: usize> Model for Reports<N> {
    type State = State<N>;
    type Step = Step;

    fn create_initial_state(&self) -> State<N> {
        let mut node = Node::default();
        node.sign_ack();
        State { nodes: [node; N], phase: Phase::Initial, confirming_epoch: None }
    }

    fn list_steps(&self, state: &State<N>, is_fair: bool, steps: &mut Steps<Self>) {
        // The model checks only safety, so it calls every step fair.
        for (index, node) in state.nodes.iter().enumerate().filter(|_| is_fair) {
            let mut add_step = |step, update: &dyn Fn(&mut Node, &mut Phase)| {
                let mut next = *state;
                update(&mut next.nodes[index], &mut next.phase);
                if index > 0 || next.phase != Phase::Recovering {
                    next.nodes[index].sign_ack();
                }
                if matches!(step, Step::Confirm(_)) {
                    next.confirming_epoch = Some(node.latest_epoch);
                }
                steps.push((step, next));
            };
            let is_recovering = index == 0 && state.phase == Phase::Recovering;
            let is_voter = self.committees[usize::from(node.latest_epoch)].is_voter(index);
            if !node.is_delivered {
                add_step(Step::Deliver(index), &|node, _| node.is_delivered = true);
            }
            if self.may_end_epoch(state, node.latest_epoch) {
                add_step(Step::LearnSuccession(index), &|node, _| node.latest_epoch += 1);
            }
            if !is_recovering && self.may_enter(state, index) {
                add_step(Step::Enter(index), &|node, _| node.entered_epoch += 1);
            }
            if matches!(state.phase, Phase::Recovering | Phase::Recovered) && !node.names_loss {
                add_step(Step::RecordLoss(index), &|node, _| node.names_loss = true);
            }
            let has_reports = |epoch, own_count: bool| {
                self.count_peer_reports(state, index, epoch) + u32::from(own_count)
                    >= self.get_quorum(epoch)
            };
            if self.fault != Fault::Crash
                && node.is_delivered
                && state.confirming_epoch.is_none()
                && has_reports(node.latest_epoch, is_voter && !is_recovering)
            {
                add_step(Step::Confirm(index), &|_, _| {});
            }
            match (state.phase, self.fault) {
                _ if index > 0 => {}
                (Phase::Initial, Fault::DiskLoss) => add_step(Step::LoseDisk, &|node, phase| {
                    (node.entered_epoch, node.latest_epoch, node.is_delivered) = (0, 0, false);
                    (node.names_loss, *phase) = (true, Phase::Recovering);
                }),
                (Phase::Recovering, _) if self.may_recover(state) => {
                    add_step(Step::Recover, &|node, phase| {
                        (node.entered_epoch, *phase) = (node.latest_epoch, Phase::Recovered);
                    })
                }
                (Phase::Initial, Fault::Crash) if !node.is_delivered => {
                    let is_ahead = self.has_mutation(Mutation::ShowBeforeSuccessionIsDurable)
                        && self.may_end_epoch(state, node.latest_epoch);
                    for latest_epoch in node.latest_epoch..=node.latest_epoch + u8::from(is_ahead) {
                        if has_reports(latest_epoch, self.has_mutation(Mutation::ShowWithOwnReport))
                        {
                            add_step(Step::ShowAndCrash { latest_epoch }, &|node, phase| {
                                *phase = Phase::CatchingUp(node.latest_epoch);
                            });
                        }
                    }
                }
                (Phase::CatchingUp(epoch), _) if self.may_pass_barrier(state, epoch) => {
                    add_step(Step::PassBarrier, &|_, phase| *phase = Phase::Restarted);
                }
                _ => {}
            }
        }
    }

    fn compute_key(&self, state: &State<N>) -> u64 {
        // Nodes with the same roles are symmetric, except node 0.
        let hash_node = |index: usize| {
            hash_value(&(
                index == 0,
                self.committees.map(|it| it.is_voter(index)),
                state.nodes[index],
            ))
        };
        let nodes = (0..N).map(hash_node).fold(0, u64::wrapping_add);
        hash_value(&(nodes, state.phase, state.confirming_epoch))
    }

    fn check_safety(&self, state: &State<N>) -> Option<&'static str> {
        let (first, confirming_epoch) =
            (&state.nodes[0], state.confirming_epoch.unwrap_or(u8::MAX));
        let is_missing = |it: &Node| !it.is_delivered && it.entered_epoch > confirming_epoch;
        if state.nodes.iter().any(is_missing) {
            Some("a node enters an epoch without a confirmed batch")
        } else if state.phase == Phase::Restarted
            && first.entered_epoch == first.latest_epoch
            && !first.is_delivered
        {
            Some("a node publishes without a batch that it has shown")
        } else {
            None
        }
    }
}

fn search_scenario(name: &str, mutation: Option<Mutation>, search: Search) -> Outcome {
    let (voters, fault) = name.split_once('-').expect("a scenario names its voters and its fault");
    let fault = match fault {
        "loss" => Fault::DiskLoss,
        "crash" => Fault::Crash,
        _ => Fault::None,
    };
    let [first, second] = [[0, 1, 2], [0, 1, 3]].map(|voters| Committee::new(&voters, 1));
    let committees = match voters {
        "same" => return search.run(&Reports::<3> { committees: [first; 3], fault, mutation }),
        "early" => [first, second, second],
        "late" => [first, first, second],
        "replaced" => {
            let committees = [first, Committee::new(&[0, 3, 4], 1), Committee::new(&[0, 3, 4], 1)];
            return search.run(&Reports::<5> { committees, fault, mutation });
        }
        "seven" => {
            let [first, second] =
                [[0, 1, 2, 3, 4], [0, 1, 2, 5, 6]].map(|it| Committee::new(&it, 2));
            return search.run(&Reports::<7> {
                committees: [first, first, second],
                fault,
                mutation,
            });
        }
        _ => panic!("unknown scenario {name}"),
    };
    search.run(&Reports::<4> { committees, fault, mutation })
}

pub(crate) fn list_checks() -> Vec<Check> {
    use Mutation::*;
    let scenarios = [
        ("same-none", Search::Exhaustive, true),
        ("same-crash", Search::Exhaustive, true),
        ("same-loss", Search::Exhaustive, false),
        ("early-none", Search::Exhaustive, false),
        ("early-crash", Search::Exhaustive, false),
        ("late-none", Search::Exhaustive, false),
        ("late-crash", Search::Exhaustive, false),
        ("early-loss", Search::Random, false),
        ("late-loss", Search::Random, false),
        ("replaced-none", Search::Random, false),
        ("replaced-loss", Search::Random, false),
        ("replaced-crash", Search::Random, false),
        ("seven-loss", Search::Random, false),
        ("seven-crash", Search::Random, false),
    ];
    let mutations = [
        (FinalAcksOfLatestEpochCount, "same-none"),
        (EntryOmitsDeliveries, "same-none"),
        (ShowWithOwnReport, "same-crash"),
        (NoStartBarrier, "same-crash"),
        (IgnoreIncarnations, "same-loss"),
        (EarlierVotersCount, "replaced-none"),
        (ShowBeforeSuccessionIsDurable, "replaced-crash"),
    ];
    build_checks("reports", &scenarios, &mutations, search_scenario)
}
