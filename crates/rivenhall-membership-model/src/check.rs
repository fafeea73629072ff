//! A named search with its expected result.

use std::fmt::Debug;

use crate::search::{Model, Outcome, search_exhaustively, search_randomly};

const RANDOM_RUN_COUNT: u64 = 200_000;

#[derive(Clone, Copy)]
pub(crate) enum Search {
    Exhaustive,
    Random,
}

impl Search {
    pub(crate) fn run(self, model: &impl Model) -> Outcome {
        match self {
            Self::Exhaustive => search_exhaustively(model),
            Self::Random => search_randomly(model, RANDOM_RUN_COUNT),
        }
    }
}

pub struct Check {
    /// `MODEL/exhaustive/SCENARIO`, `MODEL/random/SCENARIO` or `MODEL/mutation/MUTATION/SCENARIO`.
    pub name: String,
    pub is_violation_expected: bool,
    /// Whether the test suite runs it.
    pub is_quick: bool,
    pub run: Box<dyn Fn() -> Outcome>,
}

impl Check {
    pub(crate) fn expect_success(
        model: &str,
        scenario: &str,
        search: Search,
        run: impl Fn() -> Outcome + 'static,
    ) -> Self {
        let kind = match search {
            Search::Exhaustive => "exhaustive",
            Search::Random => "random",
        };
        let name = format!("{model}/{kind}/{scenario}");
        Self { name, is_violation_expected: false, is_quick: false, run: Box::new(run) }
    }

    /// `scenario` must pass without `mutation`, which removes one clause.
    pub(crate) fn expect_violation(
        model: &str,
        scenario: &str,
        mutation: impl Debug,
        run: impl Fn() -> Outcome + 'static,
    ) -> Self {
        let name = format!("{model}/mutation/{mutation:?}/{scenario}");
        Self { name, is_violation_expected: true, is_quick: false, run: Box::new(run) }
    }

    pub(crate) fn set_quick(self, is_quick: bool) -> Self {
        Self { is_quick, ..self }
    }
}

/// The checks of a model whose scenarios are each a name, a search and whether that is quick.
pub(crate) fn build_checks<M: Copy + Debug + 'static>(
    model: &str,
    scenarios: &[(&'static str, Search, bool)],
    mutations: &[(M, &'static str)],
    search_scenario: fn(&str, Option<M>, Search) -> Outcome,
) -> Vec<Check> {
    let unmutated = scenarios.iter().map(|&(name, search, is_quick)| {
        let run = move || search_scenario(name, None, search);
        Check::expect_success(model, name, search, run).set_quick(is_quick)
    });
    let mutated = mutations.iter().map(|&(mutation, name)| {
        let control = scenarios.iter().find(|it| it.0 == name);
        let &(_, search, is_quick) = control.expect("a mutation names a scenario of its model");
        let run = move || search_scenario(name, Some(mutation), search);
        Check::expect_violation(model, name, mutation, run).set_quick(is_quick)
    });
    unmutated.chain(mutated).collect()
}
