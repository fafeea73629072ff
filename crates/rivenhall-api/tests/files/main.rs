//! The committee file and client profiles, as users write them.

mod committee;
mod fixture;
mod profile;
