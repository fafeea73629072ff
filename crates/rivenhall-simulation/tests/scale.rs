//! Committees in the eight regions whose machines are unequal. The backlog must always drain.

use clap::Parser;
use rivenhall_protocol::TrafficKind;
use rivenhall_simulation::{ScaleReport, ScaleRun};

fn simulate(arguments: &str) -> ScaleReport {
    let regions = toml::from_str(include_str!("../../../data/regions.toml")).unwrap();
    let arguments = ["scale_collapse", "--threads", "1"].into_iter().chain(arguments.split(' '));
    ScaleRun::parse_from(arguments).simulate(&regions)
}

#[test]
fn each_batch_crosses_to_each_other_region_once_without_faults() {
    let report = simulate("--nodes 16 --rate 2000 --seconds 3");
    let sample = &report.samples[2];
    let [batch_index, duplicate_index] =
        [TrafficKind::Batch, TrafficKind::DuplicateBatch].map(|kind| kind as usize);
    // Each node lacks its own batches, and headers add to the payload.
    assert!((0.9..1.1).contains(&sample.received_ratios[batch_index]), "{report}");
    assert!((6.5..8.0).contains(&sample.remote_ratios[batch_index]), "{report}");
    assert!(sample.received_ratios[duplicate_index] < 0.01, "{report}");
    assert_eq!(report.incomplete_count, 0, "{report}");
}

#[test]
fn backlog_drains_after_nodes_are_starved_paused_or_overloaded() {
    for arguments in [
        "--nodes 16 --slow-count 3 --slow-cores 0.02",
        "--nodes 24 --slow-count 2 --slow-cores 0 --seed 2",
        "--nodes 16 --burst-factor 10 --cores 0.35 --spread 0.3 --seed 3",
    ] {
        let timing = "--rate 2000 --fault-start 1 --fault-seconds 2 --seconds 4 --drain-seconds 4";
        let report = simulate(&format!("{arguments} {timing}"));
        assert!(report.samples.iter().any(|it| it.lag_ms[1] > 800), "{arguments}\n{report}");
        assert_eq!(report.incomplete_count, 0, "{arguments}\n{report}");
    }
}
