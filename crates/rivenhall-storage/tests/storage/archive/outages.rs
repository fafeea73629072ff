//! An archive that is absent, replaced or incomplete causes errors, but no loss and no wrong answer.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use rivenhall_protocol::{
    CommitId, Comparison, Cursor, Holder, MessageId, NodeId, Replica, Settings,
};
use rivenhall_storage::{
    ArchiveBackend, MemoryArchive, MemoryFileSystem, StorageError, StoreReader, prepare_store,
};

use super::{OPTIONS, create_cluster, create_cluster_with_retaining_peer, list_keys};
use crate::cluster::{ArchiveSettings, Cluster, Node, create_payload};
use crate::fixture::{
    NODE, SMALL_OPTIONS, audit_messages, create_id, read_from_cursor, read_visible_ids,
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fault {
    /// A gateway without its backend: every read finds nothing, and every other request fails.
    NotFound,
    /// Every request goes to a bare mount point.
    Unmounted,
    EmptyListing,
    /// Indexes are listed, but a read finds none.
    MissingIndexes,
    /// A read of an object that the test has emptied fails, as on a bad sector.
    UnreadableObject,
    /// A write takes effect nevertheless.
    Timeout,
    CorruptedBody,
}

/// Applies a fault to a range of requests.
#[derive(Clone, Default)]
pub(super) struct FaultyArchive {
    pub(super) objects: MemoryArchive,
    mount_point: MemoryArchive,
    state: Arc<Mutex<FaultState>>,
}

#[derive(Default)]
struct FaultState {
    request_count: u64,
    fault: Option<(Fault, Range<u64>)>,
}

impl FaultyArchive {
    /// `requests` counts from the next one.
    fn schedule_fault(&self, fault: Fault, requests: Range<u64>) {
        *self.state.lock().unwrap() =
            FaultState { request_count: 0, fault: Some((fault, requests)) };
    }

    pub(super) fn start_fault(&self, fault: Fault) {
        self.schedule_fault(fault, 0..u64::MAX);
    }

    /// Returns the number of requests since the fault was scheduled.
    pub(super) fn clear_fault(&self) -> u64 {
        std::mem::take(&mut *self.state.lock().unwrap()).request_count
    }

    fn run_request<T>(
        &self,
        request: impl FnOnce(&MemoryArchive, Option<Fault>) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut state = self.state.lock().unwrap();
        let fault = state.fault.clone().filter(|it| it.1.contains(&state.request_count));
        state.request_count += 1;
        match fault.map(|it| it.0) {
            Some(Fault::NotFound) => Err(io::ErrorKind::NotFound.into()),
            Some(Fault::Unmounted) => request(&self.mount_point, None),
            Some(Fault::Timeout) => {
                request(&self.objects, None).and(Err(io::ErrorKind::TimedOut.into()))
            }
            fault => request(&self.objects, fault),
        }
    }
}

impl ArchiveBackend for FaultyArchive {
    fn get_objects(&self, keys: &[&str]) -> io::Result<Vec<Option<Bytes>>> {
        let result = self.run_request(|archive, fault| {
            let mut objects = archive.get_objects(keys)?;
            if fault == Some(Fault::UnreadableObject) && objects.contains(&Some(Bytes::new())) {
                return Err(io::Error::other("input/output error"));
            }
            if fault == Some(Fault::CorruptedBody) {
                objects.iter_mut().flatten().for_each(|object| object.truncate(object.len() / 2));
            }
            if fault == Some(Fault::MissingIndexes) && keys[0].contains("/chunks/") {
                objects.fill(None);
            }
            Ok(objects)
        });
        match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(vec![None; keys.len()]),
            result => result,
        }
    }

    fn put_objects(&self, objects: &[(String, Bytes)]) -> io::Result<()> {
        self.run_request(|archive, _| archive.put_objects(objects))
    }

    fn create_object(&self, key: &str, content: Bytes) -> io::Result<()> {
        self.run_request(|archive, _| archive.create_object(key, content))
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        self.run_request(|archive, fault| match fault {
            Some(Fault::EmptyListing) => Ok(Vec::new()),
            _ => archive.list_directory(directory),
        })
    }
}

impl Cluster {
    pub(super) fn restart_with_archive(&mut self, archive: ArchiveSettings) {
        let Node { file_system, options, .. } = &self.nodes[0];
        let (disk, committee) = (file_system.clone(), &self.committee);
        prepare_store(Arc::new(disk.clone()), committee, NODE, [9; 32], false).unwrap();
        self.nodes[0] = Node::start_with_archive(
            disk,
            committee,
            NODE,
            *options,
            Settings::default(),
            Some(archive),
        );
        self.notify_links(NODE, Replica::handle_connected);
    }

    /// The next start of node 0 is on `backup`, with `--restored`.
    fn restore_backup(&mut self, backup: MemoryFileSystem) {
        prepare_store(Arc::new(backup.clone()), &self.committee, NODE, [9; 32], true).unwrap();
        self.nodes[0].file_system = backup;
    }

    /// Archives `round_count` rounds, and deletes them from the log of node 0.
    pub(super) fn archive_rounds(&mut self, round_count: u64) {
        self.publish_rounds(round_count);
        let published = self.published.clone();
        self.publish_rounds(2);
        self.run_until(|it| it.reader().get_floor_cursor().includes(&published));
    }

    pub(super) fn run_until_archived(&mut self) {
        self.run_until(|it| {
            // An empty batch (D4) may still be delivered.
            let position = it.nodes[0].replica.durable_state().get_position();
            let status = it.get_archive_status(0);
            status.error.is_none() && status.heights == position
        });
    }
}

pub(super) fn start_faulty_archive(
    mut cluster: Cluster,
    round_count: u64,
) -> (Cluster, FaultyArchive) {
    let archive = FaultyArchive::default();
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.archive_rounds(round_count);
    (cluster, archive)
}

/// A retry of the first batch of node 0.
pub(super) fn create_retry(cluster: &Cluster) -> Comparison {
    list_retries(cluster).swap_remove(0)
}

/// A retry of each batch of node 0.
fn list_retries(cluster: &Cluster) -> Vec<Comparison> {
    let mut subscription = cluster.reader().subscribe(Cursor::default()).unwrap().unwrap();
    let firm = cluster.committee.firm_name(NODE);
    let (mut retries, mut next_number) = (Vec::new(), 1);
    while let batches = subscription.read_next(usize::MAX).unwrap()
        && !batches.is_empty()
    {
        for entry in batches.iter().filter(|it| it.delivery.chain == NODE) {
            let fingerprints =
                Vec::from_iter(entry.batch.messages().map(|it| it.compute_fingerprint(firm)));
            let first_number = next_number;
            next_number += fingerprints.len() as u64;
            let producer = "producer-0".parse().unwrap();
            retries.push(Comparison { producer, first_number, fingerprints, next_number });
        }
    }
    retries
}

/// Panics at a wrong or final answer, and returns how many requests were unavailable.
#[track_caller]
fn check_answers(reader: &StoreReader, prefix: &[MessageId], retry: &Comparison) -> usize {
    assert_eq!(reader.get_earliest_cursor(), Cursor::default());
    let replay =
        reader.subscribe(Cursor::default()).and_then(|it| read_visible_ids(&mut it.unwrap()));
    let results = [
        replay
            .map(|ids| assert!(ids.starts_with(prefix), "{ids:?} does not start with {prefix:?}")),
        reader.get_certificate(create_id(0, 1)).map(|certificate| assert!(certificate.is_some())),
        reader.resolve_comparison(retry).map(|it| assert_eq!((it.0.len(), it.1), (3, None))),
    ];
    assert!(
        !results.iter().any(|result| matches!(result, Err(StorageError::Deleted))),
        "{results:?}"
    );
    results.iter().filter(|result| result.is_err()).count()
}

pub(super) fn read_objects(archive: &MemoryArchive, pattern: &str) -> Vec<(String, Bytes)> {
    let read_object = |key: &str| archive.get_objects(&[key]).unwrap().remove(0).unwrap();
    list_keys(archive, pattern).into_iter().map(|key| (key.clone(), read_object(&key))).collect()
}

fn copy_archive(archive: &MemoryArchive) -> MemoryArchive {
    let copy = MemoryArchive::default();
    copy.put_objects(&read_objects(archive, "")).unwrap();
    copy
}

pub(super) fn remove_objects(archive: &MemoryArchive, pattern: &str) -> Vec<(String, Bytes)> {
    let objects = read_objects(archive, pattern);
    assert!(!objects.is_empty(), "no key contains {pattern}");
    objects.iter().for_each(|(key, _)| archive.remove_object(key));
    objects
}

/// Starts `fault` at each request of a restart, reads, uploads and a deletion in turn.
fn inject_at_each_request(fault: Fault) {
    const SEED: [u8; 32] = [7; 32];
    for first_request in 0_u64.. {
        let draw =
            blake3::keyed_hash(&SEED, &first_request.to_le_bytes()).as_bytes()[fault as usize];
        let requests = first_request..first_request + (1 << (draw % 8));
        println!("{fault:?} at requests {requests:?}");
        let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 1);
        let (prefix, retry) = (audit_messages(cluster.reader()).unwrap(), create_retry(&cluster));
        let indexes = read_objects(&archive.objects, "/chunks/");

        archive.schedule_fault(fault, requests);
        cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
        for _ in 0..2 {
            check_answers(cluster.reader(), &prefix, &retry);
            cluster.publish_rounds(1);
        }
        check_answers(cluster.reader(), &prefix, &retry);
        if archive.clear_fault() <= first_request {
            return assert!(first_request > 50, "the run has only {first_request} requests");
        }

        assert_eq!(check_answers(cluster.reader(), &prefix, &retry), 0);
        cluster.archive_rounds(0);
        assert_eq!(check_answers(cluster.reader(), &prefix, &retry), 0);
        cluster.assert_history_is_complete();
        for retry in list_retries(&cluster) {
            let (receipts, refusal) = cluster.reader().resolve_comparison(&retry).unwrap();
            assert_eq!((receipts.len(), refusal), (retry.fingerprints.len(), None));
        }
        assert!(
            read_objects(&archive.objects, "/chunks/").starts_with(&indexes),
            "an index has changed"
        );
    }
}

#[test]
fn not_found_at_any_request_changes_no_answer() {
    inject_at_each_request(Fault::NotFound);
}

#[test]
fn unmount_at_any_request_changes_no_answer() {
    inject_at_each_request(Fault::Unmounted);
}

#[test]
fn empty_listing_at_any_request_changes_no_answer() {
    inject_at_each_request(Fault::EmptyListing);
}

#[test]
fn timeout_at_any_request_changes_no_answer() {
    inject_at_each_request(Fault::Timeout);
}

#[test]
fn corrupted_body_at_any_request_changes_no_answer() {
    inject_at_each_request(Fault::CorruptedBody);
}

#[test]
fn fault_while_a_new_disk_opens_the_archive_hides_no_history() {
    for fault in [Fault::NotFound, Fault::EmptyListing, Fault::Timeout, Fault::CorruptedBody] {
        for first_request in 0..12 {
            println!("{fault:?} from request {first_request}");
            let (mut cluster, archive) = start_faulty_archive(Cluster::new(OPTIONS), 18);
            cluster.delete_history();
            let retry = create_retry(&cluster);
            cluster.nodes[0].file_system = MemoryFileSystem::new();
            archive.schedule_fault(fault, first_request..first_request + 3 + first_request % 3 * 4);
            cluster.restart_with_archive(ArchiveSettings::new(archive));
            cluster.archive_rounds(1);
            assert_eq!(check_answers(cluster.reader(), &[], &retry), 0);
            cluster.assert_history_is_complete();
        }
    }
}

#[test]
fn indexes_that_are_unreadable_at_a_start_do_not_count_as_deleted() {
    for is_disk_lost in [false, true] {
        let (mut cluster, archive) = start_faulty_archive(Cluster::new(OPTIONS), 18);
        cluster.delete_history();
        let retry = create_retry(&cluster);
        if is_disk_lost {
            cluster.nodes[0].file_system = MemoryFileSystem::new();
        }
        archive.start_fault(Fault::MissingIndexes);
        cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
        cluster.publish_rounds(1);
        assert_eq!(check_answers(cluster.reader(), &[], &retry), 3);
        archive.clear_fault();
        assert_eq!(check_answers(cluster.reader(), &[], &retry), 0);
        cluster.archive_rounds(1);
        cluster.assert_history_is_complete();
    }
}

#[test]
fn bare_mount_point_gets_no_object_and_the_log_is_kept() {
    for (is_restarted, is_legacy) in [(false, false), (true, false), (true, true)] {
        let (mut cluster, archive) = start_faulty_archive(Cluster::new(OPTIONS), 2);
        let (prefix, retry) = (audit_messages(cluster.reader()).unwrap(), create_retry(&cluster));
        let before_outage = cluster.published.clone();
        archive.start_fault(Fault::Unmounted);
        if is_legacy {
            cluster.convert_to_legacy(&archive.objects);
        }
        if is_restarted {
            cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
        }
        cluster.publish_rounds(5);
        cluster.run_idle_steps();
        assert!(before_outage.includes(&cluster.reader().get_floor_cursor()));
        assert!(cluster.get_archive_status(0).error.unwrap().contains("--adopt-archive"));
        assert_eq!(archive.mount_point.list_keys(), [""; 0]);
        check_answers(cluster.reader(), &prefix, &retry);

        archive.clear_fault();
        cluster.delete_history();
        assert_eq!(check_answers(cluster.reader(), &prefix, &retry), 0);
        cluster.assert_history_is_complete();
    }
}

#[test]
fn new_disk_does_not_take_a_bare_mount_point_for_its_archive() {
    let (mut cluster, archive) = start_faulty_archive(Cluster::new(OPTIONS), 18);
    cluster.delete_history();
    let retry = create_retry(&cluster);
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    archive.start_fault(Fault::Unmounted);
    for _ in 0..2 {
        cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
        cluster.publish_rounds(4);
        cluster.run_idle_steps();
        assert!(cluster.get_archive_status(0).error.unwrap().contains("--adopt-archive"));
        assert_eq!(check_answers(cluster.reader(), &[], &retry), 3);
    }
    archive.clear_fault();
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

#[test]
fn recovery_during_an_outage_does_not_make_a_bare_mount_point_the_archive() {
    let (mut cluster, _archive) = start_faulty_archive(Cluster::new(OPTIONS), 18);
    cluster.delete_history();
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    let (failing, mount_point) = (MemoryArchive::default(), MemoryArchive::default());
    failing.fail_after_requests(0);
    for archive in [failing, mount_point] {
        cluster.restart_with_archive(ArchiveSettings::new(archive));
        cluster.publish_rounds(4);
        cluster.run_idle_steps();
    }
    assert!(cluster.get_archive_status(0).error.unwrap().contains("--adopt-archive"));
}

#[test]
fn backup_with_deletions_does_not_take_a_bare_mount_point_for_its_archive() {
    for has_old_archive in [false, true] {
        let mut cluster = Cluster::new(OPTIONS);
        cluster.reopen_node(NODE, has_old_archive.then(MemoryArchive::default).as_ref());
        cluster.archive_rounds(4);
        let floor = cluster.reader().get_floor_cursor();
        let backup = cluster.nodes[0].file_system.copy_disk();
        cluster.restore_backup(backup);
        let mount_point = ArchiveSettings::new(MemoryArchive::default());
        cluster.restart_with_archive(ArchiveSettings { url: "new", ..mount_point });
        cluster.publish_rounds(4);
        cluster.run_idle_steps();
        assert!(cluster.get_archive_status(0).error.unwrap().contains("--adopt-archive"));
        assert_eq!(cluster.reader().get_floor_cursor(), floor);
    }
}

#[derive(Clone, Copy, Debug)]
enum Disk {
    Empty,
    Restored,
    /// A backup without `--restored`, which the peers reveal after the start.
    Undeclared,
}

/// Moves the archive, and later starts on `disk` with the former URL. With `is_failing`, that
/// answers only after the recovery and a restart.
fn check_outdated_copy(disk: Disk, is_failing: bool) {
    println!("{disk:?}, is_failing: {is_failing}");
    let (mut cluster, outdated) = create_cluster();
    cluster.archive_rounds(2);
    let (backup, moved) = (cluster.nodes[0].file_system.copy_disk(), copy_archive(&outdated));
    let settings = || ArchiveSettings { url: "moved", ..ArchiveSettings::new(moved.clone()) };
    cluster.restart_with_archive(settings());
    cluster.archive_rounds(18);
    cluster.delete_history();

    match disk {
        Disk::Empty => cluster.nodes[0].file_system = MemoryFileSystem::new(),
        Disk::Restored => cluster.restore_backup(backup),
        Disk::Undeclared => cluster.nodes[0].file_system = backup,
    }
    if is_failing {
        outdated.fail_after_requests(0);
        cluster.reopen_node(NODE, Some(&outdated));
        cluster.publish_rounds(1);
        outdated.clear_faults();
    }
    for _ in 0..2 {
        cluster.reopen_node(NODE, Some(&outdated));
        cluster.run_until(|it| {
            assert_eq!(it.reader().get_earliest_cursor(), Cursor::default());
            it.nodes[0].replica.status_view().find_outage().is_none()
        });
        cluster.publish_rounds(4);
        cluster.run_idle_steps();
        assert!(matches!(audit_messages(cluster.reader()), Err(StorageError::WrongArchive { .. })));
        assert_eq!(cluster.reader().get_earliest_cursor(), Cursor::default());
        assert!(cluster.get_archive_status(0).error.unwrap().contains("--adopt-archive"));
    }
    cluster.restart_with_archive(settings());
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

#[test]
fn g3_recovery_refuses_an_outdated_copy_of_the_archive() {
    for disk in [Disk::Empty, Disk::Restored, Disk::Undeclared] {
        check_outdated_copy(disk, false);
    }
}

#[test]
fn g3_adoption_applies_if_the_peers_reveal_an_old_disk() {
    let (mut cluster, _) = create_cluster();
    cluster.archive_rounds(2);
    let backup = cluster.nodes[0].file_system.copy_disk();
    cluster.archive_rounds(18);
    cluster.delete_history();
    cluster.nodes[0].file_system = backup;
    let empty = MemoryArchive::default();
    for is_adopting in [true, false] {
        cluster.restart_with_archive(ArchiveSettings {
            is_adopting,
            ..ArchiveSettings::new(empty.clone())
        });
        cluster.run_until_ready();
        cluster.publish_rounds(4);
        cluster.run_idle_steps();
        assert_eq!(cluster.get_archive_status(0).error, None);
        cluster.run_until_archived();
    }
}

#[test]
fn g3_outdated_copy_is_refused_if_it_answers_only_after_the_recovery() {
    for disk in [Disk::Empty, Disk::Restored, Disk::Undeclared] {
        check_outdated_copy(disk, true);
    }
}

#[test]
fn g3_archive_that_is_mounted_after_deletions_must_reach_the_log() {
    let mut cluster =
        Cluster::with_options(|node| if node == NODE { OPTIONS } else { SMALL_OPTIONS });
    let archive = FaultyArchive::default();
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.archive_rounds(2);
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    archive.start_fault(Fault::Unmounted);
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.archive_rounds(4);
    archive.clear_fault();
    cluster.publish_rounds(1);
    cluster.run_idle_steps();
    assert!(cluster.get_archive_status(0).error.unwrap().contains("--adopt-archive"));
    assert_eq!(cluster.reader().get_earliest_cursor(), Cursor::default());
}

#[test]
fn g3_archive_that_is_added_after_a_snapshot_may_fail_at_its_first_start() {
    let (mut cluster, archive) = (Cluster::with_traffic(OPTIONS, 20), MemoryArchive::default());
    cluster.delete_history();
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    cluster.reopen_node(NODE, None);
    cluster.publish_rounds(1);
    archive.fail_after_requests(0);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(1);
    archive.clear_faults();
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until_archived();
}

#[test]
fn g3_rejoin_after_a_recovery_continues_the_archive() {
    let (mut cluster, archive) = (Cluster::new(OPTIONS), FaultyArchive::default());
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.archive_rounds(4);
    let (expected, end) = (audit_messages(cluster.reader()).unwrap(), cluster.published.clone());
    cluster.run_until_archived();

    cluster.isolate_node(NODE);
    let set_abandoned = |cluster: &mut Cluster, is_abandoned| {
        for peer in &mut cluster.nodes[1..] {
            peer.replica.set_abandoned(CommitId(0), &Holder::Node(NODE), is_abandoned).unwrap();
        }
    };
    set_abandoned(&mut cluster, true);
    for number in (end.get(NodeId(3)).0 + 1..).take(80) {
        cluster.publish(NodeId(3), "producer-3", number..=number, create_payload);
        cluster.run_until_delivered();
    }
    cluster.run_idle_steps();
    archive.start_fault(Fault::Unmounted);
    cluster.nodes[0] = Node::start_with_archive(
        cluster.nodes[0].file_system.clone(),
        &cluster.committee,
        NODE,
        OPTIONS,
        Settings { is_rejoining: true, ..Settings::default() },
        Some(ArchiveSettings::new(archive.clone())),
    );
    cluster.reconnect_node();
    set_abandoned(&mut cluster, false);
    cluster.publish_rounds(1);
    archive.clear_fault();
    cluster.run_until_archived();

    assert_ne!(cluster.reader().get_earliest_cursor(), Cursor::default());
    let subscription = cluster.reader().subscribe_until(Cursor::default(), Some(&end));
    assert_eq!(read_visible_ids(&mut subscription.unwrap().unwrap()).unwrap(), expected);
}

#[test]
fn copy_without_parts_is_completed_before_the_log_is_deleted() {
    for has_deletions in [false, true] {
        let (mut cluster, archive) = create_cluster();
        if has_deletions {
            cluster.archive_rounds(4);
        }
        cluster.nodes[0].options = SMALL_OPTIONS;
        cluster.reopen_node(NODE, Some(&archive));
        cluster.publish_rounds(20);
        cluster.run_until_archived();
        let floor = cluster.reader().get_floor_cursor();
        let copy = copy_archive(&archive);
        remove_objects(&copy, "/parts/");

        cluster.nodes[0].options = OPTIONS;
        let settings = || ArchiveSettings { url: "copy", ..ArchiveSettings::new(copy.clone()) };
        if has_deletions {
            cluster.restart_with_archive(settings());
            cluster.run_idle_steps();
            assert!(cluster.get_archive_status(0).error.unwrap().contains("lacks parts"));
            assert_eq!(cluster.reader().get_floor_cursor(), floor);
        }
        cluster.restart_with_archive(ArchiveSettings { is_adopting: has_deletions, ..settings() });
        cluster.archive_rounds(1);
        let mut cursor = floor.clone();
        read_from_cursor(cluster.reader(), floor).into_iter().for_each(|id| cursor.advance(id));
        assert_eq!(cursor, cluster.published);
    }
}

/// Moves to a copy that `damage` has changed, with a restart after `request_count` requests, while
/// no peer can supply a batch.
fn check_incomplete_copy(damage: fn(&MemoryArchive), request_count: u64) {
    let (mut cluster, archive) = create_cluster();
    cluster.nodes[0].options = SMALL_OPTIONS;
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(24);
    cluster.run_until_archived();
    let copy = copy_archive(&archive);
    damage(&copy);
    let settings = || ArchiveSettings { url: "copy", ..ArchiveSettings::new(copy.clone()) };
    copy.fail_after_requests(request_count);
    cluster.restart_with_archive(settings());
    cluster.run_idle_steps();

    copy.clear_faults();
    cluster.nodes[0].options = OPTIONS;
    cluster.restart_with_archive(settings());
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

#[test]
fn copy_without_older_indexes_is_completed_before_the_log_is_deleted() {
    check_incomplete_copy(|copy| drop(remove_objects(copy, "/chunks/000/000/00")), 0);
}

#[test]
fn g3_copy_with_truncated_parts_is_completed_before_the_log_is_deleted() {
    let truncate_parts = |copy: &MemoryArchive| {
        let mut parts = read_objects(copy, "/parts/");
        parts.iter_mut().for_each(|(_, part)| part.truncate(part.len() / 2));
        copy.put_objects(&parts).unwrap();
    };
    check_incomplete_copy(truncate_parts, 0);
}

/// How a copy replaces the archive behind an unchanged URL.
#[derive(Clone, Copy, Debug)]
enum Remount {
    AfterError,
    BetweenRequests,
    WhileStopped,
}

fn check_remounted_copy(remount: Remount) {
    for has_deletions in [false, true] {
        let (mut cluster, archive) = (Cluster::new(OPTIONS), FaultyArchive::default());
        if has_deletions {
            cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
            cluster.archive_rounds(4);
        }
        cluster.nodes[0].options = SMALL_OPTIONS;
        cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
        cluster.publish_rounds(60);
        let older_keys = list_keys(&archive.objects, "/parts/");
        cluster.publish_rounds(4);
        cluster.run_until_archived();
        let floor = cluster.reader().get_floor_cursor();

        if let Remount::AfterError = remount {
            archive.start_fault(Fault::Unmounted);
            cluster.run_until(|it| it.get_archive_status(0).heights.chain_count() == 0);
            older_keys.iter().for_each(|key| archive.objects.remove_object(key));
            archive.clear_fault();
        } else {
            remove_objects(&archive.objects, "/parts/");
        }
        match remount {
            Remount::AfterError => cluster.run_until_archived(),
            Remount::BetweenRequests => cluster.publish_rounds(2),
            Remount::WhileStopped => {}
        }
        cluster.nodes[0].options = OPTIONS;
        cluster.restart_with_archive(ArchiveSettings::new(archive));
        cluster.archive_rounds(1);
        let mut cursor = floor.clone();
        cursor.extend(read_from_cursor(cluster.reader(), floor));
        assert_eq!(cursor, cluster.published);
    }
}

#[test]
fn g3_parts_are_verified_once_a_missing_archive_returns() {
    check_remounted_copy(Remount::AfterError);
}

#[test]
fn g3_copy_without_parts_is_detected_before_an_upload() {
    check_remounted_copy(Remount::BetweenRequests);
}

#[test]
fn g3_copy_without_parts_is_detected_at_a_start_with_an_unchanged_url() {
    check_remounted_copy(Remount::WhileStopped);
}

#[test]
fn unreadable_part_stops_no_upload_after_an_outage() {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), FaultyArchive::default());
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.publish_rounds(4);
    cluster.run_until_archived();
    archive.start_fault(Fault::Unmounted);
    cluster.run_until(|it| it.get_archive_status(0).heights.chain_count() == 0);
    let key = list_keys(&archive.objects, "/parts/").remove(0);
    archive.objects.put_objects(&[(key, Bytes::new())]).unwrap();
    archive.start_fault(Fault::UnreadableObject);
    cluster.publish_rounds(2);
    cluster.run_until(|it| {
        it.get_archive_status(0).heights == it.nodes[0].replica.durable_state().get_position()
    });
}

#[test]
fn staging_file_in_a_copied_archive_is_not_an_index() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(2);
    cluster.run_until_archived();
    let next_number = cluster.get_archive_status(0).chunk_count + 1;
    let key = list_keys(&archive, "/001.index")[0]
        .replace("/001.index", &format!("/{next_number:03}.index#1"));
    archive.put_objects(&[(key, Bytes::from_static(b"partial"))]).unwrap();
    cluster.restart_with_archive(ArchiveSettings { url: "copy", ..ArchiveSettings::new(archive) });
    cluster.run_idle_steps();
    assert_eq!(cluster.get_archive_status(0).error, None);
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

#[test]
fn retry_needs_no_index_of_a_replaced_generation() {
    let (mut cluster, archive) = create_cluster_with_lost_indexes();
    (0..3).for_each(|_| cluster.run_idle_steps());
    let number = cluster.published.get(NODE).0 + 1;
    cluster.publish(NODE, "producer-0", number..=number + 1, create_payload);
    (0..3).for_each(|_| cluster.run_idle_steps());
    let last_number = cluster.get_archive_status(0).chunk_count;
    // Its numbers are in the last chunk, so no filter skips that one, and no match ends the search.
    let mut conflict = list_retries(&cluster).pop().unwrap();
    conflict.fingerprints.reverse();
    let settings = || ArchiveSettings { url: "copy", ..ArchiveSettings::new(archive.clone()) };
    cluster.nodes[0].options = OPTIONS;
    cluster.restart_with_archive(settings());
    cluster.archive_rounds(1);
    remove_objects(&archive, &format!("/chunks/000/000/{last_number:03}."));
    cluster.restart_with_archive(settings());
    assert!(cluster.reader().resolve_comparison(&conflict).unwrap().1.is_some());
}

#[test]
fn g3_lost_indexes_of_a_replaced_generation_cause_no_error() {
    let (mut cluster, archive) = create_cluster_with_lost_indexes();
    cluster.run_idle_steps();
    let mut unknown = create_retry(&cluster);
    unknown.producer = "unknown".parse().unwrap();
    cluster.nodes[0].options = OPTIONS;
    cluster.restart_with_archive(ArchiveSettings { url: "copy", ..ArchiveSettings::new(archive) });
    cluster.archive_rounds(1);
    for _ in 0..20 {
        cluster.run_idle_steps();
        assert_eq!(cluster.get_archive_status(0).error, None);
    }
    assert!(cluster.reader().resolve_comparison(&unknown).unwrap().1.is_some());
    cluster.assert_history_is_complete();
}

#[test]
fn g3_last_index_of_a_replaced_generation_is_rebuilt_for_the_next_disk() {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), MemoryArchive::default());
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until_ready();
    cluster.publish_rounds(3);
    cluster.run_until_archived();
    let last_number = cluster.get_archive_status(0).chunk_count;
    let replace_disk = |cluster: &mut Cluster| {
        cluster.nodes[0].file_system = MemoryFileSystem::new();
        cluster.reopen_node(NODE, Some(&archive));
        cluster.run_until_ready();
        cluster.publish_rounds(1);
        cluster.run_idle_steps();
        assert_eq!(cluster.get_archive_status(0).error, None);
        cluster.run_until_archived();
    };
    replace_disk(&mut cluster);
    remove_objects(&archive, &format!("/chunks/000/000/{last_number:03}."));
    cluster.reopen_node(NODE, Some(&archive));
    (0..20).for_each(|_| cluster.run_idle_steps());
    replace_disk(&mut cluster);
    cluster.assert_history_is_complete();
}

#[test]
fn restart_before_the_first_upload_checks_the_copy_again() {
    (0..40).step_by(2).for_each(|request_count| {
        check_incomplete_copy(|copy| drop(remove_objects(copy, "/parts/")), request_count)
    });
}

#[test]
fn retry_is_found_whichever_adjacent_indexes_were_rebuilt() {
    for first_number in 1..8 {
        let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 40);
        let retries = list_retries(&cluster);
        for number in [first_number, first_number + 1] {
            remove_objects(&archive.objects, &format!("/{number:03}."));
        }
        cluster.reopen_node(NODE, Some(&archive.objects));
        cluster.run_until(|it| audit_messages(it.reader()).is_ok());
        for retry in retries {
            let (_, refusal) = cluster.reader().resolve_comparison(&retry).unwrap();
            assert_eq!(refusal, None, "index {first_number}, number {}", retry.first_number);
        }
    }
}

#[test]
fn earliest_cursor_includes_what_a_restored_backup_has_archived() {
    let mut cluster =
        Cluster::with_options(|node| if node == NODE { SMALL_OPTIONS } else { OPTIONS });
    cluster.publish_rounds(10);
    let backup = cluster.nodes[0].file_system.copy_disk();
    cluster.nodes[0].options = OPTIONS;
    cluster.reopen_node(NODE, None);
    cluster.publish_rounds(1);
    cluster.run_until(|it| it.reader().get_floor_cursor().covers(create_id(1, 10)));
    let archive = MemoryArchive::default();
    cluster.reopen_node(NODE, Some(&archive));
    cluster.archive_rounds(20);
    assert_ne!(cluster.reader().get_earliest_cursor(), Cursor::default());

    cluster.restore_backup(backup);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.archive_rounds(2);
    cluster.assert_history_is_complete();
    assert_eq!(cluster.reader().get_earliest_cursor(), Cursor::default());
}

#[test]
fn backup_from_before_the_first_deletion_accepts_its_complete_archive() {
    let (mut cluster, archive) = (Cluster::new(OPTIONS), MemoryArchive::default());
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    cluster.nodes[0].options = SMALL_OPTIONS;
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until_ready();
    cluster.publish_rounds(1);
    cluster.run_until_archived();
    let backup = cluster.nodes[0].file_system.copy_disk();
    cluster.publish_rounds(20);
    cluster.run_until_archived();
    cluster.run_idle_steps();

    cluster.restore_backup(backup);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(2);
    cluster.run_until_archived();
    assert_ne!(cluster.reader().get_floor_cursor(), Cursor::default());
    cluster.assert_history_is_complete();
}

#[test]
fn new_url_gets_everything_that_the_log_retains_before_a_deletion() {
    let mut cluster = Cluster::new(SMALL_OPTIONS);
    cluster.reopen_node(NODE, Some(&MemoryArchive::default()));
    cluster.publish_rounds(4);
    cluster.run_until_archived();
    cluster.run_idle_steps();

    let archive = MemoryArchive::default();
    archive.fail_after_requests(0);
    cluster.nodes[0].options = OPTIONS;
    cluster.restart_with_archive(ArchiveSettings {
        url: "new",
        ..ArchiveSettings::new(archive.clone())
    });
    cluster.publish_rounds(2);
    cluster.run_idle_steps();
    assert_eq!(cluster.reader().get_floor_cursor(), Cursor::default());
    archive.clear_faults();
    cluster.archive_rounds(0);
    cluster.assert_history_is_complete();
}

#[test]
fn copied_archive_needs_no_adoption_but_an_empty_one_does() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(2);
    let (copy, empty) = (MemoryArchive::default(), MemoryArchive::default());
    copy.put_objects(&read_objects(&archive, "")).unwrap();
    cluster.restart_with_archive(ArchiveSettings { url: "copy", ..ArchiveSettings::new(copy) });
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();

    let create_settings = |is_adopting| ArchiveSettings {
        url: "empty",
        is_adopting,
        ..ArchiveSettings::new(empty.clone())
    };
    cluster.restart_with_archive(create_settings(false));
    let floor = cluster.reader().get_floor_cursor();
    cluster.publish_rounds(3);
    cluster.run_until(|it| {
        it.nodes[0].replica.status_view().get_status().retention.holders == [Holder::Archive]
    });
    assert!(matches!(audit_messages(cluster.reader()), Err(StorageError::WrongArchive { .. })));
    assert_eq!(empty.list_keys(), [""; 0]);

    for is_adopting in [true, false] {
        cluster.restart_with_archive(create_settings(is_adopting));
        cluster.archive_rounds(1);
        assert_eq!(cluster.reader().get_earliest_cursor(), floor);
    }
}

#[test]
fn adoption_leaves_a_gap_for_a_lost_index_until_the_next_one_finds_it() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(20);
    let objects = remove_objects(&archive, "/chunks/000/000/003.");
    let settings =
        || ArchiveSettings { is_adopting: true, ..ArchiveSettings::new(archive.clone()) };
    cluster.restart_with_archive(settings());
    cluster.archive_rounds(1);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.archive_rounds(1);
    let mut cursor = cluster.reader().get_earliest_cursor();
    assert!(cursor < cluster.reader().get_floor_cursor());
    let mut subscription = cluster.reader().subscribe(cursor.clone()).unwrap().unwrap();
    cursor.extend(read_visible_ids(&mut subscription).unwrap());
    assert_eq!(cursor, cluster.published);
    let mut subscription = cluster.reader().subscribe(Cursor::default()).unwrap().unwrap();
    assert!(!subscription.read_next(usize::MAX).unwrap().is_empty());
    assert!(matches!(subscription.read_next(usize::MAX), Err(StorageError::Deleted)));

    archive.put_objects(&objects).unwrap();
    cluster.restart_with_archive(settings());
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

/// The archive lacks more adjacent indexes than a rebuild covers, and the log has deleted nothing.
fn create_cluster_with_lost_indexes() -> (Cluster, MemoryArchive) {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), MemoryArchive::default());
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until_ready();
    while cluster.get_archive_status(0).chunk_count < 25 {
        cluster.publish_rounds(1);
        cluster.run_until_archived();
    }
    for number in 1..=20 {
        remove_objects(&archive, &format!("/chunks/000/000/{number:03}."));
    }
    (cluster, archive)
}

#[test]
fn many_lost_indexes_are_reported_and_an_adoption_uploads_them_from_the_log() {
    let (mut cluster, archive) = create_cluster_with_lost_indexes();
    cluster.run_until(|it| it.get_archive_status(0).error.is_some_and(|it| it.contains("is lost")));

    cluster.nodes[0].options = OPTIONS;
    cluster.restart_with_archive(ArchiveSettings {
        is_adopting: true,
        ..ArchiveSettings::new(archive)
    });
    cluster.archive_rounds(1);
    cluster.run_until_archived();
    cluster.assert_history_is_complete();
}

#[test]
fn lost_index_is_reported_while_no_peer_supplies_its_batches() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(18);
    cluster.delete_history();
    let objects = remove_objects(&archive, "/chunks/000/000/002.");
    cluster.run_until(|it| {
        it.get_archive_status(0).error.is_some_and(|it| it.contains("002.index is lost"))
    });
    cluster.archive_rounds(1);
    archive.put_objects(&objects).unwrap();
    cluster.run_until(|it| it.get_archive_status(0).error.is_none());
    cluster.assert_history_is_complete();
}

#[test]
fn newest_indexes_that_are_lost_at_a_start_are_rebuilt() {
    let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 6);
    cluster.run_until_archived();
    for key in list_keys(&archive.objects, "/chunks/").iter().rev().take(2 * 4) {
        archive.objects.remove_object(key);
    }
    cluster.reopen_node(NODE, Some(&archive.objects));
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

#[test]
fn newest_indexes_that_no_peer_can_replace_are_an_error_until_they_return() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(36);
    cluster.run_until_archived();
    let objects = remove_objects(&archive, "/chunks/");
    archive.put_objects(&objects[..4]).unwrap();
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(2);
    cluster.run_idle_steps();
    assert!(audit_messages(cluster.reader()).unwrap_err().is_damage());
    assert!(cluster.get_archive_status(0).error.is_some());
    archive.put_objects(&objects).unwrap();
    cluster.archive_rounds(0);
    cluster.assert_history_is_complete();
}

#[test]
fn indexes_that_return_during_a_rebuild_are_not_replaced() {
    for step_count in 1..12 {
        let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 6);
        let expected = audit_messages(cluster.reader()).unwrap();
        let indexes = ["/001.", "/002."].map(|it| remove_objects(&archive.objects, it)).concat();
        cluster.reopen_node(NODE, Some(&archive.objects));
        assert!(audit_messages(cluster.reader()).unwrap_err().is_damage());
        (0..step_count).for_each(|_| cluster.run_step());
        archive.objects.put_objects(&indexes).unwrap();
        cluster.run_idle_steps();
        cluster.run_until(|it| it.get_damage_status().damaged_count == 0);
        assert!(
            read_objects(&archive.objects, "/chunks/").starts_with(&indexes),
            "an index has changed"
        );
        assert_eq!(audit_messages(cluster.reader()).unwrap(), expected);
    }
}

#[test]
fn indexes_with_two_damaged_copies_are_rebuilt_beside_them() {
    let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 6);
    list_keys(&archive.objects, "/002.").iter().for_each(|key| archive.objects.flip_bit(key, 999));
    let damaged = read_objects(&archive.objects, "/002.");
    cluster.reopen_node(NODE, Some(&archive.objects));
    cluster.run_until(|it| audit_messages(it.reader()).is_ok());
    cluster.assert_history_is_complete();
    assert!(read_objects(&archive.objects, "/002.").starts_with(&damaged), "an index has changed");
}

#[test]
fn mix_of_rebuilt_and_restored_indexes_is_complete_or_an_error() {
    for restored_index in 0..2 {
        let (mut cluster, archive) = start_faulty_archive(create_cluster_with_retaining_peer(), 20);
        let retry = create_retry(&cluster);
        let indexes = ["/001.", "/002."].map(|it| remove_objects(&archive.objects, it));
        cluster.reopen_node(NODE, Some(&archive.objects));
        cluster.run_until(|it| audit_messages(it.reader()).is_ok());
        archive.objects.put_objects(&indexes[restored_index]).unwrap();
        cluster.reopen_node(NODE, Some(&archive.objects));
        if restored_index == 0 {
            cluster.assert_history_is_complete();
        } else {
            // The rebuilt first chunk is empty.
            let subscription = cluster.reader().subscribe(Cursor::default());
            assert!(subscription.and_then(|it| it.unwrap().read_next(1)).unwrap_err().is_damage());
            assert!(cluster.reader().resolve_comparison(&retry).unwrap_err().is_damage());
        }
    }
}

#[test]
fn retry_is_unavailable_while_its_index_is_missing_and_succeeds_afterwards() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(2);
    let retry = create_retry(&cluster);
    // Every later filter derives from those of the missing chunks.
    for _ in 0..12 {
        let objects = remove_objects(&archive, "/chunks/");
        archive.put_objects(&objects[objects.len() - 2..]).unwrap();
        cluster.reopen_node(NODE, Some(&archive));
        let result = cluster.reader().resolve_comparison(&retry);
        assert!(!matches!(result, Ok((_, Some(_)))), "{result:?}");
        cluster.publish_rounds(1);
        archive.put_objects(&objects).unwrap();
    }
    cluster.reopen_node(NODE, Some(&archive));
    let (receipts, refusal) = cluster.reader().resolve_comparison(&retry).unwrap();
    assert_eq!((receipts.last().map(|it| it.id), refusal), (Some(create_id(0, 3)), None));
}

#[test]
fn filter_that_is_written_during_an_outage_hides_no_producer() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(18);
    cluster.delete_history();
    cluster.run_until_archived();
    let (retry, chunk_count) = (create_retry(&cluster), cluster.get_archive_status(0).chunk_count);
    let objects = remove_objects(&archive, "/chunks/");
    archive.put_objects(&objects[objects.len() - 2..]).unwrap();
    cluster.reopen_node(NODE, Some(&archive));
    // The filter of a power of two covers all chunks.
    while cluster.get_archive_status(0).chunk_count <= chunk_count.next_power_of_two() {
        cluster.publish_rounds(1);
    }
    archive.put_objects(&objects).unwrap();
    cluster.reopen_node(NODE, Some(&archive));
    assert_eq!(cluster.reader().find_receipts(&retry).unwrap().len(), 3);
}

#[test]
fn parts_that_return_are_readable_at_once_and_no_longer_count_as_damaged() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(20);
    let parts = remove_objects(&archive, "/parts/");
    cluster.reopen_node(NODE, Some(&archive));
    assert!(audit_messages(cluster.reader()).unwrap_err().is_damage());
    archive.put_objects(&parts).unwrap();
    cluster.assert_history_is_complete();
    cluster.run_idle_steps();
    cluster.run_until(|it| it.get_damage_status().damaged_count == 0);
}

#[test]
fn g3_older_generation_repairs_a_newer_one() {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), MemoryArchive::default());
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(3);
    cluster.run_until_archived();
    let (older_parts, end) = (read_objects(&archive, "/parts/"), cluster.published.clone());
    cluster.nodes[0].file_system = MemoryFileSystem::new();
    for node in cluster.committee.node_ids() {
        cluster.nodes[node.index()].options = OPTIONS;
        cluster.reopen_node(node, (node == NODE).then_some(&archive));
        cluster.run_until_ready();
        cluster.run_idle_steps();
    }
    cluster.archive_rounds(18);
    cluster.delete_history();

    remove_objects(&archive, "/parts/");
    archive.put_objects(&older_parts).unwrap();
    cluster.reopen_node(NODE, Some(&archive));
    cluster.run_until(|it| {
        let subscription = it.reader().subscribe_until(Cursor::default(), Some(&end));
        (subscription.and_then(|it| read_visible_ids(&mut it.unwrap())))
            .is_ok_and(|ids| ids.len() == 3 * 4 * 3)
    });
}

#[test]
fn history_before_a_gap_is_served_up_to_the_gap() {
    let (mut cluster, archive) = create_cluster();
    cluster.publish_rounds(3);
    cluster.run_until_archived();
    let (expected, end) = (audit_messages(cluster.reader()).unwrap(), cluster.published.clone());
    cluster.reopen_node(NODE, None);
    cluster.archive_rounds(3);
    cluster.reopen_node(NODE, Some(&archive));
    cluster.archive_rounds(3);

    let read_range = |cursor, until| {
        read_visible_ids(&mut cluster.reader().subscribe_until(cursor, until)?.unwrap())
    };
    assert_eq!(read_range(Cursor::default(), Some(&end)).unwrap(), expected);
    assert!(matches!(read_range(Cursor::default(), None), Err(StorageError::Deleted)));
    assert!(matches!(read_range(end.clone(), None), Err(StorageError::Deleted)));
}

#[test]
fn restart_deletes_nothing_after_the_archive_was_found_missing() {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), FaultyArchive::default());
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.publish_rounds(4);
    cluster.run_until_archived();
    archive.start_fault(Fault::Unmounted);
    cluster.run_idle_steps();
    archive.start_fault(Fault::Timeout);
    cluster.nodes[0].options = OPTIONS;
    cluster.restart_with_archive(ArchiveSettings::new(archive));
    (0..3).for_each(|_| cluster.run_idle_steps());
    assert_eq!(cluster.reader().get_floor_cursor(), Cursor::default());
}

#[test]
fn unmount_before_the_first_chunk_starts_no_second_archive() {
    let (mut cluster, archive) = (Cluster::new(OPTIONS), FaultyArchive::default());
    cluster.restart_with_archive(ArchiveSettings::new(archive.clone()));
    cluster.run_step();
    archive.start_fault(Fault::Unmounted);
    cluster.publish_rounds(4);
    assert_eq!(archive.mount_point.list_keys(), [""; 0]);
    archive.clear_fault();
    cluster.archive_rounds(0);
    cluster.assert_history_is_complete();
}

#[test]
fn old_copy_of_the_archive_is_completed_from_the_log() {
    let (mut cluster, archive) = (Cluster::new(SMALL_OPTIONS), MemoryArchive::default());
    cluster.reopen_node(NODE, Some(&archive));
    cluster.publish_rounds(36);
    archive.put_objects(&remove_objects(&archive, "/chunks/")[..4]).unwrap();
    cluster.nodes[0].options = OPTIONS;
    cluster.reopen_node(NODE, Some(&archive));
    cluster.archive_rounds(1);
    cluster.assert_history_is_complete();
}

#[test]
fn retry_gets_a_final_answer_once_the_loss_of_its_index_is_adopted() {
    let (mut cluster, archive) = create_cluster();
    cluster.archive_rounds(18);
    cluster.delete_history();
    let retry = create_retry(&cluster);
    remove_objects(&archive, "/chunks/000/000/00");
    for is_adopting in [true, false] {
        let settings = ArchiveSettings { is_adopting, ..ArchiveSettings::new(archive.clone()) };
        cluster.restart_with_archive(settings);
        cluster.run_step();
        assert!(cluster.reader().resolve_comparison(&retry).unwrap().1.is_some());
    }
}
