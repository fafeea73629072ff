//! Runs the production protocol and storage against simulated faults and lying members.
//!
//! A seed determines a run completely. `docs/simulator.md` describes what a run does and checks.

mod archive;
mod backlog;
mod checks;
mod clients;
mod command;
mod config;
mod coverage;
mod cpu;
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
mod tcp;
mod world;

pub use command::{SimulateArguments, SimulateError, run_simulate};
pub use coverage::Coverage;
pub use latency::{
    Completion, CpuLimit, IngressLimit, LatencyRun, Measurement, Outage, compute_p99,
};
pub use network::Traffic;
pub use tcp::TcpModel;
pub use world::{SeedOptions, SeedReport, run_seed};
