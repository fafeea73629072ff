//! The lines of `searches.txt` that are quick enough for every test run.

use rivenhall_confirmation_model::{Outcome, list_searches};

fn run_quick_searches(is_violation_expected: bool) {
    let searches = list_searches().filter(|it| it.is_violation_expected == is_violation_expected);
    let searches = Vec::from_iter(searches.filter(|it| it.is_quick));
    assert!(!searches.is_empty());
    for search in searches {
        let Outcome { description, has_violation } = search.run();
        assert_eq!(has_violation, is_violation_expected, "{}: {description}", search.line);
    }
}

#[test]
fn early_showing_keeps_every_promise() {
    run_quick_searches(false);
}

#[test]
fn early_showing_needs_each_clause() {
    run_quick_searches(true);
}
