//! Random executions, for committees that are too large for an exhaustive search.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::config::Config;
use crate::{Action, EVENT_COUNT, Tip};

const ACTION_KIND_COUNT: usize = 13;

#[derive(Debug, Default)]
pub(crate) struct Summary {
    pub(crate) run_count: u64,
    /// The number of executions with each [`Event`](crate::Event).
    pub(crate) event_counts: [u64; EVENT_COUNT],
    /// The property and the seed.
    pub(crate) violation: Option<(&'static str, u64)>,
}

/// Runs seeds up to `seed_count`, and stops at the first violation. Each seed draws the disk losses,
/// the openings and the number of liars; `base` supplies the other parameters.
pub(crate) fn run_seeds(base: &Config, seed_count: u64) -> Summary {
    let mut summary = Summary::default();
    while summary.run_count < seed_count && summary.violation.is_none() {
        let seed = summary.run_count;
        let (events, violation) = run_seed(base, seed);
        for (index, count) in summary.event_counts.iter_mut().enumerate() {
            *count += u64::from(events >> index & 1);
        }
        summary.violation = violation.map(|name| (name, seed));
        summary.run_count += 1;
    }
    summary
}

fn run_seed(base: &Config, seed: u64) -> (u8, Option<&'static str>) {
    let mut generator = StdRng::seed_from_u64(seed);
    let loss_orders = [[0, 0, 0], [0, 0, 1], [0, 1, 0], [0, 1, 1], [0, 1, 2]];
    let parents = [None, Some(Tip::X), Some(Tip::X), Some(Tip::Y), Some(Tip::Empty)];
    let config = Config {
        liar_count: base.liar_count
            - [0, 0, 0, 1, 2][generator.random_range(0..5)].min(base.liar_count),
        loss_nodes: loss_orders[generator.random_range(0..loss_orders.len())].to_vec(),
        opening_parent: parents[generator.random_range(0..parents.len())],
        is_handover: generator.random(),
        has_earlier_takeover: generator.random(),
        tracks_events: true,
        ..base.clone()
    };
    let (mut state, mut actions) = (config.create_state(), Vec::new());
    // Uniform choices rarely certify a batch, so each kind of action has a weight. The weights are
    // separate for the nodes that lose a disk, and are redrawn during an execution.
    let mut weights = [[1; ACTION_KIND_COUNT]; 2];
    for step in 0.. {
        if step == 0 || generator.random_range(0..2 * config.node_count) == 0 {
            weights
                .iter_mut()
                .flatten()
                .for_each(|it| *it = 1 << (4 * generator.random_range(0..4)));
        }
        if step == 0 {
            weights.iter_mut().for_each(|it| (it[0], it[10]) = (1 << 16, 1 << 16));
        }
        actions.clear();
        config.list_actions(&state, &mut actions);
        let get_weight = |action: &Action| {
            let (kind, index) = classify_action(*action);
            weights[usize::from(config.loss_nodes.contains(&index))][kind]
        };
        let total_weight: usize = actions.iter().map(get_weight).sum();
        if total_weight == 0 {
            break;
        }
        let mut remainder = generator.random_range(0..total_weight);
        let is_drawn = |action: &&Action| match remainder.checked_sub(get_weight(action)) {
            Some(difference) => {
                remainder = difference;
                false
            }
            None => true,
        };
        let action = actions.iter().find(is_drawn).expect("remainder is below total_weight");
        state = config.apply_action(&state, *action);
        if let Some(name) = config.list_violations(&state).next() {
            return (state.events, Some(name));
        }
    }
    (state.events, None)
}

/// Returns the index of the action's weight, and its node.
fn classify_action(action: Action) -> (usize, usize) {
    match action {
        Action::AckBatch(index, Tip::X) => (0, index),
        Action::AckBatch(index, Tip::Y) => (1, index),
        Action::AckBatch(index, _) => (2, index),
        Action::DeliverX(index) => (3, index),
        Action::DeliverOpening(index) => (4, index),
        Action::StoreEvidence(index) => (5, index),
        Action::RecordAnnouncement(index) => (6, index),
        Action::RecordRecovery(index, _) => (7, index),
        Action::CompleteRecovery(index, ..) => (8, index),
        Action::LoseDisk | Action::RollBackDisk(_) => (9, 0),
        Action::DeliverEarlierTakeover(index) => (10, index),
        Action::RecordEarlierAnnouncement(index) => (11, index),
        Action::ChangeBranch(index) => (12, index),
    }
}
