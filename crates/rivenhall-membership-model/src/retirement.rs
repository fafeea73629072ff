//! M8: after a retirement, the keys of the earlier epoch deliver nothing and isolate no voter.
//!
//! One chain has up to two branches in the earlier epoch, and a liar may hide the certificate of one.
//! A removed key may sign a statement about that chain at any time. Once every honest node knows of the
//! retirement, all keys of the earlier epoch leak. `transition` checks the entry that this assumes.

use crate::check::{Check, Search, build_checks};
use crate::committee::Committee;
use crate::search::{Model, Outcome, Steps, hash_unordered, hash_value};

const BRANCHES: [u8; 2] = [0, 1];

/// Each variant removes or weakens one clause.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// A certificate of a retired epoch counts by itself.
    NoEndorsements,
    /// `f` endorsements suffice.
    FewerEndorsements,
    /// A voter is ready although its acked tip is undelivered.
    ReadyWithPendingTip,
    /// A voter is ready although evidence has replaced its cover.
    ReadyWithEvidence,
    /// A voter is ready although it holds a removed key's statement.
    ReadyWithStatement,
    /// A voter records such a statement until the retirement is decided.
    StatementAfterApproval,
    /// `q` ready voters suffice.
    QuorumOfVoters,
    /// A node that holds such a statement keeps running.
    NoHalt,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd)]
enum Stage {
    #[default]
    EarlierEpoch,
    Entered,
    Approved,
    Ready,
}

#[derive(Clone, Copy, Default, Hash)]
struct Node {
    is_absent: bool,
    may_lose_disk: bool,
    /// Its ack outlives its disk.
    has_said_ready: bool,
    stage: Stage,
    tip: Option<u8>,
    has_evidence: bool,
    delivered: Option<u8>,
    has_statement: bool,
    knows_retirement: bool,
    is_halted: bool,
}

#[derive(Clone, Copy)]
struct State<const N: usize> {
    nodes: [Node; N],
    /// `None` until the earlier epoch ends. Then the branch that it has certified, if any.
    certified: Option<Option<u8>>,
    is_decided: bool,
}

#[derive(Clone, Copy, Debug, Hash)]
enum Step {
    Ack(usize, u8),
    EndEpoch,
    Enter(usize, bool),
    Deliver(usize, u8),
    RecordStatement(usize),
    Advance(usize),
    LoseDisk(usize),
    Decide,
    Learn(usize),
    Halt(usize),
}

struct Retirement<const N: usize> {
    committee: Committee,
    absent_count: usize,
    has_disk_loss: bool,
    mutation: Option<Mutation>,
}

impl<const N: usize> State<N> {
    fn count_nodes(&self, predicate: impl Fn(&Node) -> bool) -> u32 {
        self.nodes.iter().filter(|node| predicate(node)).count() as u32
    }
}

impl<const N: usize> Retirement<N> {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn can_deliver(&self, state: &State<N>, node: Node, branch: u8, is_fair: bool) -> bool {
        let holder_count = state.count_nodes(|it| it.delivered == Some(branch) && !it.is_halted);
        let has_leaked = state.nodes.iter().all(|it| it.knows_retirement);
        let has_certificate = match is_fair {
            true => holder_count > 0,
            false => state.certified == Some(Some(branch)) || has_leaked,
        };
        let endorsement_count = holder_count
            + self.committee.liar_count * u32::from(!is_fair)
            + u32::from(self.has_mutation(Mutation::FewerEndorsements));
        has_certificate
            && (!node.knows_retirement
                || self.has_mutation(Mutation::NoEndorsements)
                || endorsement_count > self.committee.get_max_faulty())
    }

    fn is_ready(&self, node: Node) -> bool {
        let is_covered = (node.tip.is_none() || self.has_mutation(Mutation::ReadyWithPendingTip))
            && (!node.has_evidence || self.has_mutation(Mutation::ReadyWithEvidence));
        (node.delivered.is_some() || is_covered)
            && (!node.has_statement || self.has_mutation(Mutation::ReadyWithStatement))
    }

    fn list_node_steps(
        &self,
        state: &State<N>,
        index: usize,
        is_fair: bool,
        steps: &mut Steps<Self>,
    ) {
        let node = state.nodes[index];
        let mut push_step = |step, node| {
            let mut next = *state;
            next.nodes[index] = node;
            steps.push((step, next));
        };
        let Some(certified) = state.certified else {
            for branch in BRANCHES.into_iter().filter(|_| node.tip.is_none() && !is_fair) {
                push_step(Step::Ack(index, branch), Node { tip: Some(branch), ..node });
            }
            return;
        };
        for branch in BRANCHES {
            if node.delivered.is_none() && self.can_deliver(state, node, branch, is_fair) {
                push_step(Step::Deliver(index, branch), Node { delivered: Some(branch), ..node });
            }
        }
        let is_frozen = node.knows_retirement
            || (node.stage >= Stage::Approved
                && !self.has_mutation(Mutation::StatementAfterApproval));
        if !is_fair && !is_frozen && !node.has_statement {
            push_step(Step::RecordStatement(index), Node { has_statement: true, ..node });
        }
        // S4 then covers as M6 does.
        if !is_fair && node.may_lose_disk {
            let next = Node { has_said_ready: node.has_said_ready, ..Node::default() };
            push_step(Step::LoseDisk(index), Node { is_absent: true, ..next });
        }
        match node.stage {
            // M6: the node covers the certified branch, or has evidence.
            Stage::EarlierEpoch => {
                let has_other_tip =
                    certified.is_some() && node.tip.is_some() && node.tip != certified;
                let has_evidence = has_other_tip || !is_fair;
                let tip = if has_evidence { node.tip } else { certified.or(node.tip) };
                let next = Node { stage: Stage::Entered, tip, has_evidence, ..node };
                push_step(Step::Enter(index, has_evidence), next);
            }
            Stage::Entered => {
                push_step(Step::Advance(index), Node { stage: Stage::Approved, ..node })
            }
            Stage::Approved if self.is_ready(node) => {
                push_step(
                    Step::Advance(index),
                    Node { stage: Stage::Ready, has_said_ready: true, ..node },
                );
            }
            Stage::Approved | Stage::Ready => {}
        }
        if state.is_decided && !node.knows_retirement {
            push_step(Step::Learn(index), Node { knows_retirement: true, ..node });
        }
        if node.knows_retirement && node.has_statement && !self.has_mutation(Mutation::NoHalt) {
            push_step(Step::Halt(index), Node { is_halted: true, ..node });
        }
    }
}

impl<const N: usize> Model for Retirement<N> {
    type State = State<N>;
    type Step = Step;

    fn create_initial_state(&self) -> State<N> {
        let nodes = std::array::from_fn(|index| Node {
            is_absent: index < self.absent_count,
            may_lose_disk: self.has_disk_loss && index == N - 1,
            ..Node::default()
        });
        State { nodes, certified: None, is_decided: false }
    }

    fn list_steps(&self, state: &State<N>, is_fair: bool, steps: &mut Steps<Self>) {
        for index in (0..N).filter(|&index| !state.nodes[index].is_halted) {
            self.list_node_steps(state, index, is_fair, steps);
        }
        let is_quorum = |count| count + self.committee.liar_count >= self.committee.get_quorum();
        if state.certified.is_none() {
            let is_certified =
                |&branch: &u8| is_quorum(state.count_nodes(|it| it.tip == Some(branch)));
            let certified = Some(BRANCHES.into_iter().find(is_certified));
            steps.push((Step::EndEpoch, State { certified, ..*state }));
        }
        let has_all_voters = state.nodes.iter().all(|it| it.is_absent || it.has_said_ready);
        if !state.is_decided
            && is_quorum(state.count_nodes(|it| it.has_said_ready))
            && (has_all_voters || self.has_mutation(Mutation::QuorumOfVoters))
        {
            steps.push((Step::Decide, State { is_decided: true, ..*state }));
        }
    }

    fn compute_key(&self, state: &State<N>) -> u64 {
        hash_value(&(hash_unordered(state.nodes.iter()), state.certified, state.is_decided))
    }

    fn check_safety(&self, state: &State<N>) -> Option<&'static str> {
        let is_forged = |it: &Node| it.delivered.is_some() && Some(it.delivered) != state.certified;
        if state.nodes.iter().any(is_forged) {
            return Some("leaked keys have delivered a batch");
        }
        let has_halted = state.nodes.iter().any(|it| it.is_halted && !it.is_absent);
        has_halted.then_some("a voter has halted that the proposal does not name")
    }

    fn check_termination(&self, state: &State<N>) -> Option<&'static str> {
        let mut running = state.nodes.iter().filter(|it| !it.is_halted);
        if state.is_decided && running.clone().any(|it| it.has_statement) {
            return Some("no peer can cover the acks of a running node");
        }
        let is_delivered = state.nodes.iter().any(|it| it.delivered.is_some());
        (is_delivered && running.any(|it| it.delivered.is_none()))
            .then_some("a node cannot deliver what another has")
    }
}

fn search_committee<const N: usize>(
    (liar_count, absent_count, has_disk_loss): (u32, usize, bool),
    mutation: Option<Mutation>,
    search: Search,
) -> Outcome {
    let committee = Committee::with_honest_count(N, liar_count);
    search.run(&Retirement::<N> { committee, absent_count, has_disk_loss, mutation })
}

fn search_scenario(name: &str, mutation: Option<Mutation>, search: Search) -> Outcome {
    match name {
        "liar" => search_committee::<3>((1, 0, false), mutation, search),
        "liar-and-absent" => search_committee::<3>((1, 1, false), mutation, search),
        "five-voters" => search_committee::<4>((1, 1, false), mutation, search),
        "seven-voters" => search_committee::<5>((2, 0, false), mutation, search),
        "seven-voters-two-absent" => search_committee::<5>((2, 2, false), mutation, search),
        "disk-loss" => search_committee::<4>((0, 0, true), mutation, search),
        "liar-and-disk-loss" => search_committee::<6>((1, 0, true), mutation, search),
        _ => panic!("unknown scenario {name}"),
    }
}

pub(crate) fn list_checks() -> Vec<Check> {
    let scenarios = [
        ("liar", Search::Exhaustive, true),
        ("liar-and-absent", Search::Exhaustive, true),
        ("five-voters", Search::Exhaustive, false),
        ("seven-voters", Search::Exhaustive, false),
        ("seven-voters-two-absent", Search::Random, false),
        ("disk-loss", Search::Exhaustive, false),
        ("liar-and-disk-loss", Search::Random, false),
    ];
    let mutations = [
        (Mutation::NoEndorsements, "liar"),
        (Mutation::FewerEndorsements, "liar"),
        (Mutation::ReadyWithPendingTip, "liar"),
        (Mutation::ReadyWithEvidence, "liar-and-absent"),
        (Mutation::ReadyWithStatement, "liar"),
        (Mutation::StatementAfterApproval, "liar"),
        (Mutation::QuorumOfVoters, "liar"),
        (Mutation::NoHalt, "liar-and-absent"),
    ];
    build_checks("retirement", &scenarios, &mutations, search_scenario)
}
