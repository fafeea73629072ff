//! An exhaustive search for a fork among four nodes, with the production replica. A lying sender
//! controls the network. `journal/decisions/verification.md` has the size of each search.
//!
//! The liar has two branches, and sends any of their batches to any node, in any order. A *proof*
//! is one batch's certificate, or all its acks, sent to one node. One honest node crashes once, and
//! a power loss keeps any prefix of its unsynced records. In every state, all batches that could be
//! certified, and all deliveries, must be on one branch.
//!
//! Certificates use each node's first matching ack, and a recovering node gets its peers' replies
//! to its last round in one step.
//!
//! The model has no honest sender, dependency, timeout or storage code.

mod liar;
mod node;

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use rivenhall_protocol::{Incarnation, NodeId, Tip};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::liar::{CHAIN, Kind, Liar, SIBLING, list_acked_tips};
use crate::node::{DiskMode, HashedInput, Input, Node, NodeState, NodeTable};

const ONE_CERTIFIED_BRANCH: &str = "one branch can be certified";
const SHOWN_BATCH_IS_HELD: &str = "an honest disk holds a shown batch";

/// When the clients of node 0 learn of a delivery.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Showing {
    AfterConfirmation,
    /// A deliberate bug.
    AfterDelivery,
}

#[derive(Clone, Copy)]
struct Bounds {
    honest_count: u16,
    branch_count: usize,
    branch_length: u64,
    budget: Budget,
    /// Who announces and opens an incarnation of the chain, lowest first. `None` is a false recovery.
    writers: &'static [Option<NodeId>],
    /// Whether the crash is the loss of the disk instead of a power loss.
    is_disk_lost: bool,
    /// Of node 0. The honest nodes are symmetric, so only it crashes.
    disk_mode: DiskMode,
    /// If set, the search is for a lost message (B9).
    showing: Option<Showing>,
}

/// How many more of these inputs the nodes get in total. The other kinds are unlimited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    proof_count: u8,
    crash_count: u8,
}

impl Budget {
    fn spend_input(mut self, kind: Kind) -> Option<Self> {
        let count = match kind {
            Kind::Proof => &mut self.proof_count,
            Kind::Crash => &mut self.crash_count,
            _ => return Some(self),
        };
        *count = count.checked_sub(1)?;
        Some(self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<NodeState>,
    /// For each writer, the one opening that it has chosen to send.
    openings: [Option<HashedInput>; 2],
    budget: Budget,
}

struct Broadcast {
    bounds: Bounds,
    table: NodeTable,
    liar: Mutex<Liar>,
}

impl Broadcast {
    fn new(bounds: Bounds) -> Self {
        let incarnations = bounds.writers.iter().scan(Incarnation(0), |last, writer| {
            *last = writer.map_or(Some(Incarnation(1)), |it| last.create_for_writer(it, 0))?;
            Some(*last)
        });
        let liar = Liar::new(
            (bounds.branch_count, bounds.branch_length),
            incarnations.collect(),
            bounds.showing.is_some(),
        );
        Self { bounds, table: NodeTable::default(), liar: Mutex::new(liar) }
    }

    fn list_nodes(&self, state: &State) -> Vec<Arc<Node>> {
        state.nodes.iter().map(|&node| self.table.get_node(node)).collect()
    }

    /// The batches for which the liar can assemble a certificate.
    fn list_certified(&self, state: &State) -> BTreeSet<Tip> {
        let proofs = self.liar.lock().unwrap().list_proofs(&self.list_nodes(state));
        proofs.iter().filter_map(|options| options.certified).collect()
    }

    fn list_delivered(&self, state: &State) -> BTreeSet<Tip> {
        self.list_nodes(state).iter().flat_map(|node| &node.delivered).copied().collect()
    }

    fn is_one_branch(&self, tips: &BTreeSet<Tip>) -> bool {
        self.liar.lock().unwrap().is_one_branch(tips)
    }

    fn has_acks_of_two_branches(&self, nodes: &[Arc<Node>]) -> bool {
        !self.is_one_branch(&list_acked_tips(nodes))
    }

    fn is_shown(&self, state: &State) -> bool {
        let node = self.table.get_node(state.nodes[0]);
        node.has_confirmed
            || (self.bounds.showing == Some(Showing::AfterDelivery) && !node.delivered.is_empty())
    }

    fn has_recovered(&self, state: &State) -> bool {
        let node = self.table.get_node(state.nodes[0]);
        state.budget.crash_count == 0 && !node.replica.durable_state().is_recovering()
    }

    fn list_loss_properties() -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SHOWN_BATCH_IS_HELD, |model, state| {
                !model.is_shown(state) || model.list_nodes(state).iter().any(|it| it.is_holder())
            }),
            Property::<Self>::always("a recovery delivers what was shown", |model, state| {
                !(model.is_shown(state) && model.has_recovered(state))
                    || model.list_nodes(state)[0].is_holder()
            }),
            Property::<Self>::sometimes("a shown batch has one holder", |model, state| {
                model.is_shown(state)
                    && model.list_nodes(state).iter().filter(|it| it.is_holder()).count() == 1
            }),
            Property::<Self>::sometimes("a node shows and recovers", |model, state| {
                model.is_shown(state) && model.has_recovered(state)
            }),
        ]
    }
}

impl Model for Broadcast {
    type State = State;
    /// The index of the node that gets the input.
    type Action = (usize, Kind, HashedInput);

    fn init_states(&self) -> Vec<State> {
        let create_node = |id| {
            let disk_mode = if id == 0 { self.bounds.disk_mode } else { DiskMode::SyncsAtOnce };
            self.table.insert_node(Node::new(NodeId(id), disk_mode))
        };
        let nodes = (0..self.bounds.honest_count).map(create_node).collect();
        vec![State { nodes, openings: Default::default(), budget: self.bounds.budget }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let first = self.table.get_node(state.nodes[0]);
        let options = self.liar.lock().unwrap().list_options(&self.list_nodes(state));
        for (kind, input) in options.iter().flat_map(|options| &options.inputs) {
            let receiver_count = match kind {
                Kind::Replies => first.is_awaiting_replies().into(),
                Kind::Report => (state.budget.crash_count > 0).into(),
                _ => state.nodes.len(),
            };
            actions.extend((0..receiver_count).map(|index| (index, *kind, input.clone())));
        }
        actions.push((0, Kind::Sync, Input::Sync.into()));
        if self.bounds.is_disk_lost {
            actions.push((0, Kind::Crash, Input::DiskLoss.into()));
        } else {
            let losses = (0..=first.unsynced.len()).map(Input::PowerLoss);
            actions.extend(losses.map(|input| (0, Kind::Crash, input.into())));
        }
    }

    fn next_state(&self, state: &State, (index, kind, input): Self::Action) -> Option<State> {
        let mut next = State { budget: state.budget.spend_input(kind)?, ..state.clone() };
        if let Kind::Opening(index) = kind
            && *next.openings[index].get_or_insert(input.clone()) != input
        {
            return None;
        }
        next.nodes[index] = self.table.apply_input(state.nodes[index], &input);
        (next.nodes != state.nodes).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if self.bounds.showing.is_some() {
            return Self::list_loss_properties();
        }
        let mut properties = vec![
            Property::<Self>::always("one branch is delivered", |model, state| {
                model.is_one_branch(&model.list_delivered(state))
            }),
            Property::<Self>::always(ONE_CERTIFIED_BRANCH, |model, state| {
                model.is_one_branch(&model.list_certified(state))
            }),
            Property::<Self>::always("a delivered batch is certified", |model, state| {
                let highest = model.list_certified(state).last().copied();
                let is_certified =
                    |tip| model.liar.lock().unwrap().includes_tip(highest.unwrap_or_default(), tip);
                model.list_delivered(state).into_iter().all(is_certified)
            }),
            Property::<Self>::sometimes("both branches are acked", |model, state| {
                model.has_acks_of_two_branches(&model.list_nodes(state))
            }),
        ];
        if self.bounds.branch_count > 1 {
            properties.push(Property::<Self>::sometimes("a node has evidence", |model, state| {
                model.list_nodes(state)[0].replica.durable_state().get_evidence(CHAIN).is_some()
            }));
        }
        let Budget { proof_count, crash_count } = self.bounds.budget;
        if proof_count > 0 || !self.bounds.writers.is_empty() {
            properties
                .push(Property::<Self>::sometimes("a node changes branch", |model, state| {
                    model.has_acks_of_two_branches(&model.list_nodes(state)[2..])
                }));
        }
        if proof_count > 1 {
            properties.push(Property::<Self>::sometimes("two nodes deliver", |model, state| {
                model.list_nodes(state)[..2].iter().all(|node| !node.delivered.is_empty())
            }));
        }
        if !self.bounds.writers.is_empty() {
            properties.push(Property::<Self>::sometimes(
                "an opening has a quorum",
                |model, state| {
                    model.list_certified(state).iter().any(|it| it.incarnation > Incarnation(0))
                },
            ));
        }
        if self.bounds.writers.len() > 1 {
            properties.push(Property::<Self>::sometimes(
                "both writers have a quorum",
                |model, state| {
                    let incarnations =
                        model.list_certified(state).into_iter().map(|it| it.incarnation);
                    incarnations.filter(|it| it.get_writer().is_some()).count() == 2
                },
            ));
        }
        if crash_count > 0 {
            properties.push(Property::<Self>::sometimes("a crashed node votes", |model, state| {
                let node = &model.list_nodes(state)[0];
                let ack = node.acks.last().unwrap();
                let tip = ack.get_tip(CHAIN);
                state.budget.crash_count == 0
                    && !node.replica.durable_state().is_recovering()
                    && node.unsynced.is_empty()
                    && ack.get_entry(CHAIN).is_vote()
                    && model.list_certified(state).contains(&tip)
            }));
        }
        properties
    }
}

fn assert_no_fork(bounds: Bounds) {
    let checker = Broadcast::new(bounds).checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    println!("{} states, depth {}", checker.unique_state_count(), checker.max_depth());
    checker.assert_properties();
}

fn assert_fork(bounds: Bounds) {
    let is_found = HasDiscoveries::AnyOf([ONE_CERTIFIED_BRANCH].into());
    let checker = Broadcast::new(bounds).checker().finish_when(is_found).spawn_bfs().join();
    let path = checker.assert_any_discovery(ONE_CERTIFIED_BRANCH);
    println!("fork after {} inputs", path.into_actions().len());
}

const POWER_LOSS: Bounds = Bounds {
    honest_count: 3,
    branch_count: 2,
    branch_length: 1,
    budget: Budget { proof_count: 0, crash_count: 1 },
    writers: &[],
    is_disk_lost: false,
    disk_mode: DiskMode::SyncsOnInput,
    showing: None,
};
const DISK_LOSS: Bounds =
    Bounds { is_disk_lost: true, disk_mode: DiskMode::SyncsAtOnce, ..POWER_LOSS };
const FALSE_RECOVERY: Bounds =
    Bounds { budget: Budget { proof_count: 0, crash_count: 0 }, writers: &[None], ..DISK_LOSS };
const LOST_CERTIFICATE: Bounds = Bounds {
    budget: Budget { proof_count: 2, crash_count: 1 },
    branch_count: 1,
    showing: Some(Showing::AfterConfirmation),
    ..DISK_LOSS
};

#[test]
fn shown_message_survives_a_liar_and_a_lost_disk() {
    assert_no_fork(LOST_CERTIFICATE);
}

#[test]
fn model_finds_the_loss_if_a_delivery_is_shown_before_its_reports() {
    let bounds = Bounds { showing: Some(Showing::AfterDelivery), ..LOST_CERTIFICATE };
    let is_found = HasDiscoveries::AnyOf([SHOWN_BATCH_IS_HELD].into());
    let checker = Broadcast::new(bounds).checker().finish_when(is_found).spawn_bfs().join();
    checker.assert_any_discovery(SHOWN_BATCH_IS_HELD);
}

#[test]
fn no_fork_with_a_liar_and_a_power_loss() {
    assert_no_fork(Bounds { budget: Budget { proof_count: 1, crash_count: 1 }, ..POWER_LOSS });
}

#[test]
fn no_fork_with_a_liar_that_opens_an_incarnation() {
    assert_no_fork(FALSE_RECOVERY);
}

#[test]
fn no_fork_with_a_handover() {
    assert_no_fork(Bounds { writers: &[Some(SIBLING)], ..FALSE_RECOVERY });
}

#[test]
#[ignore = "needs an optimized build"]
fn no_fork_with_competing_writers() {
    assert_no_fork(Bounds {
        branch_count: 1,
        writers: &[Some(SIBLING), Some(CHAIN)],
        ..FALSE_RECOVERY
    });
}

#[test]
#[ignore = "needs an optimized build"]
fn no_fork_with_a_liar_and_a_lost_disk() {
    assert_no_fork(DISK_LOSS);
}

#[test]
#[ignore = "needs an optimized build"]
fn no_fork_with_two_proofs() {
    assert_no_fork(Bounds { budget: Budget { proof_count: 2, crash_count: 1 }, ..POWER_LOSS });
}

#[test]
#[ignore = "needs an optimized build"]
fn no_fork_with_branches_of_two_batches() {
    assert_no_fork(Bounds { branch_length: 2, ..POWER_LOSS });
}

#[test]
fn model_finds_the_fork_if_an_ack_leaves_before_its_sync() {
    assert_fork(Bounds { disk_mode: DiskMode::ReportsSyncEarly, ..POWER_LOSS });
}

/// Two liars among four nodes would need a quorum of four.
#[test]
fn model_finds_the_fork_if_the_quorum_is_one_too_small() {
    assert_fork(Bounds { honest_count: 2, ..POWER_LOSS });
}
