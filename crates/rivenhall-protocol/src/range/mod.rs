//! Ranges: the unit of compaction (G2) and of bulk catch-up.

mod position;

pub use self::position::{RangeId, RangePosition};
