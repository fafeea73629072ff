//! O10: the tokens of a sealed chain pass to its heir, and still have one owner.
//!
//! One firm has three chains and one token. All its nodes may lie, so a batch has any causal past
//! and epoch, but O2 holds for it. Each batch is certified at once; `seals` checks the seal's end.

use crate::check::{Check, Search, build_checks};
use crate::search::{Model, Outcome, Steps, hash_value};

const CHAIN_COUNT: usize = 3;
const REMOVED: u8 = 0;
const HEIR: u8 = 1;
const REMOVAL_EPOCH: u8 = 1;
const SEAL_EPOCH: u8 = 2;

/// Each variant removes or weakens one clause.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// The heir's batch need not depend on the sealed end.
    HeirSkipsEnd,
    /// The heir owns the tokens from the removal on.
    HeirAtRemoval,
    /// The heir gets only what the chain owns in the causal past of its end.
    NoLaterTransfers,
}

type Position = [u8; CHAIN_COUNT];

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Action {
    Use,
    Transfer { recipient: u8 },
    Handover { signer: u8 },
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Batch {
    chain: u8,
    epoch: u8,
    /// Closed under dependencies, without the batch itself.
    past: Position,
    action: Action,
}

impl Batch {
    fn is_within(&self, position: Position) -> bool {
        self.past[usize::from(self.chain)] < position[usize::from(self.chain)]
    }
}

#[derive(Clone, Copy, Hash)]
struct State<const N: usize> {
    /// In the order of their creation, which is a causal order.
    batches: [Option<Batch>; N],
    epoch: u8,
}

#[derive(Clone, Copy, Debug, Hash)]
enum Step {
    Certify(Batch),
    StartEpoch(u8),
}

struct Tokens<const N: usize> {
    first_owner: u8,
    mutation: Option<Mutation>,
}

impl<const N: usize> State<N> {
    fn list_batches(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().flatten()
    }

    fn get_position(&self) -> Position {
        [0, 1, 2].map(|chain| self.list_batches().filter(|it| it.chain == chain).count() as u8)
    }

    /// The positions that are closed under dependencies, and include all of `chain`.
    fn list_pasts(&self, chain: u8) -> impl Iterator<Item = Position> {
        let end = self.get_position();
        let positions = (0..=end[0]).flat_map(move |first| {
            (0..=end[1])
                .flat_map(move |second| (0..=end[2]).map(move |third| [first, second, third]))
        });
        positions.filter(move |&position| {
            let is_closed =
                |it: &Batch| (0..CHAIN_COUNT).all(|index| it.past[index] <= position[index]);
            position[usize::from(chain)] == end[usize::from(chain)]
                && self.list_batches().filter(|it| it.is_within(position)).all(is_closed)
        })
    }
}

impl<const N: usize> Tokens<N> {
    /// The chain to which the transfers and handovers within `past` have moved the token.
    fn find_holder(&self, state: &State<N>, past: Position) -> u8 {
        let batches = state.list_batches().filter(|it| it.is_within(past));
        batches.fold(self.first_owner, |holder, batch| match batch.action {
            Action::Transfer { recipient } => recipient,
            Action::Handover { signer } if self.find_holder(state, batch.past) == REMOVED => signer,
            Action::Handover { .. } | Action::Use => holder,
        })
    }

    /// The owner for a batch of `epoch` with the causal past `past`.
    fn find_owner(&self, state: &State<N>, past: Position, epoch: u8) -> u8 {
        let removed = usize::from(REMOVED);
        let has_end = past[removed] == state.get_position()[removed];
        let is_inherited = match self.mutation {
            None => epoch == SEAL_EPOCH && has_end,
            Some(Mutation::HeirSkipsEnd) => epoch == SEAL_EPOCH,
            Some(Mutation::HeirAtRemoval) => epoch >= REMOVAL_EPOCH && has_end,
            Some(Mutation::NoLaterTransfers) => {
                let end = state.list_batches().filter(|it| it.chain == REMOVED).last();
                let end_past = end.map_or(Position::default(), |it| it.past);
                epoch == SEAL_EPOCH && has_end && self.find_holder(state, end_past) == REMOVED
            }
        };
        match self.find_holder(state, past) {
            REMOVED if is_inherited => HEIR,
            holder => holder,
        }
    }
}

impl<const N: usize> Model for Tokens<N> {
    type State = State<N>;
    type Step = Step;

    fn create_initial_state(&self) -> State<N> {
        State { batches: [None; N], epoch: 0 }
    }

    fn list_steps(&self, state: &State<N>, is_fair: bool, steps: &mut Steps<Self>) {
        if state.epoch < SEAL_EPOCH {
            steps.push((
                Step::StartEpoch(state.epoch + 1),
                State { epoch: state.epoch + 1, ..*state },
            ));
        }
        let Some(index) = state.batches.iter().position(Option::is_none).filter(|_| !is_fair)
        else {
            return;
        };
        // Hidden batches of the removed chain appear until it is sealed.
        let first_chain = if state.epoch == SEAL_EPOCH { HEIR } else { REMOVED };
        for chain in first_chain..CHAIN_COUNT as u8 {
            let parent = state.list_batches().filter(|it| it.chain == chain).last();
            let max_epoch = if chain == REMOVED { 0 } else { state.epoch };
            for epoch in parent.map_or(0, |it| it.epoch)..=max_epoch {
                for past in state.list_pasts(chain) {
                    let siblings = (0..CHAIN_COUNT as u8).filter(|&it| it != chain);
                    let is_owner = self.find_owner(state, past, epoch) == chain;
                    let transfers =
                        siblings.clone().map(|recipient| Action::Transfer { recipient });
                    let handovers = siblings.map(|signer| Action::Handover { signer });
                    let actions = transfers.chain([Action::Use]).filter(|_| is_owner);
                    for action in actions.chain(handovers.filter(|_| chain == REMOVED)) {
                        let (batch, mut next) = (Batch { chain, epoch, past, action }, *state);
                        next.batches[index] = Some(batch);
                        steps.push((Step::Certify(batch), next));
                    }
                }
            }
        }
    }

    fn compute_key(&self, state: &State<N>) -> u64 {
        hash_value(state)
    }

    fn check_safety(&self, state: &State<N>) -> Option<&'static str> {
        let uses = Vec::from_iter(state.list_batches().filter(|it| it.action == Action::Use));
        let is_concurrent = |pair: &[&Batch]| !pair[0].is_within(pair[1].past);
        uses.windows(2).any(is_concurrent).then_some("two messages have one number")
    }

    fn check_termination(&self, state: &State<N>) -> Option<&'static str> {
        let owner = self.find_owner(state, state.get_position(), state.epoch);
        (owner == REMOVED).then_some("a sealed chain keeps a token")
    }
}

fn search_scenario(name: &str, mutation: Option<Mutation>, search: Search) -> Outcome {
    match name {
        "removed-owner" => search.run(&Tokens::<4> { first_owner: REMOVED, mutation }),
        "heir-owner" => search.run(&Tokens::<4> { first_owner: HEIR, mutation }),
        "other-owner" => search.run(&Tokens::<4> { first_owner: 2, mutation }),
        "six-batches" => search.run(&Tokens::<6> { first_owner: REMOVED, mutation }),
        _ => panic!("unknown scenario {name}"),
    }
}

pub(crate) fn list_checks() -> Vec<Check> {
    let scenarios = [
        ("removed-owner", Search::Exhaustive, true),
        ("heir-owner", Search::Exhaustive, true),
        ("other-owner", Search::Exhaustive, true),
        ("six-batches", Search::Exhaustive, false),
    ];
    let mutations = [
        (Mutation::HeirSkipsEnd, "removed-owner"),
        (Mutation::HeirAtRemoval, "removed-owner"),
        (Mutation::NoLaterTransfers, "other-owner"),
    ];
    build_checks("tokens", &scenarios, &mutations, search_scenario)
}
