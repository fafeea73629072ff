//! From a client's publish session to a batch of this node's chain, and back to its receipts.

pub(super) mod admission;
mod backpressure;
pub(super) mod batcher;
mod clearance;
mod handover;
mod reservations;
pub(super) mod session;
pub(super) mod wait_list;
