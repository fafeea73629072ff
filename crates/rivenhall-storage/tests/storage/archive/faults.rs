//! An archive that fails on request, and the checks that the tests of such failures share.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use rivenhall_protocol::{Comparison, Cursor, MessageId, Replica, Settings};
use rivenhall_storage::{
    ArchiveBackend, MemoryArchive, MemoryFileSystem, StorageError, StoreReader, prepare_store,
};

use super::list_keys;
use crate::cluster::{ArchiveSettings, Cluster, Node};
use crate::fixture::{NODE, create_id, read_visible_ids};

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
    pub(super) mount_point: MemoryArchive,
    state: Arc<Mutex<FaultState>>,
}

#[derive(Default)]
struct FaultState {
    request_count: u64,
    fault: Option<(Fault, Range<u64>)>,
}

impl FaultyArchive {
    /// `requests` counts from the next one.
    pub(super) fn schedule_fault(&self, fault: Fault, requests: Range<u64>) {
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
    pub(super) fn restore_backup(&mut self, backup: MemoryFileSystem) {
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
pub(super) fn list_retries(cluster: &Cluster) -> Vec<Comparison> {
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
pub(super) fn check_answers(
    reader: &StoreReader,
    prefix: &[MessageId],
    retry: &Comparison,
) -> usize {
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

pub(super) fn copy_archive(archive: &MemoryArchive) -> MemoryArchive {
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
