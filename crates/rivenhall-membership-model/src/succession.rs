//! The choice of one successor among two proposals, in up to three attempts. Each firm has one node.

use crate::check::{Check, Search};
use crate::committee::{Committee, count_current_signers};
use crate::search::{Model, Steps, hash_unordered, hash_value};

const MAX_ATTEMPTS: usize = 3;
const PROPOSALS: [u8; 2] = [1, 2];

/// Each variant removes or weakens one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    None,
    // M2
    ApproveTwice,
    // M3
    ApprovalsDecide,
    IgnoreIncarnations,
    // M4
    SingleAttempt,
    NoCarryOver,
    AcceptAfterAnnouncement,
    SupersededAcceptanceCounts,
    DropRepeatedAcceptance,
    // M10
    RecoveryForgetsAcceptance,
    RecoveryForgetsAnnouncement,
    DropAdoptedAcceptance,
}

struct Succession<const N: usize> {
    liar_count: u32,
    mutation: Mutation,
}

/// What an ack says. `accepted` is an attempt and a proposal, where proposal 0 is none.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct AcceptorState {
    attempt: u8,
    accepted: (u8, u8),
}

/// The inner arrays are indexed by whether an ack names the new incarnation (B8).
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Node {
    acceptor_state: AcceptorState,
    is_recovering: bool,
    /// M10: the acceptance is only a report.
    is_adopted: bool,
    /// The first ack that names the new incarnation.
    recovery_ack: Option<AcceptorState>,
    acceptances: [[u8; 2]; MAX_ATTEMPTS],
    /// The lowest acceptance in an ack that names each attempt.
    reports: [[Option<(u8, u8)>; 2]; MAX_ATTEMPTS],
}

#[derive(Clone, Copy, Hash, PartialEq)]
struct State<const N: usize> {
    nodes: [Node; N],
    /// The number of honest firms' approvals, by attempt and proposal.
    approvals: [[u8; 2]; MAX_ATTEMPTS],
    lost_disk: Option<u8>,
}

#[derive(Clone, Copy, Debug, Hash)]
enum Step {
    Approve { attempt: usize, proposal: u8, firm_count: u8 },
    Accept { node: usize, attempt: usize, proposal: u8 },
    RecordAttempt { node: usize, attempt: usize },
    DropAcceptance { node: usize, attempt: usize },
    LowerAdoption(usize),
    LoseDisk(usize),
    RecordAnnouncement(usize),
    Recover(usize),
}

impl<const N: usize> Succession<N> {
    fn get_committee(&self) -> Committee {
        Committee::with_honest_count(N, self.liar_count)
    }

    fn count_helping_liars(&self, is_fair: bool) -> u32 {
        if is_fair { 0 } else { self.liar_count }
    }

    fn has_quorum(
        &self,
        state: &State<N>,
        is_fair: bool,
        predicate: impl Fn(&Node, usize) -> bool,
    ) -> bool {
        let lost_disk = state.lost_disk.filter(|_| self.mutation != Mutation::IgnoreIncarnations);
        let is_signer = |index: usize, names| predicate(&state.nodes[index], names);
        count_current_signers(0..N, lost_disk.map(usize::from), is_signer)
            + self.count_helping_liars(is_fair)
            >= self.get_committee().get_quorum()
    }

    fn is_approved(&self, state: &State<N>, attempt: usize, proposal: u8, is_fair: bool) -> bool {
        let approval_count = state.approvals[attempt][proposal as usize - 1];
        u32::from(approval_count) + self.count_helping_liars(is_fair)
            >= self.get_committee().get_quorum()
    }

    /// Whether `q` acks name `attempt`, and their highest acceptance is none or `proposal`. A liar's
    /// ack can show any approved proposal of an earlier attempt.
    fn is_justified(&self, state: &State<N>, attempt: usize, proposal: u8, is_fair: bool) -> bool {
        let has_reports_up_to = |highest: Option<usize>| {
            self.has_quorum(state, is_fair, |node, names| {
                node.reports[attempt][names].is_some_and(|(earlier, accepted)| {
                    accepted == 0
                        || self.mutation == Mutation::NoCarryOver
                        || highest.is_some_and(|highest| earlier as usize <= highest)
                })
            })
        };
        let is_shown = |earlier: usize| match is_fair {
            true => state
                .nodes
                .iter()
                .any(|node| node.reports[attempt].contains(&Some((earlier as u8, proposal)))),
            false => self.is_approved(state, earlier, proposal, false),
        };
        attempt == 0
            || has_reports_up_to(None)
            || (0..attempt).any(|it| is_shown(it) && has_reports_up_to(Some(it)))
    }

    fn list_decided(&self, state: &State<N>, is_fair: bool) -> u8 {
        let is_decided = |&proposal: &u8| {
            (0..MAX_ATTEMPTS).any(|attempt| match self.mutation {
                Mutation::ApprovalsDecide => self.is_approved(state, attempt, proposal, is_fair),
                _ => self.has_quorum(state, is_fair, |node, names| {
                    node.acceptances[attempt][names] & proposal != 0
                }),
            })
        };
        PROPOSALS.into_iter().filter(is_decided).sum()
    }

    /// The lowest acceptor state that covers the acks of `q` peers, for each choice of them.
    fn list_recovered_acceptor_states(
        &self,
        state: &State<N>,
        index: usize,
        is_fair: bool,
    ) -> Vec<AcceptorState> {
        let honest_count = self.get_committee().get_quorum() - self.count_helping_liars(is_fair);
        let subsets =
            (0u32..1 << N).filter(|it| it.count_ones() == honest_count && it >> index & 1 == 0);
        let merge_acks = |subset: u32| {
            (0..N).filter(|peer| subset >> peer & 1 == 1).try_fold(
                AcceptorState::default(),
                |merged, peer| {
                    let ack = state.nodes[peer].recovery_ack?;
                    Some(AcceptorState {
                        attempt: merged.attempt.max(ack.attempt),
                        accepted: merged.accepted.max(ack.accepted),
                    })
                },
            )
        };
        subsets.filter_map(merge_acks).collect()
    }
}

impl Node {
    fn sign_ack(&mut self, mutation: Mutation) {
        let (AcceptorState { attempt, accepted }, names) =
            (self.acceptor_state, usize::from(self.recovery_ack.is_some()));
        // An acceptance of a lower attempt is only a report.
        if (accepted.0 == attempt && !self.is_adopted)
            || matches!(
                mutation,
                Mutation::AcceptAfterAnnouncement | Mutation::SupersededAcceptanceCounts
            )
        {
            self.acceptances[accepted.0 as usize][names] |= accepted.1;
        }
        if attempt > 0 && (accepted.1 == 0 || accepted.0 < attempt) {
            let report = &mut self.reports[attempt as usize][names];
            *report = Some(report.map_or(accepted, |it| it.min(accepted)));
        }
    }
}

impl<const N: usize> Model for Succession<N> {
    type State = State<N>;
    type Step = Step;

    fn create_initial_state(&self) -> State<N> {
        State { nodes: [Node::default(); N], approvals: Default::default(), lost_disk: None }
    }

    fn list_steps(&self, state: &State<N>, is_fair: bool, steps: &mut Steps<Self>) {
        let attempt_count = if self.mutation == Mutation::SingleAttempt { 1 } else { MAX_ATTEMPTS };
        let choices = (0..attempt_count).flat_map(|it| PROPOSALS.map(|proposal| (it, proposal)));
        for (attempt, proposal) in choices.clone() {
            let rival_count = state.approvals[attempt][2 - proposal as usize];
            if state.approvals[attempt][proposal as usize - 1] > 0
                || !self.is_justified(state, attempt, proposal, is_fair)
            {
                continue;
            }
            // All honest firms approve, or the vote splits and only the liars can complete it. In the
            // last of three attempts, the honest firms coordinate outside the protocol.
            let split_count = (attempt < MAX_ATTEMPTS - 1)
                .then(|| (self.get_committee().get_quorum() - self.liar_count) as u8);
            for firm_count in [N as u8].into_iter().chain(split_count) {
                if firm_count + rival_count <= N as u8 || self.mutation == Mutation::ApproveTwice {
                    let mut next = *state;
                    next.approvals[attempt][proposal as usize - 1] = firm_count;
                    steps.push((Step::Approve { attempt, proposal, firm_count }, next));
                }
            }
        }
        for (index, node) in state.nodes.iter().enumerate() {
            let mut add_step = |step, update: &dyn Fn(&mut Node)| {
                let mut next = *state;
                update(&mut next.nodes[index]);
                if next.nodes[index].is_recovering {
                    next.lost_disk = Some(index as u8);
                } else {
                    next.nodes[index].sign_ack(self.mutation);
                }
                steps.push((step, next));
            };
            for (attempt, proposal) in choices.clone() {
                let AcceptorState { attempt: recorded, accepted } = node.acceptor_state;
                if !node.is_recovering
                    && (attempt >= recorded as usize
                        || self.mutation == Mutation::AcceptAfterAnnouncement)
                    && (accepted.1 == 0 || (accepted.0 as usize) < attempt || node.is_adopted)
                    && self.is_approved(state, attempt, proposal, is_fair)
                {
                    add_step(Step::Accept { node: index, attempt, proposal }, &|node| {
                        node.acceptor_state = AcceptorState {
                            attempt: recorded.max(attempt as u8),
                            accepted: (attempt as u8, proposal),
                        };
                        node.is_adopted = false;
                    });
                }
                // M4: the node records an approved change that differs from the one it has accepted.
                if accepted.1 != 0
                    && (accepted.1 != proposal || self.mutation == Mutation::DropRepeatedAcceptance)
                    && (accepted.0 as usize) < attempt
                    && !node.is_adopted
                    && self.is_approved(state, attempt, proposal, is_fair)
                {
                    add_step(Step::DropAcceptance { node: index, attempt }, &|node| {
                        node.acceptor_state = AcceptorState {
                            attempt: recorded.max(attempt as u8),
                            accepted: (0, 0),
                        };
                    });
                }
            }
            if node.is_recovering {
                for mut acceptor_state in self.list_recovered_acceptor_states(state, index, is_fair)
                {
                    match self.mutation {
                        Mutation::RecoveryForgetsAcceptance => acceptor_state.accepted = (0, 0),
                        Mutation::RecoveryForgetsAnnouncement => {
                            acceptor_state.attempt = acceptor_state.accepted.0
                        }
                        _ => {}
                    }
                    add_step(Step::Recover(index), &|node| {
                        (node.acceptor_state, node.is_recovering) = (acceptor_state, false);
                        node.is_adopted = acceptor_state.accepted.1 != 0;
                        node.recovery_ack = Some(AcceptorState::default());
                    });
                }
                continue;
            }
            if node.is_adopted {
                let mut others = self.list_recovered_acceptor_states(state, index, is_fair);
                others.extend(
                    (self.mutation == Mutation::DropAdoptedAcceptance).then(AcceptorState::default),
                );
                for other in others.iter().filter(|it| it.accepted < node.acceptor_state.accepted) {
                    add_step(Step::LowerAdoption(index), &|node| {
                        (node.acceptor_state.accepted, node.is_adopted) =
                            (other.accepted, other.accepted.1 != 0);
                    });
                }
            }
            for attempt in node.acceptor_state.attempt as usize + 1..attempt_count {
                add_step(Step::RecordAttempt { node: index, attempt }, &|node| {
                    node.acceptor_state.attempt = attempt as u8
                });
            }
            if state.lost_disk.is_some() && node.recovery_ack.is_none() {
                add_step(Step::RecordAnnouncement(index), &|node| {
                    node.recovery_ack = Some(node.acceptor_state)
                });
            }
            // The nodes are symmetric, so only node 0 loses its disk.
            if state.lost_disk.is_none() && index == 0 && !is_fair {
                add_step(Step::LoseDisk(index), &|node| {
                    (node.acceptor_state, node.is_recovering) = (AcceptorState::default(), true)
                });
            }
        }
    }

    fn compute_key(&self, state: &State<N>) -> u64 {
        let peers = hash_unordered(state.nodes[1..].iter());
        hash_value(&(state.nodes[0], peers, state.approvals, state.lost_disk))
    }

    fn check_safety(&self, state: &State<N>) -> Option<&'static str> {
        (self.list_decided(state, false) == 3).then_some("two successors")
    }

    fn check_termination(&self, state: &State<N>) -> Option<&'static str> {
        let is_live = self.liar_count + u32::from(state.lost_disk.is_some())
            <= self.get_committee().get_max_faulty();
        (is_live && self.list_decided(state, true) == 0).then_some("no successor")
    }
}

pub(crate) fn list_checks() -> Vec<Check> {
    use Mutation::*;
    fn check_model<const N: usize>(name: &str, liar_count: u32, search: Search) -> Check {
        let model = Succession::<N> { liar_count, mutation: Mutation::None };
        Check::expect_success("succession", name, search, move || search.run(&model))
    }
    let mut checks = vec![
        check_model::<3>("four", 1, Search::Exhaustive),
        check_model::<4>("five", 1, Search::Random),
        check_model::<5>("seven", 2, Search::Random),
        check_model::<6>("seven-one-liar", 1, Search::Random),
    ];
    let mutations = [
        ApproveTwice,
        ApprovalsDecide,
        SingleAttempt,
        NoCarryOver,
        AcceptAfterAnnouncement,
        SupersededAcceptanceCounts,
        DropRepeatedAcceptance,
        IgnoreIncarnations,
        RecoveryForgetsAcceptance,
        RecoveryForgetsAnnouncement,
        DropAdoptedAcceptance,
    ];
    checks.extend(mutations.map(|mutation| {
        let run = move || Search::Exhaustive.run(&Succession::<3> { liar_count: 1, mutation });
        Check::expect_violation("succession", "four", mutation, run).set_quick(true)
    }));
    checks
}
