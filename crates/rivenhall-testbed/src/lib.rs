//! Runs Rivenhall clusters under load and faults, and checks every promise.

pub mod checker;
mod clients;
mod clock;
mod cluster;
mod report;
mod run;
mod scenario;
mod wan;

pub use report::Report;
pub use run::{RunOptions, run_scenario};
pub use scenario::Scenario;
