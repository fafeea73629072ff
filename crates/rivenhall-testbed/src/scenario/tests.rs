//! Tests of scenario parsing and validation.

use std::{fs, path::PathBuf};

use super::*;

const MINIMAL_SCENARIO: &str = "topology.nodes = 4\nload.message_count = 10\n";

pub(crate) fn parse_scenario(text: &str) -> Result<Scenario> {
    let directory = tempfile::tempdir()?;
    let write_file = |name, content: &str| fs::write(directory.path().join(name), content);
    write_file("regions.toml", "regions = ['a', 'b']\nround_trip_ms = [[2, 80], [80, 4]]")?;
    write_file("ragged.toml", "regions = ['a', 'b']\nround_trip_ms = [[2, 80], [80]]")?;
    write_file("scenario.toml", text)?;
    Scenario::load(&directory.path().join("scenario.toml"))
}

pub(crate) fn get_scenario_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

#[track_caller]
fn assert_rejected(text: &str, expected: &str) {
    let error = format!("{:#}", parse_scenario(text).unwrap_err());
    assert!(error.contains(expected), "{text:?}: expected {expected:?} in {error:?}");
}

#[test]
fn every_shipped_scenario_loads() {
    let paths = fs::read_dir(get_scenario_directory()).unwrap().map(|entry| entry.unwrap().path());
    let scenarios: Vec<_> = paths.map(|path| Scenario::load(&path).unwrap()).collect();
    assert!(scenarios.len() >= 5);
}

#[test]
fn nodes_are_assigned_to_firms_and_regions() {
    let Scenario { topology, network, .. } =
        Scenario::load(&get_scenario_directory().join("local-64.toml")).unwrap();
    assert_eq!([0, 1, 2, 47, 48, 63].map(|node| topology.get_firm(node)), [0, 0, 1, 23, 24, 39]);
    assert_eq!([1, 8].map(|node| network.get_region_name(node)), ["oregon", "virginia"]);
    assert_eq!(network.get_link_conditions(13, 63).round_trip, Duration::from_millis(328));
}

#[test]
fn jitter_and_loss_apply_only_between_the_selected_regions() {
    let network = "network = { regions_file = 'regions.toml', regions = ['b', 'a'], \
                   jitter = '3ms', loss_percent = 1 }";
    let network = parse_scenario(&format!("{MINIMAL_SCENARIO}{network}")).unwrap().network;
    let describe_link = |target| {
        let link = network.get_link_conditions(0, target);
        (link.round_trip.as_millis(), link.jitter.as_millis(), link.loss_probability)
    };
    assert_eq!([1, 2].map(describe_link), [(80, 3, 0.01), (4, 0, 0.0)]);
}

#[test]
fn proxies_are_used_only_when_needed() {
    for (addition, expected) in [
        ("", false),
        ("network.regions_file = 'regions.toml'", true),
        ("network.node_bandwidth_mbit_s = 100", true),
        (
            "faults = [{ at = '1s', action = 'partition', sides = [[0], [1]] }, \
             { at = '2s', action = 'heal' }]",
            true,
        ),
    ] {
        let scenario = parse_scenario(&format!("{MINIMAL_SCENARIO}{addition}")).unwrap();
        assert_eq!(scenario.needs_proxies(), expected, "{addition}");
    }
}

#[test]
fn byte_order_mark_crlf_and_unit_case_are_accepted() {
    let text = "\u{feff}[topology]\r\nnodes = 4\r\n\r\n[load]\r\npayloads = [{ size = '3 kib' }]\r\n\
                phases = [{ rate = 10, duration = '1500 MS' }]\r\n";
    let load = parse_scenario(text).unwrap().load;
    assert_eq!((load.count_messages(), load.payloads[0].size.0), (15, 3072));
}

#[test]
fn unknown_keys_are_rejected_in_every_table() {
    for addition in [
        "extra = 1",
        "topology.extra = 1",
        "network.extra = 1",
        "load.extra = 1",
        "load.phases = [{ rate = 1, duration = '1s', extra = 1 }]",
        "load.payloads = [{ size = '1KiB', extra = 1 }]",
        "roaming.extra = 1",
        "expect.extra = 1",
        "limits.extra = 1",
        "random_faults.extra = 1",
        "faults = [{ at = '1s', action = 'kill', nodes = [0], extra = 1 }]",
        "faults = [{ at = '1s', action = 'heal', extra = 1 }]",
    ] {
        assert_rejected(&format!("{MINIMAL_SCENARIO}{addition}"), "unknown field `extra`");
    }
}

#[test]
fn invalid_values_are_named() {
    assert_rejected("topology.nodes = 3\nload.message_count = 1", "topology.nodes is 3");
    assert_rejected("topology.nodes = 4\nload.message_count = 0", "message count is 0");
    assert_rejected("topology.nodes = 4\n[load]", "exactly one of load.phases");
    for (addition, expected) in [
        ("topology.firms = 0", "topology.firms is 0; use a value from 1 to 4"),
        ("drain_timeout = '10'", "\"10\" is not a duration"),
        ("load.phases = [{ rate = 1, duration = '1s' }]", "exactly one of load.phases"),
        ("load.publishers = 3", "load.publishers is 3"),
        ("load.firm_skew = nan", "load.firm_skew is NaN"),
        ("load.accounts = 0", "load.accounts is 0"),
        ("load.payloads = []", "load.payloads is empty"),
        ("load.payloads = [{ size = '2MiB' }]", "load.payloads[0].size is 2.0 MiB"),
        ("load.payloads = [{ size = '1KiB', weight = 0 }]", "load.payloads[0].weight is 0"),
        ("load.publisher_window = '1KiB'", "load.publisher_window is 1.0 KiB"),
        ("network.loss_percent = 100", "network.loss_percent is 100"),
        ("network.loss_percent = 1", "there is one region"),
        ("network.regions = ['a']", "needs network.regions_file"),
        ("network.regions_file = 'absent.toml'", "absent.toml"),
        ("network.regions_file = 'ragged.toml'", "2 rows of 2 values"),
        ("network = { regions_file = 'regions.toml', regions = ['c'] }", "contains \"c\""),
        ("load.flood = { node = 4, phases = [0], rate = 1, publishers = 1 }", "flood.node is 4"),
        ("load.extra_clients = { node = 0, phases = [0] }", "extra_clients.phases is [0]"),
        ("roaming = { subscribers = 1, interval = '1s' }", "a firm with several nodes"),
    ] {
        assert_rejected(&format!("{MINIMAL_SCENARIO}{addition}"), expected);
    }
}

#[test]
fn impossible_fault_schedules_are_rejected() {
    let cases: [(&[(u32, &str)], &str); 15] = [
        (&[(1, "'starve_cpu', nodes = [0], percent = 100, duration = '1s'")], "percent is 100"),
        (&[(1, "'old_disk', nodes = [0]")], "has no backup"),
        (&[(1, "'slow_disk', nodes = [], sync_delay = '1s'")], "nodes is empty"),
        (&[(1, "'power_loss', nodes = [0, 1, 2, 3]")], "no quorum remains"),
        (&[(1, "'crash'")], "unknown variant `crash`"),
        (&[(1, "'kill', nodes = [4]")], "faults[0] (at 1s): a node in nodes is 4"),
        (&[(1, "'restart', nodes = [0]")], "node 0 is in state Running"),
        (&[(1, "'kill', nodes = [0]"), (2, "'resume', nodes = [0]")], "node 0 is in state Killed"),
        (&[(2, "'kill', nodes = [0]"), (1, "'restart', nodes = [0]")], "time order"),
        (&[(1, "'heal'")], "no partition to heal"),
        (&[(1, "'partition', sides = [[0]]")], "at least two"),
        (&[(1, "'partition', sides = [[0], [0, 1]]")], "node 0 twice"),
        (&[(1, "'partition', sides = [[0], [1]]")], "ends with a partition"),
        (&[(1, "'pause', nodes = [0, 1]")], "no quorum remains"),
        (&[(1, "'kill', nodes = [2]")], "every node of firm-2"),
    ];
    for (faults, expected) in cases {
        let format_fault =
            |(seconds, action): &(u32, &str)| format!("{{ at = '{seconds}s', action = {action} }}");
        let faults = faults.iter().map(format_fault).collect::<Vec<_>>().join(", ");
        assert_rejected(&format!("{MINIMAL_SCENARIO}faults = [{faults}]"), expected);
    }
}

#[test]
fn node_may_stay_killed_if_its_firm_has_another() {
    let addition = "topology.firms = 2\nfaults = [{ at = '9s', action = 'kill', nodes = [2] }]";
    let scenario = parse_scenario(&format!("{MINIMAL_SCENARIO}{addition}")).unwrap();
    assert_eq!(scenario.stopped_nodes, [2]);
    assert_eq!(scenario.get_schedule_duration(), Duration::from_secs(9));
}

#[test]
fn seed_determines_a_valid_random_schedule() {
    let draw_schedule = |seed: u64| {
        let text = format!(
            "seed = {seed}\ntopology.nodes = 4\nload.phases = [{{ rate = 1, duration = '1h' }}]\n\
             [random_faults]\nmean_gap = '20s'\nmax_duration = '5s'\nactions = ['kill', 'pause', \
             'partition', 'power_loss', 'empty_disk', 'old_disk', 'slow_disk']"
        );
        let faults = parse_scenario(&text).unwrap().faults;
        assert!((300..400).contains(&faults.len()), "{}", faults.len());
        format!("{faults:?}")
    };
    assert_eq!(draw_schedule(1), draw_schedule(1));
    assert_ne!(draw_schedule(1), draw_schedule(2));
}

#[test]
fn later_node_settings_override_single_keys() {
    let settings = "node_settings = [{ a = { b = 1, c = 1 } }, { nodes = [2], a.c = 2 }]";
    let scenario = parse_scenario(&format!("{MINIMAL_SCENARIO}{settings}")).unwrap();
    for (node, expected) in [(0, "a = { b = 1, c = 1 }"), (2, "a = { b = 1, c = 2 }")] {
        let mut config = toml::Table::new();
        scenario.node_settings.iter().for_each(|table| table.apply_to_config(node, &mut config));
        assert_eq!(config, expected.parse().unwrap());
    }
}
