//! The searches that are quick enough for every test run.

use rivenhall_membership_model::list_checks;

fn run_quick_checks(model: &str) {
    let checks =
        Vec::from_iter(list_checks().filter(|it| it.is_quick && it.name.starts_with(model)));
    assert!(!checks.is_empty(), "the model {model} has no quick check");
    for check in checks {
        let (name, violation) = (check.name, (check.run)().violation);
        assert_eq!(violation.is_some(), check.is_violation_expected, "{name}: {violation:?}");
    }
}

#[test]
fn succession_needs_each_clause() {
    run_quick_checks("succession");
}

#[test]
fn transition_keeps_every_confirmed_batch() {
    run_quick_checks("transition");
}

#[test]
fn seal_includes_every_shown_batch() {
    run_quick_checks("seals");
}

#[test]
fn handover_across_epochs_forks_no_chain() {
    run_quick_checks("handovers");
}

#[test]
fn token_of_a_sealed_chain_has_one_owner() {
    run_quick_checks("tokens");
}

#[test]
fn joiner_starts_settled_only_if_it_has_signed_nothing() {
    run_quick_checks("joining");
}

#[test]
fn reports_of_several_epochs_confirm_only_what_later_voters_have() {
    run_quick_checks("reports");
}

#[test]
fn keys_of_a_retired_epoch_deliver_nothing() {
    run_quick_checks("retirement");
}
