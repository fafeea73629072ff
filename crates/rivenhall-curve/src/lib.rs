//! Multiplication of fixed Ed25519 points by public scalars, as a sum of table entries in SIMD lanes.
//! `journal/decisions/signature-verification.md` compares it with curve25519-dalek, whose tables
//! either read every entry or still double 256 times.
//!
//! The running time depends on the scalars, so this must never be used for signing.

mod field;
mod point;
mod sum;
mod table;

pub use self::sum::{Sum, compute_sums};
pub use self::table::{DigitBits, PointTable};
