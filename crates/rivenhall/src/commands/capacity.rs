//! `rivenhall capacity`: sizes a node's disk and memory for a load, with the node's own limits.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::{ByteSize, GIB, MIB, PIB};
use clap::{Args, value_parser};
use rivenhall_api::CommitteeFile;
use rivenhall_node::{MemoryDemand, parse_duration};
use rivenhall_protocol::{
    Committee, DataRates, DiskLimits, Limits, Member, MemoryScale, SigningKey, find_partition_point,
};
use rivenhall_storage::{StoreOptions, compute_min_volume_bytes, divide_budget};
use serde::Serialize;

use super::committee::DEFAULT_MIN_DISK_BUDGET_BYTES;
use crate::output::{format_table, print_line};

const MAX_BUDGET_BYTES: u64 = 16 * PIB;

/// Calculate the disk, memory and bandwidth that each node needs for a load
///
/// Publishing continues while a member is absent or a consumer is stopped, until the first firm
/// reaches its share of the disk. Give the absence to get the disk budget, or the reverse.
#[derive(Args)]
pub(crate) struct Arguments {
    /// The number of nodes of a new committee with the default limits
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(4..=1024))]
    #[arg(required_unless_present = "committee", conflicts_with = "committee")]
    nodes: Option<u16>,
    /// Use the nodes, firms and limits of this committee file instead
    #[arg(long, value_name = "FILE")]
    committee: Option<PathBuf>,
    /// Messages per second of all firms together
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// The mean size of a payload with its headers
    #[arg(long, value_name = "SIZE", default_value = "2KiB")]
    message_size: ByteSize,
    /// The busiest firm's part of the traffic
    #[arg(long, value_name = "PERCENT", default_value_t = 25)]
    #[arg(value_parser = value_parser!(u64).range(1..=100))]
    largest_firm: u64,
    /// The longest absence of a member that must not stop publishing, such as 24h
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    #[arg(required_unless_present = "disk_budget", conflicts_with = "disk_budget")]
    absence: Option<Duration>,
    /// Each node's storage.disk_budget, such as 1TiB
    #[arg(long, value_name = "SIZE")]
    disk_budget: Option<ByteSize>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Plan {
    disk_budget_bytes: u64,
    min_disk_budget_bytes: u64,
    volume_bytes: u64,
    absence_s: f64,
    consumer_outage_s: f64,
    replay_s: f64,
    producers_per_node: u64,
    sender_window_bytes: u64,
    memory_bytes: u64,
    min_memory_bytes: u64,
    log_bytes_per_second: u64,
    compacted_bytes_per_second: u64,
}

impl Plan {
    fn new(arguments: &Arguments, committee: &Committee, disk_budget_bytes: u64) -> Self {
        let rates = DataRates::estimate(committee, arguments.rate.into(), arguments.message_size.0);
        let options = StoreOptions::default();
        let sizes = divide_budget(disk_budget_bytes, &options, committee.limits());
        let largest_firm =
            arguments.largest_firm.max(100_u64.div_ceil(committee.firm_names().count() as u64));
        let limits = DiskLimits::compute(committee, sizes, largest_firm);
        let (node_count, batch_cache_bytes) = (committee.size(), options.batch_cache_bytes);
        let memory = MemoryDemand { node_count, batch_cache_bytes, has_archive: false };
        Self {
            disk_budget_bytes,
            min_disk_budget_bytes: committee.get_min_valid_budget_bytes(),
            volume_bytes: compute_min_volume_bytes(disk_budget_bytes),
            absence_s: limits.held_bytes as f64 / rates.compacted,
            consumer_outage_s: limits.held_bytes as f64 / rates.log,
            replay_s: limits.replay_bytes as f64 / rates.log,
            producers_per_node: limits.producer_count,
            sender_window_bytes: committee.get_window_bytes() as u64,
            memory_bytes: memory.sum_bytes(MemoryScale::default()),
            min_memory_bytes: memory.sum_bytes(MemoryScale::MIN),
            log_bytes_per_second: rates.log as u64,
            compacted_bytes_per_second: rates.compacted as u64,
        }
    }

    fn format_text(&self) -> String {
        let [log, compacted] = [self.log_bytes_per_second, self.compacted_bytes_per_second];
        let [budget, min_budget, volume, memory, min_memory] = [
            self.disk_budget_bytes,
            self.min_disk_budget_bytes,
            self.volume_bytes,
            self.memory_bytes,
            self.min_memory_bytes,
        ]
        .map(format_size);
        format_table([
            format!("Disk budget:\t{budget}; a node starts with {min_budget}"),
            format!("Volume:\t{volume}, to get that budget by default"),
            format!("Absent member:\tpublishing continues for {}", format_time(self.absence_s)),
            format!(
                "Stopped consumer:\tits node is full after {}",
                format_time(self.consumer_outage_s)
            ),
            format!("Replay:\t{}, or storage.replay_retention", format_time(self.replay_s)),
            format!("Producers:\t{} per node", self.producers_per_node),
            format!("Sender window:\t{}", ByteSize(self.sender_window_bytes)),
            format!("Memory:\t{memory}; memory_limit can be {min_memory}"),
            format!("Disk writes:\t{}/s, and {}/s for shards", ByteSize(log), ByteSize(compacted)),
            format!("Network:\t{:.1} Mbit/s from peers", log as f64 * 8e-6),
        ])
    }
}

/// Rounded up, in a form that `node.toml` accepts.
fn format_size(size_bytes: u64) -> String {
    let (unit_bytes, unit) = if size_bytes < 16 * GIB { (MIB, "MiB") } else { (GIB, "GiB") };
    format!("{}{unit}", size_bytes.div_ceil(unit_bytes))
}

/// Rounded down, to minutes from an hour on.
fn format_time(time_s: f64) -> String {
    let step_s = if time_s < 3600.0 { 1 } else { 60 };
    humantime::format_duration(Duration::from_secs(time_s as u64 / step_s * step_s)).to_string()
}

/// Each node is a firm of its own.
fn create_committee(node_count: u16) -> Result<Committee> {
    let members = (0..node_count).map(|node| Member {
        firm: format!("firm-{node}"),
        public_key: SigningKey::from_seed(rand::random()).public_key(),
    });
    let limits =
        Limits { min_disk_budget_bytes: DEFAULT_MIN_DISK_BUDGET_BYTES, ..Limits::default() };
    Ok(Committee::new(members.collect(), limits)?)
}

pub(super) fn run(arguments: Arguments) -> Result<()> {
    let committee = match &arguments.committee {
        Some(path) => CommitteeFile::load_with_committee(path)?.1,
        None => create_committee(arguments.nodes.unwrap_or_default())?,
    };
    let (size, max_size) =
        (arguments.message_size, ByteSize(committee.limits().max_payload_bytes as u64));
    ensure!(size <= max_size, "--message-size is {size}; limits.max_payload_bytes is {max_size}");
    let min_bytes = committee.get_min_valid_budget_bytes();
    let budget_bytes = match arguments.disk_budget {
        Some(budget) => {
            ensure!(
                (min_bytes..MAX_BUDGET_BYTES).contains(&budget.0),
                "--disk-budget is {budget}; expected at least {} for this committee, and below {}",
                format_size(min_bytes),
                ByteSize(MAX_BUDGET_BYTES)
            );
            budget.0
        }
        None => {
            let absence = arguments.absence.unwrap_or_default();
            let absence_s = absence.as_secs_f64();
            let is_too_small =
                |mib| Plan::new(&arguments, &committee, mib * MIB).absence_s < absence_s;
            let budget_bytes = find_partition_point(MAX_BUDGET_BYTES / MIB, is_too_small) * MIB;
            ensure!(
                budget_bytes < MAX_BUDGET_BYTES,
                "--absence {} needs {} or more at --rate {}",
                humantime::format_duration(absence),
                ByteSize(MAX_BUDGET_BYTES),
                arguments.rate
            );
            budget_bytes.max(min_bytes)
        }
    };
    let plan = Plan::new(&arguments, &committee, budget_bytes);
    print_line(if arguments.json { serde_json::to_string(&plan)? } else { plan.format_text() })
}
