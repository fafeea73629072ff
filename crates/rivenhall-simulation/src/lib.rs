//! Runs the production protocol and storage against simulated faults and lying members.

pub mod liar;
