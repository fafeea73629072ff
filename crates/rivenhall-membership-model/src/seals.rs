//! M9 with M10 and B10: no voter that a seal has waited for shows or keeps a batch beyond it.
//!
//! The model has the epoch that decides one approved seal. The next batch of that chain has a certificate,
//! which a liar or a leaked key can reveal to any node at any time. Every ack stays usable. Nodes 0 and 1 may
//! lose their disks in turn, so a *view* is the set of those losses that a node has recorded (B8).

use crate::check::{Check, Search, build_checks};
use crate::committee::Committee;
use crate::search::{Model, Outcome, Steps, hash_unordered, hash_value};

const MAX_LOSS_COUNT: usize = 2;
const VIEW_COUNT: usize = 1 << MAX_LOSS_COUNT;

/// Each variant removes or weakens one clause.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    // M9
    ApprovalStopsNothing,
    VoterNeedNotStop,
    VoterMayBeBeyond,
    QuorumOfVoters,
    VoterMayLackIncarnation,
    ResumeAtFewerClaims,
    ResumeAtClaimsOfLostDisks,
    // M10
    AdoptionIsVote,
    RecoveryEndsBeyondSeal,
    // These exceed the fault bound.
    ExtraAbsentVoter,
    ExtraRemovedReporter,
    // These block every later change.
    AdoptionStays,
    NoAbsentVoters,
}

#[derive(Clone, Copy)]
struct Scenario {
    liar_count: u32,
    /// The last honest nodes, which the proposal names. They take no fair step.
    absent_count: usize,
    /// Honest nodes that have reported the batch before their removal.
    removed_count: u32,
    loss_count: usize,
    /// B10. Otherwise the chain is listed as forked, and a recovery can settle it at once (S7, case 4).
    has_eligible_reports: bool,
    mutation: Option<Mutation>,
}

/// What the acks of one node in one view have said.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Acks {
    is_signed: bool,
    has_undelivered: bool,
    has_delivered: bool,
    /// M9: stopped, and not beyond the seal.
    has_within: bool,
    has_no_acceptance: bool,
    has_vote: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Acceptance {
    #[default]
    None,
    Adopted,
    Checked,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Node {
    view: u8,
    is_recovering: bool,
    has_ballot: bool,
    is_delivered: bool,
    is_unsettled: bool,
    acceptance: Acceptance,
    acks: [Acks; VIEW_COUNT],
}

#[derive(Clone, Copy, Hash, PartialEq)]
struct State<const N: usize> {
    nodes: [Node; N],
    loss_count: u8,
    /// Whether a voter that is not absent has shown the batch.
    is_shown: bool,
}

#[derive(Clone, Copy, Debug, Hash)]
enum Step {
    RecordBallot(usize),
    Deliver(usize),
    Show(usize),
    Accept(usize),
    LoseDisk(usize),
    RecordLoss(usize, usize),
    Recover { node: usize, is_adopted: bool },
    Settle(usize),
    DropAdoption(usize),
}

struct Seals<const N: usize>(Scenario);

impl<const N: usize> Seals<N> {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.0.mutation == Some(mutation)
    }

    fn get_committee(&self) -> Committee {
        Committee::with_honest_count(N, self.0.liar_count)
    }

    fn count_present(&self) -> usize {
        N - self.0.absent_count - usize::from(self.has_mutation(Mutation::ExtraAbsentVoter))
    }

    /// The peers of `index` with an ack that satisfies `predicate`, and B8 in `view`. Liars have any.
    fn count_peers(
        &self,
        state: &State<N>,
        (index, view, is_fair): (Option<usize>, u8, bool),
        predicate: impl Fn(u8, Acks) -> bool,
    ) -> u32 {
        let peers =
            (0..if is_fair { self.count_present() } else { N }).filter(|&it| Some(it) != index);
        let has_ack = |&peer: &usize| {
            let own_loss = get_loss_bit(peer);
            (0..).zip(state.nodes[peer].acks).any(|(named, acks): (u8, _)| {
                named & !view == 0 && named & own_loss == view & own_loss && predicate(named, acks)
            })
        };
        peers.filter(has_ack).count() as u32 + if is_fair { 0 } else { self.0.liar_count }
    }

    fn has_quorum(&self, state: &State<N>, is_fair: bool, predicate: fn(Acks) -> bool) -> bool {
        (0..VIEW_COUNT as u8).any(|view| {
            self.count_peers(state, (None, view, is_fair), |_, acks| predicate(acks))
                >= self.get_committee().get_quorum()
        })
    }

    /// M9: the node knows only of the lost disks in its view.
    fn may_deliver(&self, state: &State<N>, index: usize, is_fair: bool) -> bool {
        let node = &state.nodes[index];
        let has_claim = |&peer: &usize| {
            let lost = node.view & get_loss_bit(peer);
            let is_intact = |named: u8| {
                named & lost == lost || self.has_mutation(Mutation::ResumeAtClaimsOfLostDisks)
            };
            (0..)
                .zip(state.nodes[peer].acks)
                .any(|(named, acks)| acks.has_delivered && is_intact(named))
        };
        let peers = (0..if is_fair { self.count_present() } else { N }).filter(|&it| it != index);
        let honest_count = peers.filter(has_claim).count() as u32;
        let claim_count = honest_count
            + if is_fair { 0 } else { self.0.liar_count }
            + u32::from(self.has_mutation(Mutation::ResumeAtFewerClaims));
        let is_stopped = node.has_ballot
            && !self.has_mutation(Mutation::ApprovalStopsNothing)
            && claim_count <= self.get_committee().get_max_faulty();
        !node.is_delivered && !is_stopped && (!is_fair || honest_count > 0)
    }

    /// B9, B10
    fn may_show(&self, state: &State<N>, index: usize) -> bool {
        let (committee, view) = (self.get_committee(), state.nodes[index].view);
        let peer_count =
            self.count_peers(state, (Some(index), view, false), |_, it| it.has_delivered);
        let removed_count =
            self.0.removed_count + u32::from(self.has_mutation(Mutation::ExtraRemovedReporter));
        peer_count + 1 >= committee.get_quorum()
            || (self.0.has_eligible_reports
                && peer_count + removed_count > committee.get_max_faulty())
    }

    /// M9: a fair proposal names the liars as absent.
    fn may_accept(&self, state: &State<N>, index: usize, is_fair: bool) -> bool {
        let view = state.nodes[index].view;
        let is_within = |&peer: &usize| {
            let is_known = |named: u8| match self.has_mutation(Mutation::VoterMayLackIncarnation) {
                true => named & !view == 0 && (named ^ view) & get_loss_bit(peer) == 0,
                false => named == view,
            };
            (0..)
                .zip(state.nodes[peer].acks)
                .any(|(named, acks)| acks.has_within && is_known(named))
        };
        let within_count = (0..self.count_present()).filter(is_within).count();
        let required_count = match self.has_mutation(Mutation::QuorumOfVoters) {
            true => (self.get_committee().get_quorum() - self.0.liar_count) as usize,
            false => self.count_present(),
        };
        within_count >= required_count
            && is_within(&index)
            && !(is_fair && self.has_mutation(Mutation::NoAbsentVoters))
    }

    /// S4, M10: whether `q` peers have replied to `index` with acks that satisfy `predicate`, and report no
    /// delivery that it lacks.
    fn has_replies(
        &self,
        state: &State<N>,
        index: usize,
        is_fair: bool,
        predicate: fn(Acks) -> bool,
    ) -> bool {
        let node = &state.nodes[index];
        let is_reply = |named: u8, acks: Acks| {
            named & get_loss_bit(index) != 0
                && predicate(acks)
                && (node.is_delivered || acks.has_undelivered)
        };
        self.count_peers(state, (Some(index), node.view, is_fair), is_reply)
            >= self.get_committee().get_quorum()
    }

    /// M10: a liar's reply may report an acceptance that nobody has made.
    fn may_adopt(&self, state: &State<N>, index: usize, is_fair: bool) -> bool {
        let node = &state.nodes[index];
        let has_report = (!is_fair && self.0.liar_count > 0)
            || state.nodes.iter().any(|it| it.acceptance != Acceptance::None);
        has_report
            && node.has_ballot
            && (!node.is_delivered || self.has_mutation(Mutation::RecoveryEndsBeyondSeal))
            && self.has_replies(state, index, is_fair, |acks| acks.is_signed)
    }

    /// S7, case 3. Case 1 requires the delivery.
    fn may_settle(&self, state: &State<N>, index: usize) -> bool {
        let node = &state.nodes[index];
        node.is_delivered
            || state.nodes.iter().all(|it| it.acks[usize::from(node.view)].has_undelivered)
    }

    /// B10 tolerates `f+1` reporters that lie, are absent, removed or unsettled.
    fn may_lose_disk(&self, state: &State<N>) -> bool {
        let Scenario { liar_count, absent_count, removed_count, .. } = self.0;
        let has_margin = liar_count + absent_count as u32 + removed_count
            < self.get_committee().get_max_faulty();
        let mut earlier = state.nodes[..usize::from(state.loss_count)].iter();
        earlier.all(|it| !it.is_recovering && (!it.is_unsettled || has_margin))
    }

    fn sign_ack(&self, node: &mut Node) {
        let acks = &mut node.acks[usize::from(node.view)];
        acks.is_signed = true;
        acks.has_undelivered |= !node.is_delivered;
        acks.has_delivered |= node.is_delivered;
        acks.has_within |= (node.has_ballot || self.has_mutation(Mutation::VoterNeedNotStop))
            && (!node.is_delivered || self.has_mutation(Mutation::VoterMayBeBeyond));
        acks.has_no_acceptance |= node.acceptance == Acceptance::None;
        acks.has_vote |= node.acceptance == Acceptance::Checked
            || (node.acceptance == Acceptance::Adopted
                && self.has_mutation(Mutation::AdoptionIsVote));
    }
}

/// The bit of a view that stands for the lost disk of `index`, or 0.
fn get_loss_bit(index: usize) -> u8 {
    if index < MAX_LOSS_COUNT { 1 << index } else { 0 }
}

impl<const N: usize> Model for Seals<N> {
    type State = State<N>;
    type Step = Step;

    fn create_initial_state(&self) -> State<N> {
        let mut node = Node::default();
        self.sign_ack(&mut node);
        State { nodes: [node; N], loss_count: 0, is_shown: false }
    }

    fn list_steps(&self, state: &State<N>, is_fair: bool, steps: &mut Steps<Self>) {
        let loss_count = usize::from(state.loss_count);
        let running = &state.nodes[..if is_fair { self.count_present() } else { N }];
        for (index, node) in running.iter().enumerate() {
            let mut add_step = |step, update: &dyn Fn(&mut Node)| {
                let mut next = *state;
                update(&mut next.nodes[index]);
                if !next.nodes[index].is_recovering {
                    self.sign_ack(&mut next.nodes[index]);
                }
                next.is_shown |= matches!(step, Step::Show(_));
                next.loss_count += u8::from(matches!(step, Step::LoseDisk(_)));
                steps.push((step, next));
            };
            if !node.has_ballot {
                add_step(Step::RecordBallot(index), &|node| node.has_ballot = true);
            }
            if self.may_deliver(state, index, is_fair) {
                add_step(Step::Deliver(index), &|node| node.is_delivered = true);
            }
            for lost in (0..loss_count).filter(|&it| node.view & get_loss_bit(it) == 0) {
                add_step(Step::RecordLoss(index, lost), &|node| node.view |= get_loss_bit(lost));
            }
            if node.is_recovering {
                let has_clean_replies =
                    self.has_replies(state, index, is_fair, |it| it.has_no_acceptance);
                for is_adopted in [false, true] {
                    if if is_adopted {
                        self.may_adopt(state, index, is_fair)
                    } else {
                        has_clean_replies
                    } {
                        add_step(Step::Recover { node: index, is_adopted }, &|node| {
                            node.acceptance =
                                if is_adopted { Acceptance::Adopted } else { Acceptance::None };
                            (node.is_recovering, node.is_unsettled) =
                                (false, self.0.has_eligible_reports);
                        });
                    }
                }
                continue;
            }
            if node.is_unsettled && self.may_settle(state, index) {
                add_step(Step::Settle(index), &|node| node.is_unsettled = false);
            }
            if node.acceptance == Acceptance::Adopted
                && !self.has_mutation(Mutation::AdoptionStays)
                && self.count_peers(state, (Some(index), node.view, is_fair), |named, acks| {
                    named & get_loss_bit(index) != 0 && acks.has_no_acceptance
                }) >= self.get_committee().get_quorum()
            {
                add_step(Step::DropAdoption(index), &|node| node.acceptance = Acceptance::None);
            }
            if node.acceptance != Acceptance::Checked
                && node.has_ballot
                && !node.is_delivered
                && self.may_accept(state, index, is_fair)
            {
                add_step(Step::Accept(index), &|node| node.acceptance = Acceptance::Checked);
            }
            if is_fair {
                continue;
            }
            if !state.is_shown
                && node.is_delivered
                && index < self.count_present()
                && self.may_show(state, index)
            {
                add_step(Step::Show(index), &|_| {});
            }
            if index == loss_count && loss_count < self.0.loss_count && self.may_lose_disk(state) {
                add_step(Step::LoseDisk(index), &|node| {
                    let (view, acks) = (get_loss_bit(index), node.acks);
                    *node = Node { view, is_recovering: true, acks, ..Node::default() };
                });
            }
        }
    }

    fn compute_key(&self, state: &State<N>) -> u64 {
        let (present, absent) = state.nodes.split_at(self.count_present());
        let (losers, others) = present.split_at(self.0.loss_count);
        let unordered = [others, absent].map(|nodes| hash_unordered(nodes.iter()));
        hash_value(&(losers, unordered[0], unordered[1], state.loss_count, state.is_shown))
    }

    fn get_actor(step: &Step) -> Option<usize> {
        use Step::*;
        let (RecordBallot(node)
        | Deliver(node)
        | Show(node)
        | Accept(node)
        | LoseDisk(node)
        | RecordLoss(node, _)
        | Recover { node, .. }
        | Settle(node)
        | DropAdoption(node)) = *step;
        Some(node)
    }

    fn check_safety(&self, state: &State<N>) -> Option<&'static str> {
        // A recovering node may have delivered the batch before the ballot arrived. It has signed nothing since.
        let mut present = state.nodes[..self.count_present()].iter();
        let violation = if state.is_shown {
            "a seal omits a shown batch"
        } else if present.any(|node| node.is_delivered && !node.is_recovering) {
            "a voter that is not absent halts"
        } else {
            return None;
        };
        self.has_quorum(state, false, |acks| acks.has_vote).then_some(violation)
    }

    /// The seal is decided, or else the next attempt may choose another change (M4).
    fn check_termination(&self, state: &State<N>) -> Option<&'static str> {
        let (committee, present) = (self.get_committee(), &state.nodes[..self.count_present()]);
        let count_nodes =
            |predicate: fn(&Node) -> bool| present.iter().filter(|it| predicate(it)).count() as u32;
        // A node that has lost its disk counts as a fault while it is beyond a seal that another has
        // accepted, and until it could have dropped an invented acceptance.
        let is_accepted = count_nodes(|it| it.acceptance == Acceptance::Checked) > 0;
        let is_fault = |it: &&Node| {
            it.is_recovering
                || (it.is_delivered && is_accepted)
                || (it.acceptance == Acceptance::Adopted && self.0.mutation.is_none())
        };
        let lost_count = present.iter().filter(is_fault).count() as u32;
        let fault_count = self.0.liar_count + self.0.absent_count as u32;
        let is_live = fault_count + lost_count.max(state.loss_count.min(1).into())
            <= committee.get_max_faulty()
            && matches!(
                self.0.mutation,
                None | Some(Mutation::AdoptionStays | Mutation::NoAbsentVoters)
            );
        let is_free = count_nodes(|it| it.acceptance == Acceptance::None) >= committee.get_quorum()
            && count_nodes(|it| it.is_delivered || it.is_recovering) > 0;
        let can_name_absent = present.iter().all(|it| !it.is_delivered || is_fault(&it))
            && count_nodes(|it| it.is_delivered || it.is_recovering) > 0;
        let is_decided = self.has_quorum(state, true, |acks| acks.has_vote);
        (is_live && !is_decided && !is_free && !can_name_absent).then_some("no change is possible")
    }
}

fn search_scenario(name: &str, mutation: Option<Mutation>, search: Search) -> Outcome {
    let base = Scenario {
        liar_count: 1,
        absent_count: 0,
        removed_count: 0,
        loss_count: 0,
        has_eligible_reports: true,
        mutation,
    };
    let [one_loss, two_losses] = [1, 2].map(|loss_count| Scenario { loss_count, ..base });
    let forked = |scenario| Scenario { has_eligible_reports: false, ..scenario };
    match name {
        "four-two-losses" => search.run(&Seals::<3>(forked(two_losses))),
        "five-loss" => search.run(&Seals::<4>(one_loss)),
        "five-two-losses" => search.run(&Seals::<4>(two_losses)),
        "five-removed-loss" => {
            search.run(&Seals::<5>(Scenario { liar_count: 0, removed_count: 1, ..one_loss }))
        }
        "seven" => search.run(&Seals::<5>(Scenario { liar_count: 2, ..base })),
        "seven-absent" => search.run(&Seals::<6>(Scenario { absent_count: 1, ..base })),
        "seven-loss" => search.run(&Seals::<5>(Scenario { liar_count: 2, ..one_loss })),
        "seven-forked-loss" => {
            search.run(&Seals::<5>(forked(Scenario { liar_count: 2, ..one_loss })))
        }
        "seven-absent-loss" => search.run(&Seals::<6>(Scenario { absent_count: 1, ..one_loss })),
        "seven-one-liar-two-losses" => search.run(&Seals::<6>(two_losses)),
        "seven-two-losses" => search.run(&Seals::<5>(Scenario { liar_count: 2, ..two_losses })),
        "ten-absent-two-losses" => {
            search.run(&Seals::<9>(Scenario { absent_count: 1, ..two_losses }))
        }
        _ => panic!("unknown scenario {name}"),
    }
}

pub(crate) fn list_checks() -> Vec<Check> {
    use Mutation::*;
    let scenarios = [
        ("four-two-losses", Search::Exhaustive, true),
        ("five-loss", Search::Exhaustive, true),
        ("five-removed-loss", Search::Exhaustive, true),
        ("seven", Search::Exhaustive, true),
        ("seven-absent", Search::Exhaustive, true),
        ("seven-loss", Search::Exhaustive, false),
        ("seven-forked-loss", Search::Exhaustive, false),
        ("seven-absent-loss", Search::Exhaustive, false),
        ("five-two-losses", Search::Exhaustive, false),
        ("seven-one-liar-two-losses", Search::Random, false),
        ("seven-two-losses", Search::Random, false),
        ("ten-absent-two-losses", Search::Random, false),
    ];
    let mutations = [
        (ApprovalStopsNothing, "seven"),
        (VoterNeedNotStop, "seven"),
        (VoterMayBeBeyond, "seven"),
        (QuorumOfVoters, "seven"),
        (ResumeAtFewerClaims, "seven"),
        (ExtraAbsentVoter, "seven-absent"),
        (NoAbsentVoters, "seven-absent"),
        (ExtraRemovedReporter, "five-removed-loss"),
        (ResumeAtClaimsOfLostDisks, "five-loss"),
        (RecoveryEndsBeyondSeal, "five-loss"),
        (AdoptionIsVote, "four-two-losses"),
        (VoterMayLackIncarnation, "seven-forked-loss"),
        (AdoptionStays, "seven-one-liar-two-losses"),
    ];
    build_checks("seals", &scenarios, &mutations, search_scenario)
}
