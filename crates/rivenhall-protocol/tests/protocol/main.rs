//! Tests of the protocol's rules through its public API. A test's name starts with its rule.

mod acking;
mod certificates;
mod clearance;
mod compact_acks;
mod consumers;
mod decoding;
mod delivery;
mod diagnosis;
mod encodings;
mod equivocation;
mod fairness;
mod freshness;
mod harness;
mod limits;
mod obstruction;
mod openings;
mod producers;
mod ranges;
mod recovery;
mod refetch;
mod regions;
mod relaying;
mod repair;
mod retention;
mod sending;
mod sessions;
