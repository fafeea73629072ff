//! Abstract models of the rules for membership changes, which share no code with the product.
//! `journal/decisions/membership.md` states the rules, the abstractions and the results.

mod batches;
mod check;
mod committee;
mod handovers;
mod joining;
mod openings;
mod reports;
mod retirement;
mod seals;
mod search;
mod succession;
mod tokens;
mod transition;

pub use check::Check;
pub use search::Outcome;

pub fn list_checks() -> impl Iterator<Item = Check> {
    let models = [
        succession::list_checks(),
        transition::list_checks(),
        seals::list_checks(),
        reports::list_checks(),
        handovers::list_checks(),
        tokens::list_checks(),
        joining::list_checks(),
        retirement::list_checks(),
        openings::list_checks(),
    ];
    models.into_iter().flatten()
}
