//! Questions from a replica to storage, for work that must not run on the engine's thread.
//!
//! The driver answers every query exactly once, after any delay and in any order, unless the node
//! stops first. It has no limit of its own, so each component bounds its outstanding queries.

/// Like every output, a query leaves the replica once the records before it are durable.
#[derive(Clone, Debug)]
pub enum Query {}

/// A failed read is an answer too. Each variant identifies its query.
#[derive(Clone, Debug)]
pub enum Answer {}
