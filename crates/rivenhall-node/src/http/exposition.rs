//! `/metrics`, in the OpenMetrics text format.
//!
//! Label values come from the committee, the node's configuration or an enumeration, so no peer or
//! client can add a time series.

use std::fmt;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge, Histogram};
use prometheus_client::registry::Registry;
use rivenhall_api::{MemberReport, StatusReport};
use rivenhall_protocol::{DisseminationStatus, NodeLoad, TrafficKind};

use crate::metrics::{BUCKET_BOUNDS_MS, Metrics};
use crate::monitor::Sample;

pub(super) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A name without its prefix, a type, a help text and how to read the value.
type Definition<Source> = (&'static str, MetricType, &'static str, fn(&Source) -> f64);

#[rustfmt::skip]
const NODE_METRICS: &[Definition<StatusReport>] = &[
    ("ready", Gauge, "Whether the node accepts publishes and is current", |it| it.ready.into()),
    ("current", Gauge, "Whether the node keeps up with f+1 peers", |it| it.current.into()),
    ("disk_stalled", Gauge, "Whether a sync of the log hangs", |it| it.disk_stalled.into()),
    ("has_quorum", Gauge, "Whether a quorum is connected", |it| it.has_quorum.into()),
    ("quorum_slack", Gauge, "Available nodes above the quorum", |it| it.quorum_slack.into()),
    ("warnings", Gauge, "Warnings in the status", |it| it.warnings.len() as f64),
    ("queued_bytes", Gauge, "Accepted messages without a batch", |it| it.queued_bytes as f64),
    ("verified_signatures", Counter, "Verified signatures",
        |it| it.verified_signature_count as f64),
    ("store_size_bytes", Gauge, "Files in the data directory", |it| it.store_size_bytes as f64),
    ("disk_budget_bytes", Gauge, "The effective disk budget", |it| it.disk_budget_bytes as f64),
    ("disk_free_bytes", Gauge, "Space without a deletion", |it| it.disk_free_bytes as f64),
    ("retention_holders", Gauge, "Nodes, consumers and archives that hold data",
        |it| it.retention_holders.len() as f64),
    ("held_bytes", Gauge, "Space that holders keep the node from freeing", |it| it.held_bytes as f64),
    ("firm_share_bytes", Gauge, "The limit on each firm's held bytes", |it| it.share_bytes as f64),
    ("publishing_stops_in_seconds", Gauge, "Until a firm reaches its share or the disk is full",
        |it| it.publishing_stops_in_s.map_or(f64::NAN, |seconds| seconds as f64)),
    ("missing_shards", Gauge, "Whether the node lacks shards", |it| it.missing_shards.into()),
    ("damaged_batches", Gauge, "Batches awaiting repair", |it| it.damaged_batch_count as f64),
    ("repaired_batches", Counter, "Repaired batches", |it| it.repaired_batch_count as f64),
    ("archive_pending_batches", Gauge, "Delivered batches that are not archived",
        |it| it.archive.as_ref().map_or(0.0, |archive| archive.pending_batch_count as f64)),
    ("archive_failing", Gauge, "Whether the last archive operation failed",
        |it| it.archive.as_ref().is_some_and(|archive| archive.error.is_some()).into()),
    ("tls_expiry_timestamp_seconds", Gauge, "When the node's TLS certificate expires",
        |it| it.tls_expiry_unix_s as f64),
];

#[rustfmt::skip]
const MEMBER_METRICS: &[Definition<MemberReport>] = &[
    ("member_connected", Gauge, "Whether the member is connected", |it| it.is_connected().into()),
    ("member_round_trip_seconds", Gauge, "The last round trip to the member",
        |it| it.round_trip_us.map_or(f64::NAN, |micros| micros as f64 / 1e6)),
    ("member_lag_batches", Gauge, "Batches that the member lacks", |it| it.lag_batch_count as f64),
    ("member_lag_seconds", Gauge, "The age of that lag, up to 600", |it| it.lag_s as f64),
    ("member_equivocated", Gauge, "Whether there is evidence against the member",
        |it| it.equivocating.into()),
    ("member_recoveries", Counter, "Recoveries from a lost disk", |it| it.recovery_count as f64),
    ("member_received_bytes", Counter, "Peer messages received", |it| it.received_bytes as f64),
    ("chain_delivered_messages", Counter, "Delivered messages", |it| it.delivered_count as f64),
    ("chain_delivered_batches", Counter, "Delivered batches", |it| it.delivered_height as f64),
    ("chain_pending_batches", Gauge, "Stored, undelivered batches",
        |it| it.count_pending_batches() as f64),
    ("chain_blocked_seconds", Gauge, "How long the next batch has been blocked",
        |it| it.blocker.as_ref().map_or(0.0, |blocker| blocker.duration_s as f64)),
    ("chain_conflicts", Counter, "Messages that reuse a producer sequence for other content",
        |it| it.conflict_count as f64),
    ("chain_producers", Gauge, "Producers that have not expired", |it| it.producer_count as f64),
    ("chain_producers_limit", Gauge, "The limit on them", |it| it.producer_limit as f64),
];

pub(super) fn format_metrics(sample: Arc<Sample>, metrics: Arc<Metrics>) -> String {
    let (mut registry, mut output) = (Registry::with_prefix("rivenhall"), String::new());
    registry.register_collector(Box::new(Exposition { sample, metrics }));
    text::encode(&mut output, &registry).expect("a String accepts any write");
    output
}

struct Exposition {
    sample: Arc<Sample>,
    metrics: Arc<Metrics>,
}

impl fmt::Debug for Exposition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Exposition").finish_non_exhaustive()
    }
}

impl Collector for Exposition {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_node(&mut encoder)?;
        self.encode_dissemination(&mut encoder)?;
        self.encode_members(&mut encoder)?;
        self.encode_retention(&mut encoder)?;
        self.encode_histograms(&mut encoder)
    }
}

impl Exposition {
    fn encode_node(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let Sample { status, consumers, .. } = &*self.sample;
        let labels = [("node", status.node.to_string()), ("version", status.version.clone())];
        encode_family(encoder, "node_info", Gauge, "The node's ID and version", [(labels, 1.0)])?;
        for &(name, kind, help, get_value) in NODE_METRICS {
            let metric = encoder.encode_descriptor(name, help, None, kind)?;
            encode_value(metric, kind, get_value(status))?;
        }
        let lags = (consumers.iter())
            .map(|it| ([("consumer", it.name.clone())], it.lag_message_count as f64));
        encode_family(encoder, "consumer_lag_messages", Gauge, "Uncommitted messages", lags)?;
        let expiries = self.sample.client_expiries.iter().map(|(client, expires_at)| {
            let timestamp = expires_at.duration_since(UNIX_EPOCH).unwrap_or_default();
            ([("client", client.to_string())], timestamp.as_secs_f64())
        });
        let help = "When a TLS certificate that the client uses expires";
        encode_family(encoder, "client_tls_expiry_timestamp_seconds", Gauge, help, expiries)?;
        let refusal_counts = self.metrics.refusal_counts.lock().clone();
        let refusals = refusal_counts.into_iter().map(|(reason, count)| {
            let reason = reason.as_str_name().trim_start_matches("REFUSAL_REASON_");
            ([("reason", reason.to_lowercase())], count as f64)
        });
        encode_family(encoder, "refusals", Counter, "Refused publish streams", refusals)
    }

    fn encode_dissemination(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let DisseminationStatus { load, ref counters, ref traffic } = self.sample.dissemination;
        for (name, help, value) in [
            (
                "following",
                "Whether the node is too far behind for pushed batches",
                (load == NodeLoad::Behind).into(),
            ),
            (
                "congested",
                "Whether the node is too short of CPU or bandwidth to relay",
                (load == NodeLoad::Congested).into(),
            ),
        ] {
            encode_value(encoder.encode_descriptor(name, help, None, Gauge)?, Gauge, value)?;
        }
        let sizes = TrafficKind::ALL.into_iter().flat_map(|kind| {
            [("own", false), ("other", true)].map(|(region, is_remote)| {
                let labels = [("kind", kind.name().into()), ("region", region.into())];
                (labels, traffic.get_bytes(kind, is_remote) as f64)
            })
        });
        let help = "Peer messages received, by kind and by the peer's region";
        encode_family(encoder, "peer_traffic_bytes", Counter, help, sizes)?;
        let events = (rivenhall_protocol::Counter::ALL.iter())
            .map(|&it| ([("event", it.description().into())], counters.get(it) as f64));
        encode_family(encoder, "protocol_events", Counter, "Decisions, by rule", events)
    }

    fn encode_members(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        // A removed node would raise alerts for ever.
        let members = Vec::from_iter(self.sample.status.members.iter().filter(|it| it.is_member()));
        let create_label = |member: &MemberReport| ("member", member.node.to_string());
        let names = members.iter().map(|it| {
            ([create_label(it), ("firm", it.firm.clone()), ("region", it.region.clone())], 1.0)
        });
        encode_family(encoder, "member_info", Gauge, "The member's firm and region", names)?;
        for &(name, kind, help, get_value) in MEMBER_METRICS {
            let series = members.iter().map(|member| ([create_label(member)], get_value(member)));
            encode_family(encoder, name, kind, help, series)?;
        }
        let faults = members.iter().flat_map(|member| {
            member.fault_counts.iter().map(move |(reason, &count)| {
                ([create_label(member), ("reason", reason.clone())], count as f64)
            })
        });
        encode_family(encoder, "member_faults", Counter, "Rejected peer messages", faults)
    }

    fn encode_retention(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let status = &self.sample.status;
        let holders = (status.holder_firms.iter())
            .map(|(holder, firm)| ([("holder", holder.clone()), ("firm", firm.clone())], 1.0));
        encode_family(encoder, "retention_holder_info", Gauge, "Who holds data", holders)?;
        let sizes = (status.held_bytes_by_firm.iter())
            .map(|(firm, &size_bytes)| ([("firm", firm.clone())], size_bytes as f64));
        encode_family(encoder, "firm_held_bytes", Gauge, "Held data by its publisher", sizes)?;
        let consumers =
            status.unconnected_consumers.iter().map(|it| ([("consumer", it.clone())], 1.0));
        encode_family(encoder, "consumer_never_connected", Gauge, "It has no commit", consumers)
    }

    fn encode_histograms(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let Metrics { receipt_latency, commit_latency, .. } = &*self.metrics;
        for (name, help, histogram) in [
            ("receipt_latency_seconds", "From a publish request to its receipts", receipt_latency),
            ("commit_latency_seconds", "One write and sync of the log", commit_latency),
        ] {
            let snapshot = histogram.take_snapshot();
            let bounds =
                BUCKET_BOUNDS_MS.iter().map(|bound_ms| bound_ms / 1000.0).chain([f64::INFINITY]);
            let buckets = Vec::from_iter(bounds.zip(snapshot.counts));
            let (sum, count) = (snapshot.sum.as_secs_f64(), snapshot.counts.iter().sum());
            let mut metric = encoder.encode_descriptor(name, help, None, Histogram)?;
            metric.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
        Ok(())
    }
}

fn encode_family<const LABEL_COUNT: usize>(
    encoder: &mut DescriptorEncoder,
    name: &str,
    kind: MetricType,
    help: &str,
    series: impl IntoIterator<Item = ([(&'static str, String); LABEL_COUNT], f64)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, kind)?;
    series
        .into_iter()
        .try_for_each(|(labels, value)| encode_value(family.encode_family(&labels)?, kind, value))
}

fn encode_value(mut metric: MetricEncoder, kind: MetricType, value: f64) -> fmt::Result {
    match kind {
        Counter => metric.encode_counter::<NoLabelSet, _, f64>(&value, None),
        _ => metric.encode_gauge(&value),
    }
}
