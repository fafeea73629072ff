//! Appends that bypass the page cache. They run in the target directory, because the system's
//! temporary directory may be a file system without `O_DIRECT`.

use std::io::{ErrorKind, IoSlice};
use std::sync::Arc;

use rivenhall_protocol::{LogIndex, Record};
use rivenhall_storage::{FileSystem, OsFileSystem, StoreOptions, format_store};

use crate::cluster::COMMITTEE;
use crate::fixture::{HistoryStore, NODE, SMALL_OPTIONS, create_id};

#[test]
fn appends_of_any_size_and_alignment_are_read_back() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let file_system = OsFileSystem::open(&directory).unwrap();
    let mut expected = vec![7; 90];
    let buffered = file_system.create_file("file").unwrap();
    buffered.write_all_at(&mut [IoSlice::new(&expected)], 0).unwrap();
    for sizes in [[1, 4005, 4096, 0], [5000, 5 << 20, 3, 4095], [1, (2 << 20) - 907, 2, 1]] {
        let file = file_system.open_direct_file("file").unwrap();
        let end_offset = file.get_size_bytes().unwrap();
        let error = file.read_exact_at(&mut [0; 2], end_offset - 1).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::UnexpectedEof);
        for size_bytes in sizes {
            let (mut content, offset) = (vec![0; size_bytes], expected.len() as u64);
            blake3::Hasher::new().update(&offset.to_le_bytes()).finalize_xof().fill(&mut content);
            let mut slices: Vec<_> = content.chunks(3001).map(IoSlice::new).collect();
            file.write_all_at(&mut slices, offset).unwrap();
            expected.extend(content);
            for reader in [&file, &buffered] {
                let mut actual = vec![0; expected.len() - 5];
                reader.read_exact_at(&mut actual, 5).unwrap();
                assert!(actual == expected[5..], "after {size_bytes} bytes at offset {offset}");
            }
        }
    }
}

#[test]
fn store_keeps_its_history_when_restarts_switch_the_mode() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let open_directory = || OsFileSystem::open(&directory).unwrap();
    format_store(Arc::new(open_directory()), &COMMITTEE, NODE, [1; 32]).unwrap();
    for (direct_io, group_count) in [(true, 5), (true, 5), (false, 5), (true, usize::MAX)] {
        let options = StoreOptions { direct_io, segment_bytes: 16 << 10, ..SMALL_OPTIONS };
        let mut store = HistoryStore::open(open_directory(), options).unwrap();
        store.commit_groups(group_count).unwrap();
        store.assert_prefix();
        let entries = std::fs::read_dir(&directory).unwrap();
        let sizes = entries.map(|entry| entry.unwrap().metadata().unwrap().len());
        assert_eq!(store.reader.get_size_bytes(), sizes.sum::<u64>());
    }
    HistoryStore::open(open_directory(), SMALL_OPTIONS).unwrap().assert_complete();
}

#[test]
fn large_commits_get_a_reserved_spare_in_one_step() {
    for direct_io in [false, true] {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let open_directory = || OsFileSystem::open(&directory).unwrap();
        format_store(Arc::new(open_directory()), &COMMITTEE, NODE, [1; 32]).unwrap();
        let options = StoreOptions { direct_io, segment_bytes: 4 << 20, ..SMALL_OPTIONS };
        let mut store = HistoryStore::open(open_directory(), options).unwrap();
        for index in 1..=2 {
            let record = Record::Showing(vec![create_id(0, 0); 300_000]);
            store.state.apply(&record);
            store.writer.commit(vec![(LogIndex(index), record)]).unwrap();
            store.run_maintenance().unwrap();
            let entries = std::fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap());
            let (mut spare_count, mut size_bytes) = (0, 0);
            for (name, metadata) in entries.map(|it| (it.file_name(), it.metadata().unwrap())) {
                let is_spare = name.to_str().unwrap().ends_with(".spare");
                spare_count += usize::from(is_spare && metadata.len() == options.segment_bytes);
                size_bytes += metadata.len();
            }
            assert_eq!((spare_count, size_bytes), (1, store.reader.get_size_bytes()));
        }
        drop(store);
        let store = HistoryStore::open(open_directory(), options).unwrap();
        assert_eq!(store.state.last_index(), LogIndex(2));
    }
}
