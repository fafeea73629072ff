//! The six bugs that led to B9, as scripted executions among seven nodes.
//!
//! Each script must violate a property under `Showing::AtDelivery`. Under B10 and S7 it must
//! violate none, both as it is and with enough further deliveries for B10 to show the batch.

use rivenhall_confirmation_model::Action::*;
use rivenhall_confirmation_model::config::{Config, Showing};
use rivenhall_confirmation_model::{Action, Adoption, P1, P4, P6, State, Tip};

const CERTIFICATION: [Action; 4] =
    [AckBatch(0, Tip::X), AckBatch(1, Tip::X), AckBatch(2, Tip::X), DeliverX(0)];
const FIRST_LOSS_BIT: u8 = 1;
const ANNOUNCEMENT_BIT: u8 = 8;

/// Returns the last state, and every property that a state has violated.
fn run_script(config: &Config, script: &[Action]) -> (State, Vec<&'static str>) {
    let (mut state, mut violations) = (config.create_state(), Vec::new());
    for &action in script {
        let mut enabled = Vec::new();
        config.list_actions(&state, &mut enabled);
        let is_enabled = enabled.contains(&action) || matches!(action, RollBackDisk(_));
        assert!(is_enabled, "{action:?} is not among the enabled actions {enabled:?}");
        state = config.apply_action(&state, action);
        violations.extend(config.list_violations(&state));
    }
    (state, violations)
}

/// `early_deliveries` follow `prefix` in the third run. Returns the last state of that run.
fn check_script(
    config: Config,
    (prefix, early_deliveries, suffix): (&[Action], &[Action], &[Action]),
    expected_violation: &str,
) -> State {
    let old_config = Config { showing: Showing::AtDelivery, ..config.clone() };
    let (_, violations) = run_script(&old_config, &[prefix, suffix].concat());
    assert!(violations.contains(&expected_violation), "violations = {violations:?}");

    let (state, violations) = run_script(&config, &[prefix, suffix].concat());
    assert!(violations.is_empty() && !state.is_shown, "violations = {violations:?}");

    let (state, violations) = run_script(&config, &[prefix, early_deliveries, suffix].concat());
    assert!(violations.is_empty() && state.is_shown, "violations = {violations:?}");
    state
}

/// Node 0 is the sender here, so its announcement is also that of the chain.
#[test]
fn announcement_voids_receipt() {
    let suffix = [LoseDisk, RecordAnnouncement(1), RecordAnnouncement(2), RecordAnnouncement(3)];
    let state = check_script(Config::new(7, &[0]), (&CERTIFICATION, &[DeliverX(1)], &suffix), P1);
    assert!(state.is_holder(1));
}

/// For its peers, a stopped node equals one that has lost its disk and does not recover.
#[test]
fn evidence_voids_receipt() {
    let suffix = [LoseDisk, StoreEvidence(1), StoreEvidence(2), StoreEvidence(3), StoreEvidence(4)];
    let state = check_script(Config::new(7, &[0]), (&CERTIFICATION, &[DeliverX(1)], &suffix), P1);
    assert!(state.is_holder(1));
}

#[test]
fn orphaned_message() {
    let prefix = [&CERTIFICATION[..], &[AckBatch(3, Tip::Y), AckBatch(4, Tip::Y)]].concat();
    let suffix = [
        LoseDisk,
        RecordRecovery(2, 0),
        RecordRecovery(3, 0),
        RecordRecovery(4, 0),
        CompleteRecovery(0, Adoption::Evidence, FIRST_LOSS_BIT),
    ];
    let state = check_script(Config::new(7, &[0]), (&prefix, &[DeliverX(1)], &suffix), P1);
    assert!(state.is_holder(1) && !state.is_settled(0));
}

/// The node with the old disk is one of the two faults.
#[test]
fn old_disk_loses_receipt() {
    let config = Config { liar_count: 1, ..Config::new(7, &[0]) };
    let prefix = [&[AckBatch(3, Tip::X)], &CERTIFICATION[..]].concat();
    let early_deliveries = [DeliverX(1), DeliverX(2)];
    let state = check_script(config, (&prefix, &early_deliveries, &[RollBackDisk(0)]), P1);
    assert!(state.is_holder(1));
}

/// A receipt still needs q reports, so none of these executions has one under B10 and S7.
#[test]
fn second_content_after_disk_loss() {
    let suffix = [LoseDisk, RecordAnnouncement(1), RecordAnnouncement(2)];
    check_script(Config::new(7, &[0]), (&CERTIFICATION, &[DeliverX(1)], &suffix), P6);
}

/// The second lost disk is the sender's, which the model represents by its announcement.
#[test]
fn causal_order_after_disk_loss() {
    let suffix = [
        LoseDisk,
        RecordAnnouncement(2),
        RecordRecovery(2, 0),
        RecordRecovery(3, 0),
        RecordRecovery(4, 0),
        CompleteRecovery(0, Adoption::X, FIRST_LOSS_BIT | ANNOUNCEMENT_BIT),
    ];
    let config = Config::new(7, &[0]);
    let state = check_script(config.clone(), (&CERTIFICATION, &[DeliverX(1)], &suffix), P4);
    assert!(!state.is_settled(0));
    assert!(config.apply_action(&state, DeliverX(0)).is_settled(0));
}
