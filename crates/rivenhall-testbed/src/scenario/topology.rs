//! The `[topology]` and `[network]` tables: which firm and region each node belongs to, and the
//! conditions of the link between any two nodes.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rivenhall_api::{load_toml, resolve_path, save_toml};
use serde::{Deserialize, Serialize};

use super::validate_range;
use crate::wan::{LinkConditions, SlowNode};

/// The region of every node in a scenario without `network.regions_file`.
const LOCAL_REGION: &str = "local";

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Topology {
    #[serde(rename = "nodes")]
    pub node_count: usize,
    /// One per node by default. Firms own consecutive nodes.
    firms: Option<usize>,
}

impl Topology {
    pub(crate) fn firm_count(&self) -> usize {
        self.firms.unwrap_or(self.node_count)
    }

    /// Firms own consecutive nodes, and the first `nodes % firms` firms own one more than the rest.
    pub(crate) fn get_firm_nodes(&self, firm: usize) -> Range<usize> {
        split_evenly(self.node_count, self.firm_count(), firm)
    }

    pub(crate) fn get_firm(&self, node: usize) -> usize {
        (0..self.firm_count()).take_while(|&firm| self.get_firm_nodes(firm).end <= node).count()
    }

    pub(super) fn validate_nodes(&self, parameter: &str, nodes: &[usize]) -> Result<()> {
        for (index, &node) in nodes.iter().enumerate() {
            validate_range(&format!("a node in {parameter}"), node, 0..=self.node_count - 1)?;
            ensure!(
                !nodes[..index].contains(&node),
                "{parameter} lists node {node} twice; list it once"
            );
        }
        Ok(())
    }

    pub(super) fn validate(&self) -> Result<()> {
        validate_range("topology.nodes", self.node_count, 4..=1024)?;
        validate_range("topology.firms", self.firm_count(), 1..=self.node_count)
    }
}

/// Splits `0..item_count` into `part_count` consecutive parts, the larger ones first.
pub(crate) fn split_evenly(item_count: usize, part_count: usize, part: usize) -> Range<usize> {
    let (quotient, remainder) = (item_count / part_count, item_count % part_count);
    let get_start = |part: usize| part * quotient + part.min(remainder);
    get_start(part)..get_start(part + 1)
}

pub(crate) fn format_firm_name(firm: usize) -> String {
    format!("firm-{firm}")
}

#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Network {
    /// Relative to the scenario file.
    /// It has `regions` and a `round_trip_ms` matrix. Node i is in region i mod their count.
    regions_file: Option<PathBuf>,
    /// The subset of the file's regions to use; all of them by default.
    regions: Option<Vec<String>>,
    /// Between regions: a uniform extra delay of up to this much in each direction.
    #[serde(deserialize_with = "super::deserialize_duration")]
    jitter: Duration,
    /// Between regions: the packets of `mtu_bytes` that are lost in each direction, up to 20.
    loss_percent: f64,
    mtu_bytes: usize,
    /// What one node can send to all of its peers together.
    pub node_bandwidth_mbit_s: Option<f64>,
    /// Limits one node in both directions, such as `{ node = 8, bandwidth_mbit_s = 4 }`.
    pub slow_node: Option<SlowNode>,
    #[serde(skip)]
    matrix: RoundTripMatrix,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            regions_file: None,
            regions: None,
            jitter: Duration::ZERO,
            loss_percent: 0.0,
            mtu_bytes: 1500,
            node_bandwidth_mbit_s: None,
            slow_node: None,
            matrix: RoundTripMatrix {
                regions: vec![LOCAL_REGION.to_owned()],
                round_trip_ms: vec![vec![0.0]],
            },
        }
    }
}

impl Network {
    /// Whether the links differ from plain loopback connections.
    pub(crate) fn is_emulated(&self) -> bool {
        self.regions_file.is_some()
            || self.node_bandwidth_mbit_s.is_some()
            || self.slow_node.is_some()
    }

    pub(crate) fn get_region_name(&self, node: usize) -> &str {
        &self.matrix.regions[self.get_region(node)]
    }

    /// Jitter and loss apply only between different regions.
    pub(crate) fn get_link_conditions(&self, source: usize, target: usize) -> LinkConditions {
        let (source_region, target_region) = (self.get_region(source), self.get_region(target));
        let round_trip_ms = self.matrix.round_trip_ms[source_region][target_region];
        let crosses_regions = source_region != target_region;
        LinkConditions {
            round_trip: Duration::from_secs_f64(round_trip_ms / 1e3),
            jitter: if crosses_regions { self.jitter } else { Duration::ZERO },
            loss_probability: if crosses_regions { self.loss_percent / 100.0 } else { 0.0 },
            mtu_bytes: self.mtu_bytes,
        }
    }

    pub(crate) fn region_count(&self) -> usize {
        self.matrix.regions.len()
    }

    pub(crate) fn get_region(&self, node: usize) -> usize {
        node % self.region_count()
    }

    pub(super) fn save_regions(&self, path: &Path) -> Result<()> {
        Ok(save_toml(path, &self.matrix)?)
    }

    pub(super) fn load_regions(&mut self, scenario_path: &Path) -> Result<()> {
        let Some(file) = &self.regions_file else {
            ensure!(self.regions.is_none(), "network.regions needs network.regions_file; set it");
            return Ok(());
        };
        let selection = self.regions.as_deref();
        self.matrix = RoundTripMatrix::load(&resolve_path(scenario_path, file), selection)
            .with_context(|| format!("network.regions_file is {file:?}"))?;
        Ok(())
    }

    pub(super) fn validate(&self, topology: &Topology) -> Result<()> {
        if let Some(SlowNode { node, bandwidth_mbit_s }) = self.slow_node {
            topology.validate_nodes("network.slow_node", &[node])?;
            validate_range("network.slow_node.bandwidth_mbit_s", bandwidth_mbit_s, 1.0..=1e6)?;
        }
        validate_range("network.jitter", self.jitter, Duration::ZERO..=Duration::from_secs(10))?;
        validate_range("network.loss_percent", self.loss_percent, 0.0..=20.0)?;
        validate_range("network.mtu_bytes", self.mtu_bytes, 576..=65_535)?;
        if let Some(bandwidth) = self.node_bandwidth_mbit_s {
            validate_range("network.node_bandwidth_mbit_s", bandwidth, 1.0..=1e6)?;
        }
        ensure!(
            self.matrix.regions.len() > 1 || (self.jitter.is_zero() && self.loss_percent == 0.0),
            "network.jitter ({:?}) and network.loss_percent ({}) apply between regions, but there \
             is one region; set network.regions_file to a file with several",
            self.jitter,
            self.loss_percent
        );
        Ok(())
    }
}

/// The content of a regions file.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RoundTripMatrix {
    regions: Vec<String>,
    round_trip_ms: Vec<Vec<f64>>,
}

impl RoundTripMatrix {
    fn load(path: &Path, selection: Option<&[String]>) -> Result<Self> {
        let Self { regions, round_trip_ms } = load_toml(path)?;
        let count = regions.len();
        ensure!(
            round_trip_ms.len() == count && round_trip_ms.iter().all(|row| row.len() == count),
            "round_trip_ms must have {count} rows of {count} values, one for each region"
        );
        for &value in round_trip_ms.iter().flatten() {
            validate_range("round_trip_ms", value, 0.0..=10_000.0)?;
        }

        let selection = selection.unwrap_or(&regions);
        ensure!(!selection.is_empty(), "regions is empty; name at least one region");
        let find_index = |name: &String| {
            regions.iter().position(|region| region == name).with_context(|| {
                format!("network.regions contains {name:?}; choose from {regions:?}")
            })
        };
        let indexes = selection.iter().map(find_index).collect::<Result<Vec<_>>>()?;
        let select_row =
            |&row: &usize| indexes.iter().map(|&column| round_trip_ms[row][column]).collect();
        Ok(Self {
            regions: selection.to_vec(),
            round_trip_ms: indexes.iter().map(select_row).collect(),
        })
    }
}
