//! From a client's publish session to a batch of this node's chain, and back to its receipts.

pub(super) mod admission;
pub(super) mod batcher;
pub(super) mod session;
pub(super) mod transfers;
mod wait_list;
