//! Fuzz targets for the decoders, and their seed corpora. `journal/decisions/verification.md` lists
//! them.

mod draft;
mod erasure;
mod files;
mod node;
mod sample;
mod targets;

pub use targets::{TARGETS, Target};
