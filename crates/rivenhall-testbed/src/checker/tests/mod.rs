//! Tests of the checker on synthetic histories.

mod history;
mod latency;
mod promises;
mod scale;
