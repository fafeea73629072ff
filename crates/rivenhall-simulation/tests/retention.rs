//! The rate of `scenarios/retention.toml`, in simulated time, where no machine's speed decides it.

use std::time::Duration;

use rivenhall_simulation::LatencyRun;

const BYTE_SCALE: u32 = 4;
const BYTES_PER_SECOND: u32 = 9400 * 2048 / BYTE_SCALE;
const INTERVAL: Duration = Duration::from_millis(4);

#[test]
fn deletion_keeps_up_while_ten_times_the_budget_passes() {
    let interval_bytes = (INTERVAL * BYTES_PER_SECOND).as_secs() as usize;
    let run = LatencyRun {
        // The scenario's load per node. Here, each node is its own firm.
        payload_sizes: [3, 3, 3, 2].map(|share| interval_bytes * share / 11).into(),
        byte_scale: Some(BYTE_SCALE),
        disk_budget_bytes: Some(u64::from((64 << 20) / BYTE_SCALE)),
        duration: Duration::from_secs(35),
        ..LatencyRun::with_regions(&[0; 4], |_, _| 1, INTERVAL)
    };
    let max_latency = run.measure_load().completions.iter().map(|it| it.latency).max().unwrap();
    println!("maximum latency: {max_latency:?}");
    // A refusal for lack of space takes a wait of 2 s.
    assert!(max_latency < Duration::from_millis(500));
}
