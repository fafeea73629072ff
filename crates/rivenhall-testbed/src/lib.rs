//! Runs Rivenhall clusters under load and faults, and checks every promise.

pub mod checker;
