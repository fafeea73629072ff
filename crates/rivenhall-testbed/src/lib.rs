//! Runs Rivenhall clusters under load and faults, and checks every promise.

pub mod checker;
mod clients;
mod clock;
mod cluster;
mod comparison;
mod deployment;
mod disk;
mod host;
mod liar;
mod null_broadcast;
mod report;
mod scenario;
mod wan;

pub use cluster::starvation::starve_cores;
pub use comparison::CompareCommand;
pub use deployment::{Deployment, PrepareOptions};
pub use host::{HostOptions, MergeOptions, RunOptions, merge_records, run_host, run_scenario};
pub use liar::{LiarCommand, start_liar};
pub use null_broadcast::{NullBroadcastOptions, run_null_broadcast};
pub use report::Report;
