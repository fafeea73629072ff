//! `prepare`, `host` and `merge`, with every host on this machine. The nodes run the `rivenhall`
//! binary that `cargo test --workspace` builds.

use std::{
    fs,
    process::{Child, Command, Stdio},
    thread::sleep,
    time::{Duration, UNIX_EPOCH},
};

use rivenhall_node::provision::{PortReservation, reserve_ports};
use serde_json::Value;
use tempfile::TempDir;

const SCENARIO: &str = "topology = { nodes = 4, firms = 3 }
load.publishers = 6
load.phases = [{ rate = 200, duration = '8s' }]
node_settings = [{ storage.disk_budget = '1GiB' }]";
const HOSTS: &str = "127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1";
/// The nodes need a fraction of a second on an idle machine.
const START_DELAY_SECONDS: u64 = 12;

struct Run {
    directory: TempDir,
    start_time: u64,
    hosts: Vec<Child>,
    _ports: PortReservation,
}

impl Run {
    fn start(host_arguments: &str, host_count: usize, settings: &str) -> Self {
        let (directory, _ports) = (tempfile::tempdir().unwrap(), reserve_ports(32).unwrap());
        // The reservation itself holds every 16th UDP port.
        let base_port = _ports.first_port() + 5;
        fs::write(directory.path().join("scenario.toml"), format!("{SCENARIO}\n{settings}"))
            .unwrap();
        let start_time = UNIX_EPOCH.elapsed().unwrap().as_secs() + START_DELAY_SECONDS;
        let mut run = Self { directory, start_time, hosts: Vec::new(), _ports };
        let prepare = format!(
            "prepare scenario.toml --directory run --base-port {base_port} {host_arguments}"
        );
        assert!(run.spawn_command(&prepare).wait().unwrap().success());
        run.hosts = (0..host_count).map(|index| run.spawn_host(index)).collect();
        run
    }

    fn spawn_command(&self, arguments: &str) -> Child {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rivenhall-testbed"));
        command.args(arguments.split(' ')).current_dir(&self.directory);
        command.stdout(Stdio::null()).spawn().unwrap()
    }

    fn spawn_host(&self, index: usize) -> Child {
        self.spawn_host_with(index, "")
    }

    fn spawn_host_with(&self, index: usize, options: &str) -> Child {
        self.spawn_command(&format!(
            "host run --index {index} --start-time {} --data-directory data/{index} \
             --output-directory output/{index}{options}",
            self.start_time
        ))
    }

    fn wait_until(&self, load_seconds: u64) {
        let time = Duration::from_secs(self.start_time + load_seconds);
        sleep(time.saturating_sub(UNIX_EPOCH.elapsed().unwrap()));
    }

    /// A node stops with its host, and then releases the lock on its data directory.
    fn restart_hosts(&mut self, indexes: &[usize]) {
        self.wait_until(3);
        indexes.iter().for_each(|&index| self.hosts[index].kill().unwrap());
        self.wait_until(5);
        for &index in indexes {
            let data_directory =
                self.directory.path().join(format!("data/{index}/node-{index}/data"));
            fs::File::open(data_directory).unwrap().lock().unwrap();
            self.hosts[index].wait().unwrap();
            self.hosts[index] = self.spawn_host(index);
        }
    }

    fn merge_records(&mut self) -> Value {
        self.hosts.iter_mut().for_each(|host| _ = host.wait().unwrap());
        let status = self.spawn_command("merge run output --report report.json").wait().unwrap();
        let report = fs::read(self.directory.path().join("report.json")).unwrap();
        let report: Value = serde_json::from_slice(&report).unwrap();
        assert_eq!(report["passed"], status.success());
        report
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.hosts.iter_mut().for_each(|host| _ = host.kill());
    }
}

#[test]
fn killed_host_continues_from_its_record_and_a_missing_record_fails() {
    let mut run = Run::start(&format!("--hosts {HOSTS}"), 4, "");
    run.restart_hosts(&[0]);
    let report = run.merge_records();
    assert_eq!(report["passed"], true, "{report}");
    assert_eq!(report["downtimes"][0]["node"], 0);
    assert_eq!(report["nodes"][3]["disk_budget_bytes"], 1 << 30);
    assert!((1000..1600).contains(&report["completed_count"].as_u64().unwrap()), "{report}");

    fs::remove_file(run.directory.path().join("output/2/host-2.record")).unwrap();
    let report = run.merge_records();
    assert_eq!(report["passed"], false);
    assert!(report["errors"][0].as_str().unwrap().starts_with("host 2: its record is missing"));
}

#[test]
fn lost_host_counts_as_a_crashed_node_with_or_without_its_record() {
    let mut run = Run::start(&format!("--hosts {HOSTS}"), 4, "drain_timeout = '10s'");
    run.wait_until(3);
    run.hosts[3].kill().unwrap();
    let report_with_record = run.merge_records();
    fs::remove_file(run.directory.path().join("output/3/host-3.record")).unwrap();
    for report in [report_with_record, run.merge_records()] {
        assert_eq!(report["passed"], true, "{report}");
        assert_eq!(report["lost_hosts"], serde_json::json!([3]));
        assert!(report["completion_max_ms"].is_f64(), "{report}");
    }
}

#[test]
fn run_without_a_quorum_ends_at_the_time_limit_with_final_records() {
    let mut run = Run::start(&format!("--hosts {HOSTS}"), 0, "drain_timeout = '1h'");
    run.hosts = (0..2).map(|index| run.spawn_host_with(index, " --time-limit 2")).collect();
    let errors = run.merge_records()["errors"].to_string();
    assert!(errors.contains("host 1: drain_timeout or --time-limit expired"), "{errors}");
}

#[test]
fn merged_report_sets_the_stages_and_machine_time_beside_the_limit() {
    let mut run = Run::start(&format!("--hosts {HOSTS}"), 4, "");
    run.hosts.iter_mut().for_each(|host| _ = host.wait().unwrap());
    let start_time = UNIX_EPOCH.elapsed().unwrap().as_secs() + START_DELAY_SECONDS;
    let spawn_null_broadcast = |index| {
        run.spawn_command(&format!(
            "null-broadcast run --index {index} --start-time {start_time} --duration 1 \
             --data-directory data/{index} --output-directory output/{index}"
        ))
    };
    run.hosts = (0..4).map(spawn_null_broadcast).collect();
    let report = run.merge_records();
    assert_eq!(report["passed"], true, "{report}");
    assert_eq!(report["limit"]["missing_frame_count"], 0);
    assert!(report["limit"]["p99_ms"]["max"].is_f64(), "{}", report["limit"]);

    let phase = &report["phases"][0];
    let list_values = |table: &str, key: &str| {
        Vec::from_iter(phase[table].as_array().unwrap().iter().map(|row| row[key].clone()))
    };
    assert_eq!(list_values("stages", "stage"), ["stored", "acked", "delivered", "confirmed"]);
    assert!(
        list_values("machine_time", "activity").contains(&"Node threads: log".into()),
        "{phase}"
    );
    let tail_shares = list_values("senders", "tail_share");
    assert!((tail_shares.iter().map(|it| it.as_f64().unwrap()).sum::<f64>() - 1.0).abs() < 1e-9);
    let sender = &phase["senders"][0];
    assert!(sender["before_batch"]["sample_count"].as_u64() > Some(0), "{sender}");
    assert!(sender["after_batch"]["p50_ms"].as_f64() > Some(0.0), "{sender}");
    let p99s_ms =
        ["median", "p90", "max"].map(|key| phase["subscriber_p99_ms"][key].as_f64().unwrap());
    assert!(p99s_ms[0] > 0.0 && p99s_ms.is_sorted(), "{p99s_ms:?}");
}

#[test]
fn flood_and_filtered_subscriptions_are_reported_apart() {
    let settings = "load.accounts = 5
        load.extra_clients = { node = 0, phases = [0], publishers = 10, filtered_subscriptions = 2 }
        load.flood = { node = 3, phases = [0], rate = 100, publishers = 2 }";
    let report = Run::start(&format!("--hosts {HOSTS}"), 4, settings).merge_records();
    assert_eq!(report["passed"], true, "{report}");
    let flood_count = report["flood"]["certified_count"].as_u64().unwrap();
    assert!((1..=800).contains(&flood_count), "{report}");
    assert_eq!(report["completed_count"], 1600 + flood_count);
    assert!(report["latency_sample_count"].as_u64().unwrap() < 1600, "{report}");
    assert_ne!(report["filtered_delivery"]["sample_count"].as_u64().unwrap(), 0);
}

#[test]
fn client_host_completes_every_message_although_all_other_hosts_are_killed() {
    let mut run = Run::start(&format!("--hosts {HOSTS} --client-host 127.0.0.1"), 5, "");
    run.restart_hosts(&[0, 1, 2, 3]);
    let report = run.merge_records();
    assert_eq!(report["passed"], true, "{report}");
    assert_eq!(report["completed_count"], 1600);
}
