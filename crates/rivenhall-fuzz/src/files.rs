//! The targets for shard files, outline files and archive objects. Each replaces one of them, with
//! valid checksums, and then uses the store in every way that reads it.

use std::io::IoSlice;
use std::sync::LazyLock;

use rivenhall_protocol::*;
use rivenhall_storage::{
    ArchiveBackend, FileSystem, MemoryArchive, MemoryFileSystem, update_checksums,
};

use crate::node::{COMMITTEE, Node, SALT};
use crate::sample::{ARCHIVING_NODE, RECEIVER, RetentionSample, record_retention};
use crate::targets::{STEP_DURATION, Seeds};

static SAMPLE: LazyLock<RetentionSample> = LazyLock::new(record_retention);

/// A seed is the index of a file whose name has one of `suffixes`, and then its content.
pub(crate) fn list_file_seeds(disk: &MemoryFileSystem, suffixes: &[&str]) -> Seeds {
    let read_file = |(name, file_index): (String, u8)| {
        let file = disk.open_file(&name).unwrap();
        let mut seed = vec![file_index; 1 + file.get_size_bytes().unwrap() as usize];
        file.read_exact_at(&mut seed[1..], 0).unwrap();
        seed
    };
    list_files(disk, suffixes).zip(0..).map(read_file).collect()
}

/// Returns a copy of `disk` with the file that `input` describes, as in [`list_file_seeds`].
pub(crate) fn replace_file(
    disk: &MemoryFileSystem,
    suffixes: &[&str],
    input: &[u8],
) -> Option<MemoryFileSystem> {
    let (&file_index, content) = input.split_first()?;
    let (name, disk) = (list_files(disk, suffixes).nth(file_index.into())?, disk.copy_disk());
    disk.create_file(&name).unwrap().write_all_at(&mut [IoSlice::new(content)], 0).unwrap();
    Some(disk)
}

fn list_files(disk: &MemoryFileSystem, suffixes: &[&str]) -> impl Iterator<Item = String> {
    let names = disk.list_files().unwrap().into_iter();
    names.filter(|name| suffixes.iter().any(|suffix| name.ends_with(suffix)))
}

fn start_with_file(suffixes: &[&str], input: &[u8]) -> Option<Node> {
    let mut input = input.to_vec();
    update_checksums(input.get_mut(1..)?, &SALT);
    let mut node = Node::start(RECEIVER, replace_file(&SAMPLE.disk, suffixes, &input)?).ok()?;
    node.run_step(STEP_DURATION).ok()?;
    Some(node)
}

const SHARD_SUFFIXES: &[&str] = &[".shards"];

pub(crate) fn list_shard_seeds() -> Seeds {
    list_file_seeds(&SAMPLE.disk, SHARD_SUFFIXES)
}

pub(crate) fn read_shard_file(input: &[u8]) -> Option<()> {
    let node = start_with_file(SHARD_SUFFIXES, input)?;
    for (chain, number) in COMMITTEE.node_ids().flat_map(|chain| [(chain, 0), (chain, 1)]) {
        let request = RangeRequest { id: RangeId { chain, number }, is_shard_only: false };
        node.reader.load_outgoing(Outgoing::Range(request)).ok()?;
    }
    Some(())
}

const OUTLINE_SUFFIXES: &[&str] = &[".outlines", "base"];

pub(crate) fn list_outline_seeds() -> Seeds {
    list_file_seeds(&SAMPLE.disk, OUTLINE_SUFFIXES)
}

pub(crate) fn read_outline_file(input: &[u8]) -> Option<()> {
    attest_snapshot(&start_with_file(OUTLINE_SUFFIXES, input)?)
}

fn attest_snapshot(node: &Node) -> Option<()> {
    let position = node.replica.durable_state().get_position();
    let after = position.values().map(|height| Height(height.0 / 3)).collect();
    let parts = [
        SnapshotPart::Headers,
        SnapshotPart::Producers { offset: 0 },
        SnapshotPart::Outlines { after },
    ];
    let answers = parts.map(|part| {
        node.reader.answer_query(Query::Attest(ChunkId { position: position.clone(), part }))
    });
    answers.iter().any(|answer| matches!(answer, Answer::Attest(Some(_)))).then_some(())
}

/// A seed is the index of an object's key, and then its content. A part has no envelope.
pub(crate) fn list_archive_seeds() -> Seeds {
    let objects = SAMPLE.objects.iter().zip(0..).filter(|((key, _), _)| !key.contains("/parts/"));
    objects.map(|((_, content), key_index)| [&[key_index], &content[..]].concat()).collect()
}

pub(crate) fn read_archive_object(input: &[u8]) -> Option<()> {
    let ((&key_index, content), mut objects) = (input.split_first()?, SAMPLE.objects.clone());
    let ((key, object), mut content) = (objects.get_mut(usize::from(key_index))?, content.to_vec());
    update_checksums(&mut content, key.as_bytes());
    *object = content.into();
    let archive = MemoryArchive::default();
    archive.put_objects(&objects).unwrap();
    let mut node =
        Node::start_deleting(ARCHIVING_NODE, SAMPLE.archiving_disk.copy_disk(), Some(archive))
            .ok()?;
    node.run_step(STEP_DURATION).ok()?;
    for sender in COMMITTEE.node_ids() {
        let _ = node.reader.get_certificate(MessageId { sender, sequence: Sequence(1) });
    }
    let (producer, fingerprints) = ("orders".parse().unwrap(), vec![Digest::default()]);
    let comparison = Comparison { producer, first_number: 1, fingerprints, next_number: 2 };
    let _ = node.reader.resolve_comparison(&comparison);
    node.reader.subscribe(Cursor::default()).ok()??.read_next(usize::MAX).ok().map(drop)
}
