//! S7 for a joiner: it starts settled if S2 reveals no statement of its own.
//!
//! That is safe only if S2 always reveals a joiner that has signed an ack. Its acks may have reached
//! nobody but liars, so what S2 finds is the announcement of its first start. The joiner is a
//! learner, and the nodes of the state are its honest peers in two epochs.

use crate::check::{Check, Search, build_checks};
use crate::committee::{Committee, count_current_signers};
use crate::search::{Model, Outcome, Steps, hash_unordered, hash_value};

/// Each variant removes or weakens one clause.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// The joiner settles only as any other recovered node does.
    NoExemption,
    /// The exemption also covers a node of the genesis committee, which signs without announcing.
    GenesisNodeIsExempt,
    /// `q-1` responses, as in S2.
    FewerResponses,
    FinalNodeResponds,
    RecoveringNodeResponds,
    EnterWithoutAnnouncement,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, PartialOrd)]
enum JoinerPhase {
    /// S2 at the first start.
    #[default]
    Checking,
    Announced,
    Signed,
    /// S2 after the loss of the disk.
    CheckingAgain,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Active,
    Final,
    Recovering,
}

/// Inner arrays are indexed by whether an ack names the new incarnation of node 0 (B8). An
/// `Option<bool>` is an ack, with whether it names the joiner's announcement.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Node {
    epoch: u8,
    phase: Phase,
    has_announcement: bool,
    names_new_incarnation: bool,
    /// By epoch, whether an ack that is not final names the announcement.
    records: [[bool; 2]; 2],
    final_acks: [Option<bool>; 2],
    /// By epoch, the first ack that names the new incarnation and is not final.
    recovery_acks: [Option<bool>; 2],
    /// By epoch, whether a response to the joiner's current S2 has revealed nothing.
    denials: [bool; 2],
    /// A liar has sent a batch, announced a higher incarnation and then become silent.
    has_superseded_tip: bool,
}

#[derive(Clone, Copy, PartialEq)]
struct State<const N: usize> {
    nodes: [Node; N],
    joiner: JoinerPhase,
    is_settled: bool,
    is_disk_lost: bool,
}

#[derive(Clone, Copy, Debug, Hash)]
enum Step {
    Respond(usize),
    RecordJoiner(usize),
    AckSupersededBatch(usize),
    SignFinalAck(usize),
    Enter(usize),
    LoseDisk,
    RecordAnnouncement(usize),
    Recover { epoch: usize },
    JoinerAnnounces,
    JoinerSigns,
    JoinerLosesDisk,
}

struct Joining<const N: usize> {
    committees: Vec<Committee>,
    /// Node 0 may lose its disk.
    has_disk_loss: bool,
    /// Checks that the joiner settles at its first start, and not the loss of its disk.
    has_silent_sender: bool,
    mutation: Option<Mutation>,
}

impl<const N: usize> Joining<N> {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn count_missing_signers(
        &self,
        epoch: usize,
        is_fair: bool,
        is_signer: impl Fn(usize, usize) -> bool,
    ) -> u32 {
        let committee = self.committees[epoch];
        let count = count_current_signers(committee.list_voters(), Some(0), is_signer);
        committee
            .get_quorum()
            .saturating_sub(count + if is_fair { 0 } else { committee.liar_count })
    }

    /// Whether a quorum of one epoch has revealed nothing.
    fn has_denials(&self, state: &State<N>, is_fair: bool) -> bool {
        (0..self.committees.len()).any(|epoch| {
            self.count_missing_signers(epoch, is_fair, |index, _| state.nodes[index].denials[epoch])
                <= u32::from(self.has_mutation(Mutation::FewerResponses))
        })
    }

    fn list_joiner_steps(&self, state: &State<N>, is_fair: bool, steps: &mut Steps<Self>) {
        let is_recorded = |epoch: usize| {
            self.count_missing_signers(epoch, is_fair, |index, names| {
                state.nodes[index].records[epoch][names]
            }) == 0
        };
        let mut next = *state;
        let step = match state.joiner {
            JoinerPhase::Checking
                if !self.has_silent_sender || self.has_denials(state, is_fair) =>
            {
                next.nodes.iter_mut().for_each(|node| node.denials = [false; 2]);
                next.joiner = JoinerPhase::Announced;
                next.is_settled = !self.has_mutation(Mutation::NoExemption);
                Step::JoinerAnnounces
            }
            JoinerPhase::Announced
                if (0..self.committees.len()).any(is_recorded)
                    || self.has_mutation(Mutation::GenesisNodeIsExempt) =>
            {
                // S7, case 1: a superseded tip is never delivered. Case 3 needs the silent liar.
                let is_adopted = |node: &Node| node.has_announcement && node.has_superseded_tip;
                next.is_settled |= !state.nodes.iter().any(is_adopted);
                next.joiner = JoinerPhase::Signed;
                Step::JoinerSigns
            }
            JoinerPhase::Signed if !is_fair && !self.has_silent_sender => {
                next.joiner = JoinerPhase::CheckingAgain;
                Step::JoinerLosesDisk
            }
            _ => return,
        };
        steps.push((step, next));
    }

    fn list_node_steps(
        &self,
        state: &State<N>,
        index: usize,
        is_fair: bool,
        steps: &mut Steps<Self>,
    ) {
        let node = &state.nodes[index];
        let epoch = usize::from(node.epoch);
        let mut add_step = |step, update: &dyn Fn(&mut Node)| {
            let mut next = *state;
            update(&mut next.nodes[index]);
            next.nodes[index].sign_statements();
            next.is_disk_lost |= next.nodes[0].phase == Phase::Recovering;
            steps.push((step, next));
        };
        let is_asked = match state.joiner {
            JoinerPhase::Checking => self.has_silent_sender,
            phase => phase == JoinerPhase::CheckingAgain,
        };
        let may_respond = match node.phase {
            Phase::Active => true,
            Phase::Final => self.has_mutation(Mutation::FinalNodeResponds),
            Phase::Recovering => self.has_mutation(Mutation::RecoveringNodeResponds),
        };
        if is_asked && may_respond && !node.has_announcement && !node.denials[epoch] {
            add_step(Step::Respond(index), &|node| node.denials[epoch] = true);
        }
        if state.joiner >= JoinerPhase::Announced && !node.has_announcement {
            add_step(Step::RecordJoiner(index), &|node| node.has_announcement = true);
        }
        if is_fair {
            return;
        }
        if self.has_silent_sender && !node.has_superseded_tip {
            add_step(Step::AckSupersededBatch(index), &|node| node.has_superseded_tip = true);
        }
        if node.phase == Phase::Active && epoch + 1 < self.committees.len() {
            add_step(Step::SignFinalAck(index), &|node| node.phase = Phase::Final);
        }
        // Whoever can enter without the announcement can also record it later.
        let has_announcement =
            node.has_announcement || self.has_mutation(Mutation::EnterWithoutAnnouncement);
        let is_covered =
            |ack: Option<bool>| ack.is_some_and(|is_named| has_announcement || !is_named);
        if node.phase == Phase::Final
            && self.count_missing_signers(0, false, |peer, names| {
                is_covered(state.nodes[peer].final_acks[names])
            }) == 0
        {
            add_step(Step::Enter(index), &|node| (node.epoch, node.phase) = (1, Phase::Active));
        }
        if index == 0 && self.has_disk_loss && !state.is_disk_lost {
            add_step(Step::LoseDisk, &|node| {
                (node.epoch, node.phase) = (0, Phase::Recovering);
                (node.has_announcement, node.names_new_incarnation) = (false, true);
            });
        }
        if state.is_disk_lost && !node.names_new_incarnation {
            add_step(Step::RecordAnnouncement(index), &|node| node.names_new_incarnation = true);
        }
        for epoch in (0..self.committees.len()).filter(|_| node.phase == Phase::Recovering) {
            let is_covered = |peer: usize, _| {
                state.nodes[peer].recovery_acks[epoch]
                    .is_some_and(|is_named| node.has_announcement || !is_named)
            };
            if self.count_missing_signers(epoch, false, is_covered) == 0 {
                add_step(Step::Recover { epoch }, &|node| {
                    (node.epoch, node.phase) = (epoch as u8, Phase::Active)
                });
            }
        }
    }
}

impl Node {
    fn sign_statements(&mut self) {
        let (epoch, names) = (usize::from(self.epoch), usize::from(self.names_new_incarnation));
        match self.phase {
            Phase::Active => {
                self.records[epoch][names] |= self.has_announcement;
                if self.names_new_incarnation {
                    self.recovery_acks[epoch].get_or_insert(self.has_announcement);
                }
            }
            Phase::Final => _ = self.final_acks[names].get_or_insert(self.has_announcement),
            Phase::Recovering => {}
        }
    }
}

impl<const N: usize> Model for Joining<N> {
    type State = State<N>;
    type Step = Step;

    fn create_initial_state(&self) -> State<N> {
        let (nodes, joiner) = ([Node::default(); N], JoinerPhase::Checking);
        State { nodes, joiner, is_settled: false, is_disk_lost: false }
    }

    fn list_steps(&self, state: &State<N>, is_fair: bool, steps: &mut Steps<Self>) {
        if is_fair && !self.has_silent_sender {
            return;
        }
        self.list_joiner_steps(state, is_fair, steps);
        (0..N).for_each(|index| self.list_node_steps(state, index, is_fair, steps));
    }

    fn compute_key(&self, state: &State<N>) -> u64 {
        let nodes = state.nodes.iter().enumerate().map(|(index, &node)| {
            let roles =
                self.committees.iter().fold(0u8, |all, it| all << 1 | u8::from(it.is_voter(index)));
            let is_recorded = state.joiner >= JoinerPhase::Signed;
            let records = if is_recorded { Default::default() } else { node.records };
            (Node { records, ..node }, roles, self.has_disk_loss && index == 0)
        });
        hash_value(&(hash_unordered(nodes), state.joiner, state.is_settled))
    }

    fn check_safety(&self, state: &State<N>) -> Option<&'static str> {
        (state.joiner == JoinerPhase::CheckingAgain && self.has_denials(state, false))
            .then_some("a node that has signed acks starts settled")
    }

    fn check_termination(&self, state: &State<N>) -> Option<&'static str> {
        let is_done = state.joiner == JoinerPhase::Signed && state.is_settled;
        (self.has_silent_sender && !is_done).then_some("the joiner never settles")
    }
}

fn search_scenario(name: &str, mutation: Option<Mutation>, search: Search) -> Outcome {
    fn create_model<const N: usize>(
        epochs: &[&[usize]],
        liar_count: u32,
        mutation: Option<Mutation>,
    ) -> Joining<N> {
        let committees = epochs.iter().map(|voters| Committee::new(voters, liar_count)).collect();
        Joining { committees, has_disk_loss: false, has_silent_sender: false, mutation }
    }
    let (first, seven): (&[usize], &[usize]) = (&[0, 1, 2], &[0, 1, 2, 3, 4]);
    match name {
        "silent-sender" => search
            .run(&Joining::<5> { has_silent_sender: true, ..create_model(&[seven], 2, mutation) }),
        "replace-two" => search.run(&create_model::<5>(&[first, &[2, 3, 4]], 1, mutation)),
        "disk-loss" => {
            search.run(&Joining::<5> { has_disk_loss: true, ..create_model(&[seven], 2, mutation) })
        }
        "replace-disk-loss" => search.run(&Joining::<4> {
            has_disk_loss: true,
            ..create_model(&[first, &[0, 2, 3]], 1, mutation)
        }),
        "seven-replace-disk-loss" => search.run(&Joining::<7> {
            has_disk_loss: true,
            ..create_model(&[seven, &[0, 3, 4, 5, 6]], 2, mutation)
        }),
        _ => panic!("unknown scenario {name}"),
    }
}

pub(crate) fn list_checks() -> Vec<Check> {
    use Mutation::*;
    let scenarios = [
        ("silent-sender", Search::Exhaustive, true),
        ("replace-two", Search::Exhaustive, true),
        ("disk-loss", Search::Exhaustive, true),
        ("replace-disk-loss", Search::Exhaustive, false),
        ("seven-replace-disk-loss", Search::Random, false),
    ];
    let mutations = [
        (NoExemption, "silent-sender"),
        (GenesisNodeIsExempt, "disk-loss"),
        (FewerResponses, "disk-loss"),
        (RecoveringNodeResponds, "disk-loss"),
        (FinalNodeResponds, "replace-two"),
        (EnterWithoutAnnouncement, "replace-two"),
    ];
    build_checks("joining", &scenarios, &mutations, search_scenario)
}
