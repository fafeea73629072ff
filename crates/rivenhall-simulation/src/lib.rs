//! Runs the production protocol and storage against simulated faults and lying members.
//!
//! A seed determines a run completely. `docs/design/testing.md` describes what a run does and
//! checks.
//!
//! A commit, read or maintenance step is atomic, so races within the store are not explored. At
//! most one honest node is abandoned, and never in a seed with archives. An old disk that no peer
//! reveals is restarted with `--restored` before it signs; twins cover the other outcome.
//!
//! To add a fault, list its function in `FAULTS`. A lie is a `Behavior` in `liar`, a check is
//! called from `checks/mod.rs`, and a counter is a line in `coverage.rs` or the protocol's
//! `counters.rs`.

mod archive;
mod backlog;
mod catch_up;
mod checks;
mod clients;
mod command;
mod config;
mod coverage;
mod cpu;
mod datagram;
mod describe;
mod faults;
mod ingress;
mod latency;
pub mod liar;
mod machine;
mod maintenance;
mod network;
mod process;
mod random;
mod runner;
mod scale;
pub mod synthetic;
mod tcp;
mod world;

pub use catch_up::{CatchUpRun, CatchUpSample};
pub use command::{SimulateArguments, SimulateError, run_simulate};
pub use coverage::Coverage;
pub use latency::{
    Completion, CpuLimit, DiskLimit, IngressLimit, LatencyRun, Measurement, Outage, compute_p99,
};
pub use network::Traffic;
pub use scale::{ScaleReport, ScaleRun, ScaleSample};
pub use tcp::TcpModel;
pub use world::{SeedOptions, SeedReport, run_seed};
