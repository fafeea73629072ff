//! An abstract model of one chain under B3 to B9, S3 to S5 and O4 to O7, with early showing (B10, S7)
//! and showing from memory (B11, S8). It shares no code with the product. `unsynced_sending` adds an honest
//! writer under B12.
//!
//! The adversary controls the network, the chain's writers and `liar_count` nodes. It stores every ack
//! that an honest node has signed, and the liars add their own acks to every quorum. The chain has two
//! batches at one height, X and Y, and then one announcement and one opening. An earlier takeover may
//! precede them. X and Y are symmetric, so only X is delivered. Each disk loss has an index, which also
//! identifies the voter incarnation that follows it.

mod acks;
pub mod config;
mod node;
mod properties;
mod random;
mod rules;
mod search;
mod stalled_disk;
mod steps;
mod unsynced_sending;

use stateright::{Model, Property};

use crate::config::Config;
pub use crate::node::{Adoption, Tip};
use crate::node::{IncarnationView, Node, Phase};
pub use crate::properties::{P1, P2, P4, P6};
pub use crate::search::{Outcome, Search, list_searches};

/// Bit indexes of [`State::events`]. They show that the random executions reach each rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    ShownEarly,
    UnsettledAfterRecovery,
    SettledByDelivery,
    SettledByAllPeers,
    SettledByOwnAck,
    SettledByEarlierTakeover,
    ShownFromMemory,
}

pub const EVENT_COUNT: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// B3: the node moves its tip.
    AckBatch(usize, Tip),
    /// B5
    DeliverX(usize),
    DeliverOpening(usize),
    /// B7
    StoreEvidence(usize),
    /// O7: the node drops its acked branch.
    ChangeBranch(usize),
    RecordEarlierAnnouncement(usize),
    DeliverEarlierTakeover(usize),
    /// O4: the node records the writer's announcement.
    RecordAnnouncement(usize),
    /// S3: the node records the incarnation that follows the disk loss with the second index.
    RecordRecovery(usize, usize),
    /// The next entry of `Config::loss_nodes` loses its disk and announces an incarnation.
    LoseDisk,
    /// S4: the node ends its recovery with q replies that are valid under this incarnation view.
    CompleteRecovery(usize, Adoption, IncarnationView),
    /// The node starts from its initial disk without a recovery, which makes it faulty. Only
    /// scripted tests use this action.
    RollBackDisk(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: Vec<Node>,
    loss_count: usize,
    is_x_certified: bool,
    is_y_certified: bool,
    is_opening_valid: bool,
    is_opening_certified: bool,
    /// Whether a node that loses its disk later has shown X.
    pub is_shown: bool,
    has_receipt: bool,
    /// Whether `Config::stalled_node` has shown X from memory, and then crashed.
    has_crashed: bool,
    /// Whether X was shown and, at some later step, unobtainable from honest nodes.
    was_lost: bool,
    /// Whether liars and unsettled nodes have ever numbered more than `f + 1`.
    has_exceeded_limit: bool,
    /// Zero unless `Config::tracks_events` is set.
    pub events: u8,
}

impl State {
    pub fn is_settled(&self, index: usize) -> bool {
        self.nodes[index].phase == Phase::Settled
    }

    pub fn is_holder(&self, index: usize) -> bool {
        self.nodes[index].is_holder
    }
}

impl Config {
    pub fn create_state(&self) -> State {
        let nodes = vec![Node::default(); self.node_count - self.liar_count];
        State { nodes, ..State::default() }
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.create_state()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if self.list_violations(state).next().is_none() {
            self.list_actions(state, actions);
        }
    }

    /// Symmetry reduction: the nodes that never lose a disk or stall are sorted. Their indexes in a
    /// counterexample therefore refer to the order at that step.
    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = self.apply_action(state, action);
        let first_index =
            self.loss_nodes.iter().chain(&self.stalled_node).max().map_or(0, |index| index + 1);
        next.nodes[first_index..].sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(P1, Self::check_p1),
            Property::always(P2, Self::check_p2),
            Property::always(P4, Self::check_p4),
            Property::always(P6, Self::check_p6),
        ]
    }
}
