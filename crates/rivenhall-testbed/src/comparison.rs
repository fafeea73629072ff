//! `rivenhall-testbed compare`: what a fault adds to the completion latency, and whether that grows.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use humantime::parse_duration;
use serde::Deserialize;

/// Compare the completion p99 of two reports, overall and in each load phase
#[derive(Args)]
pub struct CompareCommand {
    /// The --report file of the run with the fault
    report: PathBuf,
    /// The --report file of the same load without it
    baseline: PathBuf,
    #[command(flatten)]
    limits: Limits,
}

#[derive(Args)]
struct Limits {
    /// Fail if the overall p99 exceeds the baseline's by more than this
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    max_increase: Duration,
    /// Fail if the increase in any phase exceeds that in the first by more than this
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "50ms")]
    max_growth: Duration,
}

/// The compared keys of a report, or of one of its phases.
#[derive(Deserialize)]
struct Latencies {
    completion_p99_ms: f64,
    #[serde(default)]
    phases: Vec<Latencies>,
    passed: Option<bool>,
}

impl CompareCommand {
    pub fn run(self) -> Result<()> {
        let (report, baseline) = (load_report(&self.report)?, load_report(&self.baseline)?);
        compare_reports(&report, &baseline, &self.limits, &mut io::stdout())
    }
}

fn load_report(path: &Path) -> Result<Latencies> {
    let describe_error = || format!("{} is not the report of a run that passed", path.display());
    let report: Latencies =
        serde_json::from_str(&rivenhall_api::read_text(path)?).with_context(describe_error)?;
    ensure!(report.passed == Some(true), describe_error());
    Ok(report)
}

fn compare_reports(
    report: &Latencies,
    baseline: &Latencies,
    limits: &Limits,
    output: &mut impl Write,
) -> Result<()> {
    let (phase_count, baseline_count) = (report.phases.len(), baseline.phases.len());
    ensure!(
        phase_count == baseline_count,
        "the report has {phase_count} phases and the baseline {baseline_count}; use the same load"
    );
    let mut compare_p99 = |label: &str, report: &Latencies, baseline: &Latencies| {
        let (p99_ms, baseline_ms) = (report.completion_p99_ms, baseline.completion_p99_ms);
        let increase_ms = p99_ms - baseline_ms;
        writeln!(
            output,
            "{label:<11} p99 {p99_ms:.1} ms, baseline {baseline_ms:.1} ms, {increase_ms:+.1} ms"
        )
        .map(|()| increase_ms)
    };
    let phase_increases_ms = (report.phases.iter().zip(&baseline.phases).zip(1..))
        .map(|((phase, baseline), number)| compare_p99(&format!("phase {number}"), phase, baseline))
        .collect::<io::Result<Vec<_>>>()?;
    let increase_ms = compare_p99("overall", report, baseline)?;
    let growths_ms = phase_increases_ms.iter().map(|later_ms| later_ms - phase_increases_ms[0]);
    let growth_ms = growths_ms.fold(0.0, f64::max);
    writeln!(output, "growth      {growth_ms:.1} ms after the first phase")?;
    for (name, value_ms, limit) in
        [("increase", increase_ms, limits.max_increase), ("growth", growth_ms, limits.max_growth)]
    {
        ensure!(
            value_ms <= limit.as_secs_f64() * 1e3,
            "the {name} of {value_ms:.1} ms exceeds --max-{name} {limit:?}"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_report(completion_p99_ms: f64, phases_ms: &[f64]) -> Latencies {
        let phases = phases_ms.iter().map(|&p99_ms| create_report(p99_ms, &[])).collect();
        Latencies { completion_p99_ms, phases, passed: Some(true) }
    }

    fn find_error(p99_ms: f64, phases_ms: &[f64]) -> Option<String> {
        let [max_increase, max_growth] = [200, 50].map(Duration::from_millis);
        let (report, baseline) =
            (create_report(p99_ms, phases_ms), create_report(99.0, &[99.0; 3]));
        compare_reports(&report, &baseline, &Limits { max_increase, max_growth }, &mut io::sink())
            .err()
            .map(|error| error.to_string())
    }

    #[test]
    fn increase_and_growth_have_separate_limits() {
        assert_eq!(find_error(299.0, &[249.0, 299.0, 100.0]), None);
        assert!(find_error(300.0, &[300.0; 3]).unwrap().contains("--max-increase 200ms"));
        assert!(find_error(160.0, &[100.0, 160.0, 100.0]).unwrap().contains("growth of 60.0 ms"));
        assert!(find_error(100.0, &[100.0]).unwrap().contains("the baseline 3"));
    }
}
