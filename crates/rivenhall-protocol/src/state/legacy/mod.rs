//! The history of the releases without tokens, and its end (U1 to U4).
//!
//! Two chains of a firm may hold *legacy* batches with the same number. A node therefore links their
//! copies when it delivers them (D3), however long after the upgrade that is. A new committee runs none
//! of this.

mod checkpoint;
pub(crate) mod copies;
mod cut;
pub(crate) mod redelivery;
mod search;

pub(crate) use self::cut::{compute_copy_horizon, precedes_cut};
pub(super) use self::search::CopyFindings;
