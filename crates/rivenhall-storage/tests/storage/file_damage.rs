//! S1: each kind of damage to each kind of file, of a running and of a stopped node.

use std::collections::BTreeMap;

use rivenhall_protocol::{Cursor, MessageId, NodeId, Settings};
use rivenhall_storage::{FileSystem, MemoryFileSystem, StoreOptions};

use crate::cluster::{Cluster, create_committee};
use crate::fixture::{
    NODE, SEGMENT_HEADER_BYTES, SMALL_OPTIONS, list_files, read_file, read_from_cursor, write_file,
};

const OPTIONS: StoreOptions = StoreOptions {
    disk_budget_bytes: 2 << 20,
    segment_bytes: u64::MAX,
    checkpoint_interval_bytes: 2 << 20,
    ..SMALL_OPTIONS
};
const SLOW_PAYLOAD: &[u8] = b"payload of a slow chain";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    BitFlip,
    Truncation,
    Removal,
    BadSector,
}

const FAULTS: [Fault; 4] = [Fault::BitFlip, Fault::Truncation, Fault::Removal, Fault::BadSector];

impl Fault {
    /// Affects [`SLOW_PAYLOAD`], or else the middle of the file.
    fn apply_to(self, file_system: &MemoryFileSystem, name: &str) {
        let content = read_file(file_system, name);
        let offset = content.windows(SLOW_PAYLOAD.len()).position(|window| window == SLOW_PAYLOAD);
        let offset = offset.unwrap_or(content.len() / 2) as u64;
        match self {
            Self::BitFlip => file_system.flip_bit(name, 8 * offset),
            Self::Truncation => file_system.open_file(name).unwrap().truncate(offset),
            Self::Removal => file_system.remove_file(name),
            Self::BadSector => file_system.fail_reads_at(name, offset),
        }
        .unwrap();
    }
}

impl Cluster {
    /// Node 0 has deleted segments and carried a batch of chain 2. Its peers have deleted nothing.
    fn with_deletions() -> Self {
        let mut cluster =
            Self::with_committee(create_committee(4, 16 << 10), |node| StoreOptions {
                disk_budget_bytes: if node == NODE { 2 << 20 } else { 64 << 20 },
                ..OPTIONS
            });
        cluster.run_until_ready();
        cluster.deliver_payload(NodeId(2), SLOW_PAYLOAD);
        cluster.publish_until_deleted(0);
        cluster
    }

    fn deliver_payload(&mut self, node: NodeId, payload: &[u8]) {
        let number = self.published.get(node).0 + 1;
        self.publish(node, "p", number..=number, |_| payload.to_vec());
        self.run_until_delivered();
    }

    /// Publishes until node 0 has deleted its segment at `position`.
    fn publish_until_deleted(&mut self, position: usize) {
        let name = self.list_node_files(".log").swap_remove(position);
        for _ in 0..100 {
            self.deliver_payload(NodeId(1), &[7; 24 << 10]);
            if self.list_node_files(&name).is_empty() {
                return self.run_idle_steps();
            }
        }
        panic!("{name} is not deleted");
    }

    fn list_node_files(&self, suffix: &str) -> Vec<String> {
        list_files(&self.nodes[0].file_system, suffix)
    }

    fn read_retained(&self) -> (Cursor, Vec<MessageId>) {
        let reader = &self.nodes[0].reader;
        (reader.get_earliest_cursor(), read_from_cursor(reader, reader.get_earliest_cursor()))
    }

    fn run_until_repaired(&mut self) {
        let pass_count = self.get_damage_status().scrub_pass_count + 2;
        self.run_until(|cluster| {
            let status = cluster.get_damage_status();
            status.scrub_pass_count >= pass_count && status.damaged_count == 0
        });
    }

    #[track_caller]
    fn restart_without_loss(&mut self, case: &str) {
        let last_index = self.nodes[0].groups.concat().last().map(|&(index, _)| index);
        self.reopen_node(NODE, None);
        let state = self.nodes[0].replica.durable_state();
        assert!(!state.is_recovering() && Some(state.last_index()) >= last_index, "{case}");
    }
}

/// `list_names` selects the files, which are damaged one at a time.
fn check_faults(is_running: bool, list_names: impl Fn(&mut Cluster) -> Vec<String>) {
    for fault in FAULTS {
        let mut cluster = Cluster::with_deletions();
        for name in list_names(&mut cluster) {
            let (case, (cursor, expected)) =
                (format!("{fault:?} of {name}"), cluster.read_retained());
            fault.apply_to(&cluster.nodes[0].file_system, &name);
            if !is_running {
                cluster.restart_without_loss(&case);
            }
            cluster.run_until_repaired();
            cluster.restart_without_loss(&case);
            // Patches take space, so the oldest segment may be deleted.
            let (earliest, actual) = cluster.read_retained();
            assert!(earliest.includes(&cursor) && expected.ends_with(&actual), "{case}");
            assert!(2 * actual.len() > expected.len(), "{case}");
        }
        cluster.run_until_ready();
        cluster.publish_until_deleted(cluster.list_node_files(".log").len() - 1);
    }
}

fn list_redundant_files(cluster: &mut Cluster) -> Vec<String> {
    let names = ["identity", "sync-mark", "checkpoint", "manifest.copy", "base", ".carry"];
    let mut names = Vec::from(names.map(|suffix| cluster.list_node_files(suffix).swap_remove(0)));
    names.push(cluster.list_node_files(".index").swap_remove(4));
    names.push(cluster.list_node_files(".log").swap_remove(6));
    names
}

#[test]
fn running_node_survives_damage_to_any_older_file() {
    check_faults(true, list_redundant_files);
}

#[test]
fn stopped_node_survives_damage_to_any_older_file() {
    check_faults(false, list_redundant_files);
}

#[test]
fn s1_repair_of_the_active_segment_survives_a_restart() {
    check_faults(true, |cluster| {
        cluster.deliver_payload(NodeId(3), SLOW_PAYLOAD);
        cluster.deliver_payload(NodeId(3), b"later");
        Vec::from_iter(cluster.list_node_files(".log").pop())
    });
}

#[test]
fn s1_batch_counts_as_repaired_only_once_a_restart_would_keep_the_log() {
    let mut cluster = Cluster::with_deletions();
    cluster.deliver_payload(NodeId(3), SLOW_PAYLOAD);
    let name = cluster.list_node_files(".log").pop().unwrap();
    Fault::BadSector.apply_to(&cluster.nodes[0].file_system, &name);
    cluster.run_until(|cluster| cluster.get_damage_status().repaired_count > 0);
    cluster.nodes[0].file_system.lose_power(|_| false);
    cluster.restart_without_loss("the repair is lost");
}

#[test]
fn scrub_repairs_a_batch_in_a_carry_file() {
    for fault in FAULTS {
        let mut cluster = Cluster::with_deletions();
        fault.apply_to(&cluster.nodes[0].file_system, &cluster.list_node_files(".carry")[0]);
        cluster.run_until_repaired();
        assert_eq!(cluster.list_node_files("2-1.patch").len(), 1, "{fault:?}");
    }
}

#[test]
fn scrub_rewrites_each_metadata_file() {
    let mut cluster = Cluster::with_deletions();
    let file_system = cluster.nodes[0].file_system.clone();
    let cases = [
        ["identity", "base", "checkpoint", "manifest"],
        ["sync-mark", "base.copy", "checkpoint.copy", "manifest.copy"],
        ["identity", "sync-mark", "manifest", "manifest.copy"],
    ];
    for (fault, names) in FAULTS.into_iter().flat_map(|fault| cases.map(|names| (fault, names))) {
        let read_files = || BTreeMap::from(names.map(|name| (name, read_file(&file_system, name))));
        let expected = read_files();
        names.iter().for_each(|name| fault.apply_to(&file_system, name));
        cluster.run_until_repaired();
        assert!(read_files() == expected, "{fault:?} of {names:?}");
    }
    ["checkpoint", "checkpoint.copy"]
        .iter()
        .for_each(|it| Fault::BitFlip.apply_to(&file_system, it));
    cluster.run_until_repaired();
    cluster.restart_without_loss("no new checkpoint is written");
}

#[test]
fn start_restores_the_base_from_its_copy() {
    let mut cluster = Cluster::with_deletions();
    let file_system = cluster.nodes[0].file_system.clone();
    let expected = read_file(&file_system, "base");
    for fault in FAULTS {
        fault.apply_to(&file_system, "base");
        cluster.restart_node(NODE, file_system.clone(), Settings::default());
        assert!(read_file(&file_system, "base") == expected, "{fault:?}");
    }
}

#[test]
fn stable_segment_is_deleted_although_it_and_its_index_are_damaged() {
    for fault in FAULTS {
        let mut cluster = Cluster::with_deletions();
        let (file_system, name) =
            (cluster.nodes[0].file_system.clone(), &cluster.list_node_files(".log")[3]);
        file_system.flip_bit(name, 8 * SEGMENT_HEADER_BYTES).unwrap();
        fault.apply_to(&file_system, name);
        let index_name = name.replace("log", "index");
        file_system
            .flip_bit(&index_name, 8 * read_file(&file_system, &index_name).len() as u64 - 1)
            .unwrap();
        cluster.restart_without_loss(&format!("{fault:?}"));
        cluster.run_until_ready();
        cluster.publish_until_deleted(6);
    }
}

#[test]
fn truncated_or_missing_file_is_not_used_as_a_spare() {
    for fault in [Fault::Truncation, Fault::Removal] {
        let mut cluster = Cluster::with_deletions();
        let (file_system, spares) =
            (cluster.nodes[0].file_system.clone(), cluster.list_node_files(".spare"));
        let spare_bytes = read_file(&file_system, &spares[0]).len();
        spares.iter().for_each(|name| fault.apply_to(&file_system, name));
        fault.apply_to(&file_system, &cluster.list_node_files(".log")[3]);
        for _ in 0..8 {
            cluster.publish_until_deleted(0);
            for name in cluster.list_node_files(".spare").iter().filter(|it| !spares.contains(it)) {
                let content = read_file(&file_system, name);
                // Each segment has one large payload, whose end a truncated file has lost.
                let payload_bytes = content.iter().filter(|&&byte| byte == 7).count();
                assert!(
                    content.len() == spare_bytes && !(1 << 10..24 << 10).contains(&payload_bytes)
                );
            }
        }
    }
}

#[test]
fn s1_repair_survives_damage_to_the_index_of_its_segment() {
    for (fault, is_upgraded) in FAULTS.into_iter().zip([false, true].into_iter().cycle()) {
        let mut cluster = Cluster::with_deletions();
        let (file_system, name) =
            (cluster.nodes[0].file_system.clone(), &cluster.list_node_files(".log")[6]);
        let segment = file_system.open_file(name).unwrap();
        segment.truncate(SEGMENT_HEADER_BYTES + 1).unwrap();
        cluster.run_until_repaired();
        if is_upgraded {
            for copy_name in cluster.list_node_files(".index.copy") {
                file_system.remove_file(&copy_name).unwrap();
            }
            cluster.restart_without_loss("the index has no copy");
            cluster.run_step();
        }
        let (index_name, (_, expected)) = (name.replace("log", "index"), cluster.read_retained());
        file_system.flip_bit(&index_name, 8 * 30).unwrap();
        fault.apply_to(&file_system, &index_name);
        cluster.restart_without_loss(&format!("{fault:?} of {index_name}"));
        assert_eq!(cluster.read_retained().1, expected);

        cluster.run_until_ready();
        cluster.publish_until_deleted(cluster.list_node_files(".log").len() - 1);
        assert_eq!(cluster.list_node_files(".index.copy"), [""; 0]);
    }
}

/// The previous release wrote a patch, and no checkpoint beyond the damage.
#[test]
fn s1_replay_takes_a_damaged_body_from_its_patch() {
    let mut cluster = Cluster::with_deletions();
    cluster.deliver_payload(NodeId(3), SLOW_PAYLOAD);
    let file_system = cluster.nodes[0].file_system.clone();
    Fault::BitFlip.apply_to(&file_system, &cluster.list_node_files(".log").pop().unwrap());
    let damaged = file_system.copy_disk();
    cluster.run_until_repaired();
    write_file(&damaged, "3-1.patch", &read_file(&file_system, "3-1.patch"));
    cluster.restart_node(NODE, damaged, Settings::default());
    assert!(!cluster.nodes[0].replica.durable_state().is_recovering());
}
