//! Reads from a node's log when the sampled batches passed each stage.

use std::{fs, path::Path, time::SystemTime};

use serde::Serialize;

/// Added to the nodes' `RUST_LOG`.
pub(super) const STAGE_LOG_FILTER: &str = "stage=trace";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Stage {
    Stored,
    Acked,
    Delivered,
    Confirmed,
}

/// The commit that made a stage of one batch durable at one node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct StageEvent {
    pub stage: Stage,
    pub chain: usize,
    pub height: u64,
    /// Since the start of the load.
    pub start_ms: f64,
    pub end_ms: f64,
}

/// A machine's log is optional in `merge`, so a missing file has no events.
pub(super) fn read_stage_events(log_path: &Path, load_start: SystemTime) -> Vec<StageEvent> {
    let log = fs::read(log_path).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    log.lines().filter_map(|line| parse_event(line, load_start)).collect()
}

fn parse_event(line: &str, load_start: SystemTime) -> Option<StageEvent> {
    let (time, fields) = line.split_once(" TRACE stage: ")?;
    let mut words = fields.split(' ');
    let stage = match words.next()? {
        "stored" => Stage::Stored,
        "acked" => Stage::Acked,
        "delivered" => Stage::Delivered,
        "confirmed" => Stage::Confirmed,
        _ => return None,
    };
    let mut parse_field = |key: &str| words.next()?.strip_prefix(key)?.parse::<u64>().ok();
    let (chain, height) = (parse_field("chain=")? as usize, parse_field("height=")?);
    let end = humantime::parse_rfc3339(time).ok()?.duration_since(load_start).ok()?;
    let end_ms = end.as_micros() as f64 / 1e3;
    let start_ms = end_ms - parse_field("commit_us=")? as f64 / 1e3;
    Some(StageEvent { stage, chain, height, start_ms, end_ms })
}
