//! Runs Rivenhall clusters under load and faults, and checks every promise.

pub mod checker;
mod clients;
mod clock;
mod cluster;
mod comparison;
mod liar;
mod report;
mod run;
mod scenario;
mod wan;

pub use comparison::CompareCommand;
pub use liar::{LiarCommand, start_liar};
pub use report::Report;
pub use run::{RunOptions, run_scenario};
pub use scenario::Scenario;
