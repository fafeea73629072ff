//! The Markdown tables that show where a phase's time went.

use std::fmt::{self, Formatter};

use super::{PhaseReport, limit::LimitReport, ranks::Ranks};

/// The report has all senders.
const SHOWN_SENDER_COUNT: usize = 5;

pub(super) fn write_time_tables(
    formatter: &mut Formatter<'_>,
    phase: &PhaseReport,
    limit: &LimitReport,
) -> fmt::Result {
    let PhaseReport { start_seconds, end_seconds, rate_per_second, .. } = phase;
    writeln!(
        formatter,
        "| {start_seconds}-{end_seconds} s at {rate_per_second}/s, ms | Half | 90% | Last |"
    )?;
    writeln!(formatter, "|---|---|---|---|")?;
    let mut write_row =
        |name: &str, cells: [String; 3]| writeln!(formatter, "| {name} | {} |", cells.join(" | "));
    let format_times = |ranks: Ranks| ranks.to_array().map(|time_ms| format!("{time_ms:.0}"));
    let format_pairs = |first: Ranks, second: Ranks, format_pair: fn(f64, f64) -> String| {
        [0, 1, 2].map(|index| format_pair(first.to_array()[index], second.to_array()[index]))
    };
    write_row("Subscribers' p99", format_times(phase.subscriber_p99_ms))?;
    let floor = format!("a floor of {:.0}", limit.floor_ms);
    if let Some(limit_ms) = limit.p99_ms {
        let name = format!("Limit: {floor}, and the lag of {} null runs", limit.lags_ms.len());
        write_row(&name, format_times(limit_ms))?;
        let format_ratio = |time_ms: f64, limit_ms: f64| format!("{:.2}", time_ms / limit_ms);
        write_row(
            "Times the limit",
            format_pairs(phase.subscriber_p99_ms, limit_ms, format_ratio),
        )?;
    } else {
        write_row(&format!("Limit: {floor}; no null run"), ["", "", ""].map(String::from))?;
    }
    for report in &phase.stages {
        let name = format!("{:?}: p50 / p99 of {} batches", report.stage, report.batch_count);
        let format_percentiles = |p50_ms: f64, p99_ms: f64| format!("{p50_ms:.0} / {p99_ms:.0}");
        write_row(&name, format_pairs(report.p50_ms, report.p99_ms, format_percentiles))?;
    }

    writeln!(
        formatter,
        "\n| Sender | Part of the slowest 1% | To the median subscriber, p50 / p99 ms | Before the batch | After it |\n\
         |---|---|---|---|---|"
    )?;
    for sender in phase.senders.iter().take(SHOWN_SENDER_COUNT) {
        let cells = [sender.delivery, sender.before_batch, sender.after_batch]
            .map(|it| format!("{:.0} / {:.0}", it.p50_ms, it.p99_ms));
        let (node, percent) = (sender.node, 100.0 * sender.tail_share);
        writeln!(formatter, "| Node {node} | {percent:.0}% | {} |", cells.join(" | "))?;
    }

    writeln!(
        formatter,
        "\n| Cores | Median machine | That of the slowest subscriber |\n|---|---|---|"
    )?;
    for report in &phase.machine_time {
        let (median, slowest) = (report.median_cores, report.slowest_machine_cores);
        writeln!(formatter, "| {} | {median:.2} | {slowest:.2} |", report.activity)?;
    }
    writeln!(formatter)
}
