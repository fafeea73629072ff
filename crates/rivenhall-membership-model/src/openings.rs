//! M8 and S5: an opening of a retired epoch neither forks its chain nor isolates a node.
//!
//! Every node starts in the epoch that decides the retirement. The chain's writer is faulty. It either
//! withholds an *old opening* with genuine reports of the earlier epoch, or has sent a batch and forges that
//! opening once the earlier keys have leaked. It may then sign one *new opening*, on any parent that
//! current reports allow.

use crate::check::{Check, Search, build_checks};
use crate::committee::Committee;
use crate::search::{Model, Outcome, Steps, hash_unordered, hash_value};

/// Each variant removes or weakens one clause.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// A node stores the old opening until it has the succession.
    OpeningAfterApproval,
    /// It stores it even then.
    OpeningAfterSuccession,
    /// It refuses it even with a certificate.
    CertifiedOpeningIsRefused,
    /// A voter is ready while it stores the old opening, unless it has acked it.
    ReadyWithStoredOpening,
    /// `q` ready voters suffice.
    QuorumOfVoters,
    /// A node keeps the old opening after the succession.
    NoDrop,
    /// It drops the new opening too.
    DropEveryOpening,
    /// It keeps reporting the chain after a drop.
    ReportAfterDrop,
    /// It does not report the chain again after its entry.
    NoReportAfterEntry,
}

/// In the order of their incarnations.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd)]
enum Tip {
    #[default]
    Empty,
    Batch,
    OldOpening,
    NewOpening,
}

const TIPS: [Tip; 4] = [Tip::Empty, Tip::Batch, Tip::OldOpening, Tip::NewOpening];

impl Tip {
    fn get_incarnation(self) -> u8 {
        (self as u8).saturating_sub(1)
    }

    fn to_bit(self) -> u8 {
        1 << self as u8
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd)]
enum Stage {
    #[default]
    Entered,
    Approved,
    Ready,
    Ended,
    NextEpoch,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Ack {
    tip: Tip,
    delivered: Tip,
    /// The highest recorded announcement.
    incarnation: u8,
    is_unreported: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Node {
    is_voter: bool,
    is_absent: bool,
    stage: Stage,
    has_said_ready: bool,
    has_old_opening: bool,
    current: Ack,
    /// The first one, which is what a peer covers.
    final_ack: Option<Ack>,
    /// The first ack of the next epoch.
    entry_ack: Option<Ack>,
    /// By epoch, a bit per tip.
    votes: [u8; 2],
    /// The same for the reports that name the new opening's incarnation.
    reports: [u8; 2],
}

#[derive(Clone, Copy)]
struct State<const N: usize> {
    nodes: [Node; N],
    /// The parent and the epoch of the new opening.
    new_opening: Option<(Tip, usize)>,
    is_decided: bool,
}

impl<const N: usize> State<N> {
    fn has_node(&self, predicate: impl Fn(&Node) -> bool) -> bool {
        self.nodes.iter().any(predicate)
    }

    fn count_voters(&self, predicate: impl Fn(&Node) -> bool) -> u32 {
        self.nodes.iter().filter(|node| node.is_voter && predicate(node)).count() as u32
    }

    fn is_extension(&self, tip: Tip, ancestor: Tip) -> bool {
        let parent = self.new_opening.filter(|_| tip == Tip::NewOpening).map(|it| it.0);
        [tip, Tip::Empty].contains(&ancestor) || parent == Some(ancestor)
    }

    /// S4, M6
    fn is_covered(&self, ack: Ack, own: Ack) -> bool {
        !ack.is_unreported
            && ack.incarnation <= own.incarnation
            && ack.tip <= own.tip
            && self.is_extension(own.delivered, ack.delivered)
    }
}

#[derive(Clone, Copy, Debug, Hash)]
enum Step {
    StoreOldOpening(usize),
    Ack(usize, Tip),
    RecordAnnouncement(usize, u8),
    Deliver(usize, Tip),
    Advance(usize, Stage),
    SignNewOpening(Tip, usize),
    Decide,
}

#[derive(Clone, Copy)]
struct Scenario {
    liar_count: u32,
    absent_count: usize,
    learner_count: usize,
    is_forged: bool,
}

struct Openings<const N: usize> {
    committee: Committee,
    scenario: Scenario,
    mutation: Option<Mutation>,
}

impl<const N: usize> Openings<N> {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn count_liars(&self, is_fair: bool) -> u32 {
        self.committee.liar_count * u32::from(!is_fair)
    }

    fn is_certified(&self, state: &State<N>, tip: Tip, is_fair: bool) -> bool {
        (0..2).any(|epoch| {
            state.count_voters(|it| it.votes[epoch] & tip.to_bit() != 0) + self.count_liars(is_fair)
                >= self.committee.get_quorum()
        })
    }

    fn can_store_old_opening(&self, state: &State<N>, node: &Node, is_fair: bool) -> bool {
        let refusal_stage = match self.mutation {
            Some(Mutation::OpeningAfterSuccession) => None,
            Some(Mutation::OpeningAfterApproval) => Some(Stage::Ended),
            _ => Some(Stage::Approved),
        };
        let has_leaked = !state.has_node(|it| it.stage < Stage::Ended);
        let is_available = state.has_node(|it| it.has_old_opening && it.current.tip > Tip::Batch)
            || (!is_fair && (!self.scenario.is_forged || has_leaked));
        is_available
            && refusal_stage.is_none_or(|stage| node.stage < stage)
            && !node.has_old_opening
            && node.current.tip < Tip::OldOpening
            && node.current.delivered == Tip::Empty
    }

    /// B3, B4
    fn can_ack(&self, state: &State<N>, node: &Node, tip: Tip, is_fair: bool) -> bool {
        let own = node.current;
        let is_available = !is_fair || state.has_node(|it| state.is_extension(it.current.tip, tip));
        tip > own.tip
            && match tip {
                Tip::Empty => false,
                Tip::Batch => is_available && self.scenario.is_forged && !node.has_old_opening,
                Tip::OldOpening => node.has_old_opening,
                Tip::NewOpening => state.new_opening.is_some_and(|(parent, epoch)| {
                    is_available
                        && (epoch == 0 || node.stage >= Stage::Ended)
                        && state.is_extension(own.tip, parent)
                        && state.is_extension(parent, own.delivered)
                }),
            }
    }

    fn can_deliver(&self, state: &State<N>, node: &Node, tip: Tip, is_fair: bool) -> bool {
        let is_refused = self.has_mutation(Mutation::CertifiedOpeningIsRefused)
            && state.is_extension(tip, Tip::OldOpening)
            && node.stage >= Stage::Approved
            && !node.has_old_opening;
        tip > node.current.delivered
            && !is_refused
            && (self.is_certified(state, tip, is_fair)
                || state.has_node(|it| it.current.delivered == tip))
    }

    /// M6
    fn can_enter(&self, state: &State<N>, node: &Node, is_fair: bool) -> bool {
        let count_covered = |get_ack: fn(&Node) -> Option<Ack>| {
            state
                .count_voters(|it| get_ack(it).is_some_and(|it| state.is_covered(it, node.current)))
                + self.count_liars(is_fair)
        };
        count_covered(|it| it.final_ack) >= self.committee.get_quorum()
            || count_covered(|it| it.entry_ack) > self.committee.get_max_faulty()
    }

    fn drop_opening(&self, state: &State<N>, node: &mut Node) {
        let own = &mut node.current;
        let is_retired = node.has_old_opening && own.delivered == Tip::Empty;
        let is_new = own.tip == Tip::NewOpening && own.delivered < own.tip;
        if (is_retired && !self.has_mutation(Mutation::NoDrop))
            || (is_new && self.has_mutation(Mutation::DropEveryOpening))
        {
            own.tip = own.delivered;
            own.is_unreported = !self.has_mutation(Mutation::ReportAfterDrop);
            node.has_old_opening = state.is_extension(own.tip, Tip::OldOpening);
        }
    }

    /// The node after each change of its stage that is possible.
    fn list_stage_changes(&self, state: &State<N>, node: Node, is_fair: bool) -> Vec<Node> {
        let mut nodes = Vec::new();
        let is_ready = !node.has_old_opening
            || node.current.delivered > Tip::Empty
            || (self.has_mutation(Mutation::ReadyWithStoredOpening)
                && node.current.tip == Tip::Empty);
        match node.stage {
            Stage::Entered => nodes.push(Node { stage: Stage::Approved, ..node }),
            Stage::Approved if is_ready => {
                nodes.push(Node { stage: Stage::Ready, has_said_ready: true, ..node });
            }
            Stage::Ended if self.can_enter(state, &node, is_fair) => {
                let mut current = node.current;
                current.is_unreported &= self.has_mutation(Mutation::NoReportAfterEntry);
                let entry_ack = Some(current);
                nodes.push(Node { stage: Stage::NextEpoch, current, entry_ack, ..node });
            }
            _ => {}
        }
        if state.is_decided && node.stage < Stage::Ended {
            let mut ended = Node { stage: Stage::Ended, has_said_ready: false, ..node };
            self.drop_opening(state, &mut ended);
            nodes.push(Node { final_ack: Some(ended.current), ..ended });
        }
        nodes
    }

    fn list_node_steps(
        &self,
        state: &State<N>,
        index: usize,
        is_fair: bool,
        steps: &mut Steps<Self>,
    ) {
        let (node, own) = (state.nodes[index], state.nodes[index].current);
        let mut push_step = |step, mut node: Node| {
            node.current.incarnation =
                node.current.incarnation.max(node.current.tip.get_incarnation());
            sign_ack(&mut node);
            let mut next = *state;
            next.nodes[index] = node;
            steps.push((step, next));
        };
        let move_tip = |current: Ack| {
            let has_old_opening = state.is_extension(current.tip, Tip::OldOpening);
            Node { current, has_old_opening, ..node }
        };
        if self.can_store_old_opening(state, &node, is_fair) {
            let current = Ack { tip: Tip::Empty, incarnation: own.incarnation.max(1), ..own };
            push_step(
                Step::StoreOldOpening(index),
                Node { has_old_opening: true, current, ..node },
            );
        }
        for tip in TIPS {
            if self.can_ack(state, &node, tip, is_fair) {
                push_step(Step::Ack(index, tip), move_tip(Ack { tip, ..own }));
            }
            if self.can_deliver(state, &node, tip, is_fair) {
                let acked = if state.is_extension(own.tip, tip) { own.tip } else { tip };
                let current = Ack { tip: acked, delivered: tip, ..own };
                push_step(Step::Deliver(index, tip), move_tip(current));
            }
        }
        for incarnation in own.incarnation + 1..=2 {
            if state.has_node(|it| it.current.incarnation == incarnation)
                || (!is_fair && incarnation == 2)
            {
                let next = Node { current: Ack { incarnation, ..own }, ..node };
                push_step(Step::RecordAnnouncement(index, incarnation), next);
            }
        }
        for next in self.list_stage_changes(state, node, is_fair) {
            push_step(Step::Advance(index, next.stage), next);
        }
    }
}

/// S3, M5
fn sign_ack(node: &mut Node) {
    let Ack { tip, incarnation, is_unreported, .. } = node.current;
    let epoch = usize::from(node.stage == Stage::NextEpoch);
    if !node.is_voter || is_unreported || node.stage == Stage::Ended {
        return;
    }
    if tip.get_incarnation() == incarnation {
        node.votes[epoch] |= tip.to_bit() & !Tip::Empty.to_bit();
    } else if incarnation == Tip::NewOpening.get_incarnation() {
        node.reports[epoch] |= tip.to_bit();
    }
}

impl<const N: usize> Model for Openings<N> {
    type State = State<N>;
    type Step = Step;

    /// Genuine reports mean that every node has recorded their announcement at its entry (M6).
    fn create_initial_state(&self) -> State<N> {
        let nodes = std::array::from_fn(|index| Node {
            is_voter: self.committee.is_voter(index),
            is_absent: index < self.scenario.absent_count,
            current: Ack { incarnation: u8::from(!self.scenario.is_forged), ..Ack::default() },
            ..Node::default()
        });
        State { nodes, new_opening: None, is_decided: false }
    }

    fn list_steps(&self, state: &State<N>, is_fair: bool, steps: &mut Steps<Self>) {
        (0..N).for_each(|index| self.list_node_steps(state, index, is_fair, steps));
        let is_quorum = |count| count + self.committee.liar_count >= self.committee.get_quorum();
        let parents = TIPS[..3].iter().filter(|_| !is_fair && state.new_opening.is_none());
        for (parent, epoch) in parents.flat_map(|&parent| [(parent, 0), (parent, 1)]) {
            let covered = 2 * parent.to_bit() - 1;
            if is_quorum(state.count_voters(|it| it.reports[epoch] & covered != 0)) {
                let next = State { new_opening: Some((parent, epoch)), ..*state };
                steps.push((Step::SignNewOpening(parent, epoch), next));
            }
        }
        let is_awaited = |it: &Node| it.is_voter && !it.is_absent && !it.has_said_ready;
        if !state.is_decided
            && is_quorum(state.count_voters(|it| it.has_said_ready))
            && (!state.has_node(is_awaited) || self.has_mutation(Mutation::QuorumOfVoters))
        {
            steps.push((Step::Decide, State { is_decided: true, ..*state }));
        }
    }

    fn compute_key(&self, state: &State<N>) -> u64 {
        let have_all_entered = !state.has_node(|it| it.stage < Stage::NextEpoch);
        let reduce_node = |&node: &Node| {
            let reports = state.new_opening.map_or(node.reports, |_| [0; 2]);
            let has_acks = node.is_voter && !have_all_entered;
            let [final_ack, entry_ack] =
                [node.final_ack, node.entry_ack].map(|ack| ack.filter(|_| has_acks));
            Node { reports, final_ack, entry_ack, ..node }
        };
        let nodes = hash_unordered(state.nodes.iter().map(reduce_node));
        hash_value(&(nodes, state.new_opening, state.is_decided))
    }

    fn get_actor(step: &Step) -> Option<usize> {
        match *step {
            Step::StoreOldOpening(node)
            | Step::Ack(node, _)
            | Step::RecordAnnouncement(node, _)
            | Step::Deliver(node, _)
            | Step::Advance(node, _) => Some(node),
            Step::SignNewOpening(..) | Step::Decide => None,
        }
    }

    fn check_safety(&self, state: &State<N>) -> Option<&'static str> {
        let mut certified = TIPS.into_iter().filter(|&tip| self.is_certified(state, tip, false));
        let tip = certified.next_back()?;
        certified.any(|it| !state.is_extension(tip, it)).then_some("fork")
    }

    /// An absent voter counts as a fault. A retirement that a stored opening blocks is no violation.
    fn check_termination(&self, state: &State<N>) -> Option<&'static str> {
        let fault_count = self.committee.liar_count + self.scenario.absent_count as u32;
        if !state.is_decided || fault_count > self.committee.get_max_faulty() {
            return None;
        }
        if state.has_node(|it| it.stage < Stage::NextEpoch) {
            return Some("a node cannot enter the next epoch");
        }
        let is_isolated =
            |node: &Node| state.has_node(|peer| !state.is_covered(node.current, peer.current));
        state.has_node(is_isolated).then_some("a peer cannot cover the acks of a node")
    }
}

/// `N` counts the honest voters and the learners.
fn search_committee<const N: usize>(
    scenario: Scenario,
    mutation: Option<Mutation>,
    search: Search,
) -> Outcome {
    let committee = Committee::with_honest_count(N - scenario.learner_count, scenario.liar_count);
    search.run(&Openings::<N> { committee, scenario, mutation })
}

fn search_scenario(name: &str, mutation: Option<Mutation>, search: Search) -> Outcome {
    let base_name = name.trim_end_matches("-forged");
    let create_scenario = |liar_count, absent_count, learner_count| Scenario {
        liar_count,
        absent_count,
        learner_count,
        is_forged: base_name != name,
    };
    match base_name {
        "liar" => search_committee::<3>(create_scenario(1, 0, 0), mutation, search),
        "liar-and-absent" => search_committee::<3>(create_scenario(1, 1, 0), mutation, search),
        "liar-and-learner" => search_committee::<4>(create_scenario(1, 0, 1), mutation, search),
        "absent" => search_committee::<4>(create_scenario(0, 1, 0), mutation, search),
        "seven-voters" => search_committee::<7>(create_scenario(1, 1, 1), mutation, search),
        "seven-voters-two-liars" => {
            search_committee::<5>(create_scenario(2, 2, 0), mutation, search)
        }
        _ => panic!("unknown scenario {name}"),
    }
}

pub(crate) fn list_checks() -> Vec<Check> {
    use Mutation::*;
    let scenarios = [
        ("liar", Search::Exhaustive, true),
        ("liar-forged", Search::Exhaustive, false),
        ("liar-and-absent", Search::Exhaustive, true),
        ("liar-and-absent-forged", Search::Exhaustive, false),
        ("liar-and-learner", Search::Exhaustive, false),
        ("absent", Search::Exhaustive, false),
        ("seven-voters", Search::Random, false),
        ("seven-voters-forged", Search::Random, false),
        ("seven-voters-two-liars", Search::Random, false),
    ];
    let mutations = [
        (OpeningAfterApproval, "liar"),
        (OpeningAfterSuccession, "liar-forged"),
        (CertifiedOpeningIsRefused, "absent"),
        (ReadyWithStoredOpening, "liar"),
        (QuorumOfVoters, "liar"),
        (NoDrop, "absent"),
        (NoDrop, "liar-and-learner"),
        (DropEveryOpening, "liar"),
        (ReportAfterDrop, "liar-and-absent"),
        (NoReportAfterEntry, "absent"),
    ];
    build_checks("openings", &scenarios, &mutations, search_scenario)
}
