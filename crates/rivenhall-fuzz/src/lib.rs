//! Fuzz targets for the decoders, and their seed corpora. `journal/decisions/verification.md` lists
//! them.
//!
//! An input fails if it panics, allocates over 16 MiB or takes over 10 s. To repeat it, pass its
//! file in `target/fuzz` to the binary, with `FUZZ_TARGET` set.

mod draft;
mod erasure;
mod files;
mod node;
mod sample;
mod targets;

pub use targets::{TARGETS, Target};
