//! The summary for people. Details come first and the main figures last, where a terminal or a
//! log's tail shows them.

use std::fmt::{self, Formatter};

use bytesize::ByteSize;

use super::{Latency, PhaseReport, Report, ranks::Ranks, time_tables::write_time_tables};
use crate::checker::Percentiles;

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let get_seconds = |phase: &PhaseReport| phase.end_seconds - phase.start_seconds;
        let longest_seconds = self.phases.iter().map(get_seconds).fold(0.0, f64::max);
        for phase in self.phases.iter().filter(|it| 2.0 * get_seconds(it) > longest_seconds) {
            write_time_tables(formatter, phase, &self.limit)?;
        }
        for violation in &self.violations {
            writeln!(formatter, "violation   {violation}")?;
        }
        for error in &self.errors {
            writeln!(formatter, "error       {error}")?;
        }
        for miss in &self.missed_expectations {
            writeln!(formatter, "missed      {miss}")?;
        }
        for (index, phase) in self.phases.iter().enumerate() {
            writeln!(formatter, "phase       {phase}")?;
            self.write_slowest_subscriber(formatter, index)?;
        }
        self.write_extra_load(formatter)?;
        self.write_faults(formatter)?;
        self.write_resources(formatter)?;
        writeln!(
            formatter,
            "messages    {} offered ({} cancellations), {} certified, {} completed",
            self.offered_count,
            self.counters.cancellation_count,
            self.certified_count,
            self.completed_count
        )?;
        writeln!(
            formatter,
            "throughput  {:.0} messages/s on {} nodes for {:.2} s",
            self.throughput_per_second, self.node_count, self.duration_seconds
        )?;
        writeln!(formatter, "latency     {}", self.latency)?;
        write!(
            formatter,
            "result      {}: {} violations, {} errors, {} missed expectations",
            if self.passed { "passed" } else { "FAILED" },
            self.violation_count,
            self.errors.len(),
            self.missed_expectations.len()
        )
    }
}

impl Report {
    fn write_slowest_subscriber(&self, formatter: &mut Formatter<'_>, index: usize) -> fmt::Result {
        let phase = &self.phases[index];
        let slowest = self.nodes.iter().find(|node| node.node == phase.slowest_node);
        let Some(node) = slowest else { return Ok(()) };
        let p99_ms = phase.subscriber_p99_ms.max;
        let find_maximum = |lags_ms: &[u64]| {
            let lags_ms = lags_ms.iter().take(phase.end_seconds as usize + 1);
            *lags_ms.skip(phase.start_seconds as usize + 1).max().unwrap_or(&0)
        };
        writeln!(
            formatter,
            "              worst second p99 {:.0} ms; slowest subscriber {}: p99 {p99_ms:.0} ms, \
             lag of node {} ms and of subscriber {} ms, steal {:.2}",
            phase.worst_second_p99_ms,
            node.node,
            find_maximum(&node.lag_ms_by_second),
            find_maximum(&node.subscriber_lag_ms_by_second),
            self.hosts[node.host].steal_cores_by_phase[index]
        )
    }

    fn write_extra_load(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        if let Some(flood) = &self.flood {
            writeln!(
                formatter,
                "flood       {} offered by {}, {} certified; refusals {:?}",
                flood.offered_count,
                flood.firm,
                flood.certified_count,
                flood.counters.refusal_counts
            )?;
        }
        let Percentiles { sample_count, p50_ms, p99_ms, .. } = self.filtered_delivery;
        if sample_count > 0 {
            writeln!(
                formatter,
                "filtered    {sample_count} messages, p50 {p50_ms:.0} ms, p99 {p99_ms:.0} ms"
            )?;
        }
        Ok(())
    }

    fn write_faults(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let counters = &self.counters;
        writeln!(
            formatter,
            "retries     {} refusals, {} failovers, {} messages sent again",
            self.refusal_count, counters.failover_count, counters.retry_count
        )?;
        for (code, count) in &counters.refusal_counts {
            writeln!(formatter, "retries     {count} after the refusal {code}")?;
        }
        for (code, count) in &counters.failure_counts {
            writeln!(formatter, "retries     {count} after the client failed with {code}")?;
        }
        if !self.lost_hosts.is_empty() {
            writeln!(formatter, "lost        hosts {:?}, which count as crashed", self.lost_hosts)?;
        }
        if let Some(seconds) = self.max_current_after_seconds {
            writeln!(
                formatter,
                "downtimes   {}; nodes were current at most {seconds:.1} s after their return",
                self.downtimes.len()
            )?;
        }
        Ok(())
    }

    fn write_resources(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        if self.hosts.len() > 1 {
            let [median, _, max] = self.start_seconds.to_array();
            writeln!(formatter, "start       ready after {median:.1} s, at most {max:.1} s")?;
            let offsets_ms = self.hosts.iter().map(|host| host.clock_offset_ms.abs());
            writeln!(
                formatter,
                "clocks      corrected by up to {:.2} ms; up to {:.2} ms apart after the run",
                offsets_ms.fold(0.0, f64::max),
                self.clock_error_ms
            )?;
        }
        writeln!(
            formatter,
            "testbed     {:.1} CPU seconds, peak RSS {}, timer lag mean {:.1} ms, max {:.1} ms",
            self.testbed_cpu_seconds,
            ByteSize(self.testbed_rss_bytes),
            self.testbed_lag_mean_ms,
            self.testbed_lag_max_ms
        )?;
        if self.cross_region_bytes > 0 {
            writeln!(
                formatter,
                "network     {} across regions, {:.2} times the payload",
                ByteSize(self.cross_region_bytes),
                self.cross_region_bytes_per_payload_byte
            )?;
        }
        writeln!(
            formatter,
            "nodes       {:.1} CPU seconds, {:.2} us per message and node, peak RSS {}, peak disk {}",
            self.node_cpu_seconds,
            self.cpu_us_per_message_and_node,
            ByteSize(self.max_node_rss_bytes),
            ByteSize(self.max_node_disk_bytes)
        )
    }
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { start_seconds, end_seconds, rate_per_second, latency, .. } = self;
        writeln!(formatter, "{start_seconds}-{end_seconds} s at {rate_per_second}/s: {latency}")?;
        write!(
            formatter,
            "              {:.0}/s completed; cores: node {}, testbed {}, machine {}, steal {}; {:.0} signatures/s",
            self.completed_per_second,
            self.node_cores,
            self.testbed_cores,
            self.machine_cores,
            self.steal_cores,
            self.signatures_per_second.median
        )
    }
}

impl fmt::Display for Ranks {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.2} (max {:.2})", self.median, self.max)
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "completion p50 {:.1} ms, p99 {:.1} ms, p99.99 {:.1} ms, max {:.1} ms; receipt p99 {:.1} ms",
            self.completion_p50_ms,
            self.completion_p99_ms,
            self.completion_p9999_ms,
            self.completion_max_ms,
            self.receipt_p99_ms
        )
    }
}
